//! A region that is away for longer than `region_grace`, and its return.

use std::time::Duration;

use tidewater_client::Error;
use tidewater_protocol::registry::StoragePolicy;
use tidewater_protocol::{NodeKind, RegionId, RegionState};
use tidewater_simulator::cluster::Shape;
use tidewater_simulator::sim::{Death, Route, Side, Trouble};

use crate::appending::append;
use crate::copying::{cut_off, hold_copying};
use crate::shelf::{contents, violation};
use crate::{EAST, NORTH, Outcome, Shelf, WEST, check, pass_s, shape};

const GRACE_S: u64 = 20;

/// No scrub comes in time to erase what the chores and the sweep miss.
fn impatient(shape: Shape) -> Shape {
    let care = StoragePolicy {
        region_grace: Duration::from_secs(GRACE_S),
        abandon_after: Duration::from_secs(8),
        scrub_period: StoragePolicy::DEFAULT.scrub_period,
        ..StoragePolicy::DEV
    };
    Shape { retention: Duration::from_secs(1), care, ..shape }
}

/// Removes every file on the shelf, and returns their paths.
async fn remove_all(
    shelf: &Shelf<'_>,
) -> Result<Vec<String>, tidewater_simulator::check::Violation> {
    let paths: Vec<_> = shelf.files.take().into_values().collect();
    for path in &paths {
        shelf.client(EAST).remove(path.as_str()).await.map_err(violation)?;
    }
    Ok(paths)
}

pub async fn until_empty(shelf: &Shelf<'_>, region: RegionId) -> Outcome {
    shelf.until(&format!("region {region} is empty"), || shelf.blocks(region).is_empty()).await
}

#[test]
fn space_comes_back_after_the_grace_and_the_absent_region_reads_its_old_cut() {
    check(0..3, impatient(Shape { learners: 3, ..shape(3, 6) }), async |shelf| {
        shelf.add(EAST, 6).await?;
        shelf.verify().await?;
        let (blocks, cut) = (shelf.blocks(EAST), cut_off(shelf, WEST));
        let removed = remove_all(shelf).await?;
        pass_s(GRACE_S - 5).await;
        assert_eq!(shelf.blocks(EAST), blocks, "the grace is not over");
        until_empty(shelf, EAST).await?;
        until_empty(shelf, NORTH).await?;

        // By now the queue of west's erasures has been dropped too.
        pass_s(2 * GRACE_S).await;
        for path in removed {
            shelf.read(WEST, &path).await.map_err(violation)?;
        }
        shelf.add(EAST, 6).await?;
        shelf.world.mend(cut);
        shelf.until("west has what east has", || shelf.blocks(WEST) == shelf.blocks(EAST)).await
    });
}

#[test]
fn a_region_returns_with_the_only_copy_of_its_own_writes() {
    check(0..3, impatient(Shape { learners: 3, ..shape(2, 6) }), async |shelf| {
        shelf.add(EAST, 6).await?;
        shelf.verify().await?;
        let doomed = shelf.files.take();
        let hold = hold_copying(shelf).await;
        shelf.add(WEST, 6).await?;
        let cut = cut_off(shelf, WEST);
        shelf.world.mend(hold);
        let kept = shelf.files.replace(doomed);
        remove_all(shelf).await?;
        shelf.files.replace(kept);
        until_empty(shelf, EAST).await?;
        pass_s(2 * GRACE_S).await;

        shelf.world.mend(cut);
        shelf.until("east has what west has", || shelf.blocks(WEST) == shelf.blocks(EAST)).await
    });
}

