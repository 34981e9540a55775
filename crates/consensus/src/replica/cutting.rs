//! Finding the entry at which a learner's log would be cut, if its epoch ended at some time.
//!
//! A command is kept if it began by that time, since a part of it may have been shown. A machine can raise the time for
//! the commands that follow, so the stamps in the log cannot tell.

use std::collections::VecDeque;

use tidewater_protocol::Time;
use tidewater_protocol::transition::LogExtent;

use super::{Context, Replica};
use crate::Machine;
use crate::layout::Applied;
use crate::message::Position;

/// The commands that a restart could still take back.
#[derive(Default)]
pub struct Revocable {
    /// The index and log time of each, in order.
    commands: VecDeque<(u64, Time)>,
    /// How far the state is that the store has last been given.
    stored: (Position, Time),
}

impl Revocable {
    pub fn handle_applied(&mut self, commands: &[(u64, Time)]) {
        self.commands.extend(commands);
    }

    pub fn handle_stored(&mut self, applied: &Applied) {
        self.stored = (applied.position, applied.time);
        let count = self.commands.partition_point(|&(index, _)| index <= applied.position.index);
        self.commands.drain(..count);
        self.commands.shrink_to(2 * (self.commands.len() + count));
    }
}

impl<M: Machine> Replica<M> {
    pub fn extent(&self, cx: &Context<M>, cut_at: Time) -> Option<LogExtent> {
        let reach = Time(self.shown.lasting_ns.load(std::sync::atomic::Ordering::Acquire));
        let Revocable { commands, stored: (stored, stored_time) } = &self.revocable;
        let first_lost = commands.iter().find(|&&(_, time)| time > cut_at);
        let index =
            first_lost.map_or(u64::MAX, |&(index, _)| index - 1).min(self.lasting.reached.index);
        let kept = match index > stored.index {
            true => (self.tail().term_at(index)?, index),
            false => (stored.term, stored.index),
        };
        (!self.is_blank() && !self.has_diverged).then_some(LogExtent {
            term: self.raft.term,
            last: (self.tail().last().term, self.tail().last().index),
            is_sure: !self.is_unsure() && self.members().voters == self.wanted(cx).voters,
            reach: reach.max(self.lasting.reached.time),
            kept,
            overshoots: *stored_time > cut_at,
        })
    }
}
