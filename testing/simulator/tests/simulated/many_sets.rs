//! Regions with several replica sets, whose nodes do not all gossip with each other.

use std::time::Duration;

use clap::ValueEnum;
use tidewater_client::{Error, WriteOptions};
use tidewater_protocol::node::Status;
use tidewater_protocol::write::HORIZON;
use tidewater_protocol::{Entry, NodeKind, RpcError, ShardId};
use tidewater_simulator::cluster::{Cluster, Shape, add_node};
use tidewater_simulator::faults::{Fault, Nemesis};
use tidewater_simulator::seed::Load;
use tidewater_simulator::sim::{Death, Detail, Route, Side, Trouble, World};
use tidewater_simulator::workload::Mix;
use tokio::time::{Instant, sleep};

use crate::{EAST, WEST, check};

fn shape() -> Shape {
    Shape { regions: 2, sets: 2, learner_sets: 4, shards: 8, ..Shape::default() }
}

#[test]
fn every_promise_holds_under_faults() {
    check(0..60, shape(), async |cluster| {
        let mut kinds = Fault::value_variants().to_vec();
        kinds.retain(|kind| !Fault::OF_BLOCKS.contains(kind) && *kind != Fault::AllClocksWrong);
        let kinds: Vec<_> = (0..4).map(|_| cluster.world.pick(&kinds)).collect();
        let timeout = Duration::from_secs(3);
        let load = Load { mix: Mix::default(), clients: 4, think_ms: 100, timeout };
        load.during(cluster, Nemesis::new(cluster).rage(&kinds, 12, Duration::from_secs(8))).await
    });
}

#[test]
fn writes_stay_quick_while_one_node_of_every_set_is_dead() {
    check(0..12, shape(), async |cluster| {
        let caller = cluster.caller(WEST).await?;
        let slowest_of = async |names: std::ops::Range<u32>| {
            let mut slowest = Duration::ZERO;
            for name in names {
                let began = Instant::now();
                caller.must(format!("put /{name} 1")).await?;
                slowest = slowest.max(began.elapsed());
            }
            Ok(slowest)
        };
        let usual = slowest_of(0..20).await?;
        let map = cluster.map();
        let dead: Vec<_> =
            map.sets(WEST).iter().map(|set| cluster.node(cluster.world.pick(set))).collect();
        dead.iter().for_each(|node| node.machine.stop(Death::Kill));
        sleep(Duration::from_secs(1)).await;
        let slowest = slowest_of(20..40).await?;
        assert!(slowest < usual + Duration::from_millis(20), "{slowest:?} against {usual:?}");
        dead.iter().for_each(|node| node.start());
        Ok(())
    });
}

#[test]
fn a_region_that_is_cut_off_reads_again_after_a_power_cut() {
    check(0..8, shape(), async |cluster| {
        cluster.caller(WEST).await?.script(&["mkdir /dir", "put /dir/file 1"]).await?;
        let cut = cluster.world.afflict(Route::around(Side::Region(WEST)), Trouble::Cut);
        let nodes = cluster.nodes(WEST, NodeKind::Meta);
        nodes.iter().for_each(|node| node.machine.stop(Death::PowerCut));
        nodes.iter().for_each(|node| node.start());
        for _ in 0..6 {
            cluster.caller(WEST).await?.must("get /dir/file").await?;
        }
        cluster.world.mend(cut);
        Ok(())
    });
}

#[test]
fn a_set_that_restarts_without_the_registry_does_not_prune_by_the_founding_retention() {
    let shape = Shape { sets: 2, shards: 2, retention: Duration::from_secs(2), ..Shape::default() };
    check(0..2, shape, async |cluster| {
        let mut map = cluster.map();
        map.retention = Duration::from_secs(3600);
        cluster.set_map(map).await?;
        let caller = cluster.caller(EAST).await?;
        caller.mkdir_on("/d", ShardId(1)).await?;
        caller.client.put("/d/file", "1").await.unwrap();
        caller.client.remove("/d/file").await.unwrap();

        let [first, second] = [0, 1].map(|shard| cluster.voters(ShardId(shard).into()));
        first.iter().chain(&second).for_each(|node| node.machine.stop(Death::PowerCut));
        for set in [second, first] {
            set.iter().for_each(|node| node.start());
            sleep(Duration::from_secs(10)).await;
        }
        caller.client.restore("/d/file").await.unwrap();
        caller.client.remove("/d/file").await.unwrap();
        Ok(())
    });
}

