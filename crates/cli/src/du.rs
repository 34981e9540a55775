//! `du`.

use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use anyhow::Result;
use serde::Serialize;
use tidewater_client::{Client, Id, Listed};

use crate::options::Options;
use crate::output::{self, Sizes};
use crate::paths::Refusals;
use crate::times::When;
use crate::tree_walk::TreeWalk;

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

    /// The sums that are shown, each after those below it. No file is held longer than its page.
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
        // A directory's note is the index of the sum that its files go to: its own, or the nearest above it that is shown.
        let mut walk = TreeWalk::new(snapshot, dir, top, 0);
        while let Some((visit, entries)) = walk.next_page(refusals).await? {
            for (name, listed) in entries {
                match listed {
                    Listed::File(file) => sums[visit.note].1.add(file.size, 1),
                    Listed::Directory(dir) => {
                        let mut sum = visit.note;
                        if visit.depth() < max_depth {
                            sums.push((sum, Sum { path: visit.path_of(&name), ..Sum::default() }));
                            sum = sums.len() - 1;
                        }
                        walk.enter(&visit, (&name, dir), sum, refusals)?;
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
