//! The coordinator: two-phase commit for everything that touches more than one shard.
//!
//! Its log holds only decisions. Until then a transaction lives in the memory of the leader's [`Driver`],
//! which queues it behind others that want its locks, and gathers the shards' votes. Applying the entry
//! with those votes is the decision, and the operation's linearization point. From then on the
//! transaction is in the state, until every shard has been told.
//!
//! The decision sees one instant. The shards' facts are held still by their intents, and everything
//! about directories (their paths, permissions and parents) is here, and changes only by decisions. So
//! two moves that would make a cycle together need no lock between them: the second is told no.
//!
//! Each driver begins a *reign* with an entry of its own. No transaction of an earlier reign is decided
//! after that, so the shards can drop every intent of theirs that is not decided by then.

mod dirs;
mod driver;
mod forecast;
mod outbox;
mod queue;
mod reach;

use serde::{Deserialize, Serialize};
use tidewater_protocol::txn::{Effect, Fact, Vote};
use tidewater_protocol::write::{Mutate, Op, Outcome, RequestId};
use tidewater_protocol::{DirId, Entry, Failure, No, Reign, ShardCount, Time, Timed, TxnId};
use tidewater_store::{Fault, State};

use crate::outcomes::Outcomes;
use crate::rules::Case;
use crate::table::{Cell, Table};
pub use dirs::{first_children, inspect, resolve, trace};
pub use driver::Driver;
use reach::Reach;

const REIGN: Cell<Reign> = Table::new(b'r');
const UNSETTLED: Table<TxnId, Decision> = Table::new(b't');

/// An entry in the coordinator's log.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Command {
    /// Begins a reign.
    TakeOver,
    /// Moves transactions on. A driver that does not know whether this was logged must give up.
    Advance {
        /// The reign of the driver.
        reign: Reign,
        /// Those that all of their shards have voted on.
        decide: Vec<Prepared>,
        /// Those that are settled on all of their shards.
        finish: Vec<TxnId>,
    },
    /// Drops a batch of expired outcomes.
    Prune,
}

/// What applying a [`Command`] gives back to whoever proposed it.
#[derive(Debug)]
pub enum Output {
    /// The driver of the new reign.
    TookOver(Box<Driver>),
    /// What became of each transaction, for the driver.
    Advanced(Vec<(TxnId, Verdict)>),
    /// Another reign has begun, and nothing was done.
    Deposed,
    /// There is nothing to say.
    Done,
}

/// A request, and what else it takes to run it the same way on every replica.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Txn {
    /// The request.
    pub request: Mutate,
    /// A random id, in case it makes a directory.
    pub new_dir: DirId,
}

/// A transaction that is ready for its decision.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Prepared {
    txn: Txn,
    reach: Reach,
    /// The votes of those shards, in one.
    vote: Vote,
}

/// What came of a [`Prepared`] transaction.
#[derive(Debug)]
pub enum Verdict {
    /// The answer for the client, and what the shards must be told.
    Decided(Reply, Decision),
    /// It moves a directory, and more shards hold something below that than when it was prepared.
    NeedsMoreShards(Box<Txn>),
}

/// What the shards of a transaction must be told.
#[derive(Debug, Serialize, Deserialize)]
pub struct Decision {
    time: Time,
    reach: Reach,
    effects: Vec<Effect>,
}

/// The answer to a request.
pub type Reply = Result<Outcome, Failure>;

/// The part of the coordinator that is also kept in memory. All of it can be loaded from its keys.
#[derive(Debug)]
pub struct Coordinator {
    shards: ShardCount,
    reign: Reign,
    unsettled: usize,
    outcomes: Outcomes,
}

impl Coordinator {
    /// Loads the coordinator of a cluster of that many shards.
    pub fn load(shards: ShardCount, state: &dyn State) -> Result<Coordinator, Fault> {
        Ok(Coordinator {
            shards,
            reign: REIGN.get(state, &())?.unwrap_or(Reign(0)),
            unsettled: UNSETTLED.all(state).try_fold(0, |count, row| row.map(|_| count + 1))?,
            outcomes: Outcomes::load(state)?,
        })
    }

