//! Nothing gets round a quota, its user can get room back, and the counts stay right whatever fails.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use futures::future::{join, join_all};
use tidewater_client::{
    Client, FsError, History, Listed, Onto, Part, Quotas, Snapshots, Time, User,
};
use tidewater_protocol::format::Level;
use tidewater_protocol::planted::Bug;
use tidewater_protocol::quota::{
    HISTORY_IS_SPARED, ListQuotas, PurgeScope, Quota, QuotaChange, Usage,
};
use tidewater_protocol::write::Change;
use tidewater_protocol::{Entry, GroupId, RegionId, Role, ShardId};
use tidewater_simulator::cluster::{Shape, TIMEOUT};
use tidewater_simulator::faults::{Fault, Nemesis};
use tidewater_simulator::sim::{Death, Route, Side, Trouble};

use crate::shelf::violation;
use crate::snapshots::{fails_with, forgetful, until_no_block_is_left};
use crate::{EAST, Outcome, Shelf, WEST, pass_s, run_as_admin, shape};

pub type Result<T = ()> = tidewater_client::Result<T>;

pub const KB: u64 = 1000;

pub async fn user(shelf: &Shelf<'_>, region: RegionId, uid: u32) -> Client {
    let user = User { uid, gid: uid, groups: Vec::new() };
    let caller = shelf.cluster.caller_as(region, Role::User(user.clone())).await.unwrap();
    let client = caller.client.as_user(user);
    client.sync().await.unwrap();
    client
}

pub async fn limit(root: &Client, path: &str, bytes: u64, files: u64) {
    root.make_dir_all(path, 0o777).await.unwrap();
    let change = QuotaChange::Set { bytes: Some(bytes), files: Some(files) };
    Quotas::of(root).change(path, change).await.unwrap();
    counted(root).await;
}

async fn counted(client: &Client) -> Vec<Quota> {
    for _ in 0..TIMEOUT.as_secs() {
        client.sync().await.unwrap();
        match Quotas::of(client).list().await.unwrap() {
            quotas if quotas.iter().any(|it| it.is_counting) => pass_s(1).await,
            quotas => return quotas,
        }
    }
    panic!("the count never ends");
}

fn path_of(quota: &Quota) -> String {
    quota.path.iter().map(|name| format!("/{name}")).collect()
}

pub async fn usage(client: &Client, path: &str) -> Usage {
    counted(client).await.into_iter().find(|it| path_of(it) == path).unwrap().usage
}

pub async fn save(client: &Client, path: &str, onto: Onto, len: u64) -> Result {
    let mut writer = client.writer_with(path, onto, client.new_secret(), Time::ZERO).await?;
    writer.write(vec![7; len as usize]).await?;
    writer.close().await.map(drop)
}

pub async fn put(client: &Client, path: &str, len: u64) -> Result {
    save(client, path, Onto::Replace, len).await
}

#[track_caller]
pub fn says<T>(no: FsError, result: Result<T>) {
    assert_eq!(result.err().map(|error| error.to_string()), Some(no.to_string()));
}

#[track_caller]
pub fn refused<T>(result: Result<T>) {
    says(FsError::QuotaExceeded, result);
}

/// Runs a scenario whose files are not the shelf's. After it, `check` must find nothing wrong.
pub fn check(seeds: Range<u64>, shape: Shape, scenario: impl AsyncFn(&Shelf) -> Outcome + Sync) {
    run_as_admin(seeds, shape, async |shelf| {
        scenario(shelf).await?;
        for region in shelf.cluster.map().region_ids() {
            shelf.until_copied(region).await.and(shelf.until_sound(region).await)?;
        }
        Ok(())
    });
}

/// Of a cluster that has yet to be finalized at the level from which no history gives way to a write.
pub fn giving_way(shape: Shape) -> Shape {
    Shape { level: Level(HISTORY_IS_SPARED.0 - 1), ..shape }
}

pub fn two_sets() -> Shape {
    Shape { sets: 2, ..shape(2, 3) }
}

