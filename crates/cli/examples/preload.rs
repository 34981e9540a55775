//! Writes a benchmark's tree straight into the store of a metadata node, many times faster than
//! clients could make it. `scripts/bench-size` uses it.
//!
//! The rows come from the real state machines, and go through the real store in the order of their keys.
//! Nothing is logged. So the cluster must be stopped, must hold nothing, and must have been up for a
//! second, within which all of the tree is dated. And it must have one
//! metadata node, since another replica could catch up from the log alone.

use std::collections::{BTreeMap, HashMap};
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
use tidewater_namespace::{Shard, coordinator, shard};
use tidewater_protocol::txn::{Effect, Prepare, Settle, Steps};
use tidewater_protocol::{
    Access, ClusterMap, Contents, CoordinatorEpoch, Date, DateOffset, DirId, Entry, File, FileId,
    GroupId, Name, ShardId, Time, Times, TxnId, Xattrs,
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const DIRECTORIES_MADE: Time = Time(1);
const FILES_MADE_WITHIN: Duration = Duration::from_millis(900);
const ROWS_PER_BATCH: usize = 16_384;
const STORE_BYTES: u64 = 256 << 20;
const LOG_BYTES: u64 = 256 << 20;

#[derive(Parser)]
struct Args {
    /// The node's configuration
    node: PathBuf,
    workload: PathBuf,
    /// As for `tidewater bench`
    #[arg(long)]
    seed: u64,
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
    let Args { node, workload, seed, top, threads } = Args::parse();
    let config = NodeConfig::load(&node)?;
    let (node, map) = (config.id()?, &config.founding);
    let Work::Meta(data_dir) = config.work()? else { bail!("that is no metadata node") };
    let all = map.regions.iter().flat_map(|region| region.sets.concat());
    ensure!(all.eq([node]), "the cluster has other metadata nodes");
    let disks = tidewater_consensus::open(
        data_dir,
        config.mark_dir.as_deref(),
        map.cluster,
        node,
        STORE_BYTES,
        LOG_BYTES,
    )?;

    let date =
        Date(SystemTime::now().duration_since(SystemTime::UNIX_EPOCH)?.as_nanos().try_into()?);
    let workload = Workload::parse(&std::fs::read_to_string(&workload)?, 1.0)?;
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
            maker.recv()??.into_iter().try_for_each(|batch| disks.store.write(batch, false))?;
            disks.store.write(Batch::new(), true)?;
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
            let files: Vec<_> = self.blueprint.empty_files(number).collect();
            let gap_ns = FILES_MADE_WITHIN.as_nanos() as u64 / files.len().max(1) as u64;
            let mut time = DIRECTORIES_MADE;
            for (name, mtime_ns) in files {
                // Regular times would compress better than real ones.
                time.0 += dice.random_range(1..=gap_ns.max(1));
                let file = File {
                    id: FileId::new(id, time, dice.random()),
                    inherited: None,
                    link: None,
                    access,
                    times: Times { mtime_ns, atime_ns: None },
                    contents: Contents::Inline { bytes: Bytes::new(), crc: 0 },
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
