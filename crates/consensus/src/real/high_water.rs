//! The high-water mark, in a file that lives in memory and so is gone after a reboot.

use std::fs::{File, OpenOptions};
use std::io::ErrorKind;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::PathBuf;

use tidewater_protocol::{ClusterId, NodeId};
use tidewater_store::Fault;

use super::{OpenError, at};
use crate::{HighWater, Mark};

const DIRECTORY: &str = "/dev/shm";

/// There is one mark for a node, whichever data directory it is given. A mark for each directory
/// would vouch for an old one after the node had run on another.
pub struct SharedMemory(Option<File>);

pub fn path(cluster: ClusterId, node: NodeId) -> PathBuf {
    PathBuf::from(DIRECTORY).join(format!("tidewater-{cluster}-{node}.mark"))
}

impl SharedMemory {
    pub fn open(cluster: ClusterId, node: NodeId) -> Result<SharedMemory, OpenError> {
        let path = path(cluster, node);
        let mut options = OpenOptions::new();
        options.read(true).write(true).create(true).mode(0o600).custom_flags(libc::O_NOFOLLOW);
        match options.open(&path) {
            Ok(file) => Ok(SharedMemory(Some(file))),
            // Doing without is safe only if no old mark is there to be believed later.
            Err(error)
                if path.symlink_metadata().is_err_and(|e| e.kind() == ErrorKind::NotFound) =>
            {
                tracing::warn!(%error, "no high-water mark: every start will have to be proven");
                Ok(SharedMemory(None))
            }
            Err(error) => Err(at(&path)(error)),
        }
    }
}

impl HighWater for SharedMemory {
    fn get(&self) -> Option<Mark> {
        let mut bytes = [0; 16];
        self.0.as_ref()?.read_exact_at(&mut bytes, 0).ok()?;
        let both = u128::from_be_bytes(bytes);
        Some(Mark { boot: (both >> 64) as u64, writes: both as u64 })
    }

    fn raise(&self, Mark { boot, writes }: Mark) -> Result<(), Fault> {
        let Some(file) = &self.0 else { return Ok(()) };
        let both = u128::from(boot) << 64 | u128::from(writes);
        // A mark that cannot be raised, as when the memory is full, has to go.
        let raised = file.write_all_at(&both.to_be_bytes(), 0).or_else(|_| file.set_len(0));
        raised.map_err(|error| Fault(format!("cannot raise the high-water mark: {error}")))
    }
}
