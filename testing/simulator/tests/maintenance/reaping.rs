//! Reaping takes all that is dead, and nothing that lives.

use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use clap::ValueEnum;
use futures::future::{join, join_all, try_join, try_join_all};
use tidewater_client::contents::BlockIo;
use tidewater_client::{Client, Error, FsError, Listing, Onto, Writer};
use tidewater_consensus::memory::Image;
use tidewater_protocol::block::{EraseBlocks, ReportDamage, SpanId};
use tidewater_protocol::registry::StoragePolicy;
use tidewater_protocol::upkeep::{AreNamed, GiveUp, Task, Upkeep};
use tidewater_protocol::volume::{DiskAt, GetVolumes};
use tidewater_protocol::{
    Contents, Entry, File, GroupId, Method, NodeId, NodeKind, NumberedSpan, RegionId, Role, Time,
};
use tidewater_simulator::check::Violation;
use tidewater_simulator::cluster::Shape;
use tidewater_simulator::faults::{Fault, Nemesis};
use tidewater_simulator::sim::{Death, Route, Side, Trouble};
use tokio::time::{sleep, timeout};

use crate::shelf::violation;
use crate::{EAST, Outcome, Shelf, WEST, check, pass_s, shape};

const RETENTION: Duration = Duration::from_secs(3);
const ABANDON_AFTER: Duration = Duration::from_secs(8);
const YEAR_NS: i64 = 365 * 24 * 3600 * 1_000_000_000;

/// A cluster in which everything that can expire does so within one scenario.
fn hasty(shape: Shape) -> Shape {
    let (repair_grace, scrub_period) = (Duration::from_secs(2), Duration::from_secs(25));
    let care = StoragePolicy {
        repair_grace,
        abandon_after: ABANDON_AFTER,
        scrub_period,
        ..StoragePolicy::DEV
    };
    Shape { retention: RETENTION, care, ..shape }
}

/// Checks that every file is whole, then removes them all and waits until no block is left.
async fn clear(shelf: &Shelf<'_>) -> Outcome {
    shelf.verify().await?;
    shelf.files.borrow_mut().clear();
    for path in shelf.listed(EAST).await? {
        shelf.client(EAST).remove(path.as_str()).await.map_err(violation)?;
    }
    for region in shelf.cluster.map().region_ids() {
        let emptied = shelf.until("no block is left", || shelf.blocks(region).is_empty()).await;
        emptied.map_err(|error| violation((error, region, shelf.blocks(region))))?;
    }
    Ok(())
}

/// Writes a file whose blocks are stored at once, and whose save takes `delay` to get through.
async fn close_slowly(shelf: &Shelf<'_>, delay: Duration) -> tidewater_client::Result<u64> {
    let writer = shelf.cluster.caller(EAST).await.unwrap();
    let route = Route::around(Side::of([&writer.machine]));
    let censorship = shelf.world.afflict(route, Trouble::Censorship(Method::Mutate));
    let relent = async {
        sleep(delay).await;
        shelf.world.mend(censorship);
    };
    join(shelf.try_add(&writer.client), relent).await.0
}

/// Files are purged at once, but the sweep comes only after an hour.
fn forgetful(storage_nodes: usize) -> Shape {
    Shape { retention: Duration::from_secs(1), ..shape(1, storage_nodes) }
}

#[test]
fn what_a_writer_left_in_another_volume_does_not_wait_for_the_sweep() {
    check(0..4, forgetful(8), async |shelf| {
        let slow = &shelf.nodes(EAST)[0].machine;
        slow.set_disk_latency(8000..=8000);
        shelf.add(EAST, 12).await?;
        slow.set_disk_latency(1..=1);
        pass_s(10).await;
        clear(shelf).await
    });
}

