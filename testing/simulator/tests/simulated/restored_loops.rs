//! Walking a tree in which a restore has left a loop, and a name without its directory.

use std::time::Duration;

use tidewater_client::Snapshots;
use tidewater_protocol::node::Vouch;
use tidewater_protocol::{FsError, ShardId};
use tidewater_simulator::cluster::{Cluster, Node, Shape};
use tidewater_simulator::sim::{Death, Detail, World};
use tokio::time::{sleep, timeout};

use crate::EAST;

const A_WHILE: Duration = Duration::from_secs(8);

#[test]
fn walks_end_with_an_error() {
    let report = World::run(0, Detail::from_environment(), async |world| {
        let cluster = Cluster::found(world, Shape { sets: 2, ..Shape::default() }).await?;
        let (caller, nodes) = (cluster.caller(EAST).await?, cluster.voters(ShardId(1).into()));
        caller.mkdir_on("/a", ShardId(1)).await?;
        caller.mkdir_on("/a/b", ShardId(0)).await?;
        cluster.until_at_rest().await?;
        let images: Vec<_> = nodes.iter().map(|node| cluster.meta_disks(node.id).image()).collect();
        caller.script(&["mv /a/b /b", "mv /a /b/a"]).await?;
        caller.mkdir_on("/lost", ShardId(1)).await?;
        cluster.until_at_rest().await?;
        for (node, image) in nodes.iter().zip(images) {
            node.machine.stop(Death::PowerCut);
            cluster.meta_disks(node.id).restore_both(image);
        }
        nodes.iter().for_each(Node::start);
        sleep(A_WHILE).await;
        for node in &nodes {
            let vouch = Vouch { accepts_loss: true };
            cluster.observer.call(node.machine.name(), &vouch).await.unwrap().unwrap();
        }
        sleep(A_WHILE).await;

        let client = cluster.caller(EAST).await?.client;
        assert!(client.trace("/lost/file").await.unwrap_err().is(FsError::Invalid));
        assert!(client.stat("/lost/file").await.unwrap_err().is(FsError::NotFound));
        let listed = timeout(A_WHILE, client.list_tree("/b")).await.unwrap();
        assert!(listed.unwrap_err().is(FsError::SymlinkLoop));
        let built = timeout(A_WHILE, Snapshots::of(&client).create("/b", "s")).await.unwrap();
        assert!(built.unwrap_err().is(FsError::SymlinkLoop));
        Ok(())
    });
    report.assert_passed();
}
