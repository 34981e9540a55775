//! A reader keeps the version that it opened, long after the retention period.

use std::time::Duration;

use tidewater_client::Reader;
use tidewater_protocol::read::NameOpenFiles;
use tidewater_protocol::registry::StoragePolicy;
use tidewater_protocol::{ClientId, ClusterMap, FileId, NodeKind, RegionId, Role, Time, User};
use tidewater_simulator::check::Violation;
use tidewater_simulator::cluster::{Caller, Shape};
use tidewater_simulator::sim::{Death, Route, Side, Trouble};

use crate::absent_regions::until_empty;
use crate::appending::append;
use crate::copying::cut_off;
use crate::shelf::{contents, violation};
use crate::{EAST, Outcome, Shelf, WEST, check, pass_s, shape};

const RETENTION: Duration = Duration::from_secs(4);

/// Opens a plain file, one with a tail, and one that is inline but for its tail.
async fn open_three(shelf: &Shelf<'_>, region: RegionId) -> Vec<(Reader, Vec<u8>)> {
    let (east, mut open) = (shelf.client(EAST), Vec::new());
    let parts = [[contents(2), "".into()], [contents(1), contents(2)], ["a".into(), contents(1)]];
    for (number, [body, tail]) in parts.into_iter().enumerate() {
        let path = format!("/{number}/open");
        east.put(path.as_str(), body.clone()).await.unwrap();
        if !tail.is_empty() {
            append(shelf, EAST, &path, &tail).await;
        }
        east.sync_replicated(path.as_str()).await.unwrap();
        shelf.client(region).sync().await.unwrap();
        open.push((shelf.client(region).open(path.as_str()).await.unwrap(), [body, tail].concat()));
    }
    open
}

/// Their names go on other shards than their homes.
async fn take_names(shelf: &Shelf<'_>) {
    for from in ["/0/open", "/1/open", "/2/open"] {
        shelf.client(EAST).rename(from, "/3/open").await.unwrap();
    }
    shelf.client(EAST).remove("/3/open").await.unwrap();
}

/// Each is whole, and gives up its room once it is closed.
pub async fn read_and_close(shelf: &Shelf<'_>, open: Vec<(Reader, Vec<u8>)>) -> Outcome {
    for (mut reader, bytes) in open {
        assert!(reader.read_to_end().await.map_err(violation)? == bytes);
    }
    until_empty(shelf, EAST).await?;
    until_empty(shelf, WEST).await
}

#[test]
fn open_files_are_kept_through_changes_of_leader() {
    check(0..2, Shape { retention: RETENTION, ..shape(2, 6) }, async |shelf| {
        let mut open = open_three(shelf, EAST).await;
        take_names(shelf).await;
        open.extend(open_three(shelf, WEST).await);
        take_names(shelf).await;
        for voter in shelf.cluster.nodes(EAST, NodeKind::Meta) {
            voter.machine.stop(Death::Kill);
            pass_s(15).await;
            voter.start();
            pass_s(5).await;
        }
        shelf.until_sound(EAST).await?;
        read_and_close(shelf, open).await
    });
}

#[test]
fn open_files_are_read_in_a_cut_and_kept_after_it() {
    check(0..3, Shape { retention: RETENTION, ..shape(2, 6) }, async |shelf| {
        let open = open_three(shelf, WEST).await;
        let cut = cut_off(shelf, WEST);
        take_names(shelf).await;
        pass_s(60).await;
        assert!(open[0].0.read_at(0, 9).await.map_err(violation)? == open[0].1[..9]);
        shelf.world.mend(cut);
        pass_s(40).await;
        read_and_close(shelf, open).await
    });
}

#[test]
fn open_files_cost_nothing_at_first_and_are_kept_when_the_retention_is_shortened() {
    check(0..3, shape(2, 6), async |shelf| {
        let open = open_three(shelf, WEST).await;
        take_names(shelf).await;
        let at_first = shelf.client(WEST).requests();
        pass_s(1).await;
        let requests = shelf.client(WEST).requests();
        assert!(requests <= at_first + 1, "to name them to a node takes one call");
        pass_s(30).await;
        assert_eq!(shelf.client(WEST).requests(), requests);
        let retention = Duration::from_secs(1);
        shelf.cluster.set_map(ClusterMap { retention, ..shelf.cluster.map() }).await?;
        pass_s(30).await;
        read_and_close(shelf, open).await
    });
}

