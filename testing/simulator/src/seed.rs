//! What one seed means: a cluster, a workload and faults, all drawn from it.
//!
//! Each seed leaves out many kinds of call and of fault, so that those it keeps meet more often.
//! A *long* seed goes on after its faults, with accidents and an audit: see journal/long-faults.md.

use std::cell::{Cell, RefCell};
use std::fmt::Display;
use std::time::Duration;

use clap::ValueEnum;
use futures::future::{join, try_join, try_join_all};
use tidewater_protocol::{ClusterMap, MAX_INLINE_BYTES, RegionId};
use tokio::time::sleep;

use crate::archive::Archive;
use crate::check::Violation;
use crate::cluster::{Cluster, Shape, TIMEOUT};
use crate::faults::{Accident, Fault, Lone, Nemesis, SHORT_CARE, SHORT_RETENTION};
use crate::history::{Data, Outcome, Record};
use crate::sharing;
use crate::sim::{Detail, Report, World};
use crate::workload::{Mix, Verb, Workload};
use crate::{audit, bursts, moves};

/// The time within which faults begin.
const STORM: Duration = Duration::from_secs(8);

/// No run of faults lasts this long, so a call that does was waiting for something else.
const LONGEST_CALL: Duration = Duration::from_secs(60);

/// Each unknown outcome can double the checkers' work, so after this many the clients turn patient.
const MAX_IMPATIENT_UNKNOWNS: usize = 6;

/// The chance that a client is replaced by a new one after a call.
const TURNOVER: f64 = 0.02;

/// With this, an accident has about as many calls as a storm.
const LONG_THINK_MS: u64 = 400;

/// The share of the seeds whose logs can overflow.
const TIGHT_SHARE: f64 = 0.5;

/// The share of the seeds in which [`bursts`] follow the faults.
const BURST_SHARE: f64 = 0.5;

/// From this seed on, clusters have storage nodes and files have blocks. That makes a run cost many
/// times as much, and would only dilute the search for mistakes in the tree.
pub const FIRST_WITH_STORAGE: u64 = 1_000_000_000;

/// From this seed on, all are long: they have storage nodes, and accidents follow their faults.
pub const FIRST_LONG: u64 = 2_000_000_000;

/// Of the seeds before [`FIRST_WITH_STORAGE`], one in this many is long. Each costs about ten others.
const ONE_LONG_IN: u64 = 50;

/// From this seed on, the clients append to, lock and claim the same files: see [`sharing`].
pub const FIRST_SHARING: u64 = 3_000_000_000;

/// From this seed on, voters lose their data, their marks or both, and half of the clusters trust marks.
pub const FIRST_ROLLBACK: u64 = 4_000_000_000;

/// From this seed on, the only fault is that a voter's whole machine is restored from an image, with no other region to tell.
pub const FIRST_IMAGE: u64 = 5_000_000_000;

/// From this seed on, only one node is in trouble at a time, and every call must be answered.
pub const FIRST_SERVICE: u64 = 6_000_000_000;

/// From this seed on, that node's trouble is that it has lost its route to the clients.
pub const FIRST_WITHOUT_CLIENTS: u64 = 7_000_000_000;

/// From this seed on, its trouble is that its connections break.
pub const FIRST_RESETTING: u64 = 8_000_000_000;

/// From this seed on, its trouble is that its disks are slow.
pub const FIRST_SLOW_DISK: u64 = 9_000_000_000;

/// From this seed on, operators move the primary region during the faults.
pub const FIRST_MOVING: u64 = 10_000_000_000;

/// From this seed on, most pools, gates and queues hold one or two items, and all work must end after the faults.
pub const FIRST_CRAMPED: u64 = 11_000_000_000;

/// How long a call may take while one node is in trouble, with all of its requests.
const SERVED_WITHIN: Duration = Duration::from_secs(10);

/// Runs one seed.
pub fn run(seed: u64, detail: Detail) -> Report {
    if seed >= FIRST_CRAMPED {
        return World::run(seed, detail, run_cramped);
    }
    if seed >= FIRST_MOVING {
        return World::run(seed, detail, run_moves);
    }
    if seed >= FIRST_SERVICE {
        return World::run(seed, detail, run_service);
    }
    if seed >= FIRST_ROLLBACK {
        return World::run(seed, detail, run_rollbacks);
    }
    if seed >= FIRST_SHARING {
        return World::run(seed, detail, run_sharing);
    }
    World::run(seed, detail, async |world| {
        let mut plan = Plan::draw(&world);
        match seed {
            FIRST_LONG.. => plan.add_accidents(&world),
            FIRST_WITH_STORAGE.. => plan.add_storage(&world),
            _ if seed % ONE_LONG_IN == ONE_LONG_IN - 1 => plan.add_accidents(&world),
            _ => {}
        }
        if world.chance(TIGHT_SHARE) {
            plan.shape.tighten(&world);
        }
        world.note(format_args!("{} faults of {:?}", plan.fault_count, plan.faults));
        let cluster = Cluster::found(world, plan.shape.clone()).await?;
        if plan.accidents.is_empty() {
            plan.storm(&cluster, &Nemesis::new(&cluster)).await?;
            return cluster.verify().await;
        }
        plan.run_long(&cluster).await
    })
}

