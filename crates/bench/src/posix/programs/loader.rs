//! A data loader. Each epoch is a new shuffle of the data set, of which each thread reads its own share.

use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;

use super::Script;
use crate::fault::Checked;
use crate::posix::worker::Worker;
use crate::shape::derive;

pub(super) struct Loader;

impl Script for Loader {
    fn run(&self, worker: &mut Worker) -> Checked {
        let plan = &worker.scene.plan;
        let (mut order, mut epoch): (Vec<_>, _) = ((0..plan.workload.tree.files).collect(), 0);
        let first = worker.number as usize % order.len();
        worker.repeat(|worker| {
            epoch += 1;
            order.shuffle(&mut SmallRng::seed_from_u64(derive(plan.seed, epoch)));
            let mut share = order[first..].iter().step_by(plan.clients);
            share.try_for_each(|&file| worker.read(&worker.file(file)))
        });
        Ok(())
    }
}
