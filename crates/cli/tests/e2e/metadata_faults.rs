//! Metadata nodes that die, and come back with whatever is left of their disks.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use futures::future::{join_all, try_join_all};
use tidewater_client::FsError;
use tidewater_dev::Signal;

use crate::harness::{Cluster, copy_dir, eventually, noise};

const A: &str = "east-meta-1";
const B: &str = "east-meta-2";
const C: &str = "east-meta-3";

/// Enough directories that every shard gets some.
const DIRS: u64 = 48;

/// Makes directories under `/round`, and moves a file into each.
fn write(cluster: &Cluster, round: &str) {
    let client = cluster.client("east");
    let publish = async |number| {
        client.make_dir(format!("/{round}/{number}"), 0o755).await?;
        client.put(format!("/{round}/draft-{number}"), noise(number, 500)).await?;
        client.rename(format!("/{round}/draft-{number}"), format!("/{round}/{number}/file")).await
    };
    cluster.block_on(client.make_dir(round, 0o755)).unwrap();
    cluster.block_on(try_join_all((0..DIRS).map(publish))).unwrap();
}

/// Checks that the tree holds exactly what those rounds wrote.
fn check(cluster: &Cluster, rounds: &[&str]) {
    let client = cluster.client("east");
    let listed = cluster.block_on(client.list_tree("/")).unwrap().value;
    assert_eq!(listed.len(), rounds.len() * (1 + 2 * DIRS as usize));
    for (round, number) in rounds.iter().flat_map(|round| (0..DIRS).map(move |n| (round, n))) {
        let contents = cluster.block_on(client.get(format!("/{round}/{number}/file")));
        assert_eq!(contents.unwrap(), noise(number, 500));
    }
}

fn replace_disk(cluster: &Cluster, node: &str, with: Option<&Path>) {
    let data_dir = cluster.node(node).data_dir;
    fs::remove_dir_all(&data_dir).unwrap();
    with.inspect(|backup| copy_dir(backup, &data_dir));
}

/// Lets `node` catch up, then makes it part of the only majority.
fn rely_on(cluster: &Cluster, node: &str, rounds: &[&str]) {
    cluster.settle();
    cluster.kill(if node == A { B } else { A });
    write(cluster, "last");
    check(cluster, &[rounds, &["last"]].concat());
}

#[test]
fn each_node_in_turn_is_killed_and_comes_back() {
    let cluster = Cluster::small();
    for node in [A, B, C] {
        cluster.kill(node);
        write(&cluster, node);
        cluster.start(node);
        cluster.settle();
    }
    check(&cluster, &[A, B, C]);
}

#[test]
fn a_paused_leader_is_replaced_and_then_knows_it() {
    let cluster = Cluster::small();
    let leader = cluster.json("status")["coordinator"]["leader"].as_str().unwrap().to_owned();
    cluster.dev.signal(&leader, Signal::STOP).unwrap();
    write(&cluster, "paused");
    cluster.dev.signal(&leader, Signal::CONT).unwrap();
    rely_on(&cluster, &leader, &["paused"]);
}

#[test]
fn two_of_three_are_killed_and_one_comes_back() {
    let cluster = Cluster::small();
    write(&cluster, "before");
    cluster.kill(A);
    cluster.kill(B);
    cluster.fails("ls / --timeout 2s", 75, "retry later");
    cluster.start(B);
    write(&cluster, "after");
    check(&cluster, &["before", "after"]);
}

#[test]
fn all_are_killed_at_once_and_forget_their_high_water_marks() {
    let cluster = Cluster::small();
    write(&cluster, "before");
    for node in [A, B, C] {
        cluster.dev.signal(node, Signal::KILL).unwrap();
    }
    cluster.ok("dev down tw");
    rely_on(&cluster, C, &["before"]);
}

#[test]
fn a_node_comes_back_with_an_empty_disk() {
    let cluster = Cluster::small();
    write(&cluster, "before");
    cluster.kill(B);
    replace_disk(&cluster, B, None);
    write(&cluster, "away");
    cluster.start(B);
    rely_on(&cluster, B, &["before", "away"]);
}

