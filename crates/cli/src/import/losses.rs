//! Finding the copies that are listed, though their bytes went with a region.

use tidewater_client::{Client, DirId, Result};
use tidewater_protocol::{File, PrimaryEpoch};

/// One byte in so many is read. A file is copied abroad in spans, which are seldom shorter.
const PROBE_STEP_BYTES: usize = 4 << 20;

/// Whether `copy` cannot be read. It is tried only if a region may have been lost. That can be this one, if it has been rebuilt.
pub async fn is_lost(client: &Client, copy: &File, at: (DirId, &[u8])) -> bool {
    let map = client.map();
    let has_lost_region =
        map.epoch > PrimaryEpoch::default() || map.region_ids().count() < map.regions.len();
    has_lost_region
        && copy.records().next().is_some()
        && probe(client, at, copy.size()).await.is_err()
}

async fn probe(client: &Client, at: (DirId, &[u8]), size: u64) -> Result<()> {
    let reader = client.without_links_in_last(1).open(at).await?;
    for offset in (0..size).rev().step_by(PROBE_STEP_BYTES) {
        reader.read_at(offset, 1).await?;
    }
    Ok(())
}
