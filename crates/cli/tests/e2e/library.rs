//! The client library against real servers.

use std::fmt::Debug;
use std::time::Duration;

use futures::future::try_join_all;
use tidewater_client::{
    Client, DirId, Error, FsError, Id, Kind, Listed, Onto, Result, Special, User,
};

use crate::harness::Cluster;

/// Runs a test with two clients of a small cluster.
fn with_two_clients(test: impl AsyncFnOnce(Client, Client) -> Result<()>) {
    let cluster = Cluster::small();
    let [first, second] = [(); 2].map(|()| cluster.client("east").as_user(User::ROOT));
    cluster.block_on(test(first, second)).unwrap();
}

#[track_caller]
fn assert_no<T: Debug>(result: Result<T>, no: FsError) {
    assert!(result.as_ref().is_err_and(|error| error.is(no)), "{result:?} instead of {no:?}");
}

async fn tree(client: &Client, path: &str) -> Result<Vec<String>> {
    let entries = client.list_tree(path).await?.value;
    Ok(entries.into_iter().map(|entry| String::from_utf8(entry.path).unwrap()).collect())
}

#[test]
fn a_trace_shows_each_step_as_far_as_directories_lead() {
    with_two_clients(async |writer, reader| {
        let mut ids = Vec::new();
        for dir in ["/a", "/a/b", "/a/b/c"] {
            ids.push(writer.make_dir(dir, 0o755).await?.value);
        }
        writer.symlink("c", "/a/b/link").await?;
        let link = writer.lookup("/a/b/link").await?.value;
        let check = async |path: (DirId, &str), dirs: &[DirId], end| {
            let trace = reader.trace(path).await.unwrap();
            assert_eq!((&trace.dirs[..], trace.end), (dirs, end), "{path:?}");
        };
        check((DirId::ROOT, "a/b/link/x"), &ids[..2], Ok(link)).await;
        check((DirId::ROOT, "a/b/c/x/y"), &ids, Err(FsError::NotFound)).await;
        check((ids[0], "b/c/x"), &ids[1..], Err(FsError::NotFound)).await;

        writer.rename("/a/b", "/b").await?;
        check((DirId::ROOT, "a/b/c/x"), &ids[..1], Err(FsError::NotFound)).await;
        check((ids[0], "b/c/x"), &[], Err(FsError::NotFound)).await;
        assert_no(reader.trace("/b/../a").await, FsError::Invalid);
        Ok(())
    });
}

#[test]
fn a_warm_read_is_one_request_however_deep_its_path() {
    with_two_clients(async |writer, reader| {
        let dir = "/a/b/c/d/e/f/g/h";
        writer.make_dir_all(dir, 0o755).await?;
        writer.put(format!("{dir}/file"), "bytes").await?;
        assert_eq!(reader.get(format!("{dir}/file")).await?, "bytes");

        // On a busy machine a request may be sent twice, so the best of several counts.
        let mut fewest = u64::MAX;
        for _ in 0..10 {
            let before = reader.requests();
            reader.get(format!("{dir}/file")).await?;
            reader.stat(dir).await?;
            reader.list("/a/b/c").await?;
            fewest = fewest.min(reader.requests() - before);
        }
        assert_eq!(fewest, 3);
        Ok(())
    });
}

#[test]
fn a_cached_path_is_no_use_once_another_client_has_moved_or_replaced_it() {
    with_two_clients(async |mover, other| {
        for round in 0..10 {
            let (old, moved) =
                (mover.make_dir_all("/a/b/c", 0o755).await?.value, format!("/moved-{round}"));
            assert_no(other.stat("/a/b/c/file").await, FsError::NotFound);
            other.put("/a/b/c/file", "old").await?;
            assert_eq!(other.stat("/a/b/c").await?.id, Id::Directory(old));

            mover.rename("/a", &moved).await?;
            match round % 5 {
                0 => assert_no(other.get("/a/b/c/file").await, FsError::NotFound),
                1 => assert_no(other.put("/a/b/c/late", "").await, FsError::NotFound),
                2 => assert_no(other.list("/a/b/c").await, FsError::NotFound),
                3 => assert_no(other.rename("/a/b/c/file", "/stolen").await, FsError::NotFound),
                _ => {}
            }
            // An id means the directory wherever it is.
            assert_eq!(other.get((old, "file")).await?, "old");
            assert_eq!(tree(&other, &moved).await?, ["b", "b/c", "b/c/file"]);
        }
        Ok(())
    });
}

