//! A dev cluster that is there to be struck, and that notices a node which ends by itself.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use parking_lot::Mutex;
use tidewater_check::Depth;
use tidewater_client::Client;
use tidewater_dev::{DevCluster, DevNode, REGIONS, Shape};
use tidewater_protocol::GroupId;
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::{Instant, sleep};

use crate::verdict::{Findings, Promise};

/// How long repair, or scrubbing after the last fault, may take on a small and busy machine.
pub const MENDING_TIMEOUT: Duration = Duration::from_secs(300);
const POLL_INTERVAL: Duration = Duration::from_millis(250);
const OBSERVER_TIMEOUT: Duration = Duration::from_secs(60);
const LAST_LINES: usize = 5;

/// Where a cluster is put, and what it runs.
#[derive(clap::Args)]
pub struct Venue {
    /// A new directory for the cluster, the record and the report [default: one in /tmp]
    #[arg(long)]
    pub dir: Option<PathBuf>,
    /// The tidewater binary [default: the one beside this]
    #[arg(long)]
    program: Option<PathBuf>,
}

pub struct Stage {
    pub dir: PathBuf,
    pub program: PathBuf,
    pub dev: DevCluster,
    pub nodes: Vec<DevNode>,
    pub observer: Client,
    /// What the nodes did that they should not have.
    pub findings: Mutex<Findings>,
}

impl Venue {
    /// Starts a cluster, runs `play`, and brings the cluster down however that ends. Its data is
    /// removed if `play` returns true.
    pub async fn host(
        &self,
        shape: &Shape,
        play: impl AsyncFnOnce(&Stage) -> Result<bool>,
    ) -> Result<bool> {
        let fresh =
            || std::env::temp_dir().join(format!("tidewater-fault-runner-{}", std::process::id()));
        let dir = std::path::absolute(self.dir.clone().unwrap_or_else(fresh))?;
        let home = dir.join("cluster");
        ensure!(!home.exists(), "{} has been used before", dir.display());
        let beside = std::env::current_exe()?.with_file_name("tidewater");
        let program = std::path::absolute(self.program.clone().unwrap_or(beside))?;
        ensure!(program.exists(), "{} has to be built first", program.display());

        let dev = DevCluster::open_or_found(&home, &program, shape)?;
        let (mut interrupt, mut terminate) =
            (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
        let played = async {
            dev.up().await?;
            let observer = Client::from_file(&dev.cluster_file()?, None, OBSERVER_TIMEOUT).await?;
            let (dev, findings) = (DevCluster::open(&home, &program)?, Mutex::default());
            play(&Stage { dir, program, nodes: dev.nodes(), dev, observer, findings }).await
        };
        let has_passed = tokio::select! {
            has_passed = played => has_passed,
            _ = interrupt.recv() => Err(anyhow::anyhow!("interrupted")),
            _ = terminate.recv() => Err(anyhow::anyhow!("terminated")),
        };
        dev.down().await?;
        if matches!(has_passed, Ok(true)) {
            std::fs::remove_dir_all(home.join("data"))?;
        }
        has_passed
    }
}

impl Stage {
    /// The node that leads `group`. Even a whole cluster has none while one hands over to another.
    pub async fn leader(&self, group: GroupId) -> Result<&DevNode> {
        let end = Instant::now() + OBSERVER_TIMEOUT;
        loop {
            if let Some(leader) = self.leader_now(group).await {
                return Ok(leader);
            }
            ensure!(Instant::now() < end, "{group} has no leader");
            sleep(POLL_INTERVAL).await;
        }
    }

    async fn leader_now(&self, group: GroupId) -> Option<&DevNode> {
        let status = self.observer.status().await.ok()?;
        let name = &status.map.nodes.get(&status.leader(group)?)?.name;
        self.nodes.iter().find(|node| node.name == *name)
    }

    /// Kills a node, which should have been running until now.
    pub async fn kill(&self, node: &DevNode) -> Result<()> {
        self.expect_running(|it| it.name == node.name);
        self.dev.kill(&node.name).await
    }

