//! Reads part of a span from one region's disks, by sending what a [`ReadPlan`] asks for.

use std::ops::Range;

use bytes::Bytes;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tidewater_blocks::CodedSpan;
use tidewater_net::{Peer, Turn};
use tidewater_protocol::block::{
    BlockServiceError, MIN_CODED_BLOCK_BYTES, PAGE_BYTES, ReadBlock, SpanId,
};
use tidewater_protocol::volume::{DiskAt, Geometry};
use tidewater_protocol::{ClusterMap, NodeId, RpcError};
use tokio::time::{Instant, timeout_at};

use super::block_io::{LOOK_INTERVAL, MAX_LULL};
use super::gather::{ReadPlan, State};
use super::{BlockError, BlockIo};

/// A span that could not be read, and what was wrong with the blocks that were tried.
#[derive(Debug, Clone, Default, PartialEq, Eq, thiserror::Error)]
#[error("too few blocks can be read: {errors:?}")]
pub struct Unreadable {
    /// Each with its block's index. There are none if the blocks were sound, but did not add up to
    /// the span's checksum.
    pub errors: Vec<(usize, BlockError)>,
}

/// What is known of a read that was sent.
struct Sent {
    node: NodeId,
    peer: Result<Peer, RpcError>,
    turn: Option<Turn>,
    at: Instant,
    due: Instant,
}

impl BlockIo {
    /// Reads the bytes of a span in `range`, as a stretch from each data block that they are in.
    /// Blocks that are dead, slow or damaged are rebuilt from the others, and damage is reported.
    /// A whole span is checked against its own checksum too.
    pub async fn read_span(
        &self,
        map: &ClusterMap,
        disks: &[DiskAt],
        span: SpanId,
        range: Range<usize>,
    ) -> Result<Vec<Bytes>, Unreadable> {
        if !span.is_valid() || disks.len() != span.geometry.width() {
            return Err(Unreadable::default());
        }
        let mut errors = Vec::new();
        let assembly = self.gather(map, disks, span, range.clone(), &mut errors).await;
        for (index, error) in &errors {
            // If too many are missing, the span has simply not been copied here yet.
            let is_damage = *error == BlockServiceError::Damaged.into()
                || error.is_loss() && assembly.is_some();
            if is_damage {
                self.report_damage(map, disks[*index], span.block(*index));
            }
        }
        let (assembly, has_span_crc) = assembly.ok_or(Unreadable { errors })?;
        if has_span_crc {
            return Ok(assembly());
        }
        self.assemble(span, range, assembly).await.ok_or_else(Unreadable::default)
    }

    /// Runs the work that yields `range` of a span, and if that is the whole span, checks it.
    pub(super) async fn assemble(
        &self,
        span: SpanId,
        range: Range<usize>,
        assembly: impl FnOnce() -> Vec<Bytes> + Send + 'static,
    ) -> Option<Vec<Bytes>> {
        let is_whole = range.start == 0 && range.end >= span.len as usize;
        let work =
            move || Some(assembly()).filter(|all| !is_whole || CodedSpan::matches(span, all));
        self.compute(range.len(), work).await
    }

