//! The fault runner and the scenarios, small enough for two cores. They run the `tidewater` that
//! `cargo test --workspace` builds beside the runner.

use std::process::Command;

use parking_lot::Mutex;
use serde_json::Value;
use tempfile::TempDir;
use tidewater_simulator::sweep::cores;

/// One cluster is all that a small machine carries. With this many cores, the tests run side by side.
static MACHINE: Mutex<()> = Mutex::new(());
const CORES_FOR_ALL: usize = 16;

/// Runs a command that must find nothing wrong. Returns its directory and what it printed.
#[track_caller]
fn passes(line: &str) -> (TempDir, String) {
    passes_but_for(None, line)
}

/// The same, but an open bug may break that one promise.
#[track_caller]
fn passes_but_for(promise: Option<&str>, line: &str) -> (TempDir, String) {
    let _machine = (cores() < CORES_FOR_ALL).then(|| MACHINE.lock());
    let mut dir = TempDir::new().unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_tidewater-fault-runner"));
    let output = command.args(line.split(' ')).arg("--dir").arg(dir.path()).output().unwrap();
    let [stdout, stderr] = [output.stdout, output.stderr].map(|it| String::from_utf8(it).unwrap());
    let is_expected = output.status.success()
        || promise.is_some_and(|it| broken(&dir).is_some_and(|all| all == [it]));
    dir.disable_cleanup(!is_expected);
    assert!(is_expected, "{line}, in {}:\n{stderr}\n{stdout}", dir.path().display());
    (dir, stdout)
}

fn broken(dir: &TempDir) -> Option<Vec<String>> {
    let report: Value =
        serde_json::from_slice(&std::fs::read(dir.path().join("report.json")).ok()?).ok()?;
    let promises = report["promises"].as_object()?.iter();
    Some(promises.filter(|(_, it)| it["violations"] != 0).map(|(name, _)| name.clone()).collect())
}

#[track_caller]
fn figures(line: &str) -> impl Fn(&str) -> f64 + use<> {
    let figures: Value = serde_json::from_str(&passes(line).1).unwrap();
    move |pointer| figures.pointer(pointer).and_then(Value::as_f64).expect(pointer)
}

#[test]
fn two_minutes_of_faults_break_no_promise() {
    let (dir, _) =
        passes("run --seed 1 --duration 2m --rate 200 --scale 0.002 --pace 0.3 --shards 8");
    let report = std::fs::read(dir.path().join("report.json")).unwrap();
    let report: Value = serde_json::from_slice(&report).unwrap();
    for promise in ["P1", "P2", "P3", "P4", "P5", "P6", "P7", "MainJob"] {
        let examined = report["promises"][promise]["examined"].as_object().expect(promise);
        assert!(examined.values().any(|count| count.as_u64() > Some(0)), "{promise}");
    }
    let shared = &report["promises"]["P1"]["examined"]["appends, locks, updates and claims"];
    assert!(shared.as_u64() > Some(0));
    assert!(report["faults"].as_array().unwrap().len() >= 2);
}

#[test]
fn accidents_that_outlast_every_period_lose_nothing_and_hold_back_no_space() {
    let load = "--duration 100s --rate 200 --scale 0.002 --pace 0.3 --shards 8";
    // Bug 3180 shows whenever a mount has just opened a file as the cut begins.
    let (dir, _) = passes_but_for(
        Some("H4"),
        &format!("run --seed 1 --accidents region-away,unmounted-disks {load}"),
    );
    let report = std::fs::read(dir.path().join("report.json")).unwrap();
    let report: Value = serde_json::from_slice(&report).unwrap();
    for (check, what) in [
        ("Space", "files removed while a region was away"),
        ("CatchUp", "recoveries under load"),
        ("Status", "verdicts during accidents"),
    ] {
        assert!(report["promises"][check]["examined"][what].as_u64() > Some(0), "{what}");
    }
}

#[test]
fn every_move_that_a_failover_strands_ends_in_one_directory() {
    let figure = figures("failovers --kills 6 --rate 500 --shards 16");
    assert!(figure("/failovers_of_the_coordinator") >= 1.0);
    assert!(figure("/moves/waits_ms/count") > 0.0 && figure("/moves/snapshots_counted") > 0.0);
    assert_eq!(figure("/moves/unanswered"), 0.0);
}

#[test]
fn a_write_that_is_retried_into_a_new_leader_applies_once() {
    let figure = figures("lost-replies --kills 6 --rate 300 --shards 16");
    assert!(figure("/losses/writes_answered_by_a_new_leader") > 0.0);
    assert_eq!(figure("/calls/unanswered"), 0.0);
}

#[test]
fn readers_behind_a_backlog_get_the_right_bytes() {
    let figure = figures("backlog --behind 10s --mb-per-s 3 --shards 8");
    assert!(figure("/most_backlog_mb") > 0.0 && figure("/files_read_back_in_every_region") > 0.0);
    assert!(figure("/newest_file_ms/count") + figure("/newest_file_while_behind_ms/count") > 0.0);
    assert_eq!(figure("/writes_told_of_overload"), 0.0);
}
