//! Sending a crowd's write from afar to a second voter, in case its leader has stopped.
//!
//! The copy arrives about when that voter has elected a successor, of which this node would hear only later. But a leader that
//! is short of time looks just like one that has stopped, and would get each copy too. So needless copies are a *debt*, and a
//! leader is not suspected again until its answers have paid that off. See journal/writes-through-a-failover.md.

use std::future::pending;
use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{Either, maybe_done, select};
use parking_lot::Mutex;
use tidewater_net::Peer;
use tidewater_protocol::write::{Mutate, Outcome};
use tidewater_protocol::{FORWARD, GroupId, HashMap, NodeId, RpcError};
use tokio::time::{sleep, timeout};

use crate::node::Node;
use crate::routing::{MAX_SILENCE, unless_silent};

/// A write is late once it has taken this much longer than the round trip. It is hedged if its leader then answers no
/// other for two rounds and a half.
const LATE_AFTER: Duration = Duration::from_millis(20);
const QUIET: Duration = Duration::from_millis(50);

/// A copy is two calls at the voters, so needless ones add at most 3% to those in the long run.
const ANSWERS_PER_COPY: u64 = 64;

/// How many writes each leader must answer before it is suspected again.
///
/// A budget that is saved up would not do: a leader that stops needs copies of all its open writes, however many those are.
#[derive(Default)]
pub struct HedgeDebts(Mutex<HashMap<NodeId, u64>>);

impl HedgeDebts {
    fn has_debt(&self, leader: NodeId) -> bool {
        self.0.lock().get(&leader).is_some_and(|&answers| answers > 0)
    }

    fn handle_answer(&self, leader: NodeId) {
        if let Some(answers) = self.0.lock().get_mut(&leader) {
            *answers = answers.saturating_sub(1);
        }
    }

    fn handle_needless_copy(&self, leader: NodeId) {
        *self.0.lock().entry(leader).or_default() += ANSWERS_PER_COPY;
    }
}

/// The leader's answer. Once two copies are out, the failure of one says nothing of the other.
pub async fn hedged(node: &Node, group: GroupId, request: &Mutate) -> Result<Outcome, RpcError> {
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
        select(&mut first, Box::pin(until_suspected(node, group, leader, &peer, late))).await;
    }
    if let Some(reply) = first.as_mut().output_mut()
        && !matches!(reply, Err(RpcError::Lost | RpcError::Unreachable))
    {
        node.hedge_debts.handle_answer(leader);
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
        Either::Left((Ok(outcome), _)) | Either::Right((Ok(outcome), _)) => {
            if node.host.leader(group) == Some(leader) {
                node.hedge_debts.handle_needless_copy(leader);
            }
            return Ok(outcome);
        }
        Either::Left((Err(failure), second)) => (failure, second.await),
        Either::Right((Err(failure), first)) => (failure, first.await),
    };
    reply.map_err(|other| if failure.may_have_applied() { failure } else { other })
}

/// Returns once `leader` falls quiet, or if it is in debt, once it has been replaced.
async fn until_suspected(node: &Node, group: GroupId, leader: NodeId, peer: &Peer, late: Duration) {
    if !node.hedge_debts.has_debt(leader) {
        select(pin!(peer.until_silent(late + QUIET)), pin!(until_quiet(peer))).await;
    }
    if node.hedge_debts.has_debt(leader) && node.other_leader(group, leader).await.is_none() {
        pending().await
    }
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

/// The voter need not lead.
async fn to_voter(peer: &Peer, request: &Mutate) -> Result<Outcome, RpcError> {
    let call = pin!(peer.call_with(request, Bytes::from_static(FORWARD)));
    Ok(unless_silent(peer, MAX_SILENCE, call).await?.0)
}