#[test]
fn no_kind_of_write_gets_round_a_quota() {
    check(0..3, giving_way(two_sets()), async |shelf| {
        let root = shelf.client(EAST);
        limit(root, "/q", 100 * KB, 100).await;
        let alice = &user(shelf, WEST, 1).await;
        says(FsError::NotPermitted, Quotas::of(alice).change("/q", QuotaChange::Remove).await);
        alice.make_dir_all("/q/a/b", 0o755).await.unwrap();
        put(alice, "/q/a/b/f", 60 * KB).await.unwrap();
        let ontos = [Onto::Replace, Onto::Overwrite, Onto::Append(None), Onto::Unfinished];
        for onto in ontos {
            refused(save(alice, "/q/a/b/f", onto, 40 * KB + 1).await);
        }
        refused(put(root, "/q/g", 40 * KB + 1).await);
        says(FsError::Exists, save(alice, "/q/a/b/f", Onto::Nothing, 50 * KB).await);

        alice.make_dir_all("/0/d/e", 0o755).await.unwrap();
        put(alice, "/0/d/e/f", 50 * KB).await.unwrap();
        refused(alice.rename("/0/d/e/f", "/q/f").await);
        refused(alice.rename("/0/d", "/q/d").await);
        alice.remove("/0/d/e/f").await.unwrap();
        refused(alice.rename("/0/d", "/q/d").await);
        alice.restore("/0/d/e/f").await.unwrap();

        alice.rename("/q/a/b", "/q/b").await.and(alice.rename("/q/b", "/q/a/b").await).unwrap();
        alice.rename("/q/a", "/1/a").await.unwrap();
        alice.rename("/0/d", "/q/d").await.unwrap();
        refused(put(alice, "/q/g", 50 * KB + 1).await);
        for _ in 0..5 {
            put(alice, "/q/g", 10 * KB).await.unwrap();
        }
        refused(put(root, "/q/g", 1).await);
        let (bytes, history_bytes) = (60 * KB, 40 * KB);
        let expected = Usage { bytes, files: 2, directories: 2, history_bytes, ..Usage::default() };
        assert_eq!([usage(root, "/q").await, usage(alice, "/q").await], [expected; 2]);
        for _ in 0..20 {
            put(alice, "/q/g", 10 * KB).await.unwrap();
        }
        assert_eq!(
            History::of(alice, "/q/g")
                .await
                .unwrap()
                .versions()
                .await
                .unwrap()
                .get(5)
                .map(|it| it.size),
            None
        );
        Ok(())
    });
}

#[test]
fn a_quota_is_set_on_what_is_there_and_nests_and_follows_its_directory() {
    check(0..2, two_sets(), async |shelf| {
        let (root, alice) = (shelf.client(EAST), &user(shelf, EAST, 1).await);
        alice.make_dir_all("/q/in/deep", 0o755).await.unwrap();
        for path in ["/q/1", "/q/in/2", "/q/in/deep/3"] {
            put(alice, path, 5 * KB).await.unwrap();
        }
        limit(root, "/q/in", u64::MAX, 3).await;
        limit(root, "/q", 10 * KB, 6).await;
        refused(put(alice, "/q/4", 1).await);
        refused(alice.make_dir("/q/in/deep/4", 0o755).await);
        refused(alice.symlink("x", "/q/in/4").await);
        refused(alice.rename("/q/1", "/q/in/1").await);
        alice.remove("/q/in/2").await.unwrap();
        alice.rename("/q/1", "/q/in/1").await.unwrap();
        refused(alice.restore("/q/in/2").await);
        alice.rename("/q/in", "/0/out").await.unwrap();
        assert_eq!(usage(root, "/q").await, Usage::default());
        refused(alice.restore("/0/out/2").await);
        assert_eq!(usage(root, "/0/out").await.charged().bytes, 15 * KB);
        root.chmod("/0", 0o700).await.unwrap();
        assert_eq!(counted(alice).await.iter().map(path_of).collect::<Vec<_>>(), ["/q"]);
        Quotas::of(root).change("/0/out", QuotaChange::Remove).await.unwrap();
        root.restore("/0/out/2").await.unwrap();
        says(FsError::NotPermitted, alice.remove_dir("/q").await);
        root.remove_dir("/q").await.unwrap();
        assert_eq!(counted(root).await, []);
        Ok(())
    });
}

