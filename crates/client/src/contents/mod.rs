//! The bytes of files that are too long to live in their entries.
//!
//! An upload cuts a file into spans and finds each a volume; a download finds them again. Both work
//! through [`BlockIo`], which knows disks but nothing of the registry or of files, and which the
//! keeper uses too.

mod block_io;
mod download;
mod gather;
mod latency;
mod open_volumes;
mod span_read;
mod span_write;
mod stored_file;
mod upload;
mod volumes;

use std::sync::Arc;

use bytes::{Bytes, BytesMut};
use tidewater_net::{Env, Peers};
use tokio::sync::Semaphore;

pub use block_io::{BlockError, BlockIo};
pub(crate) use download::{Download, mismatch};
pub use span_read::Unreadable;
pub use span_write::Unwritten;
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

/// A file's length is only its writer's word, so no more than this is set aside for it in advance.
const MAX_RESERVED_BYTES: usize = 1 << 30;

/// Appends `tail` to `head`. Nothing is copied if `head` is empty, and `head` itself only if it has
/// to grow, which it then does to `expected_len` at least, within reason.
pub(crate) fn append(head: &mut Bytes, tail: Bytes, expected_len: usize) {
    if head.is_empty() {
        *head = tail;
        return;
    }
    let mut joined = BytesMut::from(std::mem::take(head));
    joined.reserve(expected_len.min(MAX_RESERVED_BYTES).saturating_sub(joined.len()));
    joined.extend_from_slice(&tail);
    *head = joined.freeze();
}

#[test]
fn a_length_that_is_made_up_is_not_allocated() {
    let mut head = Bytes::from("real ");
    append(&mut head, "bytes".into(), 1 << 60);
    assert_eq!(head, "real bytes");
}
