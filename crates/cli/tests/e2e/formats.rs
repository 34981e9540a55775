//! The stopped clusters in `formats/clusters`, which releases wrote. Those of metadata 13 are the first's (commit 06cc586).

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::os::unix::fs::PermissionsExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use tidewater_client::{Client, ClusterFile, Part, XattrChange};
use tidewater_formats::directory;
use tidewater_protocol::block::{ReadBlock, SpanId};
use tidewater_protocol::format::{DISK_FORMAT, Level, METADATA_FORMAT, WIRE};
use tidewater_protocol::{Entry, FsError, SpanDigest};

use crate::attacks::first_block;
use crate::harness::{Cluster, PROGRAM, TIMEOUT, command, eventually, noise, run};

/// Six storage nodes and one metadata node, which was shut down.
const ONE_REGION: &str = "one-region.metadata-13.tar.gz";

/// The first archive of a cluster that has only ever had salted ids.
const FIRST_WITH_SALT: &str = "three-regions.metadata-16.tar.gz";

/// Killed in the middle of its work. `scripts/make-sample-cluster` wrote it, and says what it holds.
const THREE_REGIONS: &str = "three-regions.metadata-13.tar.gz";

/// One metadata node, with `/.snapshots/mine/f` and `/d/1/f` to `/d/64/f`, each of which holds its path.
const LOOKALIKES: &str = "lookalikes.metadata-13.tar.gz";

/// Three metadata nodes with `/saved`, which aborted when 0.2.0 ran `quota set --files 1000` through the link `/home/project`.
const UNLOCKED_QUOTA: &str = "unlocked-quota.metadata-14.tar.gz";

const REGIONS: [&str; 3] = ["east", "west", "north"];

/// A cluster's addresses are in its data, so a machine can run only one copy of it at a time.
fn reserve(archive: &str) -> File {
    let lock =
        File::create(Path::new("/dev/shm").join(format!("tidewater-{archive}.lock"))).unwrap();
    lock.lock().unwrap();
    lock
}

fn unpack(archive: &str, into: &Path) {
    let (mut tar, archive) = (Command::new("tar"), directory().join("clusters").join(archive));
    tar.arg("--no-same-owner").arg("-xzf").arg(archive).arg("-C").arg(into);
    assert!(tar.status().unwrap().success());
}

fn paths_in(dir: &Path) -> Vec<PathBuf> {
    fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path()).collect()
}

#[test]
fn the_sample_cluster_starts_and_has_all_its_files() {
    const SIZES: [usize; 4] = [100, 5000, 200_000, 2_500_000];
    let contents = |len| (0..251).cycle().take(len).collect::<Vec<u8>>();
    let _reserved = reserve(ONE_REGION);
    let cluster = Cluster::resume(|into| unpack(ONE_REGION, into));
    for dir in ["/stored", "/logged"] {
        assert_eq!(cluster.paths(dir).len(), SIZES.len() + 1);
        assert!(SIZES.iter().all(|&len| cluster.get(&format!("{dir}/{len}")) == contents(len)));
        assert_eq!(cluster.get(&format!("{dir}/link")), contents(100));
        cluster.ok(&format!("restore {dir}/removed"));
        assert_eq!(cluster.get(&format!("{dir}/removed")), contents(5000));
    }
    cluster.ok("quota set / --bytes 1MB");
    assert_eq!(cluster.json("quota list")[0]["bytes"], cluster.json("du -s /")[0]["bytes"]);
    cluster.fails("ln -s over /stored/quota", 1, "quota exceeded");
    cluster.ok("check");
}

