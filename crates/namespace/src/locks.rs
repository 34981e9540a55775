//! Which locks exclude which. The coordinator queues by this, and the shards hold intents by it.

use std::collections::hash_map::Entry;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidewater_protocol::lease::{Leased, LockRequest};
use tidewater_protocol::successors::Original;
use tidewater_protocol::txn::{Lock, Question};
use tidewater_protocol::write::{Mutation, Op, Removed};
use tidewater_protocol::{DirId, Extent, FileId, HashMap, HashSet, Name, ShardCount, Time};

use crate::rules::conditions::lock_for;

/// The locks that a request needs whatever it finds. The coordinator adds those for directories.
pub fn needed_by(request: &Mutation, shards: ShardCount) -> Vec<Lock> {
    let Mutation { op, user, conditions, .. } = request;
    let descendants = request.descendants().map(|(dir, name)| Lock::Name(dir, name.clone()));
    let original = request.original().map(|original| match original {
        Original::File(version) => Lock::Removed(version.clone()),
        // That it is not on its shard is no sign of lost writes.
        Original::Directory(dir) => Lock::NewDirectory(*dir),
    });
    let succeeded = request.succeeded().iter().map(|ended| match ended {
        Original::File(version) => on_history_of(version),
        Original::Directory(dir) => Lock::NewDirectory(*dir),
    });
    let conditions = conditions.iter().filter_map(|it| lock_for(it, op));
    let question = match op {
        Op::Lock(LockRequest { inode, turn: 0, .. }) => {
            Some(Question::HasRoomForLease(inode.home(), user.uid))
        }
        Op::Claim { at, .. } | Op::Pause { at, .. } => {
            Some(Question::HasRoomForLease(shards.of(at.dir.id), user.uid))
        }
        Op::ChangeDirXattr { dir, .. } => Some(Question::Xattrs(dir.id)),
        _ => None,
    };
    let names = op.places().map(|place| Lock::Name(place.dir.id, place.name.clone()));
    let other = match op {
        Op::Save { file, onto, .. } => file.needs_home(*onto).then_some(Lock::Record(file.id)),
        Op::ChangeDir { dir, .. } | Op::ChangeDirXattr { dir, .. } | Op::SetPolicy { dir, .. } => {
            Some(Lock::Directory(dir.id))
        }
        Op::Restore { from, .. } => Some(Lock::Removed(from.clone())),
        _ => None,
    };
    let shared = match op {
        Op::Save { file, .. } => file.joined().map(|extents| {
            // A file's own record is not there yet, and many slices can be of one record.
            let (own, mut sliced) = (file.layout().map(|_| file.id), HashSet::default());
            let records = extents.iter().filter_map(|extent| {
                let (id, stored) = extent.record().filter(|(id, _)| Some(*id) != own)?;
                let record = (id, stored.size);
                (matches!(extent, Extent::Stored(..)) || sliced.insert(record)).then_some(record)
            });
            Lock::Shared(file.id.home(), records.collect())
        }),
        _ => None,
    };
    let lease = op.leased().map(on_lease);
    let shares = match (op, op.leased()) {
        (_, Some(Leased::Share(inode, id))) => [Some(Question::Share(inode, id)), None],
        (Op::Lock(LockRequest { inode, ranges, beside, .. }), _) => [
            beside.map(|id| Question::Share(*inode, id)),
            Some(Question::ShareAgainst(*inode, ranges.clone(), *beside)),
        ],
        _ => [None, None],
    };
    // One chain of all these would be copied at each link, and cost about as much as the rules do.
    let mut locks = Vec::with_capacity(2);
    locks.extend(conditions);
    locks.extend(question.map(Lock::Ask));
    shares.into_iter().flatten().for_each(|question| locks.push(Lock::Ask(question)));
    names.for_each(|name| locks.push(name));
    locks.extend(other);
    locks.extend(original);
    locks.extend(succeeded);
    locks.extend(descendants);
    locks.extend(shared);
    locks.extend(lease);
    locks
}

pub fn on_lease(on: Leased) -> Lock {
    match on {
        Leased::File(inode) | Leased::Share(inode, _) => Lock::Lease(inode),
        Leased::Name(dir, name) => Lock::Name(dir, name),
    }
}

/// The lock under which any version of a name gets a successor. It yields no version that could pass for the one to restore.
pub fn on_history_of(version: &Removed) -> Lock {
    Lock::Removed(Removed { until: Time::MAX, ..version.clone() })
}

/// The times of an intent, or the earliest of those of several.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub struct Held {
    /// When it was logged.
    pub since: Time,
    /// Its transaction will commit later than this. It equals `since` unless the intent is
    /// postdated.
    pub commits_after: Time,
}

impl Held {
    pub fn earliest(self, other: Held) -> Held {
        let commits_after = self.commits_after.min(other.commits_after);
        Held { since: self.since.min(other.since), commits_after }
    }
}

