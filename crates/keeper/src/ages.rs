//! Telling whether a file has been open for too long.
//!
//! A file's id says when it was born, by its writer's word. A file that is said to be born in the
//! future cannot be reaped at once, since an honest writer's reckoning is ahead after an outage. It
//! counts as born when this node first finds it.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use tidewater_protocol::block::SpanId;
use tidewater_protocol::node::{ClockReading, ReadClock};
use tidewater_protocol::{FileId, GroupId, Time};

use crate::keeper::{Keeper, Setback};

/// An id gives its file's birth rounded down to this.
const BIRTH_PRECISION: Duration = Duration::from_secs(1);

/// Further files from the future wait until some of these are forgotten. A guess: a few megabytes.
const MAX_POSTDATED: usize = 100_000;

/// They are remembered for this many times `abandon_after`, so that every disk's sweep meets them.
const REMEMBERED_FOR: u32 = 4;

/// The files that are said to be born in the future, and when each was first found.
#[derive(Default)]
pub struct Postdated(Mutex<BTreeMap<FileId, Time>>);

impl Keeper {
    /// Files born before this have been open for too long. Even if it were wrong, a writer would be
    /// refused, and no file lost.
    pub async fn abandoned_before(&self) -> Result<Time, Setback> {
        Ok(self.abandoned_by(self.read_clock().await?))
    }

    /// Those of `spans` whose files, if they are not saved, have been open for too long.
    pub async fn old_enough(&self, mut spans: Vec<SpanId>) -> Result<Vec<SpanId>, Setback> {
        if spans.is_empty() {
            return Ok(spans);
        }
        let clock = self.read_clock().await?;
        let (latest_birth, abandoned_before) =
            (clock.time + clock.stopped_for, self.abandoned_by(clock));
        let remembered_for = self.client.map().care.abandon_after.saturating_mul(REMEMBERED_FOR);
        let mut postdated = self.postdated.0.lock();
        postdated.retain(|_, found| abandoned_before.since(*found) < remembered_for);
        spans.retain(|&SpanId { file, .. }| {
            if file.born() > latest_birth && postdated.len() < MAX_POSTDATED {
                postdated.entry(file).or_insert(latest_birth);
            }
            postdated.get(&file).map_or(file.born(), |&found| found.min(file.born()))
                < abandoned_before
        });
        Ok(spans)
    }

    fn abandoned_by(&self, clock: ClockReading) -> Time {
        clock.time - self.client.map().care.abandon_after - BIRTH_PRECISION
    }

    /// This node's own reckoning will not do, since it runs on through an outage.
    async fn read_clock(&self) -> Result<ClockReading, Setback> {
        Ok(self.client.call_replica(GroupId::Coordinator, &ReadClock).await?)
    }
}
