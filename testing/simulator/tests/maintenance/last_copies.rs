//! Accidents beyond the promises: what is left of a file is kept, the rest is repaired, and the loss shows.

use std::time::Duration;

use tidewater_blocks::{Block, CodedSpan, crc32c};
use tidewater_check::{Depth, Problem};
use tidewater_client::Client;
use tidewater_client::contents::BlockIo;
use tidewater_protocol::block::SpanId;
use tidewater_protocol::registry::{Drain, StoragePolicy};
use tidewater_protocol::volume::{DiskAt, Epoch, GetVolumes, RegionHealth};
use tidewater_protocol::write::{Mutate, NewContents, NewFile, Onto, Op, RequestId};
use tidewater_protocol::{
    ClientId, DirId, FileId, GroupId, Layout, Method, Name, NodeId, Place, RegionId, Resolved,
    Role, User, VolumeId,
};
use tidewater_simulator::check::Violation;
use tidewater_simulator::cluster::{Node, Shape, TIMEOUT};
use tidewater_simulator::sim::{Death, Files, Harm, Route, Trouble};

use crate::given_up_disks::first_span;
use crate::shelf::{Shelf, contents, violation};
use crate::{EAST, Outcome, WEST, check, pass_s, shape};

/// Reboots each node with that disk, and returns the disks that they had.
pub fn swap_disks(shelf: &Shelf, nodes: &[Node], disks: &[Files]) -> Vec<Files> {
    let swap = |(node, disk): (&Node, &Files)| {
        node.machine.stop(Death::PowerCut);
        let before = shelf.disk(node).copy();
        shelf.disk(node).restore(disk);
        node.start();
        before
    };
    nodes.iter().zip(disks).map(swap).collect()
}

/// Reboots each node with an empty mount point, and returns the real disks.
pub fn unmount(shelf: &Shelf, nodes: &[Node]) -> Vec<Files> {
    swap_disks(shelf, nodes, &Vec::from_iter(nodes.iter().map(|_| Files::new(0))))
}

pub async fn until_health(
    shelf: &Shelf<'_>,
    region: RegionId,
    holds: fn(&RegionHealth) -> bool,
) -> Outcome {
    let look = async || {
        let health = shelf.client(region).space().await.map_err(|it| it.to_string())?;
        holds(&health).then_some(()).ok_or(format!("region {region} has {health:?}"))
    };
    shelf.world.until(TIMEOUT, look).await
}

/// Saves `/bad`, with a span in every volume whose pages match their checksums but not the span's CRC
/// or its digest.
async fn save_a_bad_span_in_every_volume(shelf: &Shelf<'_>) -> Outcome {
    let client = shelf.cluster.caller_as(EAST, Role::Meta(NodeId(99))).await?.client;
    let (key, map) = (client.new_key(), client.map());
    let id = FileId::new(map.shards.of(DirId::ROOT), client.now(), key.id_part());
    let call = GetVolumes { region: EAST, around: VolumeId(0) };
    let (io, mut spans) = (BlockIo::new(client.env().clone(), client.peers().clone()), Vec::new());
    for volume in client.call_replica(GroupId::Registry, &call).await.map_err(violation)? {
        let (number, text) = (spans.len() as u32, [contents(0).slice(..1)]);
        let span = CodedSpan::new(volume.id, volume.geometry, id, number, &text).unwrap();
        let bad = SpanId { crc: !span.id().crc, digest: Default::default(), ..span.id() };
        for (index, at) in volume.sites[&EAST].holders() {
            let block = Block::seal(bad.block(index), span.blocks()[index].data().clone());
            io.write_block(&map, at, Epoch::ANY, &block).await.map_err(violation)?;
        }
        spans.push(bad.span());
    }
    let contents = NewContents::Stored(Layout { origin: EAST, crc: 0, spans });
    let file = NewFile { key: Some(key), ..NewFile::new(id, contents) };
    let at = Place { dir: Resolved::handle(DirId::ROOT), name: Name::new("bad").unwrap() };
    let request = RequestId { first_sent: client.now(), client: ClientId(1), sequence: 0 };
    let op = Op::Save { at, file, onto: Onto::Nothing };
    let save = Mutate::new(request, User::ROOT, op);
    let saved = client.call_leader(id.home().into(), &save).await.map_err(violation)?;
    saved.value.map(drop).map_err(violation)
}

