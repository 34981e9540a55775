//! Which versions are not counted in full after a restore.
//!
//! The version before an update in place has a *discount* for the bytes that it shares with the next. When it is restored
//! it counts in full, and later versions get that discount, so the restore needs no room. What each really shares is not
//! known here. But history goes oldest first, so if the oldest have the discount, whatever is left is never undercounted.

use std::collections::BTreeSet;

use tidewater_kv::{KvError, State};
use tidewater_protocol::write::Removed;
use tidewater_protocol::{Entry, Name, Time};

use super::Item;
use crate::shard::history::{self, Past};

/// The most rows of one name that are read. A shard does nothing else meanwhile.
const MAX_ROWS: usize = 4096;

/// Moves the discount of the version of `name` that has ended at `time` to those that came after the `restored` one.
pub(in crate::shard) fn pass_discount(
    state: &mut dyn State,
    time: Time,
    restored: Removed,
    name: Name,
) -> Result<(), KvError> {
    let (dir, replaced) = (restored.dir, Removed { dir: restored.dir, name, until: time });
    let Some(last) = history::get(state, &replaced)? else { return Ok(()) };
    let inode = |past: &Past| match &past.found.entry {
        Entry::File(file) => Some(file.inode()),
        Entry::Directory(_) => None,
    };
    let mut between = Vec::new();
    for name in BTreeSet::from([&restored.name, &replaced.name]) {
        let after = Some((name.clone(), restored.until));
        for row in history::versions(state, dir, Some(name), after).take(MAX_ROWS) {
            let (name, until, past) = row?;
            // A write purges no version that counts for nothing, so each keeps a byte.
            let spare = Item::of_past(&past).usage.history_bytes.saturating_sub(1);
            if until < time && spare > 0 && inode(&past) == inode(&last) {
                between.push((Removed { dir, name, until }, past, spare));
            }
        }
    }
    between.sort_by_key(|it| it.0.until);
    let mut left = last.shared_bytes;
    for (version, past, spare) in between {
        let taken = spare.min(left);
        if taken > 0 {
            left -= taken;
            history::set_shared(state, &version, past.shared_bytes + taken, past)?;
        }
    }
    history::set_shared(state, &replaced, left, last)
}
