//! Unchanged programs, each run twice over on a mount and in a local directory. What they print and what they
//! leave must be the same, as seen through a second mount, and still be so once the first has been killed.
//!
//! Each `.sh` file here is a group of cases, and `compare` runs one group. `CASES=regex` picks some of them.

use rustix::process::Signal;

use super::{Machine, ONE_REGION, can_mount, is_root};

const HERE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/e2e/mount/corpus");

#[track_caller]
fn compare(group: &str) {
    compare_on(ONE_REGION, ["a", "b"], group);
}

#[track_caller]
fn compare_on(options: &str, mounts: [&str; 2], group: &str) {
    if !can_mount() {
        return;
    }
    let (mut machine, script) = (Machine::up(options, &mounts), format!("{HERE}/compare"));
    machine.run(&[&script, "run", group]);
    machine.mounts[0].stop(Signal::KILL);
    machine.run(&[&script, "look", group]);
}

#[test]
fn shells() {
    compare("shells");
}

#[test]
fn tools() {
    compare("tools");
}

#[test]
fn editors() {
    compare("editors");
}

#[test]
fn git_and_builds() {
    compare("builds");
}

#[test]
fn toolchains() {
    compare("toolchains");
}

#[test]
fn pythons_library() {
    compare("python");
}

#[test]
fn data_formats() {
    compare("data");
}

#[test]
fn hard_links() {
    compare("links");
}

#[test]
fn locks_and_databases() {
    compare("locks");
}

#[test]
fn locks_between_regions() {
    let options = "--regions 2 --storage-nodes 6 --shards 8 --rtt 10";
    compare_on(options, ["a --region west", "b --region east"], "locks");
}

#[test]
fn slurm() {
    if is_root() {
        compare("slurm");
    }
}

#[test]
fn readers_ride_out_an_outage() {
    compare_on(ONE_REGION, ["a --timeout 2s", "b"], "outage");
}

#[test]
fn what_a_mount_refuses_fails_aloud_and_harms_nothing() {
    if can_mount() {
        Machine::new().bash(include_str!("refusals.bash"));
    }
}

#[test]
fn cpythons_own_tests() {
    if can_mount() {
        Machine::new().run(&["/usr/bin/python3", &format!("{HERE}/cpython.py"), "a"]);
    }
}
