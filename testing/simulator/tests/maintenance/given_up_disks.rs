//! Disks that were given up and return: writers that still use them, open files that were on them, and
//! telling when they can be switched off.

use std::time::Duration;

use bytes::Bytes;
use tidewater_client::contents::BlockIo;
use tidewater_client::{Client, Error, Writer};
use tidewater_protocol::block::SpanId;
use tidewater_protocol::read::GetLayout;
use tidewater_protocol::registry::{ConfirmDisks, DiskStatus, Drain, ListDisks, StoragePolicy};
use tidewater_protocol::volume::{DiskAt, GetVolumes};
use tidewater_protocol::{Entry, GroupId, RegionId, Role, RpcError};
use tidewater_simulator::check::Violation;
use tidewater_simulator::cluster::{Node, TIMEOUT};
use tidewater_simulator::sim::Death;

use crate::last_copies::until_health;
use crate::shelf::{Shelf, contents, violation};
use crate::{EAST, Outcome, WEST, check, pass_s, shape};

/// Just enough for one span at 4+2 to be stored before the close.
fn long_contents() -> Bytes {
    contents(2).iter().copied().cycle().take(16 << 20).collect()
}

/// Begins `/open`, and returns the six nodes that have its first span.
async fn open_a_file(shelf: &Shelf<'_>) -> Result<(Writer, Vec<Node>), Violation> {
    let client = shelf.client(EAST).with_timeout(Duration::from_secs(20));
    let mut writer = client.create("/open").await.map_err(violation)?;
    writer.write(long_contents()).await.map_err(violation)?;
    pass_s(3).await;
    let mut holders = shelf.nodes(EAST);
    holders.retain(|node| !shelf.disk(node).blocks().is_empty());
    assert_eq!(holders.len(), 6);
    Ok((writer, holders))
}

async fn require_open_file(shelf: &Shelf<'_>) -> Outcome {
    assert!(shelf.client(EAST).get("/open").await.map_err(violation)? == long_contents());
    Ok(())
}

async fn admin_of(shelf: &Shelf<'_>, region: RegionId) -> Result<Client, Violation> {
    Ok(shelf.cluster.caller_as(region, Role::Admin).await?.client)
}

/// The first span of a file, and the disks that are listed for it in the client's region.
pub async fn first_span(admin: &Client, path: &str) -> Result<(SpanId, Vec<DiskAt>), Violation> {
    let Entry::File(file) = admin.lookup(path).await.map_err(violation)?.value.entry else {
        return Err(violation(path));
    };
    let call = GetLayout::new(file.id, admin.seen());
    let layout = admin.call_replica(file.id.home().into(), &call).await.map_err(violation)?;
    let (span, region) = (layout.map_err(violation)?.spans[0], admin.region());
    let call = GetVolumes { region, around: span.volume };
    let volumes = admin.call_replica(GroupId::Registry, &call).await.map_err(violation)?;
    let volume = volumes.iter().find(|it| it.id == span.volume).unwrap();
    Ok((SpanId::new(file.id, 0, span, volume.geometry), volume.sites[&region].disks.clone()))
}

/// Checks that the disks which are listed now have every block of a file.
async fn require_on_site(admin: &Client, path: &str) -> Outcome {
    let ((span, disks), map) = (first_span(admin, path).await?, admin.map());
    let io = BlockIo::new(admin.env().clone(), admin.peers().clone());
    for (index, at) in disks.into_iter().enumerate() {
        io.read_block(&map, at, span.block(index)).await.map_err(|it| violation((path, it)))?;
    }
    Ok(())
}

fn on(nodes: &[Node], mut disks: Vec<DiskStatus>) -> Vec<DiskStatus> {
    disks.retain(|disk| nodes.iter().any(|node| node.id == disk.at.node));
    disks
}

/// Pauses the nodes until others have taken all their places. They never learn of a new epoch.
async fn pause_until_given_up(shelf: &Shelf<'_>, region: RegionId, nodes: &[Node]) -> Outcome {
    let admin = admin_of(shelf, EAST).await?;
    nodes.iter().for_each(|node| node.machine.set_paused(true));
    let are_forgotten = async || {
        let disks = admin.call_replica(GroupId::Registry, &ListDisks(region)).await;
        let left = on(nodes, disks.map_err(|it| it.to_string())?);
        left.is_empty().then_some(()).ok_or(format!("{left:?} are left"))
    };
    shelf.world.until(TIMEOUT, are_forgotten).await
}

fn resume(nodes: &[Node]) {
    nodes.iter().for_each(|node| node.machine.set_paused(false));
}

async fn can_be_switched_off(admin: &Client, nodes: &[Node]) -> Result<(), String> {
    let disks = admin.call_replica(GroupId::Registry, &ConfirmDisks(EAST)).await;
    let disks = on(nodes, disks.map_err(|it| it.to_string())?);
    let is_spare = |disk: &DiskStatus| (disk.volumes, disk.owed_blocks) == (0, Some(0));
    disks.iter().all(is_spare).then_some(()).ok_or(format!("the disks are {disks:?}"))
}

