//! Leaders die again and again under a stream of moves between directories.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use futures::future::{join_all, try_join_all};
use serde::Serialize;
use serde_json::json;
use tidewater_client::{Client, ClusterFile, ClusterStatus, RegionId};
use tidewater_dev::Shape;
use tidewater_protocol::node::Status;
use tidewater_protocol::{GroupId, NodeId};
use tokio::time::{Instant, sleep};

use super::spread::Spread;
use super::tokens::{Life, Tokens};
use super::{CALL_TIMEOUT, Cues, Figures, POLL_INTERVAL, Setting, kill_leaders};

const CLIENTS: usize = 8;

/// There are enough tokens to keep up the rate through an outage of this long.
const TOKENS_FOR_S: f64 = 2.0;

/// Shorter than an election, so that what a paused leader leaves is seen before it is taken up.
const STATUS_TIMEOUT: Duration = Duration::from_millis(250);

/// Long enough for the moves that piled up to be worked off before the next death.
const DEAD_FOR: Duration = Duration::from_millis(1500);

/// Kill leaders under cross-directory moves, and count the transactions that each death strands
#[derive(clap::Args)]
#[command(after_help = "Example:\n  tidewater-fault-runner failovers --kills 100 --rate 5000")]
pub struct Failovers {
    /// How many leaders of a dev cluster are killed
    #[arg(long, default_value_t = 100)]
    kills: u16,
    /// Moves a second
    #[arg(long, default_value_t = 5000)]
    rate: u32,
    #[command(flatten)]
    setting: Setting,
}

/// A node that fell silent, as the replicas that survived it saw things at that moment.
#[derive(Serialize)]
struct Failover {
    node: String,
    led_the_coordinator: bool,
    /// The transactions that were decided and not yet settled. Those before that leave only intents.
    transactions: u64,
    /// The intents in the shards that it led.
    intents: u64,
    /// The moves that clients were waiting for.
    calls: usize,
    /// Until all of its groups had other leaders.
    leaderless_ms: u64,
    #[serde(skip)]
    groups: Vec<GroupId>,
    #[serde(skip)]
    began: Instant,
}

impl Failovers {
    pub async fn run(self) -> Result<bool> {
        let shape = Shape { regions: 1, storage_nodes: 3, ..Shape::default() };
        let load = async |file: &ClusterFile, cues: &Cues| self.load(file, cues).await;
        self.setting
            .perform(shape, load, async |stage| kill_leaders(stage, self.kills, DEAD_FOR).await)
            .await
    }

    async fn load(&self, file: &ClusterFile, cues: &Cues) -> Result<Figures> {
        let connect = || Client::from_file(file, None, CALL_TIMEOUT);
        let (clients, watcher) =
            (try_join_all((0..CLIENTS).map(|_| connect())).await?, connect().await?);
        let rate = f64::from(self.rate.max(1));
        let tokens = Tokens::set_up(clients, Life::Moves, (rate * TOKENS_FOR_S) as usize).await?;
        let (passed, failovers) =
            tokio::join!(tokens.pass(rate, cues), watch(&watcher, &tokens, cues));
        let (moves, mut problems) = passed?;
        problems.extend(left_open(&watcher).await);

        let spread =
            |of: fn(&Failover) -> u64| failovers.iter().map(of).collect::<Spread>().summary();
        let figures = json!({
            "moves": moves,
            "failovers": failovers.len(),
            "failovers_of_the_coordinator": failovers.iter().filter(|it| it.led_the_coordinator).count(),
            "stranded_in_all": failovers.iter().map(|it| it.transactions).sum::<u64>(),
            "stranded_transactions": spread(|it| it.transactions),
            "stranded_intents": spread(|it| it.intents),
            "leaderless_ms": spread(|it| it.leaderless_ms),
            "each": failovers,
        });
        Ok(Figures::new(figures, problems))
    }
}

/// Finds failovers by asking the nodes, so it need not be told of them.
async fn watch(client: &Client, tokens: &Tokens, cues: &Cues) -> Vec<Failover> {
    let (mut open, mut done) = (BTreeMap::<NodeId, Failover>::new(), Vec::new());
    let mut before = look(client).await;
    while !cues.is_over() {
        sleep(POLL_INTERVAL).await;
        let now = look(client).await;
        for &node in before.nodes.keys().filter(|node| !now.nodes.contains_key(node)) {
            open.entry(node).or_insert_with(|| Failover::of(node, &before, &now, tokens.busy()));
        }
        let is_over = |node: &NodeId, failover: &mut Failover| {
            let is_replaced = |&group: &GroupId| now.leader(group).is_some_and(|it| it != *node);
            failover.leaderless_ms = failover.began.elapsed().as_millis() as u64;
            !failover.groups.is_empty() && failover.groups.iter().all(is_replaced)
        };
        done.extend(open.extract_if(.., is_over).map(|(_, failover)| failover));
        // One that answers again before it has been replaced was only slow.
        open.retain(|node, _| !now.nodes.contains_key(node));
        before = now;
    }
    done
}

impl Failover {
    fn of(node: NodeId, before: &ClusterStatus, now: &ClusterStatus, calls: usize) -> Failover {
        let groups: Vec<_> =
            now.map.shards.groups().filter(|&it| before.leader(it) == Some(node)).collect();
        let shards = groups.iter().filter(|group| matches!(group, GroupId::Shard(_)));
        Failover {
            node: now.map.nodes[&node].name.clone(),
            led_the_coordinator: groups.contains(&GroupId::Coordinator),
            transactions: pending(now, GroupId::Coordinator),
            intents: shards.map(|&shard| pending(now, shard)).sum(),
            calls,
            leaderless_ms: 0,
            groups,
            began: Instant::now(),
        }
    }
}

/// By the replica that has got furthest.
fn pending(status: &ClusterStatus, group: GroupId) -> u64 {
    status.replicas(group).max_by_key(|replica| replica.time).map_or(0, |it| it.pending.into())
}

/// The status of the primary's metadata nodes that answer at once.
async fn look(client: &Client) -> ClusterStatus {
    let map = client.map();
    let ask = async |&id: &NodeId| {
        let peer = client.peers().node(id, &map.nodes[&id].address);
        Some((id, peer.call_within(STATUS_TIMEOUT, &Status).await.ok()?))
    };
    let answers = join_all(map.sets(RegionId::FIRST).iter().flatten().map(ask)).await;
    let (diverged, storage) = Default::default();
    ClusterStatus { nodes: answers.into_iter().flatten().collect(), map, diverged, storage }
}

/// Waits for every group to be seen without a transaction or an intent, and says if one never is.
async fn left_open(client: &Client) -> Option<String> {
    let (mut groups, began) = (client.map().shards.groups().collect::<Vec<_>>(), Instant::now());
    while !groups.is_empty() && began.elapsed() < CALL_TIMEOUT {
        let status = look(client).await;
        groups.retain(|&group| status.leader(group).is_none() || pending(&status, group) > 0);
        sleep(POLL_INTERVAL).await;
    }
    (!groups.is_empty()).then(|| format!("transactions are left open in {groups:?}"))
}