#[test]
fn nor_does_a_copy_that_lands_after_its_file_was_erased() {
    check(0..2, forgetful(3), async |shelf| {
        let worker = shelf.cluster.caller_as(EAST, Role::Meta(NodeId(99))).await?.client;
        worker.put("/0/f", vec![7; 5000]).await.map_err(violation)?;
        let found = worker.lookup("/0/f").await.map_err(violation)?.value.entry;
        let Entry::File(File { id, contents: Contents::Stored(stored), .. }) = found else {
            panic!()
        };
        let span = stored.layout.expect("it is short").spans[0];
        let call = GetVolumes { region: EAST, around: span.volume };
        let volumes = worker.call_replica(GroupId::Registry, &call).await.map_err(violation)?;
        let volume = volumes.iter().find(|volume| volume.id == span.volume).expect("it has one");
        let (site, id) = (&volume.sites[&EAST], SpanId::new(id, 0, span, volume.geometry));
        let (io, map) = (BlockIo::new(worker.env().clone(), worker.peers().clone()), worker.map());
        let block = io.read_block(&map, site.disks[0], id.block(0)).await.map_err(violation)?;

        worker.remove("/0/f").await.map_err(violation)?;
        shelf.until("it is erased", || shelf.blocks(EAST).is_empty()).await?;
        io.write_block(&map, site.disks[0], site.epoch, &block).await.map_err(violation)?;
        shelf.until("it is erased again", || shelf.blocks(EAST).is_empty()).await
    });
}

#[test]
fn a_slow_writer_is_saved_whole_or_is_told_that_it_was_too_slow() {
    check(0..6, hasty(shape(2, 6)), async |shelf| {
        let writers = (0..24).map(async |_| {
            sleep(shelf.world.draw_ms(0..3000)).await;
            close_slowly(shelf, shelf.world.draw_ms(2000..14_000)).await
        });
        let (saved, refused): (Vec<_>, Vec<_>) =
            join_all(writers).await.into_iter().partition(Result::is_ok);
        assert!(!saved.is_empty() && !refused.is_empty());
        assert!(refused.iter().all(|it| it.as_ref().is_err_and(|error| error.is(FsError::Fenced))));
        clear(shelf).await
    });
}

#[test]
fn the_blocks_of_a_writer_that_died_go_but_not_before_their_time() {
    check(0..2, hasty(shape(1, 6)), async |shelf| {
        let dying = timeout(Duration::from_secs(1), close_slowly(shelf, Duration::MAX));
        assert!(dying.await.is_err());
        sleep(ABANDON_AFTER - Duration::from_secs(2)).await;
        assert_eq!(shelf.blocks(EAST).len(), 3);
        shelf.until("they are gone", || shelf.blocks(EAST).is_empty()).await
    });
}

#[test]
fn one_clock_a_year_ahead_takes_neither_an_open_file_nor_a_removed_one() {
    let day = Duration::from_secs(24 * 3600);
    let care = StoragePolicy { abandon_after: Duration::from_secs(60), ..StoragePolicy::DEV };
    for (kind, index) in [NodeKind::Meta, NodeKind::Storage]
        .into_iter()
        .flat_map(|kind| (0..3).map(move |index| (kind, index)))
    {
        check(0..1, Shape { care, retention: day, ..shape(1, 6) }, async |shelf| {
            shelf.add(EAST, 3).await?;
            shelf.client(EAST).remove("/2/2").await.map_err(violation)?;
            shelf.cluster.nodes(EAST, kind)[index].machine.set_clock_error(YEAR_NS);
            close_slowly(shelf, Duration::from_secs(25)).await.map_err(violation)?;
            shelf.client(EAST).restore("/2/2").await.map(drop).map_err(violation)
        });
    }
}

#[test]
fn nor_do_all_clocks_and_space_comes_back_when_they_have_been_wrong_either_way() {
    let minute = Duration::from_secs(60);
    let care = StoragePolicy { abandon_after: minute, ..StoragePolicy::DEV };
    for (during_ns, after_ns) in [(YEAR_NS, 0), (-YEAR_NS, -YEAR_NS)] {
        check(0..1, Shape { care, retention: minute, ..shape(1, 6) }, async |shelf| {
            let set_clocks = |error_ns| {
                shelf.world.machines().iter().for_each(|it| it.set_clock_error(error_ns))
            };
            shelf.add(EAST, 3).await?;
            shelf.client(EAST).remove("/2/2").await.map_err(violation)?;
            let jump = async {
                pass_s(1).await;
                set_clocks(during_ns);
            };
            join(close_slowly(shelf, Duration::from_secs(25)), jump).await.0.map_err(violation)?;
            shelf.client(EAST).restore("/2/2").await.map_err(violation)?;
            // This writer dies, and leaves blocks from the time of the wrong clocks.
            assert!(timeout(minute / 60, close_slowly(shelf, Duration::MAX)).await.is_err());
            set_clocks(after_ns);
            clear(shelf).await
        });
    }
}

