//! What a name can lead to.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::codec::{Added, Since};
use crate::link::LinkId;
use crate::write::AccessChanges;
use crate::{Access, Branch, Date, DirId, FileId, Inode, RegionId, Tail, Time, VolumeId, Xattrs};

/// The largest file that lives in its entry. Listings read past these bytes, so it is small.
pub const MAX_INLINE_BYTES: usize = 1024;

/// The longest target of a symbolic link.
pub const MAX_SYMLINK_BYTES: usize = 4095;

/// The most spans in one file.
pub const MAX_SPANS: usize = 1 << 16;

/// The most bytes in all the holes of one file. They cost nothing to make, but are read like any bytes. This is the longest
/// file at 4+2.
pub const MAX_ALL_HOLE_BYTES: u64 = 1 << 40;

/// An entry repeats its file's spans if there are at most this many, so that one lookup opens it.
pub const MAX_REPEATED_SPANS: usize = 4;

/// How many branches an entry remembers at the first format level, in 25 bytes each.
pub const MAX_EARLIER_BRANCHES: usize = 64;

/// What a name leads to.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "most entries are files")]
pub enum Entry {
    /// A directory. Its attributes are on its own shard, in a [`Directory`].
    Directory(DirId),
    /// Anything else.
    File(File),
}

/// A directory's attributes.
///
/// Its owner and permissions have a history; what its entries do to it has none. Read at a time after
/// which its entries changed again, it gives that time as its mtime and ctime, and no count.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Directory {
    /// Its owner and permissions.
    pub access: Access,
    /// Its times.
    pub times: Times,
    /// When it or its entries last changed.
    pub changed: Time,
    /// The date of that change.
    pub ctime: Date,
    /// How many of its entries are directories.
    pub subdirectories: Option<u32>,
    /// Its extended attributes.
    pub xattrs: Xattrs,
}

/// The times that a user may set, in nanoseconds since 1970.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Times {
    /// The time of modification.
    pub mtime_ns: i64,
    /// The time of access, if one was ever set. Reading does not move it.
    pub atime_ns: Option<i64>,
}

/// One version of a saved file, or a symbolic link or special file. It has exactly one entry, which
/// holds this.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct File {
    /// The id of its contents, which it keeps wherever it moves.
    pub id: FileId,
    /// Its inode, unless it is a first version with no [salt](crate::InodeSalt), whose inode follows from its id.
    pub inherited: Option<Inode>,
    /// Set while other entries are [hard links](crate::link) of it.
    #[serde(default, with = "Added::<4100>")]
    pub link: Option<LinkId>,
    /// Its owner and permissions.
    pub access: Access,
    /// Its times.
    pub times: Times,
    /// What it holds before its tail.
    pub contents: Contents,
    /// What has been appended since.
    pub tail: Option<Tail>,
    /// Whether writes may have been lost since the last append, so that the next must begin a [`Branch`].
    pub may_share_tail: bool,
    /// The branches that its tail has left, but for the trunk, oldest first. A home that has lost them all
    /// needs these to find the way back to what it has. Only failures of nodes make branches.
    #[serde(default, with = "Added::<165>")]
    pub earlier_branches: Vec<Branch>,
    /// The extents that it was joined from, if they are few, and the layouts of their records, if those are short. A home
    /// that has lost the join makes it again from these. They have the ids of other files, so no user is shown them.
    #[serde(default, with = "Added::<5900>")]
    pub pieces: Option<Since<1, Vec<crate::reconcile::Piece>>>,
    /// Set if `pieces` has no room for all of that, and the shard that lists the file keeps it as a [`LongJoin`](crate::reconcile::LongJoin).
    #[serde(default, with = "Added::<7200>")]
    pub is_long_join: Option<Since<1, ()>>,
    /// How many of its last bytes were saved as appends, by writers that did not care where they went.
    pub appended: u64,
    /// How many bytes have been added at its end, in all its versions.
    pub ever_appended: u64,
    /// Whether all before the `appended` bytes was saved by one writer, who created it exclusively or overwrote what was there. See
    /// [`Onto::Truncate`](crate::write::Onto::Truncate).
    pub is_overwrite: bool,
    /// How long it was when it was last moved, if it has only been appended to since. Otherwise 0.
    pub moved_size: u64,
    /// Set if it may have only the start of a stream: that is still open, or its rest could not be saved. Only its writer can
    /// move or link it, until the stream has [ended](crate::write::StreamEnd) whole or the file is overwritten.
    #[serde(default, with = "Added::<6202>")]
    pub cut_short: Option<crate::codec::Since<1, ()>>,
    /// When its contents were saved, if their id is [born](FileId::born) later. A writer's clock is ahead after an outage.
    #[serde(default, with = "Added::<6800>")]
    pub saved_early: Option<Since<1, crate::Time>>,
    /// The regions that are to keep it, if it was made under a [policy](crate::policy), or of bytes that were. They only grow.
    #[serde(default, with = "Added::<4580>")]
    pub regions: Option<Since<2, crate::policy::RegionSet>>,
    /// Set if it is kept in one region, and a version that wanted two is held for it. That version ended at this time, under
    /// the name that this file had then.
    #[serde(default, with = "Added::<934>")]
    pub awaited_by: Option<Since<3, crate::Time>>,
    /// Set if its entry last changed only because another of its names was removed. It expires by this earlier time.
    #[serde(default, with = "Added::<939>")]
    pub unchanged_since: Option<Since<3, crate::Time>>,
    /// How often its permissions have been set.
    pub access_changes: AccessChanges,
    /// Its extended attributes.
    pub xattrs: Xattrs,
}

