//! Times what one replica does with the main job's writes: decoding and applying them, and flushing their rows.
//!
//!     cargo run --release -p tidewater-namespace --example applying -- /dev/shm/applying
//!
//! It makes the entries that leaders would log, in rounds, and applies them to the real machines on the real store.
//! Between rounds it walks through some memory, as a node's other work does. The digest at the end is of the whole
//! store, so a change that only saves time leaves it as it was. See journal/applying-again.md.

#[path = "../../cli/src/allocator.rs"]
mod allocator;

use std::collections::{BTreeMap, VecDeque};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;
use std::time::{Duration, Instant};

use tidewater_kv::{
    Batch, Cache, Changes, CorruptionGuard, DiskStore, Overlay, Rehearsal, Source, State, Store,
};
use tidewater_namespace::coordinator::{self, Driver, Txn};
use tidewater_namespace::shard::usage::UsageStep;
use tidewater_namespace::{Coordinator, Shard, level, shard};
use tidewater_protocol::codec::{self, Since};
use tidewater_protocol::format::Level;
use tidewater_protocol::registry::StoragePolicy;
use tidewater_protocol::upkeep::{Finished, Task};
use tidewater_protocol::write::{Made, Mutate, NewContents, NewFile, Onto, Op, RequestId};
use tidewater_protocol::{
    ClientId, ClusterId, ClusterMap, DateOffset, DirId, FileId, GroupId, Layout, Name, Place,
    Region, RegionId, Resolved, ShardId, Span, Time, User, VolumeId,
};

#[global_allocator]
static ALLOCATOR: allocator::Allocator = allocator::Allocator;

const JOBS: usize = 20_000;
const SHARED_DIRECTORIES: usize = 64;

/// These are the writes of 500,000 calls a second.
const ROUND: Duration = Duration::from_millis(20);
const WRITES_PER_ROUND: usize = 130;
const ROUNDS: usize = 1500;

/// A thirty-second of the groups is flushed after so many rounds, and the regions report their copies after so many.
const FLUSH_ROUNDS: usize = 7;
const FLUSH_TURNS: usize = 32;
const COPY_ROUNDS: usize = 25;

struct Replica {
    map: ClusterMap,
    store: Arc<DiskStore>,
    shards: Vec<(Shard, Overlay)>,
    coordinator: (Coordinator, Overlay),
    driver: Option<Driver>,
    /// The directories that have been made since this was last emptied.
    made: Vec<DirId>,
    now: Time,
    serial: u64,
    other_work: Vec<u8>,
    applying: Duration,
    flushing: Duration,
}

impl Replica {
    fn new(directory: &str) -> Replica {
        let map = ClusterMap {
            cluster: ClusterId(1),
            version: 1,
            shards: 256.try_into().unwrap(),
            retention: Duration::ZERO,
            care: StoragePolicy::DEV,
            regions: ["east", "west", "north"].map(|name| Region::new(name, Vec::new())).into(),
            nodes: BTreeMap::new(),
            revoked: Default::default(),
            primary: Default::default(),
            epoch: Default::default(),
            level: Level::BASE,
            upgraded_at: None,
        };
        let store = DiskStore::open(CorruptionGuard::new(directory.into()), 400 << 20);
        let (store, cache) = (Arc::new(store.unwrap()), Arc::new(Cache::new(1 << 30)));
        let state = |number: u16| {
            let prefix = number.to_be_bytes().to_vec().into();
            let mut state = Overlay::new(store.clone(), cache.clone(), prefix);
            level::raise(&mut state, Level::BASE);
            state
        };
        let shard = |id, state: Overlay| (Shard::load(id, &map, &state).unwrap(), state);
        let shards = map.shards.all().map(|id| shard(id, state(id.0))).collect();
        let coordinator = state(256);
        let coordinator = (Coordinator::load(map.shards, &coordinator).unwrap(), coordinator);
        let (driver, made, serial, applying, flushing) = Default::default();
        let (now, other_work) = (Time::ZERO + Duration::from_hours(1), vec![0; 4 << 20]);
        Replica {
            map,
            store,
            shards,
            coordinator,
            driver,
            made,
            now,
            serial,
            other_work,
            applying,
            flushing,
        }
    }

    fn on_shards(&mut self, commands: &[(ShardId, shard::Command)]) -> Vec<shard::Output> {
        let entries: Vec<_> = commands.iter().map(|(id, it)| (id, codec::encode(it))).collect();
        self.other_work.chunks_mut(64).for_each(|line| line[0] = line[0].wrapping_add(1));
        let began = Instant::now();
        let apply = |(id, entry): &(&ShardId, Vec<u8>)| {
            let (shard, state) = &mut self.shards[usize::from(id.0)];
            let command = codec::decode(entry).unwrap();
            self.now = self.now.next();
            rehearse(state, |state| {
                shard.rehearse(state, self.now, &command, shard::Audience::Proposer)
            });
            shard.apply(state, &mut self.now, DateOffset::default(), command).unwrap()
        };
        let outputs = entries.iter().map(apply).collect();
        self.applying += began.elapsed();
        outputs
    }

