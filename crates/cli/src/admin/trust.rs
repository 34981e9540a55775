//! `admin set --trust-marks`. The setting is in no log, so every metadata node is told of it.

use anyhow::{Result, bail};
use futures::future::join_all;
use tidewater_protocol::node::{MarkFound, SetTrust, Trust};
use tidewater_protocol::{ClusterMap, NodeId, NodeKind};
use tokio::time::{Instant, sleep};

use super::{CALL_TIMEOUT, Cluster, POLL_PERIOD};
use crate::exit::Exit;
use crate::output::{self, some_of};

/// `map` must have been confirmed by the registry, so that it names every node.
pub async fn set(cluster: &Cluster<'_>, map: &ClusterMap, is_on: bool) -> Result<()> {
    let deadline = Instant::now() + cluster.options.timeout;
    loop {
        let untold = tell_all(cluster, map, is_on).await?;
        let names = some_of(&untold);
        if untold.is_empty() {
            return Ok(());
        } else if is_on {
            return output::lines([format!(
                "Not told: {names}. A node hears of it when it is back, and its mark is trusted from then on."
            )]);
        } else if Instant::now() >= deadline {
            // Together with one node from an old image, it could be a majority that still trusts.
            bail!(Exit::retry_later(format!(
                "marks may still be trusted by {names}. Start or replace what is down, rejoin or retire a lost region, and run this again. Restore no machine until then"
            )));
        }
        sleep(POLL_PERIOD).await;
    }
}

/// Returns the names of the nodes that may not have stored it.
async fn tell_all(cluster: &Cluster<'_>, map: &ClusterMap, is_on: bool) -> Result<Vec<String>> {
    let (client, status) = (&cluster.client, cluster.client.status().await?);
    let name = |id: &NodeId| status.map.nodes[id].name.clone();
    let bare = status.nodes.iter().filter(|(_, it)| it.high_water.found == MarkFound::NoDevice);
    let bare: Vec<_> = bare.map(|(id, _)| name(id)).collect();
    if is_on && !bare.is_empty() {
        bail!(Exit::no(format!(
            "there is no mark to trust on {}. Add `mark_dir` to each one's configuration, and restart them in turn",
            some_of(&bare)
        )));
    }
    let trust = Trust { version: status.trust().version.saturating_add(1), is_on };
    // A lost region cannot be told, and would come back trusting its marks.
    let nodes = map.nodes.iter().filter(|(_, node)| node.kind == NodeKind::Meta);
    let calls = nodes.map(async |(&id, node)| {
        let peer = client.peers().node(id, &node.address);
        let stored = peer.call_within(CALL_TIMEOUT, &SetTrust(trust)).await;
        (stored != Ok(trust)).then(|| node.name.clone())
    });
    Ok(join_all(calls).await.into_iter().flatten().collect())
}
