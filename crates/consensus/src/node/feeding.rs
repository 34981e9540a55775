//! When learners are sent what has been committed.
//!
//! No commit waits for a learner, and its region's tide mark moves only with seals. So a leader sends it
//! nothing for each entry. In a *round* all of a node's leaders send what they have committed since the last,
//! in one envelope, which the learner stores with one write of its log.
//!
//! Every seal brings a round. This file says when there is one without a seal. Only time depends on it.

use std::time::Duration;

use tidewater_protocol::GroupId;

use super::Node;
use crate::Machine;

/// The longest that a committed entry waits, and how late an expected seal may be. A learner that confirms
/// reads, as one in the primary region does, makes its readers wait for this long.
const MAX_WAIT: Duration = Duration::from_millis(10);

/// Its times are by [`Clock::uptime`](crate::Clock::uptime).
#[derive(Default)]
pub struct Feeding {
    /// The groups that have something for the next round, and when that is.
    groups: Vec<GroupId>,
    due: Option<Duration>,
    last_seal: Duration,
    expected_seal: Option<Duration>,
}

impl Feeding {
    pub fn handle_seal(&mut self, now: Duration) {
        self.last_seal = now;
    }

    pub fn expect_seal(&mut self, at: Duration) {
        self.expected_seal = Some(at);
    }

    /// What is committed just after a seal may end a transaction that the seal's reader also waits for. So
    /// unless another seal is near, an entry waits no longer than that seal is old.
    pub fn add(&mut self, group: GroupId, now: impl FnOnce() -> Duration) {
        self.groups.push(group);
        self.due.get_or_insert_with(|| {
            let now = now();
            let with_seal = self.expected_seal.map(|at| at + MAX_WAIT).filter(|&due| due > now);
            with_seal.unwrap_or(now + MAX_WAIT.min(now - self.last_seal))
        });
    }

    pub fn is_due(&self, now: impl FnOnce() -> Duration) -> bool {
        self.due.is_some_and(|due| due <= now())
    }
}

impl<M: Machine> Node<M> {
    /// How long until a turn is needed for the learners' sake.
    pub fn next_round_in(&self) -> Option<Duration> {
        Some(self.feeding.due?.saturating_sub(self.cx.shared.clock.uptime()))
    }

    pub(super) fn feed_learners(&mut self) {
        self.feeding.due = None;
        for group in self.feeding.groups.drain(..) {
            let replica = self.replicas.get_mut(&group).expect("a replica is never removed");
            replica.is_due_a_round = false;
            replica.feed_learners(&mut self.cx);
        }
    }
}
