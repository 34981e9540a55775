//! The demo, to its end and interrupted. Either way it must leave nothing behind.

use std::path::Path;
use std::process::{Command, Stdio};

use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;

use crate::harness::{Turn, command, eventually, run};

fn demo(temporary: &Path) -> Command {
    let mut demo = command(temporary, "demo");
    demo.env("TMPDIR", temporary);
    demo
}

/// How many processes have a path below `dir` among their arguments.
fn processes_in(dir: &Path) -> usize {
    let processes = std::fs::read_dir("/proc").unwrap().flatten();
    let lines = processes.filter_map(|process| std::fs::read(process.path().join("cmdline")).ok());
    lines.filter(|line| String::from_utf8_lossy(line).contains(dir.to_str().unwrap())).count()
}

#[track_caller]
fn assert_nothing_is_left(dir: &Path) {
    assert_eq!((processes_in(dir), std::fs::read_dir(dir).unwrap().count()), (0, 0));
}

#[test]
fn the_demo_survives_its_faults_and_cleans_up() {
    let (_turn, temporary) = (Turn::wait(), TempDir::new().unwrap());
    let ended = run(demo(temporary.path()), &[]);
    let printed = String::from_utf8_lossy(&ended.stdout);
    assert_eq!(ended.code, Some(0), "{printed}{}", ended.stderr);
    for expected in ["kill -9 east-meta-", "cut west off", "0 wrong answers", "dev up /tmp/tw"] {
        assert!(printed.contains(expected), "no `{expected}` in {printed}");
    }
    assert_nothing_is_left(temporary.path());
}

#[test]
fn ctrl_c_cleans_up_too() {
    let (_turn, temporary) = (Turn::wait(), TempDir::new().unwrap());
    let mut child = demo(temporary.path()).stdout(Stdio::null()).spawn().unwrap();
    eventually("nodes have started", || processes_in(temporary.path()) > 3);
    kill_process(Pid::from_child(&child), Signal::INT).unwrap();
    assert_eq!(child.wait().unwrap().code(), Some(130));
    assert_nothing_is_left(temporary.path());
}
