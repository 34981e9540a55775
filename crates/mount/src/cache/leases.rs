//! What the kernel has been told that it may keep, and how that is taken back.

use std::os::fd::OwnedFd;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use nix::time::{ClockId, clock_getres};
use parking_lot::{Mutex, RwLock};
use tidewater_protocol::HashMap;

use super::Asked;
use crate::changes::{Changes, Subject};
use crate::inodes::{Ino, Inodes};
use crate::procfs::Pid;
use crate::steps::Steps;

/// For how long the kernel keeps a directory's name. A guess, short enough for a grant to outwait: journal/mount-cache.md.
const DIRECTORY_LEASE: Duration = Duration::from_millis(8);

/// A lease begins when its caller wakes up to the reply. This allows for that. A guess.
const LATE_START: Duration = Duration::from_millis(12);

/// No directory's name is lent this soon after a grant, so grants wait for a tenth of the time at most.
const PAUSE_AFTER_GRANT: Duration = Duration::from_millis(250);

/// For how long, and how often, an invalidation is repeated while the reply that it is for has yet to be taken in. Guesses.
const LONGEST_DELIVERY: Duration = Duration::from_secs(2);
const DELIVERY_PAUSE: Duration = Duration::from_millis(1);

/// `FUSE_NOTIFY_INVAL_INODE`. Our FUSE library does not tell whether the kernel knew the inode.
const INVALIDATE_INODE: u32 = 2;

/// A name that the kernel has been allowed to keep.
#[derive(Clone)]
pub struct Kept {
    /// The inode of its directory.
    pub parent: Ino,
    /// When the name was last found to lead to this inode.
    pub asked: Asked,
    /// No walk that begins after this goes through it without a lookup.
    pub until: Instant,
    /// The path to a directory as the kernel had it then, once a write has needed that.
    pub last_path: Arc<OnceLock<Steps>>,
}

pub struct Leases {
    /// Set once it is mounted.
    pub connection: OnceLock<OwnedFd>,
    /// The kernel rounds a lifetime up to its next tick, and keeps the answer until the end of that tick.
    rounding: Duration,
    /// Changes only while `lent` is locked.
    emptied_at: RwLock<Instant>,
    lent: Mutex<Lent>,
    /// Held while attributes are being taken back for a grant, which the next grant must wait for too.
    emptying: tokio::sync::Mutex<()>,
}

#[derive(Default)]
struct Lent {
    attributes: HashMap<Subject, Vec<Lease>>,
    directory_names_until: Option<Instant>,
    /// When each directory's name was last lent.
    directories: HashMap<Ino, Instant>,
    /// The directory whose name a thread was lent by its last request, and when.
    unstarted: HashMap<Pid, (Ino, Instant)>,
}

struct Lease {
    ino: Ino,
    began: Instant,
    until: Instant,
}

impl Leases {
    pub fn new() -> Leases {
        let tick =
            Duration::from(clock_getres(ClockId::CLOCK_MONOTONIC_COARSE).expect("Linux has it"));
        let (connection, lent, emptying) = Default::default();
        Leases { connection, rounding: 2 * tick, emptied_at: Instant::now().into(), lent, emptying }
    }

    pub fn emptied_at(&self) -> Instant {
        *self.emptied_at.read()
    }

    /// By when a lease with that `lifetime` has ended, if it is given now.
    pub fn end_of(&self, lifetime: Duration) -> Instant {
        Instant::now() + lifetime + self.rounding + LATE_START
    }

    /// The lifetime for the attributes of `ino`, which may get as old as `time`.
    pub fn lend_attributes(
        &self,
        (ino, subject): (Ino, Subject),
        (asked, time): (Asked, Duration),
        changes: &Changes,
    ) -> Duration {
        let mut lent = self.lent.lock();
        let lifetime = self.rest_of(time, asked);
        if lifetime.is_zero() || changes.may_concern(&subject, asked.stamp) {
            return Duration::ZERO;
        }
        let leases = lent.attributes.entry(subject).or_default();
        let earlier = leases.extract_if(.., |it| it.ino == ino).map(|it| it.until);
        let until = earlier.fold(self.end_of(lifetime), Instant::max);
        leases.push(Lease { ino, began: Instant::now(), until });
        lifetime
    }

