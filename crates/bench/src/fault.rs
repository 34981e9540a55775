//! What can go wrong with one call, and with a whole run.

use std::io::{self, ErrorKind};

use tidewater_client::{self as client, FsError};

/// Why a run could not be made.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The workload, the plan or a report makes no sense.
    #[error("{0}")]
    Usage(String),
    /// A call failed before the load began.
    #[error(transparent)]
    Client(#[from] client::Error),
    /// A system call failed before the load began, or gave a wrong answer.
    #[error("cannot begin the run: {0}")]
    Mount(String),
    /// The threads that make the load could not be started.
    #[error("cannot start a thread: {0}")]
    Threads(#[from] std::io::Error),
}

/// Why one call does not count.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Fault {
    /// No correct cluster could have answered so.
    #[error("{0}")]
    Wrong(String),
    /// There was no answer, or one that any call may get.
    #[error(transparent)]
    Failed(client::Error),
    /// The same, of a system call.
    #[error(transparent)]
    FailedCall(io::Error),
}

pub(crate) const REFUSED: &str = "refused";

pub(crate) type Checked<T = ()> = Result<T, Fault>;

impl Fault {
    /// Judges an error from a call on `path` that had every reason to succeed.
    pub fn of(error: client::Error, path: &str) -> Fault {
        match error {
            client::Error::FsError(FsError::NoSpace | FsError::Fenced | FsError::Pruned, _) => {
                Fault::Failed(error)
            }
            client::Error::FsError(no, time) => Fault::Wrong(format!("{path}: {no}, at {time:?}")),
            _ => Fault::Failed(error),
        }
    }

    /// Judges an error from a system call on `path` that had every reason to succeed.
    pub fn of_system_call(error: io::Error, path: &str) -> Fault {
        use ErrorKind::*;
        let described = format!("{path}: {error}");
        match error.kind() {
            NotFound | AlreadyExists | NotADirectory | IsADirectory | DirectoryNotEmpty
            | UnexpectedEof => Fault::Wrong(described),
            kind => Fault::FailedCall(io::Error::new(kind, described)),
        }
    }

    pub fn wrong_bytes(path: &str, offset: u64) -> Fault {
        Fault::Wrong(format!("{path}: wrong or missing bytes in the read at offset {offset}"))
    }

    /// The end of a run whose load has not begun.
    pub fn before_load(self) -> Error {
        match self {
            Fault::Wrong(problem) => Error::Mount(problem),
            Fault::Failed(error) => Error::Client(error),
            Fault::FailedCall(error) => Error::Mount(error.to_string()),
        }
    }

    /// What a report counts it as, unless it is a wrong answer.
    pub fn kind_of_error(&self) -> Option<&'static str> {
        Some(match self {
            Fault::Wrong(_) => return None,
            Fault::Failed(client::Error::Refused(_)) => REFUSED,
            Fault::Failed(client::Error::OutcomeUnknown(_)) => "outcome_unknown",
            Fault::Failed(client::Error::RetryLater(_)) => "retry_later",
            Fault::Failed(_) => "other",
            Fault::FailedCall(error) => match error.kind() {
                ErrorKind::ReadOnlyFilesystem => REFUSED,
                ErrorKind::TimedOut => "outcome_unknown",
                ErrorKind::WouldBlock => "retry_later",
                _ => "other",
            },
        })
    }
}
