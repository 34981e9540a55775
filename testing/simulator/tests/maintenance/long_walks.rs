//! A walk at one instant outlasts the retention period, within bounds, and says so when it cannot.

use std::time::Duration;

use tidewater_client::{Client, Error};
use tidewater_protocol::registry::StoragePolicy;
use tidewater_protocol::{NodeKind, RegionId};
use tidewater_simulator::check::Violation;
use tidewater_simulator::cluster::{Caller, Shape};
use tidewater_simulator::sim::Death;

use crate::absent_regions::until_empty;
use crate::shelf::{contents, violation};
use crate::{EAST, Shelf, WEST, check, pass_s, run, shape};

fn hasty() -> Shape {
    Shape { retention: Duration::from_secs(3), ..shape(2, 3) }
}

/// Begins a walk in `region`, and removes a directory that it has yet to reach.
async fn begin<'a>(shelf: &Shelf<'a>, region: RegionId) -> Result<(Caller<'a>, Client), Violation> {
    let (east, caller) = (shelf.client(EAST), shelf.cluster.caller(region).await?);
    east.make_dir("/0/dir", 0o777).await.map_err(violation)?;
    east.put("/0/dir/file", contents(2)).await.map_err(violation)?;
    caller.client.sync().await.map_err(violation)?;
    let snapshot = caller.client.snapshot().await.map_err(violation)?;
    east.remove("/0/dir/file").await.map_err(violation)?;
    east.remove_dir("/0/dir").await.map_err(violation)?;
    pass_s(1).await;
    Ok((caller, snapshot))
}

#[test]
fn a_stopped_walk_finishes_at_its_instant_and_then_gives_the_room_back() {
    for region in [EAST, WEST] {
        check(0..2, hasty(), async |shelf| {
            let (caller, snapshot) = begin(shelf, region).await?;
            caller.machine.set_paused(true);
            pass_s(60).await;
            caller.machine.set_paused(false);
            for voter in shelf.cluster.nodes(EAST, NodeKind::Meta) {
                voter.machine.stop(Death::Kill);
                voter.start();
                pass_s(10).await;
            }
            assert_eq!(snapshot.list_tree("/0").await.map_err(violation)?.value.len(), 2);
            assert!(snapshot.get("/0/dir/file").await.map_err(violation)? == contents(2));
            drop(snapshot);
            until_empty(shelf, EAST).await?;
            until_empty(shelf, WEST).await
        });
    }
}

#[test]
fn a_walk_keeps_room_no_longer_than_the_grace_and_then_gives_the_true_reason() {
    let care = StoragePolicy { region_grace: Duration::from_secs(30), ..hasty().care };
    check(0..2, Shape { care, ..hasty() }, async |shelf| {
        let (_caller, snapshot) = begin(shelf, EAST).await?;
        pass_s(20).await;
        assert!(!shelf.blocks(EAST).is_empty());
        until_empty(shelf, EAST).await?;
        assert_eq!(snapshot.list_tree("/0").await.unwrap_err(), Error::InstantLost);
        assert_eq!(snapshot.stat("/0/dir/file").await.unwrap_err(), Error::InstantLost);
        Ok(())
    });
}

#[test]
fn a_stopped_walk_keeps_no_room_from_a_writer_on_disks_that_are_nearly_full() {
    let shape = Shape { retention: Duration::from_secs(3), disk_bytes: 16 << 20, ..shape(1, 3) };
    run(0..1, shape, async |shelf| {
        let (east, mut files) = (shelf.client(EAST), 0);
        let is_nearly_full = async || {
            let space = east.space().await.unwrap();
            space.used_bytes > space.capacity_bytes / 100 * 86
        };
        while !is_nearly_full().await {
            east.put(format!("/0/{files}"), vec![7; 256 << 10]).await.map_err(violation)?;
            files += 1;
            pass_s(3).await;
        }
        let _walk = east.snapshot().await.map_err(violation)?;
        for number in 0..files {
            east.remove(format!("/0/{number}")).await.map_err(violation)?;
        }
        pass_s(60).await;
        east.put("/0/new", vec![7; 3 << 20]).await.map(drop).map_err(violation)
    });
}
