//! Bugs that seeds have found, each cut down to what it takes. `journal/simulator-bugs.md` has them.

use std::time::Duration;

use futures::future::{try_join, try_join_all};
use tidewater_protocol::read::{ListRemoved, Scope, When};
use tidewater_protocol::write::{Change, SetTime};
use tidewater_protocol::{DirId, FsError, GroupId, NodeKind, Resolved, ShardId, User};
use tidewater_simulator::check::Violation;
use tidewater_simulator::cluster::{Cluster, Node, Shape, TIMEOUT, add_node};
use tidewater_simulator::history::{Op, Outcome};
use tidewater_simulator::sim::{Death, Route, Side, Trouble};
use tokio::time::sleep;

use crate::{ALICE, EAST, WEST, check, chmod};

const HOUR_NS: i64 = 60 * 60 * 1_000_000_000;

#[test]
fn two_restores_at_once_each_take_the_last_version() {
    check(0..8, Shape::default(), async |cluster| {
        let (one, other) = (cluster.caller(EAST).await?, cluster.caller(EAST).await?);
        one.script(&["put /x 1", "put --replace /x 2"]).await?;
        try_join(one.must("restore /x"), other.must("restore /x")).await.map(drop)
    });
}

#[test]
fn a_restore_that_has_found_nothing_does_not_take_what_another_has_restored_since() {
    check(0..100, Shape::default(), async |cluster| {
        let (slow, fast) = (cluster.caller(EAST).await?, cluster.caller(EAST).await?);
        fast.must("put /x 1").await?;
        let route = Route::around(Side::of([&slow.machine]));
        cluster.world.afflict(route, Trouble::Lag(Duration::from_millis(20)));
        let rival = async {
            sleep(cluster.world.draw_ms(0..300)).await;
            fast.must("rm /x").await?;
            sleep(cluster.world.draw_ms(0..400)).await;
            Ok(fast.call("restore /x").await)
        };
        try_join(async { Ok(slow.call("restore /x").await) }, rival).await.map(drop)
    });
}

#[test]
fn a_history_finds_a_file_whose_directory_is_removed_meanwhile() {
    check(0..50, Shape::default(), async |cluster| {
        let (slow, fast) = (cluster.caller(EAST).await?, cluster.caller(EAST).await?);
        fast.must("mkdir /d").await?;
        fast.must("put /d/x 1").await?;
        fast.must("rm /d/x").await?;
        let route = Route::around(Side::of([&slow.machine]));
        cluster.world.afflict(route, Trouble::Lag(Duration::from_millis(20)));
        let client = slow.client.clone();
        let search = slow.client.env().spawn_owned(async move {
            tidewater_client::History::of(&client, "/d/x").await?.versions().await
        });
        sleep(cluster.world.draw_ms(0..100)).await;
        fast.must("rmdir /d").await?;
        assert_eq!(search.await.map(|versions| versions.len()), Ok(1));
        Ok(())
    });
}

#[test]
fn a_version_is_still_removed_as_of_a_time_before_its_restore() {
    check(0..1, Shape::default(), async |cluster| {
        let caller = cluster.caller(EAST).await?;
        caller.script(&["put /x 1", "rm /x"]).await?;
        let (when, dir) = (When::At(caller.client.seen()), Resolved::handle(DirId::ROOT));
        caller.must("restore /x").await?;
        let list = ListRemoved {
            scope: Scope { user: User::ROOT, when, dir },
            only: None,
            after: None,
            with_purged: false,
            with_moved: false,
        };
        let removed = caller.client.call_replica(ShardId(0).into(), &list).await.unwrap();
        assert_eq!(removed.value.unwrap().entries.len(), 1);
        Ok(())
    });
}

#[test]
fn restore_does_not_look_in_the_directory_that_used_to_have_the_path() {
    check(0..1, Shape::default(), async |cluster| {
        let (one, other) = (cluster.caller(EAST).await?, cluster.caller(EAST).await?);
        one.must("mkdir /a").await?;
        other.script(&["rmdir /a", "mkdir /a", "put /a/x 1", "rm /a/x"]).await?;
        one.must("restore /a/x").await.map(drop)
    });
}

