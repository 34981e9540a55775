//! A purge follows a write that has succeeded, takes only what it must, and erases nothing that may still be read.

use std::time::Duration;

use futures::future::{join, join_all};
use tidewater_client::{Client, FsError, Onto, Quotas, Snapshots, Time};
use tidewater_protocol::NodeKind;
use tidewater_protocol::quota::PurgeScope;
use tidewater_protocol::registry::StoragePolicy;
use tidewater_protocol::write::Change;
use tidewater_simulator::cluster::Shape;
use tidewater_simulator::sim::{Death, Route, Side, Trouble};

use crate::quotas::{KB, check, giving_way, limit, put, refused, two_sets, usage, user};
use crate::shelf::violation;
use crate::snapshots::until_no_block_is_left;
use crate::successors::{begin, play};
use crate::{EAST, Shelf, WEST, pass_s, shape};

pub async fn put_and_remove(client: &Client, path: &str, len: u64) {
    put(client, path, len).await.unwrap();
    client.remove(path).await.unwrap();
}

async fn purge(client: &Client) -> u64 {
    let owner = Some(client.user().uid);
    Quotas::of(client).purge(PurgeScope::Everywhere, owner, Time::MAX).await.unwrap()
}

/// Gives `/q` a quota of 100 kB, and returns root's client.
pub async fn rationed<'a>(shelf: &'a Shelf<'_>) -> &'a Client {
    limit(shelf.client(EAST), "/q", 100 * KB, 10_000).await;
    shelf.client(EAST)
}

#[test]
fn the_last_earlier_version_of_a_listed_file_gives_way_only_to_that_file() {
    check(0..2, giving_way(two_sets()), async |shelf| {
        let root = rationed(shelf).await;
        for _ in 0..6 {
            put(root, "/q/checkpoint", 40 * KB).await.unwrap();
        }
        refused(put(root, "/q/dump", 40 * KB).await);
        root.make_dir("/q/d", 0o755).await.unwrap();
        root.rename("/q/checkpoint", "/q/d/moved").await.unwrap();
        refused(put(root, "/q/checkpoint", 40 * KB).await);
        assert_eq!(purge(root).await, 0);
        put(root, "/q/dump", 40 * KB).await.map_err(violation)
    });
}

#[test]
fn a_write_that_is_refused_or_abandoned_purges_nothing() {
    check(0..2, giving_way(two_sets()), async |shelf| {
        let (root, alice) = (rationed(shelf).await, &user(shelf, EAST, 1).await);
        put_and_remove(root, "/q/roots", 50 * KB).await;
        put_and_remove(alice, "/q/hers", 40 * KB).await;
        refused(put(alice, "/q/long", 60 * KB).await);
        let mut writer = alice.create("/q/abandoned").await.unwrap();
        writer.write(vec![7; 45_000]).await.unwrap();
        drop(writer);
        pass_s(15).await;
        alice.restore("/q/hers").await.map(drop).map_err(violation)
    });
}

#[test]
fn writes_take_the_oldest_versions_and_no_more_than_they_need() {
    check(0..2, giving_way(two_sets()), async |shelf| {
        let root = rationed(shelf).await;
        for number in 0..400 {
            put_and_remove(root, &format!("/q/{number}"), 250).await;
        }
        let write = async |number| put(root, &format!("/q/new-{number}"), 100).await.unwrap();
        join_all((0..50).map(write)).await;
        assert_eq!(usage(root, "/q").await.history_bytes, 95 * KB);
        root.restore("/q/20").await.map(drop).map_err(violation)
    });
}

#[test]
fn room_in_an_inner_quota_is_room_in_the_outer_one() {
    check(0..2, giving_way(two_sets()), async |shelf| {
        let root = rationed(shelf).await;
        limit(root, "/q/in", 50 * KB, 100).await;
        for (path, len) in [("/q/1", 35), ("/q/2", 35), ("/q/in/3", 30)] {
            put_and_remove(root, path, len * KB).await;
        }
        put(root, "/q/in/new", 50 * KB).await.unwrap();
        assert_eq!(usage(root, "/q").await.history_bytes, 35 * KB);
        root.restore("/q/2").await.map(drop).map_err(violation)
    });
}

#[test]
fn a_version_is_either_restored_or_gives_way() {
    check(0..4, giving_way(two_sets()), async |shelf| {
        let root = shelf.client(EAST);
        for round in 0..25 {
            let [top, old, new] = ["", "/old", "/new"].map(|it| format!("/q{round}{it}"));
            limit(root, &top, 1000, 100).await;
            put_and_remove(root, &old, 1000).await;
            pass_s(2).await;
            let restore = async {
                tokio::time::sleep(shelf.world.draw_ms(0..200)).await;
                root.restore(&old).await
            };
            let (written, restored) = join(put(root, &new, 1000), restore).await;
            assert!(written.is_ok() != restored.is_ok(), "{written:?}, {restored:?}");
            assert_eq!(usage(root, &top).await.charged().bytes, 1000);
        }
        Ok(())
    });
}

