//! A region that reboots while it is cut off, with old disks, old marks or old images of whole machines.
//!
//! It must never deny a write that it has answered, and should read whenever it can rule that out.

use std::time::Duration;

use tidewater_consensus::memory::Image;
use tidewater_protocol::node::{SetTrust, Trust, Vouch};
use tidewater_protocol::{GroupId, NodeKind, User};
use tidewater_simulator::check::Violation;
use tidewater_simulator::cluster::{Cluster, Node, Shape};
use tidewater_simulator::history::{Outcome, Record};
use tidewater_simulator::sim::{Death, Machine, Route, Side, Trouble, TroubleId};
use tokio::time::{Instant, sleep, timeout_at};

use crate::{EAST, WEST, check};

/// Longer than a node waits for the primary, and than a storage node takes to store the mark.
const A_WHILE: Duration = Duration::from_secs(8);

fn shape(regions: usize, storage_nodes: usize) -> Shape {
    Shape { regions, storage_nodes, shards: 2, ..Shape::default() }
}

fn image(cluster: &Cluster, node: &Node) -> Image {
    cluster.meta_disks(node.id).image()
}

/// The first nodes get these data disks. All keep their marks.
fn reboot_with(cluster: &Cluster, nodes: &[Node], images: impl IntoIterator<Item = Image>) {
    nodes.iter().for_each(|node| node.machine.stop(Death::PowerCut));
    nodes.iter().zip(images).for_each(|(node, image)| cluster.meta_disks(node.id).restore(image));
    nodes.iter().for_each(Node::start);
}

/// The first nodes boot from these images, marks and all.
fn reboot_from(cluster: &Cluster, nodes: &[Node], images: impl IntoIterator<Item = Image>) {
    nodes.iter().for_each(|node| node.machine.stop(Death::PowerCut));
    nodes.iter().zip(images).for_each(|(node, it)| cluster.meta_disks(node.id).restore_whole(it));
    nodes.iter().for_each(Node::start);
}

async fn vouch(cluster: &Cluster, nodes: &[Node]) {
    for node in nodes {
        cluster
            .observer
            .call(node.machine.name(), &Vouch { accepts_loss: true })
            .await
            .unwrap()
            .unwrap();
    }
}

async fn set_trust(cluster: &Cluster, version: u32, is_on: bool) {
    for node in cluster.nodes(WEST, NodeKind::Meta) {
        let call = SetTrust(Trust { version, is_on });
        cluster.observer.call(node.machine.name(), &call).await.unwrap();
    }
}

fn cut_off(cluster: &Cluster) -> TroubleId {
    cluster.world.afflict(Route::around(Side::Region(WEST)), Trouble::Cut)
}

/// Whether a new client can read the last write within `timeout`. It must never be denied.
async fn reads_within(cluster: &Cluster, timeout: Duration) -> Result<bool, Violation> {
    let deadline = Instant::now() + timeout;
    let Ok(caller) = timeout_at(deadline, cluster.caller(WEST)).await else { return Ok(false) };
    let read = caller?.call_as(User::ROOT, "stat /saved".into(), deadline - Instant::now()).await;
    match read.outcome {
        Outcome::RetryLater => Ok(false),
        Outcome::Answered(_, Ok(_)) => Ok(true),
        _ => Err(Violation(format!("the west denies a saved file: {read}"))),
    }
}

/// What a node of the attack comes back with.
#[derive(Debug, Clone, Copy, PartialEq)]
enum Return {
    Intact,
    Never,
    OldData,
    NoData,
    OldMark,
    NoMark,
    Empty,
    OldImage,
}

