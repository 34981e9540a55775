//! The extents of the tails whose home this shard is: what has been appended to files.
//!
//! An extent never changes, and a tail only grows, until the file that owns it is purged. A tail can
//! have millions of extents, so purging it is a mark here, and pruning then drops them in batches.
//!
//! A tail is thus its own history. Every length that a file has had can be found by its time for as long
//! as the file is kept, so an append whose blocks are lost can be undone long after retention.
//!
//! Lost writes can leave two entries with one tail, or an entry with less of it than is here. So a tail
//! is a tree of [`Branch`]es, of which each has one writer: `sharing` says when one begins. A version
//! is the path from the trunk to its last extent. The branches are purged together.
//!
//! The append that begins a branch also puts an empty extent at the start of its parent. That keeps the
//! path whole if this shard has lost all other extents of the parent. After a loss, the pass of `reconcile` does
//! the same for all branches that an entry remembers, and for its key.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewater_kv::{KvError, State};
use tidewater_protocol::codec::Added;
use tidewater_protocol::inspect::Row;
use tidewater_protocol::write::NewContents;
use tidewater_protocol::{Branch, Extent, FileId, FsError, Tail, Time, Timed, codec};

use super::TailCursor;
use crate::Inspection;
use crate::table::{PRUNE_BATCH, Table};

/// Each is stored under its tail, the id of its branch and the offset at which it ends. So a scan from
/// any offset finds its extent first.
const EXTENTS: Table<(FileId, u64, u64), Appended> = Table::new(b'a');

#[derive(Serialize, Deserialize)]
struct Appended {
    extent: Extent,
    /// The key of the version that ends with it.
    key: u64,
    time: Time,
    /// Every extent repeats it, so that it outlasts the loss of the first.
    branch: Branch,
    /// Whether its record is another file's, of which it has a share.
    #[serde(default, with = "Added::<205>")]
    is_shared: bool,
}

/// The tail of each file that has one, and the reverse. A version that a file has replaced knows only
/// that file's id, and must find what has been appended since, wherever the file has been moved.
const TAIL_OF: Table<FileId, FileId> = Table::new(b't');
const FILE_OF: Table<FileId, FileId> = Table::new(b'T');

/// The tails that are being purged, each with the branch and the offset up to which it is gone. They are
/// one run, so that looking for them seldom goes to the store.
const PURGING: Table<(u64, FileId), (u64, u64)> = Table::in_runs(b'p');
const ONE_RUN: u64 = 0;

/// A page of extents ends at either limit. They are those of a page of a listing, give or take.
pub const MAX_PAGE_EXTENTS: usize = 1024;
const MAX_PAGE_BYTES: usize = 256 << 10;

/// Begins the tail of `file`. Bytes that are `moved` here from its entry were in every version.
pub fn begin(state: &mut dyn State, file: FileId, tail: Tail, moved: Option<Extent>) {
    assert_eq!(file.home(), tail.id.home(), "a tail is kept at its file's home");
    TAIL_OF.put(state, &file, &tail.id);
    FILE_OF.insert(state, &tail.id, &file);
    if let Some(extent) = moved {
        extend(state, Time::ZERO, tail, extent);
    }
}

/// Adds `extent`, with which `tail` ends.
pub fn extend(state: &mut dyn State, time: Time, tail: Tail, extent: Extent) {
    add(state, time, tail, extent, false);
}

/// Like [`extend`], for an extent that shares a record, and was in every version of its file.
pub fn extend_shared(state: &mut dyn State, tail: Tail, extent: Extent) {
    add(state, Time::ZERO, tail, extent, true);
}

fn add(state: &mut dyn State, time: Time, tail: Tail, extent: Extent, is_shared: bool) {
    let Tail { id, len, key, branch, .. } = tail;
    let room = len - branch.start;
    assert!((room.min(1)..=room).contains(&extent.size()), "an extent is a part of its branch");
    EXTENTS.put(state, &(id, branch.id, len), &Appended { extent, key, time, branch, is_shared });
}

/// Makes what is here of a listed version readable, by empty extents in place of its last one and of whole
/// branches that were lost. An extent that is only on its way replaces the empty one.
pub fn keep_listed(state: &mut dyn State, tail: Tail, earlier: &[Branch]) -> Result<(), KvError> {
    let empty = || Extent::Inline { bytes: Bytes::new(), crc: 0 };
    if EXTENTS.get(state, &(tail.id, tail.branch.id, tail.len))?.is_none() {
        let Tail { id, len, key, branch, .. } = tail;
        let row = Appended { extent: empty(), key, time: Time::ZERO, branch, is_shared: false };
        EXTENTS.put(state, &(id, branch.id, len), &row);
    }
    for &branch in earlier {
        if after(state, tail.id, branch.id, 0).next().transpose()?.is_none() {
            extend(state, Time::ZERO, Tail { len: branch.start, branch, ..tail }, empty());
        }
    }
    Ok(())
}

