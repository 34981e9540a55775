//! Clusters whose pools hold one or two items. Each check that all work has ended must catch a bug.

use std::time::Duration;

use tidewater_protocol::planted::{Bug, plant};
use tidewater_simulator::audit::{until_pools_are_whole, until_quiet};
use tidewater_simulator::check::Violation;
use tidewater_simulator::cluster::{Cluster, Shape};
use tidewater_simulator::sim::{Detail, Route, Side, Trouble, World};
use tokio::time::sleep;

use crate::{EAST, WEST};

/// A save is copied to the west, and another fails there in a cut. Then the cut heals, and the load has stopped.
fn run(seed: u64, bug: Option<Bug>) -> Result<(), Violation> {
    plant(bug);
    let scenario = async |world: World| {
        world.cramp();
        let shape = Shape { regions: 2, learners: 1, storage_nodes: 3, ..Shape::default() };
        let cluster = Cluster::found(world, shape).await?;
        let (east, west) = (cluster.caller(EAST).await?.client, cluster.caller(WEST).await?.client);
        east.put("/saved", vec![7; 1 << 20]).await.map_err(Violation::of)?;
        let mut writer = west.create("/failed").await.map_err(Violation::of)?;
        writer.write(vec![7; 8000]).await.and(writer.finish().await).map_err(Violation::of)?;
        sleep(Duration::from_secs(5)).await;

        let cut = cluster.world.afflict(Route::around(Side::Region(WEST)), Trouble::Cut);
        sleep(Duration::from_secs(4)).await;
        assert!(writer.close().await.is_err());
        cluster.world.mend(cut);
        sleep(Duration::from_secs(10)).await;
        let (whole, quiet) = tokio::join!(until_pools_are_whole(&cluster), until_quiet(&cluster));
        match (whole, quiet) {
            (Err(whole), Err(quiet)) => Err(Violation(format!("{whole}, and {quiet}"))),
            (whole, quiet) => whole.and(quiet),
        }
    };
    World::run(seed, Detail::from_environment(), scenario).result
}

#[track_caller]
fn is_caught(bug: Bug, symptoms: &[&str]) {
    let has_symptom = |why: Violation| symptoms.iter().all(|it| why.0.contains(it));
    // Which pools are small depends on the seed.
    let caught = (0..8).find(|&seed| run(seed, Some(bug)).is_err_and(has_symptom));
    assert_eq!(caught.map(|seed| run(seed, None)), Some(Ok(())), "{bug:?}");
}

#[test]
fn room_that_is_never_given_back_is_caught() {
    is_caught(Bug::KeepPassOfFailedWrite, &["the write gate", "is not whole"]);
}

#[test]
fn a_deadlock_is_caught_with_one_file() {
    is_caught(Bug::TakeTurnWithinTurn, &["a courier's", "is not whole"]);
}

#[test]
fn work_that_never_ends_is_caught() {
    // The west passes each `GiveUp` on as an `Upkeep`.
    is_caught(Bug::GiveUpWithoutEnd, &["is not quiet", "Upkeep"]);
}
