//! The extents of the tails whose home this shard is: what has been appended to files.
//!
//! An extent never changes, and a tail only grows, until the file that owns it is purged. A tail can
//! have millions of extents, so purging it is a mark here, and pruning then drops them in batches.
//!
//! A tail is thus its own history. Every length that a file has had can be found by its time for as long
//! as the file is kept, so an append whose blocks are lost can be undone long after retention.

use serde::{Deserialize, Serialize};
use tidewater_protocol::inspect::Row;
use tidewater_protocol::{Extent, FileId, Tail, Time, codec};
use tidewater_store::{Fault, State};

use crate::Inspection;
use crate::table::{PRUNE_BATCH, Table};

/// Each is stored under the offset at which it ends, so a scan from any offset finds its extent first.
const EXTENTS: Table<(FileId, u64), Appended> = Table::new(b'a');

#[derive(Serialize, Deserialize)]
struct Appended {
    extent: Extent,
    /// The key of the version that ends with it.
    key: u64,
    time: Time,
}

/// The tail of each file that has one, and the reverse. A version that a file has replaced knows only
/// that file's id, and must find what has been appended since, wherever the file has been moved.
const TAIL_OF: Table<FileId, FileId> = Table::new(b't');
const FILE_OF: Table<FileId, FileId> = Table::new(b'T');

/// The tails that are being purged, each with the offset up to which it is gone. They are one run, so
/// that looking for them seldom goes to the store.
const PURGING: Table<(u64, FileId), u64> = Table::in_runs(b'p');
const ONE_RUN: u64 = 0;

/// A page of extents ends at either limit. They are those of a page of a listing, give or take.
const MAX_PAGE_EXTENTS: usize = 1024;
const MAX_PAGE_BYTES: usize = 256 << 10;

/// Begins the tail of `file`. Bytes that are `moved` here from its entry were in every version.
pub fn begin(
    state: &mut dyn State,
    file: FileId,
    tail: Tail,
    moved: Option<Extent>,
) -> Result<(), Fault> {
    assert_eq!(file.home(), tail.id.home(), "a tail is kept at its file's home");
    TAIL_OF.put(state, &file, &tail.id);
    FILE_OF.insert(state, &tail.id, &file);
    moved.map_or(Ok(()), |extent| extend(state, Time::ZERO, tail, extent))
}

/// Adds `extent`, with which `tail` ends.
///
/// Others are in its place only if the shard of the file's entry has lost their appends, as in a restore.
pub fn extend(state: &mut dyn State, time: Time, tail: Tail, extent: Extent) -> Result<(), Fault> {
    assert!((1..=tail.len).contains(&extent.size()), "an extent is a part of its tail");
    let mut lost = Vec::new();
    for row in after(state, tail.id, tail.len - extent.size()) {
        let (end, other) = row?;
        if end.saturating_sub(other.size()) >= tail.len {
            break;
        }
        lost.push(end);
    }
    lost.into_iter().for_each(|end| EXTENTS.delete(state, &(tail.id, end)));
    EXTENTS.insert(state, &(tail.id, tail.len), &Appended { extent, key: tail.key, time });
    Ok(())
}

/// The id of the tail of `file`, unless it has none or is purged.
pub fn of(state: &dyn State, file: FileId) -> Result<Option<FileId>, Fault> {
    TAIL_OF.get(state, &file)
}

/// The tail `id` as it was at `time`, unless it was empty. The shard's safe time must have passed
/// `time`. This is a binary search, so it seeks at most 64 times.
pub fn at(state: &dyn State, id: FileId, time: Time) -> Result<Option<Tail>, Fault> {
    let (mut found, mut lengths) = (None, 0..u64::MAX);
    while !lengths.is_empty() {
        let offset = lengths.start.midpoint(lengths.end);
        match EXTENTS.scan(state, &id, &(offset + 1)).next().transpose()? {
            Some(((_, len), row)) if row.time <= time => {
                (found, lengths.start) = (Some(Tail { id, len, key: row.key }), len);
            }
            _ => lengths.end = offset,
        }
    }
    Ok(found)
}

/// Whether `tail` has the right key for its length, as far as that version is here.
pub fn has_key(state: &dyn State, tail: Tail) -> Result<bool, Fault> {
    Ok(EXTENTS.get(state, &(tail.id, tail.len))?.is_some_and(|row| row.key == tail.key))
}

/// A page of the extents of `tail` from the one that holds `offset`, unless that is not here.
pub fn page(
    state: &dyn State,
    tail: Tail,
    offset: u64,
) -> Result<Option<Vec<(u64, Extent)>>, Fault> {
    let (mut page, mut bytes, mut reached) = (Vec::new(), 0, offset);
    for row in after(state, tail.id, offset).take(MAX_PAGE_EXTENTS) {
        let (end, extent) = row?;
        // Transactions can be resolved here out of order, which leaves a gap for a moment.
        if end.saturating_sub(extent.size()) > reached || end > tail.len || bytes >= MAX_PAGE_BYTES
        {
            break;
        }
        (bytes, reached) = (bytes + codec::size(&extent), end);
        page.push((end, extent));
    }
    Ok((!page.is_empty()).then_some(page))
}

fn after(
    state: &dyn State,
    tail: FileId,
    offset: u64,
) -> impl Iterator<Item = Result<(u64, Extent), Fault>> {
    let rows = EXTENTS.scan(state, &tail, &offset.saturating_add(1));
    rows.map(|row| row.map(|((_, end), row)| (end, row.extent)))
}

/// Begins to purge `tail`. A repeat is harmless, and so is an id that has no extents.
pub fn purge(state: &mut dyn State, tail: FileId) -> Result<(), Fault> {
    if let Some(file) = FILE_OF.get(state, &tail)? {
        FILE_OF.delete(state, &tail);
        // Nothing stops a writer from saving two inline files under one id.
        if of(state, file)? == Some(tail) {
            TAIL_OF.delete(state, &file);
        }
    }
    PURGING.put(state, &(ONE_RUN, tail), &0);
    Ok(())
}

pub fn any_purging(state: &dyn State) -> Result<bool, Fault> {
    Ok(PURGING.scan(state, &ONE_RUN, &()).next().transpose()?.is_some())
}

/// Drops a batch of the extents of purged tails, and returns the ids of those that have records.
pub fn prune(state: &mut dyn State) -> Result<Vec<FileId>, Fault> {
    let (mut stored, mut room) = (Vec::new(), PRUNE_BATCH);
    while room > 0 {
        let next = PURGING.scan(state, &ONE_RUN, &()).next().transpose()?;
        let Some((key @ (_, tail), gone)) = next else { break };
        let batch: Vec<_> = after(state, tail, gone).take(room).collect::<Result<_, _>>()?;
        match batch.last() {
            Some((end, _)) if batch.len() == room => PURGING.put(state, &key, end),
            _ => PURGING.delete(state, &key),
        }
        room -= batch.len().max(1);
        for (end, extent) in batch {
            EXTENTS.delete(state, &(tail, end));
            if let Extent::Stored(id, _) = extent {
                stored.push(id);
            }
        }
    }
    Ok(stored)
}

pub fn inspect(state: &dyn State, page: &mut Inspection) -> Result<(), Fault> {
    EXTENTS.inspect(state, page, |(tail, end), Appended { extent, .. }| {
        Ok(Some(Row::Extent { tail, end, extent }))
    })?;
    PURGING.inspect(state, page, |(_, tail), _| Ok(Some(Row::Unrelayed(tail))))
}

pin_tables!(EXTENTS, PURGING, TAIL_OF, FILE_OF);
