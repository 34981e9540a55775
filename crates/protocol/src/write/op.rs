//! The operations on the tree.

use serde::{Deserialize, Serialize};

use super::{Change, Condition, NewFile, Removed};
use crate::codec::Since;
use crate::lease::{Lease, Leased, LockRequest};
use crate::policy::PolicyChange;
use crate::quota::QuotaChange;
use crate::snapshot::{CATALOG, SnapshotOp};
use crate::{
    DirId, FileId, GroupId, LeaseId, Place, Resolved, ShardCount, Time, Version, XattrChange,
};

/// A change to the tree.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the variants describe their fields")]
pub enum Op {
    /// Saves a new file, or the next version of one.
    Save { at: Place, file: NewFile, onto: Onto },
    /// Removes anything but a directory.
    Remove { at: Place },
    /// Makes an empty directory.
    MakeDir { at: Place, mode: u16 },
    /// Removes an empty directory. A client that has emptied it for that says after which time it did, so
    /// that a restore can leave out what had been removed before.
    RemoveDir { at: Place, emptied_after: Option<Time> },
    /// Renames or moves. Without `maybe_directory`, a move within one shard takes one log entry,
    /// and ends in [`NeedsCoordinator`](crate::FsError::NeedsCoordinator) if it finds a directory.
    Move { from: Place, to: Place, replace: bool, maybe_directory: bool },
    /// Changes the attributes of anything but a directory.
    ChangeFile {
        at: Place,
        change: Change,
        /// A stream has ended on the version with this redacted id. That decides whether the file is
        /// [cut short](crate::File::cut_short), unless it has been overwritten since. Nothing else changes.
        stream_end: Option<(FileId, StreamEnd)>,
    },
    /// Changes a directory's attributes.
    ChangeDir { dir: Resolved, change: Change },
    /// Brings back a removed or replaced file. What is at `to` is replaced only if `replace` is set.
    Restore { from: Removed, to: Place, replace: bool },
    /// Changes an extended attribute of a regular file.
    ChangeFileXattr { at: Place, change: XattrChange },
    /// Changes an extended attribute of a directory.
    ChangeDirXattr { dir: Resolved, change: XattrChange },
    /// Claims a free name for an empty `file`, and lists nothing.
    Claim { at: Place, file: NewFile, id: LeaseId },
    /// Lists the empty file of a claim, if there is one. It ends in [`Claimed`](crate::FsError::Claimed) unless the holder
    /// has shown that it still wants the name, by a renewal after the time `met`.
    ListClaim { at: Place, met: Time },
    /// Has saves onto the file at a name wait, but for an [`Onto::Carry`]. They are told [`Claimed`](crate::FsError::Claimed) until the
    /// file is rewritten, or for [`MAX_PAUSE`](crate::lease::MAX_PAUSE).
    /// With `for_link`, whatever would replace the file waits too.
    Pause { at: Place, id: LeaseId, for_link: bool },
    /// Takes a lock on a file, or changes what it covers.
    Lock(LockRequest),
    /// Begins another term of a lock or claim.
    Renew(Lease),
    /// Ends a lock or claim.
    Release(Lease),
    /// Changes nothing. Like any operation, it fails if the path to `dir` no longer leads there.
    CheckPath { dir: Resolved },
    /// Changes the catalog of snapshots.
    Snapshot(SnapshotOp),
    /// Sets or removes a directory's quota.
    SetQuota { dir: Resolved, change: QuotaChange },
    /// Sets or removes a directory's policy.
    SetPolicy { dir: Resolved, change: Since<2, PolicyChange> },
}

/// How a stream has ended.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum StreamEnd {
    /// Some of its bytes will never be saved.
    CutShort,
    /// Its last descriptor has been closed, and all its bytes are saved.
    Whole,
}

