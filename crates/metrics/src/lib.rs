//! A node's `/metrics` and `/health`.
//!
//! The [`Monitor`] runs in the node's process, but knows nothing of its insides: it calls the node as
//! any client would. So a node that is healthy is one that has just answered.

pub mod exposition;
pub mod http;
mod metrics;
mod monitor;
mod reading;

pub use monitor::{Monitor, Watched};
