//! The coordinator: two-phase commit for everything that touches more than one shard.
//!
//! Its log holds only decisions. Until then a transaction lives in the memory of the leader's
//! [`Driver`], which queues it behind others that want its locks, and gathers the shards' votes.
//! Applying the entry with those votes is the decision, and the operation's linearization point.
//! From then on the transaction is in the state, until every shard has been told.
//!
//! The decision sees one instant. The shards' facts are held still by their intents, and everything
//! about directories (their paths, permissions and parents) is here, and changes only by decisions.
//! So two moves that would make a cycle together need no lock between them: the second is told no.
//!
//! Each driver begins a *leadership* with an entry of its own. No transaction of an earlier leadership is
//! decided after that. So once a shard has settled those that were, it can *sweep* away its other
//! old intents.
//!
//! A transaction passes through `queue` (its locks), `reach` (its shards), `outbox` (its prepares),
//! `decision`, and `outbox` again (its settles). `driver` takes it from each to the next, and
//! `forecast` keeps its intents from holding back the tide mark for longer than they must.
//! `ids` names new directories. `adoption` mends the tree of directories after a replica set has been restored from a backup.

mod adoption;
mod coverage;
mod decision;
mod dirs;
mod driver;
mod forecast;
mod frozen;
mod ids;
mod outbox;
mod queue;
mod reach;
mod rehearsal;
mod txn;
mod vacated;

use serde::{Deserialize, Serialize};
use tidewater_kv::{KvError, State};
use tidewater_protocol::codec::Since;
use tidewater_protocol::txn::Sweep;
use tidewater_protocol::write::Outcome;
use tidewater_protocol::{
    CoordinatorEpoch, DateOffset, RpcError, ShardCount, ShardId, Time, TxnId,
};

use crate::outcomes::ReplyCache;
use crate::table::{Cell, Table};
pub use decision::{DecideResult, Decision};
use decision::{TALLIES, UNSETTLED};
pub use dirs::{
    are_unused, carry_out, child, children, first_children, inspect, place, resolve, trace,
};
pub use driver::Driver;
pub(crate) use reach::shard_of_lock;
pub use txn::{Prepared, Txn};

const LEADERSHIP: Cell<CoordinatorEpoch> = Table::new(b'r');

/// An entry in the coordinator's log.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Command {
    /// Begins a leadership, which is later than any that a shard has seen.
    TakeOver {
        /// The leader's term. If the coordinator has lost the end of its log, its indexes fall, but its
        /// terms jump beyond all earlier indexes and terms.
        term: u64,
    },
    /// A [`Command::Decide`] from before format level 2.
    OldDecide(CoordinatorEpoch, Vec<frozen::Prepared>, Vec<TxnId>),
    /// Drops a batch of expired outcomes, and of the rows of directories that were removed long ago.
    Prune,
    /// Makes every path stale that has been resolved so far. The shards hear of it from the next leadership.
    BreakAllPaths,
    /// Puts the tree of directories in doubt, breaks all paths, and ends the leadership.
    Doubt {
        /// The leadership of the driver.
        leadership: CoordinatorEpoch,
        /// The shards whose checksums were more than the coordinator's, and by how much.
        differences: Vec<(ShardId, u64)>,
    },
    /// Decides some transactions, and forgets others. It must not be logged twice, so a driver that
    /// does not know whether it was logged gives up, and a new leadership begins.
    Decide {
        /// The leadership of the driver.
        leadership: CoordinatorEpoch,
        /// Those that all of their shards have voted on.
        decide: Since<2, Vec<Prepared>>,
        /// Those that are settled on all of their shards.
        finish: Vec<TxnId>,
    },
}

/// What applying a [`Command`] gives back to whoever proposed it.
#[derive(Debug)]
pub enum Output {
    /// The driver of the new leadership.
    TookOver(Box<Driver>),
    /// What became of each transaction, for the driver.
    Advanced(Vec<(TxnId, DecideResult)>),
    /// The driver's leadership is over, and nothing was decided.
    Deposed,
    /// There is nothing to say.
    Done,
}

/// The answer to a request.
pub type Reply = Result<Outcome, RpcError>;

