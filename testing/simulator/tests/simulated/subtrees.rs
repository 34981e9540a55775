//! A directory arrives below another, after the shards were chosen that hear of a break of its paths.

use futures::future::try_join;
use tidewater_protocol::planted::Bug;
use tidewater_protocol::{GroupId, ShardId};
use tidewater_simulator::cluster::{Shape, TIMEOUT};
use tidewater_simulator::history::Op;
use tidewater_simulator::sim::{Route, Side, Trouble};

use crate::{ALICE, EAST, WEST, check_and_catch, chmod};

/// Odd shards are on the second replica set, and all else that takes part is on the first.
const LATE_VOTER: ShardId = ShardId(1);
const TOP: ShardId = ShardId(2);
const NEWCOMER: ShardId = ShardId(4);

/// Enough transactions in a row for the next to be postdated, once another region has written.
const WARM_UP: [&str; 6] = ["mkdir /1", "mkdir /2", "mkdir /3", "mkdir /4", "mkdir /5", "mkdir /6"];

/// Holds up one vote for `breaking`, which ends Alice's paths through `/a`. Meanwhile `growing` puts a
/// directory at a path below, on a shard that was not asked, and she learns that path. The checkers
/// object if it still works afterwards.
fn outgrow(breaking: Op, growing: fn(&str) -> String) {
    for regions in [1, 2] {
        let shape = Shape { regions, sets: 2, shards: 6, ..Shape::default() };
        check_and_catch((Bug::MissGrownSubtree, "ls /a/in/new"), 0..8, shape, async |cluster| {
            let (map, world) = (cluster.map(), &cluster.world);
            let (breaker, grower) = (cluster.caller(EAST).await?, cluster.caller(EAST).await?);
            grower.mkdir_on("/a", TOP).await?;
            // One level down, since a chmod locks the names in `/a` itself.
            let parent = grower.mkdir_on("/a/in", TOP).await?;
            grower.mkdir_on("/a/old", LATE_VOTER).await?;
            grower.mkdir_on("/outside", NEWCOMER).await?;
            let lands_well = |name: &String| {
                map.shards.of(parent.child(map.cluster, name.as_bytes(), 0)) == NEWCOMER
            };
            let name = (0..).map(|number| format!("new{number}")).find(lands_well).unwrap();
            let path = format!("/a/in/{name}");
            let list = || grower.call_as(ALICE, format!("ls {path}").into(), TIMEOUT);
            // Both learn the way to the parent now. Later a lookup would wait for the held-up vote.
            grower.must("ls /a/in").await?;
            grower.call_as(ALICE, "ls /a/in".into(), TIMEOUT).await;
            if regions > 1 {
                let remote = cluster.caller(WEST).await?;
                grower.script(&WARM_UP).await?;
                remote.must("put /x 1").await?;
            }
            cluster.until_at_rest().await?;

            let set = |group| Side::of(cluster.voters(group).iter().map(|node| &node.machine));
            let between = Route::between(set(GroupId::Coordinator), set(LATE_VOTER.into()));
            let cut = world.afflict(between, Trouble::Cut);
            let grow = async {
                cluster.until_a_transaction_has_begun().await?;
                grower.must(growing(&path)).await?;
                // A replica of the coordinator that lags would send her by way of the parent, where reads wait.
                cluster.until_caught_up().await?;
                let listed = list().await;
                assert!(matches!(listed.result(), Some(Ok(_))), "{listed}");
                world.mend(cut);
                Ok(())
            };
            try_join(breaker.must(breaking.clone()), grow).await?;
            list().await;
            Ok(())
        });
    }
}

#[test]
fn a_move_takes_along_a_directory_that_is_made_meanwhile() {
    outgrow("mv /a /b".into(), |path| format!("mkdir {path}"));
}

#[test]
fn a_move_takes_along_a_directory_that_moves_in_meanwhile() {
    outgrow("mv /a /b".into(), |path| format!("mv /outside {path}"));
}

#[test]
fn a_chmod_closes_off_a_directory_that_is_made_meanwhile() {
    outgrow(chmod("/a", 0o700), |path| format!("mkdir {path}"));
}

#[test]
fn a_chmod_closes_off_a_directory_that_moves_in_meanwhile() {
    outgrow(chmod("/a", 0o700), |path| format!("mv /outside {path}"));
}
