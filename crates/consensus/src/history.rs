//! Telling two histories of one group apart.
//!
//! Raft assumes that a committed entry is never lost. When most voters come back from a backup, it
//! is, and the group writes other entries at the same indexes. A replica that still has the lost
//! ones has *diverged* (`replica/divergence.rs`).
//!
//! Voters that may have lost entries make a *term jump*, to a far later term that has never been used. So a term
//! and an index still name one entry, and all that came before it. Terms never fall along a log, so
//! two entries whose terms and indexes are in opposite orders belong to different histories. Logs
//! get cut, so each state keeps the entries on both sides of each term jump as [`Landmarks`].

use serde::{Deserialize, Serialize};
use tidewater_protocol::Time;

use crate::message::Position;

/// Terms that are this far apart have a term jump between them. Elections alone seldom go so far, and it
/// does no harm if they do.
pub const JUMP_TERMS: u64 = 1 << 10;

/// There are two for each term jump, and about one term jump each time that most voters reboot together. A
/// replica that is away for more term jumps than this cannot tell that it has diverged. A guess.
const MAX_LANDMARKS: usize = 128;

impl Position {
    /// Whether no one log can have both entries.
    pub fn contradicts(self, other: Position) -> bool {
        (self.index <= other.index && self.term > other.term)
            || (self.index >= other.index && self.term < other.term)
    }
}

/// The applied entries before and after each term jump, the oldest first.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Landmarks {
    entries: Vec<Position>,
    /// The log time at the last term jump, or zero.
    pub time: Time,
}

impl Landmarks {
    /// Takes note of two entries in a row, and says whether there was a term jump between them.
    pub fn note(&mut self, before: Position, after: Position, time: Time) -> bool {
        let is_term_jump = after.term >= before.term + JUMP_TERMS;
        if is_term_jump {
            self.time = time;
            self.entries.extend([before, after]);
            self.entries.drain(..self.entries.len().saturating_sub(MAX_LANDMARKS));
        }
        is_term_jump
    }

    pub fn iter(&self) -> impl Iterator<Item = Position> {
        self.entries.iter().copied()
    }

    pub fn contradict(&self, entry: Position) -> bool {
        self.iter().any(|landmark| landmark.contradicts(entry))
    }
}
