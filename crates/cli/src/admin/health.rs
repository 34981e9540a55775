//! `admin wait-healthy`: telling when the next node of a rolling restart may go.

use std::collections::BTreeMap;

use anyhow::{Result, bail};
use tidewater_client::ClusterStatus;
use tidewater_health::{Health, Trouble, Verdict, examine};
use tidewater_protocol::losses::Losses;
use tidewater_protocol::registry::Heartbeat;
use tidewater_protocol::volume::Geometry;
use tidewater_protocol::{GroupId, NodeId, NodeKind, RegionId};
use tokio::time::{Instant, sleep};

use super::{Cluster, POLL_PERIOD, node_named};
use crate::exit::Exit;
use crate::options::Options;

/// Wait until any one node can be stopped: all answer, all have caught up, and nothing is left to repair
///
/// It also waits for as long as `tidewater status` says FAILING. After --timeout it says what is amiss, and exits with 75.
#[derive(Clone, clap::Args)]
#[command(after_help = "Example:\n  ssh m1 systemctl restart tidewater-node@m1 && \
                        tidewater admin wait-healthy --timeout 10m")]
pub struct WaitHealthy {
    /// A node that is known to be down. Its replica set must be able to spare another, and its
    /// volumes must have been rebuilt
    #[arg(long, value_name = "NODE")]
    without: Vec<String>,
    /// A kind of failure that you accept, by the section that `status` names for it, such as a-full-cluster or files-that-cannot-be-read. Or a-set-of-two
    #[arg(long, value_name = "SECTION")]
    despite: Vec<String>,
}

/// What `--despite` calls a replica set of two voters.
const PAIR: &str = "a-set-of-two";

/// For each group, the last entry that any replica had applied when the wait began.
type Goals = BTreeMap<GroupId, u64>;

impl WaitHealthy {
    pub async fn run(self, options: &Options) -> Result<()> {
        let deadline = Instant::now() + options.timeout;
        let cluster = Cluster { client: options.reader().await?, options };
        let map = cluster.client.map();
        let down = self.without.iter().map(|name| node_named(&map, name));
        let down = down.collect::<Result<Vec<_>, _>>()?;
        let (mut goals, mut all_answer_since) = (Goals::new(), None);
        loop {
            let asked = Instant::now();
            let (status, mut absent) = tokio::join!(examine(&cluster.client), cluster.roll_call());
            absent.retain(|(name, answer)| answer.is_none() && !self.without.contains(name));
            all_answer_since =
                all_answer_since.or(Some(Instant::now())).filter(|_| absent.is_empty());
            let mut troubles: Vec<_> =
                absent.iter().map(|(name, _)| format!("{name} does not answer")).collect();
            match status {
                Ok(Health { status, troubles: found, .. }) => {
                    troubles.extend(troubles_in(&status, &down, &mut goals));
                    troubles.extend(self.pair_of_voters(&status));
                    troubles.extend(found.iter().filter_map(|it| self.failure(it)));
                }
                Err(error) => troubles.push(error.to_string()),
            }
            // Until its first heartbeat, the registry knows a restarted storage node as it was before.
            let is_current =
                all_answer_since.is_some_and(|since| asked >= since + Heartbeat::PERIOD);
            if troubles.is_empty() && is_current {
                return Ok(());
            }
            if !troubles.is_empty() && Instant::now() >= deadline {
                bail!(Exit::retry_later(format!("not healthy:\n  {}", troubles.join("\n  "))));
            }
            sleep(POLL_PERIOD / 5).await;
        }
    }

    /// A replica set of two has no majority without either node.
    fn pair_of_voters(&self, ClusterStatus { map, .. }: &ClusterStatus) -> Option<String> {
        let has_pair = map.sets(map.primary).iter().any(|set| set.len() == 2);
        (has_pair && !self.despite.iter().any(|it| it == PAIR)).then(|| {
            format!(
                "a replica set of two cannot spare either node. Add a third, or --despite {PAIR}"
            )
        })
    }

    /// The words for a `trouble` that makes `status` say FAILING, unless the operator accepts it.
    fn failure(&self, Trouble { verdict, what, section, .. }: &Trouble) -> Option<String> {
        let counts = *verdict == Verdict::Failing && !self.despite.iter().any(|it| it == section);
        counts.then(|| format!("{what} See docs/running/operations.md#{section}"))
    }
}

fn troubles_in(status: &ClusterStatus, down: &[NodeId], goals: &mut Goals) -> Vec<String> {
    let map = &status.map;
    for group in map.shards.groups() {
        if let Some(applied) = status.replicas(group).map(|replica| replica.log.applied.1).max() {
            goals.entry(group).or_insert(applied);
        }
    }
    let meta = map.members().filter(|(id, node)| node.kind == NodeKind::Meta && !down.contains(id));
    let of_nodes = meta.filter_map(|(&id, node)| {
        Some(format!("{} {}", node.name, node_trouble(status, id, goals)?))
    });
    let of_regions = map.region_ids().filter_map(|id| {
        Some(format!("{} {}", map.region_name(id), region_trouble(status, id, down)?))
    });
    // With a node down, the pass may wait for its disks for as long as `region_grace`.
    let of_pass = (status.is_being_mended() && down.is_empty())
        .then(|| "the pass that follows a `vouch` has yet to end".to_owned());
    of_nodes.chain(of_regions).chain(of_pass).collect()
}

fn node_trouble(status: &ClusterStatus, id: NodeId, goals: &Goals) -> Option<&'static str> {
    let Some(said) = status.nodes.get(&id) else { return Some("has not said how it is") };
    let is_behind = said.replicas.iter().any(|it| Some(&it.log.applied.1) < goals.get(&it.group));
    if status.diverged.contains_key(&id) {
        Some("has diverged from the primary")
    } else if said.disk.is_stalled {
        Some("has a disk that takes no writes")
    } else if is_behind || !said.catching_up(id, &status.map).is_empty() {
        Some("is catching up")
    } else if status.is_out_of_touch(id) {
        Some("is out of touch with a leader")
    } else {
        said.replicas.iter().any(|it| it.leader.is_none()).then_some("has a group without a leader")
    }
}

fn region_trouble(status: &ClusterStatus, id: RegionId, down: &[NodeId]) -> Option<String> {
    let is_short = |set: &Vec<NodeId>| {
        let gone = set.iter().filter(|node| down.contains(node)).count();
        gone > 0 && 2 * (gone + 1) >= set.len()
    };
    if status.map.sets(id).iter().any(is_short) {
        return Some("has a replica set that cannot spare another node".into());
    }
    if !status.serves_reads(id) {
        return Some("cannot serve reads".into());
    }
    if status.map.nodes_in(id, NodeKind::Storage).count() < Geometry::Copies.width() {
        return None;
    }
    let Some(health) = status.storage.get(usize::from(id.0)) else {
        return Some("has not said how its storage is".into());
    };
    if health.suspect_volumes > 0 && health.lost_spans as usize >= Losses::MAX_SPANS {
        return Some(format!(
            "has more lost spans than the {} that it can list. This lasts until they are back, or their \
             files are removed and purged",
            Losses::MAX_SPANS
        ));
    }
    let counts = [
        (health.degraded_volumes, "degraded volumes"),
        (health.suspect_volumes, "volumes that may lack files, and are still being checked"),
        (health.recoverable_spans, "lost spans that another region may yet give back"),
    ];
    counts.iter().find(|&&(count, _)| count > 0).map(|(count, what)| format!("has {count} {what}"))
}
