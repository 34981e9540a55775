//! Finding the volumes whose disks were all restarted.
//!
//! A disk that starts may be a copy of itself that lacks its last second, which no
//! [generation](tidewater_protocol::generation) shows. One peer that kept running is enough to tell: the disk
//! is compared with it. Without one, only the records of files can. The blocks that may be missing were written
//! after all that the disk has, and a file can be open only for so long, so old records need not be read.

use std::collections::BTreeMap;

use futures::future::join_all;
use tidewater_protocol::DiskId;
use tidewater_protocol::generation::IsChecked;
use tidewater_protocol::losses::ReportLosses;
use tidewater_protocol::volume::DiskAt;

use crate::keeper::{Keeper, Setback};

impl Keeper {
    /// Reports the volumes of a disk that has been restarted in which no disk is checked.
    ///
    /// The disk counts as checked only after this. So of a volume's disks, the first to be checked has reported it.
    pub async fn report_restart(&self, disk: DiskId) -> Result<(), Setback> {
        let open_for = self.client.map().care.abandon_after + self.sweep_period();
        // A writer may claim any birth.
        let born_from = self.storage.latest_birth_at_start(disk).min(self.client.now()) - open_for;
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
