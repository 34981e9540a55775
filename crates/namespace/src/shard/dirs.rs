//! Directories and their entries as they are now. Each change moves what it ends into the history.

use serde::{Deserialize, Serialize};
use tidewater_kv::{KvError, State};
use tidewater_protocol::codec::{Added, Since};
use tidewater_protocol::inspect::Row;
use tidewater_protocol::permissions::changed_times;
use tidewater_protocol::read::Found;
use tidewater_protocol::write::Change;
use tidewater_protocol::{
    Access, Date, DateOffset, DirId, Directory, Entry, Name, Time, Timed, Xattrs,
};

use super::history::{self, Ending, Past};
use super::usage::{self, Counted, Item};
use crate::Inspection;
use crate::rules::{ROOT_ACCESS, times_at};
use crate::table::Table;

pub const DIRS: Table<DirId, Live> = Table::new(b'd');
pub const ENTRIES: Table<(DirId, Name), Found> = Table::in_runs(b'e');

/// The tables of a [`WholeDirectory`](super::WholeDirectory). Their keys begin with its id.
pub const TAGS: [u8; 2] = [DIRS.tag(), ENTRIES.tag()];

/// How many of the store's tombstones a scan may meet while it holds the shard. A name that had been
/// removed was measured to cost up to 0.45 µs, so these take about as long as the rows of a page.
const MAX_TOMBSTONES: u64 = 2048;

/// A directory that exists.
#[derive(Serialize, Deserialize)]
pub struct Live {
    /// Its attributes, and since when they have changed only through its entries.
    pub version: Timed<Directory>,
    /// How many entries it has. A scan for the first would step over all that were ever removed.
    pub entries: u64,
    /// How many names it has lost. The store may still have a tombstone for each.
    pub names_lost: u64,
    /// The directory that it is in, and since when. The root is its own.
    pub parent: Timed<DirId>,
    /// Since when it has had its owner, group and mode.
    pub access_since: Time,
    /// The names that were added after this time are in [an index](super::differences).
    #[serde(default, with = "Added::<7501>")]
    pub indexed_since: Option<Since<2, Time>>,
}

impl Live {
    /// Whether a scan of its entries in the store may be too slow to hold the shard for.
    pub fn has_many_tombstones(&self) -> bool {
        self.names_lost > MAX_TOMBSTONES
    }
}

pub fn get(state: &dyn State, dir: DirId) -> Result<Option<Live>, KvError> {
    let root =
        || (dir == DirId::ROOT).then(|| empty(Time::ZERO, Date::default(), dir, ROOT_ACCESS));
    Ok(DIRS.get(state, &dir)?.or_else(root))
}

pub fn rehearse(state: &dyn State, dir: DirId) -> Result<(), KvError> {
    DIRS.rehearse(state, &dir)
}

/// A directory as it is, or as it last was if it has been removed since `time`.
pub fn last_unless_removed_by(
    state: &dyn State,
    dir: DirId,
    time: Time,
) -> Result<Option<Live>, KvError> {
    Ok(match get(state, dir)? {
        Some(live) => Some(live),
        None => history::removed_dir(state, dir)?.filter(|it| time < it.time).map(|it| it.value),
    })
}

pub fn entry(state: &dyn State, dir: DirId, name: &Name) -> Result<Option<Found>, KvError> {
    ENTRIES.get_in_memory(state, &(dir, name.clone())).unwrap_or_else(|| {
        let live = get(state, dir)?;
        entry_in(state, dir, name, live.is_some_and(|live| live.has_many_tombstones()))
    })
}

/// Reads what [`entry`] does, but decodes no entry that memory has. One with extended attributes is slow to decode.
pub fn rehearse_entry(state: &dyn State, dir: DirId, name: &Name) -> Result<(), KvError> {
    match ENTRIES.is_in_memory(state, &(dir, name.clone())) {
        true => Ok(()),
        false => entry(state, dir, name).map(drop),
    }
}