#[test]
fn closed_files_with_old_ids_are_named_and_get_new_ones_on_request() {
    let _reserved = reserve(ONE_REGION);
    let cluster = Cluster::resume(|into| unpack(ONE_REGION, into));
    let client = cluster.client("east");
    // An id tells only the second of its birth.
    eventually("a second has passed since the upgrade", || {
        let now = cluster.block_on(client.sync()).unwrap();
        _ = cluster.block_on(client.refresh_map());
        client.map().upgraded_at.is_some_and(|it| now.since(*it) > Duration::from_secs(2))
    });
    let old = ["/stored/2500000", "/stored/5000", "/copy", "/sparse"];
    cluster.ok("cp /logged/200000 /copy");
    cluster.ok("ln /logged/5000 /link");
    cluster.put("/new", noise(1, 5000));
    let make_sparse = async {
        let (base, mut writer) = (client.lookup(old[0]).await?, client.create(old[3]).await?);
        let Entry::File(file) = &base.value.entry else { unreachable!() };
        writer.set_home(file.id.home())?;
        let parts = [(0..2_500_000, Part::Kept), (2_500_000..20_000_000, Part::Hole)];
        assert_eq!(writer.patch(Some(&base), &parts).await?, []);
        writer.close().await?;
        client.chown(old[1], Some(7), Some(8)).await?;
        let (name, value) = ("user.a".into(), Some("b".into()));
        client.change_xattr(old[1], None, XattrChange { name, value, expect: None }).await
    };
    cluster.block_on(make_sparse).unwrap();
    cluster.ok(&format!("chmod 640 {} /link /new /stored/100", old.join(" ")));

    let named = |options: &str| {
        let said = run(cluster.command(&format!("check --old-ids{options}")), &[]);
        assert_eq!(said.code, Some(1), "{}", said.stderr);
        let lines = String::from_utf8(said.stdout).unwrap();
        BTreeSet::from_iter(lines.lines().filter_map(|it| Some(it.split_once(": ")?.0.to_owned())))
    };
    let look = |path: &str| match cluster.block_on(client.lookup(path)).unwrap().value.entry {
        Entry::File(it) => (it.id, (it.inode(), it.access, it.times, it.xattrs, cluster.get(path))),
        Entry::Directory(_) => unreachable!(),
    };
    let (links, before) = (["/link", "/logged/5000"].map(String::from), old.map(look));
    assert_eq!(named(""), old.map(String::from).into_iter().chain(links.clone()).collect());
    assert_eq!([named(" --rewrite"), named("")], [(); 2].map(|()| BTreeSet::from(links.clone())));
    for ((id, kept), (new_id, now)) in before.into_iter().zip(old.map(look)) {
        assert!(id != new_id && kept == now);
    }
    let Entry::File(sparse) = cluster.block_on(client.lookup(old[3])).unwrap().value.entry else {
        unreachable!()
    };
    let stored = cluster.block_on(client.layout(sparse.id, client.seen())).unwrap();
    assert_eq!(stored.size(), 2_500_000);
    cluster.ok("check --contents");
}

#[test]
fn a_new_cluster_has_no_old_ids() {
    let cluster = Cluster::up("--regions 1 --meta-nodes 1 --storage-nodes 0 --shards 4");
    assert!(cluster.ok("check --old-ids --rewrite").starts_with("No file has old ids"));
}

#[test]
fn directories_that_look_like_snapshots_by_name_or_by_id_stay_what_they_were() {
    let _reserved = reserve(LOOKALIKES);
    let cluster = Cluster::resume(|into| unpack(LOOKALIKES, into));
    assert_eq!(cluster.ok("ls /"), ".snapshots\nd\n");
    assert_eq!(cluster.get("/.snapshots/mine/f"), b"/.snapshots/mine/f");
    cluster.ok("mkdir -p /.snapshots/more/below");
    cluster.put("/.snapshots/more/g", "new");
    cluster.fails("snapshot create /d s", 1, "would hide snapshots: rename it");
    cluster.ok("mv /.snapshots /old");
    assert_eq!(cluster.paths("-R /old").len(), 5);

    cluster.ok("snapshot create /d s");
    let all = cluster.json(&format!("stat {}", cluster.paths("/d").join(" ")));
    let is_alike = |dir: &&serde_json::Value| dir["id"].as_str().unwrap().starts_with('e');
    let alike = all.as_array().unwrap().iter().find(is_alike).unwrap()["path"].as_str().unwrap();
    cluster.put(&format!("--replace {alike}/f"), "changed");
    // One client reads both, so it knows of the snapshot when it comes to the live directory.
    let both = cluster.ok(&format!("cat /.snapshots/s/{}/f {alike}/f", &alike["/d/".len()..]));
    assert_eq!(both, format!("{alike}/fchanged"));
    assert_eq!(cluster.paths("-R /.snapshots/s /d").len(), 4 * 64);
    cluster.ok("check");
}

#[test]
fn a_cluster_that_died_of_a_decision_without_a_lock_starts_and_carries_it_out() {
    let _reserved = reserve(UNLOCKED_QUOTA);
    let cluster = Cluster::resume(|into| unpack(UNLOCKED_QUOTA, into));
    assert_eq!(cluster.get("/saved"), b"saved");
    eventually("the quota is set", || cluster.json("quota list")[0]["max_files"] == 1000);
    cluster.ok("quota set /home/project --files 5");
    assert_eq!(cluster.json("quota list")[0]["max_files"], 5);
    cluster.ok("check");
}

