//! A region other than the primary restarts, and may have forgotten a file that was closed there.

use std::time::Duration;

use tidewater_check::Depth;
use tidewater_consensus::memory::{Image, MemoryDisks};
use tidewater_protocol::node::Vouch;
use tidewater_protocol::registry::StoragePolicy;
use tidewater_protocol::{FsError, Method, NodeKind, Role, User};
use tidewater_simulator::check::Violation;
use tidewater_simulator::cluster::{Cluster, Node, Shape, add_node};
use tidewater_simulator::history::Outcome;
use tidewater_simulator::sim::{Death, Route, Side, Trouble};
use tokio::time::sleep;

use crate::{EAST, WEST, check};

/// Longer than any node waits for another.
const A_WHILE: Duration = Duration::from_secs(6);

fn two_regions() -> Shape {
    Shape { regions: 2, ..Shape::default() }
}

/// Saves `/later` in the west and stops its learners, the first `old` with a disk from before that.
async fn forget(cluster: &Cluster, old: usize, death: Death) -> Result<Vec<Node>, Violation> {
    let (west, nodes) = (cluster.caller(WEST).await?, cluster.nodes(WEST, NodeKind::Meta));
    west.must("put /earlier 1").await?;
    sleep(Duration::from_secs(1)).await;
    let disks = nodes[..old].iter().map(|node| cluster.meta_disks(node.id));
    let images: Vec<_> = disks.map(|disks| (disks.image(), disks)).collect();
    west.must("put /later 2").await?;
    nodes.iter().for_each(|node| node.machine.stop(death));
    images.into_iter().for_each(|(image, disks)| disks.restore_both(image));
    Ok(nodes)
}

/// Restarts the primary's voters with these disks.
fn roll_back(cluster: &Cluster, images: Vec<Image>) {
    let voters = cluster.nodes(EAST, NodeKind::Meta);
    for (node, image) in voters.iter().zip(images) {
        node.machine.stop(Death::Kill);
        cluster.meta_disks(node.id).restore_both(image);
    }
    voters.iter().for_each(Node::start);
}

async fn vouch(cluster: &Cluster, nodes: &[Node]) {
    for node in nodes {
        cluster
            .observer
            .call(&cluster.map().nodes[&node.id].address, &Vouch { accepts_loss: true })
            .await
            .unwrap()
            .unwrap();
    }
}

async fn rebuild_the_west(cluster: &Cluster) -> Result<(), Violation> {
    let learners = cluster.nodes(WEST, NodeKind::Meta);
    learners.iter().for_each(|node| node.machine.stop(Death::PowerCut));
    learners.iter().for_each(|node| cluster.meta_disks(node.id).restore_both(Image::default()));
    learners.iter().for_each(Node::start);
    cluster.until_caught_up().await
}

/// With the primary cut off, the old disks alone must not answer.
fn only_old_disks_return(old: usize, death: Death) {
    check(0..8, two_regions(), async |cluster| {
        let nodes = forget(cluster, old, death).await?;
        let cut = cluster.world.afflict(Route::around(Side::Region(WEST)), Trouble::Cut);
        nodes[..old].iter().for_each(Node::start);
        let west = cluster.caller(WEST).await?;
        let read = west.call_as(User::ROOT, "get /later".into(), A_WHILE).await;
        assert_eq!(read.outcome, Outcome::RetryLater);
        cluster.world.mend(cut);
        west.must("get /later").await?;
        nodes[old..].iter().for_each(Node::start);
        Ok(())
    });
}

#[test]
fn restarted_processes_know_that_their_disks_are_old() {
    only_old_disks_return(2, Death::Kill);
    only_old_disks_return(3, Death::Kill);
}

#[test]
fn rebooted_learners_do_not_answer_without_the_third_or_the_primary() {
    only_old_disks_return(2, Death::PowerCut);
}

#[test]
fn rebooted_learners_with_old_disks_catch_up_with_the_primary_before_they_answer() {
    check(0..8, two_regions(), async |cluster| {
        let nodes = forget(cluster, 3, Death::PowerCut).await?;
        // The primary is within reach, but not before the learners have heard each other.
        let cut = cluster.world.afflict(Route::around(Side::Region(WEST)), Trouble::Cut);
        nodes.iter().for_each(Node::start);
        let mend = async {
            sleep(Duration::from_millis(500)).await;
            cluster.world.mend(cut);
        };
        let read = async { cluster.caller(WEST).await?.must("get /later").await.map(drop) };
        futures::future::join(read, mend).await.0
    });
}