#[test]
fn a_node_comes_back_with_a_damaged_disk() {
    let cluster = Cluster::small();
    write(&cluster, "before");
    cluster.kill(B);
    let files = walkdir::WalkDir::new(cluster.node(B).data_dir).into_iter().flatten();
    for file in files.filter(|entry| entry.file_type().is_file()) {
        let mut bytes = fs::read(file.path()).unwrap();
        bytes.iter_mut().take(1 << 20).skip(40).step_by(997).for_each(|byte| *byte ^= 0x10);
        fs::write(file.path(), bytes).unwrap();
    }
    cluster.start(B);
    rely_on(&cluster, B, &["before"]);
}

/// A and B commit, B is rolled back, and A is away. Plain Raft would let B and C forget the writes.
#[test]
fn a_node_with_an_old_disk_does_not_help_to_forget() {
    let cluster = Cluster::small();
    write(&cluster, "before");
    cluster.kill(B);
    copy_dir(&cluster.node(B).data_dir, &cluster.local("backup"));
    cluster.settle();
    cluster.kill(C);
    write(&cluster, "precious");

    cluster.kill(A);
    cluster.kill(B);
    replace_disk(&cluster, B, Some(&cluster.local("backup")));
    cluster.start(B);
    cluster.start(C);
    cluster.fails("ls / --timeout 5s", 75, "retry later");
    rely_on(&cluster, B, &["before", "precious"]);
}

/// Stops a node as a power cut of its machine would.
fn reboot(cluster: &Cluster, node: &str) {
    cluster.ok(&format!("dev power-off tw {node}"));
}

#[test]
fn with_trusted_marks_the_others_reboot_beside_a_dead_node_without_an_operator() {
    let cluster = Cluster::small();
    assert_eq!(cluster.json("status")["trust_marks"], false);
    cluster.ok("admin set --trust-marks true");
    assert!(cluster.ok("status").contains("--trust-marks is on"));
    cluster.kill(C);
    write(&cluster, "before");
    for (round, nodes) in [("one", &[A][..]), ("both", &[A, B])] {
        cluster.ok(&format!("dev power-off tw {}", nodes.join(" ")));
        nodes.iter().for_each(|node| cluster.start(node));
        write(&cluster, round);
    }
    cluster.fails("admin set --trust-marks false --timeout 3s", 75, &format!("trusted by {C}"));

    // The dead one then stands in for another.
    cluster.kill(A);
    cluster.start(C);
    write(&cluster, "after");
    check(&cluster, &["before", "one", "both", "after"]);
    cluster.start(A);
    cluster.ok("admin set --trust-marks false");
    assert_eq!(cluster.json("status")["trust_marks"], false);
}

fn add(cluster: &Cluster, name: &str) {
    let address = cluster.ok("dev address tw east");
    cluster.ok(&format!("admin add {name} {} --data-dir ../data/{name}", address.trim()));
    cluster.start(name);
}

#[test]
fn by_default_they_wait_until_they_are_vouched_for_and_the_dead_node_is_then_replaced() {
    let cluster = Cluster::small();
    write(&cluster, "before");
    cluster.ok(&format!("dev power-off tw {A} {B} {C}"));
    [B, C].into_iter().for_each(|node| cluster.start(node));
    cluster.fails("ls / --timeout 2s", 75, "retry later");
    cluster.fails("mkdir /refused --timeout 2s", 69, "");
    let troubles = cluster.json("status")["troubles"].to_string();
    assert!(troubles.contains(&format!("admin vouch {B} {C}")), "{troubles}");
    cluster.ok(&format!("admin vouch {B} {C}"));
    write(&cluster, "vouched");
    add(&cluster, "new");
    cluster.ok(&format!("admin replace {A} new"));
    cluster.kill(B);
    write(&cluster, "after");
    check(&cluster, &["before", "vouched", "after"]);
}

