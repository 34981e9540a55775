//! What saves the time of disks that have to seek.

use std::time::Duration;

use bytes::Bytes;
use tidewater_protocol::Method;
use tidewater_protocol::registry::StoragePolicy;
use tidewater_simulator::cluster::Shape;
use tidewater_simulator::sim::{Death, Route, Side, Trouble};
use tokio::time::{sleep, timeout};

use crate::shelf::violation;
use crate::{EAST, Outcome, Shelf, check, pass_s, shape};

fn spinning(regions: usize) -> Shape {
    let usual = shape(regions, 8);
    let care = StoragePolicy { spinning_disks: true, copies_up_to_bytes: 600_000, ..usual.care };
    Shape { care, ..usual }
}

#[test]
fn files_up_to_the_limit_are_copies_and_longer_ones_are_coded() {
    check(0..1, spinning(1), async |shelf| {
        for (len, geometry, blocks) in [(600_000, ".1+2.", 3), (600_001, ".4+2.", 6)] {
            let (path, bytes) = (format!("/{len}"), Bytes::from_iter((0..251).cycle().take(len)));
            shelf.client(EAST).put(path.as_str(), bytes.clone()).await.map_err(violation)?;
            assert_eq!(
                shelf.blocks(EAST).iter().filter(|it| it.contains(geometry)).count(),
                blocks
            );
            assert!(shelf.client(EAST).get(path.as_str()).await == Ok(bytes));
        }
        Ok(())
    });
}

async fn cut_the_power(shelf: &Shelf<'_>) -> Outcome {
    let nodes = shelf.nodes(EAST);
    nodes.iter().for_each(|node| node.machine.stop(Death::PowerCut));
    nodes.iter().for_each(|node| node.start());
    shelf.cluster.until_storage_is_whole().await
}

/// Destroys a node while files are written, and checks that each of its blocks comes back.
async fn rebuild_a_node(shelf: &Shelf<'_>) -> Outcome {
    let before = shelf.blocks(EAST);
    shelf.destroy(&shelf.nodes(EAST)[0]);
    shelf.adding(EAST, shelf.until_repaired(EAST)).await?;
    let after = shelf.blocks(EAST);
    assert!(before.iter().all(|block| after.contains(block)));
    Ok(())
}

#[test]
fn long_packed_copies_outlast_a_power_cut_and_the_loss_of_a_node() {
    check(0..2, spinning(2), async |shelf| {
        shelf.add(EAST, 18).await?;
        cut_the_power(shelf).await?;
        rebuild_a_node(shelf).await
    });
}

#[test]
fn a_rebuild_makes_only_reads_that_wait_for_users() {
    check(0..2, spinning(1), async |shelf| {
        shelf.add(EAST, 18).await?;
        let ban = shelf.world.afflict(Route::everywhere(), Trouble::Censorship(Method::ReadBlock));
        rebuild_a_node(shelf).await.map(|()| shelf.world.mend(ban))
    });
}

#[test]
fn such_a_rebuild_outlasts_a_power_cut() {
    check(0..2, spinning(2), async |shelf| {
        shelf.add(EAST, 18).await?;
        let (before, nodes) = (shelf.blocks(EAST), shelf.nodes(EAST));
        let within = Route::one_way(Side::Region(EAST), Side::Region(EAST));
        let ban = shelf.world.afflict(within, Trouble::Censorship(Method::ReadBlock));
        shelf.destroy(&nodes[0]);
        let left = shelf.blocks(EAST).len();
        let has_begun = async {
            while shelf.blocks(EAST).len() == left {
                sleep(Duration::from_millis(2)).await;
            }
        };
        timeout(Duration::from_secs(60), has_begun).await.expect("no block was rebuilt");
        assert!(shelf.blocks(EAST).len() < before.len(), "the rebuild is over");
        nodes[1..].iter().for_each(|node| node.machine.stop(Death::PowerCut));
        nodes[1..].iter().for_each(|node| node.start());
        // A volume that now has no redundancy to spare does not wait for users.
        shelf.world.mend(ban);
        shelf.adding(EAST, shelf.until_repaired(EAST)).await?;
        let after = shelf.blocks(EAST);
        assert!(before.iter().all(|block| after.contains(block)));
        Ok(())
    });
}

#[test]
fn a_scrub_of_sound_disks_sends_no_block_over_the_network() {
    let (usual, scrub_period) = (shape(1, 6), Duration::from_secs(10));
    let care = StoragePolicy { scrub_period, ..usual.care };
    check(0..1, Shape { care, ..usual }, async |shelf| {
        shelf.add(EAST, 9).await?;
        shelf.read_all(EAST).await?;
        pass_s(1).await;
        let read = shelf.world.block_bytes_sent(EAST, EAST);
        assert!(read > 0);
        pass_s(35).await;
        assert_eq!(shelf.world.block_bytes_sent(EAST, EAST), read);
        Ok(())
    });
}
