//! Writes every block of a span to one region's disks, under one epoch.

use std::future::pending;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tidewater_blocks::CodedSpan;
use tidewater_protocol::block::{BlockServiceError, WriterProof};
use tidewater_protocol::volume::{DiskAt, Geometry, Site};
use tidewater_protocol::{ClusterMap, NodeId, RpcError};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use super::{BlockError, BlockIo, STALL_STEP};

/// Once most disks have answered, the last few get this long, or if that is more, this many times as
/// long as the others took. So a disk that hangs is left, and a cluster that is slow is not.
const STRAGGLER_TIMEOUT: Duration = Duration::from_secs(3);
const STRAGGLER_FACTOR: u32 = 4;

/// A node that is overloaded is offered its block again after this long, until it is a straggler.
/// Writing the whole span again elsewhere would add to the load.
const BUSY_PAUSE: Duration = Duration::from_millis(200);

/// How long the last few disks get, of those that were all asked when the work `began`.
pub(super) fn straggler_timeout(began: Instant) -> Duration {
    STRAGGLER_TIMEOUT.max(began.elapsed() * STRAGGLER_FACTOR)
}

/// A span that is not stored, and the first disk that stood in the way.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("disk {} of node {}: {error}", at.disk, at.node)]
pub struct Unwritten {
    /// The disk.
    pub at: DiskAt,
    /// What was wrong.
    pub error: BlockError,
}

impl BlockIo {
    /// Sends all blocks at once, and succeeds when all are durable. It gives up at the first that
    /// fails, and what it has stored by then is left to be reaped.
    ///
    /// # Panics
    /// If the site is not as wide as the span.
    pub async fn write_span(
        &self,
        map: &ClusterMap,
        site: &Site,
        span: &CodedSpan,
    ) -> Result<(), Unwritten> {
        self.write_span_watched(map, site, span, &watch::Sender::new(site.disks.clone())).await
    }

    /// Returns a node that stands still, once no more disks are `waiting` than the span has parity.
    pub(super) async fn stalled_straggler(
        &self,
        map: &ClusterMap,
        geometry: Geometry,
        mut waiting: watch::Receiver<Vec<DiskAt>>,
    ) -> NodeId {
        let began = Instant::now();
        _ = waiting.wait_for(|disks| disks.len() <= geometry.parity()).await.map(drop);
        let (step, stragglers) = (STALL_STEP.max(began.elapsed()), waiting.borrow().clone());
        let watch = |at: DiskAt| self.until_stalled(map, at.node, step).map(move |()| at);
        let mut stalls: FuturesUnordered<_> = stragglers.into_iter().map(watch).collect();
        while let Some(at) = stalls.next().await {
            if waiting.borrow().contains(&at) {
                return at.node;
            }
        }
        pending().await
    }

    /// Like [`BlockIo::write_span`], and takes each disk out of `waiting` once it has its block.
    pub(super) async fn write_span_watched(
        &self,
        map: &ClusterMap,
        site: &Site,
        span: &CodedSpan,
        waiting: &watch::Sender<Vec<DiskAt>>,
    ) -> Result<(), Unwritten> {
        assert_eq!(site.disks.len(), span.blocks().len());
        let (io, progress) = &self.watched();
        let cross_checksum = span.cross_checksum().cloned();
        let proof =
            &cross_checksum.map(|cross_checksum| WriterProof { key: self.key, cross_checksum });
        let write = |(&at, block)| async move {
            loop {
                match io.put(map, at, site.epoch, block, proof.clone(), |call| call).await {
                    Err(BlockError::Failed(RpcError::Busy)) => sleep(BUSY_PAUSE).await,
                    answer => return (at, answer),
                }
            }
        };
        let mut answers: FuturesUnordered<_> =
            site.disks.iter().zip(span.blocks()).map(write).collect();
        let (began, first_waiting) = (Instant::now(), || waiting.borrow().first().copied());
        while let Some(straggler) = first_waiting() {
            let timeout = match answers.len() <= span.id().geometry.parity() {
                true => straggler_timeout(began),
                false => self.timeouts.call * 2,
            };
            let (at, answer) =
                match progress.wait(Instant::now() + timeout, timeout, answers.next()).await {
                    Some(answer) => answer.unwrap_or((straggler, Err(RpcError::Lost.into()))),
                    None => (straggler, Err(BlockServiceError::Broken.into())),
                };
            answer.map_err(|error| Unwritten { at, error })?;
            waiting.send_modify(|disks| disks.retain(|&other| other != at));
        }
        Ok(())
    }
}
