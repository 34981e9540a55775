//! Voters that agree with each other and lack saved files, and the other nodes that know better.

use std::time::Duration;

use tidewater_consensus::Limits;
use tidewater_consensus::memory::Image;
use tidewater_net::Peers;
use tidewater_protocol::node::{NodeStatus, Status, Vouch};
use tidewater_protocol::witness::{Milestones, TellWitness, Testimony};
use tidewater_protocol::{FsError, GroupId, NodeId, NodeKind, Role, ShardId, User};
use tidewater_simulator::check::Violation;
use tidewater_simulator::cluster::{Cluster, Node, Shape, add_node};
use tidewater_simulator::history::Outcome;
use tidewater_simulator::sim::{Death, Route, Side, Trouble};
use tokio::time::sleep;

use crate::{EAST, WEST, check};

/// Long enough for a suspension, a survey and an election.
const A_WHILE: Duration = Duration::from_secs(8);

fn shape(regions: usize, storage_nodes: usize) -> Shape {
    let shape = Shape::default();
    let limits = Limits { suspend_after: Duration::from_secs(2), ..shape.limits };
    Shape { regions, storage_nodes, shards: 2, limits, ..shape }
}

/// Either kind of witness alone.
fn with_witnesses() -> [Shape; 2] {
    [shape(1, 3), shape(2, 0)]
}

fn voters(cluster: &Cluster) -> [Node; 3] {
    cluster.voters(GroupId::Coordinator).try_into().ok().expect("there are three")
}

fn image(cluster: &Cluster, node: &Node) -> Image {
    cluster.meta_disks(node.id).image()
}

fn reboot_with(cluster: &Cluster, nodes: &[Node], images: impl IntoIterator<Item = Image>) {
    nodes.iter().for_each(|node| node.machine.stop(Death::PowerCut));
    nodes.iter().zip(images).for_each(|(node, image)| cluster.meta_disks(node.id).restore(image));
    nodes.iter().for_each(Node::start);
}

