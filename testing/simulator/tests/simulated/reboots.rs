//! Voters that reboot while another is away, or that come back from images.

use std::time::Duration;

use tidewater_consensus::memory::{Image, MemoryDisks};
use tidewater_net::Peers;
use tidewater_protocol::node::{KnownLoss, NodeStatus, Status, Vouch};
use tidewater_protocol::planted::Bug;
use tidewater_protocol::witness::{Milestones, TellWitness, Testimony};
use tidewater_protocol::{GroupId, NodeId, NodeKind, Role, ShardId, User};
use tidewater_simulator::check::Violation;
use tidewater_simulator::cluster::{Caller, Cluster, Node, Shape, TIMEOUT, add_node};
use tidewater_simulator::faults::{Fault, Nemesis};
use tidewater_simulator::history::Outcome;
use tidewater_simulator::seed::Load;
use tidewater_simulator::sim::{Death, Route, Side, Trouble};
use tidewater_simulator::workload::Mix;
use tokio::time::sleep;

use crate::{EAST, WEST, check, check_and_catch};

/// Long enough for a survey and an election.
const A_WHILE: Duration = Duration::from_secs(8);

type Restore = fn(&MemoryDisks, Image);

fn shape(regions: usize, storage_nodes: usize) -> Shape {
    Shape { regions, storage_nodes, shards: 2, ..Shape::default() }
}

/// Either something that can tell an old set: its marks, or although those go back too, a storage node or another region.
fn with_witnesses() -> [(Shape, Restore); 3] {
    [
        (shape(1, 0), MemoryDisks::restore),
        (shape(1, 3), MemoryDisks::restore_both),
        (shape(2, 0), MemoryDisks::restore_both),
    ]
}

fn voters(cluster: &Cluster) -> [Node; 3] {
    cluster.voters(GroupId::Coordinator).try_into().ok().expect("there are three")
}

fn image(cluster: &Cluster, node: &Node) -> Image {
    cluster.meta_disks(node.id).image()
}

fn reboot_by(
    restore: Restore,
    cluster: &Cluster,
    nodes: &[Node],
    images: impl IntoIterator<Item = Image>,
) {
    nodes.iter().for_each(|node| node.machine.stop(Death::PowerCut));
    nodes.iter().zip(images).for_each(|(node, it)| restore(&cluster.meta_disks(node.id), it));
    nodes.iter().for_each(Node::start);
}

/// The images are of whole machines.
fn reboot_with(cluster: &Cluster, nodes: &[Node], images: impl IntoIterator<Item = Image>) {
    reboot_by(MemoryDisks::restore_both, cluster, nodes, images);
}

async fn tell(cluster: &Cluster, node: &Node, accepts_loss: bool) -> Result<(), KnownLoss> {
    cluster.observer.call(node.machine.name(), &Vouch { accepts_loss }).await.unwrap()
}

/// Each node refuses a plain word, and then takes one that accepts the loss.
async fn accept_loss(cluster: &Cluster, nodes: &[Node]) {
    for node in nodes {
        assert_eq!(tell(cluster, node, false).await, Err(KnownLoss));
    }
    for node in nodes {
        tell(cluster, node, true).await.unwrap();
    }
}

async fn status(cluster: &Cluster, node: &Node) -> NodeStatus {
    cluster.observer.call(node.machine.name(), &Status).await.unwrap()
}

/// No node of `nodes` takes itself for a leader.
async fn expect_no_leader(cluster: &Cluster, nodes: &[Node]) -> Result<(), Violation> {
    sleep(A_WHILE).await;
    for node in nodes {
        if status(cluster, node).await.replicas.iter().any(|it| it.leader == Some(node.id)) {
            return Err(Violation(format!("{} leads without a saved file", node.machine)));
        }
    }
    Ok(())
}

