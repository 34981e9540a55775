//! Cuts a stream of bytes into spans, and stores several of them at a time.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use crc_fast::{CrcAlgorithm, Digest};
use futures::FutureExt;
use tidewater_blocks::crc32c_extend;
use tidewater_net::Task;
use tidewater_protocol::block::FULL_BLOCK_BYTES;
use tidewater_protocol::block::{MAX_BLOCK_BYTES, WriteKey};
use tidewater_protocol::volume::Geometry;
use tidewater_protocol::write::NewContents;
use tidewater_protocol::{FileId, FsError, Layout, MAX_INLINE_BYTES, MAX_SPANS, RpcError, Span};
use tokio::time::Instant;

use super::confirming::Whereabouts;
use super::placing::Placed;
use super::tenure::Tenure;
use super::{UnsavedSpans, append};
use crate::{Client, Error, Result};

// A span cannot be cut again, since later ones have their numbers. So any volume must be able to take it.
const _: () = assert!(Geometry::Wide.data() * FULL_BLOCK_BYTES <= MAX_BLOCK_BYTES);

/// A file has one more span on its way for each that is stored promptly, and half as many for each
/// that is slow. Otherwise a slow cluster would be sent so much at once that all of it timed out.
const FIRST_WINDOW: usize = 2;
const MAX_WINDOW: usize = 8;
const SLOW_SPAN: Duration = Duration::from_secs(2);

/// Shorter writes are joined as they come. Longer ones are left to the thread that codes their span.
const SHORT_BYTES: usize = 64 << 10;

/// The contents of a file that is being written.
pub(crate) struct Upload {
    client: Client,
    pub tenure: Arc<Tenure>,
    /// The next span: its stretches, and short ones after those that are being joined.
    stretches: Vec<Bytes>,
    joined: Bytes,
    /// Of the next span's bytes, as they were handed in.
    digest: Digest,
    /// Where each span ends that has been sent.
    ends: Vec<u64>,
    /// Where spans are yet to end, even if they are not full.
    early_ends: BTreeSet<u64>,
    /// The spans on their way, each of which ends with how long it took.
    storing: VecDeque<Task<Result<(Placed, Duration)>>>,
    /// How many of those there may be.
    window: usize,
    pub stored: UnsavedSpans,
    pub whereabouts: Whereabouts,
    /// Once bytes have been lost, nothing may succeed: the file would be saved without them.
    broken: Option<Error>,
}

impl Upload {
    pub fn new(client: Client, file: FileId, key: WriteKey) -> Upload {
        let tenure = Arc::new(Tenure::new(client.clone(), file, key));
        let layout = Layout { origin: client.region(), crc: 0, spans: Vec::new() };
        let mut stored = UnsavedSpans::new(file, layout);
        stored.tenure = Some(tenure.clone());
        Upload {
            stretches: Vec::new(),
            joined: Bytes::new(),
            ends: Vec::new(),
            early_ends: BTreeSet::new(),
            digest: Digest::new(CrcAlgorithm::Crc32Iscsi),
            storing: VecDeque::new(),
            window: FIRST_WINDOW,
            stored,
            whereabouts: Whereabouts::new(client.clone(), tenure.attempts.clone()),
            tenure,
            broken: None,
            client,
        }
    }

    /// Whether no block has its file's id yet, even after so many more bytes.
    pub async fn stays_unsent(&self, more_bytes: usize) -> Result<bool> {
        let len = self.unsent_len() + more_bytes;
        Ok(self.is_unsent() && (len < FULL_BLOCK_BYTES || (len as u64) < self.span_bytes().await?))
    }

    /// Whether no block has its file's id yet.
    pub fn is_unsent(&self) -> bool {
        self.ends.is_empty()
    }

    /// Gives the bytes so far, none of which may have been sent, to another id.
    pub fn set_file(&mut self, file: FileId, key: WriteKey) {
        assert!(self.is_unsent(), "a block's name has its file's id");
        let new = Upload::new(self.client.clone(), file, key);
        (self.tenure, self.stored, self.whereabouts) = (new.tenure, new.stored, new.whereabouts);
    }

