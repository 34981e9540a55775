//! The bytes of files that are too long to live in their entries.
//!
//! An upload cuts a file into spans and finds each a volume; a download finds them again. Both work
//! through [`BlockIo`], which knows disks but nothing of the registry or of files, and which the
//! keeper uses too.

mod block_io;
mod body;
mod confirming;
mod download;
mod gather;
mod latency;
mod open_volumes;
mod placing;
mod progress;
mod span_read;
mod span_write;
mod stored_file;
mod stretches;
mod tail;
mod upload;
mod volumes;

use std::sync::Arc;

use tidewater_net::{Env, Peers};
use tokio::sync::Semaphore;

pub use block_io::{BlockError, BlockIo};
pub(crate) use body::Body;
pub use progress::Progress;
pub use span_read::Unreadable;
pub use span_write::Unwritten;
pub(crate) use stretches::append;
pub(crate) use tail::TailReader;
pub(crate) use upload::Upload;

/// The most bytes of files that one client has on their way to disks. Their parity comes on top.
const MAX_UPLOADING_BYTES: usize = 128 << 20;

/// The most bytes that one client holds because a reader may want them soon.
const MAX_READ_AHEAD_BYTES: usize = 256 << 20;

/// What all the readers and writers of one client share.
pub(crate) struct Contents {
    pub io: BlockIo,
    volumes: volumes::Volumes,
    open: open_volumes::Open,
    uploading: Arc<Semaphore>,
    reading_ahead: Arc<Semaphore>,
}

impl Contents {
    pub fn new(env: Env, peers: Peers) -> Contents {
        Contents {
            io: BlockIo::new(env, peers),
            volumes: Default::default(),
            open: Default::default(),
            uploading: Arc::new(Semaphore::new(MAX_UPLOADING_BYTES)),
            reading_ahead: Arc::new(Semaphore::new(MAX_READ_AHEAD_BYTES)),
        }
    }
}