/// Whether anything is here of `tail` that is not being purged.
pub fn is_kept(state: &dyn State, tail: FileId) -> Result<bool, KvError> {
    Ok(EXTENTS.scan(state, &tail, &()).next().transpose()?.is_some()
        && PURGING.get(state, &(ONE_RUN, tail))?.is_none())
}

/// The id of the tail of `file`, unless it has none or is purged.
pub fn of(state: &dyn State, file: FileId) -> Result<Option<FileId>, KvError> {
    TAIL_OF.get(state, &file)
}

/// The reverse.
pub fn file_of(state: &dyn State, tail: FileId) -> Result<Option<FileId>, KvError> {
    FILE_OF.get(state, &tail)
}

/// The records among as many of the first extents of `tail` as another file can share.
pub fn first_records(state: &dyn State, tail: FileId) -> Result<Vec<FileId>, KvError> {
    let rows = EXTENTS.scan(state, &tail, &()).take(NewContents::MAX_EXTENTS);
    rows.filter_map(|row| row.map(|(_, it)| Some(it.extent.record()?.0)).transpose()).collect()
}

/// The records among so many `rows` of `tail`, on whichever branch, and the branch and the end of the next row.
pub fn records_from(
    state: &dyn State,
    tail: FileId,
    from: TailCursor,
    rows: usize,
) -> Result<(Vec<FileId>, Option<TailCursor>), KvError> {
    let mut records = Vec::new();
    for (count, row) in EXTENTS.scan(state, &tail, &from).enumerate() {
        let ((_, branch, end), row) = row?;
        if count == rows {
            return Ok((records, Some((branch, end))));
        }
        records.extend(row.extent.record().map(|(id, _)| id));
    }
    Ok((records, None))
}

/// The extents that `tail` was joined from.
pub fn joined(state: &dyn State, tail: FileId) -> Result<Vec<Extent>, KvError> {
    let rows = after(state, tail, Branch::default().id, 0);
    rows.map_while(|row| row.map(|(_, it)| it.is_shared.then_some(it.extent)).transpose()).collect()
}

/// The last version on the path of `tail`, up to its length, that was there at `time`, unless it was empty.
/// The shard's safe time must have passed `time`. It is a no if the path is broken before that version.
pub fn at(
    state: &dyn State,
    tail: Tail,
    time: Time,
) -> Result<Result<Option<Tail>, FsError>, KvError> {
    let (mut branch, mut end) = (tail.branch, tail.len);
    loop {
        if let Some(found) = last_on(state, tail.id, branch.id, end, time)? {
            return Ok(Ok(Some(found.value)));
        }
        match parent(state, tail.id, branch)? {
            Some(parent) => (branch, end) = (parent, end.min(branch.start)),
            None if branch.parent == Branch::default().id => return Ok(Ok(None)),
            None => return Ok(Err(FsError::NotFound)),
        }
    }
}

/// The version of the tail `id` that was the newest at `time`, on whichever branch.
pub fn newest_at(state: &dyn State, id: FileId, time: Time) -> Result<Option<Tail>, KvError> {
    let (mut ends, mut next) = (Vec::new(), Some(0));
    while let Some(from) = next
        && let Some(((_, branch, _), _)) = EXTENTS.scan(state, &id, &from).next().transpose()?
    {
        ends.extend(last_on(state, id, branch, u64::MAX, time)?);
        next = branch.checked_add(1);
    }
    Ok(ends.into_iter().max_by_key(|it| it.time).map(|it| it.value))
}

/// The last version on one branch that is no longer than `max_len` and was there at `time`, with when
/// it was made. This is a binary search, so it seeks at most 64 times.
fn last_on(
    state: &dyn State,
    id: FileId,
    branch: u64,
    max_len: u64,
    time: Time,
) -> Result<Option<Timed<Tail>>, KvError> {
    let (mut found, mut lengths) = (None, 0..max_len);
    while !lengths.is_empty() {
        let offset = lengths.start.midpoint(lengths.end);
        let is_empty = |row: &Result<(u64, Appended), _>| {
            row.as_ref().is_ok_and(|(_, row)| row.extent.size() == 0)
        };
        match after(state, id, branch, offset).find(|row| !is_empty(row)).transpose()? {
            Some((len, row)) if row.time <= time && len <= max_len => {
                let value = Tail::new(id, len, row.key, row.branch);
                (found, lengths.start) = (Some(Timed { time: row.time, value }), len);
            }
            _ => lengths.end = offset,
        }
    }
    Ok(found)
}

