//! Versions of entries and directories that have ended.
//!
//! They are kept apart from the live ones, so a day of churn does not slow a read of the present.
//! An entry's versions are stored by name, which makes a lookup at any time one seek. An index by
//! time serves listings: `listing` says how.
//!
//! No version is written before it has ended. So a read at a time that is later than the last flush, as one at a tide
//! mark is, finds all the versions that it needs in memory.

use std::time::Duration;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tidewater_kv::{KvError, State};
use tidewater_protocol::codec::Since;
use tidewater_protocol::inspect::Row;
use tidewater_protocol::planted::{self, Bug};
use tidewater_protocol::policy::{Demand, Policy, RegionSet};
use tidewater_protocol::quota::Amount;
use tidewater_protocol::read::{Emptied, Found, Listed};
use tidewater_protocol::successors::FileSuccessor;
use tidewater_protocol::write::{Bulk, Removed};
use tidewater_protocol::{DirId, Directory, Entry, File, FileId, Name, Time, Timed};

use super::dirs::Live;
use super::held::{self, Awaited};
use super::usage::{self, Counted, Item, ItemChange};
use crate::Inspection;
use crate::key::InnerName;
use crate::table::{Cell, Table, due_keys};

pub const PAST_ENTRIES: Table<(DirId, InnerName, Time), Past> = Table::new(b'h');

/// The same versions by their class in [`LIFETIMES`] and by when they ended, each with when it began.
const BY_TIME: Table<((DirId, u8), Time, Name), Timed<Listed>> = Table::new(b'H');

/// How long a version of each class may have lived. One that was there at time T ended no more than
/// that much later, so a listing at T reads none of the short-lived ones that came long after.
/// The values are guesses: temporary files, files that wait for a job, and all others.
const LIFETIMES: [Duration; 3] = [Duration::from_mins(1), Duration::from_hours(1), Duration::MAX];

/// A directory's earlier attributes and earlier parents, by when each ended.
const PAST_DIRS: Table<(DirId, Time), Timed<Directory>> = Table::new(b'D');
const PAST_PARENTS: Table<(DirId, Time), Timed<DirId>> = Table::new(b'P');

/// Directories as they last were, with when they were removed.
pub const REMOVED_DIRS: Table<DirId, Timed<Live>> = Table::new(b'G');

/// What a restore must know of those besides, if there is anything.
const EMPTIED: Table<DirId, Emptied> = Table::new(b'Y');

/// The keys of all those, by time across the whole shard. A directory's own version has no name.
const ENDED: Table<Ended, ()> = Table::new(b'x');
type Ended = (Time, DirId, Option<Name>);

/// When the last version that was pruned had ended. Earlier times can no longer be read.
const PRUNED: Cell<Time> = Table::new(b'X');

/// How many versions a leader has one command prune. Each may need a few reads of the disk, for which the shard's later
/// entries wait, and its readers with them: some 8 ms at 100 µs a read.
const VERSIONS_PER_PRUNE: usize = 32;

/// A version of an entry that has ended.
#[derive(Serialize, Deserialize)]
pub struct Past {
    pub found: Found,
    pub ending: Ending,
    /// The file that replaced it, if one did.
    pub replaced_by: Option<FileId>,
    /// Whether it was removed in order to empty its directory.
    pub bulk: Option<Bulk>,
    /// How many of its bytes the next version shares, and is charged for.
    #[serde(default, with = "tidewater_protocol::codec::Added::<4003>")]
    pub shared_bytes: u64,
    /// Whether a snapshot had its file when it ended, below a quota. It then counts as that snapshot's, and not as history.
    #[serde(default, with = "tidewater_protocol::codec::Added::<946>")]
    pub kept: Option<Since<3, ()>>,
    /// Where its file went on, unless that was by a move, or by a restore of this very version under its name.
    #[serde(default, with = "tidewater_protocol::codec::Added::<5503>")]
    pub successors: Option<Since<1, Vec<FileSuccessor>>>,
    /// The regions that its replacement wanted then, if that was made under a policy.
    #[serde(default, with = "tidewater_protocol::codec::Added::<4586>")]
    pub replacement_regions: Option<Since<2, RegionSet>>,
    /// When `replaced_by` last [became a later file](held::hand_on_wait), if it has.
    #[serde(default, with = "tidewater_protocol::codec::Added::<935>")]
    pub handed_on: Option<Since<3, Time>>,
}

