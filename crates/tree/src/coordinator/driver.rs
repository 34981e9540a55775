//! What the coordinator's leader does to move transactions on.
//!
//! Nothing here is durable, or needs to be. A new leader starts with an empty driver, finds every open
//! transaction in the state machine, and repeats its current step. An old leader that has not noticed
//! may do the same at the same time.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use tidewater_protocol::txn::{Effect, Lock, Prepare, Settle, Steps, Vote};
use tidewater_protocol::write::{Outcome, RequestId};
use tidewater_protocol::{ShardCount, ShardId, Time, TxnId};

use super::reach::{Reach, shard_of_effect, shard_of_lock};
use super::{Command, Coordinator, Phase, Tally};

/// The most prepares, settles or decisions in one log entry. Each is at most a few kilobytes.
const MAX_BATCH: usize = 256;

/// How many of a layout's spans count as one more step in a batch.
const SPANS_PER_STEP: usize = 256;

/// Turns open transactions into batches for the shards, and their replies into the next commands.
///
/// Each shard has one batch under way at a time. Whatever comes up meanwhile joins the next.
#[derive(Debug, Default)]
pub struct Driver {
    last_change: u64,
    floor: Option<TxnId>,
    awaited: BTreeMap<TxnId, Awaited>,
    outboxes: BTreeMap<ShardId, Outbox>,
    /// The shards that have something to send and nothing under way.
    ready: BTreeSet<ShardId>,
    to_decide: VecDeque<Tally>,
    to_finish: Vec<TxnId>,
    decided: VecDeque<(RequestId, Outcome)>,
}

/// The shards that have yet to reply.
#[derive(Debug)]
enum Awaited {
    /// With the votes so far, in one.
    Votes(Reach, Tally),
    Settles(usize),
}

#[derive(Debug, Default)]
struct Outbox {
    settles: VecDeque<Settle>,
    prepares: VecDeque<Prepare>,
    under_way: bool,
}

impl Driver {
    /// Takes on whatever has changed in `coordinator` since the last call.
    pub fn handle_changes(&mut self, coordinator: &Coordinator) {
        let shards = coordinator.shards;
        self.floor = coordinator.txns.keys().next().copied().or(self.floor);
        for (_, &txn) in coordinator.changes.range(self.last_change + 1..) {
            match &coordinator.txns[&txn].0 {
                Phase::Waiting(_) => {}
                Phase::Preparing(_, locks, reach) => self.prepare(shards, txn, locks, reach),
                Phase::Settling { request, outcome, reach, effects } => {
                    self.decided.push_back((*request, outcome.clone()));
                    self.settle(shards, txn, outcome.time, reach, effects);
                }
            }
        }
        self.last_change = coordinator.last_change;
    }

    /// A batch to send to its shard, again and again until [`Driver::handle_votes`] has the reply.
    pub fn poll_steps(&mut self) -> Option<Steps> {
        let shard = self.ready.pop_first()?;
        let outbox = self.outboxes.get_mut(&shard)?;
        outbox.under_way = true;
        let mut room = MAX_BATCH;
        let mut settles = Vec::new();
        while room > 0
            && let Some(settle) = outbox.settles.pop_front()
        {
            room = room.saturating_sub(weight(&settle));
            settles.push(settle);
        }
        let prepares = outbox.prepares.drain(..room.min(outbox.prepares.len())).collect();
        Some(Steps { shard, floor: self.floor?, settles, prepares })
    }

    /// Takes a shard's reply to `steps`.
    pub fn handle_votes(&mut self, steps: Steps, votes: Vec<Vote>) {
        steps.settles.iter().for_each(|settle| self.count_settle(settle.txn));
        let mut votes = votes.into_iter().peekable();
        for prepare in steps.prepares {
            match votes.next_if(|vote| vote.txn == prepare.txn) {
                Some(vote) => self.count_vote(steps.shard, vote),
                None if matches!(self.awaited.get(&prepare.txn), Some(Awaited::Votes(..))) => {
                    self.outbox(steps.shard).prepares.push_back(prepare);
                }
                None => {}
            }
        }
        let outbox = self.outboxes.entry(steps.shard).or_default();
        outbox.under_way = false;
        if !(outbox.settles.is_empty() && outbox.prepares.is_empty()) {
            self.ready.insert(steps.shard);
        }
    }

