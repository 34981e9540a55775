//! The blocks that readers have complained of.

use std::collections::VecDeque;

use parking_lot::Mutex;
use tidewater_protocol::DiskId;
use tidewater_protocol::block::BlockId;
use tokio::sync::Notify;

/// Further reports are dropped while this many wait. The next reader or the scrub finds them again.
const MAX_WAITING: usize = 256;

/// A queue in which a block waits at most once, however many readers meet it.
#[derive(Default)]
pub(crate) struct Suspects {
    waiting: Mutex<VecDeque<(DiskId, BlockId)>>,
    added: Notify,
}

impl Suspects {
    pub fn add(&self, disk: DiskId, block: BlockId) {
        let mut waiting = self.waiting.lock();
        if waiting.len() < MAX_WAITING && !waiting.contains(&(disk, block)) {
            waiting.push_back((disk, block));
            self.added.notify_one();
        }
    }

    pub async fn next(&self) -> (DiskId, BlockId) {
        loop {
            if let Some(suspect) = self.waiting.lock().pop_front() {
                return suspect;
            }
            self.added.notified().await;
        }
    }
}
