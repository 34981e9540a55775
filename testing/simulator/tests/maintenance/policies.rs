//! Single hazards of directory policies. `random_policies` mixes them with everything else.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::{join, join_all};
use tidewater_client::{Client, FsError, Listed, Onto, Policies, Quotas, User};
use tidewater_protocol::planted::{self, Bug};
use tidewater_protocol::policy::{Expiry, Policy, PolicyChange, RegionSet};
use tidewater_protocol::quota::PurgeScope;
use tidewater_protocol::{FileId, NodeKind, RegionId, Role};
use tidewater_simulator::check::Violation;
use tidewater_simulator::cluster::{Cluster, Shape, TIMEOUT};
use tidewater_simulator::sim::{Death, Detail, World};
use tokio::time::sleep;

use crate::appending::append;
use crate::hard_links::copy;
use crate::lost_records::{SECOND, back_up_at_rest, prepare, two_sets};
use crate::restored_primary::{rebuild_the_west, restore};
use crate::shelf::{contents, violation};
use crate::snapshots::forgetful;
use crate::{EAST, Outcome, Shelf, WEST, pass_s, run, run_as_admin, shape};

/// The records of which `region` has any block.
pub fn stored_in(shelf: &Shelf, region: RegionId) -> BTreeSet<FileId> {
    let id = |name: &String| {
        let hex = name.rsplit('/').next().and_then(|it| it.split('.').next()).unwrap();
        FileId(u128::from_str_radix(hex, 16).unwrap().to_be_bytes())
    };
    shelf.blocks(region).iter().map(id).collect()
}

/// With `bug` planted, one of the first seeds of the scenario must fail with that symptom.
pub fn catches(bug: Bug, symptom: &str, shape: Shape, scenario: impl AsyncFn(&Shelf) -> Outcome) {
    planted::plant(Some(bug));
    let is_caught = (0..8).any(|seed| {
        let report = World::run(seed, Detail::from_environment(), async |world| {
            let cluster = Cluster::found(world, shape.clone()).await?;
            scenario(&Shelf::new(&cluster, &Role::Admin).await?).await
        });
        report.result.is_err_and(|it| it.0.contains(symptom))
    });
    planted::plant(None);
    assert!(is_caught, "{bug:?} went unnoticed");
}

async fn set(client: &Client, path: &str, policy: Policy) {
    let time = Policies::of(client).change(path, PolicyChange::Set(policy)).await.unwrap();
    Policies::of(client).until_spread(time).await.unwrap();
}

const SCRATCH: Policy = Policy { regions: Some(RegionSet::NONE), expiry: None };

fn expiring(seconds: u64) -> Policy {
    Policy { regions: None, expiry: Some(Expiry::After(Duration::from_secs(seconds))) }
}

async fn put(client: &Client, path: &str) -> FileId {
    client.replace(path, contents(0)).await.unwrap().value
}

async fn count(client: &Client, dir: &str) -> usize {
    client.list(dir).await.unwrap().entries.len()
}

/// `/0/wide` was in both regions, and `/0/single` in one. Each is replaced by a file that is kept in one.
async fn replace_in_scratch(shelf: &Shelf<'_>) -> Outcome {
    let east = shelf.client(EAST);
    let (wide, linked) = (put(east, "/0/wide").await, put(east, "/0/linked").await);
    set(east, "/0", SCRATCH).await;
    let single = put(east, "/0/single").await;
    for path in ["/0/wide", "/0/single", "/0/linked"] {
        put(east, "/0/next").await;
        east.rename("/0/next", path).await.unwrap();
    }
    // This replacement is purged, but its bytes live on in one region.
    append(shelf, EAST, "/0/linked", &contents(0)).await;
    copy(east, "/0/linked", "/0/copy").await.unwrap();
    east.remove("/0/linked").await.unwrap();
    // And this one is moved, of which no trace is left after the retention.
    east.rename("/0/wide", "/0/moved").await.unwrap();
    pass_s(10).await;
    shelf.until("a version is released", || !stored_in(shelf, EAST).contains(&single)).await?;
    Quotas::of(east).purge(PurgeScope::Everywhere, None, east.seen()).await.unwrap();
    pass_s(20).await;
    if !stored_in(shelf, WEST).is_superset(&[wide, linked].into()) {
        return Err(Violation("two copies have given way to one".into()));
    }
    east.rename("/0/moved", "/1/published").await.unwrap();
    east.rename("/0/copy", "/1/copy").await.unwrap();
    shelf
        .until("the others are too", || stored_in(shelf, WEST).is_disjoint(&[wide, linked].into()))
        .await
}