    /// Appends `bytes`. It waits only while too much is on its way.
    pub async fn write(&mut self, bytes: Bytes) -> Result<()> {
        self.begin_step()?;
        let result = self.take(bytes).await;
        self.end_step(result)
    }

    /// Has a span end at each of these offsets that more bytes follow.
    pub fn end_spans_at(&mut self, mut ends: BTreeSet<u64>) {
        self.early_ends = ends.split_off(&self.len());
    }

    /// If the caller drops its future before [`Upload::end_step`], the upload stays broken.
    pub fn begin_step(&mut self) -> Result<()> {
        self.broken.clone().map_or(Ok(()), Err)?;
        self.broken = Some(FsError::Invalid.into());
        Ok(())
    }

    pub fn end_step(&mut self, result: Result<()>) -> Result<()> {
        self.broken = result.clone().err();
        result
    }

    async fn take(&mut self, mut bytes: Bytes) -> Result<()> {
        while !bytes.is_empty() {
            if self.early_ends.remove(&self.len()) && self.unsent_len() > 0 {
                self.send_next().await?;
            }
            let to_end = self.early_ends.first().map_or(u64::MAX, |end| end - self.len()) as usize;
            let room = FULL_BLOCK_BYTES - self.unsent_len() % FULL_BLOCK_BYTES;
            let part = bytes.split_to(bytes.len().min(room).min(to_end));
            let (ends_block, is_long) = (part.len() == room, self.len() >= FULL_BLOCK_BYTES as u64);
            self.digest.update(&part);
            if part.len() < SHORT_BYTES || !self.joined.is_empty() {
                let expected_len = if is_long { self.joined.len() + room.min(to_end) } else { 0 };
                append(&mut self.joined, part, expected_len);
            } else {
                self.stretches.push(part);
            }
            if ends_block {
                self.end_joining();
                if self.unsent_len() as u64 >= self.span_bytes().await? {
                    self.send_next().await?;
                }
            }
        }
        Ok(())
    }

    fn end_joining(&mut self) {
        self.stretches.extend(Some(std::mem::take(&mut self.joined)).filter(|it| !it.is_empty()));
    }

    /// How long a full span is, in the volumes that are open now.
    pub async fn span_bytes(&self) -> Result<u64> {
        Ok((self.client.blocks_in_a_span().await? * FULL_BLOCK_BYTES) as u64)
    }

    /// How many bytes have been written.
    pub fn len(&self) -> u64 {
        self.start_of(self.ends.len()) + self.digest.get_amount()
    }

    fn unsent_len(&self) -> usize {
        self.digest.get_amount() as usize
    }

    fn start_of(&self, number: usize) -> u64 {
        number.checked_sub(1).map_or(0, |previous| self.ends[previous])
    }

    /// How many of the first bytes are durable. It does not wait.
    pub fn stored_len(&mut self) -> Result<u64> {
        self.begin_step()?;
        let result = self.record_finished();
        self.end_step(result)?;
        Ok(self.start_of(self.stored.layout.lock().spans.len()))
    }

    /// Ends the next span where it is, and waits until every block is durable.
    pub async fn flush(&mut self) -> Result<()> {
        self.begin_step()?;
        let flush = async {
            if self.unsent_len() > 0 {
                self.send_next().await?;
            }
            self.wait_for_all_but(0).await
        };
        let result = flush.await;
        self.end_step(result)
    }

    /// The bytes of the span that holds `offset`. If that is the next span, it ends where it is.
    pub async fn span_at(&mut self, offset: u64) -> Result<Range<u64>> {
        if offset >= self.start_of(self.ends.len()) {
            self.flush().await?;
        }
        let number = self.ends.partition_point(|&end| end <= offset);
        Ok(self.start_of(number)..*self.ends.get(number).ok_or(FsError::Invalid)?)
    }

