//! Single hazards of directory policies. `random_policies` mixes them with everything else.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::{join, join_all};
use tidewater_client::{
    Client, Error, FsError, Listed, Onto, Policies, Quotas, User, WriteOptions,
};
use tidewater_protocol::planted::{self, Bug};
use tidewater_protocol::policy::{Expiry, Policy, PolicyChange, RegionSet};
use tidewater_protocol::quota::PurgeScope;
use tidewater_protocol::{FileId, NodeKind, RegionId, RegionState, Role};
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
use crate::{EAST, Outcome, Shelf, WEST, pass_s, run_as_admin, shape};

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
fn a_version_that_was_in_two_regions_outlasts_the_replacements_of_its_replacement() {
    run_as_admin(0..3, forgetful(2), async |shelf| {
        let east = shelf.client(EAST);
        let wide = put(east, "/0/f").await;
        set(east, "/0", SCRATCH).await;
        set(east, "/1", SCRATCH).await;
        let (mut path, mut versions) = ("/0/f", Vec::new());
        for number in 0..8 {
            versions.push(put(east, path).await);
            // From its third version on, the file is elsewhere: by a rename, or by a link.
            match (number, shelf.world.seed()) {
                (2, 1) => _ = east.rename(path, "/1/f").await.unwrap(),
                (2, 2) => _ = east.link(path, "/1/f").await.and(east.remove(path).await).unwrap(),
                _ => continue,
            }
            path = "/1/f";
        }
        let left = || versions.iter().filter(|it| stored_in(shelf, EAST).contains(it)).count();
        shelf
            .until("the versions between go", || left() <= if path == "/0/f" { 1 } else { 2 })
            .await?;
        pass_s(30).await;
        assert!(stored_in(shelf, WEST).contains(&wide));
        east.rename(path, "/2/published").await.unwrap();
        shelf
            .until("all are released", || left() == 1 && !stored_in(shelf, WEST).contains(&wide))
            .await
    });
}

#[test]
fn the_last_name_of_a_linked_file_has_the_regions_of_all() {
    run_as_admin(0..2, forgetful(2), async |shelf| {
        let east = shelf.client(EAST);
        set(east, "/0", SCRATCH).await;
        put(east, "/0/f").await;
        for name in ["/0/a", "/0/b", "/0/c"] {
            east.link("/0/f", name).await.unwrap();
        }
        match shelf.world.seed() {
            0 => _ = east.link("/0/b", "/1/wide").await.and(east.remove("/0/b").await).unwrap(),
            _ => _ = east.rename("/0/b", "/1/wide").await.unwrap(),
        }
        for name in ["/1/wide", "/0/a", "/0/c"] {
            east.remove(name).await.unwrap();
        }
        let mut writer = east.writer("/0/f", Onto::Overwrite).await.unwrap();
        writer.write(contents(0)).await.unwrap();
        let next = writer.close().await.unwrap().value;
        shelf.until("its next version is copied", || stored_in(shelf, WEST).contains(&next)).await
    });
}

/// Runs `work` while no label spreads.
async fn without_labels(work: impl Future<Output = ()>) {
    planted::plant(Some(Bug::StopSpreading));
    work.await;
    planted::plant(None);
}

#[test]
fn a_release_goes_by_the_tree_and_the_records_and_not_by_a_label() {
    run_as_admin(0..1, forgetful(2), async |shelf| {
        let east = shelf.client(EAST);
        east.make_dir_all("/0/job/deep", 0o777).await.unwrap();
        set(east, "/0", SCRATCH).await;
        let (old, copied) = (put(east, "/0/job/deep/f").await, put(east, "/0/copied").await);
        let time = east
            .sync()
            .await
            .and(copy(east, "/0/copied", "/1/copy").await)
            .and(east.sync().await)
            .unwrap();
        Policies::of(east).until_queued(time).await.unwrap();
        east.remove("/1/copy").await.unwrap();
        let plain = put(east, "/0/plain").await;
        without_labels(async {
            east.rename("/0/job", "/1/job").await.unwrap();
            for path in ["/1/job/deep/f", "/0/copied", "/0/plain"] {
                put(east, path).await;
            }
            shelf
                .until("one is released", || !stored_in(shelf, EAST).contains(&plain))
                .await
                .unwrap();
            pass_s(30).await;
            assert!(stored_in(shelf, EAST).is_superset(&[old, copied].into()));
        })
        .await;
        shelf.until("it is released in the end", || !stored_in(shelf, EAST).contains(&old)).await
    });
}

#[test]
fn what_leaves_a_published_tree_before_the_label_arrives_gets_its_regions() {
    run_as_admin(0..2, two_sets(2, 3), async |shelf| {
        let east = shelf.client(EAST);
        set(east, "/0", SCRATCH).await;
        let mut files = BTreeSet::new();
        for dir in ["moved/deep", "removed", "narrowed/deep", "swapped/deep", "many"] {
            east.make_dir_all(&format!("/0/job/a/{dir}"), 0o777).await.unwrap();
            files.insert(put(east, &format!("/0/job/a/{dir}/f")).await);
        }
        // More than one look at the history takes.
        let many = Vec::from_iter((0..300).map(|it| format!("/0/job/a/many/{it}")));
        files.extend(join_all(many.iter().map(|it| put(east, it))).await);
        let before = put(east, "/0/job/a/before").await;
        east.remove("/0/job/a/before").await.unwrap();
        without_labels(async {
            east.rename("/0/job", "/1/job").await.unwrap();
            east.rename("/1/job/a/moved", "/0/moved").await.unwrap();
            east.remove_all("/1/job/a/removed").await.unwrap();
            east.remove_all("/1/job/a/many").await.unwrap();
            Policies::of(east)
                .change("/1/job/a/narrowed", PolicyChange::Set(SCRATCH))
                .await
                .unwrap();
            east.rename("/1/job/a/swapped/deep", "/0/deep").await.unwrap();
            east.rename("/1/job/a/swapped", "/0/deep/swapped").await.unwrap();
            east.rename("/1/job", "/0/job").await.unwrap();
        })
        .await;
        shelf.client(WEST).sync_contents().await.unwrap();
        assert!(!stored_in(shelf, WEST).contains(&before));
        assert_eq!(stored_in(shelf, WEST), files);
        Ok(())
    });
}

