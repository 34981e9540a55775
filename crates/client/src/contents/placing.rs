//! Stores one span of a new file, in whichever volume will take all of it.

use std::future::pending;

use bytes::Bytes;
use tidewater_blocks::CodedSpan;
use tidewater_protocol::RpcError;
use tidewater_protocol::block::SpanId;
use tidewater_protocol::relay::Relayed;
use tidewater_protocol::volume::Site;
use tokio::sync::watch;
use tokio::time::Instant;

use super::open_volumes::Choice;
use super::tenure::Attempts;
use super::{BlockError, BlockIo, Unwritten};
use crate::retry::{Purpose, deadline_after};
use crate::{Client, Error, Result};

/// How many volumes a span tries without a pause in between.
const PROMPT_TRIES: usize = 8;

/// A span that is stored.
pub(super) struct Placed {
    pub span: SpanId,
    pub site: Site,
    /// When its last block was acknowledged.
    pub at: Instant,
}

/// How the attempt to store a span in one volume ended.
enum Attempt {
    Stored,
    Failed(Unwritten),
    /// A node stands still, and another volume does without it.
    Left,
}

impl Client {
    /// How many full blocks make a span, in the volumes that are open now.
    pub(super) async fn blocks_in_a_span(&self) -> Result<usize> {
        let deadline = deadline_after(self.timeout);
        let mut retry = self.retry(Purpose::Read, deadline);
        loop {
            match self.choose_volume(None, 0, deadline).await.map_err(Error::before_write)? {
                Some(choice) => return Ok(choice.geometry.data()),
                None => retry.recover(RpcError::NoVolume, 1).await.map_err(Error::before_write)?,
            }
        }
    }

    /// Stores one span, in one volume after another until all of its blocks are acknowledged.
    pub(super) async fn store_span(
        &self,
        attempts: &Attempts,
        number: u32,
        stretches: Vec<Bytes>,
        len: usize,
    ) -> Result<Placed> {
        let (contents, deadline) = (&self.shared.contents, deadline_after(self.timeout));
        let (io, progress) = contents.io.watched();
        let (mut io, file) = (io.with_key(attempts.key), attempts.file);
        io.timeouts.allow_for(self.shared.detector.queueing(Instant::now()));
        io.relay = Some(contents.relay.clone());
        // A span leaves a stalled node only once, or a cluster that is overloaded would get it again and again.
        let (mut retry, mut may_leave) = (self.retry(Purpose::Read, deadline), true);
        loop {
            let Some(Choice { volume, geometry, site }) =
                self.choose_volume(Some(len), number, deadline).await?
            else {
                retry.recover(RpcError::NoVolume, 1).await?;
                continue;
            };
            let stretches = stretches.clone();
            let code = move || CodedSpan::new(volume, geometry, file, number, &stretches);
            let span = contents.io.compute(len, code).await.expect("the volume was chosen to fit");
            attempts.note(span.id())?;
            let attempt = Box::pin(attempt(self, &io, &site, &span, may_leave));
            let unwritten = match progress.wait(deadline, self.timeout, attempt).await {
                Some(Attempt::Stored) => {
                    return Ok(Placed { span: span.id(), site, at: Instant::now() });
                }
                Some(Attempt::Failed(unwritten)) => Some(unwritten),
                Some(Attempt::Left) => None,
                None => return Err(self.out_of_time(RpcError::NoVolume)),
            };
            io.relay = None;
            let Some(unwritten) = unwritten else {
                may_leave = false;
                continue;
            };
            tracing::debug!(%file, number, %volume, %unwritten, "a span goes to another volume");
            contents.open.failed(volume, &unwritten);
            let failure = match unwritten.error {
                BlockError::Failed(failure) if !failure.is_transient() => failure,
                _ => RpcError::NoVolume,
            };
            // A node may have moved to another address.
            self.refresh_aside();
            retry.recover(failure, PROMPT_TRIES).await?;
        }
    }
}

async fn attempt(
    client: &Client,
    io: &BlockIo,
    site: &Site,
    span: &CodedSpan,
    may_leave: bool,
) -> Attempt {
    let (map, open) = (client.map(), &client.shared.contents.open);
    let (len, waiting) = (span.id().len as usize, watch::Sender::new(site.disks.clone()));
    let can_avoid =
        |node| open.try_to_avoid(node, len, span.id().number, map.care.copies_up_to_bytes);
    match io.relay_span(&map, site, span).await {
        Relayed::Stored => return Attempt::Stored,
        Relayed::Stalled(node) if can_avoid(node) => return Attempt::Left,
        Relayed::Stalled(_) | Relayed::Failed => {}
    }
    let leaving = async {
        let node = io.stalled_straggler(&map, span.id().geometry, waiting.subscribe()).await;
        if !can_avoid(node) {
            pending().await
        }
    };
    tokio::select! {
        biased;
        written = io.write_span_watched(&map, site, span, &waiting) => {
            written.map_or_else(Attempt::Failed, |()| Attempt::Stored)
        }
        () = leaving, if may_leave => Attempt::Left,
    }
}
