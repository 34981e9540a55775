//! The S3 gateway, driven by real clients. The tests are in the Python files here.

mod old_release;
mod premises;

use std::process::Command;

use futures::future::try_join_all;
use tidewater_client::{FsError, Id, Onto, implied};

use crate::harness::{Cluster, Ended, PROGRAM, eventually, noise, run, search_path};

const ONE_REGION: &str = "--regions 1 --storage-nodes 3 --shards 8";

fn check(module: &str, options: &str) {
    check_in(&Cluster::up(options), module);
}

fn check_in(cluster: &Cluster, module: &str) {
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
fn random_rights() {
    check("test_random_rights", ONE_REGION);
}

#[test]
fn unknown_operations_and_parameters() {
    check("test_vocabulary", ONE_REGION);
}

#[test]
fn unusual_requests() {
    check("test_edges", ONE_REGION);
}

#[test]
fn races() {
    check("test_races", ONE_REGION);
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
fn quotas() {
    check("test_quotas", ONE_REGION);
}

#[test]
fn regions_and_outages() {
    check("test_faults", "--regions 2 --rtt 10 --storage-nodes 3 --shards 8");
}

#[test]
fn a_joined_file_can_be_appended_to_and_joined_again_and_outlives_its_parts() {
    let cluster = Cluster::up(&format!("{ONE_REGION} --retention 1s"));
    let (client, pieces) =
        (cluster.client("east"), [noise(1, 9 << 20), noise(2, 10), noise(3, 5000)]);
    let join = async |path: &str, parts: &[&str]| {
        let files = try_join_all(parts.iter().map(|part| client.lookup(part))).await?;
        let mut writer = client.create(path).await?;
        writer
            .join(&files.into_iter().map(tidewater_client::Excerpt::whole).collect::<Vec<_>>())
            .await?;
        writer.save().await
    };
    let first = cluster.block_on(async {
        client.make_dir("/parts", 0o755).await?;
        let first = client.put("/parts/1", pieces[0].clone()).await?.value;
        client.put("/parts/2", pieces[1].clone()).await?;
        let version = join("/once", &["/parts/1", "/parts/2"]).await?.value;
        let mut writer = client.writer("/once", Onto::Extend(version)).await?;
        writer.write(pieces[2].clone()).await?;
        writer.close().await?;
        join("/twice", &["/once", "/parts/2", "/once"]).await.map(|_| first)
    });
    let first = first.unwrap();
    cluster.ok("check --contents");
    cluster.put("/later", noise(4, 5000));
    let Id::File(later) = cluster.block_on(client.stat("/later")).unwrap().id else { panic!() };
    let is_purged = |id| cluster.block_on(client.layout(id, client.seen())).is_err();
    cluster.ok("rm -r /parts /once /later");
    eventually("what was removed last is purged", || is_purged(later));
    assert!(cluster.get("/twice") == [&pieces.concat()[..], &pieces[1], &pieces.concat()].concat());
    cluster.ok("check --contents");
    cluster.ok("rm /twice");
    eventually("the shared bytes are purged", || is_purged(first));
}

#[test]
fn a_save_makes_pruned_directories_again_and_no_others() {
    let cluster = Cluster::up(ONE_REGION);
    let (client, other) = (cluster.client("east"), cluster.client("east"));
    let steps = async {
        client.make_dir("/b", 0o755).await?;
        implied::make_dir(&client, "/b/x", 0o750).await?;
        implied::make_dir(&client, "/b/x/y", 0o700).await?;
        let (early, late) = (client.create("/b/x/y/f").await?, client.create("/b/x/y/g").await?);
        other.remove_dir("/b/x/y").await?;
        other.remove_dir("/b/x").await?;
        early.close().await?;
        assert_eq!(client.stat("/b/x").await?.access.mode, 0o750);
        assert_eq!(client.stat("/b/x/y").await?.access.mode, 0o700);
        other.remove_all("/b").await?;
        assert!(late.close().await.unwrap_err().is(FsError::NotFound));
        client.list("/").await
    };
    assert!(cluster.block_on(steps).unwrap().entries.is_empty());
}
