//! The mix of a workload file, such as the main job, as system calls.

use std::collections::{BTreeSet, VecDeque};

use rand::RngExt;

use super::Script;
use super::roaming::{self, Roaming};
use crate::fault::Checked;
use crate::job::{MISSES_PER_ROAMING, STATS_PER_ROAMING};
use crate::ledger::Pool;
use crate::posix::Scene;
use crate::posix::mount::{Expected, Mount, check_names};
use crate::posix::worker::Worker;
use crate::reads::LIST_LIMIT;
use crate::shape::{Skew, evenly};
use crate::tree::Tree;
use crate::workload::{Mix, Op};

pub(super) struct MixScript {
    mix: Mix,
    shared: Vec<String>,
    shared_skew: Skew,
    roaming: Option<Roaming>,
}

/// One thread's calls, and what it has made.
struct Job<'a> {
    script: &'a MixScript,
    home: String,
    /// Begins each of its names.
    prefix: String,
    serials: u64,
    /// By [`Pool`], oldest first.
    pools: [VecDeque<Item>; 3],
    /// The names in writes that did not succeed. The audit ignores them.
    doubts: BTreeSet<String>,
}

struct Item {
    directory: String,
    name: String,
    /// None for a directory.
    expected: Option<Expected>,
}

impl Item {
    fn path(&self) -> String {
        format!("{}/{}", self.directory, self.name)
    }
}

impl MixScript {
    pub fn prepare(scene: &Scene) -> Checked<MixScript> {
        let workload = &scene.plan.workload;
        let count = workload.traffic.shared_directories;
        let shared: Vec<_> = (0..count).map(|n| scene.plan.deep_directory("shared", n)).collect();
        shared.iter().try_for_each(|path| scene.mounts[0].make_directories(path))?;
        scene.make_homes()?;
        Ok(MixScript {
            mix: Mix::new(&workload.mix),
            shared,
            shared_skew: Skew::new(count as u64, workload.traffic.zipf),
            roaming: workload
                .has(Op::MoveDirectory)
                .then(|| Roaming::prepare(scene))
                .transpose()?,
        })
    }
}

impl Script for MixScript {
    fn run(&self, worker: &mut Worker) -> Checked {
        let mut job = Job {
            script: self,
            home: worker.scene.home_of(worker.thread),
            prefix: format!("{}-{}-", worker.scene.tag, worker.thread),
            serials: 0,
            pools: Default::default(),
            doubts: BTreeSet::new(),
        };
        let mut calls = worker.key;
        worker.repeat(|worker| {
            calls = calls.wrapping_add(1);
            job.call(worker, self.mix.at(evenly(calls)))
        });
        job.audit(worker.mount)
    }
}