#[test]
fn a_client_that_has_gone_keeps_nothing() {
    check(0..1, Shape { retention: RETENTION, ..shape(2, 6) }, async |shelf| {
        let caller = shelf.cluster.caller(EAST).await?;
        caller.client.put("/file", contents(2)).await.map_err(violation)?;
        let _open = caller.client.open("/file").await.map_err(violation)?;
        caller.client.remove("/file").await.map_err(violation)?;
        pass_s(30).await;
        assert!(!shelf.blocks(EAST).is_empty());
        caller.machine.stop(Death::Kill);
        until_empty(shelf, EAST).await
    });
}

/// Whichever node the reader keeps to is cut off in its turn. That node still answers, and the others move the tide mark on.
#[test]
fn open_files_are_kept_while_one_metadata_node_has_no_route_to_the_primary() {
    check(0..2, Shape { retention: RETENTION, learners: 3, ..shape(2, 6) }, async |shelf| {
        for learner in shelf.cluster.nodes(WEST, NodeKind::Meta) {
            let open = open_three(shelf, WEST).await;
            take_names(shelf).await;
            let route = Route::between(Side::of([&learner.machine]), Side::Region(EAST));
            let cut = shelf.world.afflict(route, Trouble::Cut);
            pass_s(40).await;
            shelf.world.mend(cut);
            read_and_close(shelf, open).await?;
        }
        Ok(())
    });
}

/// Has a client of its own open a file for a second. That is too short for a pin, with the retention of [`lasting`].
async fn open_briefly<'a>(
    shelf: &Shelf<'a>,
    region: RegionId,
) -> Result<(Caller<'a>, Vec<(Reader, Vec<u8>)>), Violation> {
    shelf.client(EAST).put("/file", contents(2)).await.map_err(violation)?;
    shelf.client(EAST).sync_replicated("/file").await.map_err(violation)?;
    let caller = shelf.cluster.caller(region).await?;
    caller.client.sync().await.map_err(violation)?;
    let reader = caller.client.open("/file").await.map_err(violation)?;
    pass_s(1).await;
    Ok((caller, vec![(reader, contents(2).into())]))
}

fn lasting() -> Shape {
    Shape { retention: Duration::from_secs(20), learners: 3, ..shape(2, 6) }
}

#[test]
fn the_open_files_of_a_client_that_is_stopped_or_cut_off_are_kept() {
    check(0..2, lasting(), async |shelf| {
        for (region, is_cut) in [(EAST, false), (WEST, false), (EAST, true), (WEST, true)] {
            let (caller, open) = open_briefly(shelf, region).await?;
            let route = Route::between(Side::of([&caller.machine]), Side::Rest);
            let cut = is_cut.then(|| shelf.world.afflict(route, Trouble::Cut));
            caller.machine.set_paused(!is_cut);
            shelf.client(EAST).remove("/file").await.map_err(violation)?;
            pass_s(60).await;
            cut.into_iter().for_each(|cut| shelf.world.mend(cut));
            caller.machine.set_paused(false);
            pass_s(40).await;
            read_and_close(shelf, open).await?;
        }
        Ok(())
    });
}

#[test]
fn one_users_long_lists_do_not_hold_up_the_pins_of_others() {
    check(0..1, Shape { shards: 1, learners: 1, ..lasting() }, async |shelf| {
        let user = User { uid: 1002, gid: 200, groups: Vec::new() };
        let mallory = shelf.cluster.caller_as(WEST, Role::ReadOnly(user)).await?.client;
        let (map, node) = (mallory.map(), shelf.cluster.nodes(WEST, NodeKind::Meta)[0].id);
        let (node, home) = (mallory.peers().at(&map.nodes[&node].address), map.shards.all().next());
        for list in 0..4 {
            // They sort before any real id.
            let made_up = |n| FileId::new(home.unwrap(), Time::ZERO, list << 16 | n);
            let files = (0..65_000).map(made_up).collect();
            node.call(&NameOpenFiles { client: ClientId(list), files, instant: None, serial: 0 })
                .await
                .unwrap();
        }
        let (caller, open) = open_briefly(shelf, WEST).await?;
        caller.machine.set_paused(true);
        shelf.client(EAST).remove("/file").await.map_err(violation)?;
        pass_s(60).await;
        caller.machine.set_paused(false);
        read_and_close(shelf, open).await
    });
}

