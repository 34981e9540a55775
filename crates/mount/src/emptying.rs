//! Which removals empty a directory, so that `restore` can bring it back as it was.
//!
//! The kernel shows `rm -r` only as single calls. But a program that removes a tree lists each directory
//! first, and keeps it open while it removes the entries. So those removals are marked as [`Bulk`], and the
//! `rmdir` says when that listing was made. `find -delete` may look the same and yet leave the directory
//! in use, so only `rm` itself is taken to be sure: it lists nothing that it does not mean to remove.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidewater_client::{Bulk, DirId, Time};

use crate::fs::Handle;
use crate::procfs::{Pid, Processes};

/// A directory is closed just before its `rmdir`. This is a guess at how long that can take.
const KEEP_CLOSED_FOR: Duration = Duration::from_secs(30);

pub struct Emptying {
    processes: Arc<dyn Processes>,
    tables: Mutex<Tables>,
}

#[derive(Default)]
struct Tables {
    listings: BTreeMap<(DirId, Handle), Listing>,
    open: HashMap<Handle, DirId>,
    /// When an `rm` first removed an operand from a directory. That may be an operand too, as in `rm -r d/* d`.
    operands: HashMap<(Pid, DirId), Time>,
}

#[derive(Clone, Copy)]
struct Listing {
    thread: Pid,
    time: Time,
    is_by_rm: bool,
    /// Whether its process has removed an entry while it was open.
    has_removed: bool,
    closed: Option<Instant>,
}

impl Listing {
    fn empties(&self) -> bool {
        self.is_by_rm || self.has_removed
    }
}

impl Emptying {
    pub fn new(processes: Arc<dyn Processes>) -> Emptying {
        Emptying { processes, tables: Mutex::default() }
    }

    /// The thread has taken a snapshot of `dir`, which is of that `time`.
    pub fn list(&self, thread: Pid, dir: DirId, handle: Handle, time: Time) {
        let is_by_rm = self.processes.is_named(thread, "rm");
        let listing = Listing { thread, time, is_by_rm, has_removed: false, closed: None };
        let mut tables = self.tables.lock();
        tables.open.insert(handle, dir);
        tables.listings.insert((dir, handle), listing);
    }

    pub fn release(&self, handle: Handle) {
        let mut tables = self.tables.lock();
        let Some(dir) = tables.open.remove(&handle) else { return };
        match tables.listings.get_mut(&(dir, handle)).filter(|it| it.empties()) {
            Some(listing) => listing.closed = Some(Instant::now()),
            None => _ = tables.listings.remove(&(dir, handle)),
        }
    }

    /// The thread is about to remove an entry of `dir`. Returns the mark for that.
    pub fn remove_from(&self, thread: Pid, dir: DirId) -> Option<Bulk> {
        // In a deep tree `rm` closes the directories above, and comes back by `..`.
        let own = self.listings_of(thread, dir).into_iter();
        let (handle, listing) = own.rev().find(|(_, it)| it.is_by_rm || it.closed.is_none())?;
        if let Some(listing) = self.tables.lock().listings.get_mut(&(dir, handle)) {
            listing.has_removed = true;
        }
        Some(if listing.is_by_rm { Bulk::Surely } else { Bulk::Maybe })
    }

    /// That removal was made at `time`.
    pub fn removed(&self, thread: Pid, dir: DirId, bulk: Option<Bulk>, time: Time) {
        if bulk.is_none() && self.processes.is_named(thread, "rm") {
            self.tables.lock().operands.entry((thread, dir)).or_insert(time);
        }
    }

    /// The time after which the thread's process has emptied `dir`, if it is seen to have.
    pub fn began(&self, thread: Pid, dir: DirId) -> Option<Time> {
        let own = self.listings_of(thread, dir).into_iter();
        let listed = own.filter(|(_, it)| it.empties()).map(|(_, it)| it.time).min()?;
        let first = self.tables.lock().operands.get(&(thread, dir)).copied();
        Some(first.map_or(listed, |first| listed.min(first.previous())))
    }

    /// The directory has been removed.
    pub fn forget(&self, dir: DirId) {
        self.tables.lock().listings.extract_if(all_of(dir), |_, _| true).for_each(drop);
    }

    pub fn drop_old(&self) {
        self.tables.lock().operands.retain(|&(thread, _), _| !self.processes.has_ended(thread));
        let is_old = |it: &Listing| it.closed.is_some_and(|at| at.elapsed() >= KEEP_CLOSED_FOR);
        let all = self.tables.lock().listings.clone();
        for (key, listing) in all.into_iter().filter(|(_, it)| is_old(it)) {
            if !listing.is_by_rm || self.processes.has_ended(listing.thread) {
                self.tables.lock().listings.remove(&key);
            }
        }
    }

    /// Those that the thread's process has made of `dir`. Most removals find none, and look at no process.
    fn listings_of(&self, thread: Pid, dir: DirId) -> Vec<(Handle, Listing)> {
        let tables = self.tables.lock();
        let mut all: Vec<_> = tables.listings.range(all_of(dir)).map(|(k, v)| (k.1, *v)).collect();
        drop(tables);
        let mut process = None;
        // A caller outside the mount's pid namespace cannot be told from another.
        all.retain(|(_, it)| {
            let find = || self.processes.thread(thread).map(|it| it.process);
            let is_sibling = |process| self.processes.is_in(it.thread, process);
            thread != 0
                && (it.thread == thread || process.get_or_insert_with(find).is_some_and(is_sibling))
        });
        all
    }
}

fn all_of(dir: DirId) -> std::ops::RangeInclusive<(DirId, Handle)> {
    (dir, 0)..=(dir, Handle::MAX)
}