impl Past {
    /// Where its replacement must be before it is let go. Only `unretired` regions count, since no other will ever get a copy.
    pub fn demand(&self, unretired: RegionSet) -> Demand {
        let is_single = |regions: RegionSet| (regions & unretired).count() < 2;
        let was_single = planted::is(Bug::ReleaseForOneCopy)
            || matches!(&self.found.entry, Entry::File(it) if is_single(it.wanted_regions()) && it.awaited_by.is_none());
        match self.replacement_regions {
            Some(regions) if was_single && is_single(*regions) => Demand::TwoIfWanted,
            _ => Demand::Two,
        }
    }

    /// What it is held for when its retention ends.
    pub fn awaits(&self) -> Option<Awaited> {
        match self.found.entry {
            _ if self.ending != Ending::Removed => None,
            Entry::File(_) => self.replaced_by.map(Awaited::Replacement),
            Entry::Directory(dir) => Some(Awaited::Directory(dir)),
        }
    }
}

/// Every file has one owner at a time: its live entry, or one version that ended as `Removed`.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ending {
    /// It was amended, or is a directory that was moved. A later version owns the file.
    LivesOn,
    /// It was removed or replaced. When this version is pruned, the file is purged.
    Removed,
    /// It was removed or replaced, and at that later time handed its file to a new entry.
    Restored(Time),
    /// It is a file that was moved to this name. A later version owns the file.
    MovedTo(DirId, Name),
    /// It was removed or replaced, and its file was purged early to make room.
    Purged,
}

impl Ending {
    /// Whether a version that had ended by `time` could be restored then.
    pub fn was_restorable_at(&self, time: Time) -> bool {
        *self == Ending::Removed || matches!(self, Ending::Restored(since) if time < *since)
    }
}

/// Returns what the caller must [count](usage::count).
pub(super) fn add_entry(
    state: &mut dyn State,
    dir: DirId,
    until: Time,
    name: Name,
    past: &Past,
) -> Result<Option<ItemChange>, KvError> {
    let found = &past.found;
    assert!(found.since < until, "the versions of one name are in the order of their times");
    let listed = Timed { time: found.since, value: Listed::from(found) };
    BY_TIME.put(state, &((dir, class_of(found, until)), until, name.clone()), &listed);
    let key = (dir, InnerName(name.clone()), until);
    PAST_ENTRIES.put(state, &key, past);
    ENDED.put(state, &(until, dir, Some(name)), &());
    usage::change(state, (Counted::History, &key), None, Some(Item::of_past(past)))
}

/// The names whose versions have ended after `time`, oldest first. `None` stands for a directory's own version.
pub fn ended_after(
    state: &dyn State,
    time: Time,
) -> impl Iterator<Item = Result<(DirId, Option<Name>), KvError>> {
    ENDED.scan(state, &(), &time.next()).map(|row| row.map(|((_, dir, name), ())| (dir, name)))
}

/// The first `rows` versions in `dir` that have ended after `time`, of each class: when each ended, and its name.
pub fn ends_in(
    state: &dyn State,
    dir: DirId,
    time: Time,
    rows: usize,
) -> Result<Vec<Vec<(Time, Name)>>, KvError> {
    let of_class = |class| {
        let ended = BY_TIME.scan(state, &(dir, class), &time.next()).take(rows);
        ended.map(|row| row.map(|((_, until, name), _)| (until, name))).collect()
    };
    (0..LIFETIMES.len() as u8).map(of_class).collect()
}

