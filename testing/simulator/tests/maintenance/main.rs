//! Copying, repair, scrub and reaping, on whole simulated clusters.
//!
//! These scenarios outlast retention, which the reference model knows nothing of. So they are judged
//! by a [`Shelf`] of files whose names give their bytes, and by what is on the disks.

mod absent_regions;
mod appending;
mod backups;
mod batches;
mod branches;
mod copying;
mod exact_restores;
mod fair_disks;
mod given_up_disks;
mod hard_links;
mod healing;
mod hostile_writers;
mod interrupted_checks;
mod laggards;
mod last_copies;
mod lending;
mod long_joins;
mod long_link;
mod long_walks;
mod lost_records;
mod mirrors;
mod narrow_links;
mod old_ids;
mod open_files;
mod open_slots;
mod passes;
mod patches;
mod policies;
mod purging;
mod quotas;
mod racks;
mod random_past;
mod random_policies;
mod random_rights;
mod reaping;
mod relays;
mod replacements;
mod restored_directories;
mod restored_primary;
mod restored_registry;
mod restores_in_quotas;
mod returning_disks;
mod shelf;
mod snapshot_races;
mod snapshot_restores;
mod snapshots;
mod spared_history;
mod spinning;
mod stale_answers;
mod stalls;
mod successors;
mod unfinished;

use std::ops::{ControlFlow, Range};
use std::time::Duration;

use tidewater_protocol::{RegionId, Role};
use tidewater_simulator::check::Violation;
use tidewater_simulator::cluster::{Cluster, Shape};
use tidewater_simulator::sim::{Detail, World};
use tidewater_simulator::sweep::{cores, sweep};

use self::shelf::Shelf;

const EAST: RegionId = RegionId::FIRST;
const WEST: RegionId = RegionId(1);
const NORTH: RegionId = RegionId(2);

type Outcome = Result<(), Violation>;

fn shape(regions: usize, storage_nodes: usize) -> Shape {
    Shape { regions, storage_nodes, learners: 1, shards: 8, ..Shape::default() }
}

/// Runs a scenario once for each seed. After it, every region must come to hold every file whole.
fn check(seeds: Range<u64>, shape: Shape, scenario: impl AsyncFn(&Shelf) -> Outcome + Sync) {
    run(seeds, shape, async |shelf| {
        scenario(shelf).await?;
        shelf.verify().await
    });
}

/// The same, for a scenario that judges by itself what is left.
fn run(seeds: Range<u64>, shape: Shape, scenario: impl AsyncFn(&Shelf) -> Outcome + Sync) {
    run_as(Role::Host, seeds, shape, scenario);
}

/// The same, for one that sets quotas or purges, which a host may not.
fn run_as_admin(seeds: Range<u64>, shape: Shape, scenario: impl AsyncFn(&Shelf) -> Outcome + Sync) {
    run_as(Role::Admin, seeds, shape, scenario);
}

fn run_as(
    role: Role,
    seeds: Range<u64>,
    shape: Shape,
    scenario: impl AsyncFn(&Shelf) -> Outcome + Sync,
) {
    let run = |seed| {
        World::run(seed, Detail::from_environment(), async |world| {
            let cluster = Cluster::found(world, shape.clone()).await?;
            scenario(&Shelf::new(&cluster, &role).await?).await
        })
    };
    sweep(seeds, cores(), run, |seed, mut report| {
        report.trace.push(format!("That was seed {seed}."));
        report.assert_passed();
        ControlFlow::<()>::Continue(())
    });
}

async fn pass_s(seconds: u64) {
    tokio::time::sleep(Duration::from_secs(seconds)).await;
}