/// Does as `admin drain` does, and destroys the nodes at the first moment that it allows.
async fn drain_and_destroy(shelf: &Shelf<'_>, nodes: &[Node]) -> Outcome {
    let admin = admin_of(shelf, EAST).await?;
    let begin = async || {
        let disks = admin.call_replica(GroupId::Registry, &ListDisks(EAST)).await;
        let disks = on(nodes, disks.map_err(|it| it.to_string())?);
        let call = Drain {
            disks: disks.iter().map(|it| it.at.disk).collect(),
            draining: true,
            ticket: None,
        };
        (disks.len() == nodes.len()).then_some(()).ok_or("they are not back")?;
        admin.call_leader(GroupId::Registry, &call).await.map_err(|it| it.to_string())?
    };
    shelf.world.until(TIMEOUT, begin).await?;
    shelf.world.until(TIMEOUT, async || can_be_switched_off(&admin, nodes).await).await?;
    nodes.iter().for_each(|node| shelf.destroy(node));
    Ok(())
}

#[test]
fn a_writer_with_an_old_list_of_volumes_saves_nothing_onto_a_rack_that_returned() {
    for (region, regions, seeds) in [(EAST, 1, 0..3), (WEST, 2, 0..1)] {
        check(seeds, shape(regions, 13), async |shelf| {
            let rack = &shelf.nodes(region)[..6];
            shelf.client(region).put("/first", contents(0)).await.map_err(violation)?;
            pause_until_given_up(shelf, region, rack).await?;
            resume(rack);
            // Each file is on the disks of its volumes when it is saved, and not only once it is handed back.
            let (admin, client) = (admin_of(shelf, region).await?, shelf.client(region));
            for _ in 0..12 {
                let number = shelf.try_add(client).await.map_err(violation)?;
                let path = shelf.files.borrow()[&number].clone();
                require_on_site(&admin, &path).await?;
            }
            Ok(())
        });
    }
}

#[test]
fn a_rack_that_returns_is_not_switched_off_before_it_has_handed_back_its_last_copies() {
    check(0..3, shape(1, 9), async |shelf| {
        shelf.add(EAST, 90).await?;
        let rack = &shelf.nodes(EAST)[..3];
        pause_until_given_up(shelf, EAST, rack).await?;
        until_health(shelf, EAST, |health| health.lost_spans > 0).await?;
        assert!(can_be_switched_off(&admin_of(shelf, EAST).await?, rack).await.is_err());
        rack.iter().for_each(|node| node.machine.set_disk_latency(20..=20));
        resume(rack);
        drain_and_destroy(shelf, rack).await?;
        shelf.read_all(EAST).await
    });
}

#[test]
fn nor_before_it_has_handed_back_those_of_an_open_file() {
    check(0..2, shape(1, 9), async |shelf| {
        let (writer, holders) = open_a_file(shelf).await?;
        pause_until_given_up(shelf, EAST, &holders[..3]).await?;
        resume(&holders[..3]);
        drain_and_destroy(shelf, &holders[..3]).await?;
        writer.close().await.map_err(violation)?;
        require_open_file(shelf).await
    });
}

#[test]
fn a_file_that_was_open_across_a_repair_outlasts_two_failures_after_its_close() {
    check(0..2, shape(1, 8), async |shelf| {
        let (writer, holders) = open_a_file(shelf).await?;
        holders[..2].iter().for_each(|node| shelf.destroy(node));
        pass_s(6).await;
        holders[2].machine.stop(Death::Kill);
        pass_s(9).await;
        holders[2].start();
        shelf.until_repaired(EAST).await?;
        writer.close().await.map_err(violation)?;
        holders[3..5].iter().for_each(|node| node.machine.stop(Death::Kill));
        require_open_file(shelf).await
    });
}

#[test]
fn a_file_that_lost_its_disks_while_it_was_open_is_not_saved() {
    for wait_s in [0, 30] {
        check(0..2, shape(1, 9), async |shelf| {
            let (writer, holders) = open_a_file(shelf).await?;
            holders[..3].iter().for_each(|node| shelf.destroy(node));
            pass_s(wait_s).await;
            assert_eq!(writer.close().await, Err(Error::Refused(RpcError::Unreadable)));
            Ok(())
        });
    }
}

#[test]
fn one_that_lost_two_is_saved_before_during_and_after_their_repair() {
    for wait_s in [0, 10, 30] {
        check(0..1, shape(1, 9), async |shelf| {
            let (writer, holders) = open_a_file(shelf).await?;
            holders[..2].iter().for_each(|node| shelf.destroy(node));
            pass_s(wait_s).await;
            writer.close().await.map_err(violation)?;
            require_open_file(shelf).await
        });
    }
}

#[test]
fn a_close_waits_for_disks_that_are_all_slow() {
    let mut shape = shape(1, 6);
    shape.care.repair_grace = StoragePolicy::DEFAULT.repair_grace;
    check(0..2, shape, async |shelf| {
        let (writer, holders) = open_a_file(shelf).await?;
        holders.iter().for_each(|node| node.machine.set_disk_latency(4_000..=6_000));
        writer.close().await.map_err(violation)?;
        holders.iter().for_each(|node| node.machine.set_disk_latency(1..=3));
        require_open_file(shelf).await
    });
}

#[test]
fn but_not_long_for_one_that_hangs() {
    check(0..2, shape(1, 7), async |shelf| {
        let (writer, holders) = open_a_file(shelf).await?;
        holders[0].machine.set_disk_latency(60_000..=60_000);
        let began = tokio::time::Instant::now();
        writer.close().await.map_err(violation)?;
        assert!(began.elapsed() < Duration::from_secs(4), "{:?}", began.elapsed());
        holders[0].machine.set_disk_latency(1..=3);
        require_open_file(shelf).await
    });
}
