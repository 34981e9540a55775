//! The one call that changes the tree.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::block::WriteKey;
use crate::{
    ClientId, DirId, FileId, GroupId, Layout, Name, No, Place, Resolved, ShardCount, Special, Time,
    Timed, User, call,
};

/// How long after a request was first sent its outcome is kept. An older one is never run.
pub const HORIZON: Duration = Duration::from_secs(10 * 60);

/// Applies an operation exactly once. It goes to the leader of [`Op::group`]; outside the primary,
/// to any local replica of that group.
///
/// A retry must be the very same message. Only after an [`Outcome`], or if it has expired with no
/// attempt lost, may the client send the operation again under a new request id.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mutate {
    /// What makes a repeat recognisable.
    pub id: RequestId,
    /// The highest time in any answer that the client has had. The operation comes after that.
    pub seen: Time,
    /// Who asks.
    pub user: User,
    /// What for.
    pub op: Op,
}
call!(Mutate => Outcome);

/// What became of an operation, and its time. A new directory's id comes with it.
pub type Outcome = Timed<Result<Option<DirId>, No>>;

/// The identity of one mutation.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RequestId {
    /// The cluster time, as the client reckoned it, when it first sent the request.
    pub first_sent: Time,
    /// The client.
    pub client: ClientId,
    /// A number that the client uses once.
    pub sequence: u64,
}

/// A change to the tree.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the variants describe their fields")]
pub enum Op {
    /// Gives a new file its entry, replacing a file that is there only if `replace` is set.
    Save { at: Place, file: NewFile, replace: bool },
    /// Removes anything but a directory.
    Remove { at: Place },
    /// Makes an empty directory.
    MakeDir { at: Place, mode: u16 },
    /// Removes an empty directory.
    RemoveDir { at: Place },
    /// Renames or moves. Without `maybe_directory`, a move within one shard takes one log entry,
    /// and ends in [`No::NeedsCoordinator`] if it finds a directory.
    Move { from: Place, to: Place, replace: bool, maybe_directory: bool },
    /// Changes the attributes of anything but a directory. With `only`, of no other file than that.
    ChangeFile { at: Place, only: Option<FileId>, change: Change },
    /// Changes a directory's attributes.
    ChangeDir { dir: Resolved, change: Change },
    /// Brings back a removed or replaced file. What is at `to` is replaced only if `replace` is set.
    ///
    /// With `last_as_of`, the client chose the version for being the last one removed under its name
    /// at that time. If it no longer is, the answer is [`No::StalePath`]. `to` is then that name.
    Restore { from: Removed, to: Place, replace: bool, last_as_of: Option<Time> },
}

impl Op {
    /// The group that decides this operation: its shard if it touches only one, or the coordinator.
    pub fn group(&self, shards: ShardCount) -> GroupId {
        let (first, second) = match self {
            Op::MakeDir { .. } | Op::RemoveDir { .. } | Op::Move { maybe_directory: true, .. } => {
                return GroupId::Coordinator;
            }
            // The coordinator checks permissions along paths, so it must see them change.
            Op::ChangeDir { change, .. } if change.touches_access() => return GroupId::Coordinator,
            Op::ChangeDir { dir, .. } => (dir.id, None),
            Op::Remove { at } | Op::ChangeFile { at, .. } => (at.dir.id, None),
            Op::Save { at, file, .. } => (at.dir.id, file.layout().map(|_| file.id.home())),
            Op::Move { from, to, .. } => (to.dir.id, Some(shards.of(from.dir.id))),
            Op::Restore { from, to, .. } => (to.dir.id, Some(shards.of(from.dir))),
        };
        match (shards.of(first), second) {
            (first, Some(second)) if first != second => GroupId::Coordinator,
            (only, _) => GroupId::Shard(only),
        }
    }

    /// The places whose entries the operation looks at.
    pub fn places(&self) -> impl Iterator<Item = &Place> {
        let places = match self {
            Op::Save { at, .. }
            | Op::Remove { at }
            | Op::MakeDir { at, .. }
            | Op::RemoveDir { at }
            | Op::ChangeFile { at, .. }
            | Op::Restore { to: at, .. } => [Some(at), None],
            Op::Move { from, to, .. } => [Some(from), Some(to)],
            Op::ChangeDir { .. } => [None, None],
        };
        places.into_iter().flatten()
    }

    /// The directories that the operation reaches by path.
    pub fn dirs(&self) -> impl Iterator<Item = &Resolved> {
        let own = if let Op::ChangeDir { dir, .. } = self { Some(dir) } else { None };
        self.places().map(|place| &place.dir).chain(own)
    }
}

/// A file that is about to be saved.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct NewFile {
    /// Its id. A save is quickest into a directory of the id's home shard.
    pub id: FileId,
    /// The proof that the id is the writer's own. The first node takes it out, so it is never logged.
    pub key: Option<WriteKey>,
    /// Its permission bits. It belongs to the user, and is modified at the time of the save.
    pub mode: u16,
    /// What its writer did to those attributes before closing it.
    pub change: Change,
    /// What it holds.
    pub contents: NewContents,
}

/// What a new file holds. See [`Contents`](crate::Contents).
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "as in Contents")]
pub enum NewContents {
    Inline {
        bytes: Bytes,
        crc: u32,
    },
    /// Every block is on its disk already.
    Stored(Layout),
    Symlink(Bytes),
    Special(Special),
}

impl NewFile {
    /// The file's layout, if it has blocks, and so needs a record at its home.
    pub fn layout(&self) -> Option<&Layout> {
        if let NewContents::Stored(layout) = &self.contents { Some(layout) } else { None }
    }
}

/// chmod, chown and utimes in one. What is `None` stays as it is.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Change {
    /// New permission bits.
    pub mode: Option<u16>,
    /// A new owner.
    pub uid: Option<u32>,
    /// A new group.
    pub gid: Option<u32>,
    /// A new time of modification.
    pub mtime: Option<SetTime>,
    /// A new time of access.
    pub atime: Option<SetTime>,
}

impl Change {
    /// Whether it sets the owner, the group or the permissions.
    pub fn touches_access(&self) -> bool {
        self.mode.is_some() || self.uid.is_some() || self.gid.is_some()
    }
}

/// A time to set.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum SetTime {
    /// The time of the operation. Anyone who may write may set that.
    Now,
    /// Nanoseconds since 1970. Only the owner may set that.
    To(i64),
}

/// One removed or replaced version of an entry, as [`ListRemoved`](crate::read::ListRemoved) finds it.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Removed {
    /// The directory that it was in, which may be removed too.
    pub dir: DirId,
    /// Its name there.
    pub name: Name,
    /// When it was removed.
    pub until: Time,
}
