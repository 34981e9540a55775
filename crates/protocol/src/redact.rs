//! What a user is told of a file that they may not read.
//!
//! Storage nodes know nothing of owners: to know a file's id is to be allowed to read it. So such a user
//! gets neither the contents nor the id, but a *redacted* id, from which the real one cannot be worked out.
//! A user who may not write the file either gets only a few bits of that: see [`FileId::masked`].

use crate::block::hash;
use crate::read::{FileStat, Found, Listed, Page, RemovedPage, Whereabouts};
use crate::{
    Access, Contents, DirId, Directory, Entry, FileId, InodeNumber, Kind, Stored, Time, User,
    Xattrs,
};

/// It is the top bit of an id's birth, so no real id has it.
const REDACTED: u128 = 1 << 127;

/// The next bit, which a redacted id has if masking has changed it.
const MASKED: u128 = 1 << 126;

/// The bits of a redacted id's hash that masking keeps: the two that an inode number lacks, and 18 more. So two versions
/// of a file look alike once in a million times, and 2^44 ids fit each, which can be tried only by asking a node.
const UNMASKED: u64 = 0b11 << 62 | ((1 << 18) - 1);

impl FileId {
    /// Tells this file from others, and opens nothing. It keeps the home, which a user who may only
    /// append must know. An id that is redacted already stays as it is.
    pub fn redacted(self) -> FileId {
        match u128::from_be_bytes(self.0) & REDACTED {
            0 => {
                let shown =
                    FileId::new(self.home(), Time::ZERO, hash(&self.random().to_le_bytes()));
                FileId((REDACTED | u128::from_be_bytes(shown.0)).to_be_bytes())
            }
            _ => self,
        }
    }

    /// A redacted id that only tells the versions of `inode` apart. With whole hashes of *n* ids, one of
    /// those could be found by 2^64 / *n* guesses that no node sees.
    pub fn masked(self, inode: InodeNumber) -> FileId {
        let (redacted, mask) = (u128::from_be_bytes(self.redacted().0), u128::from(!UNMASKED));
        let masked = redacted & !mask | u128::from(inode.0) & mask;
        FileId(if masked == redacted { redacted } else { masked | MASKED }.to_be_bytes())
    }

    /// Whether the two stand for the same id, as far as they show it.
    pub fn is_like(self, other: FileId) -> bool {
        let [a, b] = [self, other].map(|it| u128::from_be_bytes(it.redacted().0));
        let hidden = if (a | b) & MASKED == 0 { 0 } else { MASKED | u128::from(!UNMASKED) };
        (a ^ b) & !hidden == 0
    }

    /// For a `user` who may not read the file. A writer needs the whole hash, to name the version that a save follows.
    fn hidden_from(self, user: &User, access: Access, inode: InodeNumber) -> FileId {
        match is_closed_to(user, Kind::File, access) && !access.allows(user, Access::WRITE) {
            true => self.masked(inode),
            false => self.redacted(),
        }
    }

    /// What the reader of a [slice](crate::slice) knows this record by. It is redacted too, but unlike a redacted id it
    /// differs between the attempts that a writer makes with one key.
    pub fn alias(self) -> FileId {
        FileId::new(self.home(), Time::ZERO, hash(&self.0)).redacted()
    }
}

impl FileStat {
    /// Takes out the id, whatever the file's permissions say.
    pub fn redact_anyway(&mut self, user: &User) {
        self.id = self.id.hidden_from(user, self.access, self.inode());
    }
}

impl DirId {
    /// A number that tells this directory from others, and that all may see.
    pub fn number(self) -> u64 {
        hash(&self.0.to_le_bytes())
    }
}

/// The value of a read.
pub trait Redact {
    /// Takes out what would let `user` read a file against its permissions.
    fn redact(&mut self, user: &User);
}