#[test]
fn an_idle_shard_does_not_answer_as_of_a_time_when_the_path_was_closed() {
    check(0..1, Shape::default(), async |cluster| {
        let caller = cluster.caller(EAST).await?;
        caller.mkdir_on("/a", ShardId(1)).await?;
        caller.mkdir_on("/a/b", ShardId(2)).await?;
        caller.must("put /a/b/x 1").await?;
        caller.must(chmod("/a", 0o700)).await?;
        let opened = caller.call(chmod("/a", 0o755)).await;
        let read = caller.call_as(ALICE, "get /a/b/x".into(), TIMEOUT).await;
        assert!(read.time() >= opened.time(), "{read}");
        Ok(())
    });
}

#[test]
fn a_move_says_first_that_its_source_cannot_be_searched() {
    check(0..1, Shape::default(), async |cluster| {
        let caller = cluster.caller(EAST).await?;
        caller.must(Op::MakeDir { path: "/a".into(), mode: 0o700 }).await?;
        let moved = caller.call_as(ALICE, "mv /a/x /missing/x".into(), TIMEOUT).await;
        assert_eq!(moved.result(), Some(&Err(FsError::AccessDenied)));
        Ok(())
    });
}

#[test]
fn a_directory_keeps_its_chosen_mtime_until_the_first_change_after() {
    check(0..20, Shape::default(), async |cluster| {
        let (one, other) = (cluster.caller(EAST).await?, cluster.caller(EAST).await?);
        one.mkdir_on("/a", ShardId(1)).await?;
        one.must("put /x 1").await?;
        let change = Change { mtime: Some(SetTime::To(7)), ..Change::default() };
        let chosen = one.call(Op::Change { path: "/a".into(), change }).await.time().unwrap();
        // The move may commit before the save, and yet be settled after it.
        let (moved, saved) = tokio::join!(one.call("mv /x /a/x"), async {
            sleep(cluster.world.draw_ms(10..30)).await;
            other.call("put /a/y 2").await
        });
        let mtime_at = async |time| one.client.at(time).stat("/a").await.unwrap().times.mtime_ns;
        assert_eq!(mtime_at(chosen).await, 7);
        assert_ne!(mtime_at(moved.time().min(saved.time()).unwrap()).await, 7);
        Ok(())
    });
}

#[test]
fn a_learner_that_is_replaced_but_runs_on_holds_up_no_write() {
    check(0..1, Shape { regions: 2, ..Shape::default() }, async |cluster| {
        cluster.caller(WEST).await?.must("put /x 1").await?;
        let mut map = cluster.map();
        let new = add_node(&mut map, WEST, NodeKind::Meta);
        let old = std::mem::replace(&mut map.regions[1].sets[0][0], new);
        map.nodes.remove(&old);
        cluster.set_map(map).await?;
        sleep(Duration::from_secs(5)).await;
        cluster.caller(WEST).await?.must("put /y 2").await.map(drop)
    });
}

#[test]
fn a_client_that_knows_only_a_learner_that_was_replaced_while_down_is_sent_on() {
    check(0..2, Shape { regions: 2, learners: 1, ..Shape::default() }, async |cluster| {
        let (caller, mut map) = (cluster.caller(WEST).await?, cluster.map());
        let new = add_node(&mut map, WEST, NodeKind::Meta);
        let old = cluster.node(std::mem::replace(&mut map.regions[1].sets[0][0], new));
        map.nodes.remove(&old.id);
        old.machine.stop(Death::PowerCut);
        cluster.set_map(map).await?;
        cluster.until_caught_up().await?;
        old.start();
        sleep(Duration::from_secs(5)).await;
        caller.must("mkdir /x").await.map(drop)
    });
}

#[test]
fn wrong_clocks_in_one_replica_set_fail_no_write_in_either() {
    check(0..1, Shape { sets: 2, ..Shape::default() }, async |cluster| {
        cluster.caller(EAST).await?.mkdir_on("/on-the-other-set", ShardId(1)).await?;
        for node in cluster.voters(GroupId::Coordinator) {
            node.machine.set_clock_error(HOUR_NS);
        }
        sleep(Duration::from_secs(5)).await;
        cluster.caller(EAST).await?.script(&["put /x 1", "put /on-the-other-set/x 2"]).await
    });
}

#[test]
fn a_jump_of_all_clocks_does_not_fail_the_next_write() {
    check(0..1, Shape::default(), async |cluster| {
        let caller = cluster.caller(EAST).await?;
        cluster.world.machines().iter().for_each(|machine| machine.set_clock_error(HOUR_NS));
        sleep(Duration::from_secs(1)).await;
        caller.must("put /x 1").await.map(drop)
    });
}

