//! The tree of directories, without their files, as of the coordinator's last decision.

use serde::{Deserialize, Serialize};
use tidewater_protocol::by_path::{Link, follow};
use tidewater_protocol::inspect::Row;
use tidewater_protocol::txn::Effect;
use tidewater_protocol::{Access, DirId, Entry, MAX_DEPTH, Name, No, Resolved, Time, Timed, User};
use tidewater_store::{Fault, State};

use crate::Inspection;
use crate::rules::ROOT_ACCESS;
use crate::table::{Cell, Table};

/// A removed directory leaves `None`, so that its id is not used again.
const DIRS: Table<DirId, Option<Dir>> = Table::new(b'd');

/// The directory under each name, with the time at which it got there. Having that time here saves
/// [`trace`] a read of the last directory's row in [`DIRS`].
const CHILDREN: Table<(DirId, Name), Timed<DirId>> = Table::in_runs(b'e');

/// Set for good once a shard has known better than this tree, which may then lack more.
const INCOMPLETE: Cell<bool> = Table::new(b'i');

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Dir {
    /// The root is its own.
    parent: DirId,
    access: Access,
    /// When paths through it last broke.
    broke: Time,
    /// When it was made, or its place or permissions last changed.
    changed: Time,
}

fn get(state: &dyn State, id: DirId) -> Result<Option<Dir>, Fault> {
    let root = Dir { parent: id, access: ROOT_ACCESS, broke: Time::ZERO, changed: Time::ZERO };
    Ok(DIRS.get(state, &id)?.flatten().or((id == DirId::ROOT).then_some(root)))
}

fn existing(state: &dyn State, id: DirId) -> Result<Dir, Fault> {
    get(state, id)?.ok_or_else(|| Fault(format!("directory {id} is in use, but does not exist")))
}

pub fn access(state: &dyn State, id: DirId) -> Result<Option<Access>, Fault> {
    Ok(get(state, id)?.map(|dir| dir.access))
}

pub fn parent(state: &dyn State, id: DirId) -> Result<DirId, Fault> {
    Ok(existing(state, id)?.parent)
}

pub fn child(state: &dyn State, parent: DirId, name: &Name) -> Result<Option<DirId>, Fault> {
    Ok(CHILDREN.get(state, &(parent, name.clone()))?.map(|child| child.value))
}

/// Whether no directory has ever had this id, as far as this tree knows.
pub fn is_unused(state: &dyn State, id: DirId) -> Result<bool, Fault> {
    Ok(id != DirId::ROOT && DIRS.get(state, &id)?.is_none())
}

/// The first such id from `id` on.
pub fn unused_id(state: &dyn State, mut id: DirId) -> Result<DirId, Fault> {
    while !is_unused(state, id)? {
        id = DirId(id.0.wrapping_add(1));
    }
    Ok(id)
}

/// Whether the shards are known to have had directories that this tree lacked.
pub fn may_be_incomplete(state: &dyn State) -> Result<bool, Fault> {
    Ok(INCOMPLETE.get(state, &())?.is_some())
}

/// Takes in a directory that only its shard knows, without a name. Says whether it did, which takes a
/// known parent.
pub fn adopt(
    state: &mut dyn State,
    time: Time,
    (id, parent, access): (DirId, DirId, Access),
) -> Result<bool, Fault> {
    let fits = is_unused(state, id)? && get(state, parent)?.is_some();
    if fits {
        DIRS.put(state, &id, &Some(Dir { parent, access, broke: Time::ZERO, changed: time }));
        INCOMPLETE.put(state, &(), &true);
    }
    Ok(fits)
}

