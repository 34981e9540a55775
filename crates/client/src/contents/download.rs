//! Reads of a saved file, and reading ahead of them.
//!
//! A read fetches only the pages that it needs, unless it continues a run of reads that is long
//! enough to bet on. Then whole spans are fetched ahead of it, from all of their disks at once.

use std::collections::btree_map::{BTreeMap, Entry};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::Shared;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tidewater_blocks::crc32c_extend;
use tidewater_net::Task;
use tidewater_protocol::{FileId, RpcError};
use tokio::sync::OwnedSemaphorePermit;

use super::stored_file::StoredFile;
use super::stretches::cut;
use crate::{Client, Error, Result};

/// A run of reads earns this many times its length in reading ahead.
const AHEAD_FACTOR: u64 = 32;

/// The most that one file is read ahead: two of the longest spans that writers make.
const MAX_AHEAD_BYTES: u64 = 80 << 20;

/// A kernel sends the reads of a run a little out of order. One this near its end still belongs to it.
const RUN_SLACK_BYTES: u64 = 2 << 20;

/// How many spans one long read fetches at a time.
const PARALLEL_SPANS: usize = 4;

type WholeSpan = Shared<Task<Result<Vec<Bytes>>>>;

/// The contents of an open file.
pub(crate) struct Download {
    file: Arc<StoredFile>,
    /// Where each span ends in the file.
    ends: Vec<u64>,
    ahead: Mutex<Ahead>,
    /// The CRC32C of the spans that [`Download::read_on`] has returned in full.
    streamed_crc: u32,
}

#[derive(Default)]
struct Ahead {
    /// The bytes that the latest run of reads has covered.
    run: Range<u64>,
    /// Whether the run is more than one read.
    is_running: bool,
    /// The spans that are here or on their way, by number, with their share of the client's memory.
    spans: BTreeMap<usize, (WholeSpan, Option<OwnedSemaphorePermit>)>,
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
        let (ends, file) = (ends.collect(), Arc::new(file));
        Ok(Download { file, ends, ahead: Mutex::default(), streamed_crc: 0 })
    }

    /// The client that reads, and the file.
    pub fn file(&self) -> (&Client, FileId) {
        (&self.file.client, self.file.id)
    }

    /// Reads a range that is within the file, and gives its stretches to `take` in order.
    pub async fn read_at(&self, range: Range<u64>, mut take: impl FnMut(Bytes)) -> Result<()> {
        if range.is_empty() {
            return Ok(());
        }
        self.follow(&range);
        let numbers = self.number_at(range.start)..=self.number_at(range.end - 1);
        let parts = stream::iter(numbers).map(|number| self.read_part(number, range.clone()));
        let mut parts = parts.buffered(PARALLEL_SPANS);
        while let Some(stretches) = parts.try_next().await? {
            stretches.into_iter().for_each(&mut take);
        }
        Ok(())
    }

    /// For a caller that reads the file from start to end: the stretch at `position`, never copied.
    /// The last is withheld if the whole does not match the file's checksum.
    pub async fn read_on(&mut self, position: u64) -> Result<Bytes> {
        let number = self.number_at(position);
        let whole = {
            let mut ahead = self.ahead.lock();
            ahead.forget_before(number);
            let (whole, _) =
                ahead.spans.entry(number).or_insert_with(|| (self.begin(number), None));
            let whole = whole.clone();
            self.read_ahead(&mut ahead, number, MAX_AHEAD_BYTES);
            whole
        };
        let rest = self.within(number, position..u64::MAX);
        let stretch = cut(&whole.await?, rest.clone()).swap_remove(0);
        if stretch.len() == rest.len() {
            let crc = crc32c_extend(self.streamed_crc, self.file.layout.spans[number]);
            if number + 1 == self.ends.len() && crc != self.file.layout.crc {
                return Err(mismatch(self.file.id));
            }
            self.streamed_crc = crc;
        }
        Ok(stretch)
    }

    /// Takes note of a read, and reads ahead of it as far as its run has earned.
    fn follow(&self, read: &Range<u64>) {
        let (mut ahead, first) = (self.ahead.lock(), self.number_at(read.start));
        let slack = if ahead.is_running { RUN_SLACK_BYTES } else { 0 };
        ahead.is_running = !ahead.run.is_empty() && read.start.abs_diff(ahead.run.end) <= slack;
        ahead.forget_before(first);
        if !ahead.is_running {
            ahead.run = read.clone();
            ahead.spans.retain(|&number, _| number == first);
        } else if read.end > ahead.run.end {
            let earned = (ahead.run.end - ahead.run.start).saturating_mul(AHEAD_FACTOR);
            self.read_ahead(&mut ahead, first, earned.min(MAX_AHEAD_BYTES));
            ahead.run.end = read.end;
        }
    }

    /// Begins the spans from `first` on that fit in `bytes`, and in the client's memory.
    fn read_ahead(&self, ahead: &mut Ahead, first: usize, bytes: u64) {
        let (limit, memory) =
            (self.start_of(first) + bytes, &self.file.client.shared.contents.reading_ahead);
        for number in (first..self.ends.len()).take_while(|&number| self.ends[number] <= limit) {
            if let Entry::Vacant(place) = ahead.spans.entry(number) {
                let len = self.file.layout.spans[number].len;
                let Ok(share) = memory.clone().try_acquire_many_owned(len) else { return };
                place.insert((self.begin(number), Some(share)));
            }
        }
    }

    fn begin(&self, number: usize) -> WholeSpan {
        let (file, all) = (self.file.clone(), self.within(number, 0..u64::MAX));
        let read = async move { file.read_span(number, all).await };
        self.file.client.env().spawn_owned(read).shared()
    }

    /// Reads what span `number` holds of `range`.
    async fn read_part(&self, number: usize, range: Range<u64>) -> Result<Vec<Bytes>> {
        let range = self.within(number, range);
        let whole = self.ahead.lock().spans.get(&number).map(|(whole, _)| whole.clone());
        match whole {
            Some(whole) => Ok(cut(&whole.await?, range)),
            None => self.file.read_span(number, range).await,
        }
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

impl Ahead {
    /// Drops the spans before `first`, and those that have failed: they may succeed by now.
    fn forget_before(&mut self, first: usize) {
        let has_failed =
            |whole: &WholeSpan| whole.clone().now_or_never().is_some_and(|read| read.is_err());
        self.spans
            .retain(|&number, (whole, _)| number > first || number == first && !has_failed(whole));
    }
}

/// The error for a file whose parts are each sound, but do not add up to what its entry says.
pub(crate) fn mismatch(file: FileId) -> Error {
    Error::RetryLater(RpcError::Malformed(format!("file {file} does not match its checksum")))
}
