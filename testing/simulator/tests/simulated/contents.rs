//! Stored files, from a writer's close to a reader's bytes.

use std::time::Duration;

use tidewater_protocol::node::{FoundEmpty, Vouch};
use tidewater_protocol::registry::StoragePolicy;
use tidewater_protocol::{DirId, GroupId, NodeKind, RegionId, User};
use tidewater_simulator::cluster::{Cluster, Node, Shape, TIMEOUT};
use tidewater_simulator::history::{Data, Op, Outcome};
use tidewater_simulator::sim::{Death, Harm, Route, Side, Trouble};
use tokio::time::sleep;

use crate::{EAST, WEST, check};

/// Lengths that are kept as copies, and that are coded at either width.
const SIZES: [u64; 2] = [5000, 700_000];

fn with_storage(storage_nodes: usize) -> Shape {
    Shape { storage_nodes, ..Shape::default() }
}

fn put(number: u64, size: u64) -> Op {
    Op::Save {
        path: format!("/{number}"),
        data: Data { number, size },
        mode: 0o644,
        replace: false,
    }
}

fn every_node(cluster: &Cluster) -> Vec<Node> {
    cluster.map().nodes.into_keys().map(|id| cluster.node(id)).collect()
}

/// The path of every block in a region.
fn blocks(cluster: &Cluster, region: RegionId) -> Vec<String> {
    let nodes = cluster.nodes(region, NodeKind::Storage).into_iter();
    nodes.flat_map(|node| cluster.storage_disks(node.id)).flat_map(|disk| disk.blocks()).collect()
}

#[test]
fn a_file_survives_a_power_cut_of_every_node_just_after_its_close() {
    for storage_nodes in [8, 16] {
        check(0..6, with_storage(storage_nodes), async |cluster| {
            let caller = cluster.caller(EAST).await?;
            for (number, size) in (0..).zip(SIZES) {
                caller.must(put(number, size)).await?;
                let stored = blocks(cluster, EAST);
                every_node(cluster).iter().for_each(|node| node.machine.stop(Death::PowerCut));
                // Parity would hide a block or two that had not been synced.
                assert_eq!(blocks(cluster, EAST), stored);
                every_node(cluster).iter().for_each(Node::start);
                caller.must(format!("get /{number}")).await?;
            }
            Ok(())
        });
    }
}

/// Takes each pair of eight nodes away in turn, with no time for the registry to notice.
fn any_two_of_eight(bound: Duration, fail: fn(&Node), mend: fn(&Node)) {
    check(0..7, with_storage(8), async |cluster| {
        let (caller, nodes) = (cluster.caller(EAST).await?, cluster.nodes(EAST, NodeKind::Storage));
        let pairs = (0..8).flat_map(|second| (0..second).map(move |first| [first, second]));
        let mut numbers = 0..;
        for pair in pairs.map(|pair| pair.map(|index| &nodes[index])) {
            let before = numbers.start;
            for (size, number) in SIZES.into_iter().zip(&mut numbers) {
                caller.must(put(number, size)).await?;
            }
            pair.into_iter().for_each(fail);
            let began = cluster.world.now();
            for (size, number) in SIZES.into_iter().zip(&mut numbers) {
                caller.must(put(number, size)).await?;
            }
            for number in before..numbers.start {
                caller.must(format!("get /{number}")).await?;
            }
            let took = cluster.world.now() - began;
            assert!(took < bound, "two writes and four reads took {took:?}");
            pair.into_iter().for_each(mend);
            // A client goes on avoiding nodes for a few seconds.
            tokio::time::sleep(Duration::from_secs(4)).await;
            cluster.until_storage_is_whole().await?;
        }
        Ok(())
    });
}

#[test]
fn with_any_two_of_eight_nodes_dead_reads_and_writes_go_on() {
    any_two_of_eight(
        Duration::from_millis(200),
        |node| node.machine.stop(Death::Kill),
        Node::start,
    );
}

#[test]
fn with_any_two_of_eight_nodes_paused_each_costs_a_second() {
    let (pause, resume) =
        (|node: &Node| node.machine.set_paused(true), |node: &Node| node.machine.set_paused(false));
    any_two_of_eight(Duration::from_millis(3500), pause, resume);
}