#[test]
fn three_regions_are_whole_after_an_upgrade_with_a_reboot() {
    let (cluster, _) = &upgrade(THREE_REGIONS, |dir| set_marks(dir, false));
    check_as_user(cluster, true);
}

#[test]
fn three_regions_are_whole_after_an_upgrade_with_no_reboot_and_outlive_their_primary() {
    let (cluster, _) = &upgrade(THREE_REGIONS, |dir| set_marks(dir, true));
    cluster.ok("--region west sync --contents");
    cluster.ok("dev cut tw east");
    cluster.ok("admin promote west --lost east --yes");
    cluster.ok("--region north mkdir /promoted");
    check_moves(cluster, "north");
    cluster.ok("--region west check");
}

#[test]
fn three_regions_are_whole_after_an_upgrade_that_is_killed_again_and_again() {
    upgrade(THREE_REGIONS, |dir| {
        set_marks(dir, true);
        let is_meta = |config: &PathBuf| config.to_str().unwrap().contains("-meta-");
        let configs: Vec<_> = paths_in(&dir.join("tw/nodes")).into_iter().filter(is_meta).collect();
        // The first node lives longer than the last, so each round kills them at many different points.
        for lifetime_ms in [0, 5, 10, 20, 40, 80, 160, 320, 640] {
            let start = |config| command(dir, "node").arg(config).stderr(Stdio::null()).spawn();
            let mut nodes: Vec<_> = configs.iter().map(|config| start(config).unwrap()).collect();
            std::thread::sleep(Duration::from_millis(lifetime_ms));
            nodes.iter_mut().for_each(|node| node.kill().unwrap());
            nodes.iter_mut().for_each(|node| _ = node.wait().unwrap());
        }
    });
}

#[test]
fn each_release_has_three_regions_that_are_whole_after_an_upgrade() {
    let released = paths_in(directory()).into_iter().filter(|it| it.join("RELEASED").exists());
    let names = released.map(|it| it.file_name().unwrap().to_str().unwrap().to_owned());
    let archives = names.filter(|it| it.starts_with("metadata-"));
    let archives = Vec::from_iter(archives.map(|it| format!("three-regions.{it}.tar.gz")));
    assert!(archives.iter().any(|it| it == THREE_REGIONS), "{archives:?}");
    // That one has the tests above.
    for archive in archives.iter().filter(|&it| it != THREE_REGIONS) {
        let (cluster, _) = &upgrade(archive, |dir| set_marks(dir, true));
        check_features(cluster);
        if cluster.local("spool").exists() {
            check_spool(cluster);
        }
        check_as_user(cluster, archive.as_str() < FIRST_WITH_SALT);
    }
}

#[test]
fn an_upgrade_waits_for_no_region_and_one_that_is_away_keeps_its_old_tree() {
    for archive in ["three-regions.metadata-14.tar.gz", "three-regions.metadata-15.tar.gz"] {
        let _reserved = reserve(archive);
        let cluster = Cluster::resume(|dir| {
            unpack(archive, dir);
            set_marks(dir, true);
            assert_eq!(run(command(dir, "dev cut tw north"), &[]).code, Some(0));
        });
        assert_eq!(cluster.client("east").map().level, Level::BASE);
        cluster.ok("ln /files/only-in-east/100 /new-link");
        assert_eq!(cluster.get("/new-link"), cluster.get("/files/only-in-east/100"));

        compare(&cluster, "--region north get -r /files/moved", "now/moved");
        compare(&cluster, "--region north get -r /.snapshots/kept", "snapshot");
        cluster.fails("--region north stat /new-link", 1, "");
        cluster.ok("issue tw user:1000:1000 user.toml");
        compare(&cluster, "--cluster user.toml --region north get -r /.snapshots/kept", "snapshot");

        cluster.ok("dev heal tw");
        cluster.ok("--region north sync");
        compare(&cluster, "--region north get -r /files", "now");
    }
}

