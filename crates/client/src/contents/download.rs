//! Reads of the spans that one upload stored. A read fetches only the pages that it needs.

use std::ops::Range;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use tidewater_blocks::crc32c_extend;
use tidewater_protocol::{FileId, FsError, RpcError, Time};

use super::stored_file::StoredFile;
use crate::error::IsNo;
use crate::{Error, Result};

/// How many spans one long read fetches at a time.
const PARALLEL_SPANS: usize = 4;

/// The contents of an open file.
pub(crate) struct Download {
    file: StoredFile,
    /// Where each span ends in the file.
    ends: Vec<u64>,
}

impl Download {
    pub(super) fn new(file: StoredFile, size: u64) -> Result<Download> {
        if file.layout.size() != size {
            return Err(mismatch(file.id));
        }
        let ends = file.layout.spans.iter().scan(0, |end, span| {
            *end += u64::from(span.len);
            Some(*end)
        });
        Ok(Download { ends: ends.collect(), file })
    }

    /// Whether its home says that it has been purged.
    pub async fn is_purged(&self, seen: Time) -> bool {
        let StoredFile { client, id, slice, .. } = &self.file;
        let Some((key, _)) = slice else {
            return client.layout(*id, seen).await.is_no(FsError::NotFound);
        };
        client.slice_layout(**key).await.is_no(FsError::NotFound)
    }

    /// Reads a range that is within the file, and gives its stretches to `take` in order.
    pub async fn read_at(&self, range: Range<u64>, mut take: impl FnMut(Bytes)) -> Result<()> {
        if range.is_empty() {
            return Ok(());
        }
        let numbers = self.number_at(range.start)..=self.number_at(range.end - 1);
        let read = |number| self.read_span(number, self.within(number, range.clone()));
        let mut parts = stream::iter(numbers).map(read).buffered(PARALLEL_SPANS);
        while let Some(stretches) = parts.try_next().await? {
            stretches.into_iter().for_each(&mut take);
        }
        Ok(())
    }

    /// The cache is given only what has been checked against the span's digest.
    async fn read_span(&self, number: usize, range: Range<usize>) -> Result<Vec<Bytes>> {
        let StoredFile { client, id, layout, .. } = &self.file;
        let fetch = |range| self.file.read_span(number, range);
        let Some(cache) = client.disk_cache() else { return fetch(range).await };
        let span = (*id, self.file.number_in_record(number), layout.spans[number]);
        Box::pin(cache.read_through(span, range, fetch)).await
    }

    /// Fails unless the checksums of the spans add up to that of the file.
    pub fn require_checksum(&self) -> Result<()> {
        let StoredFile { id, layout, .. } = &self.file;
        let crc = layout.spans.iter().copied().fold(0, crc32c_extend);
        if crc == layout.crc { Ok(()) } else { Err(mismatch(*id)) }
    }

    /// Where the span ends that holds `offset`, which is within the file.
    pub fn end_of_span(&self, offset: u64) -> u64 {
        self.ends[self.number_at(offset)]
    }

    fn number_at(&self, offset: u64) -> usize {
        self.ends.partition_point(|&end| end <= offset)
    }

    fn start_of(&self, number: usize) -> u64 {
        number.checked_sub(1).map_or(0, |previous| self.ends[previous])
    }

    /// The part of a range of the file that is in span `number`, counted from the span's start.
    fn within(&self, number: usize, range: Range<u64>) -> Range<usize> {
        let (start, end) = (self.start_of(number), self.ends[number]);
        let offset = |offset: u64| (offset.clamp(start, end) - start) as usize;
        offset(range.start)..offset(range.end)
    }
}

/// The error for a file whose parts are each sound, but do not add up to what its entry says.
pub(crate) fn mismatch(file: FileId) -> Error {
    Error::RetryLater(RpcError::Malformed(format!("file {file} does not match its checksum")))
}
