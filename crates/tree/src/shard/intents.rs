//! Intents: a shard's promises to transactions that it has prepared and not yet settled.
//!
//! Under an intent the truth is at the coordinator, which may have decided already. So nobody reads or
//! writes there until the settle comes, and safe time stays where it was when the intent was logged.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_protocol::planted::{self, Bug};
use tidewater_protocol::txn::{Lock, Prepare, Steps};
use tidewater_protocol::{Reign, Resolved, Time, Timed, TxnId};
use tidewater_store::{Fault, State};

use crate::locks::Locks;
use crate::table::{Cell, Table};

const OPEN: Table<TxnId, Timed<Vec<Lock>>> = Table::new(b'i');
const LATEST: Cell<(Reign, u64)> = Table::new(b's');

#[derive(Debug)]
pub struct Intents {
    open: BTreeMap<TxnId, Timed<Vec<Lock>>>,
    by_time: BTreeSet<(Time, TxnId)>,
    locks: Locks,
    /// The reign and the number of the latest batch of steps.
    latest: (Reign, u64),
}

impl Intents {
    pub fn load(state: &dyn State) -> Result<Intents, Fault> {
        let mut intents = Intents {
            open: BTreeMap::new(),
            by_time: BTreeSet::new(),
            locks: Locks::default(),
            latest: LATEST.get(state, &())?.unwrap_or((Reign(0), 0)),
        };
        for row in OPEN.all(state) {
            let (txn, intent) = row?;
            intents.hold(txn, intent);
        }
        Ok(intents)
    }

    /// Whether the prepares of `steps` may be taken: no later batch has come first.
    ///
    /// A prepare can arrive any time after its settle or its sweep, from a deposed leader or a slow link.
    /// Accepted, it would never be settled. But those were in a later batch.
    pub fn admit(&mut self, state: &mut dyn State, steps: &Steps) -> bool {
        let batch = (steps.reign, steps.number);
        if batch > self.latest {
            self.latest = batch;
            LATEST.put(state, &(), &batch);
        }
        batch == self.latest || planted::is(Bug::AcceptLatePrepare)
    }

    /// Logs an intent unless it is there, and returns its time. `None` if it must wait.
    pub fn prepare(&mut self, state: &mut dyn State, prepare: &Prepare, now: Time) -> Option<Time> {
        let Prepare { txn, locks } = prepare;
        if let Some(intent) = self.open.get(txn) {
            return Some(intent.time);
        }
        if self.locks.excludes(locks) {
            return None;
        }
        let intent = Timed { time: now, value: locks.clone() };
        OPEN.insert(state, txn, &intent);
        self.hold(*txn, intent);
        Some(now)
    }

    /// Ends an intent. False if it has ended before: every shard votes before any is settled.
    pub fn settle(&mut self, state: &mut dyn State, txn: TxnId, commit_time: Time) -> bool {
        let Some(since) = self.end(state, txn) else { return false };
        assert!(since < commit_time, "a transaction commits after all of its prepares");
        true
    }

    /// Drops the intents from before `reign`.
    pub fn sweep(&mut self, state: &mut dyn State, reign: Reign) {
        while let Some(&txn) = self.open.keys().next().filter(|txn| txn.reign < reign) {
            self.end(state, txn);
        }
    }

    /// A transaction commits later than its intent was logged, so the state at that time is final.
    pub fn safe_time(&self, now: Time) -> Time {
        self.oldest().filter(|_| !planted::is(Bug::MarkPastIntent)).unwrap_or(now)
    }

    pub fn oldest(&self) -> Option<Time> {
        self.by_time.first().map(|(time, _)| *time)
    }

    /// Since when a transaction has been about to break the path to `dir`.
    pub fn on_path(&self, dir: &Resolved) -> Option<Time> {
        if self.open.is_empty() {
            return None;
        }
        dir.relied_on().filter_map(|step| self.locks.on(&Lock::PathsThrough(step))).min()
    }

    pub fn locks(&self) -> &Locks {
        &self.locks
    }

    pub fn len(&self) -> usize {
        self.open.len()
    }

    /// Returns when the intent was logged, if there was one.
    fn end(&mut self, state: &mut dyn State, txn: TxnId) -> Option<Time> {
        let intent = self.open.remove(&txn)?;
        OPEN.delete(state, &txn);
        self.by_time.remove(&(intent.time, txn));
        self.locks.release(&intent.value);
        Some(intent.time)
    }

    fn hold(&mut self, txn: TxnId, intent: Timed<Vec<Lock>>) {
        self.locks.take(&intent.value, intent.time);
        self.by_time.insert((intent.time, txn));
        self.open.insert(txn, intent);
    }
}
