//! Taking the coordinator's batches of steps to the shards' leaders.
//!
//! All that is ready for the shards of one node goes in one call, a *wave*, when that node's
//! `window` is open. A batch that fails becomes a *straggler*, which is sent on its own until it
//! has its votes.

use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use serde::{Deserialize, Serialize};
use tidewater_namespace::coordinator::Driver;
use tidewater_namespace::shard::{Command, Output};
use tidewater_net::{Context, Router};
use tidewater_protocol::txn::{Fact, Lock, Prepare, Question, Steps, Vote, Wave};
use tidewater_protocol::{FsError, HashMap, NodeId, RpcError, ShardId, call, codec};
use tokio::time::{Instant, sleep, timeout};

use crate::node::Node;
use crate::window::Window;

/// The pause before something that must succeed is tried again.
pub const RETRY_PAUSE: Duration = Duration::from_millis(20);

/// A wave takes no more batches once it has this many steps, which keeps it within one message.
const FULL_WAVE_STEPS: usize = 1024;

/// The reply to a wave takes the votes of no more batches once it is this large, which is half a message.
/// The others become stragglers.
const FULL_REPLY_BYTES: usize = 8 << 20;

/// How long a shard that is in trouble can hold up the rest of its wave.
const WAVE_TIMEOUT: Duration = Duration::from_millis(250);

/// Asks a voter of a shard to take steps to its leader.
#[derive(Serialize, Deserialize)]
struct PassSteps(Steps);
call!(PassSteps => Vec<Vote>);

pub fn routes(node: &Arc<Node>, router: &mut Router) {
    router
        .on(node, async |node: Arc<Node>, _: Context, wave: Wave| Ok(node.log_wave(wave.0).await))
        .on(node, async |node: Arc<Node>, _: Context, steps: Steps| node.log_steps(steps).await)
        .on(node, async |node: Arc<Node>, _: Context, PassSteps(steps)| {
            node.call_leader(steps.shard.into(), &steps).await
        });
}

/// The batches that one driver has under way.
pub struct Deliveries<'a> {
    node: &'a Node,
    under_way: FuturesUnordered<BoxFuture<'a, Returned>>,
    windows: HashMap<NodeId, Window>,
    /// How many each shard has. It gets no new batch while it has any.
    stragglers: HashMap<ShardId, usize>,
}

fn count_steps(batches: &[Steps]) -> usize {
    batches.iter().map(|steps| steps.settles.len() + steps.prepares.len()).sum()
}

pub enum Returned {
    Wave(NodeId, Wave, Vec<Option<Vec<Vote>>>),
    Straggler(Steps, Vec<Vote>),
}

