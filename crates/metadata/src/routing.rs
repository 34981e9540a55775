//! Calls from this node to the groups in the primary region.

use std::future::pending;
use std::pin::{Pin, pin};
use std::time::Duration;

use parking_lot::Mutex;
use tidewater_consensus::RoleState;
use tidewater_net::Peer;
use tidewater_protocol::{Call, GroupId, HashMap, NodeId, RpcError};
use tokio::time::{Instant, sleep_until, timeout};

use crate::node::Node;

/// A node that shows no sign of life for this long is given up. Its groups have replaced it by then.
pub const MAX_SILENCE: Duration = Duration::from_millis(500);

/// A leader that has been replaced is given up once it is this much quieter than its distance explains. One that has
/// handed over still answers. A guess.
const DEPOSED_SILENCE: Duration = Duration::from_millis(30);

/// The longest wait for a node that is alive. A frame can be lost.
const MAX_WAIT: Duration = Duration::from_secs(5);

/// How many nodes one call tries, as long as each certainly does nothing.
const MAX_TRIES: usize = 3;

/// The best guess at the leader of each group that this node does not hold.
#[derive(Default)]
pub struct Leaders(Mutex<HashMap<GroupId, NodeId>>);

impl Node {
    /// Sends `call` to the leader of `group`. It is sent again only after a failure that rules out its
    /// having been applied, so the failure that is returned speaks for all tries.
    pub async fn call_leader<C: Call>(
        &self,
        group: GroupId,
        call: &C,
    ) -> Result<C::Reply, RpcError> {
        let mut target = self.likely_leader(group);
        for _ in 0..MAX_TRIES {
            // The call would be given up before it had left, and yet count as one that may have been applied.
            if !self.is_primary()
                && self
                    .peer(target)
                    .is_ok_and(|it| it.is_connected() && it.silence() >= MAX_SILENCE)
                && let Some(voter) = self.any_voter_in_touch(group)
            {
                self.leaders.0.lock().insert(group, voter);
                break;
            }
            let failure = match crate::detour::call(self, target, group, call).await {
                Ok(reply) => return Ok(reply),
                Err(failure) => failure,
            };
            target = match failure {
                RpcError::NotLeader { hint: Some(leader) } => leader,
                RpcError::Unreachable => self.successor_of(group, target).await,
                RpcError::NotLeader { .. } | RpcError::NotHere | RpcError::Lost => {
                    self.voter_after(group, target)
                }
                _ => return Err(failure),
            };
            self.leaders.0.lock().insert(group, target);
            if failure.may_have_applied() {
                return Err(failure);
            }
        }
        Err(RpcError::NotLeader { hint: None })
    }

    /// Like [`Node::call_leader`], for a call that may be repeated. If it is lost with its leader, the next one gets it.
    pub async fn call_leader_or_successor<C: Call>(
        &self,
        group: GroupId,
        call: &C,
    ) -> Result<C::Reply, RpcError> {
        let first = self.likely_leader(group);
        let is_gone = || {
            self.likely_leader(group) != first
                || self.peer(first).is_ok_and(|it| !it.is_connected())
        };
        match self.call_leader(group, call).await {
            Err(RpcError::Lost) if is_gone() => {
                Box::pin(self.call_leader(group, call)).await.or(Err(RpcError::Lost))
            }
            reply => reply,
        }
    }

    /// Like [`Node::call_node`], but gives up sooner on a silent node once `group` has another leader.
    pub async fn call_while_leading<C: Call>(
        &self,
        node: NodeId,
        group: GroupId,
        call: &C,
    ) -> Result<C::Reply, RpcError> {
        let peer = self.peer(node)?;
        let (limit, began) = (self.regions.least_round_trip() + DEPOSED_SILENCE, Instant::now());
        let deposed = async || {
            peer.until_silent(limit).await;
            match self.other_leader(group, node).await {
                Some(_) => peer.until_silent(limit).await,
                None => pending().await,
            }
        };
        let given_up = || async {
            tokio::select! {
                biased;
                () = until_given_up(&peer, MAX_SILENCE, began) => {}
                () = deposed() => {}
            }
        };
        let reply = pin!(
            crate::epoch_gate::call(self, node, C::METHOD, |clock| peer.call_with(call, clock))
        );
        lost_if(reply, limit.min(MAX_SILENCE).saturating_sub(peer.silence()), given_up).await
    }

    /// The node that is most likely to lead `group`.
    pub fn likely_leader(&self, group: GroupId) -> NodeId {
        let known = self.host.leader(group).or_else(|| self.leaders.0.lock().get(&group).copied());
        known.unwrap_or_else(|| self.voter_after(group, self.id))
    }

