//! What the coordinator's leader does to move transactions on.
//!
//! Nothing here is durable, or needs to be. The next driver settles what was decided, has the
//! shards drop the rest, and leaves it to the clients to ask again. An old leader that has not
//! noticed may go on at the same time, but nothing that it prepares is decided.

use std::collections::VecDeque;
use std::time::Duration;

use tidewater_kv::{KvError, State};
use tidewater_protocol::planted::{self, Bug};
use tidewater_protocol::txn::{Fact, Lock, Prepare, Settle, Steps, Sweep, Vote};
use tidewater_protocol::write::RequestId;
use tidewater_protocol::{
    CoordinatorEpoch, HashMap, RpcError, ShardCount, ShardId, Time, TxnId, codec,
};

use super::forecast::PrepareLatency;
use super::outbox::{Outboxes, weight_of};
use super::queue::{Claim, Queue};
use super::reach::{self, Participants, shard_of_effect, shard_of_lock};
use super::{Command, Coordinator, DecideResult, Decision, Prepared, Reply, Txn};

/// Beyond this many transactions that are not settled, new ones are told to try again later.
/// A long request counts as many, so that they take at most 64 MiB.
const MAX_OPEN: usize = 16_384;

/// A log entry takes no more decisions once it is this large.
const FULL_COMMAND_BYTES: usize = 256 << 10;

/// Turns requests into batches for the shards, their votes into commands, and decisions into
/// answers.
///
/// A transaction goes from `queue` to `voting`, `to_decide`, the log, `settling` and `to_finish`.
#[derive(Debug)]
pub struct Driver {
    shards: ShardCount,
    next_id: TxnId,
    /// The requests that are in the queue, or have started and are not decided, each with its user and weight.
    requests: HashMap<RequestId, (u32, usize)>,
    /// What they weigh, in all and for each user.
    weight: usize,
    weight_by_uid: HashMap<u32, usize>,
    max_open: usize,
    queue: Queue,
    /// Those that hold their locks: from their first prepare until their decision.
    started: HashMap<TxnId, Started>,
    /// Those of them that lack a vote.
    voting: HashMap<TxnId, Voting>,
    /// Those with all their votes, in the order of the times that they must commit after.
    to_decide: VecDeque<(Time, Prepared)>,
    /// Those that are decided, each with the number of shards that have yet to settle.
    settling: HashMap<TxnId, usize>,
    /// The parts of decisions that wait for an intent, by the id of that intent. See [`Driver::settle`].
    unprepared: HashMap<TxnId, (ShardId, Settle)>,
    /// The decision that each such intent is for.
    late_intents: HashMap<TxnId, TxnId>,
    /// Those that are settled everywhere, so that their decisions can be forgotten.
    to_finish: Vec<TxnId>,
    /// The shards whose checksums differ from the coordinator's, and by how much.
    differences: Vec<(ShardId, u64)>,
    outboxes: Outboxes,
    answers: VecDeque<(RequestId, Reply)>,
    /// As [`Driver::handle_clock`] last had them.
    clock: Time,
    postdates: bool,
    forecast: PrepareLatency,
}

/// A transaction that is being prepared.
#[derive(Debug)]
struct Voting {
    prepared: Prepared,
    /// How many shards have yet to vote.
    missing: usize,
    began: Time,
    /// What its prepares promised. Zero unless they are postdated.
    commits_after: Time,
}

#[derive(Debug)]
struct Started {
    request: RequestId,
    locks: Vec<Lock>,
}

