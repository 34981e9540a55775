//! The level of the stored formats that a group has reached.
//!
//! It rises at one entry of the group's log, so all replicas begin to store new things at the same index.

use tidewater_kv::{KvError, State};
use tidewater_protocol::format::Level;

use crate::table::{Cell, Table};

/// All three state machines have it. There is no row at the first level.
const LEVEL: Cell<Level> = Table::of_level();

/// The level of the group that has `state`.
pub fn of(state: &dyn State) -> Result<Level, KvError> {
    LEVEL.load(state)
}

/// Stores a higher one.
pub fn raise(state: &mut dyn State, level: Level) {
    LEVEL.put(state, &(), &level);
}

pin_tables!(LEVEL);
