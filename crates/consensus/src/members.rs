//! Who holds a group, how that changes, and who should lead it.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tidewater_protocol::{GroupId, NodeId, PrimaryEpoch};

/// The nodes of one group.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement {
    /// Orders the placements of a group. Once a leader has acted on one, no leader acts on an
    /// earlier one, so a node whose registry lags cannot undo a change.
    pub version: u64,
    /// Those that elect the leader and commit entries.
    pub voters: BTreeSet<NodeId>,
    /// Those that only follow.
    pub learners: BTreeSet<NodeId>,
    /// Format 13 kept a voter that had long been dead out of quorums. That only narrowed Raft's own
    /// quorums, so its logs are safe to go on with by Raft's rules alone. This is never read.
    pub unused_suspended: Option<NodeId>,
}

/// The placement that is in force, and the entry that made it so.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Members {
    pub term: u64,
    pub index: u64,
    pub placement: Placement,
}

/// What one node is to a group.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum MemberRole {
    Voter,
    Learner,
    Outsider,
}

impl Placement {
    pub(crate) fn nodes(&self) -> impl Iterator<Item = NodeId> {
        self.voters.iter().chain(&self.learners).copied()
    }

    pub(crate) fn part(&self, node: NodeId) -> MemberRole {
        match (self.voters.contains(&node), self.learners.contains(&node)) {
            (true, _) => MemberRole::Voter,
            (false, true) => MemberRole::Learner,
            (false, false) => MemberRole::Outsider,
        }
    }

    pub(crate) fn is_valid(&self) -> bool {
        !self.voters.is_empty()
            && self.voters.is_disjoint(&self.learners)
            && self.part(NodeId(0)) == MemberRole::Outsider
    }

    pub(crate) fn is_of_earlier_epoch(&self, other: &Placement) -> bool {
        PrimaryEpoch::split(self.version).0 < PrimaryEpoch::split(other.version).0
    }

    /// Whether most voters pass the test.
    pub(crate) fn has_majority(&self, test: impl Fn(NodeId) -> bool) -> bool {
        self.voters.iter().filter(|&&voter| test(voter)).count() > self.voters.len() / 2
    }

    /// The next placement on the way to `wanted`. It differs in one node, and most of its voters
    /// are `ready`. The leader never goes, and no other voter does until all the wanted ones have come.
    ///
    /// But a voter that is `absent` goes just before its replacement comes. With both among the voters, no majority could
    /// do without the newcomer.
    pub(crate) fn step_toward(
        &self,
        wanted: &Placement,
        leader: NodeId,
        ready: impl Fn(NodeId) -> bool,
        absent: impl Fn(NodeId) -> bool,
    ) -> Option<Placement> {
        let has_replacement = self.voters.len() >= wanted.voters.len()
            && self.learners.intersection(&wanted.voters).any(|&node| ready(node));
        let replaced =
            self.voters.difference(&wanted.voters).filter(|&&node| has_replacement && absent(node));
        let all_have_come = wanted.voters.is_subset(&self.voters);
        let steps = wanted.nodes().chain(self.nodes()).filter_map(|node| {
            let part = match (self.part(node), wanted.part(node)) {
                (now, goal) if now == goal => return None,
                (MemberRole::Outsider, _) => MemberRole::Learner,
                (MemberRole::Learner, MemberRole::Voter) if !ready(node) => return None,
                (MemberRole::Voter, _) if node == leader || !all_have_come => return None,
                (_, goal) => goal,
            };
            Some((node, part))
        });
        let steps = replaced.map(|&node| (node, wanted.part(node))).chain(steps);
        steps
            .map(|(node, part)| Placement { version: wanted.version, ..self.with(node, part) })
            .find(|next| next.has_majority(&ready))
    }

    fn with(&self, node: NodeId, part: MemberRole) -> Placement {
        let mut next = Placement { unused_suspended: None, ..self.clone() };
        next.voters.remove(&node);
        next.learners.remove(&node);
        match part {
            MemberRole::Voter => next.voters.insert(node),
            MemberRole::Learner => next.learners.insert(node),
            MemberRole::Outsider => false,
        };
        next
    }

    /// The voters, in the order in which they should lead `group`.
    ///
    /// Multiples of the golden ratio spread evenly however the groups are picked, so each voter is
    /// first for a fair share, and the share of one that is away falls fairly on the others.
    pub(crate) fn succession(&self, group: GroupId) -> impl Iterator<Item = NodeId> + use<> {
        const GOLDEN_RATIO: u32 = 0x9e37_79b9;
        static ONE: std::sync::LazyLock<bool> =
            std::sync::LazyLock::new(|| std::env::var("ONE_LEADER").is_ok());
        let mut fraction = if *ONE { 0 } else { group.number().wrapping_mul(GOLDEN_RATIO) };
        let mut left: Vec<_> = self.voters.iter().copied().collect();
        std::iter::from_fn(move || {
            let scaled = u64::from(fraction) * left.len() as u64;
            fraction = scaled as u32;
            (!left.is_empty()).then(|| left.remove((scaled >> 32) as usize))
        })
    }
}