impl Driver {
    pub(super) fn new(
        shards: ShardCount,
        leadership: CoordinatorEpoch,
        unsettled: Vec<(TxnId, Decision)>,
        sweeps: Vec<Sweep>,
    ) -> Driver {
        let mut driver = Driver {
            shards,
            next_id: TxnId { leadership, number: 0 },
            requests: HashMap::default(),
            weight: 0,
            weight_by_uid: HashMap::default(),
            max_open: MAX_OPEN,
            queue: Queue::new(shards),
            started: HashMap::default(),
            voting: HashMap::default(),
            to_decide: VecDeque::new(),
            settling: HashMap::default(),
            unprepared: HashMap::default(),
            late_intents: HashMap::default(),
            to_finish: Vec::new(),
            differences: Vec::new(),
            outboxes: Outboxes::new(shards, leadership, sweeps),
            answers: VecDeque::new(),
            clock: Time::ZERO,
            postdates: false,
            forecast: PrepareLatency::default(),
        };
        if !planted::is(Bug::ForgetDecisions) {
            unsettled.into_iter().for_each(|(id, decision)| driver.settle(id, decision));
        }
        driver
    }

    /// Sets how many transactions may be open before new ones are told to try again later.
    pub fn keep_open_at_most(&mut self, limit: usize) {
        self.max_open = limit;
    }

    /// Tells it the time, and whether to postdate. That pays only while someone waits for a tide
    /// mark.
    pub fn handle_clock(&mut self, clock: Time, postdates: bool) {
        (self.clock, self.postdates) = (clock, postdates);
    }

    /// Takes on a request, unless it has been seen before. `now` is the coordinator's log time.
    pub fn handle_request(
        &mut self,
        coordinator: &Coordinator,
        state: &dyn State,
        now: Time,
        txn: Txn,
    ) -> Result<(), KvError> {
        let request = txn.request.id;
        if self.requests.contains_key(&request) {
            // A client cancels a request by sending it again with no time left.
            if txn.request.not_after == Time::ZERO {
                self.queue.cancel(request);
            }
            return Ok(());
        }
        let recalled = coordinator.outcomes.recall(state, &request, now)?;
        let (uid, weight) = (txn.request.user.uid, weight_of(&txn.request));
        // One user's requests leave room for those of others.
        let is_full = self.weight + self.settling.len() >= self.max_open
            || self.weight_by_uid.get(&uid).is_some_and(|&own| own >= self.max_open / 4 * 3);
        match recalled.or(is_full.then_some(Err(RpcError::Busy))) {
            Some(reply) => self.answers.push_back((request, reply)),
            None => {
                self.requests.insert(request, (uid, weight));
                self.weight += weight;
                *self.weight_by_uid.entry(uid).or_default() += weight;
                if let Some(claim) = self.queue.line_up(state, self.clock, txn)? {
                    self.start(state, claim)?;
                }
            }
        }
        Ok(())
    }

    /// The shards that [`Driver::take_steps`] has something for.
    pub fn ready(&self) -> Vec<ShardId> {
        self.outboxes.ready().iter().copied().collect()
    }

    /// A batch to send to `shard`, again and again until [`Driver::handle_votes`] has the reply.
    /// Several may be under way. `room` is lowered by about the number of its steps.
    pub fn take_steps(&mut self, shard: ShardId, room: &mut usize) -> Steps {
        self.outboxes.take(shard, room)
    }

    /// Takes a shard's reply to `steps`.
    pub fn handle_votes(&mut self, steps: Steps, votes: Vec<Vote>) {
        for settle in &steps.settles {
            self.outboxes.confirm(steps.shard, settle);
            self.count_settle(settle.txn);
        }
        let mut votes = votes.into_iter().peekable();
        if let Some(vote) = votes.next_if(|vote| matches!(vote.facts[..], [Fact::Tally(_)]))
            && let [Fact::Tally(excess)] = vote.facts[..]
        {
            self.differences.push((steps.shard, excess));
        }
        for prepare in steps.prepares {
            match votes.next_if(|vote| vote.txn == prepare.txn) {
                Some(vote) => self.count_vote(vote),
                // Its batch was overtaken, or it overtook the settle that frees its locks.
                None => self.outboxes.prepare(steps.shard, prepare),
            }
        }
    }

