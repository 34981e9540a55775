//! Confirming that a replica is up to date, with no clock and in one round trip.
//!
//! A reader needs two things, both sampled after it arrived: the commit index of a leader that has
//! committed in its term, and a majority of that leader's voters, all proven, that are not beyond
//! its term. Then no later leader had been elected when the reader arrived, so that index covers
//! every write that had been answered. The reader waits until it is applied here.
//!
//! One [`Ask`] to a peer speaks for all groups, and the next one takes all that has gathered
//! meanwhile. Both ends go by each replica's [`Standing`], so no read waits for a driver's turn.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewater_protocol::{Failure, GroupId, HashMap, NodeId, call};
use tokio::sync::oneshot;

use crate::group::Shared;
use crate::members::Members;

/// How often peers are asked again for readers that still wait.
pub const RETRY_PERIOD: Duration = Duration::from_millis(10);

/// Readers give up after this many retries, which leaves time for an election.
const MAX_RETRIES: u64 = 80;

const MAX_READERS_OF_GROUP: usize = 16_384;

/// The way back to one caller.
pub type Reader = oneshot::Sender<Result<(), Failure>>;

/// Asks a voter for its stance in each of these groups.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Ask(pub Vec<GroupId>);
call!(Ask => Vec<Stance>);

/// What a replica tells readers elsewhere.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stance {
    /// Its term, if it is proven.
    pub term: Option<u64>,
    pub claim: Option<Claim>,
}

/// The word of a leader that has committed in its term.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim {
    pub term: u64,
    /// Names the voters that it goes by.
    pub members_index: u64,
    pub commit: u64,
}

/// All that confirming needs to know of a replica. The driver shows a term or a commit index here
/// before it lets anything that follows from them be seen.
#[derive(Debug, Default)]
pub struct Standing {
    pub stance: Stance,
    pub members: Members,
    /// Zero while the replica is blank.
    pub applied: u64,
    pub other_leader: Option<NodeId>,
    /// Whether it is an unproven voter, or is pulling a snapshot.
    pub is_behind: bool,
}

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
    me: NodeId,
    shared: Arc<Shared<M>>,
    next_ticket: Ticket,
    retries: u64,
    groups: HashMap<GroupId, Queue>,
    peers: BTreeMap<NodeId, Peer>,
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

#[derive(Default)]
struct Peer {
    /// What the next ask will be about. It can have repeats.
    wanted: Vec<GroupId>,
    asked: Option<(Ticket, Vec<GroupId>)>,
    /// Set by an ask that failed, until the next retry.
    is_resting: bool,
}

impl<M> Reads<M> {
    pub fn new(me: NodeId, shared: Arc<Shared<M>>) -> Reads<M> {
        let (groups, peers, unapplied) = Default::default();
        Reads { me, shared, next_ticket: 1, retries: 0, groups, peers, unapplied }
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
        let is_first = queue.readers.back().is_none_or(|last| last.ticket < ticket);
        queue.readers.push_back(Waiting { reader, ticket, last_retry: self.retries + MAX_RETRIES });
        if is_first {
            want(&mut self.peers, self.me, group, &standing);
        }
        let has_no_peers = standing.members.placement.voters.iter().eq([&self.me]);
        drop(standing);
        if has_no_peers {
            self.release(group);
        }
    }

    pub fn poll_ask(&mut self) -> Option<(NodeId, Ticket, Ask)> {
        let is_due =
            |peer: &Peer| peer.asked.is_none() && !peer.is_resting && !peer.wanted.is_empty();
        let (&node, peer) = self.peers.iter_mut().find(|(_, peer)| is_due(peer))?;
        peer.tidy();
        let (ticket, groups) = (self.next_ticket, std::mem::take(&mut peer.wanted));
        self.next_ticket += 1;
        peer.asked = Some((ticket, groups.clone()));
        Some((node, ticket, Ask(groups)))
    }

    /// Every ask must end here, with an answer or without.
    pub fn handle_answer(&mut self, from: NodeId, ticket: Ticket, stances: Option<Vec<Stance>>) {
        let Some(peer) = self.peers.get_mut(&from) else { return };
        let Some((_, groups)) = peer.asked.take_if(|(asked, _)| *asked == ticket) else { return };
        peer.is_resting = stances.is_none();
        for (group, stance) in groups.into_iter().zip(stances.into_iter().flatten()) {
            let queue = self.groups.entry(group).or_default();
            if queue.readers.front().is_some_and(|first| first.ticket <= ticket) {
                queue.heard.retain(|(node, ..)| *node != from);
                queue.heard.push((from, ticket, stance));
                self.release(group);
            }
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

    /// Asks again for those who still wait, or gives up on them. Returns whether any is left.
    pub fn handle_retry(&mut self) -> bool {
        self.retries += 1;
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
            want(&mut self.peers, self.me, group, &standing);
            unconfirmed.push(group);
        }
        self.peers.values_mut().for_each(|peer| peer.is_resting = false);
        self.peers.values_mut().for_each(Peer::tidy);
        unconfirmed.iter().for_each(|&group| self.release(group));
        !unconfirmed.is_empty() || self.awaits_applying()
    }

    /// Lets those of a group's readers go on that have what they need.
    fn release(&mut self, group: GroupId) {
        let (Some(queue), Ok(shown)) = (self.groups.get_mut(&group), self.shared.group(group))
        else {
            return;
        };
        while let Some(ticket) = queue.readers.front().map(|first| first.ticket) {
            let standing = shown.standing.lock();
            let Some(claim) = upheld_claim(self.me, &standing, &queue.heard, ticket) else {
                return;
            };
            let is_applied = standing.applied >= claim.commit;
            drop(standing);
            while let Some(waiting) = queue.readers.pop_front_if(|next| next.ticket == ticket) {
                match is_applied {
                    true => drop(waiting.reader.send(Ok(()))),
                    false => self.unapplied.push((group, claim.commit, waiting)),
                }
            }
        }
    }
}

impl Peer {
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

/// All voters are asked, so that a reader waits for the leader and the quickest of the others.
fn want(peers: &mut BTreeMap<NodeId, Peer>, me: NodeId, group: GroupId, standing: &Standing) {
    for &voter in standing.members.placement.voters.iter().filter(|&&voter| voter != me) {
        peers.entry(voter).or_default().wanted.push(group);
    }
}

/// The newest claim, if a majority upholds it. Only what was said since `ticket` counts.
fn upheld_claim(
    me: NodeId,
    standing: &Standing,
    heard: &[(NodeId, Ticket, Stance)],
    ticket: Ticket,
) -> Option<Claim> {
    let fresh = heard.iter().filter(|(_, asked, _)| *asked >= ticket);
    let stances = fresh.map(|&(node, _, stance)| (node, stance)).chain([(me, standing.stance)]);
    let claims = stances.clone().filter_map(|(_, stance)| stance.claim);
    let claim = claims.max_by_key(|claim| claim.term)?;
    let upholds = |voter| {
        let mut own = stances.clone().filter(|(node, _)| *node == voter);
        own.any(|(_, stance)| stance.term.is_some_and(|term| term <= claim.term))
    };
    let Members { index, placement } = &standing.members;
    (claim.members_index == *index && placement.has_majority(upholds)).then_some(claim)
}
