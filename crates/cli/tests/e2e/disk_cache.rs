//! The cache on a compute node's disk, through the library and the command line. `mount/large_files.rs` has the mount's.

use std::fs::{self, File, Permissions};
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt};
use std::path::PathBuf;

use futures::future::join_all;
use tidewater_client::{Client, DiskCache};

use crate::harness::{Cluster, noise};

const MIB: u64 = 1 << 20;

/// Inline, three copies, coded, and two spans.
const SIZES: [usize; 6] = [700, 1025, 32 << 10, 200_001, 2_000_000, 17_000_003];

struct DataSet {
    cluster: Cluster,
    files: Vec<(String, Vec<u8>)>,
}

impl DataSet {
    fn new() -> DataSet {
        let cluster = Cluster::up("--regions 1 --shards 4 --storage-nodes 6");
        cluster.ok("mkdir /data");
        let file = |size| (format!("/data/{size}"), noise(size as u64, size));
        let files = Vec::from(SIZES.map(file));
        files.iter().for_each(|(path, bytes)| cluster.put(path, bytes));
        DataSet { cluster, files }
    }

    /// A new client, as of a new process.
    fn client(&self, size: Option<u64>) -> (Client, DiskCache) {
        let client = self.cluster.client("east");
        let cache = client.cache_on_disk(self.cluster.local("cache"), size).unwrap();
        (client, cache)
    }

    /// Reads and checks every file, and returns how many requests that sent to storage nodes.
    fn pass(&self, client: &Client) -> u64 {
        let before = client.block_requests();
        self.cluster.block_on(join_all(self.files.iter().map(|(path, bytes)| async move {
            assert!(client.get(path.as_str()).await.unwrap() == bytes, "{path} is wrong");
        })));
        client.block_requests() - before
    }

    fn own_directory(&self) -> PathBuf {
        self.cluster.local(&format!("cache/{}", rustix::process::geteuid().as_raw()))
    }

    fn ring(&self) -> File {
        File::options().read(true).write(true).open(self.own_directory().join("contents")).unwrap()
    }
}

#[test]
fn a_second_pass_sends_nothing_to_storage_nodes() {
    let data = DataSet::new();
    let (path, bytes) = data.files.last().unwrap();
    let read_here_and_there = |client: Client| {
        data.cluster.block_on(async {
            let reader = client.open(path.as_str()).await.unwrap();
            for offset in [16_999_000, 5, (16 << 20) - 9, 4_000_000] {
                let (read, rest) = (reader.read_at(offset as u64, 65536).await, &bytes[offset..]);
                assert!(read.unwrap() == rest[..rest.len().min(65536)]);
            }
            (client.block_requests(), client.disk_cache().unwrap().stats().stored_bytes)
        })
    };
    assert!((1..=4 * 2 * 65536).contains(&read_here_and_there(data.client(Some(64 * MIB)).0).1));
    assert_eq!(read_here_and_there(data.client(None).0).0, 0);

    let warm = || data.cluster.json("warm --cache-dir cache /data");
    assert!(warm()["fetched_bytes"].as_u64().unwrap() > 19_000_000);
    assert_eq!(warm()["fetched_bytes"], 0);
    assert_eq!(data.pass(&data.client(None).0), 0);

    data.cluster.put("--replace /data/2000000", noise(1, 2_000_000));
    assert!(data.cluster.get("--cache-dir cache /data/2000000") == noise(1, 2_000_000));
    (0..6).for_each(|number| data.cluster.kill(&format!("east-storage-{number}")));
    assert!(data.cluster.get("--cache-dir cache /data/2000000") == noise(1, 2_000_000));
    assert!(data.cluster.get(&format!("--cache-dir cache {path}")) == *bytes);
}

