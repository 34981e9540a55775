//! What stays the same when a file is written again, and what changes.
//!
//! Stored bytes never change. A name goes from one whole *version* of a file to the next, in one of
//! two ways. A rewrite has a new [`FileId`], and may share bytes with the version before.
//! An append keeps the id, and adds
//! an [`Extent`] to the file's [`Tail`], so a shorter version with the same id is a prefix of a longer
//! one. All versions of a file share its [`Inode`].

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::codec::Since;
use crate::{Contents, File, FileId, IdToken, ShardId, Stored};

/// The identity of a file across its versions and moves. Its lock is named by this.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Inode {
    number: InodeNumber,
    home: ShardId,
    /// Inode numbers are public. Only those who may open the file are told this, so only they can
    /// lock it.
    #[serde(with = "postcard::fixint::le")]
    secret: u64,
}

/// What `stat` reports as a file's `st_ino`: above 1, which is the root's, and below 2^62.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct InodeNumber(#[serde(with = "postcard::fixint::le")] pub u64);

impl InodeNumber {
    fn from_hash(hash: u64) -> InodeNumber {
        InodeNumber((hash % (1 << 62)).max(2))
    }

    /// The number of a file whose first version is `first`, which may be a redacted id, and has no salt.
    pub fn of(first: FileId) -> InodeNumber {
        InodeNumber::from_hash(first.redacted().random())
    }
}

impl Inode {
    /// The inode of a file whose first version is `first`, and has no salt.
    pub fn of(first: FileId) -> Inode {
        Inode::salted(first, None)
    }

    /// The inode of the file whose first version is `first`. The id cannot be worked out from it.
    pub fn salted(first: FileId, salt: Option<InodeSalt>) -> Inode {
        // With no salt, the first word is that of the redacted id.
        let mut hasher = Sha256::new_with_prefix(first.random().to_le_bytes());
        salt.inspect(|salt| hasher.update(salt.to_le_bytes()));
        let digest = hasher.finalize();
        let (words, _) = digest.as_chunks();
        let [number, secret] = [words[0], words[1]].map(u64::from_le_bytes);
        Inode { number: InodeNumber::from_hash(number), home: first.home(), secret }
    }

    /// Its number.
    pub fn number(self) -> InodeNumber {
        self.number
    }

    /// The shard that keeps its lock.
    pub fn home(self) -> ShardId {
        self.home
    }

    /// As it is shown to a user who may not open the file.
    pub(crate) fn without_secret(self) -> Inode {
        Inode { secret: 0, ..self }
    }
}

/// Goes into a new file's inode, and is then forgotten. Inode numbers are public, so without it one hash
/// would try a guess at an id against every file.
pub type InodeSalt = Since<1, u64>;

/// Names one version of a file, so that a save can say which it follows. It opens nothing.
#[derive(Debug, Clone, Copy, Eq, Serialize, Deserialize)]
pub struct Version {
    /// The file.
    pub inode: Inode,
    /// The redacted id of its last rewrite.
    pub id: FileId,
    /// Its length.
    pub size: u64,
    /// The home of that id, which keeps what is appended.
    pub home: ShardId,
    /// Tells it from a version of the same length whose appends were lost.
    #[serde(default, with = "crate::codec::Unstored::<5401>")]
    pub fork: Option<Fork>,
}

/// A one-way hash of the tail and the [`Branch`] that a version ends on. After writes have been lost, the next append
/// begins a new tail or branch, so the two histories of a file differ in this.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fork(#[serde(with = "postcard::fixint::le")] pub u64);

/// Forks count only where both are known. No log stores one, and a user who may neither read nor write the file is shown none.
impl PartialEq for Version {
    fn eq(&self, other: &Version) -> bool {
        let stored = |it: &Version| (it.inode, it.id, it.size, it.home);
        stored(self) == stored(other) && self.fork.zip(other.fork).is_none_or(|(a, b)| a == b)
    }
}

impl Version {
    /// The first version of a new file.
    pub fn first(id: FileId, salt: Option<InodeSalt>, size: u64) -> Version {
        let inode = Inode::salted(id, salt);
        Version { inode, id: id.redacted(), size, home: id.home(), fork: None }
    }
}