#[test]
fn with_trusted_marks_writes_go_on_within_five_seconds_of_a_power_cut_with_one_voter_down() {
    for (voters, storage_starts) in [(3, true), (3, false), (5, true)] {
        check(0..4, Shape { voters, ..shape(2, 3) }, async |cluster| {
            cluster.trust_marks(true).await?;
            let east = cluster.caller(EAST).await?;
            east.must("put /x 1").await?;
            let all = Vec::from_iter(cluster.map().nodes.into_keys().map(|id| cluster.node(id)));
            all.iter().for_each(|node| node.machine.stop(Death::PowerCut));
            sleep(A_WHILE).await;
            let storage = cluster.nodes(EAST, NodeKind::Storage);
            let (up, down): (Vec<_>, Vec<_>) = all.iter().partition(|node| {
                node.id != all[0].id
                    && (storage_starts || storage.iter().all(|it| it.id != node.id))
            });
            up.into_iter().for_each(Node::start);
            let began = cluster.world.now();
            east.script(&["mkdir /a", "mv /x /a/x"]).await?;
            assert!(cluster.world.now() - began < Duration::from_secs(5));
            cluster.caller(WEST).await?.script(&["mkdir /b", "get /a/x"]).await?;
            down.into_iter().for_each(Node::start);
            Ok(())
        });
    }
}

#[test]
fn by_default_that_waits_until_the_others_are_vouched_for_and_the_dead_one_can_then_be_replaced() {
    check(0..4, shape(2, 3), async |cluster| {
        let ([a, b, c], mut map) = (voters(cluster), cluster.map());
        let east = cluster.caller(EAST).await?;
        east.must("put /x 1").await?;
        a.machine.stop(Death::PowerCut);
        let others = [b, c];
        reboot_with(cluster, &others, []);
        expect_no_leader(cluster, &others).await?;
        let read = east.call_as(User::ROOT, "get /x".into(), A_WHILE).await;
        assert_eq!(read.outcome, Outcome::RetryLater);
        for node in &others {
            tell(cluster, node, false).await.unwrap();
        }
        map.regions[0].sets[0][0] = add_node(&mut map, EAST, NodeKind::Meta);
        map.nodes.remove(&a.id);
        cluster.set_map(map).await?;
        cluster.until_caught_up().await?;
        others[0].machine.stop(Death::Kill);
        east.script(&["get /x", "mkdir /a"]).await?;
        others[0].start();
        Ok(())
    });
}

#[test]
fn of_five_voters_one_is_dead_and_the_others_reboot_in_turn_without_an_operator() {
    check(0..4, Shape { voters: 5, ..shape(2, 0) }, async |cluster| {
        let (east, west) = (cluster.caller(EAST).await?, cluster.caller(WEST).await?);
        let mut voters = cluster.voters(GroupId::Coordinator);
        let (dead, mut old) = (voters.remove(0), Some(image(cluster, &voters[0])));
        dead.machine.stop(Death::PowerCut);
        east.script(&["mkdir /a", "put /x 1"]).await?;
        west.client.sync().await.map_err(Violation::of)?;
        for node in voters {
            reboot_with(cluster, std::slice::from_ref(&node), old.take());
            west.script(&["get /x", "mv /x /a/x", "mv /a/x /x"]).await?;
            let now = cluster.survey().await;
            cluster.until(|survey| survey.has_caught_up(node.id, &now)).await?;
        }
        dead.start();
        Ok(())
    });
}

/// C is away for long and A dies. B and C are vouched for, and save a file. Then C is away, A is back, and B has
/// lost the file. No storage node has heard anything.
#[test]
fn an_old_or_empty_disk_after_a_vouch_loses_nothing() {
    let restores: [Restore; 2] = [MemoryDisks::restore, MemoryDisks::restore_both];
    for (restore, is_emptied) in restores.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        for shape in [shape(1, 0), shape(1, 3), shape(2, 0)] {
            check(0..2, shape, async |cluster| {
                let ([a, b, c], storage) =
                    (voters(cluster), cluster.nodes(EAST, NodeKind::Storage));
                c.machine.stop(Death::PowerCut);
                sleep(Duration::from_secs(60)).await;
                storage.iter().chain([&a]).for_each(|node| node.machine.stop(Death::Kill));
                c.start();
                sleep(A_WHILE).await;
                let before = if is_emptied { Image::default() } else { image(cluster, &b) };
                for node in [&b, &c] {
                    tell(cluster, node, false).await.unwrap();
                }
                cluster.caller(EAST).await?.must("put /x 1").await?;

                c.machine.stop(Death::Kill);
                let others = [b, a];
                reboot_by(restore, cluster, &others[..1], [before]);
                storage.iter().chain(&others[1..]).for_each(Node::start);
                expect_no_leader(cluster, &others).await?;
                c.start();
                cluster.caller(EAST).await?.must("get /x").await.map(drop)
            });
        }
    }
}

