//! Unfinished versions, which are part of a name's history but were never listed under it.
//!
//! They have tables of their own, so no read of the past and no restore can come upon one by mistake. Each owns its
//! file until it is dropped, and never hands it on. The file's home is always this shard, so the version and its record
//! are written in one step, and may be purged at any time after.

use tidewater_kv::{KvError, State};
use tidewater_protocol::inspect::Row;
use tidewater_protocol::read::{Found, Scope};
use tidewater_protocol::unfinished::{ListUnfinished, MAX_PER_NAME, UnfinishedVersions};
use tidewater_protocol::write::Removed;
use tidewater_protocol::{Access, Date, DirId, Entry, File, FsError, Name, Time};

use super::files::Files;
use super::queries::{Query, View};
use super::usage::{self, Counted, Item};
use crate::Inspection;
use crate::key::InnerName;
use crate::table::{Table, due_keys};

/// By name, and by when each was stored. With each is the date of that.
pub const VERSIONS: Table<(DirId, InnerName, Time), (Date, File)> = Table::new(b'y');

/// Their keys by [`Space`], oldest first. Each is one run, so that a look at an empty one stays in memory.
const BY_AGE: Table<(u64, Time, (DirId, Name)), ()> = Table::in_runs(b'z');

/// Where a version's bytes are.
#[derive(Clone, Copy)]
pub enum Space {
    Inline,
    Blocks,
}

struct Unfinished {
    time: Time,
    date: Date,
    file: File,
}

impl Unfinished {
    fn key_by_age(&self, dir: DirId, name: &Name) -> (u64, Time, (DirId, Name)) {
        let space = if self.file.whole_record().is_some() { Space::Blocks } else { Space::Inline };
        (space as u64, self.time, (dir, name.clone()))
    }

    fn into_found(self) -> Found {
        Found { since: self.time, ctime: self.date, entry: Entry::File(self.file) }
    }
}

/// Those of one name, oldest first.
fn of_name(state: &dyn State, dir: DirId, name: &Name) -> Result<Vec<Unfinished>, KvError> {
    let rows = VERSIONS.scan(state, &(dir, InnerName(name.clone())), &());
    rows.map(|row| row.map(|((.., time), (date, file))| Unfinished { time, date, file })).collect()
}

/// Stores a version, unless its writer has stored the same before. A mount that was restarted sends a new request
/// and a new id, but makes that id from the same key.
pub fn add(
    state: &mut dyn State,
    files: &mut Files,
    (dir, name): (DirId, Name),
    (time, date): (Time, Date),
    file: File,
) -> Result<(), KvError> {
    let mut kept = of_name(state, dir, &name)?;
    let origin = |file: &File| (file.access.uid, file.id.random());
    if kept.iter().any(|it| origin(&it.file) == origin(&file)) {
        return files.let_go(state, time, &file);
    }
    assert!(kept.iter().all(|it| it.time < time), "a name's versions come in order");
    let new = Unfinished { time, date, file };
    BY_AGE.put(state, &new.key_by_age(dir, &name), &());
    let key = (dir, InnerName(name.clone()), time);
    VERSIONS.put(state, &key, &(date, new.file.clone()));
    usage::note(
        state,
        dir,
        (Counted::Unfinished, &key),
        None,
        Some(Item::of_unfinished(&new.file)),
    )?;
    kept.push(new);
    if kept.len() > MAX_PER_NAME {
        let count = |uid| kept.iter().filter(|it| it.file.access.uid == uid).count();
        let oldest = kept.iter().rev().max_by_key(|it| count(it.file.access.uid));
        remove(state, files, time, (dir, name), oldest.expect("there are several"))?;
    }
    Ok(())
}

fn remove(
    state: &mut dyn State,
    files: &mut Files,
    now: Time,
    (dir, name): (DirId, Name),
    version: &Unfinished,
) -> Result<(), KvError> {
    BY_AGE.delete(state, &version.key_by_age(dir, &name));
    let (key, item) = ((dir, InnerName(name), version.time), Item::of_unfinished(&version.file));
    VERSIONS.delete(state, &key);
    usage::note(state, dir, (Counted::Unfinished, &key), Some(item), None)?;
    files.let_go(state, now, &version.file)
}

/// Drops one version, if it is still there.
pub fn purge(
    state: &mut dyn State,
    files: &mut Files,
    now: Time,
    Removed { dir, name, until: time }: Removed,
) -> Result<(), KvError> {
    let row = VERSIONS.get(state, &(dir, InnerName(name.clone()), time))?;
    let Some((date, file)) = row else { return Ok(()) };
    remove(state, files, now, (dir, name), &Unfinished { time, date, file })
}

fn stored_by(
    state: &dyn State,
    space: Space,
    time: Time,
) -> impl Iterator<Item = Result<(u64, Time, (DirId, Name)), KvError>> {
    due_keys(BY_AGE.queue(state, &(space as u64), &()), move |key| key.1 <= time)
}

pub fn any_stored_by(state: &dyn State, space: Space, time: Time) -> Result<bool, KvError> {
    Ok(stored_by(state, space, time).next().transpose()?.is_some())
}

/// Drops a batch of the oldest of those that were stored by `until`.
pub fn prune(
    state: &mut dyn State,
    files: &mut Files,
    now: Time,
    space: Space,
    until: Time,
) -> Result<(), KvError> {
    for (_, time, (dir, name)) in stored_by(state, space, until).collect::<Result<Vec<_>, _>>()? {
        let row = VERSIONS.get(state, &(dir, InnerName(name.clone()), time))?;
        let (date, file) = row.ok_or_else(|| KvError("an unfinished version is missing".into()))?;
        remove(state, files, now, (dir, name), &Unfinished { time, date, file })?;
    }
    Ok(())
}

/// Each is shown as a version that ended when it began: it owns its file, and was never listed.
pub fn inspect(state: &dyn State, page: &mut Inspection) -> Result<(), KvError> {
    VERSIONS.inspect(state, page, |(dir, InnerName(name), time), (date, file)| {
        let found = Unfinished { time, date, file }.into_found();
        Ok(Some(Row::Entry { dir, name, found, until: time, replaced_by: None }))
    })
}

impl Query for ListUnfinished {
    type Value = UnfinishedVersions;
    type Progress = ();
    const NEEDS: u16 = Access::SEARCH;
    const READS_REMOVED: bool = true;

    fn scope(&self) -> &Scope {
        &self.scope
    }

    fn name(&self) -> Option<&Name> {
        Some(&self.name)
    }

    fn read(
        &self,
        view: &View,
        (): &mut (),
    ) -> Result<Option<Result<UnfinishedVersions, FsError>>, KvError> {
        let all = of_name(view.state, view.id, &self.name)?.into_iter();
        let own =
            all.filter(|it| it.time <= view.time && it.file.access.is_owned_by(&self.scope.user));
        Ok(Some(Ok(UnfinishedVersions(own.map(Unfinished::into_found).collect()))))
    }
}

pin_tables!(VERSIONS, BY_AGE);
