//! Versions of entries and directories that have ended.
//!
//! They are kept apart from the live ones, ordered by when they ended. A read at time T looks only at
//! what ended after T, so a day of churn does not slow a read at the tide mark.

use serde::{Deserialize, Serialize};
use tidewater_protocol::inspect::Row;
use tidewater_protocol::read::Found;
use tidewater_protocol::write::Removed;
use tidewater_protocol::{DirId, Directory, Entry, File, Name, Time, Timed};
use tidewater_store::{Fault, State};

use crate::Inspection;
use crate::table::{Cell, Table, due_keys};

const PAST_ENTRIES: Table<(DirId, Time, Name), Past> = Table::new(b'h');
const PAST_DIRS: Table<(DirId, Time), Timed<Directory>> = Table::new(b'D');

/// The keys of both, by time across the whole shard. A directory's own version has no name.
const ENDED: Table<Ended, ()> = Table::new(b'x');
type Ended = (Time, DirId, Option<Name>);

/// When the last version that was pruned had ended. Earlier times can no longer be read.
const PRUNED: Cell<Time> = Table::new(b'X');

/// A version of an entry that has ended.
#[derive(Serialize, Deserialize)]
pub struct Past {
    pub found: Found,
    pub ending: Ending,
}

/// Every file has one owner at a time: its live entry, or one version that ended as `Removed`.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ending {
    /// It was moved or amended. A later version owns the file.
    LivesOn,
    /// It was removed or replaced. When this version is pruned, the file is purged.
    Removed,
    /// It was removed or replaced, and at that later time handed its file to a new entry.
    Restored(Time),
}

impl Ending {
    /// Whether a version that had ended by `time` could be restored then.
    pub fn was_restorable_at(self, time: Time) -> bool {
        self == Ending::Removed || matches!(self, Ending::Restored(since) if time < since)
    }
}

pub fn add_entry(
    state: &mut dyn State,
    dir: DirId,
    until: Time,
    name: Name,
    found: Found,
    ending: Ending,
) {
    assert!(found.since < until, "the versions of one name are in the order of their times");
    PAST_ENTRIES.put(state, &(dir, until, name.clone()), &Past { found, ending });
    ENDED.put(state, &(until, dir, Some(name)), &());
}

pub fn add_dir(state: &mut dyn State, dir: DirId, until: Time, version: &Timed<Directory>) {
    PAST_DIRS.put(state, &(dir, until), version);
    ENDED.put(state, &(until, dir, None), &());
}

/// Corrects when a version of a directory ended.
pub fn end_dir_sooner(
    state: &mut dyn State,
    dir: DirId,
    until: Time,
    sooner: Time,
) -> Result<(), Fault> {
    let version = PAST_DIRS.get(state, &(dir, until))?;
    let version = version.ok_or_else(|| Fault("a version was pruned under an intent".into()))?;
    PAST_DIRS.delete(state, &(dir, until));
    ENDED.delete(state, &(until, dir, None));
    add_dir(state, dir, sooner, &version);
    Ok(())
}

/// The entries that `dir` had at `time` and has no longer, in no useful order.
pub fn entries_at(
    state: &dyn State,
    dir: DirId,
    time: Time,
) -> impl Iterator<Item = Result<(Name, Found), Fault>> {
    let later = PAST_ENTRIES.scan(state, &dir, &time.next());
    let later = later.map(|row| row.map(|((_, _, name), past)| (name, past.found)));
    later.filter(move |row| !matches!(row, Ok((_, found)) if found.since > time))
}

/// The versions in `dir`, from `from` on in the order that they ended.
pub fn entries_from<'a>(
    state: &'a dyn State,
    dir: DirId,
    from: &Option<(Time, Name)>,
) -> impl Iterator<Item = Result<((DirId, Time, Name), Past), Fault>> + use<'a> {
    PAST_ENTRIES.scan(state, &dir, from)
}