/// Half of west's shards go on applying purges while its tide mark stands still.
#[test]
fn a_region_erases_nothing_that_it_lists_at_its_own_mark() {
    check(0..3, impatient(Shape { learner_sets: 2, ..shape(2, 6) }), async |shelf| {
        shelf.add(EAST, 24).await?;
        shelf.verify().await?;
        // A tail is read from its home, which may be ahead of the shard that lists the file.
        for number in 100..100 + Shelf::DIRS.pow(2) {
            let dirs = [number / Shelf::DIRS, number].map(|dir| dir % Shelf::DIRS);
            let [from, to] = dirs.map(|dir| format!("/{dir}/{number}"));
            for _ in 0..2 {
                append(shelf, EAST, &from, b"line").await;
            }
            shelf.client(EAST).rename(from.as_str(), to.as_str()).await.map_err(violation)?;
            shelf.files.borrow_mut().insert(number, to);
        }
        shelf.client(WEST).sync().await.map_err(violation)?;
        let (blocks, learners) = (shelf.blocks(WEST), shelf.cluster.nodes(WEST, NodeKind::Meta));
        let route = Route::one_way(Side::Region(EAST), Side::of([&learners[1].machine]));
        let lag = shelf.world.afflict(route, Trouble::Cut);
        let removed = remove_all(shelf).await?;
        until_empty(shelf, EAST).await?;
        // A node that boots looks at all of its blocks.
        for node in shelf.nodes(WEST) {
            node.machine.stop(Death::Kill);
            node.start();
        }
        pass_s(2 * GRACE_S).await;

        assert_eq!(shelf.blocks(WEST), blocks);
        let impatient = shelf.client(WEST).with_timeout(Duration::from_secs(2));
        for path in removed {
            let read = impatient.get(path.as_str()).await.map(drop);
            assert!(matches!(read, Ok(()) | Err(Error::RetryLater(_))), "{path}: {read:?}");
        }
        shelf.world.mend(lag);
        until_empty(shelf, WEST).await
    });
}

/// A limit: such a region has no consistent cut, so the set that has caught up says "retry".
#[test]
fn a_region_that_is_cut_off_again_while_it_catches_up_shows_its_old_cut_or_says_retry() {
    check(0..1, impatient(Shape { learner_sets: 2, ..shape(2, 6) }), async |shelf| {
        shelf.add(EAST, 24).await?;
        shelf.verify().await?;
        let cut = cut_off(shelf, WEST);
        remove_all(shelf).await?;
        until_empty(shelf, EAST).await?;
        assert_eq!(shelf.listed(WEST).await?.len(), 24);

        // Only one of its two sets catches up before the next cut.
        let learners = shelf.cluster.nodes(WEST, NodeKind::Meta);
        let route = Route::one_way(Side::Region(EAST), Side::of([&learners[1].machine]));
        let lag = shelf.world.afflict(route, Trouble::Cut);
        shelf.world.mend(cut);
        pass_s(10).await;
        let cut = cut_off(shelf, WEST);
        shelf.world.mend(lag);
        let mut refused = 0;
        for dir in 0..Shelf::DIRS {
            match shelf.client(WEST).list(format!("/{dir}").as_str()).await {
                Err(Error::RetryLater(_)) => refused += 1,
                listing => assert!(!listing.map_err(violation)?.entries.is_empty(), "a later cut"),
            }
        }
        shelf.world.mend(cut);
        pass_s(30).await;
        assert_eq!(shelf.listed(WEST).await?, Vec::<String>::new());
        shelf.verify().await?;
        assert!(refused > 0);
        Ok(())
    });
}

/// All other regions' marks stand still then, through no fault of theirs.
#[test]
fn regions_keep_their_cut_while_a_set_of_the_primary_is_down_for_longer_than_the_grace() {
    let shape = Shape { sets: 2, retention: Duration::from_secs(5), ..impatient(shape(2, 6)) };
    check(0..2, shape, async |shelf| {
        shelf.add(EAST, 24).await?;
        shelf.verify().await?;
        let set = shelf.cluster.map().sets(EAST)[1].clone();
        set.iter().for_each(|&id| shelf.cluster.node(id).machine.stop(Death::Kill));
        let (paths, east) = (shelf.files.borrow().clone(), shelf.client(EAST));
        for path in paths.values() {
            _ = east.with_timeout(Duration::from_secs(1)).chmod(path.as_str(), 0o444).await;
        }
        pass_s(2 * GRACE_S).await;
        for path in paths.values() {
            shelf.read(WEST, path).await.map_err(violation)?;
        }
        Ok(())
    });
}