#[test]
fn one_dead_learner_does_not_stop_two_that_restart_without_the_primary() {
    check(0..8, two_regions(), async |cluster| {
        let nodes = forget(cluster, 0, Death::Kill).await?;
        let cut = cluster.world.afflict(Route::around(Side::Region(WEST)), Trouble::Cut);
        nodes[..2].iter().for_each(Node::start);
        cluster.caller(WEST).await?.must("get /later").await?;
        nodes[2].start();
        cluster.world.mend(cut);
        Ok(())
    });
}

/// Without marks, two old disks and two whole ones look the same, so only an operator can say which they are.
#[test]
fn a_third_disk_that_is_empty_or_damaged_does_not_speak_for_the_other_two() {
    for (old, harm) in [
        (2, MemoryDisks::restore as fn(&MemoryDisks, Image)),
        (2, MemoryDisks::restore_log),
        (0, MemoryDisks::restore),
        (0, MemoryDisks::restore_log),
    ] {
        check(0..4, two_regions(), async |cluster| {
            let nodes = forget(cluster, old, Death::PowerCut).await?;
            harm(&cluster.meta_disks(nodes[2].id), Image::default());
            nodes.iter().for_each(|it| cluster.meta_disks(it.id).restore_mark(&Image::default()));
            let cut = cluster.world.afflict(Route::around(Side::Region(WEST)), Trouble::Cut);
            nodes.iter().for_each(Node::start);
            let west = cluster.caller(WEST).await?;
            let read = west.call_as(User::ROOT, "get /later".into(), A_WHILE).await;
            assert_eq!(read.outcome, Outcome::RetryLater);
            if old == 0 {
                vouch(cluster, &nodes[..2]).await;
                west.must("get /earlier").await?;
            }
            cluster.world.mend(cut);
            cluster.until_caught_up().await
        });
    }
}

#[test]
fn a_diverged_region_shows_its_own_tree_as_old_and_never_as_the_present() {
    check(0..4, two_regions(), async |cluster| {
        let (east, voters) =
            (cluster.caller(EAST).await?.client, cluster.nodes(EAST, NodeKind::Meta));
        let images: Vec<_> = voters.iter().map(|it| cluster.meta_disks(it.id).image()).collect();
        // So many that the learners' logs are still the longer ones when the primary has gone on.
        for number in 0..20 {
            east.put(format!("/lost-{number}").as_str(), "x").await.unwrap();
        }
        cluster.until_caught_up().await?;
        roll_back(cluster, images);
        sleep(A_WHILE).await;
        vouch(cluster, &voters).await;
        east.put("/new", "y").await.unwrap();

        let west = cluster.caller(WEST).await?.client.with_timeout(A_WHILE);
        assert!(west.sync().await.is_err(), "the west lacks /new");
        west.stat("/lost-19").await.unwrap();

        east.remove("/new").await.unwrap();
        rebuild_the_west(cluster).await
    });
}

#[test]
fn a_primary_that_is_rolled_back_waits_and_then_shows_who_has_diverged() {
    check(0..4, two_regions(), async |cluster| {
        let (east, voters) = (cluster.caller(EAST).await?, cluster.nodes(EAST, NodeKind::Meta));
        let learners = cluster.nodes(WEST, NodeKind::Meta);
        let diverged = async || east.client.status().await.unwrap().diverged.len();
        east.must("put /earlier 1").await?;
        let images: Vec<_> = voters.iter().map(|it| cluster.meta_disks(it.id).image()).collect();
        // Their writes are kept out of the history, in which nothing is ever given up.
        let (host, other) = (cluster.caller(EAST).await?, cluster.caller(EAST).await?);
        host.client.put("/lost", "x").await.unwrap();
        cluster.until_caught_up().await?;
        assert_eq!(diverged().await, 0);

        roll_back(cluster, images);
        let read = east.call_as(User::ROOT, "get /earlier".into(), A_WHILE).await;
        assert_eq!((read.outcome, diverged().await), (Outcome::RetryLater, learners.len()));

        vouch(cluster, &voters).await;
        // Now the primary's log is the longer one.
        other.client.put("/new", "y").await.unwrap();
        other.client.remove("/new").await.unwrap();
        assert_eq!(diverged().await, learners.len());
        let admin = cluster.caller_as(WEST, Role::Admin).await?.client;
        let problems = tidewater_check::check(&admin, Depth::Presence).await.unwrap().problems;
        let named = problems.iter().filter(|it| it.kind() == "diverged-node");
        assert_eq!(named.count(), learners.len());

        rebuild_the_west(cluster).await?;
        assert_eq!(diverged().await, 0);
        Ok(())
    });
}

