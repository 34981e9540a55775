//! Which regions are short of room, by the last answer known. While any is, history counts against quotas.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidewater_protocol::policy::RegionSet;
use tidewater_protocol::volume::{Health, RegionHealth};
use tidewater_protocol::write::{NewContents, Op};
use tidewater_protocol::{GroupId, RegionId, RpcError};
use tokio::time::{Instant, sleep};

use super::ask;
use super::ledger::{LOOK_PERIOD, TIMEOUT};
use crate::holds::{is_short, room_until_short};
use crate::node::Node;

/// How often a node asks: as often as disks report, or seldom while every region is far from short.
const PERIOD: Duration = Duration::from_millis(500);
const AMPLE_PERIOD: Duration = Duration::from_secs(10);

/// A region is far from short if it can take this much more, which is a minute of the most that is written.
const AMPLE_BYTES: u64 = 1 << 40;

/// The most that a file's byte takes on a region's disks.
const COPIES: u64 = 3;

/// Writes may pass the mark unseen by one part in so many of a region. Else they would crawl just below it.
const OVERSHOOT_PARTS: u64 = 50;

/// What a node knows of the regions' room.
#[derive(Default)]
pub struct Shortage(Mutex<Known>);

#[derive(Default)]
struct Known {
    short_regions: RegionSet,
    /// How many bytes of files can be saved before a region is short. Nothing if that is far off, or unknown.
    headroom: Option<u64>,
    /// The bytes that this node has let be saved below quotas in this period and the two before, which the last answer may lack.
    unseen: [u64; 3],
}

impl Shortage {
    pub fn is_on(&self) -> bool {
        self.0.lock().short_regions.count() > 0
    }

    /// If `op` stores blocks, waits until the saves before it are known not to have made a region short, or to have.
    /// One job can fill the last tenth of a small cluster between two reports of its disks.
    pub async fn pace(&self, op: &Op) -> Result<(), RpcError> {
        let deadline = Instant::now() + TIMEOUT;
        while stored_bytes(op) > 0 && !self.is_on() && self.0.lock().may_be_short() {
            if Instant::now() >= deadline {
                return Err(RpcError::Behind);
            }
            sleep(LOOK_PERIOD).await;
        }
        Ok(())
    }

    pub fn note_granted(&self, op: &Op) {
        let unseen = &mut self.0.lock().unseen[0];
        *unseen = unseen.saturating_add(stored_bytes(op));
    }
}

impl Known {
    fn may_be_short(&self) -> bool {
        self.headroom.is_some_and(|it| self.unseen.into_iter().fold(0, u64::saturating_add) > it)
    }
}

/// A move, a copy or a link takes no room on the disks, whatever it is charged.
fn stored_bytes(op: &Op) -> u64 {
    let Op::Save { file, .. } = op else { return 0 };
    match &file.contents {
        NewContents::Stored(layout) | NewContents::Patched(layout, _) => layout.size(),
        _ => 0,
    }
}

/// A region of whose disks none answers stays as it was, and so do all while the registry gives no answer.
pub async fn watch(node: Arc<Node>) {
    let mut period = PERIOD;
    loop {
        sleep(std::mem::replace(&mut period, PERIOD)).await;
        let answer = match node.quotas.has_quotas() {
            true => ask(&node, GroupId::Registry, &Health).await.ok(),
            false => None,
        };
        let (map, mut known) = (node.map(), node.quotas.shortage.0.lock());
        known.unseen = [0, known.unseen[0], known.unseen[1]];
        let Some(regions) = answer else { continue };
        let of = |id: RegionId| regions.get(usize::from(id.0)).filter(|it| it.capacity_bytes > 0);
        let was_short = known.short_regions;
        known.short_regions = map
            .region_ids()
            .filter(|&id| of(id).map_or(was_short.contains(id), is_short))
            .collect();
        let is_ample = |it: &RegionHealth| room_until_short(it) >= AMPLE_BYTES;
        let headroom = |it: &RegionHealth| {
            room_until_short(it).max(it.capacity_bytes / OVERSHOOT_PARTS) / COPIES
        };
        known.headroom =
            map.region_ids().filter_map(of).filter(|it| !is_ample(it)).map(headroom).min();
        if map.region_ids().all(|id| of(id).is_some_and(is_ample)) {
            period = AMPLE_PERIOD;
        }
    }
}
