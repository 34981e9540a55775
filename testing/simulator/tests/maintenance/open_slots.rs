//! The lookup of an open names a long file, and that keeps it as well as a list of open files would.

use std::time::Duration;

use futures::future::try_join_all;
use tidewater_client::Reader;
use tidewater_protocol::format::Level;
use tidewater_protocol::{NodeKind, RegionId};
use tidewater_simulator::check::Violation;
use tidewater_simulator::cluster::{Caller, Shape};
use tidewater_simulator::sim::{Death, Route, Side, Trouble};
use tokio::time::{Instant, sleep};

use crate::absent_regions::until_empty;
use crate::open_files::read_and_close;
use crate::shelf::{contents, violation};
use crate::{EAST, Outcome, Shelf, WEST, check, pass_s, shape};

/// The first is looked up by its path, and the second in a directory whose id is known.
const PATHS: [&str; 2] = ["/0/file", "/file"];

fn brief() -> Shape {
    Shape { retention: Duration::from_secs(4), learners: 3, ..shape(2, 6) }
}

fn long() -> Vec<u8> {
    contents(2).repeat(4)
}

/// Saves a long file, and returns a new client that can see it. One that `is_warm` reads by datagram.
async fn prepare<'a>(
    shelf: &Shelf<'a>,
    region: RegionId,
    path: &str,
    is_warm: bool,
) -> Result<Caller<'a>, Violation> {
    shelf.client(EAST).put(path, long()).await.map_err(violation)?;
    shelf.client(EAST).sync_replicated(path).await.map_err(violation)?;
    let caller = shelf.cluster.caller(region).await?;
    caller.client.sync().await.map_err(violation)?;
    for _ in 0..if is_warm { 8 } else { 0 } {
        caller.client.stat("/1/missing").await.unwrap_err();
        sleep(Duration::from_millis(50)).await;
    }
    Ok(caller)
}

/// Removes the file of a client that is stopped, which must find it whole five retention periods later.
async fn outlast(shelf: &Shelf<'_>, caller: &Caller<'_>, path: &str, reader: Reader) -> Outcome {
    shelf.client(EAST).remove(path).await.map_err(violation)?;
    pass_s(20).await;
    for region in [EAST, WEST] {
        let nodes = shelf.cluster.nodes(region, NodeKind::Meta);
        nodes.iter().filter(|it| !it.machine.is_running()).for_each(|it| it.start());
    }
    caller.machine.set_paused(false);
    read_and_close(shelf, vec![(reader, long())]).await
}

/// Each node dies in its turn, so some clients lose the very node that has answered them.
fn check_a_death_at_each_open(shape: Shape, is_warm: bool) {
    check(0..2, shape, async |shelf| {
        for (region, path) in [EAST, WEST].into_iter().zip(PATHS) {
            for node in shelf.cluster.nodes(region, NodeKind::Meta) {
                let caller = prepare(shelf, region, path, is_warm).await?;
                let reader = caller.client.open(path).await.map_err(violation)?;
                caller.machine.set_paused(true);
                node.machine.stop(Death::PowerCut);
                outlast(shelf, &caller, path, reader).await?;
            }
        }
        Ok(())
    });
}

#[test]
fn a_file_is_kept_if_its_client_stops_and_any_node_dies_as_an_open_by_datagram_returns() {
    check_a_death_at_each_open(brief(), true);
}

#[test]
fn a_file_is_kept_if_its_client_stops_and_any_node_dies_as_an_open_over_a_connection_returns() {
    check_a_death_at_each_open(brief(), false);
}

#[test]
fn a_file_is_kept_likewise_before_an_upgrade_is_finalized() {
    check_a_death_at_each_open(Shape { level: Level::BASE, ..brief() }, true);
}

