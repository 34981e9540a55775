//! Sealing a time: the promise that every entry after some index will have a later one.
//!
//! It lets an idle group's time move on without an entry. The leader's own clock keeps the promise
//! for its term. For later terms a majority *upholds* it: each of them is proven, is not beyond the
//! leader's term, and has its clock past that time on its disk. Any later leader needs the vote of
//! one of them, and the envelope with that vote raises its clock.
//!
//! One change of members keeps that so, since the majorities before and after it meet. After two they
//! need not, and the promise then rests on two habits: *every* write of the log stores the clock, and
//! *every* envelope carries it. So whoever has logged a later change has a clock past the seal, on its
//! disk too, and every later majority has one of those.
//!
//! A seal is true for good, whoever has heard of it. So it can be lost, repeated or stored.

use tidewater_protocol::{GroupId, NodeId, Time};

use super::{Context, Replica};
use crate::Machine;
use crate::layout::Seal;
use crate::message::{Message, Position};

/// A leader repeats its motion after this long.
const REPEAT_PULSES: u64 = 4;

/// A seal that a leader has yet to have upheld.
pub struct CloseTime {
    seal: Seal,
    upheld_by: Vec<NodeId>,
    repeat_at: u64,
}

/// The latest seals that a replica knows.
#[derive(Default)]
pub struct Seals {
    /// The latest that was heard. A learner writes it to its log first, since it shows only what it
    /// would show again after a power cut.
    heard: Seal,
    /// The latest that is written, or need not be. It is shown once its index is applied.
    sure: Seal,
}

impl<M: Machine> Replica<M> {
    /// Moves to seal the time now, if that is wanted. Announces a seal that has become certain.
    pub fn pursue_seal(&mut self, cx: &mut Context<M>) {
        self.conclude_motion(cx);
        let (is_established, index) = (self.is_established(), self.tail().last().index);
        let Some(reign) = self.reign.as_mut().filter(|_| is_established) else { return };
        if reign.motion.is_none() && reign.sealed < cx.seal_wanted {
            let seal = Seal { index, time: cx.shared.clock.now() };
            cx.shared.clock.observe(seal.time.next());
            reign.motion = Some(CloseTime { seal, upheld_by: Vec::new(), repeat_at: cx.pulse });
        }
        let Some(motion) = reign.motion.as_mut().filter(|it| it.repeat_at <= cx.pulse) else {
            return;
        };
        motion.repeat_at = cx.pulse + REPEAT_PULSES;
        let (term, time) = (self.raft.term, motion.seal.time);
        for &voter in &self.members().voters {
            match voter == cx.me {
                true => self.handle_motion(cx, voter, term, time),
                false => cx.links.send(voter, self.group, Message::CloseTime { term, time }),
            }
        }
    }

    pub(super) fn handle_motion(&self, cx: &mut Context<M>, from: NodeId, term: u64, time: Time) {
        if self.counted_proof().is_some() && self.raft.term <= term {
            cx.shared.clock.observe(time.next());
            cx.after_clock_is_written.push((
                from,
                self.group,
                Message::CloseTimeAck { term, time },
            ));
        }
    }

    pub(super) fn handle_uphold(
        &mut self,
        cx: &mut Context<M>,
        from: NodeId,
        term: u64,
        time: Time,
    ) {
        let reign = self.reign.as_mut().filter(|_| term == self.raft.term);
        if let Some(motion) = reign.and_then(|reign| reign.motion.as_mut())
            && motion.seal.time == time
            && !motion.upheld_by.contains(&from)
        {
            motion.upheld_by.push(from);
            self.pursue_seal(cx);
        }
    }

    fn conclude_motion(&mut self, cx: &mut Context<M>) {
        let (committed, members) = (self.committed_index(), &self.state.applied.members.placement);
        let Some(reign) = &mut self.reign else { return };
        let is_carried = |motion: &mut CloseTime| {
            motion.seal.index <= committed
                && members.has_majority(|voter| motion.upheld_by.contains(&voter))
        };
        let Some(CloseTime { seal, .. }) = reign.motion.take_if(is_carried) else { return };
        reign.sealed = seal.time;
        let term = self.raft.term;
        for &node in reign.followers.keys() {
            cx.links.send(node, self.group, Message::TimeClosed { term, seal });
        }
        self.handle_sealed(cx, term, seal);
    }

    /// A replica that lacks entries has no use for a seal. Those entries will move its time.
    ///
    /// The entry at the seal's index is of `term`. A replica whose committed entries contradict that
    /// one has writes that the voters have lost. Its time must stand still, like its tree.
    pub(super) fn handle_sealed(&mut self, cx: &mut Context<M>, term: u64, seal: Seal) {
        let has_entries = seal.index <= self.committed_index()
            && !self.is_contradicted_by(Position { term, index: seal.index });
        if has_entries && seal.time > self.seals.heard.time {
            self.seals.heard = seal;
            match self.is_voter() {
                true => self.trust_seal(cx, seal),
                false => cx.has_unwritten_seals = true,
            }
        }
    }

    /// The seal that a learner needs to have written.
    pub fn seal_to_write(&self) -> Option<(GroupId, Seal)> {
        let seal = self.seals.heard;
        (seal.time > Time::ZERO && !self.is_voter()).then_some((self.group, seal))
    }

    /// Takes a seal that has been written, or need not be.
    pub fn trust_seal(&mut self, cx: &mut Context<M>, seal: Seal) {
        if seal.time > self.seals.sure.time {
            self.seals.sure = seal;
            self.seals.heard = std::cmp::max_by_key(seal, self.seals.heard, |seal| seal.time);
            self.show_time(cx);
        }
    }

    /// The time of the latest seal, if all entries before it are applied. Otherwise zero.
    pub(super) fn sealed_time(&self) -> Time {
        let Seal { index, time } = self.seals.sure;
        if index <= self.applied_index() && !self.is_blank() { time } else { Time::ZERO }
    }
}
