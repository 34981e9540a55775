//! What a client has read, and its write must find still true: optimistic concurrency control.

use std::fmt;

use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize};

use crate::lease::Lease;
use crate::{DirId, FileId, InodeNumber, Name, Place, Resolved, Time};

/// Something that must be true when an operation is decided. If it is not, nothing changes, and the outcome is the
/// error that is named here.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Condition {
    /// The caller's path still leads to the operation's directories. [`StalePath`](crate::FsError::StalePath).
    Path(Detour),
    /// The version that is restored is still the last one removed under its name, as it was at that time. It is restored
    /// under that name. [`StalePath`](crate::FsError::StalePath).
    LastRemoved(Time),
    /// The writer of a save still holds this lock on the file. [`LeaseLost`](crate::FsError::LeaseLost).
    Holds(Lease),
    /// The file that is changed is no symbolic link. [`NotFound`](crate::FsError::NotFound).
    NotSymlink,
    /// The file that is changed is this one, and not another that has taken its name. [`NotFound`](crate::FsError::NotFound).
    SameFile(InodeNumber),
    /// [`Outdated`](crate::FsError::Outdated), if the operation would otherwise succeed.
    Dir(DirCondition),
    /// If the file that is moved or linked is [cut short](crate::File::cut_short), it has this redacted id: the caller is still
    /// writing it. Without this condition no such file is moved or linked. [`CutShort`](crate::FsError::CutShort).
    OwnStream(FileId),
}

impl Condition {
    /// The detour, if it is one.
    pub fn detour(&self) -> Option<&Detour> {
        if let Condition::Path(detour) = self { Some(detour) } else { None }
    }

    /// The lock, if it asks for one.
    pub fn lease(&self) -> Option<&Lease> {
        if let Condition::Holds(lease) = self { Some(lease) } else { None }
    }

    /// The directory that it reaches by a path, if it does.
    pub(super) fn dir_mut(&mut self) -> Option<&mut Resolved> {
        match self {
            Condition::Path(Detour::Entry(Place { dir, .. }, _) | Detour::Climb(dir)) => Some(dir),
            _ => None,
        }
    }
}

/// Decodes a request's conditions, unless many of them are no detours. A call is charged for twenty times its length,
/// and such a condition can take a hundred times its one byte.
pub(super) fn decode_list<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<Condition>, D::Error> {
    /// Far more than a valid request has.
    const MAX_SHORT: usize = 16;

    struct List;
    impl<'de> Visitor<'de> for List {
        type Value = Vec<Condition>;

        fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
            write!(f, "at most {MAX_SHORT} conditions besides detours")
        }

        fn visit_seq<A: SeqAccess<'de>>(self, mut items: A) -> Result<Vec<Condition>, A::Error> {
            let (mut all, mut short) = (Vec::new(), 0);
            while let Some(condition) = items.next_element::<Condition>()? {
                short += usize::from(condition.detour().is_none());
                if short > MAX_SHORT {
                    return Err(Error::invalid_length(short, &self));
                }
                all.push(condition);
            }
            Ok(all)
        }
    }
    from.deserialize_seq(List)
}

/// Something that a path relied on, other than the directories above its end.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Detour {
    /// An entry, such as a symbolic link, as it had been since that time.
    Entry(Place, Time),
    /// A directory that was left by `..`.
    Climb(Resolved),
}

impl Detour {
    /// The directory that it was in.
    pub fn dir(&self) -> &Resolved {
        let (Detour::Entry(Place { dir, .. }, _) | Detour::Climb(dir)) = self;
        dir
    }
}

/// Something about one directory. It takes no lock of its own, so it may be only about a name or a directory that the
/// operation changes.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum DirCondition {
    /// The name has been free all along since that time.
    Vacant(DirId, Name, Time),
    /// Nobody has set any of the directory's attributes since that time.
    Untouched(DirId, Time),
    /// The directory has no quota and no policy of its own.
    NoQuota(DirId),
}

impl DirCondition {
    /// The directory whose shard can tell.
    pub fn dir(&self) -> DirId {
        let (DirCondition::Vacant(dir, ..)
        | DirCondition::Untouched(dir, _)
        | DirCondition::NoQuota(dir)) = self;
        *dir
    }
}
