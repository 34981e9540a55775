//! What background work reads of the store, on a shard that has just been loaded.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use tidewater_kv::{Cache, KvError, MemoryState, Overlay, Rehearsal, Scan, Source, State, Write};
use tidewater_namespace::Shard;
use tidewater_namespace::shard::{Audience, Command};
use tidewater_protocol::reconcile::{FindPurged, Step};
use tidewater_protocol::upkeep::{Finished, Task};
use tidewater_protocol::write::Op;
use tidewater_protocol::{DateOffset, ShardId, Time};

use crate::world::*;

const FILES: u64 = 200;

/// A store that counts its gets and its scans.
#[derive(Default)]
struct Disk {
    rows: MemoryState,
    reads: AtomicUsize,
}

impl Source for Disk {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, KvError> {
        self.reads.fetch_add(1, Relaxed);
        Ok(self.rows.get(key)?.map(Bytes::from))
    }

    fn scan(&self, from: &[u8], to: &[u8]) -> Scan<'_> {
        self.reads.fetch_add(1, Relaxed);
        self.rows.scan(from, to)
    }

    fn may_wait(&self) -> bool {
        true
    }
}

struct Cold {
    disk: Arc<Disk>,
    state: Overlay,
    shard: Shard,
    now: Time,
}

impl Cold {
    /// A copy of shard 0.
    fn of(world: &World) -> Cold {
        let (Replica { state, now }, mut disk) = (&world.shards[0], Disk::default());
        for (key, value) in state.scan(&[], &[u8::MAX]).map(Result::unwrap) {
            disk.rows.write(&[&[0], &key[..]].concat(), Write::Put(&value));
        }
        let disk = Arc::new(disk);
        let state = Overlay::new(disk.clone(), Arc::new(Cache::new(64 << 20)), vec![0].into());
        Cold { shard: Shard::load(ShardId(0), &world.map, &state).unwrap(), disk, state, now: *now }
    }

    /// How often the store has been read since the last call.
    fn reads(&self) -> usize {
        self.disk.reads.swap(0, Relaxed)
    }

    fn rehearse<R>(&self, read: impl Fn(&Shard, &dyn State) -> Result<R, KvError>) -> R {
        let mut rehearsal = Rehearsal::default();
        loop {
            match rehearsal.run(&self.state, |state| read(&self.shard, state)) {
                Ok(result) => return result.unwrap(),
                Err(miss) => miss.fetch().unwrap(),
            }
        }
    }

    /// Returns how often the store was read before the shard would be locked, and how often while it is.
    fn apply(&mut self, command: Command) -> (usize, usize) {
        self.now = self.now.next();
        self.reads();
        self.rehearse(|it, state| it.rehearse(state, self.now, &command, Audience::Nobody));
        let fetched = self.reads();
        self.shard.apply(&mut self.state, &mut self.now, DateOffset::default(), command).unwrap();
        (fetched, self.reads())
    }
}

fn with_files() -> World {
    let mut world = World::new();
    for number in 1..=FILES {
        world.run(save(at(A, &number.to_string()), file(number))).unwrap();
    }
    for region in world.map.all_region_ids().collect::<Vec<_>>() {
        let chores = (0..).zip((1..=FILES).map(file)).collect();
        let done = Finished { chores, suspected: Time::ZERO, late_after: Duration::MAX };
        world.on_shard(0, Command::Upkeep(Task::Done(region, done)));
    }
    world
}

fn with_history() -> World {
    let mut world = with_files();
    for number in 1..=FILES {
        world.run(Op::Remove { at: at(A, &number.to_string()) }).unwrap();
    }
    world
}

#[test]
fn only_the_first_round_of_pruning_reads_the_store_while_nothing_is_due() {
    for world in [World::new(), with_history()] {
        let cold = Cold::of(&world);
        let round = || {
            cold.rehearse(|it, state| {
                it.has_history(state)?;
                it.files().unrelayed(state)?;
                it.held(state, None)?;
                it.needs_pruning(state, cold.now, Time::ZERO)
            }) || cold.shard.files().any_chore_due(&cold.state, Time::ZERO).unwrap()
        };
        assert!(!round() && cold.reads() > 0);
        assert!(!round());
        assert_eq!(cold.reads(), 0);
    }
}

#[test]
fn pruning_reads_little_but_each_version_and_its_record() {
    let mut cold = Cold::of(&with_history());
    let prune = |cold: &mut Cold| {
        let until = cold.rehearse(|it, state| it.next_prune(state, Time::MAX));
        let looked = cold.reads();
        let (fetched, locked) = cold.apply(Command::Prune(until));
        (looked + fetched, locked)
    };
    prune(&mut cold);
    for _ in 0..4 {
        let (fetched, locked) = prune(&mut cold);
        assert!((64..=66).contains(&fetched) && locked == 0, "{fetched} and {locked} reads");
    }
}

#[test]
fn a_pass_reads_one_row_for_each_file_in_each_step_and_none_under_the_lock() {
    let mut world = with_files();
    world.jump_shards_term(0);
    world.on_shard(0, Command::Reconcile(Step::Begin));
    let began = world.shard(0).files().progress().began.unwrap();
    let files = || (1..=FILES).map(file);
    let owners = files().map(|id| (id, Some((A, name("f"), began)))).collect();
    let listed = files().map(|id| (id, None)).collect();
    for step in [Step::Keep(began, listed), Step::Count(began, owners)] {
        let (fetched, locked) = Cold::of(&world).apply(Command::Reconcile(step));
        assert!(fetched < 2 * FILES as usize && locked == 0, "{fetched} and {locked} reads");
    }

    let cold = Cold::of(&world);
    let call = FindPurged { shard: ShardId(0), began, at: began, ids: files().collect() };
    cold.reads();
    cold.rehearse(|it, state| it.rehearse_purged(state, &call));
    assert_eq!(cold.reads(), FILES as usize);
    assert_eq!(cold.shard.purged(&cold.state, cold.now, &call).unwrap(), Some(Vec::new()));
    assert_eq!(cold.reads(), 0);
}
