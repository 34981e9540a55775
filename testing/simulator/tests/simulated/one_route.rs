//! One metadata node loses one route, and the rest keep theirs.

use std::time::Duration;

use tidewater_client::{Quotas, Snapshots};
use tidewater_protocol::node::SetMap;
use tidewater_protocol::quota::QuotaChange;
use tidewater_protocol::{DirId, GroupId, NodeKind, Role, ShardId};
use tidewater_simulator::cluster::Shape;
use tidewater_simulator::history::Outcome;
use tidewater_simulator::sim::{Death, Route, Side, Trouble};
use tokio::time::sleep;

use crate::{ALICE, EAST, WEST, check};

/// Longer than a node takes to notice, and a leader to hand over.
const NOTICED_WITHIN: Duration = Duration::from_secs(4);

fn two_regions() -> Shape {
    Shape { regions: 2, ..Shape::default() }
}

#[test]
fn the_west_goes_on_writing_and_following() {
    for (own, other) in [(WEST, EAST), (EAST, WEST)] {
        check(0..4, two_regions(), async |cluster| {
            let node = cluster.world.pick(&cluster.nodes(own, NodeKind::Meta));
            let route = Route::between(Side::of([&node.machine]), Side::Region(other));
            let cut = cluster.world.afflict(route, Trouble::Cut);
            sleep(NOTICED_WITHIN).await;
            // Each new client keeps to a node of its own choice.
            for number in 0..12 {
                cluster.caller(EAST).await?.must(format!("mkdir /{number}")).await?;
                let west = cluster.caller(WEST).await?;
                let write = west.call(format!("mkdir /west-{number}")).await;
                assert!(
                    write.is_applied() && write.ended - write.began < NOTICED_WITHIN,
                    "{write}"
                );
                west.must(format!("stat /{number}")).await?;
            }
            cluster.world.mend(cut);
            Ok(())
        });
    }
}

#[test]
fn asking_the_other_learners_leaves_no_outcome_unknown_in_a_cut() {
    check(0..8, two_regions(), async |cluster| {
        let west = cluster.caller(WEST).await?;
        let cut = cluster.world.afflict(Route::around(Side::Region(WEST)), Trouble::Cut);
        sleep(NOTICED_WITHIN).await;
        let paused = cluster.world.pick(&cluster.nodes(WEST, NodeKind::Meta)).machine;
        paused.set_paused(true);
        // If the client keeps to that node, it finds out here.
        west.must("stat /").await?;
        for _ in 0..6 {
            let write = west.call("mkdir /refused").await;
            assert!(write.outcome == Outcome::Refused, "{write}");
        }
        paused.set_paused(false);
        cluster.world.mend(cut);
        Ok(())
    });
}

#[test]
fn nor_does_a_write_that_comes_when_its_leader_alone_is_already_silent() {
    check(0..8, two_regions(), async |cluster| {
        let west = cluster.caller(WEST).await?;
        west.must("mkdir /before").await?;
        let leader = cluster.leader(cluster.map().shards.of(DirId::ROOT).into()).await?;
        let route = Route::between(Side::of([&leader.machine]), Side::Region(WEST));
        let cut = cluster.world.afflict(route, Trouble::Cut);
        // It is too soon for the connections to be given up.
        sleep(Duration::from_millis(900)).await;
        let write = west.call_as(ALICE, "put /refused 1".into(), Duration::from_millis(600)).await;
        assert!(write.outcome == Outcome::Refused, "{write}");
        cluster.world.mend(cut);
        Ok(())
    });
}

