//! The inodes that the kernel knows, and what was last heard of each.
//!
//! An inode's number comes from its id's random part, so it is the same on every mount and for good.
//! The kernel keeps contents by that number, and a writer chooses its file's id. So an id alone is
//! never taken as proof that two files are one: an impostor gets the next free number.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Instant;

use tidewater_client::{AsPath, DirId, Id, Kind, Listed, Name, No, Stat, Time};
use tidewater_protocol::{Access, Contents, Times};

use crate::attributes::Attributes;
use crate::draft::Draft;
use crate::error::{Error, Result};

/// An inode number.
pub type Ino = u64;

const ROOT: Ino = 1;

/// Files are numbered below this, so none can take a directory's number. The top bit stays clear for
/// programs that store inode numbers with a sign.
const FIRST_DIRECTORY: Ino = 1 << 62;

/// A name in a directory, wherever that is.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct Place {
    pub dir: DirId,
    pub name: Name,
}

impl AsPath for Place {
    fn parts(&self) -> (DirId, &[u8]) {
        (self.dir, self.name.as_bytes())
    }
}

#[derive(Clone)]
pub struct Inode {
    pub stat: Stat,
    /// Where it was last seen. The root is nowhere.
    pub place: Option<Place>,
    pub has_name: bool,
    /// A file's contents, once a lookup has brought them.
    pub contents: Option<Contents>,
    /// Whether the kernel has been given any of its bytes. Any reader may then have got some from the
    /// page cache, without a request.
    pub is_begun: bool,
    /// Until the file is saved, this has the last word on its attributes.
    pub draft: Option<Arc<Draft>>,
    /// When a directory's attributes were last read. Until then they are made up.
    pub read_at: Option<Instant>,
    found_at: Instant,
    generation: u64,
    /// How often the kernel was given it, less how often it has forgotten it.
    lookups: u64,
}

pub struct Inodes {
    by_number: HashMap<Ino, Inode>,
    by_place: HashMap<Place, Ino>,
}

impl Inode {
    fn new(stat: Stat) -> Inode {
        let (place, contents, draft, read_at) = (None, None, None, None);
        let found_at = Instant::now();
        Inode {
            stat,
            place,
            has_name: true,
            contents,
            is_begun: false,
            draft,
            read_at,
            found_at,
            generation: 0,
            lookups: 0,
        }
    }

    pub fn attributes(&self, ino: Ino) -> Attributes {
        match &self.draft {
            Some(draft) => draft.attributes(),
            None => Attributes {
                ino,
                stat: self.stat,
                has_name: self.has_name,
                generation: self.generation,
            },
        }
    }

    /// Nobody can give a file another's owner, nor its place without the right to replace it.
    fn is(&self, stat: &Stat, place: &Place, contents: Option<&Contents>) -> bool {
        let own = self.draft.as_ref().map_or(self.stat, |draft| draft.attributes().stat);
        let is_vouched_for =
            own.access.uid == stat.access.uid || self.place.as_ref() == Some(place);
        (own.id, own.kind, own.size) == (stat.id, stat.kind, stat.size)
            && (own.kind == Kind::Directory || is_vouched_for)
            && self.contents.as_ref().zip(contents).is_none_or(|(own, other)| own == other)
    }
}

impl Inodes {
    pub fn new() -> Inodes {
        let root = Inode::new(stat_of(Listed::Directory(DirId::ROOT), Time::ZERO));
        Inodes { by_number: HashMap::from([(ROOT, root)]), by_place: HashMap::new() }
    }

    pub fn get(&mut self, ino: Ino) -> Result<&mut Inode> {
        self.by_number.get_mut(&ino).ok_or(Error::WALK_AGAIN)
    }

    pub fn directory(&mut self, ino: Ino) -> Result<DirId> {
        match self.get(ino)?.stat.id {
            Id::Directory(dir) => Ok(dir),
            Id::File(_) => Err(No::NotDirectory.into()),
        }
    }