#[test]
fn the_only_blocks_of_a_file_that_a_diverged_region_lists_are_not_taken_for_abandoned() {
    let care = StoragePolicy { abandon_after: Duration::from_secs(20), ..StoragePolicy::DEV };
    check(0..2, Shape { storage_nodes: 3, shards: 2, care, ..two_regions() }, async |cluster| {
        let (east, voters) =
            (cluster.caller(EAST).await?.client, cluster.nodes(EAST, NodeKind::Meta));
        let (west, storage) =
            (cluster.caller(WEST).await?.client, cluster.nodes(WEST, NodeKind::Storage));
        cluster.until_storage_is_whole().await?;
        sleep(A_WHILE).await;
        let images: Vec<_> = voters.iter().map(|it| cluster.meta_disks(it.id).image()).collect();
        storage.iter().for_each(|node| node.machine.stop(Death::Kill));
        east.put("/lost", vec![7; 5000]).await.unwrap();
        west.sync().await.unwrap();
        roll_back(cluster, images);
        sleep(A_WHILE).await;
        vouch(cluster, &voters).await;
        sleep(4 * care.abandon_after).await;

        storage.iter().for_each(Node::start);
        assert_eq!(west.get("/lost").await.unwrap(), vec![7; 5000]);
        rebuild_the_west(cluster).await
    });
}

/// The region is away from before the primary is restored, or only from before it restarts once more.
#[test]
fn nor_if_the_region_is_away_for_long() {
    let care = StoragePolicy { abandon_after: Duration::from_secs(20), ..StoragePolicy::DEV };
    for is_heard_first in [false, true] {
        check(
            0..2,
            Shape { storage_nodes: 3, shards: 2, care, ..two_regions() },
            async |cluster| {
                let (east, voters) =
                    (cluster.caller(EAST).await?.client, cluster.nodes(EAST, NodeKind::Meta));
                let (west, storage) =
                    (cluster.caller(WEST).await?.client, cluster.nodes(WEST, NodeKind::Storage));
                let cut_off =
                    || cluster.world.afflict(Route::around(Side::Region(WEST)), Trouble::Cut);
                // History makes the shards log how far the regions have got.
                for name in ["/a", "/b"] {
                    east.make_dir(name, 0o755).await.unwrap();
                    east.put(format!("{name}/old").as_str(), "x").await.unwrap();
                    east.remove(format!("{name}/old").as_str()).await.unwrap();
                    east.remove_dir(name).await.unwrap();
                }
                sleep(A_WHILE).await;
                let images = voters.iter().map(|it| cluster.meta_disks(it.id).image()).collect();
                storage.iter().for_each(|node| node.machine.stop(Death::Kill));
                east.put("/lost", vec![7; 5000]).await.unwrap();
                west.sync().await.unwrap();
                let mut cut = (!is_heard_first).then(cut_off);
                roll_back(cluster, images);
                sleep(A_WHILE).await;
                vouch(cluster, &voters).await;
                if is_heard_first {
                    sleep(4 * care.abandon_after).await;
                    cut = Some(cut_off());
                    voters.iter().for_each(|node| node.machine.stop(Death::Kill));
                    voters.iter().for_each(Node::start);
                }
                sleep(4 * care.abandon_after).await;

                cluster.world.mend(cut.expect("it is cut off either way"));
                storage.iter().for_each(Node::start);
                assert_eq!(west.get("/lost").await.unwrap(), vec![7; 5000]);
                rebuild_the_west(cluster).await?;

                sleep(care.abandon_after).await;
                let nodes = cluster.nodes(EAST, NodeKind::Storage);
                let mut disks = nodes.iter().flat_map(|node| cluster.storage_disks(node.id));
                assert!(
                    disks.all(|disk| disk.blocks().is_empty()),
                    "they go once nobody lists them"
                );
                Ok(())
            },
        );
    }
}