#[test]
fn an_outage_of_the_metadata_does_not_abandon_an_open_file() {
    let care = StoragePolicy { abandon_after: Duration::from_secs(30), ..StoragePolicy::DEV };
    check(0..2, Shape { care, ..hasty(shape(1, 6)) }, async |shelf| {
        let outage = async {
            pass_s(1).await;
            let voters = shelf.cluster.nodes(EAST, NodeKind::Meta);
            voters.iter().for_each(|node| node.machine.stop(Death::Kill));
            pass_s(60).await;
            voters.iter().for_each(|node| node.start());
        };
        join(close_slowly(shelf, Duration::from_secs(80)), outage).await.0.map_err(violation)?;
        clear(shelf).await
    });
}

#[test]
fn blocks_that_are_dated_in_the_future_go_but_not_before_their_time() {
    check(0..2, hasty(shape(1, 6)), async |shelf| {
        let writer = shelf.cluster.caller(EAST).await?;
        let route = Route::around(Side::of([&writer.machine]));
        shelf.world.afflict(route, Trouble::Censorship(Method::Mutate));
        let (client, future) = (&writer.client, Time(YEAR_NS as u64));
        let mut file = client
            .writer_with("/0/f", Onto::Nothing, client.new_secret(), future)
            .await
            .map_err(violation)?;
        file.write(vec![7; 5000]).await.map_err(violation)?;
        assert!(timeout(Duration::from_secs(1), file.close()).await.is_err());
        sleep(ABANDON_AFTER - Duration::from_secs(2)).await;
        assert_eq!(shelf.blocks(EAST).len(), 3);
        shelf.until("they are gone", || shelf.blocks(EAST).is_empty()).await
    });
}

#[test]
fn a_region_that_lags_keeps_what_it_lists_and_what_it_does_not_list_yet() {
    check(0..3, hasty(shape(2, 6)), async |shelf| {
        shelf.add(EAST, 6).await?;
        shelf.until_copied(WEST).await?;
        // West's storage nodes go on reaching the primary's, but its metadata stands still.
        let learners = shelf.cluster.nodes(WEST, NodeKind::Meta);
        let west = Side::of(learners.iter().map(|node| &node.machine));
        let lag = shelf.world.afflict(Route::one_way(Side::Region(EAST), west), Trouble::Cut);
        let removed = std::mem::take(&mut *shelf.files.borrow_mut());
        for path in removed.values() {
            shelf.client(EAST).remove(path.as_str()).await.map_err(violation)?;
        }
        shelf.add(EAST, 6).await?;
        pass_s(30).await;
        for path in removed.values() {
            shelf.read(WEST, path).await.map_err(violation)?;
        }
        shelf.world.mend(lag);
        clear(shelf).await
    });
}

#[test]
fn a_node_that_returns_after_its_repair_gives_up_all_that_it_held() {
    check(0..3, hasty(shape(1, 8)), async |shelf| {
        shelf.add(EAST, 30).await?;
        let (whole, node) = (shelf.blocks(EAST), &shelf.nodes(EAST)[0]);
        node.machine.stop(Death::Kill);
        shelf.until_repaired(EAST).await?;
        assert!(shelf.blocks(EAST).len() > whole.len());
        node.start();
        shelf.until("each block is there once", || shelf.blocks(EAST) == whole).await
    });
}

