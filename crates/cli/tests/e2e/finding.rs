//! `find` and `watch`.

use std::io::{BufRead, BufReader};
use std::process::Stdio;

use serde_json::{Value, json};

use crate::harness::Cluster;

fn small() -> Cluster {
    Cluster::up("--regions 1 --storage-nodes 3 --shards 4 --disk-size 100MiB")
}

#[test]
fn find_selects_by_name_type_size_age_and_owner() {
    let cluster = small();
    cluster.ok("mkdir -p /r/old/deep /r/new");
    for (path, size) in [("/r/old/a.ckpt", 10), ("/r/old/deep/.b.ckpt", 2000), ("/r/new/ü.log", 0)]
    {
        cluster.put(path, vec![1; size]);
    }
    cluster.ok("ln -s old /r/link");
    cluster.ok("touch -d 2001-01-01T00:00:00Z /r/old/a.ckpt /r/old/deep");
    cluster.ok("chown 7 /r/new /r/old/a.ckpt");
    for (tests, found) in [
        ("--name *.ckpt", "/r/old/a.ckpt /r/old/deep/.b.ckpt"),
        ("--name ?.[^c]**", "/r/new/ü.log"),
        ("--type d", "/r /r/new /r/old /r/old/deep"),
        ("--type l", "/r/link"),
        ("--older 30d", "/r/old/a.ckpt /r/old/deep"),
        ("--newer 1h --type f", "/r/new/ü.log /r/old/deep/.b.ckpt"),
        ("--newer 2000-01-01T00:00:00Z --older 1d --type f", "/r/old/a.ckpt"),
        ("--larger 10", "/r/old/deep/.b.ckpt"),
        ("--smaller 1KiB --larger 0 --type f", "/r/old/a.ckpt"),
        ("--user 7", "/r/new /r/old/a.ckpt"),
        ("--user 8", ""),
    ] {
        let printed = cluster.ok(&format!("find /r {tests}"));
        let mut paths: Vec<_> = printed.lines().collect();
        paths.sort_unstable();
        assert_eq!(paths.join(" "), found, "{tests}");
    }
    assert_eq!(cluster.ok("find /r/old/deep/ --print0"), "/r/old/deep\0/r/old/deep/.b.ckpt\0");
    assert_eq!(cluster.json("find /r --user 8"), json!([]));
    assert_eq!(
        cluster.json("find /r/new /r/link"),
        json!([
            {"path": "/r/new", "kind": "dir", "size": 0},
            {"path": "/r/new/ü.log", "kind": "file", "size": 0},
            {"path": "/r/link", "kind": "symlink", "size": 3},
        ])
    );
    cluster.fails("find /nowhere /r --user 8", 1, "/nowhere");
    cluster.fails("find /r --older 30", 2, "expected a duration");
}

#[test]
fn find_and_du_read_every_page_of_a_long_directory() {
    let cluster = small();
    let client = cluster.client("east");
    cluster.ok("mkdir -p /long/0500-dir /long/z");
    let paths = (0..2100).map(|it| format!("/long/{it:04}"));
    let paths: Vec<_> = paths.chain(["/long/0500-dir/f".into(), "/long/z/f".into()]).collect();
    for chunk in paths.chunks(100) {
        let saves = chunk.iter().map(|path| client.put(path.as_str(), "x"));
        cluster.block_on(futures::future::try_join_all(saves)).unwrap();
    }
    let printed = cluster.ok("find /long --type f");
    let (mut found, mut paths) = (Vec::from_iter(printed.lines()), paths);
    found.sort_unstable();
    paths.sort_unstable();
    assert_eq!(found, paths);
    assert_eq!(cluster.ok("du --files /long"), "1\t/long/0500-dir\n1\t/long/z\n2102\t/long\n");
}

/// The first lines of a watch. Each comes after one of `steps` has been run.
fn watch(cluster: &Cluster, arguments: &str, steps: &[&str]) -> Vec<Value> {
    let mut command = cluster.command(&format!("watch --json {arguments}"));
    let mut child = command.stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(child.stdout.take().unwrap()).lines();
    let batches = steps.iter().map(|step| {
        cluster.ok(step);
        serde_json::from_str(&lines.next().unwrap().unwrap()).unwrap()
    });
    let batches = batches.collect();
    child.kill().and_then(|()| child.wait()).unwrap();
    batches
}

#[test]
fn watch_prints_each_batch_and_goes_on_from_a_cursor_after_every_node_was_killed() {
    let cluster = small();
    cluster.ok("mkdir /w /other");
    cluster.ok("touch /w/a /other/b");
    let steps = ["sync", "mv /other/b /w/b", "chmod 600 /w/a", "mv /w/a /w/c"];
    let batches = watch(&cluster, "/w", &steps);
    let change = |name, change| json!({"name": name, "change": change});
    assert_eq!(
        json!(Vec::from_iter(batches.iter().map(|it| &it["changes"]))),
        json!([
            [change("a", "added")],
            [change("b", "added")],
            [change("a", "changed")],
            [change("a", "removed"), change("c", "added")],
        ])
    );

    cluster.ok("rm /w/b");
    let nodes = cluster.json("dev nodes tw");
    let names = Vec::from_iter(nodes.as_array().unwrap().iter().filter(|it| it["role"] == "meta"));
    names.iter().for_each(|it| cluster.kill(it["name"].as_str().unwrap()));
    names.iter().for_each(|it| cluster.start(it["name"].as_str().unwrap()));
    let cursor = batches[3]["cursor"].as_str().unwrap();
    let resumed = watch(&cluster, &format!("/w --from {cursor}"), &["sync"]);
    assert_eq!(resumed[0]["changes"], json!([change("b", "removed")]));

    cluster.fails(&format!("watch /other --from {cursor}"), 2, "not a cursor of this directory");
    cluster.fails("watch /w/c", 1, "not a directory");
    cluster.ok("snapshot create /w s");
    for path in ["/.snapshots", "/.snapshots/s"] {
        cluster.fails(&format!("watch {path}"), 2, "snapshots cannot be watched");
    }
}
