//! Intents: a shard's promises to transactions that it has prepared and not yet settled.
//!
//! Under an intent the truth is at the coordinator, which may have decided already. So nobody reads or
//! writes there until the settle comes, and safe time stays where it was when the intent was logged.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_protocol::planted::{self, Bug};
use tidewater_protocol::txn::{Lock, Prepare};
use tidewater_protocol::{Resolved, Time, Timed, TxnId};
use tidewater_store::{Fault, State};

use crate::locks::Locks;
use crate::table::{Cell, Table};

const OPEN: Table<TxnId, Timed<Vec<Lock>>> = Table::new(b'i');
const SETTLED: Table<TxnId, ()> = Table::new(b's');
const FLOOR: Cell<TxnId> = Table::new(b'S');

#[derive(Debug)]
pub struct Intents {
    open: BTreeMap<TxnId, Timed<Vec<Lock>>>,
    by_time: BTreeSet<(Time, TxnId)>,
    locks: Locks,
    /// A prepare can arrive any time after its settle, from a deposed leader or a slow link. Accepted,
    /// it would never be settled. These two recognise it: all below the floor is over, and above it
    /// what is in the set.
    floor: TxnId,
    settled: BTreeSet<TxnId>,
}

impl Intents {
    pub fn load(state: &dyn State) -> Result<Intents, Fault> {
        let mut intents = Intents {
            open: BTreeMap::new(),
            by_time: BTreeSet::new(),
            locks: Locks::default(),
            floor: FLOOR.get(state, &())?.unwrap_or(TxnId(0)),
            settled: SETTLED.all(state).map(|row| Ok(row?.0)).collect::<Result<_, Fault>>()?,
        };
        for row in OPEN.all(state) {
            let (txn, intent) = row?;
            intents.hold(txn, intent);
        }
        Ok(intents)
    }

    /// Logs an intent unless it is there, and returns its time. `None` if it is a stray, or must wait.
    pub fn prepare(&mut self, state: &mut dyn State, prepare: &Prepare, now: Time) -> Option<Time> {
        let Prepare { txn, locks } = prepare;
        if let Some(intent) = self.open.get(txn) {
            return Some(intent.time);
        }
        let late = *txn < self.floor || self.settled.contains(txn);
        if (late && !planted::is(Bug::AcceptLatePrepare)) || self.locks.excludes(locks) {
            return None;
        }
        let intent = Timed { time: now, value: locks.clone() };
        OPEN.put(state, txn, &intent);
        self.hold(*txn, intent);
        Some(now)
    }

    /// Ends an intent. False if it has ended before: every shard votes before any is settled.
    pub fn settle(&mut self, state: &mut dyn State, txn: TxnId, commit_time: Time) -> bool {
        let Some(intent) = self.open.remove(&txn) else { return false };
        assert!(intent.time < commit_time, "a transaction commits after all of its prepares");
        OPEN.delete(state, &txn);
        self.by_time.remove(&(intent.time, txn));
        self.locks.release(&intent.value);
        SETTLED.put(state, &txn, &());
        self.settled.insert(txn);
        true
    }

    pub fn raise_floor(&mut self, state: &mut dyn State, floor: TxnId) {
        if floor > self.floor {
            self.floor = floor;
            FLOOR.put(state, &(), &floor);
            let above = self.settled.split_off(&floor);
            for txn in std::mem::replace(&mut self.settled, above) {
                SETTLED.delete(state, &txn);
            }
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

    fn hold(&mut self, txn: TxnId, intent: Timed<Vec<Lock>>) {
        self.locks.take(&intent.value, intent.time);
        self.by_time.insert((intent.time, txn));
        self.open.insert(txn, intent);
    }
}
