//! `df`.

use anyhow::Result;
use serde::Serialize;
use tidewater_protocol::GroupId;
use tidewater_protocol::volume::Health;

use crate::options::Options;
use crate::output::{self, Sizes};

/// Show how full each region is
///
/// SIZE and USED are of the disks that answer, and include parity and removed files that can still be
/// restored. AVAIL is how much of large files still fits. Writers are refused at 95%: the rest is for repair.
/// UNSAVED is the part of USED that large uploads take which are under way, or whose writers were killed.
/// KEPT is the part that erased blocks take, if any storage node keeps some for backups.
#[derive(clap::Args)]
#[command(disable_help_flag = true, after_help = "Example:\n  tidewater df -h")]
pub struct Df {
    /// Print [{"region", "capacity_bytes", "used_bytes", "available_bytes", "unsaved_bytes", "kept_bytes"}]
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    sizes: Sizes,
}

#[derive(Serialize)]
struct Space<'a> {
    region: &'a str,
    capacity_bytes: u64,
    used_bytes: u64,
    available_bytes: u64,
    unsaved_bytes: u64,
    kept_bytes: u64,
}

impl Df {
    pub async fn run(self, options: &Options) -> Result<()> {
        let client = options.reader().await?;
        let (map, health) = (client.map(), client.call_replica(GroupId::Registry, &Health).await?);
        let regions = map.region_ids().filter_map(|id| Some((id, health.get(usize::from(id.0))?)));
        let spaces = regions.map(|(id, health)| Space {
            region: map.region_name(id),
            capacity_bytes: health.capacity_bytes,
            used_bytes: health.used_bytes,
            available_bytes: health.available_bytes,
            unsaved_bytes: health.unsaved_bytes,
            kept_bytes: health.kept_bytes,
        });
        if self.json {
            return output::json(&spaces.collect::<Vec<_>>());
        }
        let rows = spaces.map(|it| {
            let [size, used, available] = [it.capacity_bytes, it.used_bytes, it.available_bytes]
                .map(|it| self.sizes.show(it));
            let share = format!("{}%", output::percent(it.used_bytes, it.capacity_bytes));
            let [unsaved, kept] = [it.unsaved_bytes, it.kept_bytes].map(|it| self.sizes.show(it));
            [it.region.into(), size, used, available, share, unsaved, kept]
        });
        if health.iter().any(|it| it.kept_bytes > 0) {
            return output::table(
                ["REGION", "SIZE", "USED", "AVAIL", "USE%", "UNSAVED", "KEPT"],
                rows,
            );
        }
        let rows = rows.map(|[row @ .., _kept]| row);
        output::table(["REGION", "SIZE", "USED", "AVAIL", "USE%", "UNSAVED"], rows)
    }
}
