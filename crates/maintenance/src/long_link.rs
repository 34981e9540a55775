//! Taking turns on the link from another region, at the rate that [`Congestion`] allows.
//!
//! Blocks cross in pieces, since a whole one would be a long queue by itself. Those of short spans and those of long ones
//! stand in two lines, which take a piece in turn. So no large file holds up small ones, nor the other way round.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures::channel::mpsc;
use futures::future::try_join;
use futures::{FutureExt, StreamExt, TryStreamExt};
use parking_lot::Mutex;
use tidewater_client::contents::{BlockIo, Progress};
use tidewater_protocol::block::{BlockId, PAGE_BYTES};
use tidewater_protocol::volume::{DiskAt, GetVolume};
use tidewater_protocol::{NodeId, NodeKind, RegionId, RpcError, VolumeId};
use tokio::time::{Instant, sleep_until, timeout};

use crate::calls::while_busy;
use crate::congestion::{Class, Congestion, PROBED_NODES};
use crate::worker::{Maintenance, TaskError};

/// Spans up to this length have the line of their own, and their own memory. It is twice the median file's.
pub const SMALL_SPAN_BYTES: u32 = 4 << 20;

/// Whoever waits looks this often whether the rate has changed.
const LOOK_PERIOD: Duration = Duration::from_millis(50);

/// A timer that is later than this shows that the node has stood still.
const LATE_TIMER: Duration = Duration::from_millis(2);

/// After this long another node is probed instead.
const PROBE_TIMEOUT: Duration = Duration::from_secs(3);

/// A link from which bytes came within this long is not cut. It is as long as a node's heartbeats may be missed.
const MOVING_WITHIN: Duration = Duration::from_secs(2);

/// The links from all other regions.
#[derive(Default)]
pub struct LongLinks(Mutex<BTreeMap<RegionId, Arc<LongLink>>>);

pub struct LongLink {
    from: RegionId,
    state: Mutex<State>,
    /// For each class.
    lines: [Lines; 2],
}

struct State {
    congestion: Congestion,
    /// The nodes that are probed, in turn.
    probed: VecDeque<NodeId>,
    /// For how long this node has been seen to stand still, in all.
    stalled: Duration,
    /// When a piece last arrived.
    moved: Option<Instant>,
}

/// Those who wait for a lock of tokio's get it in the order in which they came.
#[derive(Default)]
struct Lines {
    small: tokio::sync::Mutex<()>,
    large: tokio::sync::Mutex<()>,
    /// The head of either line holds this until it may ask for its next piece.
    next: tokio::sync::Mutex<()>,
}

/// Who is told of a read from abroad, and who waits for it.
pub struct Onlookers<'a, F> {
    /// It ends once a reader is waiting.
    pub reader_waits: F,
    /// Is told when bytes have moved.
    pub watcher: &'a Progress,
    /// Likewise, and while a reader's bytes wait for their turn, which is no fault of their disk.
    pub progress: &'a Progress,
}

impl LongLink {
    /// Whether this node's own reads are arriving. The other region's heartbeats may be queued behind them.
    pub fn is_moving(&self) -> bool {
        self.state.lock().moved.is_some_and(|it| it.elapsed() < MOVING_WITHIN)
    }

    /// The most that a batch of short spans should have, if that is less than usual.
    pub fn batch_bytes(&self) -> Option<usize> {
        let congestion = &self.state.lock().congestion;
        congestion.is_congested(Instant::now()).then(|| congestion.piece_bytes(Class::Backlog))
    }

    /// Whoever holds it is at the head of that line.
    fn line(&self, class: Class, is_small: bool) -> &tokio::sync::Mutex<()> {
        let Lines { small, large, .. } = &self.lines[class as usize];
        if is_small { small } else { large }
    }
}

impl Maintenance {
    pub fn link_from(&self, from: RegionId) -> Arc<LongLink> {
        let new = || {
            let nodes = self.client.map().nodes_in(self.region, NodeKind::Storage).count();
            let congestion = Congestion::new(nodes, Instant::now());
            let state =
                State { congestion, probed: VecDeque::new(), stalled: Duration::ZERO, moved: None };
            Arc::new(LongLink { from, state: state.into(), lines: Default::default() })
        };
        self.links.0.lock().entry(from).or_insert_with(new).clone()
    }

    /// Waits until the backlog may ask for so many bytes of short spans at once.
    pub async fn link_turn(&self, from: RegionId, bytes: usize) {
        let link = &self.link_from(from);
        let _head = link.line(Class::Backlog, true).lock().await;
        self.next_turn(link, Class::Backlog, |_| bytes).await;
    }

