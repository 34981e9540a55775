//! A *keeper* is a region whose storage nodes all keep erased blocks.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use futures::future::join_all;
use tidewater_client::Client;
use tidewater_protocol::losses::{Doubts, ListDoubts, ListLosses};
use tidewater_protocol::registry::ListDisks;
use tidewater_protocol::vitals::{RoleStats, Vitals};
use tidewater_protocol::{GroupId, NodeKind, RegionId};

/// Enough to connect to a node on another continent, and for it to ask its disks.
const TIMEOUT: Duration = Duration::from_secs(3);

/// How many storage failures a backup's spans must bear after its instant. A file that is purged while one of its disks is
/// dead is never repaired, so a span that lacks a block now does not count as kept.
const FAILURES_BORNE: u8 = 2;

/// How many nodes are named as the reason why their region is none.
const NAMED_NODES: usize = 5;

pub struct Keepers {
    /// Each with the shortest time of its nodes.
    pub regions: BTreeMap<RegionId, Duration>,
    /// For each other region, why it is none.
    pub others: Vec<String>,
}

impl Keepers {
    /// Asks each node itself. One that is silent and has volumes counts as it last told the registry.
    pub async fn find(client: &Client) -> Result<Keepers> {
        let (map, mut found) = (client.map(), Keepers { regions: [].into(), others: Vec::new() });
        for region in map.region_ids() {
            let listed = client.call_replica(GroupId::Registry, &ListDisks(region)).await?;
            let nodes = Vec::from_iter(map.nodes_in(region, NodeKind::Storage));
            let ask = |&(id, node): &(_, &tidewater_protocol::Node)| {
                client.peers().node(id, &node.address).call_within(TIMEOUT, &Vitals)
            };
            let answers = join_all(Vec::from_iter(nodes.iter().map(ask))).await;
            let (mut times, mut lacking) = (Vec::new(), Vec::new());
            for ((id, node), vitals) in nodes.into_iter().zip(answers) {
                let own = match vitals.map(|it| it.duties) {
                    Ok(RoleStats::Storage { disks, .. }) if !disks.is_empty() => {
                        Vec::from_iter(disks.iter().map(|disk| disk.keep_erased))
                    }
                    _ => (listed.iter().filter(|disk| disk.at.node == id && disk.volumes > 0))
                        .map(|disk| disk.keep_erased)
                        .collect(),
                };
                lacking.extend(own.contains(&None).then_some(node.name.as_str()));
                times.extend(own);
            }
            let name = map.region_name(region);
            match times.into_iter().min() {
                Some(Some(shortest)) => _ = found.regions.insert(region, shortest),
                None => found.others.push(format!("{name} has no disks")),
                Some(None) => found.others.push(format!(
                    "in {name}, `keep_erased` is not known to be set on {}{}",
                    lacking[..lacking.len().min(NAMED_NODES)].join(", "),
                    if lacking.len() > NAMED_NODES { " and others" } else { "" }
                )),
            }
        }
        Ok(found)
    }
}

/// What each of `regions` was once given, and may be unable to read after further failures. Its disks must have been `heard_within` that time.
pub async fn doubts(
    client: &Client,
    regions: &BTreeMap<RegionId, Duration>,
    heard_within: Duration,
) -> Result<BTreeMap<RegionId, Doubts>> {
    let call = ListDoubts { heard_within, away: BTreeMap::new(), margin: FAILURES_BORNE };
    let mut all = client.call_replica(GroupId::Registry, &call).await?;
    all.retain(|region, _| regions.contains_key(region));
    for (&region, doubts) in &mut all {
        let losses = client.call_replica(GroupId::Registry, &ListLosses(region)).await?.value;
        doubts.files.extend(losses.spans.iter().map(|span| span.file));
    }
    Ok(all)
}