/// Held locks, each with the times of its intent. A lock excludes itself, and a whole directory
/// excludes the names in it and the paths through it, so that its making, moves and removal settle
/// in order. A name that paths have passed excludes only changes to it. Nothing else conflicts:
/// moves into one directory run side by side.
#[derive(Debug, Default)]
pub struct Locks {
    names: HashMap<DirId, HashMap<Name, Held>>,
    dirs: HashMap<DirId, Held>,
    /// How many share each.
    passed: HashMap<(DirId, Name), usize>,
    shared: SharedRecords,
    others: HashMap<Lock, Held>,
}

/// The records under a [`Lock::Shared`], each with how many times it is.
pub type SharedRecords = Arc<HashMap<FileId, usize>>;

impl Locks {
    pub fn take(&mut self, locks: &[Lock], held: Held) {
        for lock in locks {
            match lock {
                Lock::Name(dir, name) => {
                    self.names.entry(*dir).or_default().insert(name.clone(), held);
                }
                Lock::Directory(dir) | Lock::NewDirectory(dir) => _ = self.dirs.insert(*dir, held),
                Lock::Passed(dir, name, _) => {
                    *self.passed.entry((*dir, name.clone())).or_default() += 1;
                }
                Lock::Shared(_, records) => {
                    let shared = Arc::make_mut(&mut self.shared);
                    records.iter().for_each(|(id, _)| *shared.entry(*id).or_default() += 1);
                }
                Lock::Ask(_) => {}
                _ => _ = self.others.insert(lock.clone(), held),
            }
        }
    }

    pub fn release(&mut self, locks: &[Lock]) {
        for lock in locks {
            match lock {
                Lock::Name(dir, name) => self.release_name(*dir, name),
                Lock::Directory(dir) | Lock::NewDirectory(dir) => _ = self.dirs.remove(dir),
                Lock::Passed(dir, name, _) => match self.passed.entry((*dir, name.clone())) {
                    Entry::Occupied(last) if *last.get() == 1 => _ = last.remove(),
                    shared => _ = shared.and_modify(|count| *count -= 1),
                },
                Lock::Shared(_, records) => {
                    let shared = Arc::make_mut(&mut self.shared);
                    records
                        .iter()
                        .for_each(|(id, _)| _ = shared.entry(*id).and_modify(|count| *count -= 1));
                    shared.retain(|_, count| *count > 0);
                }
                _ => _ = self.others.remove(lock),
            }
        }
    }

    fn release_name(&mut self, dir: DirId, name: &Name) {
        if let Entry::Occupied(mut names) = self.names.entry(dir) {
            names.get_mut().remove(name);
            if names.get().is_empty() {
                names.remove();
            }
        }
    }

    /// Whether any of `locks` would have to wait.
    pub fn excludes(&self, locks: &[Lock]) -> bool {
        locks.iter().any(|lock| match lock {
            Lock::Name(dir, name) => {
                self.on_name(*dir, name).is_some()
                    || (!self.passed.is_empty() && self.passed.contains_key(&(*dir, name.clone())))
            }
            Lock::Passed(dir, name, _) => {
                self.names.get(dir).is_some_and(|names| names.contains_key(name))
            }
            Lock::Directory(dir) | Lock::NewDirectory(dir) => {
                self.names.contains_key(dir)
                    || self.dirs.contains_key(dir)
                    || self.on(&Lock::PathsThrough(*dir)).is_some()
            }
            Lock::PathsThrough(dir) => self.dirs.contains_key(dir) || self.on(lock).is_some(),
            _ => self.on(lock).is_some(),
        })
    }

    /// The intent that holds `lock`, which is on neither a name nor a directory.
    pub fn on(&self, lock: &Lock) -> Option<Held> {
        self.others.get(lock).copied()
    }

    pub fn shared_records(&self) -> &SharedRecords {
        &self.shared
    }

    /// The intent that locks a whole directory.
    pub fn on_dir(&self, dir: DirId) -> Option<Held> {
        self.dirs.get(&dir).copied()
    }

    /// The intents that lock a name, alone or with its whole directory.
    pub fn on_name(&self, dir: DirId, name: &Name) -> Option<Held> {
        let own = self.names.get(&dir).and_then(|names| names.get(name)).copied();
        own.into_iter().chain(self.on_dir(dir)).reduce(Held::earliest)
    }

    /// Whether any name in a directory is locked.
    pub fn any_name_in(&self, dir: DirId) -> bool {
        self.names.contains_key(&dir)
    }

    /// The intents that lock anything in a directory.
    pub fn in_dir(&self, dir: DirId) -> Option<Held> {
        let names = self.names.get(&dir).into_iter().flat_map(|names| names.values().copied());
        names.chain(self.on_dir(dir)).reduce(Held::earliest)
    }

    /// The time when the earliest of the locked removed versions was removed.
    pub fn earliest_removed(&self) -> Option<Time> {
        let until = |lock: &Lock| if let Lock::Removed(it) = lock { Some(it.until) } else { None };
        self.others.keys().filter_map(until).min()
    }
}
