//! Sealing a time, which others call closing a timestamp: the promise that every entry after some index
//! will have a later one.
//!
//! It lets an idle group's time move on without an entry. The leader's own clock keeps the promise
//! for its term. For later terms a majority *upholds* it: each of them is proven, is not beyond the
//! leader's term, and has its clock past that time on its disk (see `ceiling`). Any later leader needs the vote of
//! one of them, and the envelope with that vote raises its clock.
//!
//! One change of members keeps that so, since the majorities before and after it meet. After two they
//! need not, and the promise then rests on two habits: *every* write of the log stores the clock, and
//! *every* envelope carries it. So whoever has logged a later change has a clock past the seal, on its
//! disk too, and every later majority has one of those.
//!
//! A seal is true for good, whoever has heard of it. So it can be lost, repeated or stored.
//!
//! Each group is judged by itself, but one message speaks for all that a node leads, and no replica is
//! visited. The judging goes by a table of [`Summary`]s, and is done only at the end of a turn, when
//! every replica that has changed has put a new one there.

mod ceiling;
mod motions;

use std::mem::take;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Relaxed, Release};

use tidewater_protocol::planted::{self, Bug};
use tidewater_protocol::{GroupId, NodeId, Time};

use super::{Node, place_of};
use crate::Machine;
use crate::group::Shared;
use crate::layout::Seal;
use crate::message::{Message, Position};
use crate::replica::{Replica, Summary};
pub use ceiling::CEILING_AHEAD;
use ceiling::Ceiling;
use motions::Motions;

#[derive(Default)]
pub struct Seals {
    /// By the number of the group.
    rows: Vec<Option<Row>>,
    motions: Motions,
    pub ceiling: Ceiling,
    /// The messages that wait for the end of the turn.
    inbox: Vec<(NodeId, Message)>,
    /// Whether a learner has heard a seal that the log's header lacks.
    has_unwritten: bool,
    /// Whether a sealed time, and a safe time, have changed in this turn.
    has_shown_seal: bool,
    has_shown_safe_time: bool,
}

struct Row {
    group: GroupId,
    summary: Summary,
    /// The latest seal that was heard. It is shown once its index is applied.
    heard: Seal,
    /// The latest that counts toward the safe time: a learner's must be in its log (see `replica/lasting.rs`).
    sure: Seal,
}

impl Seals {
    pub fn handle_message(&mut self, from: NodeId, message: Message) {
        self.inbox.push((from, message));
    }

    /// Has the groups that are led here seal times until they have reached this one.
    pub fn want(&mut self, time: Time) {
        self.motions.want(time);
    }

    pub fn handle_tick(&mut self) {
        self.motions.handle_tick();
    }

    /// Must follow every change to `replica`, before the turn ends.
    pub fn note<M: Machine>(&mut self, shared: &Shared<M>, replica: &Replica<M>) {
        let (group, summary) = (replica.group, replica.summary());
        let (heard, sure) = Default::default();
        place_of(&mut self.rows, group)
            .get_or_insert(Row { group, summary, heard, sure })
            .summary = summary;
        self.motions.note(group, &summary, replica.held_members());
        self.show(shared, group);
    }

    pub fn has_messages(&self) -> bool {
        !self.inbox.is_empty()
    }

    pub fn has_unwritten(&self) -> bool {
        self.has_unwritten
    }

    /// The seals of all groups in which this node is no voter, if the log's header lacks any.
    pub fn take_unwritten(&mut self) -> Option<Vec<(GroupId, Seal)>> {
        let rows = self.rows.iter().flatten();
        let rows = rows.filter(|row| row.heard.time > Time::ZERO && !row.summary.is_voter);
        take(&mut self.has_unwritten).then(|| rows.map(|row| (row.group, row.heard)).collect())
    }

    /// Takes the seals of a header that has been synced.
    pub fn handle_written<M>(&mut self, shared: &Shared<M>, seals: &[(GroupId, Seal)]) {
        seals.iter().for_each(|&(group, seal)| self.trust(shared, group, seal));
    }

    fn trust<M>(&mut self, shared: &Shared<M>, group: GroupId, seal: Seal) {
        let row = self.row(group).expect("only a replica has a seal");
        if seal.time > row.sure.time {
            row.sure = seal;
            row.heard = std::cmp::max_by_key(seal, row.heard, |seal| seal.time);
            self.show(shared, group);
        }
    }

    /// Shows readers the latest seal if all entries before it are applied, and the safe time.
    fn show<M>(&mut self, shared: &Shared<M>, group: GroupId) {
        let &mut Row { summary, heard, sure, .. } = self.row(group).expect("it has been noted");
        let (shown, lasting) = (shared.group(group).expect("it has a replica"), summary.lasting);
        let time_by = |seal: Seal, index| {
            if seal.index <= index && index > 0 { seal.time } else { Time::ZERO }
        };
        let sealed =
            time_by(heard, summary.applied_index).max(time_by(sure, summary.applied_index));
        let log_time = lasting.time.max(time_by(sure, lasting.index));
        let (is_sealed_anew, before) =
            (raise(&shown.sealed_ns, sealed) < sealed, raise(&shown.lasting_ns, log_time));
        // A voter's readers go by no lasting time.
        self.has_shown_seal |= is_sealed_anew || (before < log_time && !summary.is_voter);
        self.has_shown_safe_time |=
            shared.set_safe_time(group, log_time.max(before).min(lasting.safe_time_limit));
    }