async fn vouch(cluster: &Cluster, nodes: &[Node]) {
    for node in nodes {
        cluster.observer.call(node.machine.name(), &Vouch).await.unwrap();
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

/// C is suspended and A dies. B and C are vouched for, and save a file. Returns B's disk from before that.
async fn vouch_past_a_suspension(cluster: &Cluster) -> Result<Image, Violation> {
    let [a, b, c] = voters(cluster);
    c.machine.stop(Death::Kill);
    sleep(A_WHILE).await;
    a.machine.stop(Death::Kill);
    c.start();
    sleep(A_WHILE).await;
    let before = image(cluster, &b);
    vouch(cluster, &[b, c]).await;
    cluster.caller(EAST).await?.must("put /x 1").await?;
    Ok(before)
}

async fn an_old_disk_after_a_vouch_past_a_suspension(cluster: &Cluster) -> Result<(), Violation> {
    let [a, b, c] = voters(cluster);
    let before = vouch_past_a_suspension(cluster).await?;
    if cluster.shape.regions > 1 {
        cluster.caller(WEST).await?.client.sync().await.unwrap();
    }
    c.machine.stop(Death::Kill);
    let storage = cluster.nodes(EAST, NodeKind::Storage);
    storage.iter().for_each(|node| node.machine.stop(Death::PowerCut));
    let others = [b, a];
    reboot_with(cluster, &others[..1], [before]);
    others[1].start();
    expect_no_leader(cluster, &others).await?;
    storage.iter().for_each(Node::start);
    expect_no_leader(cluster, &others).await?;
    c.start();
    // It went so soon that it may have the best log, and not know of its reinstatement.
    sleep(A_WHILE).await;
    vouch(cluster, &[c]).await;
    cluster.caller(EAST).await?.must("get /x").await.map(drop)
}

#[test]
fn an_old_disk_after_a_vouch_past_a_suspension_loses_nothing() {
    for shape in with_witnesses() {
        check(0..4, shape, an_old_disk_after_a_vouch_past_a_suspension);
    }
}

// Bug 606 is open.
#[test]
#[should_panic(expected = "leads without a saved file")]
fn nor_in_a_cluster_of_one_replica_set_and_nothing_else() {
    check(0..1, shape(1, 0), an_old_disk_after_a_vouch_past_a_suspension);
}

async fn the_witnesses_miss_a_vouch(cluster: &Cluster, are_down: bool) -> Result<(), Violation> {
    let ([a, b, c], storage) = (voters(cluster), cluster.nodes(EAST, NodeKind::Storage));
    let disks = || storage.iter().flat_map(|node| cluster.storage_disks(node.id));
    let backups: Vec<_> = disks().map(|disk| disk.copy()).collect();
    if are_down {
        storage.iter().for_each(|node| node.machine.stop(Death::Kill));
    }
    let before = vouch_past_a_suspension(cluster).await?;
    storage.iter().chain([&c]).for_each(|node| node.machine.stop(Death::PowerCut));
    if !are_down {
        disks().zip(backups).for_each(|(disk, backup)| disk.restore(&backup));
    }
    storage.iter().for_each(Node::start);
    let others = [b, a];
    reboot_with(cluster, &others, [before]);
    expect_no_leader(cluster, &others).await
}

// Bug 606 is open.
#[test]
#[should_panic(expected = "leads without a saved file")]
fn nor_if_the_storage_nodes_were_down_at_the_vouch() {
    check(0..1, shape(1, 3), async |cluster| the_witnesses_miss_a_vouch(cluster, true).await);
}

// Bug 606 is open.
#[test]
#[should_panic(expected = "leads without a saved file")]
fn nor_if_they_have_lost_what_they_were_told() {
    check(0..1, shape(1, 3), async |cluster| the_witnesses_miss_a_vouch(cluster, false).await);
}

// Bug 606 is open.
#[test]
#[should_panic(expected = "leads without a saved file")]
fn nor_if_new_ones_have_taken_their_place() {
    check(0..1, shape(1, 3), async |cluster| {
        let ([a, b, c], mut map) = (voters(cluster), cluster.map());
        let old = cluster.nodes(EAST, NodeKind::Storage);
        let new = [(); 3].map(|()| add_node(&mut map, EAST, NodeKind::Storage));
        cluster.set_map(map).await?;
        new.iter().for_each(|&node| cluster.node(node).machine.stop(Death::Kill));
        let before = vouch_past_a_suspension(cluster).await?;
        old.iter().chain([&c]).for_each(|node| node.machine.stop(Death::Kill));
        new.iter().for_each(|&node| cluster.node(node).start());
        reboot_with(cluster, &[b.clone(), a.clone()], [before]);
        expect_no_leader(cluster, &[a, b]).await
    });
}

// Bug 885 is open.
#[test]
#[should_panic(expected = "the rebooted voters take no write")]
fn the_others_reboot_beside_a_suspended_voter_while_most_storage_nodes_are_down() {
    check(0..1, shape(1, 3), async |cluster| {
        let ([a, b, c], storage) = (voters(cluster), cluster.nodes(EAST, NodeKind::Storage));
        let east = cluster.caller(EAST).await?;
        c.machine.stop(Death::Kill);
        sleep(A_WHILE).await;
        storage[1..].iter().for_each(|node| node.machine.stop(Death::Kill));
        reboot_with(cluster, &[a, b], []);
        let write = east.call_as(User::ROOT, "mkdir /a".into(), 4 * A_WHILE).await;
        assert!(write.is_applied(), "the rebooted voters take no write");
        storage[1..].iter().chain([&c]).for_each(Node::start);
        Ok(())
    });
}

/// Whatever ends the wait of bug 520 must pass this. No operator is involved, so P1 holds with one old
/// metadata disk and two failed storage nodes. A write that is confirmed must therefore stay.
#[test]
fn what_a_suspended_voter_helps_to_confirm_outlasts_an_old_disk_and_two_storage_failures() {
    check(0..2, shape(1, 3), async |cluster| {
        let ([a, b, c], storage) = (voters(cluster), cluster.nodes(EAST, NodeKind::Storage));
        let east = cluster.caller(EAST).await?.client.with_timeout(2 * A_WHILE);
        c.machine.stop(Death::Kill);
        sleep(A_WHILE).await;
        let disks = || storage[..2].iter().flat_map(|node| cluster.storage_disks(node.id));
        let (old, backups) = (image(cluster, &b), Vec::from_iter(disks().map(|it| it.copy())));
        a.machine.stop(Death::Kill);
        c.start();
        let is_confirmed = east.make_dir("/x", 0o755).await.is_ok();

        storage.iter().chain([&c]).for_each(|node| node.machine.stop(Death::PowerCut));
        disks().zip(backups).for_each(|(disk, backup)| disk.restore(&backup));
        storage[..2].iter().for_each(Node::start);
        reboot_with(cluster, &[b, a], [old]);
        let is_denied = east.stat("/x").await.is_err_and(|error| error.is(FsError::NotFound));
        assert!(!(is_confirmed && is_denied), "a confirmed write is lost");
        [&c, &storage[2]].into_iter().for_each(Node::start);
        Ok(())
    });
}

/// Two of a set confirm a write while they reach neither the third nor any storage node (P6). Whatever ends
/// the wait of bug 521 or 522 must not deny that write when one of the two comes back with an old disk.
#[test]
fn storage_nodes_cannot_speak_for_a_dead_metadata_node() {
    for (regions, region) in [(1, EAST), (2, WEST)] {
        let shape = Shape { limits: Shape::default().limits, ..shape(regions, 3) };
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

#[test]
fn a_later_suspension_can_be_relied_on_again() {
    check(0..4, shape(1, 3), async |cluster| {
        let [a, b, c] = voters(cluster);
        vouch_past_a_suspension(cluster).await?;
        sleep(A_WHILE).await;
        cluster.nodes(EAST, NodeKind::Storage)[0].machine.stop(Death::Kill);
        reboot_with(cluster, &[b, c], []);
        cluster.caller(EAST).await?.script(&["get /x", "mkdir /a"]).await?;
        cluster.nodes(EAST, NodeKind::Storage)[0].start();
        a.start();
        Ok(())
    });
}

/// The third voter is the witness if it runs.
#[test]
fn two_voters_that_are_rolled_back_to_a_suspension_wait_for_the_third() {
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
            cluster.caller(EAST).await?.must("get /x").await.map(drop)
        });
    }
}

#[test]
fn the_voters_of_a_past_membership_form_no_second_group() {
    for shape in with_witnesses() {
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
            reboot_with(cluster, &old, images);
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
        vouch(cluster, &nodes).await;
        let learners = cluster.nodes(WEST, NodeKind::Meta);
        reboot_with(cluster, &learners, learners.iter().map(|_| Image::default()));
        Ok(())
    });
}

