//! The locks and claims that this shard keeps. `rules::leases` says what they mean.
//!
//! They are all in memory too, since every new name has to be checked for a claim.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewater_kv::{KvError, State};
use tidewater_protocol::lease::{Grant, Leased, MAX_LEASES_OF_A_USER, Ranges};
use tidewater_protocol::txn::Fact;
use tidewater_protocol::{DirId, Inode, LeaseId, Name, Time};

use crate::table::{PRUNE_BATCH, Table};

/// A lease that nobody else has wanted is dropped this long after it was last renewed. A guess at the
/// longest outage that a job should sit out with its locks.
const KEPT_FOR: Duration = Duration::from_hours(30 * 24);

/// A shard that has more leases than this drops the surplus sooner, so that the dead do not use up their users' shares.
/// Guesses. A node with 256 shards keeps half of what one user may have there.
const CROWD: usize = 256;
const KEPT_IN_A_CROWD_FOR: Duration = Duration::from_hours(1);

const GRANTS: Table<Leased, Grant> = Table::new(b'l');

#[derive(Debug, Default)]
pub struct Leases {
    grants: BTreeMap<Leased, Grant>,
    by_renewal: BTreeSet<(Time, Leased)>,
    count_by_uid: BTreeMap<u32, usize>,
}

impl Leases {
    pub fn load(state: &dyn State) -> Result<Leases, KvError> {
        let mut leases = Leases::default();
        for row in GRANTS.all(state) {
            let (on, grant) = row?;
            leases.insert(on, grant);
        }
        Ok(leases)
    }

    pub fn has_room_for(&self, uid: u32) -> bool {
        self.count_of(uid) < MAX_LEASES_OF_A_USER
    }

    pub fn count_of(&self, uid: u32) -> usize {
        self.count_by_uid.get(&uid).copied().unwrap_or(0)
    }

    pub fn fact(&self, on: Leased) -> Option<Fact> {
        let grant = self.grants.get(&on)?.clone();
        Some(Fact::Leased(on, grant))
    }

    pub fn lock_held_at(&self, inode: Inode, at: Time) -> Option<&Grant> {
        self.grants.get(&Leased::File(inode)).filter(|it| it.since <= at && it.excludes_at(at))
    }

    /// A shared lock that has not outlasted its term.
    pub fn share(&self, inode: Inode, id: LeaseId, now: Time) -> Option<Fact> {
        let on = Leased::Share(inode, id);
        self.grants.get(&on).filter(|it| it.excludes_at(now)).and_then(|_| self.fact(on))
    }

    /// Such a lock on some of those bytes, other than the caller's `own`. Among more than one user could hold,
    /// some lock is taken to be in the way. That bounds the search.
    pub fn share_against(
        &self,
        inode: Inode,
        ranges: &Ranges,
        own: Option<LeaseId>,
        now: Time,
    ) -> Option<Fact> {
        let [first, last] = [0, u64::MAX].map(|id| Leased::Share(inode, LeaseId(id)));
        let others = self.grants.range(first..=last).filter(|it| Some(it.1.id) != own);
        let is_in_the_way = |it: &Grant| it.excludes_at(now) && it.ranges.overlaps(ranges);
        let found =
            others.enumerate().find(|(n, it)| *n == MAX_LEASES_OF_A_USER || is_in_the_way(it.1));
        self.fact(found?.1.0.clone())
    }

    pub fn claim(&self, dir: DirId, name: &Name) -> Option<Fact> {
        if self.grants.is_empty() { None } else { self.fact(Leased::Name(dir, name.clone())) }
    }

    /// The claims in `dir` that have not outlasted their term. It looks at no more than one user could hold.
    pub fn claims_in(&self, dir: DirId, now: Time) -> Option<Fact> {
        let first = Leased::Name(dir, Name::new([1]).expect("the name that sorts first"));
        let is_within = |on: &Leased| matches!(on, Leased::Name(it, _) if *it == dir);
        let within = self.grants.range(first..).take_while(|(on, _)| is_within(on));
        let claims = within.take(MAX_LEASES_OF_A_USER).map(|(_, grant)| grant);
        let alive = claims.filter(|it| it.unlisted.is_some() && it.excludes_at(now));
        Some(Fact::Occupied(dir, alive.map(|it| it.renewed).max()?))
    }

    pub fn set(&mut self, state: &mut dyn State, on: Leased, grant: Option<Grant>) {
        match (self.remove(&on), &grant) {
            (None, None) => {}
            (None, Some(grant)) => GRANTS.insert(state, &on, grant),
            (Some(_), Some(grant)) => GRANTS.put(state, &on, grant),
            (Some(_), None) => GRANTS.delete(state, &on),
        }
        if let Some(grant) = grant {
            self.insert(on, grant);
        }
    }

    fn insert(&mut self, on: Leased, grant: Grant) {
        *self.count_by_uid.entry(grant.uid).or_default() += 1;
        self.by_renewal.insert((grant.renewed, on.clone()));
        self.grants.insert(on, grant);
    }

    fn remove(&mut self, on: &Leased) -> Option<Grant> {
        let grant = self.grants.remove(on)?;
        self.by_renewal.remove(&(grant.renewed, on.clone()));
        match self.count_by_uid.get_mut(&grant.uid) {
            Some(count @ 2..) => *count -= 1,
            _ => drop(self.count_by_uid.remove(&grant.uid)),
        }
        Some(grant)
    }

    /// A name that gets an entry has no claim any more, and one whose file is rewritten no pause.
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
        let surplus = self.grants.len().saturating_sub(CROWD);
        let kept_for = move |rank| if rank < surplus { KEPT_IN_A_CROWD_FOR } else { KEPT_FOR };
        let oldest = self.by_renewal.iter().enumerate();
        let abandoned = oldest.take_while(move |(rank, it)| now.since(it.0) > kept_for(*rank));
        abandoned.map(|(_, (_, on))| on)
    }
}

pin_tables!(GRANTS);
