//! Backups with real processes: the drill of docs/running/backup.md, and what each command refuses.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::process::Command;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};

use tidewater_client::{Client, Entry, Onto, Part, XattrChange};

use crate::harness::{Cluster, copy_dir, eventually, noise, run};
use crate::operations::{steps, take};

const PAGE: &str = include_str!("../../../../docs/running/backup.md");

async fn append(client: &Client, path: &str, bytes: Vec<u8>) {
    let Entry::File(file) = client.lookup(path).await.unwrap().value.entry else { panic!() };
    let mut writer = client.writer(path, Onto::Append(Some(file.version()))).await.unwrap();
    writer.write(bytes).await.unwrap();
    writer.save().await.unwrap();
}

/// Leaves a file of each kind in /runs, and a snapshot that alone has some of their bytes.
fn fill(cluster: &Cluster) {
    cluster.ok("mkdir -p /runs/empty /shared");
    for (name, len) in [("empty-file", 0), ("log", 30), ("plot", 5000), ("model", 3_000_000)] {
        cluster.put(&format!("/runs/{name}"), noise(len as u64, len));
    }
    cluster.put("--region west /runs/from-afar", noise(1, 400_000));
    let client = cluster.client("east");
    cluster.block_on(async {
        let mut writer = client.create("/runs/long").await.unwrap();
        for span in 0..9 {
            writer.write(noise(span, 300_000)).await.and(writer.flush().await).unwrap();
        }
        writer.close().await.unwrap();
        append(&client, "/runs/log", noise(2, 9000)).await;
    });
    cluster.ok("snapshot create /runs nightly");
    cluster.put("--replace /runs/plot", noise(3, 7000));
    for line in ["cp /runs/long /runs/copy", "ln /runs/model /runs/link", "ln -s log /runs/latest"]
    {
        cluster.ok(line);
    }
    cluster.ok("chmod 2750 /runs/empty");
    cluster.block_on(async {
        let found = client.lookup("/runs/long").await.unwrap();
        let Entry::File(file) = &found.value.entry else { panic!() };
        let mut writer = client.writer("/runs/long", Onto::Overwrite).await.unwrap();
        writer.set_home(file.id.home()).unwrap();
        let parts = [(0..600_000, Part::Kept), (600_000..900_000, Part::New)];
        let parts = [&parts[..], &[(900_000..file.size(), Part::Kept)]].concat();
        for range in writer.patch(Some(&found), &parts).await.unwrap() {
            writer.write(noise(4, (range.end - range.start) as usize)).await.unwrap();
        }
        writer.close().await.unwrap();
        let note = XattrChange { name: "user.run".into(), value: Some("7".into()), expect: None };
        client.change_xattr("/runs/plot", None, note).await.unwrap();
    });
}

/// Publishes, appends, moves and removes until `is_over`, and counts its rounds.
async fn load(client: &Client, rounds: &AtomicU64, is_over: &AtomicBool) {
    while !is_over.load(SeqCst) {
        let number = rounds.fetch_add(1, SeqCst);
        let bytes = noise(number, [100, 20_000, 400_000][(number % 3) as usize]);
        client.put(format!("/runs/new-{number}"), bytes).await.unwrap();
        client
            .rename(format!("/runs/new-{number}"), format!("/shared/{}", number % 40))
            .await
            .unwrap();
        append(client, "/runs/log", noise(number, [20, 3000][(number % 2) as usize])).await;
    }
}

/// Two local trees must have the same bytes, and their files the same attributes and links.
fn assert_same(cluster: &Cluster, expected: &str, found: &str) {
    let script = r#"
        show() { cd "$1"; find . -type d -printf '%p %m %U %G\n' -o -printf '%p %y %m %U %G %T@ %n %l\n' | sort; }
        diff -r --no-dereference "$0" "$1" && diff <(show "$0") <(show "$1")
    "#;
    let mut bash = Command::new("bash");
    bash.args(["-c", script, expected, found]).current_dir(cluster.local(""));
    let ended = run(bash, &[]);
    assert_eq!(ended.code, Some(0), "{}{}", String::from_utf8_lossy(&ended.stdout), ended.stderr);
}

fn until_all_is_erased(cluster: &Cluster) {
    eventually("all that is used is kept", || {
        let regions = cluster.json("df");
        let is_erased =
            |it: &serde_json::Value| it["kept_bytes"] != 0 && it["kept_bytes"] == it["used_bytes"];
        regions.as_array().unwrap().iter().all(is_erased)
    });
}