/// All that has been appended to a file since it was last written whole. If the file was then short
/// enough to live in its entry, those bytes are the first extent.
///
/// The entry holds only this, so an append costs the same however many came before. The extents are
/// rows at the file's home shard, wherever it is moved, and are purged together.
#[derive(Debug, Clone, Copy, Eq, Serialize, Deserialize)]
pub struct Tail {
    /// Its id.
    pub id: FileId,
    /// How many of its bytes belong to this version.
    pub len: u64,
    /// To know this is to be allowed to read that many bytes. Each append has a key of its own, so a
    /// user who could read an earlier version cannot read what is appended after a `chmod`. A redacted entry
    /// has its [`Fork`] here for a user who may write the file, and else zero.
    #[serde(with = "postcard::fixint::le")]
    pub key: u64,
    /// The branch that this version ends on.
    pub branch: Branch,
    /// For its id, which follows from the file's if the file was joined.
    #[serde(default, with = "crate::codec::Unstored::<2851>")]
    pub token: IdToken,
}

/// Tokens do not count, since each node issues its own.
impl PartialEq for Tail {
    fn eq(&self, other: &Tail) -> bool {
        let stored = |it: &Tail| (it.id, it.len, it.key, it.branch);
        stored(self) == stored(other)
    }
}

/// A run of a tail's extents that one entry has appended. A tail begins with the default one, its *trunk*.
///
/// A restore can bring back an entry whose file has been appended to since, or is listed elsewhere too. So
/// the next append by an entry that [may be such](File::may_share_tail) begins a branch, which no other knows.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Branch {
    /// Random, or 0 for the trunk.
    pub id: u64,
    /// The id of the branch that it continues.
    pub parent: u64,
    /// The offset in the tail at which it does so.
    pub start: u64,
}

/// The bytes of one append, or one piece of a joined file.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Extent {
    /// Few enough bytes to live in the row.
    Inline {
        /// The bytes.
        bytes: Bytes,
        /// Their CRC32C, computed by the writer.
        crc: u32,
    },
    /// Bytes on storage nodes. They have an id and a record of their own, so they are copied,
    /// repaired and erased just as a whole file's are.
    Stored(FileId, Stored),
    /// Some of the spans of a record. Only a join makes one, and the whole record lasts as long as it does.
    Slice {
        /// The record. A client is told only its [alias](crate::slice).
        id: FileId,
        /// All of its bytes.
        stored: Stored,
        /// Where in them the slice begins.
        start: u64,
        /// How long it is.
        len: u64,
    },
    /// So many zeros, which are stored nowhere. Only a join makes one.
    Hole(u64),
}

impl Extent {
    /// The extent that holds `contents`, which were uploaded under `id`, if they are bytes.
    pub fn new(id: FileId, contents: Contents) -> Option<Extent> {
        match contents {
            Contents::Inline { bytes, crc } => Some(Extent::Inline { bytes, crc }),
            Contents::Stored(stored) => Some(Extent::Stored(id, stored)),
            Contents::Symlink(_) | Contents::Special(_) => None,
        }
    }

    /// Its length.
    pub fn size(&self) -> u64 {
        match self {
            Extent::Inline { bytes, .. } => bytes.len() as u64,
            Extent::Stored(_, stored) => stored.size,
            Extent::Slice { len, .. } | Extent::Hole(len) => *len,
        }
    }

    /// The record that has its bytes, if any does.
    pub fn record(&self) -> Option<(FileId, &Stored)> {
        match self {
            Extent::Stored(id, stored) | Extent::Slice { id, stored, .. } => Some((*id, stored)),
            Extent::Inline { .. } | Extent::Hole(_) => None,
        }
    }

    /// The record of [`Extent::record`], to be changed.
    pub fn record_mut(&mut self) -> Option<(FileId, &mut Stored)> {
        match self {
            Extent::Stored(id, stored) | Extent::Slice { id, stored, .. } => Some((*id, stored)),
            Extent::Inline { .. } | Extent::Hole(_) => None,
        }
    }

    /// Where in that record its bytes begin.
    pub fn start_in_record(&self) -> u64 {
        if let Extent::Slice { start, .. } = self { *start } else { 0 }
    }
}

