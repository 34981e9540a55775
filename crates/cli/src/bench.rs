//! The benchmarks.

use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use indicatif::{HumanCount, ProgressBar, ProgressFinish};
use tidewater_bench::{
    self as bench, Flood, Micro, Mounts, Part, Phase, Plan, Program, Progress, Report, Stage,
    Start, Workload,
};
use tidewater_client::ClusterFile;
use tokio::time::{Instant, sleep};

use crate::exit::Exit;
use crate::options::Options;
use crate::output;
use crate::times::duration;

const REDRAW_INTERVAL: Duration = Duration::from_millis(500);

/// Measure a cluster, and check every answer. Exits with 1 if any is wrong
#[derive(clap::Args)]
#[command(after_help = "Example:\n  tidewater bench run workloads/main.toml --scale 0.1\n  \
                        tidewater bench op lookup")]
pub struct Bench {
    #[command(subcommand)]
    action: Action,
    /// Print the report as JSON
    #[arg(long, global = true)]
    json: bool,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Make a tree in a fresh directory, and run a workload's mix of operations on it
    #[command(after_help = "Example:\n  tidewater bench run workloads/main.toml --rate 50000")]
    Run {
        workload: PathBuf,
        /// Multiplies the workload's counts of files
        #[arg(long, value_name = "X", default_value_t = 1.0)]
        scale: f64,
        /// How long to measure for
        #[arg(long, default_value = "30s", value_parser = duration)]
        duration: Duration,
        #[command(flatten)]
        load: Load,
    },
    /// Measure one operation on its own
    #[command(after_help = "Example:\n  tidewater bench op move-hot --region east")]
    Op {
        /// lookup, lookup-hot, create, move, move-hot, mkdir, write or read
        name: Micro,
        /// How long to measure for
        #[arg(long, default_value = "5s", value_parser = duration)]
        duration: Duration,
        #[command(flatten)]
        load: Load,
    },
    /// Run a workload or a program through system calls, on any file system. Each client is a thread
    #[command(after_help = "Example:\n  tidewater bench mount workloads/main.toml /mnt/a /mnt/b \
                            --scale 0.02 --clients 32")]
    Mount {
        /// A workload file, or import, loader, build, walk or poll
        job: String,
        /// Directories that all show the same files. Threads take them in turn
        #[arg(required = true)]
        mounts: Vec<PathBuf>,
        /// For how long a mount may fail to show what was done through another
        #[arg(long, default_value = "0s", value_parser = duration)]
        staleness: Duration,
        /// Multiplies the counts of files
        #[arg(long, value_name = "X", default_value_t = 1.0)]
        scale: f64,
        /// How long to measure for
        #[arg(long, default_value = "10s", value_parser = duration)]
        duration: Duration,
        #[command(flatten)]
        load: Load,
    },
    /// Add up the JSON reports of the parts of one run
    #[command(after_help = "Example:\n  tidewater bench merge part-1.json part-2.json --json")]
    Merge {
        #[arg(required = true)]
        reports: Vec<PathBuf>,
    },
}

