//! Keeping the mark through a reboot.
//!
//! It is synced with the node's high-water mark, on the second device, so an old data disk does not take it
//! back. A node that has no second device syncs it on its data disk.

use std::sync::Arc;

use tidewater_consensus::{Disks, HighWater, SERVER_KEY};
use tidewater_kv::{KvError, Store};
use tidewater_protocol::{Time, codec};

#[derive(Clone)]
pub struct StoredMark {
    high_water: Arc<dyn HighWater>,
    store: Arc<dyn Store>,
}

impl StoredMark {
    pub fn new(disks: &Disks) -> StoredMark {
        StoredMark { high_water: disks.high_water.clone(), store: disks.store.clone() }
    }

    /// The last mark of the process before, unless the machine has rebooted since.
    pub fn since_boot(&self) -> Option<Time> {
        self.high_water.time()
    }

    /// The mark on the second device, which may be as old as any disk after a reboot.
    pub fn on_second_device(&self) -> Option<Time> {
        self.high_water.synced_time()
    }

    pub fn on_data_disk(&self) -> Result<Option<Time>, KvError> {
        let stored = self.store.get(SERVER_KEY)?.map(|bytes| codec::decode(&bytes)).transpose();
        stored.map_err(|error| KvError(error.to_string()))
    }

    /// Blocks until `mark` would outlast a power cut.
    pub fn sync(&self, mark: Time, has_second_device: bool) -> Result<(), KvError> {
        if !has_second_device {
            self.store.write(vec![(SERVER_KEY.into(), Some(codec::encode(&mark).into()))], true)?;
        }
        self.high_water.raise_time(mark)
    }
}

#[cfg(test)]
tidewater_formats::pin!(Metadata: |samples| _ = samples.after::<Time>("floor", SERVER_KEY));
