//! Noticing that a shard or the coordinator has lost writes that the other has, as after a restore.
//!
//! Both keep a checksum of the decisions that changed directories on that shard: the sum of their commit
//! times. A sweep comes after every decision of earlier leaderships has been settled, so the two must then be equal.

use serde::{Deserialize, Serialize};
use tidewater_kv::{KvError, State};
use tidewater_protocol::txn::{Effect, Settle};
use tidewater_protocol::{CoordinatorEpoch, Entry, Time};

use crate::table::{Cell, Table};

const TALLY: Cell<Tally> = Table::new(b'S');

/// A shard's sums. The latest leadership has its own, since its settles can come before its sweep.
#[derive(Default, Serialize, Deserialize)]
struct Tally {
    earlier: u64,
    /// The number of that leadership, and its sum.
    latest: (u64, u64),
}

/// Whether a decision with this effect on a shard is counted there.
pub fn counts(effect: &Effect) -> bool {
    use Effect::*;
    matches!(effect, Put(_, _, Entry::Directory(_)) | Remove(..) | MoveOut(..) | BreakPaths(_))
        || matches!(effect, MakeDir(..) | SetParent(..) | ChangeDir(..) | RemoveDir(..))
}

pub fn add(sum: u64, commit_time: Time) -> u64 {
    sum.wrapping_add(commit_time.0)
}

/// Counts a settle that a shard carries out.
pub fn count_settle(state: &mut dyn State, settle: &Settle) -> Result<(), KvError> {
    if !settle.effects.iter().any(counts) {
        return Ok(());
    }
    let Tally { mut earlier, latest: (mut leadership, mut sum) } = TALLY.load(state)?;
    if settle.txn.leadership.0 > leadership {
        (earlier, leadership, sum) = (earlier.wrapping_add(sum), settle.txn.leadership.0, 0);
    }
    let own = if settle.txn.leadership.0 == leadership { &mut sum } else { &mut earlier };
    *own = add(*own, settle.time);
    TALLY.put(state, &(), &Tally { earlier, latest: (leadership, sum) });
    Ok(())
}

/// A shard's sum for the leaderships before `leadership`, if no later one has begun.
pub fn before(state: &dyn State, leadership: CoordinatorEpoch) -> Result<u64, KvError> {
    let Tally { earlier, latest: (latest, sum) } = TALLY.load(state)?;
    Ok(if latest < leadership.0 { earlier.wrapping_add(sum) } else { earlier })
}

/// For a shard that was filled behind the coordinator's back, as a benchmark's are. Its sum would put the tree in doubt for good.
pub fn clear_tally(state: &mut dyn State) {
    TALLY.delete(state, &());
}

pin_tables!(TALLY);
