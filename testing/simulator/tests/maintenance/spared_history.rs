//! No write erases history, and nothing gets round a quota by way of it.

use std::collections::BTreeMap;

use futures::future::join_all;
use tidewater_client::{
    Client, FsError, History, Listed, Onto, PlannedSave, Quotas, Snapshots, Time,
};
use tidewater_protocol::quota::PurgeScope;
use tidewater_simulator::cluster::Shape;

use crate::purging::{put_and_remove, rationed};
use crate::quotas::{KB, check, limit, put, refused, save, two_sets, usage, user};
use crate::restores_in_quotas::patch;
use crate::shelf::violation;
use crate::{EAST, WEST, pass_s, shape};

#[test]
fn a_job_rewrites_a_file_that_fills_its_quota_and_loses_no_version() {
    check(0..2, two_sets(), async |shelf| {
        let (root, alice) = (rationed(shelf).await, &user(shelf, WEST, 1).await);
        for onto in [Onto::Replace, Onto::Overwrite].repeat(4) {
            save(alice, "/q/f", onto, 100 * KB).await.unwrap();
        }
        refused(put(alice, "/q/f", 100 * KB + 1).await);
        refused(save(alice, "/q/f", Onto::Append(None), 1).await);
        refused(put(alice, "/q/g", 1).await);
        pass_s(10).await;
        assert_eq!(usage(root, "/q").await.history_bytes, 700 * KB);
        assert_eq!(History::of(alice, "/q/f").await.unwrap().versions().await.unwrap().len(), 8);
        Ok(())
    });
}

#[test]
fn no_kind_of_write_gets_round_a_quota() {
    check(0..3, two_sets(), async |shelf| {
        let (root, alice) = (rationed(shelf).await, &user(shelf, WEST, 1).await);
        alice.make_dir_all("/q/a/b", 0o755).await.unwrap();
        put(alice, "/q/a/b/f", 60 * KB).await.and(put(alice, "/q/g", 10 * KB).await).unwrap();
        for onto in [Onto::Replace, Onto::Overwrite] {
            refused(save(alice, "/q/a/b/f", onto, 90 * KB + 1).await);
        }
        refused(save(alice, "/q/a/b/f", Onto::Append(None), 30 * KB + 1).await);
        refused(put(root, "/q/h", 30 * KB + 1).await);
        refused(alice.link("/q/a/b/f", "/q/h").await);

        alice.make_dir_all("/0/d/e", 0o755).await.unwrap();
        put(alice, "/0/d/e/f", 50 * KB).await.unwrap();
        for (from, to) in [("/0/d/e/f", "/q/h"), ("/0/d/e/f", "/q/g"), ("/0/d", "/q/d")] {
            refused(alice.rename(from, to).await);
        }
        alice.rename("/q/a/b", "/q/b").await.and(alice.rename("/q/b", "/q/a/b").await).unwrap();
        alice.rename("/0/d/e/f", "/q/a/b/f").await.unwrap();
        assert_eq!(usage(root, "/q").await.lasting().bytes, 60 * KB);
        alice.rename("/q/a", "/1/a").await.unwrap();
        refused(put(alice, "/q/h", 90 * KB + 1).await);
        put(alice, "/q/h", 90 * KB).await.map_err(violation)
    });
}

#[test]
fn a_purge_spares_a_file_that_is_open_and_what_its_former_owner_asks_for() {
    check(0..2, two_sets(), async |shelf| {
        let (root, bob) = (rationed(shelf).await, &user(shelf, EAST, 2).await);
        let purge =
            |client, uid| Quotas::of(client).purge(PurgeScope::Everywhere, Some(uid), Time::MAX);
        put(bob, "/q/given", 30 * KB).await.and(put(bob, "/q/given", KB).await).unwrap();
        root.chown("/q/given", Some(1), None).await.unwrap();
        assert_eq!(purge(bob, 2).await, Ok(0));

        put(root, "/q/f", 60 * KB).await.unwrap();
        shelf.client(WEST).sync().await.unwrap();
        let reader = shelf.client(WEST).open("/q/f").await.unwrap();
        root.remove("/q/f").await.unwrap();
        assert_eq!(purge(root, 0).await, Ok(1));
        assert_eq!(usage(root, "/q").await.history_bytes, 90 * KB);
        drop(reader);
        pass_s(10).await;
        assert_eq!(purge(root, 0).await, Ok(0));
        assert_eq!(usage(root, "/q").await.history_bytes, 30 * KB);
        Ok(())
    });
}

