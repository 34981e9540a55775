//! Mending the coordinator's tree of directories on the shards' word.
//!
//! The two differ only after a replica set has given up writes, as when it is restored from a backup.
//! A transaction that meets a difference is not decided. It gives up its intents, and queues again with
//! questions for the shards. Their answers mend the tree, and it queues once more, since its locks were
//! chosen by the tree as it was.
//!
//! A question holds no lock, so its answer may be from before a settle that is on its way. That does no
//! harm. No decision has touched a directory that the tree has never had. And a name is taken from the
//! shard that has it under this transaction's lock.

use std::collections::BTreeSet;

use tidewater_protocol::txn::Fact;
use tidewater_protocol::write::{Mutate, Op};
use tidewater_protocol::{DirId, Entry, Name, Time};
use tidewater_store::{Fault, State};

use super::dirs;

/// Mends what `facts` allow. If `request` must then be prepared again, returns the directories to ask about.
pub fn mend(
    state: &mut dyn State,
    time: Time,
    request: &Mutate,
    facts: &[Fact],
) -> Result<Option<BTreeSet<DirId>>, Fault> {
    let (mut found, mut answered) = (Vec::new(), BTreeSet::new());
    for fact in facts {
        if let Fact::Directory(id, parent, access) = *fact {
            found.push((id, parent, access));
        }
        if let Fact::Directory(id, ..) | Fact::NoDirectory(id) = *fact {
            answered.insert(id);
        }
    }
    let mut has_changed = false;
    // Parents come first, so the tree stays one tree.
    while found.iter().try_fold(false, |any, &it| Ok(any | dirs::adopt(state, time, it)?))? {
        has_changed = true;
    }
    let mut doubted = BTreeSet::new();
    for (parent, name, id) in named_dirs(request, facts) {
        if dirs::child(state, parent, name)? != Some(id) {
            let mut is_there = found.iter().any(|it| (it.0, it.1) == (id, parent));
            // Its own shard has lost it too, so only the name is left, for the parent's owner to remove.
            if facts.contains(&Fact::NoDirectory(id))
                && let Some(access) = dirs::access(state, parent)?
            {
                is_there = dirs::adopt(state, time, (id, parent, access))?;
            }
            has_changed |= is_there && dirs::relink(state, time, (parent, name), id)?;
            doubted.insert(id);
        }
    }
    let on_paths = request.dirs().flat_map(|dir| dir.relied_on().chain([dir.id]));
    for id in on_paths.chain(found.iter().map(|&(_, parent, _)| parent)) {
        if dirs::is_unused(state, id)? {
            doubted.insert(id);
        }
    }
    // Its locks were chosen without the directory's permissions, which another may have adopted since.
    if let Op::ChangeDir { dir, .. } = &request.op
        && found.iter().any(|it| it.0 == dir.id)
    {
        has_changed |= dirs::access(state, dir.id)?.is_some();
    }
    Ok((has_changed || !doubted.is_subset(&answered)).then_some(doubted))
}

/// The directories that the shards have under the names that `request` would take away or replace.
fn named_dirs<'a>(
    request: &Mutate,
    facts: &'a [Fact],
) -> impl Iterator<Item = (DirId, &'a Name, DirId)> {
    let ends_names = matches!(request.op, Op::Move { .. } | Op::RemoveDir { .. });
    facts.iter().filter_map(move |fact| match fact {
        Fact::Entry(parent, name, Entry::Directory(id)) if ends_names => Some((*parent, name, *id)),
        _ => None,
    })
}
