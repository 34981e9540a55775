//! The locks that a mount's processes hold on one file, with the meaning that Linux gives them.

use std::time::Instant;

use tidewater_protocol::lease::Ranges;

use crate::fs::Handle;
use crate::inodes::Ino;
use crate::procfs::Pid;

/// The last byte of a lock that covers a file however it grows.
pub const END: u64 = i64::MAX as u64;

/// A byte that no file has. In the primary only a mapping's claim ends there: a record lock ends before it, and the
/// library's lock of a whole file goes beyond.
pub const MAPPED_BYTE: u64 = END + 1;

/// Who holds a lock, by the kernel's number. A `flock` conflicts with no other kind.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Owner {
    /// `fcntl`: a process, or an open file description.
    Record(u64),
    /// `flock`: an open file description.
    Flock(u64),
    /// The claim of an open file's shared mappings. It keeps out the mappings and `fcntl` locks of other drafts.
    Mapping(Handle),
    /// The same for SQLite's WAL index. It also keeps out other processes that open the same draft.
    WalIndex(Handle),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Lock {
    pub owner: Owner,
    /// The open file through which it was taken. No lock outlives that.
    pub handle: Handle,
    /// The inode of that file's draft, if it has one, or else its own.
    pub draft: Ino,
    /// That file's inode, who opened it, and whether the kernel has let go of it.
    pub ino: Ino,
    pub opener: Pid,
    pub is_closed: bool,
    /// Whether it is an `fcntl` lock that its taker's close has left, and so is the open file's and not the process's.
    pub outlives_close: bool,
    pub process: Pid,
    pub thread: Pid,
    pub first: u64,
    pub last: u64,
    pub is_exclusive: bool,
    /// When it was granted.
    pub since: Instant,
    /// Whether it is a shared lock that the primary has not held all along, so that it may have kept nobody out.
    pub is_exposed: bool,
    /// Whether it is a shared lock, and another mount has changed the file since it was granted.
    pub is_outdated: bool,
}

#[derive(Default)]
pub struct Table {
    held: Vec<Lock>,
    /// The lock whose grant is being prepared. Its bytes stay leased, and it keeps claims out.
    pub granting: Option<Lock>,
}

impl Lock {
    pub fn new(
        owner: Owner,
        handle: Handle,
        (first, last): (u64, u64),
        is_exclusive: bool,
    ) -> Lock {
        let (ino, opener, is_closed, process, thread, is_exposed, is_outdated) = Default::default();
        let since = Instant::now();
        Lock {
            owner,
            handle,
            ino,
            draft: ino,
            opener,
            is_closed,
            outlives_close: false,
            process,
            thread,
            first,
            last,
            is_exclusive,
            since,
            is_exposed,
            is_outdated,
        }
    }

    /// A `flock` is given a byte that no file has, so that the two kinds are kept apart there too.
    pub fn range_in_primary(&self) -> (u64, u64) {
        match self.owner {
            Owner::Record(_) => (self.first, self.last),
            Owner::Flock(_) => (u64::MAX, u64::MAX),
            Owner::Mapping(_) | Owner::WalIndex(_) => (0, MAPPED_BYTE),
        }
    }

    /// Whether the mount has taken it for a mapping, and no program has asked for it.
    pub fn is_claim(&self) -> bool {
        matches!(self.owner, Owner::Mapping(_) | Owner::WalIndex(_))
    }

    fn excludes(&self, other: &Lock) -> bool {
        match (self.owner, other.owner) {
            (Owner::Record(own), Owner::Record(its)) | (Owner::Flock(own), Owner::Flock(its)) => {
                own != its && self.overlaps(other) && (self.is_exclusive || other.is_exclusive)
            }
            (Owner::Flock(_), _) | (_, Owner::Flock(_)) => false,
            (Owner::Record(_), _) | (_, Owner::Record(_)) => {
                self.draft != other.draft && self.process != other.process
            }
            (Owner::WalIndex(_), Owner::WalIndex(_)) => {
                self.draft != other.draft || self.process != other.process
            }
            _ => self.draft != other.draft,
        }
    }

    /// Whether this is one of the locks that `request` replaces, wholly or in part.
    pub fn is_replaced_by(&self, request: &Lock) -> bool {
        self.owner == request.owner && self.overlaps(request)
    }

    fn overlaps(&self, other: &Lock) -> bool {
        self.first <= other.last && other.first <= self.last
    }
}

impl Table {
    /// Another owner's lock that stands in the way of `wanted`.
    pub fn conflict(&self, wanted: &Lock) -> Option<Lock> {
        // A claim comes first. SQLite would take the shared locks beside it for leave to join in.
        self.all()
            .chain(self.granting)
            .filter(|held| held.excludes(wanted))
            .min_by_key(|held| !held.is_claim())
    }

    pub fn any(&self, test: impl Fn(&Lock) -> bool) -> bool {
        self.held.iter().any(test)
    }