#[test]
fn only_a_writers_own_history_gives_way_and_only_when_it_must() {
    // The blocks of the saves that were refused are swept.
    check(0..3, giving_way(Shape { care: forgetful(2).care, ..two_sets() }), async |shelf| {
        let root = shelf.client(EAST);
        limit(root, "/q", 100 * KB, 100).await;
        let (alice, bob) = (&user(shelf, WEST, 1).await, &user(shelf, EAST, 2).await);
        let put_and_remove = async |client: &Client, path: &str| {
            put(client, path, 20 * KB).await.unwrap();
            client.remove(path).await.unwrap().previous()
        };
        put_and_remove(bob, "/q/bobs").await;
        put_and_remove(alice, "/0/outside").await;
        let then = put_and_remove(alice, "/q/old").await;
        pass_s(70).await;
        put_and_remove(alice, "/q/new").await;
        save(alice, "/q/killed", Onto::Unfinished, 20 * KB).await.unwrap();
        refused(put(alice, "/q/hopeless", 101 * KB).await);
        put(alice, "/q/1", 30 * KB).await.unwrap();
        assert_eq!(usage(root, "/q").await.history_bytes, 60 * KB);
        put(alice, "/q/2", 30 * KB).await.unwrap();
        says(FsError::NotFound, alice.restore("/q/old").await);
        says(FsError::Purged, alice.at(then).get("/q/old").await);
        alice.restore("/q/new").await.unwrap();
        refused(put(alice, "/q/3", 1).await);
        bob.restore("/q/bobs").await.and(alice.restore("/0/outside").await).unwrap();

        // A removal gives up the name's earlier versions too, which here are several batches.
        alice.remove("/q/1").await.unwrap();
        let near = &user(shelf, EAST, 1).await;
        for _ in 0..600 {
            put(near, "/q/often", 50).await.unwrap();
        }
        refused(put(bob, "/q/more", 1).await);
        near.remove("/q/often").await.unwrap();
        put(near, "/q/3", 30 * KB).await.unwrap();

        for path in ["/q/2", "/q/3", "/q/new", "/q/bobs", "/0/outside"] {
            root.remove(path).await.unwrap();
        }
        let purge =
            |client, owner| Quotas::of(client).purge(PurgeScope::Everywhere, owner, Time::MAX);
        says(FsError::NotPermitted, purge(alice, Some(2)).await);
        says(FsError::NotPermitted, purge(alice, None).await);
        assert_eq!(purge(alice, Some(1)).await, Ok(0));
        assert_eq!(usage(alice, "/q").await.charged().bytes, 20 * KB);
        assert_eq!(purge(root, None).await, Ok(0));
        until_no_block_is_left(shelf).await
    });
}

#[test]
fn nothing_is_purged_for_a_write_that_is_denied() {
    check(0..2, giving_way(Shape { care: forgetful(2).care, ..two_sets() }), async |shelf| {
        let root = shelf.client(EAST);
        limit(root, "/q", 100 * KB, 100).await;
        root.make_dir("/q/closed", 0o755).await.unwrap();
        let alice = &user(shelf, EAST, 1).await;
        put(alice, "/q/f", 80 * KB).await.unwrap();
        alice.remove("/q/f").await.unwrap();
        says(FsError::AccessDenied, put(alice, "/q/closed/g", 40 * KB).await);
        alice.restore("/q/f").await.unwrap();
        Ok(())
    });
}

#[test]
fn a_file_that_was_opened_just_before_its_removal_keeps_its_room_until_it_is_closed() {
    check(0..2, giving_way(shape(2, 3)), async |shelf| {
        let root = shelf.client(EAST);
        limit(root, "/q", 100 * KB, 100).await;
        put(root, "/q/f", 90 * KB).await.unwrap();
        shelf.client(WEST).sync().await.unwrap();
        let reader = shelf.client(WEST).open("/q/f").await.unwrap();
        root.remove("/q/f").await.unwrap();
        refused(put(root, "/q/g", 20 * KB).await);
        drop(reader);
        put(root, "/q/g", 20 * KB).await.map_err(violation)
    });
}

#[test]
fn a_directory_whose_files_were_purged_is_not_restored_as_whole() {
    check(0..1, shape(1, 3), async |shelf| {
        let root = shelf.client(EAST);
        put(root, "/0/f", 5 * KB).await.and(root.remove("/0/f").await).unwrap();
        Quotas::of(root).purge(PurgeScope::Everywhere, None, Time::MAX).await.unwrap();
        root.remove_dir("/0").await.unwrap();
        says(FsError::PartlyPruned, root.restore("/0").await);
        Ok(())
    });
}

