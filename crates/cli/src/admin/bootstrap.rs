//! `admin bootstrap`.

use std::collections::BTreeSet;

use anyhow::{Result, bail};
use futures::future::join_all;
use tidewater_protocol::{NodeKind, node};
use tokio::time::{Instant, sleep};

use super::{CALL_TIMEOUT, Cluster, POLL_PERIOD};
use crate::exit::Exit;
use crate::output::some_of;

/// Start a new cluster with an empty tree, once all of its nodes are running
///
/// A cluster never does that by itself, since it cannot tell that it is new and has not merely lost its
/// disks. So run this once, and never from a script that runs at boot. It does nothing to a cluster
/// that any node has seen in use.
#[derive(Clone, clap::Args)]
#[command(after_help = "Example:\n  tidewater --cluster deploy/cluster.toml admin bootstrap")]
pub struct Bootstrap;

impl Bootstrap {
    pub async fn run(self, cluster: &Cluster<'_>) -> Result<()> {
        let (client, deadline) = (&cluster.client, Instant::now() + cluster.options.timeout);
        let map = client.map();
        loop {
            // A node that is down or restarts is told in a later round.
            let told = map.nodes_in(map.primary, NodeKind::Meta).map(async |(id, it)| {
                let peer = client.peers().node(id, &it.address);
                peer.call_within(CALL_TIMEOUT, &node::Bootstrap).await
            });
            join_all(told).await;
            let status = client.status().await?;
            let leading = status.nodes.iter().flat_map(|(&id, node)| {
                node.replicas.iter().filter(move |it| it.leader == Some(id)).map(|it| it.group)
            });
            if BTreeSet::from_iter(leading).len() == map.shards.groups().count() {
                return Ok(());
            }
            if Instant::now() >= deadline {
                break;
            }
            sleep(POLL_PERIOD).await;
        }
        let roll_call = cluster.roll_call().await.into_iter();
        let absent: Vec<_> = roll_call.filter(|(_, it)| it.is_none()).map(|it| it.0).collect();
        if absent.is_empty() {
            bail!(Exit::no("some node has seen this cluster in use; see `tidewater status`"));
        }
        bail!(Exit::retry_later(format!("every node must be running: start {}", some_of(&absent))))
    }
}