#[test]
fn a_voter_that_has_lost_the_leader_of_the_registry_saves_files_with_blocks() {
    check(0..2, Shape { storage_nodes: 3, ..Shape::default() }, async |cluster| {
        let (caller, shard) = (cluster.caller(EAST).await?, ShardId(1));
        caller.mkdir_on("/d", shard).await?;
        sleep(NOTICED_WITHIN).await;
        let pair = [cluster.leader(shard.into()).await?, cluster.leader(GroupId::Registry).await?];
        assert_ne!(pair[0].id, pair[1].id);
        let [one, other] = pair.map(|node| Side::of([&node.machine]));
        let cut = cluster.world.afflict(Route::between(one, other), Trouble::Cut);
        // The registry goes on without the first of them.
        cluster.set_map(cluster.map()).await?;
        sleep(NOTICED_WITHIN).await;
        let client = caller.client.with_timeout(NOTICED_WITHIN);
        client.put("/d/file", vec![7; 5000]).await.unwrap();
        client.remove("/d/file").await.unwrap();
        cluster.world.mend(cut);
        Ok(())
    });
}

#[test]
fn files_from_abroad_are_read_whichever_replica_of_the_registry_a_courier_keeps_to() {
    for (own, other) in [(WEST, EAST), (EAST, WEST)] {
        check(0..1, Shape { storage_nodes: 3, shards: 2, ..two_regions() }, async |cluster| {
            let (reader, writer) = (cluster.caller(own).await?, cluster.caller(other).await?);
            let (reader, writer) = (reader.client, writer.client);
            for node in cluster.nodes(own, NodeKind::Meta) {
                let route = Route::between(Side::of([&node.machine]), Side::Region(other));
                let cut = cluster.world.afflict(route, Trouble::Cut);
                sleep(NOTICED_WITHIN).await;
                for _ in 0..8 {
                    writer.put("/file", vec![7; 5000]).await.unwrap();
                    reader.sync().await.unwrap();
                    assert_eq!(reader.get("/file").await.unwrap(), vec![7; 5000]);
                    writer.remove("/file").await.unwrap();
                }
                cluster.world.mend(cut);
                cluster.until_regions_keep_up().await?;
            }
            Ok(())
        });
    }
}

#[test]
fn a_leader_that_has_lost_only_its_clients_stops_no_write() {
    check(0..1, Shape::default(), async |cluster| {
        let (caller, shard) = (cluster.caller(EAST).await?, ShardId(1));
        caller.mkdir_on("/d", shard).await?;
        sleep(NOTICED_WITHIN).await;
        let leader = cluster.leader(shard.into()).await?;
        let route = Route::between(Side::of([&leader.machine]), Side::of([&caller.machine]));
        let cut = cluster.world.afflict(route, Trouble::Cut);
        sleep(NOTICED_WITHIN).await;
        caller.must("stat /d").await?;
        let write = caller.call("put /d/file 1").await;
        assert!(write.is_applied(), "no write gets through: {write}");
        cluster.world.mend(cut);
        Ok(())
    });
}

/// Each node in turn, so that the leader of every group is among them.
#[test]
fn nor_those_of_a_user_or_an_admin() {
    check(0..2, Shape { storage_nodes: 3, ..Shape::default() }, async |cluster| {
        let alice = cluster.caller_as(EAST, Role::User(ALICE)).await?.client.as_user(ALICE);
        let admin = cluster.caller_as(EAST, Role::Admin).await?.client;
        let [alice, admin] = [alice, admin].map(|client| client.with_timeout(NOTICED_WITHIN));
        for node in cluster.nodes(EAST, NodeKind::Meta) {
            let route = Route::between(Side::of([&node.machine]), Side::Clients);
            let cut = cluster.world.afflict(route, Trouble::Cut);
            alice.make_dir("/d", 0o700).await.unwrap();
            alice.put("/d/file", vec![7; 5000]).await.unwrap();
            alice.rename("/d/file", "/file").await.unwrap();
            alice.sync().await.unwrap();
            assert_eq!(alice.get("/file").await.unwrap(), vec![7; 5000]);
            alice.remove("/file").await.unwrap();
            alice.remove_dir("/d").await.unwrap();
            let verdict = admin.call_leader(GroupId::Registry, &SetMap(cluster.map())).await;
            verdict.map(drop).unwrap();
            cluster.world.mend(cut);
            sleep(NOTICED_WITHIN).await;
        }
        Ok(())
    });
}

