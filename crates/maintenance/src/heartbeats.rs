//! Sending heartbeats. A replica of the registry that has acknowledged the last one is sent only what has changed.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidewater_client::Client;
use tidewater_protocol::registry::{DiskReport, Heartbeat};
use tidewater_protocol::{GroupId, NodeId};

use crate::NewDisks;

/// For how long a heartbeat may wait to be sent and answered. Only its arrival matters by then.
const TIMEOUT: Duration = Duration::from_secs(10);

/// The age of a scrub grows all the time, and is news once it has grown by one part in this many.
const SCRUB_AGE_PARTS: u32 = 100;

/// What one storage node has told the registry.
pub struct Heartbeats {
    client: Client,
    /// The last heartbeat, whole.
    last: Heartbeat,
    /// The sequence number of the last heartbeat that each replica could use.
    acknowledged: Arc<Mutex<BTreeMap<NodeId, u64>>>,
}

impl Heartbeats {
    /// For a node that has just started.
    pub fn new(node: NodeId, client: Client, new_disks: NewDisks) -> Heartbeats {
        let last = Heartbeat {
            node,
            sequence: client.env().random(),
            is_whole: true,
            disks: Vec::new(),
            accepts_new_disks: new_disks == NewDisks::Accepted,
            tide_mark: client.tide_mark(),
        };
        Heartbeats { client, last, acknowledged: Arc::default() }
    }

    /// Tells every replica in every region of the disks that work.
    pub fn send(&mut self, disks: Vec<DiskReport>) {
        let (previous, map) = (self.last.sequence, self.client.map());
        let changes = self.advance(disks);
        for &replica in map.region_ids().flat_map(|id| map.replicas(GroupId::Registry, id)) {
            let is_in_step = self.acknowledged.lock().remove(&replica) == Some(previous);
            let heartbeat = changes.as_ref().filter(|_| is_in_step).unwrap_or(&self.last);
            let peer = self.client.peers().node(replica, &map.nodes[&replica].address);
            let (reply, sequence) = (peer.call_within(TIMEOUT, heartbeat), heartbeat.sequence);
            let acknowledged = self.acknowledged.clone();
            self.client.env().spawn(async move {
                if reply.await == Ok(true) {
                    acknowledged.lock().insert(replica, sequence);
                }
            });
        }
    }

    /// Makes the next heartbeat. Returns it with only the changes, unless a disk has come or gone.
    fn advance(&mut self, disks: Vec<DiskReport>) -> Option<Heartbeat> {
        let last = &mut self.last;
        (last.sequence, last.tide_mark) = (last.sequence.wrapping_add(1), self.client.tide_mark());
        if !last.disks.iter().map(|it| it.id).eq(disks.iter().map(|it| it.id)) {
            last.disks = disks;
            return None;
        }
        let mut changed = Vec::new();
        for (told, now) in last.disks.iter_mut().zip(disks) {
            let scrub_age = told.scrub_age;
            if *told != (DiskReport { scrub_age, ..now })
                || scrub_age.abs_diff(now.scrub_age) > scrub_age / SCRUB_AGE_PARTS
            {
                *told = now;
                changed.push(now);
            }
        }
        Some(Heartbeat { is_whole: false, disks: changed, ..*last })
    }
}
