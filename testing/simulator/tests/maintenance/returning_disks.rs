//! Disks that come back with their own ids, but older than they were, or in other machines.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::try_join_all;
use tidewater_protocol::fetch::claim;
use tidewater_protocol::volume::RegionHealth;
use tidewater_protocol::{Method, NodeKind, RegionId};
use tidewater_simulator::check::Violation;
use tidewater_simulator::cluster::{Node, Shape, TIMEOUT};
use tidewater_simulator::sim::{Death, Files, Route, Side, Trouble, TroubleId};

use crate::last_copies::{is_without_losses, swap_disks, until_health};
use crate::shelf::{Shelf, contents, violation};
use crate::{EAST, Outcome, WEST, check, pass_s, shape};

/// Copies the disks of running nodes, as a snapshot of a virtual machine does.
fn snapshot(shelf: &Shelf, nodes: &[Node]) -> Vec<Files> {
    nodes.iter().map(|node| shelf.disk(node).copy()).collect()
}

fn reboot(nodes: &[Node]) {
    nodes.iter().for_each(|node| node.machine.stop(Death::PowerCut));
    nodes.iter().for_each(Node::start);
}

fn side(nodes: &[Node]) -> Side {
    Side::of(nodes.iter().map(|node| &node.machine))
}

fn without_scrub(mut shape: Shape) -> Shape {
    shape.care.scrub_period = Duration::from_secs(14 * 24 * 60 * 60);
    shape
}

/// Files can be open only for seconds, so the audit after a restart skips all but the youngest.
fn impatient(mut shape: Shape) -> Shape {
    shape.care.abandon_after = Duration::from_secs(12);
    shape
}

fn is_sound(health: &RegionHealth) -> bool {
    health.degraded_volumes == 0 && is_without_losses(health)
}

/// Checks that `holds` of the region's health all through that many seconds, whenever it is told.
async fn watch(
    shelf: &Shelf<'_>,
    region: RegionId,
    seconds: u64,
    holds: fn(&RegionHealth) -> bool,
) -> Outcome {
    for _ in 0..seconds * 20 {
        match shelf.client(region).space().await {
            Ok(health) if !holds(&health) => return Err(violation(health)),
            _ => tokio::time::sleep(shelf.world.draw_ms(50..51)).await,
        }
    }
    Ok(())
}

/// Checks that just `count` spans are said to be lost, and that all is well once the `newer` disks are back.
async fn lose_and_regain(shelf: &Shelf<'_>, count: u32, newer: &[Files]) -> Outcome {
    pass_s(2).await;
    watch(shelf, EAST, 20, |health| !is_sound(health)).await?;
    let health = shelf.client(EAST).space().await.map_err(violation)?;
    assert_eq!((health.lost_spans, health.suspect_volumes), (count, 0));
    swap_disks(shelf, &shelf.nodes(EAST), newer);
    until_health(shelf, EAST, is_sound).await
}

#[test]
fn a_region_whose_disks_all_went_back_counts_what_it_lost() {
    check(0..3, shape(1, 6), async |shelf| {
        let nodes = shelf.nodes(EAST);
        shelf.add(EAST, 10).await?;
        pass_s(2).await;
        let older = snapshot(shelf, &nodes);
        shelf.add(EAST, 10).await?;
        pass_s(2).await;
        lose_and_regain(shelf, 10, &swap_disks(shelf, &nodes, &older)).await
    });
}

#[test]
fn so_does_one_whose_disks_lack_only_their_last_moment() {
    for is_registry_rebooted in [false, true] {
        check(0..3, shape(1, 6), async |shelf| {
            let nodes = shelf.nodes(EAST);
            shelf.add(EAST, 10).await?;
            pass_s(2).await;
            let older = snapshot(shelf, &nodes);
            shelf.add(EAST, 3).await?;
            if is_registry_rebooted {
                reboot(&shelf.cluster.nodes(EAST, NodeKind::Meta));
            }
            lose_and_regain(shelf, 3, &swap_disks(shelf, &nodes, &older)).await
        });
    }
}

#[test]
fn so_does_one_whose_registry_was_rebooted_too() {
    check(0..3, shape(1, 6), async |shelf| {
        let nodes = shelf.nodes(EAST);
        let older = snapshot(shelf, &nodes);
        reboot(&nodes);
        pass_s(3).await;
        shelf.add(EAST, 10).await?;
        reboot(&shelf.cluster.nodes(EAST, NodeKind::Meta));
        let newer = swap_disks(shelf, &nodes, &older);
        until_health(shelf, EAST, |health| health.lost_spans > 0).await?;
        lose_and_regain(shelf, 10, &newer).await
    });
}

