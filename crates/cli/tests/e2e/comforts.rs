//! What users of coreutils expect.

use std::io::Read;
use std::process::{Command, Stdio};

use serde_json::json;

use crate::harness::{Cluster, command, noise, run};

fn furnished() -> Cluster {
    let cluster = Cluster::up("--regions 1 --storage-nodes 3 --shards 4 --disk-size 100MiB");
    cluster.ok("mkdir -p /a/deep/deeper /b");
    cluster.put("/a/large", noise(1, 3 << 19));
    cluster.put("/a/.small", "12345");
    cluster.put("/a/deep/deeper/x", "abc");
    cluster.ok("touch -d 2001-01-01T00:00:00Z /a/large");
    cluster.ok("touch -d 2002-01-01T00:00:00Z /a/.small");
    cluster
}

#[test]
fn listings_are_sorted_and_sizes_added_up() {
    let cluster = furnished();
    for (line, printed) in [
        ("ls -a1 /a", ".small\ndeep\nlarge\n"),
        ("ls -S /a", "large\n.small\ndeep\n"),
        ("ls -tr /a", "large\n.small\ndeep\n"),
        ("ls -t /a", "deep\n.small\nlarge\n"),
        ("ls -d / /a/", "/\n/a\n"),
        ("ls /a/deep /a/large /b", "/a/large\n\n/a/deep:\ndeeper\n\n/b:\n"),
        ("du /a /b", "3\t/a/deep/deeper\n3\t/a/deep\n1572872\t/a\n0\t/b\n"),
        ("du -h -d 1", "1.5M\t/a\n0\t/b\n1.5M\t/\n"),
        ("du -sc --files /a /a/large", "3\t/a\n1\t/a/large\n4\ttotal\n"),
        ("cat /a/.small /a/deep/deeper/x", "12345abc"),
    ] {
        assert_eq!(cluster.ok(line), printed, "{line}");
    }
    assert!(cluster.ok("ls -lh /a").contains("    5 2002-01-01T00:00:00Z .small\n"));
    assert!(cluster.ok("ls -lh /a").ends_with(" 1.5M 2001-01-01T00:00:00Z large\n"));
    assert_eq!(cluster.json("du -s /a"), json!([{"path": "/a", "bytes": 1_572_872, "files": 3}]));
    assert_eq!(cluster.json("df")[0]["capacity_bytes"], 300 << 20);
    assert!(cluster.ok("df -h").contains("east    300.0M"));
    assert!(cluster.ok("ls --help").contains("Examples"));
}

#[test]
fn several_paths_are_taken_and_a_bad_one_does_not_stop_the_rest() {
    let cluster = furnished();
    for (line, printed) in [
        ("cat /nowhere /a/.small", "12345"),
        ("ls /nowhere /a/deep", "/a/deep:\ndeeper\n"),
        ("du -s /nowhere /b", "0\t/b\n"),
        ("ls --json /a /nowhere", ""),
        ("mv /nowhere /a/.small /a/deep /b", ""),
        ("get -r /nowhere /b/.small /b/deep .", ""),
        ("rm -r /nowhere /b/.small /b/deep", ""),
    ] {
        let ended = cluster.run(line);
        assert_eq!((ended.code, &ended.stdout[..]), (Some(1), printed.as_bytes()), "{line}");
        assert!(
            ended.stderr.starts_with("tidewater: /nowhere") && ended.stderr.lines().count() == 1
        );
    }
    cluster.ok("put .small -r deep --region east /b");
    assert_eq!(cluster.ok("cat /b/.small /b/deep/deeper/x"), "12345abc");
    assert_eq!(cluster.json("stat /a /b/.small")[1]["size"], 5);
    cluster.fails("get /a/large /b/.small absent", 2, "not a directory");

    let mut cat = cluster.command("cat /a/large /a/large");
    let mut cat = cat.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    cat.stdout.take().unwrap().read_exact(&mut [0]).unwrap();
    let ended = cat.wait_with_output().unwrap();
    assert_eq!(
        (ended.status.code(), ended.stderr),
        (Some(141), Vec::new()),
        "a closed pipe is quiet"
    );
}

#[test]
fn shells_complete_commands() {
    let dir = tempfile::tempdir().unwrap();
    for (shell, test) in [
        (
            "bash",
            "COMP_WORDS=(tidewater admin dr) COMP_CWORD=2; _tidewater tidewater dr admin; echo $COMPREPLY",
        ),
        ("fish", "complete -C 'tidewater admin dr'"),
        // zsh completes only at a terminal, but here it reads the script.
        ("zsh", "functions _tidewater__subcmd__admin_commands _tidewater__admin_commands; true"),
    ] {
        let script = run(command(dir.path(), &format!("completions {shell}")), &[]).stdout;
        std::fs::write(dir.path().join("script"), script).unwrap();
        let mut shell = Command::new(shell);
        shell.args(["-c", &format!("source ./script; {test}")]).current_dir(&dir);
        let ended = run(shell, &[]);
        assert!(String::from_utf8_lossy(&ended.stdout).contains("drain"), "{test}: {ended:?}");
    }
}

#[test]
fn a_tree_or_a_file_is_copied_as_it_was() {
    let cluster = furnished();
    // The cluster's dates may be a little off this process's.
    std::thread::sleep(std::time::Duration::from_secs(1));
    let then = jiff::Timestamp::now();
    std::thread::sleep(std::time::Duration::from_secs(1));
    cluster.put("--replace /a/large", "ruined");
    cluster.put("/a/later", "new");
    cluster.ok("rm -r /a/deep");

    cluster.ok(&format!("cp -r --at {then} /a /before"));
    assert_eq!(cluster.ok("ls /before"), ".small\ndeep\nlarge\n");
    assert_eq!(cluster.get("/before/deep/deeper/x"), b"abc");
    cluster.ok(&format!("cp --at {then} /a/large /a/large"));
    assert!(
        [cluster.get("/a/large"), cluster.get("/before/large")]
            == [0; 2].map(|_| noise(1, 3 << 19))
    );
    cluster.fails(&format!("cp --at {then} /a/later /b/"), 1, "no such");
}
