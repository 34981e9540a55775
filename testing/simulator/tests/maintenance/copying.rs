//! Contents on their way between regions.

use std::cell::Cell;
use std::time::Duration;

use futures::future::try_join_all;
use tidewater_client::Error;
use tidewater_protocol::{Method, NodeKind, RegionId};
use tidewater_simulator::cluster::{Shape, TIMEOUT};
use tidewater_simulator::sim::{Death, Route, Side, Trouble, TroubleId};

use crate::shelf::{contents, violation};
use crate::{EAST, NORTH, Outcome, Shelf, WEST, check, pass_s, shape};

/// The last data block of a span is padded by less than this.
const PADDING_BYTES: u64 = 4;

/// Keeps every maintenance worker from learning of its chores. Readers can still have spans fetched.
pub async fn hold_copying(shelf: &Shelf<'_>) -> TroubleId {
    let hold = shelf.world.afflict(Route::everywhere(), Trouble::Censorship(Method::Chores));
    // The calls that are waiting for chores already must run out.
    pass_s(2).await;
    hold
}

pub fn cut_off(shelf: &Shelf, region: RegionId) -> TroubleId {
    shelf.world.afflict(Route::around(Side::Region(region)), Trouble::Cut)
}

#[track_caller]
fn assert_crossed_once(shelf: &Shelf, from: RegionId, to: RegionId, bytes: u64) {
    let most = bytes + PADDING_BYTES * shelf.files.borrow().len() as u64;
    let sent = shelf.world.block_bytes_sent(from, to);
    assert!((bytes..=most).contains(&sent), "{sent} bytes crossed for {bytes}");
}

/// Waits until `region` lacks only files that have just been saved. While a writer goes on, the next is as a rule saved
/// before the last one's copy has been reported, so the backlog is empty only by chance.
async fn until_keeping_up(shelf: &Shelf<'_>, region: RegionId) -> Outcome {
    const COPY_AND_REPORT: Duration = Duration::from_millis(500);
    let learner = shelf.cluster.nodes(region, NodeKind::Meta).remove(0);
    let keeps_up = async || {
        let status = shelf.client(EAST).status().await.map_err(|it| it.to_string())?;
        let said = status.nodes.get(&learner.id).ok_or("its learner is silent")?;
        let oldest = said.replicas.iter().filter_map(|it| it.oldest_copy).min();
        let waited = oldest.map(|saved| said.clock.since(saved)).filter(|&it| it > COPY_AND_REPORT);
        waited.map_or(Ok(()), |waited| {
            Err(format!("a file has waited {waited:?} for region {region}"))
        })
    };
    shelf.world.until(TIMEOUT, keeps_up).await
}