#[test]
fn so_does_one_whose_older_disks_are_in_other_machines() {
    check(0..3, shape(1, 6), async |shelf| {
        let nodes = shelf.nodes(EAST);
        let mut older = snapshot(shelf, &nodes);
        shelf.add(EAST, 10).await?;
        pass_s(2).await;
        older.rotate_left(1);
        lose_and_regain(shelf, 10, &swap_disks(shelf, &nodes, &older)).await
    });
}

#[test]
fn what_older_disks_lack_is_fetched_from_another_region_unasked() {
    check(0..2, shape(2, 6), async |shelf| {
        let nodes = shelf.nodes(WEST);
        let older = snapshot(shelf, &nodes);
        shelf.add(EAST, 6).await?;
        shelf.add(WEST, 6).await?;
        pass_s(5).await;
        let whole = shelf.blocks(WEST);
        swap_disks(shelf, &nodes, &older);
        pass_s(30).await;
        assert_eq!(shelf.blocks(WEST), whole);
        until_health(shelf, WEST, is_sound).await
    });
}

#[test]
fn so_is_a_copy_that_they_lost_before_it_could_be_reported() {
    check(0..3, shape(2, 4), async |shelf| {
        let nodes = &shelf.nodes(WEST)[..3];
        let older = snapshot(shelf, nodes);
        let hindrance =
            shelf.world.afflict(Route::everywhere(), Trouble::Censorship(Method::Upkeep));
        shelf.add(EAST, 60).await?;
        pass_s(10).await;
        let whole = shelf.blocks(WEST);
        swap_disks(shelf, nodes, &older);
        pass_s(40).await;
        shelf.world.mend(hindrance);
        shelf.client(WEST).sync_contents().await.map_err(violation)?;
        assert_eq!(shelf.blocks(WEST).len(), whole.len());
        Ok(())
    });
}

#[test]
fn and_so_is_the_part_of_a_file_that_they_lost_while_the_rest_was_being_copied() {
    check(0..6, without_scrub(shape(2, 8)), async |shelf| {
        let nodes = shelf.nodes(WEST);
        let older = snapshot(shelf, &nodes);
        let abroad = Route::one_way(Side::Region(EAST), Side::Region(WEST));
        let narrow = shelf.world.afflict(abroad, Trouble::Narrow { bytes_per_s: 50_000 });
        shelf.client(EAST).put("/long", vec![7; (16 << 20) + 3000]).await.map_err(violation)?;
        shelf.until("its short span is copied", || shelf.blocks(WEST).len() >= 3).await?;
        // Without the pause, the disks seem only to have been restarted.
        pass_s(shelf.world.seed() % 2 * 3).await;
        let (holders, older): (Vec<_>, Vec<_>) = nodes
            .into_iter()
            .zip(older)
            .filter(|it| !shelf.disk(&it.0).blocks().is_empty())
            .unzip();
        swap_disks(shelf, &holders, &older);
        pass_s(20).await;
        shelf.world.mend(narrow);
        // Blocks that have set out still take 84 s, and those for a courier that was restarted come twice.
        shelf.client(WEST).with_timeout(3 * TIMEOUT).sync_contents().await.map_err(violation)?;
        assert_eq!(shelf.blocks(WEST).len(), shelf.blocks(EAST).len());
        Ok(())
    });
}

