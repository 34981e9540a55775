//! Cuts a stream of bytes into spans, and stores several of them at a time.

use std::collections::VecDeque;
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
use tidewater_protocol::{FileId, FsError, Layout, MAX_INLINE_BYTES, MAX_SPANS, RpcError};
use tokio::time::Instant;

use super::append;
use super::confirming::Whereabouts;
use super::placing::Placed;
use crate::{Client, Error, Result};

// A span cannot be cut again, since later ones have their numbers. So any volume must be able to take it.
const _: () = assert!(Geometry::Wide.data() * FULL_BLOCK_BYTES <= MAX_BLOCK_BYTES);

/// A file has one more span on its way for each that is stored promptly, and half as many for each
/// that is slow. Otherwise a slow cluster would be sent so much at once that all of it timed out.
const FIRST_WINDOW: usize = 2;
const MAX_WINDOW: usize = 8;
const SLOW_SPAN: Duration = Duration::from_secs(2);

/// The contents of a file that is being written.
pub(crate) struct Upload {
    client: Client,
    file: FileId,
    key: WriteKey,
    /// The next span: whole blocks' worth of bytes, and the beginning of another.
    full: Vec<Bytes>,
    partial: Bytes,
    /// Of every byte, as it was handed in.
    digest: Digest,
    /// The spans on their way, each of which ends with how long it took.
    storing: VecDeque<Task<Result<(Placed, Duration)>>>,
    /// How many of those there may be.
    window: usize,
    stored: Layout,
    pub whereabouts: Whereabouts,
    /// Once bytes have been lost, nothing may succeed: the file would be saved without them.
    broken: Option<Error>,
}

impl Upload {
    pub fn new(client: Client, file: FileId, key: WriteKey) -> Upload {
        Upload {
            file,
            key,
            full: Vec::new(),
            partial: Bytes::new(),
            digest: Digest::new(CrcAlgorithm::Crc32Iscsi),
            storing: VecDeque::new(),
            window: FIRST_WINDOW,
            stored: Layout { origin: client.region(), crc: 0, spans: Vec::new() },
            whereabouts: Whereabouts::new(client.clone(), key),
            broken: None,
            client,
        }
    }

    /// Appends `bytes`. It waits only while too much is on its way.
    pub async fn write(&mut self, bytes: Bytes) -> Result<()> {
        self.broken.clone().map_or(Ok(()), Err)?;
        // This stays if the caller drops the future halfway.
        self.broken = Some(FsError::Invalid.into());
        let result = self.take(bytes).await;
        self.broken = result.clone().err();
        result
    }

    async fn take(&mut self, mut bytes: Bytes) -> Result<()> {
        while !bytes.is_empty() {
            let part = bytes.split_to(bytes.len().min(FULL_BLOCK_BYTES - self.partial.len()));
            let is_long = self.digest.get_amount() >= FULL_BLOCK_BYTES as u64;
            self.digest.update(&part);
            append(&mut self.partial, part, if is_long { FULL_BLOCK_BYTES } else { 0 });
            if self.partial.len() == FULL_BLOCK_BYTES {
                self.full.push(std::mem::take(&mut self.partial));
                if self.full.len() >= self.client.blocks_in_a_span().await? {
                    self.send_span().await?;
                }
            }
        }
        Ok(())
    }

    /// How many bytes have been written.
    pub fn len(&self) -> u64 {
        self.digest.get_amount()
    }

    /// Waits until every block is durable, and returns what to save.
    pub async fn finish(&mut self) -> Result<NewContents> {
        self.broken.replace(FsError::Invalid.into()).map_or(Ok(()), Err)?;
        let (crc, rest) = (self.digest.finalize() as u32, std::mem::take(&mut self.partial));
        if self.digest.get_amount() <= MAX_INLINE_BYTES as u64 {
            return Ok(NewContents::Inline { bytes: rest, crc });
        }
        self.full.extend(Some(rest).filter(|rest| !rest.is_empty()));
        if !self.full.is_empty() {
            self.send_span().await?;
        }
        self.wait_for_all_but(0).await?;
        if self.stored.crc != crc {
            return Err(Error::Refused(RpcError::Malformed(
                "bytes changed in the writer's memory".into(),
            )));
        }
        Ok(NewContents::Stored(self.stored.clone()))
    }

    async fn send_span(&mut self) -> Result<()> {
        while let Some(stored) = self.storing.front_mut().and_then(FutureExt::now_or_never) {
            self.storing.pop_front();
            self.record(stored?);
        }
        self.wait_for_all_but(self.window - 1).await?;
        let number = self.stored.spans.len() + self.storing.len();
        if number == MAX_SPANS {
            return Err(FsError::TooLarge.into());
        }
        let (client, file, stretches) =
            (self.client.clone(), (self.file, self.key), std::mem::take(&mut self.full));
        let len: usize = stretches.iter().map(Bytes::len).sum();
        let room = client.shared.contents.uploading.clone().acquire_many_owned(len as u32).await;
        self.storing.push_back(self.client.env().spawn_owned(async move {
            let (_room, began) = (room, Instant::now());
            let span = client.store_span(file, number as u32, stretches, len).await;
            Ok((span.map_err(Error::before_write)?, began.elapsed()))
        }));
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
        let span = placed.span.span();
        self.whereabouts.note(placed);
        self.stored.crc = crc32c_extend(self.stored.crc, span);
        self.stored.spans.push(span);
        let window = if took < SLOW_SPAN { self.window + 1 } else { self.window / 2 };
        self.window = window.clamp(1, MAX_WINDOW);
    }
}
