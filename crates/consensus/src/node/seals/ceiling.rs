//! Upholding a seal without a write of the log.
//!
//! A voter that upholds a seal promises that its clock is past that time, also after a power cut. So each write of its log
//! stores a *ceiling*, a little ahead of the clock, and the next process begins there. A seal below the ceiling that is on
//! the disk then needs no sync. That takes two syncs off every write from another region. See journal/syncs-in-series.md.

use std::time::Duration;

use tidewater_protocol::Time;

/// A restart moves the cluster's time on by up to this, so a start takes at least as long, and no age runs ahead of real time.
/// It is a few seals of a busy cluster, and more than a write and its seal take on all but the slowest disks.
pub const CEILING_AHEAD: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Ceiling {
    /// As last given to the log, and as last synced together with a high-water mark.
    given: Time,
    synced: Time,
    /// Whether to write the log for its sake, so that later seals need not wait.
    pub is_write_due: bool,
}

impl Ceiling {
    /// Whether a seal of `time` can be upheld at once.
    pub fn admit(&mut self, time: Time) -> bool {
        self.is_write_due |= self.given < time + CEILING_AHEAD / 2;
        time < self.synced
    }

    /// The time that the next write stores.
    pub fn take_write(&mut self, now: Time, is_voter: bool) -> Time {
        self.given = self.given.max(if is_voter { now + CEILING_AHEAD } else { now });
        self.is_write_due = false;
        self.given
    }

    pub fn handle_written(&mut self, ceiling: Time) {
        self.synced = self.synced.max(ceiling);
    }
}