/// Has three disks of the west go back to before some copies, which the fourth node is slow to report.
async fn lose_copies_during_their_report(shelf: &Shelf<'_>, is_last_moment: bool) -> Outcome {
    let (west, voters) = (shelf.nodes(WEST), shelf.cluster.nodes(EAST, NodeKind::Meta));
    let (nodes, spared) = west.split_at(3);
    let mut older = snapshot(shelf, nodes);
    let lag = Trouble::Lag(shelf.world.draw_ms(1500..2800));
    let lag = shelf.world.afflict(Route::one_way(side(spared), side(&voters)), lag);
    // A long report is followed by a long pause, for which the next files have to wait.
    for _ in 0..4 {
        try_join_all((0..100).map(|_| shelf.add(EAST, 1))).await?;
        tokio::time::sleep(shelf.world.draw_ms(500..1500)).await;
    }
    if is_last_moment {
        let is_copied = || shelf.blocks(WEST).len() == shelf.blocks(EAST).len();
        try_join_all((0..40).map(|_| shelf.add(EAST, 1))).await?;
        older = snapshot(shelf, nodes);
        shelf.until("all is copied", is_copied).await?;
    }
    swap_disks(shelf, nodes, &older);
    pass_s(20).await;
    shelf.world.mend(lag);
    shelf.client(WEST).with_timeout(TIMEOUT).sync_contents().await.map_err(violation)?;
    assert_eq!(shelf.blocks(WEST).len(), shelf.blocks(EAST).len(), "copies are missing");
    Ok(())
}

#[test]
fn and_so_is_one_whose_report_was_on_its_way() {
    check(0..24, without_scrub(shape(2, 4)), async |shelf| {
        lose_copies_during_their_report(shelf, false).await
    });
}

#[test]
fn even_if_the_disks_lack_only_their_last_moment() {
    check(0..24, without_scrub(shape(2, 4)), async |shelf| {
        lose_copies_during_their_report(shelf, true).await
    });
}

/// Checks that the west has every block as soon as it says so.
async fn sync_the_west(shelf: &Shelf<'_>) -> Outcome {
    shelf.client(WEST).with_timeout(TIMEOUT).sync_contents().await.map_err(violation)?;
    let (mut missing, west) = (shelf.blocks(EAST), shelf.blocks(WEST));
    missing.retain(|block| !west.contains(block));
    assert_eq!(missing.len(), 0, "copies are missing");
    Ok(())
}

/// Has `nodes` lose what they are given during `events`. Their generations stand still meanwhile, so that
/// it is all one last moment, and they seem only to have been restarted.
async fn lose_unnoticed(
    shelf: &Shelf<'_>,
    nodes: &[Node],
    events: impl Future<Output = Outcome>,
) -> Outcome {
    let standstill = Trouble::Censorship(Method::ListGenerations);
    let standstill = shelf.world.afflict(Route::everywhere(), standstill);
    pass_s(2).await;
    let older = snapshot(shelf, nodes);
    events.await?;
    swap_disks(shelf, nodes, &older);
    shelf.world.mend(standstill);
    Ok(())
}

#[test]
fn and_if_that_happens_twice() {
    check(24..32, without_scrub(shape(2, 4)), async |shelf| {
        lose_copies_during_their_report(shelf, true).await?;
        lose_copies_during_their_report(shelf, true).await
    });
}

#[test]
fn and_if_that_moment_had_the_first_spans_of_a_file_that_is_still_being_copied() {
    check(0..6, without_scrub(shape(2, 8)), async |shelf| {
        let abroad = Route::one_way(Side::Region(EAST), Side::Region(WEST));
        let narrow = shelf.world.afflict(abroad, Trouble::Narrow { bytes_per_s: 50_000 });
        let nodes = shelf.nodes(WEST);
        let spared = shelf.world.seed() as usize;
        let copying = async {
            let long = vec![7; (16 << 20) + 3000];
            shelf.client(EAST).put("/long", long).await.map_err(violation)?;
            shelf.until("its short span is copied", || shelf.blocks(WEST).len() >= 3).await
        };
        lose_unnoticed(shelf, &[&nodes[..spared], &nodes[spared + 2..]].concat(), copying).await?;
        pass_s(20).await;
        shelf.world.mend(narrow);
        pass_s(200).await;
        sync_the_west(shelf).await
    });
}

#[test]
fn and_if_the_files_are_older_than_any_that_can_be_open() {
    check(0..3, impatient(without_scrub(shape(2, 3))), async |shelf| {
        let hold = shelf.world.afflict(Route::everywhere(), Trouble::Censorship(Method::Chores));
        pass_s(2).await;
        shelf.add(EAST, 12).await?;
        pass_s(60).await;
        shelf.add(WEST, 12).await?;
        pass_s(2).await;
        let copying = async {
            shelf.world.mend(hold);
            shelf.until_copied(WEST).await
        };
        lose_unnoticed(shelf, &shelf.nodes(WEST), copying).await?;
        pass_s(10).await;
        sync_the_west(shelf).await
    });
}

