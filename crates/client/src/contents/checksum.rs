//! The CRC32C of a file, from those of its pieces. No block is read, but of the two spans that the ends of a range may cut.

use std::ops::Range;

use crc_fast::{CrcAlgorithm, checksum_combine};
use futures::{StreamExt, TryStreamExt, stream};
use tidewater_protocol::slice::SliceKey;
use tidewater_protocol::{Contents, Extent, File, FileId, Span, Stored, Time};

use super::TailReader;
use crate::join::PIECE_BYTES;
use crate::{Client, Error, Excerpt, Result};

/// How many files are asked about at once. A guess.
const PARALLEL_FILES: usize = 16;

/// The most requests for one file. A guess that keeps the answer about as quick as an open and a first read.
const MAX_REQUESTS: usize = 32;

/// The CRC32C of those pieces so far that lie within a range of their file, and how many requests they have taken.
pub(crate) struct Checksum {
    wanted: Range<u64>,
    /// Where the next piece begins.
    offset: u64,
    /// The bytes that `crc` is of.
    covered: Option<Range<u64>>,
    crc: u32,
    requests: usize,
}

/// The CRC32C of bytes with the CRC `head`, followed by `len` bytes with the CRC `tail`.
fn crc32c_of_both(head: u32, tail: u32, len: u64) -> u32 {
    checksum_combine(CrcAlgorithm::Crc32Iscsi, head.into(), tail.into(), len) as u32
}

impl Client {
    /// The CRC32C of the `excerpts`, one after the other. Nothing if one has too many pieces.
    pub async fn crc32c(&self, excerpts: &[Excerpt]) -> Result<Option<u32>> {
        let measure = |at: usize| async move {
            let Excerpt { range, .. } = &excerpts[at];
            let crc = self.crc32c_of_excerpt(&excerpts[at]).await?;
            Ok(crc.map(|crc| (crc, range.end - range.start)))
        };
        let each = stream::iter(0..excerpts.len()).map(measure).buffered(PARALLEL_FILES);
        let each: Vec<_> = each.try_collect().await.map_err(Error::after_lookup)?;
        Ok(each
            .into_iter()
            .try_fold(0, |head, it| it.map(|(crc, len)| crc32c_of_both(head, crc, len))))
    }

    async fn crc32c_of_excerpt(&self, excerpt: &Excerpt) -> Result<Option<u32>> {
        let (Ok(file), Excerpt { found, range, .. }) = (excerpt.file(), excerpt) else {
            return Ok(None);
        };
        let Some(Checksum { covered, crc, .. }) = self.checksum(file, range, found.time).await?
        else {
            return Ok(None);
        };
        let covered = covered.unwrap_or(range.end..range.end);
        if covered == *range {
            return Ok(Some(crc));
        }
        let reader = self.open_found(found.clone()).await?;
        let read = async |mut crc, part: Range<u64>| {
            for offset in part.clone().step_by(PIECE_BYTES as usize) {
                let len = PIECE_BYTES.min(part.end - offset);
                let bytes = reader.read_at(offset, len as usize).await?;
                crc = crc32c_of_both(crc, crc_fast::crc32_iscsi(&bytes), len);
            }
            Ok::<_, Error>(crc)
        };
        let head = read(0, range.start..covered.start).await?;
        let so_far = crc32c_of_both(head, crc, covered.end - covered.start);
        read(so_far, covered.end..range.end).await.map(Some)
    }

    async fn checksum(
        &self,
        file: &File,
        wanted: &Range<u64>,
        seen: Time,
    ) -> Result<Option<Checksum>> {
        let mut checksum =
            Checksum { wanted: wanted.clone(), offset: 0, covered: None, crc: 0, requests: 0 };
        let mut is_whole = match &file.contents {
            Contents::Inline { bytes, crc } => checksum.add(*crc, bytes.len() as u64),
            Contents::Stored(stored) => checksum.add_stored(self, file.id, stored, seen).await?,
            Contents::Symlink(_) | Contents::Special(_) => false,
        };
        if let Some(tail) = TailReader::of(self, file, seen).filter(|_| is_whole) {
            is_whole = tail.add_to(&mut checksum, seen).await?;
        }
        Ok(is_whole.then_some(checksum))
    }
}

/// Each method returns false if it cannot tell, mostly because the requests have run out.
impl Checksum {
    pub(super) fn may_ask(&mut self) -> bool {
        self.requests += 1;
        self.requests <= MAX_REQUESTS
    }

    fn add(&mut self, crc: u32, len: u64) -> bool {
        if len > 0 && self.wanted_of(len) == len {
            self.crc = crc32c_of_both(self.crc, crc, len);
            self.covered.get_or_insert(self.offset..0).end = self.offset + len;
        }
        self.skip(len)
    }

    fn skip(&mut self, len: u64) -> bool {
        self.offset += len;
        true
    }

    /// How many of the next `len` bytes are wanted.
    fn wanted_of(&self, len: u64) -> u64 {
        self.wanted.end.min(self.offset + len).saturating_sub(self.wanted.start.max(self.offset))
    }

    fn add_spans(&mut self, spans: &[Span]) -> bool {
        spans.iter().all(|span| self.add(span.crc, span.len.into()))
    }

    fn add_hole(&mut self, len: u64) -> bool {
        let (before, wanted) = (self.wanted.start.saturating_sub(self.offset), self.wanted_of(len));
        // Zeros only shift the register, which starts and ends inverted.
        self.skip(before)
            && self.add(!crc32c_of_both(!0, 0, wanted), wanted)
            && self.skip(len - before - wanted)
    }

    async fn add_stored(
        &mut self,
        client: &Client,
        id: FileId,
        stored: &Stored,
        seen: Time,
    ) -> Result<bool> {
        let wanted = self.wanted_of(stored.size);
        if wanted == 0 {
            return Ok(self.skip(stored.size));
        } else if stored.layout.is_none() && !self.may_ask() {
            return Ok(false);
        }
        let layout = client.layout_of(id, stored, seen).await?;
        Ok(if wanted == stored.size {
            self.add(layout.crc, wanted)
        } else {
            self.add_spans(&layout.spans)
        })
    }

    pub(super) async fn add_extent(
        &mut self,
        client: &Client,
        extent: &Extent,
        key: SliceKey,
    ) -> Result<bool> {
        Ok(match extent {
            _ if self.wanted_of(extent.size()) == 0 => self.skip(extent.size()),
            Extent::Inline { bytes, crc } => self.add(*crc, bytes.len() as u64),
            Extent::Stored(id, stored) => self.add_stored(client, *id, stored, key.seen).await?,
            Extent::Hole(len) => self.add_hole(*len),
            Extent::Slice { .. } if !self.may_ask() => false,
            Extent::Slice { len, .. } => {
                let spans = client.slice_layout(key).await?.spans;
                let is_whole = spans.iter().map(|it| u64::from(it.len)).sum::<u64>() == *len;
                is_whole && self.add_spans(&spans)
            }
        })
    }
}

#[test]
fn the_checksum_of_a_hole_is_that_of_its_zeros() {
    for len in [1, 4096, 100_001] {
        assert_eq!(!crc32c_of_both(!0, 0, len), crc_fast::crc32_iscsi(&vec![0; len as usize]));
    }
}
