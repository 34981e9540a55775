//! The regions whose clients cannot say what they are still reading.
//!
//! A client renews the pins of its open files, and a node repeats the instants of its clients' walks. Neither reaches the
//! primary in a cut, nor at the very moment that it ends. So what a region has said stands until it has had time to speak again.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use tidewater_protocol::{RegionId, Time};
use tokio::time::Instant;

use crate::node::Node;
use crate::quotas::MAX_LAG;

/// A pin that has failed is tried again after this share of the retention, or after this long if that is less.
const TRIES_IN_RETENTION: u32 = 64;
const LONGEST_PAUSE: Duration = Duration::from_secs(10);

/// For each region that was seen to be away, its tide mark then, and when that last was.
#[derive(Default)]
pub struct Absences(Mutex<BTreeMap<RegionId, (Time, Instant)>>);

impl Node {
    /// The regions that are away or have only just returned, each with the last tide mark of its absence.
    pub fn absent_regions(&self) -> BTreeMap<RegionId, Time> {
        let (map, marks, now) = (self.map(), self.marks(), self.now());
        let mut absences = self.absences.0.lock();
        for region in map.region_ids() {
            let mark = marks[usize::from(region.0)];
            if now.since(mark) > MAX_LAG {
                absences.insert(region, (mark, Instant::now()));
            }
        }
        let return_takes = MAX_LAG + LONGEST_PAUSE.min(map.retention / TRIES_IN_RETENTION);
        absences.retain(|region, (_, seen)| {
            seen.elapsed() < return_takes && map.region_ids().any(|it| it == *region)
        });
        absences.iter().map(|(&region, &(mark, _))| (region, mark)).collect()
    }
}