/// Destroys the first voter, and waits until a new node has taken its place.
async fn replace_a_voter(cluster: &Cluster) -> Result<(), Violation> {
    let mut map = cluster.map();
    let new = add_node(&mut map, EAST, NodeKind::Meta);
    let old = map.regions[0].sets[0].remove(0);
    map.regions[0].sets[0].push(new);
    map.nodes.remove(&old);
    cluster.node(old).machine.stop(Death::PowerCut);
    cluster.set_map(map).await?;
    cluster.until_caught_up().await
}

#[test]
fn a_power_cut_does_not_bring_back_a_voter_that_was_said_to_be_gone() {
    check(0..8, Shape::default(), async |cluster| {
        replace_a_voter(cluster).await?;
        let nodes = cluster.voters(GroupId::Coordinator);
        nodes.iter().for_each(|node| node.machine.stop(Death::PowerCut));
        nodes.iter().for_each(Node::start);
        Ok(())
    });
}

#[test]
fn a_client_that_makes_calls_outlives_every_node_that_it_began_with() {
    check(0..20, Shape::default(), async |cluster| {
        let caller = cluster.caller(EAST).await?;
        for number in 0..cluster.shape.voters {
            replace_a_voter(cluster).await?;
            caller.must(format!("put /{number} {number}")).await?;
        }
        Ok(())
    });
}

#[test]
fn a_client_gets_over_wrong_clocks_that_the_cluster_has_forgotten() {
    check(0..1, Shape::default(), async |cluster| {
        let nodes = cluster.voters(GroupId::Coordinator);
        let restart = |running: &[Node], error_ns| {
            nodes.iter().for_each(|node| node.machine.stop(Death::PowerCut));
            nodes.iter().for_each(|node| node.machine.set_clock_error(error_ns));
            running.iter().for_each(Node::start);
        };
        // Two nodes agree on the wrong time, but cannot log it until they have heard the third.
        restart(&nodes[1..], HOUR_NS);
        sleep(Duration::from_secs(1)).await;
        let caller = cluster.caller(EAST).await?;
        restart(&nodes, 0);
        cluster.until_caught_up().await?;
        caller.must("put /x 1").await.map(drop)
    });
}

#[test]
fn a_learner_that_its_region_does_not_hear_stops_serving() {
    check(0..4, Shape { regions: 2, ..Shape::default() }, async |cluster| {
        let (reader, writer) = (cluster.caller(WEST).await?, cluster.caller(WEST).await?);
        reader.must("ls /").await?;
        let learner = cluster.world.pick(&cluster.nodes(WEST, NodeKind::Meta)).machine;
        let apart = Route::around(Side::of([&learner, &reader.machine]));
        let cut = cluster.world.afflict(apart, Trouble::Cut);
        writer.must("put /x 1").await?;
        let read = reader.call_as(User::ROOT, "get /x".into(), Duration::from_secs(5)).await;
        assert_eq!(read.outcome, Outcome::RetryLater);
        cluster.world.mend(cut);
        Ok(())
    });
}

#[test]
fn transactions_go_on_while_the_coordinators_leader_has_lost_one_other_voter() {
    check(0..8, Shape::default(), async |cluster| {
        let caller = cluster.caller(EAST).await?;
        caller.must("mkdir /a").await?;
        let shards = cluster.map().shards.all().map(|shard| cluster.leader(shard.into()));
        let (coordinator, shards) =
            try_join(cluster.leader(GroupId::Coordinator), try_join_all(shards)).await?;
        let other =
            shards.iter().find(|node| node.id != coordinator.id).expect("leaders are spread");
        let link = Route::between(Side::of([&coordinator.machine]), Side::of([&other.machine]));
        let cut = cluster.world.afflict(link, Trouble::Cut);
        for line in ["mv /a /b", "mv /b /a"] {
            let record = caller.call_as(User::ROOT, line.into(), Duration::from_secs(2)).await;
            assert!(record.is_applied(), "{record}");
        }
        cluster.world.mend(cut);
        Ok(())
    });
}

