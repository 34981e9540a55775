//! Calling a leader by way of a third node.
//!
//! Two voters that have lost only the link between them both go on leading, since each still has a majority.

use std::pin::pin;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewater_net::{Context, Router};
use tidewater_protocol::{Call, GroupId, NodeId, NodeKind, RpcError, call, codec};

use crate::epoch_gate;
use crate::node::Node;
use crate::routing::{MAX_SILENCE, unless_silent};

/// Asks a node to make an encoded call. It fails with [`RpcError::Unreachable`] if that node is out of touch too.
#[derive(Serialize, Deserialize)]
struct PassOn {
    to: NodeId,
    method: u8,
    message: Bytes,
}
call!(PassOn => Bytes);

pub fn routes(node: &Arc<Node>, router: &mut Router) {
    router.on(node, pass_on);
}

/// Sends `call` to the `leader` of `group` at most once: through another node if it is silent, and otherwise directly.
pub async fn call<C: Call>(
    node: &Node,
    leader: NodeId,
    group: GroupId,
    call: &C,
) -> Result<C::Reply, RpcError> {
    if node.is_primary()
        && node.peer(leader)?.silence() >= MAX_SILENCE
        && let Some(voter) = node.any_voter_in_touch(group).or_else(|| any_neighbour(node))
    {
        let call =
            PassOn { to: leader, method: C::METHOD as u8, message: codec::encode_message(call) };
        match Box::pin(node.call_node(voter, &call)).await {
            Err(RpcError::Unreachable) => {}
            reply => return codec::decode_message(&reply?).or(Err(RpcError::Lost)),
        }
    }
    node.call_while_leading(leader, group, call).await
}

/// For a node that has lost its links to a whole replica set.
fn any_neighbour(node: &Node) -> Option<NodeId> {
    node.any_in_touch(node.map().nodes_in(node.region, NodeKind::Meta).map(|it| it.0).collect())
}

async fn pass_on(
    node: Arc<Node>,
    context: Context,
    PassOn { to, method, message }: PassOn,
) -> Result<Bytes, RpcError> {
    // The leader takes the call for this node's own, and treats those of other regions differently.
    let region = context.role.node().and_then(|id| Some(node.map().nodes.get(&id)?.region));
    let peer = node.peer(to)?;
    if region != Some(node.region) || peer.silence() >= MAX_SILENCE {
        return Err(RpcError::Unreachable);
    }
    let send = |clock| peer.call_encoded(method, message, clock);
    unless_silent(&peer, MAX_SILENCE, pin!(epoch_gate::call(&node, to, send))).await
}