#[test]
fn an_old_data_disk_is_known_after_a_reboot_and_vouch_refuses_it_unless_the_loss_is_accepted() {
    let cluster = Cluster::small();
    cluster.ok("admin set --trust-marks true");
    write(&cluster, "before");
    cluster.kill(C);
    cluster.kill(B);
    copy_dir(&cluster.node(B).data_dir, &cluster.local("backup"));
    cluster.start(B);
    write(&cluster, "given-up");
    cluster.ok(&format!("dev power-off tw {A} {B} {C}"));
    replace_disk(&cluster, B, Some(&cluster.local("backup")));
    [B, C].into_iter().for_each(|node| cluster.start(node));

    cluster.fails(&format!("admin vouch {C} {B}"), 1, "--accept-loss");
    cluster.fails("ls / --timeout 3s", 75, "retry later");
    let troubles = cluster.json("status")["troubles"].to_string();
    assert!(troubles.contains(&format!("missing on {B}. Start {A}")), "{troubles}");
    cluster.ok(&format!("admin vouch --accept-loss {B} {C}"));
    check(&cluster, &["before"]);
}

#[test]
fn a_set_grows_to_five_and_one_is_then_dead_while_the_others_reboot_in_turn() {
    let cluster = Cluster::small();
    write(&cluster, "before");
    ["m4", "m5"].into_iter().for_each(|name| add(&cluster, name));
    cluster.ok(&format!("admin place {A},{B},{C},m4,m5"));
    assert!(cluster.node("m4").mark_dir.unwrap().is_dir());
    cluster.kill(A);
    for node in [B, "m4"] {
        reboot(&cluster, node);
        cluster.start(node);
        write(&cluster, node);
        eventually("it has caught up", || {
            let status = cluster.json("status");
            let mut nodes = status["nodes"].as_array().unwrap().iter();
            nodes.any(|it| it["name"] == node && it["answers"] == true && it["unproven"] == 0)
        });
    }
    cluster.kill(C);
    write(&cluster, "after");
    check(&cluster, &["before", B, "m4", "after"]);
}

#[test]
fn a_mark_on_the_device_of_the_data_is_refused_and_a_node_runs_without_one() {
    let cluster = Cluster::small();
    write(&cluster, "before");
    cluster.kill(B);
    let path = cluster.local(&format!("tw/nodes/{B}.toml"));
    let remove = |key: &str| {
        let text = fs::read_to_string(&path).unwrap();
        let kept = text.lines().filter(|line| !line.starts_with(key));
        fs::write(&path, Vec::from_iter(kept).join("\n")).unwrap();
    };
    remove("mark_shares_device");
    cluster.fails(&format!("node tw/nodes/{B}.toml"), 2, "same device");
    remove("mark_dir");
    cluster.start(B);
    cluster.fails("admin set --trust-marks true", 1, &format!("no mark to trust on {B}"));
    rely_on(&cluster, B, &["before"]);
}

#[test]
fn with_every_disk_emptied_it_refuses_to_begin_again_and_serves_once_they_are_back() {
    let cluster = Cluster::small();
    write(&cluster, "before");
    for node in [A, B, C] {
        reboot(&cluster, node);
        copy_dir(&cluster.node(node).data_dir, &cluster.local(node));
        replace_disk(&cluster, node, None);
    }
    [A, B, C].into_iter().for_each(|node| cluster.start(node));
    cluster.fails("ls / --timeout 5s", 75, "retry later");
    assert!(cluster.ok("status").contains("disks are empty"));

    [A, B, C].into_iter().for_each(|node| cluster.kill(node));
    for node in [A, B, C] {
        replace_disk(&cluster, node, Some(&cluster.local(node)));
        cluster.start(node);
    }
    check(&cluster, &["before"]);
}