#[test]
fn a_file_is_kept_if_its_client_stops_at_once_and_the_whole_set_restarts() {
    check(0..2, brief(), async |shelf| {
        let caller = prepare(shelf, WEST, PATHS[0], true).await?;
        let reader = caller.client.open(PATHS[0]).await.map_err(violation)?;
        caller.machine.set_paused(true);
        pass_s(1).await;
        for node in shelf.cluster.nodes(WEST, NodeKind::Meta) {
            node.machine.stop(Death::Kill);
            node.start();
        }
        outlast(shelf, &caller, PATHS[0], reader).await
    });
}

/// They are more than the client has slots.
#[test]
fn files_that_are_opened_together_or_among_other_lookups_are_all_kept() {
    check(0..2, brief(), async |shelf| {
        let paths = Vec::from_iter((0..10).map(|number| format!("/0/file-{number}")));
        for path in &paths[1..] {
            shelf.client(EAST).put(path.as_str(), long()).await.map_err(violation)?;
        }
        let caller = prepare(shelf, EAST, &paths[0], true).await?;
        let opens = paths.iter().map(|it| caller.client.open(it.as_str()));
        let readers = try_join_all(opens).await.map_err(violation)?;
        caller.client.stat(paths[0].as_str()).await.map_err(violation)?;
        assert!(caller.client.open("/missing").await.is_err());
        caller.machine.set_paused(true);
        for path in &paths {
            shelf.client(EAST).remove(path.as_str()).await.map_err(violation)?;
        }
        pass_s(20).await;
        caller.machine.set_paused(false);
        read_and_close(shelf, readers.into_iter().map(|it| (it, long())).collect()).await
    });
}

#[test]
fn a_client_that_is_killed_as_its_open_returns_or_after_a_stop_keeps_nothing() {
    check(0..2, brief(), async |shelf| {
        for (is_warm, stop_s) in [(true, 0), (false, 0), (true, 10), (false, 10)] {
            let caller = prepare(shelf, EAST, PATHS[0], is_warm).await?;
            let _reader = caller.client.open(PATHS[0]).await.map_err(violation)?;
            caller.machine.set_paused(true);
            shelf.client(EAST).remove(PATHS[0]).await.map_err(violation)?;
            pass_s(stop_s).await;
            caller.machine.stop(Death::Kill);
            until_empty(shelf, EAST).await?;
        }
        Ok(())
    });
}

#[test]
fn a_closed_file_is_not_kept_for_an_idle_client_though_datagrams_are_lost() {
    check(0..4, brief(), async |shelf| {
        let caller = prepare(shelf, EAST, PATHS[0], true).await?;
        let everywhere = Route::between(Side::Region(EAST), Side::Region(EAST));
        let loss = shelf.world.afflict(everywhere, Trouble::DatagramLoss(0.3));
        for _ in 0..5 {
            caller.client.open(PATHS[0]).await.map_err(violation)?;
        }
        pass_s(2).await;
        shelf.world.mend(loss);
        shelf.client(EAST).remove(PATHS[0]).await.map_err(violation)?;
        until_empty(shelf, EAST).await
    });
}

#[test]
fn an_open_takes_one_request_and_only_the_last_close_takes_another() {
    check(0..2, brief(), async |shelf| {
        for (region, path) in [EAST, WEST].into_iter().zip(PATHS) {
            let caller = prepare(shelf, region, path, true).await?;
            let client = &caller.client;
            // The first open also learns where the file's bytes are.
            client.open(path).await.map_err(violation)?;
            sleep(Duration::from_millis(600)).await;
            let (before, began) = (client.requests(), Instant::now());
            for _ in 0..10 {
                client.open(path).await.map_err(violation)?;
                client.stat(path).await.map_err(violation)?;
            }
            client.open(path).await.map_err(violation)?;
            assert_eq!(client.requests() - before, 21);
            assert!(began.elapsed() < Duration::from_millis(200), "an open waited for a timeout");
            pass_s(10).await;
            assert_eq!(client.requests() - before, 22);
            shelf.client(EAST).remove(path).await.map_err(violation)?;
        }
        Ok(())
    });
}
