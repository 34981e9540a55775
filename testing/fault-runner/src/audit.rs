//! Checks of what no answer to a client shows: that space comes back, that regions catch up under
//! load, that new files have the right date, and that `status` tells the truth.

use std::convert::Infallible;
use std::fmt::Display;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytesize::ByteSize;
use serde_json::Value;
use tidewater_client::{Client, Id};
use tidewater_dev::{DevNode, REGIONS};
use tidewater_protocol::{FileId, NodeKind};
use tokio::process::Command;
use tokio::time::{Instant, sleep};

use crate::stage::{MENDING_TIMEOUT, Stage, used_bytes};
use crate::verdict::Promise;

const LOOK_INTERVAL: Duration = Duration::from_secs(1);

/// How long `status` may take to learn of an accident. A region counts as behind after three seconds.
const NOTICE_TIME: Duration = Duration::from_secs(8);

/// What an outage lasts beyond the longest period, for the cluster to act on it.
const OUTAGE_MARGIN: Duration = Duration::from_secs(10);

/// Long enough for each block to be a file of its own, whose name holds the id.
const SCRATCH_BYTES: usize = 4 << 20;

/// What an empty disk may keep: its directories, and the tables of its segments. A run writes far more.
const EMPTY_DISK: ByteSize = ByteSize::mib(4);

/// Far more than a save takes, and far less than a clock is set wrong by.
const DATE_TOLERANCE: Duration = Duration::from_secs(600);

/// A file whose blocks can be found on the disks.
pub struct Scratch {
    pub path: String,
    id: FileId,
}

impl Stage {
    /// Longer than every grace and retention period of the cluster.
    pub fn outage(&self) -> Duration {
        let map = self.observer.map();
        let periods =
            [map.retention, map.care.repair_grace, map.care.abandon_after, map.care.region_grace];
        periods.into_iter().fold(map.care.scrub_period, Duration::max) + OUTAGE_MARGIN
    }

    /// Saves a file, and waits until every region has it.
    pub async fn save_everywhere(&self) -> Result<Scratch> {
        let path = format!("/scratch-{:x}", rand::random::<u64>());
        self.observer.put(&path, vec![1; SCRATCH_BYTES]).await?;
        let Id::File(id) = self.observer.lstat(&path).await?.id else { bail!("{path} is no file") };
        for region in REGIONS {
            self.client(region).await?.sync_contents().await?;
        }
        let scratch = Scratch { path, id };
        self.holder(&scratch, |_| true).context("no block of a saved file can be found")?;
        Ok(scratch)
    }

    /// These nodes must come to erase a file that has been removed.
    pub async fn expect_erasure(&self, file: &Scratch, is_meant: impl Fn(&DevNode) -> bool) {
        let is_erased = async || match self.holder(file, &is_meant) {
            Some(node) => Err(format!("{} keeps the removed file {}", node.name, file.path)),
            None => Ok(()),
        };
        self.expect_soon(Promise::Space, "files removed while a region was away", is_erased).await;
    }

    /// Every region must come to have the tree and the bytes that the primary has now.
    pub async fn expect_regions_to_catch_up(&self) -> Result<()> {
        for region in REGIONS {
            let client = self.client(region).await?;
            let caught_up = async || {
                client.sync_contents().await.map(drop).map_err(|it| format!("{region}: {it}"))
            };
            self.expect_soon(Promise::CatchUp, "copies of contents under load", caught_up).await;
        }
        self.expect_soon(Promise::CatchUp, "recoveries under load", async || {
            self.status_is_ok().await
        })
        .await;
        Ok(())
    }

    /// For as long as this runs, `status` must not say OK.
    pub async fn expect_status_to_show(&self, trouble: &str) -> Infallible {
        sleep(NOTICE_TIME).await;
        loop {
            let verdict = match self.status_is_ok().await {
                Ok(()) => Err(format!("status said OK during: {trouble}")),
                Err(_) => Ok(()),
            };
            self.findings.lock().judge(Promise::Status, "verdicts during accidents", 1, verdict);
            sleep(LOOK_INTERVAL).await;
        }
    }

    /// Once the load has ended: removes everything, after which the cluster must be as good as new.
    pub async fn expect_all_to_be_well(&self) -> Result<()> {
        self.expect_soon(Promise::Dates, "new files", async || self.date_is_right().await).await;
        for (name, _) in self.observer.list("/").await?.entries {
            self.observer.remove_all(format!("/{name}")).await?;
        }
        // The runbook's recipe for a full cluster.
        self.run(&["admin", "set", "--retention", "1s"]).await?;
        for node in self.nodes.iter().filter(|node| node.role == NodeKind::Storage) {
            let is_empty = async || match ByteSize(used_bytes(&node.data_dir)) {
                used if used > EMPTY_DISK => {
                    Err(format!("with no file left, {} keeps {used}", node.name))
                }
                _ => Ok(()),
            };
            if !self.expect_soon(Promise::Space, "disks after all was removed", is_empty).await {
                break;
            }
        }
        self.expect_soon(Promise::Status, "verdicts at the end", async || {
            self.status_is_ok().await
        })
        .await;
        Ok(())
    }

    /// Judges whether `condition` comes to hold, and says so.
    async fn expect_soon<E: Display>(
        &self,
        promise: Promise,
        what: &'static str,
        condition: impl AsyncFn() -> Result<(), E>,
    ) -> bool {
        let end = Instant::now() + MENDING_TIMEOUT;
        loop {
            let verdict = condition().await;
            let holds = verdict.is_ok();
            if holds || Instant::now() > end {
                self.findings.lock().judge(promise, what, 1, verdict);
                return holds;
            }
            sleep(LOOK_INTERVAL).await;
        }
    }

    /// Runs a command of `tidewater`, as an operator would, and returns what it prints.
    async fn run(&self, args: &[&str]) -> Result<Vec<u8>> {
        let mut command = Command::new(&self.program);
        command.arg("--cluster").arg(self.dev.deployment().cluster_file());
        let output = command.args(args).kill_on_drop(true).output().await?;
        ensure!(output.status.success(), "{args:?}: {}", String::from_utf8_lossy(&output.stderr));
        Ok(output.stdout)
    }

    async fn status_is_ok(&self) -> Result<()> {
        let status: Value = serde_json::from_slice(&self.run(&["status", "--json"]).await?)?;
        if status["verdict"] != "ok" {
            bail!("status says {}", status["troubles"]);
        }
        Ok(())
    }

    async fn date_is_right(&self) -> Result<()> {
        self.observer.put("/dated", Vec::new()).await?;
        let mtime_ns = self.observer.lstat("/dated").await?.times.mtime_ns;
        self.observer.remove("/dated").await?;
        match Duration::from_nanos(mtime_ns.abs_diff(self.observer.env().wall_time().0)) {
            error if error > DATE_TOLERANCE => {
                bail!("the date of a new file is wrong by {error:?}")
            }
            _ => Ok(()),
        }
    }

    fn holder(&self, file: &Scratch, is_meant: impl Fn(&DevNode) -> bool) -> Option<&DevNode> {
        let id = file.id.to_string();
        self.nodes.iter().filter(|node| node.role == NodeKind::Storage && is_meant(node)).find(
            |node| {
                let mut files = walkdir::WalkDir::new(&node.data_dir).into_iter().flatten();
                files.any(|it| it.file_name().to_string_lossy().contains(&id))
            },
        )
    }

    async fn client(&self, region: &str) -> Result<Client> {
        Ok(Client::from_file(&self.dev.cluster_file()?, Some(region), self.observer.timeout())
            .await?)
    }
}
