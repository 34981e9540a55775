//! `tidewater import`.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::fs::{self, File, Permissions};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{MetadataExt, PermissionsExt, lchown, symlink};
use std::path::{Path, PathBuf};
use std::process::Stdio;

use rustix::fs::{CWD, FileType, Mode, mknodat};
use serde_json::Value;
use tidewater_protocol::Kind;
use walkdir::WalkDir;

use crate::harness::{Cluster, eventually, noise};

const TWO_REGIONS: &str = "--regions 2 --storage-nodes 3 --shards 8 --rtt 20";
const ONE_REGION: &str = "--regions 1 --storage-nodes 3 --shards 8";

pub fn chmod(path: impl AsRef<Path>, mode: u32) {
    fs::set_permissions(path, Permissions::from_mode(mode)).unwrap();
}

/// A tree as people have them: of several owners, with links, odd names and attributes.
pub fn make_tree(cluster: &Cluster) -> PathBuf {
    let top = cluster.local("tree");
    fs::create_dir_all(top.join("team/closed/empty")).unwrap();
    for (seed, len) in [0, 1, 1024, 1025, 300_000, 4 << 20, (4 << 20) + 1].into_iter().enumerate() {
        fs::write(top.join(format!("team/{seed}")), noise(seed as u64, len)).unwrap();
    }
    fs::write(top.join(OsStr::from_bytes(b"caf\xe9 \n*")), "odd").unwrap();
    fs::write(top.join("team/closed/program"), "#!/bin/sh").unwrap();
    symlink("../nowhere", top.join("team/link")).unwrap();
    mknodat(CWD, top.join("fifo"), FileType::Fifo, Mode::from_raw_mode(0o620), 0).unwrap();
    xattr::set(top.join("team"), "user.project", b"tides").unwrap();
    xattr::set(top.join("team/4"), "user.empty", b"").unwrap();
    if rustix::process::getuid().is_root() {
        for entry in WalkDir::new(top.join("team")) {
            lchown(entry.unwrap().path(), Some(1001), Some(100)).unwrap();
        }
    }
    chmod(top.join("team/closed/program"), 0o6755);
    chmod(top.join("team/closed"), 0o550);
    chmod(top.join("team"), 0o3775);
    top
}

/// Fails unless `path` has all that `local` has.
#[track_caller]
pub fn assert_same(cluster: &Cluster, local: &Path, path: &str) {
    let client = cluster.client("east");
    for entry in WalkDir::new(local) {
        let entry = entry.unwrap();
        let (own, below) = (entry.metadata().unwrap(), entry.path().strip_prefix(local).unwrap());
        let copy: PathBuf = Path::new(path).components().chain(below.components()).collect();
        let found = cluster.block_on(client.lstat(&copy)).unwrap_or_else(|_| panic!("{copy:?}"));
        let (access, mtime_ns) = (found.access, own.mtime() * 1_000_000_000 + own.mtime_nsec());
        assert_eq!(
            (u32::from(access.mode), access.uid, access.gid, found.times.mtime_ns),
            (own.mode() & 0o7777, own.uid(), own.gid(), mtime_ns),
            "{copy:?}"
        );
        match found.kind {
            Kind::Directory => assert!(own.is_dir()),
            Kind::File => {
                let bytes = cluster.block_on(client.get(&copy)).unwrap();
                assert!(bytes == fs::read(entry.path()).unwrap(), "{copy:?}");
            }
            Kind::Symlink => {
                let target = cluster.block_on(client.read_link(&copy)).unwrap().value;
                assert_eq!(target, entry.path().read_link().unwrap().as_os_str().as_bytes());
            }
            Kind::Special(_) => assert_eq!(FileType::from_raw_mode(own.mode()), FileType::Fifo),
        }
        let xattrs = cluster.block_on(client.xattrs(&copy)).unwrap().value;
        let kept = xattrs.names().map(|it| (it.to_vec(), xattrs.get(&it).unwrap().to_vec()));
        let names =
            xattr::list(entry.path()).unwrap().filter(|it| it.as_bytes().starts_with(b"user."));
        let had =
            names.map(|it| (it.as_bytes().into(), xattr::get(entry.path(), it).unwrap().unwrap()));
        assert_eq!(BTreeMap::from_iter(kept), BTreeMap::from_iter(had), "{copy:?}");
    }
}

pub fn counts(report: &Value) -> [u64; 4] {
    ["copied", "amended", "unchanged", "failed"].map(|name| report[name].as_u64().unwrap())
}

