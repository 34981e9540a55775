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
//! 3. `stored`: reading through the cache, and why that is never out of date. `cache`, `rows`, `run` and
//!    `front` are what it holds, and `tables` what it need not. `resident` and `rehearsal` avoid waiting for the disk.
//!    `detached` lets it scan without holding up the writer. `queue` keeps the heads of queues in memory.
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
mod queue;
mod records;
mod rehearsal;
mod resident;
mod room;
mod rows;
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
pub use rows::PackedCache;
pub use run::IN_RUN;
pub use scarcity::{is_lack_of_room, max_open_files};
pub use sectors::write_again;
pub use state::{KvError, MemoryState, Scan, State, Write};
pub use store::{Batch, NotAtHand, Source, Store, Writes};
pub use stored::successor;
pub use value::ValueRef;

#[cfg(test)]
tidewater_formats::test!();
