//! Finding the copies that are listed, though their bytes are lost.

use tidewater_client::{Client, ClusterStatus, DirId, Result};
use tidewater_protocol::volume::RegionHealth;
use tidewater_protocol::{File, PrimaryEpoch, Time};
use tokio::sync::OnceCell;

/// One byte in so many is read. A file is copied abroad in spans, of which only the last is shorter.
const PROBE_STEP_BYTES: usize = 4 << 20;

/// Tries only the copies that may be lost, by what the cluster says when the first is met.
#[derive(Default)]
pub struct Losses {
    /// Those that were saved from this time on.
    doubted_from: OnceCell<Option<Time>>,
}

impl Losses {
    /// Whether `copy` cannot be read.
    pub async fn has(&self, client: &Client, copy: &File, at: (DirId, &[u8])) -> bool {
        if copy.records().next().is_none() {
            return false;
        }
        let ask = async || client.status().await.map_or(Some(Time::ZERO), |it| doubted_from(&it));
        match *self.doubted_from.get_or_init(ask).await {
            Some(from) => probe(client, at, copy.size(), from).await.is_err(),
            None => false,
        }
    }
}

/// A file that waits to be copied may have gone with its region, though nobody has found that out yet.
fn doubted_from(status: &ClusterStatus) -> Option<Time> {
    let map = &status.map;
    let is_hurt = |it: &RegionHealth| {
        it.lost_spans > 0 || it.unreadable_volumes > 0 || it.suspect_volumes > 0
    };
    let may_have_lost_any = map.epoch > PrimaryEpoch::default()
        || map.region_ids().count() < map.regions.len()
        || map.region_ids().any(|it| status.lost_files(it) > 0)
        || status.storage.is_empty()
        || status.storage.iter().any(is_hurt)
        || status.broken_files() > 0
        || status.is_being_mended();
    let replicas = status.nodes.values().flat_map(|it| &it.replicas);
    replicas.filter_map(|it| it.oldest_copy).chain(may_have_lost_any.then_some(Time::ZERO)).min()
}

async fn probe(client: &Client, at: (DirId, &[u8]), size: u64, from: Time) -> Result<()> {
    let found = client.without_links_in_last(1).lookup(at).await?;
    if found.value.since >= from {
        let reader = client.open_found(found).await?;
        for offset in (0..size).rev().step_by(PROBE_STEP_BYTES) {
            reader.read_at(offset, 1).await?;
        }
    }
    Ok(())
}
