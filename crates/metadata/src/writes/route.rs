//! The second stage of a write: passing it on, if another node leads its group.

use std::time::Duration;

use tidewater_net::Context;
use tidewater_protocol::write::{Mutate, Outcome};
use tidewater_protocol::{GroupId, RpcError};

use crate::node::Node;
use crate::pace::next_long_round;

/// How long before its round a forwarded write should arrive. Timers are up to a millisecond late.
const FORWARDING_SLACK: Duration = Duration::from_millis(2);

/// The leader's answer, or `None` if this node is to handle the request itself.
pub async fn route(
    node: &Node,
    context: &Context,
    group: GroupId,
    request: &Mutate,
) -> Result<Option<Outcome>, RpcError> {
    if !node.is_primary() {
        node.with_primary(&request.op, to_primary(node, group, request)).await.map(Some)
    } else if node.must_forward(context, group) {
        Box::pin(node.call_leader_or_successor(group, request)).await.map(Some)
    } else {
        Ok(None)
    }
}

/// From another region. The answer is held until every client here will see the write.
async fn to_primary(node: &Node, group: GroupId, request: &Mutate) -> Result<Outcome, RpcError> {
    // A node that has been replaced may never hear of a tide mark, and would hold it for good.
    if !node.map.read().replicas(group, node.region).contains(&node.id) {
        return Err(RpcError::NotHere);
    }
    // Those that would wait for the same round in the primary can share their packets on the way there.
    if node.pace.admit(request.id.client) {
        // This clock is behind the primary's by the time that news takes.
        let leaves =
            next_long_round(node.now() + node.regions.least_round_trip() + FORWARDING_SLACK);
        node.peer(node.likely_leader(group)).iter().for_each(|it| it.hold_until(leaves));
    }
    let outcome = node.call_leader_or_successor(group, request).await?;
    node.until_visible(outcome.time).await?;
    Ok(outcome)
}
