//! What a mount does while another waits to replace it.
//!
//! Linux walks a path once more after `ESTALE`, as it does for every open to write of a saved file, and holds no mount in
//! between. A swap at that moment would lead the second walk to a mount that knows nothing of the first, and the call would
//! fail. So the mount keeps itself busy from such an answer until that thread's next request.
//!
//! It also stays busy while it has bytes to save for writers that have left: those of a mapping that has ended, and of a
//! stream that waits. The job's next step would overtake them through the new mount.

use std::collections::HashMap;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidewater_protocol::{ClusterId, codec};
use tokio::sync::watch;

use super::Stack;
use crate::procfs::Pid;

/// The attribute of a mount's top that a successor reads. Linux lets only root do so. Two releases meet here, so a change
/// to its value needs a new attribute beside this one.
pub const SUCCESSOR_XATTR: &str = "trusted.tidewater.successor-1";

/// An `ESTALE` that ends its call is followed by no request. A guess, above any wait for a core.
const SECOND_WALK_WITHIN: Duration = Duration::from_secs(1);

/// How soon after a failed close its release has come. A guess.
const LEAVES_WITHIN: Duration = Duration::from_secs(1);

pub struct Succession {
    stack: Arc<Stack>,
    /// Its cluster, and whether its locks are local.
    description: (ClusterId, bool),
    is_awaited: AtomicBool,
    between_walks: Mutex<HashMap<Pid, (OwnedFd, Instant)>>,
    /// Keeps it busy for writers that have left, with the last time at which that was found to be needed.
    for_leavers: Mutex<Option<(OwnedFd, Instant)>>,
    pub is_replaced: watch::Sender<bool>,
}

impl Succession {
    pub fn new(stack: Arc<Stack>, cluster: ClusterId, has_local_locks: bool) -> Succession {
        let (is_awaited, between_walks, for_leavers, is_replaced) = Default::default();
        let description = (cluster, has_local_locks);
        Succession { stack, description, is_awaited, between_walks, for_leavers, is_replaced }
    }

    /// The value of [`SUCCESSOR_XATTR`]. A successor reads it while it waits, and once more when it has taken the place.
    pub fn answer(&self) -> Vec<u8> {
        self.is_awaited.store(true, SeqCst);
        if self.stack.hold_own().is_none() {
            self.is_replaced.send_replace(true);
        }
        codec::encode(&self.description)
    }

    /// Comes before the thread is told to walk again.
    pub fn expect_second_walk(&self, thread: Pid) {
        if let Some(hold) = self.is_awaited.load(SeqCst).then(|| self.stack.hold_own()).flatten() {
            self.between_walks.lock().insert(thread, (hold, Instant::now()));
        }
    }

    pub fn note_request(&self, thread: Pid) {
        if self.is_awaited.load(SeqCst) {
            self.between_walks.lock().remove(&thread);
        }
    }

    /// Comes while a writer that may leave bytes to be saved is still in the mount.
    pub fn stay_busy(&self) {
        if self.is_awaited.load(SeqCst) {
            let mut hold = self.for_leavers.lock();
            let own = hold.take().map(|it| it.0).or_else(|| self.stack.hold_own());
            *hold = own.map(|it| (it, Instant::now()));
        }
    }

    pub fn drop_old(&self, has_leavers: impl FnOnce() -> bool) {
        self.between_walks.lock().retain(|_, (_, since)| since.elapsed() < SECOND_WALK_WITHIN);
        self.for_leavers.lock().take_if(|it| it.1.elapsed() >= LEAVES_WITHIN && !has_leavers());
    }
}