#[test]
fn and_if_the_other_disks_get_their_blocks_only_afterwards() {
    check(0..12, without_scrub(shape(2, 8)), async |shelf| {
        let west = shelf.nodes(WEST);
        let (fast, slow) = west.split_at(4);
        let route = Route::one_way(side(&west), side(slow));
        let delay = shelf.world.afflict(route, Trouble::Narrow { bytes_per_s: 30_000 });
        let any_has_blocks = || fast.iter().any(|node| !shelf.disk(node).blocks().is_empty());
        let copying = async {
            // Files of one shard share their courier, and it must be one that holds no block.
            for dir in 0..8 {
                let (east, path) = (shelf.client(EAST), format!("/coded-{dir}"));
                east.make_dir(path.as_str(), 0o777).await.map_err(violation)?;
                east.put(format!("{path}/f").as_str(), contents(2)).await.map_err(violation)?;
            }
            shelf.until("some blocks have arrived", any_has_blocks).await?;
            pass_s(1).await;
            Ok(())
        };
        lose_unnoticed(shelf, fast, copying).await?;
        pass_s(20).await;
        shelf.world.mend(delay);
        sync_the_west(shelf).await
    });
}

#[test]
fn a_backlog_that_cannot_be_copied_is_not_called_lost_when_disks_go_back() {
    check(0..2, without_scrub(shape(2, 3)), async |shelf| {
        let (east, west) = (shelf.nodes(EAST), shelf.nodes(WEST));
        let older = snapshot(shelf, &west);
        reboot(&west);
        pass_s(10).await;
        let hold = shelf.world.afflict(Route::everywhere(), Trouble::Censorship(Method::Chores));
        pass_s(2).await;
        shelf.add(EAST, 6).await?;
        east.iter().for_each(|node| node.machine.stop(Death::Kill));
        shelf.world.mend(hold);
        swap_disks(shelf, &west, &older);
        watch(shelf, WEST, 20, |health| health.lost_spans == 0).await?;
        until_health(shelf, WEST, is_sound).await
    });
}

#[test]
fn old_files_that_an_audit_fetched_in_the_last_moment_are_fetched_again() {
    check(0..4, impatient(without_scrub(shape(2, 3))), async |shelf| {
        let (east, west) = (shelf.nodes(EAST), shelf.nodes(WEST));
        let older = snapshot(shelf, &west);
        shelf.add(EAST, 12).await?;
        shelf.until_copied(WEST).await?;
        pass_s(60).await;
        // The spans come back by the audit itself, or after it has called them lost.
        let hindrance = match shelf.world.seed() % 2 {
            0 => (Route::everywhere(), Trouble::Censorship(Method::ListRecords)),
            _ => (Route::one_way(side(&west), side(&east)), Trouble::Cut),
        };
        let hindrance = shelf.world.afflict(hindrance.0, hindrance.1);
        swap_disks(shelf, &west, &older);
        pass_s(200).await;
        shelf.add(WEST, 1).await?;
        pass_s(2).await;
        let fetching = async {
            shelf.world.mend(hindrance);
            until_health(shelf, WEST, is_sound).await
        };
        lose_unnoticed(shelf, &west, fetching).await?;
        pass_s(10).await;
        sync_the_west(shelf).await
    });
}

/// Has the west lose all of its copies while it cannot reach the east's disks, until they are called lost.
async fn lose_the_west(shelf: &Shelf<'_>, older: &[Files]) -> Outcome {
    shelf.until_copied(WEST).await?;
    pass_s(60).await;
    shelf.nodes(EAST).iter().for_each(|node| node.machine.stop(Death::Kill));
    swap_disks(shelf, &shelf.nodes(WEST), older);
    until_health(shelf, WEST, |it| it.lost_spans > 0).await?;
    until_health(shelf, WEST, |it| (it.degraded_volumes, it.suspect_volumes) == (0, 0)).await
}

/// The node of the west that follows up its losses, and the others.
fn by_role(shelf: &Shelf<'_>) -> (Node, Vec<Node>) {
    let mut nodes = shelf.nodes(WEST);
    nodes.sort_by_key(|node| claim(node.id, 0));
    (nodes.pop().expect("the west has storage nodes"), nodes)
}

