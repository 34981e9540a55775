//! Stored files on real disks. Every combination of faults is tried in the simulator.

use std::fs;
use std::io::Write;
use std::path::PathBuf;
use std::process::Stdio;

use futures::FutureExt;
use rustix::process::Signal;
use tidewater_client::{Client, FsError};
use tidewater_protocol::block::{MAX_SPAN_BYTES, PAGE_BYTES};
use tidewater_protocol::volume::Geometry;
use walkdir::WalkDir;

use crate::harness::{Cluster, eventually, noise};

const FULL_BLOCK: usize = 4 << 20;
const MIN_CODED_BLOCK: usize = 64 << 10;

fn with_storage(nodes: usize, options: &str) -> Cluster {
    Cluster::up(&format!("--regions 1 --shards 8 --storage-nodes {nodes} {options}"))
}

fn storage(number: usize) -> String {
    format!("east-storage-{number}")
}

/// The files that are not empty on a storage node, which are its blocks. The temporary file of its scrub's times is left
/// out, since a running node renames that at any moment.
fn blocks_on(cluster: &Cluster, number: usize) -> Vec<(PathBuf, u64)> {
    let entries = WalkDir::new(cluster.node(&storage(number)).data_dir).into_iter().flatten();
    let entries = entries.filter(|entry| entry.file_name() != "scrubbed.part");
    let files = entries.filter_map(|entry| Some((entry.metadata().ok()?, entry.into_path())));
    files
        .filter(|(it, _)| it.is_file() && it.len() > 0)
        .map(|(it, path)| (path, it.len()))
        .collect()
}

async fn write_in_pieces(client: &Client, path: &str, bytes: &[u8], piece_bytes: usize) {
    let mut writer = client.create(path).await.unwrap();
    for piece in bytes.chunks(piece_bytes) {
        writer.write(piece.to_vec()).await.unwrap();
    }
    writer.close().await.unwrap();
}

fn check_boundaries(nodes: usize, geometry: Geometry, further: &[usize]) {
    let cluster = with_storage(nodes, "");
    let (client, data) = (cluster.client("east"), geometry.data());
    let in_a_block = [MIN_CODED_BLOCK, MIN_CODED_BLOCK + PAGE_BYTES, FULL_BLOCK];
    let edges =
        [1, 1024, PAGE_BYTES, FULL_BLOCK].into_iter().chain(in_a_block.map(|len| len * data));
    let sizes = edges.chain(further.iter().copied()).flat_map(|edge| edge - 1..=edge + 1);
    for (number, size) in sizes.enumerate() {
        let (path, bytes) = (format!("/{number}"), noise(number as u64, size));
        cluster.block_on(async {
            write_in_pieces(
                &client,
                &path,
                &bytes,
                [usize::MAX, 4093, FULL_BLOCK, 1 << 20][number % 4],
            )
            .await;
            assert!(client.get(&path).await.unwrap() == bytes, "{size} bytes");
            let (file, block) =
                (client.open(&path).await.unwrap(), size.div_ceil(data).min(FULL_BLOCK));
            for edge in [0, PAGE_BYTES, block, block + PAGE_BYTES, block * data, size] {
                for (start, len) in
                    [(edge.saturating_sub(1), 1), (edge.saturating_sub(1), 2), (edge, 9000)]
                {
                    let expected = &bytes[start.min(size)..size.min(start + len)];
                    assert!(
                        file.read_at(start as u64, len).await.unwrap() == expected,
                        "{start} of {size}"
                    );
                }
            }
        });
    }
    let is_coded =
        |(path, _): &(PathBuf, u64)| path.to_str().unwrap().contains(&format!(".{geometry}."));
    assert!((1..=nodes).any(|number| blocks_on(&cluster, number).iter().any(is_coded)));
}

#[test]
fn every_boundary_comes_back_exactly_in_copies() {
    check_boundaries(3, Geometry::Copies, &[4 * FULL_BLOCK]);
}

#[test]
fn every_boundary_comes_back_exactly_at_4_plus_2() {
    check_boundaries(8, Geometry::Narrow, &[MAX_SPAN_BYTES, 16 * FULL_BLOCK]);
}

#[test]
fn every_boundary_comes_back_exactly_at_10_plus_4() {
    check_boundaries(16, Geometry::Wide, &[]);
}

#[test]
fn a_run_of_short_reads_is_read_ahead_of_and_others_are_not() {
    const READ: usize = 64 << 10;
    let cluster = with_storage(8, "");
    let (client, bytes) = (cluster.client("east"), noise(0, 40_000_000));
    cluster.block_on(async {
        client.put("/big", bytes.clone()).await.unwrap();
        let file = client.open("/big").await.unwrap();
        let requests_for = async |starts: Vec<usize>| {
            let before = client.requests();
            for start in starts {
                let expected = &bytes[start..bytes.len().min(start + READ)];
                assert!(file.read_at(start as u64, READ).await.unwrap() == expected);
            }
            client.requests() - before
        };
        let in_order: Vec<_> = (0..bytes.len()).step_by(READ).collect();
        let reads = in_order.len() as u64;
        assert!(requests_for(in_order.iter().copied().rev().collect()).await >= reads);
        assert!(requests_for(in_order).await < reads / 4);
    });
}

