//! The S3 gateway, driven by real clients. The tests are in the Python files here.

use std::process::Command;

use crate::harness::{Cluster, Ended, PROGRAM, run, search_path};

const ONE_REGION: &str = "--regions 1 --storage-nodes 3 --shards 8";

fn check(module: &str, options: &str) {
    let cluster = Cluster::up(options);
    let mut python = Command::new("python3");
    python.args(["-B", "-m", "unittest", module]);
    python.current_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/e2e/s3"));
    python.env("PATH", search_path()).env("TIDEWATER", PROGRAM).env("DEV_DIR", cluster.local("tw"));
    let Ended { code, stderr, .. } = run(python, &[]);
    assert_eq!(code, Some(0), "{stderr}");
}

#[test]
fn objects_and_listings() {
    check("test_objects", ONE_REGION);
}

#[test]
fn keys_signatures_and_permissions() {
    check("test_access", ONE_REGION);
}

#[test]
fn rclone_polars_duckdb_and_delta_lake() {
    check("test_tools", ONE_REGION);
}

#[test]
fn multipart_uploads() {
    check("test_multipart", &format!("{ONE_REGION} --retention 2s"));
}

#[test]
fn regions_and_outages() {
    check("test_faults", "--regions 2 --rtt 10 --storage-nodes 3 --shards 8");
}
