//! The one mirror of the volumes that the stand-ins of a process share.

use std::sync::Arc;

use anyhow::{Context, Result};
use parking_lot::RwLock;
use tidewater_maintenance::{Learned, POLL_PERIOD, VolumeTable};
use tidewater_protocol::registry::VolumeEdit;
use tidewater_protocol::volume::Volume;
use tidewater_protocol::{GroupId, HashMap, HashSet, NodeId, VolumeId};
use tokio::time::sleep;

use crate::node::StandIn;

pub struct SharedTable(RwLock<VolumeTable>);

impl Default for SharedTable {
    fn default() -> SharedTable {
        SharedTable(RwLock::new(VolumeTable::new(NodeId(0))))
    }
}

impl SharedTable {
    pub fn get(&self, id: VolumeId) -> Option<Arc<Volume>> {
        self.0.read().get(id)
    }

    /// Keeps the table up to date, and tells each of `nodes` when one of its disks is made a successor.
    pub async fn follow(&self, nodes: &[Arc<StandIn>]) -> Result<()> {
        let client = &nodes.first().context("name a stand-in")?.client;
        let nodes: HashMap<_, _> = nodes.iter().map(|node| (node.id, node)).collect();
        let mut begun = HashSet::default();
        loop {
            let call = self.0.read().next_call();
            if let Ok(changes) = client.call_replica(GroupId::Registry, &call).await {
                let whole = changes.volumes.iter().flat_map(|volume| {
                    volume.sites.values().map(|site| (volume.id, &site.successors))
                });
                let edited = changes.edits.iter().filter_map(|edit| match &**edit {
                    VolumeEdit::Site(id, _, edit) => Some((*id, &edit.successors)),
                    VolumeEdit::Opened(..) => None,
                });
                for (id, successors) in whole.chain(edited) {
                    for &next in successors {
                        if let Some(node) = nodes.get(&next.at.node)
                            && begun.insert((id, next.at.disk, next.since.0))
                        {
                            node.succeed_later(id, next);
                        }
                    }
                }
                if self.0.write().learn(&changes) == Learned::Some {
                    continue;
                }
            }
            sleep(POLL_PERIOD).await;
        }
    }
}