/// Brings back a lost span. The disks that get their blocks first lose them again before the last two have theirs.
/// Returns whether this seed's volumes allow that.
async fn lose_the_first_blocks_of_a_lost_span(shelf: &Shelf<'_>) -> Result<bool, Violation> {
    let older = snapshot(shelf, &shelf.nodes(WEST));
    shelf.client(EAST).put("/coded", contents(2)).await.map_err(violation)?;
    shelf.until_copied(WEST).await?;
    let (follower, mut holders) = by_role(shelf);
    holders.retain(|node| !shelf.disk(node).blocks().is_empty());
    if holders.len() < 6 {
        // The follower has a block, in which the other disks would see what they lack.
        return Ok(false);
    }
    lose_the_west(shelf, &older).await?;

    let (slow, fast) = holders.split_at(holders.len() - 4);
    let route = Route::one_way(side(&[follower]), side(slow));
    let delay = shelf.world.afflict(route, Trouble::Narrow { bytes_per_s: 20_000 });
    let have_blocks = || fast.iter().all(|node| !shelf.disk(node).blocks().is_empty());
    let fetching = async {
        shelf.nodes(EAST).iter().for_each(Node::start);
        shelf.until("the first blocks have arrived", have_blocks).await?;
        pass_s(1).await;
        Ok(())
    };
    lose_unnoticed(shelf, fast, fetching).await?;
    shelf.world.mend(delay);
    Ok(true)
}

async fn expect_one_lost_span(shelf: &Shelf<'_>) -> Outcome {
    pass_s(60).await;
    let health = shelf.client(WEST).space().await.map_err(violation)?;
    assert_eq!(health.lost_spans, 1, "with {} blocks", shelf.blocks(WEST).len());
    Ok(())
}

#[test]
fn a_lost_span_whose_first_blocks_are_lost_again_is_fetched_again() {
    check(0..8, without_scrub(shape(2, 12)), async |shelf| {
        lose_the_first_blocks_of_a_lost_span(shelf).await?;
        pass_s(60).await;
        sync_the_west(shelf).await
    });
}

#[test]
fn and_it_stays_lost_until_then() {
    check(0..8, without_scrub(shape(2, 12)), async |shelf| {
        if !lose_the_first_blocks_of_a_lost_span(shelf).await? {
            return Ok(());
        }
        shelf.nodes(EAST).iter().for_each(|node| node.machine.stop(Death::Kill));
        expect_one_lost_span(shelf).await
    });
}

#[test]
fn lost_spans_that_are_lost_again_before_their_return_is_logged_are_fetched_again() {
    check(0..8, impatient(without_scrub(shape(2, 4))), async |shelf| {
        let older = snapshot(shelf, &shelf.nodes(WEST));
        try_join_all((0..60).map(|_| shelf.add(EAST, 1))).await?;
        lose_the_west(shelf, &older).await?;
        pass_s(60).await;
        shelf.add(WEST, 12).await?;

        // The node that brings them back keeps running, and tells their shards before it tells the registry.
        let (_, others) = by_role(shelf);
        let delay = shelf.world.afflict(Route::everywhere(), Trouble::Censorship(Method::Upkeep));
        let fetching = async {
            shelf.nodes(EAST).iter().for_each(Node::start);
            shelf.until("all is back", || shelf.blocks(WEST) == shelf.blocks(EAST)).await?;
            pass_s(1).await;
            Ok(())
        };
        lose_unnoticed(shelf, &others, fetching).await?;
        pass_s(10).await;
        shelf.world.mend(delay);
        pass_s(60).await;
        sync_the_west(shelf).await
    });
}

#[test]
fn or_they_stay_lost_if_the_other_region_has_gone_meanwhile() {
    check(0..3, without_scrub(shape(2, 6)), async |shelf| {
        let (east, older) = (shelf.nodes(EAST), snapshot(shelf, &shelf.nodes(WEST)));
        shelf.client(EAST).put("/coded", contents(2)).await.map_err(violation)?;
        lose_the_west(shelf, &older).await?;

        let (_, others) = by_role(shelf);
        let delay = shelf.world.afflict(Route::everywhere(), Trouble::Censorship(Method::Upkeep));
        let fetching = async {
            east.iter().for_each(Node::start);
            shelf.until("it is back", || shelf.blocks(WEST).len() == 6).await?;
            pass_s(1).await;
            east.iter().for_each(|node| node.machine.stop(Death::Kill));
            Ok(())
        };
        lose_unnoticed(shelf, &others[..3], fetching).await?;
        pass_s(10).await;
        shelf.world.mend(delay);
        expect_one_lost_span(shelf).await
    });
}

