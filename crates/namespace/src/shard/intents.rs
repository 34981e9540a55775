//! Intents: a shard's promises to transactions that it has prepared and not yet settled.
//!
//! Under an intent the truth is at the coordinator, which may have decided already. So nobody reads
//! or writes there until the settle comes, and safe time stops at the time that the commit is sure
//! to be after.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_kv::{KvError, State};
use tidewater_protocol::planted::{self, Bug};
use tidewater_protocol::txn::{Lock, Prepare, Steps};
use tidewater_protocol::{CoordinatorEpoch, Resolved, Time, TxnId};

use crate::locks::{Held, Locks};
use crate::table::{Cell, Table};

const OPEN: Table<TxnId, Intent> = Table::new(b'i');
const LATEST: Cell<(CoordinatorEpoch, u64)> = Table::new(b's');

type Intent = (Held, Vec<Lock>);

#[derive(Debug)]
pub struct Intents {
    open: BTreeMap<TxnId, Intent>,
    /// By the time that each commits after.
    by_time: BTreeSet<(Time, TxnId)>,
    locks: Locks,
    /// The leadership and the number of the latest batch of steps.
    latest: (CoordinatorEpoch, u64),
}

impl Intents {
    pub fn load(state: &dyn State) -> Result<Intents, KvError> {
        let mut intents = Intents {
            open: BTreeMap::new(),
            by_time: BTreeSet::new(),
            locks: Locks::default(),
            latest: LATEST.get(state, &())?.unwrap_or((CoordinatorEpoch(0), 0)),
        };
        for row in OPEN.all(state) {
            let (txn, intent) = row?;
            intents.hold(txn, intent);
        }
        Ok(intents)
    }

    /// Whether the prepares of `steps` may be taken: no later batch has come first.
    ///
    /// A prepare can arrive any time after its settle or its sweep, from a deposed leader or a slow
    /// link. If it were accepted, its intent would never end. But that settle or sweep was in a
    /// later batch, so going by the batch's number is enough. Settles and sweeps are safe to take
    /// from any batch.
    pub fn admit(&mut self, state: &mut dyn State, steps: &Steps) -> bool {
        let batch = (steps.leadership, steps.number);
        if batch > self.latest {
            self.latest = batch;
            LATEST.put(state, &(), &batch);
        }
        batch == self.latest || planted::is(Bug::AcceptLatePrepare)
    }

    /// Logs an intent unless it is there, and returns the time for its vote. `None` if it must
    /// wait.
    pub fn prepare(&mut self, state: &mut dyn State, prepare: &Prepare, now: Time) -> Option<Time> {
        let Prepare { txn, commits_after, locks } = prepare;
        if let Some((held, _)) = self.open.get(txn) {
            return Some(held.commits_after);
        }
        if self.locks.excludes(locks) {
            return None;
        }
        let held = Held { since: now, commits_after: now.max(*commits_after) };
        let intent = (held, locks.clone());
        OPEN.insert(state, txn, &intent);
        self.hold(*txn, intent);
        Some(held.commits_after)
    }

    /// Ends an intent, and says when it was logged if it was there. If not, it has been settled before: a
    /// transaction is decided only after all of its shards have voted, so a settle cannot come
    /// ahead of its intent.
    pub fn settle(&mut self, state: &mut dyn State, txn: TxnId, commit_time: Time) -> Option<Time> {
        let held = self.end(state, txn)?;
        assert!(held.commits_after < commit_time, "a transaction commits after all of its votes");
        Some(held.since)
    }

    /// Drops the intents from before `leadership`, and says whether there were any. The driver has settled all
    /// of them that were decided.
    pub fn sweep(&mut self, state: &mut dyn State, leadership: CoordinatorEpoch) -> bool {
        let before = self.len();
        while let Some(&txn) = self.open.keys().next().filter(|txn| txn.leadership < leadership) {
            self.end(state, txn);
        }
        self.len() < before
    }

    /// The latest time by which no open transaction can commit, so that the state at that time is
    /// final.
    pub fn safe_time(&self, now: Time) -> Time {
        let first = self.by_time.first().filter(|_| !planted::is(Bug::MarkPastIntent));
        first.map_or(now, |&(time, _)| time.min(now))
    }

    pub fn oldest(&self) -> Option<Time> {
        self.open.values().map(|(held, _)| held.since).min()
    }

    /// The intents of the transactions that are about to break the path to `dir`.
    pub fn on_path(&self, dir: &Resolved) -> Option<Held> {
        if self.open.is_empty() {
            return None;
        }
        let held = dir.relied_on().filter_map(|step| self.locks.on(&Lock::PathsThrough(step)));
        held.reduce(Held::earliest)
    }

    pub fn locks(&self) -> &Locks {
        &self.locks
    }

    pub fn len(&self) -> usize {
        self.open.len()
    }

    fn end(&mut self, state: &mut dyn State, txn: TxnId) -> Option<Held> {
        let (held, locks) = self.open.remove(&txn)?;
        OPEN.delete(state, &txn);
        self.by_time.remove(&(held.commits_after, txn));
        self.locks.release(&locks);
        Some(held)
    }

    fn hold(&mut self, txn: TxnId, (held, locks): Intent) {
        self.locks.take(&locks, held);
        self.by_time.insert((held.commits_after, txn));
        self.open.insert(txn, (held, locks));
    }
}

pin_tables!(OPEN, LATEST);
