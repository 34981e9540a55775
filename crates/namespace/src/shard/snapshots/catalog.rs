//! The catalog of snapshots: their names, and what each user has of their quota.
//!
//! A name is published, then deleted, and is never used again. A deleted snapshot stays here until its
//! deletion is pruned, as a removed file does, since another region may not have reached that time.

use serde::{Deserialize, Serialize};
use tidewater_kv::{KvError, State};
use tidewater_protocol::codec::Since;
use tidewater_protocol::snapshot::{Snapshot, SnapshotOp};
use tidewater_protocol::{FsError, Name, SnapshotId, Time, User};

use super::ONE_RUN;
use super::builds::Builds;
use crate::table::{Cell, Table, due_keys};

const SNAPSHOTS: Table<Name, Cataloged> = Table::new(b'2');
const NAMES: Table<SnapshotId, Name> = Table::new(b'3');

/// Those that are deleted, by when they were.
const DELETED: Table<(u64, Time, Name), ()> = Table::in_runs(b'4');

/// The names of those whose deletion has been pruned.
const USED: Table<Name, ()> = Table::new(b'1');

/// When the last of those was deleted, if it was pruned after the upgrade from 0.2 was finalized.
const LAST_PRUNED: Cell<Since<1, Time>> = Table::new(b'}');

/// By uid.
const USAGE: Table<u32, Usage> = Table::new(b'9');

/// The quota of each user but root. Guesses: the bytes are those of about ten million entries.
const QUOTA: Usage = Usage { snapshots: 100, manifest_bytes: 1 << 30 };

/// The least that a snapshot counts as, which bounds how many deleted ones a user can leave here.
const LEAST_BYTES: u64 = 256 << 10;

#[derive(Default, PartialEq, Serialize, Deserialize)]
struct Usage {
    /// Those that are not deleted.
    snapshots: u64,
    /// Of the deleted ones too, until they are pruned.
    manifest_bytes: u64,
}

/// A snapshot as the catalog has it.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Cataloged {
    /// The snapshot.
    pub snapshot: Snapshot,
    /// The sum of the [checksums](super::parts::Part::checksum) of its parts, if none has been lost.
    pub checksum: u64,
    /// When it was deleted.
    pub deleted: Option<Time>,
}

impl Cataloged {
    fn charged_bytes(&self) -> u64 {
        self.snapshot.totals.manifest_bytes.max(LEAST_BYTES)
    }
}

/// Decides `op`, and carries it out.
pub fn apply(
    state: &mut dyn State,
    now: Time,
    user: &User,
    op: &SnapshotOp,
) -> Result<Result<(), FsError>, KvError> {
    let mut builds = Builds::load(state)?;
    let outcome = match op {
        SnapshotOp::Begin { name, source } => room_for(state, user, name)?
            .and_then(|room_bytes| builds.begin(now, user, (name, source), room_bytes)),
        SnapshotOp::Publish { began } => match builds.end(*began, user) {
            Ok(cataloged) => publish(state, now, user, cataloged)?,
            Err(no) => Err(no),
        },
        SnapshotOp::Delete { name } => delete(state, now, user, name)?,
    };
    builds.store_changed(state, now);
    Ok(outcome)
}

/// How long a manifest `user` may publish under `name`, if they may publish any.
fn room_for(state: &dyn State, user: &User, name: &Name) -> Result<Result<u64, FsError>, KvError> {
    let usage = USAGE.get(state, &user.uid)?.unwrap_or_default();
    let room = QUOTA.manifest_bytes.saturating_sub(usage.manifest_bytes);
    Ok(match by_name(state, name)? {
        Some(Cataloged { deleted: None, .. }) => Err(FsError::Exists),
        Some(_) => Err(FsError::NameUsed),
        None if is_pruned(state, name)? => Err(FsError::NameUsed),
        None if user.is_root() => Ok(u64::MAX),
        None if usage.snapshots < QUOTA.snapshots && room >= LEAST_BYTES => Ok(room),
        None => Err(FsError::QuotaExceeded),
    })
}

fn publish(
    state: &mut dyn State,
    now: Time,
    user: &User,
    mut cataloged: Cataloged,
) -> Result<Result<(), FsError>, KvError> {
    match room_for(state, user, &cataloged.snapshot.name)? {
        Ok(room) if room >= cataloged.charged_bytes() => {}
        other => return Ok(other.and(Err(FsError::QuotaExceeded))),
    }
    cataloged.snapshot.published = now;
    NAMES.put(state, &cataloged.snapshot.id, &cataloged.snapshot.name);
    SNAPSHOTS.put(state, &cataloged.snapshot.name, &cataloged);
    let charge = |usage: &mut Usage| {
        usage.snapshots += 1;
        usage.manifest_bytes += cataloged.charged_bytes();
    };
    change_usage(state, &cataloged, charge).map(Ok)
}