#[test]
fn links_dots_and_trailing_slashes_work_as_in_posix() {
    with_two_clients(async |client, _| {
        let a = client.make_dir("/a", 0o755).await?.value;
        client.make_dir("/a/b", 0o755).await?;
        client.put("/a/file", "bytes").await?;
        let links =
            [("/a/b", "/abs"), ("../file", "/a/b/up"), ("loop", "/loop"), ("gone", "/dangling")];
        for (target, link) in links {
            client.symlink(target, link).await?;
        }

        for path in ["a//./file", "/../a/b/../file", "/abs/../file", "/abs/up", "/abs/./../b/up"] {
            assert_eq!(client.get(path).await?, "bytes", "{path}");
        }
        assert_eq!(client.get((a, "b/up")).await?, "bytes");
        assert_eq!(client.lstat("/abs").await?.kind, Kind::Symlink);
        assert_eq!(client.lstat("/abs/").await?.kind, Kind::Directory);
        assert_eq!(client.read_link("/abs/up").await?.value, "../file");
        assert_eq!(client.stat("/a/..").await?.id, Id::Directory(DirId::ROOT));

        assert_no(client.stat("/loop").await, FsError::SymlinkLoop);
        assert_no(client.stat("/dangling").await, FsError::NotFound);
        assert_no(client.stat("/missing/../a").await, FsError::NotFound);
        assert_no(client.stat("/a/file/").await, FsError::NotDirectory);
        assert_no(client.stat("/a/file/..").await, FsError::NotDirectory);
        assert_no(client.stat((a, "..")).await, FsError::Invalid);
        assert_no(client.get("/abs").await, FsError::IsDirectory);
        assert_no(client.read_link("/a/file").await, FsError::Invalid);
        assert_no(client.remove("/a/file/").await, FsError::NotDirectory);
        assert_no(client.remove_dir("/a/b/.").await, FsError::Invalid);
        assert_no(client.make_dir("/a/.", 0o755).await, FsError::Exists);
        assert_no(client.make_dir_all("/a/file", 0o755).await, FsError::Exists);
        assert_no(client.rename("/a/file", "/a/other/").await, FsError::NotDirectory);
        assert_no(client.rename("/missing/x", "/a/file/x").await, FsError::NotFound);

        client.chmod("/abs/up", 0o600).await?;
        assert_eq!(client.stat("/a/file").await?.access.mode, 0o600);
        client.make_special("/abs/pipe", Special::Fifo, 0o644).await?;
        client.rename("/a/b/", "/a/c/").await?;
        assert_eq!(tree(&client, "/a").await?, ["c", "c/pipe", "c/up", "file"]);
        Ok(())
    });
}

#[test]
fn a_cached_path_lends_no_permission_to_another_user_or_a_later_time() {
    with_two_clients(async |root, other_root| {
        let user = root.as_user(User { uid: 1000, gid: 1000, groups: Vec::new() });
        root.make_dir_all("/a/b/c", 0o755).await?;
        root.put("/a/b/c/file", "secret").await?;
        assert_eq!(user.get("/a/b/c/file").await?, "secret");

        other_root.chmod("/a", 0o700).await?;
        assert_eq!(root.get("/a/b/c/file").await?, "secret");
        assert_no(user.get("/a/b/c/file").await, FsError::AccessDenied);
        assert_no(user.stat("/a/../a").await, FsError::AccessDenied);

        other_root.chmod("/a", 0o755).await?;
        other_root.chmod("/a/b/c/file", 0o600).await?;
        assert_eq!(user.stat("/a/b/c/file").await?.size, 6);
        assert_no(user.get("/a/b/c/file").await, FsError::AccessDenied);
        Ok(())
    });
}

#[test]
fn the_pages_of_a_listing_are_one_snapshot() {
    with_two_clients(async |client, other| {
        client.make_dir("/wide", 0o755).await?;
        let names: Vec<_> = (0..2100).map(|number| format!("{number:04}")).collect();
        try_join_all(names.iter().map(|name| client.put(format!("/wide/{name}"), ""))).await?;
        assert_eq!(client.list("/wide").await?.entries.len(), names.len());

        let (mut page, mut listed) = (Some(client.list_page("/wide", None).await?), Vec::new());
        other.rename("/wide/2099", "/wide/0000-moved").await?;
        other.put("/wide/3000", "").await?;
        other.rename("/wide", "/elsewhere").await?;
        while let Some(this) = page {
            listed.extend(this.entries.iter().map(|(name, _)| name.to_string()));
            page = client.next_page(&this).await?;
        }
        assert_eq!(listed, names);
        Ok(())
    });
}

