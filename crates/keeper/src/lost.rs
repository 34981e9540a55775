//! Telling a file that no region has from one that is only out of reach.
//!
//! The answer erases nothing and stops no retry. It only keeps `sync --contents` from waiting for a
//! file that will not come, and has `status` report the file.

use futures::future::join_all;
use tidewater_protocol::RegionId;
use tidewater_protocol::block::{ConfirmBlock, Refusal, SpanId};
use tidewater_protocol::volume::{DiskAt, Epoch};

use crate::keeper::{Keeper, Setback};

impl Keeper {
    /// Whether every region's nodes say that they have too few blocks of a span to read it.
    pub async fn is_lost(&self, span: SpanId, origin: RegionId) -> bool {
        for region in [self.region].into_iter().chain(self.other_regions(origin)) {
            let Ok((_, site)) = self.mirror.site(span.volume, region) else {
                // The origin has a site, whether or not this node has heard of it.
                if region == origin {
                    return false;
                }
                continue;
            };
            let may_hold = |(index, at): (usize, DiskAt)| async move {
                let call =
                    ConfirmBlock { disk: at.disk, epoch: Epoch::ANY, block: span.block(index) };
                let answer = self.ask(at.node, call).await;
                !matches!(answer, Err(Setback::Disk(Refusal::Missing | Refusal::NoSuchDisk)))
            };
            let answers = join_all(site.holders().map(may_hold)).await;
            if answers.into_iter().filter(|&may_hold| may_hold).count() >= span.geometry.data() {
                return false;
            }
        }
        true
    }
}