/// Some of the versions in `dir` that have ended after `time`, and the time to go on after if there may be more.
///
/// Of very many that ended at one instant, which only the names of one linked file can, some may be left out.
pub fn ended_in(
    state: &dyn State,
    dir: DirId,
    time: Time,
) -> Result<(Vec<Found>, Option<Time>), KvError> {
    /// For each class. A guess.
    const ROWS: usize = 128;
    let classes = ends_in(state, dir, time, ROWS)?;
    let next = classes.iter().filter_map(|it| Some(it.get(ROWS - 1)?.0)).min();
    let mut ended = Vec::new();
    for (until, name) in
        classes.into_iter().flatten().filter(|it| next.is_none_or(|next| it.0 <= next))
    {
        ended.extend(get(state, &Removed { dir, name, until })?.map(|past| past.found));
    }
    Ok((ended, next))
}

/// Has pruning come to a name that was added at `time`. Its absence is a version that has no row.
pub fn end_absence(state: &mut dyn State, dir: DirId, time: Time, name: Name) {
    ENDED.put(state, &(time, dir, Some(name)), &());
}

fn class_of(found: &Found, until: Time) -> u8 {
    LIFETIMES.partition_point(|&longest| longest < until.since(found.since)) as u8
}

pub fn add_dir(state: &mut dyn State, dir: DirId, until: Time, version: &Timed<Directory>) {
    PAST_DIRS.put(state, &(dir, until), version);
    ENDED.put(state, &(until, dir, None), &());
}

pub fn add_parent(state: &mut dyn State, dir: DirId, until: Time, parent: &Timed<DirId>) {
    PAST_PARENTS.put(state, &(dir, until), parent);
    ENDED.put(state, &(until, dir, None), &());
}

pub fn add_removed_dir(state: &mut dyn State, dir: DirId, until: Time, last: Live) {
    REMOVED_DIRS.put(state, &dir, &Timed { time: until, value: last });
    ENDED.put(state, &(until, dir, None), &());
}

pub fn note_bulk(
    state: &mut dyn State,
    (dir, name, until): (DirId, Name, Time),
    bulk: Bulk,
) -> Result<(), KvError> {
    let key = (dir, InnerName(name), until);
    if let Some(past) = PAST_ENTRIES.get(state, &key)? {
        PAST_ENTRIES.put(state, &key, &Past { bulk: Some(bulk), ..past });
    }
    Ok(())
}

/// A removal that has lasted for longer than the retention period is taken to have lost entries.
pub fn note_emptied(state: &mut dyn State, dir: DirId, after: Time) -> Result<(), KvError> {
    let pruned = Some((begins(state)?, None)).filter(|(begins, _)| *begins > after);
    let old = emptied(state, dir)?;
    EMPTIED.put(
        state,
        &dir,
        &Emptied { after: Some(after), pruned: pruned.max(old.pruned), ..old },
    );
    Ok(())
}

/// An earlier interrupted run counts too, unless all that it took has been pruned.
pub fn note_interrupted(
    state: &mut dyn State,
    dir: DirId,
    after: Since<1, Time>,
    now: Time,
) -> Result<(), KvError> {
    let (old, begins) = (emptied(state, dir)?, begins(state)?);
    let earlier = old.interrupted.filter(|it| it.1 > begins).map_or(now, |it| it.0);
    let interrupted = Some(after.map(|after| (after.min(earlier), now)));
    EMPTIED.put(state, &dir, &Emptied { interrupted, ..old });
    Ok(())
}

/// Keeps the `limits` of a directory that has been removed. The first format level cannot.
pub fn note_quota(state: &mut dyn State, dir: DirId, limits: Amount) -> Result<(), KvError> {
    if let Ok(limits) = Since::new(crate::level::of(state)?, limits) {
        let old = emptied(state, dir)?;
        EMPTIED.put(state, &dir, &Emptied { quota: Some(limits), ..old });
    }
    Ok(())
}

/// Keeps the own `policy` of a directory that has been removed, at a format level that can.
pub fn note_policy(state: &mut dyn State, dir: DirId, policy: Policy) -> Result<(), KvError> {
    if let Ok(policy) = Since::new(crate::level::of(state)?, policy) {
        let old = emptied(state, dir)?;
        EMPTIED.put(state, &dir, &Emptied { policy: Some(policy), ..old });
    }
    Ok(())
}

