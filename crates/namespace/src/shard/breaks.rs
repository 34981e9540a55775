//! Checking a client's cached path without asking anyone.
//!
//! The paths through a directory *break* when it moves, or when who may search it changes.
//!
//! A directory move visits the shards of all the directories that it takes along, so a shard hears
//! of the first move that breaks a path to one of its own. A path that was good at one time is good
//! at a later one if no directory on it has moved in between.

use std::collections::BTreeSet;

use tidewater_kv::{KvError, State};
use tidewater_protocol::planted::{self, Bug};
use tidewater_protocol::{DirId, HashMap, Resolved, Time};

use crate::table::{Cell, Table};

/// How many breaks a shard remembers. A path that has gone unused for longer must be resolved
/// again.
const MAX_BREAKS: usize = 4096;

const BREAKS: Table<(Time, DirId), ()> = Table::new(b'b');
const FORGOTTEN: Cell<Time> = Table::new(b'B');

/// The recent times at which paths through a directory broke.
#[derive(Debug, Default)]
pub struct PathInvalidations {
    by_time: BTreeSet<(Time, DirId)>,
    /// Each directory's times are in order.
    by_dir: HashMap<DirId, Vec<Time>>,
    /// The time of the latest break that is no longer here.
    forgotten: Time,
}

impl PathInvalidations {
    pub fn load(state: &dyn State) -> Result<PathInvalidations, KvError> {
        let mut breaks =
            PathInvalidations { forgotten: FORGOTTEN.load(state)?, ..PathInvalidations::default() };
        for row in BREAKS.scan(state, &(), &breaks.forgotten) {
            let ((time, dir), ()) = row?;
            breaks.insert(time, dir);
        }
        Ok(breaks)
    }

    /// Whether the path to `dir` is known to have held from when it was resolved until `until`.
    pub fn holds(&self, dir: &Resolved, until: Time) -> bool {
        if dir.via.is_empty() || dir.at == until || planted::is(Bug::TrustStalePath) {
            return true;
        }
        let broke = |step| {
            let times = self.by_dir.get(&step).map_or(&[][..], Vec::as_slice);
            let first_after = times.get(times.partition_point(|&time| time <= dir.at));
            first_after.is_some_and(|&time| time <= until)
        };
        (self.forgotten..until).contains(&dir.at) && !dir.relied_on().any(broke)
    }

    pub fn add(&mut self, state: &mut dyn State, time: Time, dir: DirId) {
        // One that settles very late is covered already: every path from before it is stale.
        if time > self.forgotten && !self.by_time.contains(&(time, dir)) {
            BREAKS.put(state, &(time, dir), &());
            self.insert(time, dir);
        }
        if self.by_time.len() > MAX_BREAKS {
            self.forget_oldest(state);
        }
    }

    fn insert(&mut self, time: Time, dir: DirId) {
        self.by_time.insert((time, dir));
        let times = self.by_dir.entry(dir).or_default();
        times.insert(times.partition_point(|&other| other < time), time);
    }

    fn forget_oldest(&mut self, state: &mut dyn State) {
        let Some((time, dir)) = self.by_time.pop_first() else { return };
        BREAKS.delete(state, &(time, dir));
        self.forgotten = time;
        FORGOTTEN.put(state, &(), &time);
        let times = self.by_dir.entry(dir).or_default();
        times.retain(|&other| other != time);
        if times.is_empty() {
            self.by_dir.remove(&dir);
        }
    }
}

pin_tables!(BREAKS, FORGOTTEN);
