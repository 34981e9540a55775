//! What the link between two regions carries, and in which order.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use tidewater_protocol::block::ReportDamage;
use tidewater_protocol::registry::StoragePolicy;
use tidewater_protocol::{Method, Role};
use tidewater_simulator::cluster::{Node, Shape};
use tidewater_simulator::sim::{Death, Route, Side, Trouble};
use tokio::time::{Instant, sleep};

use crate::copying::hold_copying;
use crate::given_up_disks::first_span;
use crate::shelf::violation;
use crate::{EAST, Outcome, Shelf, WEST, check, pass_s, run, shape};

const LINK_BYTES_PER_S: u32 = 8_000_000;

/// A scrub that came by would ask for spans too.
fn unscrubbed(storage_nodes: usize) -> Shape {
    let mut shape = shape(2, storage_nodes);
    shape.care.scrub_period = StoragePolicy::DEFAULT.scrub_period;
    shape
}

fn text(len: usize) -> Bytes {
    Vec::from_iter(0..251).repeat(len.div_ceil(251))[..len].to_vec().into()
}

/// Counts the calls of `method` that reach a node.
fn count(node: &Node, method: Method) -> Arc<AtomicUsize> {
    let count = Arc::<AtomicUsize>::default();
    let same = count.clone();
    node.machine
        .tamper(move |frame| _ = same.fetch_add((frame.method == method as u8).into(), Relaxed));
    count
}

#[test]
fn a_backlog_fills_the_link_and_holds_up_neither_writes_nor_small_files_nor_readers() {
    const FILE_BYTES: usize = 8 << 20;
    const FILES: usize = 24;
    run(0..1, unscrubbed(6), async |shelf| {
        let (east, west, bytes) = (shelf.client(EAST), shelf.client(WEST), text(FILE_BYTES));
        let hold = hold_copying(shelf).await;
        for number in 0..FILES {
            east.put(format!("/{number}.large"), bytes.clone()).await.map_err(violation)?;
        }
        let write = async |name: String| {
            let began = Instant::now();
            west.make_dir(name, 0o777).await.map(|_| began.elapsed()).map_err(violation)
        };
        let usual = write("/first".into()).await.and(write("/second".into()).await)?;
        let route = Route::between(Side::Region(EAST), Side::Region(WEST));
        shelf.world.afflict(route, Trouble::Capped { bytes_per_s: LINK_BYTES_PER_S });
        shelf.world.mend(hold);
        let crossed = || shelf.world.block_bytes_sent(EAST, WEST);
        shelf.until("copying has begun", || crossed() > u64::from(LINK_BYTES_PER_S)).await?;
        pass_s(2).await;

        let (began, before) = (Instant::now(), crossed());
        for number in 0..40 {
            let took = write(format!("/dir{number}")).await?;
            assert!(took < usual + Duration::from_millis(100), "{took:?}, and usually {usual:?}");
        }
        let used = (crossed() - before) as f64
            / began.elapsed().as_secs_f64()
            / f64::from(LINK_BYTES_PER_S);
        assert!(used > 0.85, "{used}");

        let (began, small) = (Instant::now(), shelf.add(EAST, 3).await?);
        let is_small = |path: &String| !path.contains(&format!(".{FILE_BYTES}."));
        let small_blocks = |region| shelf.blocks(region).into_iter().filter(is_small).count();
        shelf.until("small files are copied", || small_blocks(WEST) == small_blocks(EAST)).await?;
        assert!(began.elapsed() < Duration::from_secs(3), "{:?}", began.elapsed());

        // At its courier's share of the link it would take six seconds, and at the end of the line twenty.
        let (began, path) = (Instant::now(), format!("/{}.large", FILES - 1));
        assert!(west.get(path).await.map_err(violation)? == bytes);
        assert!(began.elapsed() < Duration::from_secs(3), "{:?}", began.elapsed());

        shelf.until_copied(WEST).await?;
        assert!(crossed() - (FILES * FILE_BYTES) as u64 - small < 4, "{}", crossed());
        Ok(())
    });
}

const HERD_FILE_BYTES: usize = 12 << 20;
const READERS: usize = 12;

/// Has many read a file in the west that only the east has, while `trouble` goes on.
async fn herd(shelf: &Shelf<'_>, trouble: impl AsyncFnOnce()) -> Outcome {
    let bytes = text(HERD_FILE_BYTES);
    hold_copying(shelf).await;
    shelf.client(EAST).put("/new", bytes.clone()).await.map_err(violation)?;
    shelf.client(WEST).sync().await.map_err(violation)?;
    let readers = try_join_all((0..READERS).map(|_| shelf.cluster.caller(WEST))).await?;
    let reads = readers
        .iter()
        .map(async |it| it.client.get("/new").await.map(|read| assert!(read == bytes)));
    tokio::join!(try_join_all(reads), trouble()).0.map_err(violation)?;
    pass_s(10).await;
    assert_eq!(shelf.world.block_bytes_sent(EAST, WEST), HERD_FILE_BYTES as u64);
    Ok(())
}