#[test]
fn roots_save_for_another_owner_purges_nothing_of_theirs() {
    check(0..1, giving_way(shape(1, 3)), async |shelf| {
        let (root, alice) = (rationed(shelf).await, &user(shelf, EAST, 1).await);
        put_and_remove(alice, "/q/hers", 100 * KB).await;
        let mut writer = root.writer("/q/imported", Onto::Nothing).await.unwrap();
        writer.set_change(Change { uid: Some(1), ..Change::default() });
        writer.write(vec![7; 100]).await.unwrap();
        refused(writer.close().await);
        alice.restore("/q/hers").await.map(drop).map_err(violation)
    });
}

#[test]
fn a_former_owner_purges_nothing_of_a_file() {
    check(0..2, giving_way(two_sets()), async |shelf| {
        let (root, bob) = (rationed(shelf).await, &user(shelf, EAST, 2).await);
        for _ in 0..3 {
            put(bob, "/q/f", 30 * KB).await.unwrap();
        }
        bob.make_dir("/q/d", 0o755).await.and(bob.rename("/q/f", "/q/d/f").await).unwrap();
        root.change("/q/d/f", Change { uid: Some(1), ..Change::default() }).await.unwrap();
        refused(put(bob, "/q/g", 20 * KB).await);
        assert_eq!(purge(bob).await, 0);
        assert_eq!(usage(root, "/q").await.history_bytes, 60 * KB);
        Ok(())
    });
}

#[test]
fn a_version_is_handed_over_with_whatever_it_belongs_to() {
    let cases = [
        ("write d/f; rm d; restore d", "d/f", true),
        ("write d/f; rm d; restore d; write g; mv g d/f", "d/f", true),
        ("write d/f; rm d/f; back d/f", "d/f", true),
        ("write d/f; ln d/f g; rm d/f", "g", true),
        ("rm d/f; write d/f; rm d/f; write d/f", "d/f", true),
        ("rm d/f; write d/f; rm d; restore d", "d/f", true),
        ("rm d/f", "d", true),
        ("rm d/f; rm d; restore d", "d", true),
        ("rm d", ".", true),
        ("write d/f", "d", false),
        ("rm d/f; write g", "g", false),
    ];
    check(0..1, two_sets(), async |shelf| {
        let (root, bob) = (shelf.client(EAST), &user(shelf, EAST, 2).await);
        for (number, (script, given, is_kept)) in cases.into_iter().enumerate() {
            let top = &format!("/q{number}");
            limit(root, top, KB, 100).await;
            play(bob, top, begin(bob, top).await, script).await;
            root.chown(&format!("{top}/{given}"), Some(1), None).await.unwrap();
            let before = usage(root, top).await.history_bytes;
            assert_eq!(purge(bob).await, 0);
            let after = usage(root, top).await.history_bytes;
            assert_eq!((before > 0, after), (true, if is_kept { before } else { 0 }), "{script}");
        }
        Ok(())
    });
}

#[test]
fn the_last_earlier_version_stays_when_its_file_goes_on_in_a_successor() {
    for script in ["rm d; restore d", "ln d/f g; rm d/f"] {
        check(0..1, giving_way(two_sets()), async |shelf| {
            let root = rationed(shelf).await;
            root.make_dir("/q/d", 0o755).await.unwrap();
            put(root, "/q/d/f", 60 * KB).await.and(put(root, "/q/d/f", 1).await).unwrap();
            play(root, "/q", root.now(), script).await;
            refused(put(root, "/q/other", 60 * KB).await);
            assert_eq!(purge(root).await, 0);
            put(root, "/q/other", 60 * KB).await.map_err(violation)
        });
    }
}

#[test]
fn two_users_can_replace_one_file_in_turn_for_ever() {
    check(0..1, giving_way(shape(2, 3)), async |shelf| {
        rationed(shelf).await;
        let users = [user(shelf, EAST, 1).await, user(shelf, WEST, 2).await];
        for client in users.iter().cycle().take(12) {
            put(client, "/q/shared", 30 * KB).await.unwrap();
        }
        Ok(())
    });
}

#[test]
fn what_a_snapshot_keeps_stays_restorable() {
    check(0..2, two_sets(), async |shelf| {
        let root = rationed(shelf).await;
        put(root, "/0/f", 80 * KB).await.and(root.rename("/0/f", "/q/f").await).unwrap();
        Snapshots::of(root).create("/q", "s").await.unwrap();
        root.remove("/q/f").await.unwrap();
        refused(put(root, "/q/g", 80 * KB).await);
        assert_eq!(purge(root).await, 0);
        root.restore("/q/f").await.map(drop).map_err(violation)
    });
}