/// The one node that returns has nothing that was lost, and a tide mark from the lost time.
#[test]
fn nor_if_only_a_node_that_lacks_the_file_is_back() {
    let care = StoragePolicy { abandon_after: Duration::from_secs(20), ..StoragePolicy::DEV };
    check(0..2, Shape { storage_nodes: 3, shards: 2, care, ..two_regions() }, async |cluster| {
        let (east, west) = (cluster.caller(EAST).await?.client, cluster.caller(WEST).await?.client);
        let (voters, learners) =
            (cluster.nodes(EAST, NodeKind::Meta), cluster.nodes(WEST, NodeKind::Meta));
        let storage = cluster.nodes(WEST, NodeKind::Storage);
        cluster.until_storage_is_whole().await?;
        sleep(2 * A_WHILE).await;
        let images = voters.iter().map(|it| cluster.meta_disks(it.id).image()).collect();
        sleep(4 * A_WHILE).await;
        storage.iter().chain(&learners[..1]).for_each(|node| node.machine.stop(Death::Kill));
        east.put("/lost", vec![7; 5000]).await.unwrap();
        west.sync().await.unwrap();
        learners[1..].iter().for_each(|node| node.machine.stop(Death::Kill));
        roll_back(cluster, images);
        sleep(A_WHILE).await;
        vouch(cluster, &voters).await;
        sleep(A_WHILE).await;
        learners[0].start();
        sleep(5 * care.abandon_after).await;

        learners[1..].iter().chain(&storage).for_each(Node::start);
        assert_eq!(west.get("/lost").await.unwrap(), vec![7; 5000]);
        rebuild_the_west(cluster).await
    });
}

/// The region has followed the primary since that rebooted, so its absence holds nothing back.
#[test]
fn abandoned_blocks_go_while_a_region_is_away_that_cannot_have_diverged() {
    let care = StoragePolicy { abandon_after: Duration::from_secs(20), ..StoragePolicy::DEV };
    check(0..2, Shape { storage_nodes: 3, shards: 2, care, ..two_regions() }, async |cluster| {
        cluster.until_storage_is_whole().await?;
        let voters = cluster.nodes(EAST, NodeKind::Meta);
        let restart = async |death| {
            voters.iter().for_each(|node| node.machine.stop(death));
            voters.iter().for_each(Node::start);
            sleep(A_WHILE).await;
        };
        restart(Death::PowerCut).await;
        let cut = cluster.world.afflict(Route::around(Side::Region(WEST)), Trouble::Cut);
        restart(Death::Kill).await;
        let nodes = cluster.nodes(EAST, NodeKind::Storage);
        let disks = || nodes.iter().flat_map(|node| cluster.storage_disks(node.id));
        let writer = cluster.caller(EAST).await?;
        let route = Route::around(Side::of([&writer.machine]));
        cluster.world.afflict(route, Trouble::Censorship(Method::Mutate));
        writer.client.with_timeout(A_WHILE).put("/abandoned", vec![7; 5000]).await.unwrap_err();
        assert!(disks().any(|disk| !disk.blocks().is_empty()));
        sleep(3 * care.abandon_after).await;
        assert!(disks().all(|disk| disk.blocks().is_empty()));
        cluster.world.mend(cut);
        Ok(())
    });
}

#[test]
fn a_client_that_has_seen_a_later_time_writes_after_the_primary_is_restored() {
    check(0..1, Shape::default(), async |cluster| {
        let (client, voters) =
            (cluster.caller(EAST).await?.client, cluster.nodes(EAST, NodeKind::Meta));
        let images: Vec<_> = voters.iter().map(|it| cluster.meta_disks(it.id).image()).collect();
        sleep(20 * A_WHILE).await;
        client.put("/lost", "x").await.unwrap();
        roll_back(cluster, images);
        sleep(A_WHILE).await;
        vouch(cluster, &voters).await;
        let client = client.with_timeout(A_WHILE);
        let saved = client.put("/new", "y").await;
        saved.map_err(|error| Violation(format!("the client cannot write: {error}")))?;
        client.remove("/new").await.unwrap();
        Ok(())
    });
}

