//! How stances travel: a peer is told of those that have changed since it last asked.
//!
//! So an ask names no groups, and costs the same however many readers wait for its answer.

use std::sync::Arc;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidewater_protocol::codec::Added;
use tidewater_protocol::{GroupId, HashMap, call};

use super::ReadVote;
use super::presence::{OwnPresence, Presence};

/// Names the stances of one process at one moment.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
struct TableVersion {
    boot: u64,
    changes: u64,
}

/// Asks a node for all its stances, but for those that are still as they were in this edition.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Ask(Option<TableVersion>);
call!(Ask => ReadIndexResponse);

/// The answer to an [`Ask`].
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ReadIndexResponse {
    edition: TableVersion,
    stances: Vec<(GroupId, ReadVote)>,
    #[serde(default, with = "Added::<5001>")]
    presence: Presence,
}

/// The stances of this node's replicas.
#[derive(Default)]
pub struct ReadVoteTable {
    posted: Mutex<Posted>,
    pub presence: Arc<OwnPresence>,
}

#[derive(Default)]
struct Posted {
    changes: u64,
    /// Both by the number of the group: which change was its last, and what that made of it.
    changed_at: Vec<u64>,
    stances: Vec<ReadVote>,
}

impl ReadVoteTable {
    pub fn post(&self, group: GroupId, stance: ReadVote) {
        let (posted, number) = (&mut *self.posted.lock(), group.number() as usize);
        if number >= posted.stances.len() {
            posted.changed_at.resize(number + 1, 0);
            posted.stances.resize(number + 1, ReadVote::default());
        }
        posted.changes += 1;
        (posted.changed_at[number], posted.stances[number]) = (posted.changes, stance);
    }

    /// `boot` tells this process from all others of its node.
    pub fn answer(&self, boot: u64, Ask(known): Ask) -> ReadIndexResponse {
        let known = known.filter(|known| known.boot == boot).map_or(0, |known| known.changes);
        // First, since a new generation is shown only after the stances of the old one have been taken back.
        let presence = self.presence.read(Presence::clone);
        let posted = self.posted.lock();
        let changed = (0..).zip(&posted.changed_at).filter(|&(_, &at)| at > known);
        let stances = changed.filter_map(|(number, _)| {
            Some((GroupId::from_number(number)?, posted.stances[number as usize]))
        });
        ReadIndexResponse {
            edition: TableVersion { boot, changes: posted.changes },
            stances: stances.collect(),
            presence,
        }
    }
}

/// The stances of a peer, as they were when it last answered.
#[derive(Default)]
pub struct PeerReadVotes {
    edition: Option<TableVersion>,
    stances: HashMap<GroupId, ReadVote>,
    pub presence: Presence,
}

impl PeerReadVotes {
    pub fn ask(&self) -> Ask {
        Ask(self.edition)
    }

    /// Takes the answer to an ask that was made since the last update.
    pub fn update(&mut self, ReadIndexResponse { edition, stances, presence }: ReadIndexResponse) {
        if self.edition.replace(edition).is_some_and(|last| last.boot != edition.boot) {
            self.stances.clear();
        }
        self.stances.extend(stances);
        self.presence = presence;
    }

    pub fn stance(&self, group: GroupId) -> ReadVote {
        self.stances.get(&group).copied().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mirror_is_sent_only_changes_and_keeps_nothing_of_an_earlier_process() {
        let groups = [GroupId::Coordinator, GroupId::Registry];
        let at = |term| ReadVote { term: Some(term), ..ReadVote::default() };
        let (first, second, mut mirror) =
            <(ReadVoteTable, ReadVoteTable, PeerReadVotes)>::default();
        let mut sent_and_known = |bulletin: &ReadVoteTable, boot| {
            let update = bulletin.answer(boot, mirror.ask());
            let sent = update.stances.len();
            mirror.update(update);
            (sent, groups.map(|group| mirror.stance(group).term))
        };
        groups.into_iter().for_each(|group| first.post(group, at(5)));
        assert_eq!(sent_and_known(&first, 1), (2, [Some(5), Some(5)]));
        assert_eq!(sent_and_known(&first, 1), (0, [Some(5), Some(5)]));
        first.post(groups[0], at(6));
        assert_eq!(sent_and_known(&first, 1), (1, [Some(6), Some(5)]));
        second.post(groups[1], at(7));
        assert_eq!(sent_and_known(&second, 2), (1, [None, Some(7)]));
    }
}
