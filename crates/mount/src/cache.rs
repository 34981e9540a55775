//! `mount --cache TIME`: the kernel keeps names that exist, with their attributes. `fs::caching` says which, and for how long.
//!
//! A name that existed up to `TIME` ago may still lead where it led. The mount keeps no answers of its own, so whatever
//! reaches it is answered as by default. It never takes a name back: that needs the directory's lock, which a write holds
//! while it waits for the cluster. It does take attributes back, which needs no lock.

use std::collections::HashMap;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use fuser::{INodeNo, Notifier};
use parking_lot::Mutex;
use quick_cache::Weighter;
use tidewater_client::{DirId, Listing};

use crate::changes::Asked;
use crate::inodes::{Ino, Inodes, Place};
use crate::procfs::Pid;

/// The kernel counts a lifetime from its receipt, in ticks. It is taken to keep a name for this much longer. A guess,
/// and no promise rests on it.
const RECEIPT_SLACK: Duration = Duration::from_millis(100);

/// How many rows of listings `--cache-all` keeps, which is some 48 MB. A guess.
const MAX_ROWS: u64 = 300_000;

/// A thread that is killed between two walks never comes back. A guess, above any lookup.
const SECOND_STAT_WITHIN: Duration = Duration::from_secs(30);

pub struct Cache {
    pub time: Duration,
    /// Whether the kernel checks permissions, as it must if callers differ: it does not ask on the way to a name that it keeps.
    pub kernel_checks: bool,
    /// The first pages of listings. Only `--cache-all` has any. The kernel's own cache of a listing is shared by all who
    /// have the directory open, and could move one of them to another instant's rows halfway.
    pages: Option<quick_cache::sync::Cache<DirId, (Asked, Arc<Listing>), Rows>>,
    /// The threads whose `stat` has been told to walk again, each with the inode that this has come to so far.
    second_stats: Mutex<HashMap<Pid, (Ino, Instant)>>,
    /// Set once it is mounted.
    pub kernel: OnceLock<Notifier>,
}

/// That the kernel has been told to keep an inode's name.
#[derive(Clone, Copy)]
pub struct Kept {
    pub until: Instant,
    /// Whether it may have been told to keep a file's attributes too.
    pub has_attributes: bool,
    /// Whether this mount has changed the file since, by a call that the kernel did not pass through this name, or has found
    /// something else under the name.
    pub is_outdated: bool,
}

#[derive(Clone)]
struct Rows;

impl Weighter<DirId, (Asked, Arc<Listing>)> for Rows {
    fn weight(&self, _: &DirId, (_, page): &(Asked, Arc<Listing>)) -> u64 {
        page.entries.len() as u64 + 4
    }
}

impl Kept {
    pub fn time_left(&self) -> Duration {
        self.until.saturating_duration_since(Instant::now())
    }

    pub fn may_be_in_use(&self) -> bool {
        Instant::now() < self.until + RECEIPT_SLACK
    }
}

impl Cache {
    /// Nothing for a `time` of zero.
    pub fn new(time: Duration, keeps_all: bool, kernel_checks: bool) -> Option<Cache> {
        let pages = || quick_cache::sync::Cache::with_weighter(1 << 14, MAX_ROWS, Rows);
        let pages = keeps_all.then(pages);
        (!time.is_zero()).then(|| Cache {
            time,
            kernel_checks,
            pages,
            second_stats: Mutex::default(),
            kernel: OnceLock::new(),
        })
    }

    /// Whether absences, listings and opens may be old too.
    pub fn keeps_all(&self) -> bool {
        self.pages.is_some()
    }

    /// For how much longer an answer may be kept. Its age counts from when it was `asked` for, so a slow one lives shorter.
    pub fn time_left(&self, asked: Asked) -> Duration {
        self.time.saturating_sub(asked.at.elapsed())
    }

    pub fn page_of(&self, dir: DirId) -> Option<(Asked, Arc<Listing>)> {
        self.pages.as_ref()?.get(&dir).filter(|it| !self.time_left(it.0).is_zero())
    }

    pub fn keep_page(&self, asked: Asked, page: &Listing) {
        // The later pages are read at the first one's instant, which may have been pruned by then.
        if let Some(pages) = self.pages.as_ref().filter(|_| !page.more) {
            pages.insert(page.dir, (asked, page.clone().into()));
        }
    }

    /// Has the kernel ask before it next shows or checks the attributes of `ino`, and discard those that are on their way.
    pub fn expire_attributes(&self, ino: Ino) {
        // A negative offset drops no page, so this waits for nothing. It fails if the kernel has forgotten the inode.
        self.kernel.get().inspect(|kernel| _ = kernel.inval_inode(INodeNo(ino), -1, 0));
    }

    /// Like [`Cache::expire_attributes`] for a file, if that is needed, after a `change` of what is kept of it.
    pub fn take_back(&self, inodes: &Mutex<Inodes>, ino: Ino, change: fn(&mut Option<Kept>)) {
        let had_attributes = inodes.lock().get(ino).is_ok_and(|inode| {
            let had = inode.kept.as_mut().is_some_and(|it| std::mem::take(&mut it.has_attributes));
            change(&mut inode.kept);
            had
        });
        if had_attributes {
            self.expire_attributes(ino);
        }
    }

    /// Notes that the thread's `stat` is on its second try, and has come to `ino`.
    pub fn expect_second_stat(&self, thread: Pid, ino: Ino) {
        self.second_stats.lock().insert(thread, (ino, Instant::now()));
    }

    pub fn take_second_stat(&self, thread: Pid) -> Option<Ino> {
        self.second_stats.lock().remove(&thread).map(|it| it.0)
    }

    /// The kernel must not keep the attributes of such an inode. That `stat` would end with no request, and the thread's
    /// next one would pass for a second try.
    pub fn awaits_second_stat(&self, ino: Ino) -> bool {
        let mut stats = self.second_stats.lock();
        stats.retain(|_, it| it.1.elapsed() < SECOND_STAT_WITHIN);
        stats.values().any(|it| it.0 == ino)
    }

    /// Has a `stat` that comes to `ino` by a kept name walk again.
    pub fn outdate(&self, inodes: &Mutex<Inodes>, ino: Ino) {
        self.take_back(inodes, ino, |kept| kept.iter_mut().for_each(|it| it.is_outdated = true));
    }

    /// This mount has saved or linked the file at `place`. The kernel knows of neither, nor that its directory has changed.
    pub fn note_change(&self, inodes: &Mutex<Inodes>, place: &Place) {
        let (file, directories) = {
            let inodes = inodes.lock();
            (inodes.number_at(place), inodes.of_directory(place.dir).to_vec())
        };
        file.inspect(|&it| self.outdate(inodes, it));
        directories.into_iter().for_each(|it| self.expire_attributes(it));
    }
}