/// Like [`entry`], for a caller who has read the directory's own row.
pub fn entry_in(
    state: &dyn State,
    dir: DirId,
    name: &Name,
    has_many_tombstones: bool,
) -> Result<Option<Found>, KvError> {
    let key = (dir, name.clone());
    if has_many_tombstones { ENTRIES.get_alone(state, &key) } else { ENTRIES.get(state, &key) }
}

/// The entries of `dir` whose names come after `after`.
pub fn entries<'a>(
    state: &'a dyn State,
    dir: DirId,
    after: &'a Option<Name>,
) -> impl Iterator<Item = Result<(Name, Found), KvError>> {
    let rows = ENTRIES.scan(state, &dir, after).map(|row| row.map(|((_, name), it)| (name, it)));
    rows.filter(move |row| !matches!((row, after), (Ok((name, _)), Some(after)) if name == after))
}

/// The name under which `parent` lists `dir`. It takes a scan, so it is asked only after writes were lost.
pub fn name_of(state: &dyn State, parent: DirId, dir: DirId) -> Result<Option<Name>, KvError> {
    /// About a second's work, by the cost of a tombstone. What comes later is not found.
    const MAX_SCANNED: usize = 1 << 20;
    for row in entries(state, parent, &None).take(MAX_SCANNED) {
        let (name, found) = row?;
        if found.entry == Entry::Directory(dir) {
            return Ok(Some(name));
        }
    }
    Ok(None)
}

pub fn is_empty(state: &dyn State, dir: DirId) -> Result<bool, KvError> {
    Ok(get(state, dir)?.is_none_or(|live| live.entries == 0))
}

/// Sets or clears a name, and moves the directory's mtime.
pub fn set(
    state: &mut dyn State,
    time: Time,
    offset: DateOffset,
    dir: DirId,
    name: Name,
    entry: Option<Entry>,
    ending: Ending,
) -> Result<(), KvError> {
    let counts = |entry: Option<&Entry>| {
        (u64::from(entry.is_some()), u32::from(matches!(entry, Some(Entry::Directory(_)))))
    };
    let (added, gained) = counts(entry.as_ref());
    let (removed, lost) =
        counts(swap(state, time, offset, (dir, name.clone()), entry, ending, 0)?.as_ref());

    let mut live = existing(state, dir)?;
    keep_mtime_until(state, time, dir, &mut live.version)?;
    let directory = &mut live.version.value;
    // A transaction can settle after a later change to another name. The mtime must move even so.
    directory.changed = time.max(directory.changed.next());
    directory.ctime = offset.date_of(directory.changed);
    directory.times.mtime_ns = times_at(directory.ctime).mtime_ns;
    directory.subdirectories = directory.subdirectories.map(|count| count + gained - lost);
    live.entries = live.entries + added - removed;
    live.names_lost += u64::from(added < removed);
    super::differences::index(state, dir, &mut live, (added > removed).then_some((time, name)))?;
    DIRS.put(state, &dir, &live);
    Ok(())
}

/// Puts the directory's attributes into the history, if its mtime is one that a user has chosen.
///
/// Doing so for every change to an entry would add a version each time. So a read of the past, if
/// it finds that the mtime has moved since, gives its own time instead. That is near enough only if
/// entries had set it.
fn keep_mtime_until(
    state: &mut dyn State,
    time: Time,
    dir: DirId,
    version: &mut Timed<Directory>,
) -> Result<(), KvError> {
    if time < version.time {
        // This is a settle, and a later change to another name has ended that version already.
        history::end_dir_sooner(state, dir, version.time, time)?;
    } else if version.value.times.mtime_ns != times_at(version.value.ctime).mtime_ns {
        history::add_dir(state, dir, time, version);
    } else {
        return Ok(());
    }
    version.time = time;
    Ok(())
}

