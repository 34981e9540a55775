//! What is wrong with a cluster, and what to do about it.
//!
//! `tidewater status`, `admin wait-healthy` and the web console all go by [`examine`], so they cannot disagree.

mod primary;
mod racks;
mod storage;
mod troubles;
pub mod words;

use std::time::Duration;

use futures::future::join_all;
use tidewater_client::{Client, ClusterStatus, Result};
use tokio::time::{Instant, sleep};

use self::storage::Storage;
pub use self::troubles::{Trouble, Verdict};

/// A group that is being handed over has no leader for a few round trips, which is no failure. A guess.
const HAND_OVER_TIME: Duration = Duration::from_secs(1);

/// Nor is it one if a node hears of the new leader a little later, or if intents have waited for it. A guess.
const SETTLING_TIME: Duration = Duration::from_secs(3);

/// How a cluster is.
pub struct Health {
    /// What its nodes say, with the disks that were not found just now counted as lost.
    pub status: ClusterStatus,
    /// The worst first.
    pub troubles: Vec<Trouble>,
    /// For each region, how fast it has copied from the others in the last ten seconds. Only an admin is told.
    pub copy_bytes_per_s: Vec<Option<u64>>,
}

/// Asks every node. What a change of leader shows for a moment is asked about again, for up to three seconds.
pub async fn examine(client: &Client) -> Result<Health> {
    let began = Instant::now();
    loop {
        let (status, storage) = ask_once(client).await?;
        let are_all_led = status.map.shards.groups().all(|group| status.leader(group).is_some());
        if (are_all_led || began.elapsed() >= HAND_OVER_TIME)
            && (!troubles::may_pass(&status) || began.elapsed() >= SETTLING_TIME)
        {
            let copy_bytes_per_s = storage.iter().map(|it| it.copy_bytes_per_s).collect();
            return Ok(Health {
                troubles: troubles::find(&status, &storage),
                status,
                copy_bytes_per_s,
            });
        }
        sleep(HAND_OVER_TIME / 10).await;
    }
}

async fn ask_once(client: &Client) -> Result<(ClusterStatus, Vec<Storage>)> {
    let map = client.map();
    let storage = join_all(map.region_ids().map(|region| Storage::ask(client, region)));
    let (status, storage) = tokio::join!(client.status(), storage);
    let mut status = status?;
    for (region, storage) in map.region_ids().zip(&storage) {
        // A region that cannot be reached from here at all may only be cut off.
        let is_reached = status.nodes.keys().any(|id| status.map.nodes[id].region == region);
        if let Some(health) = status.storage.get_mut(usize::from(region.0)).filter(|_| is_reached) {
            storage.correct(health);
        }
    }
    Ok((status, storage))
}