#[test]
fn a_retired_region_that_goes_on_running_writes_and_erases_nothing_and_nobody_waits_for_it() {
    let care = StoragePolicy { abandon_after: Duration::from_secs(8), ..StoragePolicy::DEV };
    check(0..3, Shape { care, retention: Duration::from_secs(1), ..shape(3, 6) }, async |shelf| {
        shelf.add(WEST, 6).await?;
        shelf.verify().await?;
        let (blocks, west) = (shelf.blocks(WEST), shelf.client(WEST));
        let disks: Vec<_> = shelf.nodes(WEST).iter().map(|node| shelf.disk(node)).collect();
        for state in [RegionState::Retiring, RegionState::Retired] {
            let mut map = shelf.cluster.map();
            map.regions[1].state = state;
            if state == RegionState::Retired {
                map.regions[1].sets.clear();
                map.nodes.retain(|_, node| node.region != WEST);
            }
            shelf.cluster.set_map(map).await?;
            // The command waits for the primary to hear of the first step, and for nothing after the second.
            pass_s((state == RegionState::Retiring).into()).await;
            for _ in 0..100 {
                let made = west.make_dir("/late", 0o777).await;
                assert!(matches!(made, Err(Error::Refused(_))), "{made:?}");
                tokio::time::sleep(Duration::from_millis(30)).await;
            }
            shelf.add(NORTH, 6).await?;
        }
        assert_eq!(shelf.backlog_bytes(WEST).await?, 0);
        remove_all(shelf).await?;
        until_empty(shelf, EAST).await?;
        until_empty(shelf, NORTH).await?;
        pass_s(30).await;
        let left: Vec<_> = disks.iter().flat_map(|disk| disk.blocks()).collect();
        assert!(blocks.iter().all(|block| left.contains(block)));
        Ok(())
    });
}

#[test]
fn retention_is_counted_from_when_a_region_shows_the_removal() {
    check(0..2, Shape { retention: Duration::from_secs(20), ..shape(2, 6) }, async |shelf| {
        shelf.add(EAST, 1).await?;
        shelf.verify().await?;
        let (west, cut) = (shelf.client(WEST), cut_off(shelf, WEST));
        let removed = remove_all(shelf).await?;
        pass_s(60).await;
        let mut open = west.open(removed[0].as_str()).await.map_err(violation)?;
        shelf.world.mend(cut);
        pass_s(15).await;
        open.read_to_end().await.map_err(violation)?;
        drop(open);
        until_empty(shelf, WEST).await
    });
}

#[test]
fn a_removed_file_is_kept_while_a_read_waits_for_its_storage_nodes() {
    check(0..2, Shape { retention: Duration::from_secs(3), ..shape(2, 6) }, async |shelf| {
        let (east, west) = (shelf.client(EAST), shelf.client(WEST));
        east.put("/log", contents(1)).await.map_err(violation)?;
        append(shelf, EAST, "/log", &contents(2)).await;
        east.sync_replicated("/log").await.map_err(violation)?;
        west.sync().await.map_err(violation)?;
        let patient = west.with_timeout(Duration::from_secs(120));
        let mut open = patient.open("/log").await.map_err(violation)?;
        let pause = |on| shelf.nodes(WEST).iter().for_each(|it| it.machine.set_paused(on));
        pause(true);
        let outage = async {
            east.remove("/log").await.unwrap();
            pass_s(60).await;
            pause(false);
        };
        let (read, ()) = futures::future::join(open.read_to_end(), outage).await;
        assert_eq!(read.map_err(violation)?, [contents(1), contents(2)].concat());
        drop(open);
        until_empty(shelf, EAST).await?;
        until_empty(shelf, WEST).await
    });
}
