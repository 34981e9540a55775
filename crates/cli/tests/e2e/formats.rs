//! The stopped cluster in `formats/clusters`, which an earlier build of these formats wrote.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use tidewater_formats::{Format, directory, is_released, is_updating};
use tidewater_protocol::format::{CONFIG_FORMAT, DISK_FORMAT, METADATA_FORMAT, WIRE};

use crate::harness::{Cluster, command, run};

const OPTIONS: &str = "--regions 1 --meta-nodes 1 --storage-nodes 6 --shards 4";

/// One that stays in its entry, one in three copies, one in segments and one in files of its own.
const SIZES: [usize; 4] = [100, 5000, 200_000, 2_500_000];

fn archive() -> PathBuf {
    let (metadata, disk) = (Format::Metadata, Format::Disk);
    directory().join(format!("clusters/{metadata}.{disk}.config-{CONFIG_FORMAT}.tar.gz"))
}

/// It repeats, so that the archive is small, but never at the length of a page or a block.
fn contents(len: usize) -> Vec<u8> {
    (0..251).cycle().take(len).collect()
}

/// Writes before a restart, which leaves rows in the store, and after it, which leaves entries in the log.
fn write_archive() {
    let cluster = Cluster::up(OPTIONS);
    for dir in ["/stored", "/logged"] {
        cluster.settle();
        cluster.ok("mkdir /new");
        SIZES.iter().for_each(|&len| cluster.put(&format!("/new/{len}"), contents(len)));
        cluster.put("/new/removed", contents(5000));
        cluster.ok(&format!("mv /new {dir}"));
        cluster.ok(&format!("rm {dir}/removed"));
        cluster.ok(&format!("ln -s 100 {dir}/link"));
        cluster.ok(&format!("chmod 750 {dir}"));
        cluster.kill("east-meta-1");
    }
    cluster.ok("dev down tw");
    fs::create_dir_all(directory().join("clusters")).unwrap();
    let mut tar = Command::new("tar");
    tar.args(["--exclude=tw/logs/*", "--exclude=tw/run/*", "--sort=name", "-czf"]).arg(archive());
    assert!(tar.arg("-C").arg(cluster.local("")).arg("tw").status().unwrap().success());
}

fn unpack(into: &Path) {
    let mut tar = Command::new("tar");
    let status = tar.arg("--no-same-owner").arg("-xzf").arg(archive()).arg("-C").arg(into).status();
    assert!(status.unwrap().success(), "if a version is new, run scripts/pin-formats");
}

#[test]
fn the_sample_cluster_starts_and_has_all_its_files() {
    let is_released = |format: Format| is_released(&directory().join(format.to_string()));
    let is_final = is_released(Format::Metadata) && is_released(Format::Disk) && archive().exists();
    if is_updating() && !is_final {
        write_archive();
    }
    eprintln!("If this fails since a format has changed, see formats/README.md.");
    let cluster = Cluster::resume(unpack);
    for dir in ["/stored", "/logged"] {
        assert_eq!(cluster.paths(dir).len(), SIZES.len() + 1);
        assert!(SIZES.iter().all(|&len| cluster.get(&format!("{dir}/{len}")) == contents(len)));
        assert_eq!(cluster.get(&format!("{dir}/link")), contents(100));
        cluster.ok(&format!("restore {dir}/removed"));
        assert_eq!(cluster.get(&format!("{dir}/removed")), contents(5000));
    }
    cluster.ok("check");
}

#[test]
fn the_version_names_the_commit_and_each_format() {
    let printed = run(command(Path::new("."), "--version"), &[]).stdout;
    let printed = String::from_utf8(printed).unwrap();
    let formats =
        format!("wire: {WIRE}\nmetadata format: {METADATA_FORMAT}\ndisk format: {DISK_FORMAT}\n");
    assert!(printed.contains(&formats), "{printed}");
    assert!(printed.contains(concat!("commit: ", env!("TIDEWATER_COMMIT"))), "{printed}");
}
