//! Replica sets of the primary come back from a backup. What they have lost must not harm what is done afterwards.

use std::time::Duration;

use tidewater_consensus::memory::Image;
use tidewater_protocol::node::{BadMap, Hello, SetMap, Vouch};
use tidewater_protocol::{ClusterMap, GroupId, NodeKind, Serial, ShardId};
use tidewater_simulator::cluster::{Cluster, Node, Shape};
use tidewater_simulator::sim::Death;

use crate::appending::append;
use crate::copying::cut_off;
use crate::{EAST, Outcome, WEST, check, pass_s, shape};

pub type Backup = Vec<(Node, Image)>;

pub fn back_up(cluster: &Cluster, nodes: Vec<Node>) -> Backup {
    nodes.into_iter().map(|node| (node.clone(), cluster.meta_disks(node.id).image())).collect()
}

pub async fn restore(cluster: &Cluster, backup: Backup) {
    let nodes: Vec<_> = backup.iter().map(|(node, _)| node.clone()).collect();
    for (node, image) in backup {
        node.machine.stop(Death::PowerCut);
        cluster.meta_disks(node.id).restore_both(image);
    }
    nodes.iter().for_each(Node::start);
    vouch(cluster, &nodes).await;
    pass_s(6).await;
}

pub async fn vouch(cluster: &Cluster, nodes: &[Node]) {
    pass_s(6).await;
    for node in nodes {
        cluster
            .observer
            .call(node.machine.name(), &Vouch { accepts_loss: true })
            .await
            .unwrap()
            .unwrap();
    }
}

pub async fn rebuild_the_west(cluster: &Cluster) -> Outcome {
    let learners = cluster.nodes(WEST, NodeKind::Meta);
    learners.iter().for_each(|node| node.machine.stop(Death::PowerCut));
    learners.iter().for_each(|node| cluster.meta_disks(node.id).restore_both(Image::default()));
    learners.iter().for_each(Node::start);
    cluster.until_caught_up().await
}

/// The diverged region goes on reporting its copies of the lost files, whose chores had the same numbers.
#[test]
fn new_files_are_not_taken_for_copied() {
    check(0..2, shape(2, 3), async |shelf| {
        let (cluster, voters) = (shelf.cluster, shelf.cluster.nodes(EAST, NodeKind::Meta));
        let backup = back_up(cluster, voters.clone());
        shelf.nodes(WEST).iter().for_each(|node| node.machine.set_paused(true));
        shelf.add(EAST, 12).await?;
        shelf.client(WEST).sync().await.unwrap();
        voters.iter().for_each(|node| node.machine.stop(Death::Kill));
        shelf.nodes(WEST).iter().for_each(|node| node.machine.set_paused(false));
        pass_s(10).await;
        restore(cluster, backup).await;
        shelf.files.borrow_mut().clear();
        shelf.add(EAST, 12).await?;
        pass_s(15).await;
        rebuild_the_west(cluster).await
    });
}

#[test]
fn the_registry_gets_back_the_map_that_the_nodes_go_by() {
    check(0..2, shape(2, 3), async |shelf| {
        let cluster = shelf.cluster;
        let backup = back_up(cluster, cluster.nodes(EAST, NodeKind::Meta));
        for hours in [48, 49] {
            let retention = Duration::from_hours(hours);
            cluster.set_map(ClusterMap { retention, ..cluster.map() }).await?;
        }
        pass_s(3).await;
        restore(cluster, backup).await;
        rebuild_the_west(cluster).await?;
        let (admin, map) = (cluster.operator().await?, cluster.map());
        let offer = async |version| {
            let call = SetMap(ClusterMap { version, ..map.clone() });
            admin.call_leader(GroupId::Registry, &call).await.unwrap()
        };
        assert_eq!(offer(0).await, Err(BadMap::Outdated(map.version)));
        assert_eq!(offer(map.version + 1).await, Ok(()));
        Ok(())
    });
}

/// The west is away while the primary is restored and its map is changed, and returns with two changes that were lost.
fn check_change_after_restore(change: fn(&mut ClusterMap)) {
    check(0..2, shape(2, 3), async |shelf| {
        let (cluster, mut changed) = (shelf.cluster, shelf.cluster.map());
        let backup = back_up(cluster, cluster.nodes(EAST, NodeKind::Meta));
        for hours in [48, 49] {
            let retention = Duration::from_hours(hours);
            cluster.set_map(ClusterMap { retention, ..cluster.map() }).await?;
        }
        pass_s(3).await;
        let cut = cut_off(shelf, WEST);
        restore(cluster, backup).await;
        cluster.go_alone(EAST).await?;
        let admin = cluster.operator().await?;
        let offer = async |map| admin.call_leader(GroupId::Registry, &SetMap(map)).await.unwrap();
        change(&mut changed);
        changed.version += 1;
        assert_eq!(offer(changed.clone()).await, Ok(()));
        shelf.world.mend(cut);
        pass_s(20).await;
        rebuild_the_west(cluster).await?;
        admin.refresh_map().await.unwrap();
        let map = (*admin.map()).clone();
        assert_eq!(offer(ClusterMap { version: map.version + 1, ..map.clone() }).await, Ok(()));
        let mut again = map.clone();
        change(&mut again);
        assert!(again == map, "the change was undone");
        Ok(())
    });
}

