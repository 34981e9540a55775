//! Stores one span of a new file, in whichever volume will take all of it.

use bytes::Bytes;
use tidewater_blocks::CodedSpan;
use tidewater_protocol::block::{BlockId, SpanId, WriteKey};
use tidewater_protocol::volume::{DiskAt, Site};
use tidewater_protocol::{FileId, RpcError};
use tokio::time::Instant;

use super::BlockError;
use super::open_volumes::Choice;
use crate::retry::{Purpose, deadline_after};
use crate::{Client, Error, Result};

/// How many volumes a span tries without a pause in between.
const PROMPT_TRIES: usize = 8;

/// A span that is stored, and where blocks of it may be in the volumes that it tried first.
pub(super) struct Placed {
    pub span: SpanId,
    pub site: Site,
    /// When its last block was acknowledged.
    pub at: Instant,
    pub left_behind: Vec<(DiskAt, BlockId)>,
}

impl Client {
    /// How many full blocks make a span, in the volumes that are open now.
    pub(super) async fn blocks_in_a_span(&self) -> Result<usize> {
        let deadline = deadline_after(self.timeout);
        let mut retry = self.retry(Purpose::Read, deadline);
        loop {
            match self.choose_volume(None, deadline).await.map_err(Error::before_write)? {
                Some(choice) => return Ok(choice.geometry.data()),
                None => retry.recover(RpcError::NoVolume, 1).await.map_err(Error::before_write)?,
            }
        }
    }

    /// Stores one span, in one volume after another until all of its blocks are acknowledged.
    pub(super) async fn store_span(
        &self,
        (file, key): (FileId, WriteKey),
        number: u32,
        stretches: Vec<Bytes>,
        len: usize,
    ) -> Result<Placed> {
        let (contents, deadline) = (&self.shared.contents, deadline_after(self.timeout));
        let (io, progress) = contents.io.watched();
        let (io, mut left_behind) = (io.with_key(key), Vec::new());
        let mut retry = self.retry(Purpose::Read, deadline);
        loop {
            let Some(Choice { volume, geometry, site }) =
                self.choose_volume(Some(len), deadline).await?
            else {
                retry.recover(RpcError::NoVolume, 1).await?;
                continue;
            };
            let stretches = stretches.clone();
            let code = move || CodedSpan::new(volume, geometry, file, number, &stretches);
            let span = contents.io.compute(len, code).await.expect("the volume was chosen to fit");
            let (map, late) = (self.map(), Error::Refused(RpcError::NoVolume));
            let written = progress.wait(deadline, self.timeout, io.write_span(&map, &site, &span));
            let Err(unwritten) = written.await.ok_or(late)? else {
                return Ok(Placed { span: span.id(), site, at: Instant::now(), left_behind });
            };
            left_behind.extend(site.holders().map(|(index, at)| (at, span.id().block(index))));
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
