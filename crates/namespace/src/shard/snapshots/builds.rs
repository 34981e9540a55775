//! The snapshots that have been begun and are not yet published.
//!
//! Each leader of the catalog makes an *attempt* of its own at a build, under a new id and at a new
//! instant. The outcome waits here for the client that asked, and is dropped if that never comes for it.

use serde::{Deserialize, Serialize};
use tidewater_kv::{KvError, State};
use tidewater_protocol::snapshot::Snapshot;
use tidewater_protocol::{FsError, Name, SnapshotId, Time, User};

use super::catalog::{self, Cataloged};
use crate::table::{Cell, Table};

const BUILDS: Cell<Builds> = Table::new(b'0');

/// How many snapshots are built at once, besides root's, and how many of one user. Others wait.
/// Guesses: one node builds them all.
const MAX_BUILDS: usize = 32;
const MAX_BUILDS_PER_USER: usize = 8;

/// The work that the catalog's leader has to do.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Builds {
    /// In the order in which they began.
    pub under_way: Vec<Build>,
    /// No [`Standing`] has changed since this time.
    pub changed: Time,
    /// When all attempts were last given up.
    pub restarted: Time,
}

/// A snapshot that has been asked for.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Build {
    /// When it was asked for, which tells it from all other builds.
    pub began: Time,
    /// By whom.
    pub user: User,
    /// Its name.
    pub name: Name,
    /// The path of its directory.
    pub source: Vec<Name>,
    /// What was left of the user's quota.
    pub room_bytes: u64,
    /// How far it has got.
    pub stage: Stage,
}

/// How far a build has got.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stage {
    /// It has no attempt.
    Waiting,
    /// That attempt has copied so many entries.
    Copying(SnapshotId, u64),
    /// All shards have their parts, whose checksums have that sum.
    Built(Box<Snapshot>, u64),
    /// It cannot succeed.
    Failed(FsError),
}

/// What the catalog says of an id that a shard has a part of.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Standing {
    /// The attempt is under way.
    Copying,
    /// It is built or published, and the checksums of its parts have that sum.
    Complete(u64),
    /// It was given up or deleted, or was made in a time that the catalog has lost.
    Gone,
}

/// What is logged of builds besides the requests of clients. One that is out of date does nothing.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the variants describe their fields")]
pub enum Update {
    /// Begins an attempt at the build that began then. An earlier attempt is given up.
    Attempt(Time, SnapshotId),
    /// That attempt has reached this stage.
    Advance(SnapshotId, Stage),
    /// Drops the build that began then.
    Abandon(Time),
    /// Gives up all attempts, since a shard may have lost its parts of them.
    Restart,
    /// The files of a snapshot have been held again after a restore, and its parts now have that checksum.
    Mended { id: SnapshotId, checksum: u64, is_damaged: bool },
}

impl Builds {
    /// Reads them.
    pub fn load(state: &dyn State) -> Result<Builds, KvError> {
        BUILDS.load(state)
    }

    /// How many entries the build that `began` then has copied, unless it has ended.
    pub fn progress(&self, began: Time) -> Option<u64> {
        match self.under_way.iter().find(|build| build.began == began)?.stage {
            Stage::Waiting => Some(0),
            Stage::Copying(_, entries) => Some(entries),
            Stage::Built(..) | Stage::Failed(_) => None,
        }
    }

    /// What has become of the attempt `id`.
    pub fn standing(&self, state: &dyn State, id: SnapshotId) -> Result<Standing, KvError> {
        let unpublished = self.under_way.iter().find_map(|build| match &build.stage {
            Stage::Copying(other, _) if *other == id => Some(Standing::Copying),
            Stage::Built(it, checksum) if it.id == id => Some(Standing::Complete(*checksum)),
            _ => None,
        });
        let published = catalog::by_id(state, id)?.filter(|it| it.deleted.is_none());
        let published = published.map(|it| Standing::Complete(it.checksum));
        Ok(unpublished.or(published).unwrap_or(Standing::Gone))
    }

    pub(super) fn begin(
        &mut self,
        began: Time,
        user: &User,
        (name, source): (&Name, &[Name]),
        room_bytes: u64,
    ) -> Result<(), FsError> {
        let own = self.under_way.iter().filter(|it| it.user.uid == user.uid).count();
        if own >= MAX_BUILDS_PER_USER
            || (!user.is_root() && self.under_way.len() >= MAX_BUILDS)
            || self.under_way.iter().any(|it| it.began == began)
        {
            return Err(FsError::Claimed);
        }
        let (name, user, source) = (name.clone(), user.clone(), source.to_vec());
        self.under_way.push(Build { began, user, name, source, room_bytes, stage: Stage::Waiting });
        Ok(())
    }

    /// Takes out the user's build that `began` then, and gives what came of it.
    pub(super) fn end(&mut self, began: Time, user: &User) -> Result<Cataloged, FsError> {
        let is_meant = |build: &Build| build.began == began && build.user.uid == user.uid;
        let index = self.under_way.iter().position(is_meant);
        match index.map(|index| self.under_way.remove(index).stage) {
            Some(Stage::Built(it, checksum)) => {
                Ok(Cataloged { snapshot: *it, checksum, deleted: None })
            }
            Some(Stage::Failed(no)) => Err(no),
            Some(Stage::Waiting | Stage::Copying(..)) | None => Err(FsError::SnapshotDeleted),
        }
    }

    pub(super) fn store_changed(mut self, state: &mut dyn State, now: Time) {
        self.changed = now.max(self.changed.next());
        BUILDS.put(state, &(), &self);
    }
}

/// Returns whether it took effect.
pub(in crate::shard) fn update(
    state: &mut dyn State,
    now: Time,
    update: Update,
) -> Result<bool, KvError> {
    let mut builds = Builds::load(state)?;
    match update {
        Update::Attempt(began, _) if builds.progress(began).is_none() => return Ok(false),
        Update::Attempt(began, id) => {
            let meant = builds.under_way.iter_mut().filter(|build| build.began == began);
            meant.for_each(|build| build.stage = Stage::Copying(id, 0));
        }
        Update::Advance(id, stage) => {
            let is_meant =
                |it: &&mut Build| matches!(it.stage, Stage::Copying(own, _) if own == id);
            let Some(build) = builds.under_way.iter_mut().find(is_meant) else { return Ok(false) };
            build.stage = stage;
        }
        Update::Abandon(began) => builds.under_way.retain(|build| build.began != began),
        Update::Restart => {
            builds.under_way.iter_mut().for_each(|build| build.stage = Stage::Waiting);
            builds.restarted = now;
        }
        Update::Mended { id, checksum, is_damaged } => {
            catalog::note_mended(state, id, checksum, is_damaged)?
        }
    }
    builds.store_changed(state, now);
    Ok(true)
}

pin_tables!(BUILDS);

#[cfg(test)]
tidewater_formats::pin!(Wire: |samples| _ = samples.of::<Standing>());
