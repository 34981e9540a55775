//! A whole trial on one machine: a cluster, its mounts, the load, the faults and the verdict.

use std::convert::Infallible;
use std::fs::File;
use std::path::PathBuf;
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use rustix::process::{Pid, Signal, kill_process};
use tidewater_dev::{REGIONS, Shape};
use tidewater_protocol::registry::StoragePolicy;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};
use tokio::time::{Instant, sleep};

use crate::faults::{Accident, Nemesis};
use crate::load::{Amount, CALL_TIMEOUT};
use crate::record::Fault;
use crate::stage::{Stage, Venue, used_bytes};
use crate::verdict::{self, Promise};

/// Short enough for reaping and scrubbing to come round many times in a run.
const RETENTION: Duration = Duration::from_secs(45);
const SCRUB_PERIOD: Duration = Duration::from_secs(60);
const ABANDON_AFTER: Duration = Duration::from_secs(120);
const REGION_GRACE: Duration = Duration::from_secs(60);

/// A run of nothing but accidents divides those periods by this, since each accident outlasts them all.
const HASTE: u32 = 4;

const RECORD: &str = "record.gz";
const FAULTS: &str = "faults.jsonl";
const DISK_WATCH_INTERVAL: Duration = Duration::from_secs(30);

/// Run three local regions under load and faults, and check every promise
#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  tidewater-fault-runner run --seed 7 --duration 1h --dir /tmp/trial"
)]
pub struct Run {
    #[command(flatten)]
    amount: Amount,
    #[command(flatten)]
    venue: Venue,
    /// How many shards the cluster has
    #[arg(long, default_value_t = 32)]
    shards: u16,
    /// Only kill and pause leaders, one at a time, to measure the waits that this causes
    #[arg(long)]
    leaders_only: bool,
    /// Only trouble one node at a time, for long, and require every call to be answered meanwhile
    #[arg(long, conflicts_with_all = ["leaders_only", "accidents"])]
    one_node: bool,
    /// Only cause these accidents, in turn. Each takes a minute or two of the duration
    #[arg(long, value_enum, value_delimiter = ',', conflicts_with = "leaders_only")]
    accidents: Vec<Accident>,
}

/// A mount, until this is dropped.
struct Mounted {
    /// As the load is told of it.
    argument: String,
    process: Child,
}

impl Run {
    pub async fn run(self) -> Result<bool> {
        let haste = if self.accidents.is_empty() { 1 } else { HASTE };
        let shape = Shape {
            shards: self.shards,
            retention: Some(RETENTION / haste),
            care: StoragePolicy {
                scrub_period: SCRUB_PERIOD / haste,
                abandon_after: ABANDON_AFTER / haste,
                region_grace: REGION_GRACE / haste,
                ..StoragePolicy::DEV
            },
            severable: true,
            ..Shape::default()
        };
        self.venue.host(&shape, async |stage| self.try_on(stage).await).await
    }

    async fn try_on(&self, stage: &Stage) -> Result<bool> {
        let (mut notes, mut mounts, mut most_bytes) = (Vec::new(), Vec::new(), 0);
        for region in REGIONS {
            match mount(stage, region).await {
                Ok(mounted) => mounts.push(mounted),
                Err(error) => notes.push(format!("No calls went through a mount: {error:#}")),
            }
        }
        File::create(stage.dir.join(FAULTS))?;
        let ended = tokio::select! {
            ended = self.load_and_strike(stage, &mounts) => ended,
            never = watch_disk(stage.dir.join("cluster"), &mut most_bytes) => match never {},
        };
        drop(mounts);
        stage.read_logs()?;

        let faults = Fault::load_all(&stage.dir.join(FAULTS))?;
        let mut report = verdict::judge(&[stage.dir.join(RECORD)], &faults)?;
        report.promises.add(std::mem::take(&mut stage.findings.lock()));
        report.promises.judge(
            Promise::Trial,
            "runs",
            1,
            ended.map_err(|error| format!("{error:#}")),
        );
        let (seed, most, dir) = (self.amount.seed, ByteSize(most_bytes), stage.dir.display());
        notes.push(format!(
            "The seed was {seed}. The cluster took at most {most} of disk, in {dir}."
        ));
        report.notes = notes;
        report.publish(Some(&stage.dir))
    }

    /// The load is a process of its own. This one forks, and so would close the load's files early.
    async fn load_and_strike(&self, stage: &Stage, mounts: &[Mounted]) -> Result<()> {
        let Amount { seed, duration, rate, scale, pace } = self.amount;
        let mut load = Command::new(std::env::current_exe()?);
        load.arg("load").arg("--cluster").arg(stage.dev.deployment().cluster_file());
        load.arg("--record").arg(stage.dir.join(RECORD));
        let duration_ms = duration.as_millis();
        let amount = format!(
            "--seed={seed} --duration={duration_ms}ms --rate={rate} --scale={scale} --pace={pace}"
        );
        load.args(amount.split(' ')).args(mounts.iter().map(|mount| &mount.argument));
        let mut load = start(load.kill_on_drop(true)).await.context("the load did not start")?;

        let nemesis = Nemesis::new(stage, seed, stage.dir.join(FAULTS));
        let loading = async {
            let status = load.wait().await?;
            ensure!(status.success(), "the load ended with {status}");
            Ok(())
        };
        let end = Instant::now() + duration;
        match self.leaders_only {
            true => tokio::try_join!(loading, nemesis.strike_leaders_until(end))?,
            false if self.one_node => {
                tokio::try_join!(loading, nemesis.strike_one_node_until(end))?
            }
            false if self.accidents.is_empty() => {
                tokio::try_join!(loading, nemesis.strike_until(end))?
            }
            false => tokio::try_join!(loading, nemesis.cause_all(&self.accidents))?,
        };
        stage.until_whole().await?;
        stage.check_contents().await?;
        stage.expect_all_to_be_well().await
    }
}

async fn mount(stage: &Stage, region: &str) -> Result<Mounted> {
    let dir = stage.dir.join("mounts").join(region);
    std::fs::create_dir_all(&dir)?;
    let log = stage.dev.log_file(&format!("{region}-mount"));
    let mut command = Command::new(&stage.program);
    command.arg("--cluster").arg(stage.dev.deployment().cluster_file()).args(["--region", region]);
    command.arg(format!("--timeout={}s", CALL_TIMEOUT.as_secs())).arg("mount").arg(&dir);
    let process = start(command.stderr(File::create(&log)?)).await;
    let process = process.with_context(|| std::fs::read_to_string(log).unwrap_or_default())?;
    Ok(Mounted { argument: format!("--mount={region}={}", dir.display()), process })
}

impl Drop for Mounted {
    fn drop(&mut self) {
        if let Some(pid) = self.process.id().and_then(|pid| Pid::from_raw(pid as i32)) {
            kill_process(pid, Signal::TERM).ok();
        }
    }
}

/// Starts a process, and waits for the line with which it says that it is ready.
async fn start(command: &mut Command) -> Result<Child> {
    let mut child = command.stdout(Stdio::piped()).spawn()?;
    let mut lines = BufReader::new(child.stdout.take().context("it has no output")?).lines();
    lines.next_line().await?.context("it ended at once")?;
    Ok(child)
}

async fn watch_disk(dir: PathBuf, most_bytes: &mut u64) -> Infallible {
    loop {
        let dir = dir.clone();
        let used = tokio::task::spawn_blocking(move || used_bytes(&dir)).await;
        *most_bytes = used.unwrap_or(0).max(*most_bytes);
        sleep(DISK_WATCH_INTERVAL).await;
    }
}