#[test]
fn a_set_finds_the_map_after_a_restart_though_all_that_it_was_founded_with_are_gone() {
    check(0..2, Shape { sets: 2, shards: 2, ..Shape::default() }, async |cluster| {
        for place in 0..cluster.map().sets(EAST)[0].len() {
            let mut map = cluster.map();
            let new = add_node(&mut map, EAST, NodeKind::Meta);
            let old = cluster.node(std::mem::replace(&mut map.regions[0].sets[0][place], new));
            map.nodes.remove(&old.id);
            cluster.set_map(map).await?;
            cluster.until_caught_up().await?;
            sleep(Duration::from_secs(5)).await;
            old.machine.stop(Death::Kill);
        }
        let second = cluster.voters(ShardId(1).into());
        second.iter().for_each(|node| node.machine.stop(Death::PowerCut));
        second.iter().for_each(|node| node.start());
        sleep(Duration::from_secs(20)).await;
        for node in second {
            let status = cluster.observer.call(node.machine.name(), &Status).await.unwrap();
            assert_eq!(status.map_version, cluster.map().version);
        }
        Ok(())
    });
}

#[test]
fn a_write_whose_set_was_down_for_long_ends_as_unknown_and_is_found_in_its_file() {
    let report = World::run(0, Detail::from_environment(), async |world| {
        let cluster = Cluster::found(world, Shape { sets: 2, ..Shape::default() }).await?;
        let caller = cluster.caller(EAST).await?;
        caller.mkdir_on("/a", ShardId(1)).await?;
        let (recorder, mut requests) = tokio::sync::mpsc::channel(1);
        let (client, recording) =
            (&caller.client, caller.client.with(WriteOptions::recording(recorder)));
        let record = async {
            let (request, go_on) = requests.recv().await.unwrap();
            go_on.send(true).map(|()| request).unwrap()
        };
        let (saved, request) = tokio::join!(recording.put("/a/f", "x"), record);
        saved.unwrap();
        let ask = async || client.resend(&request, Instant::now() + Duration::from_secs(30)).await;
        let (outcome, set) = (ask().await.unwrap(), cluster.voters(ShardId(1).into()));
        set.iter().for_each(|node| node.machine.stop(Death::Kill));
        sleep(2 * HORIZON).await;
        set.iter().for_each(|node| node.start());
        sleep(Duration::from_secs(10)).await;
        assert_eq!(ask().await, Err(Error::OutcomeUnknown(RpcError::Expired)));
        let found = client.find_forgotten_save(&request).await.unwrap();
        let listed = client.lookup("/a/f").await.unwrap().value;
        let Entry::File(file) = listed.entry else { unreachable!() };
        assert_eq!((found.map(|it| it.value), listed.since), (Some(file.version()), outcome.time));
        Ok(())
    });
    report.assert_passed();
}

#[test]
fn a_third_set_takes_only_its_share_of_the_shards_and_of_their_files() {
    let shape = Shape { sets: 2, shards: 6, storage_nodes: 0, ..Shape::default() };
    check(0..2, shape, async |cluster| {
        let (caller, before) = (cluster.caller(EAST).await?, cluster.map());
        for dir in 0..12 {
            caller.script(&[&format!("mkdir /{dir}"), &format!("put /{dir}/old 1")]).await?;
        }
        let (mut map, mut sets) = (before.clone(), before.sets(EAST).to_vec());
        sets.push((0..3).map(|_| add_node(&mut map, EAST, NodeKind::Meta)).collect());
        map.replace_sets(EAST, sets);
        let has_moved = |group: &_| map.replicas(*group, EAST) != before.replicas(*group, EAST);
        assert_eq!(map.shards.groups().filter(has_moved).count(), 2);
        cluster.set_map(map).await?;
        cluster.until_at_rest().await?;
        for (name, caller) in [("early", caller), ("late", cluster.caller(EAST).await?)] {
            for dir in 0..12 {
                caller.insist(format!("get /{dir}/old")).await?;
                caller.insist(format!("put /{dir}/{name} 2")).await?;
            }
        }
        Ok(())
    });
}
