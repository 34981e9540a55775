//! Somebody with no credential, who has an account on a machine where Tidewater runs.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use crate::harness::{Cluster, PROGRAM, noise, run};

/// All that is at or below `path`, and gives some permission to others than its owner.
fn open_to_others(path: &Path) -> Vec<PathBuf> {
    let is_open = fs::metadata(path).is_ok_and(|it| it.mode() & 0o077 != 0);
    let entries = fs::read_dir(path).into_iter().flatten().flatten();
    let below = entries.flat_map(|entry| open_to_others(&entry.path()));
    is_open.then(|| path.to_owned()).into_iter().chain(below).collect()
}

/// Runs the program in the cluster's scratch directory, with a umask that closes nothing.
fn run_carelessly(cluster: &Cluster, line: &str) {
    let mut shell = Command::new("sh");
    shell.args(["-c", &format!("umask 0; exec \"$0\" {line}"), PROGRAM]);
    shell.current_dir(cluster.local("."));
    let ended = run(shell, &[]);
    assert_eq!(ended.code, Some(0), "{}", ended.stderr);
}

#[test]
fn a_cluster_keeps_its_data_logs_and_keys_from_other_users() {
    let cluster = Cluster::up("--regions 1 --meta-nodes 1 --storage-nodes 3 --disks 1 --shards 2");
    run_carelessly(&cluster, "dev down tw");
    run_carelessly(&cluster, "dev up tw");
    cluster.put("/short", noise(1, 5000));
    cluster.put("/long", noise(2, 3 << 20));
    assert_eq!(open_to_others(&cluster.local("tw")), [] as [PathBuf; 0]);
}
