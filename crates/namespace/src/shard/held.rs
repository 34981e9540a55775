//! Replaced versions that are kept beyond their retention.
//!
//! A file's bytes reach other regions after its save. If its region loses them first, the version
//! that it replaced is the only one left. So pruning does not let go of a version that was
//! replaced. The version is *held*: it can still be restored, and nothing else waits for it. The
//! shard's leader asks the replacement's home, which may be another shard, and logs a *release* once
//! the replacement is in two regions or has itself been purged. One region is enough only if a policy
//! keeps each of the two versions in one.
//!
//! The replacement is known by its id, and its home knows what has been appended to it, so it may be
//! moved. If it is replaced in its turn, it is held in its turn, and so a chain of versions waits for
//! the newest.
//!
//! A held version is found by the path that it had. So a removed directory is kept while it has held
//! versions, and its name in its parent is held until then. See journal/held-versions.md.

use std::collections::BTreeSet;

use tidewater_kv::{KvError, State};
use tidewater_protocol::policy::Demand;
use tidewater_protocol::txn::Lock;
use tidewater_protocol::write::Removed;
use tidewater_protocol::{DirId, Entry, FileId, Name, Time};

use super::Shard;
use super::history::{self, Ending, Past};
use crate::table::Table;

/// The newest version comes first, so that one pass releases a chain. With each is when its retention ended.
const HELD: Table<(u64, DirId, Name), Time> = Table::new(b'W');

/// How many of them each directory has.
const HELD_IN: Table<DirId, u64> = Table::new(b'w');

/// What a version is held for.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Awaited {
    /// For this file to be in two regions, or purged.
    Replacement(FileId),
    /// It is the name of this removed directory, which may have held versions.
    Directory(DirId),
}

/// A version that is held.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct HeldVersion {
    /// Which it is.
    pub version: Removed,
    /// When its retention ended. It does not wait for what is appended later, or a log that never
    /// stops would hold it for good.
    pub since: Time,
    /// The file that its release purges, unless it has been restored.
    pub owns: Option<FileId>,
    /// There is nothing to wait for once it has been restored.
    pub waits_for: Option<Awaited>,
    /// Where a replacement must be.
    pub demand: Demand,
}

impl HeldVersion {
    /// The most that are read or released at once. A guess that keeps a log entry short.
    pub const BATCH: usize = 256;
}

pub fn add(state: &mut dyn State, now: Time, version: &Removed) -> Result<(), KvError> {
    HELD.insert(state, &key(version), &now);
    let count = HELD_IN.get(state, &version.dir)?.unwrap_or_default();
    HELD_IN.put(state, &version.dir, &(count + 1));
    Ok(())
}

fn remove(state: &mut dyn State, version: Removed, past: &Past) -> Result<(), KvError> {
    let dir = version.dir;
    HELD.delete(state, &key(&version));
    history::drop_entry(state, version, past)?;
    match HELD_IN.get(state, &dir)? {
        Some(count @ 2..) => HELD_IN.put(state, &dir, &(count - 1)),
        _ => HELD_IN.delete(state, &dir),
    }
    history::drop_removed_dir(state, dir)
}

pub fn any_in(state: &dyn State, dir: DirId) -> Result<bool, KvError> {
    Ok(HELD_IN.get(state, &dir)?.is_some())
}

fn key(version: &Removed) -> (u64, DirId, Name) {
    (!version.until.0, version.dir, version.name.clone())
}

fn load(state: &dyn State, version: &Removed) -> Result<Past, KvError> {
    history::get(state, version)?.ok_or_else(|| KvError("a version is held, but was pruned".into()))
}

impl Shard {
    /// A batch of the held versions, newest first, beginning at `from` if that is given.
    pub fn held(
        &self,
        state: &dyn State,
        from: Option<&Removed>,
    ) -> Result<Vec<HeldVersion>, KvError> {
        let describe = |row: Result<_, KvError>| {
            let ((reversed, dir, name), since): ((u64, _, _), _) = row?;
            let version = Removed { dir, name, until: Time(!reversed) };
            let past = load(state, &version)?;
            let owns = match &past.found.entry {
                Entry::File(file) if past.ending == Ending::Removed => Some(file.id),
                _ => None,
            };
            Ok(HeldVersion {
                version,
                since,
                owns,
                waits_for: past.awaits(),
                demand: past.demand(self.files.unretired().collect()),
            })
        };
        HELD.scan(state, &(), &from.map(key)).take(HeldVersion::BATCH).map(describe).collect()
    }

    /// Whether a directory that has been removed is still kept.
    pub fn keeps_removed(&self, state: &dyn State, dir: DirId) -> Result<bool, KvError> {
        Ok(history::removed_dir(state, dir)?.is_some())
    }

    /// Lets go of `versions`, newest first. The leader may have chosen one only because it expected
    /// to purge its replacement here. So whatever a restore keeps alive keeps those that wait for it.
    pub(super) fn release(
        &mut self,
        state: &mut dyn State,
        now: Time,
        versions: Vec<Removed>,
    ) -> Result<(), KvError> {
        let mut kept = BTreeSet::new();
        for version in versions {
            if HELD.get(state, &key(&version))?.is_none() {
                continue;
            }
            let past = load(state, &version)?;
            let stays = self.intents.locks().on(&Lock::Removed(version.clone())).is_some()
                || past.replaced_by.is_some_and(|id| kept.contains(&id));
            match &past.found.entry {
                Entry::File(file) if past.ending == Ending::Removed && !stays => {
                    self.files.let_go(state, now, file)?
                }
                Entry::File(file) => _ = kept.insert(file.id),
                Entry::Directory(_) => {}
            }
            if !stays {
                remove(state, version, &past)?;
            }
        }
        Ok(())
    }
}

pin_tables!(HELD, HELD_IN);