/// What a save expects of its name, and what becomes of the file that is there.
///
/// A next version keeps the file's inode, owner, permissions and extended attributes. It needs the
/// right to write the file, or to own it, and no right to write the directory.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Onto {
    /// The name must be free.
    Nothing,
    /// A file that has the name is removed, and the new one is another file.
    Replace,
    /// The bytes are the next version of whichever file has the name, or else a new file.
    Overwrite,
    /// Like `Overwrite`, for a writer that truncated the file when it held this version, or none. Of two
    /// who overwrite the last wins, and a file that was created whole is replaced. But an append or update
    /// since then, of that file or of another that has taken the name, makes it [`Outdated`](crate::FsError::Outdated).
    Truncate(Option<Version>),
    /// Like `Follow`, for a truncation that keeps what others have appended since. So many of its last bytes are a
    /// copy of those.
    Carry(Version, u64),
    /// The bytes are the next version after exactly this one.
    Follow(Version),
    /// The bytes go on the end of exactly this version.
    Extend(Version),
    /// The bytes go on the end of the current version of this file. With `None`, of whichever file
    /// has the name, or else they are a new file.
    Append(Option<Version>),
    /// Takes the rights that [`Onto::Replace`] does, but the bytes are the next version of a file that
    /// has the name, so that its lock and its permissions go on. Of those it keeps `at_most` these bits.
    /// Only a file that the user may not write, or would have to close but does not own, is replaced.
    #[allow(missing_docs, reason = "described above")]
    Supersede { at_most: u16 },
    /// The name stays as it is, and the bytes become an [unfinished](crate::unfinished) version of it. This needs the
    /// right to write the directory, or the file that is there. The id's home must be the directory's shard.
    Unfinished,
}

impl Onto {
    /// Whether the save certainly makes a new file, and never the next version of one.
    pub fn is_new_file(self) -> bool {
        matches!(self, Onto::Nothing | Onto::Replace | Onto::Unfinished)
    }

    /// Whether the bytes go on the end of a file that is there.
    pub fn appends(self) -> bool {
        matches!(self, Onto::Extend(_) | Onto::Append(_))
    }

    /// Whether it asks to be rid of what the name holds.
    pub fn overwrites(self) -> bool {
        use Onto::*;
        matches!(self, Replace | Overwrite | Supersede { .. } | Truncate(_) | Carry(..))
    }

    /// How many of its bytes are a copy of other writers'.
    pub fn carried(self) -> u64 {
        if let Onto::Carry(_, len) = self { len } else { 0 }
    }

    /// The version whose file the name must hold.
    pub fn version(self) -> Option<Version> {
        match self {
            Onto::Follow(version) | Onto::Extend(version) | Onto::Carry(version, _) => {
                Some(version)
            }
            Onto::Append(version) => version,
            Onto::Nothing | Onto::Replace | Onto::Overwrite | Onto::Supersede { .. } => None,
            Onto::Truncate(_) | Onto::Unfinished => None,
        }
    }
}

impl Op {
    /// The group that decides this operation: its shard if it touches only one, or the coordinator.
    pub fn group(&self, shards: ShardCount) -> GroupId {
        let beyond_its_dirs = match self {
            Op::MakeDir { .. } | Op::RemoveDir { .. } | Op::Move { maybe_directory: true, .. } => {
                return GroupId::Coordinator;
            }
            // Every shard below the directory must hear of it.
            Op::SetPolicy { .. } => return GroupId::Coordinator,
            // The coordinator checks permissions along paths, so it must see them change.
            Op::ChangeDir { change, .. } if change.touches_access() => return GroupId::Coordinator,
            Op::Save { file, onto, .. } => file.needs_home(*onto).then(|| file.id.home()),
            Op::Snapshot(_) => Some(CATALOG),
            Op::Restore { from, .. } => Some(shards.of(from.dir)),
            _ => None,
        };
        let lease = self.leased().map(|on| on.shard(shards));
        let mut touched =
            self.dirs().map(|dir| shards.of(dir.id)).chain(beyond_its_dirs).chain(lease);
        let first = touched.next().expect("an operation names a directory or a lease");
        if touched.all(|other| other == first) {
            GroupId::Shard(first)
        } else {
            GroupId::Coordinator
        }
    }

