//! Clients that all change directories at the same instant, and then use the paths that they made.
//!
//! Clients that each think for a while seldom have two transactions on one subtree under way at once,
//! and seldom return to a path that has just ceased to exist. Mistakes in the invalidation of cached
//! paths need both. Jobs that a scheduler starts together do both all the time.

use futures::future::{join_all, try_join_all};
use tidewater_protocol::RegionId;

use crate::check::Violation;
use crate::cluster::Cluster;
use crate::history::{Op, Record};
use crate::workload::{Mix, Verb, Workload};

/// The first values tried. With them 24 of 300 seeds caught `MissGrownSubtree`: see journal/simulator.md.
const CLIENTS: usize = 6;
const BURSTS: usize = 12;

/// Makes the bursts in the tree that the cluster's history has left.
pub async fn run(cluster: &Cluster) -> Result<(), Violation> {
    let weights = vec![(Verb::MakeDir, 4), (Verb::MoveDir, 3), (Verb::RemoveDir, 2)];
    let mix = Mix { weights, ..Mix::default() };
    let mut workload = Workload::after(&cluster.history(), mix, cluster.world.draw(0..=u64::MAX));
    let callers = try_join_all((0..CLIENTS).map(|_| cluster.caller(RegionId::FIRST))).await?;
    for _ in 0..BURSTS {
        let mut writes =
            join_all(callers.iter().map(|caller| caller.call(workload.draw().1))).await;
        let visits = callers.iter().zip(&writes).filter_map(|(caller, write)| {
            Some(caller.call(Op::List { path: write.op.paths().pop()?, recursive: false }))
        });
        join_all(visits).await;
        writes.retain(Record::is_applied);
        writes.sort_by_key(Record::time);
        writes.iter().for_each(|write| workload.applied(&write.user, &write.op));
    }
    Ok(())
}
