//! Flash and racks, with real blocks.

use bytes::Bytes;
use tidewater_lab::cluster::{Node, Shape};
use tidewater_lab::sim::Death;
use tidewater_protocol::placement::Placement;
use tidewater_protocol::{FileId, RegionId};

use crate::last_copies::{is_without_losses, until_health};
use crate::shelf::{Shelf, contents, violation};
use crate::{EAST, WEST, check, pass_s, shape};

fn tiered(regions: usize) -> Shape {
    Shape { disk_bytes: 2 << 20, spinning_disks: 1, ..shape(regions, 7) }
}

/// Whether a file has blocks on flash, and on spinning disks.
fn classes(shelf: &Shelf, region: RegionId, file: FileId) -> [bool; 2] {
    [0, 1].map(|disk| {
        let blocks = |node: &Node| shelf.cluster.storage_disks(node.id)[disk].blocks();
        shelf.nodes(region).iter().flat_map(blocks).any(|path| path.contains(&file.to_string()))
    })
}

#[test]
fn twice_the_flash_passes_through_it_and_what_is_small_or_pinned_stays() {
    // It is too long to be kept as copies.
    let large = Bytes::from(contents(2).repeat(16));
    check(0..2, Shape { disk_bytes: 8 << 20, ..tiered(2) }, async |shelf| {
        let client = shelf.client(EAST);
        let put = async |path: &str, text: &Bytes| {
            Ok(client.put(path, text.clone()).await.map_err(violation)?.value)
        };
        for (dir, placement) in [("/hot", Placement::Flash), ("/cold", Placement::Spinning)] {
            client.make_dir(dir, 0o777).await.map_err(violation)?;
            client.change_xattr(dir, None, placement.as_change()).await.map_err(violation)?;
            client.make_dir_all(format!("{dir}/a/b").as_str(), 0o777).await.map_err(violation)?;
        }
        let (small, first) = (put("/small", &contents(0)).await?, put("/first", &large).await?);
        let (hot, cold) =
            (put("/hot/a/b/f", &large).await?, put("/cold/a/b/f", &contents(0)).await?);
        assert_eq!(classes(shelf, EAST, first), [true, false]);

        for number in 0..16 {
            put(&format!("/large-{number}"), &large).await?;
            pass_s(4).await;
        }
        // A writer that has met full flash asks for other volumes after 30 s.
        pass_s(31).await;
        let new = put("/new", &contents(2)).await?;
        shelf.until_copied(WEST).await?;
        for region in [EAST, WEST] {
            assert_eq!([small, hot].map(|it| classes(shelf, region, it)), [[true, false]; 2]);
            assert_eq!(classes(shelf, region, cold), [false, true]);
            let health = shelf.client(region).space().await.map_err(violation)?;
            let percent = 100 * health.flash_used_bytes / health.flash_capacity_bytes;
            assert!((50..=80).contains(&percent), "{health:?}");
        }
        assert_eq!(classes(shelf, EAST, new), [true, false]);
        Ok(())
    });
}

#[test]
fn a_burst_that_fills_the_flash_goes_on_to_spinning_disks_although_a_node_dies() {
    check(0..2, tiered(1), async |shelf| {
        shelf.add(EAST, 120).await?;
        shelf.destroy(&shelf.nodes(EAST)[0]);
        shelf.add(EAST, 30).await?;
        shelf.until_repaired(EAST).await?;
        shelf.read_all(EAST).await
    });
}

#[test]
fn any_rack_can_be_lost_before_and_after_a_repair_and_a_replacement() {
    check(0..2, Shape { racks: 3, ..shape(1, 9) }, async |shelf| {
        let nodes = shelf.nodes(EAST);
        let lose_each_rack = async || {
            for rack in 0..3 {
                let running = nodes.iter().skip(rack).step_by(3);
                running.clone().for_each(|node| node.machine.stop(Death::PowerCut));
                shelf.read_all(EAST).await?;
                running.for_each(Node::start);
                shelf.cluster.until_storage_is_whole().await?;
            }
            Ok(())
        };
        shelf.add(EAST, 30).await?;
        lose_each_rack().await?;
        shelf.destroy(&nodes[0]);
        shelf.adding(EAST, shelf.until_repaired(EAST)).await?;
        lose_each_rack().await?;
        pass_s(20).await;
        lose_each_rack().await?;
        until_health(shelf, EAST, |it| it.exposed_volumes == 0 && is_without_losses(it)).await
    });
}

#[test]
fn a_file_of_two_megabytes_is_whole_on_three_spinning_disks_and_coded_on_flash() {
    for (disks, spinning_disks, blocks) in [(0, 1, 3), (1, 0, 6)] {
        check(0..1, Shape { disks, spinning_disks, ..shape(1, 6) }, async |shelf| {
            let (client, text) = (shelf.client(EAST), contents(2).repeat(8));
            client.put("/median", text.clone()).await.map_err(violation)?;
            assert_eq!(shelf.blocks(EAST).len(), blocks);
            let holders =
                shelf.nodes(EAST).into_iter().filter(|it| !shelf.disk(it).blocks().is_empty());
            holders.take(2).for_each(|node| node.machine.stop(Death::PowerCut));
            assert!(client.get("/median").await.map_err(violation)? == text);
            Ok(())
        });
    }
}
