//! What all nodes say at one moment, and the last few seconds of that.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tidewater_client::{Client, ClusterStatus, Result};
use tidewater_health::{Health, Trouble, examine};
use tidewater_protocol::registry::{DiskStatus, ListDisks};
use tidewater_protocol::vitals::{NodeVitals, Vitals};
use tidewater_protocol::{Call, GroupId, NodeId};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};

/// Enough to connect to a node on another continent and ask it.
const TIMEOUT: Duration = Duration::from_millis(1500);

/// However many are looking, the nodes are not asked more often than this.
const FRESH_FOR: Duration = Duration::from_millis(700);

/// Rates and waits are reckoned over this long at most.
const WINDOW: Duration = Duration::from_secs(5);

pub struct Sample {
    pub taken: Instant,
    pub status: ClusterStatus,
    pub troubles: Vec<Trouble>,
    /// Without the nodes that did not answer.
    pub vitals: BTreeMap<NodeId, NodeVitals>,
    /// Those of all regions, or none if the registry did not answer.
    pub disks: Vec<DiskStatus>,
}

/// The latest sample, and one from a few seconds before.
pub struct Window {
    pub before: Arc<Sample>,
    pub now: Arc<Sample>,
}

/// Takes samples only when it is asked, so a console that nobody has open costs the cluster nothing.
pub struct Sampler {
    client: Client,
    recent: Mutex<VecDeque<Arc<Sample>>>,
}

impl Sampler {
    pub fn new(client: Client) -> Sampler {
        Sampler { client: client.with_timeout(TIMEOUT), recent: Mutex::default() }
    }

    pub async fn window(&self) -> Result<Window> {
        let mut recent = self.recent.lock().await;
        recent.retain(|sample| sample.taken.elapsed() < WINDOW);
        if recent.is_empty() {
            recent.push_back(self.take().await?);
            sleep(FRESH_FOR).await;
        }
        if recent.back().is_some_and(|last| last.taken.elapsed() >= FRESH_FOR) {
            recent.push_back(self.take().await?);
        }
        Ok(Window { before: recent[0].clone(), now: recent[recent.len() - 1].clone() })
    }

    async fn take(&self) -> Result<Arc<Sample>> {
        let (client, map) = (&self.client, self.client.map());
        let vitals =
            map.nodes.keys().map(|&id| async move { Some((id, ask(client, id, &Vitals).await?)) });
        let disks = map.region_ids().map(|region| async move {
            client.call_replica(GroupId::Registry, &ListDisks(region)).await.unwrap_or_default()
        });
        let (health, vitals, disks) =
            tokio::join!(examine(client), join_all(vitals), join_all(disks));
        let Health { status, troubles, .. } = health?;
        let vitals = vitals.into_iter().flatten().collect();
        Ok(Arc::new(Sample {
            taken: Instant::now(),
            status,
            troubles,
            vitals,
            disks: disks.concat(),
        }))
    }
}

impl Sample {
    pub fn name(&self, id: NodeId) -> String {
        self.status.map.nodes.get(&id).map_or_else(|| format!("node {id}"), |it| it.name.clone())
    }

    /// The leader of `group`, if it has one that answers.
    pub fn leader(&self, group: GroupId) -> Option<NodeId> {
        self.status.leader(group).filter(|leader| self.status.nodes.contains_key(leader))
    }

    pub fn leaderless(&self) -> usize {
        self.status.map.shards.groups().filter(|&group| self.leader(group).is_none()).count()
    }
}

impl Window {
    /// Each node that ran from one end to the other: what it said at both, and the seconds between.
    pub fn nodes(&self) -> impl Iterator<Item = (NodeId, &NodeVitals, &NodeVitals, f64)> {
        self.now.vitals.iter().filter_map(|(&id, now)| {
            let before = self.before.vitals.get(&id).filter(|it| it.uptime < now.uptime)?;
            Some((id, before, now, (now.uptime - before.uptime).as_secs_f64()))
        })
    }
}

/// Asks one node once.
pub async fn ask<C: Call>(client: &Client, node: NodeId, call: &C) -> Option<C::Reply> {
    let peer = client.peers().node(node, &client.map().nodes.get(&node)?.address);
    peer.call_within(TIMEOUT, call).await.ok()
}
