//! Counting the rows that a shard had before it kept sums.
//!
//! A logged cursor goes through the tables once. A change to a row behind the cursor changes the sums. A change to one
//! ahead of it does not, since that row is counted as it is when the cursor gets there.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewater_kv::{KvError, State};
use tidewater_protocol::DirId;
use tidewater_protocol::quota::Usage;

use super::{ACCOUNTS, Item, ItemChange, OWNERS, count, totals};
use crate::key::Key;
use crate::shard::files::holds;
use crate::shard::{dirs, history, unfinished};
use crate::table::{Cell, PRUNE_BATCH, Table, Value};

const CURSOR: Cell<Cursor> = Table::new(b'(');

/// The tables whose rows are counted, in that order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Counted {
    Entries,
    History,
    Unfinished,
}

#[derive(Serialize, Deserialize)]
enum Cursor {
    /// The first key that has not been counted.
    At(Counted, Bytes),
    AtEnd,
}

impl Default for Cursor {
    fn default() -> Cursor {
        Cursor::At(Counted::Entries, Bytes::new())
    }
}

/// Whether the sums are of all rows.
pub fn is_counted(state: &dyn State) -> Result<bool, KvError> {
    Ok(matches!(CURSOR.load(state)?, Cursor::AtEnd))
}

/// Takes note that the row of `dir` which has that key in that table goes from `old` to `new`.
pub(in crate::shard) fn note(
    state: &mut dyn State,
    dir: DirId,
    row: (Counted, &impl Key),
    old: Option<Item>,
    new: Option<Item>,
) -> Result<(), KvError> {
    let change = change(state, row, old, new)?;
    count(state, dir, &[change])
}

/// What must be [counted](count) when such a row goes from `old` to `new`, if anything.
pub(in crate::shard) fn change(
    state: &dyn State,
    (table, key): (Counted, &impl Key),
    old: Option<Item>,
    new: Option<Item>,
) -> Result<Option<ItemChange>, KvError> {
    let (old, new) = (old.unwrap_or_default(), new.unwrap_or_default());
    let counts = old != new
        && match CURSOR.load(state)? {
            Cursor::At(reached, next) => (table, &key.to_bytes()[..]) < (reached, &next[..]),
            Cursor::AtEnd => true,
        };
    Ok(counts.then_some(ItemChange { old, new }))
}

type CountedRow = Result<(Cursor, DirId, Item), KvError>;

fn rows<'a>(state: &'a dyn State, from: &Cursor) -> impl Iterator<Item = CountedRow> + use<'a> {
    fn of<'a, K: Key, V: Value>(
        state: &'a dyn State,
        from: &Cursor,
        (counted, table): (Counted, Table<K, V>),
        describe: fn(K, V) -> (DirId, Item),
    ) -> impl Iterator<Item = CountedRow> + use<'a, K, V> {
        let start = match from {
            Cursor::At(reached, key) if *reached == counted => Some(key.clone()),
            Cursor::At(reached, _) if *reached < counted => Some(Bytes::new()),
            _ => None,
        };
        start.into_iter().flat_map(move |start| table.scan(state, &(), &start)).map(move |row| {
            let (key, value) = row?;
            let cursor = Cursor::At(counted, key.to_bytes().to_vec().into());
            let (dir, item) = describe(key, value);
            Ok((cursor, dir, item))
        })
    }
    let entries = of(state, from, (Counted::Entries, dirs::ENTRIES), |key, found| {
        (key.0, Item::of_entry(&found.entry))
    });
    let past = of(state, from, (Counted::History, history::PAST_ENTRIES), |key, past| {
        (key.0, Item::of_past(&past))
    });
    let unfinished = of(state, from, (Counted::Unfinished, unfinished::VERSIONS), |key, row| {
        (key.0, Item::of_unfinished(&row.1))
    });
    entries.chain(past).chain(unfinished)
}

pub(super) fn count_batch(state: &mut dyn State) -> Result<(), KvError> {
    let batch = rows(state, &CURSOR.load(state)?).take(PRUNE_BATCH + 1);
    let mut batch = batch.collect::<Result<Vec<_>, _>>()?.into_iter();
    for (_, dir, item) in batch.by_ref().take(PRUNE_BATCH) {
        count(state, dir, &[Some(ItemChange { old: Item::default(), new: item })])?;
    }
    CURSOR.put(state, &(), &batch.next().map_or(Cursor::AtEnd, |row| row.0));
    Ok(())
}

/// Whether the sums by directory, by owner and by quota are those of the rows. It reads the whole shard.
pub fn recount(state: &dyn State) -> Result<bool, KvError> {
    let (mut by_dir, mut by_owner) = (BTreeMap::<_, Usage>::new(), BTreeMap::<_, Usage>::new());
    for row in rows(state, &Cursor::default()) {
        let (_, dir, item) = row?;
        *by_dir.entry(dir).or_default() += item.usage;
        item.owner.inspect(|&uid| *by_owner.entry(uid).or_default() += item.usage);
    }
    let mut by_quota = holds::charges(state)?;
    for row in ACCOUNTS.all(state) {
        let (dir, account) = row?;
        *by_dir.entry(dir).or_default() += -account.usage;
        account.quotas.iter().for_each(|&it| *by_quota.entry(it).or_default() += account.usage);
    }
    for (quota, total) in totals(state)? {
        *by_quota.entry(quota).or_default() += -total.usage;
    }
    for row in OWNERS.all(state) {
        row.map(|(uid, usage)| *by_owner.entry(uid).or_default() += -usage)?;
    }
    let mut left = by_dir.values().chain(by_owner.values()).chain(by_quota.values());
    Ok(left.all(|it| *it == Usage::default()))
}

pin_tables!(CURSOR);

#[test]
fn a_recount_finds_a_quota_whose_sum_is_not_that_of_its_directories() {
    let mut state = tidewater_kv::MemoryState::default();
    assert!(recount(&state).unwrap());
    super::add_to_quotas(&mut state, &[DirId::ROOT], Usage { bytes: 1, ..Usage::default() })
        .unwrap();
    assert!(!recount(&state).unwrap());
}
