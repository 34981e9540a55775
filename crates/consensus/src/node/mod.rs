//! All the replicas of one process, as a state machine with no socket, timer or disk of its own.
//!
//! A turn is any number of `handle_*` calls, then [`Node::turn`], then `poll_*` until nothing is
//! left. Its work is in proportion to the groups that something happened to.

mod recovery;
mod schedule;

use std::collections::BTreeSet;
use std::time::Duration;

use tidewater_protocol::{Date, DateOffset, Failure, GroupId, HashMap, NodeId, Time};
use tokio::sync::oneshot;

use crate::links::BEAT_PULSES;
use crate::message::{Envelope, Message};
use crate::replica::{Context, Proposal, Replica};
use crate::{Machine, Placement, Status};
use schedule::Schedule;

/// The time between two rounds of feeding. After a request for seals it is longer than a busy server
/// takes to make the next, so that each round has seals in it.
const FEED_GAP: Duration = Duration::from_millis(10);
const FEED_GAP_AFTER_SEAL: Duration = Duration::from_millis(30);

/// What a [`Host`](crate::Host) asks of its node. Each is described at the method that sends it.
pub enum Request<M: Machine> {
    Propose(GroupId, Proposal<M>),
    /// The group has a reader.
    Hurry(GroupId),
    Seal(Time),
    Place(GroupId, Placement),
    FeedPromptly(BTreeSet<NodeId>),
    Status(oneshot::Sender<Vec<Status>>),
    Vouch,
    AllowFounding,
    HandOver(oneshot::Sender<()>),
}

pub struct Node<M: Machine> {
    cx: Context<M>,
    replicas: HashMap<GroupId, Box<Replica<M>>>,
    /// The groups that this turn will advance.
    active: Vec<GroupId>,
    schedule: Schedule,
    /// When learners are next fed if no seal has brought that about, by [`Clock::uptime`](crate::Clock).
    feed_at: Duration,
    /// The nodes that get beats: the voters of the groups held here, and the learners of those that this
    /// node votes in.
    partners: BTreeSet<NodeId>,
    /// Those who wait for the node to have handed over.
    farewells: Vec<oneshot::Sender<()>>,
}

impl<M: Machine> Node<M> {
    pub fn handle_request(&mut self, request: Request<M>) {
        match request {
            Request::Propose(group, proposal) => match self.wake(group) {
                Some((replica, cx)) => replica.handle_proposal(cx, proposal),
                None => proposal.fail(Failure::NotHere),
            },
            Request::Hurry(group) => {
                if let Some((replica, cx)) = self.wake(group) {
                    replica.hurry(cx);
                }
            }
            Request::Seal(at_least) => self.seal(at_least),
            Request::Place(group, placement) => self.place(group, placement),
            Request::FeedPromptly(learners) => self.cx.prompt_learners = learners,
            Request::Status(reply) => {
                let mut all: Vec<_> = self.replicas.values().filter_map(|r| r.status()).collect();
                all.sort_by_key(|status| status.group);
                drop(reply.send(all));
            }
            Request::Vouch => self.wake_all(Replica::vouch),
            Request::AllowFounding => {
                self.cx.may_found = true;
                self.wake_all(Replica::seek_proof);
            }
            Request::HandOver(reply) => {
                self.farewells.push(reply);
                (self.cx.is_leaving, self.cx.willing) = (true, false);
            }
        }
    }

    pub fn handle_envelope(&mut self, from: NodeId, envelope: Envelope) {
        if from == self.cx.me {
            return;
        }
        if self.cx.links.handle_envelope(from, &envelope, &self.cx.shared.clock) {
            self.wake_all(|replica, cx| replica.handle_restart(cx, from));
        }
        if envelope.to_boot != Some(self.cx.boot) {
            return;
        }
        for (group, message) in envelope.messages {
            if !self.cx.shared.has_place_for(group) || !message.is_well_formed() {
                tracing::warn!(%from, %group, "dropped a malformed message");
            } else if self.schedule.admits(&message) {
                self.deliver(from, group, message);
            }
        }
    }

    /// Says whether a peer's last dial failed. A process that has ended need not be waited for.
    pub fn handle_dial(&mut self, node: NodeId, is_down: bool) {
        self.cx.links.handle_dial(node, is_down);
    }

    /// Runs the timers. `wall` is this machine's own wall clock.
    pub fn handle_pulse(&mut self, wall: Date) {
        self.cx.pulse += 1;
        self.cx.links.handle_pulse(&self.cx.shared.clock);
        self.schedule.handle_pulse();
        self.cx.is_log_stalled = self.schedule.is_log_stalled();
        self.cx.willing = !self.cx.must_hand_over() && self.cx.pulse >= self.cx.lagging_until;
        if std::mem::take(&mut self.cx.members_changed) {
            self.find_partners();
        }
        self.drive_clock(wall);
        if self.cx.pulse % BEAT_PULSES == 1 {
            self.cx.links.beat(&self.partners);
            self.wake_all(Replica::announce);
        }
        self.wake_all(Replica::handle_pulse);
    }

    /// Whether another turn would get further without any event.
    pub fn has_work(&self) -> bool {
        !self.active.is_empty()
    }