#[test]
fn one_copy_of_a_replacement_releases_only_a_version_that_wanted_one() {
    run_as_admin(0..2, forgetful(2), replace_in_scratch);
    catches(Bug::ReleaseForOneCopy, "given way", forgetful(2), replace_in_scratch);
}

#[test]
fn a_purge_drops_the_copies_of_every_widening() {
    run(0..2, forgetful(3), async |shelf| {
        let east = shelf.client(EAST);
        set(east, "/0", SCRATCH).await;
        set(east, "/1", Policy { regions: Some(RegionSet::only(WEST)), expiry: None }).await;
        let hold = crate::copying::hold_copying(shelf).await;
        put(east, "/0/f").await;
        for (from, to) in [("/0/f", "/1/f"), ("/1/f", "/2/f")] {
            let time = east.rename(from, to).await.unwrap();
            Policies::of(east).until_queued(time).await.unwrap();
        }
        for region in [WEST, crate::NORTH] {
            assert_eq!(shelf.backlog_bytes(region).await?, contents(0).len() as u64);
        }
        east.remove("/2/f").await.unwrap();
        for region in [WEST, crate::NORTH] {
            shelf.until_copied(region).await?;
        }
        shelf.world.mend(hold);
        crate::snapshots::until_no_block_is_left(shelf).await
    });
}

#[test]
fn files_and_directories_that_are_made_during_a_move_out_of_scratch_get_all_regions() {
    run(0..6, two_sets(2, 3), async |shelf| {
        let (east, is_over) = (shelf.client(EAST), Cell::new(false));
        set(east, "/0", SCRATCH).await;
        let top = east.make_dir_all("/0/job/deep", 0o777).await.unwrap().value;
        // More than a sweep takes at once, and a tail of more extents than a home reads at once.
        let is_long = shelf.world.seed() == 0;
        for number in 0..if is_long { 300 } else { 0 } {
            put(east, &format!("/0/job/deep/{number}")).await;
            append(shelf, EAST, "/0/job/log", &contents(0)).await;
        }
        let write = async |writer: u64| {
            let (client, mut dir) = (shelf.cluster.caller(EAST).await.unwrap().client, top);
            for number in (0..).take_while(|_| !is_over.get()) {
                let name = format!("{writer}-{number}");
                match number % 4 {
                    0 => dir = client.make_dir((dir, &name), 0o777).await.unwrap().value,
                    1 => _ = client.put((dir, &name), contents(0)).await.unwrap(),
                    _ => {
                        client.put((dir, &name), contents(0)).await.unwrap();
                        client.rename((dir, &name), (top, &name)).await.unwrap();
                    }
                }
            }
        };
        let publish = async {
            sleep(shelf.world.draw_ms(100..400)).await;
            east.rename("/0/job", "/1/job").await.unwrap();
            pass_s(1).await;
            is_over.set(true);
        };
        join(join_all((0..3).map(write)), publish).await;
        shelf.client(WEST).sync_contents().await.unwrap();
        assert_eq!(stored_in(shelf, WEST), stored_in(shelf, EAST));
        Ok(())
    });
}

#[test]
fn a_home_that_has_lost_a_widening_is_told_again() {
    run(0..2, two_sets(2, 3), async |shelf| {
        let east = shelf.client(EAST);
        prepare(shelf, SECOND).await;
        set(east, "/home", SCRATCH).await;
        set(east, "/away", SCRATCH).await;
        let file = put(east, "/home/f").await;
        east.rename("/home/f", "/away/f").await.unwrap();
        let backup = back_up_at_rest(shelf, shelf.cluster.voters(SECOND.into())).await;
        let hold = crate::copying::hold_copying(shelf).await;
        let time = Policies::of(east).change("/away", PolicyChange::Remove).await.unwrap();
        Policies::of(east).until_queued(time).await.unwrap();
        restore(shelf.cluster, backup).await;
        rebuild_the_west(shelf.cluster).await?;
        shelf.world.mend(hold);
        shelf.until("it is copied", || stored_in(shelf, WEST).contains(&file)).await
    });
}

#[test]
fn neither_readers_nor_the_scrub_nor_repair_store_a_file_that_is_kept_elsewhere() {
    run(0..2, forgetful(2), async |shelf| {
        let (east, west) = (shelf.client(EAST), shelf.client(WEST));
        set(east, "/0", SCRATCH).await;
        let (_, wide) = (put(east, "/0/f").await, put(east, "/1/f").await);
        west.sync_contents().await.unwrap();
        assert_eq!(west.get("/0/f").await.unwrap(), contents(0));
        pass_s(70).await;
        assert_eq!(stored_in(shelf, WEST), [wide].into());
        for node in shelf.nodes(WEST) {
            shelf.destroy(&node);
            node.start();
        }
        shelf.until("the west is rebuilt", || stored_in(shelf, WEST).contains(&wide)).await?;
        shelf.cluster.until_storage_is_whole().await?;
        shelf.until_sound(WEST).await?;
        assert_eq!(stored_in(shelf, WEST), [wide].into());
        Ok(())
    });
}

