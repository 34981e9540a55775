//! The leaders' side of sealing. A *motion* is a seal that most voters have yet to uphold.

use std::sync::Arc;

use tidewater_protocol::{GroupId, NodeId, Time};

use crate::message::Position;
use crate::node::place_of;
use crate::replica::{Lead, Summary};
use crate::{Clock, Placement};

/// A leader repeats its motion after this long.
const REPEAT_TICKS: u64 = 4;

#[derive(Default)]
pub struct Motions {
    /// By the number of the group, for those that are led here.
    leaders: Vec<Option<Leader>>,
    /// They seal times until they have reached this one.
    wanted: Time,
    /// Whether any may have something to do.
    has_news: bool,
}

/// Lasts for one term and one set of members, so no uphold counts under another.
struct Leader {
    group: GroupId,
    lead: Lead,
    committed_index: u64,
    /// Groups with the same members have the same `Arc`.
    members: Arc<Placement>,
    /// The latest time that it has sealed, and the next.
    sealed: Time,
    motion: Option<Motion>,
    /// The voters that have upheld that motion.
    upheld_by: Vec<NodeId>,
}

struct Motion {
    time: Time,
    /// The end of the log when the clock passed `time`.
    after: Position,
    repeat_at: u64,
}

/// Groups that can share their messages, each with the entry that its seal follows. There is at least one.
pub struct Batch {
    pub members: Arc<Placement>,
    pub time: Time,
    pub groups: Vec<(GroupId, Position)>,
}

impl Motions {
    pub fn want(&mut self, time: Time) {
        (self.wanted, self.has_news) = (self.wanted.max(time), true);
    }

    pub fn handle_tick(&mut self) {
        self.has_news = true;
    }

    pub fn note(&mut self, group: GroupId, summary: &Summary, members: Option<&Placement>) {
        let (place, committed_index) =
            (place_of(&mut self.leaders, group), summary.committed.index);
        let Some((lead, members)) = summary.lead.zip(members) else { return *place = None };
        if let Some(leader) = place
            && leader.lead.last.term == lead.last.term
            && leader.lead.members_index == lead.members_index
        {
            self.has_news |= leader.motion.is_some() && leader.committed_index < committed_index;
            return (leader.lead, leader.committed_index) = (lead, committed_index);
        }
        let mut known = self.leaders.iter().flatten().map(|leader| &leader.members);
        let known = known.find(|it| it.voters == members.voters && it.learners == members.learners);
        let members = known.cloned().unwrap_or_else(|| Arc::new(members.clone()));
        let (sealed, motion, upheld_by) = Default::default();
        *place_of(&mut self.leaders, group) =
            Some(Leader { group, lead, committed_index, members, sealed, motion, upheld_by });
        self.has_news = true;
    }

    pub fn handle_uphold(&mut self, from: NodeId, time: Time, terms: &[(GroupId, u64)]) {
        for &(group, term) in terms {
            if let Some(Some(leader)) = self.leaders.get_mut(group.number() as usize)
                && leader.motion.as_ref().is_some_and(|it| (it.time, it.after.term) == (time, term))
                && leader.members.voters.contains(&from)
                && !leader.upheld_by.contains(&from)
            {
                leader.upheld_by.push(from);
                self.has_news = true;
            }
        }
    }

    /// The motions that have been carried, and those that the voters must now be sent.
    pub fn poll(&mut self, clock: &Clock, tick: u64) -> (Vec<Batch>, Vec<Batch>) {
        let (mut carried, mut moved, mut closed) = (Vec::new(), Vec::new(), None);
        if !std::mem::take(&mut self.has_news) {
            return (carried, moved);
        }
        for leader in self.leaders.iter_mut().flatten() {
            let is_carried = |motion: &mut Motion| {
                motion.after.index <= leader.committed_index
                    && leader.upheld_by.len() > leader.members.voters.len() / 2
            };
            if let Some(motion) = leader.motion.take_if(is_carried) {
                leader.sealed = motion.time;
                add(&mut carried, leader.group, &leader.members, &motion);
            }
            if leader.motion.is_none() && leader.sealed < self.wanted {
                let time = *closed.get_or_insert_with(|| {
                    let time = clock.now();
                    clock.observe(time.next());
                    time
                });
                leader.motion = Some(Motion { time, after: leader.lead.last, repeat_at: tick });
                leader.upheld_by.clear();
            }
            if let Some(motion) = leader.motion.as_mut().filter(|it| it.repeat_at <= tick) {
                motion.repeat_at = tick + REPEAT_TICKS;
                add(&mut moved, leader.group, &leader.members, motion);
            }
        }
        (carried, moved)
    }
}

fn add(batches: &mut Vec<Batch>, group: GroupId, members: &Arc<Placement>, motion: &Motion) {
    let (time, item) = (motion.time, (group, motion.after));
    match batches.iter_mut().find(|it| it.time == time && Arc::ptr_eq(&it.members, members)) {
        Some(batch) => batch.groups.push(item),
        None => batches.push(Batch { members: members.clone(), time, groups: vec![item] }),
    }
}
