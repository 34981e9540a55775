//! The main job on three regions of this machine, with things going wrong while it runs.

use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use indicatif::{HumanCount, ProgressBar};
use tidewater_bench::{Phase, Plan, Progress, Report, Workload};
use tidewater_client::Client;
use tidewater_dev::{DevCluster, REGIONS, Shape};
use tidewater_protocol::ShardId;
use tokio::time::{Instant, sleep, sleep_until};

use crate::bench::{require_right_answers, run_showing, status_line};
use crate::output;
use crate::process::stop_signal;

const MAIN_JOB: &str = include_str!("../../../workloads/main.toml");

/// The load and the tree grow with the machine, up to this many cores.
const MAX_CORES: usize = 16;
const CALLS_PER_S_PER_CORE: f64 = 1000.0;
const SCALE_PER_CORE: f64 = 0.002;

/// The script, in seconds since the measuring began.
const LEADER_IS_DEAD_S: Range<u64> = 3..7;
const REGION_IS_CUT_S: Range<u64> = 10..15;
const END_S: u64 = 19;

const WARM_UP: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(10);

const CUT_REGION: &str = REGIONS[1];

/// Run the main job on three local regions, kill a leader, cut a region off, and check every answer
#[derive(clap::Args)]
#[command(after_help = "Example:\n  tidewater demo")]
pub struct Demo {}

impl Demo {
    pub async fn run(self) -> Result<()> {
        let stopped = stop_signal()?;
        let dir = tempfile::Builder::new().prefix("tidewater-demo-").tempdir()?;
        let (program, shape) = (std::env::current_exe()?, shape());
        let cluster = DevCluster::open_or_found(&dir.path().join("cluster"), &program, &shape)?;
        let report = tokio::select! {
            report = perform(&cluster) => report,
            exit = stopped => Err(exit.into()),
        };
        cluster.down().await?;
        // The summary explains the errors, which the cut is meant to cause.
        let report = Report { error_examples: Vec::new(), ..report? };
        output::lines(["", &report.to_string(), ""])?;
        require_right_answers(&report)?;
        ensure!(report.audited, "the files could not be audited at the end");
        output::lines(summary(&report))?;
        output::lines([
            "".into(),
            "The demo's cluster is gone. To keep one of your own:".into(),
            format!("  {} dev up /tmp/tw", program.display()),
            "  export TIDEWATER_CLUSTER=/tmp/tw/cluster.toml".into(),
        ])
    }
}

/// Smaller than the usual one, since all of it may have to share two cores.
fn shape() -> Shape {
    Shape { shards: 32, storage_nodes: 6, ..Shape::default() }
}

async fn perform(cluster: &DevCluster) -> Result<Report> {
    let (line, progress) = (status_line(), Progress::default());
    let (nodes, regions) = (cluster.nodes().len(), REGIONS.join(", "));
    say(&line, format!("Starting {nodes} nodes in {regions}, 60 to 150 ms apart."))?;
    cluster.up().await?;

    let cores = std::thread::available_parallelism()?.get().min(MAX_CORES) as f64;
    let rate = CALLS_PER_S_PER_CORE * cores;
    let plan = Plan {
        warm_up: Some(WARM_UP),
        duration: Duration::from_secs(END_S),
        rate: Some(rate),
        ..Plan::new(Workload::parse(MAIN_JOB, SCALE_PER_CORE * cores)?)
    };
    let (clients, rate) = (plan.clients, HumanCount(rate as u64));
    say(
        &line,
        format!("{clients} jobs will find, read and publish files, {rate} calls a second."),
    )?;
    let file = cluster.cluster_file()?;
    let observer = Client::from_file(&file, None, plan.timeout).await?;
    let run = run_showing(&file, &plan, &progress, &line);
    let (report, ()) = tokio::try_join!(run, cause_trouble(cluster, &observer, &progress, &line))?;
    Ok(report)
}

async fn cause_trouble(
    cluster: &DevCluster,
    observer: &Client,
    progress: &Progress,
    line: &ProgressBar,
) -> Result<()> {
    while progress.snapshot().phase < Phase::Measuring {
        sleep(POLL_INTERVAL).await;
    }
    let began = Instant::now();
    let at = async |second: u64, what: String| {
        sleep_until(began + Duration::from_secs(second)).await;
        say(line, format!("{second:>4} s  {what}"))
    };
    let status = observer.status().await?;
    let leader = status.leader(ShardId(0).into()).and_then(|id| status.map.nodes.get(&id));
    let leader = &leader.context("shard 0 has no leader")?.name;

    at(LEADER_IS_DEAD_S.start, format!("kill -9 {leader}, the leader of shard 0")).await?;
    cluster.kill(leader).await?;
    at(LEADER_IS_DEAD_S.end, format!("start {leader} again")).await?;
    cluster.start(leader).await?;
    at(REGION_IS_CUT_S.start, format!("cut {CUT_REGION} off from the other regions")).await?;
    cluster.cut(CUT_REGION).await?;
    at(REGION_IS_CUT_S.end, "heal the cut".into()).await?;
    cluster.heal().await
}

fn say(line: &ProgressBar, text: String) -> Result<()> {
    line.suspend(|| output::lines([text]))
}

fn summary(report: &Report) -> [String; 5] {
    let during =
        |seconds: Range<u64>| &report.timeline[seconds.start as usize..seconds.end as usize];
    let waits = during(LEADER_IS_DEAD_S).iter().map(|second| second.longest_wait_ms);
    let longest_ms = waits.fold(0.0, f64::max);
    let answered = during(REGION_IS_CUT_S).iter().map(|second| second.ops).sum();
    let refused = report.errors_by_kind.get("refused").copied().unwrap_or(0);
    let all = report.ops.values().map(|op| op.count).sum();
    let (answered, all) = (HumanCount(answered), HumanCount(all));
    [
        format!("With the leader dead, the longest wait was {longest_ms:.0} ms."),
        format!(
            "With {CUT_REGION} cut off, {answered} calls were answered and {refused} writes refused."
        ),
        "A write that is under way at a cut waits for the heal. Hence the longest waits above."
            .into(),
        explain_errors(report),
        format!(
            "All {all} answers were right. No file was lost or doubled, and no refused write took effect."
        ),
    ]
}

/// An error is a call that got no answer, and was told why.
fn explain_errors(report: &Report) -> String {
    let kinds = report.errors_by_kind.iter().map(|(kind, count)| {
        let meaning = match kind.as_str() {
            "refused" => "writes that were refused since the primary was out of reach",
            "outcome_unknown" => "writes that timed out",
            "retry_later" => "reads that were told to retry",
            _ => "calls that failed in another way",
        };
        format!("\n  {count} {meaning}")
    });
    let (errors, kinds) = (report.errors, kinds.collect::<String>());
    format!("The {errors} errors are no wrong answers, but calls that could not be served:{kinds}")
}