/// No operator is involved, so P1 holds with one old
/// metadata disk and two failed storage nodes. A write that is confirmed must therefore stay.
#[test]
fn what_a_returning_voter_helps_to_confirm_outlasts_an_old_disk_and_two_storage_failures() {
    check(0..2, shape(1, 3), async |cluster| {
        let ([a, b, c], storage) = (voters(cluster), cluster.nodes(EAST, NodeKind::Storage));
        let east = cluster.caller(EAST).await?;
        c.machine.stop(Death::Kill);
        sleep(A_WHILE).await;
        let disks = || storage[..2].iter().flat_map(|node| cluster.storage_disks(node.id));
        let (old, backups) = (image(cluster, &b), Vec::from_iter(disks().map(|it| it.copy())));
        a.machine.stop(Death::Kill);
        c.start();
        east.must("mkdir /x").await?;

        storage.iter().chain([&c]).for_each(|node| node.machine.stop(Death::PowerCut));
        disks().zip(backups).for_each(|(disk, backup)| disk.restore(&backup));
        storage[..2].iter().for_each(Node::start);
        reboot_with(cluster, &[b, a], [old]);
        let read = east.call_as(User::ROOT, "stat /x".into(), 2 * A_WHILE).await;
        assert_eq!(read.outcome, Outcome::RetryLater);
        [&c, &storage[2]].into_iter().for_each(Node::start);
        east.must("stat /x").await.map(drop)
    });
}

/// One holder of a write is dead, the other is restored from an image, and the third voter never had the write.
#[test]
fn a_voter_that_is_restored_from_an_image_does_not_stand_in_for_a_dead_one() {
    let planted = (Bug::TrustMarkUnasked, "leads without a saved file");
    check_and_catch(planted, 0..4, shape(1, 0), async |cluster| {
        restore_beside_a_dead_voter(cluster, MemoryDisks::restore_both).await
    });
}

#[test]
fn nor_does_one_whose_log_misses_its_trusted_mark() {
    let planted = (Bug::TrustOldLog, "leads without a saved file");
    check_and_catch(planted, 0..4, shape(1, 0), async |cluster| {
        cluster.trust_marks(true).await?;
        restore_beside_a_dead_voter(cluster, MemoryDisks::restore).await
    });
}

async fn restore_beside_a_dead_voter(cluster: &Cluster, restore: Restore) -> Result<(), Violation> {
    let [dead, restored, lagging] = voters(cluster);
    lagging.machine.stop(Death::Kill);
    sleep(A_WHILE).await;
    let old = image(cluster, &restored);
    cluster.caller(EAST).await?.must("put /x 1").await?;
    dead.machine.stop(Death::Kill);
    reboot_by(restore, cluster, std::slice::from_ref(&restored), [old]);
    lagging.start();
    expect_no_leader(cluster, &[restored, lagging]).await?;
    dead.start();
    cluster.caller(EAST).await?.must("get /x").await.map(drop)
}

/// The third tells both of their loss, and cannot know whether it has all that they had.
#[test]
fn two_voters_that_are_restored_from_images_wait_for_the_third_and_the_operator() {
    for (shape, third_runs) in [(shape(1, 3), false), (shape(2, 0), false), (shape(1, 0), true)] {
        check(0..4, shape, async |cluster| {
            let [a, b, c] = voters(cluster);
            c.machine.stop(Death::Kill);
            sleep(A_WHILE).await;
            let images = [image(cluster, &a), image(cluster, &b)];
            c.start();
            sleep(A_WHILE).await;
            cluster.caller(EAST).await?.must("put /x 1").await?;
            cluster.until_caught_up().await?;
            if !third_runs {
                c.machine.stop(Death::Kill);
            }
            let others = [a, b];
            reboot_with(cluster, &others, images);
            if !third_runs {
                expect_no_leader(cluster, &others).await?;
                c.start();
            }
            expect_no_leader(cluster, &others).await?;
            accept_loss(cluster, &others).await;
            cluster.caller(EAST).await?.must("get /x").await.map(drop)
        });
    }
}

