//! Whole clusters in the simulator. Whatever a scenario asserts itself, `Cluster::run` then checks
//! that nothing is left pending, and that the model explains every answer that any client got.
//!
//! `TIDEWATER_DETAIL=logs` or `=frames` makes the trace of a failed scenario tell more.

mod ancestry;
mod busy_files;
mod clocks;
mod cold_reads;
mod contents;
mod coordinated;
mod cramped;
mod cut_off_regions;
mod datagrams;
mod disks;
mod failover;
mod flat_index;
mod floods;
mod founding;
mod hostile;
mod late_requests;
mod leases;
mod leftovers;
mod links;
mod many_sets;
mod no_majority;
mod old_regions;
mod one_client;
mod one_route;
mod one_set_restored;
mod outliers;
mod overload;
mod oversized_settles;
mod paths;
mod pauses;
mod primary_changes;
mod quotas;
mod races;
mod read_port;
mod reboots;
mod regions;
mod regressions;
mod repeats;
mod restored_loops;
mod rounds;
mod seeds;
mod slow_nodes;
mod slow_ways;
mod slow_writes;
mod spreading;
mod stalled_learners;
mod starting;
mod status;
mod storms;
mod subtrees;
mod timeouts;
mod top;
mod upgrades;
mod versions;
mod watching;
mod write_port;

use std::ops::{ControlFlow, Range};

use tidewater_protocol::planted::{Bug, plant};
use tidewater_protocol::write::Change;
use tidewater_protocol::{RegionId, User};
use tidewater_simulator::check::Violation;
use tidewater_simulator::cluster::{Cluster, Shape};
use tidewater_simulator::history::Op;
use tidewater_simulator::sweep::{cores, sweep};

const EAST: RegionId = RegionId::FIRST;
const WEST: RegionId = RegionId(1);
const NORTH: RegionId = RegionId(2);

const ALICE: User = User { uid: 1, gid: 1, groups: Vec::new() };

fn chmod(path: &str, mode: u16) -> Op {
    Op::Change { path: path.into(), change: Change { mode: Some(mode), ..Change::default() } }
}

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

/// Like [`check`], for a scenario that leaves nothing to chance. With `bug` planted it must also fail on
/// every one of the seeds, in words that include `symptom`.
fn check_and_catch(
    (bug, symptom): (Bug, &str),
    seeds: Range<u64>,
    shape: Shape,
    scenario: impl AsyncFn(&Cluster) -> Result<(), Violation> + Sync,
) {
    check(seeds.clone(), shape.clone(), &scenario);
    let run = |seed| {
        plant(Some(bug));
        Cluster::run(seed, shape.clone(), &scenario)
    };
    sweep(seeds, cores(), run, |seed, report| {
        let is_caught = report.result.as_ref().is_err_and(|why| why.0.contains(symptom));
        let trace = report.trace.join("\n");
        assert!(is_caught, "{trace}\nseed {seed} misses {bug:?}: {:?}", report.result);
        ControlFlow::<()>::Continue(())
    });
}