#[test]
fn processes_that_overwrite_each_other_read_the_right_bytes_and_keep_within_the_size() {
    let data = DataSet::new();
    let clients = [(); 4].map(|()| data.client(Some(8 * MIB)));
    std::thread::scope(|scope| {
        for (client, _) in &clients {
            scope.spawn(|| [(); 3].map(|()| data.pass(client)));
        }
    });
    assert!(clients.iter().all(|(_, cache)| cache.stats().failures == 0));
    let ring = data.ring().metadata().unwrap();
    assert!((6 * MIB..=8 * MIB).contains(&ring.len()) && ring.blocks() * 512 <= 9 * MIB);
    data.cluster.fails("warm --cache-dir cache /data", 1, "do not fit");

    // Warming the second file overwrites the first, which was found there.
    let warm = |paths: &str| {
        data.cluster.json(&format!("warm --cache-dir cache --cache-size 5MiB {paths}"))
    };
    for name in ["a", "b", "c"] {
        data.cluster.put(&format!("/{name}"), noise(name.as_bytes()[0].into(), 2_000_000));
    }
    for paths in ["/a", "/b", "/a /c"] {
        warm(paths);
    }
    assert_eq!(warm("/a /c")["fetched_bytes"], 0);
    assert!(data.ring().metadata().unwrap().len() <= 5 * MIB);
}

#[test]
fn a_damaged_or_vanished_cache_costs_one_pass() {
    let data = DataSet::new();
    let (client, _) = data.client(Some(128 * MIB));
    data.pass(&client);
    let scribble = |offsets: std::ops::Range<u64>, step| {
        for offset in offsets.step_by(step) {
            let mut byte = [0];
            data.ring().read_at(&mut byte, offset).unwrap();
            data.ring().write_all_at(&[!byte[0]], offset).unwrap();
        }
    };
    let damages: [(&str, &dyn Fn()); 6] = [
        ("the log", &|| scribble(MIB..20 * MIB, 500_000)),
        ("the index", &|| scribble(4096..MIB / 2, 61)),
        ("all", &|| data.ring().write_all_at(&noise(2, 64 << 20), 0).unwrap()),
        ("cut short", &|| data.ring().set_len(3 * MIB).unwrap()),
        ("emptied", &|| data.ring().set_len(0).unwrap()),
        ("removed", &|| fs::remove_dir_all(data.cluster.local("cache")).unwrap()),
    ];
    for (damage, inflict) in damages {
        inflict();
        assert!(data.pass(&client) > 0, "{damage}");
        assert_eq!((data.pass(&client), data.pass(&data.client(None).0)), (0, 0), "{damage}");
    }
}

#[test]
fn a_cache_that_others_could_reach_or_that_cannot_be_made_is_done_without() {
    let data = DataSet::new();
    data.pass(&data.client(None).0);
    let is_unused = || {
        let (client, cache) = data.client(None);
        data.cluster.fails("warm --cache-dir cache /data", 1, "cannot use the cache");
        data.pass(&client) > 0 && cache.stats().hit_bytes == 0 && cache.stats().failures > 0
    };
    let own = data.own_directory();
    assert_eq!(own.metadata().unwrap().mode() & 0o777, 0o700);
    fs::set_permissions(&own, Permissions::from_mode(0o770)).unwrap();
    assert!(is_unused(), "open to a group");
    fs::set_permissions(&own, Permissions::from_mode(0o700)).unwrap();
    if std::os::unix::fs::chown(&own, Some(12345), None).is_ok() {
        assert!(is_unused(), "another user's");
        std::os::unix::fs::chown(&own, Some(0), None).unwrap();
    }
    fs::rename(&own, data.cluster.local("elsewhere")).unwrap();
    std::os::unix::fs::symlink(data.cluster.local("elsewhere"), &own).unwrap();
    assert!(is_unused(), "a link");
    fs::remove_dir_all(data.cluster.local("cache")).unwrap();
    fs::write(data.cluster.local("cache"), "").unwrap();
    assert!(is_unused(), "no directory");
    data.cluster.fails("mount --cache-dir elsewhere/cache elsewhere", 2, "would be inside");
}

#[test]
fn a_cache_that_hangs_is_done_without() {
    let data = DataSet::new();
    data.pass(&data.client(None).0);
    // So does a process that is stopped while it has the lock.
    let stopped = data.ring();
    stopped.lock().unwrap();
    let (client, cache) = data.client(None);
    assert_eq!(data.cluster.block_on(cache.capacity()), None);
    assert_eq!(cache.stats().last_failure.unwrap(), "its disk does not answer");
    assert!(data.pass(&client) > 0);
}