/// What a file holds.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Contents {
    /// Few enough bytes to live here.
    Inline {
        /// The bytes.
        bytes: Bytes,
        /// Their CRC32C, computed by the writer.
        crc: u32,
    },
    /// Bytes on storage nodes.
    Stored(Stored),
    /// The target of a symbolic link.
    Symlink(Bytes),
    /// A node that means something only to a kernel.
    Special(Special),
}

/// What an entry knows of bytes that are on storage nodes.
#[derive(Debug, Clone, Eq, Serialize, Deserialize)]
pub struct Stored {
    /// The length of the file.
    pub size: u64,
    /// The whole layout of a short file. That of a long one is only in its record, at its home.
    pub layout: Option<Layout>,
    /// For the id of its record.
    #[serde(default, with = "crate::codec::Unstored::<2850>")]
    pub token: crate::IdToken,
}

/// Tokens do not count, since each node issues its own.
impl PartialEq for Stored {
    fn eq(&self, other: &Stored) -> bool {
        self.size == other.size && self.layout == other.layout
    }
}

impl Stored {
    /// So many bytes, with no layout and no token.
    pub fn of_size(size: u64) -> Stored {
        Stored { size, layout: None, token: crate::IdToken::NONE }
    }
}

/// Where a file's bytes are. It never changes, not even when blocks are rebuilt on other disks.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    /// The region that the file was written in.
    pub origin: RegionId,
    /// The CRC32C of the whole file.
    pub crc: u32,
    /// Its spans, in order.
    pub spans: Vec<Span>,
}

impl Layout {
    /// The length of the file.
    pub fn size(&self) -> u64 {
        self.spans.iter().map(|span| u64::from(span.len)).sum()
    }
}

/// A stretch of a file that is coded into one block on each disk of a volume.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span {
    /// The volume.
    pub volume: VolumeId,
    /// How many of the file's bytes it holds.
    pub len: u32,
    /// Their CRC32C.
    pub crc: u32,
    /// What holds the writer to one text.
    pub digest: SpanDigest,
}

/// A span with its place among the spans of its file. With the file's id, that names its blocks.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct NumberedSpan {
    /// The place.
    pub number: u32,
    /// The span.
    pub span: Span,
}

impl NumberedSpan {
    /// Whether a layout with these `spans` has it in its place.
    pub fn is_in(self, spans: &[Span]) -> bool {
        spans.get(self.number as usize) == Some(&self.span)
    }
}

/// The BLAKE3 hash of a span's [`CrossChecksum`](crate::block::CrossChecksum), cut to 128 bits. With
/// more, the layout of [`MAX_SPANS`] spans would not fit in a request.
#[derive(
    Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct SpanDigest(pub [u8; 16]);

/// A pipe, socket or device node.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Special {
    /// A named pipe.
    Fifo,
    /// A Unix socket.
    Socket,
    /// A character device, with its number.
    CharDevice(u32),
    /// A block device, with its number.
    BlockDevice(u32),
}

/// The type of an entry.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Kind {
    /// A directory.
    Directory,
    /// A regular file.
    File,
    /// A symbolic link.
    Symlink,
    /// Anything else.
    Special(Special),
}

impl Contents {
    /// The type of the file.
    pub fn kind(&self) -> Kind {
        match self {
            Contents::Inline { .. } | Contents::Stored(_) => Kind::File,
            Contents::Symlink(_) => Kind::Symlink,
            Contents::Special(special) => Kind::Special(*special),
        }
    }

    /// How many bytes it has.
    pub fn size(&self) -> u64 {
        match self {
            Contents::Inline { bytes, .. } | Contents::Symlink(bytes) => bytes.len() as u64,
            Contents::Stored(stored) => stored.size,
            Contents::Special(_) => 0,
        }
    }
}
