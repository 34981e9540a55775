//! The locks and claims that this shard keeps. `rules::leases` says what they mean.
//!
//! They are all in memory too, since every new name has to be checked for a claim.
//!
//! Cluster time goes on while one of several replica sets is down, and nobody can renew a lease there. So while any lease runs,
//! the leader sees to it that some entry, if only a *tick*, is logged every few seconds. A longer gap was an outage, and is added to the terms.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewater_kv::{KvError, State};
use tidewater_protocol::codec::Since;
use tidewater_protocol::lease::{Grant, Leased, MAX_LEASES_OF_A_USER, Ranges, TERM};
use tidewater_protocol::txn::Fact;
use tidewater_protocol::{DirId, Inode, LeaseId, Name, Time};

use crate::table::{Cell, PRUNE_BATCH, Table};

/// A lease that nobody else has wanted is dropped this long after it was last renewed. A guess at the
/// longest outage that a job should sit out with its locks.
const KEPT_FOR: Duration = Duration::from_hours(30 * 24);

/// A shard that has more leases than this drops the surplus sooner, so that the dead do not use up their users' shares.
/// Guesses. A node with 256 shards keeps half of what one user may have there.
const CROWD: usize = 256;
const KEPT_IN_A_CROWD_FOR: Duration = Duration::from_hours(1);

/// Longer than a holder takes to renew, so that only a silent one costs ticks.
const TICK_AFTER: Duration = Duration::from_secs(6);

/// It leaves a tick time for an election. A guess.
const OUTAGE: Duration = Duration::from_secs(10);

/// The last tick, or other entry while a lease ran. Before the first tick a gap means nothing.
const LAST_TICK: Cell<Since<1, Time>> = Table::new(b';');

const GRANTS: Table<Leased, Grant> = Table::new(b'l');

#[derive(Debug, Default)]
pub struct Leases {
    grants: BTreeMap<Leased, Grant>,
    by_renewal: BTreeSet<(Time, Leased)>,
    count_by_uid: BTreeMap<u32, usize>,
    last_tick: Option<Since<1, Time>>,
}

impl Leases {
    pub fn load(state: &dyn State) -> Result<Leases, KvError> {
        let mut leases = Leases { last_tick: LAST_TICK.get(state, &())?, ..Leases::default() };
        for row in GRANTS.all(state) {
            let (on, grant) = row?;
            leases.insert(on, grant);
        }
        Ok(leases)
    }

    /// When the shard was last known to serve, if any lease was running then.
    fn last_served(&self) -> Option<Time> {
        let renewed = self.by_renewal.last()?.0;
        Some(renewed.max(*self.last_tick?)).filter(|it| it.since(renewed) < TERM)
    }

    pub fn needs_tick(&self, now: Time, has_other_sets: bool) -> bool {
        (has_other_sets && self.last_tick.is_none())
            || self.last_served().is_some_and(|it| now.since(it) >= TICK_AFTER)
    }

    pub fn tick(&mut self, state: &mut dyn State, now: Since<1, Time>) {
        LAST_TICK.put(state, &(), self.last_tick.insert(now));
    }

    /// If an outage ends `now`, the leases that were running when it began go on from where they were.
    pub fn discount_outage(&mut self, state: &mut dyn State, now: Time) {
        let Some((began, tick)) = self.last_served().zip(self.last_tick) else { return };
        // Every entry counts, so that a lease which any has found expired never runs again.
        self.tick(state, tick.map(|_| now));
        if now.since(began) <= OUTAGE {
            return;
        }
        let running = self.grants.iter().filter(|(_, grant)| grant.excludes_at(began));
        for (on, mut grant) in Vec::from_iter(running.map(|(on, it)| (on.clone(), it.clone()))) {
            // A claim that was never renewed must not seem to have a holder who lives.
            if grant.unlisted.is_some() {
                grant.since = grant.since + now.since(began);
            }
            grant.renewed = grant.renewed + now.since(began);
            self.set(state, on, Some(grant));
        }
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

pin_tables!(GRANTS, LAST_TICK);
