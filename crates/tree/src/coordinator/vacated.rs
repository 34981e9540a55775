//! Keeping directories that are made under one name, and then renamed, off each other's shard.
//!
//! A directory's shard follows from where it was made, so that a client can tell it from a path. But
//! `mkdir staging; fill; rename` would then put all that was ever published on one shard. So a name
//! is *vacated* when a directory moves away from it, and until that directory is removed, those that
//! are made there get a random shard. Their paths will not give the shard anyway, once they move too.
//!
//! A directory vacates only the first name that it can, so there are no more rows than directories.
//! A name goes by its parent's lineage and not its id, as the shard does.

use tidewater_protocol::{DirId, Name};
use tidewater_store::{Fault, State};

use crate::table::Table;

const VACATED: Table<Key, ()> = Table::new(b'v');
const VACATED_BY: Table<DirId, Key> = Table::new(b'V');

type Key = (u64, Name);

fn key(parent: DirId, name: &Name) -> Key {
    (parent.lineage().into(), name.clone())
}

pub fn contains(state: &dyn State, parent: DirId, name: &Name) -> Result<bool, Fault> {
    Ok(VACATED.get(state, &key(parent, name))?.is_some())
}

/// Notes that `dir` moves away from `name` in `parent`.
pub fn note_move(
    state: &mut dyn State,
    dir: DirId,
    parent: DirId,
    name: &Name,
) -> Result<(), Fault> {
    if VACATED_BY.get(state, &dir)?.is_none() && !contains(state, parent, name)? {
        VACATED.insert(state, &key(parent, name), &());
        VACATED_BY.insert(state, &dir, &key(parent, name));
    }
    Ok(())
}

pub fn note_removal(state: &mut dyn State, dir: DirId) -> Result<(), Fault> {
    if let Some(key) = VACATED_BY.get(state, &dir)? {
        VACATED.delete(state, &key);
        VACATED_BY.delete(state, &dir);
    }
    Ok(())
}

pin_tables!(VACATED, VACATED_BY);
