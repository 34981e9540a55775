//! Letting go: pruning what has expired, relaying purges, and serving those who keep the blocks.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::try_join_all;
use tidewater_net::{Context, Router};
use tidewater_protocol::upkeep::{Chore, Chores, Fates, Task, Upkeep};
use tidewater_protocol::{Failure, FileId, GroupId, Layout, Role, ShardId, Time};
use tidewater_tree::{coordinator, shard};
use tokio::time::{Instant, sleep};

use crate::machine::TheCoordinator;
use crate::node::{Node, permit};

const PRUNE_PERIOD: Duration = Duration::from_secs(2);

/// How many groups prune at once, and how many batches each may drop before the others get a turn.
const PRUNING_GROUPS: usize = 8;
const MAX_BATCHES: usize = 64;

/// How long a call for chores waits for one, and how often it looks.
const CHORE_PATIENCE: Duration = Duration::from_secs(1);
const CHORE_PERIOD: Duration = Duration::from_millis(50);

/// The most spans in one reply, give or take a file's. It keeps the reply within a frame.
const MAX_SPANS_PER_REPLY: usize = 16_384;

pub fn routes(node: &Arc<Node>, router: &mut Router) {
    router.on(node, Node::chores).on(node, Node::upkeep).on(node, Node::fates);
}

impl Node {
    /// Prunes the groups that this node leads. What fails is found again in the next round.
    pub async fn keep_up(self: Arc<Self>) {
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

    /// History may go once retention has passed, both by log time and by most wall clocks, and no
    /// region still reads at a time before.
    fn prunable(&self) -> Time {
        let wall_time = self.host.clock().agreed_wall_time().unwrap_or_default();
        let expired = wall_time.min(self.now()) - self.map().retention;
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

    async fn upkeep(
        self: Arc<Self>,
        context: Context,
        call: Upkeep,
    ) -> Result<Vec<FileId>, Failure> {
        permit(match call.task {
            Task::Done(region, _) => context.role.keeps(region),
            Task::Fence(_) => true,
            Task::Purge(_) => matches!(*context.role, Role::Meta(_)),
        })?;
        if !self.is_primary() {
            return self.forward(call.shard.into(), &call).await;
        }
        match self.propose(call.shard, &shard::Command::Upkeep(call.task)).await? {
            shard::Output::Fenced(files) => Ok(files),
            other => unreachable!("upkeep is answered with what it fenced, not {other:?}"),
        }
    }

    async fn chores(self: Arc<Self>, _: Context, call: Chores) -> Result<Vec<Vec<Chore>>, Failure> {
        let deadline = Instant::now() + CHORE_PATIENCE;
        let mut from = call.from;
        loop {
            let mut room = MAX_SPANS_PER_REPLY;
            let lists = from
                .iter_mut()
                .map(|(shard, from)| self.chores_of(*shard, from, call.limit, &mut room));
            let lists: Vec<_> = lists.collect::<Result<_, _>>()?;
            if lists.iter().any(|list| !list.is_empty()) || Instant::now() >= deadline {
                return Ok(lists);
            }
            sleep(CHORE_PERIOD).await;
        }
    }

    /// Moves `from` past all that it has looked at, so that looking again costs nothing.
    fn chores_of(
        &self,
        id: ShardId,
        from: &mut u64,
        limit: u32,
        room: &mut usize,
    ) -> Result<Vec<Chore>, Failure> {
        self.read(id, |shard, state, _| {
            let (files, mut chores) = (shard.files(), Vec::new());
            if *from < files.next_chore() {
                for chore in files.chores(state, self.region, *from).take(limit as usize) {
                    if *room == 0 {
                        break;
                    }
                    let chore = chore?;
                    *room = room.saturating_sub(chore.layout.spans.len());
                    chores.push(chore);
                }
                *from = files.next_chore();
            }
            Ok(chores)
        })
    }

    async fn fates(
        self: Arc<Self>,
        _: Context,
        call: Fates,
    ) -> Result<Vec<Option<Layout>>, Failure> {
        let fate =
            |&file| self.read(call.shard, |shard, state, _| shard.files().layout(state, file));
        call.files.iter().map(fate).collect()
    }
}
