//! Sending a late read to a second node too, and keeping to whichever answers first.
//!
//! This is a *hedged request*. Both copies name the time that the client has seen, so either answer keeps it from going back.
//! The second goes only where the client has a ticket, so it costs a datagram and no dial. A node that loses the race is
//! shunned until it has passed a probe.
//!
//! If all nodes are short of time, hedges only add to that. So they have a budget, which only answers from a node with time
//! to spare refill. See journal/slow-nodes.md.

use std::future::pending;
use std::pin::pin;
use std::sync::atomic::{AtomicU8, Ordering::Relaxed};
use std::time::Duration;

use tidewater_net::Peer;
use tidewater_net::datagram::SentRead;
use tidewater_protocol::{Call, GroupId, NodeId, RpcError};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::client::Shared;
use crate::detector::{SHORT_SILENCE, SILENCE_LIMIT};
use crate::retry::{Heard, Purpose, deadline_after};
use crate::{Client, out_of_line};

/// A read is hedged once it has taken longer than reads at its node lately have, but within these limits, which come on top of
/// the distance. The first is twice the bound of a `stat`. The second leaves half of the 100 ms that a fault may cost a read.
const MIN_DELAY: Duration = Duration::from_millis(20);
const MAX_DELAY: Duration = Duration::from_millis(50);

/// A node that has hung up has probably died. But one with a crowd closes idle connections, so it gets its usual time.
const DELAY_AFTER_HANG_UP: Duration = Duration::from_millis(5);

/// It takes this many answers to earn a hedge, and a client saves up for so many. Guesses: hedges add at most 3% to a load.
const ANSWERS_PER_HEDGE: u8 = 32;
const MAX_SAVED_HEDGES: u8 = 3;

/// A read that may not be hedged looks this often at first whether another has found a better node.
const LOOK_INTERVAL: Duration = Duration::from_millis(10);

/// A write's node is probed this often at first, so a write from afar costs a probe or two more. Later probes are half of the
/// write's age apart, or slow writes would fill the network with them.
const WRITE_LOOK_INTERVAL: Duration = Duration::from_millis(60);

/// For this long after a node has said that it is crowded, it is taken to be. A guess.
const CROWDED_FOR: Duration = Duration::from_secs(3);

/// A shunned node must answer so many probes in time, this far apart. One that runs for a part of every 100 ms fails.
const PROBES: usize = 4;
const PROBE_GAP: Duration = Duration::from_millis(25);

/// A node that has restarted refuses its old ticket, and the link asks for another only after a rest that is just under this.
const TICKET_PAUSE: Duration = Duration::from_millis(1100);

/// Counts answers. Threads may lose each other's counts. It begins with nothing saved: a crowd of quiet clients would each spend
/// that on a network that is full, which no node can tell them of.
#[derive(Default)]
pub(crate) struct HedgeBudget(AtomicU8);

impl HedgeBudget {
    const FULL: u8 = MAX_SAVED_HEDGES * ANSWERS_PER_HEDGE;

    /// A node that is not crowded has answered.
    pub fn handle_answer(&self) {
        self.add(1);
    }

    fn add(&self, answers: u8) {
        self.0.store((self.0.load(Relaxed) + answers).min(HedgeBudget::FULL), Relaxed);
    }

    fn has_one(&self) -> bool {
        self.0.load(Relaxed) >= ANSWERS_PER_HEDGE
    }

    fn take(&self) -> bool {
        self.0.fetch_update(Relaxed, Relaxed, |it| it.checked_sub(ANSWERS_PER_HEDGE)).is_ok()
    }
}

/// One sending of a call, to one node.
#[derive(Clone, Copy)]
pub(crate) struct Leg<'a> {
    pub group: GroupId,
    pub node: NodeId,
    pub peer: &'a Peer,
    pub began: Instant,
    pub deadline: Instant,
}

pub(crate) fn is_crowded(peer: &Peer) -> bool {
    peer.busy_until().is_some_and(|until| Instant::now() < until + CROWDED_FOR)
}

impl Client {
    /// How long a read waits for a node that `usually` takes no longer than that.
    pub(crate) fn hedge_delay(&self, usually: Duration) -> Duration {
        let distance = self.shared.backoff.distance();
        usually.clamp(distance + MIN_DELAY, distance + MAX_DELAY)
    }

    /// Makes one attempt, which may have been `sent` already. Only the first node can fail it.
    pub(crate) async fn send_hedged<C: Call>(
        &self,
        leg: Leg<'_>,
        call: &C,
        sent: Option<SentRead>,
    ) -> Result<Heard<C::Reply>, RpcError> {
        let mut first = pin!(self.send_to(leg.peer, call, sent, leg.deadline));
        if !C::METHOD.may_go_by_datagram() || self.overtakes_reads {
            return first.await;
        }
        let delay = match leg.peer.usual_wait() {
            Some(usually) => self.hedge_delay(usually),
            None => self.shared.backoff.distance() + DELAY_AFTER_HANG_UP,
        };
        if let Ok(answer) = timeout_at(leg.began + delay, &mut first).await {
            return answer;
        }
        tokio::select! {
            biased;
            answer = first => answer,
            answer = out_of_line(|| self.hedge(leg, call)) => Ok(answer),
        }
    }

