//! Checks of what no answer to a client shows: that space comes back, that blocks are repaired, that
//! all work ends, that new files have the right date, and that `status` tells the truth.

mod rest;
mod status;

use std::time::Duration;

use tidewater_check::Depth;
use tidewater_protocol::{RegionId, Role};
use tokio::time::sleep;

pub use self::rest::{until_pools_are_whole, until_quiet};
pub use self::status::{NOTICE_TIME, until_loss_is_reported, until_status_is_ok, watch_status};
use crate::archive::{Blocks, Saved};
use crate::check::Violation;
use crate::cluster::{Cluster, TIMEOUT};

/// The pause between two looks that each read every disk.
const LOOK_INTERVAL: Duration = Duration::from_secs(1);

/// Far more than a save takes, and far less than a clock is set wrong by.
const DATE_TOLERANCE: Duration = Duration::from_secs(10);

/// Waits until `check --contents` finds nothing in any region, as it must after one scrub.
pub async fn until_sound(cluster: &Cluster) -> Result<(), Violation> {
    for region in cluster.map().region_ids() {
        let admin = cluster.caller_as(region, Role::Admin).await?.client;
        let is_sound = async || match tidewater_check::check(&admin, Depth::Contents).await {
            Ok(found) if found.problems.is_empty() => Ok(()),
            found => {
                sleep(LOOK_INTERVAL).await;
                Err(format!("the check of region {region} ends in {found:?}"))
            }
        };
        cluster.world.until(TIMEOUT, is_sound).await?;
    }
    Ok(())
}

/// With every wall clock right, a new file must come to be dated by them.
pub async fn until_dates_are_right(cluster: &Cluster) -> Result<(), Violation> {
    let client = cluster.caller(RegionId::FIRST).await?.client;
    let is_right = async || {
        client.put("/dated", Vec::new()).await.map_err(|error| error.to_string())?;
        let stat = client.lstat("/dated").await.map_err(|error| error.to_string())?;
        client.remove("/dated").await.map_err(|error| error.to_string())?;
        let error = Duration::from_nanos(stat.times.mtime_ns.abs_diff(client.env().wall_time().0));
        if error > DATE_TOLERANCE {
            sleep(LOOK_INTERVAL).await;
            return Err(format!("the date of a new file is wrong by {error:?}"));
        }
        Ok(())
    };
    cluster.world.until(TIMEOUT, is_right).await
}

/// Removes everything, and waits until no disk of any region holds a block. The history is left out
/// of this, so it must have been checked before.
pub async fn until_all_space_is_back(cluster: &Cluster) -> Result<(), Violation> {
    cluster.world.note("removing everything");
    let client = cluster.caller(RegionId::FIRST).await?.client;
    for (name, _) in client.list("/").await.map_err(Violation::of)?.entries {
        client.remove_all(format!("/{name}")).await.map_err(Violation::of)?;
    }
    for region in cluster.map().region_ids() {
        until_none(cluster, region, |blocks| blocks.names().next().cloned()).await?;
    }
    Ok(())
}

/// Waits until `region` has erased a file that was removed.
pub async fn until_erased(
    cluster: &Cluster,
    region: RegionId,
    file: &Saved,
) -> Result<(), Violation> {
    until_none(cluster, region, |blocks| blocks.of(file.id).next().map(|(.., name)| name.clone()))
        .await
}

async fn until_none(
    cluster: &Cluster,
    region: RegionId,
    unwanted: impl Fn(&Blocks) -> Option<String>,
) -> Result<(), Violation> {
    let is_gone = async || {
        let Some(block) = unwanted(&Blocks::on_running_nodes(cluster, region)) else {
            return Ok(());
        };
        sleep(LOOK_INTERVAL).await;
        Err(format!("space has not come back: region {region} still holds {block}"))
    };
    cluster.world.until(TIMEOUT, is_gone).await
}
