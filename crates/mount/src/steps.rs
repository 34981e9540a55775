//! Judges afterwards whether a lookup outside the primary found what the primary had at that moment.
//!
//! The primary's time of a lookup is known only to within one trip there. A move that came so soon after the
//! lookup is taken to have come before it, since a refused write is better than one in the wrong place.

use std::collections::HashSet;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use tidewater_client::{Client, DirId, FsError, Hop, Passed, Time};
use tidewater_protocol::Entry;

use crate::error::{Error, Result};
use crate::inodes::{Ino, Place};

/// How long after its lookups a call returns that was to have its path checked, and could not. A move that begins
/// later is then not taken to have come before them. It is the longest trip one way that we expect, and twice [`CLOCK_ERROR`].
const OUTWAIT_DOUBT_FOR: Duration = Duration::from_millis(250);

/// How far the clocks of the primary's nodes are taken to differ at most. A guess: each message sets its receiver's.
const CLOCK_ERROR: Duration = Duration::from_millis(50);

/// How often the primary's clock is read before a lookup is called stale. A slow answer, such as the first after
/// a cut, makes every lookup seem later. A guess.
const CLOCK_READINGS: usize = 4;

/// A lookup that found a directory or a link.
pub struct Step {
    pub hop: Hop,
    /// The inode of the directory that it looked in.
    pub from: Ino,
    /// The time that it read at, and when it was answered.
    as_of: Time,
    pub answered: Instant,
    /// The client's reckoning of that moment, if it was in an outage.
    reckoned: OnceLock<Time>,
    /// When this mount first moved something from or to that name afterwards.
    changed_here: OnceLock<Time>,
    /// Whether the primary would have given the same answer.
    was_current: OnceLock<bool>,
}

pub type Steps = Vec<Arc<Step>>;

impl Step {
    pub fn new(hop: Hop, from: Ino, as_of: Time) -> Step {
        let (reckoned, changed_here, was_current) = Default::default();
        Step { hop, from, as_of, answered: Instant::now(), reckoned, changed_here, was_current }
    }

    /// Nothing until it has been judged.
    pub fn was_current(&self) -> Option<bool> {
        self.was_current.get().copied()
    }

    /// Notes that the primary has checked it.
    pub fn confirm(&self) {
        _ = self.was_current.set(true);
    }

    /// Notes a rename by this mount, which came after it.
    pub fn moved(&self, places: [&Place; 2], time: Time) {
        if places.iter().any(|it| (it.dir, &it.name) == (self.hop.dir, &self.hop.name)) {
            _ = self.changed_here.set(time);
        }
    }

    /// Whether the name led there in the primary, whose time at `instant` was at most `time`.
    async fn holds(&self, client: &Client, (instant, time): (Instant, Time)) -> Result<bool> {
        let then = time - instant.saturating_duration_since(self.answered);
        // Counting back errs early if the primary's clock has stood still since, as it does without a majority.
        let then = self.reckoned.get().map_or(then, |&it| it.max(then + CLOCK_ERROR).min(time));
        let then = self.changed_here.get().map_or(then, |time| then.min(time.previous()));
        is_found_by(&self.hop, &client.at(then.max(self.as_of))).await
    }
}

/// Whether the name leads there in that view.
pub async fn is_found_by(hop: &Hop, client: &Client) -> Result<bool> {
    let found = client.lookup(&Place { dir: hop.dir, name: hop.name.clone() }).await;
    Ok(match (found.map(|found| found.value), hop.to) {
        (Ok(found), Passed::Directory(id)) => found.entry == Entry::Directory(id),
        (Ok(found), Passed::Link(since)) => found.since == since,
        (Err(tidewater_client::Error::FsError(no, _)), _) => no != FsError::NotFound,
        (Err(error), _) => return Err(error.before_write().into()),
    })
}

/// Notes that `steps` were taken in an outage.
pub fn note_outage(client: &Client, steps: &[Arc<Step>]) {
    for step in steps {
        // The reckoning is behind by a trip from the primary.
        _ = step
            .reckoned
            .set(client.now_at_latest() - step.answered.elapsed() + OUTWAIT_DOUBT_FOR / 2);
    }
}

/// For a call whose `steps` the primary could not check.
pub async fn outwait_doubt(client: &Client, steps: &[Arc<Step>]) {
    note_outage(client, steps);
    if let Some(last) = steps.last() {
        tokio::time::sleep_until((last.answered + OUTWAIT_DOUBT_FOR).into()).await;
    }
}

/// Judges those of `steps` that have not been.
pub async fn judge(client: &Client, steps: &[Arc<Step>]) -> Result<()> {
    let doubtful = || steps.iter().filter(|it| it.was_current().is_none());
    for _ in 0..CLOCK_READINGS {
        if doubtful().next().is_none() {
            break;
        }
        let clock = (Instant::now(), client.check_path(DirId::ROOT).await?);
        for step in doubtful() {
            if step.holds(client, clock).await? {
                step.confirm();
            }
        }
    }
    doubtful().for_each(|step| _ = step.was_current.set(false));
    Ok(())
}

/// Fails with `ESTALE` if any of `steps` found what the primary no longer had.
pub async fn require_current(client: &Client, steps: &[Arc<Step>]) -> Result<()> {
    judge(client, steps).await?;
    if are_current(steps) { Ok(()) } else { Err(Error::WALK_AGAIN) }
}

/// Whether all are known to have been.
pub fn are_current(steps: &[Arc<Step>]) -> bool {
    steps.iter().all(|it| it.was_current() == Some(true))
}

/// Those of a walk's `steps` that led to a directory, and the directories that they started at.
pub fn trace(steps: &[Arc<Step>], end: (Ino, DirId)) -> (Steps, HashSet<(Ino, DirId)>) {
    let (mut needed, mut starts) = (Vec::new(), HashSet::from([end]));
    for step in steps.iter().rev() {
        let is_needed = match step.hop.to {
            Passed::Directory(id) => starts.extract_if(|it| it.1 == id).count() > 0,
            Passed::Link(_) => true,
        };
        if is_needed {
            starts.insert((step.from, step.hop.dir));
            needed.push(step.clone());
        }
    }
    needed.reverse();
    (needed, starts)
}

/// The first of `steps` as far as a directory that they enter and go on from. `..` leads there without a lookup.
pub fn up_to(steps: &[Arc<Step>], (ino, dir): (Ino, DirId)) -> Option<&[Arc<Step>]> {
    let last = steps.iter().rposition(|step| step.hop.to == Passed::Directory(dir))?;
    steps[last..].iter().any(|step| step.from == ino).then(|| &steps[..=last])
}
