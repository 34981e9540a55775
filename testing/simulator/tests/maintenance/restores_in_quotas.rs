//! A restore takes the room of other history as any write does, never that of its own sources, and brings a quota back.

use tidewater_client::{Client, Onto, Part};
use tidewater_protocol::Entry;

use crate::EAST;
use crate::purging::{put_and_remove, rationed};
use crate::quotas::{KB, check, giving_way, limit, put, refused, two_sets, usage, user};
use crate::shelf::violation;
use crate::successors::save;

#[test]
fn a_copy_that_a_restore_saves_does_not_purge_its_source() {
    check(0..1, giving_way(two_sets()), async |shelf| {
        let root = shelf.client(EAST);
        limit(root, "/q", KB, 100).await;
        put(root, "/q/log", 400).await.unwrap();
        let then = root.date_of(root.sync().await.unwrap());
        save(root, "/q/log", Onto::Append(None), "more").await;
        let whole = root.at(root.sync().await.unwrap());
        root.remove("/q/log").await.unwrap();
        put(root, "/q/other", 400).await.unwrap();
        refused(root.restore_as_of("/q/log", then).await);
        root.remove("/q/other").await.unwrap();
        root.restore_as_of("/q/log", then).await.unwrap();
        assert_eq!(whole.get("/q/log").await.unwrap().len(), 404);
        Ok(())
    });
}

#[test]
fn nor_that_of_another_file_in_the_directory() {
    check(0..2, giving_way(two_sets()), async |shelf| {
        let (root, paths) = (rationed(shelf).await, ["/q/d/a/log", "/q/d/b/log"]);
        for path in paths {
            root.make_dir_all(&path[..6], 0o755).await.unwrap();
            put(root, path, 40 * KB).await.unwrap();
        }
        let then = root.date_of(root.sync().await.unwrap());
        let whole = root.at(save(root, paths[0], Onto::Append(None), "more").await);
        root.remove_all("/q/d").await.unwrap();
        refused(root.restore_dir_as_of("/q/d", then).await);
        assert_eq!(whole.get(paths[0]).await.unwrap().len(), 40_004);
        root.get(paths[1]).await.map(drop).map_err(violation)
    });
}

#[test]
fn a_directory_that_comes_back_under_another_quota_gets_the_room_of_removed_files() {
    check(0..1, giving_way(two_sets()), async |shelf| {
        let root = shelf.client(EAST);
        root.make_dir_all("/q/d", 0o755).await.unwrap();
        put(root, "/q/d/f", 60 * KB).await.and(root.remove_all("/q/d").await).unwrap();
        put_and_remove(rationed(shelf).await, "/q/other", 60 * KB).await;
        root.restore("/q/d").await.unwrap();
        assert_eq!(usage(root, "/q").await.charged().bytes, 60 * KB);
        Ok(())
    });
}

#[test]
fn a_directory_comes_back_with_its_quota() {
    check(0..2, two_sets(), async |shelf| {
        let (root, alice) = (shelf.client(EAST), &user(shelf, EAST, 1).await);
        alice.make_dir_all("/home/q/sub", 0o755).await.unwrap();
        limit(root, "/home/q", 100 * KB, 100).await;
        put(alice, "/home/q/sub/f", 60 * KB).await.unwrap();
        for restorer in [alice, root] {
            root.remove_all("/home").await.unwrap();
            restorer.restore("/home").await.unwrap();
            assert_eq!(usage(root, "/home/q").await.charged().bytes, 60 * KB);
            refused(put(alice, "/home/q/sub/g", 60 * KB).await);
        }
        Ok(())
    });
}

/// Stores the first `len` of the 100 kB of `/q/db` anew.
pub async fn patch(client: &Client, len: u64) {
    let found = client.lookup("/q/db").await.unwrap();
    let Entry::File(file) = &found.value.entry else { unreachable!() };
    let mut writer = client.writer("/q/db", Onto::Follow(file.version())).await.unwrap();
    let parts = [(0..len, Part::New), (len..100 * KB, Part::Kept)];
    for range in writer.patch(Some(&found), &parts).await.unwrap() {
        writer.write(vec![7; range.count()]).await.unwrap();
    }
    writer.close().await.unwrap();
}

#[test]
fn what_a_restore_replaces_counts_for_all_that_the_updates_since_have_stored() {
    check(0..2, giving_way(two_sets()), async |shelf| {
        let root = shelf.client(EAST);
        limit(root, "/q", 1000 * KB, 100).await;
        let mut writer = root.create("/q/db").await.unwrap();
        for _ in 0..50 {
            writer.write(vec![7; 2000]).await.and(writer.flush().await).unwrap();
        }
        writer.close().await.unwrap();
        let first = root.date_of(root.sync().await.unwrap());
        for len in [10, 60 * KB] {
            patch(root, len).await;
        }
        let charged = usage(root, "/q").await.charged().bytes;
        limit(root, "/q", charged, 100).await;
        root.restore_as_of("/q/db", first).await.unwrap();
        assert_eq!(usage(root, "/q").await.charged().bytes, charged);
        // Only the version in between can give way.
        refused(put(root, "/q/other", 30 * KB).await);
        put(root, "/q/other", 1).await.unwrap();
        assert!(usage(root, "/q").await.history_bytes >= 60 * KB);
        Ok(())
    });
}
