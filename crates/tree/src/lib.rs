//! The three state machines: [`Shard`], [`Coordinator`] and [`Registry`].
//!
//! Each is a pure function of its log. It is handed a command, its keys and its log time; it has no
//! socket, clock or randomness, and it never waits. What must wait says so and changes nothing.
//!
//! To see that a move cannot lose a file, read `rules` (what an operation means), then `coordinator`
//! (when it happens), then `shard::intents` (why nobody sees it half done).

pub mod coordinator;
mod inspection;
mod key;
mod locks;
mod outcomes;
pub mod registry;
mod rules;
pub mod shard;
mod table;

pub use coordinator::Coordinator;
pub use inspection::Inspection;
pub use registry::Registry;
pub use rules::validate;
pub use shard::Shard;