/// A directory outlasts the entries that its removal took, and must not seem whole without them.
fn note_pruned(state: &mut dyn State, version: &Removed, past: &Past) -> Result<(), KvError> {
    let Removed { dir, until, .. } = *version;
    if past.replaced_by.is_none()
        && (past.ending == Ending::Purged
            || (past.ending.was_restorable_at(until) && removed_dir(state, dir)?.is_some()))
    {
        let old = emptied(state, dir)?;
        let bulk = past.bulk.max(old.pruned.and_then(|(_, bulk)| bulk));
        let until = old.pruned.map_or(until, |(later, _)| later.max(until));
        EMPTIED.put(state, &dir, &Emptied { pruned: Some((until, bulk)), ..old });
    }
    Ok(())
}

pub fn emptied(state: &dyn State, dir: DirId) -> Result<Emptied, KvError> {
    Ok(EMPTIED.get(state, &dir)?.unwrap_or_default())
}

/// Corrects when a version of a directory ended.
pub fn end_dir_sooner(
    state: &mut dyn State,
    dir: DirId,
    until: Time,
    sooner: Time,
) -> Result<(), KvError> {
    let version = PAST_DIRS.get(state, &(dir, until))?;
    let version = version.ok_or_else(|| KvError("a version was pruned under an intent".into()))?;
    PAST_DIRS.delete(state, &(dir, until));
    if PAST_PARENTS.get(state, &(dir, until))?.is_none() {
        ENDED.delete(state, &(until, dir, None));
    }
    add_dir(state, dir, sooner, &version);
    Ok(())
}

/// What `name` led to at `time`, if that has ended since.
pub fn entry_at(
    state: &dyn State,
    dir: DirId,
    name: &Name,
    time: Time,
) -> Result<Option<Found>, KvError> {
    let (prefix, from) = ((dir, InnerName(name.clone())), Time(time.0.saturating_add(1)));
    let first = PAST_ENTRIES.scan_since(state, &prefix, &from, time).next().transpose()?;
    Ok(first.map(|(_, past)| past.found).filter(|found| found.since <= time))
}

/// The versions in `dir`, of `only` one name or of all, by name and then by when they ended.
pub fn versions<'a>(
    state: &'a dyn State,
    dir: DirId,
    only: Option<&Name>,
    after: Option<(Name, Time)>,
) -> impl Iterator<Item = Result<(Name, Time, Past), KvError>> + use<'a> {
    let from = after.map(|(name, until)| (InnerName(name), Time(until.0.saturating_add(1))));
    let rows = PAST_ENTRIES.scan_from(state, &(dir, only.cloned().map(InnerName)), &(dir, from));
    rows.map(|row| row.map(|((_, InnerName(name), until), past)| (name, until, past)))
}

/// Where [`entries_at`] goes on from.
#[derive(Debug, Default)]
pub struct TimeCursor {
    class: u8,
    from: Option<(Time, Option<Name>)>,
}

impl TimeCursor {
    pub fn is_at_end(&self) -> bool {
        usize::from(self.class) == LIFETIMES.len()
    }
}

/// Reads up to `rows` more of the versions that ended after `time`, and returns those that `dir` had
/// at that time, in no useful order.
pub fn entries_at(
    state: &dyn State,
    dir: DirId,
    time: Time,
    cursor: &mut TimeCursor,
    mut rows: usize,
) -> Result<Vec<(Name, Listed)>, KvError> {
    let mut entries = Vec::new();
    while let Some(&longest) = LIFETIMES.get(usize::from(cursor.class)) {
        let from = cursor.from.take().unwrap_or((time.next(), None));
        for row in BY_TIME.scan_since(state, &(dir, cursor.class), &from, time) {
            let ((_, until, name), listed) = row?;
            if until.since(time) > longest {
                break;
            }
            if rows == 0 {
                cursor.from = Some((until, Some(name)));
                return Ok(entries);
            }
            rows -= 1;
            entries.extend((listed.time <= time).then_some((name, listed.value)));
        }
        cursor.class += 1;
    }
    Ok(entries)
}

