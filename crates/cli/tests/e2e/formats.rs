//! The stopped cluster in `formats/clusters`, which an earlier release wrote.

use std::path::{Path, PathBuf};
use std::process::Command;

use tidewater_formats::directory;
use tidewater_protocol::format::{DISK_FORMAT, METADATA_FORMAT, WIRE};

use crate::harness::{Cluster, command, run};

/// One that stays in its entry, one in three copies, one in segments and one in files of its own.
const SIZES: [usize; 4] = [100, 5000, 200_000, 2_500_000];

fn archive() -> PathBuf {
    directory().join("clusters/metadata-13.disk-5.config-2.tar.gz")
}

/// It repeats, so that the archive is small, but never at the length of a page or a block.
fn contents(len: usize) -> Vec<u8> {
    (0..251).cycle().take(len).collect()
}

fn unpack(into: &Path) {
    let mut tar = Command::new("tar");
    let status = tar.arg("--no-same-owner").arg("-xzf").arg(archive()).arg("-C").arg(into).status();
    assert!(status.unwrap().success());
}

#[test]
fn the_sample_cluster_starts_and_has_all_its_files() {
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
