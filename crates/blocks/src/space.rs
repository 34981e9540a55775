//! How much of a disk is used, and who may have the rest.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use tidewater_protocol::block::{BlockId, BlockServiceError};
use tidewater_protocol::volume::Geometry;

use crate::store::cost_bytes;

/// One part in this many of a disk is slack, which only repair may use.
pub const SLACK_DIVISOR: u64 = 20;

/// The most slack that is kept on the device itself, which may be far smaller than the cap.
const MAX_DEVICE_SLACK_BYTES: u64 = 256 << 20;

/// How full a disk is.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Usage {
    /// Its cap, or less if the device under it would be full before that.
    pub capacity_bytes: u64,
    /// What its blocks take.
    pub used_bytes: u64,
    /// How much of that is in volumes of copies.
    pub copies_bytes: u64,
    /// How much of what is used is in blocks that are erased, and only kept.
    pub kept_bytes: u64,
    /// What writers may still add. Repair may go on beyond that, up to the capacity.
    pub room_bytes: u64,
}

/// The count is never stored. A block's id gives its size, so a boot takes it from the listings.
pub(crate) struct Space {
    cap_bytes: u64,
    used_bytes: AtomicU64,
    copies_bytes: AtomicU64,
    /// These are not among the `used_bytes` here.
    kept_bytes: AtomicU64,
    /// What the device had available when it was last asked.
    device_bytes: AtomicU64,
}

impl Space {
    pub fn new(cap_bytes: u64) -> Space {
        let [used_bytes, copies_bytes, kept_bytes, device_bytes] = Default::default();
        Space { cap_bytes, used_bytes, copies_bytes, kept_bytes, device_bytes }
    }

    /// Counts a block that is there already.
    pub fn count(&self, block: BlockId) {
        self.used_bytes.fetch_add(cost_bytes(block), Relaxed);
        self.copies_bytes.fetch_add(cost_as_copy(block), Relaxed);
    }

    pub fn count_kept(&self, bytes: u64) {
        self.kept_bytes.fetch_add(bytes, Relaxed);
    }

    pub fn release_kept(&self, bytes: u64) {
        self.kept_bytes.update(Relaxed, Relaxed, |kept| kept.saturating_sub(bytes));
    }

    pub fn note_device(&self, available_bytes: u64) {
        self.device_bytes.store(available_bytes, Relaxed);
    }

    pub fn usage(&self) -> Usage {
        self.usage_at(self.used_bytes.load(Relaxed))
    }

    fn usage_at(&self, live_bytes: u64) -> Usage {
        let kept_bytes = self.kept_bytes.load(Relaxed);
        let used_bytes = live_bytes + kept_bytes;
        let device_bytes = self.device_bytes.load(Relaxed);
        let slack = self.cap_bytes / SLACK_DIVISOR;
        let under_cap = (self.cap_bytes - slack).saturating_sub(used_bytes);
        let on_device = device_bytes.saturating_sub(slack.min(MAX_DEVICE_SLACK_BYTES));
        let capacity_bytes = self.cap_bytes.min(used_bytes.saturating_add(device_bytes));
        let copies_bytes = self.copies_bytes.load(Relaxed).min(live_bytes);
        let room_bytes = under_cap.min(on_device);
        Usage { capacity_bytes, used_bytes, copies_bytes, kept_bytes, room_bytes }
    }

    /// Counts a new block, if what `allowance` makes of the usage has room for it.
    pub fn take(
        &self,
        block: BlockId,
        allowance: fn(Usage) -> u64,
    ) -> Result<(), BlockServiceError> {
        let bytes = cost_bytes(block);
        let add = |used| (bytes <= allowance(self.usage_at(used))).then(|| used + bytes);
        self.used_bytes.fetch_update(Relaxed, Relaxed, add).map_err(|_| BlockServiceError::Full)?;
        self.copies_bytes.fetch_add(cost_as_copy(block), Relaxed);
        Ok(())
    }

    pub fn give_back(&self, block: BlockId) {
        // A file that somebody put there behind our back was never counted.
        self.used_bytes.update(Relaxed, Relaxed, |used| used.saturating_sub(cost_bytes(block)));
        self.copies_bytes.update(Relaxed, Relaxed, |used| used.saturating_sub(cost_as_copy(block)));
    }
}

fn cost_as_copy(block: BlockId) -> u64 {
    if block.span.geometry == Geometry::Copies { cost_bytes(block) } else { 0 }
}