async fn run_sharing(world: World) -> Result<(), Violation> {
    let mut plan = Plan::draw(&world);
    if world.chance(0.15) {
        plan.add_storage(&world);
    }
    world.note(format_args!("{} faults of {:?}", plan.fault_count, plan.faults));
    let cluster = Cluster::found(world, plan.shape).await?;
    let nemesis = Nemesis::new(&cluster);
    sharing::during(&cluster, nemesis.rage(&plan.faults, plan.fault_count, STORM)).await?;
    cluster.verify().await
}

async fn run_rollbacks(world: World) -> Result<(), Violation> {
    let mut plan = Plan::draw(&world);
    let untrusting = [Fault::OldDisk, Fault::OldDiskAtTheWorstTime, Fault::EmptyDisk];
    plan.faults.retain(|kind| !untrusting.contains(kind));
    let share = plan.faults.len().max(2);
    plan.faults.extend((0..share).map(|_| world.pick(&Fault::OF_MARKS)));
    if world.seed() >= FIRST_IMAGE {
        (plan.faults, plan.fault_count, plan.shape.regions) = (vec![Fault::RollBackMachine], 12, 1);
    }
    world.note(format_args!("{} faults of {:?}", plan.fault_count, plan.faults));
    let cluster = Cluster::found(world, plan.shape.clone()).await?;
    let nemesis = Nemesis::new(&cluster);
    if cluster.world.chance(0.5) {
        nemesis.toggle_trust().await?;
    }
    plan.storm(&cluster, &nemesis).await?;
    cluster.verify().await
}

async fn run_moves(world: World) -> Result<(), Violation> {
    use Fault::*;
    let mut plan = Plan::draw(&world);
    (plan.shape.regions, plan.shape.learners) = (world.pick(&[2, 3]), 3);
    // The other faults wait for nodes to catch up, which a move that is half done can put off for good.
    let kinds =
        [Kill, Pause, PauseClient, Isolate, Split, CutRegion, Lag, Noise, SlowDisk, WrongClock];
    plan.faults.retain(|kind| kinds.contains(kind));
    plan.faults.push(world.pick(&kinds));
    world.note(format_args!("{} faults of {:?}", plan.fault_count, plan.faults));
    let cluster = Cluster::found(world, plan.shape).await?;
    let (world, nemesis) = (&cluster.world, Nemesis::new(&cluster));
    let events = async {
        let faults = nemesis.rage(&plan.faults, plan.fault_count, STORM);
        join(faults, moves::meddle(&cluster, world.draw(1..=5), STORM)).await.0?;
        moves::move_primary(&cluster, world.pick(&Vec::from_iter(cluster.map().region_ids())))
            .await?;
        cluster.until_regions_keep_up().await
    };
    plan.load.during(&cluster, events).await?;
    cluster.verify().await
}

async fn run_cramped(world: World) -> Result<(), Violation> {
    world.cramp();
    let mut plan = Plan::draw(&world);
    if world.chance(0.3) {
        plan.add_storage(&world);
    }
    world.note(format_args!("{} faults of {:?}", plan.fault_count, plan.faults));
    let cluster = Cluster::found(world, plan.shape).await?;
    let nemesis = Nemesis::new(&cluster);
    let faults = async {
        nemesis.rage(&plan.faults, plan.fault_count, STORM).await?;
        cluster.until_regions_keep_up().await
    };
    plan.load.during(&cluster, faults).await?;
    audit::until_quiet(&cluster).await?;
    audit::until_pools_are_whole(&cluster).await?;
    cluster.verify().await
}

