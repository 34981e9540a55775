//! Writing short blocks together. Those that arrive while a disk syncs share its next syncs.

use std::sync::Arc;

use futures::{Stream, StreamExt, stream};
use tidewater_blocks::{Block, Disk};
use tidewater_net::{Env, Task};
use tidewater_protocol::block::BlockServiceError;
use tidewater_protocol::volume::Epoch;
use tokio::sync::{mpsc, oneshot};

use crate::Urgency;

/// The most blocks in a batch, and the most that users or nodes queue. Others wait outside, in turn.
const BATCH_BLOCKS: usize = 64;

type Write = (Block, Epoch, oneshot::Sender<Result<(), BlockServiceError>>);

/// The short blocks on their way to one disk.
pub(crate) struct Batches {
    /// Each gets half of a batch if it wants that much, so a user never queues behind a backlog.
    of_users: mpsc::Sender<Write>,
    of_nodes: mpsc::Sender<Write>,
    _writing: Task,
}

impl Batches {
    pub fn start(env: &Env, disk: Arc<Disk>) -> Batches {
        let ((of_users, users), (of_nodes, nodes)) = (queue(), queue());
        let batches = stream::select(users, nodes).ready_chunks(BATCH_BLOCKS);
        let writing = env.spawn_owned(write_in_turn(env.clone(), disk, batches));
        Batches { of_users, of_nodes, _writing: writing }
    }

    pub async fn write(
        &self,
        urgency: Urgency,
        block: Block,
        epoch: Epoch,
    ) -> Result<(), BlockServiceError> {
        let queue = if urgency == Urgency::Write { &self.of_users } else { &self.of_nodes };
        let (writer, outcome) = oneshot::channel();
        queue.send((block, epoch, writer)).await.map_err(|_| BlockServiceError::Broken)?;
        outcome.await.unwrap_or(Err(BlockServiceError::Broken))
    }
}

fn queue() -> (mpsc::Sender<Write>, impl Stream<Item = Write> + Unpin) {
    let (sender, mut queue) = mpsc::channel(BATCH_BLOCKS);
    (sender, stream::poll_fn(move |context| queue.poll_recv(context)))
}

async fn write_in_turn(
    env: Env,
    disk: Arc<Disk>,
    mut batches: impl Stream<Item = Vec<Write>> + Unpin,
) {
    while let Some(batch) = batches.next().await {
        let disk = disk.clone();
        let work = move || {
            let writes = batch.iter().map(|(block, epoch, _)| (block, *epoch));
            (disk.write_all(&writes.collect::<Vec<_>>()), batch)
        };
        let (outcomes, batch) = env.blocking(work).await;
        for (outcome, (.., writer)) in outcomes.into_iter().zip(batch) {
            _ = writer.send(outcome);
        }
    }
}
