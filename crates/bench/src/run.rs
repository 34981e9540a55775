//! A run from start to finish, and the two kinds of loop that make its calls.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, join_all};
use parking_lot::Mutex;
use tidewater_client::{Client, ClusterFile};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use crate::arrivals::Arrivals;
use crate::audit::audit;
use crate::crew::{Crew, Home};
use crate::fault::Fault;
use crate::job::{Job, prepare};
use crate::meter::{Meter, Tally};
use crate::pattern::Pattern;
use crate::set_up::set_up;
use crate::tree::Tree;
use crate::{Error, Phase, Plan, Progress, Report, Stage};

/// A closed loop rests after a call that failed, or calls that are refused at once would spin.
pub(crate) const REST_AFTER_ERROR: Duration = Duration::from_millis(20);

/// An open loop that is behind at the end gets this long to send the calls that were due.
pub(crate) const GRACE: Duration = Duration::from_secs(5);

/// In a cold start, all clients connect within this time.
const COLD_START_SPREAD: Duration = Duration::from_secs(1);

/// Carries out `plan`. The load runs on threads of its own, which end if this future is dropped.
pub async fn run(cluster: &ClusterFile, plan: &Plan, progress: &Progress) -> Result<Report, Error> {
    plan.check()?;
    let crew = Crew::start(cluster, plan)?;
    let (tree, pattern) = (Arc::new(Tree::new(plan)), Arc::new(Pattern::new(plan.seed)));
    if plan.only != Some(Stage::Load) {
        set_up(&crew, plan, (&tree, &pattern), progress).await?;
    }
    if plan.only == Some(Stage::SetUp) || plan.only == Some(Stage::Contents) {
        return Ok(Report::empty(plan));
    }
    progress.begin(Phase::Preparing, 0);
    let hands = crew.hire(plan.part.of(plan.clients as u64)).await?;
    let jobs = prepare(plan, &hands, (tree, pattern)).await?;
    let (world, auditor) = (jobs[0].world.clone(), hands[0].clone());
    let homes = hands.into_iter().map(|hand| hand.home);
    let mut shares = load(plan, homes.zip(jobs).collect(), progress).await?;

    progress.begin(Phase::Auditing, 0);
    let mut tally = Tally::default();
    for fault in audit(&world, &auditor.client.with_timeout(plan.timeout)).await {
        tally.fault("audit", fault);
    }
    let audited = tally.errors.is_empty();
    shares.push(Report { audited, ..Report::of(plan, &auditor.home.settings.region, &tally) });
    Report::merge(&shares)
}

/// Has the jobs make their calls, and returns the shares of the report.
async fn load(
    plan: &Plan,
    jobs: Vec<(Home, Arc<Job>)>,
    progress: &Progress,
) -> Result<Vec<Report>, Error> {
    let to_spare = plan.start.time_left().await?;
    tracing::info!(?to_spare, "the jobs are ready");
    let begin = Instant::now() + to_spare;
    let window = begin + plan.warm_up()..begin + plan.warm_up() + plan.duration;
    let (count, clients) = (jobs.len(), Arc::new(Mutex::new(Vec::new())));
    let (mut meters, mut loops) = (BTreeMap::new(), Vec::<BoxFuture<()>>::new());
    for ((home, job), number) in jobs.into_iter().zip(plan.part.of(plan.clients as u64)) {
        let client = job.client.with_timeout(plan.timeout);
        let job = Arc::new(job.suspend()(client));
        let meter = meters.entry((home.settings.region.clone(), home.thread));
        let meter = Arc::clone(meter.or_insert_with(|| Arc::new(Meter::new(window.clone()))));
        let (in_flight, key) = (plan.in_flight_of(number), job.key);
        let Some(rate) = plan.rate.map(|rate| rate / plan.clients as f64) else {
            clients.lock().push(job.client.clone());
            let caller = Caller { job, meter };
            let closed_loop = |_| home.spawn(caller.clone().closed_loop(begin)).boxed();
            loops.extend((0..in_flight).map(closed_loop));
            continue;
        };
        let arrivals = |begin| Arrivals::new(key, rate, plan.flood.as_ref(), (begin, &window));
        if plan.cold_start {
            let begin = begin + COLD_START_SPREAD.mul_f64(key as f64 / u64::MAX as f64);
            let (resume, arrivals, clients) = (job.suspend(), arrivals(begin), clients.clone());
            let connected = connect_at(begin, home.clone(), meter.clone());
            let open_loop = home.spawn(async move {
                let Some(client) = connected.await else { return };
                clients.lock().push(client.clone());
                let caller = Caller { job: Arc::new(resume(client)), meter };
                caller.open_loop(arrivals, in_flight).await;
            });
            loops.push(open_loop.boxed());
        } else {
            clients.lock().push(job.client.clone());
            let caller = Caller { job, meter };
            loops.push(home.spawn(caller.open_loop(arrivals(begin), in_flight)).boxed());
        }
    }
    meters.values().for_each(|meter| progress.watch(meter.clone()));

    let requests = || clients.lock().iter().map(Client::requests).sum::<u64>();
    sleep_until(begin).await;
    progress.begin(Phase::WarmingUp, 0);
    sleep_until(window.start).await;
    progress.begin(Phase::Measuring, 0);
    let before = requests();
    sleep_until(window.end).await;
    let totals = Report { requests: requests() - before, clients: count, ..Report::empty(plan) };
    join_all(loops).await;
    let shares = meters.iter().map(|((region, _), meter)| Report::of(plan, region, &meter.tally()));
    Ok(shares.chain([totals]).collect())
}

/// Connects a new client, as often as it takes. Each failure counts as an error.
async fn connect_at(due: Instant, home: Home, meter: Arc<Meter>) -> Option<Client> {
    sleep_until(due).await;
    while Instant::now() < meter.window().end {
        match home.clone().connect(home.settings.timeout).await {
            Ok(client) => return Some(client),
            Err(error) => meter.tally().fault("connect", Fault::Failed(error)),
        }
        sleep(REST_AFTER_ERROR).await;
    }
    None
}

#[derive(Clone)]
struct Caller {
    job: Arc<Job>,
    meter: Arc<Meter>,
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
    async fn closed_loop(self, begin: Instant) {
        sleep_until(begin).await;
        let mut due = Instant::now();
        while due < self.meter.window().end {
            due = match self.call(due).await {
                Some(ended) => ended,
                None => {
                    sleep(REST_AFTER_ERROR).await;
                    Instant::now()
                }
            };
        }
    }

    /// A call that has to wait for its turn is timed from when it was due.
    async fn open_loop(self, mut arrivals: Arrivals, in_flight: usize) {
        let turns = Arc::new(Semaphore::new(in_flight));
        let (caller, end) = (Arc::new(self.clone()), self.meter.window().end);
        while let Some(due) = arrivals.next() {
            if due > Instant::now() {
                sleep_until(due).await;
            }
            let turn = timeout_at(end + GRACE, turns.clone().acquire_owned()).await;
            let Ok(Ok(turn)) = turn else {
                self.meter.never_sent(1 + arrivals.count() as u64, due);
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
