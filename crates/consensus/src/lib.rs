//! The multi-Raft host: many replicated state machines in one process, with one log, one store and
//! one stream of envelopes to each peer. This crate knows nothing of directories.
//!
//! * [`Host`] is the handle that a server uses, and [`Machine`] is what it replicates.
//! * `node` and `replica` are the protocol. They have no socket, no timer and no disk: events go in
//!   through `handle_*`, and envelopes and disk jobs come out through `poll_*`. The `raft` crate
//!   decides what is appended, committed and voted for. When to do so is decided here.
//! * `driver` is the one task that connects the protocol to the machine it runs on.
//! * `applier` runs committed entries on their machines, in batches that run beside the driver.
//! * `reads` confirms that a replica is up to date. It runs beside the driver, in the `confirmer`.
//! * [`Disks`] are three small traits, and [`open`] gives the real ones.

mod applier;
mod clock;
mod config;
mod confirmer;
mod disks;
mod driver;
mod group;
mod host;
mod job;
mod layout;
mod links;
mod members;
#[cfg(any(test, feature = "memory"))]
pub mod memory;
mod message;
mod node;
mod reads;
mod real;
mod replica;
#[cfg(test)]
mod tests;

pub use clock::Clock;
pub use config::{Config, Limits};
pub use disks::{Disks, Entry, GroupWrite, HighWater, Log, LogWrite, Mark, Recovered};
pub use group::{Machine, Seat, Seats, Status};
pub use host::{Host, MAX_COMMAND_BYTES};
pub use layout::SERVER_KEY;
pub use members::Placement;
pub use real::{FileLog, OpenError, Ring, forget_high_water, is_damaged, open};
