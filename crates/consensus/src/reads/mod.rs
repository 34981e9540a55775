//! Confirming that a replica is up to date, with no clock and in one round trip.
//!
//! One [`Ask`] to a peer speaks for all groups, and the next one takes all that has gathered
//! meanwhile. Both ends go by each replica's [`Standing`], so no read waits for a driver's turn.

mod standing;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewater_protocol::{Failure, GroupId, HashMap, NodeId, call};
use tokio::sync::oneshot;

use crate::group::Shared;
pub use standing::{Claim, Stance, Standing};

/// How often peers are asked again for readers that still wait.
pub const RETRY_PERIOD: Duration = Duration::from_millis(10);

/// Readers give up after this many retries, which leaves time for an election.
const MAX_RETRIES: u64 = 80;

/// An ask that outlasts this many may have been lost, and makes room for another.
const ASK_RETRIES: u64 = 40;

const MAX_READERS_OF_GROUP: usize = 16_384;

/// The way back to one caller.
pub type Reader = oneshot::Sender<Result<(), Failure>>;

/// Asks a voter for its stance in each of these groups.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Ask(pub Vec<GroupId>);
call!(Ask => Vec<Stance>);

impl Ask {
    pub fn answer<M>(&self, shared: &Shared<M>) -> Vec<Stance> {
        let stance = |&group| shared.group(group).map(|group| group.standing.lock().stance);
        self.0.iter().map(|group| stance(group).unwrap_or_default()).collect()
    }
}

/// Counts asks. The answer to one speaks for the readers whose ticket is not higher.
pub type Ticket = u64;

/// The readers of one node, as a state machine with no socket or timer of its own.
pub struct Reads<M> {
    shared: Arc<Shared<M>>,
    next_ticket: Ticket,
    retries: u64,
    groups: HashMap<GroupId, Queue>,
    peers: Peers,
    /// Confirmed, and waiting for an index to be applied.
    unapplied: Vec<(GroupId, u64, Waiting)>,
}

#[derive(Default)]
struct Queue {
    readers: VecDeque<Waiting>,
    /// The latest answer of each peer.
    heard: Vec<(NodeId, Ticket, Stance)>,
}

struct Waiting {
    reader: Reader,
    ticket: Ticket,
    /// The number of the retry at which it gives up.
    last_retry: u64,
}

struct Peers {
    me: NodeId,
    all: BTreeMap<NodeId, Peer>,
}

#[derive(Default)]
struct Peer {
    /// What the next ask will be about. It can have repeats.
    wanted: Vec<GroupId>,
    asked: Option<Asked>,
    /// The retry before which it last kept readers waiting. It is passed over for those who have not
    /// done so since.
    disappointed_at: u64,
}

struct Asked {
    ticket: Ticket,
    groups: Vec<GroupId>,
    at_retry: u64,
    last_retry: u64,
}

impl<M> Reads<M> {
    pub fn new(me: NodeId, shared: Arc<Shared<M>>) -> Reads<M> {
        let (groups, all, unapplied) = Default::default();
        Reads { shared, next_ticket: 1, retries: 0, groups, peers: Peers { me, all }, unapplied }
    }

    pub fn handle_reader(&mut self, group: GroupId, reader: Reader) {
        let Ok(shown) = self.shared.group(group) else {
            return drop(reader.send(Err(Failure::NotHere)));
        };
        let (standing, queue) = (shown.standing.lock(), self.groups.entry(group).or_default());
        if let Some(refusal) = refusal(&standing, queue) {
            return drop(reader.send(Err(refusal)));
        }
        let ticket = self.next_ticket;
        let has_company = queue.readers.back().is_some_and(|last| last.ticket == ticket);
        queue.readers.push_back(Waiting { reader, ticket, last_retry: self.retries + MAX_RETRIES });
        if !has_company && self.peers.want_majority(group, &standing) == 0 {
            drop(standing);
            self.release(group);
        }
    }

    /// An ask takes the place of any that is still open at that peer.
    pub fn poll_ask(&mut self) -> Option<(NodeId, Ticket, Ask)> {
        let is_due = |peer: &Peer| peer.asked.is_none() && !peer.wanted.is_empty();
        let (&node, peer) = self.peers.all.iter_mut().find(|(_, peer)| is_due(peer))?;
        peer.tidy();
        let (ticket, groups) = (self.next_ticket, std::mem::take(&mut peer.wanted));
        self.next_ticket += 1;
        let (at_retry, last_retry) = (self.retries, self.retries + ASK_RETRIES);
        peer.asked = Some(Asked { ticket, groups: groups.clone(), at_retry, last_retry });
        Some((node, ticket, Ask(groups)))
    }

    pub fn handle_answer(&mut self, from: NodeId, ticket: Ticket, stances: Vec<Stance>) {
        let Some(peer) = self.peers.all.get_mut(&from) else { return };
        let Some(asked) = peer.asked.take_if(|asked| asked.ticket == ticket) else { return };
        if stances.iter().any(|stance| stance.last_index.is_none()) {
            peer.disappointed_at = self.retries + 1;
        }
        for (group, stance) in asked.groups.into_iter().zip(stances) {
            let queue = self.groups.entry(group).or_default();
            if queue.readers.front().is_some_and(|first| first.ticket <= ticket) {
                queue.heard.retain(|(node, ..)| *node != from);
                queue.heard.push((from, ticket, stance));
                self.release(group);
            }
        }
    }

