//! What each client command does, and the exit code that it ends with.

use std::time::{Duration, Instant};

use serde_json::json;
use tidewater_dev::Signal;

use crate::harness::Cluster;

#[test]
fn directories_are_made_listed_and_removed() {
    let cluster = Cluster::small();
    cluster.fails("mkdir /a/b", 1, "/a/b: no such file or directory");
    cluster.ok("mkdir -p /a/b /a/b /c");
    cluster.fails("mkdir /a", 1, "already exists");
    cluster.put("/a/b/file", "12345");
    cluster.ok("ln -s b/file /a/link");

    assert_eq!(cluster.ok("ls"), "a\nc\n");
    assert_eq!(cluster.ok("ls -R a/"), "/a/b\n/a/b/file\n/a/link\n");
    assert_eq!(cluster.json("ls /c"), json!([]));
    let file = json!({"path": "/a/b/file", "kind": "file", "size": 5});
    assert_eq!(cluster.json("ls /a/b/file"), json!([file]));
    assert_eq!(
        cluster.json("ls -R /a"),
        json!([
            {"path": "/a/b", "kind": "dir", "size": 0},
            file,
            {"path": "/a/link", "kind": "symlink", "size": 6},
        ])
    );
    cluster.fails("ls --json /nowhere", 1, "no such file");
    cluster.fails("ls /a/b/file/below", 1, "not a directory");

    cluster.fails("rmdir /a/b", 1, "not empty");
    cluster.fails("rm /a/b", 1, "is a directory");
    cluster.fails("rm /nowhere", 1, "no such file");
    cluster.ok("rm -f /nowhere /a/link");
    cluster.ok("rmdir /c");
    cluster.ok("rm -r /a");
    assert_eq!(cluster.ok("ls -R /"), "");
}

#[test]
fn moves_follow_posix() {
    let cluster = Cluster::small();
    cluster.ok("mkdir -p /a/below /b");
    cluster.put("/a/one", "1");
    cluster.put("/a/two", "2");
    cluster.ok("mv /a/one /b/");
    cluster.fails("mv -n /a/two /b/one", 1, "already exists");
    cluster.fails("mv /a/two /b", 1, "is a directory");
    cluster.fails("mv /a /a/below/a", 1, "into itself");
    cluster.fails("mv /a /b", 1, "not empty");
    cluster.ok("mv /a/two /b/one");
    cluster.ok("mv /b /a/below/b");
    assert_eq!(cluster.paths("-R /"), ["/a", "/a/below", "/a/below/b", "/a/below/b/one"]);
    assert_eq!(cluster.get("/a/below/b/one"), b"2");
}

#[test]
fn attributes_are_set_and_shown() {
    let cluster = Cluster::small();
    cluster.ok("mkdir -m 1770 /dir");
    cluster.ok("touch -d 2001-02-03T04:05:06Z /dir/file");
    cluster.ok("chmod 640 /dir/file");
    cluster.ok("ln -s file /dir/link");
    let stat = cluster.json("stat -L /dir/link");
    let shown = ["kind", "size", "mode", "mtime"].map(|key| stat[key].clone());
    assert_eq!(shown, [json!("file"), json!(0), json!("0640"), json!("2001-02-03T04:05:06Z")]);
    assert_eq!(cluster.json("stat /dir/link")["target"], "file");
    assert!(cluster.ok("stat /dir").contains("mode      1770"));

    assert!(cluster.ok("ls -l /").starts_with("drwxrwx--T"));
    let long = cluster.ok("ls -l /dir");
    assert!(long.starts_with("-rw-r----- ") && long.contains(" 0 2001-02-03T04:05:06Z file\n"));
    assert!(long.ends_with(" link -> file\n"), "{long}");

    cluster.ok("touch /dir/file");
    assert!(cluster.json("stat /dir/file")["mtime"].as_str().unwrap() > "2002");
    cluster.ok("issue tw user:0:0 root.toml");
    cluster.ok("--cluster root.toml chown 12:34 /dir/file");
    cluster.ok("--cluster root.toml chown :56 /dir/file");
    let stat = cluster.json("stat /dir/file");
    assert_eq!([&stat["uid"], &stat["gid"]], [12, 56]);
}

