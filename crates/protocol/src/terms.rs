//! What a client has read, and its write must find still true: optimistic concurrency control.
//!
//! An entry that must be unchanged is a [`Detour::Entry`](crate::write::Detour::Entry). Here is what that cannot say.

use serde::{Deserialize, Serialize};

use crate::codec::Since;
use crate::write::Change;
use crate::{DirId, LeaseId, Name, Time, Xattrs};

/// What a request adds to its operation, so that reading, deciding and writing are one step.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Terms {
    /// If one is false, an operation that would succeed ends in [`FsError::Outdated`](crate::FsError::Outdated).
    pub conditions: Vec<Condition>,
    /// The client's own [pause](crate::write::Op::Pause) of the name, which the operation does not wait for.
    pub pause: Option<LeaseId>,
    /// The extended attributes of the directory that it makes.
    pub dir_xattrs: Xattrs,
    /// A `chown` and `chmod` of that directory. Its times are ignored.
    #[serde(default, with = "crate::codec::Required::<6806>")]
    pub dir_change: Option<Since<1, Change>>,
    /// In place of a change of the directory: a process that had listed it at this time was killed while it emptied it.
    #[serde(default, with = "crate::codec::Required::<6807>")]
    pub interrupted_after: Option<Since<1, Time>>,
}

/// Something about one directory. It takes no lock of its own, so it may be only about a name or a directory that the
/// operation changes.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Condition {
    /// The name has been free all along since that time.
    Vacant(DirId, Name, Time),
    /// Nobody has set any of the directory's attributes since that time.
    Untouched(DirId, Time),
    /// The directory has no quota of its own.
    NoQuota(DirId),
}

impl Condition {
    /// The directory whose shard can tell.
    pub fn dir(&self) -> DirId {
        let (Condition::Vacant(dir, ..) | Condition::Untouched(dir, _) | Condition::NoQuota(dir)) =
            self;
        *dir
    }
}
