//! Takes a draft's bytes to the cluster.
//!
//! Bytes that are written in order are sent as they come, a span at a time, so that the save has little left to wait
//! for, and the spool can let go of them. If the writer goes back on some, the save stores their spans again.
//! The unchanged spans of a large saved file are not sent at all, and neither are holes.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rangemap::{RangeMap, RangeSet};
use tidewater_client::{DirId, Excerpt, Name, Onto, Part, Time, Writer};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::backing::Backing;
use super::body::{Body, PIECE_BYTES};
use super::held::{common, range_of};
use super::{Draft, Origin, Work};
use crate::error::{Error, Result};
use crate::inodes::Place;

/// Fewer bytes than this do not fill a span, so there is nothing to send before the save.
const STREAM_FROM_BYTES: u64 = 16 << 20;

/// Once this much has been written elsewhere since a run last grew, its writer has moved on. A guess, above any header.
const STRAY_BYTES: u64 = 1 << 20;

/// A draft with fewer bytes than this in memory does not end a span for the sake of another. A guess.
const WORTH_DRAINING_BYTES: usize = 128 << 10;

/// How many growing files, and how many large closed ones, are sent at a time. Each may hold a span
/// in memory.
const MAX_LARGE_UPLOADS: usize = 8;

/// How many small files are sent at a time.
const MAX_SMALL_UPLOADS: usize = 128;

/// The turns that a mount's drafts take at uploading. A growing file takes one for each span.
pub struct Turns {
    growing: Semaphore,
    large: Arc<Semaphore>,
    small: Arc<Semaphore>,
}

impl Turns {
    pub fn new() -> Turns {
        let [growing, large, small] =
            [MAX_LARGE_UPLOADS, MAX_LARGE_UPLOADS, MAX_SMALL_UPLOADS].map(Semaphore::new);
        Turns { growing, large: large.into(), small: small.into() }
    }
}

#[derive(Default)]
pub struct Upload {
    /// Nothing once a stream has failed or a save has begun.
    run: Option<Run>,
    stream: Option<Box<Stream>>,
    /// Whether the next save is to share nothing with the last.
    is_wary: bool,
    /// A new file keeps its key from one upload to the next, so each must be born later for its id to differ.
    not_before: Time,
}

/// The writes that have come in order, give or take short gaps.
struct Run {
    range: Range<u64>,
    stray_bytes: u64,
}

/// A version in the client, which has been given the draft's bytes `from` one offset until `sent`.
struct Stream {
    writer: Writer,
    from: u64,
    sent: u64,
    /// Up to here the body knows that they are stored.
    released: u64,
    span_bytes: u64,
    /// Those that have changed since they were given.
    stale: RangeSet<u64>,
}

/// A writer that has been given all that a save needs.
pub struct Sending {
    pub writer: Writer,
    /// Whether it relies on bytes that were stored before the save began.
    pub is_shortcut: bool,
    _turn: OwnedSemaphorePermit,
}

impl Run {
    fn is_extended_by(&self, write: &Range<u64>) -> bool {
        let Range { start, end } = self.range;
        write.end > end && (start..=end + (write.end - write.start)).contains(&write.start)
    }
}

impl Upload {
    /// Forgets what was sent. The draft is `size` bytes long.
    pub fn restart(&mut self, size: u64) {
        let run = Run { range: size..size, stray_bytes: 0 };
        (self.run, self.stream, self.is_wary) = (Some(run), None, false);
    }

    /// Sends no more before the next save, if there is one.
    fn stop(&mut self) {
        (self.run, self.stream) = (None, None);
    }

    /// Sends no more before the next save, which may use what has been sent.
    pub fn pause(&mut self) {
        self.run = None;
    }

    /// A [shortcut](Sending::is_shortcut) has failed, and is not to be taken again.
    pub fn distrust(&mut self) {
        self.is_wary = true;
    }

    /// How far the draft has been sent, if it is being sent as it grows.
    pub fn sent(&self) -> Option<u64> {
        self.stream.as_ref().map(|stream| stream.sent)
    }

    /// Notes that the draft has been made `size` bytes long.
    pub fn resized(&mut self, size: u64) {
        self.stream.take_if(|stream| size < stream.sent);
        if let Some(Run { range, .. }) = &mut self.run
            && size < range.end
        {
            *range = if self.stream.is_some() { range.start.min(size)..size } else { size..size };
        }
    }

    /// Writes to the `body`. Bytes that are soon to be sent need no room in the spool: they can wait for memory.
    pub async fn write(
        &mut self,
        draft: &Draft,
        body: &mut Body,
        offset: u64,
        bytes: Bytes,
    ) -> Result<()> {
        let range = range_of(offset, &bytes);
        let Some(run) = self.run.as_ref().filter(|run| run.is_extended_by(&range)) else {
            return body.write(offset, bytes).await;
        };
        let written = run.range.clone();
        match body.write_to_send(offset, bytes.clone(), Duration::ZERO).await {
            Err(Error(libc::ENOSPC)) => {}
            outcome => return outcome,
        }
        for other in draft.draft_table.uploading().into_iter().filter(|it| it.ino != draft.ino) {
            draft.draft_table.runtime.spawn(other.free_memory());
        }
        if !written.is_empty() {
            self.advance(draft, body, true).await;
        }
        let timeout =
            self.run.as_ref().map_or(Duration::ZERO, |_| draft.draft_table.client.timeout());
        match body.write_to_send(offset, bytes.clone(), timeout).await {
            Err(Error(libc::ENOSPC)) => body.write(offset, bytes).await,
            outcome => outcome,
        }
    }