#[test]
fn bootstrap_starts_only_a_cluster_whose_nodes_are_all_up_and_empty() {
    let cluster = Cluster::up("--regions 2 --meta-nodes 1 --storage-nodes 0 --shards 2");
    cluster.put("/old", "old");
    cluster.ok("--region west sync");
    cluster.ok("admin bootstrap");
    assert_eq!(cluster.paths("/"), ["/old"]);

    let empty = |node| {
        reboot(&cluster, node);
        replace_disk(&cluster, node, None);
    };
    empty(A);
    cluster.start(A);
    cluster.fails("admin bootstrap --timeout 3s", 1, "seen this cluster in use");
    empty("west-meta-1");
    empty(A);
    cluster.start(A);
    cluster.fails("admin bootstrap --timeout 3s", 75, "start west-meta-1");
    cluster.start("west-meta-1");
    cluster.ok("admin bootstrap --timeout 2m");
    assert!(cluster.paths("/").is_empty());
}

#[test]
fn a_planted_mark_is_ignored_and_status_tells_of_a_region_that_cannot_read() {
    const WEST: [&str; 3] = ["west-meta-1", "west-meta-2", "west-meta-3"];
    let cluster = Cluster::up("--regions 2 --storage-nodes 0 --shards 2");
    cluster.put("/file", "saved");
    cluster.ok("--region west sync");
    let map = cluster.client("east").map();
    let (id, _) = map.nodes.iter().find(|(_, node)| node.name == WEST[0]).unwrap();
    let plant = |mode| {
        reboot(&cluster, WEST[0]);
        let path = format!("/dev/shm/tidewater-{}-{id}.mark", map.cluster);
        fs::write(&path, [[0; 8], [0; 8], (u64::MAX / 4).to_be_bytes()].concat()).unwrap();
        fs::set_permissions(&path, fs::Permissions::from_mode(mode)).unwrap();
        cluster.start(WEST[0]);
    };
    plant(0o666);
    cluster.settle();
    cluster.put("--region west /later", "later");
    assert_eq!(cluster.get("--region west /file"), b"saved");

    // The node's own user can still do it.
    plant(0o600);
    eventually("status says so", || cluster.ok("status").contains("west cannot serve reads"));
    cluster.fails("admin wait-healthy --timeout 1s", 75, "west cannot serve reads");
}

#[test]
fn sigterm_ends_a_leading_node_cleanly() {
    let cluster = Cluster::small();
    cluster.kill(A);
    let mut node = cluster.command("node tw/nodes/east-meta-1.toml").spawn().unwrap();
    eventually("it leads again", || cluster.json("status")["nodes"][0]["leading"] != 0);
    let pid = rustix::process::Pid::from_child(&node);
    rustix::process::kill_process(pid, Signal::TERM).unwrap();
    assert_eq!(node.wait().unwrap().code(), Some(0));
    write(&cluster, "after");
}

/// A small file system in memory, for as long as this lives.
struct Tmpfs(PathBuf);

impl Tmpfs {
    /// Returns nothing where mounting is not allowed.
    fn mount(at: PathBuf) -> Option<Tmpfs> {
        let mut mount = Command::new("mount");
        mount.args(["-t", "tmpfs", "-o", "size=256m", "tmpfs"]).arg(&at);
        mount.output().unwrap().status.success().then(|| Tmpfs(at))
    }
}

impl Drop for Tmpfs {
    fn drop(&mut self) {
        drop(Command::new("umount").arg("--lazy").arg(&self.0).status());
    }
}

#[test]
fn a_node_with_a_full_disk_says_so_and_returns_with_the_room_having_lost_nothing() {
    let cluster = Cluster::small();
    cluster.kill(B);
    let Some(disk) = Tmpfs::mount(cluster.node(B).data_dir) else {
        return eprintln!("not tested: filling a disk needs leave to mount");
    };
    cluster.settle();
    write(&cluster, "before");
    let ballast = disk.0.join("ballast");
    std::io::copy(&mut std::io::repeat(1), &mut fs::File::create(&ballast).unwrap()).unwrap_err();

    let client = cluster.client("east");
    let (pid, log) = (cluster.node(B).pid, cluster.local("tw/logs/east-meta-2.log"));
    eventually("the node says that it waits", || {
        let churn = (0..256).map(|seed| client.replace("/churn", noise(seed, 1000)));
        cluster.block_on(try_join_all(churn)).unwrap();
        fs::read_to_string(&log).unwrap().contains("No space left on device; waiting for room")
    });

    cluster.ok("rm /churn");
    fs::remove_file(ballast).unwrap();
    eventually("the node serves again", || {
        let log = fs::read_to_string(&log).unwrap();
        log.split_once("starting again").is_some_and(|(_, since)| since.contains("serving"))
    });
    assert_eq!(cluster.node(B).pid, pid);
    rely_on(&cluster, B, &["before"]);
}

