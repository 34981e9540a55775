//! Takes a draft's bytes to the cluster.
//!
//! A file that is written from start to end is sent as it grows, so that its save has little left
//! to wait for. If its writer then goes back on bytes that were sent, all is sent again by the save.

use std::sync::Arc;
use std::time::Duration;

use tidewater_client::{Onto, Time, Writer};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::body::{Body, PIECE_BYTES};
use super::{Draft, Origin};
use crate::error::{Error, Result};

/// Fewer bytes than this do not fill a span, so there is nothing to send before the save.
const STREAM_FROM_BYTES: u64 = 16 << 20;

/// How many growing files, and how many large closed ones, are sent at a time. Each may hold a span
/// in memory.
const MAX_LARGE_UPLOADS: usize = 8;

/// How many small files are sent at a time.
const MAX_SMALL_UPLOADS: usize = 128;

/// The turns that a mount's drafts take at uploading. Growing files have their own, since they may
/// keep one for days.
pub struct Turns {
    growing: Arc<Semaphore>,
    large: Arc<Semaphore>,
    small: Arc<Semaphore>,
}

impl Turns {
    pub fn new() -> Turns {
        let [growing, large, small] = [MAX_LARGE_UPLOADS, MAX_LARGE_UPLOADS, MAX_SMALL_UPLOADS]
            .map(|turns| Arc::new(Semaphore::new(turns)));
        Turns { growing, large, small }
    }
}

#[derive(Default)]
pub struct Upload {
    /// Where the writes since the last save began and have got to, while they come in order. Nothing
    /// once bytes that were sent have changed.
    in_order: Option<(u64, u64)>,
    stream: Option<Box<Sending>>,
    /// A new file keeps its key from one upload to the next, so each must be born later for its id to differ.
    not_before: Time,
}

/// A version in the client, which has been given the draft's bytes `from` one offset until `sent`.
pub struct Sending {
    pub writer: Writer,
    from: u64,
    sent: u64,
    _turn: OwnedSemaphorePermit,
}

impl Upload {
    /// Forgets what was sent. The draft is `size` bytes long.
    pub fn restart(&mut self, size: u64) {
        (self.in_order, self.stream) = (Some((size, size)), None);
    }

    /// How far the draft has been sent, if it is being sent as it grows.
    pub fn sent(&self) -> Option<u64> {
        self.stream.as_ref().map(|stream| stream.sent)
    }

    /// Notes that the bytes from `offset` on may have changed.
    pub fn touch(&mut self, offset: u64) {
        if self.stream.take_if(|stream| offset < stream.sent).is_some() {
            self.in_order = None;
        }
    }

    /// Notes a write, and sends what it completes. A failure here only leaves the work to the save.
    pub async fn follow(&mut self, draft: &Draft, body: &Body, offset: u64, len: u64) {
        self.touch(offset);
        let Some((start, end)) = &mut self.in_order else { return };
        if offset <= *end {
            *end = (*end).max(offset + len).min(draft.size());
        }
        let (written, end) = (end.saturating_sub(*start), *end);
        if self.stream.is_none()
            && written >= STREAM_FROM_BYTES
            && let Ok(turn) = draft.desk.turns.growing.clone().try_acquire_owned()
        {
            self.stream = self.begin(draft, turn).await.ok().map(Box::new);
            self.in_order = self.in_order.filter(|_| self.stream.is_some());
        }
        if let Some(stream) = &mut self.stream
            && stream.send(body, end - end.saturating_sub(stream.from) % PIECE_BYTES).await.is_err()
        {
            (self.in_order, self.stream) = (None, None);
        }
    }

    /// Sends the rest of what was sent as it grew, if that began `from` the right offset and is still good.
    pub async fn finish(&mut self, draft: &Draft, body: &Body, from: u64) -> Option<Sending> {
        self.in_order = None;
        let mut stream = *self.stream.take().filter(|stream| stream.from == from)?;
        stream.send(body, draft.size()).await.ok().map(|()| stream)
    }

    /// Sends all that the next save needs, from the offset `from` on.
    pub async fn send_all(&mut self, draft: &Draft, body: &Body, from: u64) -> Result<Sending> {
        let Turns { large, small, .. } = &draft.desk.turns;
        let turns = if draft.size() - from > PIECE_BYTES { large } else { small };
        let turn = turns.clone().acquire_owned().await.expect("the turns are never closed");
        let mut sending = self.begin(draft, turn).await?;
        sending.send(body, draft.size()).await.map(|()| sending)
    }

    async fn begin(&mut self, draft: &Draft, turn: OwnedSemaphorePermit) -> Result<Sending> {
        let (client, place, plan, key) = {
            let outline = draft.outline.lock();
            let key = Some(outline.key).filter(|_| outline.origin == Origin::Free);
            (outline.client.clone(), outline.place.clone(), outline.plan(), key)
        };
        let (place, (onto, from)): (_, (Onto, _)) = place.zip(plan).ok_or(Error::GONE)?;
        let writer = match key {
            Some(key) => client.writer_with(&place, onto, key, self.not_before).await?,
            None => client.writer(&place, onto).await?,
        };
        self.not_before = writer.id().born() + Duration::from_secs(1);
        Ok(Sending { writer, from, sent: from, _turn: turn })
    }
}

impl Sending {
    async fn send(&mut self, body: &Body, end: u64) -> Result<()> {
        while self.sent < end {
            let len = PIECE_BYTES.min(end - self.sent);
            self.writer.write(body.read(self.sent, len).await?).await?;
            self.sent += len;
        }
        Ok(())
    }
}
