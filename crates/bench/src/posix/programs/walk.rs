//! `du` of the whole tree, again and again. Nothing is asked twice in one walk.

use std::collections::BTreeSet;

use rand::seq::SliceRandom;

use super::Script;
use crate::fault::Checked;
use crate::posix::worker::Worker;
use crate::workload::Op;

pub(super) struct Walk;

impl Script for Walk {
    fn run(&self, worker: &mut Worker) -> Checked {
        worker.repeat(|worker| descend(worker, 0, 0));
        Ok(())
    }
}

/// Walks the ancestor of `directory` that is `level` below the top.
fn descend(worker: &mut Worker, directory: u64, level: u32) -> Option<()> {
    let tree = worker.tree();
    if level == tree.levels() {
        worker.list(directory)?;
        return tree.files_in(directory).try_for_each(|file| worker.stat(&worker.file(file)));
    }
    let mut children: Vec<_> = tree.children(directory, level).collect();
    let path = tree.ancestor(directory, level);
    let name = |&child: &u64| tree.ancestor(child, level + 1)[path.len() + 1..].to_owned();
    let names: BTreeSet<_> = children.iter().map(name).collect();
    worker.call(Op::List, |mount| mount.list(&path, &names))?;
    // Or all threads would walk in step, and each would find what another has just fetched.
    children.shuffle(&mut worker.dice);
    children.into_iter().try_for_each(|child| {
        worker.call(Op::Stat, |mount| mount.stat_directory(&tree.ancestor(child, level + 1)))?;
        descend(worker, child, level + 1)
    })
}
