//! Which process has listed which directory, so that `restore` can tell where the removal of a tree began.
//!
//! The kernel shows that removal only as single calls. But whatever removes a tree lists each directory first. So a
//! removal by a process that has listed the directory is marked, and its `rmdir` says when it last did. Where this
//! knows nothing, a restore goes by the pauses between removals.

use quick_cache::sync::Cache;
use tidewater_client::{Bulk, DirId, Time};

use crate::procfs::Pid;

/// How many listings are remembered. A guess, far above the depth of a tree.
const MAX_LISTINGS: usize = 1 << 14;

/// When a process last listed a directory, and whether it has removed anything from it since it first did.
pub struct Listers(Cache<(Pid, DirId), (Time, bool)>);

impl Listers {
    pub fn new() -> Listers {
        Listers(Cache::new(MAX_LISTINGS))
    }

    pub fn list(&self, process: Pid, dir: DirId, time: Time) {
        let has_removed = self.emptied_after(process, dir).is_some();
        self.0.insert((process, dir), (time, has_removed));
    }

    /// The process is about to remove an entry of `dir`. Returns the mark for that.
    pub fn remove_from(&self, process: Pid, dir: DirId) -> Option<Bulk> {
        let (time, _) = self.0.get(&(process, dir))?;
        self.0.insert((process, dir), (time, true));
        Some(Bulk::Maybe)
    }

    /// The time after which the process has emptied `dir`, if it has.
    pub fn emptied_after(&self, process: Pid, dir: DirId) -> Option<Time> {
        self.0.get(&(process, dir)).and_then(|(time, has_removed)| has_removed.then_some(time))
    }
}