    /// Reads the bytes of a block in the region `from`, and checks its pages.
    pub async fn read_abroad(
        &self,
        io: &BlockIo,
        (from, at): (RegionId, DiskAt),
        block: BlockId,
        onlookers: Onlookers<'_, impl Future<Output = ()> + Clone>,
    ) -> Result<Bytes, TaskError> {
        let (map, len, (ask, asked)) =
            (&self.client.map(), block.span.block_bytes(), mpsc::unbounded());
        let asking = self.ask_in_turns(from, block, &onlookers, ask).map(Ok);
        let read =
            |pages: Range<u32>| while_busy(move || io.read_part(map, at, block, pages.clone()));
        let reading = async {
            let (mut pieces, mut all) = (asked.map(read).buffered(usize::MAX), Vec::new());
            while let Some(piece) = pieces.try_next().await? {
                self.courier.arrivals.count(piece.data().len() as u64);
                self.link_from(from).state.lock().moved = Some(Instant::now());
                if piece.data().len() == len {
                    return Ok(piece.data().clone());
                }
                [onlookers.watcher, onlookers.progress]
                    .iter()
                    .for_each(|it| it.note(Instant::now()));
                all.reserve_exact(len - all.len());
                all.extend_from_slice(piece.data());
            }
            Ok(all.into())
        };
        Ok(self.while_heard(at.node, try_join(asking, reading)).await?.1)
    }

    /// Gives `ask` the pages of one piece of `block` after another, each when its turn has come.
    async fn ask_in_turns(
        &self,
        from: RegionId,
        block: BlockId,
        onlookers: &Onlookers<'_, impl Future<Output = ()> + Clone>,
        ask: mpsc::UnboundedSender<Range<u32>>,
    ) {
        let (link, len, asked) =
            (&self.link_from(from), block.span.block_bytes(), &AtomicUsize::new(0));
        let in_line = |class| {
            let ask = ask.clone();
            async move {
                let _head = link.line(class, block.span.len <= SMALL_SPAN_BYTES).lock().await;
                while asked.load(Relaxed) < len {
                    let start = asked.load(Relaxed);
                    // A piece that keeps to one group of pages brings the checksums of only that.
                    let length_for = |piece: usize| match (start / piece + 1) * piece {
                        end if end + piece / 2 >= len => len - start,
                        end => end - start,
                    };
                    let end = start + self.next_turn(link, class, length_for).await;
                    asked.store(end, Relaxed);
                    _ = ask.unbounded_send(
                        (start / PAGE_BYTES) as u32..end.div_ceil(PAGE_BYTES) as u32,
                    );
                }
            }
        };
        tokio::select! {
            biased;
            () = onlookers.reader_waits.clone() => {}
            () = in_line(Class::Backlog) => return,
        }
        let mut awaited = pin!(in_line(Class::Awaited));
        while timeout(LOOK_PERIOD, &mut awaited).await.is_err() {
            onlookers.progress.note(Instant::now());
        }
    }

    /// Waits for the next turn of `class`. Returns how many bytes it is for, which `length_for` makes of a piece's.
    async fn next_turn(
        &self,
        link: &Arc<LongLink>,
        class: Class,
        length_for: impl Fn(usize) -> usize,
    ) -> usize {
        let _next = link.lines[class as usize].next.lock().await;
        loop {
            let now = Instant::now();
            let (bytes, turn) = {
                let congestion = &mut link.state.lock().congestion;
                let bytes = length_for(congestion.piece_bytes(class));
                (bytes, congestion.take_turn(class, bytes, now))
            };
            match turn {
                Ok(wants_probe) => {
                    wants_probe.then(|| self.probe(link.clone(), now));
                    return bytes;
                }
                Err(wait) => {
                    let due = now + wait.clamp(Duration::from_millis(1), LOOK_PERIOD);
                    sleep_until(due).await;
                    link.state.lock().stalled += due.elapsed().saturating_sub(LATE_TIMER);
                }
            }
        }
    }

    /// Times a call that a node abroad answers from memory, on a connection that carries no blocks.
    fn probe(&self, link: Arc<LongLink>, sent: Instant) {
        let mut state = link.state.lock();
        state.probed.retain(|&node| !self.mirror.is_silent(node));
        if state.probed.len() < PROBED_NODES {
            let map = self.client.map();
            let nodes = map.nodes_in(link.from, NodeKind::Storage).map(|(id, _)| id);
            let others =
                nodes.filter(|it| !self.mirror.is_silent(*it) && !state.probed.contains(it));
            let others = Vec::from_iter(others);
            let pick = (self.client.env().random() as usize).checked_rem(others.len());
            pick.into_iter().for_each(|pick| state.probed.push_front(others[pick]));
        }
        let next = state.probed.pop_front().and_then(|node| Some((node, self.peer(node).ok()?)));
        let Some((node, peer)) = next else { return state.congestion.handle_failure(sent) };
        state.probed.push_back(node);
        let (stalled, has_to_dial) = (state.stalled, !peer.is_connected());
        if has_to_dial {
            state.congestion.handle_failure(sent);
        }
        drop(state);
        let question = GetVolume { region: link.from, id: VolumeId(u32::MAX) };
        let answer = peer.call_within(PROBE_TIMEOUT, &question);
        self.client.env().spawn(async move {
            let answer: Result<_, RpcError> = answer.await;
            let State { congestion, probed, stalled: by_now, .. } = &mut *link.state.lock();
            match answer {
                Ok(_) if has_to_dial => {}
                Ok(_) => congestion.handle_answer(sent, *by_now - stalled, Instant::now()),
                Err(_) => {
                    probed.retain(|&other| other != node);
                    congestion.handle_failure(sent);
                }
            }
        });
    }
}
