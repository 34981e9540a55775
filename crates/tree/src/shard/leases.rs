//! The locks and claims that this shard keeps. `rules::leases` says what they mean.
//!
//! They are all in memory too, since every new name has to be checked for a claim.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewater_protocol::lease::{Grant, Leased};
use tidewater_protocol::txn::Fact;
use tidewater_protocol::{DirId, Name, Time};
use tidewater_store::{Fault, State};

use crate::table::{PRUNE_BATCH, Table};

/// A lease that nobody else has wanted is dropped this long after it was last renewed. A guess at the
/// longest outage that a job should sit out with its locks.
const KEPT_FOR: Duration = Duration::from_secs(60 * 60);

const GRANTS: Table<Leased, Grant> = Table::new(b'l');

#[derive(Debug, Default)]
pub struct Leases {
    grants: BTreeMap<Leased, Grant>,
    by_renewal: BTreeSet<(Time, Leased)>,
}

impl Leases {
    pub fn load(state: &dyn State) -> Result<Leases, Fault> {
        let grants: BTreeMap<_, _> = GRANTS.all(state).collect::<Result<_, _>>()?;
        let by_renewal = grants.iter().map(|(on, grant)| (grant.renewed, on.clone())).collect();
        Ok(Leases { grants, by_renewal })
    }

    pub fn fact(&self, on: Leased) -> Option<Fact> {
        let grant = self.grants.get(&on)?.clone();
        Some(Fact::Leased(on, grant))
    }

    pub fn claim(&self, dir: DirId, name: &Name) -> Option<Fact> {
        if self.grants.is_empty() { None } else { self.fact(Leased::Name(dir, name.clone())) }
    }

    pub fn set(&mut self, state: &mut dyn State, on: Leased, grant: Option<Grant>) {
        let old = self.grants.remove(&on);
        if let Some(old) = &old {
            self.by_renewal.remove(&(old.renewed, on.clone()));
        }
        match (old, &grant) {
            (None, None) => {}
            (None, Some(grant)) => GRANTS.insert(state, &on, grant),
            (Some(_), Some(grant)) => GRANTS.put(state, &on, grant),
            (Some(_), None) => GRANTS.delete(state, &on),
        }
        if let Some(grant) = grant {
            self.by_renewal.insert((grant.renewed, on.clone()));
            self.grants.insert(on, grant);
        }
    }

    /// A name that has an entry has no claim.
    pub fn end_claim(&mut self, state: &mut dyn State, dir: DirId, name: &Name) {
        if !self.grants.is_empty() {
            self.set(state, Leased::Name(dir, name.clone()), None);
        }
    }

    pub fn any_abandoned(&self, now: Time) -> bool {
        self.abandoned(now).next().is_some()
    }

    /// Drops a batch of the leases whose holders have long been silent.
    pub fn prune(&mut self, state: &mut dyn State, now: Time) {
        let batch: Vec<_> = self.abandoned(now).take(PRUNE_BATCH).cloned().collect();
        batch.into_iter().for_each(|on| self.set(state, on, None));
    }

    fn abandoned(&self, now: Time) -> impl Iterator<Item = &Leased> {
        let oldest = self.by_renewal.iter();
        oldest.take_while(move |(renewed, _)| now.since(*renewed) > KEPT_FOR).map(|(_, on)| on)
    }
}

pin_tables!(GRANTS);
