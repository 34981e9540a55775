//! Which peers are asked when, and which readers their answers wake.
//!
//! Only one ask is open at a peer, so a paused peer holds up a single call. A reader that comes
//! meanwhile has another peer asked, one that is free. So rounds overlap, and the later round also
//! serves the readers that a slow peer keeps waiting.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use smallvec::SmallVec;
use tidewater_protocol::{GroupId, NodeId};
use tokio::sync::Notify;

use super::bulletin::{Ask, PeerReadVotes, ReadIndexResponse};
use super::{ReadState, ReadVote};
use crate::message::Position;

/// An ask that outlasts this many retries may have been lost, and makes room for another.
const ASK_RETRIES: u64 = 40;

/// Numbers the asks in the order in which they leave. A reader takes the number of the next ask, so
/// an answer speaks for it only if the ask has that number or a higher one, and so left after it came.
pub type RoundId = u64;

pub type Voters = BTreeSet<NodeId>;

/// Whom a reader waits to hear from: `count` of the voters, and among them the leader if it is
/// named. This node counts as heard, if it is a voter.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Need {
    pub ticket: RoundId,
    pub count: usize,
    pub leader: Option<NodeId>,
}

impl Need {
    /// That of a reader who waits only for the next retry.
    pub const NEVER_MET: Need = Need { ticket: 0, count: usize::MAX, leader: None };
}

/// What a reader may conclude from all that has been heard since it came.
pub enum Verdict {
    Confirmed,
    /// It may go on once this entry is applied.
    Unapplied(Position),
    Unheard(Need),
}

/// The readers that have the same need of the same voters.
struct WaiterGroup {
    need: Need,
    voters: Voters,
    bell: Arc<Notify>,
}

/// A state machine with no socket or timer of its own.
pub struct Asks {
    me: NodeId,
    pub next_ticket: RoundId,
    pub retries: u64,
    /// How many retries a round trip to the voters takes. From far away, asks and readers get that much longer.
    pub round_trip_retries: u64,
    peers: BTreeMap<NodeId, Peer>,
    companies: Vec<WaiterGroup>,
}

#[derive(Default)]
struct Peer {
    mirror: PeerReadVotes,
    /// The last ask that it has answered.
    answered: RoundId,
    asked: Option<Asked>,
    /// Whether it is to be asked as soon as it is free.
    is_wanted: bool,
    /// Whether its last ask failed or took long. Others are then preferred.
    has_disappointed: bool,
    /// Whether its last ask failed or was given up.
    is_out_of_reach: bool,
}

struct Asked {
    ticket: RoundId,
    /// The count of retries when it left, and the one at which it is given up.
    at_retry: u64,
    last_retry: u64,
}

impl Asks {
    pub fn new(me: NodeId) -> Asks {
        Asks {
            me,
            next_ticket: 1,
            retries: 0,
            round_trip_retries: 0,
            peers: BTreeMap::new(),
            companies: Vec::new(),
        }
    }

    /// Whether `node` speaks for a reader with that ticket. This node always does.
    fn has_heard(&self, node: NodeId, ticket: RoundId) -> bool {
        node == self.me || self.peers.get(&node).is_some_and(|peer| peer.answered >= ticket)
    }

    /// How many of `voters` speak for a reader with that ticket.
    pub fn count_heard(&self, voters: &Voters, ticket: RoundId) -> usize {
        voters.iter().filter(|&&voter| self.has_heard(voter, ticket)).count()
    }

    /// The stances that speak for a reader with that ticket, without those that `presence` rules out.
    fn heard(
        &self,
        group: GroupId,
        standing: &ReadState,
        ticket: RoundId,
    ) -> SmallVec<[(NodeId, ReadVote); 8]> {
        let voters = &standing.members.placement.voters;
        standing.presence.read(|own| {
            let fresh = self
                .peers
                .iter()
                .filter(|(node, it)| it.answered >= ticket && voters.contains(node));
            let all = fresh.map(|(&node, it)| (node, &it.mirror.presence, it.mirror.stance(group)));
            let all: SmallVec<[_; 8]> = all.chain([(self.me, own, standing.stance)]).collect();
            let counted = all.iter().filter(|(node, presence, _)| {
                !presence.is_drowsy && !all.iter().any(|other| other.1.supersedes(*node, presence))
            });
            counted.map(|&(node, _, stance)| (node, stance)).collect()
        })
    }

    /// Applies the rules of `standing` for a reader of `group` with that ticket.
    pub fn judge(&self, group: GroupId, standing: &ReadState, ticket: RoundId) -> Verdict {
        let heard = self.count_heard(&standing.members.placement.voters, ticket);
        let needed = || standing.needed_entry(self.heard(group, standing, ticket).iter().copied());
        match (heard >= standing.majority()).then(needed).flatten() {
            Some(entry) if standing.has_applied(entry) => Verdict::Confirmed,
            Some(entry) => Verdict::Unapplied(entry),
            None => {
                let leader =
                    standing.leader_to_ask(heard).filter(|&it| !self.has_heard(it, ticket));
                Verdict::Unheard(Need { ticket, count: standing.majority().max(heard + 1), leader })
            }
        }
    }

    /// The bell of those who have this need already, if any do.
    pub fn join(&self, need: Need, voters: &Voters) -> Option<Arc<Notify>> {
        let company = self.companies.iter().rfind(|it| it.need == need && it.voters == *voters);
        company.map(|company| company.bell.clone())
    }

    /// Has enough of the voters asked. The bell rings when the need is met, or at the next retry.
    pub fn gather(&mut self, need: Need, voters: &Voters) -> Arc<Notify> {
        self.want_enough(need, voters);
        let bell = Arc::<Notify>::default();
        self.companies.push(WaiterGroup { need, voters: voters.clone(), bell: bell.clone() });
        bell
    }

