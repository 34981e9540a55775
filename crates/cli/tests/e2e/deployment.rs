//! A new operator's first hour: the example, the units, the usual mistakes, and files of other releases.

use std::fs;
use std::os::unix::net::UnixDatagram;
use std::path::Path;
use std::process::Command;

use tempfile::TempDir;

use crate::harness::{Cluster, PROGRAM, TIMEOUT, command, run};

const ETC: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../etc");

fn example(name: &str) -> String {
    fs::read_to_string(Path::new(ETC).join(name)).unwrap()
}

/// A directory in which the example has been founded as `deploy`.
fn founded() -> TempDir {
    let dir = TempDir::new().unwrap();
    let ended = run(command(dir.path(), &format!("init {ETC}/hosts.toml deploy")), &[]);
    assert_eq!(ended.code, Some(0), "{ended:?}");
    dir
}

#[track_caller]
fn assert_says(dir: &Path, line: &str, code: i32, words: &[&str]) {
    let ended = run(command(dir, line), &[]);
    let says_all = words.iter().all(|word| ended.stderr.contains(word));
    assert!(ended.code == Some(code) && says_all, "{line}: wanted {words:?} in {ended:?}");
}

#[test]
fn a_mistake_in_the_hosts_file_is_named_with_its_key_and_its_fix() {
    let dir = founded();
    for (from, to, key, fix) in [
        ("\"24h\"", "24", "retention", "such as 30s, 10m or 7d, in quotes"),
        ("\"15m\"", "\"0s\"", "repair_grace", "a second at least"),
        ("# replicas = 5", "replicas = 3", "`replicas`", "list a multiple"),
        ("name = \"east\"", "name = \"east\"\nshards = 8", "`shards`", "Settings come first"),
        ("data_dir = ", "datadir = ", "`datadir`", "`data_dir`"),
        ("\"/var/lib/tidewater\"", "\"/srv/tidewater/meta/mark\"", "`mark_dir`", "another device"),
        ("mark_dir = ", "# mark_dir = ", "`mark_dir`", "has none"),
        ("disks = [\n", "mark_dir = \"/a\"\ndisks = [\n", "`mark_dir`", "remove it"),
        ("m2.east.example:7100", "m2.east.example", "`address`", "host:port"),
        ("m2.east.example", "http://m2", "`address`", "host:port"),
        ("m2.east.example", "0.0.0.0", "`address`", "put it in `listen`"),
        ("m2.east", "m1.east", "`address`", "give each its own"),
        ("\"8TiB\"", "8", "`size`", "give a unit"),
        ("tidewater/b", "tidewater/a", "`disks`", "list it once"),
        (
            "[{ path = \"/srv/tidewater/a\", size = \"8TiB\" }]",
            "[\"/a\"]",
            "disks",
            "a disk such as",
        ),
        ("disks = [\n", "data_dir = \"/a\"\ndisks = [\n", "`data_dir`", "list two nodes"),
    ] {
        fs::write(dir.path().join("mine.toml"), example("hosts.toml").replacen(from, to, 1))
            .unwrap();
        assert_says(dir.path(), "init mine.toml out", 2, &["mine.toml", key, fix]);
    }
    assert!(!dir.path().join("out").exists());
}

#[test]
fn a_mistake_in_starting_a_node_is_named_with_its_key_and_its_fix() {
    let dir = founded();
    let [meta, storage] = ["east-meta-2", "east-storage-2"].map(|name| {
        let text = fs::read_to_string(dir.path().join(format!("deploy/nodes/{name}.toml")));
        // It is to find nobody, and to ask no name server.
        let text = text
            .unwrap()
            .replace("/srv/tidewater/meta", "data")
            .replace("/srv/tidewater/a", "disk");
        let text = text.replace("\"/var/lib/tidewater\"", "\"marks\"\nmark_shares_device = true");
        let hosts =
            (1..=5).flat_map(|n| ["east", "west"].map(|it| format!("m{n}.{it}.example:7100")));
        hosts.fold(text, |text, host| text.replace(&host, "127.0.0.1:1"))
    });
    for (file, from, to, code, key, fix) in [
        (&storage, "s2.east.example", "192.0.2.1", 1, "`listen`", "an address of this machine"),
        (&storage, "\"disk\"", "\"deploy\"", 2, "`disks`", "a directory of its own"),
        (&storage, "name = ", "cache = \"1GiB\"\nname = ", 2, "`cache`", "remove it"),
        (&meta, "\"data\"", "\"deploy\"", 2, "`data_dir`", "an empty directory"),
        (&meta, "\"data\"", "\"mine.toml/data\"", 1, "`data_dir`", "that this user can write"),
        (&meta, "\"marks\"", "\"mine.toml/marks\"", 1, "`mark_dir`", "that this user can write"),
        (&meta, "mark_shares_device = true", "", 2, "`mark_dir`", "name a directory on another"),
        (&meta, "[cluster]", "[cluster]\nthreads = 8", 2, "`threads`", "above the first [table]"),
        (&meta, "-----END PRIVATE KEY-----", "", 2, "`credential`", "copy the file again"),
    ] {
        fs::write(dir.path().join("mine.toml"), file.replacen(from, to, 1)).unwrap();
        assert_says(dir.path(), "node mine.toml", code, &["mine.toml", key, fix]);
    }
    for (line, fix) in [
        ("node deploy/cluster.toml", "nodes/NAME.toml"),
        ("--cluster deploy/nodes/east-meta-1.toml ls /", "needs the cluster.toml"),
        ("--cluster deploy ls /", "needs the cluster.toml"),
        ("issue deploy/nodes host out.toml", "the directory that `tidewater init` wrote"),
    ] {
        assert_says(dir.path(), line, 2, &["deploy", fix]);
    }
}