/// Writes while nodes lag, and then cuts the west off and its power. A minority of each set may lose both its data
/// and its mark, and do so unnoticed unless marks are trusted. Any number may lose one of the two, or stay down.
async fn attack(cluster: &Cluster, is_trusted: bool) -> Result<(), Violation> {
    use Return::*;
    let (world, map, west) = (&cluster.world, cluster.map(), cluster.caller(WEST).await?);
    let nodes = cluster.nodes(WEST, NodeKind::Meta);
    set_trust(cluster, 1, is_trusted).await;
    let mut past = Vec::new();
    for round in 0..3 {
        west.must(format!("mkdir /{round}").as_str()).await?;
        sleep(world.draw_ms(0..300)).await;
        past.push(Vec::from_iter(nodes.iter().map(|node| image(cluster, node))));
    }
    for set in map.sets(WEST) {
        for _ in 0..set.len() / 2 {
            cluster.node(world.pick(set)).machine.stop(Death::PowerCut);
        }
    }
    west.must("mkdir /saved").await?;
    let cut = cut_off(cluster);
    nodes.iter().for_each(|node| node.machine.stop(Death::PowerCut));
    for set in map.sets(WEST) {
        let mut may_lose_both = set.len() / 2;
        for &id in set {
            let at = nodes.iter().position(|node| node.id == id).expect("it is in the west");
            let (disks, old) = (cluster.meta_disks(id), past[world.draw(0..3)][at].clone());
            let fate = match world.pick(&[Intact, Intact, Never, OldData, NoData, OldMark, NoMark])
            {
                _ if may_lose_both > 0 && world.chance(0.3) => {
                    may_lose_both -= 1;
                    if is_trusted || world.chance(0.2) { Empty } else { OldImage }
                }
                fate => fate,
            };
            world.note(format!("node {id} returns {fate:?}"));
            match fate {
                Intact => {}
                Never => continue,
                OldData => disks.restore(old),
                NoData => disks.restore(Image::default()),
                OldMark => disks.restore_mark(&old),
                NoMark => disks.restore_mark(&Image::default()),
                Empty => disks.restore_whole(Image::default()),
                OldImage => disks.restore_whole(old),
            }
            nodes[at].start();
        }
    }
    let outcome = reads_within(cluster, A_WHILE).await;
    world.note(format!("the west reads: {outcome:?}"));
    nodes.iter().for_each(Node::start);
    reads_within(cluster, A_WHILE).await.and(outcome)?;
    world.mend(cut);
    cluster.caller(WEST).await?.must("stat /saved").await.map(drop)
}

#[test]
fn no_mix_of_old_disks_old_marks_and_old_machines_hides_a_write() {
    for (learner_sets, learners) in [(1, 3), (2, 3), (1, 5)] {
        let shape = Shape { learner_sets, learners, ..shape(2, 0) };
        check(0..60, shape, async |cluster| attack(cluster, cluster.world.seed() % 3 == 0).await);
    }
}

/// One node of the west dies in a cut and `rebooted` others reboot.
async fn reads_beside_a_dead_node(cluster: &Cluster, rebooted: usize) -> Result<bool, Violation> {
    let nodes = cluster.nodes(WEST, NodeKind::Meta);
    cluster.caller(WEST).await?.must("mkdir /saved").await?;
    cluster.until_caught_up().await?;
    let cut = cut_off(cluster);
    nodes[0].machine.stop(Death::PowerCut);
    reboot_with(cluster, &nodes[1..=rebooted], []);
    // The leases from before have run out by then.
    sleep(Duration::from_secs(1)).await;
    let reads = reads_within(cluster, Duration::from_secs(4)).await?;
    if !reads {
        assert!(!reads_within(cluster, 4 * A_WHILE).await?, "it was only slow");
    }
    nodes[0].start();
    assert!(reads_within(cluster, A_WHILE).await?, "the wait ends when the node is back");
    cluster.world.mend(cut);
    Ok(reads)
}

#[test]
fn beside_a_dead_node_it_reads_if_most_have_not_rebooted_or_marks_are_trusted() {
    for (learners, rebooted, is_trusted, reads) in [
        (3, 1, false, false),
        (3, 1, true, true),
        (3, 2, true, true),
        (5, 1, false, true),
        (5, 4, false, false),
        (5, 4, true, true),
    ] {
        check(0..4, Shape { learners, ..shape(2, 3) }, async |cluster| {
            set_trust(cluster, 1, is_trusted).await;
            assert_eq!(reads_beside_a_dead_node(cluster, rebooted).await?, reads);
            Ok(())
        });
    }
}

#[test]
fn a_vouch_ends_that_wait() {
    check(0..2, shape(2, 3), async |cluster| {
        let nodes = cluster.nodes(WEST, NodeKind::Meta);
        cluster.caller(WEST).await?.must("mkdir /saved").await?;
        let cut = cut_off(cluster);
        nodes[0].machine.stop(Death::PowerCut);
        reboot_with(cluster, &nodes[1..], []);
        assert!(!reads_within(cluster, A_WHILE).await?);
        vouch(cluster, &nodes[1..]).await;
        assert!(reads_within(cluster, A_WHILE).await?);
        nodes[0].start();
        cluster.world.mend(cut);
        Ok(())
    });
}