    /// Sends `call`, which changes nothing, to one of `nodes` after another until one answers. A node that is busy has answered:
    /// only the client tries again then, since each layer that did would multiply the load.
    pub async fn call_any<C: Call>(
        &self,
        nodes: &[NodeId],
        call: &C,
    ) -> Result<C::Reply, RpcError> {
        let first = nodes.iter().position(|&node| node == self.id);
        let first = first.unwrap_or_else(|| self.env.random() as usize % nodes.len().max(1));
        for &node in nodes.iter().cycle().skip(first).take(nodes.len()) {
            if let answer @ (Ok(_) | Err(RpcError::Busy)) = self.call_node(node, call).await {
                return answer;
            }
        }
        Err(RpcError::Behind)
    }

    /// Another voter of `group`, drawn from those that are not known to be silent.
    pub fn any_voter_in_touch(&self, group: GroupId) -> Option<NodeId> {
        self.any_in_touch(self.map().replicas(group, self.primary).to_vec())
    }

    /// The same among any `nodes`.
    pub fn any_in_touch(&self, mut nodes: Vec<NodeId>) -> Option<NodeId> {
        let is_in_touch =
            |&node: &NodeId| self.peer(node).is_ok_and(|it| it.silence() < MAX_SILENCE);
        nodes.retain(|node| *node != self.id && is_in_touch(node));
        nodes.get(self.env.random() as usize % nodes.len().max(1)).copied()
    }

    /// Sends `call` once, and gives up on a node that falls silent.
    pub async fn call_node<C: Call>(&self, node: NodeId, call: &C) -> Result<C::Reply, RpcError> {
        let peer = self.peer(node)?;
        let send = |clock| peer.call_with(call, clock);
        unless_silent(
            &peer,
            MAX_SILENCE,
            pin!(crate::epoch_gate::call(self, node, C::METHOD, send)),
        )
        .await
    }

    /// The same, for a node that need not be in the map. It carries no clock, so no log entry may follow from it.
    pub async fn call_peer<C: Call>(&self, peer: Peer, call: &C) -> Result<C::Reply, RpcError> {
        self.call_unless_silent(peer, call, MAX_SILENCE).await
    }

    /// The same, with another limit on the silence.
    pub async fn call_unless_silent<C: Call>(
        &self,
        peer: Peer,
        call: &C,
        silence: Duration,
    ) -> Result<C::Reply, RpcError> {
        unless_silent(&peer, silence, pin!(peer.call(call))).await
    }

    /// Whom to try in place of a node that cannot be reached. Until the election the other voters would
    /// only point back at it, a round trip each. So this waits for that, as long as for a silent node.
    async fn successor_of(&self, group: GroupId, node: NodeId) -> NodeId {
        let silence = self.peer(node).map_or(MAX_SILENCE, |peer| peer.silence());
        let elected = timeout(MAX_SILENCE.saturating_sub(silence), self.other_leader(group, node));
        elected.await.ok().flatten().unwrap_or_else(|| self.voter_after(group, node))
    }

    /// Waits until `group` is known to have another leader than `node`, unless it is not held here.
    pub async fn other_leader(&self, group: GroupId, node: NodeId) -> Option<NodeId> {
        let other = |seat: &RoleState| seat.leader.filter(|&leader| leader != node);
        let mut seats = self.host.seats();
        let elected =
            seats.wait_for(|seats| seats.get(&group).is_none_or(|it| other(it).is_some()));
        other(elected.await.ok()?.get(&group)?)
    }

    fn voter_after(&self, group: GroupId, node: NodeId) -> NodeId {
        let map = self.map();
        let voters = map.replicas(group, self.primary);
        let next = voters.iter().position(|&voter| voter == node).map_or(0, |index| index + 1);
        voters[next % voters.len()]
    }
}

pub async fn unless_silent<R>(
    peer: &Peer,
    silence: Duration,
    call: Pin<&mut impl Future<Output = Result<R, RpcError>>>,
) -> Result<R, RpcError> {
    let (began, first_look) = (Instant::now(), silence.saturating_sub(peer.silence()));
    lost_if(call, first_look.min(MAX_WAIT), || until_given_up(peer, silence, began)).await
}

async fn until_given_up(peer: &Peer, silence: Duration, began: Instant) {
    tokio::select! {
        biased;
        () = sleep_until(began + MAX_WAIT) => {}
        () = peer.until_silent(silence.max(2 * peer.round_trip())) => {}
    }
}

/// Waits for `call`, unless it is `given_up`, which cannot happen before the `first_look`. Nearly all calls end sooner.
/// They pay for one timer, and not for the timers of the watch or for the room that those take in every caller's future.
pub async fn lost_if<R, F: Future<Output = ()>>(
    mut call: Pin<&mut impl Future<Output = Result<R, RpcError>>>,
    first_look: Duration,
    given_up: impl FnOnce() -> F,
) -> Result<R, RpcError> {
    if !first_look.is_zero()
        && let Ok(reply) = timeout(first_look, &mut call).await
    {
        return reply;
    }
    tokio::select! {
        biased;
        reply = call => reply,
        () = Box::pin(given_up()) => Err(RpcError::Lost),
    }
}
