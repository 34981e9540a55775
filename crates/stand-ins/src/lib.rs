//! Light stand-ins for storage nodes, hundreds to a process, for `scripts/bench-fleet`.
//!
//! To the metadata nodes a stand-in is a storage node: it has its own credential and connections, and makes the same
//! calls at the same rates (`node`). It keeps blocks in memory (`blocks`), and never copies, repairs or erases one,
//! though it says that it has. **So a cluster with stand-ins loses files**, and is good only for a benchmark.

mod blocks;
mod node;
mod table;

use std::net::{SocketAddr, TcpListener};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use futures::TryStreamExt;
use futures::future::try_join_all;
use futures::stream::FuturesUnordered;
use tidewater_client::Client;
use tidewater_deploy::Deployment;
use tidewater_net::ClusterFile;
use tidewater_protocol::node::SetMap;
use tidewater_protocol::{ClusterMap, GroupId, HashSet, Node, NodeId, NodeKind};
use tokio::sync::watch;

use self::node::StandIn;
use self::table::SharedTable;

/// Far above the ids that `admin add` gives.
const FIRST_ID: u32 = 500_000;

/// Stand-ins listen at the dev cluster's own loopback address, on ports below those that it uses.
const PORTS: std::ops::Range<u16> = 10_000..17_000;

/// How long a call goes on trying. Hundreds of nodes start at once.
const TIMEOUT: Duration = Duration::from_secs(30);

/// How the stand-ins of one process behave.
#[derive(Debug, Clone)]
pub struct Behaviour {
    /// How many disks each has.
    pub disks: u64,
    /// Whether every disk reports a write in every heartbeat, as under the main job at its full rate.
    pub is_written: bool,
    /// A successor is complete after a random part of this time.
    pub move_time: Duration,
    /// Once this is true, each reads every change to the volumes itself. If it is true from the start, each first reads
    /// the whole table, as a real node does.
    pub follows_changes: watch::Receiver<bool>,
}

async fn admin(deployment: &Deployment) -> Result<Client> {
    Ok(Client::from_file(&ClusterFile::load(&deployment.cluster_file())?, None, TIMEOUT).await?)
}

/// Adds `count` stand-ins to each region of a dev cluster, in new racks, and returns them.
pub async fn add(deployment: &Deployment, count: usize, rack_size: usize) -> Result<Vec<Node>> {
    let admin = admin(deployment).await?;
    let (mut map, mut added) = (ClusterMap::clone(&admin.map()), Vec::new());
    let mut real = map.nodes.range(..NodeId(FIRST_ID)).map(|(_, node)| node);
    let host = real.clone().next().context("the map is empty")?.address.parse::<SocketAddr>()?.ip();
    ensure!(
        real.all(|node| node.kind == NodeKind::Meta),
        "stand-ins lose files, so they join only a cluster that was made with --storage-nodes 0"
    );
    // Another program may listen at a port of every address.
    let addresses = PORTS.map(|port| SocketAddr::new(host, port));
    let taken: HashSet<_> = map.nodes.values().map(|node| node.address.clone()).collect();
    let mut free =
        addresses.filter(|it| !taken.contains(&it.to_string()) && TcpListener::bind(it).is_ok());
    for region in map.region_ids() {
        let first = map.nodes_in(region, NodeKind::Storage).count().next_multiple_of(rack_size);
        for place in first..first + count {
            let number = map.nodes.len();
            let node = Node {
                name: format!("stand-in-{number}"),
                region,
                kind: NodeKind::Storage,
                address: free.next().context("there are too few free ports")?.to_string(),
                rack: Some(format!("rack-{}", place / rack_size + 1)),
            };
            map.nodes.insert(NodeId(FIRST_ID + number as u32), node.clone());
            added.push(node);
        }
    }
    map.version += 1;
    admin.call_leader(GroupId::Registry, &SetMap(map)).await?.map_err(|it| anyhow!("{it}"))?;
    Ok(added)
}

/// Runs the stand-ins with these names. It returns only an error.
pub async fn run(deployment: &Deployment, names: &[String], behaviour: Behaviour) -> Result<()> {
    let (map, mut nodes) = (map_with(deployment, names).await?, Vec::new());
    let table = Arc::new(SharedTable::default());
    for (&id, node) in
        map.nodes.range(NodeId(FIRST_ID)..).filter(|(_, it)| names.contains(&it.name))
    {
        let credential = deployment.issue(&node.role(id), &node.name, None)?;
        nodes.push(StandIn::connect(id, &map, credential, table.clone(), behaviour.clone()));
    }
    ensure!(nodes.len() == names.len(), "not all of those are stand-ins");
    let nodes = try_join_all(nodes).await?;
    let running = nodes.iter().map(|node| node.client.env().spawn_owned(node.clone().run()));
    tokio::try_join!(FuturesUnordered::from_iter(running).try_collect::<()>(), table.follow(&nodes))
        .map(drop)
}

/// A map reaches the metadata nodes a moment after the registry has taken it.
async fn map_with(deployment: &Deployment, names: &[String]) -> Result<Arc<ClusterMap>> {
    let admin = admin(deployment).await?;
    let refreshing = async {
        while admin.map().nodes.values().filter(|it| names.contains(&it.name)).count() < names.len()
        {
            tokio::time::sleep(tidewater_maintenance::POLL_PERIOD).await;
            admin.refresh_map().await?;
        }
        Ok(admin.map())
    };
    tokio::time::timeout(TIMEOUT, refreshing).await.context("not all of those are in the map")?
}