fn delete(
    state: &mut dyn State,
    now: Time,
    user: &User,
    name: &Name,
) -> Result<Result<(), FsError>, KvError> {
    let Some(mut cataloged) = by_name(state, name)?.filter(|it| it.deleted.is_none()) else {
        return Ok(Err(FsError::NotFound));
    };
    if !user.is_root() && user.uid != cataloged.snapshot.owner {
        return Ok(Err(FsError::NotPermitted));
    }
    cataloged.deleted = Some(now);
    SNAPSHOTS.put(state, name, &cataloged);
    DELETED.put(state, &(ONE_RUN, now, name.clone()), &());
    change_usage(state, &cataloged, |usage| usage.snapshots -= 1).map(Ok)
}

fn change_usage(
    state: &mut dyn State,
    Cataloged { snapshot, .. }: &Cataloged,
    change: impl FnOnce(&mut Usage),
) -> Result<(), KvError> {
    let mut usage = USAGE.get(state, &snapshot.owner)?.unwrap_or_default();
    change(&mut usage);
    match usage == Usage::default() {
        true => USAGE.delete(state, &snapshot.owner),
        false => USAGE.put(state, &snapshot.owner, &usage),
    }
    Ok(())
}

/// Notes what is left of a snapshot whose files have been held again after a restore.
pub(super) fn note_mended(
    state: &mut dyn State,
    id: SnapshotId,
    checksum: u64,
    is_damaged: bool,
) -> Result<(), KvError> {
    if let Some(mut cataloged) = by_id(state, id)? {
        (cataloged.checksum, cataloged.snapshot.is_damaged) = (checksum, is_damaged);
        SNAPSHOTS.put(state, &cataloged.snapshot.name, &cataloged);
    }
    Ok(())
}

/// The snapshot of that name, which may be deleted.
pub fn by_name(state: &dyn State, name: &Name) -> Result<Option<Cataloged>, KvError> {
    SNAPSHOTS.get(state, name)
}

/// The same by its id.
pub fn by_id(state: &dyn State, id: SnapshotId) -> Result<Option<Cataloged>, KvError> {
    NAMES.get(state, &id)?.map_or(Ok(None), |name| by_name(state, &name))
}

/// Whether a snapshot had that name, and its deletion has been pruned.
pub fn is_pruned(state: &dyn State, name: &Name) -> Result<bool, KvError> {
    Ok(USED.get(state, name)?.is_some())
}

/// Whether that is true of any name.
pub fn is_any_pruned(state: &dyn State) -> Result<bool, KvError> {
    Ok(USED.all(state).next().transpose()?.is_some())
}

/// Whether a deletion from after `time` is known to have been pruned.
pub fn has_pruned_after(state: &dyn State, time: Time) -> Result<bool, KvError> {
    Ok(LAST_PRUNED.get(state, &())?.is_some_and(|it| *it > time))
}

/// The first `limit` snapshots whose names come after `after`, deleted ones included.
pub fn page(
    state: &dyn State,
    after: &Option<Name>,
    limit: usize,
) -> Result<Vec<Cataloged>, KvError> {
    let rows = SNAPSHOTS.scan(state, &(), after);
    let later =
        rows.filter(|row| !row.as_ref().is_ok_and(|(name, _)| Some(name) == after.as_ref()));
    later.take(limit).map(|row| Ok(row?.1)).collect()
}

fn deleted_by(
    state: &dyn State,
    time: Time,
) -> impl Iterator<Item = Result<(u64, Time, Name), KvError>> {
    due_keys(DELETED.queue(state, &ONE_RUN, &()), move |key| key.1 <= time)
}

pub(in crate::shard) fn any_deleted_by(state: &dyn State, time: Time) -> Result<bool, KvError> {
    Ok(deleted_by(state, time).next().transpose()?.is_some())
}

/// Forgets all but the names of a batch of the snapshots that were deleted by `until`.
pub(in crate::shard) fn prune(state: &mut dyn State, until: Time) -> Result<(), KvError> {
    for key in deleted_by(state, until).collect::<Result<Vec<_>, _>>()? {
        DELETED.delete(state, &key);
        USED.put(state, &key.2, &());
        if let Ok(deleted) = Since::new(crate::level::of(state)?, key.1) {
            LAST_PRUNED.put(state, &(), &deleted);
        }
        if let Some(cataloged) = by_name(state, &key.2)? {
            SNAPSHOTS.delete(state, &key.2);
            NAMES.delete(state, &cataloged.snapshot.id);
            change_usage(state, &cataloged, |usage| {
                usage.manifest_bytes -= cataloged.charged_bytes()
            })?;
        }
    }
    Ok(())
}

pin_tables!(SNAPSHOTS, NAMES, DELETED, USED, LAST_PRUNED, USAGE);
