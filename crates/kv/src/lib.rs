//! Ordered keys and values. This crate knows nothing of what they mean.
//!
//! A state machine sees a [`State`]. On a server that is an [`Overlay`], which gathers its writes in
//! memory above one prefix of a [`Store`]. All the node's machines share the store and the [`Cache`].
//! A read takes the first answer that it finds on the way down:
//!
//! ```text
//! writes since the last flush -> the flush that is under way -> the cache -> the store
//! ```
//!
//! # Reading order
//!
//! 1. `state` and `store`: the two interfaces, above and below.
//! 2. `overlay`, `layer`, `records` and `order`: the writes that are still in memory, and how they are flushed.
//!    `cells` is a shortcut to a machine's settings.
//! 3. `stored`: reading through the cache, and why that is never out of date. `cache`, `row`, `run` and
//!    `front` are what it holds, and `tables` what it need not. `resident` and `rehearsal` avoid waiting for the disk.
//!    `detached` lets it scan without holding up the writer.
//! 4. `disk`: the real store, on fjall. `damage` says what becomes of files that are wrong, and
//!    `sectors` tells those from a disk that fails. `room` is how full that disk is.

mod cache;
mod cells;
mod damage;
mod detached;
mod disk;
mod front;
mod layer;
mod order;
mod overlay;
mod records;
mod rehearsal;
mod resident;
mod room;
mod row;
mod run;
mod scarcity;
mod sectors;
mod state;
mod store;
mod stored;
mod tables;
mod value;

pub use cache::Cache;
pub use damage::{CorruptionGuard, Trouble};
pub use disk::{DiskStore, Salvage};
pub use overlay::{Changes, Overlay};
pub use rehearsal::Rehearsal;
pub use resident::Miss;
pub use room::Room;
pub use run::IN_RUN;
pub use scarcity::{is_lack_of_room, max_open_files};
pub use sectors::write_again;
pub use state::{KvError, MemoryState, Scan, State, Write};
pub use store::{Batch, Source, Store, Writes};
pub use stored::successor;
pub use value::ValueRef;

#[cfg(test)]
tidewater_formats::test!();

/// Scratch: a bit of the file that `TIDEWATER_SWITCHES` names. A set bit turns a change off.
#[allow(unsafe_code, reason = "scratch")]
pub fn is_off(bit: u64) -> bool {
    use std::os::fd::AsRawFd;
    static ADDRESS: std::sync::LazyLock<usize> = std::sync::LazyLock::new(|| {
        let file =
            std::env::var_os("TIDEWATER_SWITCHES").and_then(|it| std::fs::File::open(it).ok());
        file.map_or(0, |it| unsafe {
            libc::mmap(std::ptr::null_mut(), 4096, 1, 1, it.as_raw_fd(), 0) as usize
        })
    });
    *ADDRESS != 0 && unsafe { (*ADDRESS as *const u64).read_volatile() } & bit != 0
}
