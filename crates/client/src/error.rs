//! The one error type, and what each kind of error is to a shell and to a kernel.

use std::io;

use tidewater_net::ConfigError;
use tidewater_protocol::{FsError, RpcError, Time, Timed};

/// The result of a call to a [`Client`](crate::Client).
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why a call did not do what was asked.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// A definite no, and the time at which it was true. That is zero if it is true at any time.
    #[error("{0}")]
    FsError(FsError, Time),
    /// A write that was certainly not applied, and never will be.
    #[error("write refused, and nothing was changed: {0}")]
    Refused(RpcError),
    /// A write that may have been applied, or may yet be.
    #[error("the outcome of the write is unknown: {0}")]
    OutcomeUnknown(RpcError),
    /// Work of several writes that met this no after some of them had been applied.
    #[error("only a part was done: {0}")]
    Partial(FsError),
    /// A read that cannot be served now. With [`RpcError::Busy`] also a write that an overloaded cluster had no time for,
    /// which was not applied and never will be.
    #[error("{}, retry later: {}", if *.0 == RpcError::Busy { "nothing was done" } else { "cannot read now" }, .0)]
    RetryLater(RpcError),
    /// A walk at one instant has taken so long that the instant has been pruned. Only a new walk can succeed.
    #[error("this has taken longer than the retention period, and the tree of its instant is gone")]
    InstantLost,
    /// A watch cannot go on from its cursor, for this reason.
    #[error("the cursor {0}: watch again without one")]
    CursorLost(&'static str),
    /// The credential is good, but not for this call or this user.
    #[error("the credential does not allow that")]
    Forbidden,
    /// The configuration or the credential is wrong, so trying again cannot help.
    #[error("{0}")]
    Config(String),
}

impl Error {
    /// Whether this is that definite no.
    pub fn is(&self, wanted: FsError) -> bool {
        matches!(self, Error::FsError(no, _) if *no == wanted)
    }

    /// Whether the write that ended so may have been applied, or may yet be.
    pub fn may_have_applied(&self) -> bool {
        matches!(self, Error::OutcomeUnknown(_) | Error::Partial(_))
    }

    /// What this error means to a write that it kept from being sent.
    pub fn before_write(self) -> Error {
        match self {
            Error::RetryLater(failure) if failure != RpcError::Busy => Error::Refused(failure),
            other => other,
        }
    }

    /// What this error, from fetching a file's contents, means to a caller that asked for a name. The version
    /// that was found may have been purged since, which does not show that the name is gone.
    pub fn after_lookup(self) -> Error {
        if self.is(FsError::NotFound) { Error::RetryLater(RpcError::Purged) } else { self }
    }

    /// The exit code of a command that ends with this error.
    pub fn exit_code(&self) -> u8 {
        match self {
            Error::FsError(..) | Error::InstantLost | Error::CursorLost(_) | Error::Forbidden => 1,
            Error::Config(_) => 2,
            Error::Refused(_) => 69,
            Error::OutcomeUnknown(_) | Error::Partial(_) => 74,
            Error::RetryLater(_) => 75,
        }
    }

    /// The errno of a system call that ends with this error.
    pub fn errno(&self) -> i32 {
        match self {
            Error::FsError(no, _) => errno_of(*no),
            Error::Refused(_) => libc::EROFS,
            Error::OutcomeUnknown(_) | Error::Partial(_) => libc::ETIMEDOUT,
            Error::RetryLater(_) => libc::EAGAIN,
            Error::InstantLost | Error::CursorLost(_) => libc::ESTALE,
            Error::Forbidden => libc::EACCES,
            Error::Config(_) => libc::EIO,
        }
    }
}

fn errno_of(no: FsError) -> i32 {
    match no {
        FsError::NotFound => libc::ENOENT,
        FsError::Exists => libc::EEXIST,
        FsError::NotDirectory => libc::ENOTDIR,
        FsError::IsDirectory => libc::EISDIR,
        FsError::NotEmpty | FsError::Occupied(_) => libc::ENOTEMPTY,
        FsError::IntoItself | FsError::BadName | FsError::Invalid => libc::EINVAL,
        FsError::AccessDenied => libc::EACCES,
        FsError::NotPermitted | FsError::Linked | FsError::CutShort(_) => libc::EPERM,
        FsError::TooManyLinks => libc::EMLINK,
        FsError::NameTooLong => libc::ENAMETOOLONG,
        FsError::SymlinkLoop => libc::ELOOP,
        FsError::TooLarge => libc::EFBIG,
        FsError::NoSpace => libc::ENOSPC,
        FsError::Pruned
        | FsError::Fenced
        | FsError::Outdated
        | FsError::LeaseLost
        | FsError::StalePath => libc::ESTALE,
        FsError::PartlyPruned | FsError::Purged => libc::ESTALE,
        FsError::Locked | FsError::Claimed => libc::EWOULDBLOCK,
        FsError::NoXattr => libc::ENODATA,
        FsError::NeedsCoordinator | FsError::SiteChanged | FsError::TooLate => libc::EIO,
        FsError::OneRegion | FsError::SnapshotsUnsupported => libc::EOPNOTSUPP,
        // `EROFS` would say that the primary is out of reach, and that a later try may succeed.
        FsError::ReadOnly | FsError::NotAllOwned => libc::EPERM,
        FsError::NameUsed | FsError::SnapshotsHidden => libc::EEXIST,
        FsError::SnapshotDeleted => libc::ESTALE,
        FsError::SnapshotDamaged => libc::EIO,
        FsError::TooManyEntries => libc::EFBIG,
        FsError::QuotaExceeded => libc::EDQUOT,
        FsError::CrossesQuota => libc::EXDEV,
    }
}

/// Splits a server's answer into a value and a definite no, each with its time.
pub(crate) fn answered<T>(Timed { time, value }: Timed<Result<T, FsError>>) -> Result<Timed<T>> {
    value.map(|value| Timed { time, value }).map_err(|no| Error::FsError(no, time))
}

/// Tests a result for one definite no.
pub(crate) trait IsNo {
    fn is_no(&self, no: FsError) -> bool;
}

impl<T> IsNo for Result<T> {
    fn is_no(&self, no: FsError) -> bool {
        self.as_ref().is_err_and(|error| error.is(no))
    }
}

impl From<FsError> for Error {
    fn from(no: FsError) -> Error {
        Error::FsError(no, Time::ZERO)
    }
}

impl From<ConfigError> for Error {
    fn from(error: ConfigError) -> Error {
        Error::Config(error.to_string())
    }
}

impl From<Error> for io::Error {
    fn from(error: Error) -> io::Error {
        io::Error::new(io::Error::from_raw_os_error(error.errno()).kind(), error)
    }
}