/// Two nodes answer a write without the third. One dies, and the other is restored whole.
#[test]
fn by_default_an_old_image_beside_a_dead_node_does_not_read_even_if_it_was_made_under_trust() {
    check(0..4, shape(2, 3), async |cluster| {
        let (nodes, storage) =
            (cluster.nodes(WEST, NodeKind::Meta), cluster.nodes(WEST, NodeKind::Storage));
        let west = cluster.caller(WEST).await?;
        west.must("mkdir /earlier").await?;
        set_trust(cluster, 1, true).await;
        let old = image(cluster, &nodes[1]);
        set_trust(cluster, 2, false).await;
        let absent = || storage.iter().chain([&nodes[2]]);
        absent().for_each(|node| node.machine.stop(Death::PowerCut));
        west.must("mkdir /saved").await?;
        let cut = cut_off(cluster);
        nodes[0].machine.stop(Death::PowerCut);
        absent().for_each(Node::start);
        reboot_from(cluster, &nodes[1..2], [old]);
        assert!(!reads_within(cluster, A_WHILE).await?);
        nodes[0].start();
        assert!(reads_within(cluster, A_WHILE).await?);
        cluster.world.mend(cut);
        Ok(())
    });
}

#[test]
fn it_reads_after_a_reboot_once_half_of_its_storage_nodes_answer() {
    for is_silent in [false, true] {
        check(0..2, shape(2, 3), async |cluster| {
            let storage = cluster.nodes(WEST, NodeKind::Storage);
            let wake =
                |it: &Node| if is_silent { it.machine.set_paused(false) } else { it.start() };
            cluster.caller(WEST).await?.must("mkdir /saved").await?;
            let cut = cut_off(cluster);
            for Node { machine, .. } in &storage[1..] {
                if is_silent { machine.set_paused(true) } else { machine.stop(Death::Kill) }
            }
            reboot_with(cluster, &cluster.nodes(WEST, NodeKind::Meta), []);
            assert!(!reads_within(cluster, A_WHILE).await?, "one witness of three was enough");
            wake(&storage[1]);
            assert!(
                reads_within(cluster, Duration::from_secs(5)).await?,
                "the west answers no read"
            );
            wake(&storage[2]);
            cluster.world.mend(cut);
            Ok(())
        });
    }
}

#[test]
fn a_write_is_answered_only_once_most_of_every_set_have_synced_a_mark_that_covers_it() {
    check(0..8, Shape { learner_sets: 2, ..shape(2, 0) }, async |cluster| {
        let (west, nodes) = (cluster.caller(WEST).await?, cluster.nodes(WEST, NodeKind::Meta));
        nodes.iter().for_each(|node| node.machine.set_disk_latency(100..=300));
        let write = west.call("mkdir /saved").await;
        nodes.iter().for_each(|node| node.machine.stop(Death::PowerCut));
        let Outcome::Answered(time, Ok(_)) = write.outcome else { panic!("{write}") };
        let covers =
            |id: &&_| cluster.meta_disks(**id).open().high_water.synced_time() >= Some(time);
        for set in cluster.map().sets(WEST) {
            assert!(set.iter().filter(covers).count() > set.len() / 2, "it did not wait");
        }
        nodes.iter().for_each(|node| node.machine.set_disk_latency(Machine::DISK_LATENCY_MS));
        nodes.iter().for_each(Node::start);
        Ok(())
    });
}

#[test]
fn it_does_not_wait_for_a_node_with_slow_disks() {
    check(0..4, shape(2, 0), async |cluster| {
        let (west, nodes) = (cluster.caller(WEST).await?, cluster.nodes(WEST, NodeKind::Meta));
        let mkdir = async |path: &str| {
            let write = west.call(format!("mkdir {path}").as_str()).await;
            assert!(write.is_applied(), "{write}");
            write.ended - write.began
        };
        let usual = mkdir("/usual").await;
        nodes[0].machine.set_disk_latency(2000..=2000);
        assert!(mkdir("/one").await < usual + Duration::from_millis(200));
        nodes[0].machine.set_disk_latency(Machine::DISK_LATENCY_MS);
        Ok(())
    });
}

