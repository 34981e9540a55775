//! Writes a benchmark's tree straight into the stores of the metadata nodes, many times faster than
//! clients could make it. `scripts/bench-size` and `scripts/bench-crowd --aged` use it.
//!
//! The rows come from the real state machines, and go through the real store in the order of their keys.
//! Nothing is logged. So the cluster must be stopped, must hold nothing, and must have been up for a
//! second, within which all of the tree is dated. Each region must have one replica set, and
//! no node may be emptied afterwards, since it could catch up from the log alone.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::path::PathBuf;
use std::sync::mpsc::sync_channel;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use clap::Parser;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tidewater_bench::{Blueprint, Plan, Workload};
use tidewater_consensus::first_state_prefix;
use tidewater_deploy::{NodeConfig, Work};
use tidewater_kv::{Batch, KvError, MemoryState, State};
use tidewater_namespace::{Shard, clear_tally, coordinator, shard};
use tidewater_protocol::txn::{Effect, Prepare, Settle, Steps};
use tidewater_protocol::{
    Access, ClusterMap, Contents, CoordinatorEpoch, Date, DateOffset, DirId, Entry, File, FileId,
    GroupId, Layout, MAX_INLINE_BYTES, MAX_REPEATED_SPANS, Name, RegionId, ShardId, Span,
    SpanDigest, Stored, Time, Times, TxnId, VolumeId, Xattrs,
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const DIRECTORIES_MADE: Time = Time(1);
const FILES_MADE_WITHIN: Duration = Duration::from_millis(900);
const ROWS_PER_BATCH: usize = 16_384;
/// A full span at 10+4.
const SPAN_BYTES: u64 = 40 << 20;
/// As many as a fleet of 60,000 disks has, and above those of a dev cluster.
const ABSENT_VOLUMES: std::ops::Range<u32> = 10_000..164_000;
const STORE_BYTES: u64 = 256 << 20;
const LOG_BYTES: u64 = 256 << 20;

#[derive(Parser)]
struct Args {
    workload: PathBuf,
    /// The configuration of every metadata node
    #[arg(required = true)]
    nodes: Vec<PathBuf>,
    /// As for `tidewater bench`
    #[arg(long)]
    seed: u64,
    /// As for `tidewater bench`
    #[arg(long, default_value = "1")]
    scale: f64,
    /// As for `tidewater bench`
    #[arg(long)]
    top: String,
    /// How many groups are made at a time, each whole in memory
    #[arg(long, default_value = "3")]
    threads: std::num::NonZeroUsize,
}

struct Directory {
    parent: DirId,
    name: Name,
    id: DirId,
    /// Its number in the blueprint, if it holds files.
    number: Option<u64>,
}

struct Loader<'a> {
    map: &'a ClusterMap,
    blueprint: Blueprint,
    /// In the order of their ids.
    directories: Vec<Directory>,
    offset: DateOffset,
}

