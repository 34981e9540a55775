//! Which files and directories an old version belongs to now.
//!
//! A file goes on through its rewrites and moves. When a name of it ends, it also goes on in its *heirs*: another hard
//! link, or what a restore brings back. A removed directory goes on in the one that a restore makes for it. The
//! permissions at the end of those ways limit who reads the old version, and what a restore of it gives.

use serde::{Deserialize, Serialize};

use crate::write::Removed;
use crate::{Access, DirId, Inode, InodeNumber, Name, Time, call};

/// An entry in which a file went on, other than by a rewrite or a move.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Heir {
    /// Its directory.
    pub dir: DirId,
    /// Its name.
    pub name: Name,
    /// When it took over. It had that name then.
    pub time: Time,
    /// Its inode.
    pub inode: Inode,
}

impl Heir {
    /// A file that has gone on in more moves and heirs than this since the time that is read counts as closed. A guess.
    pub const MAX_FOLLOWED: usize = 1024;
}

/// A file that an old version belongs to, as it is now or as it last was.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Descendant {
    /// Its directory.
    pub dir: DirId,
    /// Its name, unless it has been removed or replaced.
    pub name: Option<Name>,
    /// Its inode.
    pub inode: InodeNumber,
    /// Its owner and permissions.
    pub access: Access,
}

/// What a restore brings back.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Original {
    /// The file that had this name just before that time. It may have kept the name for longer.
    File(Removed),
    /// A directory.
    Directory(DirId),
}

impl Original {
    /// The directory whose shard has it.
    pub fn dir(&self) -> DirId {
        let (Original::File(Removed { dir, .. }) | Original::Directory(dir)) = self;
        *dir
    }
}

/// What an operation is to a restore.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Restoring {
    /// An [`Op::Restore`](crate::write::Op::Restore) gives no right that these files lack. The leader puts it in.
    /// If one has lost its name by the decision, the outcome is [`StalePath`](crate::FsError::StalePath).
    Within(Vec<Descendant>),
    /// The file that is saved, or the directory whose permissions are set, becomes the heir of this one.
    CopyOf(Original),
}

/// Asks a replica of its shard for the permissions that a copy of `original` must stay
/// [within](crate::permissions::within). The reply is `None` if nothing is known, or the caller has no way to it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct GetPresentAccess {
    /// What is to be restored.
    pub original: Original,
    /// The highest time in any answer that the client has had.
    pub seen: Time,
}
call!(GetPresentAccess => Option<Access>);