/// Writes a file and then moves, removes and restores it, each time at about the end of retention.
/// A file is on the shelf only while all that was done to it is known to have been done.
async fn juggle(shelf: &Shelf<'_>, client: &Client) -> tidewater_client::Result<()> {
    let number = shelf.try_add(client).await?;
    while shelf.world.chance(0.7) {
        let from = shelf.files.borrow_mut().remove(&number).unwrap();
        let mut to = format!("/{}/{number}", shelf.world.draw(0..Shelf::DIRS));
        if shelf.world.chance(0.5) {
            client.rename(from.as_str(), to.as_str()).await?;
        } else {
            client.remove(from.as_str()).await?;
            sleep(shelf.world.draw_ms(0..2 * RETENTION.as_millis() as u64)).await;
            client.restore(from.as_str()).await?;
            to = from;
        }
        shelf.files.borrow_mut().insert(number, to);
    }
    Ok(())
}

#[test]
fn reaping_races_moves_restores_repair_and_every_fault_and_leaves_exactly_what_lives() {
    let mut faults = Fault::value_variants().to_vec();
    faults.extend([Fault::Kill, Fault::PowerCut, Fault::Isolate, Fault::SwapBlockDisk]);
    for (seeds, regions) in [(0..12, 1), (12..20, 2)] {
        check(seeds, hasty(Shape { learners: 3, ..shape(regions, 8) }), async |shelf| {
            let is_over = Cell::new(false);
            let juggler = async |number: usize| -> Outcome {
                let client = shelf.client(RegionId((number % regions) as u8));
                while !is_over.get() {
                    _ = juggle(shelf, client).await;
                    sleep(shelf.world.draw_ms(0..1000)).await;
                }
                Ok(())
            };
            let storm = async {
                let nemesis = Nemesis::new(shelf.cluster);
                nemesis.rage(&faults, 40, Duration::from_secs(30)).await.map(|()| is_over.set(true))
            };
            try_join(try_join_all((0..8).map(juggler)), storm).await?;
            clear(shelf).await
        });
    }
}

/// Nodes with empty disks count time from zero, so to them every file is born in the future.
#[test]
fn metadata_nodes_that_run_without_their_disks_make_no_open_file_look_old() {
    let care = StoragePolicy { abandon_after: Duration::from_secs(40), ..StoragePolicy::DEV };
    check(0..2, Shape { care, ..shape(1, 3) }, async |shelf| {
        pass_s(100).await;
        let nodes = shelf.cluster.nodes(EAST, NodeKind::Meta);
        let outage = async {
            pass_s(1).await;
            let mut images = vec![Image::default(); nodes.len()];
            for seconds in [20, 0] {
                nodes.iter().for_each(|node| node.machine.stop(Death::PowerCut));
                for (node, image) in nodes.iter().zip(&mut images) {
                    let disks = shelf.cluster.meta_disks(node.id);
                    disks.restore(std::mem::replace(image, disks.image()));
                }
                nodes.iter().for_each(|node| node.start());
                pass_s(seconds).await;
            }
        };
        // The file is open for less than `abandon_after`, even if the outage counted.
        join(close_slowly(shelf, Duration::from_secs(33)), outage)
            .await
            .0
            .map(drop)
            .map_err(violation)
    });
}

#[test]
fn a_pruned_instant_is_a_definite_no_only_for_a_caller_that_named_it() {
    check(0..1, forgetful(3), async |shelf| {
        let east = shelf.client(EAST);
        east.put("/0/f", "").await.map_err(violation)?;
        let page = east.list_page("/0", None).await.map_err(violation)?;
        let named = east.at(east.seen());
        east.remove("/0/f").await.map_err(violation)?;
        pass_s(10).await;
        assert!(named.list_tree("/0").await.unwrap_err().is(FsError::Pruned));
        let next = east.next_page(&Listing { more: true, ..page }).await;
        assert_eq!(next.unwrap_err().exit_code(), 75);
        Ok(())
    });
}

/// A writer that has stored one span of three copies.
async fn stored_upload(client: &Client, path: &str) -> Result<Writer, Violation> {
    let mut writer = client.create(path).await.map_err(violation)?;
    writer.write(vec![7; 5000]).await.map_err(violation)?;
    writer.flush().await.map_err(violation)?;
    Ok(writer)
}

