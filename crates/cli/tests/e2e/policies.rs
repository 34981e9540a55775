//! Directory policies through the command line. The simulator mixes them with faults.

use serde_json::{Value, json};

use crate::harness::{Cluster, eventually, noise};

fn regions(cluster: &Cluster, path: &str) -> Value {
    cluster.json(&format!("stat {path}"))["regions"].take()
}

#[test]
fn a_file_is_kept_where_its_directory_says_and_a_retirement_copies_it_out() {
    let cluster = Cluster::up("--regions 3 --meta-nodes 1 --storage-nodes 3 --disks 1 --shards 4");
    let bytes = noise(1, 100_000);
    cluster.ok("mkdir -p /scratch/job/deep /archive /shared");
    cluster.put("/scratch/old", &bytes);
    cluster.ok("policy set /scratch --regions none");
    cluster.ok("policy set /scratch --expire-after 14d");
    cluster.ok("policy set /archive --regions east,north");
    cluster.fails("policy set /archive", 2, "required");
    cluster.fails("policy set /archive --regions south", 2, "no region named");
    cluster.fails("policy set /archive --expire-after 0s", 2, "a second at least");
    cluster.fails("policy set /scratch/old --regions all", 1, "not a directory");
    let listed = json!([
        {"path": "/archive", "regions": ["east", "north"], "expire_after_s": null},
        {"path": "/scratch", "regions": [], "expire_after_s": 14 * 86_400},
    ]);
    assert_eq!(cluster.json("policy list"), listed);
    assert!(cluster.ok("policy show /scratch/job").contains("none\nexpire after  14d"));

    for path in ["/scratch/a", "/scratch/b", "/scratch/job/deep/c"] {
        cluster.put(path, &bytes);
    }
    cluster.ok("--region west sync --contents");
    cluster.put("--region west /scratch/w", &bytes);
    assert_eq!(cluster.get("--region west /scratch/a"), bytes);
    assert_eq!(regions(&cluster, "/scratch/a"), json!(["east"]));
    assert_eq!(regions(&cluster, "/scratch/w"), json!(["west"]));
    cluster.fails("sync --contents /scratch", 1, "/scratch/job/deep/c: a policy keeps it");
    cluster.ok("sync --contents /scratch/old");

    cluster.ok("mv /scratch/job /archive/");
    cluster.ok("mv /scratch/a /shared/");
    cluster.ok("cp /scratch/b /archive/b");
    cluster.ok("sync --contents /archive /shared");
    assert_eq!(regions(&cluster, "/archive/job/deep/c"), json!(["east", "north"]));
    assert_eq!(regions(&cluster, "/archive/b"), json!(["east", "north"]));
    assert_eq!(regions(&cluster, "/shared/a"), json!(["east", "west", "north"]));
    cluster.ok("check --contents");

    cluster.ok("admin retire-region west");
    assert_eq!(regions(&cluster, "/scratch/w"), json!(["east"]));
    assert_eq!(cluster.get("--region north /scratch/w"), bytes);
    cluster.ok("policy remove /scratch");
    cluster.ok("sync --contents /scratch");
    assert_eq!(regions(&cluster, "/scratch/w"), json!(["east", "north"]));
}

#[test]
fn a_file_expires_and_can_be_restored() {
    let cluster = Cluster::small();
    cluster.ok("mkdir -p /tmp/job /tmp/keep");
    cluster.put("/tmp/job/old", "one");
    cluster.put("/tmp/job/new", "two");
    cluster.put("/tmp/keep/f", "three");
    cluster.ok("policy set /tmp/keep --expire-after never");
    cluster.ok("policy set /tmp --expire-after 1h");
    cluster.put("--replace /tmp/job/new", "two");
    let next = cluster.json("policy show /tmp")["next"].take();
    let paths = Vec::from_iter(next.as_array().unwrap().iter().map(|it| it["path"].clone()));
    assert_eq!(paths, ["/tmp/job/old", "/tmp/job/new"]);
    assert!((3000..=3600).contains(&next[0]["expires_in_s"].as_u64().unwrap()));

    assert!(cluster.ok("policy show /").contains("next          /tmp/job/old (in "));

    cluster.ok("policy set /tmp --expire-after 1s");
    eventually("both have expired", || cluster.paths("/tmp/job").is_empty());
    cluster.ok("policy remove /tmp");
    cluster.ok("restore /tmp/job/old");
    assert_eq!(cluster.get("/tmp/job/old"), b"one");
    assert_eq!(cluster.get("/tmp/keep/f"), b"three");
}
