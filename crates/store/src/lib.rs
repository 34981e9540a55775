//! Ordered keys and values. This crate knows nothing of what they mean.
//!
//! A state machine sees a [`State`]. On a server that is an [`Overlay`], which gathers its writes in
//! memory above one prefix of a [`Store`] that all the node's machines share, as they do the [`Cache`].

mod cache;
mod damage;
mod disk;
mod layer;
mod memtables;
mod overlay;
mod pace;
mod read_ahead;
mod resident;
mod row;
mod run;
mod state;
mod store;
mod stored;
mod torn;

pub use cache::Cache;
pub use damage::{Trouble, Ward};
pub use disk::DiskStore;
pub use overlay::{Changes, Overlay};
pub use resident::Miss;
pub use run::IN_RUN;
pub use state::{Fault, MemoryState, Scan, State, Write};
pub use store::{Batch, Source, Store};
pub use stored::successor;
