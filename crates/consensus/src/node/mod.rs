//! All the replicas of one process, as a state machine with no socket, timer or disk of its own.
//!
//! A turn is any number of `handle_*` calls, then [`Node::turn`], then `poll_*` until nothing is
//! left. Its work is in proportion to the groups that something happened to.

mod epochs;
mod feeding;
mod held_flush;
mod log_writes;
mod marks;
mod old_disk;
mod recovery;
mod resting;
mod schedule;
mod seals;
mod serials;
mod suspicion;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tidewater_protocol::node::{Committed, Trust};
use tidewater_protocol::planted::{self, Bug};
use tidewater_protocol::transition::LogExtent;
use tidewater_protocol::{Date, DateOffset, GroupId, HashMap, NodeId, RpcError, Time};
use tokio::sync::oneshot;

use crate::links::{BEAT_TICKS, TICK};
use crate::message::{Envelope, Message};
use crate::replica::{Context, Proposal, Replica};
use crate::{Fitness, Machine, Placement, Status};
use feeding::Feeding;
use resting::Resting;
use schedule::Schedule;
pub use seals::CEILING_AHEAD;
use seals::Seals;
use serials::Serials;
pub use serials::{Serial, StoredSerials};
pub use suspicion::CHECK_PERIOD;
use suspicion::Suspicion;

/// What a [`Host`](crate::Host) asks of its node. Each is described at the method that sends it.
pub enum Request<M: Machine> {
    Propose(GroupId, Proposal<M>),
    /// The group has a reader.
    Hurry(GroupId),
    Seal(Time),
    ExpectSeal(Duration),
    Place(GroupId, Placement),
    Status(oneshot::Sender<Vec<Status>>),
    Committed(oneshot::Sender<Committed>),
    HearWitnesses {
        said: Committed,
        is_quorum: bool,
    },
    KnowsOfLoss(oneshot::Sender<bool>),
    Vouch,
    SetTrust(Trust),
    SetFitness(Fitness),
    AllowFounding,
    Pause(Duration),
    Fence(bool),
    Extents(Time, oneshot::Sender<BTreeMap<GroupId, LogExtent>>),
    HandOver(oneshot::Sender<()>),
}

pub struct Node<M: Machine> {
    cx: Context<M>,
    replicas: HashMap<GroupId, Box<Replica<M>>>,
    /// The groups that this turn will advance.
    active: Vec<GroupId>,
    /// Whether they have had a tick in it, after which they may rest.
    has_ticked: bool,
    resting: Resting,
    schedule: Schedule,
    seals: Seals,
    feeding: Feeding,
    serials: Serials,
    suspicion: Suspicion,
    /// The newest setting heard of. The next write of the log stores it.
    trust: Trust,
    /// Whether any replica had diverged at the last tick.
    has_diverged: bool,
    /// The voters of the groups held here.
    voters: BTreeSet<NodeId>,
    /// The nodes that get beats: those voters, and the learners of the groups that this node votes in.
    partners: BTreeSet<NodeId>,
    /// The partners that are no voters, and how many of them were out of touch at the last tick.
    learners: BTreeSet<NodeId>,
    missed_learners: u32,
    /// Those who vote, and are to stay voters, in every group that this node votes in. Only they have all of its learners.
    peers_in_all: BTreeSet<NodeId>,
    /// As its server has last said.
    fitness: Fitness,
    /// As of the last tick.
    is_handing_over: bool,
    /// See [`Host::pause`](crate::Host::pause) and [`Host::fence`](crate::Host::fence).
    paused_until_tick: u64,
    is_fenced: bool,
    /// Those who wait for the node to have handed over.
    farewells: Vec<oneshot::Sender<()>>,
}

