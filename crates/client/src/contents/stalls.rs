//! Telling a storage node that stands still from a disk that is slow, soon enough to go elsewhere.
//!
//! A connection takes a second or more to give up its node. A call that has somewhere else to go asks sooner, with a
//! question that the node answers from memory.

use std::future::pending;
use std::pin::pin;
use std::time::Duration;

use tidewater_protocol::volume::GetVolume;
use tidewater_protocol::{ClusterMap, NodeId, VolumeId};
use tokio::time::{sleep, timeout};

use super::BlockIo;

/// A call waits one such step before its node is asked, and three more for the answer. Together they leave 70 ms of
/// the 250 that a paused node may cost. Several steps keep a pause of this process from being blamed on the node.
pub const STALL_STEP: Duration = Duration::from_millis(45);
const STEPS_TO_ANSWER: usize = 3;

/// A node that has answered is asked again after so many steps, so that slow calls do not multiply. A guess.
const STEPS_BETWEEN_PROBES: u32 = 10;

impl BlockIo {
    /// Returns if `node` stands still. It is to be raced against a call that has just been made.
    pub async fn until_stalled(&self, map: &ClusterMap, node: NodeId, step: Duration) {
        sleep(step + self.timeouts.queueing).await;
        let Ok(peer) = self.peer(map, node, 0) else { return pending().await };
        let question = GetVolume { region: map.nodes[&node].region, id: VolumeId(u32::MAX) };
        loop {
            let (heard, mut answer) = (peer.heard(), pin!(peer.call(&question)));
            let mut steps = 0;
            while timeout(step, &mut answer).await.is_err() {
                steps += 1;
                if steps == STEPS_TO_ANSWER && peer.heard() == heard {
                    return;
                }
            }
            sleep(step * STEPS_BETWEEN_PROBES).await;
        }
    }
}