#[test]
fn an_upload_that_is_dropped_or_refused_does_not_wait_for_the_sweep() {
    check(0..3, shape(2, 3), async |shelf| {
        for region in [EAST, WEST] {
            let client = shelf.client(region);
            client.replace("/taken", "").await.map_err(violation)?;
            let dropped = stored_upload(client, "/f").await?;
            let refused = stored_upload(client, "/taken").await?;
            assert_eq!(shelf.blocks(region).len(), 6);
            drop(dropped);
            assert!(refused.close().await.unwrap_err().is(FsError::Exists));
            shelf.until("they are gone", || shelf.blocks(region).is_empty()).await?;
        }
        Ok(())
    });
}

#[test]
fn an_upload_is_given_up_after_an_outage_too() {
    check(0..2, shape(2, 3), async |shelf| {
        let writer = stored_upload(shelf.client(WEST), "/f").await?;
        let cut = shelf.world.afflict(Route::around(Side::Region(WEST)), Trouble::Cut);
        drop(writer);
        pass_s(40).await;
        shelf.world.mend(cut);
        shelf.until("they are gone", || shelf.blocks(WEST).is_empty()).await
    });
}

#[test]
fn an_upload_stays_for_a_reader_of_its_spans_and_for_a_note() {
    check(0..2, forgetful(3), async |shelf| {
        let client = shelf.client(EAST);
        let read = stored_upload(client, "/read").await?.spans();
        stored_upload(client, "/noted").await?.spans().set_kept(true);
        pass_s(20).await;
        assert_eq!(shelf.blocks(EAST).len(), 6);
        read.read(client, 0..5000, drop).await.map_err(violation)?;
        drop(read);
        pass_s(20).await;
        assert_eq!(shelf.blocks(EAST).len(), 3);
        Ok(())
    });
}

#[test]
fn an_upload_stays_for_a_save_whose_outcome_is_unknown() {
    check(0..2, forgetful(3), async |shelf| {
        let caller = shelf.cluster.caller(EAST).await?;
        let mut writer = stored_upload(&caller.client, "/f").await?;
        let route = Route::around(Side::of([&caller.machine]));
        shelf.world.afflict(route, Trouble::Censorship(Method::Mutate));
        assert!(writer.save().await.unwrap_err().may_have_applied());
        drop(writer);
        pass_s(20).await;
        assert_eq!(shelf.blocks(EAST).len(), 3);
        Ok(())
    });
}

#[test]
fn only_its_writer_gives_a_file_up_and_only_one_of_that_and_its_save_wins() {
    check(0..4, forgetful(3), async |shelf| {
        let (client, mut saved) = (shelf.client(EAST), 0);
        for number in 0..12 {
            let (secret, path) = (client.new_secret(), format!("/{number}"));
            let writer = client.writer_with(path.as_str(), Onto::Nothing, secret, Time::ZERO).await;
            let mut writer = writer.map_err(violation)?;
            writer.write(vec![7; 5000]).await.map_err(violation)?;
            writer.finish().await.map_err(violation)?;
            let spans = vec![NumberedSpan { number: 0, span: writer.spans().layout().spans[0] }];
            let call = GiveUp { file: writer.id(), key: secret.key, region: EAST, spans };
            let (home, forged) =
                (call.file.home().into(), GiveUp { key: client.new_key(), ..call.clone() });
            assert_eq!(client.call_leader(home, &forged).await, Err(Error::Forbidden));

            let giving_up = async {
                sleep(shelf.world.draw_ms(0..number * 5 + 1)).await;
                client.call_leader(home, &call).await
            };
            let (closed, is_fenced) = join(writer.close(), giving_up).await;
            assert_ne!(closed.is_ok(), is_fenced.map_err(violation)?, "{closed:?}");
            pass_s(5).await;
            if closed.is_ok() {
                assert_eq!(client.get(path.as_str()).await.map_err(violation)?, vec![7; 5000]);
                saved += 1;
            }
            shelf
                .until("only saved files have blocks", || shelf.blocks(EAST).len() == 3 * saved)
                .await?;
        }
        assert!((1..12).contains(&saved));
        Ok(())
    });
}