#[test]
fn no_version_is_purged_while_its_replacement_is_in_one_region() {
    check(0..2, shape(2, 3), async |shelf| {
        let root = shelf.client(EAST);
        put(root, "/f", 5 * KB).await.unwrap();
        shelf.until_copied(WEST).await?;
        shelf.nodes(WEST).iter().for_each(|it| it.machine.stop(Death::PowerCut));
        put(root, "/f", 6 * KB).await.unwrap();
        pass_s(5).await;
        let purge = || Quotas::of(root).purge(PurgeScope::Everywhere, None, Time::MAX);
        assert_eq!(purge().await, Ok(1));
        shelf.verify().await?;
        assert_eq!(purge().await, Ok(0));
        assert_eq!(Quotas::of(root).owners().await.unwrap().owners[0].1.history_bytes, 0);
        Ok(())
    });
}

#[test]
fn what_only_a_snapshot_keeps_counts_once_until_that_is_gone() {
    check(0..3, forgetful(1), async |shelf| {
        let root = shelf.client(EAST);
        limit(root, "/q", 100 * KB, 100).await;
        let alice = &user(shelf, EAST, 1).await;
        alice.make_dir("/q/d", 0o755).await.unwrap();
        put(alice, "/0/f", 60 * KB).await.and(alice.rename("/0/f", "/q/d/f").await).unwrap();
        for len in [10, 10] {
            save(alice, "/q/d/log", Onto::Append(None), len).await.unwrap();
        }
        for name in ["s", "t"] {
            Snapshots::of(alice).create("/q/d", name).await.unwrap();
        }
        save(alice, "/q/d/log", Onto::Append(None), 40 * KB - 20).await.unwrap();
        alice.remove_all("/q/d").await.unwrap();
        refused(put(alice, "/q/g", 2 * KB).await);
        pass_s(10).await;
        assert_eq!(usage(root, "/q").await, Usage { snapshot_bytes: 100 * KB, ..Usage::default() });
        for name in ["s", "t"] {
            refused(put(alice, "/q/g", 1).await);
            Snapshots::of(alice).delete(name).await.unwrap();
            pass_s(30).await;
        }
        put(alice, "/q/g", 100 * KB).await.map_err(violation)
    });
}

#[test]
fn a_patch_is_charged_for_what_it_stores() {
    check(0..1, shape(1, 3), async |shelf| {
        let root = shelf.client(EAST);
        limit(root, "/q", 150 * KB, 100).await;
        let mut writer = root.create("/q/db").await.unwrap();
        for _ in 0..50 {
            writer.write(vec![7; 2000]).await.and(writer.flush().await).unwrap();
        }
        writer.close().await.unwrap();
        let mut stored = 0;
        for _ in 0..3 {
            let found = root.lookup("/q/db").await.unwrap();
            let Entry::File(file) = &found.value.entry else { unreachable!() };
            let mut writer = root.writer("/q/db", Onto::Follow(file.version())).await.unwrap();
            let parts = [(0..10, Part::New), (10..100 * KB, Part::Kept)];
            for range in writer.patch(Some(&found), &parts).await.unwrap() {
                stored += range.end - range.start;
                writer.write(vec![7; range.count()]).await.unwrap();
            }
            writer.close().await.unwrap();
        }
        assert_eq!(usage(root, "/q").await.charged().bytes, 100 * KB + stored);
        for _ in 0..2 {
            root.restore("/q/db").await.unwrap();
            assert_eq!(usage(root, "/q").await.charged().bytes, 100 * KB + stored);
        }
        Ok(())
    });
}

async fn race_for_the_room(shelf: &Shelf<'_>) -> Outcome {
    for round in 0..8 {
        let top = format!("/q{round}");
        limit(shelf.client(EAST), &top, 1000, 1000).await;
        for dir in 0..4 {
            shelf.client(EAST).make_dir(format!("{top}/{dir}"), 0o777).await.unwrap();
        }
        shelf.client(WEST).sync().await.unwrap();
        let write = async |number: usize| {
            tokio::time::sleep(shelf.world.draw_ms(0..4)).await;
            let client = shelf.client([EAST, EAST, WEST][number % 3]);
            put(client, &format!("{top}/{}/{number}", number % 4), 100).await
        };
        let (saved, others): (Vec<_>, _) =
            join_all((0..40).map(write)).await.into_iter().partition(Result::is_ok);
        others.into_iter().for_each(refused);
        if saved.len() != 10 {
            return Err(violation(format!("{} files were saved where 10 fit", saved.len())));
        }
    }
    Ok(())
}

