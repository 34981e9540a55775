//! The high-water mark, in a file that lives in memory and so is gone after a reboot.

use std::fs::{File, OpenOptions};
use std::io::ErrorKind;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::PathBuf;

use tidewater_protocol::{ClusterId, NodeId, Time};
use tidewater_store::Fault;

use super::{OpenError, at};
use crate::{HighWater, Mark};

const DIRECTORY: &str = "/dev/shm";

/// Where in the file the mark and the time are.
const MARK_OFFSET: u64 = 0;
const TIME_OFFSET: u64 = 16;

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

    fn read<const N: usize>(&self, offset: u64) -> Option<[u8; N]> {
        let mut bytes = [0; N];
        self.0.as_ref()?.read_exact_at(&mut bytes, offset).ok().map(|()| bytes)
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> Result<(), Fault> {
        let Some(file) = &self.0 else { return Ok(()) };
        // A mark that cannot be raised, as when the memory is full, has to go.
        let raised = file.write_all_at(bytes, offset).or_else(|_| file.set_len(0));
        raised.map_err(|error| Fault(format!("cannot raise the high-water mark: {error}")))
    }
}

impl HighWater for SharedMemory {
    fn get(&self) -> Option<Mark> {
        let both = u128::from_be_bytes(self.read(MARK_OFFSET)?);
        Some(Mark { boot: (both >> 64) as u64, writes: both as u64 })
    }

    fn raise(&self, Mark { boot, writes }: Mark) -> Result<(), Fault> {
        self.write(MARK_OFFSET, &(u128::from(boot) << 64 | u128::from(writes)).to_be_bytes())
    }

    fn time(&self) -> Option<Time> {
        self.read(TIME_OFFSET).map(|bytes| Time(u64::from_be_bytes(bytes)))
    }

    fn raise_time(&self, time: Time) -> Result<(), Fault> {
        self.write(TIME_OFFSET, &time.0.to_be_bytes())
    }
}

#[cfg(test)]
tidewater_formats::pin!(Metadata: |samples| {
    let file = tempfile::NamedTempFile::new().unwrap();
    let memory = SharedMemory(file.reopen().ok());
    memory.raise(tidewater_formats::example()).and_then(|()| memory.raise_time(Time(3))).unwrap();
    samples.bytes("mark", std::fs::read(file).unwrap());
});