/// Whether a file is redacted. An owner could change the permissions, and a file that is run has to be read.
pub fn is_closed_to(user: &User, kind: Kind, access: Access) -> bool {
    kind == Kind::File
        && !access.is_owned_by(user)
        && !access.allows(user, Access::READ)
        && !access.allows(user, Access::SEARCH)
}

impl Redact for Found {
    fn redact(&mut self, user: &User) {
        self.hide_pieces();
        if let Entry::File(file) = &self.entry
            && is_closed_to(user, file.contents.kind(), file.access)
        {
            self.redact_anyway(user);
        }
    }
}

impl Found {
    /// Whoever reads a copy must not be able to lock its original, or to read the rest of that.
    pub(crate) fn hide_pieces(&mut self) {
        if let Entry::File(file) = &mut self.entry {
            file.pieces = None;
        }
    }

    /// Takes out what would let `user` read the file, whatever its permissions say.
    pub fn redact_anyway(&mut self, user: &User) {
        if let Entry::File(file) = &mut self.entry {
            let (inode, may_lock) = (file.inode(), file.access.allows(user, Access::WRITE));
            let fork = file.version().fork.filter(|_| may_lock).map_or(0, |it| it.0);
            file.inherited = Some(if may_lock { inode } else { inode.without_secret() });
            file.id = file.id.hidden_from(user, file.access, inode.number());
            file.contents = Contents::Stored(Stored::of_size(file.contents.size()));
            if let Some(tail) = &mut file.tail {
                (tail.id, tail.key) = (FileId::new(tail.id.home(), Time::ZERO, 0), fork);
                (tail.branch, tail.token) = Default::default();
            }
            (file.xattrs, file.earlier_branches, file.pieces) = Default::default();
        }
    }
}

impl Redact for Whereabouts {
    fn redact(&mut self, user: &User) {
        if let Whereabouts::Here(found) | Whereabouts::Ended(found, ..) = self {
            found.redact(user);
        }
        if let Whereabouts::Ended(.., successors) | Whereabouts::Moved(.., successors) = self
            && !user.is_root()
        {
            successors.clear();
        }
    }
}

impl Redact for Listed {
    fn redact(&mut self, user: &User) {
        if let Listed::File(file) = self
            && is_closed_to(user, file.kind, file.access)
        {
            file.redact_anyway(user);
        }
    }
}

impl Redact for Page {
    fn redact(&mut self, user: &User) {
        self.entries.redact(user);
    }
}

/// A version is restored by its name and time, so nobody needs its id.
impl Redact for RemovedPage {
    fn redact(&mut self, user: &User) {
        for (.., listed) in &mut self.entries {
            if let Listed::File(file) = listed {
                file.redact_anyway(user);
            }
        }
    }
}

impl Redact for Directory {
    fn redact(&mut self, user: &User) {
        if !self.access.allows(user, Access::READ) {
            self.xattrs = Xattrs::default();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec::Since;
    use crate::format::Level;
    use crate::{Inode, ShardId};

    fn id(random: u64) -> FileId {
        FileId::new(ShardId(3), Time::ZERO, random)
    }

    #[test]
    fn wrong_guesses_fit_a_masked_id_as_well_as_the_true_one() {
        let inode = Inode::salted(id(0), Since::new(Level::NEWEST, 9).ok()).number();
        assert_ne!(inode, InodeNumber::of(id(0)));
        let shown = id(0).masked(inode);
        assert!((1..1 << 24).any(|guess| id(guess).masked(inode) == shown));
    }

    #[test]
    fn masking_changes_nothing_that_an_inode_number_gives_away() {
        for id in (0..100).map(id) {
            assert_eq!(id.masked(InodeNumber::of(id)), id.redacted());
            let shown = id.masked(InodeNumber(5));
            assert_eq!([shown.masked(InodeNumber(5)), shown.redacted()], [shown; 2]);
            assert!(shown.is_like(id) && shown.is_like(id.masked(InodeNumber(1 << 40))));
            assert!(!shown.is_like(self::id(100)) && !id.is_like(self::id(100)));
        }
    }
}
