//! Times the real registry with imaginary storage nodes: three regions of 1,084 machines with 24 disks each,
//! or as many machines as the argument says. Each line is a step, with its median and its longest time.
//!
//! `tick` and `plan` run four times a second. Only `apply`, `copy`, `opening`, `changes` and `volume page` hold a lock.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use serde::Serialize;
use tidewater_protocol::fetch::claim;
use tidewater_protocol::registry::{Care, DiskReport, Heartbeat, VolumeChanges};
use tidewater_protocol::volume::{GetVolumes, OpenVolumes, Probe};
use tidewater_protocol::{
    ClusterId, ClusterMap, DiskId, Node, NodeId, NodeKind, Region, RegionId, VolumeId, codec,
};
use tidewater_store::MemoryState;
use tidewater_tree::Registry;
use tidewater_tree::registry::{Census, Command, Survey, log_entries};

const REGIONS: u32 = 3;
const MACHINES_IN_A_RACK: u32 = 10;
const DISKS_EACH: u64 = 24;
const DISK_BYTES: u64 = 20_000_000_000_000;
const EAST: RegionId = RegionId::PRIMARY;

struct World {
    registry: Registry,
    state: MemoryState,
    census: Census,
    heartbeats: Vec<Heartbeat>,
    plans: u64,
    times: Times,
}

#[derive(Default)]
struct Times(BTreeMap<&'static str, Vec<Duration>>);

impl Times {
    fn time<T>(&mut self, step: &'static str, work: impl FnOnce() -> T) -> T {
        let (began, result) = (Instant::now(), work());
        self.0.entry(step).or_default().push(began.elapsed());
        result
    }

    fn print(&mut self, title: &str) {
        println!("{title}");
        for (step, mut times) in std::mem::take(&mut self.0) {
            times.sort_unstable();
            let (count, median, longest) =
                (times.len(), times[times.len() / 2], times[times.len() - 1]);
            println!("  {step:<14}{count:>7} times{median:>12.2?}{longest:>12.2?}");
        }
    }
}

impl World {
    fn new(machines: u32) -> World {
        let ids = (1..=machines * REGIONS).map(NodeId);
        let node = |id: NodeId| Node {
            name: format!("storage-{id}"),
            region: RegionId(((id.0 - 1) / machines) as u8),
            kind: NodeKind::Storage,
            rack: Some(format!("rack-{}", id.0 / MACHINES_IN_A_RACK)),
            address: format!("storage-{id}.example.com:7200"),
        };
        let map = ClusterMap {
            cluster: ClusterId(1),
            version: 1,
            shards: 256.try_into().expect("that is the usual number"),
            retention: ClusterMap::DEFAULT_RETENTION,
            care: Care::DEV,
            regions: (0..REGIONS).map(|id| Region::new(id.to_string(), Vec::new())).collect(),
            nodes: ids.clone().map(|id| (id, node(id))).collect(),
            revoked: Default::default(),
        };
        let heartbeat = |node| {
            let empty = |number| DiskReport::empty(DiskId(claim(node, number)), DISK_BYTES);
            let disks = (0..DISKS_EACH).map(|it| DiskReport { checked: true, ..empty(it) });
            Heartbeat { node, disks: disks.collect(), accepts_new_disks: false, sizes: Vec::new() }
        };
        let (state, census, plans, times) = <(MemoryState, _, _, _)>::default();
        let registry = Registry::load(&map, &state).expect("memory does not fail");
        World { registry, state, census, heartbeats: ids.map(heartbeat).collect(), plans, times }
    }

    /// Lets time pass in which the first `silent` machines are not heard. Each plan is carried out.
    fn run(&mut self, title: &str, seconds: u64, silent: usize) {
        let World { registry, state, census, heartbeats, plans, times } = self;
        let mut amendments = 0;
        for _ in 0..Duration::from_secs(seconds).div_duration_f64(Census::TICK) as u64 {
            for heartbeat in &heartbeats[silent..] {
                times.time("heartbeat", || census.hear(registry.map(), heartbeat));
            }
            times.time("copy census", || census.clone());
            times.time("tick", || registry.tick(census));
            loop {
                *plans += 1;
                // A copy that is in use makes changes dearer.
                let copy = times.time("copy", || registry.clone());
                let plan = times.time("plan", || copy.survey(census).plan(*plans));
                if plan.is_empty() {
                    break;
                }
                amendments += plan.len();
                for entry in log_entries(plan) {
                    times.time("apply", || registry.apply(state, Command::Amend(entry)));
                }
            }
        }
        let open = OpenVolumes::new(EAST, Default::default());
        let sizes = [
            self.ask("health", |it| it.health(EAST, EAST, &Probe::default())),
            self.ask("disks", |it| it.disks(EAST)),
            self.ask("opening", |it| it.opening(&open, 7)),
            self.ask("volume page", |it| {
                it.volumes(&GetVolumes { region: EAST, around: VolumeId(0) })
            }),
            self.ask("changes", |it| it.changes(&VolumeChanges { after: 0 })),
        ];
        let volumes =
            self.registry.survey(&self.census).health(EAST, EAST, &Probe::default()).volumes;
        self.times.print(&format!("{title}: {amendments} amendments, {volumes} volumes"));
        println!("  bytes of replies: {}", sizes.join(", "));
    }

    fn ask<T: Serialize>(&mut self, call: &'static str, ask: impl Fn(Survey) -> T) -> String {
        let survey = self.registry.survey(&self.census);
        let sizes = (0..5).map(|_| codec::size(&self.times.time(call, || ask(survey))));
        format!("{call} {}", sizes.max().unwrap_or(0))
    }
}

fn main() {
    let machines = std::env::args().nth(1).map_or(1084, |it| it.parse().expect("a number"));
    let mut world = World::new(machines);
    println!("the map has {} bytes", codec::size(world.registry.map()));
    world.run("founding", 1, 0);
    world.run("at rest", 3, 0);
    world.run("a machine dies", 12, 1);
    world.run("a twentieth of a region dies", 12, machines as usize / 20);
    world.run("all its storage is silent", 3, machines as usize);
    let (map, state) = (world.registry.map(), &world.state);
    world.times.time("load", || Registry::load(map, state)).expect("memory does not fail");
    world.times.print("a replica starts");
}
