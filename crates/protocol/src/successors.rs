//! Which files and directories an old version belongs to now.
//!
//! A file goes on through its rewrites and moves. When a name of it ends, it also goes on in its *successors*: another hard
//! link, or what a restore brings back. A removed directory goes on in the one that a restore makes for it. The
//! permissions at the end of those ways limit who reads the old version, and what a restore of it gives.
//!
//! Successors lead only forward. So that all versions of a file lead to what is restored, whichever of them it is, a restore
//! also becomes the successor of each such end that has been removed or that it replaces.

use serde::{Deserialize, Serialize};

use crate::codec::{Added, Since};
use crate::policy::Policy;
use crate::quota::Amount;
use crate::write::Removed;
use crate::{Access, DirId, Inode, InodeNumber, Name, Time, call};

/// An entry in which a file went on, other than by a rewrite or a move.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileSuccessor {
    /// Its directory.
    pub dir: DirId,
    /// Its name.
    pub name: Name,
    /// When it took over. It had that name then.
    pub time: Time,
    /// Its inode.
    pub inode: Inode,
    /// How it took over.
    #[serde(default, with = "Added::<5600>")]
    pub descent: Descent,
}

impl FileSuccessor {
    /// A file that has gone on in more moves and successors than this since the time that is read counts as closed. A guess.
    pub const MAX_FOLLOWED: usize = 1024;

    /// One with the usual descent.
    pub fn new(dir: DirId, name: Name, time: Time, inode: Inode) -> FileSuccessor {
        FileSuccessor { dir, name, time, inode, descent: Descent::default() }
    }
}

/// A directory that was restored for a removed one.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct DirSuccessor {
    /// When it took over.
    pub time: Time,
    /// Its id.
    pub dir: DirId,
    /// How it took over.
    #[serde(default, with = "Added::<5601>")]
    pub descent: Descent,
}

/// How what a restore has made differs from a plain continuation.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Descent {
    /// Whether it was restored from another version. It then opens no way to this one that was closed.
    pub is_indirect: bool,
    /// Whether it could not keep the group.
    pub regrouped: Option<Regrouped>,
}

/// A user who is not in its original's group has made a copy. That closes the past to the group, but it is nobody's
/// `chown` or `chmod`, so another restore may undo it. The same holds for set-id bits that another user could not restore.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Regrouped {
    /// The permissions that the copy could have had.
    pub meant: Access,
    /// Those that it got.
    pub given: Access,
}

impl Regrouped {
    /// What a restore takes the `present` permissions of such a copy for.
    pub fn undo(copy: Option<Regrouped>, present: Access) -> Access {
        copy.filter(|it| it.given == present).map_or(present, |it| it.meant)
    }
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
    /// The last copy on the way to it that could not keep its group.
    #[serde(default, with = "Added::<5602>")]
    pub regrouped: Option<Regrouped>,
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
    Within(Vec<Descendant>, #[serde(default, with = "Added::<5603>")] Option<Succession>),
    /// The file that is saved, or the directory whose permissions are set, becomes the successor of this one.
    CopyOf(Original, #[serde(default, with = "Added::<5604>")] Option<Succession>),
}

impl Restoring {
    /// What the leader has found, if it knew the original.
    pub fn succession(&self) -> Option<&Succession> {
        let (Restoring::Within(_, succession) | Restoring::CopyOf(_, succession)) = self;
        succession.as_ref()
    }
}

/// What a restore takes over from the files or directories that its original belongs to. The leader puts it in.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Succession {
    /// The permissions that those allow.
    pub access: Access,
    /// Those that have been removed, other than the original. It becomes their indirect successor.
    pub ended: Vec<Original>,
    /// The files that are listed. It becomes the indirect successor of one that it replaces.
    pub listed: Vec<InodeNumber>,
    /// The limits that a directory had when it was removed.
    pub quota: Option<Amount>,
    /// The policy that it had.
    #[serde(default, with = "Added::<931>")]
    pub policy: Option<Since<3, Policy>>,
}

/// All that an admin can set on a directory. `restore` and `rejoin` take it apart field by field, so neither can overlook one.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct DirSettings {
    /// The limits of its quota.
    pub quota: Option<Amount>,
    /// Its own policy.
    pub policy: Option<Policy>,
}

impl DirSettings {
    /// These, and those of `other` where there are none.
    pub fn or(self, other: DirSettings) -> DirSettings {
        DirSettings { quota: self.quota.or(other.quota), policy: self.policy.or(other.policy) }
    }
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

#[cfg(test)]
tidewater_formats::pin!(Wire: |samples| _ = samples.of::<DirSuccessor>());
