//! The three state machines: [`Shard`], [`Coordinator`] and [`Registry`].
//!
//! Each is a pure function of its log. It is handed a command, its keys and its *log time*, which
//! is the time of the entry that is being applied, and never falls. It has no socket, clock or
//! randomness, and it never waits: what must wait says so and changes nothing. `metadata` does the
//! waiting and talking.
//!
//! # Why a move cannot lose a file
//!
//! Read these in order. `protocol::txn` has the messages.
//!
//! 1. `rules`: a move is one list of effects, which takes the entry out here and puts it in there.
//!    The list is made whole or not at all, and no effect can fail.
//! 2. `shard::intents` and `locks`: before that, both shards lock their names and report what is
//!    there. Nobody changes those names, or reads them as of a time that the move may precede,
//!    until it is settled.
//! 3. `coordinator::decision`: one log entry stores the effects, with the entry in them, and the
//!    outcome. That is the moment of the move.
//! 4. `coordinator::driver` and `coordinator::outbox`: the effects stay stored until both shards
//!    have logged theirs. A new leader sends them again, and only then has a shard drop its other
//!    intents.
//! 5. `shard::write`: a shard carries effects out only in the step that ends their intent, so never
//!    twice.
//! 6. `shard::history` and `shard::files`: blocks are erased only when the version that *owns* a
//!    file is pruned. The version that a move leaves behind owns nothing, and one that was replaced
//!    is `held` until its replacement is in a second region. A file that lost writes have left with
//!    two owners is never erased.
//!
//! Moving a directory also makes cached paths stale: see `coordinator::reach` and `shard::breaks`.
//! `outcomes` is why a repeated request is not run twice. `table` and `key` lay all of this out in
//! the store.

#[macro_use]
mod table;

pub mod coordinator;
mod inspection;
mod key;
pub mod level;
mod locks;
pub mod manifest;
mod outcomes;
pub mod registry;
mod rules;
pub mod shard;
mod tally;

pub use coordinator::Coordinator;
pub use inspection::Inspection;
pub use registry::Registry;
pub use rules::quotas::{charge, chargeable, ended_file, ending_place, lasting_charge};
pub use rules::{validate, validate_at_any_depth};
pub use shard::Shard;
pub use tally::clear_tally;

#[cfg(test)]
tidewater_formats::test!();
