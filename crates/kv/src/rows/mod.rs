//! The cache of single rows. It also remembers which keys are absent.
//!
//! Rows are packed in [logs](log), so one costs about 30 bytes beside its key and value, and neither an allocation nor a
//! walk through linked slots. Eviction is S3-FIFO. A new row is on *trial* in a short queue, and is dropped at its end unless it has
//! been used. Used rows go round a long queue for as long as they are. So does a row that is fetched again soon after its trial.
//!
//! A row is fetched for a read, which then uses it at once. A general cache counts that use, and so keeps every row of the
//! long tail at the cost of the busy ones. Here a use counts only once later rows have filled the row's chunk. See journal/cheap-misses.md.

mod log;

use std::hash::BuildHasher;

use bytes::Bytes;
use foldhash::fast::FixedState;
use hashbrown::HashTable;
use parking_lot::{Mutex, MutexGuard};

use crate::cache::{Owner, PARTS};
use log::{ABSENT, Log, MAX_CHUNK_BYTES, MAX_CHUNKS, Position, Record};

/// What a row costs beside its record: its slot in a table that may be half empty, and a fingerprint of one that was dropped.
const SLOT_BYTES: usize = 18;

/// Rows on trial take this share of the room. That and the most uses that are counted are as the authors of S3-FIFO advise.
const TRIAL_SHARE: usize = 10;
const MAX_USES: u8 = 3;

/// A chunk is at most this share of a part, so that a trial lasts for several.
const CHUNK_SHARE: usize = 64;

/// The two queues, by their numbers.
const TRIAL: usize = 0;
const KEPT: usize = 1;

pub struct Rows(Box<[Locked]>);

/// Neighbours do not share a line of the processor's cache.
#[repr(align(64))]
struct Locked(Mutex<Part>);

#[derive(Default)]
struct Part {
    slots: HashTable<Slot>,
    /// A record that has no slot has been replaced by a later one.
    logs: [Log; 2],
    /// Fingerprints of rows that were dropped after their trial, about as many as there are rows.
    dropped: Vec<u16>,
    capacity_bytes: usize,
}

#[derive(Clone, Copy, PartialEq, Eq)]
struct Slot {
    hash: u32,
    /// The position, and in the lowest bit the queue.
    place: u32,
}

impl Slot {
    fn new(hash: u32, queue: usize, at: Position) -> Slot {
        Slot { hash, place: at << 1 | queue as u32 }
    }

    fn place(self) -> (usize, Position) {
        (self.place as usize & 1, self.place >> 1)
    }
}

/// The part of a row, and its hash there.
fn hash_of(owner: Owner, key: &[u8]) -> (usize, u32) {
    let hash = FixedState::default().hash_one((owner, key));
    ((hash >> u32::BITS) as usize % PARTS, hash as u32)
}

/// The table goes by the lowest bits and by the highest.
fn widened(hash: u32) -> u64 {
    u64::from(hash) << u32::BITS | u64::from(hash)
}

impl Rows {
    /// An empty cache that grows to about `bytes`.
    pub fn new(bytes: u64) -> Rows {
        let capacity_bytes = (bytes as usize / PARTS).min(MAX_CHUNKS / 2 * MAX_CHUNK_BYTES);
        let part = |_| Locked(Mutex::new(Part { capacity_bytes, ..Part::default() }));
        Rows((0..PARTS).map(part).collect())
    }

    /// Nothing if the row is not cached. Otherwise its value, or that it has none.
    pub fn get(&self, owner: Owner, key: &[u8]) -> Option<Option<Bytes>> {
        let (mut part, hash) = self.lock(owner, key);
        let (queue, at) = part.find(hash, owner, key)?.place();
        let log = &mut part.logs[queue];
        let Record { value, uses, .. } = log.get(at);
        let value = value.map(Bytes::copy_from_slice);
        if uses < MAX_USES && !log.is_in_newest_chunk(at) {
            log.set_uses(at, uses + 1);
        }
        Some(value)
    }

