//! An error as a system call returns it.

use std::{fmt, io};

use tidewater_client::FsError;
use tidewater_protocol::RpcError;

pub type Result<T, E = Error> = std::result::Result<T, E>;

/// An errno.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Error(pub i32);

impl Error {
    /// Has the kernel walk the path again, and repeat the call. It does that once.
    pub const WALK_AGAIN: Error = Error(libc::ESTALE);

    /// The name no longer holds the version that a save follows, or the mount has lost its lock.
    pub const CONFLICT: Error = Error(libc::ESTALE);

    /// Has the kernel make a `copy_file_range` of reads and writes.
    pub const COPY_BY_HAND: Error = Error(libc::EOPNOTSUPP);

    /// Another holds the lock.
    pub const LOCKED: Error = Error(libc::EWOULDBLOCK);

    /// A stranger has the file mapped to write.
    pub const MAPPED: Error = Error(libc::EBUSY);

    /// The primary is out of reach, and the write has left no trace.
    pub const REFUSED: Error = Error(libc::EROFS);

    /// A read cannot be served now.
    pub const OUT_OF_REACH: Error = Error(libc::EAGAIN);

    /// The bytes will never come.
    pub const GONE: Error = Error(libc::EIO);

    /// A process was killed while it wrote the file.
    pub const WRITER_KILLED: Error = Error(libc::ECANCELED);

    /// A close failed to save the file, and its writer may not have heard of that.
    pub const NOT_SAVED: Error = Error(libc::ECANCELED);

    /// The mount cannot look at the writer, and so could not tell its close from its death.
    pub const WRITER_UNSEEN: Error = Error(libc::ESRCH);

    /// The writer may have only a direct descriptor of an `io_uring`, whose close could not save the file.
    pub const NO_FLUSH: Error = Error(libc::EOPNOTSUPP);

    /// For a call that needs the bytes of the version that a draft follows. If those are purged, no wait brings them back.
    pub fn of_base(error: tidewater_client::Error) -> Error {
        use tidewater_client::Error::{Refused, RetryLater};
        match error {
            Refused(RpcError::Purged) | RetryLater(RpcError::Purged) => Error::CONFLICT,
            error => error.into(),
        }
    }

    /// For a change that was not made, because the cluster did not answer. Only an outage is `EROFS`.
    pub fn unserved(is_overloaded: bool) -> Error {
        if is_overloaded { Error::OUT_OF_REACH } else { Error(libc::EROFS) }
    }

    /// What `write` returns for it. An unbuffered file of Python raises nothing for `EAGAIN`.
    pub fn for_write(self, is_overloaded: bool) -> Error {
        match self {
            Error::OUT_OF_REACH if is_overloaded => Error(libc::EBUSY),
            Error::OUT_OF_REACH => Error(libc::EROFS),
            other => other,
        }
    }
}

impl fmt::Display for Error {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        io::Error::from_raw_os_error(self.0).fmt(f)
    }
}

impl From<tidewater_client::Error> for Error {
    fn from(error: tidewater_client::Error) -> Error {
        if !matches!(error, tidewater_client::Error::FsError(..)) {
            // An errno has no room for the reason.
            tracing::warn!(%error, "a call failed");
        }
        Error(error.errno())
    }
}

impl From<FsError> for Error {
    fn from(no: FsError) -> Error {
        tidewater_client::Error::from(no).into()
    }
}

impl From<io::Error> for Error {
    fn from(error: io::Error) -> Error {
        Error(error.raw_os_error().unwrap_or(libc::EIO))
    }
}

impl From<Error> for fuser::Errno {
    fn from(error: Error) -> fuser::Errno {
        fuser::Errno::from_i32(error.0)
    }
}

#[test]
fn only_an_outage_is_erofs_and_no_write_says_eagain() {
    let errnos = |is_overloaded| {
        let error = Error::unserved(is_overloaded);
        [error.0, error.for_write(is_overloaded).0]
    };
    assert_eq!(errnos(false), [libc::EROFS; 2]);
    assert_eq!(errnos(true), [libc::EAGAIN, libc::EBUSY]);
}
