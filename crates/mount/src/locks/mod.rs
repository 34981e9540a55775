//! `flock` and `fcntl` locks.
//!
//! The kernel keeps locks by inode, and here one file has several: one for each version and each draft. So the
//! mount keeps them, by file. While any process holds an exclusive lock on a file, the mount also holds that
//! file's lock in the primary region, which is a lease that excludes other mounts. Its saves of the file name
//! that lease, so the shard refuses them once the lease is lost. Shared locks ask nobody.
//!
//! `fs/locking.rs` has the system calls.

mod table;

use std::collections::HashMap;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
pub use table::{END, Lock, Owner, Table};
use tidewater_client::{FileLock, InodeNumber, Writer};
use tokio::sync::Notify;

/// The locks on all files.
pub struct Locks {
    /// Whether locks and claims hold only among the processes of this mount.
    pub are_local: bool,
    files: Mutex<HashMap<InodeNumber, Weak<FileLocks>>>,
}

/// The locks on one file. Each open file that has asked for one keeps this.
#[derive(Default)]
pub struct FileLocks {
    /// Held through each change, with whatever it asks of the cluster.
    pub table: tokio::sync::Mutex<Table>,
    /// The lock in the primary. It changes only while `table` is held.
    pub lease: Mutex<Option<FileLock>>,
    /// How many leases have been given back.
    pub given_back: AtomicU64,
    pub released: Notify,
}

impl Locks {
    pub fn new(are_local: bool) -> Locks {
        Locks { are_local, files: Mutex::default() }
    }

    pub fn get(&self, file: InodeNumber) -> Option<Arc<FileLocks>> {
        self.files.lock().get(&file)?.upgrade()
    }

    pub fn get_or_make(&self, file: InodeNumber) -> Arc<FileLocks> {
        let mut files = self.files.lock();
        let locks = files.get(&file).and_then(Weak::upgrade).unwrap_or_default();
        files.insert(file, Arc::downgrade(&locks));
        locks
    }

    pub fn drop_unused(&self) {
        self.files.lock().retain(|_, locks| locks.strong_count() > 0);
    }

    /// Makes a save of `file` depend on this mount's lease, if it has taken one.
    pub fn fence(&self, file: Option<InodeNumber>, writer: &mut Writer) -> Option<Fence> {
        let locks = self.get(file?)?;
        let given_back = locks.given_back.load(SeqCst);
        writer.set_lock(locks.lease.lock().as_ref()?);
        Some(Fence { locks, given_back })
    }
}

/// The lease that one save depends on.
pub struct Fence {
    locks: Arc<FileLocks>,
    given_back: u64,
}

impl Fence {
    /// Whether the holder has unlocked since. An unlock waits for the holder's own saves, so this one is by a
    /// process that took no lock, and has lost none.
    pub fn is_lifted(&self) -> bool {
        self.locks.given_back.load(SeqCst) != self.given_back
    }
}
