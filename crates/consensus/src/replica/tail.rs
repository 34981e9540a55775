//! One group's log as the `raft` crate sees it: the term of every entry, and the recent ones whole.
//!
//! Nothing here touches the disk. Every entry that is unwritten or unapplied is in memory, and older
//! ones are fetched by a job when a follower needs them.

use std::collections::VecDeque;

use raft::eraftpb::{self, EntryType, Snapshot};
use raft::{GetEntriesContext, RaftState, StorageError};

use crate::Entry;
use crate::message::{OVERHEAD_BYTES, Position};
use crate::payload::Payload;

/// Applied entries stay in memory for followers that lack them, up to this much.
const RECENT_BYTES: usize = 512 << 10;

/// Room for this many entries is kept after a burst.
const IDLE_CAPACITY: usize = 64;

#[derive(Default)]
pub struct Tail {
    /// The last entry that was cut, then the first entry of each later term.
    terms: Vec<Position>,
    last_index: u64,
    /// The last entries.
    recent: VecDeque<Entry>,
    recent_bytes: usize,
    /// The first entry that the disk has yet to be given.
    unwritten_from: Option<u64>,
    /// Whether the disk must drop the entries that it has.
    must_clear: bool,
    /// Whether that can wait until there is something else to write.
    may_delay_clear: bool,
    /// What a new `Raft` starts from.
    pub initial: RaftState,
}

impl Tail {
    /// A log that is on the disk, given the entries of it that should be in memory.
    pub fn stored(terms: Vec<Position>, last_index: u64, recent: Vec<Entry>) -> Tail {
        let recent_bytes = recent.iter().map(size_bytes).sum();
        Tail { terms, last_index, recent: recent.into(), recent_bytes, ..Tail::default() }
    }

    /// A log of no entries, which replaces whatever is on the disk.
    pub fn after(cut: Position) -> Tail {
        Tail { terms: vec![cut], last_index: cut.index, must_clear: true, ..Tail::default() }
    }

    /// Like [`Tail::after`], where the disk has a log that cannot be used, as when the state is
    /// older than its first entry. That log is kept until something else has to be written, since
    /// it is of use again if an operator puts the right state back.
    pub fn instead_of_stranded(cut: Position) -> Tail {
        Tail { may_delay_clear: true, ..Tail::after(cut) }
    }

    /// The log to go with a snapshot at `cut`. Entries that follow on from it are kept, since they
    /// may have been acknowledged.
    pub fn rebased(&self, cut: Position) -> Tail {
        let mut tail = Tail::after(cut);
        if self.term_at(cut.index) == Some(cut.term) {
            self.recent_from(cut.index + 1).for_each(|entry| tail.append(entry.clone()));
        }
        tail
    }

    pub fn cut(&self) -> Position {
        self.terms[0]
    }

    pub fn last(&self) -> Position {
        Position { term: self.terms[self.terms.len() - 1].term, index: self.last_index }
    }

    pub fn terms(&self) -> &[Position] {
        &self.terms
    }

    pub fn term_at(&self, index: u64) -> Option<u64> {
        let run = self.terms.iter().rfind(|first| first.index <= index)?;
        (index <= self.last_index).then_some(run.term)
    }

    /// Whether an entry from the disk is the one that this log has there, and not one it replaced.
    pub fn has(&self, entry: &Entry) -> bool {
        self.term_at(entry.index) == Some(entry.term)
    }

    /// The index of the first entry in memory, or of the next to come.
    pub fn first_recent(&self) -> u64 {
        self.last_index + 1 - self.recent.len() as u64
    }

    pub fn recent_bytes(&self) -> usize {
        self.recent_bytes
    }

    /// The entries from `index` on, which must not be before those in memory.
    pub fn recent_from(&self, index: u64) -> impl Iterator<Item = &Entry> {
        self.recent.range(self.recent.len().min((index - self.first_recent()) as usize)..)
    }

