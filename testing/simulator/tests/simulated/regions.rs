//! Other regions lag, are cut off, and catch up.

use std::ops::RangeInclusive;
use std::time::Duration;

use futures::future::{try_join, try_join_all};
use tidewater_protocol::node::Status;
use tidewater_protocol::planted::{self, Bug};
use tidewater_protocol::{Method, NodeKind, RegionId, ShardId};
use tidewater_simulator::check::Violation;
use tidewater_simulator::cluster::{Caller, Cluster, Node, REFUSALS_END, Shape, TIMEOUT, add_node};
use tidewater_simulator::faults::{Fault, Nemesis};
use tidewater_simulator::history::{Listing, Outcome};
use tidewater_simulator::sim::{Death, Detail, Report, Route, Side, Trouble, World};
use tokio::time::sleep;

use crate::{EAST, NORTH, WEST, check};

/// Simulated time, so it does not depend on the machine. It is less than any timeout or election.
const AT_ONCE: Duration = Duration::from_millis(50);
const NOT_AT_ONCE: &str = "a read had to wait";

const FILES: usize = 4;
const CUTS: usize = 3;

fn three_regions() -> Shape {
    Shape { regions: 3, ..Shape::default() }
}

/// Makes `/fixed`, `/s` and `/t` on different shards, and in `/s` some files and a directory with one more.
async fn plant(cluster: &Cluster) -> Result<(), Violation> {
    let caller = cluster.caller(EAST).await?;
    caller.mkdir_on("/s", ShardId(1)).await?;
    caller.mkdir_on("/t", ShardId(2)).await?;
    caller
        .script(&["put /s/x 1", "put /s/y 2", "mkdir /s/dir", "put /s/dir/z 3", "put /fixed 9"])
        .await?;
    for region in [WEST, NORTH] {
        cluster.caller(region).await?.client.sync().await.unwrap();
    }
    Ok(())
}

/// Moves what is in `/s` to `/t` and back, and lists the tree in each of `regions` all the while,
/// until `events` are over. Returns how many different trees the last region showed.
async fn move_and_list(
    cluster: &Cluster,
    regions: &[RegionId],
    events: impl Future<Output = Result<(), Violation>>,
) -> Result<usize, Violation> {
    let is_over = std::cell::Cell::new(false);
    let mover = async |name| {
        let caller = cluster.caller(EAST).await?;
        while !is_over.get() {
            caller.must(format!("mv /s/{name} /t/{name}")).await?;
            sleep(cluster.world.draw_ms(0..100)).await;
            caller.must(format!("mv /t/{name} /s/{name}")).await?;
        }
        Ok(())
    };
    let lister = async |&region| {
        let (caller, mut trees) = (cluster.caller(region).await?, Vec::new());
        while !is_over.get() {
            let tree = caller.tree().await?;
            assert_each_file_once(&tree);
            trees.extend(Some(tree).filter(|tree| !trees.contains(tree)));
            sleep(cluster.world.draw_ms(0..40)).await;
        }
        Ok(trees.len())
    };
    let moves = try_join(try_join_all(["x", "y", "dir"].map(mover)), async {
        events.await.map(|()| is_over.set(true))
    });
    let (_, mut trees) = try_join(moves, try_join_all(regions.iter().map(lister))).await?;
    Ok(trees.pop().unwrap())
}

fn assert_each_file_once(tree: &Listing) {
    let mut sizes: Vec<_> = tree.values().flatten().map(|file| file.size).collect();
    sizes.sort_unstable();
    assert!(sizes.len() == FILES && sizes.is_sorted_by(|a, b| a < b), "torn: {tree:?}");
}

#[test]
fn under_constant_moves_and_uneven_lag_every_listing_holds_each_file_once() {
    check(0..8, three_regions(), async |cluster| {
        plant(cluster).await?;
        let nemesis = Nemesis::new(cluster);
        let lags = nemesis.rage(&[Fault::Lag], 24, Duration::from_secs(8));
        let trees = move_and_list(cluster, &[EAST, NORTH, WEST], lags).await?;
        assert!(trees > 3, "west hardly saw anything move");
        Ok(())
    });
}

#[test]
fn a_region_that_was_away_past_compaction_never_shows_a_torn_tree() {
    check(0..8, three_regions(), async |cluster| {
        plant(cluster).await?;
        let away = async {
            let cut = cluster.world.afflict(Route::around(Side::Region(WEST)), Trouble::Cut);
            // Every shard logs many times more entries meanwhile than it keeps.
            sleep(Duration::from_secs(6)).await;
            cluster.world.mend(cut);
            cluster.until_caught_up().await?;
            sleep(Duration::from_secs(2)).await;
            Ok(())
        };
        assert!(move_and_list(cluster, &[WEST], away).await? > 1, "west never caught up");
        Ok(())
    });
}