/// The branch that `branch` continues, unless that is not here. It starts earlier, so every walk ends.
fn parent(state: &dyn State, tail: FileId, branch: Branch) -> Result<Option<Branch>, KvError> {
    let first = after(state, tail, branch.parent, 0).next().transpose()?;
    Ok(first.map(|(_, row)| row.branch).filter(|parent| parent.start < branch.start))
}

/// Whether `tail` has the right key and branch for its length, as far as that version is here.
pub fn has_key(state: &dyn State, tail: Tail) -> Result<bool, KvError> {
    let row = EXTENTS.get(state, &(tail.id, tail.branch.id, tail.len))?;
    Ok(row.is_some_and(|row| (row.key, row.branch) == (tail.key, tail.branch)))
}

/// A page of the extents of `tail` from the one that holds `offset`, unless that is not here.
/// It ends with that one's branch at the latest.
pub fn page(
    state: &dyn State,
    tail: Tail,
    offset: u64,
    max_extents: usize,
) -> Result<Option<Vec<(u64, Extent)>>, KvError> {
    let (mut branch, mut len) = (tail.branch, tail.len);
    while offset < branch.start {
        let Some(parent) = parent(state, tail.id, branch)? else { return Ok(None) };
        (branch, len) = (parent, branch.start);
    }
    let (mut page, mut bytes, mut reached) = (Vec::new(), 0, offset);
    for row in after(state, tail.id, branch.id, offset).take(max_extents) {
        let (end, Appended { extent, .. }) = row?;
        // Transactions can be resolved here out of order, which leaves a gap for a moment.
        if end.saturating_sub(extent.size()) > reached || end > len || bytes >= MAX_PAGE_BYTES {
            break;
        }
        (bytes, reached) = (bytes + codec::size(&extent), end);
        page.push((end, extent));
    }
    Ok((!page.is_empty()).then_some(page))
}

/// The extents of one branch that end after `offset`, with their ends.
fn after(
    state: &dyn State,
    tail: FileId,
    branch: u64,
    offset: u64,
) -> impl Iterator<Item = Result<(u64, Appended), KvError>> {
    let rows = EXTENTS.scan(state, &(tail, branch), &offset.saturating_add(1));
    rows.map(|row| row.map(|((.., end), row)| (end, row)))
}

/// Begins to purge `tail`. A repeat is harmless, and so is an id that has no extents.
pub fn purge(state: &mut dyn State, tail: FileId) -> Result<(), KvError> {
    if let Some(file) = FILE_OF.get(state, &tail)? {
        FILE_OF.delete(state, &tail);
        // Nothing stops a writer from saving two inline files under one id.
        if of(state, file)? == Some(tail) {
            TAIL_OF.delete(state, &file);
        }
    }
    PURGING.put(state, &(ONE_RUN, tail), &(0, 0));
    Ok(())
}

pub fn any_purging(state: &dyn State) -> Result<bool, KvError> {
    Ok(PURGING.queue(state, &ONE_RUN, &()).next().transpose()?.is_some())
}

/// Drops a batch of the extents of purged tails, and returns the ids of those that have records, each with
/// whether it only shared that.
pub fn prune(state: &mut dyn State) -> Result<Vec<(FileId, bool)>, KvError> {
    let (mut stored, mut room) = (Vec::new(), PRUNE_BATCH);
    while room > 0 {
        let next = PURGING.queue(state, &ONE_RUN, &()).next().transpose()?;
        let Some((key @ (_, tail), gone)) = next else { break };
        let batch: Vec<_> =
            EXTENTS.scan(state, &tail, &gone).take(room).collect::<Result<_, _>>()?;
        match batch.last() {
            Some(&((_, branch, end), _)) if batch.len() == room => {
                PURGING.put(state, &key, &(branch, end))
            }
            _ => PURGING.delete(state, &key),
        }
        room -= batch.len().max(1);
        for (key, row) in batch {
            EXTENTS.delete(state, &key);
            if let Some((id, _)) = row.extent.record() {
                stored.push((id, row.is_shared));
            }
        }
    }
    Ok(stored)
}

pub fn inspect(state: &dyn State, page: &mut Inspection) -> Result<(), KvError> {
    EXTENTS.inspect(state, page, |(tail, _, end), Appended { extent, branch, .. }| {
        Ok(Some(Row::Extent { tail, branch, end, extent }))
    })?;
    PURGING.inspect(state, page, |(_, tail), _| Ok(Some(Row::Unrelayed(tail))))
}

pin_tables!(EXTENTS, PURGING, TAIL_OF, FILE_OF);