    /// Caches the row, unless it is too large.
    pub fn insert(&self, owner: Owner, key: &[u8], value: Option<&[u8]>) {
        let ((mut part, hash), record) =
            (self.lock(owner, key), Record { owner, key, value, uses: 0 });
        if !part.replace(hash, record) {
            let is_back = part.fingerprint(hash).is_some_and(|(kept, own)| *kept == own);
            part.add(hash, if is_back { KEPT } else { TRIAL }, record);
        }
    }

    /// Gives the row that value if it is cached.
    pub fn update(&self, owner: Owner, key: &[u8], value: Option<&[u8]>) {
        let (mut part, hash) = self.lock(owner, key);
        part.replace(hash, Record { owner, key, value, uses: 0 });
    }

    fn lock(&self, owner: Owner, key: &[u8]) -> (MutexGuard<'_, Part>, u32) {
        let (part, hash) = hash_of(owner, key);
        (self.0[part].0.lock(), hash)
    }
}

/// A cache of the same kind for any short keys and values.
pub struct PackedCache(Rows);

impl PackedCache {
    /// An empty one that grows to about `bytes`. It keeps no item that takes over a 64th of that.
    pub fn new(bytes: u64) -> PackedCache {
        PackedCache(Rows::new(bytes))
    }

    /// The value at `key`, if that is cached.
    pub fn get(&self, key: &[u8]) -> Option<Bytes> {
        self.0.get(Owner(0), key).flatten()
    }

    /// Replaces any value that `key` had.
    pub fn insert(&self, key: &[u8], value: &[u8]) {
        self.0.insert(Owner(0), key, Some(value));
    }

    /// Forgets the value at `key`.
    pub fn remove(&self, key: &[u8]) {
        self.0.update(Owner(0), key, None);
    }
}

impl Part {
    fn find(&self, hash: u32, owner: Owner, key: &[u8]) -> Option<Slot> {
        let is_match = |slot: &Slot| {
            let (queue, at) = slot.place();
            let is_same = |record: Record| record.owner == owner && record.key == key;
            slot.hash == hash && is_same(self.logs[queue].get(at))
        };
        self.slots.find(widened(hash), is_match).copied()
    }

    /// Says whether the row was cached. It keeps its queue and its uses.
    fn replace(&mut self, hash: u32, record: Record) -> bool {
        let Some(slot) = self.find(hash, record.owner, record.key) else { return false };
        let (queue, at) = slot.place();
        let old = self.logs[queue].get(at);
        let record = Record { uses: old.uses, ..record };
        if old.size_bytes() == record.size_bytes() {
            self.logs[queue].replace(at, record);
        } else {
            self.remove(slot);
            self.add(hash, queue, record);
        }
        true
    }

    /// Says whether it was there.
    fn remove(&mut self, slot: Slot) -> bool {
        self.slots.find_entry(widened(slot.hash), |it| *it == slot).map(|it| it.remove()).is_ok()
    }

    fn add(&mut self, hash: u32, queue: usize, record: Record) {
        let bytes = record.size_bytes() + SLOT_BYTES;
        if bytes > self.capacity_bytes.min(ABSENT) || record.key.len() > u16::MAX.into() {
            return;
        }
        while self.size_bytes() + bytes > self.capacity_bytes {
            self.evict_chunk();
        }
        let slot = Slot::new(hash, queue, self.push(queue, record));
        self.slots.insert_unique(widened(hash), slot, |it| widened(it.hash));
    }

    fn push(&mut self, queue: usize, record: Record) -> Position {
        self.logs[queue].push(record, MAX_CHUNK_BYTES.min(self.capacity_bytes / CHUNK_SHARE))
    }

    fn size_bytes(&self) -> usize {
        self.logs.iter().map(Log::size_bytes).sum::<usize>() + self.slots.len() * SLOT_BYTES
    }