    /// Notes a write that has been made, and sends what it completes.
    pub async fn follow(&mut self, draft: &Draft, body: &mut Body, write: Range<u64>) {
        if let Some(Stream { from, sent, stale, .. }) = self.stream.as_deref_mut() {
            stale.extend(Some(common(&write, &(*from..*sent))).filter(|it| !it.is_empty()));
        }
        let Some(run) = &mut self.run else { return };
        if run.is_extended_by(&write) {
            (run.range.end, run.stray_bytes) = (write.end, 0);
        } else if self.stream.is_none() && !run.range.contains(&write.start) {
            run.stray_bytes += write.end - write.start;
            if run.stray_bytes >= STRAY_BYTES {
                *run = Run { range: write, stray_bytes: 0 };
            }
        }
        // A file without a name is never saved, so it is sent only once the spool is full.
        let is_long = run.range.end - run.range.start >= STREAM_FROM_BYTES;
        if self.stream.is_some() || (is_long && draft.place().is_some()) {
            self.advance(draft, body, false).await;
        }
    }

    /// Comes before a note, which needs each byte in the spool's file or in the cluster. If the spool is short of room,
    /// this stores those that are in memory.
    pub async fn drain_if_short(&mut self, draft: &Draft, body: &mut Body) {
        let is_long = |run: &Run| run.range.end - run.range.start >= STRAY_BYTES;
        if self.run.as_ref().is_some_and(is_long) && body.spool.is_short_of_room() {
            self.advance(draft, body, true).await;
        }
    }

    /// Sends the run's whole spans, or if it `drains`, all of it, and waits until that is stored. A failure only leaves
    /// the work to the save.
    async fn advance(&mut self, draft: &Draft, body: &mut Body, drains: bool) {
        let Some(Range { start, end }) = self.run.as_ref().map(|it| it.range.clone()) else {
            return;
        };
        let advance = async {
            if self.stream.is_none() {
                let (onto, from) = draft.outline.lock().plan().ok_or(Error::GONE)?;
                let skips =
                    !onto.appends() && start >= STREAM_FROM_BYTES && body.base_to_share().is_some();
                let from = if skips { start } else { from };
                self.stream = Some(self.begin(draft, body, (onto, from)).await?.into());
            }
            let stream = self.stream.as_mut().expect("it has begun");
            while stream.sent + if drains { 1 } else { stream.span_bytes } <= end {
                let _turn = draft.draft_table.turns.growing.acquire().await;
                stream.span_bytes = stream.writer.span_bytes().await?;
                let next = stream.sent + stream.span_bytes;
                if drains || next <= end {
                    stream.send_until(body, next.min(end)).await?;
                }
            }
            if drains {
                stream.writer.flush().await?;
            }
            stream.release(body).await
        };
        if advance.await.is_err() {
            self.stop();
        }
    }

    /// Gives a writer all that a save `onto` that needs, `from` an offset on.
    pub async fn send(
        &mut self,
        draft: &Draft,
        body: &mut Body,
        plan: (Onto, u64),
    ) -> Result<Sending> {
        let ((onto, from), size) = (plan, draft.size());
        let may_patch = !onto.appends();
        let shares = may_patch && !self.is_wary && body.base_to_share().is_some();
        let parts = may_patch.then(|| body.parts(size, shares));
        let stream = self.stream.take().filter(|it| it.from == from || shares);
        self.run = None;
        let Turns { large, small, .. } = &draft.draft_table.turns;
        let left = size - stream.as_ref().map_or(from, |it| it.sent);
        let turns = if left > PIECE_BYTES { large } else { small };
        let _turn = turns.clone().acquire_owned().await.expect("the turns are never closed");
        if let Some(stream) = stream
            && let Ok(writer) = stream.finish(body, size, parts.clone()).await
        {
            return Ok(Sending { writer, is_shortcut: true, _turn });
        }
        body.spool.settle_copies(0).await;
        let writer = self.begin(draft, body, plan).await?.finish(body, size, parts).await?;
        Ok(Sending { writer, is_shortcut: shares, _turn })
    }

