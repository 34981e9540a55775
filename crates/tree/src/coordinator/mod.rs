//! The coordinator: two-phase commit for everything that touches more than one shard.
//!
//! A transaction is *waiting* until no earlier one wants its locks, *preparing* until every shard has
//! voted, and *settling* until every shard has been told. The step from preparing to settling is the
//! decision, and the operation's linearization point.
//!
//! The decision sees one instant. The shards' facts are held still by their intents, and everything
//! about directories (their paths, permissions and parents) is here, and changes only by decisions. So
//! two moves that would make a cycle together need no lock between them: the second is told no.
//!
//! Two transactions that are both undecided never want the same lock on a shard, so none can deadlock.

mod dirs;
mod driver;
mod reach;

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tidewater_protocol::permissions::changed_access;
use tidewater_protocol::txn::{Effect, Lock, Vote};
use tidewater_protocol::write::{Mutate, Op, Outcome, RequestId};
use tidewater_protocol::{
    Access, DirId, Failure, HashSet, No, Place, ShardCount, Time, Timed, TxnId,
};
use tidewater_store::{Fault, State};

use crate::locks::{self, Locks};
use crate::outcomes::Outcomes;
use crate::rules::{Case, alters_search};
use crate::table::Table;
pub use dirs::{first_children, inspect, resolve, trace};
pub use driver::Driver;
use reach::Reach;

const TXNS: Table<TxnId, Phase> = Table::new(b't');

/// An entry in the coordinator's log. Applying one twice does no harm.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Command {
    /// Starts a transaction, unless the request has been seen before.
    Begin(Box<Begin>),
    /// Moves transactions on.
    Advance {
        /// For each that is fully prepared, all of its shards' votes in one.
        decide: Vec<Tally>,
        /// Those that are settled on all of their shards.
        finish: Vec<TxnId>,
    },
    /// Drops a batch of expired outcomes.
    Prune,
}

/// A request, and what else it takes to run it the same way on every replica.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Begin {
    /// The request.
    pub request: Mutate,
    /// A random id, in case it makes a directory.
    pub new_dir: DirId,
}

/// The votes of all the shards that were asked.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    /// How many those were. More may have been asked since.
    pub shards: usize,
    /// Their votes in one.
    pub vote: Vote,
}

/// The reply to a [`Command::Begin`], if it has one already. If not, the [`Driver`] will.
pub type Output = Option<Result<Outcome, Failure>>;

#[derive(Debug, Serialize, Deserialize)]
enum Phase {
    Waiting(Begin),
    Preparing(Begin, Vec<Lock>, Reach),
    Settling { request: RequestId, outcome: Outcome, reach: Reach, effects: Vec<Effect> },
}

/// The part of the coordinator that is also kept in memory. All of it can be loaded from its keys.
#[derive(Debug)]
pub struct Coordinator {
    shards: ShardCount,
    /// Each open transaction, and the number of its last change.
    txns: BTreeMap<TxnId, (Phase, u64)>,
    /// The same by that number, so that the driver finds what is new.
    changes: BTreeMap<u64, TxnId>,
    last_change: u64,
    undecided: HashSet<RequestId>,
    waiting: BTreeSet<TxnId>,
    /// The locks of those that are preparing.
    held: Locks,
    /// The locks of those that are waiting. A newcomer queues behind these too, so nobody starves.
    wanted: Locks,
    outcomes: Outcomes,
}

impl Coordinator {
    /// Loads the coordinator of a cluster of that many shards.
    pub fn load(shards: ShardCount, state: &dyn State) -> Result<Coordinator, Fault> {
        let mut this = Coordinator {
            shards,
            txns: BTreeMap::new(),
            changes: BTreeMap::new(),
            last_change: 0,
            undecided: HashSet::default(),
            waiting: BTreeSet::new(),
            held: Locks::default(),
            wanted: Locks::default(),
            outcomes: Outcomes::default(),
        };
        for row in TXNS.all(state) {
            let (txn, phase) = row?;
            if let Phase::Waiting(begin) = &phase {
                this.wanted.take(&locks_for(state, &mut begin.clone())?, Time::ZERO);
            }
            this.insert(txn, phase);
        }
        Ok(this)
    }