    /// The second node's reply, if there ever is one.
    async fn hedge<C: Call>(&self, first: Leg<'_>, call: &C) -> Heard<C::Reply> {
        let Some((node, peer)) = self.second_node(first).await else { return pending().await };
        self.count_request();
        let Ok(heard) = self.send_to(&peer, call, None, first.deadline).await else {
            return pending().await;
        };
        if !is_crowded(&peer) {
            self.shared.hedges.add(ANSWERS_PER_HEDGE);
        } else if is_crowded(first.peer) {
            return heard;
        }
        self.shared.routing.handle_overtaking(first.node, node);
        heard
    }

    /// Waits until the read may be hedged. That is free once another read has overtaken its node, or that node has been
    /// silent for long, and twice as long as the slowest recent answer took.
    async fn second_node(&self, first: Leg<'_>) -> Option<(NodeId, Peer)> {
        let Shared { routing, detector, hedges, .. } = &*self.shared;
        let slowest = detector.slowest(Purpose::Read, first.began);
        while first.began.elapsed() < SILENCE_LIMIT + 2 * slowest
            && self.resumes_at(first.group).is_none()
        {
            let (node, peer) = routing.rival(first.group, first.node)?;
            let is_free = routing.is_overtaken(first.node)
                || (first.peer.silence() >= SHORT_SILENCE && first.began.elapsed() >= 2 * slowest);
            if is_free || (!(is_crowded(&peer) && is_crowded(first.peer)) && hedges.take()) {
                return Some((node, peer));
            }
            let waited = first.began.elapsed();
            // In a flood a client has many calls that wait for seconds, and their looks would take all of its time.
            match is_crowded(first.peer) {
                true if waited >= SHORT_SILENCE => break,
                true => sleep(2 * waited).await,
                false => sleep(LOOK_INTERVAL.max(waited / 4)).await,
            }
        }
        None
    }

    /// Returns if the node of a write that went by datagram should be left. A write may take long at a node that is well, so
    /// a probe stands in for it, and must be answered as soon as a read.
    pub(crate) async fn until_unresponsive(&self, leg: Leg<'_>) {
        let Shared { routing, hedges, .. } = &*self.shared;
        while !routing.is_overtaken(leg.node) {
            let limit = self.hedge_delay(leg.peer.usual_wait().unwrap_or_default());
            if hedges.has_one()
                && !is_crowded(leg.peer)
                && timeout(limit, leg.peer.probe()).await.is_err()
                && !is_crowded(leg.peer)
                && let Some((other, peer)) = routing.rival(leg.group, leg.node)
                && timeout(limit, peer.probe()).await.is_ok()
                && hedges.take()
            {
                return routing.handle_overtaking(leg.node, other);
            }
            sleep(WRITE_LOOK_INTERVAL.max(leg.began.elapsed() / 2)).await;
        }
    }

    /// Pardons a shunned node if it answers, while the caller goes on. A client that reads by datagram from the `present`
    /// node goes back only to one that has given it a ticket, keeps up, and is as prompt.
    pub(crate) fn probe_aside(&self, node: NodeId, peer: Peer, present: &Peer) {
        let usually = present.takes_datagrams().then(|| present.usual_wait().unwrap_or_default());
        let (client, limit) = (self.clone(), usually.map(|it| self.hedge_delay(it)));
        self.env().spawn(async move {
            // A greeting costs a node as much as five datagrams, and a slow one has a whole crowd that asks.
            if let Some(limit) = limit
                && (timeout(limit, peer.probe()).await.is_err() || client.is_shed_by(&peer))
            {
                return;
            }
            // What it knows of leaders may be as old as its trouble, so nothing is learnt from it.
            let retry = client.retry(Purpose::Read, deadline_after(client.timeout));
            let Ok(welcome) = retry.attempt(&peer, &client.hello()).await else { return };
            let is_fit = match limit {
                Some(limit) => welcome.lagging == 0 && is_prompt(&peer, limit).await,
                None => true,
            };
            if is_fit && !(limit.is_some() && client.is_shed_by(&peer)) {
                client.shared.routing.pardon(node);
            }
        });
    }
}

async fn is_prompt(peer: &Peer, limit: Duration) -> bool {
    peer.prepare_datagrams().await;
    if !peer.takes_datagrams() {
        sleep(TICKET_PAUSE).await;
        peer.prepare_datagrams().await;
    }
    for _ in 0..PROBES {
        sleep(PROBE_GAP).await;
        if timeout(limit, peer.probe()).await.is_err() {
            return false;
        }
    }
    peer.takes_datagrams() && !is_crowded(peer)
}

#[test]
fn a_client_saves_up_a_few_hedges_and_earns_one_in_many_answers() {
    let budget = HedgeBudget::default();
    let hedges_after = |answers| {
        (0..answers).for_each(|_| budget.handle_answer());
        std::iter::from_fn(|| budget.take().then_some(())).count()
    };
    assert_eq!([0, 31, 1, 1000].map(hedges_after), [0, 0, 1, 3]);
}