#[test]
fn a_removed_directory_leaves_a_quota_with_its_parent() {
    check(0..2, giving_way(two_sets()), async |shelf| {
        let root = rationed(shelf).await;
        root.make_dir_all("/q/p/d/e", 0o755).await.unwrap();
        put(root, "/q/p/d/e/f", 80 * KB).await.unwrap();
        root.remove_all("/q/p/d").await.and(root.rename("/q/p", "/p").await).unwrap();
        put(root, "/q/g", 80 * KB).await.unwrap();
        root.restore("/p/d").await.and(root.get("/p/d/e/f").await).map(drop).map_err(violation)
    });
}

#[test]
fn a_reader_in_a_region_that_is_away_keeps_its_file() {
    check(0..2, giving_way(shape(2, 3)), async |shelf| {
        let root = rationed(shelf).await;
        put(root, "/q/input", 100 * KB).await.unwrap();
        shelf.until_copied(WEST).await?;
        shelf.client(WEST).sync().await.unwrap();
        let mut reader = shelf.client(WEST).open("/q/input").await.unwrap();
        pass_s(5).await;
        set_west_paused(shelf, true);
        root.remove("/q/input").await.unwrap();
        put(root, "/q/output", 100).await.unwrap();
        pass_s(20).await;
        set_west_paused(shelf, false);
        pass_s(30).await;
        assert_eq!(reader.read_to_end().await.map(|it| it.len()), Ok(100_000));
        drop(reader);
        put(root, "/q/output", 100).await.unwrap();
        until_no_block_is_left(shelf).await
    });
}

#[test]
fn the_parts_of_an_upload_are_purged_at_once() {
    check(0..1, shape(2, 3), async |shelf| {
        let root = shelf.client(EAST);
        let scope = PurgeScope::Directory(root.make_dir("/upload", 0o700).await.unwrap().value);
        pass_s(10).await;
        put_and_remove(root, "/upload/part", 10 * KB).await;
        assert_eq!(Quotas::of(root).purge(scope, Some(0), Time::MAX).await, Ok(0));
        Ok(())
    });
}

fn set_west_paused(shelf: &Shelf, is_paused: bool) {
    for (id, _) in shelf.cluster.map().nodes_in(WEST, NodeKind::Meta) {
        shelf.cluster.node(id).machine.set_paused(is_paused);
    }
}

#[test]
fn a_region_that_stays_away_keeps_purged_blocks_only_for_the_grace() {
    let care = StoragePolicy { region_grace: Duration::from_secs(40), ..StoragePolicy::DEV };
    check(0..1, Shape { care, ..shape(2, 3) }, async |shelf| {
        set_west_paused(shelf, true);
        put_and_remove(shelf.client(EAST), "/f", 10 * KB).await;
        assert_eq!(purge(shelf.client(EAST)).await, 0);
        pass_s(25).await;
        assert!(!shelf.blocks(EAST).is_empty());
        shelf.until("east has erased it", || shelf.blocks(EAST).is_empty()).await?;
        set_west_paused(shelf, false);
        Ok(())
    });
}

#[test]
fn a_job_that_rewrites_a_file_while_a_node_is_down_takes_no_more_room() {
    for region in [EAST, WEST] {
        check(0..2, giving_way(Shape { learners: 3, ..shape(2, 3) }), async |shelf| {
            let root = rationed(shelf).await;
            put(root, "/q/f", 40 * KB).await.unwrap();
            let blocks = shelf.blocks(EAST).len();
            let id = shelf.cluster.map().nodes_in(region, NodeKind::Meta).next().unwrap().0;
            shelf.cluster.node(id).machine.stop(Death::Kill);
            for _ in 0..20 {
                put(root, "/q/f", 40 * KB).await.unwrap();
            }
            shelf.until("two versions are left", || shelf.blocks(EAST).len() == 2 * blocks).await?;
            shelf.cluster.node(id).start();
            Ok(())
        });
    }
}

#[test]
fn a_reader_in_a_region_that_is_away_keeps_its_file_while_the_primary_restarts() {
    check(0..2, shape(2, 3), async |shelf| {
        pass_s(10).await;
        put(shelf.client(EAST), "/f", 100 * KB).await.unwrap();
        shelf.until_copied(WEST).await?;
        shelf.client(WEST).sync().await.unwrap();
        let mut reader = shelf.client(WEST).open("/f").await.unwrap();
        set_west_paused(shelf, true);
        for node in shelf.cluster.nodes(EAST, NodeKind::Meta) {
            node.machine.stop(Death::Kill);
            node.start();
            pass_s(5).await;
        }
        shelf.client(EAST).remove("/f").await.unwrap();
        assert_eq!(purge(shelf.client(EAST)).await, 0);
        pass_s(20).await;
        set_west_paused(shelf, false);
        pass_s(30).await;
        assert_eq!(reader.read_to_end().await.map(|it| it.len()), Ok(100_000));
        Ok(())
    });
}