/// Gives a file other attributes or contents, which is no change to its directory.
pub fn amend(
    state: &mut dyn State,
    time: Time,
    offset: DateOffset,
    key: (DirId, Name),
    entry: Entry,
    ending: Ending,
    shared_bytes: u64,
) -> Result<(), KvError> {
    swap(state, time, offset, key, Some(entry), ending, shared_bytes).map(drop)
}

/// Sets or clears a name, and returns what it led to, which goes into the history with that
/// `ending`.
fn swap(
    state: &mut dyn State,
    time: Time,
    offset: DateOffset,
    key: (DirId, Name),
    mut entry: Option<Entry>,
    ending: Ending,
    shared_bytes: u64,
) -> Result<Option<Entry>, KvError> {
    let (dir, mut old) = (key.0, ENTRIES.get_alone(state, &key)?);
    if let (Some(Found { entry: Entry::File(old), .. }), Some(Entry::File(new)), Ending::Removed) =
        (&mut old, &mut entry, &ending)
    {
        super::held::hand_on_wait(state, time, &key, old, new)?;
    }
    let counted = old.as_ref().map(|old| Item::of_entry(&old.entry));
    let new = entry.as_ref().map(Item::of_entry);
    let listed = usage::change(state, (Counted::Entries, &key), counted, new)?;
    let replaced_by = match (&old, &entry, &ending) {
        (Some(_), Some(Entry::File(new)), Ending::Removed) => Some(new.id),
        _ => None,
    };
    // The rules have given the new entry all that the directory wants.
    let replacement_regions = match &entry {
        Some(Entry::File(new)) if replaced_by.is_some() => new.regions,
        _ => None,
    };
    // The end of a stream comes after its close, when `tar` may be reading the file, and would report a change.
    let ends_stream = |old: &&Found| match (&old.entry, &entry) {
        (Entry::File(old), Some(Entry::File(new))) => {
            old.cut_short.is_some()
                && *new == tidewater_protocol::File { cut_short: None, ..old.clone() }
        }
        _ => false,
    };
    let ctime = old.as_ref().filter(ends_stream).map_or(offset.date_of(time), |it| it.ctime);
    if let Some(Entry::File(new)) = &mut entry {
        super::policies::keep_age(state, old.as_ref(), new)?;
    }
    match entry.map(|entry| Found { since: time, ctime, entry }) {
        Some(new) if old.is_none() => ENTRIES.insert(state, &key, &new),
        Some(new) => ENTRIES.put(state, &key, &new),
        None => ENTRIES.delete(state, &key),
    }
    let Some(old) = old else { return usage::count(state, dir, &[listed]).map(|()| None) };
    let past = Past {
        found: old,
        ending,
        replaced_by,
        bulk: None,
        shared_bytes,
        successors: None,
        kept: None,
        replacement_regions,
        handed_on: None,
    };
    let ended = history::add_entry(state, dir, time, key.1, &past)?;
    usage::count(state, dir, &[listed, ended])?;
    Ok(Some(past.found.entry))
}

/// Makes an empty directory. The coordinator has seen to it that no directory has ever had that id.
///
/// Checking that again would cost a search of the disk, so only debug builds do. They use a scan,
/// which leaves the cache alone, so that a seed of the simulator runs alike in every build.
pub fn make(
    state: &mut dyn State,
    time: Time,
    offset: DateOffset,
    dir: DirId,
    parent: DirId,
    access: Access,
) {
    debug_assert!(!DIRS.scan(state, &dir, &()).any(|row| row.is_ok()), "{dir} is made twice");
    // The first write to it would otherwise search the store for both.
    DIRS.note_absent(state, &dir);
    ENTRIES.note_absent(state, &dir);
    DIRS.insert(state, &dir, &empty(time, offset.date_of(time), parent, access));
}

