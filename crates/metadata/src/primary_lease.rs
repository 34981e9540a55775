//! The lease without which the primary confirms no write, so that it has stopped before another region takes over.
//!
//! Each node of the primary holds the lease by itself. A region renews it when most of its first replica set grant it, and
//! it takes so many regions that any majority of all regions, without the primary, has one of them. A promotion fences
//! most of every set in the regions that survive. A fenced node grants nothing more, and tells the command how long its last
//! grant lasts. So if the survivors are a majority, the command knows when the lease has run out at the latest.
//!
//! With two regions no renewal is needed, since the loss of either would otherwise stop all writes.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::{join, join_all, ready};
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tidewater_net::Router;
use tidewater_protocol::transition::{GoAlone, Grant, RenewPrimaryLease};
use tidewater_protocol::{ClusterMap, NodeId, RegionId, RpcError};
use tokio::sync::watch;
use tokio::time::{Instant, MissedTickBehavior, interval, timeout};

use crate::node::Node;
use crate::transition;

const TERM: Duration = RenewPrimaryLease::TERM;

/// A grantor counts a tenth more, for clocks that run at different rates.
const TERM_FOR_GRANTOR: Duration = TERM.saturating_add(Duration::from_secs(TERM.as_secs() / 10));

/// The lease is renewed when it is this old, and then tried at each tick, with at most so many tries under way. Guesses.
const RENEW_AFTER: Duration = Duration::from_secs(3);
const TICK: Duration = Duration::from_millis(250);
const MAX_TRIES_UNDER_WAY: usize = 8;

/// How long one node gets to answer. A guess, far above the delay of a congested link.
const ASK_PATIENCE: Duration = Duration::from_secs(10);

/// Writers wait, and are not refused, for so many ticks without a renewal. They are counted, so that a node which has
/// just started or woken gets five seconds to be heard.
const PATIENT_TICKS: u32 = 20;

pub struct PrimaryLease {
    held: watch::Sender<Held>,
    /// When this node last granted the lease. An earlier process may have done so until this one started.
    granted: Mutex<Instant>,
}

#[derive(Clone, Copy, Default)]
struct Held {
    /// Nothing until this process has first had the lease.
    until: Option<Instant>,
    is_alone: bool,
    ticks_in_vain: u32,
}

impl Held {
    fn left(&self) -> Duration {
        self.until.map_or(Duration::ZERO, |it| it.saturating_duration_since(Instant::now()))
    }

    fn is_good(&self) -> bool {
        self.is_alone || !self.left().is_zero()
    }
}

/// How many other regions must renew the lease.
fn regions_needed(map: &ClusterMap) -> usize {
    map.regions.iter().filter(|it| it.state.takes_part()).count().saturating_sub(1) / 2
}

impl PrimaryLease {
    pub fn new() -> PrimaryLease {
        PrimaryLease { held: watch::Sender::default(), granted: Instant::now().into() }
    }

    /// Whether writes are refused for want of it.
    pub fn is_lacking(&self, map: &ClusterMap) -> bool {
        let held = *self.held.borrow();
        regions_needed(map) > 0 && !held.is_good() && held.ticks_in_vain >= PATIENT_TICKS
    }

    /// How much longer the primary may rely on this node's last grant.
    pub fn granted_for(&self, map: &ClusterMap) -> Duration {
        let left = TERM_FOR_GRANTOR.saturating_sub(self.granted.lock().elapsed());
        if regions_needed(map) > 0 { left } else { Duration::ZERO }
    }
}

/// Whether this node of the primary may tell a client now what has become of a write.
pub fn may_confirm(node: &Node) -> bool {
    let is_needless = regions_needed(&node.map.read()) == 0;
    !is_superseded(node) && (is_needless || node.transition.lease.held.borrow().is_good())
}

fn is_superseded(node: &Node) -> bool {
    node.transition.is_deposed() || node.transition.rival.in_map(&node.map.read()).is_some()
}

/// Refuses a write that could not be confirmed, before it is logged.
pub async fn admit(node: &Node) -> Result<(), RpcError> {
    let lease = &node.transition.lease;
    if may_confirm(node) {
        return Ok(());
    } else if is_superseded(node) || lease.is_lacking(&node.map()) {
        return Err(RpcError::PrimaryUnreachable);
    }
    let mut held = lease.held.subscribe();
    Box::pin(timeout(2 * TICK, held.wait_for(Held::is_good)))
        .await
        .map(drop)
        .or(Err(RpcError::Behind))
}

