//! The storage server: the calls that reach the disks of one node.
//!
//! It is deliberately simple. It knows no other node, no registry and no directory; whatever has to
//! be decided about blocks is decided by writers, and by the maintenance worker that runs beside it.

mod arm;
mod batch_calls;
mod batches;
mod calls;
mod crowds;
mod kept;
mod leftovers;
mod node;
mod probes;
mod readers;
mod suspects;
mod unsaved;
mod witness;

pub use arm::disk_time;
pub use crowds::Crowds;
pub use node::{DiskConfig, StartError, Storage, Urgency};
pub use tidewater_blocks::REVOKED_FILE;
pub use unsaved::UnsavedBlocks;

#[cfg(test)]
tidewater_formats::test!();
