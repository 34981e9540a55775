//! Mistakes of users and operators get a clear error, and lose nothing.

use std::fs;

use crate::harness::{Cluster, command, copy_dir, run};

#[test]
fn bad_usage_and_configuration_exit_with_2() {
    let dir = tempfile::tempdir().unwrap();
    fs::write(dir.path().join("bad.toml"), "colour = 'blue'").unwrap();
    for (line, complaint) in [
        ("frobnicate", "unrecognized subcommand"),
        ("mv /only-one", "required"),
        ("ls --at yesterday /", "expected a time"),
        ("ls --timeout soon /", "expected a duration"),
        ("chmod 999 /", "octal"),
        ("ls /", "TIDEWATER_CLUSTER"),
        ("--cluster absent.toml ls /", "absent.toml"),
        ("ls / --cluster bad.toml", "unknown field `colour`"),
        ("node bad.toml", "unknown field `colour`"),
        ("init bad.toml out", "unknown field `colour`"),
        ("issue . emperor out", "a role is"),
        ("dev nodes .", "no dev cluster"),
        ("dev up tw --regions 4", "1 to 3"),
        ("dev up tw --shards 0", "1 to 4096"),
        ("dev up tw --meta-nodes 0", "needs metadata nodes"),
        ("dev up tw --meta-nodes 4 --replicas 3", "no sets of 3"),
    ] {
        let ended = run(command(dir.path(), line), &[]);
        assert!(ended.code == Some(2) && ended.stderr.contains(complaint), "{line}: {ended:?}");
    }
    assert!(!dir.path().join("tw").exists());
}

#[test]
fn a_second_process_on_a_directory_is_turned_away() {
    let cluster = Cluster::up("--regions 1 --storage-nodes 1 --shards 8");
    cluster.put("/file", "kept");
    cluster.fails("node tw/nodes/east-meta-1.toml", 2, "in use by another process");
    cluster.fails("node tw/nodes/east-storage-1.toml", 2, "in use by another process");
    cluster.fails("--region mars ls /", 2, "no region `mars`");
    cluster.fails("dev start tw east-meta-9", 2, "no node `east-meta-9`");
    assert!(cluster.dev.nodes().iter().all(|node| node.pid.is_some()));
    assert_eq!(cluster.get("/file"), b"kept");
}

#[test]
fn the_directory_of_another_cluster_or_node_is_refused_and_left_alone() {
    let cluster = Cluster::up("--regions 1 --storage-nodes 1 --shards 8");
    cluster.put("/file", "kept");
    cluster.ok("dev down tw");
    let hosts = "[[regions]]\nname = 'far'\nnodes = [
        { name = 'meta', address = 'META', data_dir = '../../tw/data/east-meta-1', mark_dir = 'marks' },
        { name = 'storage', address = 'STORAGE', disks = [
            { path = '../../tw/data/east-storage-1/disk-1', size = '1GiB' },
        ] },
    ]";
    let hosts = hosts.replace("META", &cluster.node("east-meta-1").address);
    let hosts = hosts.replace("STORAGE", &cluster.node("east-storage-1").address);
    fs::write(cluster.local("hosts.toml"), hosts).unwrap();
    cluster.ok("init hosts.toml other");
    cluster.fails("init hosts.toml other", 2, "holds a cluster already");
    let config = cluster.local("other/nodes/meta.toml");
    let text = fs::read_to_string(&config).unwrap();
    fs::write(config, format!("mark_shares_device = true\n{text}")).unwrap();
    cluster.fails("node other/nodes/meta.toml", 2, "belongs to node 1 of cluster");
    cluster.fails("node other/nodes/storage.toml", 2, "cluster");

    let [first, second] = ["east-meta-1", "east-meta-2"].map(|name| cluster.node(name).data_dir);
    fs::rename(&second, cluster.local("aside")).unwrap();
    copy_dir(&first, &second);
    cluster.fails("dev start tw east-meta-2", 1, "not to node 2");

    fs::remove_dir_all(&second).unwrap();
    fs::rename(cluster.local("aside"), &second).unwrap();
    cluster.settle();
    assert_eq!(cluster.get("/file"), b"kept");
}
