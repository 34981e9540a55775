//! The dev cluster itself.

use std::process::Command;
use std::time::{Duration, Instant};

use serde_json::json;

use crate::harness::{Cluster, eventually, noise};

#[test]
fn nodes_and_status_have_the_documented_form() {
    let cluster = Cluster::up("--regions 2 --meta-nodes 6 --storage-nodes 1 --shards 4 --rtt 0");
    let nodes = cluster.json("dev nodes tw");
    assert_eq!(nodes.as_array().unwrap().len(), 14);
    let [name, region, role] = ["name", "region", "role"].map(|key| &nodes[13][key]);
    assert_eq!([name, region, role], ["west-storage-1", "west", "storage"]);
    for node in nodes.as_array().unwrap() {
        assert!(node["pid"].is_u64() && cluster.local(node["data_dir"].as_str().unwrap()).is_dir());
    }

    let status = cluster.json("status");
    let set_of = |group: &serde_json::Value| {
        let number = group["leader"].as_str().unwrap().strip_prefix("east-meta-").unwrap();
        (number.parse::<u64>().unwrap() - 1) / 3
    };
    assert_eq!(set_of(&status["coordinator"]), 0);
    for id in 0..4 {
        let shard = &status["shards"][id as usize];
        assert_eq!((&shard["id"], set_of(shard)), (&json!(id), id % 2));
    }
    let west = &status["regions"][1];
    let shown =
        ["name", "primary", "backlog_bytes", "degraded_volumes"].map(|key| west[key].clone());
    assert_eq!(shown, [json!("west"), json!(false), json!(0), json!(0)]);
    assert!(west["lag_ms"].is_u64() && status["regions"][0]["primary"] == true);
    assert!(cluster.ok("status").contains("4 of 4 shards have a leader"));
}

#[test]
fn up_starts_only_what_is_not_running_and_down_keeps_the_data() {
    let cluster = Cluster::small();
    let pids = || cluster.dev.nodes().iter().map(|node| node.pid).collect::<Vec<_>>();
    cluster.put("/file", "kept");
    let before = pids();
    cluster.kill("east-meta-3");
    assert!(cluster.json("dev nodes tw")[2]["pid"].is_null());
    cluster.settle();
    assert!(pids()[..2] == before[..2] && pids()[2].is_some());

    cluster.ok("dev down tw");
    assert_eq!(pids(), [None; 3]);
    cluster.settle();
    assert_eq!(cluster.get("/file"), b"kept");
}

#[test]
fn a_pid_that_has_passed_to_another_process_is_left_alone() {
    let cluster = Cluster::small();
    let (old_pid, pid_file) =
        (cluster.node("east-meta-1").pid.unwrap(), cluster.local("tw/run/east-meta-1.pid"));
    cluster.kill("east-meta-1");
    let mut bystander = Command::new("sleep").arg("600").spawn().unwrap();
    let remembered = std::fs::read_to_string(&pid_file).unwrap();
    let reused = remembered.replacen(&old_pid.to_string(), &bystander.id().to_string(), 1);
    std::fs::write(&pid_file, reused).unwrap();

    let shown = cluster.node("east-meta-1").pid;
    cluster.ok("dev down tw");
    let ended = bystander.try_wait().unwrap();
    bystander.kill().and_then(|()| bystander.wait()).unwrap();
    assert_eq!((shown, ended), (None, None));
}

#[test]
fn sync_waits_for_earlier_contents_but_not_for_later_ones() {
    let cluster = Cluster::up("--regions 2 --storage-nodes 3 --shards 2 --rtt 200");
    let (east, contents) = (cluster.client("east"), noise(1, 3_000_000));
    let west_storage = ["west-storage-1", "west-storage-2", "west-storage-3"];
    west_storage.iter().for_each(|node| cluster.kill(node));
    cluster.put("/early", &contents);
    cluster.fails("--region west sync --contents --timeout 3s", 75, "retry later");

    let _writing = east.env().clone().spawn_owned(async move {
        loop {
            east.replace("/late", noise(2, 5000)).await.unwrap();
        }
    });
    cluster.settle();
    cluster.ok("--region west sync --contents");
    cluster.ok("dev cut tw west");
    assert!(cluster.get("--region west /early") == contents);
}

#[test]
fn regions_are_apart_and_can_be_cut_and_healed() {
    let cluster = Cluster::up("--storage-nodes 3 --shards 8 --rtt 200,20,20");
    let (west, contents) = (cluster.client("west"), noise(1, 300_000));
    let started = Instant::now();
    cluster.block_on(west.make_dir("/dir", 0o755)).unwrap();
    assert!(started.elapsed() >= Duration::from_millis(200));
    cluster.put("/dir/before", &contents);
    cluster.ok("--region west sync --contents");

    cluster.fails("dev cut tw mars", 2, "no region `mars`");
    cluster.ok("dev cut tw west");
    cluster.put("/dir/during", "");
    cluster.ok("--region north sync");
    assert_eq!(cluster.paths("--region north /dir"), ["/dir/before", "/dir/during"]);
    assert_eq!(cluster.paths("--region west /dir"), ["/dir/before"]);
    assert!(cluster.get("--region west /dir/before") == contents);
    cluster.fails("--region west sync --timeout 2s", 75, "retry later");
    eventually("west refuses writes", || {
        cluster.run("--region west --timeout 2s touch /dir/before").code == Some(69)
    });
    cluster.fails("--region west mkdir /refused", 69, "refused");

    cluster.ok("dev heal tw");
    cluster.ok("--region west sync");
    assert_eq!(cluster.paths("--region west -R /"), ["/dir", "/dir/before", "/dir/during"]);
}

#[test]
fn up_finds_that_a_cluster_serves_after_its_primary_has_moved() {
    let cluster = Cluster::up("--regions 2 --meta-nodes 1 --storage-nodes 0 --shards 4 --rtt 0");
    cluster.ok("admin move-primary west --timeout 2m");
    cluster.ok("dev down tw");
    cluster.ok("dev up tw");
    cluster.ok("--region west mkdir /d");
}
