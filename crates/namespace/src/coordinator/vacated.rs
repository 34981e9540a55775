//! Keeping directories that are made under one name, and then renamed, off each other's shard.
//!
//! A directory's shard follows from where it was made, so that a client can tell it from a path. But
//! `mkdir staging; fill; rename` would then put all that was ever published on one shard. So a name
//! is *vacated* when a directory moves away from it, and until that directory is removed, those that
//! are made there get a random shard. Their paths will not give the shard anyway, once they move too.
//!
//! A directory vacates only the first name that it can, so there are no more rows than directories.
//! A name goes by its parent's lineage and not its id, as the shard does. The rows are only hints,
//! so a restore cannot hurt them.

use tidewater_kv::{KvError, State};
use tidewater_protocol::txn::Effect;
use tidewater_protocol::{DirId, Entry, Name};

use crate::table::Table;

const VACATED: Table<Key, ()> = Table::new(b'v');
const VACATED_BY: Table<DirId, Key> = Table::new(b'V');

type Key = (u64, Name);

fn key(parent: DirId, name: &Name) -> Key {
    (parent.lineage().into(), name.clone())
}

pub fn contains(state: &dyn State, parent: DirId, name: &Name) -> Result<bool, KvError> {
    Ok(VACATED.get(state, &key(parent, name))?.is_some())
}

pub fn rehearse(state: &dyn State, dir: DirId) -> Result<(), KvError> {
    VACATED_BY.rehearse(state, &dir)
}

/// Notes the name that a directory leaves, if `effects` move one.
pub fn note_move(state: &mut dyn State, effects: &[Effect]) -> Result<(), KvError> {
    for pair in effects.windows(2) {
        if let [Effect::MoveOut(parent, name), Effect::Put(.., Entry::Directory(dir))] = pair
            && VACATED_BY.get(state, dir)?.is_none()
            && !contains(state, *parent, name)?
        {
            VACATED.insert(state, &key(*parent, name), &());
            VACATED_BY.insert(state, dir, &key(*parent, name));
        }
    }
    Ok(())
}

/// Frees the name that a directory has vacated, if `effects` remove one.
pub fn note_removal(state: &mut dyn State, effects: &[Effect]) -> Result<(), KvError> {
    for effect in effects {
        if let Effect::RemoveDir(dir, _) = effect
            && let Some(key) = VACATED_BY.get(state, dir)?
        {
            VACATED.delete(state, &key);
            VACATED_BY.delete(state, dir);
        }
    }
    Ok(())
}

pin_tables!(VACATED, VACATED_BY);