async fn read_at_once(caller: &Caller<'_>) -> Result<(), Violation> {
    for call in ["get /fixed", "ls -R /"] {
        // A read that hangs must fail before a cut has outlasted the primary's lease, and stopped its writers.
        let read = caller
            .call_as(tidewater_protocol::User::ROOT, call.into(), Duration::from_secs(20))
            .await;
        assert!(matches!(read.result(), Some(Ok(_)) | None), "{read}");
        assert!(
            read.result().is_some() && read.ended - read.began < AT_ONCE,
            "{NOT_AT_ONCE}: {read}"
        );
    }
    Ok(())
}

#[test]
fn without_the_primary_writes_are_refused_and_reads_go_on() {
    check(0..8, three_regions(), async |cluster| {
        plant(cluster).await?;
        let (world, west) = (&cluster.world, cluster.caller(WEST).await?);
        let cut = world.afflict(Route::around(Side::Region(EAST)), Trouble::Cut);
        let three_seconds_on = world.now() + Duration::from_secs(3);
        while world.now() < three_seconds_on {
            read_at_once(&west).await?;
        }
        for write in ["put /s/refused 4", "mv /s/x /t/x", "mkdir /refused", "rm /s/y"] {
            let write = west.call(write).await;
            assert!(
                write.outcome == Outcome::Refused && write.ended - write.began < AT_ONCE,
                "{write}"
            );
        }
        cluster.caller(EAST).await?.script(&["put /t/new 5", "mv /t/new /s/new"]).await?;
        read_at_once(&cluster.caller(WEST).await?).await?;
        world.mend(cut);
        Ok(())
    });
}

/// The cut can fall between a prepare and its settle, and then leaves an intent in the region. That
/// holds back the mark only if every shard has ticked in between, which on quick disks is rare. So after
/// the first cut the primary's disks are slow, and a move outlasts a round of ticks.
fn cut_off_during_a_move(seed: u64) -> Report {
    Cluster::run(seed, three_regions(), async |cluster| {
        plant(cluster).await?;
        let (world, west) = (&cluster.world, cluster.caller(WEST).await?);
        let cut_and_read = async {
            let set_latency = |latency_ms: RangeInclusive<u64>| {
                for node in cluster.nodes(EAST, NodeKind::Meta) {
                    node.machine.set_disk_latency(latency_ms.clone());
                }
            };
            for _ in 0..CUTS {
                sleep(world.draw_ms(500..1_000)).await;
                let cut = world.afflict(Route::around(Side::Region(EAST)), Trouble::Cut);
                sleep(Duration::from_secs(1)).await;
                read_at_once(&west).await?;
                world.mend(cut);
                set_latency(50..=100);
            }
            set_latency(cluster.shape.disk_latency_ms.clone());
            Ok(())
        };
        move_and_list(cluster, &[EAST], cut_and_read).await.map(drop)
    })
}

#[test]
fn without_the_primary_no_read_waits_for_a_move_that_was_under_way() {
    (0..16).for_each(|seed| cut_off_during_a_move(seed).assert_passed());
}

/// It makes no answer wrong, since each replica checks for intents itself. It makes reads wait.
#[test]
fn catches_mark_past_intent() {
    planted::plant(Some(Bug::MarkPastIntent));
    let failures: Vec<_> =
        (0..16).filter_map(|seed| cut_off_during_a_move(seed).result.err()).collect();
    planted::plant(None);
    // On some seeds a read is only slow. One must get no answer at all, and none may fail otherwise.
    assert!(failures.iter().all(|failure| failure.0.starts_with(NOT_AT_ONCE)), "{failures:?}");
    assert!(failures.iter().any(|failure| failure.0.contains("RetryLater")), "{failures:?}");
}

#[test]
fn without_the_primary_reads_outlive_one_local_node_and_a_restart_of_all() {
    for death in [Death::Kill, Death::PowerCut] {
        check(0..8, three_regions(), async |cluster| {
            plant(cluster).await?;
            let (west, nodes) = (cluster.caller(WEST).await?, cluster.nodes(WEST, NodeKind::Meta));
            west.must("put /t/own 4").await?;
            let cut = cluster.world.afflict(Route::around(Side::Region(EAST)), Trouble::Cut);
            let goes_on = async || {
                for caller in [&west, &cluster.caller(WEST).await?] {
                    caller.script(&["get /t/own", "ls -R /"]).await?;
                }
                Ok::<_, Violation>(())
            };
            cluster.world.pick(&nodes).machine.stop(death);
            goes_on().await?;
            nodes.iter().for_each(|node| node.machine.stop(death));
            nodes.iter().for_each(Node::start);
            goes_on().await?;
            assert!(cluster.world.now() < TIMEOUT / 4, "the reads waited for the primary");
            cluster.world.mend(cut);
            Ok(())
        });
    }
}

