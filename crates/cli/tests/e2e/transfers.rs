//! `put` and `get`.

use std::fs;
use std::os::unix::fs::{FileTypeExt, MetadataExt, PermissionsExt, chown, symlink};
use std::process::Command;

use tidewater_protocol::Special;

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
fn a_tree_is_copied_out_with_its_fifos_and_sockets_but_without_its_devices() {
    let cluster = Cluster::small();
    let client = cluster.client("east");
    let make = |path, special| cluster.block_on(client.make_special(path, special, 0o600)).unwrap();
    cluster.ok("mkdir /tree");
    make("/tree/fifo", Special::Fifo);
    make("/tree/socket", Special::Socket);
    cluster.ok("get -r /tree copy");
    make("/tree/device", Special::BlockDevice(1));
    cluster.put("/tree/file", "bytes");
    cluster.fails("get -r /tree copy", 1, "devices are not copied: /tree/device");

    let copy = |name: &str| cluster.local(&format!("copy/{name}")).symlink_metadata();
    assert!(copy("fifo").is_ok_and(|it| it.file_type().is_fifo() && it.mode() & 0o777 == 0o600));
    assert!(copy("socket").is_ok_and(|it| it.file_type().is_socket()));
    assert!(copy("device").is_err() && copy("file").is_ok_and(|it| it.len() == 5));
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
    cluster.ok("mkdir /dir");
    for (source, there, after) in
        [(0o644, "0600", "0600"), (0o600, "0644", "0600"), (0o644, "0775", "0775")]
    {
        set_mode("note", source);
        // The root is sticky, and there a stranger's file gets no private bytes.
        for (path, keeps_owner) in [("/dir/there", true), ("/there", source != 0o600)] {
            cluster.put(&format!("--replace {path}"), "old");
            cluster.ok(&format!("chmod {there} {path}"));
            cluster.ok(&format!("chown 7:8 {path}"));
            cluster.ok(&format!("put --replace note {path}"));
            assert_eq!(mode_of(&cluster, path), after);
            assert_eq!(cluster.json(&format!("stat {path}"))["uid"] == 7, keeps_owner);
        }
    }
    set_mode("note", 0o600);
    cluster.ok("get /dir/there note");
    assert_eq!(cluster.local("note").metadata().unwrap().permissions().mode() & 0o777, 0o600);
}