    /// Acts on all that has been handled since the last turn.
    pub fn turn(&mut self) {
        for group in self.active.drain(..) {
            let replica = self.replicas.get_mut(&group).expect("a replica is never removed");
            replica.is_active = false;
            replica.advance(&mut self.cx);
            self.schedule.note(&self.cx, group, replica);
        }
        let are_seals_in = self.cx.has_unannounced_seals && self.cx.open_motions == 0;
        if are_seals_in || self.next_feed_in() == Some(Duration::ZERO) {
            self.feed();
        }
        if std::mem::take(&mut self.cx.has_applied) {
            self.cx.shared.applied.send_replace(());
        }
        if !self.farewells.is_empty()
            && !self.replicas.values().any(|replica| replica.could_hand_over(&self.cx))
        {
            self.farewells.clear();
        }
    }

    pub fn poll_envelope(&mut self, wall: Date) -> Option<(NodeId, Envelope)> {
        self.cx.links.poll_envelope(&self.cx.shared.clock, wall, self.cx.willing)
    }

    /// How long until a turn would feed the learners, if there is anything for them.
    pub fn next_feed_in(&self) -> Option<Duration> {
        let Context { has_news_for_learners, has_unannounced_seals, shared, .. } = &self.cx;
        (*has_news_for_learners || *has_unannounced_seals)
            .then(|| self.feed_at.saturating_sub(shared.clock.uptime()))
    }

    /// Makes a blank replica if there is none, since a node learns from the other members that it
    /// belongs to a group.
    fn deliver(&mut self, from: NodeId, group: GroupId, message: Message) {
        let blank = || Box::new(Replica::blank(&self.cx, group));
        let replica = self.replicas.entry(group).or_insert_with(blank);
        // Seals come for every group many times a second, and leave nothing for the end of the turn.
        if !matches!(
            message,
            Message::Motion { .. } | Message::Uphold { .. } | Message::Sealed { .. }
        ) {
            activate(&mut self.active, replica);
        }
        replica.handle_message(&mut self.cx, from, message);
    }

    /// A mark waits for the last group, so the seals are announced together once all motions are
    /// carried. Those that wait for a slow one go with the next request, or after a while.
    fn seal(&mut self, at_least: Time) {
        if self.cx.has_unannounced_seals {
            self.feed();
        }
        self.cx.shared.clock.observe(at_least);
        self.cx.seal_wanted = at_least.max(self.cx.seal_wanted);
        let mut motions = 0;
        for replica in self.replicas.values_mut() {
            replica.pursue_seal(&mut self.cx);
            motions += usize::from(replica.has_motion());
        }
        self.cx.open_motions = motions;
        self.feed_at = self.cx.shared.clock.uptime() + FEED_GAP_AFTER_SEAL;
    }

    /// A round of sending to learners (see `replica/feeding.rs`).
    fn feed(&mut self) {
        (self.cx.has_news_for_learners, self.cx.has_unannounced_seals) = (false, false);
        self.feed_at = self.feed_at.max(self.cx.shared.clock.uptime() + FEED_GAP);
        for replica in self.replicas.values_mut() {
            replica.feed(&mut self.cx);
        }
    }

    fn place(&mut self, group: GroupId, placement: Placement) {
        if !placement.is_valid() {
            tracing::warn!(%group, ?placement, "ignored an impossible placement");
        } else if self.cx.wanted.get(&group).is_none_or(|old| old.version <= placement.version) {
            self.cx.wanted.insert(group, placement);
        }
    }

    fn find_partners(&mut self) {
        self.partners.clear();
        for members in self.replicas.values().filter_map(|replica| replica.held_members()) {
            self.partners.extend(&members.voters);
            if members.voters.contains(&self.cx.me) {
                self.partners.extend(&members.learners);
            }
        }
    }

    /// Shows the clock the voters of some group that has most of them in earshot.
    fn drive_clock(&self, wall: Date) {
        let Context { me, links, shared, .. } = &self.cx;
        let offset = |voter| match voter == *me {
            true => Some(DateOffset::between(shared.clock.now(), wall)),
            false => links.wall_offset(voter),
        };
        let mut groups = self.replicas.values().filter_map(|replica| replica.held_members());
        let live = groups.find(|members| members.has_majority(|voter| offset(voter).is_some()));
        let voters = live.iter().flat_map(|members| members.voters.iter().copied());
        shared.clock.handle_pulse(voters.clone().filter_map(offset).collect(), voters.count());
    }

    /// The group's replica, which this turn will then advance.
    fn wake(&mut self, group: GroupId) -> Option<(&mut Replica<M>, &mut Context<M>)> {
        let replica = self.replicas.get_mut(&group)?;
        activate(&mut self.active, replica);
        Some((replica, &mut self.cx))
    }

    fn wake_all(&mut self, mut visit: impl FnMut(&mut Replica<M>, &mut Context<M>)) {
        for replica in self.replicas.values_mut() {
            activate(&mut self.active, replica);
            visit(replica, &mut self.cx);
        }
    }
}

fn activate<M: Machine>(active: &mut Vec<GroupId>, replica: &mut Replica<M>) {
    if !std::mem::replace(&mut replica.is_active, true) {
        active.push(replica.group);
    }
}
