//! How a span lies in the ring: in chunks, each sealed with AES-GCM.
//!
//! The key comes from the file's id, which only those who may read the file are told, from the span's digest, which
//! allows only one text, and from the ring's secret. So a chunk's tag is its checksum, and proves that it is that chunk
//! of that span. A CRC would not do: the ring of a mount holds bytes that any user has chosen, and after a lap or a
//! crash the index may lead into them.
//!
//! The nonce is the chunk's number. It is used again only for the same bytes.

use std::io::{self, IoSliceMut};
use std::ops::Range;

use bytes::Bytes;
use ring::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use tidewater_buffers::BufferPool;
use tidewater_protocol::{FileId, Span, codec};

use super::ring::{PAGE_BYTES, Ring};
use crate::contents::stretches::cut;

/// A read is widened to whole chunks, so one of 64 KiB fetches 96 at most.
const CHUNK_BYTES: usize = 32 << 10;
const TAG_BYTES: usize = 16;

/// So many neighbours share a bucket of the index, and a record if they are stored together.
const CHUNKS_PER_GROUP: usize = 32;

/// Span `number` of a file.
#[derive(Clone, Copy)]
pub struct CachedSpan {
    pub file: FileId,
    pub number: usize,
    pub span: Span,
}

/// What one span's chunks are sealed with and filed under, in one ring.
struct Keys {
    cipher: LessSafeKey,
    name: u64,
}

impl CachedSpan {
    /// The bytes of the chunks that `range` touches.
    pub fn whole_chunks(&self, range: &Range<usize>) -> Range<usize> {
        let end = range.end.next_multiple_of(CHUNK_BYTES).min(self.span.len as usize);
        range.start / CHUNK_BYTES * CHUNK_BYTES..end
    }

    /// The bytes of a range of whole chunks, or else the numbers of the chunks that are missing or damaged.
    pub fn load(
        &self,
        ring: &Ring,
        range: Range<usize>,
        spares: &BufferPool,
    ) -> io::Result<Result<Bytes, Vec<usize>>> {
        let (keys, mut bytes) = (self.keys(ring), spares.take_filled(range.len()));
        let numbers = range.start / CHUNK_BYTES..;
        let (mut chunks, mut missing) =
            (Vec::from_iter(numbers.zip(bytes.chunks_mut(CHUNK_BYTES))), Vec::new());
        for group in chunks.chunk_by_mut(|a, b| group_of(a.0) == group_of(b.0)) {
            keys.load_group(ring, group, &mut missing)?;
        }
        // As from the cluster, a whole span has to match the checksum that its writer took.
        let is_whole = range.len() == self.span.len as usize;
        if missing.is_empty() && is_whole && crc_fast::crc32_iscsi(&bytes) != self.span.crc {
            missing.extend(0..range.len().div_ceil(CHUNK_BYTES));
        }
        let bytes = spares.lend(bytes);
        Ok(if missing.is_empty() { Ok(bytes) } else { Err(missing) })
    }

    /// Stores the chunks with those `numbers`, out of `stretches` that begin at `start` in the span. Returns
    /// how much of the ring that took.
    pub fn store(
        &self,
        ring: &Ring,
        numbers: &[usize],
        (start, stretches): (usize, &[Bytes]),
        spares: &BufferPool,
    ) -> io::Result<u64> {
        let (keys, mut taken) = (self.keys(ring), 0);
        for group in numbers.chunk_by(|&a, &b| group_of(a) == group_of(b)) {
            let mut record = spares.take(group.len() * (CHUNK_BYTES + TAG_BYTES) + PAGE_BYTES);
            let mut entries = Vec::new();
            for &number in group {
                let (from, offset) = (number * CHUNK_BYTES - start, record.len());
                for part in cut(stretches, from..from + CHUNK_BYTES) {
                    record.extend_from_slice(&part);
                }
                let text = &mut record[offset..];
                let tag = keys.cipher.seal_in_place_separate_tag(nonce(number), Aad::empty(), text);
                record.extend(tag.expect("a chunk is short").as_ref());
                entries.push((keys.of(number), offset));
            }
            record.resize(record.len().next_multiple_of(PAGE_BYTES), 0);
            taken += record.len() as u64;
            ring.append(&spares.lend(record), keys.of(group_of(group[0])), &entries)?;
        }
        Ok(taken)
    }

    fn keys(&self, ring: &Ring) -> Keys {
        let identity = codec::encode(&(self.file, self.number as u64, self.span));
        let mut derived = blake3::Hasher::new_keyed(ring.secret()).update(&identity).finalize_xof();
        let (mut key, mut name) = ([0; 16], [0; 8]);
        derived.fill(&mut key);
        derived.fill(&mut name);
        let cipher = UnboundKey::new(&AES_128_GCM, &key).expect("the key has the right length");
        Keys { cipher: LessSafeKey::new(cipher), name: u64::from_le_bytes(name) }
    }
}

impl Keys {
    /// What the index knows the chunk or the group with that number by.
    fn of(&self, number: usize) -> u64 {
        self.name.wrapping_add(number as u64)
    }

    /// Fills the chunks of one group, each given with its number. Those that lie end to end take one read.
    fn load_group(
        &self,
        ring: &Ring,
        chunks: &mut [(usize, &mut [u8])],
        missing: &mut Vec<usize>,
    ) -> io::Result<()> {
        let bucket = ring.bucket(self.of(group_of(chunks[0].0)))?;
        let position = |number| bucket.get(self.of(number));
        let end = |number| Some(position(number)?.wrapping_add((CHUNK_BYTES + TAG_BYTES) as u64));
        for run in chunks.chunk_by_mut(|a, b| end(a.0) == position(b.0)) {
            let Some(start) = position(run[0].0) else {
                missing.extend(run.iter().map(|(number, _)| number));
                continue;
            };
            let mut tags = vec![[0; TAG_BYTES]; run.len()];
            let parts =
                run.iter_mut().zip(&mut tags).flat_map(|((_, text), tag)| [&mut **text, tag]);
            ring.read(start, &mut Vec::from_iter(parts.map(IoSliceMut::new)))?;
            for ((number, text), tag) in run.iter_mut().zip(tags) {
                let (nonce, aad) = (nonce(*number), Aad::empty());
                if self
                    .cipher
                    .open_in_place_separate_tag(nonce, aad, tag.into(), text, 0..)
                    .is_err()
                {
                    missing.push(*number);
                }
            }
        }
        Ok(())
    }
}

fn group_of(chunk: usize) -> usize {
    chunk / CHUNKS_PER_GROUP
}

fn nonce(chunk: usize) -> Nonce {
    let mut bytes = [0; 12];
    bytes[..8].copy_from_slice(&(chunk as u64).to_le_bytes());
    Nonce::assume_unique_for_key(bytes)
}