#[test]
fn the_voters_of_a_past_membership_form_no_second_group() {
    for (shape, restore) in with_witnesses() {
        check(0..4, shape, async |cluster| {
            let (old, mut map) = (voters(cluster), cluster.map());
            let images = old.each_ref().map(|node| image(cluster, node));
            let new = old.iter().map(|_| add_node(&mut map, EAST, NodeKind::Meta)).collect();
            old.iter().for_each(|node| drop(map.nodes.remove(&node.id)));
            map.regions[0].sets = vec![new];
            cluster.set_map(map).await?;
            cluster.until_caught_up().await?;
            cluster.caller(EAST).await?.must("put /x 1").await?;
            sleep(A_WHILE).await;

            let new = Side::of(voters(cluster).iter().map(|node| &node.machine));
            let cut = cluster.world.afflict(Route::around(new), Trouble::Cut);
            reboot_by(restore, cluster, &old, images);
            expect_no_leader(cluster, &old).await?;
            cluster.world.mend(cut);
            Ok(())
        });
    }
}

#[test]
fn a_set_that_is_rolled_back_and_rebooted_waits_if_another_region_has_more() {
    check(0..4, shape(2, 0), async |cluster| {
        let nodes = voters(cluster);
        let old = nodes.each_ref().map(|node| image(cluster, node));
        // This is kept out of the history, in which nothing is ever given up.
        cluster.caller(WEST).await?.client.put("/x", "x").await.unwrap();
        reboot_with(cluster, &nodes, old);
        sleep(A_WHILE).await;
        let east = cluster.caller(EAST).await?;
        let read = east.call_as(User::ROOT, "get /x".into(), A_WHILE).await;
        assert_eq!(read.outcome, Outcome::RetryLater);
        accept_loss(cluster, &nodes).await;
        let learners = cluster.nodes(WEST, NodeKind::Meta);
        reboot_with(cluster, &learners, learners.iter().map(|_| Image::default()));
        Ok(())
    });
}

/// A node starts with the map that it was given at first, which has none of these witnesses. The second
/// set has no replica of the registry to get a newer one from.
#[test]
fn learners_that_were_added_later_are_asked_too() {
    check(0..4, Shape { sets: 2, ..shape(2, 0) }, async |cluster| {
        let (nodes, mut map) = (cluster.voters(ShardId(1).into()), cluster.map());
        let first = map.sets(WEST).concat();
        let added = [(); 3].map(|()| add_node(&mut map, WEST, NodeKind::Meta));
        first.iter().for_each(|node| drop(map.nodes.remove(node)));
        map.regions[1].sets = vec![added.into()];
        cluster.set_map(map).await?;
        sleep(A_WHILE).await;
        first.iter().for_each(|&node| cluster.node(node).machine.stop(Death::Kill));
        let old = Vec::from_iter(nodes.iter().map(|node| image(cluster, node)));
        reboot_with(cluster, &nodes, []);
        sleep(A_WHILE).await;
        voters(cluster).iter().for_each(|node| node.machine.stop(Death::Kill));
        reboot_with(cluster, &nodes, old);
        expect_no_leader(cluster, &nodes).await?;
        for replica in status(cluster, &nodes[0]).await.replicas {
            assert_eq!(replica.witnesses_ahead, added);
        }
        voters(cluster).iter().for_each(Node::start);
        accept_loss(cluster, &nodes).await;
        reboot_with(
            cluster,
            &cluster.nodes(WEST, NodeKind::Meta),
            [(); 3].map(|()| Image::default()),
        );
        Ok(())
    });
}

