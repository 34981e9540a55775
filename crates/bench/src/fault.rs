//! What can go wrong with one call, and with a whole run.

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
    /// The threads that make the load could not be started.
    #[error("cannot start a thread: {0}")]
    Threads(#[from] std::io::Error),
}

/// Why one call does not count.
#[derive(Debug)]
pub(crate) enum Fault {
    /// No correct cluster could have answered so.
    Wrong(String),
    /// There was no answer, or one that any call may get.
    Failed(client::Error),
}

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
}
