//! Requests that were given up, and that reach their group afterwards.

use std::time::Duration;

use tidewater_protocol::{GroupId, Method, ShardId};
use tidewater_simulator::check::Violation;
use tidewater_simulator::cluster::{Cluster, Shape};
use tidewater_simulator::sim::{Detail, Route, Side, Trouble, World};
use tokio::time::{sleep, timeout};

use crate::EAST;

const SECOND: Duration = Duration::from_secs(1);

fn check(scenario: impl AsyncFn(&Cluster) -> Result<(), Violation>) {
    let report = World::run(0, Detail::from_environment(), async |world| {
        scenario(&Cluster::found(world, Shape::default()).await?).await
    });
    assert_eq!(report.result, Ok(()));
}

/// As when a command times out, and is run again.
#[test]
fn a_write_that_has_timed_out_does_not_undo_that_of_another_client() {
    check(async |cluster| {
        let (first, second) = (cluster.caller(EAST).await?, cluster.caller(EAST).await?);
        first.client.put("/f", "first").await.map_err(Violation::of)?;
        let route = Route::one_way(Side::of([&first.machine]), Side::Rest);
        let cut = cluster.world.afflict(route, Trouble::Cut);
        let removed = first.client.with_timeout(SECOND).remove("/f").await;
        assert!(removed.is_err_and(|error| error.may_have_applied()));
        second.client.replace("/f", "second").await.map_err(Violation::of)?;

        cluster.world.mend(cut);
        sleep(10 * SECOND).await;
        assert_eq!(second.client.get("/f").await, Ok("second".into()));
        Ok(())
    });
}

/// Cluster time stands still without a majority, so each write asks to come after a time that is further in the cluster's future.
#[test]
fn writes_that_were_given_up_in_a_long_outage_do_not_hold_up_their_client_afterwards() {
    check(async |cluster| {
        let client = cluster.caller(EAST).await?.client.with_timeout(8 * SECOND);
        client.put("/f", "first").await.map_err(Violation::of)?;
        let voters = cluster.voters(GroupId::Coordinator);
        let route = Route::one_way(Side::Rest, Side::of(voters.iter().map(|it| &it.machine)));
        let censored = cluster.world.afflict(route, Trouble::Censorship(Method::Mutate));
        voters[..2].iter().for_each(|node| node.machine.set_paused(true));
        for _ in 0..10 {
            assert!(client.put("/g", "lost").await.is_err());
            sleep(4 * SECOND).await;
        }
        voters[..2].iter().for_each(|node| node.machine.set_paused(false));
        cluster.world.mend(censored);
        sleep(3 * SECOND).await;
        client.put("/h", "later").await.map(drop).map_err(Violation::of)
    });
}

/// The move is slow to reach the coordinator, and its caller drops it long before its timeout.
#[test]
fn a_dropped_write_does_not_come_after_a_later_one_of_its_client() {
    for lag in [SECOND / 2, 3 * SECOND / 2] {
        check(async |cluster| {
            let caller = cluster.caller(EAST).await?;
            let coordinator = cluster.leader(GroupId::Coordinator).await?;
            let mut shard = ShardId(1);
            while cluster.leader(shard.into()).await?.id == coordinator.id {
                shard.0 += 1;
            }
            caller.mkdir_on("/d", shard).await?;
            caller.script(&["put /d/f 1", "put /old 2"]).await?;

            let route =
                Route::one_way(Side::of([&caller.machine]), Side::of([&coordinator.machine]));
            cluster.world.afflict(route, Trouble::Lag(lag));
            assert!(timeout(SECOND / 10, caller.client.rename("/old", "/d/f")).await.is_err());
            caller.client.replace("/d/f", "later").await.map_err(Violation::of)?;
            sleep(10 * SECOND).await;
            assert_eq!(caller.client.get("/d/f").await, Ok("later".into()));
            Ok(())
        });
    }
}