/// A plain user needs a token for each old id (bug 2850), and must get one however it comes to a file.
fn check_as_user(cluster: &Cluster, has_old_ids: bool) {
    cluster.ok("issue tw user:1000:1000 user.toml");
    let date = fs::read_to_string(cluster.local("expected/date")).unwrap();
    for region in REGIONS {
        let get = format!("--cluster user.toml --region {region} get -r");
        compare(cluster, &format!("{get} /files/east"), "now/east");
        compare(cluster, &format!("{get} --at {date} /files"), "earlier");
    }
    let own = "/files /files/east /files/log /files/east/200000 /files/east/2500000";
    cluster.ok(&format!("chown 1000:1000 {own}"));
    let script = r#"
        set -e; mkdir -p own; mkfifo ready
        "$0" --cluster user.toml mount own > ready & trap "kill $!; wait" EXIT
        read -r line < ready
        [ ! -e expected/snapshot ] || diff -r own/.snapshots/kept expected/snapshot
        for name in log east/200000 east/2500000; do
            path=files/$name; cp expected/now/$name wanted
            cmp own/$path wanted
            "$0" --cluster user.toml cp /$path /$path.copy; cmp own/$path.copy wanted
            ln own/$path own/$path.link; cmp own/$path.link wanted; rm own/$path.link
            for file in own/$path wanted; do echo more >> $file; truncate -s +1M $file; done
            "$0" --cluster user.toml cat /$path | cmp - wanted
        done
    "#;
    let mut bash = Command::new("bash");
    bash.args(["-c", script, PROGRAM]).current_dir(cluster.local(""));
    let ended = run(bash, &[]);
    assert_eq!(ended.code, Some(0), "{}", ended.stderr);

    // An old id alone does not open the layout. A new one cannot be guessed, and does. No id opens a block without its span's digest.
    let (root, path) = (cluster.client("east"), "/files/east/5000");
    let user = ClusterFile::load(&cluster.local("user.toml")).unwrap();
    cluster.block_on(async {
        let user = Client::from_file(&user, Some("east"), TIMEOUT).await.unwrap();
        let (block, at) = first_block(&root, path).await;
        let layout = user.layout(block.span.file, root.seen()).await;
        match has_old_ids {
            true => assert!(layout.is_err_and(|it| it.is(FsError::AccessDenied))),
            false => assert_eq!(layout.unwrap().size(), 5000),
        }
        let node = user.peers().node(at.node, &user.map().nodes[&at.node].address);
        for (digest, opens) in [(block.span.digest, true), (SpanDigest::default(), false)] {
            let span = SpanId { digest, ..block.span };
            let call = ReadBlock { disk: at.disk, block: span.block(0), pages: span.pages() };
            assert_eq!(node.call(&call).await.unwrap().is_ok(), opens);
        }
    });
}

/// The next mount saves what `leave_a_spool` has left, and none of it twice.
fn check_spool(cluster: &Cluster) {
    let is_pending = |it: &PathBuf| it.to_str().unwrap().contains("tidewater-pending-");
    let pending = || paths_in(&cluster.local("spool")).into_iter().filter(is_pending).count();
    assert!(pending() > 0);
    fs::create_dir(cluster.local("mnt")).unwrap();
    // A spool belongs to a user with exactly its groups. This drops all further groups.
    let mut mount = cluster.command("--region north mount mnt --spool spool");
    let mut mount = mount.uid(0).gid(0).stdout(Stdio::null()).spawn().unwrap();
    let deadline = Instant::now() + TIMEOUT;
    while pending() > 0 && Instant::now() < deadline {
        std::thread::sleep(Duration::from_millis(100));
    }
    kill_process(Pid::from_child(&mount), Signal::TERM).unwrap();
    mount.wait().unwrap();
    assert_eq!(pending(), 0);
    compare(cluster, "get -r /spooled", "spooled");
}

/// Looks for what `use_features` in `scripts/make-sample-cluster` has left.
fn check_features(cluster: &Cluster) {
    for region in REGIONS {
        compare(cluster, &format!("--region {region} get -r /.snapshots/kept"), "snapshot");
    }
    assert_eq!(cluster.ok("cat --unfinished /files/unfinished"), "half");
    assert_eq!(cluster.ok("cat /linked /linked-too"), "one file".repeat(2));
    eventually("the quota has its limit and its count", || {
        let quota = cluster.json("quota list")[0].take();
        quota["path"] == "/limited" && quota["max_files"] == 7 && quota["bytes"] == 5
    });
    assert_eq!(cluster.client("east").map().epoch.0, 2);
    if cluster.local("expected/vault").exists() {
        cluster.ok("backup verify expected/vault");
        compare(cluster, "backup get expected/vault /backed-up --to", "backed-up");
    }
    // Policies came with metadata 16.
    if let Ok(bytes) = fs::read(cluster.local("expected/scratch")) {
        assert_eq!(cluster.json("policy list")[0]["expire_after_s"], 1000 * 86_400);
        assert_eq!(cluster.json("stat /scratch/single")["regions"], serde_json::json!(["east"]));
        assert!(cluster.get("--region west /scratch/single") == bytes);
    }
}