    /// The same, if it also depends on `conditions` and on these `other` directories.
    pub(super) fn group_with(
        &self,
        conditions: &[Condition],
        other: impl Iterator<Item = DirId>,
        shards: ShardCount,
    ) -> GroupId {
        let group = self.group(shards);
        let passed = conditions.iter().filter_map(Condition::detour).map(|it| it.dir().id);
        let leases = conditions.iter().filter_map(Condition::lease).map(|it| it.on.shard(shards));
        let mut touched = passed.chain(other).map(|dir| shards.of(dir)).chain(leases);
        if touched.all(|shard| group == shard.into()) { group } else { GroupId::Coordinator }
    }

    /// The places whose entries the operation looks at.
    pub fn places(&self) -> impl Iterator<Item = &Place> {
        let places = match self {
            Op::Save { at, file: NewFile { moves: Some(moves), .. }, .. } => {
                [Some(at), Some(&moves.to)]
            }
            Op::Save { at, file, .. } => [file.link_of.as_ref().map(|it| &it.at), Some(at)],
            Op::Remove { at }
            | Op::MakeDir { at, .. }
            | Op::RemoveDir { at, .. }
            | Op::ChangeFile { at, .. }
            | Op::ChangeFileXattr { at, .. }
            | Op::Claim { at, .. }
            | Op::ListClaim { at, .. }
            | Op::Pause { at, .. }
            | Op::Restore { to: at, .. } => [Some(at), None],
            Op::Move { from, to, .. } => [Some(from), Some(to)],
            Op::ChangeDir { .. }
            | Op::ChangeDirXattr { .. }
            | Op::Lock(_)
            | Op::Renew(_)
            | Op::Release(_)
            | Op::SetQuota { .. }
            | Op::SetPolicy { .. }
            | Op::Snapshot(_)
            | Op::CheckPath { .. } => [None, None],
        };
        places.into_iter().flatten()
    }

    /// The directories that the operation reaches by path.
    pub fn dirs(&self) -> impl Iterator<Item = &Resolved> {
        let own = match self {
            Op::ChangeDir { dir, .. }
            | Op::ChangeDirXattr { dir, .. }
            | Op::CheckPath { dir }
            | Op::SetPolicy { dir, .. }
            | Op::SetQuota { dir, .. } => Some(dir),
            _ => None,
        };
        self.places().map(|place| &place.dir).chain(own)
    }

    /// What the lease is on that the operation takes, keeps or ends, besides the claims
    /// on its places.
    pub fn leased(&self) -> Option<Leased> {
        match self {
            Op::Lock(request) => Some(request.lease().on),
            Op::Renew(lease) | Op::Release(lease) => Some(lease.on.clone()),
            _ => None,
        }
    }

    /// The directories of [`Op::dirs`], to be changed.
    pub fn dirs_mut(&mut self) -> impl Iterator<Item = &mut Resolved> {
        let dirs = match self {
            Op::Save { at, file: NewFile { moves: Some(moves), .. }, .. } => {
                [Some(&mut at.dir), Some(&mut moves.to.dir)]
            }
            Op::Save { at, file, .. } => {
                [file.link_of.as_mut().map(|it| &mut it.at.dir), Some(&mut at.dir)]
            }
            Op::Remove { at }
            | Op::MakeDir { at, .. }
            | Op::RemoveDir { at, .. }
            | Op::ChangeFile { at, .. }
            | Op::ChangeFileXattr { at, .. }
            | Op::Claim { at, .. }
            | Op::ListClaim { at, .. }
            | Op::Pause { at, .. }
            | Op::Restore { to: at, .. } => [Some(&mut at.dir), None],
            Op::Move { from, to, .. } => [Some(&mut from.dir), Some(&mut to.dir)],
            Op::ChangeDir { dir, .. }
            | Op::ChangeDirXattr { dir, .. }
            | Op::CheckPath { dir }
            | Op::SetPolicy { dir, .. }
            | Op::SetQuota { dir, .. } => [Some(dir), None],
            Op::Lock(_) | Op::Renew(_) | Op::Release(_) | Op::Snapshot(_) => [None, None],
        };
        dirs.into_iter().flatten()
    }
}
