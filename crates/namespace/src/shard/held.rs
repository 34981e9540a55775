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
//! the newest. Under a policy the versions in the middle of a chain may go for one copy, so one that needs two
//! is [handed on](hand_on_wait) to each later replacement.
//!
//! A held version is found by the path that it had. So a removed directory is kept while it has held
//! versions, and its name in its parent is held until then. See journal/held-versions.md.

use std::collections::BTreeSet;

use tidewater_kv::{KvError, State};
use tidewater_protocol::codec::Since;
use tidewater_protocol::policy::{Demand, RegionSet};
use tidewater_protocol::txn::Lock;
use tidewater_protocol::write::Removed;
use tidewater_protocol::{DirId, Entry, File, FileId, Name, Time};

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
    /// When the replacement that it waits for had been saved.
    pub replaced: Time,
    /// The file that its release purges, unless it has been restored.
    pub owns: Option<FileId>,
    /// There is nothing to wait for once it has been restored.
    pub waits_for: Option<Awaited>,
    /// Where a replacement must be.
    pub demand: Demand,
    /// Set if the entries let one copy do.
    pub single: Option<SingleCopy>,
}

/// What must be checked before one copy of its replacement releases a version.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct SingleCopy {
    /// The regions in the replacement's entry. The directory may want others.
    pub replacement: RegionSet,
    /// The version's own record, which may want more regions than its entry.
    pub record: Option<FileId>,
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

/// Comes as `new` replaces `old` under that name.
///
/// A scratch file is renamed over a file that is in two regions, and is then rewritten. Its first version may go for one
/// copy of the second, which would pass for a purge and release the file that was in two. So that file waits for the
/// second version from then on. If the scratch file has moved meanwhile, its first version waits for two copies instead.
pub fn hand_on_wait(
    state: &mut dyn State,
    now: Time,
    (dir, name): &(DirId, Name),
    old: &mut File,
    new: &mut File,
) -> Result<(), KvError> {
    let is_single = |file: &File| file.wanted_regions().count() < 2;
    if !is_single(new) || (is_single(old) && old.awaited_by.is_none()) {
        return Ok(());
    }
    let Ok(mut waiter) = Since::new(crate::level::of(state)?, now) else { return Ok(()) };
    if let Some(until) = old.awaited_by.filter(|_| is_single(old)) {
        let version = Removed { dir: *dir, name: name.clone(), until: *until };
        if let Some(past) =
            history::get(state, &version)?.filter(|it| it.replaced_by == Some(old.id))
        {
            history::update(
                state,
                &version,
                &Past { replaced_by: Some(new.id), handed_on: Some(waiter), ..past },
            );
            (waiter, old.awaited_by) = (until, None);
        }
    }
    // A file that comes from elsewhere may have a waiter there too. No version ended at time zero, so neither is ever handed on.
    let has_another = new.awaited_by.is_some() && new.inode() != old.inode();
    new.awaited_by = Some(if has_another { waiter.map(|_| Time::ZERO) } else { waiter });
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
            let ((reversed, dir, name), since): ((u64, _, _), Time) = row?;
            let version = Removed { dir, name, until: Time(!reversed) };
            let past = load(state, &version)?;
            let owns = match &past.found.entry {
                Entry::File(file) if past.ending == Ending::Removed => Some(file.id),
                _ => None,
            };
            let demand = past.demand(self.files.unretired().collect());
            let single = match (&past.found.entry, past.replacement_regions) {
                (Entry::File(file), Some(regions)) if demand == Demand::TwoIfWanted => {
                    Some(SingleCopy { replacement: *regions, record: file.whole_record() })
                }
                _ => None,
            };
            let replaced = past.handed_on.map_or(version.until, Since::into_inner);
            Ok(HeldVersion {
                version,
                since: since.max(replaced),
                replaced,
                owns,
                waits_for: past.awaits(),
                demand,
                single,
            })
        };
        match from {
            None => HELD.queue(state, &(), &()).take(HeldVersion::BATCH).map(describe).collect(),
            Some(it) => {
                HELD.scan(state, &(), &key(it)).take(HeldVersion::BATCH).map(describe).collect()
            }
        }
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