    async fn begin(&mut self, draft: &Draft, body: &Body, plan: (Onto, u64)) -> Result<Stream> {
        let (client, place, secret) = {
            let outline = draft.outline.lock();
            let secret = Some(outline.secret).filter(|_| outline.origin == Origin::Free);
            (outline.client.clone(), outline.place.clone(), secret)
        };
        let (place, (onto, from)) = match place {
            Some(place) => (place, plan),
            // Only a save would look at the name.
            None => (Place { dir: DirId::ROOT, name: Name::new("-")? }, (Onto::Nothing, plan.1)),
        };
        let mut writer = match secret {
            Some(secret) => client.writer_with(&place, onto, secret, self.not_before).await?,
            None => client.writer_with(&place, onto, client.new_secret(), Time::ZERO).await?,
        };
        if let Some(base) = body.base_to_share().filter(|_| !onto.appends()) {
            writer.set_home(base.home)?;
        }
        self.not_before = writer.id().born() + Duration::from_secs(1);
        let stale = RangeSet::new();
        Ok(Stream { writer, from, sent: from, released: from, span_bytes: 1, stale })
    }
}

impl Stream {
    async fn send_until(&mut self, body: &Body, end: u64) -> Result<()> {
        send(&mut self.writer, body, self.sent..end).await.map(|()| self.sent = end)
    }

    /// Tells the body which more of its bytes are stored.
    async fn release(&mut self, body: &mut Body) -> Result<()> {
        let stored = self.released..self.from + self.writer.stored_len()?;
        if !stored.is_empty() {
            for range in self.stale.gaps(&stored) {
                body.release(range, Backing::Sent(self.from, self.writer.spans())).await;
            }
            self.released = stored.end;
        }
        Ok(())
    }

    /// Gives the writer what it lacks of a draft of that `size`. A rewrite comes with its `parts`.
    async fn finish(
        mut self,
        body: &Body,
        size: u64,
        parts: Option<RangeMap<u64, Part>>,
    ) -> Result<Writer> {
        while let Some(offset) = self.stale.first().map(|it| it.start - self.from) {
            let span = self.writer.span_at(offset).await?;
            let range = self.from + span.start..self.from + span.end;
            self.writer.rewrite_span(span.start, body.stretches(range.clone()).await?).await?;
            self.stale.remove(range);
        }
        let (has_skipped, mut parts) =
            (parts.is_some() && self.from > 0, parts.unwrap_or_default());
        parts.extend((self.from < self.sent).then_some((self.from..self.sent, Part::Written)));
        let has = |part| parts.iter().any(|(_, it)| *it == part);
        if !(has(Part::Kept) || has(Part::Hole) || has_skipped) {
            return self.send_until(body, size).await.map(|()| self.writer);
        }
        let base = if has(Part::Kept) { Some(body.base_entry().await?) } else { None };
        if let Some(base) =
            base.filter(|_| parts.len() == 1 && body.original().is_some_and(|it| it.size == size))
        {
            self.writer.join(&[Excerpt::whole(base.clone())]).await.map_err(Error::of_base)?;
            return Ok(self.writer);
        }
        for range in Box::pin(self.writer.patch(base, &Vec::from_iter(parts)))
            .await
            .map_err(Error::of_base)?
        {
            send(&mut self.writer, body, range).await?;
        }
        Ok(self.writer)
    }
}

async fn send(writer: &mut Writer, body: &Body, range: Range<u64>) -> Result<()> {
    for start in range.clone().step_by(PIECE_BYTES as usize) {
        for stretch in body.stretches(start..range.end.min(start + PIECE_BYTES)).await? {
            writer.write(stretch).await?;
        }
    }
    Ok(())
}

impl Draft {
    /// Stores what it has in memory, for another draft that finds room neither there nor in the spool.
    async fn free_memory(self: Arc<Draft>) {
        let Ok(_alone) = self.freeing.try_lock() else { return };
        let Work { upload, body, fate, .. } = &mut *self.work.lock().await;
        if !fate.has_ended() && body.spool.held_bytes() >= WORTH_DRAINING_BYTES {
            upload.advance(&self, body, true).await;
        }
    }

    /// Frees the memory of a writer that has paused. And the cluster erases the spans of a file that stays unsaved, so
    /// they are stored anew in good time. The spool's copy is no reason to wait: it goes when the room is needed.
    pub async fn tend_upload(self: Arc<Draft>) {
        let Ok(_alone) = self.tending.try_lock() else { return };
        Box::pin(self.insure()).await;
        let Work { upload, body, fate, .. } = &mut *self.work.lock().await;
        if fate.has_ended() {
            return;
        }
        body.spool.settle_copies(0).await;
        let client = &self.draft_table.client;
        let is_old = |born: Time| client.now().since(born) >= client.map().care.abandon_after / 2;
        if let Some((_, sent)) = body.uploaded().filter(|it| is_old(it.0)) {
            // The run goes on where it is. The file may be longer, by a hole or by saved bytes.
            let run = upload.run.take().map_or(sent.clone(), |it| it.range);
            let range = run.start.min(sent.start)..run.end.max(sent.end);
            (upload.run, upload.stream) = (Some(Run { range, stray_bytes: 0 }), None);
            upload.advance(&self, body, true).await;
            if upload.stream.is_none() {
                body.spool.settle_copies(0).await;
                body.rely_on_copies();
            }
        } else if upload.stream.is_some() {
            upload.advance(&self, body, false).await;
        }
        body.spool.spill_if_idle().await;
    }
}