    fn evict_chunk(&mut self) {
        let [on_trial, kept] = self.logs.each_ref().map(Log::size_bytes);
        let is_trial_over = kept == 0 || on_trial > self.capacity_bytes / TRIAL_SHARE;
        let queue = if is_trial_over { TRIAL } else { KEPT };
        let chunk = self.logs[queue].pop().expect("a part that has no chunk takes no room");
        if self.dropped.len() < self.slots.len() / 2 {
            self.dropped = vec![0; self.slots.len()];
        }
        for (at, record) in chunk.records() {
            let (_, hash) = hash_of(record.owner, record.key);
            let slot = Slot::new(hash, queue, at);
            if record.uses == 0 {
                if self.remove(slot) && is_trial_over {
                    self.fingerprint(hash).into_iter().for_each(|(kept, own)| *kept = own);
                }
            } else if self.slots.find(widened(hash), |it| *it == slot).is_some() {
                let at = self.push(KEPT, Record { uses: record.uses - 1, ..record });
                let own = self.slots.find_mut(widened(hash), |it| *it == slot);
                *own.expect("it has just been found") = Slot::new(hash, KEPT, at);
            }
        }
    }

    /// The place in `dropped` for a row with that hash, and its own fingerprint. There is none before the first eviction.
    fn fingerprint(&mut self, hash: u32) -> Option<(&mut u16, u16)> {
        let place = (u64::from(hash) * self.dropped.len() as u64) >> u32::BITS;
        Some((self.dropped.get_mut(place as usize)?, hash as u16 | 1))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;

    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn a_cached_row_has_its_last_value_and_the_cache_keeps_its_size() {
        for bytes in [0, 4 << 10, 64 << 10, 1 << 20] {
            let (rows, mut model) = (Rows::new(bytes), HashMap::new());
            let (mut rng, mut hits) = (StdRng::seed_from_u64(bytes), 0);
            for step in 0..200_000u32 {
                let keys = 1 << rng.random_range(1..14);
                let (owner, key) = (rng.random_range(0..2), rng.random_range(0..keys).to_string());
                let length = [0, 40, 41, 42, 48, 300, 20_000][rng.random_range(0..7)];
                let value = rng.random_bool(0.9).then(|| Bytes::from(vec![step as u8; length]));
                let (own, name) = (Owner(owner), key.as_bytes());
                match rng.random_range(0..4) {
                    0 => rows.insert(own, name, value.as_deref()),
                    1 => rows.update(own, name, value.as_deref()),
                    _ => {
                        let found = rows.get(own, name);
                        hits += usize::from(found.is_some());
                        assert!(found.is_none_or(|found| found == model[&(owner, key)]));
                        continue;
                    }
                }
                model.insert((owner, key), value);
            }
            let size_bytes: usize = rows.0.iter().map(|it| it.0.lock().size_bytes()).sum();
            assert!(size_bytes as u64 <= bytes + bytes / 16);
            assert!(bytes < 1 << 20 || hits > 40_000, "{hits} hits");
        }
    }

    #[test]
    fn rows_that_are_read_only_once_push_out_no_busy_ones() {
        const BUSY: u64 = 10_000;
        let rows = Rows::new(4 << 20);
        let is_hit = |number: u64| {
            let key = number.to_be_bytes();
            let is_hit = rows.get(Owner(0), &key).is_some();
            if !is_hit {
                rows.insert(Owner(0), &key, Some(&[0; 100]));
                assert!(rows.get(Owner(0), &key).is_some());
            }
            is_hit
        };
        (0..3 * BUSY).for_each(|number| _ = is_hit(number % BUSY));
        (BUSY..20 * BUSY).for_each(|number| _ = is_hit(number));
        let hits = (0..BUSY).filter(|&number| is_hit(number)).count() as u64;
        assert!(hits > BUSY * 9 / 10, "{hits} hits");
    }
}
