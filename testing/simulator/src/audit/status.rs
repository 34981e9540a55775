//! Holds what `status` says against what is really on the disks.

use std::convert::Infallible;
use std::time::Duration;

use tidewater_client::{Client, ClusterStatus};
use tidewater_protocol::NodeKind;
use tokio::time::{Instant, sleep};

use super::LOOK_INTERVAL;
use crate::archive::{Archive, Saved};
use crate::check::Violation;
use crate::cluster::{Cluster, TIMEOUT};

/// How long `status` may take to learn of a loss. A disk counts as silent after two seconds, and the
/// nodes have a second and a half to answer.
pub const NOTICE_TIME: Duration = Duration::from_secs(5);

/// Fails if `status` goes on finding nothing wrong while some region cannot read a file of `archive`.
pub async fn watch_status(cluster: &Cluster, archive: &Archive) -> Result<Infallible, Violation> {
    let operator = cluster.operator().await?;
    let mut truthful_at = Instant::now();
    loop {
        sleep(LOOK_INTERVAL).await;
        let unreadable = |region| Some((region, archive.first_unreadable(cluster, region)?));
        match cluster.map().region_ids().find_map(unreadable) {
            Some((region, file)) if trouble(&operator).await.is_none() => {
                if truthful_at.elapsed() > NOTICE_TIME {
                    let path = &file.path;
                    return Err(Violation(format!(
                        "status is OK, but region {region} has lost {path}"
                    )));
                }
            }
            _ => truthful_at = Instant::now(),
        }
    }
}

/// With every node running, `status` must come to report a damaged file, unless it can still be read.
pub async fn until_loss_is_reported(cluster: &Cluster, file: &Saved) -> Result<(), Violation> {
    cluster.until_storage_is_whole().await?;
    let operator = cluster.operator().await?;
    let is_truthful = async || {
        if trouble(&operator).await.is_none() && operator.get(&file.path).await.is_err() {
            return Err(format!("status is OK, but {} cannot be read", file.path));
        }
        Ok(())
    };
    cluster.world.until(TIMEOUT, is_truthful).await
}

/// Waits until `status` finds nothing wrong, as it must once all is mended.
pub async fn until_status_is_ok(cluster: &Cluster) -> Result<(), Violation> {
    let operator = cluster.operator().await?;
    let is_ok = async || match trouble(&operator).await {
        None => Ok(()),
        Some(trouble) => {
            sleep(LOOK_INTERVAL).await;
            Err(format!("status still says that {trouble}"))
        }
    };
    cluster.world.until(TIMEOUT, is_ok).await
}

/// Why `tidewater status` would not say OK, if there is a reason.
async fn trouble(operator: &Client) -> Option<String> {
    let ClusterStatus { map, nodes, storage, .. } = match operator.status().await {
        Ok(status) if !status.storage.is_empty() => status,
        _ => return Some("no registry answers".into()),
    };
    for (&id, node) in map.nodes.iter().filter(|(_, node)| node.kind == NodeKind::Meta) {
        if nodes.get(&id).is_none_or(|status| !status.catching_up(id, &map).is_empty()) {
            return Some(format!("{} does not answer, or is catching up", node.name));
        }
    }
    let troubled = storage.iter().enumerate().find(|(_, health)| {
        health.degraded_volumes + health.suspect_volumes + health.lost_spans > 0
    });
    troubled.map(|(region, health)| format!("region {region} has {health:?}"))
}