#[test]
fn files_that_had_grown_old_when_the_audit_after_a_restart_fetched_them_are_fetched_again() {
    check(0..3, impatient(without_scrub(shape(2, 3))), async |shelf| {
        let west = shelf.nodes(WEST);
        pass_s(60).await;
        shelf.add(WEST, 1).await?;
        let no_audit = Trouble::Censorship(Method::ListRecords);
        let no_audit = shelf.world.afflict(Route::everywhere(), no_audit);
        let copying = async {
            shelf.add(EAST, 12).await?;
            shelf.until_copied(WEST).await
        };
        lose_unnoticed(shelf, &west, copying).await?;
        pass_s(60).await;
        shelf.add(WEST, 1).await?;
        let fetching = async {
            shelf.world.mend(no_audit);
            until_health(shelf, WEST, is_sound).await
        };
        lose_unnoticed(shelf, &west, fetching).await?;
        pass_s(10).await;
        sync_the_west(shelf).await
    });
}

/// Has the west lose some copies in its last moment. Their audit is held up for `delay_s`, and `meanwhile` ends
/// that when it likes. The disks then lose that moment too.
async fn lose_copies_twice(
    shelf: &Shelf<'_>,
    delay_s: u64,
    meanwhile: impl AsyncFn(TroubleId) -> Outcome,
) -> Outcome {
    let west = shelf.nodes(WEST);
    pass_s(60).await;
    shelf.add(WEST, 3).await?;
    let no_audit = Trouble::Censorship(Method::ListRecords);
    let no_audit = shelf.world.afflict(Route::everywhere(), no_audit);
    let copying = async {
        shelf.add(EAST, 12).await?;
        shelf.until_copied(WEST).await
    };
    lose_unnoticed(shelf, &west, copying).await?;
    pass_s(delay_s).await;
    shelf.add(WEST, 3).await?;
    let fetching = async {
        meanwhile(no_audit).await?;
        until_health(shelf, WEST, is_sound).await
    };
    lose_unnoticed(shelf, &west, fetching).await?;
    pass_s(10).await;
    sync_the_west(shelf).await
}

#[test]
fn and_so_are_those_that_a_reader_fetched_before_the_audit_saw_them() {
    check(0..4, impatient(without_scrub(shape(2, 3))), async |shelf| {
        let delay_s = [5, 15, 20, 60][shelf.world.seed() as usize % 4];
        lose_copies_twice(shelf, delay_s, async |no_audit| {
            shelf.read_all(WEST).await?;
            pass_s(1).await;
            shelf.world.mend(no_audit);
            Ok(())
        })
        .await
    });
}

#[test]
fn and_those_that_an_audit_fetched_whose_report_was_lost() {
    check(0..2, impatient(without_scrub(shape(2, 3))), async |shelf| {
        lose_copies_twice(shelf, 60, async |no_audit| {
            let no_report = Trouble::Censorship(Method::ReportLosses);
            let no_report = shelf.world.afflict(Route::everywhere(), no_report);
            shelf.world.mend(no_audit);
            pass_s(100).await;
            shelf.world.mend(no_report);
            Ok(())
        })
        .await
    });
}

/// Each audit ends soon after the disks' youngest block, but the files grow old meanwhile.
#[test]
fn however_often_that_is_repeated() {
    let mut shape = without_scrub(shape(2, 3));
    shape.care.abandon_after = Duration::from_secs(160);
    check(0..2, shape, async |shelf| {
        let west = shelf.nodes(WEST);
        let hold_audit =
            || shelf.world.afflict(Route::everywhere(), Trouble::Censorship(Method::ListRecords));
        pass_s(250).await;
        let mut no_audit = hold_audit();
        shelf.add(WEST, 3).await?;
        let copying = async {
            shelf.add(EAST, 12).await?;
            shelf.until_copied(WEST).await
        };
        lose_unnoticed(shelf, &west, copying).await?;
        let began = shelf.world.now();
        while shelf.world.now() - began < Duration::from_secs(270) {
            shelf.add(WEST, 3).await?;
            let fetching = async {
                shelf.world.mend(no_audit);
                until_health(shelf, WEST, is_sound).await?;
                no_audit = hold_audit();
                Ok(())
            };
            lose_unnoticed(shelf, &west, fetching).await?;
            pass_s(3).await;
        }
        shelf.world.mend(no_audit);
        pass_s(10).await;
        sync_the_west(shelf).await
    });
}

