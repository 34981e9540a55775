//! Moving work off a node that is much slower than the rest of its replica set. This is *outlier detection*, by the node itself.
//!
//! A node on a starved host, or with cold caches, never stands still for long, so no voter suspects it. Its clients cannot tell either:
//! each makes a few calls a second, and knows nothing of the other nodes. So a node measures its own [`Strain`], and while that
//! is high it asks its peers for theirs. The `judge` decides how many clients it asks to read elsewhere, and whether it should
//! lead. Only time depends on any of this. See journal/outliers.md.

mod judge;

use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering::Relaxed};
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidewater_consensus::Fitness;
use tidewater_net::{Env, Pool, Router, Traffic};
use tidewater_protocol::vitals::Tally;
use tidewater_protocol::{Method, call};
use tokio::time::Instant;

use self::judge::{Judge, PERIOD, STALLING_US};
use crate::node::Node;

/// Fewer calls in a period say too little of a node, and are no load that is worth moving. It is 250 a second.
const MIN_CALLS: u64 = 50;

/// A deferred read has queued for 50 ms, and its caller stays away for at least as long.
const DEFERRAL_US: u64 = 100_000;

/// The timer is tried after a random time in this range, so that it falls in step with no scheduler's period.
const TIMER_GAPS_MS: std::ops::Range<u64> = 5..25;
const IDLE_TIMER_GAPS_MS: std::ops::Range<u64> = 200..300;

/// No one stall counts for more. Long ones are for the voters' failure detector.
const MAX_LATENESS: Duration = Duration::from_millis(50);

/// Asks a node of the same replica set how it has fared in its last period.
#[derive(Serialize, Deserialize)]
struct GetStrain;
call!(GetStrain => Strain);

/// Both are means, and nothing if the node had too little to do.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
struct Strain {
    /// How long its lookups took. All of those cost about the same, whoever makes them.
    lookup_us: Option<u32>,
    /// How late its timers fired, on a thread with little else to do. That is how long its host keeps a core from it.
    lateness_us: Option<u32>,
}

/// What the rest of the node sees of this.
#[derive(Default)]
pub struct Outlier {
    strain: Mutex<Strain>,
    shed_lots: AtomicU8,
}

impl Outlier {
    /// As in [`News`](tidewater_net::datagram::News).
    pub fn shed_lots(&self) -> u8 {
        self.shed_lots.load(Relaxed)
    }
}

pub fn routes(node: &Arc<Node>, router: &mut Router) {
    router.on(node, async |node, _, GetStrain| Ok(*node.outlier.strain.lock()));
}

pub async fn watch(node: Arc<Node>, traffic: Arc<Traffic>) {
    let (mut judge, mut counts, mut is_busy) = (Judge::default(), Counts::of(&traffic), false);
    // A timer among the calls, or beside the driver, would be late from this node's own work, which moves with its groups.
    let (mut fitness, quiet) = (Fitness::Fit, node.env.in_pool(Pool::Handshakes));
    loop {
        let timing = quiet.spawn_owned(lateness_us(quiet.clone(), is_busy));
        let (late_us, earlier) =
            (timing.await, std::mem::replace(&mut counts, Counts::of(&traffic)));
        let told =
            Strain { lookup_us: counts.mean_lookup_us(&earlier), lateness_us: Some(late_us) };
        *node.outlier.strain.lock() = told;
        let is_stalling = late_us >= STALLING_US;
        let own = Strain { lateness_us: (is_busy || is_stalling).then_some(late_us), ..told };
        let peers = if judge.wants_peers(own) { ask_peers(&node).await } else { Vec::new() };
        judge.handle_period(own, &peers, || node.lagging() > 0);
        node.outlier.shed_lots.store(judge.shed_lots(), Relaxed);
        tracing::debug!(?own, ?peers, shed_lots = judge.shed_lots(), "a period has ended");
        if std::mem::replace(&mut fitness, judge.fitness()) != fitness {
            tracing::info!(?fitness, ?own, ?peers, "compared with its replica set");
            node.host.set_fitness(fitness).await;
        }
        // A node that has given its work away must go on looking at itself.
        is_busy =
            counts.calls - earlier.calls >= MIN_CALLS || fitness != Fitness::Fit || is_stalling;
    }
}

/// Takes a period. A node with little to do tries only one timer, so that it is seldom woken.
async fn lateness_us(env: Env, is_busy: bool) -> u32 {
    let (ends, mut sum, mut count) = (Instant::now() + PERIOD, Duration::ZERO, 0);
    let gaps_ms = if is_busy { TIMER_GAPS_MS } else { IDLE_TIMER_GAPS_MS };
    while count == 0 || Instant::now() < ends {
        let gap_ms = gaps_ms.start + env.random() % (gaps_ms.end - gaps_ms.start);
        let due = Instant::now() + Duration::from_millis(gap_ms);
        tokio::time::sleep_until(due).await;
        (sum, count) = (sum + due.elapsed().min(MAX_LATENESS), count + 1);
    }
    (sum / count).as_micros() as u32
}

/// A peer that does not answer has nothing to be compared with.
async fn ask_peers(node: &Node) -> Vec<Strain> {
    let others = node.own_set().into_iter().filter(|&it| it != node.id);
    let ask = async |id| node.peer(id).ok()?.call_within(PERIOD, &GetStrain).await.ok();
    join_all(others.map(ask)).await.into_iter().map(Option::unwrap_or_default).collect()
}

/// Since the node's start.
struct Counts {
    lookups: u64,
    waited_us: u64,
    /// The lookups and the writes.
    calls: u64,
}

impl Counts {
    fn of(traffic: &Traffic) -> Counts {
        let (tallies, deferred) = (traffic.tallies(), traffic.port_counts().deferred);
        let of = |method: Method| tallies.get(&(method as u8)).copied().unwrap_or_default();
        let answered =
            Method::LOOKUPS.map(of).iter().fold(Tally::default(), |all, it| all.plus(it));
        let lookups = answered.calls() + deferred;
        let waited_us = answered.waited_us + deferred * DEFERRAL_US;
        Counts { lookups, waited_us, calls: lookups + of(Method::Mutate).calls() }
    }

    fn mean_lookup_us(&self, earlier: &Counts) -> Option<u32> {
        let (count, sum_us) = (self.lookups - earlier.lookups, self.waited_us - earlier.waited_us);
        (count >= MIN_CALLS).then(|| (sum_us / count).try_into().unwrap_or(u32::MAX))
    }
}
