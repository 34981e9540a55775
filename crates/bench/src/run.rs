//! A run from start to finish, and the two kinds of loop that make its calls.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use futures::future::{Either, join_all};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use rand_distr::Exp1;
use tidewater_client::ClusterFile;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use crate::audit::audit;
use crate::crew::{Crew, Hand};
use crate::fault::Fault;
use crate::job::{Job, prepare};
use crate::meter::{Meter, Tally};
use crate::pattern::Pattern;
use crate::set_up::set_up;
use crate::tree::Tree;
use crate::{Error, Phase, Plan, Progress, Report, Stage};

/// A closed loop rests after a call that failed, or calls that are refused at once would spin.
const REST_AFTER_ERROR: Duration = Duration::from_millis(20);

/// An open loop that is behind at the end gets this long to send the calls that were due.
const GRACE: Duration = Duration::from_secs(5);

/// Carries out `plan`. The load runs on threads of its own, which end if this future is dropped.
pub async fn run(cluster: &ClusterFile, plan: &Plan, progress: &Progress) -> Result<Report, Error> {
    plan.check()?;
    let crew = Crew::start(cluster, plan)?;
    let (tree, pattern) = (Arc::new(Tree::new(plan)), Arc::new(Pattern::new(plan.seed)));
    if plan.only != Some(Stage::Load) {
        set_up(&crew, plan, (&tree, &pattern), progress).await?;
    }
    if plan.only == Some(Stage::SetUp) {
        return Ok(Report::empty(plan));
    }
    progress.begin(Phase::Preparing, 0);
    let hands = crew.hire(plan.part.of(plan.clients as u64)).await?;
    let jobs = prepare(plan, &hands, (tree, pattern)).await?;
    let mut shares = load(plan, &hands, &jobs, progress).await?;

    progress.begin(Phase::Auditing, 0);
    let mut tally = Tally::default();
    for fault in audit(&jobs[0].world, &jobs[0].client).await {
        tally.fault("audit", fault);
    }
    let audited = tally.errors.is_empty();
    shares.push(Report { audited, ..Report::of(plan, &hands[0].region, &tally) });
    Report::merge(&shares)
}

/// Has the jobs make their calls, and returns the shares of the report.
async fn load(
    plan: &Plan,
    hands: &[Hand],
    jobs: &[Arc<Job>],
    progress: &Progress,
) -> Result<Vec<Report>, Error> {
    let to_spare = until_start(plan)?;
    tracing::info!(?to_spare, "the jobs are ready");
    let begin = Instant::now() + to_spare;
    let window = begin + plan.warm_up()..begin + plan.warm_up() + plan.duration;
    let (mut meters, mut loops) = (BTreeMap::new(), Vec::new());
    for ((hand, job), number) in hands.iter().zip(jobs).zip(plan.part.of(plan.clients as u64)) {
        let meter = meters.entry((&hand.region, hand.thread));
        let meter: &Arc<Meter> = meter.or_insert_with(|| Arc::new(Meter::new(window.clone())));
        let caller = Caller { job: job.clone(), meter: meter.clone(), time: begin..window.end };
        let in_flight = plan.in_flight_of(number);
        match plan.rate.map(|rate| rate / plan.clients as f64) {
            Some(rate) => loops.push(Either::Left(hand.spawn(caller.open_loop(rate, in_flight)))),
            None => loops.extend(
                (0..in_flight).map(|_| Either::Right(hand.spawn(caller.clone().closed_loop()))),
            ),
        }
    }
    meters.values().for_each(|meter| progress.watch(meter.clone()));

    let requests = || jobs.iter().map(|job| job.client.requests()).sum::<u64>();
    sleep_until(begin).await;
    progress.begin(Phase::WarmingUp, 0);
    sleep_until(window.start).await;
    progress.begin(Phase::Measuring, 0);
    let before = requests();
    sleep_until(window.end).await;
    let totals =
        Report { requests: requests() - before, clients: jobs.len(), ..Report::empty(plan) };
    join_all(loops).await;
    let shares = meters.iter().map(|((region, _), meter)| Report::of(plan, region, &meter.tally()));
    Ok(shares.chain([totals]).collect())
}

fn until_start(plan: &Plan) -> Result<Duration, Error> {
    let Some(start) = plan.start_at else { return Ok(Duration::ZERO) };
    start.duration_since(SystemTime::now()).map_err(|late| {
        Error::Usage(format!("the jobs were ready {:.1?} after the start time", late.duration()))
    })
}

#[derive(Clone)]
struct Caller {
    job: Arc<Job>,
    meter: Arc<Meter>,
    /// When calls may be due.
    time: Range<Instant>,
}

impl Caller {
    /// Makes one call. Returns when it ended, unless it failed.
    async fn call(&self, due: Instant) -> Option<Instant> {
        let (op, checked) = self.job.call(&self.meter).await;
        let (ended, failed) = (Instant::now(), matches!(checked, Err(Fault::Failed(_))));
        self.meter.record(op, due, ended, checked);
        (!failed).then_some(ended)
    }

    /// Each call is due when the last has ended.
    async fn closed_loop(self) {
        sleep_until(self.time.start).await;
        let mut due = Instant::now();
        while due < self.time.end {
            due = match self.call(due).await {
                Some(ended) => ended,
                None => {
                    sleep(REST_AFTER_ERROR).await;
                    Instant::now()
                }
            };
        }
    }

    /// Calls fall due at random, `rate` a second. One that has to wait for its turn is timed from then.
    async fn open_loop(self, rate: f64, in_flight: usize) {
        let turns = Arc::new(Semaphore::new(in_flight));
        let mut dice = SmallRng::seed_from_u64(self.job.key);
        let (caller, Range { start: mut due, end }) = (Arc::new(self.clone()), self.time);
        loop {
            let gap_s = dice.sample::<f64, _>(Exp1) / rate;
            if gap_s >= (end - due).as_secs_f64() {
                break;
            }
            due += Duration::from_secs_f64(gap_s);
            if due > Instant::now() {
                sleep_until(due).await;
            }
            let turn = timeout_at(end + GRACE, turns.clone().acquire_owned()).await;
            let Ok(Ok(turn)) = turn else {
                self.meter.never_sent(((end - due).as_secs_f64() * rate).ceil() as u64, due);
                break;
            };
            let caller = caller.clone();
            tokio::spawn(async move {
                caller.call(due).await;
                drop(turn);
            });
        }
        drop(turns.acquire_many(in_flight as u32).await);
    }
}
