//! The second stage of a write: passing it on, if another node leads its group.

use tidewater_net::Context;
use tidewater_protocol::write::{Mutate, Outcome};
use tidewater_protocol::{GroupId, RpcError};

use super::port::departure;
use crate::node::Node;

/// The leader's answer, or `None` if this node is to handle the request itself.
pub async fn route(
    node: &Node,
    context: &Context,
    group: GroupId,
    request: &Mutate,
) -> Result<Option<Outcome>, RpcError> {
    if !node.is_primary() {
        node.with_primary(&request.op, to_primary(node, context, group, request)).await.map(Some)
    } else if node.must_forward(context, group) {
        node.pace.admit(request.id.client);
        Box::pin(node.call_leader_or_successor(group, request)).await.map(Some)
    } else {
        Ok(None)
    }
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
    // Those that would wait for the same round in the primary can share their packets on the way there.
    if node.pace.admit(request.id.client) && !context.line.is_write_port() {
        let leaves = departure(node);
        node.peer(node.likely_leader(group)).iter().for_each(|it| it.hold_until(leaves));
    }
    let outcome = node.call_leader_or_successor(group, request).await?;
    node.until_visible(outcome.time).await?;
    Ok(outcome)
}
