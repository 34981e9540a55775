//! Who stays on the old version when a lock takes a draft to another writer's rewrite.

use std::collections::{HashMap, HashSet};

use tidewater_client::Id;

use super::Draft;
use crate::close::lineage;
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
}

impl Bystanders {
    /// Those that keep their version of `draft`, which has moved. All of one process do, or none.
    pub(super) fn staying(&self, draft: &Draft) -> HashSet<Handle> {
        let (mut staying, new) =
            (HashSet::new(), draft.outline.lock().version().map(|it| it.id.veiled()));
        let is_old = |it: Id| !matches!(it, Id::File(id) if Some(id.veiled()) == new);
        for (&process, opens) in &self.opens {
            let opens: Vec<_> = opens.iter().filter(|it| it.draft == draft.ino).collect();
            let has_read = opens.iter().any(|it| draft.readers.lock().has_read(it.handle))
                || self.kept.iter().any(|&(by, it)| by == process && is_old(it));
            if has_read || !self.exclusive.is_some_and(|it| speaks_for(&it, process, &opens, draft))
            {
                staying.extend(opens.iter().map(|it| it.handle));
            }
        }
        staying
    }
}

/// Whether the holder of `lock` may mean it for those `opens` of another process.
fn speaks_for(lock: &Lock, process: Pid, opens: &[&Bystander], draft: &Draft) -> bool {
    let processes = &*draft.desk.processes;
    let is_worker = || lineage(processes, process).any(|it| it.process == lock.opener);
    // The command of `flock FILE command` works through descriptors that its shell has opened.
    let has_inherited = || {
        let is_unseen = processes.descriptors_of(lock.thread, lock.ino).is_empty();
        is_unseen
            || opens.iter().all(|it| processes.may_have_inherited(lock.thread, process, it.ino))
    };
    (opens.iter().any(|it| it.ino == draft.ino) && (lock.is_claim() || is_worker()))
        || has_inherited()
}
