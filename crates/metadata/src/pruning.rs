//! Letting go of what has expired: history, outcomes and fences.
//!
//! Pruning the version that owns a file *purges* that file. Only its home shard can log that, so if
//! the file has moved to another shard, the purge is *relayed*.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::try_join_all;
use tidewater_protocol::upkeep::{Task, Upkeep};
use tidewater_protocol::{Failure, FileId, GroupId, ShardId, Time};
use tidewater_tree::{coordinator, shard};
use tokio::time::sleep;

use crate::machine::TheCoordinator;
use crate::node::Node;

const PRUNE_PERIOD: Duration = Duration::from_secs(2);

/// How many groups prune at once, and how many batches each may drop before the others get a turn.
const PRUNING_GROUPS: usize = 8;
const MAX_BATCHES: usize = 64;

impl Node {
    /// Prunes the groups that this node leads. What fails is found again in the next round.
    pub async fn prune(self: Arc<Self>) {
        loop {
            sleep(PRUNE_PERIOD).await;
            let seats = self.host.seats().borrow().clone();
            let led = seats.into_iter().filter(|(_, seat)| seat.leading).map(|(group, _)| group);
            let prune = |group| {
                let node = &self;
                async move {
                    let pruned = match group {
                        GroupId::Shard(shard) => node.prune_shard(shard).await,
                        GroupId::Coordinator => node.prune_coordinator().await,
                        GroupId::Registry => Ok(()),
                    };
                    pruned
                        .unwrap_or_else(|failure| tracing::debug!(%group, %failure, "not pruned"));
                }
            };
            futures::stream::iter(led).for_each_concurrent(PRUNING_GROUPS, prune).await;
        }
    }

    /// History may go once retention has passed, and no region still reads at a time before.
    fn prunable(&self) -> Time {
        let expired = self.now() - self.map().retention;
        self.marks().into_iter().fold(expired, Time::min)
    }

    async fn prune_shard(&self, id: ShardId) -> Result<(), Failure> {
        let (now, until) = (self.now(), self.prunable());
        for _ in 0..MAX_BATCHES {
            let unrelayed = self.read(id, |shard, state, _| shard.files().unrelayed(state))?;
            if !unrelayed.is_empty() {
                self.relay(id, unrelayed).await?;
            }
            if !self.read(id, |shard, state, _| shard.needs_pruning(state, now, until))? {
                break;
            }
            self.propose(id, &shard::Command::Prune(until)).await?;
        }
        Ok(())
    }

    async fn relay(&self, from: ShardId, files: Vec<FileId>) -> Result<(), Failure> {
        let mut by_home = BTreeMap::<_, Vec<_>>::new();
        files.iter().for_each(|&file| by_home.entry(file.home()).or_default().push(file));
        let purges = by_home.into_iter().map(|(shard, files)| async move {
            self.call_leader(shard.into(), &Upkeep { shard, task: Task::Purge(files) }).await
        });
        try_join_all(purges).await?;
        self.propose(from, &shard::Command::Relayed(files)).await.map(drop)
    }

    async fn prune_coordinator(&self) -> Result<(), Failure> {
        let now = self.now();
        // It is one group, and may have to drop as much as all of the shards together.
        for _ in 0..MAX_BATCHES * PRUNING_GROUPS {
            if !self.read(TheCoordinator, |it, state, _| it.needs_pruning(state, now))? {
                break;
            }
            self.propose(TheCoordinator, &coordinator::Command::Prune).await?;
        }
        Ok(())
    }
}