#[test]
fn a_span_crosses_once_though_its_readers_leave_a_courier_that_stands_still() {
    run(0..1, unscrubbed(6), async |shelf| {
        let nodes = shelf.nodes(WEST);
        let asked = Vec::from_iter(nodes.iter().map(|node| count(node, Method::FetchBlock)));
        let couriers = || nodes.iter().zip(&asked).filter(|(_, asked)| asked.load(Relaxed) > 0);
        herd(shelf, async || {
            while couriers().count() == 0 {
                sleep(Duration::from_millis(1)).await;
            }
            sleep(Duration::from_millis(20)).await;
            let (first, _) = couriers().next().unwrap();
            first.machine.set_paused(true);
            sleep(Duration::from_millis(800)).await;
            first.machine.set_paused(false);
        })
        .await?;
        assert!(couriers().count() > 1, "no reader has left the first courier");
        Ok(())
    });
}

#[test]
fn and_though_all_of_its_disks_stand_still() {
    run(0..1, unscrubbed(6), async |shelf| {
        let nodes = shelf.nodes(EAST);
        herd(shelf, async || {
            nodes.iter().for_each(|it| it.machine.set_disk_latency(5000..=5000));
            pass_s(3).await;
            let usual = &shelf.cluster.shape.disk_latency_ms;
            nodes.iter().for_each(|it| it.machine.set_disk_latency(usual.clone()));
        })
        .await
    });
}

#[test]
fn a_herd_is_sent_on_to_lenders_whether_or_not_the_disks_take_the_span() {
    for device_bytes in [u64::MAX, 0] {
        run(0..1, unscrubbed(6), async |shelf| {
            let nodes = shelf.nodes(WEST);
            let lent = Vec::from_iter(nodes.iter().map(|node| count(node, Method::BorrowBlock)));
            nodes.iter().for_each(|node| shelf.disk(node).set_device_bytes(device_bytes));
            herd(shelf, async || {}).await?;
            let lenders = lent.iter().filter(|it| it.load(Relaxed) > 0).count();
            assert!(lenders >= 4, "{lent:?}");
            Ok(())
        });
    }
}

/// Readers whom lenders have served report the blocks that the courier has yet to store.
#[test]
fn a_block_that_arrives_after_it_was_reported_missing_is_not_mended_from_abroad() {
    const FILE_BYTES: usize = 2 << 20;
    run(0..3, unscrubbed(6), async |shelf| {
        let hold = hold_copying(shelf).await;
        shelf.client(EAST).put("/new", text(FILE_BYTES)).await.map_err(violation)?;
        let reader = shelf.cluster.caller_as(WEST, Role::Admin).await?.client;
        reader.sync().await.map_err(violation)?;
        let (span, disks) = first_span(&reader, "/new").await?;
        shelf.nodes(WEST).iter().for_each(|it| it.machine.set_disk_latency(1..=300));
        shelf.world.mend(hold);
        for _ in 0..100 {
            for (index, at) in disks.iter().enumerate() {
                let holder = reader.peers().node(at.node, &reader.map().nodes[&at.node].address);
                holder.notify(&ReportDamage { disk: at.disk, block: span.block(index) });
            }
            sleep(Duration::from_millis(50)).await;
        }
        shelf.until_copied(WEST).await?;
        pass_s(5).await;
        assert_eq!(shelf.world.block_bytes_sent(EAST, WEST), FILE_BYTES as u64);
        Ok(())
    });
}

#[test]
fn copies_go_on_while_a_node_has_lost_all_of_its_neighbours() {
    check(0..2, shape(2, 6), async |shelf| {
        let nodes = shelf.nodes(WEST);
        let (alone, others) =
            (Side::of([&nodes[0].machine]), Side::of(nodes[1..].iter().map(|it| &it.machine)));
        let cut = shelf.world.afflict(Route::between(alone, others), Trouble::Cut);
        shelf.add(EAST, 12).await?;
        shelf.until_copied(WEST).await?;
        assert_eq!(shelf.blocks(WEST), shelf.blocks(EAST));

        // It loses power in the midst of getting its own blocks.
        let held = shelf.disk(&nodes[0]).blocks().len();
        shelf.add(EAST, 12).await?;
        shelf.until("it has got another", || shelf.disk(&nodes[0]).blocks().len() > held).await?;
        nodes[0].machine.stop(Death::PowerCut);
        nodes[0].start();
        shelf.until_copied(WEST).await?;
        assert_eq!(shelf.blocks(WEST), shelf.blocks(EAST));
        shelf.world.mend(cut);
        Ok(())
    });
}