    /// How long until a command would decide something. If `None`, it would only tidy up, which can
    /// wait.
    pub fn next_decision_in(&self) -> Option<Duration> {
        let next = self.to_decide.front().map(|(commits_after, _)| commits_after.since(self.clock));
        if self.differences.is_empty() { next } else { Some(Duration::ZERO) }
    }

    /// Whether every request that it took on is answered, settled and finished.
    pub fn is_idle(&self) -> bool {
        self.requests.is_empty()
            && self.settling.is_empty()
            && self.to_finish.is_empty()
            && self.differences.is_empty()
            && self.outboxes.ready().is_empty()
    }

    /// A command to log once. Its output goes to [`Driver::handle_verdicts`].
    pub fn poll_command(&mut self) -> Option<Command> {
        if !self.differences.is_empty() {
            let differences = std::mem::take(&mut self.differences);
            return Some(Command::Doubt { leadership: self.next_id.leadership, differences });
        }
        let (mut decide, mut bytes) = (Vec::new(), 0);
        while bytes < FULL_COMMAND_BYTES
            && let Some((_, prepared)) =
                self.to_decide.pop_front_if(|(commits_after, _)| *commits_after <= self.clock)
        {
            bytes += codec::size(&prepared);
            decide.push(prepared);
        }
        let (leadership, finish) = (self.next_id.leadership, std::mem::take(&mut self.to_finish));
        let has_work = decide.len() + finish.len() > 0;
        has_work.then(|| Command::Decide {
            leadership,
            decide: codec::Since::in_base(decide),
            finish,
        })
    }

    /// Takes what came of a command, which may let the queue move up.
    pub fn handle_verdicts(&mut self, verdicts: Vec<(TxnId, DecideResult)>) {
        for (id, verdict) in verdicts {
            let started = self.started.remove(&id).expect("it is decided once");
            match verdict {
                DecideResult::Decided(reply, decision) => {
                    self.forget(started.request);
                    self.answers.push_back((started.request, reply));
                    self.queue.release(&started.locks);
                    self.settle(id, decision);
                }
                DecideResult::BeginsAgain(txn, questions, decision) => {
                    self.queue.release(&started.locks);
                    self.settle(id, decision);
                    self.queue.line_up_again(self.clock, *txn, questions);
                }
                // It keeps its id and its intents. With all shards it cannot fall short a second
                // time.
                DecideResult::NeedsMoreShards(txn) => {
                    let claim = Claim { txn: *txn, locks: started.locks };
                    self.prepare(id, claim, self.shards.all().collect());
                }
            }
        }
    }

    /// Whether [`Driver::move_up`] has anything to look at.
    pub fn can_move_up(&self) -> bool {
        self.queue.can_move_up(self.clock)
    }

    /// Starts those whose locks the verdicts so far have freed, and ends those that are out of time. `state` must have the verdicts applied.
    pub fn move_up(&mut self, state: &dyn State) -> Result<(), KvError> {
        self.queue
            .move_up(state, self.clock)?
            .into_iter()
            .try_for_each(|claim| self.start(state, claim))
    }

    /// A request that can be answered.
    pub fn poll_answer(&mut self) -> Option<(RequestId, Reply)> {
        self.answers.pop_front()
    }

    fn forget(&mut self, request: RequestId) {
        let (uid, weight) = self.requests.remove(&request).expect("it is decided once");
        self.weight -= weight;
        match self.weight_by_uid.get_mut(&uid) {
            Some(own) if *own > weight => *own -= weight,
            _ => _ = self.weight_by_uid.remove(&uid),
        }
    }

    fn start(&mut self, state: &dyn State, claim: Claim) -> Result<(), KvError> {
        let reach = reach::of(state, self.shards, &claim.locks)?;
        self.next_id.number += 1;
        self.prepare(self.next_id, claim, reach);
        Ok(())
    }

