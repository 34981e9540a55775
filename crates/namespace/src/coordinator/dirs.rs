//! The tree of directories, without their files, as of the coordinator's last decision.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use tidewater_kv::{KvError, State};
use tidewater_protocol::by_path::{Link, follow};
use tidewater_protocol::inspect::Row;
use tidewater_protocol::txn::Effect;
use tidewater_protocol::{
    Access, DirId, Entry, FsError, MAX_DEPTH, Name, Resolved, Time, Timed, User,
};

use super::ids;
use crate::Inspection;
use crate::rules::ROOT_ACCESS;
use crate::table::Table;

/// A removed directory leaves `None`, so that its id is not used again, until the [floor](ids) sees to that.
const DIRS: Table<DirId, Option<Dir>> = Table::new(b'd');

/// The directory under each name, with the time at which it got there. Having that time here saves
/// [`trace`] a read of the last directory's row in [`DIRS`].
const CHILDREN: Table<(DirId, Name), Timed<DirId>> = Table::in_runs(b'e');

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Dir {
    /// The root is its own.
    parent: DirId,
    access: Access,
    /// When paths through it last broke.
    broke: Time,
    /// When it was made, or its place or permissions last changed.
    changed: Time,
    /// When it got its place, or that was last [confirmed](super::adoption). The root has the time at which the tree
    /// was last doubted, or zero, and only a place that is at least as new counts.
    placed: Time,
}

fn get(state: &dyn State, id: DirId) -> Result<Option<Dir>, KvError> {
    let (broke, changed, placed) = Default::default();
    let root = Dir { parent: id, access: ROOT_ACCESS, broke, changed, placed };
    Ok(DIRS.get(state, &id)?.flatten().or((id == DirId::ROOT).then_some(root)))
}

fn existing(state: &dyn State, id: DirId) -> Result<Dir, KvError> {
    get(state, id)?.ok_or_else(|| KvError(format!("directory {id} is in use, but does not exist")))
}

pub fn rehearse(state: &dyn State, id: DirId) -> Result<(), KvError> {
    DIRS.rehearse(state, &id)
}

pub fn access(state: &dyn State, id: DirId) -> Result<Option<Access>, KvError> {
    Ok(get(state, id)?.map(|dir| dir.access))
}

pub fn parent(state: &dyn State, id: DirId) -> Result<Option<DirId>, KvError> {
    Ok(get(state, id)?.map(|dir| dir.parent))
}

/// A directory's parent, and its own permissions.
pub fn place(state: &dyn State, id: DirId) -> Result<Option<(DirId, Access)>, KvError> {
    Ok(get(state, id)?.map(|dir| (dir.parent, dir.access)))
}

/// The parent, unless the tree has been doubted since the directory was put there.
pub fn confirmed_parent(state: &dyn State, id: DirId) -> Result<Option<DirId>, KvError> {
    let doubted = existing(state, DirId::ROOT)?.placed;
    Ok(get(state, id)?.filter(|dir| dir.placed >= doubted).map(|dir| dir.parent))
}

/// The directory of that name in `parent`.
pub fn child(state: &dyn State, parent: DirId, name: &Name) -> Result<Option<DirId>, KvError> {
    Ok(CHILDREN.get(state, &(parent, name.clone()))?.map(|child| child.value))
}

/// Whether no directory has ever had this id, as far as this tree knows.
fn is_unused(state: &dyn State, id: DirId) -> Result<bool, KvError> {
    Ok(id != DirId::ROOT && DIRS.get(state, &id)?.is_none() && id >= ids::floor(state)?)
}

/// The first such id from `id` on, which must not be below the floor.
pub fn unused_id(state: &dyn State, mut id: DirId) -> Result<DirId, KvError> {
    while !is_unused(state, id)? {
        id = DirId(id.0.wrapping_add(1));
    }
    Ok(id)
}

/// Whether no directory has ever had any of these ids, as far as this tree knows.
pub fn are_unused(state: &dyn State, ids: Range<DirId>) -> Result<bool, KvError> {
    let next = DIRS.scan(state, &(), &ids.start).next().transpose()?;
    Ok(next.is_none_or(|(id, _)| id >= ids.end))
}