#[test]
fn storage_nodes_notice_when_all_metadata_machines_are_restored_whole() {
    for storage_is_late in [false, true] {
        check(0..4, shape(2, 3), async |cluster| {
            let (learners, storage) =
                (cluster.nodes(WEST, NodeKind::Meta), cluster.nodes(WEST, NodeKind::Storage));
            cluster.caller(WEST).await?.must("mkdir /earlier").await?;
            let images = save_in_the_west(cluster).await?;
            sleep(A_WHILE).await;
            let cut = cut_off(cluster);
            storage.iter().for_each(|node| node.machine.stop(Death::PowerCut));
            reboot_from(cluster, &learners, images);
            if storage_is_late {
                sleep(A_WHILE).await;
            }
            storage[0].start();
            sleep(Duration::from_secs(1)).await;
            assert!(!reads_within(cluster, A_WHILE).await?);
            storage.iter().for_each(Node::start);
            cluster.world.mend(cut);
            cluster.caller(WEST).await?.must("stat /saved").await.map(drop)
        });
    }
}

#[test]
fn a_rollback_of_all_metadata_machines_is_noticed_without_storage_nodes() {
    check(0..1, shape(2, 3), async |cluster| {
        cluster.caller(WEST).await?.must("mkdir /earlier").await?;
        let images = save_in_the_west(cluster).await?;
        let (cut, storage) = (cut_off(cluster), cluster.nodes(WEST, NodeKind::Storage));
        storage.iter().for_each(|it| it.machine.stop(Death::PowerCut));
        reboot_from(cluster, &cluster.nodes(WEST, NodeKind::Meta), images);
        sleep(A_WHILE).await;
        assert!(!reads_within(cluster, A_WHILE).await?);
        storage.iter().for_each(Node::start);
        cluster.world.mend(cut);
        cluster.caller(WEST).await?.must("stat /saved").await.map(drop)
    });
}

/// One node of each set lags, and another is restored whole.
#[test]
fn one_current_disk_is_enough_for_a_write_that_no_storage_node_has_heard_of() {
    for (learner_sets, storage_nodes) in [(1, 0), (2, 0), (1, 3)] {
        check(0..8, Shape { learner_sets, ..shape(2, storage_nodes) }, async |cluster| {
            let (map, writer) = (cluster.map(), cluster.caller(WEST).await?);
            // A disk that has no safe time yet counts as empty.
            sleep(Duration::from_secs(1)).await;
            let nth = |at: usize| {
                Vec::from_iter(map.sets(WEST).iter().map(|set| cluster.node(set[at]).clone()))
            };
            let old = Vec::from_iter(nth(1).iter().map(|node| image(cluster, node)));
            let storage = cluster.nodes(WEST, NodeKind::Storage);
            nth(2).iter().chain(&storage).for_each(|node| node.machine.stop(Death::PowerCut));
            writer.script(&["mkdir /first", "mkdir /saved"]).await?;

            let cut = cut_off(cluster);
            nth(0).iter().for_each(|node| node.machine.stop(Death::PowerCut));
            reboot_from(cluster, &nth(1), old);
            nth(0).iter().chain(&nth(2)).chain(&storage).for_each(Node::start);
            cluster.caller(WEST).await?.must("stat /saved").await?;
            cluster.world.mend(cut);
            Ok(())
        });
    }
}

fn images_of_the_west(cluster: &Cluster) -> Vec<Image> {
    cluster.nodes(WEST, NodeKind::Meta).iter().map(|node| image(cluster, node)).collect()
}

/// Returns the disks of the west's metadata nodes from just before the save.
async fn save_in_the_west(cluster: &Cluster) -> Result<Vec<Image>, Violation> {
    let (west, images) = (cluster.caller(WEST).await?, images_of_the_west(cluster));
    west.must("mkdir /saved").await.map(|_| images)
}

/// The west saves a file, and `later` it is rolled back.
async fn a_region_is_rolled_back(cluster: &Cluster, later: Duration) -> Result<(), Violation> {
    let images = save_in_the_west(cluster).await?;
    sleep(later).await;
    roll_back_the_west(cluster, images).await
}

/// All its machines lose power in a cut. Its metadata nodes come back first, with these disks.
async fn roll_back_the_west(cluster: &Cluster, images: Vec<Image>) -> Result<(), Violation> {
    let (learners, storage) =
        (cluster.nodes(WEST, NodeKind::Meta), cluster.nodes(WEST, NodeKind::Storage));
    let cut = cut_off(cluster);
    storage.iter().for_each(|node| node.machine.stop(Death::PowerCut));
    reboot_with(cluster, &learners, images);
    sleep(A_WHILE).await;
    storage.iter().for_each(Node::start);
    let new = cluster.caller(WEST).await?;
    let read = new.call_as(User::ROOT, "stat /saved".into(), A_WHILE).await;
    assert_eq!(read.outcome, Outcome::RetryLater, "the west denies a saved file");
    cluster.world.mend(cut);
    new.must("stat /saved").await.map(drop)
}

