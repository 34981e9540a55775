//! Seeds pass, repeat themselves, and fail when a bug is planted.

use std::ops::{ControlFlow, Range};
use std::process::Command;

use tidewater_protocol::planted::{Bug, plant};
use tidewater_simulator::seed::{
    FIRST_CRAMPED, FIRST_IMAGE, FIRST_LONG, FIRST_MOVING, FIRST_RESETTING, FIRST_ROLLBACK,
    FIRST_SERVICE, FIRST_SHARING, FIRST_SLOW_DISK, FIRST_WITH_STORAGE, FIRST_WITHOUT_CLIENTS,
    repeat_command, run,
};
use tidewater_simulator::sim::Detail;
use tidewater_simulator::sweep::{cores, sweep};

/// The seeds that pass.
const SEEDS: u64 = 2_000;

/// How many seeds are searched for one that catches a planted bug. Any change to the order of calls draws all seeds
/// anew. About one in 200 catches the rarest bug, so the search cannot miss by chance, and it ends at the first.
const SEARCHED_SEEDS: u64 = 5_000;

/// How many seeds with storage nodes pass.
const STORAGE_SEEDS: u64 = 100;

/// The seeds in which clients share files.
const SHARING_SEEDS: Range<u64> = FIRST_SHARING..FIRST_SHARING + 200;

/// The seeds that roll back data, marks and whole machines.
const ROLLBACK_SEEDS: Range<u64> = FIRST_ROLLBACK..FIRST_ROLLBACK + 200;

/// How many long seeds pass, besides those among the first.
const LONG_SEEDS: u64 = 30;

/// How many seeds with one node in trouble pass.
const SERVICE_SEEDS: u64 = 40;

/// The seed with tiny pools that shows bug 6204.
const RESTLESS_SEED: u64 = FIRST_CRAMPED + 68;

#[test]
#[should_panic = "a disk's turns of east-10 is not whole"] // bug 6204
fn disks_with_one_turn_come_to_rest_after_two_are_replaced() {
    all_pass(RESTLESS_SEED..RESTLESS_SEED + 1);
}

fn passes(quarter: u64) {
    all_pass(quarter * SEEDS / 4..(quarter + 1) * SEEDS / 4);
}

fn all_pass(seeds: Range<u64>) {
    let inspect = |seed, result| match result {
        Ok(()) => ControlFlow::Continue(()),
        Err(why) => ControlFlow::Break(format!("seed {seed}: {why}")),
    };
    if let Some(failure) = sweep(seeds, cores(), |seed| run_with(None, seed), inspect) {
        panic!("{failure}\nto repeat a seed: {}", repeat_command("SEED"));
    }
}

fn run_with(bug: Option<Bug>, seed: u64) -> Result<(), String> {
    plant(bug);
    run(seed, Detail::Calls).result.map_err(|why| why.to_string())
}

fn is_caught(bug: Bug) {
    is_caught_from(0, bug, "");
}

/// Some seed from the `first` on must show the `symptom` with the bug, and pass without it.
fn is_caught_from(first: u64, bug: Bug, symptom: &str) {
    let catch = |seed| {
        let failure = run_with(Some(bug), seed).err().filter(|why| why.contains(symptom));
        failure.filter(|_| run_with(None, seed).is_ok())
    };
    let inspect = |seed, failure| match failure {
        Some(why) => ControlFlow::Break(format!("seed {seed}: {why}")),
        None => ControlFlow::Continue(()),
    };
    let caught = sweep(first..first + SEARCHED_SEEDS, cores(), catch, inspect);
    println!("{}", caught.unwrap_or_else(|| panic!("no seed catches {bug:?}")));
}

macro_rules! tests {
    ($($name:ident: $body:expr,)*) => {$(
        #[test]
        fn $name() {
            $body
        }
    )*};
}

