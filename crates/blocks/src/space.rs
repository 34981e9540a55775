//! How much of a disk is used, and who may have the rest.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use tidewater_protocol::block::{BlockId, Refusal};
use tidewater_protocol::{HashMap, VolumeId};

use crate::store::cost_bytes;

/// One part in this many of a disk is slack, which only repair may use.
const SLACK_DIVISOR: u64 = 20;

/// The most slack that is kept on the device itself, which may be far smaller than the cap.
const MAX_DEVICE_SLACK_BYTES: u64 = 256 << 20;

/// How full a disk is.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Usage {
    /// Its cap, or less if the device under it would be full before that.
    pub capacity_bytes: u64,
    /// What its blocks take.
    pub used_bytes: u64,
    /// What writers may still add. Repair may go on beyond that, up to the capacity.
    pub room_bytes: u64,
}

/// The count is never stored. A block's id gives its size, so a boot takes it from the listings.
pub(crate) struct Space {
    cap_bytes: u64,
    used_bytes: AtomicU64,
    by_volume: Mutex<HashMap<VolumeId, u64>>,
    /// The size of the last block that repair found no room for.
    refused_bytes: AtomicU64,
    /// What the device had available when it was last asked.
    device_bytes: AtomicU64,
}

impl Space {
    pub fn new(cap_bytes: u64, by_volume: HashMap<VolumeId, u64>) -> Space {
        let used_bytes = by_volume.values().sum::<u64>().into();
        Space {
            cap_bytes,
            used_bytes,
            by_volume: by_volume.into(),
            refused_bytes: 0.into(),
            device_bytes: 0.into(),
        }
    }

    pub fn used_by(&self, volume: VolumeId) -> u64 {
        self.by_volume.lock().get(&volume).copied().unwrap_or(0)
    }

    pub fn note_device(&self, available_bytes: u64) {
        self.device_bytes.store(available_bytes, Relaxed);
    }

    /// The usage to report. What is too little for a block that repair must store is as good as nothing,
    /// and the registry then looks for another disk.
    pub fn reported(&self) -> Usage {
        let usage @ Usage { capacity_bytes, used_bytes, .. } = self.usage();
        match capacity_bytes.saturating_sub(used_bytes) < self.refused_bytes.load(Relaxed) {
            true => Usage { capacity_bytes: used_bytes, used_bytes, room_bytes: 0 },
            false => usage,
        }
    }

    /// Like [`Space::take`], in the slack if need be.
    pub fn take_for_repair(&self, block: BlockId) -> Result<(), Refusal> {
        let taken = self.take(block, |it| it.capacity_bytes.saturating_sub(it.used_bytes));
        taken.inspect_err(|_| self.refused_bytes.store(cost_bytes(block), Relaxed))
    }

    pub fn usage(&self) -> Usage {
        self.usage_at(self.used_bytes.load(Relaxed))
    }

    fn usage_at(&self, used_bytes: u64) -> Usage {
        let device_bytes = self.device_bytes.load(Relaxed);
        let slack = self.cap_bytes / SLACK_DIVISOR;
        let under_cap = (self.cap_bytes - slack).saturating_sub(used_bytes);
        let on_device = device_bytes.saturating_sub(slack.min(MAX_DEVICE_SLACK_BYTES));
        let capacity_bytes = self.cap_bytes.min(used_bytes.saturating_add(device_bytes));
        Usage { capacity_bytes, used_bytes, room_bytes: under_cap.min(on_device) }
    }

    /// Counts a block as stored, if what `allowance` makes of the usage has room for it.
    pub fn take(&self, block: BlockId, allowance: fn(Usage) -> u64) -> Result<(), Refusal> {
        let bytes = cost_bytes(block);
        let add = |used| (bytes <= allowance(self.usage_at(used))).then(|| used + bytes);
        self.used_bytes.fetch_update(Relaxed, Relaxed, add).map_err(|_| Refusal::Full)?;
        *self.by_volume.lock().entry(block.span.volume).or_default() += bytes;
        Ok(())
    }

    pub fn give_back(&self, block: BlockId) {
        let bytes = cost_bytes(block);
        // A file that somebody put there behind our back was never counted.
        self.used_bytes.update(Relaxed, Relaxed, |used| used.saturating_sub(bytes));
        let mut by_volume = self.by_volume.lock();
        by_volume.entry(block.span.volume).and_modify(|used| *used = used.saturating_sub(bytes));
    }
}
