//! Links and copies that have more pieces than an entry repeats, after their home has come back from a backup.

use tidewater_protocol::planted::{Bug, plant};
use tidewater_simulator::cluster::Shape;

use crate::appending::append;
use crate::hard_links::copy;
use crate::lost_records::{FIRST, SECOND, back_up_at_rest, forgetful, prepare, two_sets};
use crate::restored_primary::restore;
use crate::{EAST, Outcome, Shelf, pass_s, run};

/// More spans than an entry repeats.
const LARGE_BYTES: usize = 17 << 20;

fn shape() -> Shape {
    forgetful(two_sets(1, 3))
}

/// Its extents are too many, and so are the bytes of the inline ones.
async fn write_log(shelf: &Shelf<'_>, path: &str) -> Vec<u8> {
    let mut text = vec![0; 5000];
    shelf.client(EAST).put(path, text.clone()).await.unwrap();
    for number in 1..10 {
        let more = vec![number; [5000, 1000][usize::from(number % 2)]];
        append(shelf, EAST, path, &more).await;
        text.extend(more);
    }
    text
}

/// Waits until blocks without a record would have been erased.
async fn is_kept(shelf: &Shelf<'_>, path: &str, text: &[u8]) -> Outcome {
    pass_s(120).await;
    let reader = shelf.cluster.caller(EAST).await?.client;
    assert!(reader.get(path).await.unwrap() == text);
    assert_eq!(reader.status().await.unwrap().broken_files(), 0);
    Ok(())
}

#[test]
fn a_copy_of_a_young_large_file_is_kept_until_it_is_removed() {
    run(0..1, shape(), async |shelf| {
        let (east, backup) = (shelf.client(EAST), prepare(shelf, FIRST).await);
        east.put("/home/f", vec![7; LARGE_BYTES]).await.unwrap();
        copy(east, "/home/f", "/away/f").await.unwrap();
        shelf.cluster.until_at_rest().await?;
        restore(shelf.cluster, backup).await;
        is_kept(shelf, "/away/f", &vec![7; LARGE_BYTES]).await?;
        east.remove("/away/f").await.unwrap();
        shelf.until("no block is left", || shelf.blocks(EAST).is_empty()).await
    });
}

#[test]
fn a_young_large_original_that_was_moved_away_outlives_its_copy() {
    // The pass meets the two in either order.
    for (original, other) in [("/away/a", "/away/b"), ("/away/b", "/away/a")] {
        run(0..1, shape(), async |shelf| {
            let (east, backup) = (shelf.client(EAST), prepare(shelf, FIRST).await);
            east.put("/home/f", vec![7; LARGE_BYTES]).await.unwrap();
            copy(east, "/home/f", other).await.unwrap();
            east.rename("/home/f", original).await.unwrap();
            shelf.cluster.until_at_rest().await?;
            restore(shelf.cluster, backup).await;
            pass_s(20).await;
            east.remove(other).await.unwrap();
            is_kept(shelf, original, &vec![7; LARGE_BYTES]).await
        });
    }
}

#[test]
fn the_pieces_follow_a_copy_through_moves_and_a_restore_and_outlast_its_old_versions() {
    for home in [FIRST, SECOND] {
        run(0..2, shape(), async |shelf| {
            let (east, backup) = (shelf.client(EAST), prepare(shelf, home).await);
            let text = write_log(shelf, "/home/f").await;
            copy(east, "/home/f", "/home/a").await.unwrap();
            for (from, to) in [("home/a", "away/b"), ("away/b", "home/c"), ("home/c", "away/d")] {
                east.rename(format!("/{from}"), format!("/{to}")).await.unwrap();
            }
            pass_s(20).await;
            east.rename("/away/d", "/away/e").await.unwrap();
            pass_s(20).await;
            east.chmod("/away/e", 0o600).await.unwrap();
            east.remove("/away/e").await.unwrap();
            east.restore("/away/e").await.unwrap();
            pass_s(20).await;
            shelf.cluster.until_at_rest().await?;
            restore(shelf.cluster, backup).await;
            is_kept(shelf, "/away/e", &text).await
        });
    }
}

#[test]
fn a_link_of_an_old_log_has_its_shares_again() {
    run(0..2, shape(), async |shelf| {
        let east = shelf.client(EAST);
        prepare(shelf, SECOND).await;
        let text = write_log(shelf, "/home/f").await;
        let backup = back_up_at_rest(shelf, shelf.cluster.voters(SECOND.into())).await;
        east.link("/home/f", "/away/f").await.unwrap();
        shelf.cluster.until_at_rest().await?;
        restore(shelf.cluster, backup).await;
        pass_s(20).await;
        east.remove("/home/f").await.unwrap();
        is_kept(shelf, "/away/f", &text).await
    });
}

#[test]
fn what_stays_unreadable_is_counted_until_it_is_purged() {
    run(0..1, shape(), async |shelf| {
        let east = shelf.client(EAST);
        prepare(shelf, SECOND).await;
        write_log(shelf, "/home/old").await;
        let backup = back_up_at_rest(shelf, shelf.cluster.voters(SECOND.into())).await;
        east.put("/home/large", vec![7; LARGE_BYTES]).await.unwrap();
        east.put("/home/small", vec![7; 5000]).await.unwrap();
        write_log(shelf, "/home/log").await;
        for name in ["large", "small", "log", "old"] {
            east.rename(format!("/home/{name}"), format!("/away/{name}")).await.unwrap();
        }
        shelf.cluster.until_at_rest().await?;
        restore(shelf.cluster, backup).await;
        for (left, name) in [(2, "large"), (1, "log"), (0, "small")] {
            pass_s(30).await;
            let status = east.status().await.unwrap();
            assert_eq!((status.broken_files(), status.is_being_mended()), (left, false));
            east.remove(format!("/away/{name}")).await.unwrap();
        }
        Ok(())
    });
}

/// A limit: it is part of the loss that the operator has accepted.
#[test]
fn a_link_whose_list_of_pieces_takes_over_a_mebibyte_is_counted_as_broken() {
    run(0..1, shape(), async |shelf| {
        let (east, backup) = (shelf.client(EAST), prepare(shelf, FIRST).await);
        write_log(shelf, "/home/f").await;
        // That takes tens of thousands of spans.
        plant(Some(Bug::NoRoomForLongJoin));
        east.link("/home/f", "/away/f").await.unwrap();
        shelf.cluster.until_at_rest().await?;
        plant(None);
        restore(shelf.cluster, backup).await;
        pass_s(20).await;
        assert!(east.get("/away/f").await.is_err());
        assert_eq!(east.status().await.unwrap().broken_files(), 1);
        Ok(())
    });
}