    /// Has the best voters asked that would meet the need. Returns whether all of those are likely to answer.
    pub fn want_enough(&mut self, need: Need, voters: &Voters) -> bool {
        let mut ranked: SmallVec<[_; 8]> =
            voters.iter().map(|&node| (self.rank(node, need), node)).collect();
        ranked.sort_unstable();
        let mut are_in_reach = true;
        for &(_, node) in ranked.iter().take(need.count) {
            self.want(node, need.ticket);
            are_in_reach &= self.peers.get(&node).is_none_or(|peer| !peer.is_out_of_reach);
        }
        are_in_reach
    }

    /// The few that were asked may be dead or in an election.
    pub fn want_all_anew(&mut self, voters: &Voters) {
        voters.iter().for_each(|&voter| self.want(voter, self.next_ticket));
    }

    /// Orders the voters, the best to ask first: those that have been heard or must be, those that
    /// have not disappointed, those that cost no further packet, and those that will be free
    /// soonest. Ties go to the ids that follow this one, which spreads the asks over the nodes.
    fn rank(&self, node: NodeId, Need { ticket, leader, .. }: Need) -> impl Ord + use<> {
        let is_settled = self.has_heard(node, ticket) || Some(node) == leader;
        let prospects = self.peers.get(&node).map_or((false, false, true, None), |peer| {
            let open = peer.asked.as_ref().map(|asked| asked.ticket);
            (
                peer.is_out_of_reach,
                peer.has_disappointed,
                !peer.is_wanted && open < Some(ticket),
                open,
            )
        });
        (!is_settled, prospects, node < self.me, node)
    }

    /// Sees to it that `node` gets an ask with that ticket or a later one.
    fn want(&mut self, node: NodeId, ticket: RoundId) {
        if !self.has_heard(node, ticket) {
            let peer = self.peers.entry(node).or_default();
            peer.is_wanted |= peer.asked.as_ref().is_none_or(|asked| asked.ticket < ticket);
        }
    }

    /// An ask takes the place of any that is still open at that peer.
    pub fn poll_ask(&mut self) -> Option<(NodeId, RoundId, Ask)> {
        let (&node, peer) =
            self.peers.iter_mut().find(|(_, peer)| peer.is_wanted && peer.asked.is_none())?;
        let (ticket, at_retry) = (self.next_ticket, self.retries);
        self.next_ticket += 1;
        peer.is_wanted = false;
        let last_retry = at_retry + ASK_RETRIES.max(2 * self.round_trip_retries);
        peer.asked = Some(Asked { ticket, at_retry, last_retry });
        Some((node, ticket, peer.mirror.ask()))
    }

    /// The late asks whose age `has_doubled` again just now, or else the other late ones. A peer that is out of reach gets each ask only once.
    pub fn overdue(&self, has_doubled: bool) -> impl Iterator<Item = (NodeId, RoundId, Ask)> {
        let is_due = move |it: &&Asked| {
            it.is_overdue(self.retries)
                && (self.retries - it.at_retry).is_power_of_two() == has_doubled
        };
        self.peers.iter().filter(|(_, peer)| !peer.is_out_of_reach).filter_map(
            move |(&node, peer)| {
                let asked = peer.asked.as_ref().filter(is_due)?;
                Some((node, asked.ticket, peer.mirror.ask()))
            },
        )
    }

    /// Returns the bells that should be rung.
    pub fn handle_answer(
        &mut self,
        from: NodeId,
        ticket: RoundId,
        update: Option<ReadIndexResponse>,
    ) -> Vec<Arc<Notify>> {
        let Some(peer) = self.peers.get_mut(&from) else { return Vec::new() };
        let Some(asked) = peer.asked.take_if(|it| it.ticket == ticket) else { return Vec::new() };
        update.into_iter().for_each(|it| peer.mirror.update(it));
        peer.is_out_of_reach = false;
        (peer.answered, peer.has_disappointed) = (ticket, asked.is_overdue(self.retries));
        let mut companies = std::mem::take(&mut self.companies);
        let bells = companies.extract_if(.., |it| self.has_met(it)).map(|it| it.bell).collect();
        self.companies = companies;
        bells
    }

    fn has_met(&self, WaiterGroup { need, voters, .. }: &WaiterGroup) -> bool {
        need.leader.is_none_or(|it| self.has_heard(it, need.ticket))
            && self.count_heard(voters, need.ticket) >= need.count
    }

    /// The ask got no answer. Its peer is not asked again before the next retry.
    pub fn handle_failure(&mut self, at: NodeId) {
        if let Some(peer) = self.peers.get_mut(&at)
            && let Some(asked) = &mut peer.asked
        {
            asked.last_retry = self.retries + 1;
            (peer.has_disappointed, peer.is_out_of_reach) = (true, true);
        }
    }

    /// Returns the bells of all who wait.
    pub fn handle_retry(&mut self) -> Vec<Arc<Notify>> {
        self.retries += 1;
        for peer in self.peers.values_mut() {
            peer.has_disappointed |=
                peer.asked.as_ref().is_some_and(|it| it.is_overdue(self.retries));
            peer.is_out_of_reach |=
                peer.asked.take_if(|asked| asked.last_retry <= self.retries).is_some();
        }
        self.companies.drain(..).map(|company| company.bell).collect()
    }
}

impl Asked {
    /// Whether it has been open for all of the time between two retries.
    fn is_overdue(&self, retries: u64) -> bool {
        self.at_retry + 1 < retries
    }
}
