//! Load on any cluster, and a record of it.
//!
//! Beside the main job it plays *rounds*, each in a directory of its own. A round is short, and is
//! checked without regard to any other, so neither the load nor the check grows with the run.

mod claim;
mod hand;
mod ledger;
mod mount;
mod race;
mod sharing;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tidewater_bench::{Phase, Plan, Progress, Workload};
use tidewater_client::{Client, ClusterFile, Env, Settings, User};
use tidewater_deploy::parse_duration;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use self::hand::Hand;
use self::ledger::Shelf;
use crate::record::{Header, Line, Recorder, unix_s};

/// What the load prints once it is under way, and faults may begin.
pub const UNDER_WAY: &str = "the load is under way";

/// Shorter than some faults, so that calls end in every way that they can.
pub const CALL_TIMEOUT: Duration = Duration::from_secs(10);

/// For the calls that set the load up.
const SET_UP_TIMEOUT: Duration = Duration::from_secs(120);

const MAIN_JOB: &str = include_str!("../../../../workloads/main.toml");
const MAIN_JOB_CLIENTS_PER_REGION: usize = 4;
const CLIENTS_PER_REGION: usize = 3;

/// How often each of these starts, at a pace of 1.
const RACE_INTERVAL: Duration = Duration::from_secs(2);
const CLAIM_INTERVAL: Duration = Duration::from_secs(2);
const SHARING_INTERVAL: Duration = Duration::from_secs(2);
const LEDGER_INTERVAL: Duration = Duration::from_secs(1);
const REREAD_INTERVAL: Duration = Duration::from_millis(50);
const VISIT_INTERVAL: Duration = Duration::from_secs(1);

const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// The most of each that are under way at once.
const MAX_AT_ONCE: usize = 48;

/// Run the load against any cluster, and record it
///
/// It needs an admin's or a host's credential. Several may run at once, on any machines: given the
/// same top, they also read each other's files. The cluster should be whole at the start and the end.
#[derive(clap::Args)]
#[command(after_help = "Example:
  tidewater-fault-runner load --cluster cluster.toml --region west --mount west=/mnt/tw --duration 10m --record west.gz")]
pub struct Load {
    /// The cluster file
    #[arg(long, env = "TIDEWATER_CLUSTER")]
    cluster: PathBuf,
    /// The region of the clients [default: all]
    #[arg(long)]
    region: Option<String>,
    /// A mount to make calls through as well. May be repeated
    #[arg(long, value_name = "REGION=DIR")]
    mount: Vec<String>,
    /// The file to write the record to
    #[arg(long)]
    record: PathBuf,
    /// The directory in the cluster that the rounds are played in
    #[arg(long, default_value = "/trial")]
    top: String,
    #[command(flatten)]
    amount: Amount,
}

/// How much load there is.
#[derive(clap::Args)]
pub struct Amount {
    /// Decides what is drawn, though not how it interleaves
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// How long the load lasts
    #[arg(long, default_value = "2m", value_parser = parse_duration)]
    pub duration: Duration,
    /// The main job's calls a second
    #[arg(long, default_value_t = 2000.0)]
    pub rate: f64,
    /// The main job's tree, as a share of a million files
    #[arg(long, default_value_t = 0.02)]
    pub scale: f64,
    /// Multiplies how often rounds start
    #[arg(long, default_value_t = 1.0)]
    pub pace: f64,
}

/// What all rounds share.
struct Table {
    file: ClusterFile,
    hands: Vec<Hand>,
    recorder: Recorder,
    shelf: Shelf,
    /// Tells this process's directories from those of others.
    tag: String,
    dice: Mutex<SmallRng>,
}

