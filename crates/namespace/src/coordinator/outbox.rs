//! What a driver has yet to tell each shard.
//!
//! A sweep drops a shard's intents from earlier leaderships without carrying anything out. Had one of
//! them been decided, half of a move would be lost. So a shard's sweep is sent only after that
//! shard has confirmed every settle that this driver *inherited*.
//!
//! Batches may overtake each other, and it is a shard's locks that keep a prepare behind the settle before it. But a new list
//! of links gets its id only at the decision, so its shard holds no lock on it. That lock is kept here instead: a prepare
//! for a list is not sent until the shard has confirmed every settle that writes the list.

use std::collections::hash_map::Entry;
use std::collections::{BTreeSet, VecDeque};

use serde::Serialize;
use tidewater_protocol::link::LinkId;
use tidewater_protocol::txn::{Effect, Lock, Prepare, Settle, Steps, Sweep};
use tidewater_protocol::{CoordinatorEpoch, HashMap, ShardCount, ShardId, TxnId, codec};

/// A batch takes no more prepares and settles once they weigh this much.
const MAX_BATCH: usize = 256;

/// A step weighs one, and one more for each so many bytes. So a batch has at most 1 MiB before its
/// last step, which is no longer than a request and the entries that it moves. That fits a log entry.
const BYTES_PER_STEP: usize = 4096;

#[derive(Debug)]
pub struct Outboxes {
    leadership: CoordinatorEpoch,
    /// How many batches have been made, which numbers the next.
    batches: u64,
    by_shard: Vec<Outbox>,
    /// The shards that have something to send.
    ready: BTreeSet<ShardId>,
}

#[derive(Debug, Default)]
struct Outbox {
    settles: VecDeque<Settle>,
    prepares: VecDeque<Prepare>,
    /// How many settles from earlier leaderships the shard has yet to confirm. The sweep waits for
    /// those.
    inherited: usize,
    /// Until it has been sent.
    sweep: Option<Sweep>,
    /// The lists of links whose latest settle the shard has yet to confirm, each with the prepares that wait for that.
    unsettled_lists: HashMap<LinkId, (TxnId, Vec<Prepare>)>,
}

impl Outboxes {
    /// Any shard may hold intents that an earlier leadership left undecided, so all are due a sweep.
    pub fn new(shards: ShardCount, leadership: CoordinatorEpoch, sweeps: Vec<Sweep>) -> Outboxes {
        let with_sweep = |sweep| Outbox { sweep: Some(sweep), ..Outbox::default() };
        let by_shard = sweeps.into_iter().map(with_sweep).collect();
        Outboxes { leadership, batches: 0, by_shard, ready: shards.all().collect() }
    }

    pub fn prepare(&mut self, shard: ShardId, prepare: Prepare) {
        let lists = &mut self.by_shard[usize::from(shard.0)].unsettled_lists;
        for lock in &prepare.locks {
            if let Lock::Links(id) = lock
                && let Some((_, waiting)) = lists.get_mut(id)
            {
                return waiting.push(prepare);
            }
        }
        self.add_to(shard).prepares.push_back(prepare);
    }

    pub fn settle(&mut self, shard: ShardId, settle: Settle) {
        let is_inherited = settle.txn.leadership < self.leadership;
        let outbox = self.add_to(shard);
        outbox.inherited += usize::from(is_inherited);
        for id in lists_written_by(&settle) {
            outbox.unsettled_lists.entry(id).or_insert((settle.txn, Vec::new())).0 = settle.txn;
        }
        outbox.settles.push_back(settle);
    }

    pub fn ready(&self) -> &BTreeSet<ShardId> {
        &self.ready
    }

    /// The next batch for `shard`, which is taken out of `room`.
    pub fn take(&mut self, shard: ShardId, room: &mut usize) -> Steps {
        let outbox = &mut self.by_shard[usize::from(shard.0)];
        let (mut settles, mut weight) = (Vec::new(), 0);
        while weight < MAX_BATCH
            && let Some(settle) = outbox.settles.pop_front()
        {
            weight += weight_of(&settle);
            settles.push(settle);
        }
        let mut prepares = Vec::new();
        while weight < MAX_BATCH
            && let Some(prepare) = outbox.prepares.pop_front()
        {
            weight += weight_of(&prepare);
            prepares.push(prepare);
        }
        *room = room.saturating_sub(weight);

        let sweep = outbox.sweep.take_if(|_| outbox.inherited == 0);
        if outbox.settles.is_empty() && outbox.prepares.is_empty() {
            self.ready.remove(&shard);
        }
        self.batches += 1;
        Steps { shard, leadership: self.leadership, number: self.batches, settles, sweep, prepares }
    }

    /// Notes that the shard has applied `settle`.
    pub fn confirm(&mut self, shard: ShardId, settle: &Settle) {
        for id in lists_written_by(settle) {
            let lists = &mut self.by_shard[usize::from(shard.0)].unsettled_lists;
            if let Entry::Occupied(list) = lists.entry(id)
                && list.get().0 == settle.txn
            {
                list.remove().1.into_iter().for_each(|prepare| self.prepare(shard, prepare));
            }
        }
        if settle.txn.leadership < self.leadership {
            let outbox = &mut self.by_shard[usize::from(shard.0)];
            outbox.inherited -= 1;
            if outbox.inherited == 0 {
                self.ready.insert(shard);
            }
        }
    }

    fn add_to(&mut self, shard: ShardId) -> &mut Outbox {
        self.ready.insert(shard);
        &mut self.by_shard[usize::from(shard.0)]
    }
}

fn lists_written_by(settle: &Settle) -> impl Iterator<Item = LinkId> {
    settle
        .effects
        .iter()
        .filter_map(|it| if let Effect::Links(id, _) = it { Some(*id) } else { None })
}

pub fn weight_of(step: &impl Serialize) -> usize {
    1 + codec::size(step) / BYTES_PER_STEP
}
