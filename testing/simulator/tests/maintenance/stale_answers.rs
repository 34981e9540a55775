//! "It is copied" and "it is lost" must be true when they are said, and not only have been once.

use std::time::Duration;

use tidewater_protocol::{Method, RegionId};
use tidewater_simulator::cluster::{Node, TIMEOUT};
use tidewater_simulator::sim::{Death, Route, Side, Trouble};

use crate::last_copies::{swap_disks, unmount, until_health};
use crate::shelf::{Shelf, violation};
use crate::{EAST, Outcome, WEST, check, pass_s, shape};

const SHORT: Duration = Duration::from_secs(3);

async fn until_lost_files(shelf: &Shelf<'_>, region: RegionId, wanted: u64) -> Outcome {
    let look = async || {
        let status = shelf.client(region).status().await.map_err(|it| it.to_string())?;
        let lost = status.lost_files(region);
        (lost == wanted).then_some(()).ok_or(format!("{lost} files are called lost"))
    };
    shelf.world.until(TIMEOUT, look).await
}

#[test]
fn a_region_that_has_just_lost_its_disks_counts_again_only_when_it_has_the_blocks() {
    for loser in [EAST, WEST] {
        check(0..2, shape(2, 3), async |shelf| {
            shelf.add(EAST, 6).await?;
            shelf.client(EAST).sync_replicated("/").await.map_err(violation)?;
            let whole = shelf.blocks(loser);
            shelf.nodes(loser).iter().for_each(|node| shelf.destroy(node));
            let (east, there) = (shelf.client(EAST), shelf.client(loser));
            let (impatient, impatient_there) =
                (east.with_timeout(SHORT), there.with_timeout(SHORT));
            let at_once =
                tokio::join!(impatient.sync_replicated("/"), impatient_there.sync_contents());
            assert!(at_once.0.is_err() && at_once.1.is_err(), "{at_once:?}");

            shelf.nodes(loser).iter().for_each(Node::start);
            let replicated = async { east.sync_replicated("/").await.map(|_| shelf.blocks(loser)) };
            let here = async { there.sync_contents().await.map(|_| shelf.blocks(loser)) };
            assert_eq!(tokio::join!(replicated, here), (Ok(whole.clone()), Ok(whole)));
            Ok(())
        });
    }
}

#[test]
fn a_file_that_was_called_lost_is_waited_for_again_when_its_disks_return() {
    check(0..2, shape(2, 3), async |shelf| {
        let (east, west) = (shelf.nodes(EAST), shelf.nodes(WEST));
        west.iter().for_each(|node| node.machine.stop(Death::Kill));
        shelf.add(EAST, 1).await?;
        let real = unmount(shelf, &east);
        west.iter().for_each(Node::start);
        pass_s(7).await;
        assert_eq!(shelf.client(WEST).status().await.map_err(violation)?.lost_files(WEST), 0);
        until_lost_files(shelf, WEST, 1).await?;

        // The copy cannot be finished, so it is not that which clears the mark.
        let hindrances = [Method::WriteBlock, Method::WriteBlocks]
            .map(|method| shelf.world.afflict(Route::everywhere(), Trouble::Censorship(method)));
        swap_disks(shelf, &east, &real);
        until_lost_files(shelf, WEST, 0).await?;
        assert!(shelf.backlog_bytes(WEST).await? > 0);
        hindrances.into_iter().for_each(|hindrance| shelf.world.mend(hindrance));
        Ok(())
    });
}

/// Has the west lose every file while its storage nodes are cut off from the east's. `rejoin` is awaited
/// when the cut has ended.
async fn lose_all_in_a_cut(shelf: &Shelf<'_>, rejoin: impl Future<Output = ()>) -> Outcome {
    shelf.add(EAST, 6).await?;
    shelf.client(EAST).sync_replicated("/").await.map_err(violation)?;
    let (whole, west) = (shelf.blocks(WEST), shelf.client(WEST));
    let cut = Route::between(storage(shelf, EAST), storage(shelf, WEST));
    let cut = shelf.world.afflict(cut, Trouble::Cut);
    unmount(shelf, &shelf.nodes(WEST));
    pass_s(600).await;
    until_health(shelf, WEST, |it| (it.lost_spans, it.suspect_volumes) == (6, 0)).await?;
    assert!(west.with_timeout(SHORT).sync_contents().await.is_err());
    shelf.world.mend(cut);
    rejoin.await;
    west.with_timeout(TIMEOUT).sync_contents().await.map_err(violation)?;
    assert_eq!(shelf.blocks(WEST), whole);
    Ok(())
}

fn storage(shelf: &Shelf, region: RegionId) -> Side {
    Side::of(shelf.nodes(region).iter().map(|node| &node.machine))
}

#[test]
fn a_lost_span_is_waited_for_while_another_region_may_have_it() {
    check(0..2, shape(2, 3), async |shelf| lose_all_in_a_cut(shelf, async {}).await);
}

#[test]
fn and_stays_lost_until_the_disks_have_taken_it() {
    check(0..2, shape(2, 3), async |shelf| {
        let hinder = async {
            let within = Route::between(storage(shelf, WEST), storage(shelf, WEST));
            let hindrance = shelf.world.afflict(within, Trouble::Censorship(Method::ReadBlock));
            pass_s(150).await;
            shelf.world.mend(hindrance);
        };
        lose_all_in_a_cut(shelf, hinder).await
    });
}

#[test]
fn a_copy_that_cannot_be_made_is_overdue_after_a_minute() {
    check(0..1, shape(2, 3), async |shelf| {
        let side = |region| storage(shelf, region);
        let cut = shelf.world.afflict(Route::between(side(EAST), side(WEST)), Trouble::Cut);
        let is_overdue = async || {
            let status = shelf.client(EAST).status().await.map_err(violation);
            status.map(|status| status.overdue_copy(WEST).is_some())
        };
        shelf.add(EAST, 1).await?;
        pass_s(50).await;
        assert!(!is_overdue().await?);
        pass_s(15).await;
        assert!(is_overdue().await?);
        shelf.world.mend(cut);
        shelf.until_copied(WEST).await?;
        pass_s(1).await;
        assert!(!is_overdue().await?);
        Ok(())
    });
}
