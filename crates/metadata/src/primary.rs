//! How another region keeps in touch with the primary, and knows when not to send it writes.
//!
//! Each node reports its region's tide mark to nodes of the primary, which must not prune history
//! above it. The reply says which groups have a leader. A replica set in which none has had one for
//! long has lost its majority, and counts as unreachable however many of its nodes answer.
//!
//! Only the time for which this node was running counts as silence. After a pause it knows nothing
//! of the primary, as after a start, and neither sends a write nor refuses one until it does.
//!
//! Silence has two meanings. It is reason enough not to send a write, but only the lack of every other sign of life is
//! reason to say that the primary is unreachable. In between, as behind a congested link or a busy node, writers wait.

use std::ops::Range;
use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidewater_consensus::Seats;
use tidewater_net::{Context, Peer, Router};
use tidewater_protocol::lease::{LockRequest, TERM};
use tidewater_protocol::write::Op;
use tidewater_protocol::{Call, FORWARD, GroupId, NodeId, RegionId, RpcError, Time, call};
use tokio::time::{Instant, MissedTickBehavior, interval, sleep, timeout};

use crate::node::{Node, permit};

const REPORT_PERIOD: Duration = Duration::from_millis(250);

/// How many nodes of the primary each round of reports goes to. They take turns.
const REPORTS_PER_ROUND: usize = 5;

/// After this long without word of a leader in a set, all its nodes are asked, out of turn.
const WORRYING_SILENCE: Duration = Duration::from_millis(500);

/// After this long, the writes that need that set are not sent. It outlasts an election.
const MAX_SILENCE: Duration = Duration::from_millis(1500);

/// A mount that is refused a reader's shared lock grants it unasked, which cannot be taken back. So that refusal waits
/// until a stalled connection has had time to be given up, dialed again and answered.
const SHARED_LOCK_SILENCE: Duration = Duration::from_secs(6);

/// Other signs of life excuse a set's silence for this long. Locks that are held lapse then too.
const LONGEST_DOUBT: Duration = TERM;

/// How far each report may raise the least round trip: about a millisecond a second. A guess.
const ROUND_TRIP_DRIFT: Duration = Duration::from_micros(100);

/// Tells a node of the primary how far a region has got.
#[derive(Serialize, Deserialize)]
struct RegionMark(RegionId, Time);
call!(RegionMark => News);

/// The reply to [`RegionMark`].
#[derive(Serialize, Deserialize)]
struct News {
    /// Every region's mark.
    marks: Vec<Time>,
    /// The groups whose leader the node knows.
    led: Vec<GroupId>,
}

/// What a node has heard from other regions.
pub struct Regions {
    marks: Mutex<Vec<Time>>,
    silence: Mutex<Silence>,
    /// Of the last report to the primary.
    round_trip: Mutex<Duration>,
    least_round_trip: Mutex<Option<Duration>>,
}

/// For how long each set of the primary has not been said to have a leader.
struct Silence {
    /// When each was, moved on by however long this node has since been paused.
    led_at: Vec<Instant>,
    /// When any was.
    any_led_at: Option<Instant>,
    /// The first and the last of the latest run of [signs](Silence::handle_signs) that silence is only slowness.
    /// They too are moved on by a pause.
    signs: Option<[Instant; 2]>,
    /// The region's tide mark at the last round.
    mark: Time,
    /// When the next round of reports is due. If that has passed, this node has not been running.
    next_round: Instant,
}

impl Silence {
    /// A set that is new to this node has the benefit of the doubt.
    fn of(&self, set: usize) -> Duration {
        self.led_at.get(set).map_or(Duration::ZERO, |&led_at| self.since(led_at))
    }

    fn since(&self, then: Instant) -> Duration {
        self.next_round.min(Instant::now()) - then
    }

    /// Whether nothing at all has spoken for `set` within `limit`.
    fn is_unreachable(&self, set: usize, limit: Duration) -> bool {
        match self.signs_began(limit) {
            Some(first) => self.of(set).min(self.since(first)) >= LONGEST_DOUBT,
            None => self.of(set) >= limit,
        }
    }

    /// Nothing unless the last sign is younger than `limit`.
    fn signs_began(&self, limit: Duration) -> Option<Instant> {
        self.signs.filter(|&[_, last]| self.since(last) < limit).map(|[first, _]| first)
    }