/// A small file, one of a single span, and one of several.
fn some_files(seed: u64) -> impl Iterator<Item = (String, Vec<u8>)> {
    [5000, 2_000_000, 20_000_000]
        .into_iter()
        .map(move |size| (format!("/{seed}-{size}"), noise(seed, size)))
}

fn put_files(cluster: &Cluster, seed: u64) {
    some_files(seed).for_each(|(path, bytes)| cluster.put(&path, bytes));
}

fn check_files(cluster: &Cluster, seed: u64) {
    some_files(seed).for_each(|(path, bytes)| assert!(cluster.get(&path) == bytes, "{path}"));
}

#[test]
fn two_rotten_disks_are_survived_and_three_are_an_error() {
    let cluster = with_storage(6, "");
    let rot = |number, how: fn(&PathBuf)| {
        blocks_on(&cluster, number).iter().for_each(|(path, _)| how(path))
    };
    let delete = |path: &PathBuf| fs::remove_file(path).unwrap();
    let garble = |path: &PathBuf| {
        fs::write(path, noise(0, path.metadata().unwrap().len() as usize)).unwrap();
    };
    put_files(&cluster, 1);
    rot(1, delete);
    rot(2, garble);
    check_files(&cluster, 1);

    // They are stopped meanwhile, or they would mend each other.
    (1..=6).for_each(|number| cluster.kill(&storage(number)));
    (1..=3).for_each(|number| rot(number, garble));
    cluster.settle();
    cluster.fails("get /1-2000000 - --timeout 10s", 75, "retry later");
}

#[test]
fn with_two_of_eight_nodes_dead_or_stopped_reads_and_writes_go_on() {
    let cluster = with_storage(8, "");
    let signal = |number, signal| cluster.dev.signal(&storage(number), signal).unwrap();
    put_files(&cluster, 0);
    for (round, (dead, stopped)) in (1..).zip([(1, 2), (3, 8), (7, 4), (6, 5)]) {
        cluster.kill(&storage(dead));
        signal(stopped, Signal::STOP);
        put_files(&cluster, round);
        (0..=round).for_each(|seed| check_files(&cluster, seed));
        signal(stopped, Signal::CONT);
        cluster.settle();
    }
}

#[test]
fn a_full_cluster_says_so_keeps_what_it_has_and_serves_reads_and_removes() {
    let cluster = with_storage(8, "--disk-size 16MiB");
    let (client, file) = (cluster.client("east"), |number: u64| noise(number, 2_000_000));
    let put = |number: u64| cluster.block_on(client.put(&format!("/{number}"), file(number)));
    let (count, error) = (0..).find_map(|number| Some((number, put(number).err()?))).unwrap();
    assert!(error.is(FsError::NoSpace), "{error}");
    // There is room for 42, if all disks were to fill evenly.
    assert!(count >= 32, "full after {count} files");

    fs::write(cluster.local("big"), noise(0, 40_000_000)).unwrap();
    cluster.fails("put big /big", 1, "no space");
    assert_eq!(cluster.paths("/").len() as u64, count);
    for number in 1..=8 {
        assert!(blocks_on(&cluster, number).iter().map(|(_, len)| len).sum::<u64>() <= 16 << 20);
    }
    for number in 0..count {
        assert!(cluster.get(&format!("/{number}")) == file(number));
        cluster.ok(&format!("rm /{number}"));
    }
}

#[test]
fn a_file_that_lacks_some_of_its_bytes_is_never_saved() {
    let cluster = with_storage(6, "");
    let mut put = cluster.command("put - /killed").stdin(Stdio::piped()).spawn().unwrap();
    put.stdin.as_ref().unwrap().write_all(&noise(0, 30_000_000)).unwrap();
    eventually("a span is stored", || !blocks_on(&cluster, 1).is_empty());
    assert!(cluster.paths("/").is_empty());
    put.kill().unwrap();
    put.wait().unwrap();

    let client = cluster.client("east");
    cluster.block_on(async {
        let mut writer = client.create("/interrupted").await.unwrap();
        // A new client has to ask for volumes before it can take more than a block.
        assert!(writer.write(noise(0, 2 * FULL_BLOCK)).now_or_never().is_none());
        assert!(writer.close().await.is_err());
    });

    cluster.ok("issue tw read-only:0:0 reader");
    fs::write(cluster.local("file"), noise(0, 5000)).unwrap();
    cluster.fails("--cluster reader put file /forbidden", 1, "does not allow");
    assert!(cluster.paths("/").is_empty());
}