async fn run_service(world: World) -> Result<(), Violation> {
    let mut shape =
        Shape { regions: world.pick(&[1, 2, 2, 3]), learners: 3, ..Shape::draw(&world) };
    let mut load = Load { timeout: SERVED_WITHIN, think_ms: LONG_THINK_MS, ..Load::draw(&world) };
    if world.chance(0.15) {
        shape.storage_nodes = 8;
        load.mix.sizes = Data::MIN_SIZE..=3 * MAX_INLINE_BYTES as u64;
    }
    let kind = match world.seed() {
        FIRST_SLOW_DISK.. => Lone::SlowDisk,
        FIRST_RESETTING.. => Lone::Resetting,
        FIRST_WITHOUT_CLIENTS.. => Lone::WithoutClients,
        _ => world.pick(&Lone::ALL),
    };
    let cluster = Cluster::found(world, shape).await?;
    let trouble = async {
        sleep(cluster.world.draw_ms(0..4_000)).await;
        Nemesis::new(&cluster).trouble_one(kind).await
    };
    load.during(&cluster, trouble).await?;
    let is_served = |it: &Record| it.result().is_some() && it.ended - it.began <= SERVED_WITHIN;
    if let Some(call) = cluster.history().iter().find(|it| !is_served(it)) {
        return Err(Violation(format!(
            "one node was {kind:?}, and this was not served:\n  {call}"
        )));
    }
    cluster.verify().await
}

/// The command that runs one seed again.
pub fn repeat_command(seed: impl Display) -> String {
    format!("cargo run -p tidewater-simulator -- show {seed}")
}

struct Plan {
    shape: Shape,
    faults: Vec<Fault>,
    fault_count: usize,
    accidents: Vec<Accident>,
    load: Load,
}

impl Plan {
    fn draw(world: &World) -> Plan {
        let (mut shape, share) = (Shape::draw(world), world.pick(&[0.1, 0.3, 0.7]));
        let mut kinds = Fault::value_variants().to_vec();
        kinds.retain(|kind| !Fault::OF_BLOCKS.contains(kind) && !Fault::OF_MARKS.contains(kind));
        let mut faults = vec![world.pick(&kinds)];
        faults.extend(kinds.iter().filter(|_| world.chance(share)));
        let load = Load::draw(world);
        // The model forgets nothing, so history may be pruned only where nobody restores.
        if load.mix.weights.contains(&(Verb::Restore, 0)) {
            shape.retention = world.draw_ms(0..2_000);
        }
        Plan {
            shape,
            faults,
            fault_count: world.pick(&[3, 6, 12, 20]),
            accidents: Vec::new(),
            load,
        }
    }

    fn add_storage(&mut self, world: &World) {
        self.shape.storage_nodes = world.pick(&[3, 6, 8, 8, 8, 16]);
        self.shape.disks = world.pick(&[1, 1, 2]);
        // Long enough to be coded, at either width, about half of the time.
        let longest = if self.shape.storage_nodes > 8 { 1_200_000 } else { 500_000 };
        self.load.mix.sizes = Data::MIN_SIZE..=world.pick(&[10_000, longest]);
        self.add_block_faults(world);
    }

    fn add_block_faults(&mut self, world: &World) {
        let share = self.faults.len().div_ceil(2);
        self.faults.extend((0..=share).map(|_| world.pick(&Fault::OF_BLOCKS)));
    }

    fn add_accidents(&mut self, world: &World) {
        self.shape.storage_nodes = world.pick(&[3, 4, 4, 6, 8, 8]);
        self.shape.disks = world.pick(&[1, 1, 2]);
        self.shape.care = SHORT_CARE;
        // Two files in three have blocks. The archive has those that are coded.
        self.load.mix.sizes = Data::MIN_SIZE..=3 * MAX_INLINE_BYTES as u64;
        self.add_block_faults(world);
        let mut kinds = Accident::value_variants().to_vec();
        kinds.retain(|kind| kind.suits(&self.shape));
        self.accidents = (0..world.pick(&[1, 1, 2])).map(|_| world.pick(&kinds)).collect();
    }

    /// The short faults, under a load that goes on until every region has caught up.
    async fn storm(&self, cluster: &Cluster, nemesis: &Nemesis<'_>) -> Result<(), Violation> {
        let faults = async {
            nemesis.rage(&self.faults, self.fault_count, STORM).await?;
            cluster.until_regions_keep_up().await
        };
        self.load.during(cluster, faults).await?;
        if cluster.world.chance(BURST_SHARE) {
            bursts::run(cluster).await?;
        }
        Ok(())
    }

