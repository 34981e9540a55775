//! The bytes of files that are too long to live in their entries.
//!
//! An upload cuts a file into spans and finds each a volume; a download finds them again. Both work
//! through [`BlockIo`], which knows disks but nothing of the registry or of files, and which the
//! maintenance worker uses too.

mod block_io;
mod body;
mod checksum;
mod confirming;
mod disk_cache;
mod download;
mod gather;
mod latency;
mod open_volumes;
mod placing;
mod prefetch;
mod progress;
mod read_ahead;
mod relay;
mod source;
mod span_read;
mod span_write;
mod stalls;
mod stored_file;
mod stretches;
mod tail;
mod tenure;
mod unsaved_spans;
mod upload;
mod volumes;

use std::sync::{Arc, OnceLock};

use tidewater_net::{Env, Peers, Room};

pub use block_io::{BlockError, BlockIo};
pub(crate) use body::Body;
pub use disk_cache::{CacheStats, DiskCache};
pub(crate) use prefetch::{Prefetch, Text};
pub use progress::Progress;
pub(crate) use source::Source;
pub use span_read::Unreadable;
pub use span_write::Unwritten;
pub use stalls::STALL_STEP;
pub(crate) use stretches::append;
pub use stretches::zeros;
pub(crate) use tail::TailReader;
pub use tenure::Discards;
pub use unsaved_spans::UnsavedSpans;
pub(crate) use upload::Upload;

/// The most bytes of files that one client has on their way to disks. Their parity comes on top.
const MAX_UPLOADING_BYTES: usize = 128 << 20;

/// What all the readers and writers of one client share.
pub(crate) struct Contents {
    pub io: BlockIo,
    relay: Arc<relay::Relay>,
    volumes: volumes::Volumes,
    open: open_volumes::Open,
    uploading: Room,
    discards: Discards,
    disk_cache: OnceLock<DiskCache>,
    pub prefetches: Arc<prefetch::Prefetches>,
}

impl Contents {
    pub fn new(env: Env, peers: Peers) -> Contents {
        Contents {
            io: BlockIo::new(env.clone(), peers),
            relay: Arc::default(),
            volumes: Default::default(),
            open: Default::default(),
            uploading: env.room("the memory of uploads", MAX_UPLOADING_BYTES),
            discards: Discards::new(&env),
            disk_cache: OnceLock::new(),
            prefetches: prefetch::Prefetches::new(&env),
        }
    }
}