#[test]
fn a_voter_that_has_left_the_map_has_not_caught_up_while_it_still_votes() {
    check(0..1, Shape::default(), async |cluster| {
        let mut map = cluster.map();
        let new = add_node(&mut map, EAST, NodeKind::Meta);
        let old = std::mem::replace(&mut map.regions[0].sets[0][0], new);
        let newcomer = Side::Machines(vec![map.nodes[&new].address.clone()]);
        map.nodes.remove(&old);
        let cut = cluster.world.afflict(Route::around(newcomer), Trouble::Cut);
        cluster.set_map(map).await?;
        let before = cluster.survey().await;
        assert!(before.has_caught_up(old, &before).is_err());
        cluster.world.mend(cut);
        cluster.until(|survey| survey.has_caught_up(old, &before)).await
    });
}

#[test]
fn a_write_that_was_given_up_may_land_while_the_cluster_is_verified() {
    check(0..8, Shape { regions: 2, learners: 1, ..Shape::default() }, async |cluster| {
        let (east, west) = (cluster.caller(EAST).await?, cluster.caller(WEST).await?);
        for number in 10..60 {
            east.must(format!("put /{number} {number}")).await?;
        }
        let route = Route::one_way(Side::Region(WEST), Side::Region(EAST));
        let lag = cluster.world.afflict(route, Trouble::Lag(Duration::from_millis(250)));
        let removal = west.call_as(User::ROOT, "rm /59".into(), Duration::from_millis(100)).await;
        assert_eq!(removal.outcome, Outcome::Unknown);
        cluster.world.mend(lag);
        Ok(())
    });
}

#[test]
fn a_client_that_no_node_has_failed_yet_outlives_every_node_that_it_began_with() {
    check(0..8, Shape::default(), async |cluster| {
        let caller = cluster.caller(EAST).await?;
        for _ in 0..cluster.shape.voters {
            caller.must("ls /").await?;
            sleep(Duration::from_secs(1)).await;
            replace_a_voter(cluster).await?;
        }
        caller.must("ls /").await.map(drop)
    });
}

/// The removal is kept out of the history, so to the checkers a listed file has simply vanished.
#[test]
fn a_write_that_was_given_up_excuses_no_other_miss_while_the_cluster_is_verified() {
    let report = Cluster::run(0, Shape::default(), async |cluster| {
        let (caller, thief) = (cluster.caller(EAST).await?, cluster.caller(EAST).await?);
        for number in 10..30 {
            caller.must(format!("put /{number} {number}")).await?;
        }
        let unrelated = caller.call_as(User::ROOT, "rm /10".into(), Duration::from_millis(1)).await;
        assert_eq!(unrelated.outcome, Outcome::Unknown);
        let steal = async {
            while !cluster.history().iter().any(|record| matches!(record.op, Op::Get { .. })) {
                sleep(Duration::from_millis(1)).await;
            }
            thief.client.remove("/29").await.unwrap();
        };
        tokio::join!(cluster.verify(), steal).0
    });
    let Violation(violation) = report.result.unwrap_err();
    assert!(
        violation.starts_with("no timeline fits") && violation.contains("get /29"),
        "{violation}"
    );
}

#[test]
fn a_client_that_is_idle_or_paused_outlives_every_node_that_it_began_with() {
    for is_paused in [false, true] {
        check(0..8, Shape::default(), async |cluster| {
            let caller = cluster.caller(EAST).await?;
            // Writes go to the leaders, which are spread, so this connects it to every node.
            for shard in cluster.map().shards.all() {
                caller.mkdir_on(&format!("/{}", shard.0), shard).await?;
                caller.must(format!("put /{0}/x {0}", shard.0)).await?;
            }
            caller.machine.set_paused(is_paused);
            for _ in 0..cluster.shape.voters {
                replace_a_voter(cluster).await?;
            }
            caller.machine.set_paused(false);
            caller.must("put /y 9").await.map(drop)
        });
    }
}

#[test]
fn a_restore_from_afar_is_not_starved_by_a_name_that_keeps_changing() {
    check(0..4, Shape { regions: 2, ..Shape::default() }, async |cluster| {
        let (east, west) = (cluster.caller(EAST).await?, cluster.caller(crate::WEST).await?);
        east.must("put /f 1").await?;
        east.must("put --replace /f 2").await?;
        let is_over = std::cell::Cell::new(false);
        let replace = async {
            for number in (3..400).take_while(|_| !is_over.get()) {
                east.must(format!("put --replace /f {number}").as_str()).await?;
                sleep(Duration::from_millis(20)).await;
            }
            assert!(is_over.get(), "the restore has lost every race");
            Ok(())
        };
        let restore = async { west.must("restore /f").await.map(|_| is_over.set(true)) };
        futures::future::try_join(replace, restore).await.map(drop)
    });
}