    /// Stores other bytes, just as many, in place of the span that begins at `start`. A block's name has the digest of
    /// its span, so the two do not collide, and the saved layout says which is the file's.
    pub async fn rewrite_span(&mut self, start: u64, stretches: Vec<Bytes>) -> Result<()> {
        let mut digest = Digest::new(CrcAlgorithm::Crc32Iscsi);
        stretches.iter().for_each(|stretch| digest.update(stretch));
        let number = self.ends.binary_search(&start.saturating_add(digest.get_amount())).ok();
        let number = number.filter(|&it| self.start_of(it) == start).ok_or(FsError::Invalid)?;
        self.begin_step()?;
        let result = self.send(number, stretches, digest).await;
        self.end_step(result)
    }

    /// Waits until every block is durable, and returns what to save.
    pub async fn finish(&mut self) -> Result<NewContents> {
        if self.ends.is_empty() && self.unsent_len() <= MAX_INLINE_BYTES {
            self.begin_step()?;
            let (bytes, crc) = (std::mem::take(&mut self.joined), self.digest.finalize() as u32);
            return Ok(NewContents::Inline { bytes, crc });
        }
        self.flush().await?;
        self.begin_step()?;
        let layout = self.stored.layout();
        let crc = layout.spans.iter().copied().fold(0, crc32c_extend);
        Ok(NewContents::Stored(Layout { crc, ..layout }))
    }

    /// See [`Whereabouts::confirm`]. Returns the spans, some of which may have been stored anew.
    pub async fn confirm(&mut self, since: Instant) -> Result<Vec<Span>> {
        let confirmed = self.whereabouts.confirm(since).await;
        self.stored.layout.lock().spans = self.whereabouts.spans();
        confirmed.map(|()| self.whereabouts.spans())
    }

    async fn send_next(&mut self) -> Result<()> {
        if self.ends.len() == MAX_SPANS {
            return Err(FsError::TooLarge.into());
        }
        self.end_joining();
        self.ends.push(self.len());
        let digest = std::mem::replace(&mut self.digest, Digest::new(CrcAlgorithm::Crc32Iscsi));
        let stretches = std::mem::take(&mut self.stretches);
        self.send(self.ends.len() - 1, stretches, digest).await
    }

    async fn send(&mut self, number: usize, stretches: Vec<Bytes>, digest: Digest) -> Result<()> {
        let (len, crc) = (digest.get_amount() as usize, digest.finalize() as u32);
        self.record_finished()?;
        self.wait_for_all_but(self.window - 1).await?;
        let (client, attempts) = (self.client.clone(), self.tenure.attempts.clone());
        let room = client.shared.contents.uploading.take(len).await;
        self.storing.push_back(self.client.env().spawn_owned(async move {
            let (_room, began) = (room, Instant::now());
            let placed = client.store_span(&attempts, number as u32, stretches, len).await;
            let placed = placed.map_err(Error::before_write)?;
            if placed.span.crc != crc {
                let changed = RpcError::Malformed("bytes changed in the writer's memory".into());
                return Err(Error::Refused(changed));
            }
            Ok((placed, began.elapsed()))
        }));
        Ok(())
    }

    fn record_finished(&mut self) -> Result<()> {
        while let Some(stored) = self.storing.front_mut().and_then(FutureExt::now_or_never) {
            self.storing.pop_front();
            self.record(stored?);
        }
        Ok(())
    }

    async fn wait_for_all_but(&mut self, spans: usize) -> Result<()> {
        while self.storing.len() > spans
            && let Some(storing) = self.storing.pop_front()
        {
            self.record(storing.await?);
        }
        Ok(())
    }

    fn record(&mut self, (placed, took): (Placed, Duration)) {
        let (span, number) = (placed.span.span(), placed.span.number as usize);
        self.whereabouts.note(placed);
        let spans = &mut self.stored.layout.lock().spans;
        match spans.get_mut(number) {
            Some(rewritten) => *rewritten = span,
            None => spans.push(span),
        }
        let window = if took < SLOW_SPAN { self.window + 1 } else { self.window / 2 };
        self.window = window.clamp(1, MAX_WINDOW);
    }
}
