//! What one seed means: a cluster, a workload and faults, all drawn from it.
//!
//! Each seed leaves out many kinds of call and of fault, so that those it keeps meet more often.

use std::cell::{Cell, RefCell};
use std::fmt::Display;
use std::time::Duration;

use clap::ValueEnum;
use futures::future::{try_join, try_join_all};
use tidewater_protocol::RegionId;
use tokio::time::sleep;

use crate::bursts;
use crate::check::Violation;
use crate::cluster::{Cluster, PATIENCE, Shape};
use crate::faults::{Fault, Nemesis};
use crate::history::{Data, Outcome};
use crate::sharing;
use crate::sim::{Detail, Report, World};
use crate::workload::{Mix, Verb, Workload};

/// The time within which faults begin.
const STORM: Duration = Duration::from_secs(8);

/// No run of faults lasts this long, so a call that does was waiting for something else.
const LONGEST_CALL: Duration = Duration::from_secs(60);

/// Each unknown outcome can double the checkers' work, so after this many the clients turn patient.
const MAX_IMPATIENT_UNKNOWNS: usize = 6;

/// The chance that a client is replaced by a new one after a call.
const TURNOVER: f64 = 0.02;

/// The share of the seeds in which [`bursts`] follow the faults.
const BURST_SHARE: f64 = 0.5;

/// From this seed on, clusters have storage nodes and files have blocks. That makes a run cost many
/// times as much, and would only dilute the search for mistakes in the tree.
pub const FIRST_WITH_STORAGE: u64 = 1_000_000_000;

/// From this seed on, the clients append to, lock and claim the same files: see [`sharing`].
pub const FIRST_SHARING: u64 = 3_000_000_000;

/// Runs one seed.
pub fn run(seed: u64, detail: Detail) -> Report {
    if seed >= FIRST_SHARING {
        return World::run(seed, detail, run_sharing);
    }
    World::run(seed, detail, async |world| {
        let mut plan = Plan::draw(&world);
        if seed >= FIRST_WITH_STORAGE {
            plan.add_storage(&world);
        }
        world.note(format_args!("{} faults of {:?}", plan.fault_count, plan.faults));
        let cluster = Cluster::found(world, plan.shape).await?;
        let nemesis = Nemesis::new(&cluster);
        plan.load.during(&cluster, nemesis.rage(&plan.faults, plan.fault_count, STORM)).await?;
        if cluster.world.chance(BURST_SHARE) {
            bursts::run(&cluster).await?;
        }
        cluster.verify().await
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

/// The command that runs one seed again.
pub fn repeat_command(seed: impl Display) -> String {
    format!("cargo run -p tidewater-lab -- show {seed}")
}

struct Plan {
    shape: Shape,
    faults: Vec<Fault>,
    fault_count: usize,
    load: Load,
}

impl Plan {
    fn draw(world: &World) -> Plan {
        let (mut shape, share) = (Shape::draw(world), world.pick(&[0.1, 0.3, 0.7]));
        let mut kinds = Fault::value_variants().to_vec();
        kinds.retain(|kind| !Fault::OF_BLOCKS.contains(kind));
        let mut faults = vec![world.pick(&kinds)];
        faults.extend(kinds.iter().filter(|_| world.chance(share)));
        let load = Load::draw(world);
        // The model forgets nothing, so history may be pruned only where nobody restores.
        if load.mix.weights.contains(&(Verb::Restore, 0)) {
            shape.retention = world.draw_ms(0..2_000);
        }
        Plan { shape, faults, fault_count: world.pick(&[3, 6, 12, 20]), load }
    }

    fn add_storage(&mut self, world: &World) {
        self.shape.storage_nodes = world.pick(&[3, 6, 8, 8, 8, 16]);
        self.shape.disks = world.pick(&[1, 1, 2]);
        // Long enough to be coded, at either width, about half of the time.
        let longest = if self.shape.storage_nodes > 8 { 1_200_000 } else { 500_000 };
        self.load.mix.sizes = Data::MIN_SIZE..=world.pick(&[10_000, longest]);
        let share = self.faults.len().div_ceil(2);
        self.faults.extend((0..=share).map(|_| world.pick(&Fault::OF_BLOCKS)));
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
            timeout: world.pick(&[Duration::from_millis(700), Duration::from_secs(3), PATIENCE]),
        }
    }

    /// Keeps the clients busy until `events` are over.
    pub async fn during(
        &self,
        cluster: &Cluster,
        events: impl Future<Output = Result<(), Violation>>,
    ) -> Result<(), Violation> {
        let workload = Workload::new(self.mix.clone(), cluster.world.draw(0..=u64::MAX));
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
                .call_as(user, op, if is_patient { PATIENCE } else { self.load.timeout })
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
