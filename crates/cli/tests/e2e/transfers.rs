//! `put` and `get`.

use std::fs;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::process::Command;

use crate::harness::{Cluster, noise};

fn with_storage() -> Cluster {
    Cluster::up("--regions 1 --storage-nodes 6 --shards 8")
}

#[test]
fn a_file_is_replaced_only_on_request() {
    let cluster = Cluster::small();
    fs::write(cluster.local("note"), "first").unwrap();
    cluster.ok("put note /");
    fs::write(cluster.local("note"), "second").unwrap();
    cluster.fails("put note /note", 1, "/note: already exists");
    assert_eq!(cluster.get("/note"), b"first");
    cluster.ok("put --replace note /note");

    fs::create_dir(cluster.local("into")).unwrap();
    cluster.ok("get /note into");
    cluster.ok("get /note /dev/null");
    assert_eq!(fs::read(cluster.local("into/note")).unwrap(), b"second");
    assert!(!fs::metadata("/dev/null").unwrap().is_file());

    cluster.fails("put absent /absent", 1, "absent: No such file");
    cluster.fails("put into /into", 2, "needs -r");
    cluster.fails("put note /no/such/dir", 1, "no such file");
    cluster.fails("get / copy", 1, "is a directory");
    cluster.fails("get -r / -", 2, "cannot go to stdout");
}

#[test]
fn a_tree_comes_back_as_it_went_in() {
    let cluster = with_storage();
    fs::create_dir_all(cluster.local("tree/deep/er/empty")).unwrap();
    for (seed, size) in (0..300).chain([1024, 1025, 100_000, 4 << 20, 9_000_001]).enumerate() {
        let dir = ["tree", "tree/deep", "tree/deep/er"][seed % 3];
        fs::write(cluster.local(&format!("{dir}/{size}")), noise(seed as u64, size)).unwrap();
    }
    symlink("../0", cluster.local("tree/deep/link")).unwrap();
    fs::set_permissions(cluster.local("tree/0"), fs::Permissions::from_mode(0o700)).unwrap();

    cluster.ok("put -r tree /tree");
    cluster.fails("put -r tree /tree", 1, "already exists");
    fs::write(cluster.local("tree/3"), "changed").unwrap();
    cluster.ok("put -r --replace tree /tree");
    cluster.ok("get -r /tree copy");

    let mut diff = Command::new("diff");
    diff.args(["-r", "--no-dereference"]).args(["tree", "copy"].map(|name| cluster.local(name)));
    assert!(diff.status().unwrap().success());
    assert_eq!(cluster.local("copy/0").metadata().unwrap().permissions().mode() & 0o777, 0o700);
}

#[test]
fn a_get_that_fails_leaves_no_partial_file_and_keeps_the_old_one() {
    let cluster = with_storage();
    let contents = noise(1, 10_000_000);
    cluster.put("/big", &contents);
    assert!(cluster.get("/big") == contents);

    (1..=3).for_each(|number| cluster.kill(&format!("east-storage-{number}")));
    fs::create_dir(cluster.local("out")).unwrap();
    fs::write(cluster.local("out/old"), "old").unwrap();
    cluster.fails("get /big out/new --timeout 2s", 75, "retry later");
    cluster.fails("get /big out/old --timeout 2s", 75, "retry later");
    assert_eq!(fs::read_dir(cluster.local("out")).unwrap().count(), 1);
    assert_eq!(fs::read(cluster.local("out/old")).unwrap(), b"old");
}

fn mode_of(cluster: &Cluster, path: &str) -> String {
    cluster.json(&format!("stat {path}"))["mode"].as_str().unwrap().into()
}

#[test]
fn a_copy_is_no_more_open_than_its_source_or_than_what_it_replaces() {
    let cluster = Cluster::small();
    let set_mode = |name: &str, mode| {
        fs::set_permissions(cluster.local(name), fs::Permissions::from_mode(mode)).unwrap();
    };
    fs::write(cluster.local("note"), "note").unwrap();
    for (source, there, after) in
        [(0o644, "0600", "0600"), (0o600, "0644", "0600"), (0o644, "0775", "0775")]
    {
        set_mode("note", source);
        cluster.put("--replace /there", "old");
        cluster.ok(&format!("chmod {there} /there"));
        cluster.ok("chown 7:8 /there");
        cluster.ok("put --replace note /there");
        assert_eq!(mode_of(&cluster, "/there"), after);
        assert_eq!(cluster.json("stat /there")["uid"], 7);
    }
    set_mode("note", 0o600);
    cluster.ok("get /there note");
    assert_eq!(cluster.local("note").metadata().unwrap().permissions().mode() & 0o777, 0o600);
}

#[test]
fn a_link_is_replaced_by_put_and_written_through_by_get() {
    let cluster = Cluster::small();
    cluster.put("/target", "target");
    cluster.ok("ln -s target /link");
    cluster.put("--replace /link", "file");
    assert_eq!((cluster.get("/target"), cluster.get("/link")), (b"target".into(), b"file".into()));

    symlink("not-yet", cluster.local("dangling")).unwrap();
    cluster.ok("get /target dangling");
    assert!(cluster.local("dangling").is_symlink());
    assert_eq!(fs::read(cluster.local("not-yet")).unwrap(), b"target");
}