    /// Applies entry `index` of the log at log time `now`, which a decision raises.
    pub fn apply(
        &mut self,
        state: &mut dyn State,
        index: u64,
        now: &mut Time,
        command: Command,
    ) -> Result<Output, Fault> {
        match command {
            Command::Begin(begin) if self.undecided.contains(&begin.request.id) => {}
            Command::Begin(begin) => match self.outcomes.recall(state, &begin.request.id, *now)? {
                Some(reply) => return Ok(Some(reply)),
                None => {
                    let phase = self.line_up(state, *begin)?;
                    self.save(state, TxnId(index), phase);
                }
            },
            Command::Advance { decide, finish } => {
                finish.into_iter().for_each(|txn| self.finish(state, txn));
                decide.iter().try_for_each(|tally| self.decide(state, now, tally))?;
                self.start_waiting(state)?;
            }
            Command::Prune => self.outcomes.prune(state, *now)?,
        }
        Ok(None)
    }

    /// How many transactions are open.
    pub fn open(&self) -> usize {
        self.txns.len()
    }

    /// Whether [`Command::Prune`] would find anything to drop at log time `now`.
    pub fn needs_pruning(&self, state: &dyn State, now: Time) -> Result<bool, Fault> {
        self.outcomes.any_expired(state, now)
    }

    /// Whether a transaction can start now, or has to wait.
    fn line_up(&mut self, state: &dyn State, mut begin: Begin) -> Result<Phase, Fault> {
        let locks = locks_for(state, &mut begin)?;
        if self.held.excludes(&locks) || self.wanted.excludes(&locks) {
            self.wanted.take(&locks, Time::ZERO);
            return Ok(Phase::Waiting(begin));
        }
        let reach = reach::of(state, self.shards, &locks)?;
        Ok(Phase::Preparing(begin, locks, reach))
    }

    /// Decisions free locks, and change which locks the waiting need. So they all line up again.
    fn start_waiting(&mut self, state: &mut dyn State) -> Result<(), Fault> {
        self.wanted = Locks::default();
        for txn in self.waiting.clone() {
            if let Some(Phase::Waiting(begin)) = self.remove(txn) {
                match self.line_up(state, begin)? {
                    // Its row stands. Otherwise each decision would write the whole queue again.
                    waiting @ Phase::Waiting(_) => self.insert(txn, waiting),
                    started => self.save(state, txn, started),
                }
            }
        }
        Ok(())
    }

    fn decide(
        &mut self,
        state: &mut dyn State,
        now: &mut Time,
        Tally { shards, vote }: &Tally,
    ) -> Result<(), Fault> {
        let (begin, locks, reach) = match self.txns.get(&vote.txn) {
            Some((Phase::Preparing(begin, locks, reach), _)) if reach.len() == *shards => {
                (begin, locks, reach)
            }
            _ => return Ok(()),
        };
        // After every prepare, so that no shard has called that time safe. And after every earlier
        // decision, so that the order of commit times is the order in which these checks were made.
        *now = vote.time.max(*now).next();
        let (value, effects) = match verdict(state, *now, begin, vote)? {
            Ok(effects) => {
                let made = matches!(begin.request.op, Op::MakeDir { .. });
                (Ok(made.then_some(begin.new_dir)), effects)
            }
            Err(no) => (Err(no), Vec::new()),
        };
        if !reach::covers(state, self.shards, reach, &effects)? {
            // With all shards it cannot fall short a second time.
            let wider = Phase::Preparing(begin.clone(), locks.clone(), self.shards.all().collect());
            self.remove(vote.txn);
            self.save(state, vote.txn, wider);
            return Ok(());
        }
        dirs::carry_out(state, *now, &effects)?;
        let (request, outcome) = (begin.request.id, Timed { time: *now, value });
        self.outcomes.remember(state, &request, &outcome, *now)?;
        let settling = Phase::Settling { request, outcome, reach: reach.clone(), effects };
        self.remove(vote.txn);
        self.save(state, vote.txn, settling);
        Ok(())
    }

