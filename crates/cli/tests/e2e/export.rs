//! `tidewater export`.

use std::fs::{self, File};
use std::os::unix::fs::{MetadataExt, symlink};
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use walkdir::WalkDir;

use crate::harness::{Cluster, eventually, noise};
use crate::import::{assert_same, chmod, counts, make_tree};

const ONE_REGION: &str = "--regions 1 --storage-nodes 3 --shards 8";

fn names(top: &Path) -> Vec<String> {
    let entries = WalkDir::new(top).min_depth(1).sort_by_file_name().into_iter();
    entries.map(|it| it.unwrap().path().strip_prefix(top).unwrap().display().to_string()).collect()
}

fn inode(path: impl AsRef<Path>) -> u64 {
    fs::symlink_metadata(path).unwrap().ino()
}

#[track_caller]
fn assert_leaves_out(cluster: &Cluster, line: &str, code: i32, path: &str) {
    let ended = cluster.run(line);
    assert_eq!(ended.code, Some(code), "{ended:?}");
    assert!(ended.stdout.starts_with(format!("not exported: {path}: ").as_bytes()), "{ended:?}");
    assert!(ended.stderr.contains("1 of the entries"), "{ended:?}");
}

#[test]
fn a_tree_keeps_all_that_it_had_and_a_second_run_copies_only_what_has_changed() {
    let cluster = Cluster::up(ONE_REGION);
    let (original, out) = (make_tree(&cluster), cluster.local("new/out"));
    cluster.ok("import tree /tree");
    let export = |options| counts(&cluster.json(&format!("export /tree new/out {options}")));
    assert_eq!(export(""), [11, 0, 0, 0]);
    assert_eq!(names(&out), names(&original));
    assert_same(&cluster, &out, "/tree");
    assert_eq!(export(""), [0, 0, 11, 0]);

    fs::write(original.join("team/1"), "x").unwrap();
    chmod(original.join("team/6"), 0o600);
    xattr::remove(original.join("team/4"), "user.empty").unwrap();
    xattr::set(original.join("team"), "user.project", b"waves").unwrap();
    fs::remove_file(original.join("fifo")).unwrap();
    fs::create_dir(original.join("fifo")).unwrap();
    cluster.ok("import tree /tree");
    fs::write(out.join("extra"), "stays").unwrap();
    assert_eq!(export(""), [1, 2, 7, 0]);
    fs::remove_file(out.join("extra")).unwrap();

    // Only a verification sees a change that keeps the size and the time.
    let modified = out.join("team/4").metadata().unwrap().modified().unwrap();
    fs::write(out.join("team/4"), noise(99, 300_000)).unwrap();
    File::open(out.join("team/4")).unwrap().set_modified(modified).unwrap();
    assert_eq!(export("--verify"), [1, 0, 9, 0]);
    assert_eq!(names(&out), names(&original));
    assert_same(&cluster, &out, "/tree");

    assert_eq!(counts(&cluster.json("export /tree/team/5 one/file")), [1, 0, 0, 0]);
    assert_same(&cluster, &cluster.local("one/file"), "/tree/team/5");
    cluster.fails("export /absent nothing", 1, "/absent");
    assert!(!cluster.local("nothing").exists());
    [original, out].iter().for_each(|top| chmod(top.join("team/closed"), 0o750));
}

#[test]
fn names_are_one_local_file_exactly_if_they_are_one_in_the_cluster() {
    let cluster = Cluster::up(ONE_REGION);
    cluster.ok("mkdir -p /t/a /t/b");
    cluster.put("/t/a/first", noise(1, 5000));
    cluster.ok("ln /t/a/first /t/b/second");
    cluster.ok("ln /t/a/first /t/third");
    let out = cluster.local("out");
    let inodes = || ["a/first", "b/second", "third"].map(|name| inode(out.join(name)));
    assert_eq!(counts(&cluster.json("export /t out")), [3, 0, 0, 0]);
    let [first, ..] = inodes();
    assert_eq!(inodes(), [first; 3]);
    assert_eq!(counts(&cluster.json("export /t out")), [0, 0, 3, 0]);

    // The third name becomes a file of its own, which looks the same.
    cluster.ok("rm /t/third");
    cluster.ok("export /t/a/first apart");
    cluster.ok("import apart /t/third");
    assert_eq!(counts(&cluster.json("export /t out")), [1, 0, 2, 0]);
    assert_eq!(inodes().map(|it| it == first), [true, true, false]);
    assert_same(&cluster, &out, "/t");
}