    /// What was last seen at `place`.
    pub fn at(&self, place: &Place) -> Option<&Inode> {
        self.by_number.get(self.by_place.get(place)?)
    }

    /// Takes in an entry that the kernel is about to be given.
    pub fn found(&mut self, place: Place, stat: Stat, contents: Option<Contents>) -> Attributes {
        let mut ino = number_of(stat.id);
        while self.by_number.get(&ino).is_some_and(|it| !it.is(&stat, &place, contents.as_ref())) {
            ino += 1;
        }
        let inode = self.by_number.entry(ino).or_insert_with(|| Inode::new(stat));
        (inode.lookups, inode.found_at) = (inode.lookups + 1, Instant::now());
        inode.contents = contents.or(inode.contents.take());
        // Answers can overtake each other.
        if inode.draft.take().is_some() || stat.as_of >= inode.stat.as_of {
            if stat.kind == Kind::Directory {
                (inode.stat.as_of, inode.stat.ctime) =
                    (stat.as_of, stat.ctime.max(inode.stat.ctime));
            } else {
                inode.stat = stat;
            }
            self.put(ino, place);
        }
        self.by_number[&ino].attributes(ino)
    }

    /// Takes in a draft that the kernel is about to be given.
    pub fn found_draft(&mut self, draft: &Arc<Draft>) -> Attributes {
        let Attributes { ino, stat, .. } = draft.attributes();
        let new = || Inode { draft: Some(draft.clone()), ..Inode::new(stat) };
        let inode = self.by_number.entry(ino).or_insert_with(new);
        inode.lookups += 1;
        inode.attributes(ino)
    }

    /// A draft has become a saved file, and keeps its inode.
    pub fn saved(&mut self, ino: Ino, place: Place, stat: Stat) {
        if let Some(inode) = self.by_number.get_mut(&ino)
            && inode.draft.take().is_some()
        {
            inode.stat = stat;
            self.put(ino, place);
        }
    }

    pub fn removed(&mut self, place: &Place, time: Time) {
        self.take(place, time);
    }

    /// The kernel takes `ino` to be removed, and if it is a directory will never look into it again.
    /// But another mount may have moved it away just in time, so it must be able to come back.
    pub fn written_off(&mut self, ino: Ino) {
        if let Some(inode) =
            self.by_number.get_mut(&ino).filter(|it| it.stat.kind == Kind::Directory)
        {
            inode.generation += 1;
        }
    }

    pub fn moved(&mut self, from: &Place, to: Place, time: Time) {
        self.take(&to, time);
        if let Some(ino) = self.take(from, time) {
            self.put(ino, to);
        }
    }

    /// Takes its name from what was at `place` before `time`.
    fn take(&mut self, place: &Place, time: Time) -> Option<Ino> {
        let inode = self.by_number.get_mut(self.by_place.get(place)?)?;
        if inode.stat.as_of >= time {
            return None;
        }
        (inode.has_name, inode.stat.ctime, inode.stat.as_of) = (false, time, time);
        self.by_place.remove(place)
    }

    fn put(&mut self, ino: Ino, place: Place) {
        let Some(inode) = self.by_number.get_mut(&ino) else { return };
        inode.has_name = true;
        let old = inode.place.replace(place.clone());
        self.vacate(old, ino);
        self.by_place.insert(place, ino);
    }

    fn vacate(&mut self, place: Option<Place>, ino: Ino) {
        if let Some(place) = place.filter(|place| self.by_place.get(place) == Some(&ino)) {
            self.by_place.remove(&place);
        }
    }

    pub fn forget(&mut self, ino: Ino, lookups: u64) {
        let Some(inode) = self.by_number.get_mut(&ino) else { return };
        inode.lookups = inode.lookups.saturating_sub(lookups);
        if inode.lookups == 0 && ino != ROOT {
            let place = self.by_number.remove(&ino).and_then(|inode| inode.place);
            self.vacate(place, ino);
        }
    }

