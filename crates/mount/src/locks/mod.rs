//! `flock` and `fcntl` locks.
//!
//! The kernel keeps locks by inode, and here one file has several: one for each version and each draft. So the
//! mount keeps them, by file. It also holds leases for them in the primary region, which exclude other mounts.
//! Its saves of a file name the exclusive lease, so the shard refuses them once that is lost, and `guards` does
//! the same for the holder's other writes. The shared lock of an SQLite query is granted even if the primary cannot be asked, and then finds out
//! afterwards whether the file has changed.
//!
//! `fs/locking.rs` has the system calls.

mod gaps;
mod glances;
mod guards;
mod leases;
mod table;

use std::collections::HashMap;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Weak};

use glances::Glances;
use guards::Claims;
pub use guards::Guards;
use leases::Leases;
pub use leases::{Answer, cannot_ask};
use parking_lot::Mutex;
pub use table::{END, Lock, MAPPED_BYTE, Owner, Table};
use tidewater_client::{Found, InodeNumber, Time, Timed, Version, Writer};
use tidewater_protocol::Entry;
use tokio::sync::{Notify, RwLock};

/// The locks on all files.
pub struct Locks {
    /// Whether locks and claims hold only among the processes of this mount.
    pub are_local: bool,
    pub glances: Glances,
    claims: Claims,
    /// How many locks and claims have been granted.
    grants: AtomicU64,
    files: Mutex<HashMap<InodeNumber, Weak<FileLocks>>>,
}

/// The locks on one file. Each open file that has asked for one keeps this.
#[derive(Default)]
pub struct FileLocks {
    /// Held through each lock and unlock, with the data that it saves and the pages that it drops. So no page fault may wait for it.
    pub handover: tokio::sync::Mutex<()>,
    /// Held through each change of the table or the leases, with whatever that asks of the cluster. Taken after `handover`.
    pub turn: tokio::sync::Mutex<()>,
    pub table: Mutex<Table>,
    leases: Mutex<Leases>,
    /// Shared by the tasks that give shared leases back.
    returning: Arc<RwLock<()>>,
    /// How many exclusive leases have been given back.
    given_back: AtomicU64,
    /// The last version that a grant here has found, or that this mount has saved.
    known: Mutex<Option<Timed<Version>>>,
    pub released: Notify,
}

impl FileLocks {
    /// Dates nothing later than `now`, to which the cluster's time has gone back.
    pub fn rewind(&self, now: Time) {
        self.known.lock().iter_mut().for_each(|it| it.time = it.time.min(now));
    }

    /// Takes in the newest version. If another mount has made it, the shared locks were granted on an older one.
    pub fn note_found(&self, found: &Timed<Found>) {
        let Entry::File(file) = &found.value.entry else { return };
        let (mut known, version) = (self.known.lock(), file.version());
        if known.as_ref().is_some_and(|known| found.time < known.time) {
            return;
        }
        if known
            .replace(Timed { time: found.time, value: version })
            .is_some_and(|it| it.value != version)
        {
            self.table.lock().shared_mut().for_each(|held| held.is_outdated = true);
        }
    }
}

impl Locks {
    pub fn new(are_local: bool) -> Locks {
        let (glances, claims, grants, files) = Default::default();
        Locks { are_local, glances, claims, grants, files }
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

    pub fn all(&self) -> Vec<Arc<FileLocks>> {
        self.files.lock().values().filter_map(Weak::upgrade).collect()
    }

    pub fn note_saved(&self, saved: Timed<Version>) {
        if let Some(locks) = self.get(saved.value.inode.number()) {
            *locks.known.lock() = Some(saved);
        }
    }

    pub fn drop_unused(&self) {
        self.files.lock().retain(|_, locks| locks.strong_count() > 0);
        self.claims.drop_ended();
    }

    /// Makes a save of `file` depend on this mount's lease, if it has taken one.
    pub fn fence(&self, file: Option<InodeNumber>, writer: &mut Writer) -> Option<Fence> {
        let locks = self.get(file?)?;
        let given_back = locks.given_back.load(SeqCst);
        writer.set_lock(locks.leases.lock().exclusive.as_ref()?);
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
