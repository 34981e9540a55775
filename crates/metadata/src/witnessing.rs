//! Having a storage node hear of each write before its client does.
//!
//! What the storage nodes [store](crate::vouch) is up to a second old, so voters that were restored from images could
//! lose their last second unnoticed. This fills the gap from a storage node's memory. A write waits for no disk, and not
//! at all while no storage node answers promptly.

use std::sync::Arc;
use std::time::Duration;

use tidewater_protocol::NodeKind;
use tidewater_protocol::witness::BriefWitness;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::node::Node;
use crate::vouch::testimony;

/// How long a write waits for its witness. A guess, far above a round trip within a region.
const TIMEOUT: Duration = Duration::from_millis(20);

/// How long a call may take before another node is tried, and the pause once all have failed. Guesses.
const CALL_TIMEOUT: Duration = Duration::from_millis(250);
const RETRY_PAUSE: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Witnessing {
    /// How many writes have asked for a witness, and how many of those have had one.
    asked: watch::Sender<u64>,
    heard: watch::Sender<u64>,
}

/// In `heard`, this lets all writes pass.
const NOBODY_ANSWERS: u64 = u64::MAX;

impl Witnessing {
    /// Returns once a storage node knows of all that this node has applied, unless none answers in time.
    pub async fn until_heard(&self) {
        self.asked.send_modify(|it| *it += 1);
        let (number, mut heard) = (*self.asked.borrow(), self.heard.subscribe());
        if timeout(TIMEOUT, heard.wait_for(|&it| it >= number)).await.is_err() {
            self.heard.send_replace(NOBODY_ANSWERS);
        }
    }
}

/// Makes one call at a time, for all the writes that wait. It keeps to a storage node for as long as that is prompt.
pub async fn run(node: Arc<Node>) {
    let (heard, mut asked) = (&node.witnessing.heard, node.witnessing.asked.subscribe());
    let (mut turn, mut failures) = (node.id.0 as usize, 0);
    let (mut map_version, mut witnesses) = (0, Vec::new());
    while asked.changed().await.is_ok() {
        let (number, map) = (*asked.borrow_and_update(), node.map());
        if std::mem::replace(&mut map_version, map.version) != map.version {
            witnesses = map.nodes_in(node.region, NodeKind::Storage).map(|(id, _)| id).collect();
        }
        let Some(&witness) = witnesses.get(turn % witnesses.len().max(1)) else {
            heard.send_replace(NOBODY_ANSWERS);
            continue;
        };
        let began = tokio::time::Instant::now();
        let call =
            async { node.call_node(witness, &BriefWitness(testimony(&node).await?.0)).await };
        let has_heard = timeout(CALL_TIMEOUT, call).await == Ok(Ok(()));
        let is_prompt = has_heard && began.elapsed() < TIMEOUT;
        (turn, failures) =
            (turn + usize::from(!is_prompt), if has_heard { 0 } else { failures + 1 });
        if is_prompt {
            heard.send_replace(number);
        } else if !has_heard {
            asked.mark_changed();
        }
        if failures >= witnesses.len() {
            heard.send_replace(NOBODY_ANSWERS);
            asked.mark_unchanged();
            sleep(RETRY_PAUSE).await;
        }
    }
}
