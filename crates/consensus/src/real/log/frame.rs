//! The bytes of one write to the log.
//!
//! ```text
//! frame = checksum (8), sequence (4), size of the summary (4), size of the entries (4), secret (8),
//!         summary, entries
//! entry = size of the data (4), term (8), data
//! ```
//!
//! A checksum covers the rest of its frame, and is seeded with that of the frame before. So the frames
//! that are left from a segment's last use never pass for the next ones of this use.

use std::num::NonZeroU32;
use std::ops::Range;

use bytes::{Buf, BufMut, Bytes};
use serde::{Deserialize, Serialize};
use tidewater_protocol::{GroupId, codec};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::Entry;

pub const HEAD_BYTES: usize = 28;
const SECRET_AT: usize = 20;
const CHECKSUM_BYTES: usize = 8;
const ENTRY_HEAD_BYTES: usize = 12;

/// Counts the uses of segments, from 1.
pub type Sequence = u32;

/// A random number that is in all frames of one log, and never leaves its files. Entries hold bytes that
/// users chose, and this keeps those from passing for frames.
pub type Secret = u64;

/// All of a write but its entries.
#[derive(Serialize, Deserialize)]
pub struct Summary {
    pub header: Bytes,
    pub changes: Vec<Change>,
}

/// What a group's log is after a write.
#[derive(Serialize, Deserialize)]
pub struct Change {
    pub group: GroupId,
    pub record: Bytes,
    pub indexes: Range<u64>,
    /// How many of the last of those entries are in this frame.
    pub added: u64,
}

pub struct Frame<'a> {
    pub bytes: &'a [u8],
    pub checksum: u64,
    pub summary: Summary,
    entries_at: usize,
}

/// Where an entry is. It has its own checksum, since it is read back without its frame.
#[derive(Clone, Copy)]
pub struct Place {
    pub sequence: Sequence,
    pub offset: u32,
    pub size_bytes: NonZeroU32,
    checksum: u32,
}

impl<'a> Frame<'a> {
    /// Encodes into `buffer` the frame that follows one with the checksum `before`.
    pub fn encode<'e>(
        buffer: &'a mut Vec<u8>,
        before: u64,
        sequence: Sequence,
        secret: Secret,
        summary: Summary,
        entries: impl Iterator<Item = &'e Entry>,
    ) -> Frame<'a> {
        buffer.clear();
        buffer.resize(HEAD_BYTES, 0);
        codec::encode_into(&summary, buffer);
        let entries_at = buffer.len();
        for Entry { term, data, .. } in entries {
            buffer.put_u32(data.len() as u32);
            buffer.put_u64(*term);
            buffer.put_slice(data);
        }
        let size = |bytes| u32::try_from(bytes).expect("what waits for the log is bounded");
        let fields = [sequence, size(entries_at - HEAD_BYTES), size(buffer.len() - entries_at)];
        let mut head = &mut buffer[CHECKSUM_BYTES..];
        fields.into_iter().for_each(|field| head.put_u32(field));
        head.put_u64(secret);
        let checksum = xxh3_64_with_seed(&buffer[CHECKSUM_BYTES..], before);
        buffer.as_mut_slice().put_u64(checksum);
        Frame { bytes: buffer, checksum, summary, entries_at }
    }

    /// The frame at the start of `bytes`, if it is whole and follows one with the checksum `before`.
    pub fn decode(bytes: &'a [u8], before: u64) -> Option<Frame<'a>> {
        let mut head = bytes.get(..HEAD_BYTES)?;
        let (checksum, _sequence) = (head.get_u64(), head.get_u32());
        let entries_at = HEAD_BYTES + head.get_u32() as usize;
        let bytes = bytes.get(..entries_at + head.get_u32() as usize)?;
        if xxh3_64_with_seed(&bytes[CHECKSUM_BYTES..], before) != checksum {
            return None;
        }
        let summary = codec::decode(&bytes[HEAD_BYTES..entries_at]).ok()?;
        Some(Frame { bytes, checksum, summary, entries_at })
    }

    /// The places of its entries, if it starts at `offset` in its segment.
    pub fn places(&self, offset: u64) -> impl Iterator<Item = Place> + use<'a> {
        let (bytes, mut at, sequence) = (self.bytes, self.entries_at, sequence_in(self.bytes));
        std::iter::from_fn(move || {
            let size = ENTRY_HEAD_BYTES + (&bytes[at..]).try_get_u32().ok()? as usize;
            let checksum = xxh3_64(bytes.get(at..at + size)?) as u32;
            let (offset, size_bytes) = (u32::try_from(offset + at as u64).ok()?, size as u32);
            at += size;
            Some(Place { sequence, offset, size_bytes: NonZeroU32::new(size_bytes)?, checksum })
        })
    }
}

/// Searches `rest` for a frame that a whole frame follows, both of one of `sequences`, and returns
/// that sequence. Only the last write can be torn by a power cut, so such a pair beyond the end of
/// a log shows that the log was cut short by damage.
///
/// The `secret` is unknown only if the log has no sound frame, and then it has lost all anyway.
pub fn find_pair(
    rest: &[u8],
    sequences: &Range<Sequence>,
    secret: Option<Secret>,
) -> Option<Sequence> {
    let is_head = |head: &[u8]| {
        sequences.contains(&sequence_in(head)) && secret.is_none_or(|it| it == secret_in(head))
    };
    let heads = rest.windows(HEAD_BYTES).enumerate();
    heads.filter(|(_, head)| is_head(head)).find_map(|(at, mut head)| {
        let (checksum, sequence) = (head.get_u64(), head.get_u32());
        let end = at + HEAD_BYTES + head.get_u32() as usize + head.get_u32() as usize;
        let is_alike = |next: &&[u8]| next.len() >= HEAD_BYTES && sequence_in(next) == sequence;
        Frame::decode(rest.get(end..).filter(is_alike)?, checksum).map(|_| sequence)
    })
}

pub fn sequence_in(head: &[u8]) -> Sequence {
    (&head[CHECKSUM_BYTES..]).get_u32()
}

pub fn secret_in(head: &[u8]) -> Secret {
    (&head[SECRET_AT..]).get_u64()
}

impl Place {
    /// The entry, if the bytes that were read here are those that were written.
    pub fn entry(&self, index: u64, mut stored: Bytes) -> Option<Entry> {
        (xxh3_64(&stored) as u32 == self.checksum).then(|| {
            let (_size, term) = (stored.get_u32(), stored.get_u64());
            Entry { index, term, data: stored }
        })
    }
}

#[cfg(test)]
tidewater_formats::pin!(Metadata: |samples| {
    let (entry, mut buffer) = (Entry { index: 1, term: 2, data: "data".into() }, Vec::new());
    let frame = Frame::encode(&mut buffer, 3, 4, 5, tidewater_formats::example(), [&entry].into_iter());
    samples.bytes("frame", frame.bytes).of::<Summary>();
});