fn main() -> Result<()> {
    let Args { workload, nodes, seed, scale, top, threads } = Args::parse();
    let configs = nodes.iter().map(|it| NodeConfig::load(it)).collect::<Result<Vec<_>, _>>()?;
    let mut map = configs[0].founding.clone();
    ensure!(map.regions.iter().all(|it| it.sets.len() == 1), "a region has several replica sets");
    let all: BTreeSet<_> = map.regions.iter().flat_map(|region| region.sets.concat()).collect();
    let named = configs.iter().map(NodeConfig::id).collect::<Result<BTreeSet<_>, _>>()?;
    ensure!(all == named, "the cluster has other metadata nodes");
    let open = |config: &NodeConfig| {
        let Work::Meta(data_dir) = config.work()? else { bail!("that is no metadata node") };
        let (mark_dir, node) = (config.mark_dir.as_deref(), config.id()?);
        Ok(tidewater_consensus::open(
            data_dir,
            mark_dir,
            map.cluster,
            node,
            STORE_BYTES,
            LOG_BYTES,
        )?)
    };
    let disks = configs.iter().map(open).collect::<Result<Vec<_>>>()?;
    // A shard that knows of no other region queues no copies, as if they had all been made.
    map.regions.truncate(1);
    let map = &map;

    let date =
        Date(SystemTime::now().duration_since(SystemTime::UNIX_EPOCH)?.as_nanos().try_into()?);
    let workload = Workload::parse(&std::fs::read_to_string(&workload)?, scale)?;
    let blueprint = Blueprint::new(&Plan { seed, top, ..Plan::new(workload) });
    let directories = directories(map, &blueprint)?;
    let loader =
        Loader { map, blueprint, directories, offset: DateOffset::between(Time::ZERO, date) };

    let groups = [GroupId::Coordinator].into_iter().chain(map.shards.all().map(GroupId::Shard));
    let groups: Vec<_> = groups.collect();
    std::thread::scope(|scope| {
        let start_maker = |first| {
            let (loader, share) = (&loader, groups.iter().skip(first).step_by(threads.get()));
            let (sender, receiver) = sync_channel(0);
            scope.spawn(move || share.map(|&it| loader.rows(it)).all(|it| sender.send(it).is_ok()));
            receiver
        };
        let makers: Vec<_> = (0..threads.get()).map(start_maker).collect();
        for (group, maker) in groups.iter().zip(makers.iter().cycle()) {
            let batches = maker.recv()??;
            std::thread::scope(|scope| {
                let writers = disks.iter().map(|disks| {
                    scope.spawn(|| {
                        batches.iter().try_for_each(|it| disks.store.write(it.clone(), false))?;
                        disks.store.write(Batch::new(), true)
                    })
                });
                let writers: Vec<_> = writers.collect();
                writers.into_iter().try_for_each(|it| it.join().expect("a writer does not panic"))
            })?;
            eprintln!("{group} is loaded");
        }
        Ok(())
    })
}

/// The blueprint's directories and all those above them, with the ids that `mkdir` might have drawn.
fn directories(map: &ClusterMap, blueprint: &Blueprint) -> Result<Vec<Directory>> {
    let (mut all, mut dice) = (Vec::new(), SmallRng::seed_from_u64(map.cluster.0));
    let mut add = |parent: DirId, name: &str, number| {
        let id = parent.child(map.cluster, name.as_bytes(), dice.random());
        Name::new(name).map(|name| all.push(Directory { parent, name, id, number })).map(|()| id)
    };
    let mut parents = HashMap::new();
    for (number, path) in (0..).zip(blueprint.directories()) {
        let (above, last) = path.rsplit_once('/').context("the top must be an absolute path")?;
        let mut parent = DirId::ROOT;
        for name in above.split('/').skip(1) {
            let key = (parent, name.to_owned());
            parent = match parents.get(&key) {
                Some(&id) => id,
                None => *parents.entry(key).or_insert(add(parent, name, None)?),
            };
        }
        add(parent, last, Some(number))?;
    }
    all.sort_unstable_by_key(|directory| directory.id);
    ensure!(all.is_sorted_by(|a, b| a.id < b.id), "two directories drew the same id");
    Ok(all)
}

fn access(mode: u16) -> Access {
    Access {
        mode,
        uid: rustix::process::getuid().as_raw(),
        gid: rustix::process::getgid().as_raw(),
    }
}

/// A layout that takes as much room as a real one, and whose blocks do not exist.
fn hollow_layout(size: u64, dice: &mut SmallRng) -> Layout {
    let spans = (0..size).step_by(SPAN_BYTES as usize).map(|at| Span {
        volume: VolumeId(dice.random_range(ABSENT_VOLUMES)),
        len: (size - at).min(SPAN_BYTES) as u32,
        crc: dice.random(),
        digest: SpanDigest(dice.random()),
    });
    Layout { origin: RegionId(0), spans: spans.collect(), crc: dice.random() }
}

impl Directory {
    fn make(&self) -> Effect {
        Effect::MakeDir(self.id, self.parent, access(0o755))
    }

    fn link(&self) -> Effect {
        Effect::Put(self.parent, self.name.clone(), Entry::Directory(self.id))
    }
}

