//! The second stage of a write: passing it on, if another node leads its group.
//!
//! Any voter takes a write if it is asked to, as it is by a crowd's clients and by their nodes afar, and holds it through an election. To be
//! told of the leader would cost another round trip. A write that a voter has passed on is not passed on again.

use std::pin::pin;
use std::time::Duration;

use tidewater_net::Context;
use tidewater_protocol::write::{Mutate, Outcome};
use tidewater_protocol::{FORWARD, Role, RpcError};
use tokio::time::timeout;

use super::admit::require_active_region;
use super::hedge::hedged;
use super::port::departure;
use super::validate::Valid;
use crate::node::Node;

/// How long a voter holds a write for want of a leader. An election takes a tenth of that, so it is then probably cut off.
const ELECTION_TIMEOUT: Duration = Duration::from_millis(250);

/// While the tide mark is this far behind a write, the write keeps its place at the gate. It is half of the time that a write
/// waits for the mark, so a region that has stopped defers new writes, and leaves few with an unknown outcome.
const STALLED_MARK: Duration = Duration::from_millis(1500);

/// The leader's answer, or `None` if this node is to handle the request itself.
pub async fn route(
    node: &Node,
    context: &Context,
    valid: &mut Valid,
    request: &Mutate,
) -> Result<Option<Outcome>, RpcError> {
    let group = valid.group;
    if !node.is_primary() {
        let forwarding = pin!(to_primary(node, context, valid, request));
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
    valid: &mut Valid,
    request: &Mutate,
) -> Result<Outcome, RpcError> {
    let group = valid.group;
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
    // The mark waits for the slowest replica set, so to admit fewer writes to this one would not hasten it.
    if outcome.time.since(node.shown_everywhere()) < STALLED_MARK {
        valid.handle_outcome(&outcome);
    }
    node.until_visible(outcome.time).await?;
    Ok(outcome)
}
