//! The steps of a path that the kernel has taken by names that it keeps.
//!
//! A write takes its path to the primary (see `walks`), and the mount sees no lookup of a kept name. But the inodes'
//! parents show which names the walk can have gone through, and those are added as if they had just been looked up.
//!
//! They may be too many, if the walk began at a working directory that has been moved. The write is then refused, the
//! cache is emptied, and the kernel tries once more. A lease that had ended when a thread's last request returned is not
//! on its present path, so that second try has only the names that it really goes through.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidewater_client::{Hop, Id, Passed};
use tidewater_protocol::HashMap;

use crate::inodes::{Ino, Inodes, Place};
use crate::procfs::Pid;
use crate::steps::{Step, Steps};
use crate::walks::{MAX_HOPS, Walked};

/// How long a thread's last return is remembered. Without it a write only has more names checked. A guess.
const REMEMBER_FOR: Duration = Duration::from_secs(60);

/// How long a call that takes no lock is allowed from its walk to its request. A guess.
const LONGEST_WALK: Duration = Duration::from_millis(500);

/// When each thread's last request other than a lookup was answered, and the inode for which that said to walk again.
#[derive(Default)]
pub struct Returns(Mutex<HashMap<Pid, (Instant, Option<Ino>)>>);

impl Returns {
    pub fn note(&self, thread: Pid, refused: Option<Ino>) {
        self.0.lock().insert(thread, (Instant::now(), refused));
    }

    pub fn was_refused(&self, thread: Pid, ino: Ino, since: Instant) -> bool {
        self.0.lock().get(&thread).is_some_and(|it| it.1 == Some(ino) && it.0 > since)
    }

    pub fn drop_old(&self) {
        self.0.lock().retain(|_, it| it.0.elapsed() < REMEMBER_FOR);
    }
}

/// Which kept names a walk is taken to have gone through.
#[derive(Clone, Copy)]
pub struct Unseen {
    /// It began after this.
    since: Option<Instant>,
    /// When it took those steps.
    at: Instant,
    /// Whether all names above a kept one are added too. Otherwise the mount would mistake where the walk began.
    reaches_root: bool,
}

impl Unseen {
    /// A write may have waited for its directory's lock for any time.
    pub fn of_write(returns: &Returns, thread: Pid) -> Unseen {
        let (since, refused) = returns.0.lock().get(&thread).copied().unzip();
        let reaches_root = refused.flatten().is_none();
        // All callers outside the mount's pid namespace have one id.
        let since = since.filter(|_| thread != 0 || !reaches_root);
        Unseen { since, at: Instant::now(), reaches_root }
    }

    /// For a call that takes hold of something. Its path may be judged much later, when there is no second try.
    pub fn of_read(returns: &Returns, thread: Pid) -> Unseen {
        let own = Unseen::of_write(returns, thread);
        let any = Unseen::of_any_walk(own.at);
        Unseen { since: own.since.max(any.since), ..any }
    }

    /// For a walk that sent no request, and ended `at` that moment.
    pub fn of_any_walk(at: Instant) -> Unseen {
        Unseen { since: at.checked_sub(LONGEST_WALK), at, reaches_root: false }
    }

    /// Whether a write that has not been refused yet may have begun before a lease had `ended`.
    pub fn is_first_try_before(self, ended: Option<Instant>) -> bool {
        self.reaches_root && ended > self.since
    }

    /// Adds the kept names that lead to the steps of a walk, and to the directories at its `ends`.
    pub fn add_to(self, walked: &mut Walked, ends: &[Ino], inodes: &mut Inodes) {
        let (mut steps, mut added) = (Steps::new(), Vec::new());
        for step in walked.steps.iter() {
            steps.extend(self.path_to(step.from, &mut added, inodes));
            steps.push(step.clone());
        }
        ends.iter().for_each(|&end| steps.extend(self.path_to(end, &mut added, inodes)));
        if !added.is_empty() {
            walked.hops = steps.iter().map(|it| it.hop.clone()).collect();
            walked.steps = steps.into();
            (walked.is_cached, walked.has_caught_up) = (true, false);
        }
    }

    /// The same for a walk that has ended at `ino`, perhaps by a kept name.
    pub fn end_at(self, walked: &mut Walked, ino: Ino, inodes: &mut Inodes) {
        let Ok(inode) = inodes.get(ino) else { return };
        if inode.kept.as_ref().is_some_and(|it| Some(it.until) > self.since) {
            walked.last_name = inode.place.as_ref().map(|it| it.name.clone());
            (walked.end, walked.last_parent, walked.is_cached) = (Some(ino), inode.parent(), true);
        }
        let parent = walked.last_parent.filter(|_| walked.end == Some(ino));
        self.add_to(walked, &Vec::from_iter(parent.into_iter().chain([ino])), inodes);
    }

    /// The kept names that lead to the directory `ino`, but for those of the inodes that have been `added`.
    pub fn path_to(self, mut ino: Ino, added: &mut Vec<Ino>, inodes: &mut Inodes) -> Steps {
        let mut steps = Steps::new();
        while let Ok(inode) = inodes.get(ino)
            && (inode.kept.as_ref().is_some_and(|it| Some(it.until) > self.since)
                || (self.reaches_root && !steps.is_empty()))
            && let (Id::Directory(id), Some(Place { dir, name }), Some(parent)) =
                (inode.stat.id, inode.place.clone(), inode.parent())
            && !added.contains(&ino)
            && added.len() < MAX_HOPS
        {
            let hop = Hop { dir, name, to: Passed::Directory(id) };
            let mut step = Step::new(hop, parent, inode.stat.as_of);
            (step.answered, step.unseen_to) = (self.at, Some(ino));
            steps.push(Arc::new(step));
            added.push(std::mem::replace(&mut ino, parent));
        }
        steps.reverse();
        steps
    }
}