impl Loader<'_> {
    fn rows(&self, group: GroupId) -> Result<Vec<Batch>, KvError> {
        let (prefix, mut rows) = (first_state_prefix(group), Batch::new());
        let mut take_rows = |state: MemoryState| {
            let prefixed =
                |(key, value): (Bytes, _)| ([&prefix[..], &key].concat().into(), Some(value));
            state.scan(&[], &[u8::MAX]).try_for_each(|row| row.map(|row| rows.push(prefixed(row))))
        };
        if let GroupId::Shard(id) = group {
            let mut state = MemoryState::default();
            self.fill_shard(&mut state, id)?;
            clear_tally(&mut state);
            take_rows(state)?;
        } else {
            // One state of all its rows would take minutes to fill, and no directory needs another's.
            for directory in &self.directories {
                let (mut state, effects) =
                    (MemoryState::default(), [directory.make(), directory.link()]);
                coordinator::carry_out(&mut state, DIRECTORIES_MADE, &effects)?;
                take_rows(state)?;
            }
        }
        rows.sort_unstable_by(|a, b| a.0.cmp(&b.0));
        let mut rows = rows.into_iter();
        let batches =
            std::iter::repeat_with(|| rows.by_ref().take(ROWS_PER_BATCH).collect::<Batch>());
        Ok(batches.take_while(|batch| !batch.is_empty()).collect())
    }

    fn fill_shard(&self, state: &mut MemoryState, id: ShardId) -> Result<(), KvError> {
        let (mut shard, offset) = (Shard::load(id, self.map, state)?, self.offset);
        // Each effect is a transaction from before the coordinator's first leadership.
        let mut commit = |time, effect| {
            let txn = TxnId { leadership: CoordinatorEpoch(0), number: 0 };
            let prepare = Prepare { txn, commits_after: Time::ZERO, locks: Vec::new() };
            let settle = Settle { txn, time, offset, effects: vec![effect] };
            for (prepares, settles) in [(vec![prepare], vec![]), (vec![], vec![settle])] {
                let (leadership, sweep) = (txn.leadership, None);
                let steps = Steps { shard: id, leadership, number: 0, settles, sweep, prepares };
                shard.apply(state, &mut Time(0), offset, shard::Command::Steps(steps))?;
            }
            Ok::<_, KvError>(())
        };
        let is_here = |dir| self.map.shards.of(dir) == id;
        let own: Vec<_> = self.directories.iter().filter(|it| is_here(it.id)).collect();
        own.iter().try_for_each(|it| commit(DIRECTORIES_MADE, it.make()))?;
        let mut children = self.directories.iter().filter(|it| is_here(it.parent));
        children.try_for_each(|it| commit(DIRECTORIES_MADE, it.link()))?;

        let own: BTreeMap<_, _> = own.iter().filter_map(|it| Some((it.id, it.number?))).collect();
        let (mut dice, access) = (SmallRng::seed_from_u64(id.0.into()), access(0o644));
        for (dir, number) in own {
            let files: Vec<_> = self.blueprint.files(number).collect();
            let gap_ns = FILES_MADE_WITHIN.as_nanos() as u64 / files.len().max(1) as u64;
            let mut time = DIRECTORIES_MADE;
            for (name, mtime_ns, size) in files {
                // Regular times would compress better than real ones.
                time.0 += dice.random_range(1..=gap_ns.max(1));
                let id = FileId::new(id, time, dice.random());
                let contents = if size <= MAX_INLINE_BYTES as u64 {
                    let bytes: Bytes = (0..size).map(|_| dice.random::<u8>()).collect();
                    Contents::Inline { crc: tidewater_blocks::crc32c(&bytes), bytes }
                } else {
                    let layout = hollow_layout(size, &mut dice);
                    commit(time, Effect::Record(id, layout.clone()))?;
                    let layout = (layout.spans.len() <= MAX_REPEATED_SPANS).then_some(layout);
                    Contents::Stored(Stored { layout, ..Stored::of_size(size) })
                };
                let file = File {
                    id,
                    inherited: None,
                    link: None,
                    access,
                    times: Times { mtime_ns, atime_ns: None },
                    contents,
                    tail: None,
                    may_share_tail: false,
                    earlier_branches: Vec::new(),
                    pieces: None,
                    is_long_join: None,
                    appended: 0,
                    ever_appended: 0,
                    is_overwrite: false,
                    moved_size: 0,
                    cut_short: None,
                    saved_early: None,
                    awaited_by: None,
                    unchanged_since: None,
                    regions: None,
                    access_changes: Default::default(),
                    xattrs: Xattrs::default(),
                };
                let name = Name::new(name).expect("the blueprint's names are letters and digits");
                commit(time, Effect::Put(dir, name, Entry::File(file)))?;
            }
        }
        Ok(())
    }
}