#[test]
fn the_drill_gets_back_every_file_of_its_instant() {
    let shape = PAGE.lines().find_map(|line| line.strip_prefix("<!-- cluster: ")).unwrap();
    let cluster = &Cluster::up(&format!("{shape} --shards 8 --rtt 10"));
    fill(cluster);
    let (steps, client) = (steps(PAGE), cluster.client("east"));
    let (loaded, later) =
        steps.split_at(steps.iter().position(|it| it.0.starts_with('#')).unwrap());
    // What the backup is compared with is read afterwards, so its instant has to outlast the retention period.
    let held = cluster.block_on(client.snapshot()).unwrap();
    let (rounds, is_over) = (AtomicU64::new(0), AtomicBool::new(false));
    std::thread::scope(|scope| {
        scope.spawn(|| cluster.block_on(load(&client, &rounds, &is_over)));
        let backing_up = scope.spawn(|| {
            eventually("the load has replaced files", || rounds.load(SeqCst) > 45);
            loaded.iter().for_each(|(command, shown)| take(cluster, command, shown));
        });
        let ended = backing_up.join();
        is_over.store(true, SeqCst);
        ended.unwrap();
    });
    let instant = cluster.json("backup verify vault/monday")["instant"].take();
    cluster.ok(&format!("export / expected --at {}", instant.as_str().unwrap()));
    cluster.ok("export /.snapshots/nightly expected-nightly");
    drop(held);
    for (command, shown) in later {
        match *command {
            "# wait until all is erased" => until_all_is_erased(cluster),
            _ => take(cluster, command, shown),
        }
    }
    assert_same(cluster, "expected", "recovered");
    assert_same(cluster, "expected-nightly", "nightly");
    assert_eq!(
        fs::read(cluster.local("recovered/runs/link")).unwrap(),
        noise(3_000_000, 3_000_000)
    );
    let note = xattr::get(cluster.local("recovered/runs/plot"), "user.run").unwrap();
    assert_eq!(note.as_deref(), Some(&b"7"[..]));
    let mode = fs::metadata(cluster.local("vault/monday")).unwrap().permissions().mode();
    assert_eq!(mode & 0o777, 0o700);

    // With too few nodes left, it names what it cannot read, and gets the rest.
    cluster.ok("dev down tw");
    let ended = cluster.run("--timeout 1s backup get vault/monday /runs --to partly");
    let said = String::from_utf8(ended.stdout).unwrap();
    assert!(ended.code == Some(1) && said.contains("not recovered: /runs/model: span 0"), "{said}");
    assert!(cluster.local("partly/empty-file").exists() && !cluster.local("partly/model").exists());
}

#[test]
fn a_partial_or_damaged_backup_is_never_taken_for_whole() {
    let cluster = Cluster::up("--regions 1 --storage-nodes 3 --shards 2 --keep-erased 1h");
    cluster.put("/file", noise(1, 5000));
    cluster.ok("issue tw host host.toml");
    cluster.fails("--cluster host.toml backup create whole", 1, "needs `admin`");
    cluster.fails("backup create tw", 1, "name a new directory");
    cluster.ok("backup create whole");
    cluster.ok("backup create other");
    cluster.fails("backup create whole", 1, "holds a finished backup");
    cluster.fails("backup get whole /none --to none", 1, "/none");
    cluster.ok("backup get whole /file --to file");
    assert_eq!(fs::read(cluster.local("file")).unwrap(), noise(1, 5000));
    let copy = cluster.local("copy");
    for entry in fs::read_dir(cluster.local("whole")).unwrap().map(Result::unwrap) {
        let (name, whole) = (entry.file_name(), fs::read(entry.path()).unwrap());
        let mut flipped = whole.clone();
        flipped[0] ^= 1;
        let mut harms = vec![None, Some(flipped), Some(whole[..whole.len() - 1].to_vec())];
        harms.push(Some(fs::read(cluster.local("other").join(&name)).unwrap()));
        for bytes in harms {
            copy_dir(&cluster.local("whole"), &copy);
            fs::remove_file(copy.join(&name)).unwrap();
            bytes.into_iter().for_each(|bytes| fs::write(copy.join(&name), bytes).unwrap());
            cluster.fails("backup verify copy", 1, "copy");
            fs::remove_dir_all(&copy).unwrap();
        }
    }
}

