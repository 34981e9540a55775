//! Random system calls from several processes on several mounts, while nodes fail, against a reference model.
//!
//! `model.py` is the model, `process.py` makes the calls, and `run.py` draws and compares them. For a longer
//! run, or to repeat one seed, set `MODEL_SEEDS` to a range such as `100..2000` or `17..18`.
//!
//! `turns.py` has a model of its own, with almost no choices, for writers that lock. It adds links, mappings and a second region.

use super::{Machine, ONE_REGION, can_mount};

const SCRIPT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/e2e/mount/model/run.py");

/// A cluster is given this many seeds, so that a long run is not taken for a script that hangs.
const SEEDS_PER_CLUSTER: u64 = 96;

#[test]
fn random_system_calls_agree_with_the_model() {
    run_seeds(&std::env::var("MODEL_SEEDS").unwrap_or("0..48".into()));
}

#[test]
fn so_do_those_that_take_shared_locks_too() {
    run_seeds("1000000..1000012");
}

#[test]
fn so_do_those_that_redirect() {
    run_seeds("2000000..2000016");
}

#[test]
fn writers_that_lock_map_link_and_rename_in_two_regions_get_what_a_local_disk_gives() {
    take_turns(10, ["0", "12"]);
}

#[test]
fn so_they_do_while_one_region_lags_and_strangers_move_and_link_their_files() {
    take_turns(60, ["1000", "1012"]);
}

fn take_turns(rtt_ms: u32, [first, end]: [&str; 2]) {
    if can_mount() {
        let script = SCRIPT.replace("run.py", "turns.py");
        let options = format!("--regions 2 --storage-nodes 3 --shards 8 --rtt {rtt_ms}");
        Machine::up(&options, &["observer"]).run(&["python3", "-B", &script, first, end]);
    }
}

fn run_seeds(seeds: &str) {
    if !can_mount() {
        return;
    }
    let (first, end) = seeds.split_once("..").expect("MODEL_SEEDS is a range");
    let (first, end): (u64, u64) = (first.parse().unwrap(), end.parse().unwrap());
    for first in (first..end).step_by(SEEDS_PER_CLUSTER as usize) {
        let end = end.min(first + SEEDS_PER_CLUSTER);
        let machine = Machine::up(ONE_REGION, &["observer --timeout 120s"]);
        machine.run(&["python3", "-B", SCRIPT, &first.to_string(), &end.to_string()]);
    }
}