    /// The tide mark moves only while every group has a leader that reaches this region. It stands while the region
    /// catches up, but a node that hears a leader while none of its reports is answered has only a slow way there.
    /// If some are answered, the fault is with the set that is silent.
    fn handle_signs(&mut self, mark: Time, hears_leader: bool) {
        let has_moved =
            (Time::ZERO.next()..mark).contains(&std::mem::replace(&mut self.mark, mark));
        let is_unanswered = self.any_led_at.is_none_or(|at| at.elapsed() >= WORRYING_SILENCE);
        if has_moved || (hears_leader && is_unanswered) {
            let now = Instant::now();
            self.signs = Some([self.signs_began(SHARED_LOCK_SILENCE).unwrap_or(now), now]);
        }
    }

    fn handle_round(&mut self, sets: usize) {
        let now = Instant::now();
        self.led_at = (0..sets).map(|set| now - self.of(set)).collect();
        self.signs = self.signs.map(|run| run.map(|at| now - self.since(at)));
        self.next_round = now + REPORT_PERIOD;
    }

    fn handle_leader(&mut self, set: usize) {
        let now = Instant::now();
        self.led_at.get_mut(set).into_iter().for_each(|led_at| *led_at = now);
        self.any_led_at = Some(now);
    }
}

impl Regions {
    pub fn new(count: usize) -> Regions {
        let silence = Silence {
            led_at: Vec::new(),
            any_led_at: None,
            signs: None,
            mark: Time::ZERO,
            next_round: Instant::now(),
        };
        let marks = vec![Time::ZERO; count].into();
        Regions {
            marks,
            silence: silence.into(),
            round_trip: Mutex::default(),
            least_round_trip: None.into(),
        }
    }

    /// How long news takes from the primary to here.
    pub fn delay(&self) -> Duration {
        *self.round_trip.lock() / 2
    }

    /// About the shortest round trip to the primary of the last few seconds.
    pub fn least_round_trip(&self) -> Duration {
        self.least_round_trip.lock().unwrap_or_default()
    }

    fn handle_round_trip(&self, took: Duration) {
        *self.round_trip.lock() = took;
        let mut least = self.least_round_trip.lock();
        *least = Some(least.map_or(took, |least| took.min(least + ROUND_TRIP_DRIFT)));
    }

    fn raise(&self, region: RegionId, mark: Time) {
        if let Some(known) = self.marks.lock().get_mut(usize::from(region.0)) {
            *known = mark.max(*known);
        }
    }
}

pub fn routes(node: &Arc<Node>, router: &mut Router) {
    router.on(node, Node::region_mark);
}

impl Node {
    /// Each region's mark, as far as this node has heard. The primary is never behind.
    pub fn marks(&self) -> Vec<Time> {
        self.regions.raise(self.primary, self.now());
        self.regions.raise(self.region, self.tide.borrow().mark());
        self.regions.marks.lock().clone()
    }

    /// Whether a write to `group` is passed on: always from another region, and in the primary for a client
    /// that cannot reach the leader, or that has sent it to the node where it reads.
    pub fn must_forward(&self, context: &Context, group: GroupId) -> bool {
        !self.is_primary()
            || ((context.payload == FORWARD || context.line.is_write_port())
                && self.host.leader(group).is_some_and(|leader| leader != self.id))
    }

    /// Sends such a write to the leader of `group`.
    pub async fn forward<C: Call>(&self, group: GroupId, call: &C) -> Result<C::Reply, RpcError> {
        let set = self.map.read().set_of(group, self.primary);
        self.require_leaders(set..set + 1, MAX_SILENCE)?;
        self.call_leader(group, call).await
    }

    /// This region's mark waits for every shard. So whatever waits for the mark needs every set of
    /// the primary, whichever shards it touches itself.
    pub fn require_primary(&self) -> Result<(), RpcError> {
        self.require_leaders(self.all_sets(), MAX_SILENCE)
    }

    /// The same, for a client's `op`.
    pub fn require_primary_for(&self, op: &Op) -> Result<(), RpcError> {
        let limit = match op {
            Op::Lock(LockRequest { is_shared: true, is_test: false, .. }) => SHARED_LOCK_SILENCE,
            _ => MAX_SILENCE,
        };
        self.require_leaders(self.all_sets(), limit)
    }

    /// Whether writes are held or refused for the primary's silence, with no change of primary to explain it.
    pub fn suspects_cut(&self) -> bool {
        self.require_leaders(self.all_sets(), Duration::ZERO) == Err(RpcError::PrimaryUnreachable)
    }

    fn all_sets(&self) -> Range<usize> {
        0..self.map.read().sets(self.primary).len()
    }