#[test]
fn one_node_that_keeps_nothing_spoils_its_region() {
    let cluster = Cluster::up("--regions 1 --storage-nodes 3 --shards 2 --keep-erased 1h");
    cluster.put("/stored", noise(1, 5000));
    cluster.put("/tiny", "in its entry");
    let config = cluster.local("tw/nodes/east-storage-2.toml");
    let text = fs::read_to_string(&config).unwrap();
    fs::write(&config, text.replace("keep_erased = \"1h\"\n", "")).unwrap();
    cluster.ok("dev stop tw east-storage-2");
    cluster.start("east-storage-2");
    for line in ["backup create vault", "backup verify vault"] {
        let ended = cluster.run(line);
        let said = String::from_utf8(ended.stdout).unwrap();
        assert!(
            ended.code == Some(1) && ended.stderr.contains("east-storage-2"),
            "{}",
            ended.stderr
        );
        assert!(
            said.starts_with("not protected: /stored: ") && said.lines().count() == 1,
            "{said}"
        );
    }
}

#[test]
fn kept_blocks_fill_a_region_and_no_command_drops_them_unasked() {
    let shape = "--regions 2 --meta-nodes 1 --storage-nodes 4 --shards 2 --rtt 2 --disk-size 16MiB";
    let cluster = Cluster::up(&format!("{shape} --keep-erased 1h --retention 1s"));
    fs::write(cluster.local("file"), noise(1, 200_000)).unwrap();
    cluster.ok("put file /file");
    cluster.ok("--region west sync --contents");
    let holder = || {
        let disks = cluster.json("admin disks");
        let mut disks = disks.as_array().unwrap().iter();
        let keeps = |it: &&serde_json::Value| {
            it["kept_bytes"] != 0 && it["node"].as_str().unwrap().starts_with("west")
        };
        disks.find(keeps).map(|it| it["node"].as_str().unwrap().to_owned())
    };
    cluster.ok("rm /file");
    until_all_is_erased(&cluster);
    assert!(cluster.ok("status").contains("of erased blocks for backups"));
    let node = holder().unwrap();
    cluster.fails("admin retire-region west", 1, "--drop-kept");
    cluster.fails(&format!("admin drain {node}"), 1, "--drop-kept");
    cluster.fails(&format!("admin remove {node}"), 1, "--drop-kept");
    cluster.ok(&format!("admin drain {node} --drop-kept"));
    cluster.ok(&format!("admin remove {node} --drop-kept"));
    cluster.ok("admin retire-region west --drop-kept");

    fs::write(cluster.local("file"), noise(2, 3_000_000)).unwrap();
    eventually("a file is refused", || {
        let ended = cluster.run("put --replace file /file");
        assert!(ended.code == Some(0) || ended.stderr.contains("`keep_erased`"), "{ended:?}");
        ended.code == Some(1)
    });
}

#[test]
fn a_file_that_a_policy_keeps_out_of_the_keeping_region_is_named_and_one_from_afar_comes_back() {
    let shape = "--regions 2 --meta-nodes 1 --storage-nodes 3 --shards 2 --rtt 2";
    let cluster = Cluster::up(&format!("{shape} --keep-erased 1h"));
    let config = cluster.local("tw/nodes/east-storage-1.toml");
    let text = fs::read_to_string(&config).unwrap();
    fs::write(&config, text.replace("keep_erased = \"1h\"\n", "")).unwrap();
    cluster.ok("dev stop tw east-storage-1");
    cluster.start("east-storage-1");
    cluster.ok("mkdir /scratch");
    cluster.ok("policy set /scratch --regions none");
    cluster.put("/scratch/east", noise(1, 5000));
    cluster.put("--region west /scratch/west", noise(2, 5000));
    let ended = cluster.run("--timeout 10s backup create vault");
    let said = String::from_utf8(ended.stdout).unwrap();
    assert!(ended.code == Some(1) && said.starts_with("not protected: /scratch/east: "), "{said}");
    assert_eq!(said.lines().count(), 1, "{said}");
    cluster.ok("backup get vault /scratch --to got");
    assert_eq!(fs::read(cluster.local("got/east")).unwrap(), noise(1, 5000));
    assert_eq!(fs::read(cluster.local("got/west")).unwrap(), noise(2, 5000));
}