impl Job<'_> {
    fn call(&mut self, worker: &mut Worker, op: Op) -> Option<()> {
        let (tree, dice) = (worker.tree(), &mut worker.dice);
        let (file, roamer) = (tree.pick_file(dice), dice.random_range(..roaming::DIRECTORIES));
        match (op, &self.script.roaming) {
            (Op::Stat, Some(roaming)) if dice.random_ratio(1, STATS_PER_ROAMING) => {
                worker.call(op, |mount| roaming.stat(mount, roamer, 0))
            }
            (Op::StatMissing, Some(roaming)) if dice.random_ratio(1, MISSES_PER_ROAMING) => {
                worker.call(op, |mount| roaming.stat(mount, roamer, 1))
            }
            (Op::MoveDirectory, Some(roaming)) => {
                worker.call(op, |mount| roaming.move_on(mount, roamer))
            }
            (Op::Stat | Op::Lookup, _) => {
                let (path, expected) = worker.file(file);
                worker.call(op, |mount| mount.stat(&path, expected))
            }
            (Op::StatMissing, _) => worker.stat_missing(&(tree.path(file) + ".absent")),
            (Op::Open, _) => {
                let (path, expected) = worker.file(file);
                worker.call(op, |mount| mount.open(&path, expected).map(drop))
            }
            (Op::List, _) => {
                let directory = tree.pick_directory(dice);
                worker.call(op, |mount| list_with_attributes(mount, tree, directory))
            }
            (Op::Read | Op::ReadRange, _) => {
                let file = tree.pick_file_with_contents(dice);
                match (op, worker.file(file)) {
                    (Op::Read, file) => worker.read(&file),
                    (_, file) => worker.read_range(&file),
                }
            }
            _ => self.change(worker, op),
        }
    }

    /// Does `op`, or if the job has nothing to do it to, makes such a thing.
    fn change(&mut self, worker: &mut Worker, op: Op) -> Option<()> {
        let [own, shared, _] = self.pools.each_ref().map(VecDeque::len);
        let pool = match op {
            Op::Mkdir | Op::Rmdir => Pool::Directories,
            Op::MoveOn | Op::Rename | Op::Remove if shared > own => Pool::Shared,
            _ => Pool::Own,
        };
        let is_making = matches!(op, Op::Publish | Op::Mkdir);
        let Some(item) = self.pools[pool as usize].pop_front_if(|_| !is_making) else {
            return self.make(worker, pool);
        };
        let (from, mut pool) = (item.path(), pool);
        self.doubts.insert(item.name.clone());
        let moved = match op {
            Op::Remove => worker.call(op, |mount| mount.remove(&from).map(|()| None))?,
            Op::Rmdir => worker.call(op, |mount| mount.remove_directory(&from).map(|()| None))?,
            _ => {
                let mut to = self.new_item(item.directory.clone(), item.expected);
                if op != Op::Rename {
                    let shared = self.script.shared_skew.pick(&mut worker.dice) as usize;
                    (to.directory, pool) = (self.script.shared[shared].clone(), Pool::Shared);
                }
                worker.call(op, |mount| mount.rename(&from, &to.path()).map(|()| Some(to)))?
            }
        };
        self.doubts.remove(&item.name);
        self.keep(pool, moved?)
    }

    fn make(&mut self, worker: &mut Worker, pool: Pool) -> Option<()> {
        if pool == Pool::Directories {
            let item = self.new_item(self.home.clone(), None);
            worker.call(Op::Mkdir, |mount| mount.make_directory(&item.path()))?;
            return self.keep(pool, item);
        }
        let mark = worker.new_mark(self.serials);
        let item = self.new_item(self.home.clone(), Some(Expected::Undated(mark)));
        worker.call(Op::Publish, |mount| mount.publish(&item.path(), mark))?;
        worker.meter.wrote(mark.size);
        self.keep(Pool::Own, item)
    }

    /// An item with a new name, which is in doubt until it is kept.
    fn new_item(&mut self, directory: String, expected: Option<Expected>) -> Item {
        self.serials += 1;
        let name = format!("{}{}", self.prefix, self.serials);
        self.doubts.insert(name.clone());
        Item { directory, name, expected }
    }

    fn keep(&mut self, pool: Pool, item: Item) -> Option<()> {
        self.doubts.remove(&item.name);
        self.pools[pool as usize].push_back(item);
        Some(())
    }

    /// Each directory must list just those of the job's names that it should, and each file must have its bytes.
    fn audit(&self, mount: &Mount) -> Checked {
        let items = || self.pools.iter().flatten();
        for directory in self.script.shared.iter().chain([&self.home]) {
            let mut names = mount.names(directory)?;
            names.retain(|name| name.starts_with(&self.prefix) && !self.doubts.contains(name));
            let held = items().filter(|item| item.directory == *directory);
            check_names(directory, &names, held.map(|item| &item.name))?;
        }
        items().try_for_each(|item| item.expected.map_or(Ok(()), |it| mount.read(&item.path(), it)))
    }
}

/// What `ls -l` does, but it stops asking for attributes where a listing by the library would.
fn list_with_attributes(mount: &Mount, tree: &Tree, directory: u64) -> Checked {
    let files = tree.files_in(directory);
    mount.list(&tree.directory_path(directory), files.clone().map(Tree::name))?;
    let stat = |file| mount.stat(&tree.path(file), Expected::Dated(tree.mark(file)));
    files.take(LIST_LIMIT as usize).try_for_each(stat)
}
