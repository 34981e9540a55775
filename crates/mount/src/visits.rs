//! The paths by which processes came to working directories and `O_PATH` descriptors, outside the primary.
//!
//! In a cut the primary cannot check such a path, and the call must still succeed. It may then have entered a
//! directory that had been moved. So each *visit* is noted on the directory's inode, and unchecked lookups are judged
//! once the primary is back. If they were stale, the visitor and those who inherit from it cannot write from there.
//! Others who hold the same inode, because they came before the move, go on.
//!
//! The kernel does not say who inherits a directory, so that is worked out from when each process was started, and by
//! whom. An orphan is taken to come of the last visit before its start.

use std::collections::{HashSet, VecDeque};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tidewater_client::Time;

use crate::inodes::Place;
use crate::procfs::{Forebear, Pid, Processes, Tick, Whereabouts, lineage};
use crate::steps::{Step, Steps, are_current};

/// How many of a directory's latest visits, and of its suspect ones, are kept although their visitors have ended or have come again. A guess.
const KEPT_VISITS: usize = 128;

/// How many glimpses hear of this mount's own renames. Only a rename within a trip after one could be taken to
/// have come before it. A guess.
const RECENT_GLIMPSES: usize = 1024;

#[derive(Clone)]
pub struct Visit {
    pub process: Pid,
    pub at: Tick,
    pub steps: Steps,
    /// Whether this is only a lookup by a call that the mount could not make out, and that may have kept a descriptor.
    pub is_glimpse: bool,
}

/// Those of one directory's inode, the oldest first.
#[derive(Default)]
pub struct Visits(Mutex<Vec<Visit>>);

/// The lookups of visits that have yet to be judged.
#[derive(Default)]
pub struct Doubts {
    /// These are judged as soon as possible, since the past is kept only for a while.
    due: Mutex<Vec<Weak<Step>>>,
    /// These are judged only if a write follows.
    glimpsed: Mutex<VecDeque<Weak<Step>>>,
}

impl Visit {
    fn is_suspect(&self) -> bool {
        !are_current(&self.steps)
    }
}

impl Visits {
    pub fn note(&self, mut visit: Visit, processes: &dyn Processes) {
        if !visit.is_suspect() {
            visit.steps = Steps::new();
        }
        let mut all = self.0.lock();
        all.retain(|it| !it.is_glimpse || it.process != visit.process);
        all.push(visit);
        if all.len().is_multiple_of(KEPT_VISITS) {
            let (mut later, mut suspects) = (HashSet::new(), 0..KEPT_VISITS);
            for position in (0..all.len() - KEPT_VISITS).rev() {
                let it = &all[position];
                let is_latest = later.insert((it.process, it.is_glimpse));
                let is_kept = (is_latest && !processes.has_ended(it.process))
                    || (!it.is_glimpse && it.is_suspect() && suspects.next().is_some());
                if !is_kept {
                    all.remove(position);
                }
            }
        }
    }

    /// How `process` came to hold the directory, whose `st_ino` is `number`. Empty if there is nothing to judge.
    pub async fn steps_of(&self, process: Pid, number: u64, by: &Arc<dyn Processes>) -> Steps {
        let may_count = |it: &&Visit| !it.is_glimpse || it.process == process;
        if !self.0.lock().iter().filter(may_count).any(Visit::is_suspect) {
            return Steps::new();
        }
        let visits: Vec<_> = self.0.lock().iter().filter(may_count).cloned().collect();
        let first = visits.iter().find(|it| !it.is_glimpse && it.is_suspect());
        let since = first.map_or(Tick::MAX, |it| it.at);
        let lineage = lineage(by.clone(), process, since).await;
        inherited(&visits, &lineage, (number, since)).map(|it| it.steps.clone()).unwrap_or_default()
    }
}

/// The visit by which the first of a `lineage` holds the directory with that `number`, unless that was before `since`.
fn inherited<'a>(
    visits: &'a [Visit],
    lineage: &[Forebear],
    (number, since): (u64, Tick),
) -> Option<&'a Visit> {
    let mut child = None::<&Forebear>;
    let until = |child: Option<&Forebear>| child.map_or(Tick::MAX, |it| it.started);
    for it in lineage {
        let is_in_it = it.directory == Whereabouts::Here(number);
        let counts = |visit: &&Visit| {
            visit.process == it.process
                && (it.started..=until(child)).contains(&visit.at)
                && !(visit.is_glimpse && is_in_it)
        };
        if let Some(visit) = visits.iter().rfind(counts) {
            return Some(visit);
        }
        if it.started < since {
            if is_in_it || child.is_none_or(|child| !it.may_have_adopted(child)) {
                return None;
            }
            break;
        }
        child = Some(it);
    }
    visits.iter().rfind(|it| !it.is_glimpse && it.at <= until(child))
}

impl Doubts {
    pub fn note(&self, visit: &Visit) {
        let doubtful = visit.steps.iter().filter(|it| it.was_current().is_none());
        if visit.is_glimpse {
            let mut glimpsed = self.glimpsed.lock();
            glimpsed.extend(doubtful.map(Arc::downgrade).next_back());
            if glimpsed.len() > RECENT_GLIMPSES {
                glimpsed.pop_front();
            }
        } else {
            self.due.lock().extend(doubtful.map(Arc::downgrade));
        }
    }

    pub fn due(&self) -> Steps {
        let mut due = self.due.lock();
        due.retain(|it| it.upgrade().is_some_and(|it| it.was_current().is_none()));
        due.iter().filter_map(Weak::upgrade).collect()
    }

    /// Notes a rename by this mount, which is known to have come after the lookups so far.
    pub fn moved(&self, places: [&Place; 2], time: Time) {
        let (due, glimpsed) = (self.due.lock(), self.glimpsed.lock());
        let steps = due.iter().chain(&*glimpsed).filter_map(Weak::upgrade);
        steps.for_each(|step| step.moved(places, time));
    }
}

#[test]
fn a_process_holds_a_directory_by_its_own_visit_or_by_one_before_it_was_forked() {
    use Whereabouts::{Elsewhere, Here, Hidden};
    let (here, elsewhere) = (Here(7), Elsewhere);
    let visit = |(process, at, is_glimpse)| Visit { process, at, steps: Steps::new(), is_glimpse };
    let visits = [(2, 10, false), (3, 20, false), (2, 30, false), (9, 40, true)].map(visit);
    let check = |lineage: &[(Pid, Tick, Whereabouts)], wanted: Option<Tick>| {
        let forebear =
            |&(process, started, directory)| Forebear { process, started, session: 1, directory };
        let lineage: Vec<_> = lineage.iter().map(forebear).collect();
        assert_eq!(inherited(&visits, &lineage, (7, 10)).map(|it| it.at), wanted);
    };
    check(&[(2, 5, here)], Some(30));
    check(&[(4, 25, here), (2, 5, elsewhere)], Some(10));
    check(&[(4, 5, here)], None);
    check(&[(4, 25, here), (5, 5, here)], None);
    // An orphan, and a process whose id has been used before.
    check(&[(4, 25, here), (1, 0, elsewhere)], Some(20));
    check(&[(3, 25, here), (5, 5, here)], None);
    // To look at one's working directory by its path changes nothing.
    check(&[(9, 5, here)], None);
    check(&[(9, 5, elsewhere)], Some(40));
    check(&[(4, 25, Hidden), (5, 5, Hidden)], None);
    check(&[(4, 25, Hidden), (1, 0, Hidden)], Some(20));
    check(&[], Some(30));
}
