//! `admin set`.

use std::time::Duration;

use anyhow::{Result, bail};
use tidewater_deploy::MIN_SETTING;

use super::Cluster;
use crate::exit::Exit;
use crate::times::duration;

/// Change how long things are kept and waited for, and what is trusted after a reboot
#[derive(Clone, clap::Args)]
#[command(after_help = "Example:\n  tidewater admin set --retention 7d")]
#[group(required = true, multiple = true)]
pub struct Set {
    /// How long removed and replaced files can be restored
    #[arg(long, value_name = "DURATION", value_parser = duration)]
    retention: Option<Duration>,
    /// How long a disk may be silent before it is rebuilt on others
    #[arg(long, value_name = "DURATION", value_parser = duration)]
    repair_grace: Option<Duration>,
    /// How long blocks are kept that have been uploaded and not saved
    #[arg(long, value_name = "DURATION", value_parser = duration)]
    abandon_after: Option<Duration>,
    /// How often every block is read and checked
    #[arg(long, value_name = "DURATION", value_parser = duration)]
    scrub_period: Option<Duration>,
    /// How long a region that is away may keep the others from freeing space
    #[arg(long, value_name = "DURATION", value_parser = duration)]
    region_grace: Option<Duration>,
    /// Whether the storage nodes' disks have to seek
    #[arg(long, value_name = "true|false", hide_possible_values = true)]
    spinning_disks: Option<bool>,
    /// Keep new files up to this size as three copies, which take twice the room and a tenth of the seeks
    #[arg(long, value_name = "SIZE")]
    copies_up_to: Option<bytesize::ByteSize>,
    /// Your word that no metadata machine is ever restored whole, with its `mark_dir`. Any majority then
    /// serves after a power cut. If the word is wrong, saved files may be lost
    #[arg(long, value_name = "true|false", hide_possible_values = true)]
    trust_marks: Option<bool>,
}

impl Set {
    pub async fn run(self, cluster: &Cluster<'_>) -> Result<()> {
        let given = [
            self.retention,
            self.repair_grace,
            self.abandon_after,
            self.scrub_period,
            self.region_grace,
        ];
        if given.into_iter().flatten().any(|duration| duration < MIN_SETTING) {
            bail!(Exit::usage("each of these must be a second at least"));
        }
        let mut map = cluster.next_map().await?;
        map.retention = self.retention.unwrap_or(map.retention);
        map.care.repair_grace = self.repair_grace.unwrap_or(map.care.repair_grace);
        map.care.abandon_after = self.abandon_after.unwrap_or(map.care.abandon_after);
        map.care.scrub_period = self.scrub_period.unwrap_or(map.care.scrub_period);
        map.care.region_grace = self.region_grace.unwrap_or(map.care.region_grace);
        map.care.spinning_disks = self.spinning_disks.unwrap_or(map.care.spinning_disks);
        map.care.copies_up_to_bytes =
            self.copies_up_to.map_or(map.care.copies_up_to_bytes, |it| it.0);
        cluster.set_map(map.clone()).await?;
        match self.trust_marks {
            Some(is_on) => super::trust::set(cluster, &map, is_on).await,
            None => Ok(()),
        }
    }
}
