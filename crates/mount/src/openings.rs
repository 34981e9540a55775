//! The paths by which open directories were reached, outside the primary.
//!
//! `rm -r` opens a directory, lists it, and removes by its descriptor. The open is a read, so it may have found
//! a directory that the primary had moved away already. That cannot be known then, since reads do not wait for
//! the primary. So the open's lookups are kept, and judged before the first write that starts at the directory.
//!
//! The primary's time of a lookup is known only to within one trip there. A move that came so soon after the
//! lookup is taken to have come before it. That holds only for a process that has listed the directory. Any
//! other gets the benefit of the doubt: its descriptor stays with a directory that may have moved after the open.

use std::collections::{BTreeMap, HashSet};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidewater_client::{Client, DirId, Hop, No, Passed, Time};
use tidewater_protocol::{Entry, MAX_DEPTH};

use crate::error::{Error, Result};
use crate::fs::Handle;
use crate::inodes::Place;
use crate::procfs::Pid;

/// How far the clocks of the primary's nodes are taken to differ at most. A guess.
const CLOCK_ERROR: Duration = Duration::from_secs(1);

/// What to make of a move that may have come before a lookup or after it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum InDoubt {
    Refuse,
    Allow,
}

/// A lookup that found a directory or a link.
pub struct Step {
    pub hop: Hop,
    /// The time that it read at, and when it was answered.
    as_of: Time,
    answered: Instant,
    /// When this mount first moved something from or to that name afterwards.
    changed_here: OnceLock<Time>,
    /// Whether the primary would have given the same answer, by each [`InDoubt`].
    was_current: [OnceLock<bool>; 2],
}

pub type Steps = Vec<Arc<Step>>;

#[derive(Default)]
pub struct Openings(Mutex<BTreeMap<Handle, Opening>>);

struct Opening {
    process: Pid,
    dir: DirId,
    /// Those of its own open, after those of the directory that this started at if that had been listed.
    steps: Steps,
    /// The same, whether or not it had been.
    all_steps: Steps,
    /// Whether it has been listed, or was reached from a directory that had been.
    is_listed: bool,
}

impl Step {
    pub fn new(hop: Hop, as_of: Time) -> Step {
        let (changed_here, was_current) = Default::default();
        Step { hop, as_of, answered: Instant::now(), changed_here, was_current }
    }

    fn place(&self) -> Place {
        Place { dir: self.hop.dir, name: self.hop.name.clone() }
    }

    /// Looks the name up as the primary had it, if the primary's time at `instant` was `time`.
    async fn judge(&self, client: &Client, (instant, time): (Instant, Time)) -> Result<bool> {
        let then = time - instant.saturating_duration_since(self.answered);
        let then = self.changed_here.get().map_or(then, |time| then.min(time.previous()));
        let found = client.at(then.max(self.as_of)).lookup(&self.place()).await;
        Ok(match (found.map(|found| found.value), self.hop.to) {
            (Ok(found), Passed::Directory(id)) => found.entry == Entry::Directory(id),
            (Ok(found), Passed::Link(since)) => found.since == since,
            (Err(tidewater_client::Error::No(no, _)), _) => no != No::NotFound,
            (Err(error), _) => return Err(error.before_write().into()),
        })
    }
}

/// Fails with `ESTALE` if any of `steps` found what the primary no longer had.
pub async fn require_current(client: &Client, steps: &[Arc<Step>], doubt: InDoubt) -> Result<()> {
    let mut clock = None;
    for step in
        steps.iter().filter(|it| it.was_current[InDoubt::Refuse as usize].get() != Some(&true))
    {
        let was_current = &step.was_current[doubt as usize];
        if was_current.get().is_none() {
            let clock = match clock {
                Some(clock) => clock,
                None => *clock.insert(read_primary_clock(client, doubt).await?),
            };
            _ = was_current.set(step.judge(client, clock).await?);
        }
        if was_current.get() == Some(&false) {
            return Err(Error::WALK_AGAIN);
        }
    }
    Ok(())
}

/// An instant, and the latest time that the primary can have had then. To allow what is in doubt, the earliest.
async fn read_primary_clock(client: &Client, doubt: InDoubt) -> Result<(Instant, Time)> {
    let sent = Instant::now();
    let logged = client.check_path(DirId::ROOT).await?;
    Ok(match doubt {
        InDoubt::Refuse => (sent, logged),
        InDoubt::Allow => (Instant::now(), logged - CLOCK_ERROR),
    })
}

/// Those of a walk's `steps` that led to `dir`, and the directories that they started at.
pub fn trace(steps: &[Arc<Step>], dir: DirId) -> (Steps, HashSet<DirId>) {
    let (mut needed, mut starts) = (Vec::new(), HashSet::from([dir]));
    for step in steps.iter().rev() {
        if !matches!(step.hop.to, Passed::Directory(id) if !starts.remove(&id)) {
            starts.insert(step.hop.dir);
            needed.push(step.clone());
        }
    }
    needed.reverse();
    (needed, starts)
}

impl Openings {
    pub fn is_empty(&self) -> bool {
        self.0.lock().is_empty()
    }

    /// Notes that `process` has opened `dir` after a walk of `steps`.
    pub fn open(&self, handle: Handle, process: Pid, dir: DirId, steps: &[Arc<Step>]) {
        let (own, starts) = trace(steps, dir);
        let before =
            [InDoubt::Refuse, InDoubt::Allow].map(|it| self.steps_to(process, &starts, it));
        let is_listed = !before[0].is_empty();
        let [steps, all_steps]: [Steps; 2] =
            before.map(|it| it.into_iter().chain(own.iter().cloned()).take(MAX_DEPTH).collect());
        if !all_steps.is_empty() {
            self.0.lock().insert(handle, Opening { process, dir, steps, all_steps, is_listed });
        }
    }

    pub fn list(&self, handle: Handle) {
        self.0.lock().entry(handle).and_modify(|opening| opening.is_listed = true);
    }

    pub fn release(&self, handle: Handle) {
        self.0.lock().remove(&handle);
    }

    /// How `process` last came to each of `dirs`, if it is still at or below that directory. Only one that it has
    /// listed is refused in doubt.
    pub fn steps_to(&self, process: Pid, dirs: &HashSet<DirId>, doubt: InDoubt) -> Steps {
        let all = self.0.lock();
        let steps_to = |&dir: &DirId| {
            let mut own = all.values().rev().filter(|it| it.process == process);
            own.find_map(|Opening { dir: opened, steps, all_steps, is_listed, .. }| {
                let steps = match doubt {
                    InDoubt::Refuse => is_listed.then_some(steps)?,
                    InDoubt::Allow => all_steps,
                };
                let enters = |step: &Arc<Step>| step.hop.to == Passed::Directory(dir);
                let last = || steps.iter().rposition(enters).map(|last| &steps[..=last]);
                if *opened == dir { Some(&steps[..]) } else { last() }
            })
        };
        dirs.iter().filter_map(steps_to).flatten().cloned().collect()
    }

    /// Notes a rename by this mount, which is known to have come after the lookups so far.
    pub fn moved(&self, places: [&Place; 2], time: Time) {
        for step in self.0.lock().values().flat_map(|it| it.steps.iter().chain(&it.all_steps)) {
            if places.iter().any(|it| (it.dir, &it.name) == (step.hop.dir, &step.hop.name)) {
                _ = step.changed_here.set(time);
            }
        }
    }
}
