//! Telling whether a file has been open for too long.
//!
//! A file's id says when it was born, by its writer's word. A file that is said to be born in the
//! future cannot be reaped at once, since an honest writer's reckoning is ahead after an outage. It
//! counts as born when this node first finds it, for as long as its birth stays in the future. The clock
//! that was asked may have been behind, and jump, so this node's own time must have passed as well.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use tidewater_protocol::block::SpanId;
use tidewater_protocol::node::{ClockReading, ReadClock};
use tidewater_protocol::{FileId, GroupId, Time};
use tokio::time::Instant;

use crate::worker::{Maintenance, TaskError};

/// An id gives its file's birth rounded down to this.
const BIRTH_PRECISION: Duration = Duration::from_secs(1);

/// Further files from the future wait until some of these are forgotten. A guess: a few megabytes.
const MAX_POSTDATED: usize = 100_000;

/// They are remembered for this many times `abandon_after`, so that every disk's sweep meets them.
const REMEMBERED_FOR: u32 = 4;

/// The files that are said to be born in the future, and when each was first found.
#[derive(Default)]
pub struct Postdated(Mutex<BTreeMap<FileId, Found>>);

#[derive(Clone, Copy)]
struct Found {
    time: Time,
    at: Instant,
}

/// What follows from one reading of the cluster's clock.
struct Ages {
    latest_birth: Time,
    abandoned_before: Time,
    abandon_after: Duration,
    now: Instant,
}

impl Ages {
    fn is_old(&self, file: FileId, postdated: &mut BTreeMap<FileId, Found>) -> bool {
        if file.born() <= self.latest_birth {
            return file.born() < self.abandoned_before;
        }
        if postdated.len() < MAX_POSTDATED {
            postdated.entry(file).or_insert(Found { time: self.latest_birth, at: self.now });
        }
        postdated.get(&file).is_some_and(|found| {
            found.time < self.abandoned_before && self.now - found.at >= self.abandon_after
        })
    }
}

impl Maintenance {
    /// Files born before this have been open for too long. Even if it were wrong, a writer would be
    /// refused, and no file lost.
    pub async fn abandoned_before(&self) -> Result<Time, TaskError> {
        Ok(self.abandoned_by(self.read_clock().await?))
    }

    /// Those of `spans` whose files, if they are not saved, have been open for too long.
    pub async fn old_enough(&self, mut spans: Vec<SpanId>) -> Result<Vec<SpanId>, TaskError> {
        if spans.is_empty() {
            return Ok(spans);
        }
        let clock = self.read_clock().await?;
        let abandon_after = self.client.map().care.abandon_after;
        let ages = Ages {
            latest_birth: clock.time + clock.stopped_for,
            abandoned_before: self.abandoned_by(clock),
            abandon_after,
            now: Instant::now(),
        };
        let mut postdated = self.postdated.0.lock();
        let remembered_for = abandon_after.saturating_mul(REMEMBERED_FOR);
        postdated.retain(|_, found| ages.abandoned_before.since(found.time) < remembered_for);
        spans.retain(|span| ages.is_old(span.file, &mut postdated));
        Ok(spans)
    }

    fn abandoned_by(&self, clock: ClockReading) -> Time {
        clock.time - self.client.map().care.abandon_after - BIRTH_PRECISION
    }

    /// This node's own reckoning will not do, since it runs on through an outage.
    async fn read_clock(&self) -> Result<ClockReading, TaskError> {
        Ok(self.client.call_replica(GroupId::Coordinator, &ReadClock).await?)
    }
}

#[test]
fn a_jump_of_the_clock_ages_no_file_that_seemed_to_be_from_the_future() {
    let (start, seconds) = (Instant::now(), Duration::from_secs);
    let is_old = |born_s: u64, readings: &[(u64, u64)]| {
        let born = Time::ZERO + seconds(born_s);
        let file = FileId::new(tidewater_protocol::ShardId(0), born, 1);
        let mut postdated = BTreeMap::new();
        readings.iter().any(|&(clock_s, real_s)| {
            let (latest_birth, abandon_after) = (Time::ZERO + seconds(clock_s), seconds(12));
            let (abandoned_before, now) = (latest_birth - abandon_after, start + seconds(real_s));
            Ages { latest_birth, abandoned_before, abandon_after, now }.is_old(file, &mut postdated)
        })
    };
    assert!(!is_old(34, &[(14, 0), (29, 0), (35, 0)]));
    assert!(!is_old(34, &[(14, 0), (35, 60)]), "nor after an outage");
    assert!(is_old(34, &[(14, 0), (47, 13)]));
    assert!(is_old(1000, &[(14, 0), (27, 13)]), "a false birth gains nothing");
}