#[test]
fn a_revocation_after_a_restore_outlasts_a_lost_map() {
    check_change_after_restore(|map| _ = map.revoked.insert(Serial(7)));
}

#[test]
fn a_longer_retention_after_a_restore_outlasts_a_lost_map() {
    check_change_after_restore(|map| map.retention = Duration::from_hours(1000));
}

/// The lost map has the same number of changes as the new one, and the second restore loses the first one's change.
/// The wall clocks are set back in between, so only the witnesses order the two.
#[test]
fn every_node_goes_by_the_change_after_the_last_restore() {
    check(0..8, shape(2, 3), async |shelf| {
        let (cluster, founding) = (shelf.cluster, shelf.cluster.map());
        let backup = back_up(cluster, cluster.nodes(EAST, NodeKind::Meta));
        for hours in [48, 49, 1000] {
            let cut = cut_off(shelf, WEST);
            if hours > 48 {
                let error_ns = if hours == 49 { 3_600_000_000_000 } else { 0 };
                backup.iter().for_each(|(node, _)| node.machine.set_clock_error(error_ns));
                restore(cluster, backup.clone()).await;
                cluster.go_alone(EAST).await?;
            }
            let (admin, retention) = (cluster.operator().await?, Duration::from_hours(hours));
            let offer = async |retention| {
                let map = ClusterMap { version: 2, retention, ..founding.clone() };
                admin.call_leader(GroupId::Registry, &SetMap(map)).await.unwrap()
            };
            assert_eq!(offer(retention).await, Ok(()));
            assert_eq!(offer(retention).await, Ok(()), "a repeated call is refused");
            assert!(matches!(offer(retention / 2).await, Err(BadMap::Outdated(_))));
            shelf.world.mend(cut);
            pass_s(20).await;
            for node in [EAST, WEST].into_iter().flat_map(|it| cluster.nodes(it, NodeKind::Meta)) {
                let hello = cluster.observer.call(node.machine.name(), &Hello { map_version: 0 });
                assert_eq!(hello.await.unwrap().map.unwrap().retention, retention);
            }
        }
        rebuild_the_west(cluster).await
    });
}

/// The second backup has a revocation that the first one's history, which outranks it, has never had.
#[test]
fn a_revocation_in_a_later_backup_outlasts_the_map_of_an_earlier_restore() {
    check(0..2, shape(2, 3), async |shelf| {
        let (cluster, founding) = (shelf.cluster, shelf.cluster.map());
        let voters = cluster.nodes(EAST, NodeKind::Meta);
        let (earlier, cut) = (back_up(cluster, voters.clone()), cut_off(shelf, WEST));
        cluster.set_map(ClusterMap { revoked: [Serial(7)].into(), ..cluster.map() }).await?;
        pass_s(3).await;
        let later = back_up(cluster, voters);
        restore(cluster, earlier).await;
        cluster.go_alone(EAST).await?;
        let admin = cluster.operator().await?;
        let offer = async |map| admin.call_leader(GroupId::Registry, &SetMap(map)).await.unwrap();
        let retention = Duration::from_hours(48);
        assert_eq!(offer(ClusterMap { version: 2, retention, ..founding }).await, Ok(()));
        shelf.world.mend(cut);
        pass_s(20).await;
        restore(cluster, later).await;
        rebuild_the_west(cluster).await?;
        admin.refresh_map().await.unwrap();
        let map = (*admin.map()).clone();
        assert!(map.revoked.contains(&Serial(7)) && map.retention == retention);
        assert_eq!(offer(ClusterMap { version: map.version + 1, ..map }).await, Ok(()));
        Ok(())
    });
}

/// The file was moved, so its extents are in one set and its length in the other.
#[test]
fn appends_take_the_place_of_those_that_were_lost() {
    check(0..2, Shape { sets: 2, ..shape(1, 3) }, async |shelf| {
        let (cluster, client) = (shelf.cluster, shelf.client(EAST));
        let caller = cluster.caller(EAST).await?;
        caller.mkdir_on("/home", ShardId(0)).await?;
        caller.mkdir_on("/away", ShardId(1)).await?;
        append(shelf, EAST, "/home/log", b"one ").await;
        append(shelf, EAST, "/home/log", b"two ").await;
        client.rename("/home/log", "/away/log").await.unwrap();
        cluster.until_at_rest().await?;
        pass_s(1).await;
        let backup = back_up(cluster, cluster.voters(ShardId(1).into()));
        for _ in 0..4 {
            append(shelf, EAST, "/away/log", b"lost ").await;
        }
        restore(cluster, backup).await;
        let mut expected = b"one two ".to_vec();
        for line in ["3 ", "and four ", "fiv ", "six! ", "seven "] {
            append(shelf, EAST, "/away/log", line.as_bytes()).await;
            expected.extend(line.as_bytes());
            assert_eq!(client.get("/away/log").await.unwrap(), expected);
        }
        Ok(())
    });
}
