//! What replicas say of themselves, and what a reader may conclude from it.
//!
//! A reader asks just enough voters to make a majority, and each answers with its [`ReadVote`].
//! Either of two findings will do, if every stance was taken after the reader arrived:
//!
//! * None of their logs goes beyond what is applied here. A committed entry is in one of those logs,
//!   so this replica has them all. That is the usual case, and the leader need not be asked.
//! * A leader that has committed in its term gives its commit index, and none of them is in a later
//!   term. Then no later leader had been elected, so that index covers every write that had been
//!   answered. The reader waits until it is applied here, and so never waits for a write in flight.
//!
//! A deposed leader may hold an entry that no other log has, and commit it if it is elected again. Its client has long given
//! that write up and gone on, so no read may have missed it by then. So the first finding also takes a voter that follows a
//! leader, whose term rules such entries out, or else the logs of all voters. A leader that is only slow has such entries
//! too. So its claim covers them, and a voter that hears it late does not count as following it.
//!
//! Both go by terms as well as indexes, since this replica's entries may be of a history that the
//! others have given up (`history.rs`).

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidewater_protocol::codec::Added;
use tidewater_protocol::{NodeId, RpcError};

use super::presence::OwnPresence;
use crate::history::Landmarks;
use crate::layout::Applied;
use crate::members::Members;
use crate::message::Position;

/// What a replica tells readers elsewhere.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadVote {
    /// Its term, if it is proven.
    pub term: Option<u64>,
    /// Where its log ends, if it also holds all that it has ever acknowledged.
    pub last: Option<Position>,
    pub claim: Option<LeaderCommit>,
    /// Whether it knows no leader, hears it late, or has no entry of that leader's term.
    #[serde(default, with = "Added::<5002>")]
    pub is_leaderless: bool,
}

impl ReadVote {
    /// Whether no reader who goes by this could miss the entry at `index`.
    pub fn covers(&self, index: u64) -> bool {
        self.last.is_none_or(|last| last.index >= index)
            && self.claim.is_none_or(|claim| claim.commit >= index)
    }
}

/// The word of a leader that has committed in its term.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaderCommit {
    pub term: u64,
    /// The entry that set the voters that it goes by. A reader must count the same ones.
    pub members_index: u64,
    /// Its commit index, or its last overdue entry if that is later.
    pub commit: u64,
}

/// All that confirming needs to know of a replica. The driver shows a stance here before it
/// lets anything that follows from it be seen.
#[derive(Debug, Default)]
pub struct ReadState {
    pub stance: ReadVote,
    pub presence: Arc<OwnPresence>,
    pub members: Members,
    /// Zero while the replica is blank.
    pub applied: Position,
    landmarks: Landmarks,
    pub other_leader: Option<NodeId>,
    /// Whether it is an unproven voter, has diverged, is pulling a snapshot, or lags on a node that is far behind.
    pub is_behind: bool,
}

/// What each of some nodes, this one among them, has said since a reader arrived.
pub trait Stances: Iterator<Item = (NodeId, ReadVote)> + Clone {}
impl<T: Iterator<Item = (NodeId, ReadVote)> + Clone> Stances for T {}

impl ReadState {
    /// The members must change in the same step as the index, or a reader could count former voters.
    pub fn follow(&mut self, applied: &Applied) {
        if std::mem::replace(&mut self.applied, applied.position).term != applied.position.term {
            self.landmarks = applied.landmarks.clone();
        }
        if self.members.index != applied.members.index {
            self.members = applied.members.clone();
        }
    }

    /// Turns away a reader who had better ask another replica.
    pub fn admit_reader(&self) -> Result<(), RpcError> {
        match self {
            ReadState { applied: Position { index: 0, .. }, .. } => Err(RpcError::NotHere),
            ReadState { is_behind: true, .. } => Err(RpcError::Behind),
            _ => Ok(()),
        }
    }

    /// Whether `entry`, and so all before it, has been applied here.
    pub fn has_applied(&self, entry: Position) -> bool {
        entry.index <= self.applied.index
            && !entry.contradicts(self.applied)
            && !self.landmarks.contradict(entry)
    }

    /// The entry that the reader has to wait for, if the stances settle that.
    pub fn needed_entry(&self, stances: impl Stances) -> Option<Position> {
        let voters = &self.members.placement.voters;
        let mut covered = stances
            .clone()
            .filter(|(node, it)| voters.contains(node) && self.has_applied_all_of(it));
        let count = covered.clone().count();
        if count >= self.majority()
            && (count == voters.len() || covered.any(|it| !it.1.is_leaderless))
        {
            return Some(self.applied);
        }
        let claims = stances.clone().filter_map(|(_, stance)| stance.claim);
        let claim = claims.max_by_key(|claim| claim.term)?;
        let upholds = |stance: &ReadVote| stance.term.is_some_and(|term| term <= claim.term);
        (claim.members_index == self.members.index && self.most_of(stances, upholds))
            .then_some(Position { term: claim.term, index: claim.commit })
    }

    /// The leader, if only its claim is likely to settle the read: this replica's own log is not all
    /// applied, or a majority has been `heard` and that has settled nothing.
    pub fn leader_to_ask(&self, heard: usize) -> Option<NodeId> {
        self.other_leader
            .filter(|_| heard >= self.majority() || !self.has_applied_all_of(&self.stance))
    }

    pub fn majority(&self) -> usize {
        self.members.placement.voters.len() / 2 + 1
    }

    fn has_applied_all_of(&self, stance: &ReadVote) -> bool {
        stance.last.is_some_and(|last| self.has_applied(last))
    }

    /// Whether a majority of the voters, as this replica knows them, pass the test. If the voters
    /// have changed since, most of these hold the entry that changed them, which is not applied
    /// here. So the first finding fails, and a claim names other members.
    fn most_of(&self, stances: impl Stances, test: impl Fn(&ReadVote) -> bool) -> bool {
        let voters = &self.members.placement.voters;
        stances.filter(|(node, stance)| test(stance) && voters.contains(node)).count()
            >= self.majority()
    }
}