    /// Returns the work that makes the wanted bytes, once enough has arrived, and whether those are known to match the span's CRC.
    async fn gather(
        &self,
        map: &ClusterMap,
        disks: &[DiskAt],
        span: SpanId,
        range: Range<usize>,
        errors: &mut Vec<(usize, BlockError)>,
    ) -> Option<(impl FnOnce() -> Vec<Bytes> + use<>, bool)> {
        // Readers of spinning disks agree on one copy, or three nodes would each seek to it and keep it in memory.
        let agreed = span.file.random().wrapping_add(span.number.into());
        let mut choice = if map.care.spinning_disks { agreed } else { self.env.random() };
        // If the relay stands still, the other blocks must be enough to do without those that it was asked for.
        let is_few_blocks =
            span.geometry == Geometry::Copies || range.len() <= MIN_CODED_BLOCK_BYTES;
        let mut relay = is_few_blocks.then(|| self.relay_for(map, disks, range.len())).flatten();
        if let Some(own) = disks.iter().position(|at| Some(at.node) == relay)
            && !map.care.spinning_disks
        {
            choice = own as u64;
        }
        let is_whole = range.start == 0 && range.end >= span.len as usize;
        let mut gather = ReadPlan::new(span, range, &self.latencies.slowness(disks), choice);
        let (mut sent, mut answers) = (Vec::new(), FuturesUnordered::new());
        while !gather.is_hopeless() {
            if let Some(ask) = gather.asks.get(sent.len()) {
                let DiskAt { node, disk } = disks[ask.index];
                let call =
                    ReadBlock { disk, block: span.block(ask.index), pages: ask.pages.clone() };
                let is_hedge = gather.asks.iter().any(|ask| ask.state == State::Late);
                if is_hedge && relay.take().is_some() {
                    self.forget_relay();
                }
                let via = relay.filter(|&relay| relay != node);
                let peer = match relay {
                    Some(relay) => self.peer(map, relay, 0),
                    None => self.peer(map, node, call.pages.len() * PAGE_BYTES),
                };
                let (number, sending) =
                    (sent.len(), self.note_sending(peer, node, &call, is_hedge));
                if ask.state != State::Spared {
                    let peer = sending.peer.clone();
                    let read = async move {
                        let mut peer = peer;
                        if via.is_some() {
                            if let Ok(relay) = &peer
                                && let Some(answer) =
                                    Box::pin(self.relay_pages(relay, node, call.clone())).await
                            {
                                return answer;
                            }
                            peer = self.peer(map, node, 0);
                        }
                        self.read_pages(map, (node, &peer?), call).await
                    };
                    answers.push(read.map(move |answer| (number, answer)));
                }
                sent.push(sending);
                continue;
            }
            let look = self.mark_late(&mut gather, &sent);
            if let Some(assembly) = gather.assembly() {
                return Some((assembly, is_whole && gather.crc32c() == Some(span.crc)));
            }
            gather.ask_more();
            if errors.iter().any(|(_, error)| *error == BlockServiceError::Missing.into())
                && sent[0].at.elapsed() >= self.timeouts.after_missing
                && gather.asks.iter().all(|ask| !ask.is_open() || ask.state == State::Late)
            {
                let late = gather.asks.iter().filter(|ask| ask.is_open());
                errors.extend(late.map(|ask| (ask.index, RpcError::Lost.into())));
                return None;
            }
            if gather.asks.len() == sent.len()
                && let Ok(answer) = timeout_at(look, answers.next()).await
            {
                let (number, answer) = answer?;
                let ask = &mut gather.asks[number];
                ask.state = match answer {
                    Ok(pages) => {
                        let Sent { node, at, .. } = sent[number];
                        self.latencies.record(node, ask.pages.len(), at.elapsed());
                        State::Got(pages)
                    }
                    Err(error) => {
                        errors.push((ask.index, error));
                        State::Failed
                    }
                };
            }
        }
        None
    }

    /// Settles when a read will be late.
    fn note_sending(
        &self,
        peer: Result<Peer, RpcError>,
        node: NodeId,
        call: &ReadBlock,
        is_hedge: bool,
    ) -> Sent {
        let (pages, at) = (call.pages.len(), Instant::now());
        if is_hedge {
            self.latencies.record_hedge(pages);
        }
        let turn = peer.as_ref().ok().map(Peer::turn);
        Sent {
            node,
            peer,
            turn,
            at,
            due: at + self.latencies.limit(pages, self.timeouts.min_hedge),
        }
    }

    /// Marks the reads that are overdue or whose nodes are silent, and says when to look again.
    fn mark_late(&self, gather: &mut ReadPlan, sent: &[Sent]) -> Instant {
        let now = Instant::now();
        let silence_limit = self.latencies.silence_limit(self.timeouts.read_silence);
        let is_silent = |peer: &Peer| peer.silence() >= silence_limit;
        let mut look = now + LOOK_INTERVAL;
        for (ask, sent) in gather.asks.iter_mut().zip(sent).filter(|(ask, _)| ask.is_open()) {
            let state = if sent.peer.as_ref().is_ok_and(is_silent) {
                State::Late
            } else if now < sent.due {
                look = look.min(sent.due);
                continue;
            } else if self.is_queued(sent, ask.pages.len()) {
                State::Queued
            } else {
                State::Late
            };
            if std::mem::replace(&mut ask.state, state) == State::Waiting {
                self.latencies.record_late(sent.node);
            }
        }
        look
    }

    /// Whether a read is on its way, and no slower than is to be expected of the network just now.
    fn is_queued(&self, sent: &Sent, pages: usize) -> bool {
        let moved = sent.turn.as_ref().and_then(Turn::moved);
        moved.is_some_and(|moved| moved.elapsed() < MAX_LULL)
            && self.latencies.limit_on_its_way(pages).is_none_or(|limit| sent.at.elapsed() < limit)
    }
}