pub fn is_without_losses(health: &RegionHealth) -> bool {
    (health.lost_spans, health.suspect_volumes) == (0, 0)
}

pub fn forgetful(shape: Shape) -> Shape {
    Shape { retention: Duration::from_secs(1), ..shape }
}

#[test]
fn disks_that_return_after_new_ones_took_their_places_give_back_every_file() {
    for unmounted in [3, 8] {
        check(0..3, shape(1, 8), async |shelf| {
            shelf.add(EAST, 60).await?;
            let (whole, nodes) = (shelf.blocks(EAST), &shelf.nodes(EAST)[..unmounted]);
            let real = unmount(shelf, nodes);
            pass_s(30).await;
            until_health(shelf, EAST, |health| health.lost_spans > 0).await?;
            swap_disks(shelf, nodes, &real);
            pass_s(30).await;
            shelf.read_all(EAST).await?;
            shelf.until("each block is there once", || shelf.blocks(EAST) == whole).await?;
            until_health(shelf, EAST, is_without_losses).await
        });
    }
}

#[test]
fn a_bad_span_in_every_volume_stops_no_repair_and_shows_until_its_file_is_gone() {
    check(0..2, forgetful(shape(1, 9)), async |shelf| {
        shelf.add(EAST, 30).await?;
        save_a_bad_span_in_every_volume(shelf).await?;
        for node in &shelf.nodes(EAST)[..3] {
            shelf.destroy(node);
            shelf.until_repaired(EAST).await?;
        }
        shelf.read_all(EAST).await?;
        until_health(shelf, EAST, |health| health.lost_spans > 50).await?;
        shelf.client(EAST).remove("/bad").await.map_err(violation)?;
        until_health(shelf, EAST, is_without_losses).await
    });
}

#[test]
fn empty_mount_points_get_no_blocks_and_the_real_disks_serve_again_however_late() {
    for unmounted in [1, 3, 8] {
        check(0..2, shape(1, 8), async |shelf| {
            shelf.add(EAST, 60).await?;
            let nodes = &shelf.nodes(EAST)[..unmounted];
            nodes.iter().for_each(|node| shelf.cluster.set_accepts_new_disks(node.id, false));
            let real = unmount(shelf, nodes);
            pass_s(60).await;
            let mount_points = swap_disks(shelf, nodes, &real);
            assert!(mount_points.iter().all(|disk| disk.blocks().is_empty()));
            pass_s(10).await;
            shelf.read_all(EAST).await?;
            until_health(shelf, EAST, is_without_losses).await
        });
    }
}

#[test]
fn a_returning_disk_keeps_a_block_whose_replacement_has_rotted() {
    let scenario = async |shelf: &Shelf| {
        shelf.add(EAST, 12).await?;
        let nodes = shelf.nodes(EAST);
        let (away, others) = (&nodes[0], &nodes[1..]);
        let held = shelf.disk(away).blocks();
        away.machine.stop(Death::Kill);
        shelf.until_repaired(EAST).await?;
        let span_of = |path: &str| path.rsplit_once('.').unwrap().0.to_owned();
        for disk in others.iter().map(|node| shelf.disk(node)) {
            let mut copies = disk.blocks();
            copies.retain(|copy| held.iter().any(|path| span_of(path) == span_of(copy)));
            copies.iter().for_each(|path| disk.harm(path, Harm::Torn));
        }
        away.start();
        pass_s(20).await;
        shelf.read_all(EAST).await?;
        // Where the disk gets a place back, no stray is left to show the rot, and the scrub must find it.
        if until_sound_but_for_volumes_on(shelf, away).await? {
            tokio::time::sleep(StoragePolicy::DEV.scrub_period).await;
        }
        Ok(())
    };
    check(0..2, shape(1, 4), scenario);
    check(100..104, shape(1, 4), scenario);
}

