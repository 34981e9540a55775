//! The one call that changes the tree.
//!
//! A client sends a [`Mutate`]: an [`Op`], and the [`Condition`]s under which it may take effect. The leader makes a
//! [`Mutation`] of that, which is what its group logs. Both are encoded by position alone, in one pass.

mod condition;
mod file;
pub mod frozen;
mod mutation;
mod op;
mod request;

use std::time::Duration;

use serde::{Deserialize, Serialize};

pub use self::condition::{Condition, Detour, DirCondition};
pub use self::file::{AccessChanges, MoveTo, NewContents, NewFile, Opened};
pub use self::mutation::{Advice, Mutation};
pub use self::op::{Onto, Op, StreamEnd};
pub use self::request::{AwaitTurn, Extras, Mutate, Receipt};
use crate::{ClientId, DirId, FsError, Name, Time, Timed, Version};

/// How long after a request was first sent its outcome is kept. An older one is never run.
pub const HORIZON: Duration = Duration::from_secs(10 * 60);

/// What became of an operation, and its time.
pub type Outcome = Timed<Result<Option<Made>, FsError>>;

/// What an operation made, if the client could not have known.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Made {
    /// A directory.
    Directory(DirId),
    /// A version of a file.
    Version(Version),
}

/// The identity of one mutation.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RequestId {
    /// The cluster time, as the client reckoned it, when it first sent the request, or up to a minute earlier if the write has been
    /// waiting for its turn.
    pub first_sent: Time,
    /// The client.
    pub client: ClientId,
    /// A number that the client uses once.
    pub sequence: u64,
}

/// How sure a client is that it removes an entry only in order to remove the directory. The removed version
/// keeps that, so a restore of the directory finds it although that client was interrupted.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Bulk {
    /// A process on a mount removes it after it has listed the directory. It may mean to leave others.
    Maybe,
    /// It is `tidewater rm -r`.
    Surely,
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