    /// The same for a directory's name.
    pub fn lend_directory_name(&self, asked: Asked, time: Duration) -> Duration {
        let mut lent = self.lent.lock();
        let lifetime = self.rest_of(time, asked).min(DIRECTORY_LEASE);
        if lifetime.is_zero() || self.emptied_at().elapsed() < PAUSE_AFTER_GRANT {
            return Duration::ZERO;
        }
        lent.directory_names_until = lent.directory_names_until.max(Some(self.end_of(lifetime)));
        lifetime
    }

    /// The lease on the name of `dir` begins when `thread` wakes up.
    pub fn note_unstarted(&self, thread: Pid, dir: Ino) {
        let (mut lent, now) = (self.lent.lock(), Instant::now());
        lent.unstarted.insert(thread, (dir, now));
        lent.directories.insert(dir, now);
    }

    /// The directories whose names have been lent lately.
    pub fn lent_directories(&self) -> Vec<Ino> {
        self.lent.lock().directories.keys().copied().collect()
    }

    /// The thread has sent another request. If it may have woken up late, this returns the directory and its lease's new end.
    pub fn note_awake(&self, thread: Pid) -> Option<(Ino, Instant)> {
        let mut lent = self.lent.lock();
        let (dir, lent_at) = lent.unstarted.remove(&thread)?;
        let is_late = (LATE_START..LONGEST_DELIVERY).contains(&lent_at.elapsed());
        let until = Instant::now() + DIRECTORY_LEASE + self.rounding;
        (is_late && lent_at > self.emptied_at()).then(|| {
            lent.directory_names_until = lent.directory_names_until.max(Some(until));
            (dir, until)
        })
    }

    /// By when the leases on directories' names that have been given so far have ended.
    pub fn directory_names_until(&self) -> Option<Instant> {
        self.lent.lock().directory_names_until
    }

    fn rest_of(&self, time: Duration, asked: Asked) -> Duration {
        let time = if asked.at > self.emptied_at() { time } else { Duration::ZERO };
        time.saturating_sub(asked.at.elapsed() + self.rounding + LATE_START)
    }

    /// Follows a change by this mount. It waits for no request.
    pub fn take_back(&self, subject: &Subject) {
        let leases = self.lent.lock().attributes.remove(subject);
        leases.iter().flatten().for_each(|it| _ = self.invalidate(it.ino));
    }

    /// Once this has returned, no call that begins goes by an answer from before it.
    pub async fn empty(&self, inodes: &Mutex<Inodes>) {
        let turn = self.emptying.lock().await;
        let (attributes, names_until) = {
            let mut lent = self.lent.lock();
            *self.emptied_at.write() = Instant::now();
            (std::mem::take(&mut lent.attributes), lent.directory_names_until)
        };
        for Lease { ino, began, .. } in attributes.into_values().flatten() {
            // The kernel ignores the replies under way for an inode that it has. It must have a new one first.
            while !self.invalidate(ino)
                && began.elapsed() < LONGEST_DELIVERY
                && inodes.lock().get(ino).is_ok()
            {
                tokio::time::sleep(DELIVERY_PAUSE).await;
            }
            tokio::task::consume_budget().await;
        }
        drop(turn);
        if let Some(end) = names_until.filter(|&it| it > Instant::now()) {
            tokio::time::sleep_until(end.into()).await;
        }
    }

    /// Drops the attributes, and no pages. False if the kernel does not have the inode.
    fn invalidate(&self, ino: Ino) -> bool {
        let header = [40, INVALIDATE_INODE, 0, 0].map(u32::to_ne_bytes);
        let body = [ino, (-1_i64).cast_unsigned(), 0].map(u64::to_ne_bytes);
        let message = [header.as_flattened(), body.as_flattened()].concat();
        let sent = self.connection.get().map(|it| rustix::io::write(it, &message));
        sent != Some(Err(rustix::io::Errno::NOENT))
    }

    pub fn drop_ended(&self) {
        let now = Instant::now();
        let may_last = |it: &Lease| it.until + LONGEST_DELIVERY > now;
        let mut lent = self.lent.lock();
        lent.unstarted.retain(|_, it| it.1 + LONGEST_DELIVERY > now);
        lent.directories.retain(|_, it| *it + LONGEST_DELIVERY > now);
        lent.attributes.retain(|_, leases| leases.iter().any(may_last));
    }
}