/// Has the west's disks lose some copies, and lets the audit run while `route` is cut.
async fn audit_during(shelf: &Shelf<'_>, is_noticed: bool, route: Route) -> Outcome {
    let west = shelf.nodes(WEST);
    // The audit after a restart then begins later than the cluster did.
    pass_s(30).await;
    shelf.add(WEST, 1).await?;
    pass_s(2).await;
    let no_audit = Trouble::Censorship(Method::ListRecords);
    let no_audit = shelf.world.afflict(Route::everywhere(), no_audit);
    let copying = async {
        shelf.add(EAST, 12).await?;
        shelf.until_copied(WEST).await
    };
    if is_noticed {
        let older = snapshot(shelf, &west);
        copying.await?;
        pass_s(2).await;
        swap_disks(shelf, &west, &older);
    } else {
        lose_unnoticed(shelf, &west, copying).await?;
    }
    pass_s(15).await;

    let cut = shelf.world.afflict(route, Trouble::Cut);
    pass_s(30).await;
    shelf.world.mend(no_audit);
    pass_s(300).await;
    shelf.world.mend(cut);
    until_health(shelf, WEST, is_sound).await?;
    assert_eq!(shelf.blocks(WEST).len(), shelf.blocks(EAST).len(), "blocks are missing");
    Ok(())
}

#[test]
fn disks_that_miss_the_audit_after_a_restart_are_given_what_it_fetched() {
    check(0..3, impatient(without_scrub(shape(2, 3))), async |shelf| {
        audit_during(shelf, false, Route::around(side(&shelf.nodes(WEST)[..1]))).await
    });
}

#[test]
fn disks_that_miss_an_audit_though_the_registry_hears_them_are_given_what_it_fetched() {
    check(0..4, impatient(without_scrub(shape(2, 3))), async |shelf| {
        let west = shelf.nodes(WEST);
        let route = Route::one_way(side(&west[1..]), side(&west[..1]));
        audit_during(shelf, shelf.world.seed() % 2 == 0, route).await
    });
}

#[test]
fn disks_that_were_out_of_reach_during_an_audit_are_given_what_it_fetched() {
    check(0..2, without_scrub(shape(2, 3)), async |shelf| {
        let west = shelf.nodes(WEST);
        let older = snapshot(shelf, &west);
        shelf.add(EAST, 12).await?;
        shelf.client(WEST).sync_contents().await.map_err(violation)?;
        pass_s(2).await;
        let whole = shelf.blocks(WEST);
        let no_audit = Trouble::Censorship(Method::ListRecords);
        let no_audit = shelf.world.afflict(Route::everywhere(), no_audit);
        swap_disks(shelf, &west, &older);
        until_health(shelf, WEST, |it| it.degraded_volumes == 0 && it.suspect_volumes > 0).await?;

        let away = Side::of(west[..2].iter().map(|node| &node.machine));
        let cut = shelf.world.afflict(Route::around(away), Trouble::Cut);
        shelf.world.mend(no_audit);
        until_health(shelf, WEST, is_without_losses).await?;
        shelf.world.mend(cut);
        until_health(shelf, WEST, is_sound).await?;
        assert_eq!(shelf.blocks(WEST), whole);
        Ok(())
    });
}

#[test]
fn disks_that_were_out_of_reach_when_a_lost_span_came_back_are_given_it_too() {
    check(0..2, without_scrub(shape(2, 3)), async |shelf| {
        let (east, west) = (shelf.nodes(EAST), shelf.nodes(WEST));
        let older = snapshot(shelf, &west);
        shelf.add(EAST, 6).await?;
        shelf.client(WEST).sync_contents().await.map_err(violation)?;
        let whole = shelf.blocks(WEST);
        east.iter().for_each(|node| node.machine.stop(Death::Kill));
        swap_disks(shelf, &west, &older);
        until_health(shelf, WEST, |it| it.lost_spans == 6).await?;
        until_health(shelf, WEST, |it| (it.degraded_volumes, it.suspect_volumes) == (0, 0)).await?;

        let away = Side::of(west[..2].iter().map(|node| &node.machine));
        let cut = shelf.world.afflict(Route::around(away), Trouble::Cut);
        east.iter().for_each(Node::start);
        until_health(shelf, WEST, is_without_losses).await?;
        shelf.world.mend(cut);
        until_health(shelf, WEST, is_sound).await?;
        assert_eq!(shelf.blocks(WEST), whole);
        Ok(())
    });
}