#[test]
fn readers_keep_their_files_while_two_voters_have_lost_their_link() {
    check(0..3, shape(1, 3), async |shelf| {
        let (root, mut readers) = (shelf.client(EAST), Vec::new());
        let paths = Vec::from_iter((0..24).map(|it| format!("/{}/{it}", it % Shelf::DIRS)));
        for path in &paths {
            put(root, path, 10 * KB).await.unwrap();
            let caller = shelf.cluster.caller(EAST).await?;
            readers.push((caller.client.open(path).await.unwrap(), caller));
        }
        let nodes = shelf.cluster.nodes(EAST, NodeKind::Meta);
        let [one, other] =
            [0, 1].map(|it| Side::Machines(vec![nodes[it].machine.name().to_string()]));
        let cut = shelf.cluster.world.afflict(Route::between(one, other), Trouble::Cut);
        pass_s(10).await;
        for path in &paths {
            root.remove(path).await.unwrap();
        }
        purge(root).await;
        pass_s(60).await;
        shelf.cluster.world.mend(cut);
        for (reader, _) in &mut readers {
            assert_eq!(reader.read_to_end().await.map(|it| it.len()), Ok(10_000));
        }
        Ok(())
    });
}

#[test]
fn a_walk_reads_what_has_been_purged_since_it_began_and_nobody_else_does() {
    check(0..2, shape(1, 3), async |shelf| {
        let root = shelf.client(EAST);
        put(root, "/f", 10 * KB).await.unwrap();
        let (walk, then) = (root.snapshot().await.unwrap(), root.seen());
        root.remove("/f").await.unwrap();
        pass_s(2).await;
        assert_eq!(purge(root).await, 0);
        pass_s(20).await;
        assert_eq!(walk.get("/f").await.map(|it| it.len()), Ok(10_000));
        assert!(root.at(then).get("/f").await.is_err_and(|it| it.is(FsError::Purged)));
        drop(walk);
        until_no_block_is_left(shelf).await
    });
}

#[test]
fn a_purge_waits_for_word_of_a_replacement_that_has_another_name() {
    check(0..3, two_sets(), async |shelf| {
        let root = rationed(shelf).await;
        put(root, "/q/f", 2 * KB).await.and(put(root, "/q/f", 2 * KB).await).unwrap();
        crate::successors::save(root, "/q/f", Onto::Append(None), &"x".repeat(2000)).await;
        root.link("/q/f", "/q/g").await.and(root.remove("/q/f").await).unwrap();
        pass_s(10).await;
        assert_eq!(Quotas::of(root).purge(PurgeScope::Everywhere, None, Time::MAX).await, Ok(0));
        assert_eq!(usage(root, "/q").await.history_bytes, 0);
        Ok(())
    });
}

/// Fills `/q` with ten versions of one file, each with an append, that have all reached the west.
async fn fill_with_versions<'a>(shelf: &'a Shelf<'_>) -> &'a Client {
    let root = rationed(shelf).await;
    for _ in 0..10 {
        put(root, "/q/f", 8 * KB).await.unwrap();
        crate::successors::save(root, "/q/f", Onto::Append(None), &"x".repeat(2000)).await;
    }
    pass_s(10).await;
    root
}

#[test]
fn versions_give_way_while_the_region_that_has_their_replacements_is_away() {
    check(0..2, giving_way(two_sets()), async |shelf| {
        let root = fill_with_versions(shelf).await;
        let cut = shelf.world.afflict(Route::around(Side::Region(WEST)), Trouble::Cut);
        pass_s(60).await;
        for _ in 0..8 {
            put(root, "/q/f", 10 * KB).await.unwrap();
        }
        // The west has none of those.
        refused(put(root, "/q/f", 20 * KB).await);
        shelf.world.mend(cut);
        Ok(())
    });
}

#[test]
fn but_not_if_its_disks_had_failed_before_it_went_away() {
    check(0..2, giving_way(two_sets()), async |shelf| {
        let (root, nodes) = (fill_with_versions(shelf).await, shelf.nodes(WEST));
        nodes.iter().for_each(|node| node.machine.stop(Death::Kill));
        pass_s(5).await;
        let cut = shelf.world.afflict(Route::around(Side::Region(WEST)), Trouble::Cut);
        pass_s(60).await;
        refused(put(root, "/q/f", 10 * KB).await);
        shelf.world.mend(cut);
        nodes.iter().for_each(|node| node.start());
        Ok(())
    });
}
