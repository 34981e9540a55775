//! Finding the copies that are listed, though their bytes went with a region.

use tidewater_client::{Client, DirId, Result};
use tidewater_protocol::{Contents, File, PrimaryEpoch};

/// One byte in so many is read. A file is copied abroad in spans, which are seldom shorter.
const PROBE_STEP_BYTES: usize = 4 << 20;

/// Whether `copy` cannot be read. Only one that may have been written in a lost region is tried.
pub async fn is_lost(client: &Client, copy: &File, at: (DirId, &[u8])) -> bool {
    let map = client.map();
    let has_lost_region =
        map.epoch > PrimaryEpoch::default() || map.region_ids().count() < map.regions.len();
    let is_from_here = match &copy.contents {
        Contents::Stored(stored) => {
            stored.layout.as_ref().is_some_and(|it| it.origin == client.region())
        }
        _ => true,
    };
    has_lost_region
        && (!is_from_here || copy.tail.is_some())
        && probe(client, at, copy.size()).await.is_err()
}

async fn probe(client: &Client, at: (DirId, &[u8]), size: u64) -> Result<()> {
    let reader = client.without_links_in_last(1).open(at).await?;
    for offset in (0..size).rev().step_by(PROBE_STEP_BYTES) {
        reader.read_at(offset, 1).await?;
    }
    Ok(())
}
