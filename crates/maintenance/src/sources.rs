//! Which of a span's three copies abroad a batch reads.
//!
//! On a full link TCP starves some connections. If each span had one source, their queues would outlast the others',
//! every new batch would wait behind them, and the link would go idle with the backlog still there.

use parking_lot::Mutex;
use tidewater_protocol::volume::{DiskAt, Site};
use tidewater_protocol::{HashMap, NodeId};

/// Queues that differ by less than this are as good as equal. Batches that find them so keep to few nodes. A guess.
const QUEUE_STEP_BYTES: usize = 256 << 10;

/// How many bytes each node has been asked for, and has yet to send.
#[derive(Default)]
pub struct SourceQueues(Mutex<HashMap<NodeId, usize>>);

impl SourceQueues {
    /// The copy with the shortest queue, of those whose nodes are `heard`.
    pub fn best(&self, site: &Site, is_heard: impl Fn(NodeId) -> bool) -> Option<(usize, DiskAt)> {
        let queued_bytes = |node| self.0.lock().get(&node).copied().unwrap_or(0);
        let copies = site.disks.iter().copied().enumerate();
        copies.min_by_key(|(_, at)| (!is_heard(at.node), queued_bytes(at.node) / QUEUE_STEP_BYTES))
    }

    /// Whether any queue is long, so that a batch with several sources would wait for the worst.
    pub fn is_any_long(&self) -> bool {
        self.0.lock().values().any(|&bytes| bytes >= QUEUE_STEP_BYTES)
    }

    /// Counts so many bytes in the queue of `node` while `read` lasts. It must be run to its end.
    pub async fn queue<F: Future>(&self, node: NodeId, bytes: usize, read: F) -> F::Output {
        *self.0.lock().entry(node).or_default() += bytes;
        let answer = read.await;
        self.0.lock().entry(node).and_modify(|it| *it -= bytes);
        answer
    }
}