#[test]
fn the_tide_mark_outlasts_a_power_cut_and_old_data_disks() {
    check(0..4, shape(2, 3), async |cluster| a_region_is_rolled_back(cluster, A_WHILE).await);
}

#[test]
fn and_that_of_the_last_moment() {
    check(0..4, shape(2, 3), async |cluster| {
        a_region_is_rolled_back(cluster, Duration::ZERO).await
    });
}

#[test]
fn also_if_the_storage_nodes_are_slow_or_one_is_down() {
    check(0..4, Shape { disks: 2, ..shape(2, 3) }, async |cluster| {
        let storage = cluster.nodes(WEST, NodeKind::Storage);
        storage[0].machine.stop(Death::Kill);
        storage[1..].iter().for_each(|node| node.machine.set_disk_latency(700..=900));
        let saved = save_in_the_west(cluster).await?;
        storage.iter().for_each(|node| node.machine.set_disk_latency(Machine::DISK_LATENCY_MS));
        roll_back_the_west(cluster, saved).await
    });
}

#[test]
fn and_however_long_the_region_waits_on_its_old_disks() {
    check(0..2, shape(2, 3), async |cluster| {
        sleep(A_WHILE).await;
        let images = images_of_the_west(cluster);
        sleep(2 * A_WHILE).await;
        save_in_the_west(cluster).await?;
        let cut = cut_off(cluster);
        let storage = cluster.nodes(WEST, NodeKind::Storage);
        storage.iter().for_each(|node| node.machine.stop(Death::PowerCut));
        reboot_with(cluster, &cluster.nodes(WEST, NodeKind::Meta), images.clone());
        storage.iter().for_each(Node::start);
        sleep(5 * A_WHILE).await;
        let mend = async {
            sleep(A_WHILE).await;
            cluster.world.mend(cut);
        };
        futures::future::join(roll_back_the_west(cluster, images), mend).await.0
    });
}

#[test]
fn a_sync_is_remembered_like_a_write() {
    check(0..4, shape(2, 3), async |cluster| {
        let (west, images) = (cluster.caller(WEST).await?, images_of_the_west(cluster));
        cluster.caller(EAST).await?.must("mkdir /saved").await?;
        west.client.sync().await.unwrap();
        roll_back_the_west(cluster, images).await
    });
}

#[test]
fn a_region_without_storage_nodes_notices_a_rollback() {
    check(0..1, shape(2, 0), async |cluster| a_region_is_rolled_back(cluster, A_WHILE).await);
}

#[test]
fn so_does_one_whose_storage_nodes_were_down_since_the_write() {
    check(0..1, shape(2, 3), async |cluster| {
        cluster.nodes(WEST, NodeKind::Storage).iter().for_each(|it| it.machine.stop(Death::Kill));
        a_region_is_rolled_back(cluster, A_WHILE).await
    });
}

#[test]
fn a_region_writes_while_its_storage_nodes_are_down_or_silent() {
    for is_silent in [false, true] {
        check(0..2, shape(2, 3), async |cluster| {
            let west = cluster.caller(WEST).await?;
            let storage = cluster.nodes(WEST, NodeKind::Storage);
            for node in &storage {
                if is_silent {
                    node.machine.set_paused(true)
                } else {
                    node.machine.stop(Death::Kill)
                }
            }
            for number in 0..40 {
                let op = format!("mkdir /{number}").into();
                let write = west.call_as(User::ROOT, op, Duration::from_secs(2)).await;
                assert!(write.is_applied(), "{write}");
                assert!(write.ended - write.began <= Duration::from_millis(500), "{write} waited");
                sleep(Duration::from_millis(400)).await;
            }
            west.client.sync().await.unwrap();
            for node in &storage {
                if is_silent { node.machine.set_paused(false) } else { node.start() }
            }
            Ok(())
        });
    }
}

