//! Growing, shrinking and renewing a cluster while it is written to.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::process::Stdio;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tidewater_protocol::node::SetMap;
use tidewater_protocol::{ClusterMap, GroupId};
use walkdir::WalkDir;

use crate::harness::{Cluster, eventually, noise};

/// Adds a node on the cluster's own loopback address, with those options. It is not started.
fn add(cluster: &Cluster, name: &str, options: &str) {
    let nodes = cluster.dev.nodes();
    let (ip, _) = nodes[0].address.rsplit_once(':').unwrap();
    let mut addresses = (12_000..).map(|port| format!("{ip}:{port}"));
    let is_free =
        |it: &String| nodes.iter().all(|node| node.address != *it) && TcpListener::bind(it).is_ok();
    cluster.ok(&format!("admin add {name} {} {options}", addresses.find(is_free).unwrap()));
}

fn add_meta(cluster: &Cluster, name: &str) {
    add(cluster, name, &format!("--data-dir ../data/{name}"));
    cluster.start(name);
}

/// Runs `change` while files are published and moved. No call may fail, and no file be lost.
pub fn under_load(cluster: &Cluster, change: impl FnOnce() + Send) {
    let (client, done) = (cluster.client("east"), AtomicBool::new(false));
    let contents = |number: u64| noise(number, [100, 20_000, 1_500_000][(number % 7 % 3) as usize]);
    let load = async {
        client.make_dir("/shared", 0o755).await.unwrap();
        let mut count = 0;
        while !done.load(SeqCst) {
            client.make_dir(format!("/job-{count}"), 0o755).await.unwrap();
            client.put(format!("/job-{count}/f"), contents(count)).await.unwrap();
            client.rename(format!("/job-{count}/f"), format!("/shared/{count}")).await.unwrap();
            count += 1;
            tokio::time::sleep(std::time::Duration::from_millis(100)).await;
        }
        count
    };
    let count = std::thread::scope(|scope| {
        let load = scope.spawn(|| cluster.block_on(load));
        let changed = scope.spawn(change).join();
        done.store(true, SeqCst);
        changed.and(load.join()).unwrap()
    });
    let client = cluster.client("east");
    for number in 0..count {
        assert!(
            cluster.block_on(client.get(format!("/shared/{number}"))).unwrap() == contents(number)
        );
    }
    assert_eq!(cluster.paths("/shared").len() as u64, count);
    cluster.ok("check --contents");
}

fn disks_of(cluster: &Cluster, node: &str) -> Vec<Value> {
    let Value::Array(disks) = cluster.json("admin disks") else { panic!() };
    disks.into_iter().filter(|disk| disk["node"] == node).collect()
}

#[test]
fn every_metadata_node_is_replaced_one_at_a_time_and_nothing_is_lost() {
    let cluster = Cluster::up("--regions 1 --storage-nodes 6 --shards 16");
    under_load(&cluster, || {
        for number in 1..=3 {
            let (old, new) = (format!("east-meta-{number}"), format!("new-{number}"));
            // The first is gone for good. The others are alive until they have been replaced.
            let pid = cluster.node(&old).pid.unwrap();
            if number == 1 {
                cluster.kill(&old);
                std::fs::remove_dir_all(cluster.node(&old).data_dir).unwrap();
            }
            add_meta(&cluster, &new);
            cluster.ok(&format!("admin replace {old} {new}"));
            cluster.kill(&old);
            assert!(cluster.dev.nodes().iter().all(|node| node.pid != Some(pid)));
        }
    });
    cluster.ok("dev down tw");
    cluster.settle();
    cluster.ok("check --contents");
}

#[test]
fn a_client_that_is_stopped_while_every_metadata_node_is_replaced_finds_the_new_ones() {
    let cluster = Cluster::up("--regions 1 --storage-nodes 6 --shards 4");
    let mut put = cluster.command("put - /f").stdin(Stdio::piped()).spawn().unwrap();
    // This is more than a pipe holds, so afterwards it has connected and begun to read.
    let contents = noise(1, 200_000);
    put.stdin.as_mut().unwrap().write_all(&contents).unwrap();
    kill_process(Pid::from_child(&put), Signal::STOP).unwrap();
    for number in 1..=3 {
        let (old, new) = (format!("east-meta-{number}"), format!("new-{number}"));
        add_meta(&cluster, &new);
        cluster.ok(&format!("admin replace {old} {new}"));
        cluster.kill(&old);
    }
    kill_process(Pid::from_child(&put), Signal::CONT).unwrap();
    assert!(put.wait().unwrap().success());
    assert!(cluster.get("/f") == contents);
}