#[test]
fn a_listing_of_the_past_finds_its_few_entries_among_thousands_from_later() {
    with_two_clients(async |client, _| {
        let dir = client.make_dir("/busy", 0o755).await?.value;
        client.put("/busy/1500-old", "").await?;
        let then = client.at(client.put("/busy/kept", "").await?.time);
        client.remove("/busy/1500-old").await?;
        let paths: Vec<_> = (0..3000).map(|number| format!("/busy/{number:04}")).collect();
        try_join_all(paths.iter().map(|path| client.put(path, ""))).await?;
        try_join_all(paths[500..].iter().map(|path| client.remove(path))).await?;

        let listed = then.list("/busy").await?.entries;
        assert!(listed.iter().map(|(name, _)| name.to_string()).eq(["1500-old", "kept"]));
        let (mut removed, mut after) = (0, None);
        loop {
            let page = client.list_removed(dir, after).await?;
            (removed, after) = (removed + page.entries.len(), page.next());
            if after.is_none() {
                break;
            }
        }
        assert_eq!(removed, 2501);
        Ok(())
    });
}

#[test]
fn private_bytes_are_not_restored_into_a_file_that_has_been_opened_to_all() {
    with_two_clients(async |client, _| {
        let save = async |bytes: &'static str, onto| {
            let mut writer = client.writer("/file", onto).await?;
            writer.set_mode(0o600).write(bytes).await?;
            writer.close().await
        };
        save("secret", Onto::Nothing).await?;
        // A date by the servers' clocks, well apart from both saves.
        tokio::time::sleep(Duration::from_secs(1)).await;
        client.put("/marker", "").await?;
        let then = client.stat("/marker").await?.ctime;
        tokio::time::sleep(Duration::from_secs(1)).await;
        save(" and more", Onto::Append(None)).await?;
        save("public", Onto::Overwrite).await?;
        client.chmod("/file", 0o644).await?;
        client.restore_as_of("/file", then).await?;
        assert_eq!(client.get("/file").await?, "secret");
        assert_eq!(client.stat("/file").await?.access.mode, 0o600);
        Ok(())
    });
}

#[test]
fn a_view_of_the_past_follows_the_paths_of_its_time() {
    with_two_clients(async |client, _| {
        client.make_dir_all("/a/b", 0o755).await?;
        let then = client.at(client.put("/a/b/file", "old").await?.time);
        client.rename("/a", "/z").await?;
        client.make_dir_all("/a/b", 0o755).await?;
        client.put("/a/b/file", "new").await?;

        assert_eq!(then.get("/a/b/file").await?, "old");
        assert_eq!(tree(&then, "/").await?, ["a", "a/b", "a/b/file"]);
        assert_no(then.remove("/a/b/file").await, FsError::NotPermitted);
        assert_eq!(client.get("/a/b/file").await?, "new");
        Ok(())
    });
}

#[test]
fn a_file_appears_only_at_close_and_where_its_writer_then_says() {
    with_two_clients(async |client, other| {
        client.make_dir("/elsewhere", 0o755).await?;
        let (mut dropped, mut writer) =
            (client.create("/dropped").await?, client.create("/file").await?);
        dropped.write("never").await?;
        drop(dropped);
        writer.write("one ").await?;
        writer.write("two").await?;
        assert_eq!(tree(&other, "/").await?, ["elsewhere"]);

        writer.set_path("/elsewhere/final")?.set_mode(0o600);
        let saved = writer.close().await?;
        let reader = other.open("/elsewhere/final").await?;
        assert_eq!((reader.stat().id, reader.stat().access.mode), (Id::File(saved.value), 0o600));
        assert_no(other.put("/elsewhere/final", "").await, FsError::Exists);
        other.replace("/elsewhere/final", "three").await?;
        assert_eq!(reader.read_at(4, 100).await?, "two");
        Ok(())
    });
}