    /// The ask got no answer. Its peer is not asked again before the next retry.
    pub fn handle_failure(&mut self, at: NodeId) {
        if let Some(Peer { asked: Some(asked), disappointed_at, .. }) = self.peers.all.get_mut(&at)
        {
            (asked.last_retry, *disappointed_at) = (self.retries + 1, self.retries + 1);
        }
    }

    /// Whether [`Reads::handle_applied`] could have anything to do.
    pub fn awaits_applying(&self) -> bool {
        !self.unapplied.is_empty()
    }

    /// Some replica has applied more.
    pub fn handle_applied(&mut self) {
        let is_applied = |(group, index, _): &mut (_, _, _)| {
            self.shared.group(*group).is_ok_and(|group| group.standing.lock().applied >= *index)
        };
        for (.., waiting) in self.unapplied.extract_if(.., is_applied) {
            drop(waiting.reader.send(Ok(())));
        }
    }

    /// Asks all voters for those who have waited long, or gives up on them. Returns whether any
    /// reader is left.
    pub fn handle_retry(&mut self) -> bool {
        self.retries += 1;
        self.peers.all.values_mut().for_each(|peer| peer.handle_retry(self.retries));
        let is_late = |waiting: &Waiting| waiting.last_retry <= self.retries;
        for (.., late) in self.unapplied.extract_if(.., |(.., waiting)| is_late(waiting)) {
            drop(late.reader.send(Err(Failure::Behind)));
        }
        let mut unconfirmed = Vec::new();
        for (&group, queue) in self.groups.iter_mut().filter(|(_, it)| !it.readers.is_empty()) {
            let standing = self.shared.group(group).expect("it has readers").standing.lock();
            while let Some(late) = queue.readers.pop_front_if(|waiting| is_late(waiting)) {
                drop(late.reader.send(Err(Failure::NotLeader { hint: standing.other_leader })));
            }
            let is_new = |first: &Waiting| first.last_retry + 1 == self.retries + MAX_RETRIES;
            if !queue.readers.front().is_none_or(is_new) {
                standing.members.placement.voters.iter().for_each(|&it| self.peers.want(it, group));
            }
            unconfirmed.push(group);
        }
        unconfirmed.iter().for_each(|&group| self.release(group));
        !unconfirmed.is_empty() || self.awaits_applying()
    }

    /// Lets those of a group's readers go on that have what they need.
    fn release(&mut self, group: GroupId) {
        let (Some(queue), Ok(shown)) = (self.groups.get_mut(&group), self.shared.group(group))
        else {
            return;
        };
        let standing = shown.standing.lock();
        while let Some(ticket) = queue.readers.front().map(|first| first.ticket) {
            let fresh = queue.heard.iter().filter(|(_, asked, _)| *asked >= ticket);
            let stances = fresh.map(|(node, _, stance)| (*node, stance));
            let stances = stances.chain([(self.peers.me, &standing.stance)]);
            let Some(index) = standing.needed_index(stances.clone()) else {
                if let Some(leader) = standing.leader_to_ask(stances) {
                    self.peers.want(leader, group);
                }
                return;
            };
            let is_applied = standing.applied >= index;
            while let Some(waiting) = queue.readers.pop_front_if(|next| next.ticket == ticket) {
                match is_applied {
                    true => drop(waiting.reader.send(Ok(()))),
                    false => self.unapplied.push((group, index, waiting)),
                }
            }
        }
    }
}

impl Peers {
    fn want(&mut self, node: NodeId, group: GroupId) {
        if node != self.me {
            self.all.entry(node).or_default().wanted.push(group);
        }
    }

    /// Picks the same peers for all groups if it can, since each costs a packet. Returns how many.
    fn want_majority(&mut self, group: GroupId, standing: &Standing) -> usize {
        let (me, voters) = (self.me, &standing.members.placement.voters);
        let needed = voters.len() / 2 + 1 - usize::from(voters.contains(&me));
        let leader =
            standing.other_leader.filter(|_| !standing.has_applied_all_of(&standing.stance));
        let rank = |node: NodeId| {
            let disappointed_at = self.all.get(&node).map_or(0, |peer| peer.disappointed_at);
            (Some(node) != leader, disappointed_at, node < me, node)
        };
        let mut ranks: Vec<_> = voters.iter().filter(|&&it| it != me).map(|&it| rank(it)).collect();
        ranks.sort_unstable();
        ranks.into_iter().take(needed).for_each(|(.., node)| self.want(node, group));
        needed
    }
}

impl Peer {
    fn handle_retry(&mut self, retries: u64) {
        self.tidy();
        if self.asked.as_ref().is_some_and(|asked| asked.at_retry + 1 < retries) {
            self.disappointed_at = retries;
        }
        self.asked.take_if(|asked| asked.last_retry <= retries);
    }

    fn tidy(&mut self) {
        self.wanted.sort_unstable();
        self.wanted.dedup();
    }
}

fn refusal(standing: &Standing, queue: &Queue) -> Option<Failure> {
    if standing.applied == 0 {
        Some(Failure::NotHere)
    } else if standing.is_behind {
        Some(Failure::Behind)
    } else {
        (queue.readers.len() >= MAX_READERS_OF_GROUP).then_some(Failure::Busy)
    }
}
