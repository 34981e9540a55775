//! Ordered keys and values. This crate knows nothing of what they mean.

mod state;

pub use state::{Fault, MemoryState, Scan, State};
