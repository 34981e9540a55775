//! What a node needs to know of a replica for the work that it does for all groups at once.

use tidewater_protocol::Time;

use super::Replica;
use super::lasting::Reached;
use crate::Machine;
use crate::message::Position;

/// True from the end of one turn until the replica is next woken. The default is that of a blank replica.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Summary {
    /// Its term, if it is proven and may be counted.
    pub counted_term: Option<u64>,
    pub committed: Position,
    pub applied_index: u64,
    /// The latest state that counts. Its limit of safe time is zero if readers are not shown it.
    pub lasting: Reached,
    pub is_voter: bool,
    /// Present if it leads, and has applied an entry of its own term.
    pub lead: Option<Lead>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Lead {
    /// The last entry of its log, which is of its own term.
    pub last: Position,
    /// The entry that made the members what they are.
    pub members_index: u64,
}

impl<M: Machine> Replica<M> {
    pub fn summary(&self) -> Summary {
        let (index, applied) = (self.committed_index(), &self.state.applied);
        let lead = || Lead { last: self.tail().last(), members_index: applied.members.index };
        Summary {
            counted_term: self.counted_proof().map(|_| self.raft.term),
            committed: Position { term: self.tail().term_at(index).unwrap_or_default(), index },
            applied_index: applied.position.index,
            lasting: match self.is_withheld() {
                true => Reached { safe_time_limit: Time::ZERO, ..self.lasting.reached },
                false => self.lasting.reached,
            },
            is_voter: self.is_voter(),
            lead: self.is_established().then(lead),
        }
    }
}