#[test]
fn the_save_has_abandoned_spans_erased_even_if_its_writer_then_dies() {
    check(0..2, forgetful(3), async |shelf| {
        let caller = shelf.cluster.caller(EAST).await?;
        let mut writer = stored_upload(&caller.client, "/f").await?;
        // The first text is stored again at last, and must not go with the second.
        for byte in [8, 9, 7] {
            writer.rewrite_span(0, vec![vec![byte; 5000].into()]).await.map_err(violation)?;
        }
        writer.close().await.map_err(violation)?;
        caller.machine.stop(Death::Kill);
        pass_s(20).await;
        assert_eq!(shelf.blocks(EAST).len(), 3);
        assert_eq!(shelf.client(EAST).get("/f").await.map_err(violation)?, vec![7; 5000]);
        Ok(())
    });
}

#[test]
fn a_block_that_is_mended_just_after_its_erasure_is_erased_again() {
    // Neither a scrub nor the first sweep may erase the fenced span.
    let care = StoragePolicy { scrub_period: Duration::from_hours(100_000), ..StoragePolicy::DEV };
    check(0..2, Shape { care, ..forgetful(3) }, async |shelf| {
        pass_s(10).await;
        let worker = shelf.cluster.caller_as(EAST, Role::Meta(NodeId(99))).await?.client;
        let spans = stored_upload(&worker, "/f").await?.spans();
        let (file, span) = (spans.file(), spans.layout().spans[0]);
        let fence = Upkeep { shard: file.home(), task: Task::Fence(vec![file]) };
        worker.call_leader(file.home().into(), &fence).await.map_err(violation)?;
        let call = GetVolumes { region: EAST, around: span.volume };
        let volumes = worker.call_replica(GroupId::Registry, &call).await.map_err(violation)?;
        let volume = volumes.iter().find(|volume| volume.id == span.volume).expect("it has one");
        let block = SpanId::new(file, 0, span, volume.geometry).block(0);
        let DiskAt { node, disk } = volume.sites[&EAST].disks[0];

        // The erasure has reached one disk, which gets the block back from the others.
        let holder = worker.peers().node(node, &worker.map().nodes[&node].address);
        holder.call(&EraseBlocks { disk, blocks: vec![block] }).await.unwrap().unwrap();
        holder.notify(&ReportDamage { disk, block });
        pass_s(20).await;
        assert_eq!(shelf.blocks(EAST).len(), 2);
        Ok(())
    });
}

#[test]
fn a_restart_does_not_ask_again_about_blocks_that_were_swept_but_a_rollback_does() {
    const SPANS: usize = 300;
    let mut shape = hasty(shape(1, 3));
    (shape.care.scrub_period, shape.care.abandon_after) =
        (StoragePolicy::DEFAULT.scrub_period, 3 * ABANDON_AFTER);
    check(0..1, shape, async |shelf| {
        let asked = Arc::<AtomicUsize>::default();
        for node in shelf.cluster.nodes(EAST, NodeKind::Meta) {
            let asked = asked.clone();
            let count =
                move |method| asked.fetch_add((method == Method::AreNamed as u8).into(), Relaxed);
            node.machine.tamper(move |frame| _ = count(frame.method));
        }
        let mut writer = shelf.client(EAST).create("/spans").await.map_err(violation)?;
        for _ in 0..SPANS {
            writer.write(vec![7; 100]).await.and(writer.flush().await).map_err(violation)?;
        }
        writer.close().await.map_err(violation)?;
        sleep(5 * ABANDON_AFTER).await;
        assert!(asked.swap(0, Relaxed) >= 3, "no sweep has come by");

        let node = &shelf.nodes(EAST)[0];
        node.machine.stop(Death::PowerCut);
        let image = shelf.disk(node).copy();
        node.start();
        sleep(2 * ABANDON_AFTER).await;
        assert_eq!(asked.load(Relaxed), 0);

        shelf.add(EAST, 3).await?;
        pass_s(3).await;
        node.machine.stop(Death::PowerCut);
        shelf.disk(node).restore(&image);
        node.start();
        pass_s(10).await;
        assert!(asked.load(Relaxed) >= SPANS.div_ceil(AreNamed::MAX_SPANS));
        Ok(())
    });
}
