//! Bringing what the disks hold into the present epoch, before the replicas are made from it.
//!
//! A replica that has an entry of a later epoch got it from that epoch's leader, and so has nothing that was
//! given up. Any other is cut. Neither that nor the change of members is written here: it is done again at every start,
//! so it also catches a log or a store that comes back from a backup.
//!
//! A replica that has diverged is never cut, since it may have the last copy of confirmed writes.

use tidewater_kv::{KvError, Store};
use tidewater_protocol::transition::Cut;
use tidewater_protocol::{GroupId, Time, codec};

use crate::EpochConfig;
use crate::layout::{Applied, Checkpoint, Record, Seal, checkpoint_key};
use crate::members::Members;
use crate::message::Position;
use crate::replica::RecoveredGroup;

/// `seal` is the one that the log's header has for the group.
pub fn enter(
    epoch: &EpochConfig,
    store: &dyn Store,
    (group, found): (GroupId, &mut RecoveredGroup),
    seal: &mut Seal,
) -> Result<(), KvError> {
    let RecoveredGroup { record, checkpoint, generations } = found;
    for ending in &epoch.endings {
        let Some(&cut) = ending.cuts.get(&group) else { continue };
        let stored = checkpoint.applied.position;
        let is_store_beyond = stored.term < cut.next_term && stored.index > cut.last.1;
        let is_log_earlier = record.terms.last().is_none_or(|last| last.term < cut.next_term);
        // A move keeps every committed entry. So a replica with more has diverged, though it was not there to notice.
        let is_beyond = is_store_beyond || (is_log_earlier && record.commit > cut.last.1);
        record.has_diverged |= ending.lost.is_empty() && is_beyond;
        if is_store_beyond && !record.has_diverged {
            tracing::warn!(%group, "its state has writes that were given up, and must come from a peer");
            let generation = generations.iter().copied().fold(checkpoint.generation, Ord::max) + 1;
            *checkpoint = Checkpoint { applied: Applied::default(), generation };
            let blank = codec::encode(checkpoint).into();
            store.write(vec![(checkpoint_key(group), Some(blank))], true)?;
        }
        if record.term < cut.next_term {
            (record.term, record.vote) = (cut.next_term, raft::INVALID_ID);
        }
        if is_log_earlier && !record.has_diverged {
            cut_log(record, seal, cut, ending.time);
        }
    }
    let Applied { position, members, .. } = &mut checkpoint.applied;
    if let Some(placement) = epoch.members.get(&group)
        && let Some(cut) = epoch.endings.last().and_then(|it| it.cuts.get(&group))
        && members.placement.is_of_earlier_epoch(placement)
        && position.index > 0
    {
        *members = Members { term: cut.next_term, index: cut.last.1, placement: placement.clone() };
    }
    Ok(())
}

fn cut_log(record: &mut Record, seal: &mut Seal, cut: Cut, time: Time) {
    let last = Position { term: cut.last.0, index: cut.last.1 };
    record.terms.retain(|first| first.index <= last.index);
    record.last_index = record.last_index.min(last.index);
    record.commit = record.commit.min(last.index);
    // It may have been a learner that lagged, whose log says nothing of what was committed.
    record.proof.iter_mut().for_each(|proof| proof.floor = last);
    let is_whole = record.last_index == last.index
        && record.terms.last().is_some_and(|first| first.term == last.term);
    if is_whole {
        record.commit = last.index;
    }
    *seal = match is_whole || seal.index > last.index {
        true => Seal { index: last.index, time },
        false => Seal { time: seal.time.min(time), ..*seal },
    };
}