    /// Adds an entry, in place of any from its index on.
    pub fn append(&mut self, entry: Entry) {
        assert!((self.first_recent()..=self.last_index + 1).contains(&entry.index));
        while let Some(replaced) = self.recent.pop_back_if(|last| last.index >= entry.index) {
            self.recent_bytes -= size_bytes(&replaced);
            self.terms.pop_if(|first| first.index == replaced.index);
        }
        if self.last().term != entry.term {
            self.terms.push(Position { term: entry.term, index: entry.index });
        }
        self.last_index = entry.index;
        self.unwritten_from = Some(self.unwritten_from.unwrap_or(u64::MAX).min(entry.index));
        self.recent_bytes += size_bytes(&entry);
        self.recent.push_back(entry);
    }

    pub fn has_unwritten(&self) -> bool {
        (self.must_clear && !self.may_delay_clear) || self.unwritten_from.is_some()
    }

    /// Whether the disk must drop its entries, and the entries that it must then add.
    pub fn take_unwritten(&mut self) -> (bool, Vec<Entry>) {
        let from = self.unwritten_from.take().unwrap_or(self.last_index + 1);
        (std::mem::take(&mut self.must_clear), self.recent_from(from).cloned().collect())
    }

    /// Frees the entries up to `done`, or only up to `replicated` while there is room.
    pub fn evict(&mut self, done: u64, replicated: u64) {
        let done = done.min(self.unwritten_from.map_or(u64::MAX, |from| from - 1));
        while let Some(evicted) = self.recent.pop_front_if(|first| {
            first.index <= done && (first.index <= replicated || self.recent_bytes > RECENT_BYTES)
        }) {
            self.recent_bytes -= size_bytes(&evicted);
        }
        if self.recent.is_empty() {
            self.recent.shrink_to(IDLE_CAPACITY);
        }
    }

    /// Gives up the entries up to `index`, which must be in the log.
    pub fn cut_to(&mut self, index: u64) {
        let term = self.term_at(index).expect("a log is cut within itself");
        self.terms.retain(|first| first.index > index);
        self.terms.insert(0, Position { term, index });
        self.evict(index, index);
    }
}

fn size_bytes(entry: &Entry) -> usize {
    OVERHEAD_BYTES + entry.data.len()
}

/// The `raft` crate never looks inside an entry of ours. It only has to know which ones change the
/// members, since a node must not stand for election while one of those is committed but unapplied.
pub fn to_raft(Entry { index, term, data }: Entry) -> eraftpb::Entry {
    let entry_type = match Payload::changes_members(&data) {
        true => EntryType::EntryConfChangeV2,
        false => EntryType::EntryNormal,
    };
    eraftpb::Entry { entry_type, term, index, data, ..Default::default() }
}

/// The first entries, as far as they fit. One always does.
pub fn fitting<'a>(
    entries: impl Iterator<Item = &'a Entry>,
    max_bytes: u64,
) -> impl Iterator<Item = &'a Entry> {
    let mut bytes = 0;
    entries.take_while(move |entry| {
        let is_first = bytes == 0;
        bytes += size_bytes(entry) as u64;
        is_first || bytes <= max_bytes
    })
}

impl raft::Storage for Tail {
    fn initial_state(&self) -> raft::Result<RaftState> {
        Ok(self.initial.clone())
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_bytes: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft::Result<Vec<eraftpb::Entry>> {
        if low < self.first_recent() {
            return Err(StorageError::LogTemporarilyUnavailable.into());
        }
        let wanted = self.recent_from(low).take_while(|entry| entry.index < high);
        Ok(fitting(wanted, max_bytes.into().unwrap_or(u64::MAX)).cloned().map(to_raft).collect())
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        Ok(self.term_at(index).ok_or(StorageError::Compacted)?)
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.cut().index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.last_index)
    }

    /// Followers pull snapshots themselves.
    fn snapshot(&self, _: u64, _: u64) -> raft::Result<Snapshot> {
        Err(StorageError::SnapshotTemporarilyUnavailable.into())
    }
}
