//! A region other than the primary restarts, and may have forgotten a file that was closed there.

use std::time::Duration;

use tidewater_lab::check::Violation;
use tidewater_lab::cluster::{Cluster, Node, Shape};
use tidewater_lab::history::Outcome;
use tidewater_lab::sim::{Death, Route, Side, Trouble};
use tidewater_protocol::{NodeKind, User};
use tokio::time::sleep;

use crate::{WEST, check};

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
    images.into_iter().for_each(|(image, disks)| disks.restore(image));
    Ok(nodes)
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