/// Moves each voter's data to a small disk. Returns nothing where mounting is not allowed.
fn move_to_small_disks(cluster: &Cluster) -> Option<Vec<Tmpfs>> {
    let mut disks = Vec::new();
    for name in [A, B, C] {
        cluster.kill(name);
        let (data, aside) = (cluster.node(name).data_dir, cluster.local(name));
        copy_dir(&data, &aside);
        let disk = Tmpfs::mount(data)?;
        assert!(Command::new("cp").arg("-aT").args([&aside, &disk.0]).status().unwrap().success());
        disks.push(disk);
        cluster.start(name);
    }
    cluster.settle();
    Some(disks)
}

#[test]
fn full_disks_refuse_new_files_and_go_on_with_reads_and_removals_until_there_is_room_again() {
    let cluster = Cluster::small();
    let Some(disks) = move_to_small_disks(&cluster) else {
        return eprintln!("not tested: filling a disk needs leave to mount");
    };
    let (client, pids) = (cluster.client("east"), || [A, B, C].map(|it| cluster.node(it).pid));
    let running = pids();
    cluster.ok("mkdir /dir");
    let put = async |n: u64| client.put(format!("/dir/{n}"), noise(n, 1000)).await;
    let mut saved = 0;
    let mut is_refused = |round: u64| {
        let outcomes = cluster.block_on(join_all((round * 512..(round + 1) * 512).map(put)));
        let refusals = Vec::from_iter(outcomes.into_iter().filter_map(Result::err));
        assert!(refusals.iter().all(|error| error.is(FsError::NoSpace)), "{refusals:?}");
        saved += 512 - refusals.len();
        refusals.len() == 512
    };
    assert!((0..1000).any(&mut is_refused));

    // Compactions give a little room back by themselves, which must not end the refusals.
    let ballast = |disk: &Tmpfs| fs::write(disk.0.join("lock.ballast"), vec![1; 8 << 20]).unwrap();
    disks.iter().for_each(ballast);
    cluster.fails("mkdir /another", 1, "no space left");
    let status = String::from_utf8(cluster.run("status").stdout).unwrap();
    assert!(status.contains("metadata disks are full"), "{status}");
    assert_eq!(cluster.block_on(client.list("/dir")).unwrap().entries.len(), saved);
    assert_eq!(cluster.block_on(client.get("/dir/0")).unwrap(), noise(0, 1000));

    cluster.ok("admin set --retention 1s");
    cluster.ok("rm -r /dir");
    eventually("there is room again", || cluster.run("mkdir /another").code == Some(0));
    assert_eq!(pids(), running);
}

#[test]
fn removals_go_on_when_the_disks_were_filled_past_the_reserve_before_the_first() {
    let cluster = Cluster::small();
    let Some(disks) = move_to_small_disks(&cluster) else {
        return eprintln!("not tested: filling a disk needs leave to mount");
    };
    let client = cluster.client("east");
    cluster.ok("mkdir /dir");
    let puts = (0..100).map(async |n| client.put(format!("/dir/{n}"), noise(n, 1000)).await);
    cluster.block_on(try_join_all(puts)).unwrap();

    // This leaves the journal's room, and less than a third of the reserve.
    for disk in &disks {
        fs::write(disk.0.join("lock.ballast"), vec![1; 184 << 20]).unwrap();
    }
    eventually("growth is refused", || {
        String::from_utf8(cluster.run("status").stdout).unwrap().contains("metadata disks are full")
    });
    cluster.ok("rm -r /dir");
    cluster.fails("mkdir /another", 1, "no space left");
}
