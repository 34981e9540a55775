//! Calls whose path goes through a symbolic link.

use std::time::Duration;

use futures::future::join;
use tidewater_protocol::{FsError, Method};
use tidewater_simulator::check::{Violation, linearizable};
use tidewater_simulator::cluster::{Caller, Cluster, Shape, TIMEOUT};
use tidewater_simulator::faults::{Fault, Nemesis};
use tidewater_simulator::seed::Load;
use tidewater_simulator::sim::{Detail, Route, Side, Trouble, World};
use tidewater_simulator::workload::{Mix, Verb};
use tokio::time::sleep;

use crate::EAST;

/// `/current` leads to `/v1`. A `put /current/x` finds that, and then its request is held up for a
/// moment, in which the link is switched to `/v2` and `meanwhile` runs.
fn put_while_the_link_is_switched(
    meanwhile: impl AsyncFn(&Caller) -> Result<(), Violation>,
    judge: impl AsyncFn(&Caller, Result<(), tidewater_client::Error>) -> Result<(), Violation>,
) {
    let report = World::run(0, Detail::from_environment(), async |world| {
        let cluster = Cluster::found(world, Shape::default()).await?;
        let (writer, admin) = (cluster.caller(EAST).await?, cluster.caller(EAST).await?);
        admin.script(&["mkdir /v1", "mkdir /v2"]).await?;
        admin.client.symlink("v1", "/current").await.map_err(Violation::of)?;
        admin.client.symlink("v2", "/next").await.map_err(Violation::of)?;

        let route = Route::one_way(Side::of([&writer.machine]), Side::Rest);
        let delay = cluster.world.afflict(route, Trouble::Censorship(Method::Mutate));
        let switch = async {
            sleep(Duration::from_millis(200)).await;
            admin.must("mv /next /current").await?;
            meanwhile(&admin).await.map(|()| cluster.world.mend(delay))
        };
        let (put, switched) = join(writer.client.put("/current/x", "bytes"), switch).await;
        switched?;
        judge(&admin, put.map(drop)).await
    });
    assert_eq!(report.result, Ok(()));
}

/// `/v1` is seen to be empty after the switch. So the put comes after the switch, and belongs in `/v2`.
#[test]
fn a_write_does_not_follow_a_link_that_has_been_switched() {
    put_while_the_link_is_switched(
        async |admin| match admin.call("stat /v1/x").await.result() {
            Some(Err(FsError::NotFound)) => Ok(()),
            other => Err(Violation(format!("the put was not held up: {other:?}"))),
        },
        async |admin, put| match put {
            Ok(()) => admin.must("stat /v2/x").await.map(drop),
            Err(_) => Ok(()),
        },
    );
}

/// `/current` leads to a directory at every instant.
#[test]
fn a_write_is_not_told_that_a_link_which_always_led_somewhere_does_not() {
    let report = World::run(0, Detail::from_environment(), async |world| {
        let cluster = Cluster::found(world, Shape::default()).await?;
        let (writer, admin) = (cluster.caller(EAST).await?, cluster.caller(EAST).await?);
        admin.script(&["mkdir /v1", "mkdir /v2"]).await?;
        admin.client.symlink("v1", "/current").await.map_err(Violation::of)?;
        admin.client.symlink("v2", "/next").await.map_err(Violation::of)?;
        writer.must("stat /next").await?;

        // The writer reads the link after 100 ms, and looks for `/v1` after 200.
        let route = Route::one_way(Side::of([&writer.machine]), Side::Rest);
        cluster.world.afflict(route, Trouble::Lag(Duration::from_millis(100)));
        let switch = async {
            sleep(Duration::from_millis(130)).await;
            admin.script(&["mv /next /current", "rmdir /v1"]).await
        };
        match join(writer.client.put("/current/x", "bytes"), switch).await {
            (Err(error @ tidewater_client::Error::FsError(..)), _) => Err(Violation::of(error)),
            (_, switched) => switched,
        }
    });
    assert_eq!(report.result, Ok(()));
}

/// `rm -r /current/tmp` has found `/v1/tmp` when the link is switched.
#[test]
fn a_tree_is_not_removed_through_a_link_that_has_been_switched() {
    let report = World::run(0, Detail::from_environment(), async |world| {
        let cluster = Cluster::found(world, Shape::default()).await?;
        let (remover, admin) = (cluster.caller(EAST).await?, cluster.caller(EAST).await?);
        admin.script(&["mkdir /v1", "mkdir /v1/tmp", "put /v1/tmp/x 1"]).await?;
        admin.script(&["mkdir /v2", "mkdir /v2/tmp", "put /v2/tmp/x 2"]).await?;
        admin.client.symlink("v1", "/current").await.map_err(Violation::of)?;
        admin.client.symlink("v2", "/next").await.map_err(Violation::of)?;

        let route = Route::one_way(Side::of([&remover.machine]), Side::Rest);
        let delay = cluster.world.afflict(route, Trouble::Censorship(Method::Mutate));
        let switch = async {
            sleep(Duration::from_millis(200)).await;
            admin.must("mv /next /current").await.map(|_| cluster.world.mend(delay))
        };
        let (removed, switched) = join(remover.client.remove_all("/current/tmp"), switch).await;
        removed.map_err(Violation::of).and(switched)?;
        assert!(admin.client.stat("/v2/tmp").await.is_err_and(|error| error.is(FsError::NotFound)));
        admin.must("get /v1/tmp/x").await.map(drop)
    });
    assert_eq!(report.result, Ok(()));
}

/// Half of the names that paths go through are links, which keep being switched.
#[test]
fn random_calls_through_links_are_linearizable_and_so_are_whole_listings() {
    let seeds = std::env::var("LINK_SEEDS").map_or(60, |count| count.parse().unwrap());
    for seed in 0..seeds {
        let report = World::run(seed, Detail::from_environment(), async |world| {
            let mut mix = Mix { follows_links: true, ..Mix::default() };
            if world.chance(0.3) {
                mix = mix.with_several_users();
            }
            // A tree's listing is a snapshot, which only a timeline checks.
            mix.weights.retain(|&(verb, _)| verb != Verb::ListTree);
            mix.weights.extend([(Verb::Symlink, 8), (Verb::List, 4)]);
            let load = Load { mix, clients: 5, think_ms: 20, timeout: TIMEOUT };
            let faults = [Fault::Kill, Fault::Pause, Fault::PauseClient, Fault::Lag, Fault::Noise];
            let shape = Shape::draw(&world);
            let cluster = Cluster::found(world, shape).await?;
            let nemesis = Nemesis::new(&cluster);
            load.during(&cluster, nemesis.rage(&faults, 4, Duration::from_secs(4))).await?;
            linearizable(&cluster.history())
        });
        assert_eq!(report.result, Ok(()), "seed {seed}");
    }
}