/// The attributes that `dir` had at `time`, if it existed then, given its `last` ones.
pub fn dir_at(
    state: &dyn State,
    dir: DirId,
    last: Timed<Directory>,
    time: Time,
) -> Result<Option<Timed<Directory>>, KvError> {
    version_at(&PAST_DIRS, state, dir, last, time)
}

/// The parent that `dir` had at `time`, if it existed then, given its `last` one.
pub fn parent_at(
    state: &dyn State,
    dir: DirId,
    last: Timed<DirId>,
    time: Time,
) -> Result<Option<Timed<DirId>>, KvError> {
    version_at(&PAST_PARENTS, state, dir, last, time)
}

fn version_at<T: Serialize + DeserializeOwned>(
    ended: &Table<(DirId, Time), Timed<T>>,
    state: &dyn State,
    dir: DirId,
    last: Timed<T>,
    time: Time,
) -> Result<Option<Timed<T>>, KvError> {
    if last.time <= time {
        return Ok(Some(last));
    }
    let first = ended.scan_since(state, &dir, &time.next(), time).next().transpose()?;
    Ok(first.map(|(_, version)| version).filter(|version| version.time <= time))
}

/// A directory that has been removed, as it last was, and when it was removed.
pub fn removed_dir(state: &dyn State, dir: DirId) -> Result<Option<Timed<Live>>, KvError> {
    REMOVED_DIRS.get(state, &dir)
}

/// The file that a removed version owns, and when that version began, unless it was restored or purged.
pub fn owned(state: &dyn State, removed: &Removed) -> Result<Option<(File, Time)>, KvError> {
    Ok(match PAST_ENTRIES.get(state, &key(removed))? {
        Some(Past {
            found: Found { entry: Entry::File(file), since, .. },
            ending: Ending::Removed,
            ..
        }) => Some((file, since)),
        _ => None,
    })
}

/// More versions than one name can get while a request is on its way.
const MAX_NEWER: usize = 1024;

impl super::Shard {
    /// When the last version under the name of `removed` ended, if that is a later one, and a file that can be restored.
    pub fn later_removal(
        &self,
        state: &dyn State,
        removed: &Removed,
    ) -> Result<Option<Time>, KvError> {
        let (Removed { dir, name, until }, mut last) = (removed, None);
        for row in versions(state, *dir, Some(name), Some((name.clone(), *until))).take(MAX_NEWER) {
            let (_, until, past) = row?;
            match (past.ending, past.found.entry) {
                (Ending::Removed, Entry::File(_)) => last = Some(until),
                (Ending::Removed | Ending::Purged, _) => last = None,
                _ => {}
            }
        }
        Ok(last)
    }
}

/// Whether a version can be restored, and no later one of its name can, given that none could
/// `as_of` some time. If the name has had many versions since then, the answer is no.
pub fn is_last_removed(state: &dyn State, removed: &Removed, as_of: Time) -> Result<bool, KvError> {
    let Removed { dir, name, until } = removed;
    let newer = versions(state, *dir, Some(name), Some((name.clone(), as_of.max(*until))));
    for (count, row) in newer.enumerate() {
        if count == MAX_NEWER || row?.2.ending == Ending::Removed {
            return Ok(false);
        }
    }
    Ok(owned(state, removed)?.is_some())
}

/// Hands a removed version's file to a new entry. The version stays, for reads at its time.
pub fn disown(state: &mut dyn State, time: Time, removed: &Removed) -> Result<(), KvError> {
    let past = PAST_ENTRIES.get(state, &key(removed))?;
    let past = past.ok_or_else(|| KvError("a version is restored, but was pruned".into()))?;
    uncount(state, removed, &past)?;
    PAST_ENTRIES.put(state, &key(removed), &Past { ending: Ending::Restored(time), ..past });
    Ok(())
}

/// Stores what has been learnt of a version since it ended.
pub fn update(state: &mut dyn State, version: &Removed, past: &Past) {
    PAST_ENTRIES.put(state, &key(version), past);
}

/// Has a version counted for all but so many of its bytes.
pub fn set_shared(
    state: &mut dyn State,
    version: &Removed,
    shared_bytes: u64,
    past: Past,
) -> Result<(), KvError> {
    recount(state, version, Item::of_past(&past), &Past { shared_bytes, ..past })
}