/// A node starts with the map that it was given at first, which has none of these witnesses. The second
/// set has no replica of the registry to get a newer one from.
#[test]
fn storage_nodes_that_were_added_later_are_asked_too() {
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
        vouch(cluster, &nodes).await;
        Ok(())
    });
}

#[test]
fn after_a_power_cut_of_everything_a_suspension_is_relied_on_once_storage_nodes_are_up() {
    check(0..4, shape(1, 3), async |cluster| {
        let ([a, b, c], storage) = (voters(cluster), cluster.nodes(EAST, NodeKind::Storage));
        c.machine.stop(Death::Kill);
        sleep(A_WHILE).await;
        storage.iter().for_each(|node| node.machine.stop(Death::PowerCut));
        reboot_with(cluster, &[a.clone(), b], []);
        sleep(A_WHILE).await;
        assert!(status(cluster, &a).await.lacks_witnesses);
        storage[1..].iter().for_each(Node::start);
        cluster.caller(EAST).await?.must("mkdir /a").await?;
        assert!(!status(cluster, &a).await.lacks_witnesses);
        [&storage[0], &c].into_iter().for_each(Node::start);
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

#[test]
fn a_power_cut_of_all_voters_needs_no_witness() {
    check(0..4, shape(2, 3), async |cluster| {
        let east = cluster.caller(EAST).await?;
        east.must("mkdir /a").await?;
        let (storage, west) = (cluster.nodes(EAST, NodeKind::Storage), Side::Region(WEST));
        let cut = cluster.world.afflict(Route::around(west), Trouble::Cut);
        storage.iter().for_each(|node| node.machine.stop(Death::Kill));
        reboot_with(cluster, &voters(cluster), []);
        east.must("mkdir /a/b").await?;
        storage.iter().for_each(Node::start);
        cluster.world.mend(cut);
        Ok(())
    });
}

/// Otherwise the shards would go on refusing the coordinator, and the disks the registry (504, 505).
#[test]
fn a_set_that_is_restored_passes_the_lost_terms_though_its_clocks_were_set_back() {
    for shape in with_witnesses() {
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
            reboot_with(cluster, &nodes, backups);
            sleep(A_WHILE).await;
            // They have testified. If they ran on, they would also tell the next leader of their terms.
            let learners = cluster.nodes(WEST, NodeKind::Meta);
            learners.iter().for_each(|node| node.machine.stop(Death::PowerCut));
            vouch(cluster, &nodes).await;
            assert!(term().await? > lost);
            reboot_with(cluster, &learners, learners.iter().map(|_| Image::default()));
            Ok(())
        });
    }
}