#[test]
fn a_second_replica_set_takes_half_of_the_shards() {
    let cluster = Cluster::up("--regions 1 --storage-nodes 6 --shards 16");
    under_load(&cluster, || {
        ["a", "b", "c"].into_iter().for_each(|name| add_meta(&cluster, name));
        cluster.ok("admin place east-meta-1,east-meta-2,east-meta-3 a,b,c");
        eventually("the first set has let go", || {
            let status = cluster.json("status");
            let held = status["nodes"].as_array().unwrap().iter().map(|it| it["replicas"].as_u64());
            held.eq([10, 10, 10, 8, 8, 8].map(Some))
        });
    });
}

#[test]
fn new_storage_takes_its_share_and_drained_storage_can_be_switched_off() {
    let cluster = Cluster::up("--regions 1 --storage-nodes 6 --shards 4");
    under_load(&cluster, || {
        cluster.fails("admin drain east-storage-1", 1, "need 6 machines");
        cluster.fails("admin remove east-storage-1", 1, "drain it first");
        add(&cluster, "new", "--disk ../data/new/a:1GiB");
        cluster.ok("admin add-disk new ../data/new/b:1GiB");
        cluster.start("new");
        eventually("both new disks hold data", || {
            let is_used = |disk: &&Value| disk["used_bytes"].as_u64() > Some(1 << 20);
            disks_of(&cluster, "new").iter().filter(is_used).count() == 2
        });

        cluster.ok("admin drain east-storage-1");
        assert_eq!(disks_of(&cluster, "east-storage-1")[0]["state"], "drained");
        cluster.ok("admin remove east-storage-1");
        cluster.kill("east-storage-1");
    });
}

#[test]
fn a_drain_waits_until_the_last_copies_on_a_returning_disk_are_handed_back() {
    let cluster = Cluster::up("--regions 1 --storage-nodes 10 --shards 4 --repair-grace 3s");
    let contents = noise(1, 3000);
    cluster.put("/f", &contents);
    let holders = || -> Vec<String> {
        let has_copy = |file: Vec<u8>| file.windows(64).any(|it| it == &contents[..64]);
        let mut nodes = cluster.dev.nodes();
        nodes.retain(|node| {
            let files = WalkDir::new(&node.data_dir).into_iter().flatten();
            let mut files = files.filter_map(|it| std::fs::read(it.path()).ok());
            node.name.contains("storage") && files.any(has_copy)
        });
        nodes.into_iter().map(|node| node.name).collect()
    };
    let returning = holders().remove(0);
    cluster.kill(&returning);
    eventually("its disk is forgotten, and the file has three other copies", || {
        disks_of(&cluster, &returning).is_empty() && holders().len() == 4
    });
    cluster.ok("admin set --repair-grace 1h");
    let others = Vec::from_iter(holders().into_iter().filter(|it| *it != returning));
    others.iter().for_each(|name| cluster.kill(name));
    cluster.start(&returning);
    eventually("its disk is back", || !disks_of(&cluster, &returning).is_empty());

    let mut drain = cluster.command(&format!("admin drain {returning}"));
    let mut drain = drain.stderr(Stdio::piped()).spawn().unwrap();
    let mut said = BufReader::new(drain.stderr.take().unwrap()).lines().map(Result::unwrap);
    assert!(said.any(|line| line.contains("1 blocks that no other disk has")), "it did not wait");
    cluster.fails(&format!("admin remove {returning}"), 1, "drain it first");
    assert!(drain.try_wait().unwrap().is_none());
    others.iter().for_each(|name| cluster.start(name));
    assert!(drain.wait().unwrap().success());
    cluster.kill(&returning);
    assert!(cluster.get("/f") == contents);
}

#[test]
fn what_would_break_a_promise_is_refused() {
    let cluster = Cluster::small();
    cluster.fails("admin remove east-meta-1", 1, "replace it instead");
    cluster.fails("admin place east-meta-1,east-meta-2", 1, "needs 3 nodes");
    cluster.fails("admin replace east-meta-1 east-meta-2", 1, "two replica sets");
    add(&cluster, "spare", "--data-dir ../data/spare");
    cluster.fails("admin replace east-meta-1 spare", 1, "start it first");
    cluster.ok("admin remove spare");
    cluster.ok("issue tw host host.toml");
    cluster.fails("admin set --retention 1s --cluster host.toml", 1, "does not allow");
}

#[test]
fn a_moment_without_a_leader_or_an_answer_fails_no_command() {
    let cluster = Cluster::small();
    add(&cluster, "spare", "--data-dir ../data/spare");
    let client = cluster.client("east");
    let signal = |numbers: &[u32], signal| {
        numbers.iter().for_each(|n| cluster.dev.signal(&format!("east-meta-{n}"), signal).unwrap());
    };
    // One look waits 1.5 s for a node that is stopped. `remove` takes one for the map, and then another.
    let resuming = |numbers: &[u32], after_s, work: &dyn Fn()| {
        std::thread::scope(|scope| {
            scope.spawn(|| {
                std::thread::sleep(std::time::Duration::from_secs(after_s));
                signal(numbers, Signal::CONT);
            });
            work();
        })
    };
    signal(&[1, 2, 3], Signal::STOP);
    resuming(&[1, 2, 3], 2, &|| drop(cluster.block_on(client.status()).unwrap()));

    signal(&[2, 3], Signal::STOP);
    eventually("a group has no leader", || {
        let status = cluster.block_on(client.status()).unwrap();
        status.map.shards.groups().all(|group| status.leader(group).is_none())
    });
    resuming(&[2, 3], 4, &|| drop(cluster.ok("admin remove spare")));
}