#[test]
fn writers_that_race_fill_a_quota_exactly() {
    check(0..4, two_sets(), race_for_the_room);
    fails_with((Bug::DropReservationsEarly, "where 10 fit"), two_sets(), race_for_the_room);
}

#[test]
fn a_new_ledger_gives_out_no_room_that_the_last_one_has_reserved() {
    check(0..4, Shape { sets: 2, ..shape(1, 3) }, async |shelf| {
        let (root, tops) =
            (shelf.client(EAST), Vec::from_iter((0..16).map(|it| format!("/q{it}"))));
        for top in &tops {
            limit(root, top, 1000, 100).await;
            for dir in ["a", "b"] {
                root.make_dir(format!("{top}/{dir}"), 0o755).await.unwrap();
            }
        }
        let ledger = shelf.cluster.leader(ShardId(0).into()).await?;
        let slow = shelf.cluster.voters(ShardId(1).into());
        slow.iter().for_each(|it| it.machine.set_disk_latency(1500..=1500));
        let fill =
            |dir| {
                join_all(tops.iter().map(move |top| async move {
                    put(root, &format!("{top}/{dir}/f"), 1000).await
                }))
            };
        let fill_again = async {
            tokio::time::sleep(Duration::from_millis(200)).await;
            ledger.machine.stop(Death::Kill);
            fill("b").await
        };
        join(fill("a"), fill_again).await;
        slow.iter().for_each(|it| it.machine.set_disk_latency(0..=1));
        ledger.start();
        assert!(counted(root).await.iter().all(|it| it.usage.bytes == 1000));
        Ok(())
    });
}

/// A quota with room for one file, whose directories `/q/0` and `/q/1` are on the shards of those numbers.
async fn quota_on_two_sets(shelf: &Shelf<'_>) -> Outcome {
    limit(shelf.client(EAST), "/q", 1000, 100).await;
    let caller = shelf.cluster.caller_as(EAST, Role::Admin).await?;
    for shard in 0..2 {
        caller.mkdir_on(&format!("/{shard}{shard}"), ShardId(shard)).await?;
        caller.must(format!("mv /{shard}{shard} /q/{shard}")).await?;
    }
    counted(shelf.client(EAST)).await;
    Ok(())
}

#[test]
fn a_new_ledger_waits_for_a_leader_that_it_cannot_hear() {
    check(0..4, Shape { sets: 2, ..shape(1, 3) }, async |shelf| {
        let (root, cluster) = (shelf.client(EAST), shelf.cluster);
        quota_on_two_sets(shelf).await?;
        let ledger = cluster.leader(ShardId(0).into()).await?;
        let unheard = cluster.leader(ShardId(1).into()).await?;
        let [first, slow] = [0, 1].map(|shard| cluster.voters(ShardId(shard).into()));
        slow.iter().for_each(|it| it.machine.set_disk_latency(2500..=2500));
        let fill_again = async {
            tokio::time::sleep(Duration::from_millis(200)).await;
            let sides =
                (Side::of(first.iter().map(|it| &it.machine)), Side::of([&unheard.machine]));
            let cut = shelf.world.afflict(Route::between(sides.0, sides.1), Trouble::Cut);
            ledger.machine.stop(Death::Kill);
            let mend = async {
                pass_s(4).await;
                slow.iter().for_each(|it| it.machine.set_disk_latency(0..=1));
                shelf.world.mend(cut);
            };
            join(put(root, "/q/0/f", 1000), mend).await
        };
        _ = join(put(root, "/q/1/f", 1000), fill_again).await;
        ledger.start();
        assert_eq!(usage(root, "/q").await.bytes, 1000);
        Ok(())
    });
}