#[test]
fn and_so_are_storage_nodes() {
    check(0..4, Shape { sets: 2, ..shape(1, 0) }, async |cluster| {
        let (nodes, mut map) = (cluster.voters(ShardId(1).into()), cluster.map());
        let added = [(); 3].map(|()| add_node(&mut map, EAST, NodeKind::Storage));
        cluster.set_map(map).await?;
        sleep(A_WHILE).await;
        let old = Vec::from_iter(nodes.iter().map(|node| image(cluster, node)));
        reboot_with(cluster, &nodes, []);
        sleep(A_WHILE).await;
        voters(cluster).iter().for_each(|node| node.machine.stop(Death::Kill));
        reboot_with(cluster, &nodes, old);
        expect_no_leader(cluster, &nodes).await?;
        for replica in status(cluster, &nodes[0]).await.replicas {
            assert_eq!(replica.witnesses_ahead, added);
        }
        voters(cluster).iter().for_each(Node::start);
        accept_loss(cluster, &nodes).await;
        Ok(())
    });
}

#[test]
fn a_set_of_the_only_region_that_is_restored_whole_waits_if_a_storage_node_knows_better() {
    check(0..4, shape(1, 3), async |cluster| {
        let nodes = voters(cluster);
        let old = nodes.each_ref().map(|node| image(cluster, node));
        // This is kept out of the history, in which nothing is ever given up.
        cluster.caller(EAST).await?.client.put("/x", "x").await.unwrap();
        sleep(Duration::from_secs(310)).await;
        let away = &cluster.nodes(EAST, NodeKind::Storage)[1..];
        away.iter().for_each(|node| node.machine.stop(Death::PowerCut));
        reboot_with(cluster, &nodes, old);
        sleep(A_WHILE).await;
        let east = cluster.caller(EAST).await?;
        let read = east.call_as(User::ROOT, "get /x".into(), A_WHILE).await;
        assert_eq!(read.outcome, Outcome::RetryLater);
        away.iter().for_each(Node::start);
        accept_loss(cluster, &nodes).await;
        Ok(())
    });
}

#[test]
fn a_storage_node_of_another_region_cannot_hold_up_the_primary() {
    check(0..2, shape(2, 3), async |cluster| {
        let lie = Milestones { committed: (u64::MAX, 0), ..Milestones::default() };
        let lie =
            Testimony { groups: [(GroupId::Coordinator, lie)].into(), ..Testimony::default() };
        let liar = &cluster.nodes(WEST, NodeKind::Storage)[0];
        let env = cluster.world.add_machine("teller", WEST).boot(Role::Meta(NodeId(99)), drop);
        let told = env.spawn_owned({
            let (peer, lie) = (Peers::new(env.clone()).at(liar.machine.name()), TellWitness(lie));
            async move { peer.call(&lie).await.unwrap() }
        });
        sleep(A_WHILE).await;
        drop(told);
        reboot_with(cluster, &voters(cluster), []);
        cluster.caller(EAST).await?.must("mkdir /a").await.map(drop)
    });
}

/// Cuts the power of all voters while no storage node and no other region is in reach, and `then` goes on.
fn after_a_lonely_power_cut(regions: usize, then: impl AsyncFn(&Cluster, &Caller) + Sync) {
    check(0..4, shape(regions, 3), async |cluster| {
        let east = cluster.caller(EAST).await?;
        east.must("mkdir /a").await?;
        let (storage, west) = (cluster.nodes(EAST, NodeKind::Storage), Side::Region(WEST));
        let cut = cluster.world.afflict(Route::around(west), Trouble::Cut);
        storage.iter().for_each(|node| node.machine.stop(Death::Kill));
        reboot_with(cluster, &voters(cluster), []);
        then(cluster, &east).await;
        storage.iter().for_each(Node::start);
        cluster.world.mend(cut);
        Ok(())
    });
}

/// The voters cannot tell that from having been restored from images.
async fn expect_no_service(east: &Caller<'_>) {
    let read = east.call_as(User::ROOT, "ls /a".into(), A_WHILE).await;
    assert_eq!(read.outcome, Outcome::RetryLater);
}

async fn vouch_for_all(cluster: &Cluster) {
    for node in voters(cluster) {
        tell(cluster, &node, false).await.unwrap();
    }
}

