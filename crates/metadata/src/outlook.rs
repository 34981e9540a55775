//! Telling clients what would keep a save from succeeding, so that a mount can fail a `write` without asking.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use tidewater_namespace::registry::StorageView;
use tidewater_net::Router;
use tidewater_protocol::block::FULL_BLOCK_BYTES;
use tidewater_protocol::node::{GetOutlook, Outlook};
use tidewater_protocol::volume::{OpenVolumes, Probe};
use tidewater_protocol::{GroupId, MAX_INLINE_BYTES, Method, codec};
use tokio::sync::watch;
use tokio::time::sleep;

use crate::census::survey_aside;
use crate::node::Node;

const POST_PERIOD: Duration = Duration::from_millis(100);

/// How often the room on the storage nodes is added up: as often as they report it, or seldom while it is ample.
const SURVEY_PERIOD: Duration = Duration::from_millis(500);
const AMPLE_SURVEY_PERIOD: Duration = Duration::from_secs(10);

/// Room is ample above this, which is a minute of the most that is written.
const AMPLE_BYTES: u64 = 1 << 40;

pub struct Lookout {
    node: Arc<Node>,
    storage_room_bytes: AtomicU64,
    poster: watch::Sender<Bytes>,
}

impl Lookout {
    pub fn new(node: &Arc<Node>, router: &mut Router) -> Arc<Lookout> {
        let (node, poster) = (node.clone(), watch::Sender::default());
        let lookout = Arc::new(Lookout { node, storage_room_bytes: u64::MAX.into(), poster });
        router.post(Method::GetOutlook, lookout.poster.subscribe());
        router.on(&lookout, async |lookout, _, GetOutlook| Ok(lookout.outlook()));
        lookout
    }

    pub async fn run(self: Arc<Self>) {
        tokio::join!(self.survey(), self.post());
    }

    fn outlook(&self) -> Outlook {
        let room_bytes = match self.node.reserve.refuses_growth() {
            true => 0,
            false => self.storage_room_bytes.load(Relaxed),
        };
        let is_cut_off = !self.node.is_primary() && self.node.suspects_cut();
        Outlook { room_bytes, is_cut_off, has_quotas: self.node.quotas.has_quotas() }
    }

    /// Posts when the last poster has ceased to be true, or names less than a quarter of the room.
    async fn post(&self) {
        let mut posted = Outlook::CLEAR;
        loop {
            sleep(POST_PERIOD).await;
            let now = self.outlook();
            if (now.is_cut_off, now.has_quotas) != (posted.is_cut_off, posted.has_quotas)
                || !(now.room_bytes / 4..=now.room_bytes).contains(&posted.room_bytes)
            {
                posted = now.rough();
                self.poster.send_replace(codec::encode(&posted).into());
            }
        }
    }

    async fn survey(self: &Arc<Self>) {
        let node = &self.node;
        loop {
            let map = node.map();
            let room_bytes = match map.replicas(GroupId::Registry, node.region) {
                holders if holders.contains(&node.id) => {
                    let lookout = self.clone();
                    survey_aside(node, move |it| lookout.room_in(&it)).await
                }
                holders => node.call_any(holders, &GetOutlook).await.map(|it| it.room_bytes),
            };
            let room_bytes = room_bytes.ok();
            let is_ample = room_bytes.is_some_and(|it| it > AMPLE_BYTES && it < u64::MAX);
            self.storage_room_bytes.store(room_bytes.unwrap_or(u64::MAX), Relaxed);
            sleep(if is_ample { AMPLE_SURVEY_PERIOD } else { SURVEY_PERIOD }).await;
        }
    }

    /// The longest file that the region's disks may have room for. Disks that are silent may be back in a moment, so
    /// while many are, only volumes that are known to be full count.
    fn room_in(&self, storage: &StorageView) -> u64 {
        let region = self.node.region;
        let call = OpenVolumes { region, avoid_nodes: Vec::new(), avoid_disks: Vec::new() };
        let open = storage.opening(&call, self.node.env.random());
        let health = storage.health(region, region, &Probe::default());
        let is_whole = health.ready && health.disks > 0 && health.endangered_volumes == 0;
        let blocks_in_a_span = open.volumes_for(None).first().map_or(1, |it| it.geometry.data());
        let room_bytes = match open.longest_span_bytes() {
            // Where no full span fits, a file has just one.
            bytes if bytes < blocks_in_a_span * FULL_BLOCK_BYTES && open.lacks_room() => {
                bytes as u64
            }
            _ if is_whole => health.available_bytes,
            _ => u64::MAX,
        };
        room_bytes.max(MAX_INLINE_BYTES as u64)
    }
}