#[test]
fn writes_go_around_devices_that_are_full_and_stop_when_all_are() {
    check(0..4, with_storage(8), async |cluster| {
        let (caller, nodes) = (cluster.caller(EAST).await?, cluster.nodes(EAST, NodeKind::Storage));
        let set_size = |nodes: &[Node], bytes| {
            nodes.iter().for_each(|node| cluster.storage_disks(node.id)[0].set_device_bytes(bytes));
        };
        caller.must(put(0, SIZES[1])).await?;
        set_size(&nodes[..2], 0);
        for number in 1..10 {
            caller.must(put(number, SIZES[number as usize % 2])).await?;
        }
        set_size(&nodes, 0);
        for size in SIZES {
            let put = caller.client.put("/too-much", vec![1; size as usize]).await;
            assert!(put.unwrap_err().is(tidewater_protocol::FsError::NoSpace));
        }
        caller.script(&["get /0", "rm /1"]).await?;
        set_size(&nodes, u64::MAX);
        tokio::time::sleep(Duration::from_secs(4)).await;
        caller.must(put(10, SIZES[1])).await.map(drop)
    });
}

#[test]
fn a_span_past_its_parity_comes_from_another_region_or_not_at_all() {
    check(0..4, Shape { regions: 2, ..with_storage(6) }, async |cluster| {
        let (world, caller) = (&cluster.world, cluster.caller(WEST).await?);
        cluster.caller(EAST).await?.must(put(0, SIZES[1])).await?;
        let arrived =
            async || (blocks(cluster, WEST).len() == 6).then_some(()).ok_or("no copy".into());
        world.until(Duration::from_secs(10), arrived).await?;
        caller.must("mkdir /seen").await?;

        let cut = world.afflict(Route::around(Side::Region(EAST)), Trouble::Cut);
        for node in &cluster.nodes(WEST, NodeKind::Storage)[..3] {
            let disk = &cluster.storage_disks(node.id)[0];
            disk.harm(&disk.blocks()[0], world.pick(&Harm::ALL));
        }
        let read = caller.call_as(User::ROOT, "get /0".into(), Duration::from_secs(10)).await;
        assert_eq!(read.outcome, Outcome::RetryLater);
        world.mend(cut);
        caller.must("get /0").await.map(drop)
    });
}

#[test]
fn a_writer_sends_more_at_once_to_a_fast_cluster_than_to_a_slow_one() {
    const SPANS: u64 = 8;
    check(0..1, with_storage(3), async |cluster| {
        let caller = cluster.caller(EAST).await?;
        let rounds_at = async |latency_ms| {
            let nodes = cluster.nodes(EAST, NodeKind::Storage);
            nodes.iter().for_each(|node| node.machine.set_disk_latency(latency_ms..=latency_ms));
            caller.machine.set_disk_latency(latency_ms * 4..=latency_ms * 4);
            let began = cluster.world.now();
            caller.must(put(latency_ms, SPANS * (4 << 20))).await?;
            caller.machine.set_disk_latency(1..=1);
            Ok((cluster.world.now() - began).as_millis() as u64 / (5 * latency_ms))
        };
        // A span takes the writer's time to code it, and then a disk's.
        assert_eq!(rounds_at(100).await?, 3);
        assert_eq!(rounds_at(600).await?, SPANS - 1);
        Ok(())
    });
}

const YEAR: Duration = Duration::from_secs(365 * 24 * 60 * 60);

async fn all_clocks_jump_a_year_soon(cluster: &Cluster) {
    tokio::time::sleep(Duration::from_millis(100)).await;
    for machine in cluster.world.machines() {
        machine.set_clock_error(YEAR.as_nanos() as i64);
    }
}

#[test]
fn a_file_that_is_open_when_all_clocks_jump_a_year_is_saved_whole() {
    check(0..2, with_storage(3), async |cluster| {
        let (caller, nodes) = (cluster.caller(EAST).await?, cluster.nodes(EAST, NodeKind::Storage));
        nodes[0].machine.set_disk_latency(2500..=2500);
        let (before, jump) = (caller.client.date(), all_clocks_jump_a_year_soon(cluster));
        let (record, ()) = tokio::join!(caller.call(put(0, SIZES[0])), jump);
        assert!(record.is_applied(), "{record}");
        assert!(caller.client.stat("/0").await.unwrap().ctime.since(before) > YEAR);
        nodes[0].machine.set_disk_latency(1..=1);
        let stored = blocks(cluster, EAST);
        // Long enough for a sweep, which must leave the file's blocks alone.
        tokio::time::sleep(cluster.map().care.abandon_after / 3).await;
        // One copy would do for a read, and so hide the loss of the others.
        assert_eq!((stored.len(), blocks(cluster, EAST)), (3, stored));
        cluster.caller(EAST).await?.must("get /0").await?;
        cluster.caller(EAST).await?.must(put(1, SIZES[0])).await.map(drop)
    });
}

