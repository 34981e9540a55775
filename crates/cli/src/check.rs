//! `check`.

use std::io::Write;
use std::path::PathBuf;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use futures::future::try_join_all;
use serde::Serialize;
use tidewater_check::{Depth, Findings, Progress, Scope, Stage, Workspace};
use tidewater_client::Client;
use tidewater_protocol::RegionId;

use crate::exit::Exit;
use crate::options::Options;
use crate::{output, version};

/// How often each region's progress goes to stderr. A check that is quicker says nothing there.
const PROGRESS_PERIOD: Duration = Duration::from_secs(5);

/// Check, while the cluster runs, that the tree is whole and that every span has its blocks
///
/// Every region is checked, unless one is named. What that one has yet to copy must be readable from another. The exit code is 1 if there are problems.
#[derive(clap::Args)]
#[command(
    after_help = "Examples:\n  tidewater check --contents\n  tidewater check --state /var/tmp/check"
)]
pub struct Check {
    /// Read every block, and compare it with its checksums and its parity
    #[arg(long)]
    contents: bool,
    /// Check only the tree, and visit no blocks, which is far quicker
    #[arg(long, conflicts_with = "contents")]
    tree_only: bool,
    /// Keep checkpoints in this local directory, and go on from them if the same check was interrupted
    ///
    /// It also takes the notes on the tree, about 50 bytes for each file in each region. Without it they go to $TMPDIR, or else to /var/tmp.
    #[arg(long, value_name = "DIR")]
    state: Option<PathBuf>,
    /// Instead, name the closed files whose bytes have ids from before the upgrade from 0.2, which can be guessed
    #[arg(long, conflicts_with_all = ["contents", "tree_only", "state", "json"])]
    old_ids: bool,
    /// Store the bytes of those files again under new ids, and name the files that are left
    #[arg(long, requires = "old_ids")]
    rewrite: bool,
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
    /// Of a file whose blocks are wrong. The problem is repeated for each name that has those bytes.
    #[serde(flatten)]
    path: Option<output::ExactPath>,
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
        if self.old_ids {
            return crate::old_ids::run(&options.reader().await?, self.rewrite).await;
        }
        let file = &options.cluster_file()?;
        let regions = match options.region() {
            Some(name) => vec![file.region(Some(name))?],
            None if file.regions.len() == 1 => file.regions.iter().collect(),
            None => {
                let map = options.reader_anywhere().await.context("cannot check any region")?.map();
                // The file goes on naming a region that was declared lost.
                file.regions.iter().filter(|it| map.region_named(&it.name).is_some()).collect()
            }
        };
        let depth = match (self.tree_only, self.contents) {
            (true, _) => Depth::Tree,
            (_, true) => Depth::Contents,
            _ => Depth::Presence,
        };
        let (regions, this) = (&regions, &self);
        let checks = regions.iter().map(|region| async move {
            let client = Client::from_file(file, Some(&region.name), options.timeout).await;
            let findings = async {
                let client = client?;
                let map = client.map();
                let is_checked =
                    |id: &RegionId| regions.iter().any(|it| it.name == map.region_name(*id));
                let also_checked = &Vec::from_iter(map.region_ids().filter(is_checked));
                this.check_region(&client, &region.name, Scope { depth, also_checked }).await
            };
            findings.await.with_context(|| format!("cannot check {}", region.name))
        });
        let mut report = Report::default();
        let (findings, workspaces): (Vec<_>, Vec<_>) =
            try_join_all(checks).await?.into_iter().unzip();
        for (region, findings) in regions.iter().zip(findings) {
            report.add(&region.name, findings);
        }
        if self.json {
            output::json(&report)?
        } else {
            report.print()?
        }
        workspaces.into_iter().try_for_each(Workspace::remove)?;
        match report.problems.len() {
            0 => Ok(()),
            count => bail!(Exit::no(format!("problems found: {count}"))),
        }
    }

    async fn check_region(
        &self,
        client: &Client,
        name: &str,
        scope: Scope<'_>,
    ) -> tidewater_client::Result<(Findings, Workspace)> {
        let label = format!("{} {scope:?} {}", client.map().cluster, version::LONG.as_str());
        let mut workspace = match &self.state {
            Some(dir) => Workspace::lasting(dir.join(name), &label)?,
            None => {
                Workspace::temporary(std::env::var_os("TMPDIR").unwrap_or("/var/tmp".into()).into())
            }
        };
        let last_said = Mutex::new(Instant::now());
        let on_progress = &|progress| {
            if let Ok(mut said) = last_said.lock()
                && said.elapsed() >= PROGRESS_PERIOD
            {
                *said = Instant::now();
                drop(writeln!(std::io::stderr(), "{name}: {}", describe(progress)));
            }
        };
        let findings =
            tidewater_check::Check { client, scope, on_progress }.run(&mut workspace).await?;
        Ok((findings, workspace))
    }
}

fn describe(Progress { stage, is_second_round, done, total, seen }: Progress) -> String {
    let again = if is_second_round { " again" } else { "" };
    match stage {
        Stage::Tree => format!("reading the tree{again}: {done} of {total} shards, {seen} files"),
        Stage::Blocks => format!("visiting blocks: {done} of {total} shards, {seen} blocks"),
        Stage::Snapshots | Stage::Done => format!("reading snapshots{again}: {done} of {total}"),
    }
}

impl<'a> Report<'a> {
    fn add(&mut self, name: &'a str, findings: Findings) {
        let Findings { directories, files, snapshots, blocks, problems, names, .. } = findings;
        self.regions.push(Region { name, directories, files, snapshots, blocks });
        for problem in &problems {
            let names = problem.damaged_file().and_then(|file| names.get(&file));
            let paths =
                names.into_iter().flatten().map(|it| Some(output::ExactPath::new(&it.path)));
            for path in paths.chain(names.is_none().then_some(None)) {
                let (kind, message) = (problem.kind(), problem.to_string());
                self.problems.push(Problem { region: name, kind, message, path });
            }
        }
    }

    fn print(&self) -> Result<()> {
        output::lines(self.problems.iter().map(|Problem { region, message, path, .. }| {
            let parts = [
                Some(region.as_bytes()),
                path.as_ref().map(|it| it.bytes()),
                Some(message.as_bytes()),
            ];
            Vec::from_iter(parts.into_iter().flatten()).join(&b": "[..])
        }))?;
        output::lines(self.regions.iter().map(
            |Region { name, directories, files, blocks, .. }| {
                format!(
                    "{name}: checked {directories} directories, {files} files and {blocks} blocks"
                )
            },
        ))
    }
}