impl<'a> Deliveries<'a> {
    pub fn new(node: &'a Node) -> Deliveries<'a> {
        let (under_way, windows, stragglers) = Default::default();
        Deliveries { node, under_way, windows, stragglers }
    }

    /// Sends all that `driver` has for the nodes that can take a wave.
    pub fn send(&mut self, driver: &mut Driver) {
        let mut waves: HashMap<NodeId, (Vec<Steps>, usize)> = HashMap::default();
        let now = Instant::now();
        for shard in driver.ready() {
            let leader = self.node.likely_leader(shard.into());
            if self.windows.get(&leader).is_some_and(|window| !window.is_open(now))
                || self.stragglers.get(&shard).is_some_and(|&stragglers| stragglers > 0)
            {
                continue;
            }
            let (batches, room) = waves.entry(leader).or_insert((Vec::new(), FULL_WAVE_STEPS));
            if *room > 0 {
                batches.push(driver.take_steps(shard, room));
            }
        }
        for (leader, (batches, _)) in waves {
            self.windows.entry(leader).or_default().handle_departure(count_steps(&batches), now);
            self.under_way.push(self.node.send_wave(leader, Wave(batches)).boxed());
        }
    }

    pub fn is_idle(&self) -> bool {
        self.under_way.is_empty()
    }

    /// Waits until a wave or a straggler has returned.
    pub async fn next(&mut self) -> Option<Returned> {
        self.under_way.next().await
    }

    /// Gives `driver` the votes of `first`, and all others that have come.
    pub fn receive(&mut self, driver: &mut Driver, first: Option<Returned>) {
        first.into_iter().for_each(|first| self.handle(driver, first));
        while let Some(Some(next)) = self.next().now_or_never() {
            self.handle(driver, next);
        }
    }

    fn handle(&mut self, driver: &mut Driver, returned: Returned) {
        match returned {
            Returned::Wave(leader, Wave(batches), mut replies) => {
                self.windows.entry(leader).or_default().handle_return(count_steps(&batches));
                replies.resize(batches.len(), None);
                for (steps, reply) in batches.into_iter().zip(replies) {
                    match reply {
                        Some(votes) => driver.handle_votes(steps, votes),
                        None => {
                            *self.stragglers.entry(steps.shard).or_default() += 1;
                            self.under_way.push(self.node.send_straggler(steps).boxed());
                        }
                    }
                }
            }
            Returned::Straggler(steps, votes) => {
                *self.stragglers.entry(steps.shard).or_default() -= 1;
                driver.handle_votes(steps, votes);
            }
        }
    }
}

impl Node {
    async fn send_wave(&self, leader: NodeId, wave: Wave) -> Returned {
        let replies = match leader == self.id {
            true => self.log_wave(wave.0.clone()).await,
            false => self
                .call_while_leading(leader, wave.0[0].shard.into(), &wave)
                .await
                .unwrap_or_default(),
        };
        Returned::Wave(leader, wave, replies)
    }

    /// A decision can neither time out nor be abandoned, so this tries for as long as the node
    /// leads.
    async fn send_straggler(&self, steps: Steps) -> Returned {
        let group = steps.shard.into();
        loop {
            if let Ok(votes) = self.call_leader_or_successor(group, &steps).await {
                return Returned::Straggler(steps, votes);
            }
            // Two nodes that have lost only each other both go on leading. A third reaches both.
            if let Some(voter) = self.any_voter_in_touch(group)
                && let Ok(votes) = self.call_node(voter, &PassSteps(steps.clone())).await
            {
                return Returned::Straggler(steps, votes);
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    async fn log_wave(&self, batches: Vec<Steps>) -> Vec<Option<Vec<Vote>>> {
        let mut replies = vec![None; batches.len()];
        let logged = batches.into_iter().zip(&mut replies);
        let logged = logged.map(async |(steps, reply)| *reply = self.log_steps(steps).await.ok());
        let all = FuturesUnordered::from_iter(logged).collect::<()>();
        _ = timeout(WAVE_TIMEOUT, all).await;
        let mut bytes = 0;
        for reply in &mut replies {
            reply.take_if(|_| bytes >= FULL_REPLY_BYTES);
            bytes += codec::size(reply);
        }
        replies
    }

    async fn log_steps(&self, steps: Steps) -> Result<Vec<Vote>, RpcError> {
        // The shard knows only its own leases, and not those of the node's other shards.
        let lacks_room = |prepare: &&Prepare| {
            prepare.locks.iter().any(|lock| {
                matches!(*lock, Lock::Ask(Question::HasRoomForLease(shard, uid))
                    if !self.has_room_for_lease(shard, uid))
            })
        };
        let refused: Vec<_> = steps.prepares.iter().filter(lacks_room).map(|it| it.txn).collect();
        match self.propose(steps.shard, &Command::Steps(steps)).await? {
            Output::Votes(mut votes) => {
                for vote in votes.iter_mut().filter(|vote| refused.contains(&vote.txn)) {
                    vote.facts.push(Fact::FsError(FsError::NoSpace));
                }
                Ok(votes)
            }
            other => unreachable!("steps are answered with votes, not {other:?}"),
        }
    }
}