#[test]
fn a_tree_keeps_all_that_it_had_and_a_second_run_copies_only_what_has_changed() {
    let cluster = Cluster::up(TWO_REGIONS);
    let top = make_tree(&cluster);
    let import = |options| cluster.json(&format!("import tree /new/tree --region west {options}"));
    assert_eq!(counts(&import("")), [11, 0, 0, 0]);
    assert_same(&cluster, &top, "/new/tree");
    assert_eq!(counts(&import("")), [0, 0, 11, 0]);

    fs::write(top.join("team/1"), "x").unwrap();
    chmod(top.join("team/6"), 0o600);
    xattr::remove(top.join("team/4"), "user.empty").unwrap();
    xattr::set(top.join("team"), "user.project", b"waves").unwrap();
    fs::remove_file(top.join("fifo")).unwrap();
    fs::create_dir(top.join("fifo")).unwrap();
    cluster.ok("rm /new/tree/team/closed/program");
    cluster.put("/new/tree/team/extra", "stays");
    assert_eq!(counts(&import("")), [2, 2, 6, 0]);
    assert_same(&cluster, &top, "/new/tree");
    assert_eq!(cluster.get("/new/tree/team/extra"), b"stays");

    // Only a verification sees a change that keeps the size and the time.
    let modified = top.join("team/4").metadata().unwrap().modified().unwrap();
    fs::write(top.join("team/4"), noise(99, 300_000)).unwrap();
    File::open(top.join("team/4")).unwrap().set_modified(modified).unwrap();
    assert_eq!(counts(&import("")), [0, 0, 10, 0]);
    assert_eq!(counts(&import("--verify")), [1, 0, 9, 0]);
    assert_same(&cluster, &top, "/new/tree");
    assert_eq!(counts(&cluster.json("import tree/team/5 /one/file")), [1, 0, 0, 0]);
    assert_same(&cluster, &top.join("team/5"), "/one/file");
    chmod(top.join("team/closed"), 0o750);
}

#[test]
fn several_machines_share_the_work_and_a_killed_run_is_resumed() {
    let cluster = Cluster::up(TWO_REGIONS);
    let top = cluster.local("tree");
    for file in 0..3000 {
        let dir = top.join(format!("{}/{}", file % 7, file % 90));
        fs::create_dir_all(&dir).unwrap();
        fs::write(dir.join(file.to_string()), noise(file, file as usize % 2000)).unwrap();
    }
    let start = |line: &str| cluster.command(line).stdout(Stdio::piped()).spawn().unwrap();
    let parts = [1, 2, 3].map(|n| start(&format!("import tree /shared --part {n}/3 --json")));
    let reports = parts.map(|part| part.wait_with_output().unwrap().stdout);
    let copied = reports.map(|report| counts(&serde_json::from_slice(&report).unwrap())[0]);
    assert!(copied.iter().sum::<u64>() == 3000 && copied.iter().all(|&it| it > 800), "{copied:?}");
    assert_same(&cluster, &top, "/shared");

    let mut killed = start("import tree /again --region west");
    let saved = || cluster.run("ls -R /again").stdout.split(|&it| it == b'\n').count();
    eventually("some files are saved", || saved() > 700);
    killed.kill().unwrap();
    killed.wait().unwrap();
    let [copied, _, unchanged, _] = counts(&cluster.json("import tree /again --region west"));
    assert!(unchanged > 0 && copied + unchanged == 3000);
    assert_same(&cluster, &top, "/again");
}