/// Waits until all damage is in volumes that have a place on `node`, and says whether there is any.
async fn until_sound_but_for_volumes_on(shelf: &Shelf<'_>, node: &Node) -> Result<bool, Violation> {
    let admin = shelf.cluster.caller_as(EAST, Role::Admin).await?.client;
    let any_left = std::cell::Cell::new(false);
    let look = async || {
        pass_s(2).await;
        let found = tidewater_check::check(&admin, Depth::Contents).await;
        let problems = found.map_err(|it| it.to_string())?.problems;
        let call = GetVolumes { region: EAST, around: VolumeId(0) };
        let volumes = admin.call_replica(GroupId::Registry, &call).await;
        let mut volumes = volumes.map_err(|it| it.to_string())?;
        volumes.retain(|it| it.sites[&EAST].disks.iter().any(|at| at.node == node.id));
        let is_there = |problem: &Problem| match problem {
            Problem::Span { volume, .. } => volumes.iter().any(|it| it.id == *volume),
            _ => false,
        };
        any_left.set(!problems.is_empty());
        problems.iter().all(is_there).then_some(()).ok_or(format!("{problems:#?}"))
    };
    shelf.world.until(TIMEOUT, look).await.map(|()| any_left.get())
}

#[test]
fn spans_that_left_no_trace_are_counted_and_all_others_are_repaired() {
    check(0..3, forgetful(shape(1, 9)), async |shelf| {
        shelf.add(EAST, 120).await?;
        shelf.nodes(EAST)[..3].iter().for_each(|node| shelf.destroy(node));
        shelf.until_repaired(EAST).await?;
        until_health(shelf, EAST, |health| health.suspect_volumes == 0).await?;
        pass_s(15).await;

        let (files, mut lost) = (shelf.files.borrow().clone(), 0);
        let said = shelf.client(EAST).space().await.map_err(violation)?.lost_spans;
        for (number, path) in files {
            if shelf.read(EAST, &path).await.is_err() {
                lost += 1;
                shelf.client(EAST).remove(path.as_str()).await.map_err(violation)?;
                shelf.files.borrow_mut().remove(&number);
            }
        }
        assert!(lost > 0 && lost == said, "{lost} are lost, and {said} were said to be");
        until_health(shelf, EAST, is_without_losses).await
    });
}

#[test]
fn a_region_that_lost_its_disks_counts_only_what_no_other_has() {
    check(0..2, forgetful(shape(2, 3)), async |shelf| {
        shelf.add(WEST, 6).await?;
        shelf.until_copied(EAST).await?;
        shelf.nodes(EAST).iter().for_each(|node| node.machine.stop(Death::Kill));
        shelf.client(WEST).put("/0/last", contents(0)).await.map_err(violation)?;
        unmount(shelf, &shelf.nodes(WEST));
        shelf.nodes(EAST).iter().for_each(Node::start);
        shelf.until_repaired(WEST).await?;
        until_health(shelf, WEST, |it| (it.lost_spans, it.suspect_volumes) == (1, 0)).await?;
        shelf.client(WEST).remove("/0/last").await.map_err(violation)?;
        until_health(shelf, WEST, is_without_losses).await
    });
}

#[test]
fn the_scrub_finds_a_bad_span_and_its_age_outlasts_a_restart() {
    const PERIOD: Duration = Duration::from_secs(40);
    let care = StoragePolicy { scrub_period: PERIOD, ..StoragePolicy::DEV };
    check(0..2, Shape { care, ..forgetful(shape(1, 3)) }, async |shelf| {
        save_a_bad_span_in_every_volume(shelf).await?;
        pass_s(45).await;
        let health = shelf.client(EAST).space().await.map_err(violation)?;
        assert_eq!(health.lost_spans, health.volumes);
        assert!((PERIOD / 2..PERIOD * 9 / 8).contains(&health.scrub_age), "{health:?}");

        // With slow disks, it takes a while to make up for the scrubs that were missed.
        let nodes = shelf.nodes(EAST);
        nodes.iter().for_each(|node| node.machine.stop(Death::PowerCut));
        pass_s(100).await;
        nodes.iter().for_each(|node| node.machine.set_disk_latency(20..=20));
        nodes.iter().for_each(Node::start);
        until_health(shelf, EAST, |it| it.scrub_age > PERIOD * 2 && it.lost_spans > 0).await?;
        until_health(shelf, EAST, |it| it.scrub_age < PERIOD * 9 / 8).await?;
        shelf.client(EAST).remove("/bad").await.map_err(violation)?;
        until_health(shelf, EAST, is_without_losses).await
    });
}