impl<M: Machine> Node<M> {
    pub fn handle_request(&mut self, request: Request<M>) {
        match request {
            Request::Propose(_, proposal)
                if self.is_fenced || self.cx.tick < self.paused_until_tick =>
            {
                proposal.fail(RpcError::Behind)
            }
            Request::Seal(_) if self.is_fenced => {}
            Request::Pause(pause) => {
                self.paused_until_tick = self.cx.tick + pause.div_duration_f64(TICK) as u64
            }
            Request::Fence(is_fenced) => self.is_fenced = is_fenced,
            Request::Extents(time, reply) => {
                let extents =
                    self.replicas.values().map(|it| Some((it.group, it.extent(&self.cx, time)?)));
                drop(reply.send(extents.flatten().collect()));
            }
            Request::Propose(group, proposal) => match self.wake(group) {
                Some((replica, cx)) => replica.handle_proposal(cx, proposal),
                None => proposal.fail(RpcError::NotHere),
            },
            Request::Hurry(group) => {
                if let Some((replica, cx)) = self.wake(group) {
                    replica.hurry(cx);
                }
            }
            Request::Seal(at_least) => {
                self.cx.shared.clock.observe(at_least);
                self.seals.want(at_least);
            }
            Request::ExpectSeal(wait) => {
                self.feeding.expect_seal(self.cx.shared.clock.uptime() + wait);
            }
            Request::Place(group, placement) => self.place(group, placement),
            Request::Status(reply) => {
                let mut all: Vec<_> =
                    self.replicas.values().filter_map(|r| r.status(&self.cx)).collect();
                all.iter_mut().for_each(|status| status.is_disk_hung = self.schedule.is_hung());
                all.sort_by_key(|status| status.group);
                drop(reply.send(all));
            }
            Request::Committed(reply) => {
                let entries =
                    self.replicas.values().map(|it| Some((it.group, it.committed_entry()?)));
                drop(reply.send(entries.flatten().collect()));
            }
            Request::HearWitnesses { said, is_quorum } => {
                (self.cx.witnessed, self.cx.has_witness_quorum) = (Some(said), is_quorum);
                self.wake_all(Replica::seek_proof);
            }
            Request::KnowsOfLoss(reply) => {
                _ = reply.send(self.replicas.values().any(|it| it.knows_of_loss(&self.cx)));
            }
            Request::Vouch => self.vouch(),
            Request::SetTrust(trust) => self.hear_trust(trust),
            Request::SetFitness(fitness) => self.fitness = fitness,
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
        if from == self.cx.me || self.is_fenced {
            return;
        }
        envelope.echo.into_iter().chain(envelope.earlier_echo).for_each(|it| self.hear_echo(it));
        self.hear_trust(envelope.trust);
        self.show_generations();
        self.suspicion.handle_envelope(&self.cx.links, from, envelope.from_boot);
        let was_delayed = self.cx.links.is_delayed(from);
        if self.cx.links.handle_envelope(from, &envelope, &self.cx.shared.clock) {
            self.wake_all(|replica, cx| replica.handle_restart(cx, from));
        } else if was_delayed != self.cx.links.is_delayed(from) && self.votes_with(from) {
            // They show readers another stance.
            self.wake_all(|_, _| {});
        }
        if envelope.to_boot != Some(self.cx.boot) {
            return;
        }
        // The sender has had its echo by now, so this cannot hide that its disk is old.
        if let Some(number) = envelope.serial.filter(|_| self.votes_with(from)) {
            self.serials.handle_serial(from, Serial { boot: envelope.from_boot, number });
        }
        for &(node, serial) in &envelope.hearsay {
            if self.votes_with(node)
                && self.serials.handle_hearsay(node, serial)
                && self.cx.links.boot_of(node).is_some_and(|boot| boot != serial.boot)
            {
                self.wake_all(|replica, cx| replica.handle_superseded(cx, node));
            }
        }
        self.show_generations();
        if envelope.serial.is_some_and(|number| self.serials.is_superseded(from, number)) {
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

    /// Runs the timers. `wall` is this machine's own wall clock.
    pub fn handle_tick(&mut self, wall: Date) {
        self.cx.tick += 1;
        self.cx.wall = wall;
        self.cx.shared.bulletin.presence.handle_tick();
        self.cx.links.handle_tick(&self.cx.shared.clock);
        let awake = self.resting.due(self.cx.tick, true);
        let batch_began = awake.iter().filter_map(|it| self.replicas[it].applying_since).min();
        self.schedule.handle_tick(batch_began.map_or(0, |began| self.cx.tick - began));
        self.cx.is_disk_stalled = self.schedule.is_stalled(&self.cx, &self.voters);
        self.cx.shared_stall_ticks = self.schedule.shared_stall(&self.cx, &self.voters);
        self.cx.shared.is_disk_hung.store(self.schedule.is_hung(), Relaxed);
        if std::mem::take(&mut self.cx.members_changed) {
            self.find_partners();
        }
        self.missed_learners = self.cx.links.count_missed(&self.learners);
        let is_outreached = self.cx.links.is_outreached(&self.peers_in_all, &self.learners);
        self.cx.outreached_ticks = if is_outreached { self.cx.outreached_ticks + 1 } else { 0 };
        let lags = awake.iter().map(|group| self.replicas[group].lag());
        self.cx.handle_lag(lags.fold(0, u64::saturating_add));
        let can_stand_in = |&it: &_| self.cx.links.can_stand_in(it, self.missed_learners);
        let others = self.peers_in_all.iter().filter(|&&it| it != self.cx.me);
        let is_spare =
            2 * others.clone().filter(|it| can_stand_in(it)).count() > others.count() + 1;
        self.cx.fitness = if is_spare { self.fitness } else { Fitness::Fit };
        self.log_hand_over();
        self.cx.willing = !self.cx.must_hand_over()
            && self.cx.fitness == Fitness::Fit
            && !is_outreached
            && !self.schedule.is_slowing()
            && self.cx.tick >= self.cx.lagging_until;
        self.drive_clock(wall);
        self.has_diverged = awake.iter().any(|group| self.replicas[group].has_diverged());
        let diverged = self.cx.links.diverged();
        let is_known = self.has_diverged || !diverged.is_empty();
        self.schedule.note_diverged(diverged);
        self.cx.shared.knows_of_divergence.store(is_known, Relaxed);
        let is_beat = self.cx.tick % BEAT_TICKS == 1;
        if is_beat {
            self.cx.links.beat(&self.partners);
        }
        let is_calm = !self.cx.links.take_has_mended()
            && !self.cx.must_hand_over()
            && self.cx.links.count_missed(&self.voters) == 0;
        for group in if is_calm { awake } else { self.resting.due(self.cx.tick, false) } {
            let (replica, cx) = self.wake(group).expect("a replica is never removed");
            if is_beat {
                replica.announce(cx);
            }
            replica.handle_tick(cx);
        }
        self.resting.handle_tick(&mut self.cx.links, is_beat);
        self.seals.handle_tick();
        self.has_ticked = true;
    }

    /// Says once why this node gives up all of its groups.
    fn log_hand_over(&mut self) {
        let cx = &self.cx;
        if !std::mem::replace(&mut self.is_handing_over, cx.must_hand_over())
            && self.is_handing_over
        {
            let Context { is_leaving, is_disk_stalled, fitness, outreached_ticks, .. } = cx;
            tracing::info!(
                is_leaving,
                is_disk_stalled,
                ?fitness,
                outreached_ticks,
                "handing over its groups"
            );
        }
    }

    /// Whether it votes in any group.
    pub fn is_voter(&self) -> bool {
        let mut members = self.replicas.values().filter_map(|replica| replica.held_members());
        members.any(|it| it.voters.contains(&self.cx.me))
    }

    /// Whether another turn would get further without any event.
    pub fn has_work(&self) -> bool {
        !self.active.is_empty() || self.seals.has_messages()
    }

    /// Acts on all that has been handled since the last turn.
    pub fn turn(&mut self) {
        let has_ticked = std::mem::take(&mut self.has_ticked);
        for group in self.active.drain(..) {
            let replica = self.replicas.get_mut(&group).expect("a replica is never removed");
            replica.is_active = false;
            replica.advance(&mut self.cx);
            self.schedule.note(&self.cx, group, replica);
            self.seals.note(&self.cx.shared, replica);
            if has_ticked {
                self.resting.replace(group, replica.rest(&self.cx));
            }
            if replica.needs_round() && !std::mem::replace(&mut replica.is_due_a_round, true) {
                self.feeding.add(group, || self.cx.shared.clock.uptime());
            }
        }
        self.pursue_seals();
        if self.feeding.is_due(|| self.cx.shared.clock.uptime()) {
            self.feed_learners();
        }
        if !self.farewells.is_empty()
            && !self.replicas.values().any(|replica| replica.could_hand_over(&self.cx))
        {
            self.farewells.clear();
        }
    }

    /// Takes in what [`Log::is_out_of_room`](crate::Log::is_out_of_room) says.
    pub fn handle_room(&mut self, is_out_of_room: bool) {
        self.cx.links.is_out_of_room = is_out_of_room;
    }

    pub fn poll_envelope(&mut self, wall: Date) -> Option<(NodeId, Envelope)> {
        let Context { links, shared, willing, is_relied_on, .. } = &mut self.cx;
        let (to, mut envelope) = links.poll_envelope(&shared.clock, wall, *willing)?;
        // A process that may be on the wrong disk must not discredit the right one, if it has found
        // the mark that speaks for that. It would raise the mark before anything came to rely on it.
        let is_told = *is_relied_on || !self.schedule.has_found_mark();
        (envelope.serial, envelope.echo) =
            (is_told.then(|| self.serials.told(*is_relied_on)), self.serials.heard_of(to));
        envelope.earlier_echo = self.serials.relied_on(to);
        (envelope.has_diverged, envelope.trust) = (self.has_diverged, self.trust);
        if self.votes_with(to) {
            let others = self.voters.iter().filter(|&&node| node != to);
            envelope.hearsay =
                others.filter_map(|&it| Some((it, self.serials.heard_of(it)?))).collect();
        }
        envelope.missed_learners = self.missed_learners;
        Some((to, envelope))
    }

    /// Makes a blank replica if there is none, since a node learns from the other members that it
    /// belongs to a group.
    fn deliver(&mut self, from: NodeId, group: GroupId, message: Message) {
        if matches!(
            message,
            Message::CloseTime { .. } | Message::CloseTimeAck { .. } | Message::TimeClosed { .. }
        ) {
            return self.seals.handle_message(from, message);
        }
        if self.resting.absorbs(from, group, &message) {
            return;
        }
        let blank = || Box::new(Replica::blank(&self.cx, group));
        let replica = self.replicas.entry(group).or_insert_with(blank);
        if !replica.is_routine(from, &message) {
            activate(&mut self.active, &mut self.resting, &self.cx, replica);
        }
        replica.handle_message(&mut self.cx, from, message);
    }

    /// Whether this node and `other` are two voters.
    fn votes_with(&self, other: NodeId) -> bool {
        other != self.cx.me && self.voters.contains(&self.cx.me) && self.voters.contains(&other)
    }

    /// A node that rests on trust may be an image from before that ended.
    fn hear_trust(&mut self, trust: Trust) {
        self.notice_voters_met();
        self.trust = self.trust.max(trust);
        let rests_on_trust = self.cx.rests_on_trust && !self.has_own_lineage();
        if !self.trust.is_on && rests_on_trust && !planted::is(Bug::TrustMarkUnasked) {
            self.distrust_disk("marks are no longer trusted");
        }
    }

    fn notice_voters_met(&mut self) {
        if self.cx.rests_on_trust && !self.replicas.values().any(|it| it.has_untried_proof()) {
            (self.cx.rests_on_trust, self.schedule.is_header_stale) = (false, true);
        }
    }

    fn place(&mut self, group: GroupId, placement: Placement) {
        if !placement.is_valid() {
            tracing::warn!(%group, ?placement, "ignored an impossible placement");
        } else if self.cx.wanted.get(&group).is_none_or(|old| old.version <= placement.version) {
            self.cx.wanted.insert(group, placement);
            self.cx.members_changed = true;
            self.wake(group);
        }
    }

    fn find_partners(&mut self) {
        self.voters.clear();
        self.partners.clear();
        for members in self.replicas.values().filter_map(|replica| replica.held_members()) {
            self.voters.extend(&members.voters);
            self.partners.extend(&members.voters);
            if members.voters.contains(&self.cx.me) {
                self.partners.extend(&members.learners);
            }
        }
        self.learners = &self.partners - &self.voters;
        self.peers_in_all.clone_from(&self.voters);
        for replica in self.replicas.values() {
            if let Some(members) =
                replica.held_members().filter(|it| it.voters.contains(&self.cx.me))
            {
                let wanted = &replica.wanted(&self.cx).voters;
                self.peers_in_all.retain(|it| members.voters.contains(it) && wanted.contains(it));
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
        let is_heard = |replica: &&Replica<M>| {
            replica.held_members().is_some_and(|it| it.has_majority(|it| offset(it).is_some()))
        };
        let mut live = self.replicas.values().map(|replica| &**replica).filter(is_heard).peekable();
        let members = live.peek().and_then(|replica| replica.held_members());
        let voters = members.iter().flat_map(|members| members.voters.iter().copied());
        let is_led = live.any(|replica| replica.leader().is_some());
        let heard = voters.clone().filter_map(offset).collect();
        shared.clock.handle_tick(heard, voters.count(), is_led);
    }

    /// The group's replica, which this turn will then advance.
    fn wake(&mut self, group: GroupId) -> Option<(&mut Replica<M>, &mut Context<M>)> {
        let replica = self.replicas.get_mut(&group)?;
        activate(&mut self.active, &mut self.resting, &self.cx, replica);
        Some((replica, &mut self.cx))
    }

    fn wake_all(&mut self, mut visit: impl FnMut(&mut Replica<M>, &mut Context<M>)) {
        for replica in self.replicas.values_mut() {
            activate(&mut self.active, &mut self.resting, &self.cx, replica);
            visit(replica, &mut self.cx);
        }
    }
}

fn activate<M: Machine>(
    active: &mut Vec<GroupId>,
    resting: &mut Resting,
    cx: &Context<M>,
    replica: &mut Replica<M>,
) {
    if !std::mem::replace(&mut replica.is_active, true) {
        active.push(replica.group);
        if let Some(rest) = resting.replace(replica.group, None) {
            replica.end_rest(cx, rest);
        }
    }
}

/// The place of a group that is held here, in a table by number.
fn place_of<T>(table: &mut Vec<Option<T>>, group: GroupId) -> &mut Option<T> {
    let number = group.number() as usize;
    table.resize_with(table.len().max(number + 1), || None);
    &mut table[number]
}