#[test]
fn a_removed_tree_is_restored_with_its_files_and_permissions() {
    with_two_clients(async |client, _| {
        client.make_dir_all("/top/a/b", 0o750).await?;
        client.put("/top/a/file", "first").await?;
        let last = client.replace("/top/a/file", "last").await?.value;
        client.put("/kept", "outside").await?;
        client.symlink("/", "/top/link").await?;
        let before = tree(&client, "/").await?;

        client.remove_all("/top").await?;
        assert_eq!(tree(&client, "/").await?, ["kept"]);
        assert!(matches!(client.restore("/top").await?.value, Listed::Directory(_)));
        assert_eq!(tree(&client, "/").await?, before);
        assert_eq!(client.stat("/top/a/file").await?.id, Id::File(last));
        assert_eq!(client.stat("/top/a/b").await?.access.mode, 0o750);
        assert_no(client.restore("/top/never").await, FsError::NotFound);
        Ok(())
    });
}

#[test]
fn a_restored_directory_has_what_its_last_removal_took_and_no_more() {
    with_two_clients(async |client, _| {
        client.make_dir_all("/top/a/old", 0o750).await?;
        for path in ["/top/part", "/top/a/part", "/top/a/old/part", "/top/a/kept"] {
            client.put(path, "bytes").await?;
        }
        client.remove_all("/top/a/old").await?;
        client.remove("/top/part").await?;
        client.remove("/top/a/part").await?;
        client.remove_all("/top").await?;
        for moved in ["/first", "/second"] {
            client.restore("/top").await?;
            assert_eq!(tree(&client, "/top").await?, ["a", "a/kept"]);
            assert_eq!(client.get("/top/a/kept").await?, "bytes");
            assert_no(client.restore("/top").await, FsError::Exists);
            client.rename("/top", moved).await?;
        }

        // As on a mount, where no call says that a removal begins.
        client.put("/first/a/draft", "unfinished").await?;
        client.replace("/first/a/draft", "finished").await?;
        client.rename("/first/a/draft", "/first/a/kept").await?;
        client.remove("/first/a/kept").await?;
        client.remove_dir("/first/a").await?;
        client.remove_dir("/first").await?;
        client.restore("/first").await?;
        assert_eq!(tree(&client, "/first").await?, ["a", "a/kept"]);
        assert_eq!(client.get("/first/a/kept").await?, "finished");
        Ok(())
    });
}

#[test]
fn an_unfinished_restore_is_finished_even_after_it_was_removed() {
    with_two_clients(async |client, _| {
        client.make_dir_all("/top/a", 0o750).await?;
        client.put("/top/a/file", "bytes").await?;
        client.remove_all("/top").await?;
        client.make_dir_all("/top/a", 0o1700).await?;
        client.remove_all("/top").await?;
        client.restore("/top").await?;
        assert_eq!(client.get("/top/a/file").await?, "bytes");
        assert_eq!(client.stat("/top/a").await?.access.mode, 0o750);
        Ok(())
    });
}

#[test]
fn in_another_region_a_new_client_sees_earlier_writes_and_a_cut_refuses_only_writes() {
    let cluster = Cluster::up("--regions 2 --storage-nodes 0 --shards 8");
    let west = cluster.client("west");
    for round in 0..10 {
        let path = format!("/file-{round}");
        cluster.block_on(west.put(&path, "bytes")).unwrap();
        let newcomer = cluster.client("west");
        assert_eq!(cluster.block_on(newcomer.get(&path)).unwrap(), "bytes");
    }

    cluster.block_on(cluster.dev.cut("west")).unwrap();
    let impatient = west.with_timeout(Duration::from_secs(1));
    let mut attempts = (0..).map(|number| format!("/cut-{number}"));
    let refused = cluster.block_on(async {
        loop {
            let path = attempts.next().unwrap();
            match impatient.put(&path, "").await {
                Err(Error::Refused(_)) => break path,
                other => assert!(matches!(other, Err(Error::OutcomeUnknown(_))), "{other:?}"),
            }
        }
    });
    assert_eq!(cluster.block_on(west.get("/file-0")).unwrap(), "bytes");
    assert!(matches!(cluster.block_on(impatient.sync()), Err(Error::RetryLater(_))));

    cluster.block_on(cluster.dev.heal()).unwrap();
    cluster.block_on(west.sync()).unwrap();
    assert_no(cluster.block_on(west.stat(refused)), FsError::NotFound);
}