#[test]
fn a_file_whose_blocks_were_swept_while_its_writer_slept_is_not_saved() {
    let care = StoragePolicy { abandon_after: Duration::from_secs(8), ..StoragePolicy::DEV };
    check(0..2, Shape { care, ..with_storage(3) }, async |cluster| {
        let (caller, nodes) = (cluster.caller(EAST).await?, cluster.nodes(EAST, NodeKind::Storage));
        nodes.iter().for_each(|node| node.machine.set_disk_latency(200..=200));
        // The writer sleeps from before its blocks are acknowledged until they are gone.
        let jump_and_sweep = async {
            all_clocks_jump_a_year_soon(cluster).await;
            caller.machine.set_paused(true);
            for count in [3, 0] {
                let has_count = async || match blocks(cluster, EAST) {
                    blocks if blocks.len() == count => Ok(()),
                    blocks => Err(format!("the blocks are {blocks:?}")),
                };
                cluster.world.until(TIMEOUT, has_count).await.unwrap();
            }
            caller.machine.set_paused(false);
        };
        let (record, ()) = tokio::join!(caller.call(put(0, SIZES[0])), jump_and_sweep);
        assert_eq!(record.outcome, Outcome::Refused);
        caller.must(put(1, SIZES[0])).await.map(drop)
    });
}

/// With one set, only the storage nodes are left to say that the cluster is not new.
#[test]
fn a_set_that_has_lost_all_its_disks_serves_nothing_and_erases_nothing() {
    for sets in [1, 2] {
        let care = StoragePolicy { abandon_after: Duration::from_secs(8), ..Shape::default().care };
        check(0..4, Shape { sets, care, ..with_storage(8) }, async |cluster| {
            let caller = cluster.caller(EAST).await?;
            caller.must(put(1, SIZES[1])).await?;
            let (stored, map) = (blocks(cluster, EAST), cluster.map());
            let set = cluster.voters(map.shards.of(DirId::ROOT).into());
            every_node(cluster).iter().for_each(|node| node.machine.stop(Death::PowerCut));
            let disks = set.iter().map(|node| cluster.meta_disks(node.id));
            let backups: Vec<_> = disks.map(|disks| (disks.image(), disks)).collect();
            backups.iter().for_each(|(_, disks)| disks.restore_both(Default::default()));

            // Neither the silence of the witnesses nor the usual vouching lets the set begin again.
            set.iter().for_each(Node::start);
            sleep(care.abandon_after).await;
            for node in &set {
                cluster
                    .observer
                    .call(&map.nodes[&node.id].address, &Vouch { accepts_loss: true })
                    .await
                    .unwrap()
                    .unwrap();
            }
            let is_witness = |node: &&Node| set.iter().all(|it| it.id != node.id);
            every_node(cluster).iter().filter(is_witness).for_each(Node::start);
            let read = caller.call_as(User::ROOT, "get /1".into(), care.abandon_after).await;
            assert_eq!(read.outcome, Outcome::RetryLater);
            sleep(3 * care.abandon_after).await;
            assert_eq!(blocks(cluster, EAST), stored);

            set.iter().for_each(|node| node.machine.stop(Death::PowerCut));
            backups.into_iter().for_each(|(image, disks)| disks.restore_both(image));
            set.iter().for_each(Node::start);
            caller.must("get /1").await.map(drop)
        });
    }
}

#[test]
fn a_set_that_has_lost_all_its_disks_begins_again_on_the_operators_word() {
    check(0..4, Shape { sets: 2, ..Shape::default() }, async |cluster| {
        let map = cluster.map();
        let set = cluster.voters(GroupId::Coordinator);
        set.iter().for_each(|node| node.machine.stop(Death::PowerCut));
        set.iter().for_each(|node| cluster.meta_disks(node.id).restore_both(Default::default()));
        set.iter().for_each(Node::start);
        sleep(Duration::from_secs(5)).await;
        assert_eq!(cluster.survey().await.leader(GroupId::Coordinator), None);
        for node in &set {
            cluster.observer.call(&map.nodes[&node.id].address, &FoundEmpty).await.unwrap();
        }
        cluster.caller(EAST).await?.script(&["mkdir /a", "put /a/x 1"]).await
    });
}