    fn finish(&mut self, state: &mut dyn State, txn: TxnId) {
        if let Some((Phase::Settling { .. }, _)) = self.txns.get(&txn) {
            self.remove(txn);
            TXNS.delete(state, &txn);
        }
    }

    fn save(&mut self, state: &mut dyn State, txn: TxnId, phase: Phase) {
        TXNS.put(state, &txn, &phase);
        self.insert(txn, phase);
    }

    fn insert(&mut self, txn: TxnId, phase: Phase) {
        match &phase {
            Phase::Waiting(begin) => {
                self.undecided.insert(begin.request.id);
                self.waiting.insert(txn);
            }
            Phase::Preparing(begin, locks, _) => {
                self.undecided.insert(begin.request.id);
                self.held.take(locks, Time::ZERO);
            }
            Phase::Settling { .. } => {}
        }
        self.last_change += 1;
        self.changes.insert(self.last_change, txn);
        self.txns.insert(txn, (phase, self.last_change));
    }

    /// Undoes [`Coordinator::insert`].
    fn remove(&mut self, txn: TxnId) -> Option<Phase> {
        let (phase, change) = self.txns.remove(&txn)?;
        self.changes.remove(&change);
        match &phase {
            Phase::Waiting(begin) => {
                self.undecided.remove(&begin.request.id);
                self.waiting.remove(&txn);
            }
            Phase::Preparing(begin, locks, _) => {
                self.undecided.remove(&begin.request.id);
                self.held.release(locks);
            }
            Phase::Settling { .. } => {}
        }
        Some(phase)
    }
}

/// All the locks that a transaction needs if it starts now. They keep that answer true until it is
/// decided. Makes sure that its id for a new directory is unused.
fn locks_for(state: &dyn State, begin: &mut Begin) -> Result<Vec<Lock>, Fault> {
    let Mutate { op, user, .. } = &begin.request;
    let mut locks = locks::needed_by(op);
    let dir_at = |place: &Place| dirs::child(state, place.dir.id, &place.name);
    match op {
        Op::MakeDir { .. } => {
            begin.new_dir = dirs::unused_id(state, begin.new_dir)?;
            locks.push(Lock::Directory(begin.new_dir));
        }
        Op::RemoveDir { at } => locks.extend(dir_at(at)?.map(Lock::Directory)),
        Op::Move { from, to, .. } => {
            // A move that is bound to be denied must not stop everyone's paths on its way there.
            let may_move =
                dirs::access(state, from.dir.id)?.is_some_and(|it| it.allows(user, Access::WRITE));
            if let Some(moved) = dir_at(from)?.filter(|_| may_move) {
                locks.push(Lock::PathsThrough(moved));
                locks.extend(dir_at(to)?.map(Lock::Directory));
            }
        }
        Op::ChangeDir { dir, change } => {
            if let Some(old) = dirs::access(state, dir.id)?
                && changed_access(old, user, change, true).is_ok_and(|new| alters_search(old, new))
            {
                locks.push(Lock::PathsThrough(dir.id));
            }
        }
        _ => {}
    }
    Ok(locks)
}

fn verdict(
    state: &dyn State,
    now: Time,
    begin: &Begin,
    vote: &Vote,
) -> Result<Result<Vec<Effect>, No>, Fault> {
    let Mutate { op, user, .. } = &begin.request;
    let mut known = Vec::new();
    for dir in op.dirs() {
        match dirs::access(state, dir.id)? {
            Some(access) if dirs::path_holds(state, dir)? => known.push((dir.id, access)),
            _ => return Ok(Err(dir.gone())),
        }
    }
    let mut makes_cycle = false;
    for place in op.places() {
        let Some(dir) = dirs::child(state, place.dir.id, &place.name)? else { continue };
        known.extend(dirs::access(state, dir)?.map(|access| (dir, access)));
        if let Op::Move { from, to, .. } = op
            && place == from
        {
            makes_cycle = dirs::is_within(state, to.dir.id, dir)?;
        }
    }
    let (new_dir, makes_cycle) = (Some(begin.new_dir), Some(makes_cycle));
    Ok(Case { op, user, now, facts: &vote.facts, dirs: &known, new_dir, makes_cycle }.decide())
}