/// The part of the coordinator that is also kept in memory. All of it can be loaded from its keys.
#[derive(Debug)]
pub struct Coordinator {
    shards: ShardCount,
    leadership: CoordinatorEpoch,
    unsettled: usize,
    outcomes: ReplyCache,
}

impl Coordinator {
    /// Loads the coordinator of a cluster of that many shards.
    pub fn load(shards: ShardCount, state: &dyn State) -> Result<Coordinator, KvError> {
        Ok(Coordinator {
            shards,
            leadership: LEADERSHIP.get(state, &())?.unwrap_or(CoordinatorEpoch(0)),
            unsettled: UNSETTLED.all(state).try_fold(0, |count, row| row.map(|_| count + 1))?,
            outcomes: ReplyCache::load(state)?,
        })
    }

    /// Applies entry `index` of the log at log time `now`, which a decision raises. `offset` gives
    /// its date.
    pub fn apply(
        &mut self,
        state: &mut dyn State,
        index: u64,
        now: &mut Time,
        offset: DateOffset,
        command: Command,
    ) -> Result<Output, KvError> {
        Ok(match command {
            Command::TakeOver { term } => {
                self.leadership =
                    CoordinatorEpoch(index.max(term).max(self.leadership.0.saturating_add(1)));
                LEADERSHIP.put(state, &(), &self.leadership);
                let unsettled = UNSETTLED.all(state).collect::<Result<_, _>>()?;
                let paths_broke = dirs::all_paths_broke(state)?;
                let sweep = |shard: ShardId| {
                    let tally = TALLIES.get(state, &shard.0.into())?.unwrap_or_default();
                    Ok(Sweep { paths_broke, tally })
                };
                let sweeps = self.shards.all().map(sweep).collect::<Result<_, KvError>>()?;
                Output::TookOver(Box::new(Driver::new(
                    self.shards,
                    self.leadership,
                    unsettled,
                    sweeps,
                )))
            }
            Command::Decide { leadership, .. } | Command::Doubt { leadership, .. }
                if leadership != self.leadership =>
            {
                Output::Deposed
            }
            Command::OldDecide(leadership, decide, finish) => {
                let decide = Since::in_base(decide.into_iter().map(Prepared::from).collect());
                self.apply(
                    state,
                    index,
                    now,
                    offset,
                    Command::Decide { leadership, decide, finish },
                )?
            }
            Command::BreakAllPaths => {
                *now = now.next();
                dirs::break_all_paths(state, *now).map(|()| Output::Done)?
            }
            Command::Doubt { differences, .. } => {
                for (shard, excess) in differences {
                    let sum = TALLIES.get(state, &shard.0.into())?.unwrap_or_default();
                    TALLIES.put(state, &shard.0.into(), &sum.wrapping_add(excess));
                }
                *now = now.next();
                dirs::doubt(state, *now).map(|()| Output::Deposed)?
            }
            Command::Decide { decide, finish, .. } => {
                finish.iter().for_each(|id| UNSETTLED.delete(state, id));
                self.unsettled = self.unsettled.saturating_sub(finish.len());
                let decide_one =
                    |it: Prepared| Ok((it.vote.txn, self.decide(state, now, offset, it)?));
                Output::Advanced(
                    decide.into_inner().into_iter().map(decide_one).collect::<Result<_, _>>()?,
                )
            }
            Command::Prune => {
                self.outcomes.prune(state, *now)?;
                ids::prune(state, *now)?;
                Output::Done
            }
        })
    }

    /// How many transactions are decided, and not yet known here to be settled.
    pub fn unsettled(&self) -> usize {
        self.unsettled
    }

    /// Whether [`Command::Prune`] would find anything to drop at log time `now`.
    pub fn needs_pruning(&self, state: &dyn State, now: Time) -> Result<bool, KvError> {
        Ok(ids::needs_pruning(state, now)? | self.outcomes.any_expired(state, now)?)
    }
}

pin_tables!(LEADERSHIP);

#[cfg(test)]
tidewater_formats::pin!(Wire, Metadata: |samples| _ = samples.of::<Command>());
