//! The catalog of snapshots, which one shard keeps.
//!
//! A name is *being built*, then published, then deleted, and is never used again. A build that fails
//! frees its name, since nobody has seen anything under it. Each leader makes an attempt of its own at
//! a build, under a new id. The rows of an attempt that is given up are *dropped* from all shards, just
//! as those of a deleted snapshot are.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use tidewater_protocol::inspect::Row;
use tidewater_protocol::snapshot::{Progress, Snapshot};
use tidewater_protocol::{Name, No, SnapshotId, Time, Timed, User};
use tidewater_store::{Fault, State};

use super::snapshots::Building;
use crate::Inspection;
use crate::table::{Cell, Table};

const BUILDS: Cell<Builds> = Table::new(b'0');

/// Every name that was ever published, with the times at which it was begun and published.
const USED: Table<Name, (Time, Time)> = Table::new(b'1');

const PUBLISHED: Table<Name, Snapshot> = Table::new(b'2');
const NAMES: Table<SnapshotId, Name> = Table::new(b'3');
const DROPPING: Table<SnapshotId, ()> = Table::new(b'4');

/// How many snapshots are built at once, and how many of one user. Others wait. Guesses: one node
/// builds them all.
const MAX_BUILDS: usize = 16;
const MAX_BUILDS_PER_USER: usize = 4;

/// Why a build failed is kept until so many others have. Its client asks at once.
const MAX_FAILURES: usize = 256;

/// The work that the catalog's leader has to do.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Builds {
    /// What is being built.
    pub under_way: Vec<Build>,
    last_id: u32,
    /// When an attempt last began or ended, or a snapshot was deleted.
    changed: Time,
    /// When each was begun, and how it ended.
    failures: VecDeque<(Time, Timed<No>)>,
}

/// A snapshot that has been asked for.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Build {
    /// Its name.
    pub name: Name,
    /// When it was asked for, which tells it from other builds of that name.
    pub began: Time,
    /// By whom.
    pub user: User,
    /// Of which directory.
    pub source: Vec<Name>,
    attempt: Option<SnapshotId>,
    copied: u64,
}

/// What the catalog's leader logs. One that is out of date does nothing.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Update {
    /// Begins an attempt at the build that began then, if that id is the next. An earlier attempt is given up.
    Attempt(Time, SnapshotId),
    /// The attempt has copied so many entries.
    Copied(SnapshotId, u64),
    /// The attempt has succeeded, and all shards have their parts.
    Publish(Box<Snapshot>),
    /// The attempt has shown that the build cannot succeed.
    Fail(SnapshotId, No),
    /// No shard has anything of it any more.
    Dropped(SnapshotId),
}

impl Builds {
    /// Reads them.
    pub fn load(state: &dyn State) -> Result<Builds, Fault> {
        BUILDS.load(state)
    }

    /// The id for the next attempt.
    pub fn next_id(&self) -> SnapshotId {
        SnapshotId(self.last_id + 1)
    }

    /// What all shards must be told.
    pub fn building(&self) -> Building {
        let attempts = self.under_way.iter().filter_map(|it| Some((it.attempt?, it.began)));
        Building { as_of: self.changed, attempts: attempts.collect() }
    }

    fn of_attempt(&self, id: SnapshotId) -> Option<usize> {
        self.under_way.iter().position(|build| build.attempt == Some(id))
    }

    fn fail(&mut self, state: &mut dyn State, now: Time, index: usize, no: No) {
        let build = self.under_way.remove(index);
        build.attempt.inspect(|id| DROPPING.put(state, id, &()));
        self.failures.truncate(MAX_FAILURES - 1);
        self.failures.push_front((build.began, Timed { time: now, value: no }));
    }

    fn store_changed(mut self, state: &mut dyn State, now: Time) {
        assert!(now > self.changed, "each entry of the log has a later time");
        self.changed = now;
        BUILDS.put(state, &(), &self);
    }
}

pub(super) fn begin(
    state: &mut dyn State,
    now: Time,
    user: &User,
    name: &Name,
    source: &[Name],
) -> Result<Result<(), No>, Fault> {
    if USED.get(state, name)?.is_some() {
        return Ok(Err(by_name(state, name)?.map_or(No::NameUsed, |_| No::Exists)));
    }
    let mut builds = Builds::load(state)?;
    let under_way = &mut builds.under_way;
    if under_way.len() == MAX_BUILDS
        || under_way.iter().filter(|it| it.user.uid == user.uid).count() == MAX_BUILDS_PER_USER
        || under_way.iter().any(|it| it.name == *name)
    {
        return Ok(Err(No::Claimed));
    }
    let (name, user, source) = (name.clone(), user.clone(), source.to_vec());
    under_way.push(Build { name, began: now, user, source, attempt: None, copied: 0 });
    BUILDS.put(state, &(), &builds);
    Ok(Ok(()))
}

