//! Which regions are short of room, by the last answer known. While any is, history counts against quotas.

use std::sync::Arc;
use std::time::Duration;

use tidewater_protocol::volume::{Health, RegionHealth};
use tidewater_protocol::{GroupId, RegionId};
use tokio::time::sleep;

use super::ask;
use crate::holds::is_short;
use crate::node::Node;

/// How often a node asks: as often as disks report, or seldom while every region is far from short.
const PERIOD: Duration = Duration::from_millis(500);
const AMPLE_PERIOD: Duration = Duration::from_secs(10);

/// A region is far from short if it can take this much more, which is a minute of the most that is written.
const AMPLE_BYTES: u64 = 1 << 40;

/// A region of whose disks none answers stays as it was, and so do all while the registry gives no answer.
pub async fn watch(node: Arc<Node>) {
    let mut period = PERIOD;
    loop {
        sleep(std::mem::replace(&mut period, PERIOD)).await;
        if !node.quotas.has_quotas() {
            continue;
        }
        let Ok(regions) = ask(&node, GroupId::Registry, &Health).await else { continue };
        let (map, mut short) = (node.map(), node.quotas.short_regions.write());
        let of = |id: RegionId| regions.get(usize::from(id.0)).filter(|it| it.capacity_bytes > 0);
        let was_short = *short;
        *short = map
            .region_ids()
            .filter(|&id| of(id).map_or(was_short.contains(id), is_short))
            .collect();
        let is_ample = |it: &RegionHealth| {
            !is_short(&RegionHealth {
                used_bytes: it.used_bytes.saturating_add(AMPLE_BYTES),
                ..it.clone()
            })
        };
        if map.region_ids().all(|id| of(id).is_some_and(is_ample)) {
            period = AMPLE_PERIOD;
        }
    }
}