    /// The first of the chosen locks to have been granted.
    pub fn oldest(&self, is_chosen: impl Fn(&Lock) -> bool) -> Option<Lock> {
        self.all().filter(is_chosen).min_by_key(|held| held.since)
    }

    pub fn all(&self) -> impl Iterator<Item = Lock> {
        self.held.iter().copied()
    }

    pub fn shared_mut(&mut self) -> impl Iterator<Item = &mut Lock> {
        self.held.iter_mut().chain(&mut self.granting).filter(|held| !held.is_exclusive)
    }

    /// The locks that were taken through `handle` are about to end, and are nobody's any more.
    pub fn note_closed(&mut self, handle: Handle) {
        self.held.iter_mut().for_each(|held| held.is_closed |= held.handle == handle);
    }

    /// The `process` closes `handle`, which ends the locks of `owner`. Any other that it took there is the open file's.
    pub fn note_close_by(&mut self, process: Pid, handle: Handle, owner: Owner) {
        let stays = |it: &Lock| (it.process, it.handle) == (process, handle) && it.owner != owner;
        self.held.iter_mut().for_each(|held| held.outlives_close |= stays(held));
    }

    /// The lock of an open file outlives the processes that have `ended`, whose ids may then go to strangers.
    pub fn forget_processes(&mut self, ended: impl Fn(Pid) -> bool) {
        let ids = self.held.iter_mut().flat_map(|held| [&mut held.process, &mut held.opener]);
        ids.filter(|id| ended(**id)).for_each(|id| *id = 0);
    }

    /// What a lease must cover for the chosen locks, and for one that is `wanted`.
    pub fn ranges(&self, is_chosen: impl Fn(&Lock) -> bool, wanted: Option<&Lock>) -> Ranges {
        let chosen = self.held.iter().chain(&self.granting).filter(|held| is_chosen(held));
        Ranges::new(chosen.chain(wanted).map(Lock::range_in_primary))
    }

    pub fn insert(&mut self, mut lock: Lock) {
        assert_eq!(self.conflict(&lock), None, "two locks that conflict were granted");
        // An exclusive lock that is taken again still stands for what was written under it.
        let goes_on =
            |held: &Lock| lock.is_exclusive && held.is_exclusive && held.is_replaced_by(&lock);
        lock.since = self.oldest(goes_on).unwrap_or(lock).since;
        self.remove(|held| held.is_replaced_by(&lock), (lock.first, lock.last));
        self.held.push(lock);
    }

    /// Takes the bytes from `first` to `last` out of the chosen locks.
    pub fn remove(&mut self, is_chosen: impl Fn(&Lock) -> bool, (first, last): (u64, u64)) {
        let chosen: Vec<_> = self.held.extract_if(.., |held| is_chosen(held)).collect();
        for held in chosen {
            let before = (held.first < first).then(|| Lock { last: first - 1, ..held });
            let after = (held.last > last).then(|| Lock { first: last + 1, ..held });
            self.held.extend(before.into_iter().chain(after));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn lock(owner: Owner, first: u64, last: u64, is_exclusive: bool) -> Lock {
        Lock::new(owner, 0, (first, last), is_exclusive)
    }

    #[test]
    fn a_lock_replaces_its_owners_others_byte_by_byte() {
        let (mut table, me) = (Table::default(), Owner::Record(1));
        table.insert(lock(me, 0, 5, true));
        table.insert(lock(me, 1, 2, false));
        let freed = lock(me, 4, 4, false);
        table.remove(|held| held.is_replaced_by(&freed), (4, 4));
        let taken = |owner, is_exclusive| {
            let is_taken = |&at: &u64| table.conflict(&lock(owner, at, at, is_exclusive)).is_some();
            (0..7).filter(is_taken).collect::<Vec<_>>()
        };
        assert_eq!(taken(Owner::Record(2), true), [0, 1, 2, 3, 5]);
        assert_eq!(taken(Owner::Record(2), false), [0, 3, 5]);
        assert_eq!(taken(me, true), []);
        assert_eq!(taken(Owner::Flock(2), true), []);
    }

    #[test]
    fn a_claim_keeps_out_those_who_have_other_pages() {
        let by = |owner, ino, process| Lock { draft: ino, process, ..lock(owner, 0, END, true) };
        for (claim, kin_may_map) in [(Owner::Mapping as fn(_) -> _, true), (Owner::WalIndex, false)]
        {
            let mut table = Table::default();
            table.insert(by(claim(1), 7, 100));
            let may = |owner, ino, process| table.conflict(&by(owner, ino, process)).is_none();
            assert!(may(claim(2), 7, 100) && !may(claim(2), 8, 100) && !may(claim(2), 8, 200));
            assert_eq!(may(claim(2), 7, 101), kin_may_map);
            assert!(may(Owner::Record(1), 7, 101) && !may(Owner::Record(1), 8, 200));
            assert!(may(Owner::Record(1), 8, 100) && may(Owner::Flock(1), 8, 200));
        }
    }
}