    /// A command to log, again and again until it is applied.
    pub fn poll_command(&mut self) -> Option<Command> {
        let decide: Vec<_> = self.to_decide.drain(..MAX_BATCH.min(self.to_decide.len())).collect();
        let finish = std::mem::take(&mut self.to_finish);
        (!(decide.is_empty() && finish.is_empty())).then_some(Command::Advance { decide, finish })
    }

    /// A request that has been decided, and can be answered.
    pub fn poll_decided(&mut self) -> Option<(RequestId, Outcome)> {
        self.decided.pop_front()
    }

    fn prepare(&mut self, shards: ShardCount, txn: TxnId, locks: &[Lock], reach: &Reach) {
        let vote = Vote { txn, time: Time::ZERO, facts: Vec::new() };
        self.awaited
            .insert(txn, Awaited::Votes(reach.clone(), Tally { shards: reach.len(), vote }));
        for &shard in reach {
            let locks = part(locks, shard, |lock| shard_of_lock(shards, lock));
            self.outbox(shard).prepares.push_back(Prepare { txn, locks });
        }
    }

    fn settle(
        &mut self,
        shards: ShardCount,
        txn: TxnId,
        time: Time,
        reach: &Reach,
        effects: &[Effect],
    ) {
        let prepared =
            |effect| shard_of_effect(shards, effect).is_none_or(|it| reach.contains(&it));
        assert!(effects.iter().all(prepared), "only a shard that holds an intent is changed");
        self.awaited.insert(txn, Awaited::Settles(reach.len()));
        for &shard in reach {
            let effects = part(effects, shard, |effect| shard_of_effect(shards, effect));
            self.outbox(shard).settles.push_back(Settle { txn, time, effects });
        }
    }

    fn count_vote(&mut self, shard: ShardId, vote: Vote) {
        // An earlier leader's decision may have been applied since the prepare went out.
        let Some(Awaited::Votes(missing, all)) = self.awaited.get_mut(&vote.txn) else { return };
        if missing.remove(&shard) {
            all.vote.time = all.vote.time.max(vote.time);
            all.vote.facts.extend(vote.facts);
        }
        if missing.is_empty()
            && let Some(Awaited::Votes(_, all)) = self.awaited.remove(&vote.txn)
        {
            self.to_decide.push_back(all);
        }
    }

    fn count_settle(&mut self, txn: TxnId) {
        let Some(Awaited::Settles(missing)) = self.awaited.get_mut(&txn) else { return };
        *missing -= 1;
        if *missing == 0 {
            self.awaited.remove(&txn);
            self.to_finish.push(txn);
        }
    }

    /// The outbox of `shard`, to add something to.
    fn outbox(&mut self, shard: ShardId) -> &mut Outbox {
        let outbox = self.outboxes.entry(shard).or_default();
        if !outbox.under_way {
            self.ready.insert(shard);
        }
        outbox
    }
}

/// Those of `items` that are for `shard`, or for all shards.
fn part<T: Clone>(items: &[T], shard: ShardId, shard_of: impl Fn(&T) -> Option<ShardId>) -> Vec<T> {
    items.iter().filter(|item| shard_of(item).is_none_or(|only| only == shard)).cloned().collect()
}

fn weight(settle: &Settle) -> usize {
    let spans =
        |effect: &Effect| if let Effect::Record(_, it) = effect { it.spans.len() } else { 0 };
    1 + settle.effects.iter().map(spans).sum::<usize>() / SPANS_PER_STEP
}