/// Changes the first block of each file in the east, and keeps its CRC. Returns the blocks as they were.
async fn forge(shelf: &Shelf<'_>, forger: &Client) -> Result<Vec<(DiskAt, Block)>, Violation> {
    /// The polynomial of CRC32C, so adding it to any bytes leaves their checksum as it was.
    const UNSEEN: [u8; 5] = [0xf1, 0x76, 0xec, 0x05, 0x01];
    let (io, map) = (BlockIo::new(forger.env().clone(), forger.peers().clone()), forger.map());
    let (paths, mut originals) = (shelf.files.borrow().clone(), Vec::new());
    for path in paths.values() {
        let (span, disks) = first_span(forger, path).await?;
        let block = io.read_block(&map, disks[0], span.block(0)).await.map_err(violation)?;
        let mut bytes = block.data().to_vec();
        bytes.iter_mut().zip(UNSEEN).for_each(|(byte, bits)| *byte ^= bits);
        assert_eq!(crc32c(&bytes), crc32c(block.data()));
        let forged = Block::seal(block.id(), bytes.into());
        io.replace_block(&map, disks[0], Epoch::ANY, &forged).await.map_err(violation)?;
        originals.push((disks[0], block));
    }
    Ok(originals)
}

#[test]
fn a_forged_block_with_the_right_crc_is_not_read() {
    check(0..1, shape(1, 6), async |shelf| {
        shelf.add(EAST, 10).await?;
        let forger = shelf.cluster.caller_as(EAST, Role::Meta(NodeId(99))).await?.client;
        let (io, map) = (BlockIo::new(forger.env().clone(), forger.peers().clone()), forger.map());
        let originals = forge(shelf, &forger).await?;
        shelf.read_all(EAST).await?;
        for (at, block) in originals {
            io.replace_block(&map, at, Epoch::ANY, &block).await.map_err(violation)?;
        }
        Ok(())
    });
}

#[test]
fn a_forged_block_with_the_right_crc_is_not_copied() {
    check(0..2, shape(2, 6), async |shelf| {
        shelf.nodes(WEST).iter().for_each(|node| node.machine.stop(Death::Kill));
        shelf.add(EAST, 3).await?;
        let forger = shelf.cluster.caller_as(EAST, Role::Meta(NodeId(99))).await?.client;
        let (io, map) = (BlockIo::new(forger.env().clone(), forger.peers().clone()), forger.map());
        let originals = forge(shelf, &forger).await?;
        shelf.nodes(WEST).iter().for_each(Node::start);
        shelf.until_copied(WEST).await?;
        shelf.read_all(WEST).await?;
        for (at, block) in originals {
            io.replace_block(&map, at, Epoch::ANY, &block).await.map_err(violation)?;
        }
        Ok(())
    });
}

#[test]
fn nor_is_it_moved_to_another_disk_by_a_drain() {
    check(0..2, shape(1, 4), async |shelf| {
        shelf.add(EAST, 1).await?;
        let forger = shelf.cluster.caller_as(EAST, Role::Meta(NodeId(99))).await?.client;
        let (at, _) = forge(shelf, &forger).await?[0];
        let admin = shelf.cluster.caller_as(EAST, Role::Admin).await?.client;
        let drain = Drain { disks: vec![at.disk], draining: true, ticket: None };
        admin
            .call_leader(GroupId::Registry, &drain)
            .await
            .map_err(violation)?
            .map_err(violation)?;
        let drained = shelf.disk(&shelf.cluster.node(at.node));
        shelf.until("it is empty", || drained.blocks().is_empty()).await?;
        let found = tidewater_check::check(&admin, Depth::Contents).await.map_err(violation)?;
        assert_eq!(found.problems, [].into());
        Ok(())
    });
}