#[test]
fn what_cannot_be_kept_is_listed_and_gives_nobody_a_right() {
    let cluster = Cluster::up(ONE_REGION);
    let top = cluster.local("tree");
    fs::create_dir_all(top.join("dir")).unwrap();
    for name in ["acl", "linked", "in-the-way", "dir/secret"] {
        fs::write(top.join(name), name).unwrap();
    }
    fs::hard_link(top.join("linked"), top.join("twin")).unwrap();
    // One more user may read and write it, and its group may not.
    let entries = [(1, 6), (2, 6), (4, 0), (0x10, 6), (0x20, 0)];
    let entries = entries.into_iter().flat_map(|(tag, bits)| [tag, 0, bits, 0, 9, 0, 0, 0]);
    let acl: Vec<u8> = [2, 0, 0, 0].into_iter().chain(entries).collect();
    xattr::set(top.join("acl"), "system.posix_acl_access", &acl).unwrap();
    assert_eq!(top.join("acl").metadata().unwrap().mode() & 0o777, 0o660);
    cluster.ok("mkdir -p /tree/in-the-way /elsewhere");
    cluster.ok("ln -s /elsewhere /tree/dir");

    let ended = cluster.run("import tree /tree");
    let listed = String::from_utf8(ended.stdout).unwrap();
    assert_eq!(ended.code, Some(1), "{listed}");
    for line in [
        "not kept: tree/acl: its ACL: its mode is 600",
        "not imported: tree/in-the-way: a directory has its name",
        "4 copied",
    ] {
        assert!(listed.contains(line), "{listed}");
    }
    let client = cluster.client("east");
    let access = |path: &str| cluster.block_on(client.lstat(path)).unwrap().access;
    assert_eq!(access("/tree/acl").mode, 0o600);
    assert_eq!(cluster.get("/tree/twin"), b"linked");
    let inode = |path: &str| cluster.block_on(client.lstat(path)).unwrap().inode();
    assert_eq!(inode("/tree/twin"), inode("/tree/linked"));
    fs::write(top.join("twin"), "changed").unwrap();
    cluster.run("import tree /tree");
    assert_eq!([cluster.get("/tree/twin"), cluster.get("/tree/linked")], [b"changed"; 2]);
    assert_eq!(inode("/tree/twin"), inode("/tree/linked"));
    assert!(cluster.paths("/elsewhere").is_empty());

    // A user keeps neither the owner nor the group, and fills a directory that is read-only.
    cluster.ok("issue tw user:4001:4002 alice");
    cluster.ok("chmod 777 /elsewhere");
    chmod(top.join("dir/secret"), 0o6750);
    chmod(top.join("dir"), 0o555);
    let by_alice = "import tree/dir /elsewhere/own --cluster alice";
    assert!(cluster.ok(by_alice).contains("not kept: tree/dir/secret: its group"));
    cluster.ok("rm /elsewhere/own/secret");
    assert_eq!(counts(&cluster.json(by_alice)), [1, 0, 0, 0]);
    assert_eq!(counts(&cluster.json(by_alice)), [0, 0, 1, 0]);
    let (dir, file) = (access("/elsewhere/own"), access("/elsewhere/own/secret"));
    assert_eq!((dir.mode, file.mode, file.uid, file.gid), (0o555, 0o700, 4001, 4002));
    chmod(top.join("dir"), 0o755);

    cluster.fails("import missing /tree", 1, "missing: No such file");
    cluster.fails("import tree /tree --part 4/3", 2, "I/N");
}

#[test]
fn a_refusal_names_the_cluster_and_holes_are_listed() {
    let cluster = Cluster::up(ONE_REGION);
    let top = cluster.local("tree");
    fs::create_dir(&top).unwrap();
    fs::write(top.join("sparse"), noise(1, 10_000)).unwrap();
    File::options().write(true).open(top.join("sparse")).unwrap().set_len(1 << 20).unwrap();
    chmod(top.join("sparse"), 0o644);
    cluster.put("/file", "");
    let stops = |line: &str, words: &str| {
        let ended = cluster.run(line);
        assert!(ended.code == Some(1) && ended.stderr.contains(words), "{}", ended.stderr);
    };
    stops("import tree /file", "/file: not a directory");
    assert!(cluster.ok("import tree /tree").contains("not kept: tree/sparse: its holes"));
    assert_same(&cluster, &top, "/tree");

    cluster.ok("issue tw user:4001:4002 alice");
    cluster.ok("chmod 755 /tree");
    stops("import tree /tree/own --cluster alice", "/tree/own: permission denied");
    let listed =
        String::from_utf8(cluster.run("import tree /tree --cluster alice").stdout).unwrap();
    assert!(listed.contains("tree/sparse: its copy in the cluster: permission denied"), "{listed}");

    // Only root can read a file that is closed to its owner.
    if rustix::process::getuid().is_root() {
        chmod(top.join("sparse"), 0o044);
        cluster.ok("import tree /own --verify --cluster alice");
    }
}

#[test]
fn a_full_cluster_leaves_unfilled_directories_closed() {
    let cluster = Cluster::up(&format!("{ONE_REGION} --disk-size 64MiB"));
    for dir in (0..160).map(|number| cluster.local(&format!("tree/{number}"))) {
        fs::create_dir_all(&dir).unwrap();
        chmod(&dir, 0o755);
        File::create(dir.join("large")).unwrap().set_len(2 << 20).unwrap();
        for small in 0..5 {
            fs::write(dir.join(small.to_string()), "x").unwrap();
        }
    }
    // The first run fills the disks. In the second, small files are saved after their large neighbour has failed.
    let client = cluster.client("east");
    for top in ["/first", "/second"] {
        let ended = cluster.run(&format!("import tree {top}"));
        assert!(
            ended.code == Some(1) && ended.stderr.contains("no space left"),
            "{}",
            ended.stderr
        );
        for (name, _) in cluster.block_on(client.list(top)).unwrap().entries {
            let dir = format!("{top}/{name}");
            let mode = cluster.block_on(client.stat(&dir)).unwrap().access.mode;
            let files = cluster.block_on(client.list(&dir)).unwrap().entries.len();
            assert!(mode == 0o700 || files == 6, "{dir} has mode {mode:o} and {files} files");
        }
    }
}