/// The ids that have rows, from `id` on, each with whether its directory has been removed.
pub fn rows_from(
    state: &dyn State,
    id: DirId,
) -> impl Iterator<Item = Result<(DirId, bool), KvError>> {
    DIRS.scan(state, &(), &id).map(|row| row.map(|(id, dir)| (id, dir.is_none())))
}

/// Drops the row of a removed directory whose id is below the floor.
pub fn forget(state: &mut dyn State, id: DirId) {
    DIRS.delete(state, &id);
}

/// Whether this tree and the shards have ever been found to differ.
pub fn is_doubted(state: &dyn State) -> Result<bool, KvError> {
    Ok(existing(state, DirId::ROOT)?.placed > Time::ZERO)
}

/// Has no place count until it is confirmed, and no path that was resolved before.
pub fn doubt(state: &mut dyn State, time: Time) -> Result<(), KvError> {
    let root = existing(state, DirId::ROOT)?;
    DIRS.put(state, &DirId::ROOT, &Some(Dir { placed: time, broke: time, ..root }));
    Ok(())
}

pub fn doubt_unless_doubted(state: &mut dyn State, time: Time) -> Result<(), KvError> {
    if is_doubted(state)? { Ok(()) } else { doubt(state, time) }
}

pub fn break_all_paths(state: &mut dyn State, time: Time) -> Result<(), KvError> {
    let root = existing(state, DirId::ROOT)?;
    DIRS.put(state, &DirId::ROOT, &Some(Dir { broke: time, ..root }));
    Ok(())
}

/// When the paths through the root last broke, which are all paths.
pub fn all_paths_broke(state: &dyn State) -> Result<Time, KvError> {
    Ok(existing(state, DirId::ROOT)?.broke)
}

/// Whether this tree has no such directory, and only its shard can say that there is none.
pub fn may_be_lost(state: &dyn State, id: DirId) -> Result<bool, KvError> {
    Ok(get(state, id)?.is_none() && (is_unused(state, id)? || is_doubted(state)?))
}

/// Takes in a directory that only the shards know, without a name.
pub fn adopt(
    state: &mut dyn State,
    time: Time,
    id: DirId,
    parent: DirId,
    access: Access,
) -> Result<(), KvError> {
    let (broke, placed) = (Time::ZERO, Time::ZERO);
    DIRS.put(state, &id, &Some(Dir { parent, access, broke, changed: time, placed }));
    doubt_unless_doubted(state, time)
}

/// Gives a directory the permissions that its shard has for it. Says whether those were others.
pub fn correct_access(
    state: &mut dyn State,
    time: Time,
    id: DirId,
    access: Access,
) -> Result<bool, KvError> {
    let Some(dir) = get(state, id)?.filter(|dir| dir.access != access) else { return Ok(false) };
    DIRS.put(state, &id, &Some(Dir { access, changed: time, ..dir }));
    Ok(true)
}

/// Whether a confirmed way leads from the root to `id` that does not end in this name.
pub fn has_other_name(
    state: &dyn State,
    (parent, name): (DirId, &Name),
    id: DirId,
) -> Result<bool, KvError> {
    if child(state, parent, name)? == Some(id) {
        return Ok(false);
    }
    let Some(other) = confirmed_parent(state, id)? else { return Ok(false) };
    Ok(may_move_into(state, id, other)?.is_ok())
}

/// Confirms the name that a shard has for a directory, in place of any other. Says whether it did, which it
/// does not if confirmed places would then make a cycle.
pub fn relink(
    state: &mut dyn State,
    time: Time,
    (parent, name): (DirId, &Name),
    id: DirId,
) -> Result<bool, KvError> {
    let Some(dir) = get(state, id)? else { return Ok(false) };
    if may_move_into(state, id, parent)? == Err(FsError::IntoItself) {
        return Ok(false);
    }
    let displaced = child(state, parent, name)?;
    if displaced != Some(id) {
        let is_other =
            |row: &Result<(_, Timed<DirId>), _>| matches!(row, Ok((_, it)) if it.value != id);
        let old = CHILDREN.scan(state, &dir.parent, &()).find(|row| !is_other(row)).transpose()?;
        if let Some((old, _)) = old {
            CHILDREN.delete(state, &old);
        }
        CHILDREN.put(state, &(parent, name.clone()), &Timed { time, value: id });
        if let Some(other) = displaced {
            let unplaced = Dir { placed: Time::ZERO, ..existing(state, other)? };
            DIRS.put(state, &other, &Some(unplaced));
        }
    }
    DIRS.put(state, &id, &Some(Dir { parent, changed: time, placed: time, ..dir }));
    Ok(true)
}

