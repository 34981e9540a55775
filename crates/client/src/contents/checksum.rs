//! The CRC32C of a whole file, from those of its pieces. No block is read.

use crc_fast::{CrcAlgorithm, checksum_combine};
use futures::{StreamExt, TryStreamExt, stream};
use tidewater_protocol::slice::SliceKey;
use tidewater_protocol::{Contents, Entry, Extent, File, FileId, Stored, Time};

use super::TailReader;
use crate::{Client, Error, Excerpt, Result};

/// How many files are asked about at once. A guess.
const PARALLEL_FILES: usize = 16;

/// The most requests for one file. A guess that keeps the answer about as quick as an open and a first read.
const MAX_REQUESTS: usize = 32;

/// The CRC32C of the pieces so far, and how many requests they have taken.
#[derive(Default)]
pub(crate) struct Checksum {
    crc: u32,
    requests: usize,
}

/// The CRC32C of bytes with the CRC `head`, followed by `len` bytes with the CRC `tail`.
fn crc32c_of_both(head: u32, tail: u32, len: u64) -> u32 {
    checksum_combine(CrcAlgorithm::Crc32Iscsi, head.into(), tail.into(), len) as u32
}

impl Client {
    /// The CRC32C of the `excerpts`, one after the other. Nothing if one is less than its file, or has too many pieces.
    pub async fn crc32c(&self, excerpts: &[Excerpt]) -> Result<Option<u32>> {
        let measure = |at: usize| async move {
            let Excerpt { found, range, .. } = &excerpts[at];
            match &found.value.entry {
                Entry::File(file) if *range == (0..file.size()) => {
                    Ok(self.crc32c_of_file(file, found.time).await?.map(|crc| (crc, range.end)))
                }
                _ => Ok(None),
            }
        };
        let each = stream::iter(0..excerpts.len()).map(measure).buffered(PARALLEL_FILES);
        let each: Vec<_> = each.try_collect().await.map_err(Error::after_lookup)?;
        Ok(each
            .into_iter()
            .try_fold(0, |head, it| it.map(|(crc, len)| crc32c_of_both(head, crc, len))))
    }

    async fn crc32c_of_file(&self, file: &File, seen: Time) -> Result<Option<u32>> {
        let mut checksum = Checksum::default();
        let mut is_whole = match &file.contents {
            Contents::Inline { bytes, crc } => checksum.add(*crc, bytes.len() as u64),
            Contents::Stored(stored) => checksum.add_stored(self, file.id, stored, seen).await?,
            Contents::Symlink(_) | Contents::Special(_) => false,
        };
        if let Some(tail) = TailReader::of(self, file, seen).filter(|_| is_whole) {
            is_whole = tail.add_to(&mut checksum, seen).await?;
        }
        Ok(is_whole.then_some(checksum.crc))
    }
}

/// Each method returns false if it cannot tell, mostly because the requests have run out.
impl Checksum {
    pub(super) fn may_ask(&mut self) -> bool {
        self.requests += 1;
        self.requests <= MAX_REQUESTS
    }

    fn add(&mut self, crc: u32, len: u64) -> bool {
        self.crc = crc32c_of_both(self.crc, crc, len);
        true
    }

    async fn add_stored(
        &mut self,
        client: &Client,
        id: FileId,
        stored: &Stored,
        seen: Time,
    ) -> Result<bool> {
        Ok(match &stored.layout {
            Some(layout) => self.add(layout.crc, stored.size),
            None => {
                self.may_ask()
                    && self.add(client.layout_of(id, stored, seen).await?.crc, stored.size)
            }
        })
    }

    pub(super) async fn add_extent(
        &mut self,
        client: &Client,
        extent: &Extent,
        key: SliceKey,
    ) -> Result<bool> {
        Ok(match extent {
            Extent::Inline { bytes, crc } => self.add(*crc, bytes.len() as u64),
            Extent::Stored(id, stored) => self.add_stored(client, *id, stored, key.seen).await?,
            // Zeros only shift the register, which starts and ends inverted.
            Extent::Hole(len) => self.add(!crc32c_of_both(!0, 0, *len), *len),
            Extent::Slice { .. } if !self.may_ask() => false,
            Extent::Slice { len, .. } => {
                let spans = client.slice_layout(key).await?.spans;
                let is_whole = spans.iter().map(|it| u64::from(it.len)).sum::<u64>() == *len;
                is_whole && spans.iter().all(|span| self.add(span.crc, span.len.into()))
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