#[derive(clap::Args)]
struct Load {
    /// Clients, spread over all regions unless --region is given [default: 24, and 8 for `op`]
    #[arg(long, value_name = "N")]
    clients: Option<usize>,
    /// The most calls at once [default: 768, 512 for `op`, 32 for large files; 16 times that with --rate]
    #[arg(long, value_name = "N")]
    in_flight: Option<usize>,
    /// Make so many calls a second, and time each from when it was due [default: as many as possible]
    #[arg(long, value_name = "OPS")]
    rate: Option<f64>,
    /// How long the load runs before it is measured [default: a fifth of the duration]
    #[arg(long, value_name = "DURATION", value_parser = duration)]
    warm_up: Option<Duration>,
    /// Decides the data and the calls [default: random]
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
    #[command(flatten)]
    stress: Stress,
    #[command(flatten)]
    spread: Spread,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Sudden load")]
struct Stress {
    /// Multiply the rate by this for a while
    #[arg(long, value_name = "X", requires = "rate")]
    flood: Option<f64>,
    /// When the flood begins, after the warm-up
    #[arg(long, value_name = "DURATION", default_value = "3s", value_parser = duration)]
    flood_after: Duration,
    /// How long it lasts
    #[arg(long, value_name = "DURATION", default_value = "10s", value_parser = duration)]
    flood_for: Duration,
    /// Have all clients connect in the load's first second, with nothing cached
    #[arg(long, requires = "rate")]
    cold_start: bool,
    /// Have each client connect to its region's storage nodes before the load, as if it had run for long
    #[arg(long, conflicts_with = "cold_start")]
    connected: bool,
}

#[derive(clap::Args)]
#[command(next_help_heading = "One run on many machines, or many on one tree")]
struct Spread {
    /// The directory to work in [default: a fresh one]
    #[arg(long, value_name = "PATH")]
    top: Option<String>,
    /// Only make the tree, or only run on one that has been made
    #[arg(long, value_name = "STAGE", requires_all = ["seed", "top"])]
    only: Option<Only>,
    /// Do the Ith of N shares of the tree, the clients and the rate
    #[arg(long, value_name = "I/N", requires = "only")]
    part: Option<Part>,
    /// Threads of this process, if several share a machine [default: one for each core]
    #[arg(long, value_name = "N")]
    threads: Option<NonZeroUsize>,
    /// When to begin the load, in RFC 3339. `ask` prints "ready" on stderr and reads that from stdin
    #[arg(long, value_name = "TIME")]
    start_at: Option<Start>,
}

#[derive(Clone, clap::ValueEnum)]
enum Only {
    SetUp,
    Load,
    /// Only the files with contents, once `examples/preload` has stored the others
    #[value(hide = true)]
    Contents,
}

impl Bench {
    pub async fn run(self, options: &Options) -> Result<()> {
        let report = match self.action {
            Action::Run { workload, scale, duration, load } => {
                run(&load.plan(read_workload(&workload, scale)?, duration, options), options)
                    .await?
            }
            Action::Op { name, duration, load } => {
                run(&load.plan(name.workload(), duration, options), options).await?
            }
            Action::Mount { job, mounts: roots, staleness, scale, duration, load } => {
                let (program, workload) = match Program::named(&job, scale) {
                    Some(named) => named.map_err(explain)?,
                    None => (Program::Mix, read_workload(job.as_ref(), scale)?),
                };
                let (mounts, plan) =
                    (Mounts { roots, staleness }, load.plan(workload, duration, options));
                bench::run_on_mounts(mounts, program, plan).await.map_err(explain)?
            }
            Action::Merge { reports } => {
                let parts: Result<Vec<_>> = reports.iter().map(|path| read_report(path)).collect();
                Report::merge(&parts?).map_err(explain)?
            }
        };
        match self.json {
            true => output::json(&report)?,
            false if report.clients == 0 => output::lines([format!("{} is set up.", report.top)])?,
            false => output::lines([report.to_string()])?,
        }
        require_right_answers(&report)
    }
}

impl Load {
    fn plan(self, workload: Workload, duration: Duration, options: &Options) -> Plan {
        let Load { clients, in_flight, rate, warm_up, seed, stress, spread } = self;
        let during = stress.flood_after..stress.flood_after.saturating_add(stress.flood_for);
        let usual = Plan::new(workload);
        Plan {
            workload: usual.workload,
            seed: seed.unwrap_or(usual.seed),
            top: spread.top.unwrap_or(usual.top),
            warm_up,
            duration,
            clients: clients.unwrap_or(usual.clients),
            in_flight,
            rate,
            flood: stress.flood.map(|factor| Flood { factor, during }),
            region: options.region().map(String::from),
            timeout: options.timeout,
            threads: spread.threads,
            part: spread.part.unwrap_or(Part::WHOLE),
            only: spread.only.map(|only| match only {
                Only::SetUp => Stage::SetUp,
                Only::Load => Stage::Load,
                Only::Contents => Stage::Contents,
            }),
            start: spread.start_at.unwrap_or(Start::AtOnce),
            cold_start: stress.cold_start,
            connected: stress.connected,
        }
    }
}

async fn run(plan: &Plan, options: &Options) -> Result<Report> {
    run_showing(&options.cluster_file()?, plan, &Progress::default(), &status_line()).await
}

/// A line that is drawn only if stderr is a terminal, and leaves nothing behind.
pub fn status_line() -> ProgressBar {
    ProgressBar::new_spinner().with_finish(ProgressFinish::AndClear)
}

/// Carries out `plan`, and keeps `line` up to date meanwhile.
pub async fn run_showing(
    cluster: &ClusterFile,
    plan: &Plan,
    progress: &Progress,
    line: &ProgressBar,
) -> Result<Report> {
    tokio::select! {
        report = bench::run(cluster, plan, progress) => report.map_err(explain),
        never = show(progress, line) => match never {},
    }
}

async fn show(progress: &Progress, line: &ProgressBar) -> std::convert::Infallible {
    let (mut last_ops, mut last_drawn) = (0, Instant::now());
    loop {
        sleep(REDRAW_INTERVAL).await;
        let now = progress.snapshot();
        let per_s = (now.ops - last_ops) as f64 / last_drawn.elapsed().as_secs_f64();
        (last_ops, last_drawn) = (now.ops, Instant::now());
        let details = match now.phase {
            Phase::WarmingUp | Phase::Measuring => format!(
                ": {} operations/s, {} wrong, {} errors, longest wait {} ms",
                HumanCount(per_s as u64),
                now.wrong_answers,
                now.errors,
                now.longest_wait.as_millis(),
            ),
            _ if now.total > 0 => {
                format!(": {} of {}", HumanCount(now.done), HumanCount(now.total))
            }
            _ => String::new(),
        };
        line.set_message(format!("{}{details}", now.phase));
        line.tick();
    }
}

pub fn require_right_answers(report: &Report) -> Result<()> {
    if report.wrong_answers > 0 {
        bail!("{} answers were wrong", report.wrong_answers);
    }
    Ok(())
}

/// Gives the error the type that its exit code is taken from.
fn explain(error: bench::Error) -> anyhow::Error {
    match error {
        bench::Error::Usage(problem) => Exit::usage(problem).into(),
        bench::Error::Client(error) => anyhow::Error::new(error).context("cannot begin the run"),
        other => other.into(),
    }
}

fn read(path: &Path) -> Result<String, Exit> {
    std::fs::read_to_string(path)
        .map_err(|error| Exit::usage(format!("{}: {error}", path.display())))
}

fn read_workload(path: &Path, scale: f64) -> Result<Workload> {
    let parsed = Workload::parse(&read(path)?, scale).map_err(explain);
    parsed.with_context(|| path.display().to_string())
}

fn read_report(path: &Path) -> Result<Report> {
    let report = serde_json::from_str(&read(path)?).map_err(Exit::usage);
    report.with_context(|| path.display().to_string())
}
