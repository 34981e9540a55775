//! Copying, repair and reaping on real disks. Their races are tried in the simulator.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use rustix::fs::{CWD, RenameFlags, renameat_with};
use rustix::process::Signal;
use serde_json::Value;
use tidewater_client::Client;
use walkdir::WalkDir;

use crate::harness::{Cluster, eventually, noise};

/// Copies, a code with a short last block, and several pages to each block.
const SIZES: [usize; 4] = [2_000, 90_000, 300_001, 1_500_000];

/// Numbered files, each with contents that its number gives.
struct Shelf {
    client: Client,
    count: AtomicU64,
}

impl Shelf {
    fn new(cluster: &Cluster, region: &str) -> Shelf {
        Shelf { client: cluster.client(region), count: 0.into() }
    }

    fn contents(number: u64) -> Vec<u8> {
        noise(number, SIZES[number as usize % SIZES.len()])
    }

    fn add(&self, cluster: &Cluster, count: u64) {
        for _ in 0..count {
            let number = self.count.load(Relaxed);
            let path = format!("/{number}");
            cluster.block_on(self.client.put(&path, Shelf::contents(number))).unwrap();
            self.count.store(number + 1, Relaxed);
        }
    }

    /// Runs `scenario` while files are being added. No write may fail.
    fn adding(&self, cluster: &Cluster, scenario: impl FnOnce()) {
        struct Stop<'a>(&'a AtomicBool);
        impl Drop for Stop<'_> {
            fn drop(&mut self) {
                self.0.store(true, Relaxed);
            }
        }
        let stopped = AtomicBool::new(false);
        std::thread::scope(|scope| {
            let _stop = Stop(&stopped);
            scope.spawn(|| {
                while !stopped.load(Relaxed) {
                    self.add(cluster, 1);
                    std::thread::sleep(std::time::Duration::from_millis(50));
                }
            });
            scenario();
        });
    }

    fn assert_exact_for(&self, cluster: &Cluster, reader: &Client) {
        for number in 0..self.count.load(Relaxed) {
            let bytes = cluster.block_on(reader.get(format!("/{number}").as_str()));
            assert!(bytes.unwrap() == Shelf::contents(number), "file {number}");
        }
    }
}

fn figure(cluster: &Cluster, region: &str, name: &str) -> Option<u64> {
    let Value::Array(regions) = cluster.json("status")["regions"].take() else { panic!() };
    regions.iter().find(|it| it["name"] == region).unwrap()[name].as_u64()
}

/// The room that the files of all storage nodes take. Erasure punches holes, and leaves a segment its length. What `status` says is a heartbeat behind.
fn used_bytes(cluster: &Cluster) -> u64 {
    let nodes = cluster.dev.nodes().into_iter().filter(|node| node.name.contains("storage"));
    let entries = nodes.flat_map(|node| WalkDir::new(node.data_dir)).flatten();
    entries
        .filter_map(|entry| entry.metadata().ok())
        .filter(|it| it.is_file())
        .map(|it| it.len().min(it.blocks() * 512))
        .sum()
}

fn destroy(cluster: &Cluster, numbers: [usize; 2]) {
    for name in numbers.map(|number| format!("east-storage-{number}")) {
        cluster.kill(&name);
        fs::remove_dir_all(cluster.node(&name).data_dir).unwrap();
    }
}

fn destroy_two_wait_and_destroy_two_more(cluster: &Cluster) {
    destroy(cluster, [1, 2]);
    eventually("the loss shows", || figure(cluster, "east", "degraded_volumes") > Some(0));
    eventually("it is repaired", || figure(cluster, "east", "degraded_volumes") == Some(0));
    destroy(cluster, [3, 4]);
}

#[test]
fn files_outlive_four_of_eight_nodes_if_there_is_time_for_repair() {
    let cluster = Cluster::up("--regions 1 --shards 8 --disks 2 --repair-grace 4s");
    let shelf = Shelf::new(&cluster, "east");
    shelf.add(&cluster, 100);
    destroy_two_wait_and_destroy_two_more(&cluster);
    shelf.assert_exact_for(&cluster, &shelf.client);
    shelf.assert_exact_for(&cluster, &cluster.client("east"));
}

#[test]
fn so_do_those_that_are_written_meanwhile() {
    let cluster = Cluster::up("--regions 1 --shards 8 --repair-grace 4s");
    let shelf = Shelf::new(&cluster, "east");
    shelf.add(&cluster, 20);
    shelf.adding(&cluster, || {
        destroy_two_wait_and_destroy_two_more(&cluster);
        let count = shelf.count.load(Relaxed);
        eventually("more is written", || shelf.count.load(Relaxed) > count + 10);
    });
    shelf.assert_exact_for(&cluster, &cluster.client("east"));
}

#[test]
fn a_loss_shows_at_once_whichever_replica_is_asked() {
    let cluster = Cluster::up("--regions 1 --shards 8 --repair-grace 1h");
    let degraded = || figure(&cluster, "east", "degraded_volumes");
    cluster.ok("admin wait-healthy");
    cluster.kill("east-storage-1");
    assert!((0..6).all(|_| degraded() > Some(0)));
    cluster.fails("admin wait-healthy --without east-storage-1 --timeout 1s", 75, "degraded");

    cluster.start("east-storage-1");
    cluster.ok("admin wait-healthy");
    destroy(&cluster, [1, 2]);
    ["east-storage-1", "east-storage-2"].into_iter().for_each(|name| cluster.start(name));
    assert!((0..6).all(|_| degraded() > Some(0)));
}