#[test]
fn a_shorter_retention_ends_what_can_be_restored() {
    let cluster = Cluster::small();
    cluster.put("/f", "once");
    cluster.ok("rm /f");
    cluster.ok("restore /f");
    cluster.ok("admin set --retention 1s");
    eventually("a removed file is purged", || {
        cluster.ok("rm /f");
        std::thread::sleep(std::time::Duration::from_secs(4));
        cluster.run("restore /f").code == Some(1)
    });
}

#[test]
fn after_a_power_cut_that_one_voter_does_not_survive_the_others_wait_to_be_vouched_for() {
    let cluster = Cluster::small();
    cluster.put("/f", "kept");
    cluster.ok("dev down tw");
    cluster.start("east-meta-1");
    cluster.start("east-meta-2");
    cluster.fails("get /f - --timeout 3s", 75, "");
    cluster.ok("admin vouch east-meta-1 east-meta-2");
    assert_eq!(cluster.get("/f"), b"kept");
}

/// Does what a command does that is killed as soon as it has sent its change, which the nodes have
/// then yet to act on.
fn change_map_and_die(cluster: &Cluster, change: impl FnOnce(&mut ClusterMap)) {
    let client = cluster.client("east");
    eventually("every node has the map", || {
        let status = cluster.block_on(client.status()).unwrap();
        cluster.block_on(client.refresh_map()).unwrap();
        status.nodes.values().all(|node| node.map_version == client.map().version)
    });
    let mut map = ClusterMap { version: client.map().version + 1, ..(*client.map()).clone() };
    change(&mut map);
    cluster.block_on(client.call_leader(GroupId::Registry, &SetMap(map))).unwrap().unwrap();
}

#[test]
fn an_interrupted_move_can_be_called_off_or_finished() {
    let cluster = Cluster::small();
    let interrupt_replacing_with = |name: &str| {
        add_meta(&cluster, name);
        change_map_and_die(&cluster, |map| {
            let mut next = map.regions[0].sets.clone();
            next[0][0] = *map.nodes.iter().find(|(_, node)| node.name == name).unwrap().0;
            map.regions[0].next_sets = next;
        });
    };
    interrupt_replacing_with("spare");
    eventually("status tells of the move", || {
        let told = cluster.command("status --json").output().unwrap().stdout;
        String::from_utf8_lossy(&told).contains("being moved to spare,")
    });
    cluster.ok("admin place east-meta-1,east-meta-2,east-meta-3");
    cluster.ok("admin remove spare");
    cluster.kill("spare");

    interrupt_replacing_with("new");
    cluster.ok("admin replace east-meta-1 new");
    cluster.put("/f", "kept");
}

#[test]
fn a_command_that_was_killed_can_be_run_again_at_once() {
    let cluster = Cluster::small();
    for hours in 1..=4 {
        change_map_and_die(&cluster, |map| map.retention *= 2);
        cluster.ok(&format!("admin set --retention {hours}h"));
    }
    add_meta(&cluster, "new");
    cluster.ok("admin place new,east-meta-2,east-meta-3");
    change_map_and_die(&cluster, |map| map.nodes.retain(|_, node| node.name != "east-meta-1"));
    cluster.kill("east-meta-1");
    cluster.ok("admin replace east-meta-1 new");
    assert!(cluster.dev.nodes().iter().all(|node| node.name != "east-meta-1"));
    add_meta(&cluster, "spare");
    cluster.fails("admin replace east-meta-1 spare", 1, "there is no node");
}

#[test]
fn a_retirement_that_loses_the_primary_does_not_say_that_it_changed_nothing() {
    let cluster = Cluster::up("--regions 2 --storage-nodes 3 --shards 2");
    // With a file that cannot be copied, the command waits for its whole timeout.
    (1..=3).for_each(|number| cluster.kill(&format!("east-storage-{number}")));
    cluster.put("--region west /file", noise(1, 5000));
    let mut retiring = cluster.command("admin retire-region west --timeout 3s").spawn().unwrap();
    let mut has_begun = false;
    eventually("it has begun or ended", || {
        has_begun = cluster.ok("status").contains("is being retired");
        has_begun || retiring.try_wait().unwrap().is_some()
    });
    (1..=2).for_each(|number| cluster.kill(&format!("east-meta-{number}")));
    let code = retiring.wait().unwrap().code();
    assert!(!has_begun || code != Some(69));
}