    /// Runs the `work` of `op`, and stops waiting for it when the primary is lost.
    pub async fn with_primary<T>(
        &self,
        op: &Op,
        work: Pin<&mut impl Future<Output = Result<T, RpcError>>>,
    ) -> Result<T, RpcError> {
        self.require_primary_for(op)?;
        // A node that has just started or woken sends nothing into a cut, so that the write can still
        // be refused.
        if self.regions.silence.lock().any_led_at.is_none_or(|at| at.elapsed() >= MAX_SILENCE) {
            return Err(RpcError::Behind);
        }
        let lost = || async {
            while self.require_primary().is_ok() {
                sleep(REPORT_PERIOD).await;
            }
        };
        let first_look =
            if self.require_primary().is_ok() { REPORT_PERIOD } else { Duration::ZERO };
        crate::routing::lost_if(work, first_look, lost).await
    }

    /// Fails unless those `sets` of the primary have lately had leaders. The failure is final after a silence of `limit`.
    fn require_leaders(&self, sets: Range<usize>, limit: Duration) -> Result<(), RpcError> {
        let silence = self.regions.silence.lock();
        let silent = sets.filter(|&set| silence.of(set) >= MAX_SILENCE);
        match silent.map(|set| silence.is_unreachable(set, limit)).max() {
            None => Ok(()),
            Some(false) => Err(RpcError::Behind),
            Some(true) => Err(self.transition.without_primary()),
        }
    }

    async fn region_mark(self: Arc<Self>, _: Context, call: RegionMark) -> Result<News, RpcError> {
        // Without this reply, a retired region that is still running forwards nothing.
        permit(self.map().region_state(call.0).takes_part())?;
        self.regions.raise(call.0, call.1);
        let led = |seats: &Seats| -> Vec<_> {
            seats.iter().filter_map(|(&group, seat)| seat.leader.and(Some(group))).collect()
        };
        // Bad news can wait for the next report, so that the first leader is heard of at once.
        let mut seats = self.host.seats();
        let any_led = seats.wait_for(|seats| seats.values().any(|seat| seat.leader.is_some()));
        drop(timeout(REPORT_PERIOD, any_led).await);
        let led = led(&seats.borrow());
        Ok(News { marks: self.marks(), led })
    }

    /// Every node of the primary needs the mark, since its shards prune history only below it.
    pub async fn report_to_primary(self: Arc<Self>) {
        let (mut reports, mut next) = (FuturesUnordered::new(), self.id.0 as usize);
        let mut rounds = interval(REPORT_PERIOD);
        rounds.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                biased;
                Some(()) = reports.next() => {}
                _ = rounds.tick() => {
                    let sets = self.map().sets(self.primary).len();
                    self.regions.silence.lock().handle_round(sets);
                    let mark = self.tide.borrow().mark();
                    let hears_leader = self.host.seats().borrow().values().any(|it| it.leader.is_some());
                    self.regions.silence.lock().handle_signs(mark, hears_leader);
                    let peers = self.peers_in(self.primary);
                    let (count, overdue) = (peers.len(), self.nodes_of_silent_sets());
                    for (index, (node, peer)) in peers.into_iter().enumerate() {
                        if (index + next) % count < REPORTS_PER_ROUND || overdue.contains(&node) {
                            reports.push(self.report_to(peer));
                        }
                    }
                    next += REPORTS_PER_ROUND;
                }
            }
        }
    }

    fn nodes_of_silent_sets(&self) -> Vec<NodeId> {
        let (map, silence) = (self.map(), self.regions.silence.lock());
        let sets = map.sets(self.primary).iter().enumerate();
        let silent = sets.filter(|&(index, _)| silence.of(index) >= WORRYING_SILENCE);
        silent.flat_map(|(_, set)| set).copied().collect()
    }

    async fn report_to(&self, peer: Peer) {
        let (report, sent) = (RegionMark(self.region, self.tide.borrow().mark()), Instant::now());
        if let Ok(Ok(News { marks, led })) = timeout(SHARED_LOCK_SILENCE, peer.call(&report)).await
        {
            (0..=u8::MAX)
                .zip(marks)
                .for_each(|(region, mark)| self.regions.raise(RegionId(region), mark));
            // A late answer is a sign of life like any other, but no measure of the distance.
            if sent.elapsed() < MAX_SILENCE {
                self.regions.handle_round_trip(sent.elapsed());
            }
            let (map, mut silence) = (self.map(), self.regions.silence.lock());
            led.iter().for_each(|&it| silence.handle_leader(map.set_of(it, self.primary)));
        }
    }
}
