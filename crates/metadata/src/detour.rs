//! Calling a leader by way of a third node.
//!
//! Two voters that have lost only the link between them both go on leading, since each still has a majority.

use std::pin::pin;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidewater_net::{Context, Router};
use tidewater_protocol::{Call, GroupId, HashMap, Method, NodeId, NodeKind, RpcError, call, codec};
use tokio::time::Instant;

use crate::epoch_gate;
use crate::node::Node;
use crate::routing::{MAX_SILENCE, unless_silent};

/// When each go-between last said that it is out of touch with a node too. While a whole replica set is down, every call to it would
/// otherwise cost a third node another.
#[derive(Default)]
pub struct DeadEnds(Mutex<HashMap<(NodeId, NodeId), Instant>>);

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
        && let Some(voter) = go_between(node, leader, group)
    {
        let call =
            PassOn { to: leader, method: C::METHOD as u8, message: codec::encode_message(call) };
        match Box::pin(node.call_node(voter, &call)).await {
            Err(RpcError::Unreachable) => {
                _ = node.dead_ends.0.lock().insert((voter, leader), Instant::now())
            }
            reply => return codec::decode_message(&reply?).or(Err(RpcError::Lost)),
        }
    }
    node.call_while_leading(leader, group, call).await
}

/// Another voter of `group` or, for a node that has lost its links to that whole set, any neighbour.
fn go_between(node: &Node, leader: NodeId, group: GroupId) -> Option<NodeId> {
    let map = node.map();
    let may_reach = |&via: &NodeId| {
        node.dead_ends.0.lock().get(&(via, leader)).is_none_or(|at| at.elapsed() >= MAX_SILENCE)
    };
    let neighbours = || map.nodes_in(node.region, NodeKind::Meta).map(|it| it.0);
    let voters = map.replicas(group, node.primary).iter().copied();
    node.any_in_touch(voters.filter(may_reach).collect())
        .or_else(|| node.any_in_touch(neighbours().filter(may_reach).collect()))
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
    unless_silent(&peer, MAX_SILENCE, pin!(epoch_gate::call(&node, to, Method::PassOn, send))).await
}