    async fn run_long(&self, cluster: &Cluster) -> Result<(), Violation> {
        let (archive, nemesis) = (Archive::save(cluster).await?, Nemesis::new(cluster));
        let faults = async {
            self.storm(cluster, &nemesis).await?;
            if cluster.map().retention > SHORT_RETENTION {
                cluster.set_map(ClusterMap { retention: SHORT_RETENTION, ..cluster.map() }).await?;
            }
            self.load.for_long().during(cluster, self.accidents(cluster, &nemesis)).await
        };
        tokio::select! {
            biased;
            Err(lie) = audit::watch_status(cluster, &archive) => return Err(lie),
            ended = faults => ended?,
        }
        cluster.verify().await?;
        audit::until_sound(cluster).await?;
        audit::until_dates_are_right(cluster).await?;
        audit::until_all_space_is_back(cluster).await?;
        audit::until_status_is_ok(cluster).await
    }

    async fn accidents(&self, cluster: &Cluster, nemesis: &Nemesis<'_>) -> Result<(), Violation> {
        for &accident in &self.accidents {
            cluster.until_storage_is_whole().await?;
            nemesis.cause(accident, &self.faults, cluster.world.pick(&[0, 2, 6])).await?;
            cluster.until_regions_keep_up().await?;
        }
        Ok(())
    }
}

/// Clients that race each other, all over the cluster.
#[derive(Debug, Clone)]
pub struct Load {
    /// What they do.
    pub mix: Mix,
    /// How many there are.
    pub clients: usize,
    /// The longest that one waits between two calls.
    pub think_ms: u64,
    /// How soon they give up on a call, until there have been a few unknown outcomes.
    pub timeout: Duration,
}

impl Load {
    fn draw(world: &World) -> Load {
        let mut mix =
            if world.chance(0.3) { Mix::default().with_several_users() } else { Mix::default() };
        for (verb, weight) in &mut mix.weights {
            let is_needed = matches!(verb, Verb::Save | Verb::MakeDir);
            *weight *= world.pick(&[u32::from(is_needed), 1, 1, 4]);
        }
        Load {
            mix,
            clients: world.draw(3..=6),
            think_ms: world.pick(&[20, 100, 300]),
            timeout: world.pick(&[Duration::from_millis(700), Duration::from_secs(3), TIMEOUT]),
        }
    }

    /// The same calls, further apart, and with no restores, since retention is short.
    fn for_long(&self) -> Load {
        let mut load = Load { think_ms: LONG_THINK_MS, ..self.clone() };
        load.mix.weights.retain(|&(verb, _)| verb != Verb::Restore);
        load
    }

    /// Keeps the clients busy until `events` are over.
    pub async fn during(
        &self,
        cluster: &Cluster,
        events: impl Future<Output = Result<(), Violation>>,
    ) -> Result<(), Violation> {
        let workload =
            Workload::after(&cluster.history(), self.mix.clone(), cluster.world.draw(0..=u64::MAX));
        let (unknowns, is_over) = Default::default();
        let race = Race { load: self, cluster, workload: workload.into(), unknowns, is_over };
        // The primary gets every other client, since only there are reads linearizable.
        let region =
            |client| if client % 2 == 0 { 0 } else { (client / 2 + 1) % cluster.shape.regions };
        let clients = (0..self.clients).map(|client| race.client(RegionId(region(client) as u8)));
        let events = async { events.await.map(|()| race.is_over.set(true)) };
        try_join(try_join_all(clients), events).await.map(drop)
    }
}

struct Race<'a> {
    load: &'a Load,
    cluster: &'a Cluster,
    workload: RefCell<Workload>,
    unknowns: Cell<usize>,
    is_over: Cell<bool>,
}

impl Race<'_> {
    async fn client(&self, region: RegionId) -> Result<(), Violation> {
        let world = &self.cluster.world;
        let mut caller = self.cluster.caller(region).await?;
        while !self.is_over.get() {
            let (user, op) = self.workload.borrow_mut().draw();
            let is_patient = self.unknowns.get() >= MAX_IMPATIENT_UNKNOWNS;
            let record = caller
                .call_as(user, op, if is_patient { TIMEOUT } else { self.load.timeout })
                .await;
            if record.ended - record.began > LONGEST_CALL {
                return Err(Violation(format!("a call was stuck:\n  {record}")));
            }
            self.unknowns.update(|count| count + usize::from(record.outcome == Outcome::Unknown));
            if record.is_applied() {
                self.workload.borrow_mut().applied(&record.user, &record.op);
            }
            if world.chance(TURNOVER) {
                caller = self.cluster.caller(region).await?;
            }
            // Half of the calls follow the last at once, when what it did is still settling.
            if world.chance(0.5) {
                sleep(world.draw_ms(0..=2 * self.load.think_ms)).await;
            }
        }
        Ok(())
    }
}
