//! The work on the disks that a node asks for. It runs away from the node, and may block.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use tidewater_kv::{Batch, Changes, KvError, Overlay, Writes};
use tidewater_protocol::node::Trust;
use tidewater_protocol::{GroupId, NodeId, codec};

use crate::layout::{Applied, Checkpoint, checkpoint_key};
use crate::message::{Chunk, pair_bytes};
use crate::{Disks, Entry, LogWrite, Mark, WalWriteId};

/// How many keys one job removes, so that flushes are not held up behind it.
const ERASE_KEYS: usize = 4096;

pub enum Job {
    /// Writes and syncs the log, and then the high-water marks if they are given.
    WriteLog(LogWrite, Option<MarkWrite>),
    /// Writes and syncs the marks of a write that came without.
    WriteMark(MarkWrite),
    /// Reclaims the log's space, of which it may have so many bytes more than usual.
    TidyLog(u64),
    /// Reads old entries for followers that are behind.
    Fetch(Vec<Fetch>),
    /// Writes and syncs checkpoints, each with the changes since the group's last one.
    Flush(Vec<(GroupId, Checkpoint, Option<Changes>)>),
    /// Has all that was flushed settle, so that the log can be cut behind it.
    Settle,
    /// Frees changes that have been flushed, which takes milliseconds.
    Discard(Vec<Changes>),
    /// Removes some keys of a generation that is not in use.
    Erase(Range<Bytes>),
    /// Waits until the store has given back the room of those.
    Reclaim,
    /// Reads a piece of a snapshot.
    ReadChunk { group: GroupId, to: NodeId, snapshot: Arc<Snapshot>, from: Bytes, max_bytes: usize },
    /// Writes a piece of a snapshot, without syncing.
    WriteChunk(GroupId, Batch),
}

/// What is stored after a write of the log, in the order of the fields. So a sound mark has the setting of
/// its time beside it. Whatever is not given stays as it is.
#[derive(Clone, Copy)]
pub struct MarkWrite {
    pub trust: Option<Trust>,
    pub volatile: Option<WalWriteId>,
    pub durable: Option<Mark>,
}

/// The result of a [`Job`]. The variants are in the same order.
pub enum Done {
    LogSynced,
    /// The log and its marks are both synced.
    Marked {
        is_slow: bool,
    },
    /// How far groups must cut their logs, and how far they should unless a follower needs them.
    LogTidied {
        excess: Vec<(GroupId, u64)>,
        old: Vec<(GroupId, u64)>,
    },
    Fetched(Vec<(Fetch, Vec<Entry>)>),
    Flushed(Vec<Changes>, Writes),
    Settled(Writes),
    Discarded,
    /// These keys have yet to be erased.
    Erased(Option<Range<Bytes>>),
    Reclaimed,
    ChunkRead(GroupId, NodeId, Box<Chunk>),
    ChunkWritten(GroupId),
}

/// Entries that one follower needs.
pub struct Fetch {
    pub group: GroupId,
    pub to: NodeId,
    pub indexes: Range<u64>,
    pub max_bytes: usize,
}

/// A frozen view of a state, which is being sent to another node.
pub struct Snapshot {
    pub applied: Applied,
    pub state: Overlay,
}

impl Job {
    pub fn run(self, disks: &Disks) -> Result<Done, KvError> {
        let Disks { log, store, high_water, .. } = disks;
        match self {
            Job::WriteLog(write, marks) => {
                log.write(write)?;
                marks.map_or(Ok(Done::LogSynced), |marks| Job::WriteMark(marks).run(disks))
            }
            Job::WriteMark(MarkWrite { trust, volatile, durable }) => {
                trust.map_or(Ok(()), |trust| high_water.set_trust(trust))?;
                volatile.map_or(Ok(()), |write| high_water.raise(write))?;
                durable.map_or(Ok(()), |mark| high_water.sync(mark))?;
                Ok(Done::Marked { is_slow: high_water.is_slow() })
            }
            Job::TidyLog(extra_bytes) => {
                Ok(Done::LogTidied { excess: log.tidy(extra_bytes)?, old: log.old_entries() })
            }
            Job::Fetch(fetches) => {
                let read = |fetch: Fetch| {
                    let entries = log.read(fetch.group, fetch.indexes.clone(), fetch.max_bytes)?;
                    Ok((fetch, entries))
                };
                fetches.into_iter().map(read).collect::<Result<_, _>>().map(Done::Fetched)
            }
            Job::Flush(groups) => {
                let mut batch = Batch::new();
                for (group, checkpoint, changes) in &groups {
                    batch.push((checkpoint_key(*group), Some(codec::encode(checkpoint).into())));
                    changes.as_ref().inspect(|changes| changes.add_to(&mut batch));
                }
                store.write(batch, true)?;
                let flushed: Vec<_> = groups.into_iter().filter_map(|(.., it)| it).collect();
                flushed.iter().for_each(Changes::written);
                Ok(Done::Flushed(flushed, store.writes()))
            }
            Job::Settle => store.settle().map(|()| Done::Settled(store.writes())),
            Job::Discard(changes) => {
                drop(changes);
                Ok(Done::Discarded)
            }
            Job::Erase(keys) => {
                store.discard(keys.clone())?;
                let found = store.scan(&keys.start, &keys.end).take(ERASE_KEYS);
                let batch: Batch =
                    found.map(|pair| Ok((pair?.0, None))).collect::<Result<_, _>>()?;
                let left = batch.get(ERASE_KEYS - 1).map(|(last, _)| last.clone()..keys.end);
                store.write(batch, false).map(|()| Done::Erased(left))
            }
            Job::Reclaim => store.reclaim().map(|()| Done::Reclaimed),
            Job::ReadChunk { group, to, snapshot, from, max_bytes } => {
                Ok(Done::ChunkRead(group, to, Box::new(snapshot.chunk(from, max_bytes)?)))
            }
            Job::WriteChunk(group, batch) => {
                store.write_bulk(batch).map(|()| Done::ChunkWritten(group))
            }
        }
    }
}

impl Snapshot {
    fn chunk(&self, from: Bytes, max_bytes: usize) -> Result<Chunk, KvError> {
        let (mut pairs, mut bytes, mut next) = (Vec::new(), 0, None);
        for pair in self.state.scan_from(&from) {
            let pair = pair?;
            bytes += pair_bytes(&pair);
            if bytes > max_bytes && !pairs.is_empty() {
                next = Some(pair.0);
                break;
            }
            pairs.push(pair);
        }
        Ok(Chunk { applied: self.applied.clone(), from, next, pairs, is_followed: false })
    }
}
