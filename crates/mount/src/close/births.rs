//! Which processes were born after a file was opened. Only they can have inherited it, and the
//! machine may have thousands of others. Linux hands out ids in a circle, so theirs form an arc.

use std::io;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::process::{Pid, numbered, read_number};

/// No machine goes around the circle in this time, so forks need not be counted.
const TOO_SHORT_TO_CIRCLE: Duration = Duration::from_millis(50);

/// The count of forks is slow to read, and an older one only errs towards looking at everyone.
const RECOUNT_AFTER: Duration = Duration::from_millis(200);

/// Trying the ids of a longer arc one by one is slower than listing `/proc`.
const MAX_TRIED_IDS: Pid = 64;

/// The machine's count of forks, as it was not long ago.
#[derive(Default)]
pub struct Census(Mutex<Option<(Instant, Option<u64>)>>);

/// A moment in the machine's sequence of births.
#[derive(Clone, Copy)]
pub struct Moment {
    at: Instant,
    newest: Option<Pid>,
    forks: Option<u64>,
}

impl Census {
    pub fn now(&self) -> Moment {
        let mut last = self.0.lock();
        let recent = last.filter(|(counted, _)| counted.elapsed() < RECOUNT_AFTER);
        let (_, forks) = *last.insert(recent.unwrap_or_else(|| (Instant::now(), count_forks())));
        Moment { at: Instant::now(), newest: newest_id(), forks }
    }
}

impl Moment {
    /// Ids that include those of all processes born since, oldest first if that can be told.
    pub fn born_since(&self) -> io::Result<Vec<Pid>> {
        let arc = self.newest.zip(newest_id()).filter(|_| !self.may_have_circled());
        match arc {
            None => numbered("/proc"),
            Some((then, now)) if then <= now && now - then <= MAX_TRIED_IDS => {
                Ok((then + 1..=now).collect())
            }
            Some((then, now)) => Ok(on_arc(numbered("/proc")?, then, now)),
        }
    }

    /// Ids that are in use are skipped, so a circle takes fewer forks than there are ids.
    fn may_have_circled(&self) -> bool {
        let is_far = || {
            let ids: u64 = read_number("/proc/sys/kernel/pid_max", "")?;
            Some(count_forks()?.checked_sub(self.forks?)? >= ids / 4)
        };
        self.at.elapsed() >= TOO_SHORT_TO_CIRCLE && is_far().unwrap_or(true)
    }
}

/// Those of `ids` that come after `then`, up to and including `now`, in that order.
fn on_arc(mut ids: Vec<Pid>, then: Pid, now: Pid) -> Vec<Pid> {
    let position = |id: Pid| id.wrapping_sub(then);
    ids.retain(|&id| (1..=position(now)).contains(&position(id)));
    ids.sort_unstable_by_key(|&id| position(id));
    ids
}

fn newest_id() -> Option<Pid> {
    read_number("/proc/sys/kernel/ns_last_pid", "")
}

fn count_forks() -> Option<u64> {
    read_number("/proc/stat", "processes ")
}

#[test]
fn an_arc_may_pass_the_highest_id() {
    let check = |then, now, wanted: &[Pid]| {
        assert_eq!(on_arc(vec![1, 300, 400, 32_000, 32_700], then, now), wanted);
    };
    check(300, 32_000, &[400, 32_000]);
    check(32_000, 300, &[32_700, 1, 300]);
    check(400, 400, &[]);
}
