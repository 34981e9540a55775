//! Keeping a learner's store behind its region's tide mark, so that the region can be promoted.
//!
//! A promotion cuts all logs at one time, which is no earlier than the mark. What a replica has applied only in memory
//! is taken back by a restart, but what its store has is not. So a flush is made as usual, and then waits here until the
//! mark has passed all that is in it. No read or write waits for a flush.
//!
//! The mark stands still while any group does. The others must go on, so a flush is also let go when memory or the log
//! is full, or a snapshot is to be installed. The node then *overshoots* any cut until the mark has caught up.

use std::sync::atomic::Ordering::Relaxed;

use tidewater_kv::Changes;
use tidewater_protocol::{GroupId, Time};

use crate::layout::Checkpoint;
use crate::replica::Context;

/// A flush waits no longer once the next has this much. It is half of what may wait for a slow store.
const MAX_DIRTY_BYTES: usize = 32 << 20;

type Flush = Vec<(GroupId, Checkpoint, Option<Changes>)>;

#[derive(Default)]
pub struct HeldFlush {
    /// With the time that the mark must reach.
    held: Option<(Time, Flush)>,
}

impl HeldFlush {
    pub fn is_empty(&self) -> bool {
        self.held.is_none()
    }

    pub fn hold(&mut self, flush: Flush) {
        assert!(self.is_empty());
        let installs = flush.iter().any(|(.., changes)| changes.is_none());
        let latest = flush.iter().map(|(_, checkpoint, _)| checkpoint.applied.time).max();
        self.held = Some((latest.filter(|_| !installs).unwrap_or_default(), flush));
    }

    /// Has the flush that is held, if any, wait no longer.
    pub fn hurry(&mut self) {
        self.held.iter_mut().for_each(|(time, _)| *time = Time::ZERO);
    }

    /// `lasting_index` is that of each [replica](crate::replica::Replica::lasting_index). Nothing hurries a flush past it.
    pub fn poll<M>(
        &mut self,
        cx: &Context<M>,
        lasting_index: impl Fn(GroupId) -> u64,
    ) -> Option<Flush> {
        let limit = Time(cx.shared.tide_mark_ns.load(Relaxed));
        let is_full = cx.dirty_bytes >= MAX_DIRTY_BYTES;
        let is_logged = |(group, checkpoint, changes): &(_, Checkpoint, Option<_>)| {
            changes.is_none() || checkpoint.applied.position.index <= lasting_index(*group)
        };
        let is_due = |(time, flush): &mut (Time, Flush)| {
            (*time <= limit || is_full) && flush.iter().all(is_logged)
        };
        Some(self.held.take_if(is_due)?.1)
    }
}