    fn on_coordinator(&mut self, command: &coordinator::Command) {
        let (entry, began) = (codec::encode(command), Instant::now());
        let (coordinator, state) = &mut self.coordinator;
        let command = codec::decode(&entry).unwrap();
        self.now = self.now.next();
        rehearse(state, |state| coordinator.rehearse(state, self.now, &command));
        let output = coordinator.apply(state, 1, &mut self.now, DateOffset::default(), command);
        self.applying += began.elapsed();
        match (output.unwrap(), &mut self.driver) {
            (coordinator::Output::TookOver(new), driver) => *driver = Some(*new),
            (coordinator::Output::Advanced(verdicts), Some(driver)) => {
                driver.handle_verdicts(verdicts);
                driver.move_up(state).unwrap();
                while let Some((_, reply)) = driver.poll_answer() {
                    if let Some(Made::Directory(id)) = reply.unwrap().value.unwrap() {
                        self.made.push(id);
                    }
                }
            }
            (other, _) => panic!("{other:?}"),
        }
    }

    /// Logs `ops`, and the next steps of the transactions that are under way.
    fn round(&mut self, ops: Vec<(Op, DirId)>, mut commands: Vec<(ShardId, shard::Command)>) {
        let driver = self.driver.as_mut().unwrap();
        for (op, new_dir) in ops {
            self.serial += 1;
            let id = RequestId { first_sent: self.now, client: ClientId(1), sequence: self.serial };
            let request = Mutate::new(id, User::ROOT, op).split().0;
            if let GroupId::Shard(id) = request.group(self.map.shards) {
                let mutation = Since::in_base(Box::new(request));
                commands.push((id, shard::Command::Write { mutation, is_after_decisions: true }));
            } else {
                let (coordinator, state) = &self.coordinator;
                let txn = Txn::new(request, new_dir);
                driver.handle_request(coordinator, state, self.now, txn).unwrap();
            }
        }
        for id in driver.ready() {
            commands.push((id, shard::Command::Steps(driver.take_steps(id, &mut 0))));
        }
        let outputs = self.on_shards(&commands);
        let driver = self.driver.as_mut().unwrap();
        for ((_, command), output) in commands.into_iter().zip(outputs) {
            match (command, output) {
                (shard::Command::Steps(steps), shard::Output::Votes(votes)) => {
                    driver.handle_votes(steps, votes);
                }
                (_, shard::Output::Outcome(reply)) => _ = reply.unwrap().value.unwrap(),
                (_, output) => assert_ne!(output, shard::Output::MetIntent),
            }
        }
        if let Some(command) = driver.poll_command() {
            self.on_coordinator(&command);
        }
        self.now = self.now + ROUND;
    }

    fn make_dirs(&mut self, parent: &Resolved, numbers: std::ops::Range<usize>) -> Vec<Resolved> {
        let ids = numbers.map(|number| DirId(mix(number as u64)));
        let op = |id: DirId| (Op::MakeDir { at: place(parent, id.0), mode: 0o755 }, id);
        for ids in Vec::from_iter(ids).chunks(1000) {
            self.round(ids.iter().copied().map(op).collect(), Vec::new());
            while !self.driver.as_ref().unwrap().is_idle() {
                self.round(Vec::new(), Vec::new());
            }
        }
        let ids = std::mem::take(&mut self.made).into_iter();
        ids.map(|id| Resolved { id, via: [&parent.via[..], &[id]].concat(), at: self.now })
            .collect()
    }

    /// What the other regions say once they have copied all that is queued.
    fn copies(&self, turn: usize) -> Vec<(ShardId, shard::Command)> {
        let mut commands = Vec::new();
        for id in self.map.shards.all().skip(turn).step_by(COPY_ROUNDS) {
            let (shard, state) = &self.shards[usize::from(id.0)];
            for region in [RegionId(1), RegionId(2)] {
                let chores = shard.files().chores(state, region, 0).map(Result::unwrap);
                let chores = chores.map(|it| (it.number, it.file)).collect();
                let done = Finished { chores, suspected: Time::ZERO, late_after: Duration::MAX };
                commands.push((id, shard::Command::Upkeep(Task::Done(region, done))));
            }
        }
        commands
    }

