//! `check`.

use anyhow::{Context, Result, bail};
use futures::future::try_join_all;
use serde::Serialize;
use tidewater_check::{Depth, Findings, Scope};
use tidewater_client::Client;
use tidewater_protocol::RegionId;

use crate::exit::Exit;
use crate::options::Options;
use crate::output;

/// Check, while the cluster runs, that the tree is whole and that every span has its blocks
///
/// Every region is checked, unless one is named. What that one has yet to copy must be readable from another. The exit code is 1 if there are problems.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  tidewater check --contents")]
pub struct Check {
    /// Read every block, and compare it with its checksums and its parity
    #[arg(long)]
    contents: bool,
    /// Check only the tree, and visit no blocks, which is far quicker
    #[arg(long, conflicts_with = "contents")]
    tree_only: bool,
    /// Print one JSON value
    #[arg(long)]
    json: bool,
}

#[derive(Serialize, Default)]
struct Report<'a> {
    problems: Vec<Problem<'a>>,
    regions: Vec<Region<'a>>,
}

#[derive(Serialize)]
struct Problem<'a> {
    region: &'a str,
    kind: &'static str,
    message: String,
    /// Of a file whose blocks are wrong.
    #[serde(skip_serializing_if = "Option::is_none")]
    path: Option<String>,
}

#[derive(Serialize)]
struct Region<'a> {
    name: &'a str,
    directories: u64,
    files: u64,
    snapshots: u64,
    blocks: u64,
}

impl Check {
    pub async fn run(self, options: &Options) -> Result<()> {
        let file = &options.cluster_file()?;
        let regions = match options.region() {
            Some(name) => vec![file.region(Some(name))?],
            None => file.regions.iter().collect(),
        };
        let depth = match (self.tree_only, self.contents) {
            (true, _) => Depth::Tree,
            (_, true) => Depth::Contents,
            _ => Depth::Presence,
        };
        let regions = &regions;
        let checks = regions.iter().map(|region| async move {
            let client = Client::from_file(file, Some(&region.name), options.timeout).await;
            let findings = async {
                let client = client?;
                let map = client.map();
                let is_checked =
                    |id: &RegionId| regions.iter().any(|it| it.name == map.region_name(*id));
                let also_checked = &Vec::from_iter(map.region_ids().filter(is_checked));
                tidewater_check::check(&client, Scope { depth, also_checked }).await
            };
            findings.await.with_context(|| format!("cannot check {}", region.name))
        });
        let mut report = Report::default();
        for (region, findings) in regions.iter().zip(try_join_all(checks).await?) {
            report.add(&region.name, findings);
        }
        if self.json {
            output::json(&report)?
        } else {
            report.print()?
        }
        match report.problems.len() {
            0 => Ok(()),
            count => bail!(Exit::no(format!("problems found: {count}"))),
        }
    }
}

impl<'a> Report<'a> {
    fn add(&mut self, name: &'a str, findings: Findings) {
        let Findings { directories, files, snapshots, blocks, problems, paths } = findings;
        self.regions.push(Region { name, directories, files, snapshots, blocks });
        let described = problems.iter().map(|it| Problem {
            region: name,
            kind: it.kind(),
            message: it.to_string(),
            path: it.damaged_file().and_then(|file| paths.get(&file).cloned()),
        });
        self.problems.extend(described);
    }

    fn print(&self) -> Result<()> {
        output::lines(self.problems.iter().map(
            |Problem { region, message, path, .. }| match path {
                Some(path) => format!("{region}: {path}: {message}"),
                None => format!("{region}: {message}"),
            },
        ))?;
        output::lines(self.regions.iter().map(
            |Region { name, directories, files, blocks, .. }| {
                format!(
                    "{name}: checked {directories} directories, {files} files and {blocks} blocks"
                )
            },
        ))
    }
}
