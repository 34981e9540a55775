//! `du` and `df`.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use anyhow::Result;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use serde::Serialize;
use tidewater_client::{Client, Id, Listed};
use tidewater_protocol::GroupId;
use tidewater_protocol::volume::Health;

use crate::options::Options;
use crate::output::{self, Sizes};
use crate::paths::Refusals;
use crate::times::When;

/// How many directories are read at once.
const PARALLEL_LISTINGS: usize = 64;

/// Add up the lengths of the files below directories, all at one instant
///
/// Parity, other regions' copies and removed files are not counted; `df` counts them.
#[derive(clap::Args)]
#[command(disable_help_flag = true)]
#[command(
    after_help = "Examples:\n  tidewater du -sh /shared /jobs\n  tidewater du -h -d 1 / | sort -h"
)]
pub struct Du {
    /// Show only a total for each path
    #[arg(short, long, conflicts_with = "max_depth")]
    summarize: bool,
    /// Show directories only this far down
    #[arg(short = 'd', long, value_name = "N")]
    max_depth: Option<usize>,
    /// End with the sum of all paths
    #[arg(short = 'c', long, conflicts_with = "json")]
    total: bool,
    /// Count files instead of bytes
    #[arg(long, alias = "inodes")]
    files: bool,
    /// Count what was there at that time: RFC 3339, or as in "10m ago"
    #[arg(long, value_name = "TIME")]
    at: Option<When>,
    /// Print [{"path", "bytes", "files"}]
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    sizes: Sizes,
    #[arg(default_value = "/", value_name = "PATH")]
    paths: Vec<PathBuf>,
}

/// What is at and below a path.
#[derive(Default, Serialize)]
struct Sum {
    #[serde(serialize_with = "output::lossy")]
    path: PathBuf,
    bytes: u64,
    files: u64,
}

impl Du {
    pub async fn run(self, options: &Options) -> Result<()> {
        let snapshot = options.reader_at(self.at).await?.snapshot().await?;
        let (mut refusals, mut all) = (Refusals::default(), Vec::new());
        let mut total = Sum { path: "total".into(), ..Sum::default() };
        for path in &self.paths {
            let sums = self.sums(&snapshot, path, &mut refusals).await?;
            sums.last().inspect(|top| total.add(top.bytes, top.files));
            all.extend(sums);
        }
        if self.json {
            return refusals.end().and_then(|()| output::json(&all));
        }
        all.extend(self.total.then_some(total));
        output::lines(all.iter().map(|sum| {
            let figure =
                if self.files { sum.files.to_string() } else { self.sizes.show(sum.bytes) };
            [figure.as_bytes(), b"\t", sum.path.as_os_str().as_bytes()].concat()
        }))?;
        refusals.end()
    }

    /// The sums that are shown, each after those below it. No file is held longer than its listing.
    async fn sums(
        &self,
        snapshot: &Client,
        top: &Path,
        refusals: &mut Refusals,
    ) -> Result<Vec<Sum>> {
        let Some(stat) = refusals.note(top, snapshot.lstat(top).await)? else {
            return Ok(Vec::new());
        };
        let Id::Directory(dir) = stat.id else {
            return Ok(vec![Sum { path: top.into(), bytes: stat.size, files: 1 }]);
        };
        let max_depth = if self.summarize { 0 } else { self.max_depth.unwrap_or(usize::MAX) };
        // Each sum comes after its parent's, whose index it has.
        let mut sums = vec![(0, Sum { path: top.into(), ..Sum::default() })];
        let (mut unlisted, mut running) =
            (vec![(dir, top.to_owned(), 0, 0)], FuturesUnordered::new());
        loop {
            while running.len() < PARALLEL_LISTINGS
                && let Some((dir, path, depth, index)) = unlisted.pop()
            {
                running.push(async move { (snapshot.list(dir).await, path, depth, index) });
            }
            let Some((listing, path, depth, index)) = running.next().await else { break };
            for (name, listed) in
                refusals.note(&path, listing)?.into_iter().flat_map(|it| it.entries)
            {
                match listed {
                    Listed::File(file) => sums[index].1.add(file.size, 1),
                    Listed::Directory(dir) => {
                        let (path, is_shown) =
                            (path.join(OsStr::from_bytes(name.as_bytes())), depth < max_depth);
                        unlisted.push((
                            dir,
                            path.clone(),
                            depth + 1,
                            if is_shown { sums.len() } else { index },
                        ));
                        sums.extend(is_shown.then(|| (index, Sum { path, ..Sum::default() })));
                    }
                }
            }
        }
        Ok(roll_up(sums))
    }
}

fn roll_up(mut sums: Vec<(usize, Sum)>) -> Vec<Sum> {
    for index in (1..sums.len()).rev() {
        let (parent, Sum { bytes, files, .. }) = sums[index];
        sums[parent].1.add(bytes, files);
    }
    let mut sums: Vec<_> = sums.into_iter().map(|(_, sum)| sum).collect();
    sums.sort_by(|a, b| match (a.path.starts_with(&b.path), b.path.starts_with(&a.path)) {
        (false, false) => a.path.cmp(&b.path),
        _ => b.path.cmp(&a.path),
    });
    sums
}

impl Sum {
    fn add(&mut self, bytes: u64, files: u64) {
        self.bytes = self.bytes.saturating_add(bytes);
        self.files += files;
    }
}

/// Show how full each region is
///
/// SIZE and USED are of the disks that answer, and include parity and removed files that can still be
/// restored. AVAIL is how much of large files still fits. Writers are refused at 95%: the rest is for repair.
#[derive(clap::Args)]
#[command(disable_help_flag = true, after_help = "Example:\n  tidewater df -h")]
pub struct Df {
    /// Print [{"region", "capacity_bytes", "used_bytes", "available_bytes"}]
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
}

impl Df {
    pub async fn run(self, options: &Options) -> Result<()> {
        let client = options.reader().await?;
        let (map, health) = (client.map(), client.call_replica(GroupId::Registry, &Health).await?);
        let spaces = map.regions.iter().zip(health).map(|(region, health)| Space {
            region: &region.name,
            capacity_bytes: health.capacity_bytes,
            used_bytes: health.used_bytes,
            available_bytes: health.available_bytes,
        });
        if self.json {
            return output::json(&spaces.collect::<Vec<_>>());
        }
        let rows = spaces.map(|it| {
            let [size, used, available] = [it.capacity_bytes, it.used_bytes, it.available_bytes]
                .map(|it| self.sizes.show(it));
            let share = format!("{}%", output::percent(it.used_bytes, it.capacity_bytes));
            [it.region.into(), size, used, available, share]
        });
        output::table(
            [["REGION", "SIZE", "USED", "AVAIL", "USE%"].map(String::from)].into_iter().chain(rows),
        )
    }
}
