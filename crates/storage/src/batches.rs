//! Group commit for packed blocks. Those that arrive while a disk syncs share its next append and syncs.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidewater_blocks::{Block, Disk};
use tidewater_net::{Env, JobTimes, Room};
use tidewater_protocol::block::{BlockServiceError, MAX_BATCH_BLOCKS, MAX_BATCH_BYTES};
use tidewater_protocol::volume::Epoch;
use tokio::sync::{OwnedSemaphorePermit, oneshot};
use tokio::time::{Instant, timeout};

use crate::Urgency;
use crate::node::DISK_TIMEOUT;

/// The most calls that users queue, and the most that nodes do. Others wait outside, in turn.
const MAX_QUEUED_CALLS: usize = 64;

/// Once a user's write has taken five times the bound of a whole publish, its disk is *slow* for a while, and the registry offers
/// writers other volumes. A client that writes every few seconds could not find that out for itself. Guesses.
const SLOW_WRITE: Duration = Duration::from_millis(500);
const SLOW_FOR: Duration = Duration::from_secs(5);

/// What one call writes to one disk.
struct Write {
    blocks: Vec<(Block, Epoch)>,
    caller: oneshot::Sender<Vec<Result<(), BlockServiceError>>>,
    _turn: OwnedSemaphorePermit,
}

/// The blocks on their way to one disk.
pub(crate) struct Batches {
    env: Env,
    disk: Arc<Disk>,
    /// Of users, and of nodes.
    turns: [Room; 2],
    queues: Arc<Mutex<Queues>>,
    times: JobTimes,
    slow_until: Mutex<Option<Instant>>,
}

#[derive(Default)]
struct Queues {
    /// Of users, and of nodes. A batch takes from both, so a user never queues behind a backlog.
    waiting: [VecDeque<Write>; 2],
    /// Whether a thread is at work, which will come back for what is waiting.
    has_writer: bool,
}

impl Batches {
    pub fn new(env: &Env, disk: Arc<Disk>) -> Batches {
        let turns = [(); 2].map(|()| env.room("a disk's queue of writes", MAX_QUEUED_CALLS));
        Batches {
            env: env.clone(),
            disk,
            turns,
            queues: Arc::default(),
            times: JobTimes::default(),
            slow_until: Mutex::default(),
        }
    }

    pub fn is_slow(&self) -> bool {
        *self.slow_until.lock() > Some(Instant::now())
    }

    /// Stores `blocks` in one batch, and says how it went with each.
    pub async fn write(
        &self,
        urgency: Urgency,
        blocks: Vec<(Block, Epoch)>,
    ) -> Vec<Result<(), BlockServiceError>> {
        let (queue, count) = (usize::from(urgency != Urgency::Write), blocks.len());
        let written = async {
            let _turn = self.turns[queue].take(1).await;
            let (caller, outcomes) = oneshot::channel();
            if self.queues.lock().push(queue, Write { blocks, caller, _turn }) {
                let (disk, queues) = (self.disk.clone(), self.queues.clone());
                drop(
                    self.env.blocking_timed(&self.times, move || write_until_idle(&disk, &queues)),
                );
            }
            outcomes.await.ok()
        };
        let began = Instant::now();
        let outcomes = timeout(DISK_TIMEOUT, written).await.ok().flatten();
        if urgency == Urgency::Write && began.elapsed() >= SLOW_WRITE {
            *self.slow_until.lock() = Some(Instant::now() + SLOW_FOR);
        }
        outcomes.unwrap_or_else(|| vec![Err(BlockServiceError::Broken); count])
    }
}

impl Queues {
    /// Returns whether the caller must start a writer.
    fn push(&mut self, queue: usize, write: Write) -> bool {
        self.waiting[queue].push_back(write);
        !std::mem::replace(&mut self.has_writer, true)
    }

    /// The writer must stop if there is none.
    fn next_batch(&mut self) -> Option<Vec<Write>> {
        let [of_users, of_nodes] = &mut self.waiting;
        let (mut batch, mut blocks, mut bytes) = (Vec::from_iter(of_users.drain(..)), 0, 0);
        while blocks < MAX_BATCH_BLOCKS
            && bytes < MAX_BATCH_BYTES
            && let Some(write) = of_nodes.pop_front()
        {
            blocks += write.blocks.len();
            bytes += write.blocks.iter().map(|(block, _)| block.data().len()).sum::<usize>();
            batch.push(write);
        }
        self.has_writer = !batch.is_empty();
        self.has_writer.then_some(batch)
    }
}

fn write_until_idle(disk: &Disk, queues: &Mutex<Queues>) {
    for batch in std::iter::from_fn(|| queues.lock().next_batch()) {
        let blocks = batch.iter().flat_map(|write| &write.blocks);
        let writes: Vec<_> = blocks.map(|(block, epoch)| (block, *epoch)).collect();
        let mut outcomes = disk.write_all(&writes).into_iter();
        for Write { blocks, caller, .. } in batch {
            _ = caller.send(outcomes.by_ref().take(blocks.len()).collect());
        }
    }
}
