//! Which entries may share their tail with another writer, so that their next append begins a branch.
//!
//! A shard that goes back to a backup brings back entries that had been appended to or handed on. And a
//! coordinator that loses a decision can leave a move or an append half done. Nobody knows which entries
//! those are, so it is all that the shard had when its term last jumped, or a sweep last dropped an intent.
//!
//! They are not rewritten. Every change begins with a fact, so that is marked, and the mark stays with
//! the file through moves and the history until it is next written. A needless mark costs one branch.

use tidewater_kv::{KvError, State};
use tidewater_protocol::txn::Effect;
use tidewater_protocol::{Entry, File, Time};

use crate::table::{Cell, Table};

const LAST_LOSS: Cell<Time> = Table::new(b'Z');

/// The log time of the last term jump or dropped intent.
#[derive(Debug)]
pub struct LastLoss(Time);

impl LastLoss {
    pub fn load(state: &dyn State) -> Result<LastLoss, KvError> {
        LAST_LOSS.load(state).map(LastLoss)
    }

    pub fn note(&mut self, state: &mut dyn State, now: Time) {
        self.0 = now.max(self.0);
        LAST_LOSS.put(state, &(), &self.0);
    }

    pub fn get(&self) -> Time {
        self.0
    }

    /// Marks a version that began at `since`, if it may have been changed in the lost time.
    pub fn mark(&self, file: &mut File, since: Time) {
        file.may_share_tail |= file.tail.is_some() && since <= self.0;
    }

    /// Marks the entries of a transaction whose intent was logged at `since`. It may have been settled in
    /// the lost time too, and its commit time can be later than all that was kept.
    pub fn mark_settled(&self, effects: &mut [Effect], since: Time) {
        for effect in effects {
            if let Effect::Put(.., Entry::File(file)) | Effect::Amend(.., Entry::File(file)) =
                effect
            {
                self.mark(file, since);
            }
        }
    }
}

pin_tables!(LAST_LOSS);