/// Gives a directory the name that the shards have for it, in place of any other. Says whether it did,
/// which it does not if that would make a cycle.
pub fn relink(
    state: &mut dyn State,
    time: Time,
    (parent, name): (DirId, &Name),
    id: DirId,
) -> Result<bool, Fault> {
    let Some(dir) = get(state, id)? else { return Ok(false) };
    if may_move_into(state, id, parent)?.is_err() {
        return Ok(false);
    }
    let is_other =
        |row: &Result<(_, Timed<DirId>), _>| matches!(row, Ok((_, it)) if it.value != id);
    let old = CHILDREN.scan(state, &dir.parent, &()).find(|row| !is_other(row)).transpose()?;
    if let Some((old, _)) = old {
        CHILDREN.delete(state, &old);
    }
    CHILDREN.put(state, &(parent, name.clone()), &Timed { time, value: id });
    DIRS.put(state, &id, &Some(Dir { parent, changed: time, ..dir }));
    INCOMPLETE.put(state, &(), &true);
    Ok(true)
}

/// Whether the path to `dir` still leads there.
pub fn path_holds(state: &dyn State, dir: &Resolved) -> Result<bool, Fault> {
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
) -> Result<Result<(), No>, Fault> {
    for _ in 0..=MAX_DEPTH {
        match target {
            _ if target == dir => return Ok(Err(No::IntoItself)),
            DirId::ROOT => return Ok(Ok(())),
            _ => match get(state, target)? {
                Some(found) => target = found.parent,
                // It was removed as empty, by the word of a shard that had lost what was in it.
                None => return Ok(Err(No::NotFound)),
            },
        }
    }
    Ok(Err(No::NameTooLong))
}

/// `top` and all the directories below it, unless they are more than `limit`.
pub fn subtree(state: &dyn State, top: DirId, limit: usize) -> Result<Option<Vec<DirId>>, Fault> {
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
) -> Result<Timed<Vec<DirId>>, Fault> {
    Ok(follow(&trace(state, names)?, user, time))
}

/// The links along `names` from the root, as far as they are directories.
pub fn trace(state: &dyn State, names: &[Name]) -> Result<Vec<Link>, Fault> {
    let mut links = Vec::new();
    let mut id = DirId::ROOT;
    for name in names.iter().take(MAX_DEPTH) {
        let Some(child) = CHILDREN.get(state, &(id, name.clone()))? else { break };
        let Dir { access: gate, changed, .. } = existing(state, id)?;
        id = child.value;
        links.push(Link { id, gate, since: changed.max(child.time) });
    }
    Ok(links)
}

/// The directories in `parent`, or as many as are cheap to read on the off chance.
pub fn first_children(state: &dyn State, parent: DirId) -> Result<Vec<(Name, DirId)>, Fault> {
    const MAX_CHILDREN: usize = 128;
    let rows = CHILDREN.scan(state, &parent, &()).take(MAX_CHILDREN);
    rows.map(|row| row.map(|((_, name), child)| (name, child.value))).collect()
}

/// Applies what a decision at `time` does to directories.
pub fn carry_out(state: &mut dyn State, time: Time, effects: &[Effect]) -> Result<(), Fault> {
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
                let dir = Dir { parent: DirId::ROOT, access: *access, broke: time, changed: time };
                DIRS.put(state, id, &Some(dir));
            }
            Effect::Put(parent, name, Entry::Directory(id)) => {
                CHILDREN.put(state, &(*parent, name.clone()), &Timed { time, value: *id });
                update(state, id, &|dir| Dir { parent: *parent, ..dir })?;
            }
            Effect::Remove(parent, name, _) | Effect::MoveOut(parent, name) if ends_a_link => {
                CHILDREN.delete(state, &(*parent, name.clone()));
            }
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
            | Effect::Rewrite(..)
            | Effect::BeginTail(..)
            | Effect::Extend(..)
            | Effect::Lease(..)
            | Effect::DirXattrs(..)
            | Effect::Reclaim(_)
            | Effect::Record(..) => {}
        }
    }
    Ok(())
}

/// Fills `page` with the directories. One whose two rows disagree is left out, so a check reports
/// it as missing.
pub fn inspect(state: &dyn State, page: &mut Inspection) -> Result<(), Fault> {
    CHILDREN.inspect(state, page, |(parent, name), Timed { value: id, .. }| {
        let dir = get(state, id)?.filter(|dir| dir.parent == parent);
        Ok(dir.map(|dir| Row::Link { id, parent, name, access: dir.access, since: dir.changed }))
    })
}

pin_tables!(DIRS, CHILDREN, INCOMPLETE);