/// Has a version go on counting against its quotas, since a snapshot keeps its file.
pub fn count_as_kept(
    state: &mut dyn State,
    (dir, name, until): (DirId, Name, Time),
    kept: Since<3, ()>,
) -> Result<(), KvError> {
    let version = &Removed { dir, name, until };
    let Some(past) = get(state, version)? else { return Ok(()) };
    recount(state, version, Item::of_past(&past), &Past { kept: Some(kept), ..past })
}

fn recount(state: &mut dyn State, version: &Removed, old: Item, new: &Past) -> Result<(), KvError> {
    update(state, version, new);
    let row = (Counted::History, &key(version));
    usage::note(state, version.dir, row, Some(old), Some(Item::of_past(new)))
}

/// Notes that the file of a removed or replaced version has been let go. The version stays, for listings at its time.
pub fn note_purged(state: &mut dyn State, version: &Removed, past: Past) -> Result<(), KvError> {
    uncount(state, version, &past)?;
    let past = Past { ending: Ending::Purged, ..past };
    PAST_ENTRIES.put(state, &key(version), &past);
    note_pruned(state, version, &past)
}

/// When the version that `name` had at `time` ended, if it has been purged early.
pub fn end_if_purged(
    state: &dyn State,
    dir: DirId,
    name: &Name,
    time: Time,
) -> Result<Option<Time>, KvError> {
    let first = versions(state, dir, Some(name), Some((name.clone(), time))).next().transpose()?;
    let purged =
        first.filter(|(.., past)| past.found.since <= time && past.ending == Ending::Purged);
    Ok(purged.map(|(.., until, _)| until))
}

fn uncount(state: &mut dyn State, version: &Removed, past: &Past) -> Result<(), KvError> {
    let row = (Counted::History, &key(version));
    usage::note(state, version.dir, row, Some(Item::of_past(past)), None)
}

fn key(removed: &Removed) -> (DirId, InnerName, Time) {
    (removed.dir, InnerName(removed.name.clone()), removed.until)
}

/// The earliest time that can still be read.
pub fn begins(state: &dyn State) -> Result<Time, KvError> {
    PRUNED.load(state)
}

pub fn any_ended_by(state: &dyn State, time: Time) -> Result<bool, KvError> {
    Ok(ended_by(state, time)?.next().transpose()?.is_some())
}

/// A time no later than `time` by which few versions have ended.
pub fn end_of_batch(state: &dyn State, time: Time) -> Result<Time, KvError> {
    let batch = ended_by(state, time)?.take(VERSIONS_PER_PRUNE).collect::<Result<Vec<_>, _>>()?;
    Ok(batch.get(VERSIONS_PER_PRUNE - 1).map_or(time, |last| last.0))
}

/// Reads what [`prune`] will, and returns the records that it may let go of.
pub fn rehearse_pruning(state: &dyn State, time: Time) -> Result<Vec<FileId>, KvError> {
    let mut owned = Vec::new();
    for ended in ended_by(state, time)? {
        let (until, dir, name) = ended?;
        REMOVED_DIRS.rehearse(state, &dir)?;
        let Some(name) = name else { continue };
        let past = get(state, &Removed { dir, name, until })?;
        if let Some(Past {
            found: Found { entry: Entry::File(file), .. },
            ending: Ending::Removed,
            ..
        }) = past
        {
            super::dirs::rehearse(state, dir)?;
            usage::rehearse_account(state, dir)?;
            usage::rehearse_owner(state, file.access.uid, Some(dir))?;
            owned.extend(file.records());
        }
    }
    Ok(owned)
}