#[test]
fn no_local_link_is_followed_and_no_directory_is_replaced() {
    let cluster = Cluster::up(ONE_REGION);
    cluster.ok("mkdir -p /t/dir");
    ["/t/dir/inner", "/t/file", "/t/taken"].iter().for_each(|path| cluster.put(path, "new"));
    let (out, outside) = (cluster.local("out"), cluster.local("outside"));
    fs::create_dir_all(out.join("taken")).unwrap();
    fs::create_dir(&outside).unwrap();
    fs::write(outside.join("victim"), "old").unwrap();
    symlink(&outside, out.join("dir")).unwrap();
    symlink(outside.join("victim"), out.join("file")).unwrap();

    assert_leaves_out(&cluster, "export /t out", 1, "/t/taken");
    assert_eq!(names(&outside), ["victim"]);
    assert_eq!(fs::read(outside.join("victim")).unwrap(), b"old");
    assert_eq!(names(&out), ["dir", "dir/inner", "file", "taken"]);
    assert_same(&cluster, &out.join("dir"), "/t/dir");
}

#[test]
fn a_directory_is_opened_over_what_is_only_local_only_if_it_was_filled_for_that_mode() {
    let cluster = Cluster::up(ONE_REGION);
    cluster.ok("mkdir -m 755 /t");
    cluster.put("/t/removed", "in its entry");
    cluster.put("/t/long", noise(1, 100_000));
    let (out, storage) = (cluster.local("out"), [1, 2, 3].map(|it| format!("east-storage-{it}")));
    let mode = || out.metadata().unwrap().mode() & 0o7777;
    storage.iter().for_each(|node| cluster.kill(node));
    let mut export = cluster.command("export /t out").spawn().unwrap();
    eventually("the short file is copied", || out.join("removed").exists());
    export.kill().and_then(|()| export.wait()).unwrap();
    assert_eq!(mode(), 0o700);
    cluster.ok("rm /t/removed /t/long");
    assert!(!cluster.ok("export /t out").contains("not kept"));
    assert_eq!(mode(), 0o755);

    cluster.ok("chmod 775 /t");
    assert!(cluster.ok("export /t out").contains("left closed, since the local /t/removed"));
    assert_eq!(mode(), 0o1700);
    fs::remove_file(out.join("removed")).unwrap();
    assert!(!cluster.ok("export /t out").contains("not kept"));
    assert_eq!((mode(), names(&out)), (0o775, vec![]));
}

#[test]
fn a_file_that_keeps_moving_is_exported_once() {
    let cluster = Cluster::up(ONE_REGION);
    let client = cluster.client("east");
    cluster.ok(&(0..40).fold("mkdir -p".to_owned(), |line, dir| format!("{line} /t/{dir}/below")));
    cluster.put("/t/0/below/token", noise(1, 5000));
    let has_ended = AtomicBool::new(false);
    let exports = std::thread::scope(|scope| {
        scope.spawn(|| {
            for step in (0..).take_while(|_| !has_ended.load(Relaxed)) {
                let [from, to] =
                    [step, step + 1].map(|it| format!("/t/{}/below/token", it * 7 % 40));
                cluster.block_on(client.rename(&from, &to)).unwrap();
            }
        });
        let codes =
            [0, 1, 2, 3, 4].map(|run| cluster.command(&format!("export /t out{run}")).output());
        has_ended.store(true, Relaxed);
        codes
    });
    for (run, export) in exports.into_iter().enumerate() {
        assert!(export.unwrap().status.success());
        let found = names(&cluster.local(&format!("out{run}")));
        assert_eq!(found.iter().filter(|it| it.ends_with("token")).count(), 1);
        assert_eq!(found.len(), 81);
    }
}

#[test]
fn a_file_that_is_out_of_reach_is_named_and_leaves_nothing_and_the_others_are_exported() {
    let cluster = Cluster::up(ONE_REGION);
    cluster.ok("mkdir /t");
    cluster.put("/t/long", noise(1, 100_000));
    cluster.put("/t/short", "in its entry");
    (1..=3).for_each(|node| cluster.kill(&format!("east-storage-{node}")));
    assert_leaves_out(&cluster, "export /t out --timeout 1s", 75, "/t/long");
    assert_eq!(names(&cluster.local("out")), ["short"]);
}