#[test]
fn a_span_that_has_vanished_from_all_its_disks_is_lost_once_a_reader_has_missed_it() {
    check(0..2, forgetful(shape(1, 3)), async |shelf| {
        shelf.client(EAST).put("/gone", contents(2)).await.map_err(violation)?;
        for disk in shelf.nodes(EAST).iter().map(|node| shelf.disk(node)) {
            disk.blocks().iter().for_each(|path| disk.harm(path, Harm::Lost));
        }
        assert!(shelf.client(EAST).get("/gone").await.is_err());
        until_health(shelf, EAST, |health| health.lost_spans == 1).await?;
        shelf.client(EAST).remove("/gone").await.map_err(violation)?;
        until_health(shelf, EAST, is_without_losses).await
    });
}

#[test]
fn so_it_is_if_the_reader_is_in_a_region_that_had_copied_it() {
    check(0..2, forgetful(shape(2, 3)), async |shelf| {
        shelf.client(EAST).put("/gone", contents(2)).await.map_err(violation)?;
        shelf.client(WEST).sync_contents().await.map_err(violation)?;
        for node in [shelf.nodes(EAST), shelf.nodes(WEST)].concat() {
            let disk = shelf.disk(&node);
            disk.blocks().iter().for_each(|path| disk.harm(path, Harm::Lost));
        }
        assert!(shelf.client(WEST).get("/gone").await.is_err());
        until_health(shelf, WEST, |health| health.lost_spans == 1).await?;
        shelf.client(EAST).remove("/gone").await.map_err(violation)?;
        until_health(shelf, WEST, is_without_losses).await
    });
}

#[test]
fn check_reports_a_rotten_block_whose_disk_missed_its_first_pass() {
    check(0..2, shape(1, 3), async |shelf| {
        shelf.client(EAST).put("/rotten", contents(2)).await.map_err(violation)?;
        let admin = shelf.cluster.caller_as(EAST, Role::Admin).await?.client;
        let disk = shelf.disk(&shelf.nodes(EAST)[0]);
        disk.harm(&disk.blocks()[0], Harm::Flipped);
        // The first pass waits ten seconds for the calls that were lost.
        let loss = shelf.world.afflict(Route::everywhere(), Trouble::Censorship(Method::ReadBlock));
        let mend = async {
            pass_s(5).await;
            shelf.world.mend(loss);
        };
        let (found, ()) = tokio::join!(tidewater_check::check(&admin, Depth::Contents), mend);
        let kinds = Vec::from_iter(found.map_err(violation)?.problems.iter().map(Problem::kind));
        assert_eq!(kinds, ["damaged-block"]);
        tokio::time::sleep(StoragePolicy::DEV.scrub_period).await;
        Ok(())
    });
}

#[test]
fn a_check_of_one_region_names_what_it_has_not_copied_and_cannot_reach() {
    check(0..2, shape(2, 3), async |shelf| {
        let admin = shelf.cluster.caller_as(WEST, Role::Admin).await?.client;
        shelf.nodes(WEST).iter().for_each(|node| node.machine.stop(Death::PowerCut));
        shelf.client(EAST).put("/new", contents(2)).await.map_err(violation)?;
        admin.sync().await.map_err(violation)?;
        let found = tidewater_check::check(&admin, Depth::Contents).await.map_err(violation)?;
        assert_eq!(found.problems, [].into(), "it can be read from the east");

        shelf.nodes(EAST).iter().for_each(|node| node.machine.stop(Death::PowerCut));
        shelf.nodes(WEST).iter().for_each(Node::start);
        for depth in [Depth::Presence, Depth::Contents] {
            let found = tidewater_check::check(&admin, depth).await.map_err(violation)?;
            let kinds = Vec::from_iter(found.problems.iter().map(Problem::kind));
            assert_eq!(kinds, ["unreachable-span"]);
            assert_eq!(found.paths(), ["/new"]);
        }
        Ok(())
    });
}
