//! `admin finalize`.

use anyhow::Result;
use tidewater_client::upgrade::{Obstacle, Servers};
use tidewater_protocol::{ClusterMap, NodeId};
use tokio::time::{sleep, timeout};

use super::{CALL_TIMEOUT, Cluster, POLL_PERIOD};
use crate::exit::Exit;
use crate::output::{self, some_of};

/// End an upgrade: let the cluster store this release's formats. There is no going back afterwards
///
/// Every server must answer, and run a release with the same format level as this program. If the command is
/// interrupted, run it again. If there is nothing to finalize, it does nothing.
#[derive(Clone, clap::Args)]
#[command(after_help = "Example:\n  tidewater admin finalize")]
pub struct Finalize {}

impl Finalize {
    pub async fn run(self, cluster: &Cluster<'_>) -> Result<()> {
        let map = cluster.next_map().await?;
        let marked = Servers::new(&cluster.client, &map).mark().await;
        let Some(level) = marked.map_err(|obstacle| explain(&map, obstacle))? else {
            return output::lines([format!("Nothing to do: the cluster is at {}.", map.level)]);
        };
        let version = map.version;
        cluster.set_map(ClusterMap { level, ..map }).await?;
        // A command that starts next should find the level in its map, whichever node gives it that.
        let spread = async {
            while let Ok(status) = cluster.client.status().await
                && status.nodes.values().any(|node| node.map_version < version)
            {
                sleep(POLL_PERIOD / 5).await;
            }
        };
        _ = timeout(CALL_TIMEOUT, spread).await;
        output::lines([format!("Finalized: the cluster is at {level}.")])
    }
}

fn explain(map: &ClusterMap, obstacle: Obstacle) -> Exit {
    let names = |ids: &[NodeId]| {
        some_of(&ids.iter().map(|id| map.nodes[id].name.clone()).collect::<Vec<_>>())
    };
    match obstacle {
        Obstacle::Newer(nodes) => Exit::no(format!(
            "this program is older than that of {}; run the servers' release",
            names(&nodes)
        )),
        Obstacle::Older(nodes) => Exit::no(format!(
            "an older release still runs on {}; upgrade every server first",
            names(&nodes)
        )),
        Obstacle::Lost(region) => Exit::no(format!(
            "the servers of {0} cannot be asked, since it is lost; run `tidewater admin rejoin {0}` or `retire-region {0}` first",
            map.region_name(region)
        )),
        Obstacle::Silent(nodes) => Exit::retry_later(format!(
            "no answer from {}; start what is down, or replace or remove it, and run this again",
            names(&nodes)
        )),
        Obstacle::Unmarked(node, reason) => Exit::retry_later(format!(
            "{} has not marked its data: {reason}. Other servers may have, and cannot go back; mend it and run this again",
            names(&[node])
        )),
    }
}