#[test]
fn what_a_later_release_wrote_is_refused_and_left_alone() {
    let cluster = Cluster::up("--regions 1 --meta-nodes 1 --storage-nodes 3 --disks 1 --shards 2");
    cluster.put("/file", [7; 5000]);
    cluster.ok("dev down tw");
    let refused = |line: &str, file: &str| {
        assert_says(
            &cluster.local(""),
            line,
            2,
            &[file, "format", "run the release that wrote it"],
        );
    };
    let while_edited = |name: &str, from: &str, to: &str, line: &str, file: &str| {
        let (path, text) = (cluster.local(name), fs::read_to_string(cluster.local(name)).unwrap());
        fs::write(&path, text.replace(from, to)).unwrap();
        refused(line, file);
        fs::write(&path, text).unwrap();
    };
    let own = &format!("format = {}", tidewater_protocol::format::CONFIG_FORMAT);
    let (meta, later) = ("node tw/nodes/east-meta-1.toml", "a_new_key = 1\nformat = 99");
    while_edited("tw/cluster.toml", own, later, "--cluster tw/cluster.toml ls /", "cluster.toml");
    while_edited("tw/nodes/east-meta-1.toml", own, later, meta, "east-meta-1.toml");
    while_edited("tw/data/east-meta-1/identity", "format ", "format 9", meta, "data/east-meta-1");

    let disk = cluster.local("tw/data/east-storage-1/disk-1");
    for (dir, prefix, later) in
        [(disk.join("packs"), "1.v", "1.v99"), (disk, "tidewater-", "tidewater-99-x")]
    {
        let mut entries = fs::read_dir(&dir).unwrap().flatten();
        let path =
            entries.find(|it| it.file_name().to_string_lossy().starts_with(prefix)).unwrap().path();
        fs::rename(&path, dir.join(later)).unwrap();
        refused("node tw/nodes/east-storage-1.toml", "disk-1");
        fs::rename(dir.join(later), &path).unwrap();
    }
    cluster.settle();
    assert_eq!(cluster.get("/file"), [7; 5000]);
}

#[test]
fn systemd_finds_nothing_wrong_with_the_units() {
    let dir = TempDir::new().unwrap();
    for (unit, instance) in [("tidewater-node@", "east-meta-1"), ("tidewater-mount@", "mnt-tw")] {
        let text = example(&format!("{unit}.service")).replace("/usr/local/bin/tidewater", PROGRAM);
        let path = dir.path().join(format!("{unit}{instance}.service"));
        fs::write(&path, text).unwrap();
        let verdict = Command::new("systemd-analyze").arg("verify").arg(&path).output().unwrap();
        // A key that it does not know is only a warning.
        let complaints = String::from_utf8_lossy(&verdict.stderr);
        assert!(verdict.status.success() && !complaints.contains(unit), "{complaints}");
    }
}

#[test]
fn a_node_tells_systemd_once_it_listens() {
    let cluster = Cluster::up("--regions 1 --meta-nodes 1 --storage-nodes 0 --shards 2");
    cluster.kill("east-meta-1");
    let systemd = UnixDatagram::bind(cluster.local("notify")).unwrap();
    systemd.set_read_timeout(Some(TIMEOUT)).unwrap();
    let mut start = cluster.command("dev start tw east-meta-1");
    start.env("NOTIFY_SOCKET", cluster.local("notify"));
    assert_eq!(run(start, &[]).code, Some(0));
    let mut message = [0; 64];
    let len = systemd.recv(&mut message).unwrap();
    assert_eq!(message[..len].trim_ascii(), b"READY=1");
}