    fn row(&mut self, group: GroupId) -> Option<&mut Row> {
        self.rows.get_mut(group.number() as usize)?.as_mut()
    }
}

/// Returns what it was. Only the driver writes it, and readers keep their copy of its cache line unless it changes.
fn raise(shown: &AtomicU64, time: Time) -> Time {
    let before = Time(shown.load(Relaxed));
    if time > before {
        shown.store(time.0, Release);
    }
    before
}

impl<M: Machine> Node<M> {
    /// Acts on the messages about seals, and on all else that has happened in this turn.
    pub(super) fn pursue_seals(&mut self) {
        assert!(self.active.is_empty(), "a summary may be out of date");
        for (from, message) in take(&mut self.seals.inbox) {
            match message {
                Message::CloseTime { time, terms } => self.handle_motion(from, time, terms),
                Message::CloseTimeAck { time, terms } => {
                    self.seals.motions.handle_uphold(from, time, &terms);
                }
                Message::TimeClosed { time, after } => self.handle_sealed(time, &after),
                other => unreachable!("{other:?} is not about seals"),
            }
        }
        let (carried, moved) = self.seals.motions.poll(&self.cx.shared.clock, self.cx.tick);
        if !carried.is_empty() {
            // A learner has no use for a seal that comes ahead of its entries.
            self.feeding.handle_seal(self.cx.shared.clock.uptime());
            self.feed_learners();
        }
        for batch in carried {
            let (time, first) = (batch.time, batch.groups[0].0);
            self.handle_sealed(time, &batch.groups);
            for node in batch.members.nodes().filter(|&node| node != self.cx.me) {
                let after = batch.groups.clone();
                self.cx.links.send(node, first, Message::TimeClosed { time, after });
            }
        }
        for batch in moved {
            debug_assert!(batch.groups.iter().all(|&(group, _)| {
                self.seals
                    .row(group)
                    .is_some_and(|it| it.summary == self.replicas[&group].summary())
            }));
            let (time, first) = (batch.time, batch.groups[0].0);
            for &voter in &batch.members.voters {
                let terms = batch.groups.iter().map(|&(group, last)| (group, last.term)).collect();
                match voter == self.cx.me {
                    true => self.handle_motion(voter, time, terms),
                    false => self.cx.links.send(voter, first, Message::CloseTime { time, terms }),
                }
            }
        }
        if take(&mut self.seals.has_shown_seal) {
            self.cx.shared.sealed.send_replace(());
        }
        if take(&mut self.seals.has_shown_safe_time) {
            self.cx.shared.safe_times.send_replace(());
        }
    }

    fn handle_motion(&mut self, from: NodeId, time: Time, mut terms: Vec<(GroupId, u64)>) {
        terms.retain(|&(group, term)| {
            let summary = self.seals.row(group).map(|row| row.summary);
            debug_assert_eq!(summary, self.replicas.get(&group).map(|it| it.summary()));
            summary.and_then(|it| it.counted_term).is_some_and(|own| own <= term)
        });
        if let Some(&(first, _)) = terms.first() {
            self.cx.shared.clock.observe(time.next());
            let uphold = Message::CloseTimeAck { time, terms };
            match self.seals.ceiling.admit(time) {
                false => self.cx.after_clock_is_written.push((from, first, uphold)),
                true if from == self.cx.me => self.seals.handle_message(from, uphold),
                true => self.cx.links.send(from, first, uphold),
            }
        }
    }

    /// A replica that lacks entries has no use for a seal. Those entries will move its time.
    ///
    /// A replica whose committed entries contradict the one that the seal follows has writes that the
    /// voters have lost. Its time must stand still, like its tree.
    fn handle_sealed(&mut self, time: Time, after: &[(GroupId, Position)]) {
        self.cx.shared.clock.observe(time);
        for &(group, entry) in after {
            let Some(row) = self.seals.row(group) else { continue };
            let committed = row.summary.committed;
            let has_entries = entry == committed
                || (entry.index < committed.index
                    && !self.replicas[&group].is_contradicted_by(entry));
            if has_entries && time > row.heard.time {
                let seal = Seal { index: entry.index, time };
                row.heard = seal;
                match row.summary.is_voter || planted::is(Bug::CountUnsyncedEntries) {
                    true => self.seals.trust(&self.cx.shared, group, seal),
                    false => {
                        self.seals.has_unwritten = true;
                        self.seals.show(&self.cx.shared, group);
                    }
                }
            }
        }
    }
}
