//! What the cluster's errors are in S3.
//!
//! Nothing here gives `NoSuchKey`. Only a shard's definite no to the lookup of a name does, in `object`.

use hyper::StatusCode;
use s3s::{S3Error, S3ErrorCode, S3Result, s3_error};
use tidewater_client::{Error, FsError};

/// Gives the results of the client S3's errors.
pub trait InS3<T> {
    fn in_s3(self) -> S3Result<T>;

    /// The same, but it is `None` if the path leads nowhere. A symbolic link on the way counts as that.
    fn if_found(self) -> S3Result<Option<T>>;
}

impl<T> InS3<T> for Result<T, Error> {
    fn in_s3(self) -> S3Result<T> {
        self.map_err(translate)
    }

    fn if_found(self) -> S3Result<Option<T>> {
        match self {
            Err(Error::FsError(FsError::NotFound | FsError::NotDirectory, _)) => Ok(None),
            other => other.map(Some).in_s3(),
        }
    }
}

pub fn translate(error: Error) -> S3Error {
    let code = match error {
        Error::FsError(no, _) => match no {
            FsError::AccessDenied
            | FsError::NotPermitted
            | FsError::Linked
            | FsError::CutShort(_) => S3ErrorCode::AccessDenied,
            FsError::IsDirectory => return conflict("The key is the name of a directory."),
            FsError::NotDirectory => return conflict("A prefix of the key is the name of a file."),
            FsError::TooLarge => S3ErrorCode::EntityTooLarge,
            FsError::NoSpace => {
                return custom("InsufficientStorage", StatusCode::INSUFFICIENT_STORAGE, error);
            }
            // As Ceph has it. Clients do not retry a 403.
            FsError::QuotaExceeded => return custom("QuotaExceeded", StatusCode::FORBIDDEN, error),
            _ => S3ErrorCode::ServiceUnavailable,
        },
        Error::Refused(_) | Error::RetryLater(_) => S3ErrorCode::ServiceUnavailable,
        // Only this status leaves open whether anything was changed.
        _ => S3ErrorCode::InternalError,
    };
    if !matches!(error, Error::FsError(..)) {
        tracing::warn!(%error, "a request failed");
    }
    S3Error::with_message(code, error.to_string())
}

/// S3 lets `a` and `a/b` both be objects, and a tree cannot. Some clients retry a 409 for ever.
pub fn conflict(message: &str) -> S3Error {
    custom("KeyConflict", StatusCode::BAD_REQUEST, message)
}

pub fn unsupported(what: &str) -> S3Error {
    s3_error!(NotImplemented, "Tidewater does not support {what}.")
}

pub fn custom(code: &'static str, status: StatusCode, message: impl ToString) -> S3Error {
    let mut error = S3Error::with_message(S3ErrorCode::Custom(code.into()), message.to_string());
    error.set_status_code(status);
    error
}

#[test]
fn an_outage_is_never_told_as_a_definite_answer() {
    use tidewater_protocol::RpcError;
    let status = |error| translate(error).status_code().map(|it| it.as_u16());
    assert_eq!(status(Error::OutcomeUnknown(RpcError::Lost)), Some(500));
    assert_eq!(status(Error::Refused(RpcError::PrimaryUnreachable)), Some(503));
    assert_eq!(status(Error::RetryLater(RpcError::Unreadable)), Some(503));
    // A version that has been purged while it was read says nothing of its name.
    assert_eq!(status(FsError::NotFound.into()), Some(503));
    assert!(Err::<(), _>(Error::RetryLater(RpcError::Behind)).if_found().is_err());
}