pub fn routes(node: &Arc<Node>, router: &mut Router) {
    router.on(node, async |node, _, RenewPrimaryLease| Ok(grant(&node)));
    router.on(node, async |node, _, GoAlone| {
        if !node.is_primary() || is_superseded(&node) {
            return Err(RpcError::NotHere);
        }
        tracing::warn!("going on without a lease, on the operator's word");
        node.transition.lease.held.send_modify(|held| held.is_alone = true);
        Ok(())
    });
}

fn grant(node: &Node) -> Grant {
    let (transition, held) = (&node.transition, *node.transition.lease.held.borrow());
    // This is locked before the fence is looked at, so the report that follows a fence covers every grant.
    let mut granted = transition.lease.granted.lock();
    if node.is_primary() {
        match held.is_alone {
            _ if transition.is_deposed() => Grant::Deposed,
            true => Grant::Alone,
            false => Grant::For(held.left()),
        }
    } else if transition.is_fenced_for_promotion() || transition.is_deposed() {
        Grant::For(Duration::ZERO)
    } else {
        *granted = Instant::now();
        Grant::For(TERM)
    }
}

/// Renews the lease of a node of the primary.
pub async fn keep(node: Arc<Node>) {
    let (held, mut tries) = (&node.transition.lease.held, FuturesUnordered::new());
    let mut ticks = interval(TICK);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    while node.map().regions.len() > 1 && !node.transition.is_deposed() {
        tokio::select! {
            biased;
            Some(_) = tries.next() => {}
            _ = ticks.tick() => if held.borrow().left() <= TERM - RENEW_AFTER {
                held.send_modify(|it| it.ticks_in_vain = it.ticks_in_vain.saturating_add(1));
                if tries.len() < MAX_TRIES_UNDER_WAY {
                    tries.push(join(ask_other_regions(&node), ask_neighbours(&node)));
                }
            }
        }
    }
}

async fn ask_other_regions(node: &Node) {
    let (asked, map) = (Instant::now(), node.map());
    let others = map.region_ids().filter(|&it| it != node.region);
    if at_least(regions_needed(&map), others.map(|it| renews(node, &map, it)).collect()).await {
        node.transition.lease.held.send_modify(|held| {
            *held = Held { until: held.until.max(Some(asked + TERM)), ..Held::default() }
        });
    }
}

async fn renews(node: &Node, map: &ClusterMap, region: RegionId) -> bool {
    let set = &map.sets(region)[0];
    at_least(set.len() / 2 + 1, set.iter().map(|&id| grants(node, id)).collect()).await
}

/// A node of release 0.2.0 does not know the call, and must not stop the primary during an upgrade.
async fn grants(node: &Node, id: NodeId) -> bool {
    matches!(ask(node, id).await, Ok(Grant::For(TERM)) | Err(RpcError::Malformed(_)))
}

/// A node that has restarted during a cut, or has lost its own route, goes by what the others of its replica set know.
async fn ask_neighbours(node: &Node) {
    let (asked, map, held) = (Instant::now(), node.map(), &node.transition.lease.held);
    let set = map.sets(node.region).iter().find(|it| it.contains(&node.id)).cloned();
    let hear = |id| async move {
        match ask(node, id).await {
            // It takes somewhat less, so that it goes on asking for its own, and no lease grows by being passed round.
            Ok(Grant::For(left)) if !left.is_zero() => held.send_modify(|it| {
                it.until = it.until.max(Some(asked + left.min(TERM).saturating_sub(RENEW_AFTER)))
            }),
            Ok(Grant::Alone) => held.send_modify(|it| it.is_alone |= it.until.is_none()),
            Ok(Grant::Deposed) => _ = transition::depose(node).await,
            _ => {}
        }
    };
    let others = Vec::from_iter(set.into_iter().flatten().filter(|&it| it != node.id));
    join_all(others.into_iter().map(hear)).await;
}

async fn ask(node: &Node, id: NodeId) -> Result<Grant, RpcError> {
    node.peer(id)?.call_within(ASK_PATIENCE, &RenewPrimaryLease).await
}

/// Whether so many of the `answers` are yes. It returns as soon as they are.
async fn at_least(count: usize, answers: FuturesUnordered<impl Future<Output = bool>>) -> bool {
    answers.filter(|&yes| ready(yes)).take(count).count().await == count
}