/// The first release kept its high-water marks in memory, so they outlive its processes but not a reboot.
fn set_marks(dir: &Path, are_kept: bool) {
    for mark in paths_in(&dir.join("marks")) {
        let in_memory = Path::new("/dev/shm").join(mark.file_name().unwrap());
        drop(fs::remove_file(&in_memory));
        if are_kept {
            fs::copy(&mark, &in_memory).unwrap();
            fs::set_permissions(in_memory, PermissionsExt::from_mode(0o600)).unwrap();
        }
    }
}

/// Starts the three regions after `prepare` has had their directory, and checks all that they should hold.
fn upgrade(archive: &str, prepare: impl FnOnce(&Path)) -> (Cluster, File) {
    let reserved = reserve(archive);
    let cluster = Cluster::resume(|dir| {
        unpack(archive, dir);
        prepare(dir);
    });
    assert_eq!(cluster.json("status")["upgrade"]["level"], Level::BASE.0);
    for identity in paths_in(&cluster.local("tw/data")).iter().map(|dir| dir.join("identity")) {
        let format = format!("format {}:", Level::BASE.metadata_format());
        eventually("each node has marked its data", || {
            fs::read_to_string(&identity).map_or(true, |text| text.contains(&format))
        });
    }
    let date = fs::read_to_string(cluster.local("expected/date")).unwrap();
    for region in REGIONS {
        cluster.ok(&format!("--region {region} sync"));
        compare(&cluster, &format!("--region {region} get -r /files"), "now");
        compare(&cluster, &format!("--region {region} get -r --at {date} /files"), "earlier");
        check_moves(&cluster, region);
    }

    eventually("all files are copied", || {
        let regions = cluster.json("status")["regions"].take();
        regions.as_array().unwrap().iter().all(|region| region["backlog_bytes"] == 0)
    });
    cluster.ok("check --contents");
    cluster.ok("dev cut tw north");
    compare(&cluster, "--region north get -r /files", "now");
    cluster.ok("dev heal tw");

    cluster.ok("restore /files/removed");
    compare(&cluster, "get -r /files/removed", "removed");
    for (seed, region) in (0..).zip(REGIONS) {
        cluster.ok(&format!("--region {region} sync"));
        cluster.put(&format!("--region {region} /files/{region}.new"), noise(seed, 300_000));
        cluster.ok(&format!("--region {region} mv /files/{region}.new /to/{region}"));
        assert!(cluster.get(&format!("/to/{region}")) == noise(seed, 300_000));
    }
    let said = cluster.ok("admin finalize");
    assert_eq!(said.starts_with("Nothing to do"), Level::BASE == Level::NEWEST, "{said}");
    let upgrade = cluster.json("status")["upgrade"].take();
    assert!(upgrade["state"] == "none" && upgrade["level"] == Level::NEWEST.0, "{upgrade}");
    cluster.ok("check --tree-only");
    (cluster, reserved)
}

/// Checks that the command `get` fetches exactly the tree `expected`.
#[track_caller]
fn compare(cluster: &Cluster, get: &str, expected: &str) {
    cluster.ok(&format!("{get} got"));
    let mut diff = Command::new("diff");
    diff.arg("-rq").arg(cluster.local("got")).arg(cluster.local("expected").join(expected));
    let diff = diff.output().unwrap();
    assert!(diff.status.success(), "{get}: {}", String::from_utf8_lossy(&diff.stdout));
    fs::remove_dir_all(cluster.local("got")).unwrap();
}

/// Eight programs were each moving a hundred files in order. So the first of those are in `/to`, and the rest in `/from`.
fn check_moves(cluster: &Cluster, region: &str) {
    let moves = cluster.local("moves");
    fs::create_dir(&moves).unwrap();
    cluster.ok(&format!("--region {region} get -r /from /to moves"));
    for pair in 0..8 {
        let [from, to] = ["from", "to"].map(|side| moves.join(format!("{side}/{pair}")));
        let moved = paths_in(&to).len();
        assert_eq!(moved + paths_in(&from).len(), 100, "{region}: pair {pair}");
        for number in 0..100 {
            let file = if number < moved { &to } else { &from }.join(number.to_string());
            assert_eq!(fs::read_to_string(file).unwrap(), format!("{pair}/{number}"));
        }
    }
    fs::remove_dir_all(moves).unwrap();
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
