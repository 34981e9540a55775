//! How long a wait for contents goes on: for as long as copying makes progress, if only within one file.

use std::time::Duration;

use futures::future::join_all;
use tidewater_protocol::upkeep::LastCopied;
use tidewater_protocol::{NodeKind, RegionId, Time};
use tokio::time::Instant;

use crate::Client;

/// A copy that has met a setback rests for up to 10 s, and then takes a moment to get going.
const LONGEST_REST: Duration = Duration::from_secs(15);

/// Tells when a wait for files to be copied should end.
pub struct Copying {
    /// Where the bytes are to arrive, and the files that count.
    regions: Vec<RegionId>,
    born_by: Time,
    timeout: Duration,
    progressed: Instant,
}

impl Copying {
    /// For the files that were born by that time, which are to reach one of those `regions`.
    pub fn new(regions: Vec<RegionId>, born_by: Time, timeout: Duration) -> Copying {
        Copying { regions, born_by, timeout, progressed: Instant::now() }
    }

    /// Begins the timeout anew.
    pub fn note_progress(&mut self) {
        self.progressed = Instant::now();
    }

    /// Whether to give up. Before that, it asks the storage nodes.
    pub async fn has_stalled(&mut self, client: &Client) -> bool {
        self.progressed.elapsed() > self.timeout && !self.goes_on(client).await
    }

    /// Whether the storage nodes have lately made progress.
    pub async fn goes_on(&mut self, client: &Client) -> bool {
        let (map, call, mut asks) = (client.map(), LastCopied(self.born_by), Vec::new());
        for &region in &self.regions {
            asks.extend(
                map.nodes_in(region, NodeKind::Storage).map(|(id, _)| client.ask(&map, id, &call)),
            );
        }
        let ago = join_all(asks).await.into_iter().flatten().flatten().min();
        let recent = ago.filter(|&ago| ago < self.timeout);
        let Some(progressed) = recent.and_then(|ago| Instant::now().checked_sub(ago)) else {
            return false;
        };
        (self.progressed, self.timeout) = (progressed, self.timeout.max(LONGEST_REST));
        true
    }
}