    /// Waits until every node has caught up, and no volume lacks a disk.
    pub async fn until_whole(&self) -> Result<()> {
        self.expect_running(|_| true);
        self.dev.up().await?;
        self.until_repaired().await
    }

    /// Waits until no volume lacks a disk.
    pub async fn until_repaired(&self) -> Result<()> {
        let end = Instant::now() + MENDING_TIMEOUT;
        loop {
            let storage = self.observer.status().await.map(|it| it.storage).unwrap_or_default();
            if !storage.is_empty() && storage.iter().all(|it| it.degraded_volumes == 0) {
                return Ok(());
            }
            ensure!(Instant::now() < end, "the storage is not repaired: {storage:?}");
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Checks every block in every region. Planted damage to blocks has some time to be scrubbed away, and no other.
    pub async fn check_contents(&self) -> Result<()> {
        let (file, end) = (self.dev.cluster_file()?, Instant::now() + MENDING_TIMEOUT);
        for region in &REGIONS[..file.regions.len()] {
            let client = Client::from_file(&file, Some(region), OBSERVER_TIMEOUT).await?;
            client.sync_contents().await.with_context(|| format!("{region} does not catch up"))?;
            let found = loop {
                let found = tidewater_check::check(&client, Depth::Contents).await?;
                let may_mend = found.problems.iter().all(|it| it.damaged_file().is_some());
                if found.problems.is_empty() || !may_mend || Instant::now() > end {
                    break found;
                }
            };
            let verdict = found.problems.first().map_or(Ok(()), |first| {
                Err(format!("{} problems in {region}, such as {first:?}", found.problems.len()))
            });
            let what = "blocks read by check --contents";
            self.findings.lock().judge(Promise::P1, what, found.blocks as usize, verdict);
        }
        Ok(())
    }

    /// Looks for panics in the logs of the nodes and of the mounts.
    pub fn read_logs(&self) -> Result<()> {
        for log in std::fs::read_dir(self.dir.join("cluster/logs"))? {
            let (path, text) = log.map(|log| (log.path(), read_text(&log.path())))?;
            let panic = text.find("panicked").map(|at| text[at..].lines().take(LAST_LINES));
            let verdict = panic.map_or(Ok(()), |lines| {
                Err(format!("{}: {}", path.display(), lines.collect::<Vec<_>>().join("\n")))
            });
            self.findings.lock().judge(Promise::P6, "logs searched for panics", 1, verdict);
        }
        Ok(())
    }

    /// The end of the log of a node that is no longer running.
    pub fn last_words(&self, node: &DevNode) -> String {
        let log = read_text(&self.dev.log_file(&node.name));
        let lines: Vec<_> = log.lines().collect();
        lines[lines.len().saturating_sub(LAST_LINES)..].join("\n")
    }

    fn expect_running(&self, is_meant: impl Fn(&DevNode) -> bool) {
        for node in self.dev.nodes().iter().filter(|node| is_meant(node)) {
            let ended = || format!("{} ended by itself:\n{}", node.name, self.last_words(node));
            let verdict = node.pid.map(drop).ok_or_else(ended);
            self.findings.lock().judge(Promise::P6, "looks at whether a node runs", 1, verdict);
        }
    }
}

fn read_text(path: &Path) -> String {
    String::from_utf8_lossy(&std::fs::read(path).unwrap_or_default()).into()
}

/// Runs a tool of the system to its end.
pub async fn tool(program: &str, options: &[&str], paths: &[&Path]) -> Result<()> {
    let output = tokio::process::Command::new(program).args(options).args(paths).output().await?;
    if !output.status.success() {
        bail!("{program}: {}", String::from_utf8_lossy(&output.stderr).trim_end());
    }
    Ok(())
}

/// The room that the files below `dir` take.
pub fn used_bytes(dir: &Path) -> u64 {
    use std::os::unix::fs::MetadataExt;
    let files = walkdir::WalkDir::new(dir).same_file_system(true).into_iter().flatten();
    files.filter_map(|file| file.metadata().ok()).map(|file| file.blocks() * 512).sum()
}
