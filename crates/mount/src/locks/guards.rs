//! Which leases a process's writes depend on.
//!
//! A lock file stands for whatever its holder writes. So once the mount has lost an exclusive lock, or the claim of an
//! `O_EXCL` open, the cluster refuses all writes of the holder and its descendants until that is given up here too.

use std::collections::HashMap;
use std::sync::atomic::Ordering::SeqCst;

use parking_lot::Mutex;
use tidewater_client::Guard;
use tidewater_protocol::LeaseId;

use super::{Lock, Locks, Owner};
use crate::close::MAX_ANCESTORS;
use crate::procfs::{Pid, Processes, Sight};

/// How many of a process's claims guard its writes. A guess: one that has more is making files, and not locking.
const MAX_CLAIMS: usize = 64;

/// The claims of `O_EXCL` opens, by process.
#[derive(Default)]
pub struct Claims(Mutex<HashMap<Pid, Vec<Guard>>>);

impl Claims {
    /// Forgets those that have ended. Returns whether any is left.
    pub fn drop_ended(&self) -> bool {
        let mut all = self.0.lock();
        all.retain(|_, own| {
            own.retain(|claim| !claim.is_lifted() && !claim.is_given_up());
            !own.is_empty()
        });
        !all.is_empty()
    }
}

impl Locks {
    pub fn note_claim(&self, process: Pid, claim: Guard) {
        let mut all = self.claims.0.lock();
        let own = all.entry(process).or_default();
        if own.len() < MAX_CLAIMS {
            own.push(claim);
        }
        self.note_grant();
    }

    /// Some process may hold one more lease than it did.
    pub fn note_grant(&self) {
        self.grants.fetch_add(1, SeqCst);
    }

    /// The leases that the thread's process and its ancestors hold.
    pub fn guards_of(&self, processes: &dyn Processes, thread: Pid) -> Vec<Guard> {
        let mut held = Vec::new();
        for locks in self.all() {
            let Some(guard) = locks.leases.lock().exclusive.as_ref().map(|it| it.guard()) else {
                continue;
            };
            let table = locks.table.lock();
            let exclusive = table.all().filter(|it| it.is_exclusive && !it.is_closed);
            held.extend(exclusive.map(|lock| (lock, guard.clone())));
        }
        if !self.claims.drop_ended() && held.is_empty() {
            return Vec::new();
        }
        let (sight, find) = (Sight::begin(), |id| processes.thread(id));
        let lineage = std::iter::successors(find(thread), |child| find(child.parent));
        let lineage: Vec<_> = lineage.take(MAX_ANCESTORS).map(|it| it.process).collect();
        // A caller that cannot be looked at may hold any of them.
        held.retain(|(lock, _)| is_held_by(lock, &lineage, processes) || sight.is_impaired());
        let claims = self.claims.0.lock();
        let holders = if sight.is_impaired() { claims.keys().copied().collect() } else { lineage };
        let claims = holders.iter().filter_map(|it| claims.get(it)).flatten().cloned();
        held.into_iter().map(|(_, guard)| guard).chain(claims).collect()
    }
}

/// A `flock` belongs to an open file. In `exec 9> file; flock 9` the process that took it is gone at once, and a daemon
/// outlives the one that opened the file too.
fn is_held_by(lock: &Lock, lineage: &[Pid], processes: &dyn Processes) -> bool {
    let holders = match lock.owner {
        // It stands only for its own file, whose saves are fenced.
        Owner::Mapping(_) => return false,
        Owner::Record(_) | Owner::WalIndex(_) => [lock.process; 2],
        Owner::Flock(_) => [lock.process, lock.opener],
    };
    holders.iter().any(|it| lineage.contains(it))
        || (holders.iter().all(|&it| processes.has_ended(it))
            && lineage.iter().any(|&it| !processes.descriptors_of(it, lock.ino).is_empty()))
}

/// The leases under which a draft's unsaved changes were made. They count even if their holder has let go of them.
#[derive(Default)]
pub struct Guards {
    by_id: HashMap<LeaseId, Guard>,
    /// The count of grants at each thread's last change, and its leases then. It saves reading `/proc` for each write.
    known_threads: HashMap<Pid, (u64, Vec<Guard>)>,
    /// Whether some of the changes were made under none, or another writer has the file open to go on.
    pub has_bystanders: bool,
}

impl Guards {
    /// The leases of `thread`. They are found by `look`, unless none has been granted or given up since it last was.
    pub fn of(
        &mut self,
        locks: &Locks,
        thread: Pid,
        look: impl FnOnce() -> Vec<Guard>,
    ) -> Vec<Guard> {
        let grants = locks.grants.load(SeqCst);
        let is_current =
            |(at, own): &(u64, Vec<Guard>)| *at == grants && !own.iter().any(Guard::is_given_up);
        if !self.known_threads.get(&thread).is_some_and(is_current) {
            self.known_threads.insert(thread, (grants, look()));
        }
        self.known_threads[&thread].1.clone()
    }

    /// Notes a change that is made under `guards`.
    pub fn add(&mut self, guards: Vec<Guard>) {
        self.has_bystanders |= guards.is_empty();
        self.by_id.retain(|_, it| !it.is_lifted());
        self.by_id.extend(guards.into_iter().map(|it| (it.id(), it)));
    }

    pub fn include(&self, guard: &Guard) -> bool {
        self.by_id.contains_key(&guard.id())
    }

    pub fn all(&self) -> Vec<Guard> {
        self.by_id.values().cloned().collect()
    }
}
