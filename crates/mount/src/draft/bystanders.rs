//! Who stays on the old version when a lock takes a draft to another writer's rewrite.
//!
//! A reader on a view can stay. One on the draft's own kernel inode cannot: that has one length and one set of pages, which
//! `fstat`, `sendfile` and mappings use without asking. So such a reader keeps the draft where it is, and the lock is refused.

use std::collections::{HashMap, HashSet};

use tidewater_client::{Id, Located, Version};

use super::Draft;
use super::following::version_of;
use crate::close::lineage;
use crate::error::Result;
use crate::fs::Handle;
use crate::inodes::Ino;
use crate::locks::Lock;
use crate::procfs::Pid;

/// The open files that may share a draft with a lock's holder, and have no part in that lock.
#[derive(Default)]
pub struct Bystanders {
    /// By the process that opened them.
    pub opens: HashMap<Pid, Vec<Bystander>>,
    /// The saved versions that such processes have open besides.
    pub kept: Vec<(Pid, Id)>,
    /// The lock, if it is exclusive.
    pub exclusive: Option<Lock>,
}

pub struct Bystander {
    pub handle: Handle,
    pub ino: Ino,
    pub draft: Ino,
    pub can_read: bool,
    pub can_write: bool,
    /// Whether it is used under locks of its own, and so is expected to show other versions in between.
    pub takes_turns: bool,
}

impl Bystanders {
    /// Whether `draft` may move to its newest version, which is looked for unless it has been `found`.
    pub async fn let_move(&self, draft: &Draft, found: Option<&Located>) -> Result<bool> {
        let shares_inode = |it: &&Bystander| it.ino == draft.ino && it.can_read && !it.takes_turns;
        // An open that can write follows the draft if it has read nothing. A read from cached pages leaves no trace.
        let keeps_version = |it: &&Bystander| {
            !it.can_write || draft.was_read_through(it.handle) || draft.is_cached()
        };
        let sharers: Vec<_> =
            self.opens.values().flatten().filter(shares_inode).filter(keeps_version).collect();
        let (old, has_unsaved_bytes) = {
            let outline = draft.outline.lock();
            (outline.version().filter(|it| it.size > 0), outline.has_unsaved_bytes())
        };
        let Some(old) = old.filter(|_| !sharers.is_empty()) else { return Ok(true) };
        if has_unsaved_bytes && !draft.writers.lock().have_abandoned_it() {
            return Ok(true);
        }
        let newest = if found.is_some() { found.cloned() } else { draft.newest().await? };
        let rewrite = newest.and_then(|it| version_of(&it.found)).filter(|it| it.id != old.id);
        let staying = rewrite.map(|it| self.staying(draft, it)).unwrap_or_default();
        Ok(!sharers.iter().any(|it| staying.contains(&it.handle)))
    }

    /// Those that keep their version of `draft` when that moves to the `new` one. All of one process do, or none,
    /// except that a reader which takes turns follows the inode that it shares.
    pub(super) fn staying(&self, draft: &Draft, new: Version) -> HashSet<Handle> {
        let mut staying = HashSet::new();
        let is_old = |it: Id| !matches!(it, Id::File(id) if id.redacted() == new.id.redacted());
        for (&process, opens) in &self.opens {
            let opens: Vec<_> = opens.iter().filter(|it| it.draft == draft.ino).collect();
            let has_read = opens.iter().any(|it| draft.readers.lock().has_read(it.handle))
                || self.kept.iter().any(|&(by, it)| by == process && is_old(it));
            if has_read || !self.exclusive.is_some_and(|it| speaks_for(&it, process, &opens, draft))
            {
                let must_follow =
                    |it: &Bystander| it.ino == draft.ino && !it.can_write && it.takes_turns;
                staying.extend(opens.iter().filter(|it| !must_follow(it)).map(|it| it.handle));
            }
        }
        staying
    }
}

/// Whether the holder of `lock` may mean it for those `opens` of another process.
fn speaks_for(lock: &Lock, process: Pid, opens: &[&Bystander], draft: &Draft) -> bool {
    let processes = &*draft.draft_table.processes;
    let is_worker = || lineage(processes, process).any(|it| it.process == lock.opener);
    // The command of `flock FILE command` works through descriptors that its shell has opened.
    let has_inherited = || {
        let is_unseen = processes.descriptors_of(lock.thread, lock.ino).is_empty();
        is_unseen
            || opens.iter().all(|it| processes.may_have_inherited(lock.thread, process, it.ino))
    };
    // A claim is for all who could map the same pages, and an open that cannot read cannot be mapped.
    let goes_along = |it: &&Bystander| (lock.is_claim() && it.can_read) || is_worker();
    opens.iter().filter(|it| it.ino == draft.ino).any(goes_along) || has_inherited()
}