async fn backlog_from(shelf: &Shelf<'_>, origin: RegionId, others: [RegionId; 2]) -> Outcome {
    let hold = hold_copying(shelf).await;
    shelf
        .adding(origin, async {
            pass_s(30).await;
            Ok(())
        })
        .await?;
    for region in others {
        assert_eq!(shelf.blocks(region), [""; 0]);
        shelf.read_all(region).await?;
    }

    let fetched = shelf.files.borrow().len();
    shelf.add(origin, 12).await?;
    for region in others {
        shelf.client(region).sync().await.map_err(violation)?;
    }
    let cut = cut_off(shelf, origin);
    for region in others {
        let (mut exact, mut later) = (0, 0);
        for path in shelf.listed(region).await? {
            let began = shelf.world.now();
            match shelf.read(region, &path).await {
                Ok(()) => exact += 1,
                Err(Error::RetryLater(_)) => later += 1,
                Err(other) => return Err(violation(other)),
            }
            assert!(shelf.world.now() - began < Duration::from_secs(6), "{path} was not prompt");
        }
        assert_eq!((exact, later), (fetched, 12));
    }
    shelf.world.mend(cut);
    pass_s(3).await;

    shelf.add(origin, 60).await?;
    let (held, wanted) = (shelf.blocks(others[0]).len(), shelf.blocks(origin).len());
    shelf.world.mend(hold);
    let deadline = Cell::new(Duration::ZERO);
    let draining = async {
        while shelf.blocks(others[0]).len() < (held + wanted) / 2 {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        // Two stay dead, so others must take over their shards and repair must make room.
        for nodes in others.map(|region| shelf.nodes(region)) {
            nodes.iter().for_each(|node| node.machine.stop(Death::PowerCut));
            nodes[2..].iter().for_each(|node| node.start());
        }
        deadline.set(shelf.world.now() + TIMEOUT);
        try_join_all(others.map(|region| until_keeping_up(shelf, region))).await.map(drop)
    };
    shelf.adding(origin, draining).await?;
    try_join_all(others.map(|region| shelf.until_copied(region))).await?;
    assert!(shelf.world.now() <= deadline.get(), "the backlogs drained too late");
    Ok(())
}

#[test]
fn a_backlog_from_the_primary_is_readable_and_drains() {
    check(0..2, shape(3, 8), async |shelf| backlog_from(shelf, EAST, [WEST, NORTH]).await);
}

#[test]
fn a_backlog_from_west_is_readable_and_drains() {
    check(0..2, shape(3, 8), async |shelf| backlog_from(shelf, WEST, [EAST, NORTH]).await);
}

#[test]
fn each_span_crosses_each_link_once_and_without_its_parity() {
    check(0..3, shape(3, 8), async |shelf| {
        let bytes = shelf.add(WEST, 30).await?;
        // These race the copies.
        try_join_all([EAST, NORTH, EAST, NORTH].map(|region| shelf.read_all(region))).await?;
        try_join_all([EAST, NORTH].map(|region| shelf.until_copied(region))).await?;
        for (to, other) in [(EAST, NORTH), (NORTH, EAST)] {
            assert_crossed_once(shelf, WEST, to, bytes);
            assert_eq!(shelf.world.block_bytes_sent(other, to), 0);
            assert_eq!(shelf.blocks(to), shelf.blocks(WEST));
        }
        Ok(())
    });
}

#[test]
fn many_readers_and_then_the_backlog_share_one_fetch() {
    check(0..3, shape(2, 8), async |shelf| {
        let hold = hold_copying(shelf).await;
        let bytes = shelf.add(EAST, 3).await?;
        shelf.client(WEST).sync().await.map_err(violation)?;
        let readers = try_join_all((0..20).map(|_| shelf.cluster.caller(WEST))).await?;
        for (&number, path) in &shelf.files.clone().into_inner() {
            let reads = readers.iter().map(|reader| reader.client.get(path.as_str()));
            let reads = try_join_all(reads).await.map_err(violation)?;
            assert!(reads.iter().all(|bytes| *bytes == contents(number)));
        }
        pass_s(10).await;
        shelf.world.mend(hold);
        shelf.until_copied(WEST).await?;
        assert_crossed_once(shelf, EAST, WEST, bytes);
        Ok(())
    });
}

#[test]
fn a_region_that_is_cut_off_does_not_hold_up_the_other_two() {
    for [away, from, to] in [[EAST, WEST, NORTH], [NORTH, WEST, EAST]] {
        check(0..2, shape(3, 6), async |shelf| {
            // What cannot be copied is ahead in every queue, and is more than can be under way.
            let hold = hold_copying(shelf).await;
            try_join_all((0..30).map(|_| shelf.add(away, 10))).await?;
            shelf.add(from, 12).await?;
            shelf.client(to).sync().await.map_err(violation)?;
            let cut = cut_off(shelf, away);
            shelf.world.mend(hold);
            let began = shelf.world.now();
            shelf.until("the copies are made", || shelf.blocks(to) == shelf.blocks(from)).await?;
            assert!(shelf.world.now() - began < Duration::from_secs(8));
            shelf.world.mend(cut);
            Ok(())
        });
    }
}

#[test]
fn a_span_comes_from_a_third_region_if_its_origin_is_out_of_reach() {
    check(0..2, shape(3, 6), async |shelf| {
        let route = Route::between(Side::Region(WEST), Side::Region(NORTH));
        let cut = shelf.world.afflict(route, Trouble::Cut);
        let bytes = shelf.add(WEST, 9).await?;
        shelf.until_copied(NORTH).await?;
        assert_crossed_once(shelf, EAST, NORTH, bytes);
        shelf.world.mend(cut);
        Ok(())
    });
}

#[test]
fn a_copy_is_made_around_dead_disks_and_completed_without_crossing_again() {
    check(0..3, shape(2, 6), async |shelf| {
        let nodes = shelf.nodes(WEST);
        nodes[..2].iter().for_each(|node| node.machine.stop(Death::Kill));
        let bytes = shelf.add(EAST, 12).await?;
        pass_s(8).await;
        assert!(shelf.backlog_bytes(WEST).await? > 0);
        let cut = cut_off(shelf, WEST);
        for path in shelf.listed(WEST).await? {
            shelf.read(WEST, &path).await.map_err(violation)?;
        }
        nodes[..2].iter().for_each(|node| node.start());
        shelf.until("the copies are whole", || shelf.blocks(WEST) == shelf.blocks(EAST)).await?;
        assert_crossed_once(shelf, EAST, WEST, bytes);
        shelf.world.mend(cut);
        Ok(())
    });
}

#[test]
fn a_failed_chore_is_not_forgotten_when_its_retry_asks_a_replica_that_is_behind() {
    check(0..3, Shape { learners: 3, ..shape(2, 6) }, async |shelf| {
        let learners = shelf.cluster.nodes(WEST, NodeKind::Meta);
        let route = Route::between(Side::Region(EAST), Side::of([&learners[0].machine]));
        let behind = shelf.world.afflict(route, Trouble::Cut);
        let disks: Vec<_> = shelf.nodes(WEST).iter().map(|node| shelf.disk(node)).collect();
        disks.iter().for_each(|disk| disk.set_device_bytes(0));
        shelf.add(EAST, 24).await?;
        pass_s(2).await;
        learners[1..].iter().for_each(|node| node.machine.stop(Death::Kill));
        pass_s(6).await;
        disks.iter().for_each(|disk| disk.set_device_bytes(u64::MAX));
        shelf.world.mend(behind);
        learners[1..].iter().for_each(|node| node.start());
        shelf.until_copied(WEST).await
    });
}

/// The backlog waits long for a node that falls silent. A reader who joins its trip must not.
#[test]
fn a_reader_does_not_wait_for_a_node_abroad_that_paused_during_the_copy() {
    check(0..2, shape(2, 8), async |shelf| {
        for node in shelf.nodes(EAST) {
            shelf.add(EAST, 3).await?;
            node.machine.set_paused(true);
            pass_s(1).await;
            let began = shelf.world.now();
            shelf.read_all(WEST).await?;
            let waited = shelf.world.now() - began;
            assert!(waited < Duration::from_secs(6), "the reader waited {waited:?}");
            node.machine.set_paused(false);
            shelf.cluster.until_storage_is_whole().await?;
        }
        Ok(())
    });
}

#[test]
fn a_courier_without_a_route_abroad_leaves_its_spans_to_the_next() {
    for (is_origin_gone, without_route) in [(false, 2), (true, 2), (false, 5)] {
        check(0..1, shape(3, 6), async |shelf| {
            let hold = hold_copying(shelf).await;
            shelf.add(EAST, 30).await?;
            if is_origin_gone {
                shelf.read_all(NORTH).await?;
                pass_s(2).await;
                shelf.nodes(EAST).iter().for_each(|node| node.machine.stop(Death::Kill));
                pass_s(5).await;
            }
            let (west, abroad) = (shelf.nodes(WEST), [EAST, NORTH].map(|it| shelf.nodes(it)));
            let abroad = Side::of(abroad.iter().flatten().map(|node| &node.machine));
            let stranded = Side::of(west[..without_route].iter().map(|node| &node.machine));
            let cut = shelf.world.afflict(Route::between(stranded, abroad), Trouble::Cut);
            shelf.world.mend(hold);
            shelf.until_copied(WEST).await?;
            shelf.read_all(WEST).await?;
            shelf.world.mend(cut);
            Ok(())
        });
    }
}

#[test]
fn a_reader_gets_files_from_abroad_while_a_disk_of_its_region_hangs() {
    check(0..2, shape(2, 3), async |shelf| {
        let machine = shelf.world.pick(&shelf.nodes(WEST)).machine;
        machine.set_disk_latency(60_000..=60_000);
        for _ in 0..3 {
            let number = shelf.try_add(shelf.client(EAST)).await.map_err(violation)?;
            shelf.client(WEST).sync().await.map_err(violation)?;
            let (path, began) = (shelf.files.borrow()[&number].clone(), shelf.world.now());
            shelf.read(WEST, &path).await.map_err(violation)?;
            let took = shelf.world.now() - began;
            assert!(took < Duration::from_secs(6), "the read took {took:?}");
        }
        machine.set_disk_latency(shelf.cluster.shape.disk_latency_ms.clone());
        pass_s(60).await;
        Ok(())
    });
}

/// The reader either sets the courier going, or joins a copy that is already waiting for the disk.
#[test]
fn and_while_a_disk_of_their_origin_hangs() {
    for (storage_nodes, is_copying) in [(3, false), (3, true), (6, false), (6, true)] {
        check(0..3, shape(2, storage_nodes), async |shelf| {
            let hold = hold_copying(shelf).await;
            shelf.add(EAST, 9).await?;
            shelf.client(WEST).sync().await.map_err(violation)?;
            let machine = shelf.world.pick(&shelf.nodes(EAST)).machine;
            machine.set_disk_latency(60_000..=60_000);
            if is_copying {
                shelf.world.mend(hold);
                pass_s(7).await;
            }
            let paths = shelf.files.borrow().clone().into_values();
            let reads = paths.map(async |path| shelf.read(WEST, &path).await);
            let began = shelf.world.now();
            try_join_all(reads).await.map_err(violation)?;
            let took = shelf.world.now() - began;
            assert!(took < Duration::from_secs(6), "the reads took {took:?}");
            machine.set_disk_latency(shelf.cluster.shape.disk_latency_ms.clone());
            shelf.world.mend(hold);
            pass_s(60).await;
            Ok(())
        });
    }
}

#[test]
fn or_a_disk_of_the_third_region_while_their_origin_is_down() {
    check(0..2, shape(3, 6), async |shelf| {
        let (east, west) = (shelf.nodes(EAST), shelf.nodes(WEST));
        west.iter().for_each(|node| node.machine.stop(Death::Kill));
        shelf.add(EAST, 9).await?;
        shelf.until_copied(NORTH).await?;
        let hold = hold_copying(shelf).await;
        east.iter().for_each(|node| node.machine.stop(Death::Kill));
        west.iter().for_each(|node| node.start());
        pass_s(20).await;
        let machine = shelf.world.pick(&shelf.nodes(NORTH)).machine;
        machine.set_disk_latency(60_000..=60_000);
        let paths = shelf.files.borrow().clone().into_values();
        let reads = paths.map(async |path| shelf.read(WEST, &path).await);
        let began = shelf.world.now();
        try_join_all(reads).await.map_err(violation)?;
        let took = shelf.world.now() - began;
        assert!(took < Duration::from_secs(6), "the reads took {took:?}");
        machine.set_disk_latency(shelf.cluster.shape.disk_latency_ms.clone());
        shelf.world.mend(hold);
        pass_s(60).await;
        Ok(())
    });
}