#[test]
fn a_restored_directory_has_its_policy_before_its_first_file() {
    run_as_admin(0..3, two_sets(2, 3), async |shelf| {
        let (root, user) = (shelf.client(EAST), User { uid: 7, gid: 7, ..User::ROOT });
        let user = &root.as_user(user);
        user.make_dir_all("/0/top/own", 0o777).await.unwrap();
        set(root, "/0/top/own", Policy { expiry: Some(Expiry::Never), ..SCRATCH }).await;
        set(root, "/0", expiring(5)).await;
        let (file, listed) =
            (put(user, "/0/top/own/f").await, Policies::of(root).list().await.unwrap());
        root.remove_all("/0/top").await.unwrap();
        let (client, path) = [(root, "/0/top"), (user, "/0/top"), (root, "/0/top/own/f")]
            [shelf.world.seed() as usize];
        client.restore(path).await.unwrap();
        assert_eq!(Policies::of(root).list().await.unwrap(), listed);
        pass_s(30).await;
        assert_eq!(
            (count(root, "/0/top/own").await, stored_in(shelf, WEST).contains(&file)),
            (1, false)
        );
        Ok(())
    });
}

#[test]
fn a_leader_refuses_a_retiring_regions_file_that_reaches_it_from_within_the_primary() {
    run_as_admin(0..2, shape(2, 3), async |shelf| {
        let (east, (recorder, mut requests)) = (shelf.client(EAST), tokio::sync::mpsc::channel(1));
        let recording = shelf.client(WEST).with(WriteOptions::recording(recorder));
        let withhold = async { requests.recv().await.map(|(request, _)| request).unwrap() };
        let (_, request) = join(recording.put("/0/f", contents(0)), withhold).await;
        // On odd seeds nothing is retired, which shows that the request is good.
        let is_retiring = shelf.world.seed() % 2 == 0;
        let mut map = shelf.cluster.map();
        if is_retiring {
            map.regions[usize::from(WEST.0)].state = RegionState::Retiring;
            shelf.cluster.set_map(map).await?;
            pass_s(1).await;
        }
        // That is how it comes from a voter that has yet to hear of the retirement.
        _ = east.resend(&request, tokio::time::Instant::now() + Duration::from_secs(2)).await;
        assert_eq!(count(east, "/0").await, usize::from(!is_retiring));
        Ok(())
    });
}

#[test]
fn nothing_expires_in_the_home_of_the_s3_gateways() {
    run_as_admin(0..1, shape(1, 0), async |shelf| {
        let east = shelf.client(EAST);
        for dir in ["/.s3/keys", "/.s3/uploads", "/0/.s3"] {
            east.make_dir_all(dir, 0o777).await.unwrap();
            east.put(&format!("{dir}/f"), "x").await.unwrap();
        }
        set(east, "/", expiring(2)).await;
        set(east, "/.s3/uploads", expiring(2)).await;
        pass_s(15).await;
        for (dir, left) in [("/.s3/keys", 1), ("/.s3/uploads", 1), ("/0/.s3", 0)] {
            let (_, in_force) = Policies::of(east).in_force(dir).await.unwrap();
            assert_eq!(
                (count(east, dir).await, in_force.policy.lifetime().is_none()),
                (left, left == 1)
            );
        }
        Ok(())
    });
}

#[test]
fn a_purge_drops_the_copies_of_every_widening() {
    run_as_admin(0..2, forgetful(3), async |shelf| {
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
    run_as_admin(0..6, two_sets(2, 3), async |shelf| {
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
    run_as_admin(0..2, two_sets(2, 3), async |shelf| {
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
    run_as_admin(0..2, forgetful(2), async |shelf| {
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
fn only_an_admin_sets_a_policy_and_only_root_removes_its_directory() {
    run_as_admin(0..1, shape(1, 0), async |shelf| {
        for role in [Role::Host, Role::User(User::ROOT)] {
            let client = shelf.cluster.caller_as(EAST, role).await?.client;
            for change in
                [PolicyChange::Set(expiring(1)), PolicyChange::Set(SCRATCH), PolicyChange::Remove]
            {
                let refusal = Policies::of(&client).change("/", change).await.unwrap_err();
                assert!(matches!(refusal, Error::Forbidden), "{refusal:?}");
            }
        }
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
    run_as_admin(0..8, two_sets(1, 0), stop_expiry);
    catches(Bug::ExpireWithoutPath, "expired afterwards", two_sets(1, 0), stop_expiry);
}

#[test]
fn an_expiry_counts_no_outage_goes_on_after_it_and_is_an_ordinary_removal() {
    run_as_admin(0..2, two_sets(1, 3), async |shelf| {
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
