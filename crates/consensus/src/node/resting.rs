//! Idle replicas *rest*, which others call quiescence: ticks and heartbeats pass them by.
//!
//! The node sends a resting leader's heartbeats from this table, and notes here those that tell a resting
//! follower nothing new. So its peers see no difference. Any other event wakes the replica, whose timers are
//! then set as if it had had every tick. Only time depends on a tick, so a wrong rest could cost nothing else.

use tidewater_protocol::{GroupId, NodeId};

use super::place_of;
use crate::links::{BEAT_TICKS, Links};
use crate::message::Message;
use crate::replica::{Duty, Rest};

/// A follower wakes when it has missed a beat.
const MAX_SILENT_TICKS: u64 = 2 * BEAT_TICKS;

/// Every replica has one tick in so many. That is often enough to hear of its readers (see `replica/gathering.rs`).
const MAX_REST_TICKS: u64 = 16;

/// By the number of the group, for each replica.
#[derive(Default)]
pub struct Resting(Vec<Option<(GroupId, Option<Rest>)>>);

impl Resting {
    /// Begins or ends a replica's rest, and returns the one that it had.
    pub fn replace(&mut self, group: GroupId, rest: Option<Rest>) -> Option<Rest> {
        place_of(&mut self.0, group).replace((group, rest))?.1
    }

    /// The groups that need this tick. All do unless the node `is_calm`.
    pub fn due(&self, tick: u64, is_calm: bool) -> Vec<GroupId> {
        let is_silent = |rest: &Rest| {
            matches!(rest.duty, Duty::Follow { silent_ticks: MAX_SILENT_TICKS.., .. })
        };
        let is_due = |(group, rest): &&(GroupId, Option<Rest>)| {
            !is_calm
                || rest.as_ref().is_none_or(is_silent)
                || (tick + u64::from(group.number())).is_multiple_of(MAX_REST_TICKS)
        };
        self.0.iter().flatten().filter(is_due).map(|(group, _)| *group).collect()
    }

    /// Stands in for all that rest through a tick.
    pub fn handle_tick(&mut self, links: &mut Links, is_beat: bool) {
        for (group, rest) in self.0.iter_mut().flatten() {
            let Some(Rest { term, commit, needed_after, ref mut duty }) = *rest else { continue };
            match duty {
                Duty::Follow { silent_ticks, .. } => *silent_ticks += 1,
                Duty::Lead(followers) if is_beat => followers.iter().for_each(|&node| {
                    links.send(node, *group, Message::Heartbeat { term, commit, needed_after });
                }),
                Duty::Lead(_) => {}
            }
        }
    }

    /// Takes a message if it is a heartbeat that would change nothing but a resting follower's timer.
    pub fn absorbs(&mut self, from: NodeId, group: GroupId, message: &Message) -> bool {
        if let Message::Heartbeat { term, commit, needed_after } = *message
            && let Some(Some((_, Some(rest)))) = self.0.get_mut(group.number() as usize)
            && (rest.term, rest.commit, rest.needed_after) == (term, commit, needed_after)
            && let Duty::Follow { leader, silent_ticks } = &mut rest.duty
            && *leader == from
        {
            *silent_ticks = 0;
            return true;
        }
        false
    }
}