    fn prepare(&mut self, id: TxnId, Claim { txn, locks }: Claim, reach: Participants) {
        let forecast = self.postdates.then(|| self.forecast.end_of_voting(self.clock));
        let commits_after = forecast.flatten().unwrap_or_default();
        for &shard in &reach {
            let locks = part(&locks, shard, |lock| shard_of_lock(self.shards, lock));
            self.outboxes.prepare(shard, Prepare { txn: id, commits_after, locks });
        }
        let is_on_dir = |lock: &&Lock| matches!(lock, Lock::Directory(_) | Lock::PathsThrough(_));
        let on_dirs = locks.iter().filter(is_on_dir).cloned().collect();
        self.started.insert(id, Started { request: txn.request.id, locks });
        let (missing, vote) = (reach.len(), Vote { txn: id, time: Time::ZERO, facts: Vec::new() });
        let prepared = Prepared { txn, reach, vote, on_dirs };
        match missing {
            // A check of paths alone locks nothing, and nor does a request that is too late.
            0 => self.to_decide.push_front((Time::ZERO, prepared)),
            _ => {
                let voting = Voting { prepared, missing, began: self.clock, commits_after };
                self.voting.insert(id, voting);
            }
        }
    }

    fn count_vote(&mut self, vote: Vote) {
        if let Some((shard, settle)) = self.unprepared.remove(&vote.txn) {
            let time = settle.time.max(vote.time.next());
            return self.outboxes.settle(shard, Settle { time, ..settle });
        }
        let Voting { prepared: all, missing, .. } =
            self.voting.get_mut(&vote.txn).expect("each prepare has one vote");
        all.vote.time = all.vote.time.max(vote.time);
        all.vote.facts.extend(vote.facts);
        *missing -= 1;
        if *missing == 0
            && let Some(Voting { prepared, began, commits_after, .. }) =
                self.voting.remove(&vote.txn)
        {
            self.forecast.note(began, self.clock);
            let place = self.to_decide.partition_point(|(other, _)| *other <= commits_after);
            self.to_decide.insert(place, (commits_after, prepared));
        }
    }

    /// Gives each shard its part of a decision. Release 0.2.0 stores some for a shard that holds no intent, when it sets a quota.
    /// Their clients are told yes, so such a shard is first given an intent.
    fn settle(&mut self, id: TxnId, Decision { time, offset, reach, effects }: Decision) {
        let shards = self.shards;
        let shard_of = |effect: &_| shard_of_effect(shards, effect);
        let all = &reach | &effects.iter().filter_map(shard_of).collect();
        match all.len() {
            0 => self.to_finish.push(id),
            shards => _ = self.settling.insert(id, shards),
        }
        for shard in all {
            let settle = Settle { txn: id, time, offset, effects: part(&effects, shard, shard_of) };
            match reach.contains(&shard) {
                true => self.outboxes.settle(shard, settle),
                false => self.prepare_late(shard, settle),
            }
        }
    }

    /// The intent has an id of this leadership, since a sweep would drop one of an earlier.
    fn prepare_late(&mut self, shard: ShardId, settle: Settle) {
        self.next_id.number += 1;
        let txn = self.next_id;
        self.late_intents.insert(txn, settle.txn);
        self.unprepared.insert(txn, (shard, Settle { txn, ..settle }));
        self.outboxes.prepare(shard, Prepare { txn, commits_after: Time::ZERO, locks: Vec::new() });
    }

    fn count_settle(&mut self, id: TxnId) {
        let id = self.late_intents.remove(&id).unwrap_or(id);
        let missing = self.settling.get_mut(&id).expect("each settle is confirmed once");
        *missing -= 1;
        if *missing == 0 {
            self.settling.remove(&id);
            self.to_finish.push(id);
        }
    }
}

/// Those of `items` that are for `shard`, or for all shards.
fn part<T: Clone>(items: &[T], shard: ShardId, shard_of: impl Fn(&T) -> Option<ShardId>) -> Vec<T> {
    items.iter().filter(|item| shard_of(item).is_none_or(|only| only == shard)).cloned().collect()
}