    /// If more than `limit` files are known, the names of the half that was found longest ago.
    /// Directories are left alone, since one may be somebody's working directory.
    pub fn surplus(&self, limit: usize, open: impl FnOnce() -> HashSet<Ino>) -> Vec<Place> {
        if self.by_place.len() <= limit {
            return Vec::new();
        }
        let open = open();
        let known = self.by_place.iter().filter(|(_, ino)| !open.contains(ino));
        let known = known.filter_map(|(place, ino)| Some((self.by_number.get(ino)?, place)));
        let mut files: Vec<_> = known.filter(|(it, _)| it.stat.kind != Kind::Directory).collect();
        if files.len() <= limit {
            return Vec::new();
        }
        let surplus = files.len() - limit / 2;
        let (oldest, ..) = files.select_nth_unstable_by_key(surplus, |(inode, _)| inode.found_at);
        oldest.iter().map(|&(_, place)| place.clone()).collect()
    }
}

/// The number that an inode has unless another took it first.
pub fn number_of(id: Id) -> Ino {
    match id {
        Id::Directory(DirId::ROOT) => ROOT,
        Id::Directory(DirId(number)) => FIRST_DIRECTORY + number % FIRST_DIRECTORY,
        Id::File(file) => (file.random() % FIRST_DIRECTORY).max(ROOT + 1),
    }
}

/// A directory's entry does not hold its attributes. Made-up ones do no harm, since the kernel asks
/// again before it shows them.
pub fn stat_of(listed: Listed, as_of: Time) -> Stat {
    match listed {
        Listed::File(file) => Stat::of_file(file, as_of),
        Listed::Directory(dir) => Stat {
            id: Id::Directory(dir),
            kind: Kind::Directory,
            size: 0,
            access: Access { mode: 0o700, uid: 0, gid: 0 },
            times: Times { mtime_ns: 0, atime_ns: None },
            ctime: Time::ZERO,
            subdirectories: None,
            as_of,
        },
    }
}

#[cfg(test)]
mod tests {
    use tidewater_client::{FileId, FileStat};

    use super::*;

    /// Finds a file whose id is always the same.
    fn find(inodes: &mut Inodes, name: &str, uid: u32, bytes: &'static str) -> Ino {
        let file = FileStat {
            id: FileId([7; 16]),
            kind: Kind::File,
            size: bytes.len() as u64,
            access: Access { mode: 0o644, uid, gid: 0 },
            times: Times { mtime_ns: 0, atime_ns: None },
            ctime: Time(1),
        };
        let place = Place { dir: DirId::ROOT, name: Name::new(name).unwrap() };
        let contents = Contents::Inline { bytes: bytes.into(), crc: 0 };
        inodes.found(place, Stat::of_file(file, Time(1)), Some(contents)).ino
    }

    #[test]
    fn a_file_with_a_stolen_id_gets_an_inode_of_its_own() {
        let inodes = &mut Inodes::new();
        let real = find(inodes, "a", 1, "true");
        assert_ne!(find(inodes, "b", 2, "true"), real, "another's copy");
        assert_ne!(find(inodes, "a", 1, "fake"), real, "other contents");
        assert_eq!(find(inodes, "c", 1, "true"), real, "moved");
        assert_eq!(find(inodes, "c", 3, "true"), real, "given away");
    }

    #[test]
    fn an_inode_lasts_until_every_lookup_is_forgotten() {
        let inodes = &mut Inodes::new();
        let ino = find(inodes, "a", 1, "x");
        find(inodes, "b", 1, "x");
        inodes.forget(ino, 1);
        assert!(inodes.get(ino).is_ok());
        inodes.forget(ino, 1);
        assert!(inodes.get(ino).is_err() && inodes.by_place.is_empty());
    }
}
