//! Times the real registry with imaginary storage nodes, and no network: three regions of 500 machines with 40 disks each,
//! or as many machines as the argument says. Each line is a step, with its median and its longest time.
//!
//! Only `heartbeat`, `tick`, `apply` and `snapshot` hold a lock.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tidewater_kv::MemoryState;
use tidewater_namespace::Registry;
use tidewater_namespace::registry::{Command, DiskLiveness, log_entries};
use tidewater_protocol::fetch::claim;
use tidewater_protocol::registry::{DiskReport, Heartbeat, StoragePolicy, VolumeChanges};
use tidewater_protocol::volume::{OpenVolumes, Probe};
use tidewater_protocol::{
    ClusterId, ClusterMap, DiskId, Node, NodeId, NodeKind, Region, RegionId, Time, codec,
};

const REGIONS: u32 = 3;
const MACHINES_IN_A_RACK: u32 = 20;
const DISKS_EACH: u64 = 40;
const DISK_BYTES: u64 = 20_000_000_000_000;
const EAST: RegionId = RegionId::FIRST;

struct World {
    registry: Registry,
    state: MemoryState,
    census: Arc<DiskLiveness>,
    heartbeats: Vec<Heartbeat>,
    plans: u64,
    mirrored_version: u64,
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
            rack: Some(format!("rack-{}", (id.0 - 1) / MACHINES_IN_A_RACK)),
            address: format!("storage-{id}.example.com:7200"),
        };
        let map = ClusterMap {
            cluster: ClusterId(1),
            version: 1,
            shards: 256.try_into().expect("that is the usual number"),
            retention: ClusterMap::DEFAULT_RETENTION,
            care: StoragePolicy::DEV,
            regions: (0..REGIONS).map(|id| Region::new(id.to_string(), Vec::new())).collect(),
            nodes: ids.clone().map(|id| (id, node(id))).collect(),
            revoked: Default::default(),
            primary: Default::default(),
            epoch: Default::default(),
            level: Default::default(),
            upgraded_at: None,
        };
        let heartbeat = |node| {
            let empty = |number| DiskReport::empty(DiskId(claim(node, number)), DISK_BYTES);
            let disks =
                (0..DISKS_EACH).map(|it| DiskReport { checked: true, ..empty(it) }).collect();
            let (sequence, accepts_new_disks, tide_mark) = Default::default();
            Heartbeat { node, sequence, is_whole: true, disks, accepts_new_disks, tide_mark }
        };
        let (state, census, plans, mirrored_version, times) =
            <(MemoryState, _, _, _, _)>::default();
        let registry = Registry::load(&map, &state).expect("memory does not fail");
        let heartbeats = ids.map(heartbeat).collect();
        World { registry, state, census, heartbeats, plans, mirrored_version, times }
    }

    /// Lets time pass in which the first `silent` machines are not heard. Each plan is carried out.
    fn run(&mut self, title: &str, seconds: u64, silent: usize) {
        let World { registry, state, census, heartbeats, plans, times, .. } = self;
        let (mut amendments, mut settled) = (0, None);
        for _ in 0..Duration::from_secs(seconds).div_duration_f64(DiskLiveness::TICK) as u64 {
            for heartbeat in &heartbeats[silent..] {
                times.time("heartbeat", || Arc::make_mut(census).hear(registry.map(), heartbeat));
            }
            times.time("copy census", || DiskLiveness::clone(census));
            times.time("tick", || registry.tick(Arc::make_mut(census)));
            while settled != Some(registry.survey(census).plan_inputs()) {
                *plans += 1;
                // A snapshot that is in use makes changes dearer.
                let snapshot = times.time("snapshot", || registry.snapshot(census.clone()));
                let plan = times.time("plan", || snapshot.survey().plan(*plans));
                settled = plan.is_empty().then(|| snapshot.survey().plan_inputs());
                amendments += plan.len();
                for entry in log_entries(plan) {
                    times
                        .time("apply", || registry.apply(state, Time::ZERO, Command::Amend(entry)));
                }
            }
        }
        let survey = registry.survey(census);
        let open = OpenVolumes { region: EAST, avoid_nodes: Vec::new(), avoid_disks: Vec::new() };
        for random in 0..5 {
            times.time("health", || survey.health(EAST, EAST, &Probe::default()));
            times.time("disks ever", || survey.disks_ever(EAST));
            times.time("opening", || survey.opening(&open, claim(NodeId(1), random)));
        }
        let [(whole, _), (edits, version)] = [false, true].map(|it| self.mirror(it));
        self.mirrored_version = version;
        self.times.print(&format!(
            "{title}: {amendments} amendments. A mirror reads {edits} bytes, or {whole} without edits"
        ));
    }

    /// How many bytes a mirror reads to catch up, and the version that it reaches.
    fn mirror(&self, takes_edits: bool) -> (usize, u64) {
        let (mut bytes, mut after) = (0, self.mirrored_version);
        loop {
            let changes = self.registry.survey(&self.census).changes(&VolumeChanges {
                after,
                takes_edits: takes_edits && self.mirrored_version > 0,
            });
            (bytes, after) = (bytes + codec::size(&changes), changes.version);
            if changes.is_last() {
                return (bytes, after);
            }
        }
    }
}

fn main() {
    let machines = std::env::args().nth(1).map_or(500, |it| it.parse().expect("a number"));
    let mut world = World::new(machines);
    let (map, heartbeat) = (codec::size(world.registry.map()), codec::size(&world.heartbeats[0]));
    println!("the map has {map} bytes, and a whole heartbeat {heartbeat}");
    world.run("founding", 1, 0);
    world.run("at rest", 30, 0);
    world.run("a rack dies", 12, MACHINES_IN_A_RACK as usize);
    let (map, state) = (world.registry.map(), &world.state);
    world.times.time("load", || Registry::load(map, state)).expect("memory does not fail");
    world.times.print("a replica starts");
}