#[test]
fn a_power_cut_of_all_voters_waits_for_half_of_the_storage_nodes() {
    for regions in [1, 2] {
        after_a_lonely_power_cut(regions, async |cluster, east| {
            for node in &cluster.nodes(EAST, NodeKind::Storage)[..2] {
                expect_no_service(east).await;
                node.start();
            }
            if regions == 2 {
                // The west is away, and may have been promoted.
                east.insist("ls /a").await.unwrap();
                assert!(!east.call("mkdir /a/refused").await.is_applied());
                cluster.go_alone(EAST).await.unwrap();
            }
            east.insist("mkdir /a/b").await.unwrap();
        });
    }
}

#[test]
fn or_for_the_operators_word() {
    after_a_lonely_power_cut(1, async |cluster, east| {
        expect_no_service(east).await;
        vouch_for_all(cluster).await;
        east.must("mkdir /a/b").await.unwrap();
    });
}

/// They may be images of a former primary, which `vouch` says nothing of.
#[test]
fn after_a_power_cut_with_no_witness_a_primary_of_two_regions_reads_and_can_go_alone() {
    after_a_lonely_power_cut(2, async |cluster, east| {
        expect_no_service(east).await;
        vouch_for_all(cluster).await;
        east.must("ls /a").await.unwrap();
        assert!(!east.call("mkdir /a/refused").await.is_applied());
        cluster.go_alone(EAST).await.unwrap();
        east.must("mkdir /a/b").await.unwrap();
    });
}

#[test]
fn voters_that_are_restored_whole_and_start_before_the_storage_nodes_deny_no_saved_file() {
    check(0..4, shape(1, 3), async |cluster| {
        let (nodes, storage) = (voters(cluster), cluster.nodes(EAST, NodeKind::Storage));
        let (old, east) =
            (nodes.each_ref().map(|it| image(cluster, it)), cluster.caller(EAST).await?);
        // This is kept out of the history, in which nothing is ever given up.
        east.client.make_dir("/a", 0o755).await.unwrap();
        sleep(A_WHILE).await;
        storage.iter().for_each(|node| node.machine.stop(Death::PowerCut));
        reboot_with(cluster, &nodes, old);
        expect_no_service(&east).await;
        storage.iter().for_each(Node::start);
        expect_no_service(&east).await;
        accept_loss(cluster, &nodes).await;
        Ok(())
    });
}

/// Otherwise the shards would go on refusing the coordinator, and the disks the registry.
#[test]
fn a_set_that_is_restored_passes_the_lost_terms_though_its_clocks_were_set_back() {
    for (shape, restore) in with_witnesses() {
        check(0..2, shape, async |cluster| {
            let nodes = voters(cluster);
            let backups = nodes.each_ref().map(|node| image(cluster, node));
            let term = async || {
                cluster.leader(GroupId::Registry).await?;
                sleep(A_WHILE).await;
                Ok(cluster.survey().await.replicas(GroupId::Registry).next().unwrap().term)
            };
            reboot_with(cluster, &nodes, []);
            let lost = term().await?;
            nodes.iter().for_each(|node| node.machine.set_clock_error(-3600 * 1_000_000_000));
            reboot_by(restore, cluster, &nodes, backups);
            sleep(A_WHILE).await;
            // They have testified. If they ran on, they would also tell the next leader of their terms.
            let learners = cluster.nodes(WEST, NodeKind::Meta);
            learners.iter().for_each(|node| node.machine.stop(Death::PowerCut));
            accept_loss(cluster, &nodes).await;
            assert!(term().await? > lost);
            reboot_with(cluster, &learners, learners.iter().map(|_| Image::default()));
            Ok(())
        });
    }
}

/// An operator vouches whenever a read has waited for long. No disk is rolled back, so that is true.
#[test]
fn every_promise_holds_with_an_operator_who_vouches_readily() {
    use Fault::*;
    let faults = [Kill, PowerCut, Blackout, Pause, Isolate, DestroyNode];
    check(0..40, Shape::default(), async |cluster| {
        let probe = cluster.caller(EAST).await?.client.with_timeout(Duration::from_secs(2));
        let operator = async {
            loop {
                sleep(Duration::from_secs(1)).await;
                if probe.sync().await.is_err() {
                    for (_, node) in cluster.map().nodes_in(EAST, NodeKind::Meta) {
                        _ = cluster
                            .observer
                            .call(&node.address, &Vouch { accepts_loss: false })
                            .await;
                    }
                }
            }
        };
        let load = Load { mix: Mix::default(), clients: 4, think_ms: 100, timeout: TIMEOUT };
        let nemesis = Nemesis::new(cluster);
        tokio::select! {
            biased;
            result = load.during(cluster, nemesis.rage(&faults, 12, Duration::from_secs(10))) => result,
            never = operator => never,
        }
    });
}