    /// Applies entry `index` of the log at log time `now`, which a decision raises.
    pub fn apply(
        &mut self,
        state: &mut dyn State,
        index: u64,
        now: &mut Time,
        command: Command,
    ) -> Result<Output, Fault> {
        Ok(match command {
            Command::TakeOver => {
                self.reign = Reign(index);
                REIGN.put(state, &(), &self.reign);
                let unsettled = UNSETTLED.all(state).collect::<Result<_, _>>()?;
                Output::TookOver(Box::new(Driver::new(self.shards, self.reign, unsettled)))
            }
            Command::Advance { reign, .. } if reign != self.reign => Output::Deposed,
            Command::Advance { decide, finish, .. } => {
                finish.iter().for_each(|id| UNSETTLED.delete(state, id));
                self.unsettled = self.unsettled.saturating_sub(finish.len());
                let decide_one = |it: Prepared| Ok((it.vote.txn, self.decide(state, now, it)?));
                Output::Advanced(decide.into_iter().map(decide_one).collect::<Result<_, _>>()?)
            }
            Command::Prune => {
                self.outcomes.prune(state, *now)?;
                Output::Done
            }
        })
    }

    /// How many transactions are decided, and not yet known here to be settled.
    pub fn unsettled(&self) -> usize {
        self.unsettled
    }

    /// Whether [`Command::Prune`] would find anything to drop at log time `now`.
    pub fn needs_pruning(&self, state: &dyn State, now: Time) -> Result<bool, Fault> {
        self.outcomes.any_expired(state, now)
    }

    fn recall(&self, state: &dyn State, id: &RequestId, now: Time) -> Result<Option<Reply>, Fault> {
        self.outcomes.recall(state, id, now)
    }

    fn decide(
        &mut self,
        state: &mut dyn State,
        now: &mut Time,
        Prepared { txn, reach, vote }: Prepared,
    ) -> Result<Verdict, Fault> {
        // After every vote, so that no shard has called that time safe. And after every earlier
        // decision, so that the order of commit times is the order in which these checks were made.
        *now = vote.time.max(*now).next();
        let (time, request) = (*now, txn.request.id);
        let (reply, effects) = match self.recall(state, &request, time)? {
            // It has passed the horizon while it was being prepared.
            Some(reply) => (reply, Vec::new()),
            None => {
                let made = matches!(txn.request.op, Op::MakeDir { .. }).then_some(txn.new_dir);
                let (value, effects) = match judge(state, time, &txn, &vote)? {
                    Ok(effects) => (Ok(made), effects),
                    Err(no) => (Err(no), Vec::new()),
                };
                if !reach::covers(state, self.shards, &reach, &effects)? {
                    return Ok(Verdict::NeedsMoreShards(Box::new(txn)));
                }
                dirs::carry_out(state, time, &effects)?;
                let outcome = Timed { time, value };
                self.outcomes.remember(state, &request, &outcome, time)?;
                (Ok(outcome), effects)
            }
        };
        let decision = Decision { time, reach, effects };
        UNSETTLED.insert(state, &vote.txn, &decision);
        self.unsettled += 1;
        Ok(Verdict::Decided(reply, decision))
    }
}

fn judge(
    state: &dyn State,
    now: Time,
    txn: &Txn,
    vote: &Vote,
) -> Result<Result<Vec<Effect>, No>, Fault> {
    let Mutate { op, user, .. } = &txn.request;
    let mut known = Vec::new();
    for dir in op.dirs() {
        match dirs::access(state, dir.id)? {
            Some(access) if dirs::path_holds(state, dir)? => known.push((dir.id, access)),
            _ => return Ok(Err(dir.gone())),
        }
    }
    let mut makes_cycle = false;
    for fact in &vote.facts {
        let Fact::Entry(parent, name, Entry::Directory(dir)) = fact else { continue };
        known.extend(dirs::access(state, *dir)?.map(|access| (*dir, access)));
        if let Op::Move { from, to, .. } = op
            && (from.dir.id, &from.name) == (*parent, name)
        {
            makes_cycle = dirs::is_within(state, to.dir.id, *dir)?;
        }
    }
    let (new_dir, makes_cycle) = (Some(txn.new_dir), Some(makes_cycle));
    Ok(Case { op, user, now, facts: &vote.facts, dirs: &known, new_dir, makes_cycle }.decide())
}