/// The time that is lost is longer than an outcome is kept, and the west is rebuilt as well.
#[test]
fn so_do_clients_of_any_region_with_paths_and_unknown_writes_from_the_lost_time() {
    check(0..4, two_regions(), async |cluster| {
        let (east, west) = (cluster.caller(EAST).await?.client, cluster.caller(WEST).await?.client);
        let (voters, learners) =
            (cluster.nodes(EAST, NodeKind::Meta), cluster.nodes(WEST, NodeKind::Meta));
        east.make_dir("/old", 0o755).await.unwrap();
        east.put("/old/kept", "k").await.unwrap();
        cluster.until_at_rest().await?;
        let images: Vec<_> = voters.iter().map(|it| cluster.meta_disks(it.id).image()).collect();
        let lost_s = if cluster.world.seed() == 0 { 700 } else { 60 };
        sleep(Duration::from_secs(lost_s)).await;
        west.rename("/old", "/lost").await.unwrap();
        for client in [&east, &west] {
            client.stat("/lost/kept").await.unwrap();
            // With an old reading of the clock, a write is rightly refused unsent.
            client.refresh_map().await.unwrap();
        }
        voters.iter().for_each(|node| node.machine.set_paused(true));
        for client in [&east, &west] {
            let unknown = client.with_timeout(Duration::from_secs(1)).remove("/nothing").await;
            assert!(unknown.unwrap_err().may_have_applied());
        }
        learners.iter().for_each(|node| node.machine.stop(Death::PowerCut));
        roll_back(cluster, images);
        sleep(A_WHILE).await;
        vouch(cluster, &voters).await;
        rebuild_the_west(cluster).await?;
        sleep(A_WHILE).await;

        for client in [east, west].map(|client| client.with_timeout(2 * A_WHILE)) {
            assert_eq!(client.get("/old/kept").await.unwrap(), "k");
            client.make_dir("/new", 0o755).await.unwrap();
            let moved = client.rename("/lost/kept", "/new/kept").await;
            assert!(moved.unwrap_err().is(FsError::NotFound));
            client.remove_dir("/new").await.unwrap();
        }
        let client = cluster.caller(EAST).await?.client;
        client.remove("/old/kept").await.unwrap();
        client.remove_dir("/old").await.unwrap();
        Ok(())
    });
}

#[test]
fn a_client_that_heard_nothing_while_all_its_metadata_nodes_were_replaced_finds_the_new_ones() {
    let with_storage = Shape { storage_nodes: 3, ..Shape::default() };
    for (shape, region) in [(with_storage, EAST), (two_regions(), EAST), (two_regions(), WEST)] {
        check(0..2, shape, async |cluster| {
            let (caller, old) =
                (cluster.caller(region).await?, cluster.nodes(region, NodeKind::Meta));
            caller.must("put /file 1").await?;
            // Nodes announce a map only to the clients that are connected.
            old.iter().for_each(|node| node.machine.stop(Death::Kill));
            sleep(A_WHILE).await;
            old.iter().for_each(Node::start);
            cluster.until_caught_up().await?;
            let mut map = cluster.map();
            let new = old.iter().map(|_| add_node(&mut map, region, NodeKind::Meta)).collect();
            map.regions[usize::from(region.0)].sets = vec![new];
            cluster.set_map(map).await?;
            cluster.until_caught_up().await?;
            let mut map = cluster.map();
            map.nodes.retain(|&id, _| old.iter().all(|node| node.id != id));
            cluster.set_map(map).await?;
            sleep(A_WHILE).await;
            let death = [Death::Kill, Death::PowerCut][cluster.world.seed() as usize];
            old.iter().for_each(|node| node.machine.stop(death));
            sleep(A_WHILE).await;

            assert_eq!(caller.client.map().version, 1);
            let write = caller.call_as(User::ROOT, "mkdir /found".into(), 5 * A_WHILE).await;
            assert!(write.is_applied(), "{write}");
            caller.must("get /file").await.map(drop)
        });
    }
}
