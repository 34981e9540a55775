//! The two ways not to get what was asked for: a definite no, and no answer.

use serde::{Deserialize, Serialize};

use crate::format::Level;
use crate::{NodeId, Time};

/// A definite no. It is an answer like any other: it has a time, and a repeated request gets it again.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum FsError {
    #[error("no such file or directory")]
    NotFound,
    #[error("already exists")]
    Exists,
    #[error("not a directory")]
    NotDirectory,
    #[error("is a directory")]
    IsDirectory,
    #[error("directory not empty")]
    NotEmpty,
    #[error("cannot move a directory into itself")]
    IntoItself,
    #[error("permission denied")]
    AccessDenied,
    #[error("operation not permitted")]
    NotPermitted,
    #[error("name too long")]
    NameTooLong,
    #[error("a name cannot be empty, `.` or `..`, or contain NUL or `/`")]
    BadName,
    #[error("invalid argument")]
    Invalid,
    #[error("too many levels of symbolic links")]
    SymlinkLoop,
    #[error("file too large")]
    TooLarge,
    #[error("no space left")]
    NoSpace,
    #[error("that time is before the retention period")]
    Pruned,
    #[error("the file was left open for too long, and its contents were given up")]
    Fenced,
    #[error("the file has been written again, moved or removed since it was read")]
    Outdated,
    #[error("the file is locked")]
    Locked,
    #[error("the lock or claim has been lost")]
    LeaseLost,
    #[error("no such extended attribute")]
    NoXattr,
    /// Only for clients, which wait until the claim has ended.
    #[error("the name is claimed by a file that is being written")]
    Claimed,
    /// Only for clients, which resolve the path again.
    #[error("a directory on the path has moved")]
    StalePath,
    /// Only for clients, which ask the coordinator instead.
    #[error("only the coordinator can decide that")]
    NeedsCoordinator,
    #[error("the cluster has no second region, or a policy keeps the file in only one")]
    OneRegion,
    /// Only for clients, which look for the blocks on the disks that the volume has now. It is also the
    /// answer to a user whose blocks are not found there.
    #[error("a volume of the file has other disks than its writer knew of")]
    SiteChanged,
    /// Only for clients, which send a new request if their caller still waits.
    #[error("the request came too late")]
    TooLate,
    /// Only from clients, which restore a directory in many steps.
    #[error("restored only in part: the rest was removed before the retention period")]
    PartlyPruned,
    /// The client waits to see whether those files are still wanted. They last were at that time.
    #[error("files are being created in the directory")]
    Occupied(Time),
    #[error("snapshots cannot be changed")]
    ReadOnly,
    #[error("the snapshot has been deleted")]
    SnapshotDeleted,
    #[error("that part of the snapshot was lost when metadata was restored from a backup")]
    SnapshotDamaged,
    #[error("a deleted snapshot had that name, and a name is never used again")]
    NameUsed,
    #[error("too many entries, or too many different permissions on one path, for a snapshot")]
    TooManyEntries,
    #[error("operation not permitted: only root may snapshot what belongs to another user")]
    NotAllOwned,
    #[error(
        "quota exceeded (while a region is over 85% full, history counts too, and `tidewater quota purge` frees it)"
    )]
    QuotaExceeded,
    #[error("an entry named /.snapshots already exists, and would hide snapshots: rename it")]
    SnapshotsHidden,
    /// Only from clients that have been told to leave snapshots out.
    #[error("snapshots cannot be read this way")]
    SnapshotsUnsupported,
    #[error("a file with several hard links cannot be changed in place")]
    Linked,
    #[error("too many links")]
    TooManyLinks,
    #[error("too many directories to move into a quota at once: move them in parts")]
    CrossesQuota,
    #[error("that version has been purged to make room")]
    Purged,
    #[error(
        "operation not permitted: the file is an output that is still open, or that was cut short. It can be copied"
    )]
    CutShort(crate::codec::Since<2, ()>),
}

/// Why a call got no answer.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum RpcError {
    #[error("the node cannot be reached")]
    Unreachable,
    #[error("the request may have been taken, but no answer came")]
    Lost,
    #[error("the request's date is too far from the cluster's time")]
    Expired,
    #[error("the node is overloaded")]
    Busy,
    #[error("the node does not lead that group")]
    NotLeader { hint: Option<NodeId> },
    #[error("the node holds no replica of that group")]
    NotHere,
    #[error("the node has not caught up")]
    Behind,
    #[error("the primary region cannot be reached")]
    PrimaryUnreachable,
    #[error("the credential does not allow that")]
    Forbidden,
    #[error("no secure connection: {0}")]
    Untrusted(String),
    #[error("malformed message: {0}")]
    Malformed(String),
    #[error("too few storage nodes can take the file's blocks")]
    NoVolume,
    #[error("too many of the file's blocks are damaged or out of reach")]
    Unreadable,
    #[error("not everything is whole in a second region yet")]
    NotReplicated,
    #[error("the version that was opened has been purged")]
    Purged,
    /// Stands for an error or a reply that this release cannot read.
    #[error("the node's answer is of a later release; upgrade this program")]
    LaterRelease { may_have_applied: bool, is_transient: bool },
    /// Like `Busy`, from a node that says when to come back.
    #[error("the node is overloaded")]
    Deferred { pause_ms: u16 },
    #[error("that needs {needs}: upgrade every server, and then run `tidewater admin finalize`")]
    NotFinalized { needs: Level },
}

impl RpcError {
    /// Whether an attempt at a write that failed this way may still take effect, or have done so.
    pub fn may_have_applied(&self) -> bool {
        matches!(self, RpcError::Lost | RpcError::LaterRelease { may_have_applied: true, .. })
    }

    /// Whether the same call can succeed later, or at another node.
    pub fn is_transient(&self) -> bool {
        !matches!(
            self,
            RpcError::Expired
                | RpcError::Forbidden
                | RpcError::Untrusted(_)
                | RpcError::Malformed(_)
                | RpcError::NotFinalized { .. }
                | RpcError::LaterRelease { is_transient: false, .. }
        )
    }

    /// What a caller must know of this error even if its release lacks the variant. It is sent beside the error.
    pub fn class(&self) -> u8 {
        u8::from(!self.may_have_applied()) | u8::from(!self.is_transient()) << 1
    }

    /// Stands for an unknown error of that [class](RpcError::class).
    pub fn of_class(class: u8) -> RpcError {
        RpcError::LaterRelease { may_have_applied: class & 1 == 0, is_transient: class & 2 == 0 }
    }
}

#[cfg(test)]
tidewater_formats::pin!(Wire: |samples| {
    let classes = [RpcError::Lost, RpcError::Busy, RpcError::Forbidden].map(|it| it.class());
    samples.of::<RpcError>().bytes("classes of Lost, Busy and Forbidden", classes);
});