/// Drops a batch of the versions that ended by `time`, and returns what they owned. If
/// `holds_replaced`, those that have something to wait for are `held` instead.
pub fn prune(
    state: &mut dyn State,
    now: Time,
    time: Time,
    holds_replaced: bool,
) -> Result<Vec<Entry>, KvError> {
    let mut owned = Vec::new();
    let batch: Vec<_> = ended_by(state, time)?.collect::<Result<_, _>>()?;
    for ended in batch {
        ENDED.delete(state, &ended);
        PRUNED.put(state, &(), &ended.0);
        match ended {
            (until, dir, None) => drop_dir(state, dir, until)?,
            (until, dir, Some(name)) => {
                let version = Removed { dir, name, until };
                let Some(past) = get(state, &version)? else {
                    super::differences::prune(state, dir, until, version.name);
                    continue;
                };
                note_pruned(state, &version, &past)?;
                let is_owner = past.ending == Ending::Removed;
                if holds_replaced && past.awaits().is_some() {
                    held::add(state, now, &version)?;
                } else {
                    drop_entry(state, version, &past)?;
                    owned.extend(is_owner.then_some(past.found.entry));
                }
            }
        }
    }
    Ok(owned)
}

/// A version of an entry, unless it has been dropped.
pub fn get(state: &dyn State, version: &Removed) -> Result<Option<Past>, KvError> {
    PAST_ENTRIES.get(state, &key(version))
}

/// Deletes a version of an entry that has been pruned or released.
pub fn drop_entry(state: &mut dyn State, version: Removed, past: &Past) -> Result<(), KvError> {
    uncount(state, &version, past)?;
    PAST_ENTRIES.delete(state, &key(&version));
    if let Entry::File(file) = &past.found.entry
        && past.ending != Ending::LivesOn
    {
        super::long_joins::forget(state, file, version.until)?;
    }
    let Removed { dir, name, until } = version;
    BY_TIME.delete(state, &((dir, class_of(&past.found, until)), until, name));
    Ok(())
}

/// Deletes whatever of a directory's own ended at `until`.
fn drop_dir(state: &mut dyn State, dir: DirId, until: Time) -> Result<(), KvError> {
    PAST_DIRS.delete(state, &(dir, until));
    PAST_PARENTS.delete(state, &(dir, until));
    drop_removed_dir(state, dir)
}

/// Forgets `dir` if its removal has been pruned, unless it is the way to a held version.
pub fn drop_removed_dir(state: &mut dyn State, dir: DirId) -> Result<(), KvError> {
    let pruned = begins(state)?;
    if removed_dir(state, dir)?.is_some_and(|it| it.time <= pruned) && !held::any_in(state, dir)? {
        REMOVED_DIRS.delete(state, &dir);
        EMPTIED.delete(state, &dir);
        super::successors::forget_dir(state, dir)?;
    }
    Ok(())
}

fn ended_by(
    state: &dyn State,
    time: Time,
) -> Result<impl Iterator<Item = Result<Ended, KvError>>, KvError> {
    Ok(due_keys(ENDED.queue(state, &(), &begins(state)?), move |ended| ended.0 <= time))
}

pub fn inspect(state: &dyn State, page: &mut Inspection) -> Result<(), KvError> {
    PAST_DIRS.inspect(state, page, |(id, until), version| {
        Ok(Some(Row::Dir { id, access: version.value.access, since: version.time, until }))
    })?;
    REMOVED_DIRS.inspect(
        state,
        page,
        |id, Timed { time: until, value: Live { version, .. } }| {
            Ok(Some(Row::Dir { id, access: version.value.access, since: version.time, until }))
        },
    )?;
    inspect_entries(state, page, |_, ending| *ending != Ending::Purged)
}

/// Adds the versions of entries that are wanted, by when and how they ended.
pub fn inspect_entries(
    state: &dyn State,
    page: &mut Inspection,
    is_wanted: impl Fn(Time, &Ending) -> bool,
) -> Result<(), KvError> {
    PAST_ENTRIES.inspect(
        state,
        page,
        |(dir, InnerName(name), until), Past { found, ending, replaced_by, .. }| {
            Ok(is_wanted(until, &ending).then_some(Row::Entry {
                dir,
                name,
                found,
                until,
                replaced_by,
            }))
        },
    )
}

pin_tables!(PAST_ENTRIES, BY_TIME, PAST_DIRS, PAST_PARENTS, REMOVED_DIRS, EMPTIED, ENDED, PRUNED);
