//! The keys and values of a layer, in one buffer.
//!
//! One thread writes them, another flushes them and a third frees them, so an allocation for each would be cold in the
//! processor's cache at every step. A *record* is a header, a key, and room for a value. The three lie together, so
//! that a read which has compared the key has most of the value at hand.

use tidewater_buffers::{prefetch, prefetch_address};

/// About what a common command adds.
const COMMAND_BYTES: usize = 512;

/// Half of a common second-level cache.
const MAX_PREFETCHED_BYTES: usize = 512 << 10;

/// Records and values begin at multiples of this, so that 32 bits can name a place in 32 GiB.
const UNIT_BYTES: usize = 8;

/// The header's fields, of four bytes each.
const KEY_BYTES: usize = 0;
const VALUE_AT: usize = 1;
const VALUE_BYTES: usize = 2;
const ROOM_BYTES: usize = 3;
const HEADER_BYTES: usize = 16;

/// Beside the length of the key: its value has been replaced.
const IS_REWRITTEN: u32 = 1 << 31;

/// In place of a value's length: the key is deleted, or the record no longer counts.
const DELETED: u32 = u32::MAX;
const GONE: u32 = u32::MAX - 1;

/// A key, and its new value unless it is deleted.
pub type Change<'a> = (&'a [u8], Option<&'a [u8]>);

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct RecordId(u32);

#[derive(Clone, Default)]
pub struct Records(Vec<u8>);

impl Records {
    pub fn with_capacity(bytes: usize) -> Records {
        Records(Vec::with_capacity(bytes))
    }

    pub fn size_bytes(&self) -> usize {
        self.0.len()
    }

    /// Starts to load the place of the next records into the processor's cache.
    pub fn prefetch_end(&self) {
        prefetch_address(self.0.as_ptr_range().end.cast::<[u8; COMMAND_BYTES]>());
    }

    /// The same for all that there are, before they are visited in another order.
    pub fn prefetch_all(&self) {
        prefetch(&self.0[..self.0.len().min(MAX_PREFETCHED_BYTES)]);
    }

    pub fn add(&mut self, (key, value): Change) -> RecordId {
        let record = RecordId(self.end());
        let value_bytes = value.map_or(DELETED, |value| value.len() as u32);
        let value = value.unwrap_or_default();
        let value_at = record.0 + (HEADER_BYTES + key.len()).div_ceil(UNIT_BYTES) as u32;
        let room_bytes = value.len().next_multiple_of(UNIT_BYTES) as u32;
        let header = [key.len() as u32, value_at, value_bytes, room_bytes].map(u32::to_ne_bytes);
        self.0.extend_from_slice(header.as_flattened());
        self.append(key, key.len());
        self.append(value, value.len());
        record
    }

    /// A value that outgrows its room moves to the end. It gets twice as much, or one that grows a
    /// little at a time would leave a copy behind each time.
    pub fn set(&mut self, record: RecordId, value: Option<&[u8]>) {
        let Some(value) = value else { return self.set_field(record, VALUE_BYTES, DELETED) };
        self.set_field(record, KEY_BYTES, self.field(record, KEY_BYTES) | IS_REWRITTEN);
        let room_bytes = self.field(record, ROOM_BYTES) as usize;
        if value.len() > room_bytes {
            let room_bytes = value.len().max(2 * room_bytes);
            self.set_field(record, VALUE_AT, self.end());
            self.set_field(record, ROOM_BYTES, room_bytes as u32);
            self.append(value, room_bytes);
        } else {
            let start = self.field(record, VALUE_AT) as usize * UNIT_BYTES;
            self.0[start..][..value.len()].copy_from_slice(value);
        }
        self.set_field(record, VALUE_BYTES, value.len() as u32);
    }

    /// Its key can still be read, since an order may have it.
    pub fn remove(&mut self, record: RecordId) {
        self.set_field(record, VALUE_BYTES, GONE);
    }

    pub fn key(&self, record: RecordId) -> &[u8] {
        let start = record.0 as usize * UNIT_BYTES + HEADER_BYTES;
        &self.0[start..][..(self.field(record, KEY_BYTES) & !IS_REWRITTEN) as usize]
    }

    pub fn is_rewritten(&self, record: RecordId) -> bool {
        self.field(record, KEY_BYTES) & IS_REWRITTEN != 0
    }

    /// Nothing if it has been removed.
    pub fn change(&self, record: RecordId) -> Option<Change<'_>> {
        let start = self.field(record, VALUE_AT) as usize * UNIT_BYTES;
        match self.field(record, VALUE_BYTES) {
            GONE => None,
            DELETED => Some((self.key(record), None)),
            bytes => Some((self.key(record), Some(&self.0[start..][..bytes as usize]))),
        }
    }

    fn end(&self) -> u32 {
        (self.0.len() / UNIT_BYTES).try_into().expect("a flush begins long before 32 GiB")
    }

    /// Adds `bytes`, and zeros up to `room_bytes` and the next unit.
    fn append(&mut self, bytes: &[u8], room_bytes: usize) {
        let end = self.0.len() + room_bytes.next_multiple_of(UNIT_BYTES);
        self.0.extend_from_slice(bytes);
        self.0.resize(end, 0);
    }

    fn field(&self, record: RecordId, field: usize) -> u32 {
        let (fields, _) = self.0[record.0 as usize * UNIT_BYTES..].as_chunks();
        u32::from_ne_bytes(fields[field])
    }

    fn set_field(&mut self, record: RecordId, field: usize, value: u32) {
        let (fields, _) = self.0[record.0 as usize * UNIT_BYTES..].as_chunks_mut();
        fields[field] = value.to_ne_bytes();
    }
}