#[test]
fn the_past_can_be_listed_and_restored() {
    let cluster = Cluster::small();
    cluster.ok("mkdir /dir");
    cluster.put("/dir/file", "old");
    let then = cluster.json("stat /dir/file")["ctime"].as_str().unwrap().to_owned();
    cluster.put("--replace /dir/file", "new");
    cluster.ok("restore /dir/file");
    assert_eq!(cluster.get("/dir/file"), b"old");

    cluster.ok("rm -r /dir");
    assert_eq!(cluster.paths(&format!("-R --at {then} /")), ["/dir", "/dir/file"]);
    assert_eq!(cluster.get(&format!("--at {then} /dir/file")), b"old");
    assert_eq!(cluster.ok("ls --at '0s ago' /"), "");
    cluster.ok("restore /dir");
    assert_eq!(cluster.get("/dir/file"), b"old");
    cluster.fails("restore /never", 1, "no such file");
}

/// Each path takes round trips from the west, so together they outlast the time since the switch.
#[test]
fn a_restore_of_many_paths_takes_them_all_from_one_instant() {
    let cluster = Cluster::up("--regions 2 --storage-nodes 0 --shards 8 --rtt 100");
    let (client, paths) =
        (cluster.client("east"), Vec::from_iter((0..12).map(|it| it.to_string())));
    let switched = cluster.block_on(async {
        for dir in ["/good", "/bad"] {
            client.make_dir(dir, 0o755).await.unwrap();
            for name in &paths {
                client.put(format!("{dir}/{name}"), dir).await.unwrap();
            }
        }
        client.symlink("good", "/now").await.unwrap();
        tokio::time::sleep(Duration::from_secs(2)).await;
        client.replace_with_symlink("bad", "/now").await.unwrap();
        Instant::now()
    });
    let paths = Vec::from_iter(paths.iter().map(|name| format!("/now/{name}"))).join(" ");
    let ago_ms = switched.elapsed().as_millis() + 1000;
    cluster.ok(&format!("--region west restore --at '{ago_ms}ms ago' {paths}"));
    // A command that is slow to start means a later instant.
    let all = cluster.ok(&format!("cat {paths}"));
    assert!(all == "/good".repeat(12) || all == "/bad".repeat(12), "{all}");
}

#[test]
fn bad_names_are_a_definite_no() {
    let cluster = Cluster::small();
    cluster.ok(&format!("mkdir /{} '/with space é'", "x".repeat(255)));
    cluster.fails(&format!("mkdir /{}", "x".repeat(256)), 1, "name too long");
    cluster.fails("rmdir /", 1, "invalid");
    assert_eq!(cluster.paths("/")[0], "/with space é");
}

#[test]
fn without_a_cluster_writes_are_refused_and_reads_are_to_be_retried() {
    let cluster = Cluster::small();
    cluster.ok("dev down tw");
    cluster.fails("mkdir /never --timeout 500ms", 69, "refused");
    cluster.fails("--timeout 500ms ls /", 75, "retry later");
    cluster.fails("status --json --timeout 500ms", 75, "retry later");
}

#[test]
fn a_write_that_was_sent_to_a_paused_leader_has_an_unknown_outcome() {
    let cluster = Cluster::small();
    let client = cluster.client("east");
    cluster.block_on(client.put("/first", "")).unwrap();
    for node in cluster.dev.nodes() {
        cluster.dev.signal(&node.name, Signal::STOP).unwrap();
    }
    let impatient = client.with_timeout(Duration::from_secs(1));
    assert_eq!(cluster.block_on(impatient.put("/maybe", "")).unwrap_err().exit_code(), 74);
}
