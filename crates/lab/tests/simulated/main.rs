//! Whole clusters in the simulator. Whatever a scenario asserts itself, `Cluster::run` then checks
//! that nothing is left pending, and that the model explains every answer that any client got.
//!
//! `TIDEWATER_DETAIL=logs` or `=frames` makes the trace of a failed scenario tell more.

mod contents;
mod disks;
mod failover;
mod hostile;
mod many_sets;
mod no_majority;
mod old_regions;
mod one_client;
mod paths;
mod patience;
mod races;
mod regions;
mod regressions;
mod repeats;
mod seeds;
mod spreading;
mod status;

use std::ops::{ControlFlow, Range};

use tidewater_lab::check::Violation;
use tidewater_lab::cluster::{Cluster, Shape};
use tidewater_lab::sweep::{cores, sweep};
use tidewater_protocol::RegionId;

const EAST: RegionId = RegionId::PRIMARY;
const WEST: RegionId = RegionId(1);
const NORTH: RegionId = RegionId(2);

/// Runs a scenario once for each seed, which varies the timing, the leaders and the shards.
fn check(
    seeds: Range<u64>,
    shape: Shape,
    scenario: impl AsyncFn(&Cluster) -> Result<(), Violation> + Sync,
) {
    let run = |seed| Cluster::run(seed, shape.clone(), &scenario);
    sweep(seeds, cores(), run, |_, report| {
        report.assert_passed();
        ControlFlow::<()>::Continue(())
    });
}