/// Whether the path to `dir` still leads there.
pub fn path_holds(state: &dyn State, dir: &Resolved) -> Result<bool, KvError> {
    for step in dir.relied_on() {
        if get(state, step)?.is_none_or(|step| step.broke > dir.at) {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Checks that `dir` is not `target` or above it. A tree can be made any number of levels deep, so a
/// target is refused if that takes more than [`MAX_DEPTH`] steps to tell.
pub fn may_move_into(
    state: &dyn State,
    dir: DirId,
    mut target: DirId,
) -> Result<Result<(), FsError>, KvError> {
    let doubted = existing(state, DirId::ROOT)?.placed;
    for _ in 0..=MAX_DEPTH {
        match target {
            _ if target == dir => return Ok(Err(FsError::IntoItself)),
            DirId::ROOT => return Ok(Ok(())),
            _ => match get(state, target)? {
                Some(found) if found.placed >= doubted => target = found.parent,
                // Writes have been lost, and no way to it is confirmed.
                _ => return Ok(Err(FsError::NotFound)),
            },
        }
    }
    Ok(Err(FsError::NameTooLong))
}

/// `top` and all the directories below it, unless they are more than `limit`.
pub fn subtree(state: &dyn State, top: DirId, limit: usize) -> Result<Option<Vec<DirId>>, KvError> {
    let (mut found, mut walked) = (vec![top], 0);
    while let Some(&dir) = found.get(walked) {
        for row in CHILDREN.scan(state, &dir, &()) {
            if found.len() >= limit {
                return Ok(None);
            }
            found.push(row?.1.value);
        }
        walked += 1;
    }
    Ok(Some(found))
}

/// Follows `names` from the root as `user`, as far as the tree has been unchanged since `time`,
/// which must not be later than the coordinator's log time. What it returns was therefore true at
/// `time`.
pub fn resolve(
    state: &dyn State,
    user: &User,
    names: &[Name],
    time: Time,
) -> Result<Timed<Vec<DirId>>, KvError> {
    Ok(follow(&trace(state, names)?, user, time))
}

/// The links along `names` from the root, as far as they are directories. A tree that has been doubted gives none.
pub fn trace(state: &dyn State, names: &[Name]) -> Result<Vec<Link>, KvError> {
    let mut links = Vec::new();
    let mut id = DirId::ROOT;
    for name in names.iter().take(MAX_DEPTH) {
        let Some(child) = CHILDREN.get(state, &(id, name.clone()))? else { break };
        let Dir { access: gate, changed, placed, .. } = existing(state, id)?;
        if id == DirId::ROOT && placed > Time::ZERO {
            break;
        }
        id = child.value;
        links.push(Link { id, gate, since: changed.max(child.time) });
    }
    Ok(links)
}

/// The directories that were in `parent` at `time`, under its present permissions, or as many as are cheap to read on the off
/// chance. A learner's `state` can be later than the time that it shows, so one that has moved here since is left out.
pub fn first_children(
    state: &dyn State,
    parent: DirId,
    time: Time,
) -> Result<Vec<(Name, DirId)>, KvError> {
    const MAX_CHILDREN: usize = 128;
    if existing(state, parent)?.changed > time {
        return Ok(Vec::new());
    }
    let rows = CHILDREN.scan(state, &parent, &None::<Name>).take(MAX_CHILDREN);
    rows.filter(|row| !row.as_ref().is_ok_and(|(_, child)| child.time > time))
        .map(|row| row.map(|((_, name), child)| (name, child.value)))
        .collect()
}

/// The first `limit` directories in `parent` whose names come after `after`.
pub fn children(
    state: &dyn State,
    parent: DirId,
    after: &Option<Name>,
    limit: usize,
) -> Result<Vec<(Name, DirId)>, KvError> {
    let rows = CHILDREN.scan(state, &parent, after);
    let rows = rows.map(|row| row.map(|((_, name), child)| (name, child.value)));
    rows.filter(|row| !row.as_ref().is_ok_and(|it| Some(&it.0) == after.as_ref()))
        .take(limit)
        .collect()
}

/// Applies what a decision at `time` does to directories.
pub fn carry_out(state: &mut dyn State, time: Time, effects: &[Effect]) -> Result<(), KvError> {
    let update = |state: &mut dyn State, id: &DirId, change: &dyn Fn(Dir) -> Dir| {
        let dir = change(Dir { changed: time, ..existing(state, *id)? });
        DIRS.put(state, id, &Some(dir));
        Ok(())
    };
    // Most names that end are those of files, which have no row here. Looking for one would miss
    // every cache. A directory's name ends only along with one of these two effects.
    let ends_a_link = effects
        .iter()
        .any(|effect| matches!(effect, Effect::RemoveDir(..) | Effect::BreakPaths(_)));
    for effect in effects {
        match effect {
            Effect::MakeDir(id, _, access) => {
                let (parent, access) = (DirId::ROOT, *access);
                let dir = Dir { parent, access, broke: time, changed: time, placed: time };
                DIRS.put(state, id, &Some(dir));
                CHILDREN.note_absent(state, id);
            }
            Effect::Put(parent, name, Entry::Directory(id)) => {
                CHILDREN.put(state, &(*parent, name.clone()), &Timed { time, value: *id });
                update(state, id, &|dir| Dir { parent: *parent, placed: time, ..dir })?;
            }
            Effect::Remove(parent, name, _) | Effect::MoveOut(parent, name) if ends_a_link => {
                CHILDREN.delete(state, &(*parent, name.clone()));
            }
            Effect::RemoveDir(id, _) if *id < ids::floor(state)? => forget(state, *id),
            Effect::RemoveDir(id, _) => DIRS.put(state, id, &None),
            Effect::ChangeDir(id, access, _) => {
                update(state, id, &|dir| Dir { access: *access, ..dir })?
            }
            Effect::BreakPaths(id) => update(state, id, &|dir| Dir { broke: time, ..dir })?,
            Effect::Put(..)
            | Effect::Remove(..)
            | Effect::MoveOut(..)
            | Effect::MoveFile(..)
            | Effect::Amend(..)
            | Effect::SetParent(..)
            | Effect::Label(..)
            | Effect::SetQuota(..)
            | Effect::Rewrite(..)
            | Effect::KeepUnfinished(..)
            | Effect::BeginTail(..)
            | Effect::Extend(..)
            | Effect::Join(..)
            | Effect::KeepLongJoin(..)
            | Effect::Links(..)
            | Effect::Lease(..)
            | Effect::DirXattrs(..)
            | Effect::FirstXattrs(..)
            | Effect::Reclaim(_)
            | Effect::Interrupt(..)
            | Effect::KeepReceipt(..)
            | Effect::PassDiscount(..)
            | Effect::CountAsKept(..)
            | Effect::HandOn(..)
            | Effect::HandOnDir(..)
            | Effect::EraseAbandoned(..)
            | Effect::Policy(..)
            | Effect::PlacedRecord(..)
            | Effect::Record(..) => {}
        }
    }
    Ok(())
}

/// Fills `page` with the directories. One whose two rows disagree is left out, so a check reports
/// it as missing.
pub fn inspect(state: &dyn State, page: &mut Inspection) -> Result<(), KvError> {
    CHILDREN.inspect(state, page, |(parent, name), Timed { value: id, .. }| {
        let dir = get(state, id)?.filter(|dir| dir.parent == parent);
        Ok(dir.map(|dir| Row::Link { id, parent, name, access: dir.access, since: dir.changed }))
    })
}

pin_tables!(DIRS, CHILDREN);