#[test]
fn a_ledger_that_was_deposed_in_a_pause_gives_out_no_room() {
    check(0..8, Shape { sets: 2, ..shape(1, 3) }, async |shelf| {
        let (root, cluster) = (shelf.client(EAST), shelf.cluster);
        quota_on_two_sets(shelf).await?;
        // So the second shard's leader knows where the ledger is.
        put(root, "/q/1/empty", 0).await.unwrap();
        pass_s(2).await;
        let ledger = cluster.leader(ShardId(0).into()).await?;
        let voters = cluster.voters(ShardId(0).into());
        let peers = voters.iter().filter(|it| it.id != ledger.id).map(|it| &it.machine);
        let route = Route::between(Side::of([&ledger.machine]), Side::of(peers));
        let cut = shelf.world.afflict(route, Trouble::Cut);
        ledger.machine.set_paused(true);
        pass_s(3).await;
        put(root, "/q/0/f", 1000).await.unwrap();
        let resume = async {
            tokio::time::sleep(Duration::from_millis(shelf.world.seed() * 3)).await;
            ledger.machine.set_paused(false);
        };
        refused(join(put(root, "/q/1/f", 1000), resume).await.0);
        shelf.world.mend(cut);
        Ok(())
    });
}

#[test]
fn a_tree_counts_as_soon_as_its_move_into_a_quota_has_returned() {
    check(0..2, Shape { sets: 2, ..shape(1, 3) }, async |shelf| {
        let (root, deep) = (shelf.client(EAST), "/d".repeat(50));
        limit(root, "/q", 500, 100).await;
        root.make_dir_all(&deep, 0o755).await.and(root.rename("/d", "/q/d").await).unwrap();
        refused(put(root, &format!("/q{deep}/f"), 501).await);
        Ok(())
    });
}

#[test]
fn a_move_into_a_quota_is_not_confirmed_however_long_its_tree_takes_to_count() {
    check(0..2, Shape { sets: 2, ..shape(1, 3) }, async |shelf| {
        let (root, deep) = (shelf.client(EAST), "/d".repeat(100));
        limit(root, "/q", 500, 1000).await;
        root.make_dir_all(&deep, 0o755).await.unwrap();
        let sets = [0, 1].map(|shard| shelf.cluster.voters(ShardId(shard).into()));
        sets.iter().flatten().for_each(|it| it.machine.set_disk_latency(150..=150));
        let began = tokio::time::Instant::now();
        root.with_timeout(Duration::from_secs(120)).rename("/d", "/q/d").await.unwrap();
        let took = began.elapsed();
        refused(put(root, &format!("/q{deep}/f"), 501).await);
        assert!(took > Duration::from_secs(12), "the labels spread in only {took:?}");
        Ok(())
    });
}

#[test]
fn every_new_client_hears_that_there_are_quotas() {
    check(0..1, shape(1, 3), async |shelf| {
        limit(shelf.client(EAST), "/q", 1000, 100).await;
        pass_s(2).await;
        for _ in 0..20 {
            let client = shelf.cluster.caller(EAST).await?.client;
            pass_s(1).await;
            assert!(Quotas::of(&client).are_in_use());
        }
        Ok(())
    });
}

/// Compares what every replica says of each quota and user with a walk of the tree.
async fn compare_with_the_tree(shelf: &Shelf<'_>) -> Outcome {
    let root = shelf.client(EAST);
    let quotas = counted(root).await;
    let (mut below, mut owned) = (BTreeMap::<_, Usage>::new(), BTreeMap::<_, Usage>::new());
    let mut unlisted = vec![String::new()];
    while let Some(dir) = unlisted.pop() {
        for (name, listed) in root.list(format!("{dir}/")).await.unwrap().entries {
            let (path, mut usage) = (format!("{dir}/{name}"), Usage::default());
            match listed {
                Listed::Directory(_) => usage.directories = 1,
                Listed::File(file) => {
                    (usage.files, usage.bytes) = (1, file.size);
                    *owned.entry(file.access.uid).or_default() += usage;
                }
            }
            for (end, _) in path.match_indices('/') {
                *below.entry(path[..end].to_owned()).or_default() += usage;
            }
            unlisted.extend((usage.directories == 1).then_some(path));
        }
    }
    let listed = |usage: Usage| Usage { history_bytes: 0, expendable_versions: 0, ..usage };
    for quota in &quotas {
        let walked = below.get(&path_of(quota)).copied().unwrap_or_default();
        if listed(quota.usage) != walked {
            return Err(violation(format!("{quota:?} is miscounted, and has {walked:?}")));
        }
    }
    let map = shelf.cluster.map();
    for region in map.region_ids() {
        let client = shelf.client(region);
        client.sync().await.unwrap();
        let owners = Quotas::of(client).owners().await.unwrap().owners.into_iter();
        let owners = owners.map(|(uid, it)| (uid, listed(it))).filter(|it| it.1.files > 0);
        assert_eq!(BTreeMap::from_iter(owners), owned);
        for node in map.replicas(GroupId::Coordinator, region) {
            let call = ListQuotas { user: User::ROOT, seen: client.seen() };
            assert_eq!(
                shelf.cluster.observer.call(&map.nodes[node].address, &call).await.unwrap(),
                quotas
            );
        }
    }
    Ok(())
}

