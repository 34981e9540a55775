//! A run from start to finish, and the two kinds of loop that make its calls.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, join, join_all};
use parking_lot::Mutex;
use tidewater_client::{Client, ClusterFile};
use tokio::time::{Instant, sleep, sleep_until};

use crate::arrivals::Arrivals;
use crate::audit::audit;
use crate::crew::{Crew, Home};
use crate::fault::Fault;
use crate::job::{Job, prepare};
use crate::meter::{Meter, Tally};
use crate::open_loop::{OpenLoop, Seat};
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
    let mut threads = BTreeMap::new();
    for ((home, job), number) in jobs.into_iter().zip(plan.part.of(plan.clients as u64)) {
        let client = job.client.with_timeout(plan.timeout);
        let job = Arc::new(job.suspend()(client));
        let meter = meters.entry((home.settings.region.clone(), home.thread));
        let meter = Arc::clone(meter.or_insert_with(|| Arc::new(Meter::new(window.clone()))));
        let (in_flight, key) = (plan.in_flight_of(number), job.key);
        if !plan.cold_start {
            clients.lock().push(job.client.clone());
        }
        if plan.rate.is_none() {
            let closed_loop =
                |_| home.spawn(closed_loop(job.clone(), meter.clone(), begin)).boxed();
            loops.extend((0..in_flight).map(closed_loop));
            continue;
        }
        let new_thread = || (home.clone(), key, OpenLoop::new(), Vec::new());
        let (.., open_loop, connecting) = threads.entry(home.thread).or_insert_with(new_thread);
        if plan.cold_start {
            let begin = begin + COLD_START_SPREAD.mul_f64(key as f64 / u64::MAX as f64);
            let seat = open_loop.add(Seat::new(None, meter.clone(), begin, in_flight));
            let (resume, open_loop, clients) = (job.suspend(), open_loop.clone(), clients.clone());
            let connected = connect_at(begin, home.clone(), meter);
            connecting.push(home.spawn(async move {
                let Some(client) = connected.await else { return };
                clients.lock().push(client.clone());
                open_loop.fill(seat, Arc::new(resume(client)));
            }));
        } else {
            open_loop.add(Seat::new(Some(job), meter, begin, in_flight));
        }
    }
    for (home, key, open_loop, connecting) in threads.into_values() {
        let rate = plan.rate.unwrap_or_default() * open_loop.clients() as f64 / plan.clients as f64;
        let arrivals = Arrivals::new(key, rate, plan.flood.as_ref(), (begin, &window));
        let whole_loop = home.spawn(async move {
            join(open_loop.dispatch(arrivals, key), join_all(connecting)).await;
            open_loop.finish().await;
        });
        loops.push(whole_loop.boxed());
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

/// Each call is due when the last has ended.
async fn closed_loop(job: Arc<Job>, meter: Arc<Meter>, begin: Instant) {
    sleep_until(begin).await;
    let mut due = Instant::now();
    while due < meter.window().end {
        let (op, checked) = job.call(&meter).await;
        let (ended, has_failed) = (Instant::now(), matches!(checked, Err(Fault::Failed(_))));
        meter.record(op, due, ended, checked);
        due = ended;
        if has_failed {
            sleep(REST_AFTER_ERROR).await;
            due = Instant::now();
        }
    }
}
