//! Judging a log by its high-water marks, when a process starts.
//!
//! A node syncs its log, then its mark, and only then acknowledges the write. So if the durable mark is
//! current, a log that reaches it has every vote and entry that the node ever acknowledged.
//!
//! | The log | Volatile mark | Durable mark | Verdict |
//! |---|---|---|---|
//! | misses either mark | | | *lost*: it is unproven, and tells the others of its loss |
//! | reaches the volatile mark | there | any | *whole* |
//! | agrees with the durable mark | gone | sound, and trusted | *whole* |
//! | anything else | gone | | unproven: it may be an old image of the whole machine |
//!
//! Without trust the durable mark only ever makes a replica wait, so no guarantee rests on it.
//!
//! With trust, the operator has promised that log and mark never go back together. If only the log has
//! gone back, it misses the mark. If only the mark has, the log is whole whatever the verdict. So a log that
//! is judged whole is whole, and Raft's own argument holds for any majority of such logs.
//!
//! An image that was made under trust still says so once trust has been turned off. But turning it off ends
//! only when every node has stored the newer setting, every envelope carries the setting, and a voter counts
//! only once it has heard from a majority. A rebooted node that learns before then that trust has ended
//! takes its verdict back. Only if a whole majority come from such images can none of them tell.

use tidewater_protocol::node::{MarkFound, Marks};
use tidewater_protocol::planted::{self, Bug};

use crate::layout::Header;
use crate::{HighWater, Mark, WalWriteId};

pub struct Verdict {
    pub marks: Marks,
    /// Whether the log holds all that this node has ever acted on.
    pub is_whole: bool,
    /// Whether it is known to lack some of that.
    pub is_rolled_back: bool,
}

/// `header` is the log's, unless that is empty.
pub fn judge(header: Option<&Header>, high_water: &dyn HighWater) -> Verdict {
    let (volatile, trust) = (high_water.get(), high_water.trust());
    let found = match (high_water.synced(), header) {
        (None, _) if high_water.has_device() => MarkFound::Missing,
        (None, _) => MarkFound::NoDevice,
        (Some(_), None) => MarkFound::AheadOfLog,
        (Some(_), _) if trust.is_on && planted::is(Bug::TrustOldLog) => MarkFound::Sound,
        (Some(mark), Some(header)) => compare(mark, header),
    };
    let reaches = |mark| header.is_some_and(|header| reaches(header, mark));
    // There is one innocent way to miss the volatile mark: the last process never raised it. That process
    // has stored what it made of the same mark.
    let is_missed = |mark| !reaches(mark) && header.is_none_or(|it| it.found_mark != Some(mark));
    let is_rolled_back = volatile.is_some_and(is_missed) || found == MarkFound::AheadOfLog;
    let is_trusted = trust.is_on || planted::is(Bug::TrustMarkUnasked);
    let was_whole =
        |mark| header.is_some_and(|it| it.found_mark == Some(mark) && has_only_begun(it));
    let is_whole = volatile.is_some_and(|mark| reaches(mark) || was_whole(mark))
        || (is_trusted && found == MarkFound::Sound);
    let marks = Marks { has_rebooted: volatile.is_none(), found, trust };
    Verdict { marks, is_whole: is_whole && !is_rolled_back, is_rolled_back }
}

/// Whether this is the only write of a process that found its log whole.
fn has_only_begun(header: &Header) -> bool {
    header.mark.writes == 0 && header.lineage != header.mark.boot
}

fn reaches(header: &Header, mark: WalWriteId) -> bool {
    header.mark.boot == mark.boot && header.mark.writes >= mark.writes
}

/// The power may have gone between a write of the log and its mark, so a sound mark can be one write behind.
/// It can be two behind only if the last write overlapped the mark of the one before.
fn compare(mark: Mark, header: &Header) -> MarkFound {
    let (last, serial) = (header.mark, header.serials.own());
    let (is_ahead, is_near) = match last.boot == mark.write.boot {
        true => {
            let unmarked = 1 + u64::from(header.overlaps);
            (mark.write.writes > last.writes, last.writes.abs_diff(mark.write.writes) <= unmarked)
        }
        false => {
            (mark.serial >= serial, has_only_begun(header) && serial.abs_diff(mark.serial) == 1)
        }
    };
    match (is_ahead, is_near) {
        (true, _) => MarkFound::AheadOfLog,
        (false, true) => MarkFound::Sound,
        (false, false) => MarkFound::Old,
    }
}