#[test]
fn a_strangers_file_in_a_sticky_directory_gets_no_private_bytes() {
    let cluster = Cluster::small();
    cluster.ok("mkdir -m 1777 /tmp");
    cluster.put("/tmp/key", "planted");
    cluster.ok("chown 7:8 /tmp/key");
    fs::write(cluster.local("key"), "key").unwrap();
    for (mode, is_kept) in [(0o644, true), (0o600, false)] {
        fs::set_permissions(cluster.local("key"), fs::Permissions::from_mode(mode)).unwrap();
        cluster.ok("put --replace key /tmp/key");
        assert_eq!(cluster.json("stat /tmp/key")["uid"] == 7, is_kept);
    }
    assert_eq!(mode_of(&cluster, "/tmp/key"), "0600");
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

#[test]
fn get_keeps_the_owner_and_group_of_the_file_that_it_replaces() {
    let cluster = Cluster::small();
    let local = cluster.local("theirs");
    cluster.put("/note", "new");
    for (source_mode, after) in [(644, (7, 8, 0o640)), (640, (0, 8, 0o640)), (600, (0, 8, 0o600))] {
        cluster.ok(&format!("chmod {source_mode} /note"));
        fs::write(&local, "old").unwrap();
        fs::set_permissions(&local, fs::Permissions::from_mode(0o640)).unwrap();
        if chown(&local, Some(7), Some(8)).is_err() {
            return eprintln!("skipped: only root can give a file away");
        }
        cluster.ok("get /note theirs");
        let got = local.metadata().unwrap();
        assert_eq!((got.uid(), got.gid(), got.mode() & 0o777), after);
    }
}

#[test]
fn get_of_several_paths_stays_in_its_target_and_gives_no_two_one_name() {
    let cluster = Cluster::small();
    cluster.ok("mkdir -p /a/dir /b/dir");
    for path in ["/one", "/two", "/a/dir/file", "/b/dir/file"] {
        cluster.put(path, path);
    }
    for dir in ["blocked/one", "planted", "outside", "aliased", "merged"] {
        fs::create_dir_all(cluster.local(dir)).unwrap();
    }
    cluster.fails("get /one /two blocked", 1, "Is a directory");
    assert!(!cluster.local("blocked/one/one").exists());

    symlink("../outside", cluster.local("planted/a")).unwrap();
    cluster.fails("get -r /a /b planted", 1, "File exists");
    assert!(!cluster.local("outside/dir").exists());

    symlink("two", cluster.local("aliased/one")).unwrap();
    cluster.fails("get /one /two aliased", 1, "two of the sources");
    cluster.fails("get -r /a/dir/.. /b/dir merged", 1, "two of the sources");
    cluster.ok("get /one /one merged");
}

#[test]
fn output_that_cannot_be_synced_is_no_failure() {
    const SETTING: &str = "/proc/self/oom_score_adj";
    let as_it_is = fs::read(SETTING).and_then(|value| fs::write(SETTING, &value).map(|()| value));
    let Ok(value) = as_it_is else { return eprintln!("skipped: {SETTING} cannot be written") };
    let cluster = Cluster::small();
    cluster.put("/value", value);
    let output = fs::File::options().write(true).open(SETTING).unwrap();
    assert!(cluster.command("cat /value").stdout(output).status().unwrap().success());
}

#[test]
fn put_goes_on_past_a_file_that_is_refused_and_leaves_nothing_else() {
    let cluster = with_storage();
    for (name, size) in [("there", 1), ("short", 2), ("long", 9_000_000)] {
        fs::write(cluster.local(name), noise(1, size)).unwrap();
    }
    cluster.ok("put there /");
    cluster.fails("put there short long /", 1, "/there: already exists");
    assert_eq!(cluster.paths("/"), ["/long", "/short", "/there"]);

    cluster.ok("mkdir -p /tree/name");
    fs::create_dir(cluster.local("tree")).unwrap();
    symlink("anywhere", cluster.local("tree/name")).unwrap();
    cluster.fails("put -r --replace tree /tree", 1, "is a directory");
    assert_eq!(cluster.paths("/tree"), ["/tree/name"]);
}

#[test]
fn put_gives_no_two_files_one_name() {
    let cluster = Cluster::small();
    for dir in ["a/dir", "b/dir"] {
        fs::create_dir_all(cluster.local(dir)).unwrap();
        fs::write(cluster.local(dir).join("file"), dir).unwrap();
    }
    cluster.fails("put -r --replace a/dir/.. b/dir /", 1, "two of the sources");
}

#[test]
fn directories_on_the_way_get_the_usual_mode() {
    let cluster = Cluster::small();
    cluster.ok("mkdir /usual");
    cluster.ok("mkdir -p -m 1777 /above/tmp/");
    fs::create_dir(cluster.local("private")).unwrap();
    fs::set_permissions(cluster.local("private"), fs::Permissions::from_mode(0o700)).unwrap();
    cluster.ok("put -r --replace private /shared/mine");
    cluster.ok("put -r --replace private /into/");
    for dir in ["/above", "/shared", "/into"] {
        assert_eq!(mode_of(&cluster, dir), mode_of(&cluster, "/usual"), "{dir}");
    }
    let modes = ["/above/tmp", "/shared/mine", "/into/private"].map(|it| mode_of(&cluster, it));
    assert_eq!(modes, ["1777", "0700", "0700"]);
}

#[test]
fn a_link_that_leads_nowhere_is_listed_and_touch_makes_its_target() {
    let cluster = Cluster::small();
    cluster.ok("mkdir /dir");
    cluster.ok("ln -s ../second /dir/first");
    cluster.ok("ln -s /dir/target /second");
    assert_eq!(cluster.paths("/dir/first"), ["/dir/first"]);
    cluster.ok("touch /dir/first");
    assert_eq!(cluster.paths("/dir"), ["/dir/first", "/dir/target"]);
}