#[test]
fn only_root_sets_a_policy_or_removes_its_directory() {
    run(0..1, shape(1, 0), async |shelf| {
        let (root, user) = (shelf.client(EAST), User { uid: 7, gid: 7, ..User::ROOT });
        let user = &root.as_user(user);
        user.make_dir("/0/own", 0o777).await.unwrap();
        let change = Policies::of(user).change("/0/own", PolicyChange::Set(SCRATCH)).await;
        assert!(change.unwrap_err().is(FsError::NotPermitted));
        set(root, "/0/own", SCRATCH).await;
        assert!(user.remove_dir("/0/own").await.unwrap_err().is(FsError::NotPermitted));
        user.rename("/0/own", "/1/moved").await.unwrap();
        let listed = Policies::of(user).list().await.unwrap();
        assert_eq!((listed.len(), listed[0].0[1].as_bytes()), (1, &b"moved"[..]));
        root.remove_dir("/1/moved").await.unwrap();
        assert_eq!(Policies::of(root).list().await.unwrap(), []);
        Ok(())
    });
}

/// While a long directory is being emptied, it is taken from under its expiry in one of four ways.
async fn stop_expiry(shelf: &Shelf<'_>) -> Outcome {
    let east = shelf.client(EAST);
    let dir = east.make_dir_all("/0/a/b/c", 0o777).await.unwrap().value;
    for number in 0..120 {
        east.put((dir, &number.to_string()), "x").await.unwrap();
    }
    set(east, "/0", expiring(3)).await;
    let left = async || east.list(dir).await.unwrap().entries.len();
    while left().await == 120 {
        sleep(Duration::from_millis(20)).await;
    }
    let never = Policy { regions: None, expiry: Some(Expiry::Never) };
    let change = async |path, change| Policies::of(east).change(path, change).await;
    match shelf.world.seed() % 4 {
        0 => east.rename("/0/a", "/1/a").await,
        1 => change("/0", PolicyChange::Remove).await,
        2 => change("/0", PolicyChange::Set(expiring(3600))).await,
        _ => change("/0/a", PolicyChange::Set(never)).await,
    }
    .map_err(violation)?;
    let kept = left().await;
    pass_s(15).await;
    match left().await {
        now if now == kept && now > 0 => Ok(()),
        now => Err(Violation(format!("{} of {kept} files have expired afterwards", kept - now))),
    }
}

#[test]
fn nothing_expires_once_a_move_out_or_a_change_of_the_policy_has_returned() {
    run(0..8, two_sets(1, 0), stop_expiry);
    catches(Bug::ExpireWithoutPath, "expired afterwards", two_sets(1, 0), stop_expiry);
}

#[test]
fn an_expiry_counts_no_outage_goes_on_after_it_and_is_an_ordinary_removal() {
    run(0..2, two_sets(1, 3), async |shelf| {
        let east = shelf.client(EAST);
        set(east, "/", expiring(20)).await;
        put(east, "/0/f").await;
        east.link("/0/f", "/1/link").await.unwrap();
        east.symlink("f", "/0/symlink").await.unwrap();
        east.put("/0/log", "a").await.unwrap();
        pass_s(8).await;
        let down = shelf.cluster.voters(SECOND.into());
        down.iter().for_each(|it| it.machine.stop(Death::PowerCut));
        for node in shelf.cluster.nodes(EAST, NodeKind::Meta) {
            node.machine.set_clock_error(Duration::from_hours(24 * 365).as_nanos() as i64);
        }
        pass_s(60).await;
        down.iter().for_each(|it| it.start());
        shelf.cluster.until_at_rest().await?;
        assert_eq!((count(east, "/0").await, count(east, "/1").await), (3, 1));
        let mut writer = east.writer("/0/log", Onto::Append(None)).await.unwrap();
        writer.write("b").await.unwrap();
        writer.close().await.unwrap();
        let appended = shelf.world.now();
        let is_empty = async || {
            let tree = east.list_tree("/").await.unwrap().value;
            let files = tree.iter().filter(|it| matches!(it.listed, Listed::File(_))).count();
            if files == 0 { Ok(()) } else { Err(format!("{files} files are left")) }
        };
        shelf.world.until(TIMEOUT, is_empty).await?;
        assert!(shelf.world.now() - appended >= Duration::from_secs(20));
        east.restore("/0/f").await.unwrap();
        pass_s(15).await;
        assert_eq!(east.get("/0/f").await.unwrap(), contents(0));
        Ok(())
    });
}
