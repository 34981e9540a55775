//! Ordered keys and values. This crate knows nothing of what they mean.
//!
//! A state machine sees a [`State`]. On a server that is an [`Overlay`], which gathers its writes in
//! memory above one prefix of a [`Store`] that all the node's machines share.

mod damage;
mod disk;
mod overlay;
mod state;
mod store;

pub use damage::{Trouble, Ward};
pub use disk::DiskStore;
pub use overlay::{Changes, Overlay};
pub use state::{Fault, MemoryState, Scan, State};
pub use store::{Batch, Source, Store};