#[test]
fn disks_that_are_put_back_after_empty_ones_took_their_places_lose_nothing() {
    let cluster = Cluster::up("--regions 1 --shards 8 --repair-grace 2s");
    let shelf = Shelf::new(&cluster, "east");
    shelf.add(&cluster, 100);
    let swap_disks = || {
        for name in (1..=3).map(|number| format!("east-storage-{number}")) {
            let (mounted, aside) = (cluster.node(&name).data_dir, cluster.local(&name));
            cluster.kill(&name);
            fs::create_dir_all(&aside).unwrap();
            renameat_with(CWD, &mounted, CWD, &aside, RenameFlags::EXCHANGE).unwrap();
            cluster.start(&name);
        }
    };
    swap_disks();
    eventually("the rest is repaired", || figure(&cluster, "east", "degraded_volumes") == Some(0));
    assert_eq!(cluster.json("status")["verdict"], "failing");
    assert!(figure(&cluster, "east", "lost_spans") > Some(0));
    swap_disks();
    eventually("all is well", || cluster.json("status")["verdict"] == "ok");
    shelf.assert_exact_for(&cluster, &cluster.client("east"));
    cluster.ok("check --contents");
}

#[test]
fn a_span_that_is_beyond_repair_shows_and_stops_no_repair() {
    let cluster =
        Cluster::up("--regions 1 --shards 8 --storage-nodes 9 --repair-grace 2s --retention 1s");
    let storage = || (1..=9).map(|number| format!("east-storage-{number}"));
    // The blocks of these files are long, so each has a file of its own. All are cut short.
    (0..20).for_each(|number| cluster.put(&format!("/bad-{number}"), noise(number, 1_200_000)));
    for entry in storage().flat_map(|name| WalkDir::new(cluster.node(&name).data_dir)).flatten() {
        if entry.metadata().is_ok_and(|it| it.len() > 300_000) {
            _ = fs::File::options().write(true).open(entry.path()).and_then(|it| it.set_len(9));
        }
    }
    let shelf = Shelf::new(&cluster, "east");
    shelf.add(&cluster, 100);
    for name in storage().take(3) {
        cluster.kill(&name);
        eventually("it is repaired", || figure(&cluster, "east", "degraded_volumes") == Some(0));
    }
    shelf.assert_exact_for(&cluster, &shelf.client);
    assert!(cluster.ok("status").contains("east has lost"));
    (0..20).for_each(|number| drop(cluster.ok(&format!("rm /bad-{number}"))));
    eventually("they are forgotten", || figure(&cluster, "east", "lost_spans") == Some(0));
}

#[test]
fn a_backlog_drains_although_copiers_die_and_then_needs_its_origin_no_more() {
    let cluster = Cluster::up("--shards 8");
    let signal_north = |signal| {
        for number in 1..=8 {
            cluster.dev.signal(&format!("north-storage-{number}"), signal).unwrap();
        }
    };
    let backlog = |region| figure(&cluster, region, "backlog_bytes").unwrap();
    let shelf = Shelf::new(&cluster, "west");
    signal_north(Signal::STOP);
    shelf.add(&cluster, 40);
    eventually("east has its copies", || backlog("east") == 0);
    assert!(backlog("north") > 0);

    shelf.adding(&cluster, || {
        signal_north(Signal::CONT);
        ["north-storage-1", "north-storage-2"].into_iter().for_each(|name| cluster.kill(name));
        let north = cluster.client("north");
        cluster.block_on(north.sync()).unwrap();
        assert!(cluster.block_on(north.get("/39")).unwrap() == Shelf::contents(39));
    });
    eventually("the backlog is gone", || backlog("north") + backlog("east") == 0);

    let north = cluster.client("north");
    cluster.block_on(north.sync()).unwrap();
    cluster.ok("dev cut tw north");
    shelf.assert_exact_for(&cluster, &north);
}

#[test]
fn three_times_the_capacity_passes_through_and_the_space_comes_back() {
    const DISK_BYTES: u64 = 16 << 20;
    const FILE_BYTES: usize = 1_000_000;
    let options = "--regions 2 --rtt 20 --storage-nodes 6 --shards 8 --retention 1s";
    let cluster = Cluster::up(&format!("{options} --disk-size {DISK_BYTES}"));
    let shelf = Shelf::new(&cluster, "east");
    shelf.add(&cluster, 8);
    eventually("the files are copied", || figure(&cluster, "west", "backlog_bytes") == Some(0));
    let (client, at_first) = (&shelf.client, used_bytes(&cluster));

    // Each round fills a third of the disks, and only waits for the space of the round before.
    let (capacity, mut written) = (6 * DISK_BYTES, 0);
    let round_files = capacity / 3 * 2 / 3 / FILE_BYTES as u64;
    while written < 3 * capacity {
        for number in 0..round_files {
            let path = format!("/passing-{number}");
            cluster.block_on(client.put(&path, noise(written, FILE_BYTES))).unwrap();
            cluster.block_on(client.remove(&path)).unwrap();
            written += FILE_BYTES as u64;
        }
        eventually("there is room", || used_bytes(&cluster) < 2 * capacity / 4);
    }
    eventually("all is given back", || used_bytes(&cluster) <= at_first + at_first / 20);
    eventually("status says so too", || {
        let said = ["east", "west"].map(|region| figure(&cluster, region, "used_bytes"));
        said.into_iter().sum::<Option<u64>>().is_some_and(|said| said <= at_first + at_first / 10)
    });
    shelf.assert_exact_for(&cluster, client);
    shelf.assert_exact_for(&cluster, &cluster.client("west"));
}