#[test]
fn no_records_are_audited_after_a_power_cut_or_while_the_parity_covers_what_went_back() {
    const WENT_BACK: [Range<usize>; 3] = [0..0, 0..2, 2..4];
    check(0..3, shape(1, 6), async |shelf| {
        let nodes = shelf.nodes(EAST);
        for some in WENT_BACK.map(|range| &nodes[range]) {
            let older = snapshot(shelf, some);
            shelf.add(EAST, 10).await?;
            pass_s(2).await;
            shelf.add(EAST, 3).await?;
            swap_disks(shelf, some, &older);
            reboot(&nodes);
            watch(shelf, EAST, 10, is_without_losses).await?;
            until_health(shelf, EAST, is_sound).await?;
        }
        Ok(())
    });
}

#[test]
fn disks_serve_from_their_neighbours_machines() {
    check(0..3, shape(1, 8), async |shelf| {
        shelf.add(EAST, 30).await?;
        let nodes = shelf.nodes(EAST);
        for node in &nodes {
            shelf.cluster.set_accepts_new_disks(node.id, false);
            node.machine.stop(Death::PowerCut);
        }
        let mut disks = snapshot(shelf, &nodes);
        disks.rotate_left(1);
        swap_disks(shelf, &nodes, &disks);
        watch(shelf, EAST, 10, is_without_losses).await?;
        shelf.read_all(EAST).await?;
        shelf.add(EAST, 6).await.map(drop)
    });
}

#[test]
fn a_disk_that_fails_while_its_node_starts_serves_again_once_it_works() {
    check(0..1, shape(1, 6), async |shelf| {
        shelf.add(EAST, 6).await?;
        let node = &shelf.nodes(EAST)[0];
        node.machine.stop(Death::Kill);
        shelf.disk(node).set_failing(true);
        node.start();
        pass_s(20).await;
        shelf.disk(node).set_failing(false);
        pass_s(120).await;
        let status = shelf.client(EAST).status().await.map_err(violation)?;
        assert_eq!(status.degraded_volumes(EAST), Some(0), "the disk is still left out");
        Ok(())
    });
}

/// The records of one shard fill three pages, and only the youngest files are lost.
#[test]
fn a_long_audit_is_shared_and_goes_on_where_a_setback_stopped_it() {
    check(0..1, without_scrub(shape(1, 4)), async |shelf| {
        let (nodes, client) = (shelf.nodes(EAST), shelf.client(EAST));
        let write = async |name: usize, spans: usize| {
            let mut writer = client.create(format!("/{name}.spans")).await?;
            for _ in 0..spans {
                writer.write(vec![7; 1100]).await.and(writer.flush().await)?;
            }
            writer.close().await.map(drop)
        };
        for name in 0..2 {
            write(name, 512).await.map_err(violation)?;
        }
        pass_s(2).await;
        let older = snapshot(shelf, &nodes);
        write(2, 3).await.map_err(violation)?;
        pass_s(2).await;

        let [confirms, sifts] = [(); 2].map(|()| Arc::<AtomicUsize>::default());
        for node in &nodes {
            let counts =
                [(Method::ConfirmBlock, confirms.clone()), (Method::SiftRecords, sifts.clone())];
            node.machine.tamper(move |frame| {
                counts
                    .iter()
                    .filter(|it| it.0 as u8 == frame.method)
                    .for_each(|it| _ = it.1.fetch_add(1, Relaxed));
            });
        }
        let newer = swap_disks(shelf, &nodes, &older);
        while sifts.load(Relaxed) == 0 {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        let no_records =
            shelf.world.afflict(Route::everywhere(), Trouble::Censorship(Method::ListRecords));
        pass_s(20).await;
        shelf.world.mend(no_records);
        until_health(shelf, EAST, |health| health.lost_spans > 0).await?;
        // Had it started over, the three blocks of each span of the first page would have been asked for again.
        let (confirms, sifts) = (confirms.load(Relaxed), sifts.load(Relaxed));
        assert!(sifts >= 2 && (3 * 1024..3 * 1400).contains(&confirms), "{sifts} {confirms}");
        lose_and_regain(shelf, 3, &newer).await
    });
}
