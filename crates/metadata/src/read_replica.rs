//! Read replicas: learners in the primary region, which keep its clients away from the voters.
//!
//! One reads as a voter does, by confirming with a majority of the voters (`consensus/reads`), and is
//! itself counted by nobody. All that is new is here: it passes writes on to the leader, and holds
//! them through an election, so that its clients have no reason to move.

use std::time::Duration;

use tidewater_protocol::write::{Mutate, Outcome};
use tidewater_protocol::{Failure, GroupId, TIMEOUTS};
use tokio::time::{Instant, sleep};

use crate::node::Node;

/// How often a write that is held looks for a new leader. A guess, and small beside an election.
const LOOK_PERIOD: Duration = Duration::from_millis(10);

impl Node {
    pub fn is_read_replica(&self) -> bool {
        self.map.read().is_read_replica(self.id)
    }

    /// Whether this node sends writes to the leader, and not their callers.
    pub fn forwards_writes(&self) -> bool {
        !self.is_primary() || self.is_read_replica()
    }

    /// Fails on a read replica that does not hear most of its voters, and so can do nothing for a client.
    pub fn require_voters(&self) -> Result<(), Failure> {
        let is_cut_off = self.host.clock().wall_offsets().is_none() && self.is_read_replica();
        if is_cut_off { Err(Failure::Behind) } else { Ok(()) }
    }

    /// Sends a mutation to the leader of `group`, again if the leader changes. Its id makes that safe.
    ///
    /// This node never says that the primary is unreachable, since it may itself be the one that is
    /// cut off. Each failure either sends the client to another node, or is the leader's own word.
    pub async fn pass_on(&self, group: GroupId, request: &Mutate) -> Result<Outcome, Failure> {
        let (deadline, mut may_have_applied) = (Instant::now() + TIMEOUTS.hold, false);
        loop {
            let failure = match self.offer_to_leader(group, request).await {
                Ok(outcome) => return Ok(outcome),
                // The leader's map no longer has this node.
                Err(Failure::PrimaryUnreachable) => Failure::NotHere,
                Err(failure) => failure,
            };
            may_have_applied |= failure.may_have_applied();
            let is_between_leaders = matches!(failure, Failure::NotLeader { .. } | Failure::Lost);
            if !is_between_leaders || Instant::now() + LOOK_PERIOD >= deadline {
                return Err(if may_have_applied { Failure::Lost } else { failure });
            }
            sleep(LOOK_PERIOD).await;
        }
    }

    /// Sends nothing at a guess, since a write that goes into a cut can no longer be refused.
    async fn offer_to_leader(&self, group: GroupId, request: &Mutate) -> Result<Outcome, Failure> {
        self.require_voters()?;
        let seat = self.host.seats().borrow().get(&group).copied().ok_or(Failure::NotHere)?;
        seat.leader.ok_or(Failure::NotLeader { hint: None })?;
        self.call_leader(group, request).await
    }
}
