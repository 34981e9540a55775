//! Keeping the region's tide mark, so that it can tell when its metadata nodes are rolled back.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tidewater_protocol::Time;
use tidewater_protocol::node::Hello;
use tidewater_protocol::witness::Testimony;
use tokio::time::sleep;

use crate::worker::Maintenance;

/// How often the mark is stored, however many writes there are. A guess: it takes a seek from one disk, and
/// a rollback of whole machines by less than this can go unnoticed.
const STORE_PERIOD: Duration = Duration::from_secs(5);

/// How often the stored mark is compared with the region's. A guess.
const REVIEW_PERIOD: Duration = Duration::from_secs(10);

/// A mark that is less far ahead of the region's is soon overtaken. A guess, well above the delays
/// of gossip.
const FAR_AHEAD: Duration = Duration::from_secs(5);

impl Maintenance {
    /// Stores the last mark that this node has heard of. No write waits for that.
    pub(crate) async fn store_tide_mark(self: Arc<Self>) {
        let mut stored = Time::ZERO;
        loop {
            sleep(STORE_PERIOD).await;
            let mark = self.client.tide_mark();
            let news = Testimony { tide_mark: mark, ..Testimony::default() };
            if mark != stored && self.storage.add_testimony(news).await.is_ok() {
                stored = mark;
            }
        }
    }

    /// A mark beyond what most of a set know was given up with a restore from a backup. It would make
    /// the region take its disks for old until that time came round again.
    pub(crate) async fn forget_lost_tide_marks(self: Arc<Self>) {
        loop {
            sleep(REVIEW_PERIOD).await;
            // The question takes less than the margin, which so covers the marks that are told meanwhile.
            if !self.client.is_in_primary()
                && let Ok(stored) = self.storage.testimony().await
                && stored.tide_mark > self.client.tide_mark() + FAR_AHEAD
                && let Some(mark) = self.mark_of_majority(FAR_AHEAD / 2).await
                && stored.tide_mark > mark + FAR_AHEAD
            {
                tracing::warn!("the stored tide mark is of a time that the cluster has given up");
                _ = self.storage.lower_tide_mark(mark + FAR_AHEAD).await;
            }
        }
    }

    /// A mark that covers every write that the region has answered. A node that has rebooted has none.
    async fn mark_of_majority(&self, timeout: Duration) -> Option<Time> {
        let map = self.client.map();
        let (set, hello) = (map.sets(self.region).first()?, Hello { map_version: map.version });
        let peers = set.iter().filter_map(|&node| self.peer(node).ok());
        let welcomes = join_all(peers.map(|peer| peer.call_within(timeout, &hello))).await;
        // One that has a newer map may have been replaced, and hear of the mark no more.
        let current = welcomes.into_iter().flatten().filter(|it| it.map.is_none());
        let marks: Vec<_> = current.map(|it| it.mark).filter(|&mark| mark > Time::ZERO).collect();
        marks.iter().copied().max().filter(|_| marks.len() > set.len() / 2)
    }
}