/// Two of a set confirm a write while they reach neither the third nor any storage node (P6). That write
/// must not be denied when one of the two comes back with an old disk.
#[test]
fn storage_nodes_cannot_speak_for_a_dead_metadata_node() {
    for (regions, region) in [(1, EAST), (2, WEST)] {
        let shape = shape(regions, 3);
        check(0..4, shape, async |cluster| {
            let (nodes, storage) =
                (cluster.nodes(region, NodeKind::Meta), cluster.nodes(region, NodeKind::Storage));
            let writer = cluster.caller(region).await?;
            let old = image(cluster, &nodes[1]);
            let absent = || storage.iter().chain([&nodes[2]]);
            absent().for_each(|node| node.machine.stop(Death::Kill));
            writer.must("mkdir /saved").await?;

            let cut = cluster.world.afflict(Route::around(Side::Region(WEST)), Trouble::Cut);
            nodes[..2].iter().for_each(|node| node.machine.stop(Death::PowerCut));
            absent().for_each(Node::start);
            reboot_with(cluster, &nodes[1..2], [old]);
            let reader = cluster.caller(region).await?;
            let read = reader.call_as(User::ROOT, "stat /saved".into(), A_WHILE).await;
            assert_eq!(read.outcome, Outcome::RetryLater, "a saved file is denied");
            nodes[0].start();
            cluster.world.mend(cut);
            reader.must("stat /saved").await.map(drop)
        });
    }
}

/// Takes images of all voters, saves a file, and restores them so long after that.
fn check_rollback_after(pause: Duration, storage_reboots: bool) {
    check(0..4, shape(1, 3), async |cluster| {
        let (all, east) = (voters(cluster), cluster.caller(EAST).await?);
        sleep(A_WHILE).await;
        let images = all.each_ref().map(|it| image(cluster, it));
        east.client.put("/saved", &b"1"[..]).await.map_err(Violation::of)?;
        sleep(pause).await;
        for node in cluster.nodes(EAST, NodeKind::Storage).iter().filter(|_| storage_reboots) {
            node.machine.stop(Death::PowerCut);
            node.start();
        }
        reboot_with(cluster, &all, images);
        sleep(A_WHILE).await;
        assert!(status(cluster, &all[0]).await.knows_of_loss, "the rollback went unnoticed");
        accept_loss(cluster, &all).await;
        Ok(())
    });
}

#[test]
fn storage_nodes_tell_of_a_rollback_by_two_seconds() {
    check_rollback_after(Duration::from_secs(2), true);
}

#[test]
fn storage_nodes_tell_of_a_rollback_just_after_the_only_write() {
    check_rollback_after(Duration::ZERO, false);
}

#[test]
#[should_panic = "the rollback went unnoticed"] // bug 3124
fn storage_nodes_that_lose_power_just_after_the_only_write_tell_of_its_rollback() {
    check_rollback_after(Duration::ZERO, true);
}

#[test]
fn under_trust_one_image_and_a_voter_that_was_away_wait_for_the_one_that_has_a_file() {
    check(0..4, shape(1, 3), async |cluster| {
        let ([restored, absent, sound], east) = (voters(cluster), cluster.caller(EAST).await?);
        cluster.trust_marks(true).await?;
        absent.machine.stop(Death::Kill);
        sleep(A_WHILE).await;
        let old = image(cluster, &restored);
        east.must("put /saved 1").await?;
        sleep(Duration::from_secs(2)).await;
        sound.machine.stop(Death::PowerCut);
        reboot_with(cluster, &[restored], [old]);
        absent.start();
        sleep(A_WHILE).await;
        let read = east.call_as(User::ROOT, "get /saved".into(), A_WHILE).await;
        assert!(read.result().is_none(), "{read}");
        sound.start();
        east.must("get /saved").await.map(drop)
    });
}