    fn flush(&mut self, turn: usize, turns: usize) {
        let (began, mut batch) = (Instant::now(), Batch::new());
        let states = self.shards.iter_mut().map(|it| &mut it.1).chain([&mut self.coordinator.1]);
        let mut states: Vec<_> = states.skip(turn).step_by(turns).collect();
        let changes: Vec<_> = states.iter_mut().map(|it| it.begin_flush(self.now.0)).collect();
        changes.iter().for_each(|it| it.add_to(&mut batch));
        self.store.write(batch, true).unwrap();
        changes.iter().for_each(Changes::written);
        states.iter_mut().for_each(|it| it.end_flush());
        drop(changes);
        self.flushing += began.elapsed();
    }
}

fn rehearse<R>(state: &Overlay, read: impl Fn(&dyn State) -> R) {
    let mut rehearsal = Rehearsal::default();
    while let Err(miss) = rehearsal.run(state, &read) {
        miss.fetch().unwrap();
    }
}

fn mix(number: u64) -> u64 {
    let number = (number + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    (number ^ number >> 29).wrapping_mul(0xbf58_476d_1ce4_e5b9)
}

fn place(dir: &Resolved, number: u64) -> Place {
    Place { dir: dir.clone(), name: Name::new(format!("f-{number:x}")).unwrap() }
}

fn main() {
    let directory = std::env::args().nth(1).expect("a directory for the store, which is removed");
    assert!(!std::fs::exists(&directory).unwrap(), "{directory} must be new");
    let mut replica = Replica::new(&directory);
    let count = |id| (id, shard::Command::Usage(UsageStep::Count));
    replica.on_shards(&Vec::from_iter(replica.map.shards.all().map(count)));
    replica.on_coordinator(&coordinator::Command::TakeOver { term: 1 });
    let deeper = |parent, depth| replica.make_dirs(&parent, depth..depth + 1).remove(0);
    let top = (0..3).fold(Resolved::handle(DirId::ROOT), deeper);
    let dirs = replica.make_dirs(&top, 3..3 + SHARED_DIRECTORIES + JOBS);
    let (shared, jobs) = dirs.split_at(SHARED_DIRECTORIES);
    replica.flush(0, 1);

    // Files wait some seconds for their next write, in the jobs' directories or in shared ones.
    let (mut own, mut moved) = (VecDeque::<Place>::new(), VecDeque::<Place>::new());
    for round in 0..2 * ROUNDS {
        if round == ROUNDS {
            (replica.applying, replica.flushing) = Default::default();
        }
        let op = |number: u64| {
            let dice = mix(number) >> 8;
            let op = match number % 126 {
                0..25 if own.len() > 20_000 => {
                    let to = place(&shared[(dice % 8 * (dice / 8 % 9)) as usize], number);
                    moved.push_back(to.clone());
                    let from = own.pop_front().unwrap();
                    Op::Move { from, to, replace: true, maybe_directory: false }
                }
                25..30 if own.len() > 20_000 => {
                    let from = own.pop_front().unwrap();
                    let to = place(&from.dir, number);
                    own.push_back(to.clone());
                    Op::Move { from, to, replace: true, maybe_directory: false }
                }
                30..53 if moved.len() > 10_000 => Op::Remove { at: moved.pop_front().unwrap() },
                53..76 if own.len() > 20_000 => Op::Remove { at: own.pop_front().unwrap() },
                _ => {
                    let at = place(&jobs[dice as usize % JOBS], number);
                    let id = FileId::new(replica.map.shards.of(at.dir.id), replica.now, dice);
                    let digest = Default::default();
                    let spans = vec![Span { volume: VolumeId(1), len: 5000, crc: !0, digest }];
                    let layout = Layout { origin: RegionId::FIRST, crc: !0, spans };
                    own.push_back(at.clone());
                    let file = NewFile::new(id, NewContents::Stored(layout));
                    Op::Save { at, file, onto: Onto::Nothing }
                }
            };
            (op, DirId::ROOT)
        };
        let numbers = round * WRITES_PER_ROUND..(round + 1) * WRITES_PER_ROUND;
        let ops = numbers.map(|it| it as u64).map(op).collect();
        replica.round(ops, replica.copies(round % COPY_ROUNDS));
        if round % FLUSH_ROUNDS == 0 {
            replica.flush(round / FLUSH_ROUNDS % FLUSH_TURNS, FLUSH_TURNS);
        }
    }
    let [applying, flushing] = [replica.applying, replica.flushing]
        .map(|it| it.as_secs_f64() * 1e6 / (ROUNDS * WRITES_PER_ROUND) as f64);
    replica.flush(0, 1);
    let mut digest = DefaultHasher::new();
    replica.store.scan(&[0], &[2]).for_each(|row| row.unwrap().hash(&mut digest));
    println!(
        "µs a write: {applying:.2} to apply, {flushing:.2} to flush; digest {:x}",
        digest.finish()
    );
    drop(replica);
    std::fs::remove_dir_all(directory).unwrap();
}
