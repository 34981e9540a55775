//! What a node tells its server, and an operator, about its replicas.

use std::collections::BTreeMap;

use tidewater_protocol::node::LogSummary;
use tidewater_protocol::{GroupId, NodeId, Time};

use crate::Placement;

/// This node's place in one group.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct RoleState {
    /// The Raft term.
    pub term: u64,
    /// The leader, as far as this node knows.
    pub leader: Option<NodeId>,
    /// Whether this node leads, and has applied all that earlier leaders committed.
    pub leading: bool,
    /// Whether it is a voter, and not a learner.
    pub voter: bool,
    /// Whether it knows that its disk has lost writes, and has yet to get them back.
    pub has_lost: bool,
    /// The index of the last change of members that it has applied.
    pub members: u64,
    /// The term of the last jump that it has applied, or zero. Once this has risen, the group may have
    /// lost entries, so whoever follows its changes must read them all again.
    pub term_jump: u64,
    /// The log time at that term jump, or zero. A replica that is not past it may have entries that were lost.
    pub term_jump_time: Time,
}

/// The groups that a node holds a state of.
pub type Seats = BTreeMap<GroupId, RoleState>;

/// One replica, for an operator.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Status {
    /// Of which group.
    pub group: GroupId,
    /// Its term, and the leader that it knows of.
    pub seat: RoleState,
    /// The members, as of its last applied entry.
    pub members: Placement,
    /// Whether it is known to have forgotten nothing that matters.
    pub proven: bool,
    /// Whether it also holds all that its proof asks of it. A survey proves an empty disk at once.
    pub caught_up: bool,
    /// Whether it has committed entries that its group has given up, and so stands still.
    pub diverged: bool,
    /// Whether its node's disk has not finished a write for many seconds.
    pub is_disk_hung: bool,
    /// The voters that it has been out of touch with for seconds.
    pub unheard: Vec<NodeId>,
    /// The index of its last applied entry.
    pub applied: u64,
    /// The log time of that entry.
    pub time: Time,
    /// Which entries its log has.
    pub log: LogSummary,
    /// How many entries its log holds.
    pub log_entries: u64,
}
