//! A queue of rows, packed one after another into chunks. Rows join the newest chunk, and the oldest leaves as a whole.

use std::collections::VecDeque;

use crate::cache::Owner;

/// Records begin at multiples of this.
const UNIT_BYTES: usize = 4;

/// A [`Position`] has the low bits of its chunk's number, and then its offset there.
const OFFSET_BITS: u32 = 14;
const CHUNK_BITS: u32 = 17;
pub const MAX_CHUNK_BYTES: usize = UNIT_BYTES << OFFSET_BITS;
pub const MAX_CHUNKS: usize = 1 << CHUNK_BITS;

/// A record is the owner with the length of the key, the length of the value, the count of uses, the key and the value.
const VALUE_BYTES_AT: usize = 8;
const USES_AT: usize = 11;
const HEADER_BYTES: usize = 12;

/// In place of the length of a value: the store has no such key. Any value is shorter.
pub const ABSENT: usize = (1 << 24) - 1;

/// Where a record is. The highest bit is zero.
pub type Position = u32;

#[derive(Clone, Copy)]
pub struct Record<'a> {
    pub owner: Owner,
    pub key: &'a [u8],
    pub value: Option<&'a [u8]>,
    pub uses: u8,
}

impl<'a> Record<'a> {
    pub fn size_bytes(&self) -> usize {
        let bytes = HEADER_BYTES + self.key.len() + self.value.map_or(0, <[u8]>::len);
        bytes.next_multiple_of(UNIT_BYTES)
    }

    fn read(bytes: &'a [u8]) -> Record<'a> {
        let (header, rest) = bytes.split_first_chunk::<HEADER_BYTES>().expect("it was written");
        let [k0, k1, o0, o1, o2, o3, o4, o5, v0, v1, v2, uses] = *header;
        let (key, rest) = rest.split_at(u16::from_le_bytes([k0, k1]).into());
        let value_bytes = u32::from_le_bytes([v0, v1, v2, 0]) as usize;
        let value = (value_bytes != ABSENT).then(|| &rest[..value_bytes]);
        Record {
            owner: Owner(u64::from_le_bytes([o0, o1, o2, o3, o4, o5, 0, 0])),
            key,
            value,
            uses,
        }
    }

    /// No node has 2^48 states in its life.
    fn write(&self, bytes: &mut [u8]) {
        let (head, value) = (self.owner.0 << u16::BITS | self.key.len() as u64, self.value);
        bytes[..VALUE_BYTES_AT].copy_from_slice(&head.to_le_bytes());
        let value_bytes = value.map_or(ABSENT, <[u8]>::len) as u32;
        bytes[VALUE_BYTES_AT..HEADER_BYTES].copy_from_slice(&value_bytes.to_le_bytes());
        bytes[USES_AT] = self.uses;
        let (key, rest) = bytes[HEADER_BYTES..].split_at_mut(self.key.len());
        key.copy_from_slice(self.key);
        value.inspect(|value| rest[..value.len()].copy_from_slice(value));
    }
}

#[derive(Default)]
pub struct Log {
    chunks: VecDeque<Vec<u8>>,
    /// The number of the oldest. It wraps around.
    first: u32,
    size_bytes: usize,
}

/// One that has left its log.
pub struct Chunk {
    number: u32,
    bytes: Vec<u8>,
}

fn position(chunk: u32, offset: usize) -> Position {
    (chunk % MAX_CHUNKS as u32) << OFFSET_BITS | (offset / UNIT_BYTES) as u32
}

impl Log {
    pub fn size_bytes(&self) -> usize {
        self.size_bytes
    }

    pub fn get(&self, at: Position) -> Record<'_> {
        let (chunk, offset) = self.locate(at);
        Record::read(&self.chunks[chunk][offset..])
    }

    pub fn is_in_newest_chunk(&self, at: Position) -> bool {
        self.locate(at).0 + 1 == self.chunks.len()
    }

    pub fn set_uses(&mut self, at: Position, uses: u8) {
        let (chunk, offset) = self.locate(at);
        self.chunks[chunk][offset + USES_AT] = uses;
    }

    /// `record` must have the size of the one that it replaces.
    pub fn replace(&mut self, at: Position, record: Record) {
        let (chunk, offset) = self.locate(at);
        record.write(&mut self.chunks[chunk][offset..]);
    }

    /// A record that is larger than `chunk_bytes` gets a chunk to itself.
    pub fn push(&mut self, record: Record, chunk_bytes: usize) -> Position {
        let bytes = record.size_bytes();
        if self.chunks.back().is_none_or(|newest| newest.len() + bytes > chunk_bytes) {
            let chunk = Vec::with_capacity(chunk_bytes.max(bytes));
            self.size_bytes += chunk.capacity();
            self.chunks.push_back(chunk);
        }
        let number = self.first.wrapping_add(self.chunks.len() as u32 - 1);
        let newest = self.chunks.back_mut().expect("one has been pushed");
        let offset = newest.len();
        newest.resize(offset + bytes, 0);
        record.write(&mut newest[offset..]);
        position(number, offset)
    }

    pub fn pop(&mut self) -> Option<Chunk> {
        let chunk = Chunk { number: self.first, bytes: self.chunks.pop_front()? };
        self.first = self.first.wrapping_add(1);
        self.size_bytes -= chunk.bytes.capacity();
        Some(chunk)
    }

    fn locate(&self, at: Position) -> (usize, usize) {
        let chunk = (at >> OFFSET_BITS).wrapping_sub(self.first) as usize % MAX_CHUNKS;
        (chunk, at as usize * UNIT_BYTES % MAX_CHUNK_BYTES)
    }
}

impl Chunk {
    /// With the positions that they had.
    pub fn records(&self) -> impl Iterator<Item = (Position, Record<'_>)> {
        let mut offset = 0;
        std::iter::from_fn(move || {
            let record = Record::read(self.bytes.get(offset..).filter(|rest| !rest.is_empty())?);
            let at = position(self.number, offset);
            offset += record.size_bytes();
            Some((at, record))
        })
    }
}

#[test]
fn positions_stay_right_when_the_numbers_of_chunks_wrap_around() {
    let mut log = Log { first: u32::MAX - 2, ..Log::default() };
    let keys = [[0], [1], [2], [3], [4], [5]];
    let record = |key| Record { owner: Owner(1), key, value: None, uses: 0 };
    let positions = keys.each_ref().map(|key| log.push(record(key), 0));
    for (key, at) in keys.iter().zip(positions) {
        assert_eq!(log.get(at).key, key);
        assert!(log.pop().unwrap().records().map(|(at, _)| at).eq([at]));
    }
}