#[test]
fn forwarding_leaves_no_outcome_unknown_when_the_set_has_lost_its_majority() {
    check(0..4, Shape::default(), async |cluster| {
        let caller = cluster.caller(EAST).await?;
        sleep(NOTICED_WITHIN).await;
        let leader = cluster.leader(GroupId::Coordinator).await?;
        let route = Route::between(Side::of([&leader.machine]), Side::Clients);
        let cut = cluster.world.afflict(route, Trouble::Cut);
        caller.must("mkdir /forwarded").await?;
        let mut dead = cluster.voters(GroupId::Coordinator);
        dead.retain(|node| node.id != leader.id);
        dead[0] = leader;
        dead.iter().for_each(|node| node.machine.stop(Death::Kill));
        cluster.world.mend(cut);
        sleep(2 * NOTICED_WITHIN).await;
        let write = caller.call_as(ALICE, "mkdir /refused".into(), NOTICED_WITHIN).await;
        assert!(write.outcome == Outcome::Refused, "{write}");
        dead.iter().for_each(|node| node.start());
        Ok(())
    });
}

#[test]
fn quotas_and_snapshots_work_while_any_two_voters_have_lost_each_other() {
    check(0..3, Shape::default(), async |cluster| {
        let caller = cluster.caller_as(EAST, Role::Admin).await?;
        for shard in 0..4 {
            caller.mkdir_on(&format!("/{shard}"), ShardId(shard)).await?;
        }
        let client = caller.client.with_timeout(2 * NOTICED_WITHIN);
        let limit = QuotaChange::Set { bytes: None, files: Some(1000) };
        Quotas::of(&client).change("/", limit).await.unwrap();
        sleep(NOTICED_WITHIN).await;
        let mut pair = cluster.voters(GroupId::Coordinator);
        pair.remove(cluster.world.seed() as usize);
        let [one, other] = [0, 1].map(|it| Side::of([&pair[it].machine]));
        let cut = cluster.world.afflict(Route::between(one, other), Trouble::Cut);
        sleep(NOTICED_WITHIN).await;
        for path in (0..4).map(|shard| format!("/{shard}/file")) {
            client.put(&path, "bytes").await.unwrap();
            client.remove(&path).await.unwrap();
        }
        Snapshots::of(&client).create("/0", "kept").await.unwrap();
        cluster.world.mend(cut);
        Ok(())
    });
}

#[test]
fn files_are_copied_while_a_storage_node_has_lost_one_replica_set() {
    let shape = || Shape { storage_nodes: 3, shards: 2, sets: 2, learner_sets: 2, ..two_regions() };
    for (own, other, shard) in [(WEST, EAST, 1), (EAST, WEST, 1), (WEST, EAST, 0)] {
        check(0..1, shape(), async |cluster| {
            let (reader, writer) = (cluster.caller(own).await?, cluster.caller(other).await?);
            writer.mkdir_on("/d", ShardId(shard)).await?;
            let set = cluster.map().replicas(ShardId(shard).into(), own).to_vec();
            let set = Vec::from_iter(set.into_iter().map(|id| cluster.node(id).machine));
            for node in cluster.nodes(own, NodeKind::Storage) {
                let route = Route::between(Side::of([&node.machine]), Side::of(&set));
                let cut = cluster.world.afflict(route, Trouble::Cut);
                sleep(NOTICED_WITHIN).await;
                writer.client.put(format!("/d/{}", node.id), vec![7; 5000]).await.unwrap();
                reader.client.with_timeout(Duration::from_secs(30)).sync_contents().await.unwrap();
                writer.client.remove(format!("/d/{}", node.id)).await.unwrap();
                cluster.world.mend(cut);
            }
            Ok(())
        });
    }
}
