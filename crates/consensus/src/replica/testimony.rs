//! What a survey makes of the word of [witnesses](tidewater_protocol::witness).
//!
//! The voters that a survey hears may all lack committed entries without knowing it: if they are those of
//! a past membership, or if an operator has had a suspended voter counted. So a survey (`proof.rs`)
//!
//! * leaves out a suspended voter only once a quorum of the witnesses has answered, and none knows of an
//!   override of that suspension, or of a committed entry that the other voters lack;
//! * and unless most voters are sure of their logs, it ends only when all witnesses in reach have
//!   answered, and some log has the last committed entry that they know of.
//!
//! An override is told to the witnesses before it takes effect (`suspension.rs`). These rules only ever
//! refuse a proof, so no guarantee rests on a witness that did not before.

use tidewater_protocol::NodeId;
use tidewater_protocol::witness::{Milestones, Testimony};

use super::{Context, Replica};
use crate::Machine;
use crate::message::{MAX_NUMBER, Position};

/// How many of the witnesses have answered since this process started.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Heard {
    /// Some have yet to be asked.
    Nobody,
    /// All have been asked, but those that have answered may all have missed an override.
    ThoseInReach,
    /// Enough that one of them has been told of every override.
    Quorum,
}

/// What a node has had to do with the witnesses.
pub struct Hearing {
    pub heard: Heard,
    /// All that they have said.
    pub said: Testimony,
    /// The overrides that they have been told of by this process. Nothing if there are no witnesses.
    pub told: Option<Testimony>,
}

impl Hearing {
    pub fn new(has_witnesses: bool) -> Hearing {
        Hearing {
            heard: if has_witnesses { Heard::Nobody } else { Heard::Quorum },
            said: Testimony::default(),
            told: has_witnesses.then(Testimony::default),
        }
    }
}

impl Position {
    fn pair(self) -> (u64, u64) {
        (self.term, self.index)
    }
}

impl<M: Machine> Replica<M> {
    /// What this replica can testify to. The entries of one that has diverged were given up.
    pub fn milestones(&self) -> Option<Milestones> {
        let committed = self.state.applied.position.pair();
        (!self.has_diverged).then_some(Milestones { committed, ..Milestones::default() })
    }

    /// What the witnesses must be told before an operator's word can override a suspension. This log
    /// has every committed suspension if the replica goes on to lead.
    pub fn override_to_tell(&self, cx: &Context<M>) -> Option<Milestones> {
        let overridden = self.tail().last().pair();
        self.could_override(cx).then_some(Milestones { overridden, ..Milestones::default() })
    }

    pub(super) fn has_told_of_override(&self, cx: &Context<M>) -> bool {
        let covers = |it: &Milestones| it.overridden >= self.tail().last().pair();
        cx.hearing.told.as_ref().is_none_or(|it| it.groups.get(&self.group).is_some_and(covers))
    }

    /// The suspended voter, if a survey need not ask it.
    pub(super) fn excused(&self, cx: &Context<M>) -> Option<NodeId> {
        let members = self.newest_members();
        members.placement.suspended.filter(|&suspended| {
            cx.hearing.heard == Heard::Quorum
                && self.testified(cx).overridden < (members.term, members.index)
                && !self.lacks_what_was_witnessed(cx, Some(suspended))
        })
    }

    /// Whether a witness knows of a committed entry that is in none of the logs heard of, `but` for one.
    pub(super) fn lacks_what_was_witnessed(&self, cx: &Context<M>, but: Option<NodeId>) -> bool {
        let logs = self.reports.iter().filter(|&(&node, _)| Some(node) != but);
        let best = logs.map(|(_, report)| report.last).fold(self.tail().last(), Ord::max);
        best.pair() < self.testified(cx).committed
    }

    /// The latest term that a witness knows of. One that lies cannot use up the terms.
    pub(super) fn witnessed_term(&self, cx: &Context<M>) -> u64 {
        let Milestones { committed, overridden } = self.testified(cx);
        committed.0.max(overridden.0).min(MAX_NUMBER / 2)
    }

    fn testified(&self, cx: &Context<M>) -> Milestones {
        cx.hearing.said.groups.get(&self.group).copied().unwrap_or_default()
    }
}