/// Completes the first version of a directory that has just been made.
pub fn set_first_xattrs(state: &mut dyn State, dir: DirId, xattrs: Xattrs) -> Result<(), KvError> {
    let mut live = existing(state, dir)?;
    live.version.value.xattrs = xattrs;
    DIRS.put(state, &dir, &live);
    Ok(())
}

/// Notes that `dir` has been moved into `parent`. If this shard has lost it, only its name moves.
pub fn set_parent(
    state: &mut dyn State,
    time: Time,
    dir: DirId,
    parent: DirId,
) -> Result<(), KvError> {
    let Some(old) = get(state, dir)? else { return Ok(()) };
    assert!(old.parent.time < time, "the moves of one directory settle in order");
    history::add_parent(state, dir, time, &old.parent);
    DIRS.put(state, &dir, &Live { parent: Timed { time, value: parent }, ..old });
    Ok(())
}

pub fn change(
    state: &mut dyn State,
    time: Time,
    offset: DateOffset,
    dir: DirId,
    access: Access,
    change: &Change,
) -> Result<(), KvError> {
    next_version(state, time, offset, dir, |old| Directory {
        access,
        times: changed_times(old.times, change, offset.date_of(time)),
        ..old
    })
}

pub fn set_xattrs(
    state: &mut dyn State,
    time: Time,
    offset: DateOffset,
    dir: DirId,
    xattrs: Xattrs,
) -> Result<(), KvError> {
    next_version(state, time, offset, dir, |old| Directory { xattrs, ..old })
}

fn next_version(
    state: &mut dyn State,
    time: Time,
    offset: DateOffset,
    dir: DirId,
    change: impl FnOnce(Directory) -> Directory,
) -> Result<(), KvError> {
    let live = existing(state, dir)?;
    let Live { version: old, access_since, .. } = live;
    history::add_dir(state, dir, time, &old);
    let (changed, access) = (time.max(old.value.changed), old.value.access);
    let value = Directory { changed, ctime: offset.date_of(changed), ..change(old.value) };
    let access_since = if value.access == access { access_since } else { time };
    let version = Timed { time, value };
    DIRS.put(state, &dir, &Live { version, access_since, ..live });
    Ok(())
}

/// Removes an empty directory. If this shard has lost it, only its name is left to remove.
pub fn remove(state: &mut dyn State, time: Time, dir: DirId) -> Result<(), KvError> {
    let Some(old) = get(state, dir)? else { return Ok(()) };
    assert!(old.entries == 0, "an intent keeps a directory empty until it is removed");
    history::add_removed_dir(state, dir, time, old);
    DIRS.delete(state, &dir);
    Ok(())
}

fn existing(state: &dyn State, dir: DirId) -> Result<Live, KvError> {
    get(state, dir)?
        .ok_or_else(|| KvError(format!("directory {dir} is changed, but does not exist")))
}

fn empty(time: Time, ctime: Date, parent: DirId, access: Access) -> Live {
    let value = Directory {
        access,
        times: times_at(ctime),
        changed: time,
        ctime,
        subdirectories: Some(0),
        xattrs: Xattrs::default(),
    };
    Live {
        version: Timed { time, value },
        entries: 0,
        names_lost: 0,
        parent: Timed { time, value: parent },
        access_since: time,
        indexed_since: None,
    }
}

pub fn inspect(state: &dyn State, page: &mut Inspection) -> Result<(), KvError> {
    let until = Time::MAX;
    DIRS.inspect(state, page, |id, Live { version, .. }| {
        Ok(Some(Row::Dir { id, access: version.value.access, since: version.time, until }))
    })?;
    inspect_entries(state, page)
}

pub fn inspect_entries(state: &dyn State, page: &mut Inspection) -> Result<(), KvError> {
    let until = Time::MAX;
    ENTRIES.inspect(state, page, |(dir, name), found| {
        Ok(Some(Row::Entry { dir, name, found, until, replaced_by: None }))
    })
}

pin_tables!(DIRS, ENTRIES);
