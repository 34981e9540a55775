//! The jobs of one process, and which call each makes next.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tidewater_client::{self as client, Client, out_of_line};
use tidewater_protocol::NodeKind;
use tidewater_protocol::node::FindMetadata;

use crate::Plan;
use crate::crew::{Hand, share_out};
use crate::fault::Checked;
use crate::ledger::{Ledger, Pool, Spot};
use crate::meter::Meter;
use crate::pattern::Pattern;
use crate::set_up::FILES_IN_FLIGHT;
use crate::shape::{derive, evenly};
use crate::tree::Tree;
use crate::workload::Op;
use crate::world::World;

/// What a job has in each pool at the start, so that it can move and remove from its first call.
const MIN_STOCK: usize = 4;

/// The most that is being put in stock at once, among all parts.
const STOCK_IN_FLIGHT: usize = 16_384;

/// If directories are moved, one stat in so many is of a file in one of them.
pub(crate) const STATS_PER_ROAMING: u32 = 100;

/// And one stat of a missing file in so many is by the path that such a file has just lost.
pub(crate) const MISSES_PER_ROAMING: u32 = 10;

/// One client, and what it does.
pub(crate) struct Job {
    pub world: Arc<World>,
    pub client: Client,
    pub index: usize,
    pub key: u64,
    calls: AtomicU64,
    serials: AtomicU64,
    pub published: AtomicU64,
}

/// Makes the directories and files that the jobs begin with, one job for each hand.
pub(crate) async fn prepare(
    plan: &Plan,
    hands: &[Hand],
    (tree, pattern): (Arc<Tree>, Arc<Pattern>),
) -> client::Result<Vec<Arc<Job>>> {
    let world = Arc::new(World::prepare(plan, hands, tree, pattern).await?);
    sync(hands).await?;
    let numbers = plan.part.of(plan.clients as u64);
    let jobs = hands.iter().zip(numbers).enumerate().map(|(index, (hand, number))| {
        let (world, client, key) = (world.clone(), hand.client.clone(), derive(!plan.seed, number));
        // If sizes followed the same sequence as calls, all jobs would publish their largest files at their 55th call.
        let [calls, serials, published] = [key, 0, derive(!key, 0)].map(AtomicU64::new);
        Arc::new(Job { world, client, index, key, calls, serials, published })
    });
    let jobs: Vec<_> = jobs.collect();
    // The fewer the jobs, the more each makes at once. All parts together must not swamp the coordinator.
    let in_flight = FILES_IN_FLIGHT.div_ceil(jobs.len());
    let jobs_at_once = (STOCK_IN_FLIGHT * jobs.len() / plan.clients).div_ceil(in_flight).max(1);
    let stock = |(hand, job): (&Hand, &Arc<Job>)| {
        let (hand, job, stock) = (hand.clone(), job.clone(), stock_of(plan));
        let connected = plan.connected;
        async move {
            let client = hand.client.clone();
            if connected {
                hand.home.spawn(dial_storage_nodes(client.clone())).await;
            }
            hand.home.spawn(async move { client.connect_ahead().await }).await?;
            let make = move |_, pool| job.clone().stock(pool);
            share_out(&[hand], in_flight, stock.into_iter(), make).await
        }
    };
    let stocked: Vec<_> = hands.iter().zip(&jobs).map(stock).collect();
    stream::iter(stocked).buffer_unordered(jobs_at_once).try_collect::<()>().await?;
    Ok(jobs)
}

/// Makes the connections that a client has once it has run for long. One that fails is made when it is needed.
async fn dial_storage_nodes(client: Client) {
    let map = client.map();
    for (id, node) in map.nodes_in(client.region(), NodeKind::Storage) {
        _ = client
            .peers()
            .node(id, &node.address)
            .call_within(client.timeout(), &FindMetadata)
            .await;
    }
}

/// Lets every client see all that has been made, in whichever region it is.
async fn sync(hands: &[Hand]) -> client::Result<()> {
    let one_in_each: BTreeMap<_, _> =
        hands.iter().map(|hand| (hand.client.region(), hand)).collect();
    try_join_all(one_in_each.values().map(|hand| hand.client.sync())).await.map(drop)
}

/// A pool for each thing that a job is to begin with.
fn stock_of(plan: &Plan) -> Vec<Pool> {
    let workload = &plan.workload;
    let seconds = (plan.warm_up() + plan.duration).as_secs_f64();
    let to_use_up = (workload.jobs.stock_per_s * seconds / plan.clients as f64) as usize;
    let if_any = |ops: &[Op], count| count * usize::from(ops.iter().any(|&op| workload.has(op)));
    let counts = [
        (Pool::Own, if_any(&[Op::Move, Op::Rename, Op::Remove], MIN_STOCK + to_use_up)),
        (Pool::Own, if_any(&[Op::MoveOn], 2 * plan.in_flight_of(0) + MIN_STOCK)),
        (Pool::Shared, if_any(&[Op::Remove], MIN_STOCK)),
        (Pool::Directories, if_any(&[Op::Rmdir], MIN_STOCK)),
    ];
    counts.into_iter().flat_map(|(pool, count)| std::iter::repeat_n(pool, count)).collect()
}

impl Job {
    /// The same job without its client, and so without that one's connections. It goes on with another.
    pub fn suspend(&self) -> impl FnOnce(Client) -> Job + use<> {
        let (world, index, key) = (self.world.clone(), self.index, self.key);
        let [calls, serials, published] = [&self.calls, &self.serials, &self.published]
            .map(|count| AtomicU64::new(count.load(Ordering::Relaxed)));
        move |client| Job { world, client, index, key, calls, serials, published }
    }

    /// Makes the job's next call, and says which operation that was.
    ///
    /// A job that has nothing left to move or remove makes something instead. That is rare, and
    /// ends once its stock is as large as its calls in flight need.
    pub async fn call(&self, meter: &Meter) -> (Op, Checked) {
        let number = self.calls.fetch_add(1, Ordering::Relaxed);
        let dice = &mut SmallRng::seed_from_u64(number);
        let (op, roaming) = (self.world.mix.at(evenly(number)), self.world.roaming.as_ref());
        let mut roams = |one_in| roaming.filter(|_| dice.random_ratio(1, one_in));
        let checked = match op {
            Op::Stat => match roams(STATS_PER_ROAMING) {
                Some(roaming) => out_of_line(|| roaming.stat(&self.client, dice)).await,
                None => self.stat(dice).await,
            },
            Op::StatMissing => match roams(MISSES_PER_ROAMING) {
                Some(roaming) => out_of_line(|| roaming.stat_old_path(&self.client, dice)).await,
                None => self.stat_missing(dice).await,
            },
            Op::Open => self.open(dice).await,
            Op::List => out_of_line(|| self.list(dice)).await,
            Op::Lookup => self.lookup(dice).await,
            Op::Read | Op::ReadRange => out_of_line(|| self.read(op, dice, meter)).await,
            Op::MoveDirectory => match roaming.and_then(|roaming| roaming.claim(dice)) {
                Some(claim) => out_of_line(|| claim.move_on(&self.client)).await,
                None => return (Op::Stat, out_of_line(|| self.stat(dice)).await),
            },
            _ => return out_of_line(|| self.change(op, dice, meter)).await,
        };
        (op, checked)
    }

    pub fn ledger(&self) -> parking_lot::MutexGuard<'_, Ledger> {
        self.world.ledgers[self.index].lock()
    }

    /// A name that was never used, in one of the job's own directories.
    pub fn new_spot(&self) -> Spot {
        self.world.own_spot(self.index, self.serials.fetch_add(1, Ordering::Relaxed))
    }
}
