//! What a store and a log may run out of through no fault of theirs: room on the disk, and file descriptors.

use std::io::{self, ErrorKind};
use std::path::Path;
use std::thread::sleep;
use std::time::Duration;

use rustix::fs::{FallocateFlags, fallocate};
use rustix::process::{Resource, getrlimit};

/// A disk has room once it takes this much: two segments of the log, or a few small tables. A guess.
const PROBE_BYTES: u64 = 16 << 20;
const PROBE_PAUSE: Duration = Duration::from_secs(1);

/// How many files a store may keep open, and a log too. A server's connections leave that many to each.
pub fn max_open_files() -> usize {
    getrlimit(Resource::Nofile).current.map_or(usize::MAX, |limit| limit as usize / 8)
}

/// Whether the disk, or this user's quota on it, is full.
pub fn is_lack_of_room(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
}

/// Blocks while `directory` can take no more, and says whether it had to. It tries to take some, since `statvfs` knows nothing of quotas.
pub fn wait_for_room(directory: &Path) -> bool {
    let probe = || -> io::Result<()> {
        Ok(fallocate(tempfile::tempfile_in(directory)?, FallocateFlags::empty(), 0, PROBE_BYTES)?)
    };
    let is_full = || probe().is_err_and(|error| is_lack_of_room(&error));
    let was_full = is_full();
    if was_full {
        tracing::error!(directory = %directory.display(), "No space left on device; waiting for room");
        while is_full() {
            sleep(PROBE_PAUSE);
        }
    }
    was_full
}