#[test]
fn writers_that_race_for_one_name_all_have_room() {
    check(0..3, two_sets(), async |shelf| {
        let root = rationed(shelf).await;
        let write = async |number: u64| put(root, "/q/f", (60 + number) * KB).await.unwrap();
        write(0).await;
        join_all((0..12).rev().map(write)).await;
        Ok(())
    });
}

#[test]
fn a_restore_is_charged_and_a_move_brings_no_history() {
    check(0..2, two_sets(), async |shelf| {
        let root = rationed(shelf).await;
        root.make_dir_all("/0/d/e", 0o755).await.unwrap();
        put_and_remove(root, "/0/d/large", 500 * KB).await;
        put(root, "/0/d/e/f", 60 * KB).await.and(root.rename("/0/d", "/q/d").await).unwrap();
        refused(root.restore("/q/d/large").await);
        root.remove_all("/q/d/e").await.and(put(root, "/q/g", 60 * KB).await).unwrap();
        refused(root.restore("/q/d/e/f").await);
        assert!(root.stat("/q/d/e").await.is_err_and(|it| it.is(FsError::NotFound)));
        root.remove("/q/g").await.unwrap();
        root.restore("/q/d/e/f").await.map(drop).map_err(violation)
    });
}

#[test]
fn what_a_snapshot_keeps_counts_from_its_end_and_is_restored_for_nothing() {
    check(0..2, two_sets(), async |shelf| {
        let root = shelf.client(EAST);
        limit(root, "/q", 150 * KB, 100).await;
        root.make_dir("/q/d", 0o755).await.unwrap();
        put(root, "/0/db", 100 * KB).await.and(root.rename("/0/db", "/q/d/db").await).unwrap();
        Snapshots::of(root).create("/q", "s").await.unwrap();
        refused(put(root, "/q/d/db", 60 * KB).await);
        root.remove_all("/q/d").await.unwrap();
        refused(put(root, "/q/g", 60 * KB).await);
        root.restore("/q/d/db").await.and(root.rename("/q/d/db", "/q/db").await).unwrap();
        limit(root, "/q", 200 * KB, 100).await;
        for _ in 0..3 {
            patch(root, 10).await;
        }
        root.remove("/q/db").await.unwrap();
        assert_eq!(usage(root, "/q").await.lasting().bytes, 100 * KB);
        Ok(())
    });
}

#[test]
fn history_counts_while_a_region_is_short_of_room() {
    check(0..1, Shape { disk_bytes: 8 << 20, ..shape(2, 3) }, async |shelf| {
        let root = rationed(shelf).await;
        for _ in 0..3 {
            put(root, "/q/f", 40 * KB).await.unwrap();
        }
        let is_short = async || {
            let space = root.space().await.unwrap();
            space.used_bytes > space.capacity_bytes / 100 * 87
        };
        for number in 0.. {
            if is_short().await {
                break;
            }
            put(root, &format!("/0/{number}"), 200 * KB).await.unwrap();
            pass_s(1).await;
        }
        pass_s(10).await;
        refused(put(root, "/q/f", 40 * KB).await);
        root.restore("/q/f").await.unwrap();
        assert_eq!(usage(root, "/q").await.history_bytes, 80 * KB);
        pass_s(10).await;
        assert_eq!(Quotas::of(root).purge(PurgeScope::Everywhere, None, Time::MAX).await, Ok(0));
        put(root, "/q/f", 40 * KB).await.map_err(violation)
    });
}

#[test]
fn a_job_that_rewrites_faster_than_disks_report_leaves_room_for_others() {
    check(0..2, Shape { disk_bytes: 8 << 20, ..shape(1, 3) }, async |shelf| {
        let root = shelf.client(EAST);
        limit(root, "/q", 500 * KB, 100).await;
        pass_s(2).await;
        let mut saved = Ok(());
        while saved.is_ok() {
            saved = put(root, "/q/f", 200 * KB).await;
        }
        refused(saved);
        put(root, "/0/anothers", 200 * KB).await.map_err(violation)
    });
}

