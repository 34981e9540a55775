//! A restore gives what was there, or says what differs.

use std::collections::BTreeMap;

use bytes::Bytes;
use tidewater_client::{
    Bulk, Client, Difference, FsError, Listed, Onto, Quotas, Time, WriteOptions,
};
use tidewater_protocol::quota::PurgeScope;

use crate::quotas::{limit, says, user};
use crate::successors::save;
use crate::{EAST, pass_s, run_as_admin, shape};

/// The bytes of each file below `/d`, and nothing for each directory.
async fn held(client: &Client) -> BTreeMap<String, Option<Bytes>> {
    let mut held = BTreeMap::new();
    for entry in client.list_tree("/d").await.unwrap().value {
        let path = format!("/d/{}", String::from_utf8_lossy(&entry.path));
        let bytes = match entry.listed {
            Listed::File(_) => Some(client.get(path.as_str()).await.unwrap()),
            Listed::Directory(_) => None,
        };
        held.insert(path, bytes);
    }
    held
}

async fn mark(client: &Client) -> Time {
    pass_s(1).await;
    let time = client.now();
    pass_s(1).await;
    time
}

async fn restore_at(client: &Client, time: Time) -> Vec<(String, Difference)> {
    let report = client.restore_dir_as_of_and_report("/d/", client.date_of(time)).await.unwrap();
    report
        .differences
        .into_iter()
        .map(|(path, it)| (String::from_utf8(path).unwrap(), it))
        .collect()
}

async fn purge(client: &Client) {
    let owner = Some(client.user().uid);
    assert_eq!(Quotas::of(client).purge(PurgeScope::Everywhere, owner, Time::MAX).await, Ok(0));
}

/// Most of these are possible, and the rest are refused.
async fn change_at_random(client: &Client, step: usize) {
    let draw = |count: usize| client.env().random() as usize % count;
    let dir = || ["/d/x", "/d/y", "/d/x/z"][draw(3)];
    let file = || format!("{}/{}", ["/d", "/d", "/d/x", "/d/y", "/d/x/z"][draw(5)], draw(2));
    let (one, other) = (file(), file());
    let (one, other) = (one.as_str(), other.as_str());
    match draw(12) {
        kind @ 0..4 => {
            let onto = [Onto::Replace, Onto::Overwrite].get(kind).copied();
            if let Ok(mut writer) = client.writer(one, onto.unwrap_or(Onto::Append(None))).await {
                writer.write(format!("{step},").repeat([1, 1000][draw(2)])).await.unwrap();
                _ = writer.close().await;
            }
        }
        4 | 5 => _ = client.rename(one, other).await,
        6 => _ = client.link(one, other).await,
        7 => _ = client.remove(one).await,
        8 => _ = client.restore(one).await,
        9 => _ = client.make_dir_all(dir(), 0o755).await,
        10 => _ = client.rename(dir(), dir()).await,
        _ => _ = client.remove_all(dir()).await,
    }
}

#[test]
fn after_random_changes_a_directory_comes_back_as_it_was_at_each_instant() {
    run_as_admin(0..6, shape(1, 3), async |shelf| {
        let (client, mut instants) = (&user(shelf, EAST, 1).await, Vec::new());
        client.make_dir_all("/d/x/z", 0o755).await.unwrap();
        for step in 0..80 {
            change_at_random(client, step).await;
            if step % 8 == 7 {
                instants.push((mark(client).await, held(client).await));
            }
        }
        instants.sort_by_cached_key(|_| client.env().random());
        for (time, then) in instants {
            client.remove_all("/d").await.unwrap();
            assert_eq!(restore_at(client, time).await, []);
            assert_eq!(held(client).await, then);
            assert_eq!(held(&client.at(time)).await, then);
        }
        Ok(())
    });
}

#[test]
fn later_attributes_do_not_come_back_unless_they_close() {
    run_as_admin(0..1, shape(1, 3), async |shelf| {
        let client = &user(shelf, EAST, 1).await;
        client.make_dir("/d", 0o755).await.unwrap();
        save(client, "/d/f", Onto::Nothing, "text").await;
        client.chmod("/d/f", 0o640).await.unwrap();
        let then = mark(client).await;
        client.chmod("/d/f", 0o606).await.unwrap();
        client.chmod("/d", 0o770).await.unwrap();
        client.remove_all("/d").await.unwrap();
        assert_eq!(restore_at(client, then).await, []);
        assert_eq!(client.stat("/d").await.unwrap().access.mode, 0o750);
        assert_eq!(client.stat("/d/f").await.unwrap().access.mode, 0o600);
        Ok(())
    });
}