/// A stored mark must never be ahead of the disks.
#[test]
fn a_region_reads_after_a_cut_and_a_power_cut_in_the_midst_of_writes() {
    for learner_sets in [1, 2] {
        check(0..12, Shape { learner_sets, ..shape(2, 3) }, async |cluster| {
            let (west, other) = (cluster.caller(WEST).await?, cluster.caller(WEST).await?);
            let nodes = [NodeKind::Meta, NodeKind::Storage].map(|it| cluster.nodes(WEST, it));
            let raced = std::cell::OnceCell::new();
            let crash = async {
                sleep(Duration::from_millis(17 * cluster.world.seed())).await;
                west.must("mkdir /saved").await?;
                let (cut, early) =
                    (cut_off(cluster), raced.get().map(|it: &Record| it.result().cloned()));
                nodes.iter().flatten().for_each(|node| node.machine.stop(Death::PowerCut));
                nodes.iter().flatten().for_each(Node::start);
                cluster.caller(WEST).await?.must("stat /saved").await?;
                if let Some(result) = early {
                    assert!(matches!(result, Some(Ok(_))), "it failed before any fault");
                    cluster.caller(WEST).await?.must("stat /other").await?;
                }
                cluster.world.mend(cut);
                Ok(())
            };
            let race = async { raced.set(other.call("mkdir /other").await) };
            futures::future::join(crash, race).await.0?;
            other.insist("mkdir /afterwards").await?;
            let is_there = other.must("stat /other").await.is_ok();
            // The power may go before its answer.
            match raced.get().expect("it has ended").outcome {
                Outcome::Answered(_, Ok(_)) => assert!(is_there),
                Outcome::Refused => assert!(!is_there),
                Outcome::Unknown => {}
                ref other => panic!("a mkdir of a free name ended as {other:?}"),
            }
            Ok(())
        });
    }
}

#[test]
fn one_current_disk_is_enough_to_read_what_was_witnessed() {
    check(0..4, shape(2, 3), async |cluster| {
        let learners = cluster.nodes(WEST, NodeKind::Meta);
        let images = save_in_the_west(cluster).await?;
        sleep(A_WHILE).await;
        let cut = cut_off(cluster);
        sleep(A_WHILE).await;
        reboot_with(cluster, &learners, images.into_iter().take(2));
        cluster.caller(WEST).await?.must("stat /saved").await?;
        cluster.world.mend(cut);
        Ok(())
    });
}

#[test]
fn storage_nodes_forget_a_tide_mark_that_a_restored_primary_has_given_up() {
    for storage_restarts in [false, true] {
        check(0..2, Shape { disks: 2, ..shape(2, 3) }, async |cluster| {
            let (nodes, learners) =
                (cluster.voters(GroupId::Coordinator), cluster.nodes(WEST, NodeKind::Meta));
            let storage = cluster.nodes(WEST, NodeKind::Storage);
            let backups = Vec::from_iter(nodes.iter().map(|node| image(cluster, node)));
            sleep(15 * A_WHILE).await;
            // No clock that has run on is left.
            learners.iter().for_each(|node| node.machine.stop(Death::PowerCut));
            reboot_with(cluster, &nodes, backups);
            sleep(A_WHILE).await;
            vouch(cluster, &nodes).await;
            reboot_with(cluster, &learners, learners.iter().map(|_| Image::default()));
            if storage_restarts {
                storage.iter().for_each(|node| node.machine.stop(Death::PowerCut));
                storage.iter().for_each(Node::start);
            }
            sleep(5 * A_WHILE).await;

            let images = save_in_the_west(cluster).await?;
            let cut = cut_off(cluster);
            reboot_with(cluster, &learners, []);
            cluster.caller(WEST).await?.must("stat /saved").await?;
            cluster.world.mend(cut);
            roll_back_the_west(cluster, images).await
        });
    }
}

#[test]
fn a_cut_off_region_reads_after_a_power_cut_of_all_its_machines() {
    check(0..4, shape(2, 3), async |cluster| {
        cluster.caller(WEST).await?.must("mkdir /saved").await?;
        sleep(A_WHILE).await;
        let cut = cut_off(cluster);
        let storage = cluster.nodes(WEST, NodeKind::Storage);
        storage.iter().for_each(|node| node.machine.stop(Death::PowerCut));
        storage[1..].iter().for_each(Node::start);
        reboot_with(cluster, &cluster.nodes(WEST, NodeKind::Meta), []);
        cluster.caller(WEST).await?.must("stat /saved").await?;
        storage[0].start();
        cluster.world.mend(cut);
        Ok(())
    });
}
