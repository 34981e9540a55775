//! Finding the volumes whose disks were all restarted.
//!
//! A disk that starts may be a copy of itself that lacks its last second, which no
//! [generation](tidewater_protocol::generation) shows. One peer that kept running is enough to tell: the disk
//! is compared with it. Without one, only the records of files can. The blocks that may be missing were written
//! after all that the disk has, and a file can be open only for so long, so old records need not be read.
//! That holds for writers. So shards note when an old file was last copied, and the registry when a volume last
//! got back what it had lost, and soon after either all records are read.
//!
//! What a restart lost is fetched again by the time its audit ends, by the audit, a reader or a repair. Those
//! blocks are new too. So time is cut into periods, and an audit reaches back from the start of the period of the
//! disk's youngest block. However often restarts follow, each audit then covers what was got back in that period.
//! One that ends in a later period has the registry note its volume as above.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use tidewater_protocol::generation::IsChecked;
use tidewater_protocol::losses::{ReportLosses, Suspicion};
use tidewater_protocol::volume::DiskAt;
use tidewater_protocol::{DiskId, Time, VolumeId};

use crate::worker::{Maintenance, TaskError};

impl Maintenance {
    /// How old a file can be when its writer stores a block.
    pub fn longest_open(&self) -> Duration {
        self.client.map().care.abandon_after + self.sweep_period()
    }

    /// The earliest birth that the audit covers if a disk's youngest block is of the same period as `time`.
    /// The length of a period is a guess, at many times that of an outage and its audit.
    fn audit_reach(&self, time: Time) -> Time {
        let into_period = time.0.checked_rem(self.sweep_period().as_nanos() as u64).unwrap_or(0);
        Time(time.0 - into_period) - self.longest_open()
    }

    /// Has the registry note those of the `audited` volumes whose audit has covered more than the one after
    /// a restart at this moment would. This must be logged before they are cleared.
    pub async fn report_late_audits(
        &self,
        audited: &BTreeMap<VolumeId, Suspicion>,
    ) -> Result<(), TaskError> {
        let earliest = self.audit_reach(self.client.now());
        let late = audited.iter().filter(|(_, it)| it.born_from.is_some_and(|it| it < earliest));
        let mut report = ReportLosses::new(self.region);
        // The registry notes the end of any audit of all records, and clears only the suspicion that it has.
        report.cleared.suspect =
            late.map(|(&volume, &it)| (volume, Suspicion { born_from: None, ..it })).collect();
        self.report_losses(&report).await
    }

    /// Reports the volumes of a disk that has been restarted in which no disk is checked.
    ///
    /// The disk counts as checked only after this. So of a volume's disks, the first to be checked has reported it.
    pub async fn report_restart(&self, disk: DiskId) -> Result<(), TaskError> {
        // A writer may claim any birth.
        let latest_birth = self.storage.latest_birth_at_start(disk).min(self.client.now());
        let born_from = self.audit_reach(latest_birth);
        let mut report = ReportLosses::new(self.region);
        let mut answers = BTreeMap::new();
        for (place, volume) in self.mirror.places() {
            let Some(site) = volume.sites.get(&self.region).filter(|_| place.disk == disk) else {
                continue;
            };
            let ask = async |&at: &DiskAt| (at, self.ask(at.node, IsChecked(at.disk)).await);
            let unasked = site.disks.iter().filter(|at| !answers.contains_key(*at));
            let new = join_all(unasked.map(ask)).await;
            answers.extend(new);
            if !site.disks.iter().any(|at| answers[at] == Ok(true)) {
                report.restarted.insert(volume.id, born_from);
            }
        }
        self.report_losses(&report).await
    }
}
