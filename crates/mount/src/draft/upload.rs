//! Takes a draft's bytes from its spool to the cluster.
//!
//! A file that is written from start to end is sent as it grows, so that its close has little left
//! to wait for. If its writer then goes back on bytes that were sent, all is sent again at close.

use std::sync::Arc;
use std::time::Duration;

use tidewater_client::{Id, No, Time, Writer};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::{Draft, Spool};
use crate::error::Result;
use crate::inodes::Place;

/// The client does not copy pieces of this size.
const PIECE_BYTES: u64 = 4 << 20;

/// A file smaller than this does not fill a span, so there is nothing to send before its close.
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
    large: Semaphore,
    small: Semaphore,
}

impl Turns {
    pub fn new() -> Turns {
        Turns {
            growing: Arc::new(Semaphore::new(MAX_LARGE_UPLOADS)),
            large: Semaphore::new(MAX_LARGE_UPLOADS),
            small: Semaphore::new(MAX_SMALL_UPLOADS),
        }
    }
}

pub enum Upload {
    /// So far it was written in order, up to here.
    InOrder(u64, Option<Box<(Sending, OwnedSemaphorePermit)>>),
    /// Nothing is sent before its close.
    AtClose,
}

/// A file in the client, and how many bytes it has been given.
pub struct Sending {
    writer: Writer,
    sent: u64,
}

impl Upload {
    /// Notes that the bytes from `offset` on may have changed.
    pub fn touch(&mut self, offset: u64) {
        if matches!(self, Upload::InOrder(_, Some(stream)) if offset < stream.0.sent) {
            *self = Upload::AtClose;
        }
    }

    /// Notes a write, and sends what it completes. A failure here only leaves the work to the close.
    pub async fn follow(&mut self, draft: &Draft, spool: &Spool, offset: u64, len: u64) {
        self.touch(offset);
        let Upload::InOrder(end, stream) = self else { return };
        if offset <= *end {
            *end = (*end).max(offset + len).min(draft.size());
        }
        if stream.is_none()
            && *end >= STREAM_FROM_BYTES
            && let Some(place) = draft.place()
            && let Ok(turn) = draft.desk.turns.growing.clone().try_acquire_owned()
        {
            *stream = Sending::new(draft, &place).await.ok().map(|it| Box::new((it, turn)));
        }
        if let Some(stream) = stream
            && stream.0.send(spool, *end - *end % PIECE_BYTES).await.is_err()
        {
            *self = Upload::AtClose;
        }
    }

    /// Sends the rest, and saves the file at `place`.
    pub async fn save(&mut self, draft: &Draft, spool: &Spool, place: &Place) -> Result<Time> {
        if let Upload::InOrder(_, Some(stream)) = std::mem::replace(self, Upload::AtClose) {
            let (mut sending, _turn) = *stream;
            // What was sent long ago may have been lost to an outage since, or been given up.
            if sending.send(spool, draft.size()).await.is_ok() {
                match sending.close(draft, place).await {
                    Err(error) if error.is(No::Fenced) => {}
                    saved => return Ok(saved?),
                }
            }
        }
        let Turns { large, small, .. } = &draft.desk.turns;
        let turns = if draft.size() > PIECE_BYTES { large } else { small };
        let _turn = turns.acquire().await;
        let mut sending = Sending::new(draft, place).await?;
        sending.send(spool, draft.size()).await?;
        Ok(sending.close(draft, place).await?)
    }
}

impl Sending {
    async fn new(draft: &Draft, place: &Place) -> Result<Sending> {
        let (client, Id::File(earlier)) = (draft.client(), draft.attributes().stat.id) else {
            unreachable!("a draft is a file")
        };
        let key = draft.outline.lock().key;
        let writer = client
            .writer_with(
                place,
                tidewater_client::Onto::Nothing,
                key,
                earlier.born() + Duration::from_secs(1),
            )
            .await?;
        draft.outline.lock().stat.id = Id::File(writer.id());
        Ok(Sending { writer, sent: 0 })
    }

    async fn send(&mut self, spool: &Spool, end: u64) -> Result<()> {
        while self.sent < end {
            let len = PIECE_BYTES.min(end - self.sent);
            self.writer.write(spool.read(self.sent, len as usize).await?).await?;
            self.sent += len;
        }
        Ok(())
    }

    async fn close(mut self, draft: &Draft, place: &Place) -> tidewater_client::Result<Time> {
        draft.outline.lock().describe(self.writer.set_path(place)?);
        Ok(self.writer.close().await?.time)
    }
}