/// The attributes that `dir` had at `time`, if it existed then and they have ended since.
pub fn dir_at(state: &dyn State, dir: DirId, time: Time) -> Result<Option<Directory>, Fault> {
    let first = PAST_DIRS.scan(state, &dir, &time.next()).next().transpose()?;
    Ok(first.filter(|(_, version)| version.time <= time).map(|(_, version)| version.value))
}

/// The last attributes of a directory that has been removed.
pub fn last_of_dir(state: &dyn State, dir: DirId) -> Result<Option<Directory>, Fault> {
    Ok(PAST_DIRS.scan(state, &dir, &()).last().transpose()?.map(|(_, version)| version.value))
}

/// The file that a removed version owns, unless it was restored or purged.
pub fn owned(state: &dyn State, removed: &Removed) -> Result<Option<File>, Fault> {
    Ok(match PAST_ENTRIES.get(state, &key(removed))? {
        Some(Past { found: Found { entry: Entry::File(file), .. }, ending: Ending::Removed }) => {
            Some(file)
        }
        _ => None,
    })
}

/// Whether a version can be restored, and no later one of its name can.
pub fn is_last_removed(state: &dyn State, removed: &Removed) -> Result<bool, Fault> {
    // This comes first, so that a time that is made up does not cost a scan of the whole history.
    if PAST_ENTRIES.get(state, &key(removed))?.is_none_or(|past| past.ending != Ending::Removed) {
        return Ok(false);
    }
    for row in PAST_ENTRIES.scan(state, &removed.dir, &removed.until.next()) {
        let ((_, _, name), past) = row?;
        if name == removed.name && past.ending == Ending::Removed {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Hands a removed version's file to a new entry. The version stays, for reads at its time.
pub fn disown(state: &mut dyn State, time: Time, removed: &Removed) -> Result<(), Fault> {
    let past = PAST_ENTRIES.get(state, &key(removed))?;
    let past = past.ok_or_else(|| Fault("a version is restored, but was pruned".into()))?;
    PAST_ENTRIES.put(state, &key(removed), &Past { ending: Ending::Restored(time), ..past });
    Ok(())
}

fn key(removed: &Removed) -> (DirId, Time, Name) {
    (removed.dir, removed.until, removed.name.clone())
}

/// The earliest time that can still be read.
pub fn begins(state: &dyn State) -> Result<Time, Fault> {
    PRUNED.load(state)
}

pub fn any_ended_by(state: &dyn State, time: Time) -> Result<bool, Fault> {
    Ok(ended_by(state, time)?.next().transpose()?.is_some())
}

/// Drops a batch of the versions that ended by `time`, and returns what they owned.
pub fn prune(state: &mut dyn State, time: Time) -> Result<Vec<Entry>, Fault> {
    let mut owned = Vec::new();
    let batch: Vec<_> = ended_by(state, time)?.collect::<Result<_, _>>()?;
    for ended in batch {
        ENDED.delete(state, &ended);
        PRUNED.put(state, &(), &ended.0);
        match ended {
            (until, dir, None) => PAST_DIRS.delete(state, &(dir, until)),
            (until, dir, Some(name)) => {
                let key = (dir, until, name);
                let past = PAST_ENTRIES.get(state, &key)?;
                owned.extend(
                    past.filter(|it| it.ending == Ending::Removed).map(|it| it.found.entry),
                );
                PAST_ENTRIES.delete(state, &key);
            }
        }
    }
    Ok(owned)
}

fn ended_by(
    state: &dyn State,
    time: Time,
) -> Result<impl Iterator<Item = Result<Ended, Fault>>, Fault> {
    Ok(due_keys(ENDED.scan(state, &(), &begins(state)?), move |ended| ended.0 <= time))
}

pub fn inspect(state: &dyn State, page: &mut Inspection) -> Result<(), Fault> {
    PAST_DIRS.inspect(state, page, |(id, until), version| {
        Ok(Some(Row::Dir { id, access: version.value.access, since: version.time, until }))
    })?;
    PAST_ENTRIES.inspect(state, page, |(dir, until, name), past| {
        Ok(Some(Row::Entry { dir, name, found: past.found, until }))
    })
}
