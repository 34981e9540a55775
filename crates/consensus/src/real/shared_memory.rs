//! The volatile high-water mark, in a file that lives in memory and so is gone after a reboot.
//!
//! Every local user can make files in `/dev/shm`. A planted mark could pass an old disk off as
//! current, and a planted time stops a region's reads, so only a file that nobody else can have
//! written is used.

use std::fs::{self, File, Metadata, OpenOptions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use rustix::fs::OFlags;
use rustix::process::geteuid;
use tidewater_kv::KvError;
use tidewater_protocol::node::Trust;
use tidewater_protocol::{ClusterId, NodeId, Time};

use super::{OpenError, at};
use crate::WalWriteId;

const DIRECTORY: &str = "/dev/shm";

/// Where in the file the mark, the time and the setting are.
const MARK_OFFSET: u64 = 0;
const TIME_OFFSET: u64 = 16;
const TRUST_OFFSET: u64 = 24;

/// There is one mark for a node, whichever data directory it is given. A mark for each directory
/// would vouch for an old one after the node had run on another.
pub struct SharedMemory(Option<File>);

fn path(cluster: ClusterId, node: NodeId) -> PathBuf {
    PathBuf::from(DIRECTORY).join(format!("tidewater-{cluster}-{node}.mark"))
}

/// Whether only this process's user can have written the file. One with a second name may have been
/// linked here by anybody.
fn is_private(file: &Metadata) -> bool {
    file.is_file()
        && file.uid() == geteuid().as_raw()
        && file.mode() & 0o022 == 0
        && file.nlink() == 1
}

/// Whether a mark is there that a later process would believe. That process may run as root.
fn may_be_believed(path: &Path) -> bool {
    path.symlink_metadata().is_ok_and(|file| is_private(&file) || file.uid() == 0)
}

pub fn forget(cluster: ClusterId, node: NodeId) -> io::Result<()> {
    let path = path(cluster, node);
    fs::remove_file(&path).or_else(|error| if may_be_believed(&path) { Err(error) } else { Ok(()) })
}

/// Opens the file if it is private, and otherwise puts a new one in its place.
fn open_private(path: &Path) -> io::Result<File> {
    let mut options = OpenOptions::new();
    let flags = OFlags::NOFOLLOW | OFlags::NONBLOCK;
    options.read(true).write(true).mode(0o600).custom_flags(flags.bits() as i32);
    match path.symlink_metadata() {
        // The directory is sticky, so nobody else can swap a private file after this look at it.
        Ok(found) if is_private(&found) => return options.open(path),
        Ok(found) => {
            tracing::warn!(path = %path.display(), owner = found.uid(), "ignoring a planted mark");
            fs::remove_file(path)?;
        }
        Err(error) if error.kind() == ErrorKind::NotFound => {}
        Err(error) => return Err(error),
    }
    options.create_new(true).open(path)
}

impl SharedMemory {
    pub fn open(cluster: ClusterId, node: NodeId) -> Result<SharedMemory, OpenError> {
        let path = path(cluster, node);
        match open_private(&path) {
            Ok(file) => Ok(SharedMemory(Some(file))),
            // Doing without is safe only if no old mark is left behind.
            Err(error) if may_be_believed(&path) => Err(at(&path)(error)),
            Err(error) => {
                tracing::warn!(%error, "no high-water mark: every restart will count as a reboot");
                Ok(SharedMemory(None))
            }
        }
    }

    fn read<const N: usize>(&self, offset: u64) -> Option<[u8; N]> {
        let mut bytes = [0; N];
        self.0.as_ref()?.read_exact_at(&mut bytes, offset).ok().map(|()| bytes)
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> Result<(), KvError> {
        let Some(file) = &self.0 else { return Ok(()) };
        // A mark that cannot be raised, as when the memory is full, has to go.
        let raised = file.write_all_at(bytes, offset).or_else(|_| file.set_len(0));
        raised.map_err(|error| KvError(format!("cannot raise the high-water mark: {error}")))
    }

    pub fn get(&self) -> Option<WalWriteId> {
        // A file that has been given only a time has a hole here.
        let both = Some(u128::from_be_bytes(self.read(MARK_OFFSET)?)).filter(|&it| it != 0)?;
        Some(WalWriteId { boot: (both >> 64) as u64, writes: both as u64 })
    }

    pub fn raise(&self, WalWriteId { boot, writes }: WalWriteId) -> Result<(), KvError> {
        self.write(MARK_OFFSET, &(u128::from(boot) << 64 | u128::from(writes)).to_be_bytes())
    }

    pub fn time(&self) -> Option<Time> {
        self.read(TIME_OFFSET)
            .map(|bytes| Time(u64::from_be_bytes(bytes)))
            .filter(|&it| it > Time::ZERO)
    }

    pub fn raise_time(&self, time: Time) -> Result<(), KvError> {
        self.write(TIME_OFFSET, &time.0.to_be_bytes())
    }

    pub fn trust(&self) -> Trust {
        let both = self.read(TRUST_OFFSET).map_or(0, u64::from_be_bytes);
        Trust { version: (both >> 32) as u32, is_on: both & 1 == 1 }
    }

    pub fn set_trust(&self, Trust { version, is_on }: Trust) -> Result<(), KvError> {
        self.write(TRUST_OFFSET, &(u64::from(version) << 32 | u64::from(is_on)).to_be_bytes())
    }
}

#[cfg(test)]
tidewater_formats::pin!(Metadata: |samples| {
    let file = tempfile::NamedTempFile::new().unwrap();
    let memory = SharedMemory(file.reopen().ok());
    memory.raise(tidewater_formats::example()).and_then(|()| memory.raise_time(Time(3))).unwrap();
    samples.bytes("mark", std::fs::read(&file).unwrap());
    memory.set_trust(tidewater_formats::example()).unwrap();
    samples.bytes("mark with a setting", std::fs::read(file).unwrap());
});