#[test]
fn a_client_whose_machine_is_gone_keeps_its_files_no_longer_than_the_grace() {
    let care = StoragePolicy { region_grace: Duration::from_secs(60), ..Shape::default().care };
    check(0..1, Shape { care, ..lasting() }, async |shelf| {
        let (caller, _open) = open_briefly(shelf, EAST).await?;
        caller.machine.stop(Death::PowerCut);
        shelf.client(EAST).remove("/file").await.map_err(violation)?;
        pass_s(60).await;
        assert!(!shelf.blocks(EAST).is_empty());
        until_empty(shelf, EAST).await
    });
}

/// Every connection of the client is broken, so no node can announce a map to it.
async fn restart_each_metadata_node(shelf: &Shelf<'_>) {
    for learner in shelf.cluster.nodes(WEST, NodeKind::Meta) {
        learner.machine.stop(Death::Kill);
        learner.start();
        pass_s(3).await;
    }
}

#[test]
fn open_files_are_kept_when_the_retention_is_shortened_just_after_their_node_restarted() {
    check(0..3, Shape { learners: 3, ..shape(2, 6) }, async |shelf| {
        let (_caller, open) = open_briefly(shelf, WEST).await?;
        shelf.client(EAST).remove("/file").await.map_err(violation)?;
        restart_each_metadata_node(shelf).await;
        let retention = Duration::from_secs(1);
        shelf.cluster.set_map(ClusterMap { retention, ..shelf.cluster.map() }).await?;
        pass_s(30).await;
        read_and_close(shelf, open).await
    });
}

#[test]
fn a_stopped_client_whose_node_restarts_keeps_a_removed_file() {
    check(0..1, lasting(), async |shelf| {
        let (caller, open) = open_briefly(shelf, WEST).await?;
        caller.machine.set_paused(true);
        shelf.client(EAST).remove("/file").await.map_err(violation)?;
        restart_each_metadata_node(shelf).await;
        pass_s(60).await;
        caller.machine.set_paused(false);
        read_and_close(shelf, open).await
    });
}

#[test]
fn a_node_that_returns_keeps_nothing_for_a_client_that_turned_to_another_and_ended() {
    check(0..1, lasting(), async |shelf| {
        let learners = shelf.cluster.nodes(WEST, NodeKind::Meta);
        for spared in &learners {
            let (caller, _open) = open_briefly(shelf, WEST).await?;
            let others = || learners.iter().filter(|it| it.id != spared.id);
            others().for_each(|it| it.machine.stop(Death::Kill));
            pass_s(10).await;
            caller.machine.stop(Death::Kill);
            others().for_each(|it| it.start());
            shelf.client(EAST).remove("/file").await.map_err(violation)?;
            until_empty(shelf, EAST).await?;
        }
        Ok(())
    });
}

#[test]
fn a_long_file_is_kept_for_a_client_that_is_stopped_as_its_open_returns() {
    check(0..2, lasting(), async |shelf| {
        let bytes = contents(2).repeat(4);
        shelf.client(EAST).put("/file", bytes.clone()).await.map_err(violation)?;
        let caller = shelf.cluster.caller(EAST).await?;
        let reader = caller.client.open("/file").await.map_err(violation)?;
        caller.machine.set_paused(true);
        shelf.client(EAST).remove("/file").await.map_err(violation)?;
        pass_s(60).await;
        caller.machine.set_paused(false);
        read_and_close(shelf, vec![(reader, bytes)]).await
    });
}
