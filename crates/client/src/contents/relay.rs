//! When a client has one storage node [pass on](tidewater_protocol::relay) its short calls, and which node that is.
//!
//! A relay knows only the case in which all is well. After any trouble the client calls the disks' nodes itself.

use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tidewater_blocks::{CodedSpan, Pages};
use tidewater_net::Peer;
use tidewater_protocol::block::{BlockServiceError, ReadBlock, WriterProof};
use tidewater_protocol::relay::{MAX_RELAYED_BYTES, RelayCopies, RelayRead, Relayed};
use tidewater_protocol::volume::{DiskAt, Site};
use tidewater_protocol::{ClusterMap, NodeId};
use tokio::time::{Instant, timeout};

use super::{BlockError, BlockIo, STALL_STEP};

/// A client has at most so many calls passed on in each such period. A busier one gains more by a hop less than its
/// handshakes cost. A guess.
const MAX_RELAYED_CALLS: u32 = 4;
const PERIOD: Duration = Duration::from_secs(1);

/// A relay cannot say which disk hangs, so after this long the writer finds that out itself. A guess.
const TIMEOUT: Duration = Duration::from_millis(500);

/// The storage node that a client keeps to, until it fails to help.
#[derive(Default)]
pub(super) struct Relay(Mutex<State>);

#[derive(Default)]
struct State {
    node: Option<NodeId>,
    calls: u32,
    period_ends: Option<Instant>,
}

impl Relay {
    /// The node, which `pick` chooses if there is none.
    pub fn node_or(&self, pick: impl FnOnce() -> Option<NodeId>) -> Option<NodeId> {
        let node = &mut self.0.lock().node;
        *node = node.or_else(pick);
        *node
    }

    pub fn forget(&self) {
        self.0.lock().node = None;
    }

    /// Counts a short call, and says whether it is one of few.
    fn admit(&self, now: Instant) -> bool {
        let state = &mut *self.0.lock();
        if state.period_ends <= Some(now) {
            (state.calls, state.period_ends) = (0, Some(now + PERIOD));
        }
        state.calls += 1;
        state.calls <= MAX_RELAYED_CALLS
    }
}

impl BlockIo {
    /// The node that is to pass on a call about `disks` which moves that many bytes, if any is.
    pub(super) fn relay_for(
        &self,
        map: &ClusterMap,
        disks: &[DiskAt],
        bytes: usize,
    ) -> Option<NodeId> {
        let relay = self.relay.as_ref()?;
        let is_connected =
            |at: &DiskAt| self.peer(map, at.node, 0).is_ok_and(|it| it.is_connected());
        if bytes > MAX_RELAYED_BYTES
            || !relay.admit(Instant::now())
            || disks.iter().all(is_connected)
        {
            return None;
        }
        relay.node_or(|| Some(disks[self.env.random() as usize % disks.len()].node))
    }

    /// Has the relay store a span. It counts as failed if it is none for the relay.
    pub(super) async fn relay_span(
        &self,
        map: &ClusterMap,
        site: &Site,
        span: &CodedSpan,
    ) -> Relayed {
        let (first, key) = (&span.blocks()[0], self.key);
        let prepare = || {
            let disks = site.disks[..].try_into().ok()?;
            let node = self.relay_for(map, &site.disks, first.data().len())?;
            let proof = WriterProof { key, cross_checksum: span.cross_checksum()?.clone() };
            let (epoch, span, sums) = (site.epoch, span.id(), first.sums().clone());
            Some((node, RelayCopies { disks, epoch, span, sums, proof }))
        };
        let Some((node, call)) = prepare() else { return Relayed::Failed };
        let calling = async {
            self.call_patiently(&self.peer(map, node, 0)?, &call, first.data().clone()).await
        };
        let setback = tokio::select! {
            biased;
            answer = timeout(TIMEOUT + self.timeouts.queueing, calling) => match answer {
                Ok(Ok((Relayed::Failed, _)) | Err(_)) | Err(_) => Relayed::Failed,
                Ok(Ok((relayed, _))) => return relayed,
            },
            () = self.until_stalled(map, node, STALL_STEP) => Relayed::Stalled(node),
        };
        self.forget_relay();
        setback
    }

    /// Has `relay` read pages from `node`. Nothing means that the caller is to ask that node itself.
    pub(super) async fn relay_pages(
        &self,
        relay: &Peer,
        node: NodeId,
        call: ReadBlock,
    ) -> Option<Result<Pages, BlockError>> {
        match self.call(relay, &RelayRead(node, call.clone()), Bytes::new()).await {
            Ok(answer) => Some(self.accept(call.block, call.pages, answer).await),
            Err(BlockError::Refused(
                refusal @ (BlockServiceError::Missing | BlockServiceError::Damaged),
            )) => Some(Err(refusal.into())),
            Err(BlockError::Refused(_)) => None,
            Err(BlockError::Failed(_)) => {
                self.forget_relay();
                None
            }
        }
    }

    pub(super) fn forget_relay(&self) {
        self.relay.iter().for_each(|relay| relay.forget());
    }
}
