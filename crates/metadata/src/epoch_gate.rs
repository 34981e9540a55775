//! What every call passes before its handler: the check of its epoch, and the exchange of clocks.
//!
//! Nothing of another epoch may change a node, and a client must know which region is the primary. So a caller that is
//! behind is sent to fetch the map. Datagrams need a ticket of this process, which is had through here.
//!
//! A promotion keeps the entries up to one log time. That is a consistent cut only if no entry is dated before one that
//! led to it. So a voter's calls carry its clock, as their payload, and so do the replies.
//!
//! A client must not go by what it learnt from writes that have since been lost. So the replies to its reads and writes
//! carry the node's [term jump](tidewater_protocol::node::Welcome::term_jump), as datagrams do.

use std::sync::Arc;

use bytes::Bytes;
use tidewater_consensus::Clock;
use tidewater_net::{Context, Gate, Stamp, name_cause};
use tidewater_protocol::format::Level;
use tidewater_protocol::planted::{self, Bug};
use tidewater_protocol::{
    Bound, Method, NodeId, NodeKind, PrimaryEpoch, RegionState, Role, RpcError, Time,
};

use crate::node::Node;

pub struct EpochGate {
    node: Arc<Node>,
    epoch: PrimaryEpoch,
    clock: Stamp,
    term_jump: Stamp,
}

impl EpochGate {
    pub fn new(node: &Arc<Node>) -> EpochGate {
        let of_node = |payload: fn(&Node) -> Bytes| -> Stamp {
            let node = node.clone();
            Arc::new(move || payload(&node))
        };
        EpochGate {
            node: node.clone(),
            epoch: node.map().epoch,
            clock: of_node(|node| stamp(node.host.clock())),
            term_jump: of_node(|node| match node.host.term_jump() {
                0 => Bytes::new(),
                term_jump => Bytes::copy_from_slice(&term_jump.to_le_bytes()),
            }),
        }
    }

    /// Two regions that were each promoted without the other have epochs of the same number.
    fn is_of_lost_region(&self, role: &Role) -> bool {
        role.node().filter(|_| self.epoch > PrimaryEpoch::default()).is_some_and(|id| {
            let map = self.node.map.read();
            map.nodes.get(&id).is_some_and(|it| map.region_state(it.region) == RegionState::Lost)
        })
    }
}

impl Gate for EpochGate {
    fn admit(&self, method: Method, context: &Context) -> Result<Option<Stamp>, RpcError> {
        use Method::*;
        match method {
            Hello if context.epoch <= self.epoch => return Ok(None),
            Revoke | ListRevoked => return Ok(None),
            // These name their epoch themselves.
            GetStanding | PauseWrites | Fence | Propose | Conclude => return Ok(None),
            _ if planted::is(Bug::AdmitOldEpoch) => {}
            _ if context.epoch > self.epoch => return Err(RpcError::Behind),
            _ if context.epoch < self.epoch || self.is_of_lost_region(&context.role) => {
                return Err(RpcError::NotHere);
            }
            Mutate | Upkeep | GiveUp | SetMap if self.node.transition.is_deposed() => {
                return Err(RpcError::PrimaryUnreachable);
            }
            _ => {}
        }
        if matches!(*context.role, Role::Meta(_))
            && observe(self.node.host.clock(), &context.payload)
        {
            return Ok(Some(self.clock.clone()));
        }
        let is_a_clients = method == Mutate || (method.may_go_by_datagram() && method != Ask);
        Ok(is_a_clients.then(|| self.term_jump.clone()))
    }
}

/// Makes a call of `method`, with the clock if it is between two metadata nodes of the primary, and with the user who has caused it.
pub async fn call<R, F: Future<Output = Result<(R, Bytes), RpcError>>>(
    node: &Node,
    to: NodeId,
    method: Method,
    send_with: impl FnOnce(Bytes) -> F,
) -> Result<R, RpcError> {
    let is_peer = |id| {
        node.map
            .read()
            .nodes
            .get(&id)
            .is_some_and(|it| (it.kind, it.region) == (NodeKind::Meta, node.primary))
    };
    let has_clock = node.is_primary() && is_peer(to) && !planted::is(Bug::CallWithoutClock);
    let payload = if has_clock { stamp(node.host.clock()) } else { Bytes::new() };
    let payload = if names_cause(node, to, method) { name_cause(payload) } else { payload };
    let (reply, payload) = send_with(payload).await?;
    if has_clock {
        observe(node.host.clock(), &payload);
    }
    Ok(reply)
}

/// A write names its user itself. A node of release 0.3.0 would not find the clock before a user's name.
fn names_cause(node: &Node, to: NodeId, method: Method) -> bool {
    let map = node.map.read();
    !matches!(method.bound(), Bound::Write | Bound::Control)
        && map.level >= Level(3)
        && map.nodes.get(&to).is_some_and(|it| it.kind == NodeKind::Meta)
}

fn stamp(clock: &Clock) -> Bytes {
    Bytes::copy_from_slice(&clock.now().0.to_le_bytes())
}

/// Returns whether `payload` was a time.
fn observe(clock: &Clock, payload: &[u8]) -> bool {
    payload.try_into().map(|time| clock.observe(Time(u64::from_le_bytes(time)))).is_ok()
}
