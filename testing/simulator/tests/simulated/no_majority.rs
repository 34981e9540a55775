//! A replica set of the primary loses its majority, while other nodes there go on answering.

use std::time::Duration;

use tidewater_protocol::{GroupId, NodeKind, ShardId, User};
use tidewater_simulator::cluster::{Node, Shape, add_node};
use tidewater_simulator::history::Outcome;
use tidewater_simulator::sim::Death;
use tokio::time::{Instant, sleep};

use crate::{EAST, WEST, check};

/// How long a write that is under way may wait, and how long a later one.
const NOTICED_WITHIN: Duration = Duration::from_secs(3);
const AT_ONCE: Duration = Duration::from_millis(50);

fn set_away(node: &Node, is_paused: bool, is_away: bool) {
    match (is_paused, is_away) {
        (true, _) => node.machine.set_paused(is_away),
        (false, true) => node.machine.stop(Death::Kill),
        (false, false) => node.start(),
    }
}

#[test]
fn another_region_refuses_writes_and_goes_on_reading() {
    for (sets, away) in [(1, 2), (2, 2), (2, 3)] {
        check(0..8, Shape { regions: 2, sets, ..Shape::default() }, async |cluster| {
            let west = cluster.caller(WEST).await?;
            west.script(&["mkdir /d", "put /d/x 1"]).await?;
            let shard = ShardId(cluster.world.draw(0..2));
            let (voters, is_paused) = (cluster.voters(shard.into()), cluster.world.chance(0.5));
            voters[..away].iter().for_each(|node| set_away(node, is_paused, true));

            let first = west.call("mkdir /d/first").await;
            assert!(!first.is_applied() && first.ended - first.began < NOTICED_WITHIN, "{first}");
            sleep(Duration::from_secs(1)).await;
            for write in ["put /d/y 2", "mv /d/x /x", "mkdir /e"] {
                let write = west.call(write).await;
                let waited = write.ended - write.began;
                assert!(write.outcome == Outcome::Refused && waited < AT_ONCE, "{write}");
            }
            west.script(&["get /d/x", "ls -R /"]).await?;
            voters[..away].iter().for_each(|node| set_away(node, is_paused, false));
            Ok(())
        });
    }
}

#[test]
fn so_it_does_for_a_set_that_was_added_later() {
    check(0..2, Shape { regions: 2, sets: 2, shards: 6, ..Shape::default() }, async |cluster| {
        let mut map = cluster.map();
        let added = Vec::from_iter((0..3).map(|_| add_node(&mut map, EAST, NodeKind::Meta)));
        map.replace_sets(EAST, [map.sets(EAST), std::slice::from_ref(&added)].concat());
        let sets = map.shard_of_each_set(EAST).map(|shard| map.set_of(shard.into(), EAST));
        assert_eq!(Vec::from_iter(sets), [0, 1, 2]);
        cluster.set_map(map).await?;
        cluster.until_at_rest().await?;

        let west = cluster.caller(WEST).await?;
        west.mkdir_on("/d", ShardId(0)).await?;
        added.iter().for_each(|&id| set_away(&cluster.node(id), false, true));
        sleep(NOTICED_WITHIN).await;
        let write = west.call("put /d/x 1").await;
        assert!(
            write.outcome == Outcome::Refused && write.ended - write.began < AT_ONCE,
            "{write}"
        );
        added.iter().for_each(|&id| set_away(&cluster.node(id), false, false));
        Ok(())
    });
}

#[test]
fn an_election_causes_no_refusal() {
    for (sets, voters) in [(1, 3), (1, 5), (4, 3)] {
        check(0..8, Shape { regions: 2, sets, voters, ..Shape::default() }, async |cluster| {
            let (west, is_paused) = (cluster.caller(WEST).await?, cluster.world.chance(0.5));
            for group in [GroupId::Coordinator, ShardId(0).into()] {
                let (leader, began) = (cluster.leader(group).await?, Instant::now());
                set_away(&leader, is_paused, true);
                while began.elapsed() < NOTICED_WITHIN {
                    west.script(&["mkdir /d", "put /x 1", "rm /x", "rmdir /d"]).await?;
                }
                set_away(&leader, is_paused, false);
                cluster.until_caught_up().await?;
            }
            Ok(())
        });
    }
}

#[test]
fn a_write_that_every_node_turns_down_is_refused_whenever_its_timeout_ends() {
    check(0..1, Shape::default(), async |cluster| {
        let caller = cluster.caller(EAST).await?;
        let away = &cluster.voters(GroupId::Coordinator)[..2];
        away.iter().for_each(|node| node.machine.stop(Death::Kill));
        sleep(Duration::from_secs(5)).await;
        for timeout in (500..1500).step_by(3).map(Duration::from_millis) {
            let write = caller.call_as(User::ROOT, "mkdir /d".into(), timeout).await;
            assert_eq!(write.outcome, Outcome::Refused, "{write}");
        }
        away.iter().for_each(|node| node.start());
        Ok(())
    });
}

#[test]
fn a_read_of_a_date_in_the_outage_does_not_stop_its_clients_other_reads() {
    check(0..2, Shape { regions: 2, sets: 2, ..Shape::default() }, async |cluster| {
        let west = cluster.caller(WEST).await?;
        west.mkdir_on("/d", ShardId(1)).await?;
        west.must("put /d/x 1").await?;
        let saved = west.client.stat("/d/x").await.unwrap().ctime;
        let voters = cluster.voters(ShardId(1).into());
        voters.iter().for_each(|node| set_away(node, false, true));
        sleep(Duration::from_secs(6)).await;
        let impatient = west.client.with_timeout(Duration::from_secs(5));
        if let Ok(past) = impatient.at_date(tidewater_protocol::Date(saved.0 + 3_000_000_000)).await
        {
            past.list("/").await.unwrap();
        }
        west.must("get /d/x").await?;
        voters.iter().for_each(|node| set_away(node, false, false));
        Ok(())
    });
}