#[test]
fn all_that_was_purged_or_moved_out_is_named_and_nothing_takes_its_place() {
    run_as_admin(0..1, shape(1, 3), async |shelf| {
        limit(shelf.client(EAST), "/q", 1 << 20, 100).await;
        let client = &user(shelf, EAST, 1).await;
        client.make_dir_all("/d/sub/left", 0o755).await.unwrap();
        for path in ["/d/kept", "/d/moved", "/d/sub/grown", "/d/sub/purged"] {
            save(client, path, Onto::Nothing, "then").await;
        }
        let then = mark(client).await;
        save(client, "/d/sub/grown", Onto::Append(None), "more").await;
        client.remove("/d/sub/grown").await.unwrap();
        client.remove("/d/sub/purged").await.unwrap();
        purge(client).await;
        save(client, "/d/sub/purged", Onto::Nothing, "later").await;
        client.rename("/d/moved", "/moved").await.unwrap();
        client.rename("/d/sub/left", "/left").await.unwrap();
        client.remove_all("/d").await.unwrap();
        let (moved, purged) = (Difference::MovedOut, Difference::Missing(FsError::Purged));
        let named =
            [("moved", moved), ("sub/grown", purged), ("sub/left", moved), ("sub/purged", purged)];
        assert_eq!(restore_at(client, then).await, named.map(|(path, it)| (path.into(), it)));
        assert_eq!(Vec::from_iter(held(client).await.into_keys()), ["/d/kept", "/d/sub"]);
        assert_eq!(client.stat("/d").await.unwrap().access.mode, 0o755);
        Ok(())
    });
}

#[test]
fn an_older_version_does_not_stand_in_for_a_purged_one() {
    run_as_admin(0..1, shape(1, 3), async |shelf| {
        let root = shelf.client(EAST);
        limit(root, "/d", 1 << 20, 100).await;
        let (alice, bob) = (&user(shelf, EAST, 1).await, &user(shelf, EAST, 2).await);
        let began = mark(root).await;
        for (client, text) in [(alice, "draft"), (bob, "final")] {
            save(client, "/d/f", Onto::Nothing, text).await;
            client.remove("/d/f").await.unwrap();
        }
        purge(bob).await;
        says(FsError::Purged, root.restore("/d/f").await);
        root.remove_emptied_dir("/d", Some(began)).await.unwrap();
        let report = root.restore_and_report("/d").await.unwrap().1.unwrap();
        assert_eq!(report.differences, [(b"f".into(), Difference::Missing(FsError::Purged))]);
        assert_eq!(held(root).await, BTreeMap::new());
        Ok(())
    });
}

#[test]
fn a_directory_that_is_left_out_is_named_with_a_time_at_which_it_was_whole() {
    run_as_admin(0..1, shape(1, 3), async |shelf| {
        let client = shelf.client(EAST);
        client.make_dir_all("/d/old", 0o755).await.unwrap();
        save(client, "/d/old/f", Onto::Nothing, "text").await;
        let whole = held(client).await;
        client.remove_all("/d/old").await.unwrap();
        client.remove_all("/d").await.unwrap();
        let left_out = client.restore_and_report("/d").await.unwrap().1.unwrap().left_out;
        assert_eq!(left_out[0].1, b"old");
        assert_eq!(held(&client.at(left_out[0].0.previous())).await, whole);
        Ok(())
    });
}

#[test]
fn what_an_earlier_run_on_a_mount_may_have_taken_is_named_as_a_difference() {
    run_as_admin(0..1, shape(1, 3), async |shelf| {
        let client = shelf.client(EAST);
        client.make_dir_all("/d/sub", 0o755).await.unwrap();
        for path in ["/d/kept", "/d/single", "/d/sub/listed"] {
            save(client, path, Onto::Nothing, "text").await;
        }
        client.remove("/d/single").await.unwrap();
        client
            .with(WriteOptions::in_bulk(Some(Bulk::Maybe)))
            .remove("/d/sub/listed")
            .await
            .unwrap();
        pass_s(40).await;
        client.remove_all("/d").await.unwrap();
        let report = client.restore_and_report("/d").await.unwrap().1.unwrap();
        assert_eq!(report.differences, [(b"sub/listed".into(), Difference::MaybeTaken)]);
        assert_eq!(report.left_out.len(), 2);
        assert_eq!(client.stat("/d/sub").await.unwrap().access.mode, 0o755);
        Ok(())
    });
}