#[test]
fn nodes_that_start_during_a_cut_refuse_writes_from_the_first() {
    check(0..8, three_regions(), async |cluster| {
        let nodes = cluster.nodes(WEST, NodeKind::Meta);
        let cut = cluster.world.afflict(Route::around(Side::Region(WEST)), Trouble::Cut);
        nodes.iter().for_each(|node| node.machine.stop(Death::PowerCut));
        sleep(Duration::from_secs(3)).await;
        nodes.iter().for_each(Node::start);
        // A client that had a connection from before could not know that its write was never read.
        let write = cluster.caller(WEST).await?.call("mkdir /refused").await;
        assert!(write.outcome == Outcome::Refused, "{write}");
        cluster.world.mend(cut);
        Ok(())
    });
}

#[test]
fn one_learner_that_remembers_keeps_two_with_old_disks_from_showing_an_old_tree() {
    check(0..8, three_regions(), async |cluster| {
        let (west, nodes) = (cluster.caller(WEST).await?, cluster.nodes(WEST, NodeKind::Meta));
        west.must("put /earlier 1").await?;
        sleep(Duration::from_secs(1)).await;
        let old: Vec<_> =
            nodes[..2].iter().map(|it| (it.id, cluster.meta_disks(it.id).image())).collect();
        west.must("put /later 2").await?;
        let cut = cluster.world.afflict(Route::around(Side::Region(WEST)), Trouble::Cut);
        sleep(Duration::from_millis(300)).await;
        nodes.iter().for_each(|node| node.machine.stop(Death::PowerCut));
        old.into_iter().for_each(|(node, image)| cluster.meta_disks(node).restore_both(image));
        nodes.iter().for_each(Node::start);
        cluster.caller(WEST).await?.must("get /later").await?;
        cluster.world.mend(cut);
        sleep(Duration::from_secs(3)).await;
        Ok(())
    });
}

/// The steps of `admin place`.
#[test]
fn a_region_that_is_cut_off_while_it_moves_to_other_nodes_goes_on_reading() {
    check(0..24, three_regions(), async |cluster| {
        plant(cluster).await?;
        let (world, west, mut map) = (&cluster.world, cluster.caller(WEST).await?, cluster.map());
        let new: Vec<_> = (0..3).map(|_| add_node(&mut map, WEST, NodeKind::Meta)).collect();
        map.regions[usize::from(WEST.0)].next_sets = vec![new.clone()];
        cluster.set_map(map).await?;
        let switch = async || {
            let mut map = cluster.map();
            for node in &new {
                let has_all = async || {
                    let status = cluster.observer.call(&map.nodes[node].address, &Status).await;
                    let held = status.map_or(0, |status| status.replicas.len());
                    (held == map.shards.groups().count()).then_some(()).ok_or("copying".into())
                };
                world.until(TIMEOUT, has_all).await?;
            }
            sleep(Duration::from_millis(500)).await;
            let region = &mut map.regions[usize::from(WEST.0)];
            region.sets = std::mem::take(&mut region.next_sets);
            cluster.set_map(map).await
        };
        let is_cut_early = world.chance(0.3);
        if !is_cut_early {
            switch().await?;
        }
        sleep(world.draw_ms(0..2_000)).await;
        let cut = world.afflict(Route::around(Side::Region(WEST)), Trouble::Cut);
        for _ in 0..10 {
            west.script(&["get /fixed", "ls -R /"]).await?;
            cluster.caller(WEST).await?.must("get /fixed").await?;
            sleep(Duration::from_millis(300)).await;
        }
        world.mend(cut);
        if is_cut_early { switch().await } else { Ok(()) }
    });
}

/// Verifies a cluster whose west hears no answer from the primary until `late` after that has begun.
fn verify_while_west_is_refusing(late: Duration) -> Result<(), Violation> {
    let report = World::run(0, Detail::from_environment(), async |world| {
        let cluster = Cluster::found(world, three_regions()).await?;
        let censorship = Trouble::Censorship(Method::RegionMark);
        let trouble = cluster.world.afflict(Route::around(Side::Region(WEST)), censorship);
        // The west still hears the leaders, and so has writers wait for a term before it refuses them.
        sleep(tidewater_protocol::lease::TERM + Duration::from_secs(2)).await;
        let mend = async {
            sleep(late).await;
            cluster.world.mend(trouble);
        };
        tokio::join!(cluster.verify(), mend).0?;
        assert!(cluster.history().iter().any(|record| record.outcome == Outcome::Refused));
        Ok(())
    });
    report.result
}

#[test]
fn verification_excuses_refusals_only_for_a_while() {
    verify_while_west_is_refusing(REFUSALS_END / 2).unwrap();
    let Violation(violation) = verify_while_west_is_refusing(REFUSALS_END).unwrap_err();
    assert!(violation.contains("mkdir /healed-1") && violation.contains("Refused"), "{violation}");
}
