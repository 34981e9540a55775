//! Calls that get in each other's way.

use std::collections::BTreeSet;

use futures::future::try_join_all;
use parking_lot::Mutex;
use tidewater_protocol::FsError;
use tidewater_simulator::check::Violation;
use tidewater_simulator::cluster::Shape;
use tokio::time::sleep;

use crate::{EAST, WEST, check};

/// After `setup`, makes the `rivals` from one client each, within moments. Which of them succeed
/// must be one of `winners`, and each of those must turn up.
fn race(setup: &[&str], rivals: &[&str], winners: &[&[bool]]) {
    let seen = Mutex::new(BTreeSet::new());
    check(0..60, Shape::default(), async |cluster| {
        cluster.caller(EAST).await?.script(setup).await?;
        let rival = async |line: &&str| {
            let caller = cluster.caller(EAST).await?;
            sleep(cluster.world.draw_ms(0..30)).await;
            Ok::<_, Violation>(caller.call(*line).await.is_applied())
        };
        let applied = try_join_all(rivals.iter().map(rival)).await?;
        seen.lock().insert(applied);
        Ok(())
    });
    assert_eq!(seen.into_inner(), winners.iter().map(|it| it.to_vec()).collect());
}

const ONE_OR_THE_OTHER: &[&[bool]] = &[&[true, false], &[false, true]];

#[test]
fn two_moves_never_make_a_cycle() {
    race(&["mkdir /a", "mkdir /b"], &["mv /a /b/a", "mv /b /a/b"], ONE_OR_THE_OTHER);
}

#[test]
fn two_moves_that_share_no_name_never_make_a_cycle() {
    let setup =
        ["mkdir /a", "mkdir /a/x", "mkdir /a/x/in", "mkdir /b", "mkdir /b/y", "mkdir /b/y/in"];
    race(&setup, &["mv /a/x /b/y/in/x", "mv /b/y /a/x/in/y"], ONE_OR_THE_OTHER);
}

#[test]
fn rmdir_never_orphans_a_saved_file() {
    race(&["mkdir /a"], &["rmdir /a", "put /a/x 1"], ONE_OR_THE_OTHER);
}

#[test]
fn rmdir_never_orphans_what_moves_in() {
    race(&["mkdir /a", "put /x 1"], &["rmdir /a", "mv /x /a/x"], ONE_OR_THE_OTHER);
    race(&["mkdir /a", "mkdir /b"], &["rmdir /a", "mv /b /a/b"], ONE_OR_THE_OTHER);
}

#[test]
fn a_file_moves_to_only_one_of_two_places() {
    race(&["mkdir /a", "mkdir /b", "put /x 1"], &["mv /x /a/x", "mv /x /b/x"], ONE_OR_THE_OTHER);
}

#[test]
fn nobody_reads_or_writes_by_a_path_that_was_moved_away() {
    let calls = [
        "get /a/b/x",
        "stat /a/b",
        "ls /a/b",
        "put /a/b/y 2",
        "rm /a/b/x",
        "mkdir /a/b/c",
        "mv /a/b/x /x",
    ];
    check(0..8, Shape { regions: 2, ..Shape::default() }, async |cluster| {
        let region = cluster.world.pick(&[EAST, WEST]);
        let (mover, other) = (cluster.caller(region).await?, cluster.caller(region).await?);
        mover.script(&["mkdir /a", "mkdir /a/b", "put /a/b/x 1"]).await?;
        for call in calls {
            other.script(&["stat /a/b", "get /a/b/x"]).await?;
            mover.must("mv /a /away").await?;
            assert_eq!(other.call(call).await.result(), Some(&Err(FsError::NotFound)), "{call}");
            mover.must("mv /away /a").await?;
        }
        Ok(())
    });
}
