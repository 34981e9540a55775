//! Snapshots through the command line. The simulator races them with faults and pruning.

use serde_json::json;

use crate::harness::{Cluster, noise};

#[test]
fn a_snapshot_is_made_read_like_any_directory_and_deleted() {
    let cluster = Cluster::up("--regions 2 --meta-nodes 1 --storage-nodes 3 --disks 1 --shards 4");
    let long = noise(1, 100_000);
    cluster.ok("mkdir -p /env/lib/empty /other");
    cluster.put("/env/lib/long", &long);
    cluster.put("/env/short", "one");
    cluster.ok("ln -s ../short /env/lib/link");
    cluster.ok("ln -s /env /current");
    cluster.ok("--region west sync");
    cluster.ok("--region west snapshot create /current v1");

    cluster.put("--replace /env/short", "two");
    cluster.ok("mv /env/lib/long /other/");
    cluster.ok("rm -r /env /other");
    cluster.ok("ln -s /.snapshots/v1 /env");
    let below = ["lib", "lib/empty", "lib/link", "lib/long", "short"];
    assert_eq!(cluster.paths("-R /.snapshots/v1"), below.map(|it| format!("/.snapshots/v1/{it}")));
    assert_eq!(cluster.get("--region west /.snapshots/v1/lib/long"), long);
    assert_eq!(cluster.get("/env/lib/empty/../link"), b"one");
    assert_eq!(cluster.ok("ls /.snapshots"), "v1\n");
    assert_eq!(cluster.ok("ls /.snapshots/v1/../.."), "current\nenv\n");
    assert_eq!(cluster.ok("du -s /.snapshots/v1"), "100011\t/.snapshots/v1\n");
    assert!(cluster.ok("ls -l /.snapshots/v1/lib").contains("link -> ../short"));
    cluster.ok("get -r /.snapshots/v1 copy");
    assert_eq!(std::fs::read(cluster.local("copy/lib/long")).unwrap(), long);
    cluster.fails("stat /.snapshots/v1/lib/missing", 1, "no such file");
    cluster.fails("ls --at '1h ago' /.snapshots/v1", 1, "no such file");

    let mut listed = cluster.json("snapshot list");
    listed[0]["time"].take().as_str().unwrap().parse::<jiff::Timestamp>().unwrap();
    let expected = json!([{
        "name": "v1", "path": "/env", "time": null, "uid": 0,
        "directories": 3, "files": 3, "bytes": 100_011, "damaged": false,
    }]);
    assert_eq!(listed, expected);
    cluster.ok("--region west sync --contents");
    assert_eq!(cluster.json("check --contents")["regions"][1]["snapshots"], 1);

    for write in [
        "mkdir /.snapshots/new",
        "mkdir -p /env/lib/new/below",
        "rm /env/short",
        "rm -r /.snapshots/v1",
        "rmdir /.snapshots",
        "mv /env/short /out",
        "mv /current /env/in",
        "mv /current /.snapshots",
        "chmod 777 /.snapshots/v1",
        "touch /env/short",
        "put copy/short /env/new",
        "restore /env/short",
    ] {
        cluster.fails(write, 1, "snapshots cannot be changed");
    }
    cluster.fails("snapshot create / v1", 1, "already exists");
    cluster.fails("snapshot create /missing v2", 1, "no such file");
    cluster.fails("snapshot create /env/short v2", 1, "not a directory");
    cluster.fails("snapshot create /env v2", 1, "invalid argument");
    cluster.fails("snapshot create / a/b", 1, "a name cannot");

    cluster.ok("snapshot delete v1");
    assert_eq!(cluster.json("snapshot list"), json!([]));
    cluster.fails("ls /.snapshots/v1", 1, "no such file");
    cluster.fails("snapshot delete v1", 1, "no such file");
    cluster.fails("snapshot create / v1", 1, "never used again");
    cluster.ok("snapshot create / v2");
}