tests! {
    the_first_quarter_passes: passes(0),
    the_second_quarter_passes: passes(1),
    the_third_quarter_passes: passes(2),
    the_fourth_quarter_passes: passes(3),
    those_with_storage_pass: all_pass(FIRST_WITH_STORAGE..FIRST_WITH_STORAGE + STORAGE_SEEDS),
    those_that_share_files_pass: all_pass(SHARING_SEEDS),
    catches_save_with_lost_lock: is_caught_from(FIRST_SHARING, Bug::SaveWithLostLock, "is lost"),
    those_that_roll_back_data_and_marks_pass: all_pass(ROLLBACK_SEEDS),
    those_that_restore_whole_machines_pass: all_pass(FIRST_IMAGE..FIRST_IMAGE + 60),
    catches_trust_mark_unasked: is_caught_from(FIRST_ROLLBACK, Bug::TrustMarkUnasked, ""),
    whole_machines_catch_trust_mark_unasked: is_caught_from(FIRST_IMAGE, Bug::TrustMarkUnasked, ""),
    catches_trust_old_log: is_caught_from(FIRST_ROLLBACK, Bug::TrustOldLog, ""),
    every_call_is_served_while_one_node_is_in_trouble: all_pass(FIRST_SERVICE..FIRST_SERVICE + SERVICE_SEEDS),
    and_while_one_node_has_lost_its_clients: all_pass(FIRST_WITHOUT_CLIENTS..FIRST_WITHOUT_CLIENTS + SERVICE_SEEDS / 4),
    and_while_one_node_resets_its_connections: all_pass(FIRST_RESETTING..FIRST_RESETTING + SERVICE_SEEDS / 4),
    and_while_one_node_has_a_slow_disk: all_pass(FIRST_SLOW_DISK..FIRST_SLOW_DISK + SERVICE_SEEDS / 2),
    those_that_move_the_primary_pass: all_pass(FIRST_MOVING..FIRST_MOVING + 40),
    those_with_tiny_pools_pass: all_pass(FIRST_CRAMPED..RESTLESS_SEED),
    the_rest_with_tiny_pools_pass: all_pass(RESTLESS_SEED + 1..FIRST_CRAMPED + 100),
    those_with_accidents_pass: all_pass(FIRST_LONG..FIRST_LONG + LONG_SEEDS),
    a_span_beyond_repair_is_not_audited_without_end: all_pass(2_000_916_323..2_000_916_324),
    a_fresh_seed_in_which_a_snapshot_restarts_for_ever: all_pass(2_007_100_184..2_007_100_185),
    a_fresh_seed_in_which_a_repair_waits_for_a_lost_read: all_pass(2_007_100_189..2_007_100_190),
    a_fresh_seed_in_which_a_disk_stays_out: all_pass(2_007_100_769..2_007_100_770),
    catches_answer_before_fsync: is_caught(Bug::AnswerBeforeFsync),
    catches_vote_while_unproven: is_caught(Bug::VoteWhileUnproven),
    catches_read_without_confirming: is_caught(Bug::ReadWithoutConfirming),
    catches_forget_outcomes: is_caught(Bug::ForgetOutcomes),
    catches_read_past_intent: is_caught(Bug::ReadPastIntent),
    catches_read_past_postdated_intent: is_caught(Bug::ReadPastPostdatedIntent),
    catches_accept_late_prepare: is_caught(Bug::AcceptLatePrepare),
    catches_forget_decisions: is_caught(Bug::ForgetDecisions),
    catches_skip_sweep: is_caught(Bug::SkipSweep),
    catches_trust_stale_path: is_caught(Bug::TrustStalePath),
    catches_miss_subdirectories: is_caught(Bug::MissSubdirectories),
    catches_miss_grown_subtree: is_caught(Bug::MissGrownSubtree),
}

#[test]
fn a_seed_gives_the_same_trace_twice() {
    let twice = |seed| [(); 2].map(|()| run(seed, Detail::Calls));
    let mut digests = Vec::new();
    // The last few have storage nodes.
    sweep(
        FIRST_WITH_STORAGE - 32..FIRST_WITH_STORAGE + 8,
        cores(),
        twice,
        |seed, [first, second]| {
            assert_eq!(first.trace, second.trace, "seed {seed}");
            assert_eq!(first.digest, second.digest, "seed {seed} sent other frames");
            assert!(!digests.contains(&first.digest), "seed {seed} repeats another");
            digests.push(first.digest);
            ControlFlow::<()>::Continue(())
        },
    );
}

#[test]
fn no_build_but_that_of_the_tests_has_planted_bugs() {
    let has_them = |edges| {
        let args = ["tree", "--offline", "--workspace", "--format", "{p} {f}", "--edges", edges];
        let tree = Command::new(env!("CARGO")).args(args).output().unwrap();
        assert!(tree.status.success(), "{}", String::from_utf8_lossy(&tree.stderr));
        String::from_utf8_lossy(&tree.stdout).contains("planted")
    };
    assert!(has_them("normal,build,dev"));
    assert!(!has_them("normal,build"));
}
