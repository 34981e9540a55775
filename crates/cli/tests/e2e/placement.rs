//! Flash and racks on real processes. The simulator and the registry's tests try the rest.

use walkdir::WalkDir;

use crate::harness::{Cluster, eventually, noise};

/// How many blocks are long enough to have files, on the flash and on the spinning disks.
fn long_blocks(cluster: &Cluster) -> [usize; 2] {
    ["disk-1", "disk-2"].map(|disk| {
        let dir = |n| cluster.node(&format!("east-storage-{n}")).data_dir.join(disk).join("blocks");
        let entries = (1..=9).flat_map(|n| WalkDir::new(dir(n))).flatten();
        entries.filter(|entry| entry.file_type().is_file()).count()
    })
}

#[test]
fn files_follow_their_directory_leave_full_flash_and_outlast_a_rack() {
    let cluster = Cluster::up(
        "--regions 1 --storage-nodes 9 --racks 3 --shards 8 --disk-size 16MiB \
         --spinning-disks 1 --spinning-disk-size 1GiB --repair-grace 10m",
    );
    let east = || cluster.json("status")["regions"][0].clone();
    cluster.ok("mkdir /archive");
    cluster.ok("placement --set spinning /archive");
    cluster.ok("mkdir /archive/2027");
    assert_eq!(cluster.ok("placement /archive/2027 /"), "spinning\t/archive/2027\nauto\t/\n");
    let text = |number| noise(number, 9_000_000);
    cluster.put("/archive/2027/0", text(0));
    assert_eq!(long_blocks(&cluster), [0, 6]);
    cluster.put("/1", text(1));
    assert_eq!(long_blocks(&cluster), [6, 6]);

    (2..=14).for_each(|number| cluster.put(&format!("/{number}"), text(number)));
    eventually("old files have left the flash", || {
        let [used, all] =
            ["flash_used_bytes", "flash_capacity_bytes"].map(|it| east()[it].as_u64());
        used.zip(all).is_some_and(|(used, all)| 4 * used <= 3 * all)
    });

    for node in [2, 5, 8] {
        cluster.kill(&format!("east-storage-{node}"));
    }
    assert!(cluster.get("/archive/2027/0") == text(0));
    assert!((1..=14).all(|number| cluster.get(&format!("/{number}")) == text(number)));
    assert_eq!(east()["exposed_volumes"], 0);

    cluster.ok("admin set-rack rack-1 east-storage-3 east-storage-6 east-storage-9 east-meta-3");
    eventually("status says that the racks are too few", || {
        let said = cluster.ok("status");
        said.contains("too few racks") && said.contains("its majority with rack rack-1")
    });
}
