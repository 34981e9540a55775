//! Bounds the table of inodes.
//!
//! The mount must remember each inode until the kernel forgets it, which by itself the kernel does only when the
//! machine runs short of memory. So the mount asks it to, in passes, and lookups wait when they get too far ahead of those.
//! They wait for a pass, and never for its effect: the kernel keeps what programs hold, which may be any number.

use std::ffi::OsStr;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use fuser::{INodeNo, Notifier};
use futures::future::join_all;
use parking_lot::Mutex;
use rustix::fs::{AtFlags, Mode, OFlags, StatxFlags, open, statx};
use rustix::mount::{FsPickFlags, fsconfig_reconfigure, fspick};
use tidewater_client::Name;
use tokio::sync::Notify;

use crate::fs::FileSystem;
use crate::inodes::{Ino, Inodes};
use crate::procfs::Procfs;

/// Beyond this many inodes a pass is due. It spares half as many: those that were found last.
const MAX_KNOWN: usize = 70_000;

/// How many inodes are added between two passes at least. At twice as many, lookups wait. A guess.
const ADDED_PER_PASS: usize = 20_000;

/// A pass takes far less, unless the kernel has to wait for a request. That must not be the waiting lookup.
const MAX_WAIT: Duration = Duration::from_secs(1);

/// To drop a name the kernel locks its directory, and so takes turns with all the lookups in it. Each
/// thread gets one name dropped in a turn, so they keep up with this many callers in one directory.
const NAME_THREADS: usize = 64;

/// Where lookups and passes meet.
#[derive(Default)]
pub struct Trimming {
    due: Notify,
    done: Notify,
    /// Set if passes need the lock on a directory, which a waiting lookup would be holding.
    is_by_name: AtomicBool,
}

impl Trimming {
    /// Comes before each lookup. Whatever else gives the kernel an inode follows a lookup.
    pub async fn make_room(&self, inodes: &Mutex<Inodes>) {
        let done = self.done.notified();
        let passes_due = passes_due(&inodes.lock());
        if passes_due > 0 {
            self.due.notify_one();
        }
        if passes_due > 1 && !self.is_by_name.load(SeqCst) {
            let _ = tokio::time::timeout(MAX_WAIT, done).await;
        }
    }
}

fn passes_due(inodes: &Inodes) -> usize {
    if inodes.count() > MAX_KNOWN { inodes.untrimmed / ADDED_PER_PASS } else { 0 }
}

/// The ways to have the kernel forget inodes.
pub struct Kernel {
    pub notifier: Notifier,
    /// Where it is mounted.
    pub directory: PathBuf,
    /// Knows as which device.
    pub procfs: Arc<Procfs>,
}

impl Kernel {
    /// Drops those of the inodes that nothing holds. It locks no directory, and spares a working directory. It needs Linux 6.18.
    pub fn prune(&self, inodes: &[Ino]) -> io::Result<()> {
        self.notifier.prune(&inodes.iter().copied().map(INodeNo).collect::<Vec<_>>())
    }

    /// A remount that changes nothing drops all that nothing holds, in any kernel. Only root may do that.
    pub fn remount(&self) -> io::Result<()> {
        let root = open(&self.directory, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?;
        let flags = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
        let cached = statx(&root, "", flags, StatxFlags::empty())?;
        let device = format!("{}:{}", cached.stx_dev_major, cached.stx_dev_minor);
        if self.procfs.device.get() != Some(&device) {
            return Err(io::Error::other("something else is mounted there now"));
        }
        let flags = FsPickFlags::FSPICK_EMPTY_PATH | FsPickFlags::FSPICK_CLOEXEC;
        Ok(fsconfig_reconfigure(fspick(&root, "", flags)?)?)
    }

    /// This is for files only. It would take its path from a working directory, and unmount what is mounted on one.
    pub fn drop_names(&self, names: &[(Ino, Name)]) {
        for (parent, name) in names {
            // It fails if the kernel has dropped the name already.
            drop(self.notifier.inval_entry(INodeNo(*parent), OsStr::from_bytes(name.as_bytes())));
        }
    }
}

/// Makes a pass whenever one is due.
pub async fn trim(fs: Arc<FileSystem>, kernel: Arc<Kernel>) {
    let (env, inodes, trimming) = (fs.client.env(), &fs.draft_table.inodes, &fs.trimming);
    loop {
        while passes_due(&inodes.lock()) == 0 {
            trimming.due.notified().await;
        }
        let (oldest, added, left_by_last_pass) = {
            let inodes = inodes.lock();
            let left = inodes.count().saturating_sub(inodes.untrimmed);
            (inodes.all_but_latest(MAX_KNOWN / 2), inodes.untrimmed, left)
        };
        tracing::debug!(added, left_by_last_pass, "trimming the inodes");
        let (to, surplus) = (kernel.clone(), oldest.clone());
        let is_done = env.blocking(move || {
            let is_pruned = to.prune(&surplus).is_ok();
            // The kernel also remembers the names that it did not find, and pruning spares their directories.
            let is_enough = is_pruned && left_by_last_pass <= MAX_KNOWN;
            is_enough || to.remount().is_ok() || is_pruned
        });
        let is_done = is_done.await;
        inodes.lock().untrimmed -= added;
        trimming.is_by_name.store(!is_done, SeqCst);
        trimming.done.notify_waiters();
        if !is_done {
            let open = fs.open_inodes();
            let closed = oldest.into_iter().filter(|ino| !open.contains(ino));
            let names = inodes.lock().names_of_files(closed);
            let drop_some = |names: &[(Ino, Name)]| {
                let (kernel, names) = (kernel.clone(), names.to_vec());
                env.blocking(move || kernel.drop_names(&names))
            };
            join_all(names.chunks(names.len() / NAME_THREADS + 1).map(drop_some)).await;
        }
    }
}