#[test]
fn moves_into_a_quota_hold_up_no_save() {
    check(0..1, Shape { disk_bytes: 8 << 20, ..shape(1, 3) }, async |shelf| {
        let root = shelf.client(EAST);
        limit(root, "/q", 10_000 * KB, 100).await;
        put(root, "/0/large", 3000 * KB).await.unwrap();
        pass_s(3).await;
        let began = tokio::time::Instant::now();
        root.rename("/0/large", "/q/large").await.unwrap();
        put(root, "/q/f", 10 * KB).await.unwrap();
        assert!(began.elapsed().as_millis() < 700, "they took {:?}", began.elapsed());
        Ok(())
    });
}

#[test]
fn several_saves_are_let_through_only_if_each_will_fit() {
    check(0..1, shape(1, 3), async |shelf| {
        let root = rationed(shelf).await;
        put(root, "/q/a", 50 * KB).await.and(put(root, "/q/b", 40 * KB).await).unwrap();
        let rehearse = |saves: &[(&str, u64, bool)]| {
            let plan = |&(path, kb, appends): &(&str, u64, bool)| PlannedSave {
                path: path.into(),
                bytes: kb * KB,
                appends,
            };
            root.check_room(saves.iter().map(plan).collect())
        };
        rehearse(&[("/q/a", 55, false), ("/q/b", 45, false), ("/q/a", 55, false)]).await.unwrap();
        refused(rehearse(&[("/q/a", 56, false), ("/q/b", 45, false)]).await);
        let in_turn = [("/q/c", 10, false), ("/q/a", 1, false), ("/q/d", 49, false)];
        rehearse(&in_turn).await.unwrap();
        refused(rehearse(&[in_turn[0], in_turn[2], in_turn[1]]).await);
        refused(rehearse(&[("/q/a", 11, true), ("/q/a", 1, false)]).await);
        Snapshots::of(root).create("/q", "s").await.unwrap();
        rehearse(&[("/q/a", 10, false), ("/q/a", 10, false)]).await.unwrap();
        refused(rehearse(&[("/q/a", 11, false)]).await);
        Ok(())
    });
}

/// The lengths of the files below `top`, by their contents.
async fn contents(client: &Client, top: &str) -> BTreeMap<tidewater_protocol::FileId, u64> {
    let tree = client.list_tree(top).await.unwrap().value.into_iter();
    let file = |listed| if let Listed::File(it) = listed { Some((it.id, it.size)) } else { None };
    tree.filter_map(|it| file(it.listed)).collect()
}

#[test]
fn no_writes_snapshots_removals_and_restores_keep_more_than_the_limit_for_good() {
    check(0..6, two_sets(), async |shelf| {
        let (root, world) = (rationed(shelf).await, shelf.world);
        let dirs = ["/q/a", "/q/b", "/q/c"];
        for dir in dirs {
            root.make_dir(dir, 0o755).await.unwrap();
        }
        let path = || format!("{}/{}", world.pick(&dirs), world.pick(&["f", "g"]));
        let (mut in_snapshots, mut refusals, mut written) = (BTreeMap::new(), 0, Vec::new());
        for step in 0..150 {
            let outcome = match world.draw(0..20) {
                0..8 => {
                    let (path, onto) = (path(), world.pick(&[Onto::Replace, Onto::Overwrite]));
                    let saved = save(root, &path, onto, world.draw(2..40) * KB).await;
                    written.extend(saved.is_ok().then(|| (root.seen(), path)));
                    saved
                }
                8..12 => root.remove(path()).await.map(drop),
                12..16 => root.restore(path()).await.map(drop),
                16..19 => root.rename(path(), path()).await.map(drop),
                _ => {
                    Snapshots::of(root)
                        .create(world.pick(&dirs), format!("s{step}"))
                        .await
                        .unwrap();
                    in_snapshots.extend(contents(root, &format!("/.snapshots/s{step}")).await);
                    Ok(())
                }
            };
            let mut kept = contents(root, "/q").await;
            kept.extend(&in_snapshots);
            let kept_bytes: u64 = kept.values().sum();
            assert!(kept_bytes <= 100 * KB, "{kept_bytes} bytes stay for good after step {step}");
            assert_eq!(usage(root, "/q").await.lasting().bytes, kept_bytes, "after step {step}");
            refusals += u32::from(outcome.is_err_and(|it| it.is(FsError::QuotaExceeded)));
        }
        assert!(refusals > 0, "the quota was never full");
        for (time, path) in written {
            root.at(time).get(path).await.unwrap();
        }
        Ok(())
    });
}
