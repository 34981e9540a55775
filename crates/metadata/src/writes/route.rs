//! The second stage of a write: passing it on, if another node leads its group.
//!
//! Any voter takes a write if it is asked to, as it is by a crowd's clients and by their nodes afar, and holds it through an election. To be
//! told of the leader would cost another round trip. A write that a voter has passed on is not passed on again.

use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{Either, maybe_done, select};
use tidewater_net::{Context, Peer};
use tidewater_protocol::write::{Mutate, Outcome};
use tidewater_protocol::{FORWARD, GroupId, Role, RpcError};
use tokio::time::{sleep, timeout};

use super::admit::require_active_region;
use super::port::departure;
use crate::node::Node;
use crate::routing::{MAX_SILENCE, unless_silent};

/// How long a voter holds a write for want of a leader. An election takes a tenth of that, so it is then probably cut off.
const ELECTION_TIMEOUT: Duration = Duration::from_millis(250);

/// A crowd's write is late once it has taken this much longer than the round trip. It is hedged if its leader then answers no
/// other for two rounds.
const LATE_AFTER: Duration = Duration::from_millis(20);
const QUIET: Duration = Duration::from_millis(40);

/// The leader's answer, or `None` if this node is to handle the request itself.
pub async fn route(
    node: &Node,
    context: &Context,
    group: GroupId,
    request: &Mutate,
) -> Result<Option<Outcome>, RpcError> {
    if !node.is_primary() {
        let forwarding = pin!(to_primary(node, context, group, request));
        return node.with_primary(&request.op, forwarding).await.map(Some);
    }
    if context.payload != FORWARD && !context.line.is_write_port() {
        return Ok(None);
    }
    if node.host.leader(group).is_none() {
        let mut seats = node.host.seats();
        let elected = seats.wait_for(|it| it.get(&group).is_none_or(|seat| seat.leader.is_some()));
        let time_left = request.not_after.since(node.now());
        drop(Box::pin(timeout(ELECTION_TIMEOUT.min(time_left), elected)).await);
    }
    if node.host.leader(group).is_none_or(|leader| leader == node.id) {
        return Ok(None);
    }
    node.pace.admit(request.id.client);
    // The leader will take the write for one of this region, and neither check this nor ask for the seal.
    require_active_region(node, context)?;
    let outcome = Box::pin(node.call_leader_or_successor(group, request)).await?;
    if is_from_afar(node, context) {
        node.seals.want(outcome.time);
    }
    Ok(Some(outcome))
}

/// Whether a node of another region has forwarded the call.
pub fn is_from_afar(node: &Node, context: &Context) -> bool {
    let is_near = |id| node.map.read().nodes.get(&id).is_some_and(|it| it.region == node.region);
    matches!(*context.role, Role::Meta(from) if !is_near(from))
}

/// From another region. The answer is held until every client here will see the write.
async fn to_primary(
    node: &Node,
    context: &Context,
    group: GroupId,
    request: &Mutate,
) -> Result<Outcome, RpcError> {
    // A node that has been replaced may never hear of a tide mark, and would hold it for good.
    if !node.map.read().replicas(group, node.region).contains(&node.id) {
        return Err(RpcError::NotHere);
    }
    let is_in_crowd = node.pace.admit(request.id.client);
    let outcome = if context.line.is_write_port() {
        hedged(node, group, request).await?
    } else {
        // Those that would wait for the same round in the primary can share their packets on the way there.
        if is_in_crowd {
            let leaves = departure(node);
            node.peer(node.likely_leader(group)).iter().for_each(|it| it.hold_until(leaves));
        }
        node.call_leader_or_successor(group, request).await?
    };
    node.until_visible(outcome.time).await?;
    Ok(outcome)
}

/// If the leader is gone or falls quiet, another voter gets a copy. It arrives about when that voter has elected a successor,
/// of which this node would hear only later. Once two copies are out, the failure of one says nothing of the other.
async fn hedged(node: &Node, group: GroupId, request: &Mutate) -> Result<Outcome, RpcError> {
    let leader = node.host.leader(group).and_then(|it| Some((it, node.peer(it).ok()?)));
    // Behind a cut another voter would get the write applied, and this region could never show it.
    let Some((leader, peer)) = leader.filter(|(_, peer)| peer.silence() < MAX_SILENCE) else {
        return Box::pin(node.call_leader_or_successor(group, request)).await;
    };
    let mut first = pin!(maybe_done(to_voter(&peer, request)));
    // The leader may have owed an answer since before this write left.
    let late = node.regions.least_round_trip() + LATE_AFTER;
    let first_look = late.min((late + QUIET).saturating_sub(peer.silence()));
    if timeout(first_look, &mut first).await.is_err() {
        let silent = Box::pin(peer.until_silent(late + QUIET));
        select(&mut first, select(silent, Box::pin(until_quiet(&peer)))).await;
    }
    if let Some(reply) = first.as_mut().output_mut()
        && !matches!(reply, Err(RpcError::Lost | RpcError::Unreachable))
    {
        return reply.clone();
    }
    let first = pin!(async {
        first.as_mut().await;
        first.as_mut().take_output().expect("it has ended")
    });
    let mut others = node.map().replicas(group, node.primary).to_vec();
    others.retain(|&voter| voter != leader);
    let successor = node.host.leader(group).filter(|&it| it != leader);
    let Some(Ok(other)) = successor.or(node.any_in_touch(others)).map(|it| node.peer(it)) else {
        return first.await;
    };
    let (failure, reply) = match select(first, Box::pin(to_voter(&other, request))).await {
        Either::Left((Ok(outcome), _)) | Either::Right((Ok(outcome), _)) => return Ok(outcome),
        Either::Left((Err(failure), second)) => (failure, second.await),
        Either::Right((Err(failure), first)) => (failure, first.await),
    };
    reply.map_err(|other| if failure.may_have_applied() { failure } else { other })
}

/// The voter need not lead.
async fn to_voter(peer: &Peer, request: &Mutate) -> Result<Outcome, RpcError> {
    let call = pin!(peer.call_with(request, Bytes::from_static(FORWARD)));
    Ok(unless_silent(peer, MAX_SILENCE, call).await?.0)
}

async fn until_quiet(peer: &Peer) {
    loop {
        let heard = peer.heard();
        sleep(QUIET).await;
        if peer.heard() == heard {
            return;
        }
    }
}