async fn set_while_directories_are_made(shelf: &Shelf<'_>) -> Outcome {
    let root = shelf.client(EAST);
    for round in 0..60 {
        let top = format!("/q{round}");
        root.make_dir_all(format!("{top}/leaf"), 0o777).await.unwrap();
        let make = async {
            tokio::time::sleep(Duration::from_micros(round * 250)).await;
            root.make_dir(format!("{top}/leaf/new"), 0o777).await.unwrap();
            put(root, &format!("{top}/leaf/new/f"), 10).await.unwrap();
        };
        let change = QuotaChange::Set { bytes: None, files: None };
        join(make, Quotas::of(root).change(&top, change)).await.1.unwrap();
    }
    compare_with_the_tree(shelf).await
}

#[test]
fn a_directory_that_is_made_while_a_label_spreads_is_counted() {
    check(0..4, shape(1, 3), set_while_directories_are_made);
    fails_with(
        (Bug::SpreadBeforeIntents, "miscounted"),
        shape(1, 3),
        set_while_directories_are_made,
    );
}

/// One write of any kind, in a small tree where they collide.
async fn write_at_random(shelf: &Shelf<'_>, client: &Client) -> Result {
    let world = shelf.world;
    let dir = || (0..world.draw(1..4)).map(|_| world.pick(&["/a", "/b", "/c"])).collect::<String>();
    let file = || dir() + world.pick(&["/f", "/g"]);
    let ontos = [Onto::Replace, Onto::Overwrite, Onto::Append(None), Onto::Unfinished];
    let limit = QuotaChange::Set { bytes: Some(world.draw(5..60) * KB), files: None };
    let chown = Change { uid: Some(world.draw(0..3)), ..Change::default() };
    match world.draw(0..20) {
        0..3 => client.make_dir_all(dir(), 0o777).await.map(drop),
        3..9 => save(client, &file(), world.pick(&ontos), world.draw(0..1500)).await,
        9..12 => client.rename(dir(), dir()).await.map(drop),
        12 => client.rename(file(), file()).await.map(drop),
        13 => client.remove(file()).await.map(drop),
        14 => client.remove_all(dir() + "/a/b").await.and(client.remove_dir(dir()).await).map(drop),
        15 => client.restore(file()).await.map(drop),
        16 => client.change(file(), chown).await.map(drop),
        17 => Quotas::of(client).change(dir(), QuotaChange::Remove).await.map(drop),
        _ => Quotas::of(client).change(dir(), limit).await.map(drop),
    }
}

#[test]
fn the_counts_stay_right_while_nodes_fail() {
    check(0..8, two_sets(), async |shelf| {
        let end = shelf.world.now() + Duration::from_secs(30);
        let write = async |region| {
            while shelf.world.now() < end {
                _ = write_at_random(shelf, shelf.client(region)).await;
                tokio::time::sleep(shelf.world.draw_ms(0..100)).await;
            }
        };
        let nemesis = Nemesis::new(shelf.cluster);
        let kinds = [Fault::Kill, Fault::PowerCut, Fault::Pause, Fault::Isolate, Fault::EmptyDisk];
        let writing = join_all([EAST, EAST, EAST, WEST].map(write));
        join(writing, nemesis.rage(&kinds, 10, Duration::from_secs(25))).await.1?;
        shelf.verify().await?;
        shelf.cluster.until_caught_up().await?;
        compare_with_the_tree(shelf).await?;

        // No walk finds all history. But if any was miscounted, something is left once it has all been purged.
        let root = Quotas::of(shelf.client(EAST));
        assert_eq!(root.purge(PurgeScope::Everywhere, None, Time::MAX).await, Ok(0));
        let owners = root.owners().await.unwrap().owners.into_iter().map(|it| it.1);
        for left in root.list().await.unwrap().into_iter().map(|it| it.usage).chain(owners) {
            assert_eq!((left.history_bytes, left.expendable_versions), (0, 0));
        }
        Ok(())
    });
}
