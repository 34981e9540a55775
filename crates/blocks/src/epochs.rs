//! The epoch that a disk enforces for each volume.
//!
//! Each is the name of an empty file, `VOLUME.EPOCH`, so one can be raised on a disk that is full.
//! If a crash leaves two for a volume, the higher counts.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::sync::Arc;

use parking_lot::{Mutex, RwLock};
use tidewater_protocol::VolumeId;
use tidewater_protocol::block::BlockServiceError;
use tidewater_protocol::volume::Epoch;

use crate::FileSystem;
use crate::file_system::forgive;

/// The directory that holds them.
pub(crate) const DIR: &str = "epochs";

pub(crate) struct Epochs {
    files: Arc<dyn FileSystem>,
    /// Only ever what is durable.
    enforced: RwLock<BTreeMap<VolumeId, Epoch>>,
    raising: Mutex<()>,
}

fn path_of(volume: VolumeId, epoch: Epoch) -> String {
    format!("{DIR}/{volume}.{}", epoch.0)
}

fn parse(name: &str) -> Option<(VolumeId, Epoch)> {
    let (volume, epoch) = name.split_once('.')?;
    Some((VolumeId(volume.parse().ok()?), Epoch(epoch.parse().ok()?)))
}

impl Epochs {
    pub fn open(files: Arc<dyn FileSystem>) -> io::Result<Epochs> {
        forgive(ErrorKind::AlreadyExists, files.make_dir(DIR))?;
        files.sync_dir(".")?;
        // The last process may have died between making a name and syncing it.
        files.sync_dir(DIR)?;
        let mut found: Vec<_> = files.list(DIR)?.iter().filter_map(|name| parse(name)).collect();
        found.sort();
        let enforced = RwLock::new(found.into_iter().collect());
        Ok(Epochs { files, enforced, raising: Mutex::default() })
    }

    pub fn get(&self, volume: VolumeId) -> Epoch {
        self.enforced.read().get(&volume).copied().unwrap_or_default()
    }

    /// Refuses an epoch that has passed.
    pub fn admit(&self, volume: VolumeId, epoch: Epoch) -> Result<(), BlockServiceError> {
        if epoch < self.get(volume) { Err(BlockServiceError::StaleEpoch) } else { Ok(()) }
    }

    /// Durably enforces at least `epoch`, and returns what is enforced.
    pub fn raise(&self, volume: VolumeId, epoch: Epoch) -> io::Result<Epoch> {
        let _alone = self.raising.lock();
        let old = self.get(volume);
        if epoch <= old {
            return Ok(old);
        }
        self.files.create(&path_of(volume, epoch))?.sync()?;
        self.files.sync_dir(DIR)?;
        self.enforced.write().insert(volume, epoch);
        forgive(ErrorKind::NotFound, self.files.remove(&path_of(volume, old)))?;
        Ok(epoch)
    }
}