pub(super) fn delete(
    state: &mut dyn State,
    now: Time,
    user: &User,
    name: &Name,
) -> Result<Result<(), No>, Fault> {
    let is_one_of = |users: &[u32]| user.is_root() || users.contains(&user.uid);
    let mut builds = Builds::load(state)?;
    match (by_name(state, name)?, builds.under_way.iter().position(|it| it.name == *name)) {
        (None, None) => return Ok(Err(No::NotFound)),
        (Some(snapshot), _) if is_one_of(&[snapshot.creator, snapshot.owner]) => {
            PUBLISHED.delete(state, name);
            NAMES.delete(state, &snapshot.id);
            DROPPING.put(state, &snapshot.id, &());
        }
        (_, Some(index)) if is_one_of(&[builds.under_way[index].user.uid]) => {
            builds.fail(state, now, index, No::SnapshotDeleted);
        }
        _ => return Ok(Err(No::NotPermitted)),
    }
    builds.store_changed(state, now);
    Ok(Ok(()))
}

/// Returns whether it took effect.
pub(super) fn update(state: &mut dyn State, now: Time, update: Update) -> Result<bool, Fault> {
    let mut builds = Builds::load(state)?;
    match update {
        Update::Attempt(began, id) => {
            let index = builds.under_way.iter().position(|build| build.began == began);
            let Some(index) = index.filter(|_| id == builds.next_id()) else { return Ok(false) };
            builds.under_way[index].attempt.replace(id).inspect(|it| DROPPING.put(state, it, &()));
            builds.last_id = id.0;
        }
        Update::Copied(id, entries) => {
            let Some(index) = builds.of_attempt(id) else { return Ok(false) };
            builds.under_way[index].copied = entries;
            BUILDS.put(state, &(), &builds);
            return Ok(true);
        }
        Update::Publish(snapshot) => {
            let Some(index) = builds.of_attempt(snapshot.id) else { return Ok(false) };
            let Build { name, began, .. } = builds.under_way.remove(index);
            USED.put(state, &name, &(began, now));
            NAMES.put(state, &snapshot.id, &name);
            PUBLISHED.put(state, &name, &Snapshot { published: now, ..*snapshot });
        }
        Update::Fail(id, no) => {
            let Some(index) = builds.of_attempt(id) else { return Ok(false) };
            builds.fail(state, now, index, no);
        }
        Update::Dropped(id) => {
            DROPPING.delete(state, &id);
            return Ok(true);
        }
    }
    builds.store_changed(state, now);
    Ok(true)
}

/// The snapshot of that name, if it is published and not deleted.
pub fn by_name(state: &dyn State, name: &Name) -> Result<Option<Snapshot>, Fault> {
    PUBLISHED.get(state, name)
}

/// The same by its id.
pub fn by_id(state: &dyn State, id: SnapshotId) -> Result<Option<Snapshot>, Fault> {
    NAMES.get(state, &id)?.map_or(Ok(None), |name| by_name(state, &name))
}

/// The first `limit` snapshots whose names come after `after`.
pub fn page(state: &dyn State, after: &Option<Name>, limit: usize) -> Result<Vec<Snapshot>, Fault> {
    let rows = PUBLISHED.scan(state, &(), after).map(|row| Ok(row?.1));
    let is_after = |it: &Snapshot| Some(&it.name) > after.as_ref();
    rows.filter(|row| row.as_ref().map_or(true, is_after)).take(limit).collect()
}

/// How far the build of `name` that `began` then has got. The replica must have reached that time.
pub fn progress(state: &dyn State, name: &Name, began: Time) -> Result<Progress, Fault> {
    if let Some((_, time)) = USED.get(state, name)?.filter(|&(other, _)| other == began) {
        return Ok(Progress::Ended(Timed { time, value: Ok(()) }));
    }
    let builds = Builds::load(state)?;
    if let Some(build) = builds.under_way.iter().find(|build| build.began == began) {
        return Ok(Progress::Copied(build.copied));
    }
    let forgotten = Timed { time: began, value: No::SnapshotDeleted };
    let failure = builds.failures.into_iter().find(|&(other, _)| other == began);
    let Timed { time, value } = failure.map_or(forgotten, |(_, why)| why);
    Ok(Progress::Ended(Timed { time, value: Err(value) }))
}

/// A snapshot or an attempt that some shards may still have rows of.
pub fn next_to_drop(state: &dyn State) -> Result<Option<SnapshotId>, Fault> {
    Ok(DROPPING.all(state).next().transpose()?.map(|(id, ())| id))
}

/// An id goes from each of these tables only to a later one, so a check cannot miss it.
pub(super) fn inspect(state: &dyn State, page: &mut Inspection) -> Result<(), Fault> {
    BUILDS.inspect(state, page, |(), builds| {
        Ok(builds.under_way.into_iter().filter_map(|it| it.attempt.map(Row::Snapshot)))
    })?;
    NAMES.inspect(state, page, |id, _| Ok(Some(Row::Snapshot(id))))?;
    DROPPING.inspect(state, page, |id, ()| Ok(Some(Row::Snapshot(id))))
}

pin_tables!(BUILDS, USED, PUBLISHED, NAMES, DROPPING);