impl Tail {
    /// What the append `extent` draws if it goes onto the file `onto`, with the `last_key`, at that `time` and `place`. Its
    /// random part is the tail's next key, by which a writer can also recognise its own append.
    ///
    /// A name changes at most once at any time, so no other append draws this. Only the writer knows
    /// the extent's id, and only those who may read the file know its id and its last key. So nobody
    /// can work out a key to bytes that they could neither read nor have written.
    pub fn draw(
        extent: FileId,
        (onto, last_key): (FileId, Option<u64>),
        time: crate::Time,
        place: &crate::Place,
    ) -> FileId {
        FileId::derived(extent.home(), time, &((extent, onto, last_key), place.dir.id, &place.name))
    }

    /// One with no token.
    pub fn new(id: FileId, len: u64, key: u64, branch: Branch) -> Tail {
        Tail { id, len, key, branch, token: IdToken::NONE }
    }

    /// The first version of the tail of a joined file.
    pub fn joined(id: FileId, len: u64) -> Tail {
        Tail::new(id, len, id.random(), Branch::default())
    }

    fn fork(self) -> Fork {
        let words = [self.id.random(), self.branch.id].map(u64::to_le_bytes);
        Fork(crate::block::hash(words.as_flattened()))
    }

    /// Whether this can be `earlier` or have grown from it. Only the home knows what lies between two branches.
    pub fn may_follow(self, earlier: Tail) -> bool {
        let shared = if self.branch == earlier.branch { self.len } else { self.branch.start };
        self.id == earlier.id && earlier.len <= shared
    }

    /// Whether this is `earlier` or has grown from it, with no branch between theirs.
    pub fn plainly_follows(self, earlier: Tail) -> bool {
        self.may_follow(earlier)
            && [self.branch.id, self.branch.parent].contains(&earlier.branch.id)
    }

    /// Where the page after `page` begins, unless `page` reaches the end of this tail.
    pub fn goes_on_at(self, page: &[(u64, Extent)]) -> Option<u64> {
        page.last().map(|&(end, _)| end).filter(|&end| end < self.len)
    }

    /// The ids of the records of those extents on `page` that are part of this tail.
    pub fn records_on(self, page: &[(u64, Extent)]) -> impl Iterator<Item = FileId> {
        let own = page.iter().filter(move |(end, _)| *end <= self.len);
        own.filter_map(|(_, extent)| Some(extent.record()?.0))
    }
}

impl File {
    /// The id of the record of its last whole save, unless that is inline.
    pub fn whole_record(&self) -> Option<FileId> {
        matches!(self.contents, Contents::Stored(_)).then_some(self.id)
    }

    /// The ids by which its bytes are purged.
    pub fn records(&self) -> impl Iterator<Item = FileId> + use<> {
        self.whole_record().into_iter().chain(self.tail.map(|tail| tail.id))
    }

    /// The regions that are to keep it.
    pub fn wanted_regions(&self) -> crate::policy::RegionSet {
        self.regions.map_or(crate::policy::RegionSet::ALL, Since::into_inner)
    }

    /// Its contents were saved no more than a second before this time.
    pub fn unsaved_until(&self) -> crate::Time {
        self.saved_early.map_or(self.id.born(), Since::into_inner)
    }

    /// Its identity across versions.
    pub fn inode(&self) -> Inode {
        self.inherited.unwrap_or_else(|| Inode::of(self.id))
    }

    /// Its length.
    pub fn size(&self) -> u64 {
        self.contents.size() + self.tail.map_or(0, |tail| tail.len)
    }

    /// Which version this is. Moves and changes of attributes do not make another.
    pub fn version(&self) -> Version {
        let id = self.id.redacted();
        Version {
            inode: self.inode(),
            id,
            size: self.size(),
            home: self.id.home(),
            fork: self.tail.and_then(|tail| match self.id == id {
                true => (tail.key != 0).then_some(Fork(tail.key)),
                false => Some(tail.fork()),
            }),
        }
    }
}

#[test]
fn an_id_and_its_redaction_give_the_same_inode_number() {
    let id = FileId::new(ShardId(3), crate::Time::ZERO, 7);
    assert_eq!([id, id.redacted()].map(InodeNumber::of), [Inode::of(id).number(); 2]);
}

#[test]
#[should_panic = "bug 2850"]
fn the_inode_number_of_a_file_without_a_salt_confirms_no_guess_at_its_id() {
    let [file, guess] = [3, 0].map(|home| FileId::new(ShardId(home), crate::Time::ZERO, 7));
    assert_ne!(Inode::of(file).number(), InodeNumber::of(guess), "bug 2850");
}