impl Load {
    pub async fn run(self) -> Result<()> {
        let Amount { seed, duration, rate, scale, pace } = self.amount;
        ensure!(pace.is_normal() && pace > 0.0, "the pace must be above zero");
        let file = ClusterFile::load(&self.cluster)?;
        let (origin, began_unix_s) = (Instant::now(), unix_s());
        let table = Arc::new(Table {
            file: file.clone(),
            hands: self.hire(&file, origin).await?,
            recorder: Recorder::create(&self.record)?,
            shelf: Shelf::default(),
            tag: format!("{:08x}", rand::random::<u32>()),
            dice: Mutex::new(SmallRng::seed_from_u64(seed)),
        });
        let regions = file.regions.iter().map(|region| region.name.clone()).collect();
        let region_grace = table.hands[0].client.map().care.region_grace;
        table.recorder.write(&Line::Header(Header { began_unix_s, regions, region_grace }))?;

        let plan = Plan {
            seed,
            duration,
            warm_up: Some(Duration::ZERO),
            rate: Some(rate),
            clients: MAIN_JOB_CLIENTS_PER_REGION * self.regions(&file).len(),
            region: self.region.clone(),
            ..Plan::new(Workload::parse(MAIN_JOB, scale)?)
        };
        let progress = Progress::default();
        let main_job = async { Ok(tidewater_bench::run(&file, &plan, &progress).await?) };
        let rounds = async {
            while progress.snapshot().phase < Phase::Measuring {
                sleep(POLL_INTERVAL).await;
            }
            let began = origin.elapsed();
            println!("{UNDER_WAY}");
            table.play(Instant::now() + duration, pace).await.map(|()| began)
        };
        let (report, began) = tokio::try_join!(main_job, rounds)?;
        table.recorder.write(&Line::MainJob { began, report: Box::new(report) })?;
        table.recorder.write(&Line::End)
    }

    fn regions<'a>(&'a self, file: &'a ClusterFile) -> Vec<&'a String> {
        let all = || file.regions.iter().map(|region| &region.name).collect();
        self.region.as_ref().map_or_else(all, |region| vec![region])
    }

    async fn hire(&self, file: &ClusterFile, origin: Instant) -> Result<Vec<Hand>> {
        let mut places = Vec::new();
        for region in self.regions(file) {
            places.extend(std::iter::repeat_n((region.as_str(), None), CLIENTS_PER_REGION));
        }
        for mount in &self.mount {
            let (region, dir) = mount.split_once('=').context("a mount is given as REGION=DIR")?;
            places.push((region, Some(PathBuf::from(dir))));
        }
        let mut hands = Vec::new();
        for (number, (region, mount)) in (0..).zip(places) {
            let settings = Settings::new(file, Some(region), SET_UP_TIMEOUT)?;
            let client = Client::connect(Env::real(file)?, settings).await?.as_user(User::ROOT);
            client.make_dir_all(&self.top, 0o777).await?;
            client.sync().await?;
            let (client, top) = (client.with_timeout(CALL_TIMEOUT), self.top.clone());
            hands.push(Hand { number, client, mount, top, origin });
        }
        Ok(hands)
    }
}

impl Table {
    async fn play(self: &Arc<Self>, end: Instant, pace: f64) -> Result<()> {
        tokio::try_join!(
            self.keep_starting(race::play, RACE_INTERVAL.div_f64(pace), end),
            self.keep_starting(claim::play, CLAIM_INTERVAL.div_f64(pace), end),
            self.keep_starting(sharing::play, SHARING_INTERVAL.div_f64(pace), end),
            self.keep_starting(ledger::play, LEDGER_INTERVAL.div_f64(pace), end),
            self.keep_starting(ledger::reread, REREAD_INTERVAL.div_f64(pace), end),
            self.keep_starting(ledger::visit, VISIT_INTERVAL.div_f64(pace), end),
        )?;
        ledger::close_all(self).await
    }

    /// Rounds start by the clock, so that those which a fault holds up do not still the load.
    async fn keep_starting<F: Future<Output = Result<()>> + Send + 'static>(
        self: &Arc<Self>,
        start: impl Fn(Arc<Table>, SmallRng) -> F,
        interval: Duration,
        end: Instant,
    ) -> Result<()> {
        let mut running = JoinSet::new();
        while Instant::now() < end {
            while let Some(ended) = running.try_join_next() {
                ended??;
            }
            if running.len() < MAX_AT_ONCE {
                running.spawn(start(self.clone(), SmallRng::from_rng(&mut *self.dice.lock())));
            }
            sleep(interval).await;
        }
        running.join_all().await.into_iter().collect()
    }

    fn new_dir(&self, game: &str, dice: &mut SmallRng) -> String {
        format!("/{game}-{}-{:012x}", self.tag, dice.next_u64() >> 16)
    }

    /// The hands that use the library.
    fn clients(&self) -> Vec<&Hand> {
        self.hands.iter().filter(|hand| hand.mount.is_none()).collect()
    }
}
