//! The paths by which open directories were reached, outside the primary.
//!
//! `rm -r` opens a directory, lists it, and removes by its descriptor. The open is a read, so it may have found
//! a directory that the primary had moved away already. That cannot be known then, since reads do not wait for
//! the primary. So the open's lookups are kept, and judged before the first write that starts at the directory.
//!
//! The primary's time of a lookup is known only to within one trip there. A move that came so soon after the
//! lookup is taken to have come before it. So this holds only for a process that has listed the directory: the
//! descriptor of any other stays with its directory, wherever that moves.

use std::collections::{BTreeMap, HashSet};
use std::sync::{Arc, OnceLock};
use std::time::Instant;

use parking_lot::Mutex;
use tidewater_client::{Client, DirId, Hop, No, Passed, Time};
use tidewater_protocol::{Entry, MAX_DEPTH};

use crate::error::{Error, Result};
use crate::fs::Handle;
use crate::inodes::Place;
use crate::procfs::Pid;

/// A lookup that found a directory or a link.
pub struct Step {
    pub hop: Hop,
    /// The time that it read at, and when it was answered.
    as_of: Time,
    answered: Instant,
    /// When this mount first moved something from or to that name afterwards.
    changed_here: OnceLock<Time>,
    /// Whether the primary would have given the same answer.
    was_current: OnceLock<bool>,
}

pub type Steps = Vec<Arc<Step>>;

#[derive(Default)]
pub struct Openings(Mutex<BTreeMap<Handle, Opening>>);

struct Opening {
    process: Pid,
    dir: DirId,
    /// Those of its own open, after those of the directory that this started at.
    steps: Steps,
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

    /// Looks the name up as the primary had it. A write that was `sent` then was `logged` at that time.
    async fn judge(&self, client: &Client, sent: Instant, logged: Time) -> Result<bool> {
        let latest = logged - sent.saturating_duration_since(self.answered);
        let latest = self.changed_here.get().map_or(latest, |time| latest.min(time.previous()));
        let found = client.at(latest.max(self.as_of)).lookup(&self.place()).await;
        Ok(match (found.map(|found| found.value), self.hop.to) {
            (Ok(found), Passed::Directory(id)) => found.entry == Entry::Directory(id),
            (Ok(found), Passed::Link(since)) => found.since == since,
            (Err(tidewater_client::Error::No(no, _)), _) => no != No::NotFound,
            (Err(error), _) => return Err(error.before_write().into()),
        })
    }
}

/// Fails with `ESTALE` if any of `steps` found what the primary no longer had.
pub async fn require_current(client: &Client, steps: &[Arc<Step>]) -> Result<()> {
    let mut write = None;
    for step in steps {
        if step.was_current.get().is_none() {
            let (sent, logged) = match write {
                Some(write) => write,
                None => *write.insert((Instant::now(), client.check_path(DirId::ROOT).await?)),
            };
            _ = step.was_current.set(step.judge(client, sent, logged).await?);
        }
        if step.was_current.get() == Some(&false) {
            return Err(Error::WALK_AGAIN);
        }
    }
    Ok(())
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
        let mut steps = self.steps_to(process, &starts);
        let is_listed = !steps.is_empty();
        steps.extend(own);
        steps.truncate(MAX_DEPTH);
        if !steps.is_empty() {
            self.0.lock().insert(handle, Opening { process, dir, steps, is_listed });
        }
    }

    pub fn list(&self, handle: Handle) {
        self.0.lock().entry(handle).and_modify(|opening| opening.is_listed = true);
    }

    pub fn release(&self, handle: Handle) {
        self.0.lock().remove(&handle);
    }

    /// How `process` last came to each of `dirs`, if it has listed that directory and is still at or below it.
    pub fn steps_to(&self, process: Pid, dirs: &HashSet<DirId>) -> Steps {
        let all = self.0.lock();
        let steps_to = |&dir: &DirId| {
            let mut own = all.values().rev().filter(|it| it.process == process && it.is_listed);
            own.find_map(|Opening { dir: opened, steps, .. }| {
                let enters = |step: &Arc<Step>| step.hop.to == Passed::Directory(dir);
                let last = || steps.iter().rposition(enters).map(|last| &steps[..=last]);
                if *opened == dir { Some(&steps[..]) } else { last() }
            })
        };
        dirs.iter().filter_map(steps_to).flatten().cloned().collect()
    }

    /// Notes a rename by this mount, which is known to have come after the lookups so far.
    pub fn moved(&self, places: [&Place; 2], time: Time) {
        for step in self.0.lock().values().flat_map(|opening| &opening.steps) {
            if places.iter().any(|it| (it.dir, &it.name) == (step.hop.dir, &step.hop.name)) {
                _ = step.changed_here.set(time);
            }
        }
    }
}
