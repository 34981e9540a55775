//! Each program must find nothing wrong with a local directory, and each thing that a vandal does to it.

use std::fs::{self, File};
use std::path::Path;

use super::*;
use crate::Workload;
use crate::workload::tests::MAIN;

const JOBS: [&str; 6] = ["main", "import", "loader", "build", "walk", "poll"];

/// Sets a job up, lets `tamper` at each file of its tree, and runs it.
async fn run(job: &str, tamper: fn(&Path)) -> Report {
    let main = || Ok((Program::Mix, Workload::parse(MAIN, 0.0001)?));
    let (program, workload) = Program::named(job, 0.02).unwrap_or_else(main).unwrap();
    let (root, mut plan) = (tempfile::tempdir().unwrap(), Plan::new(workload));
    (plan.clients, plan.warm_up) = (2, Some(Duration::ZERO));
    let stage = async |only, duration| {
        let mounts = Mounts { roots: vec![root.path().into(); 2], staleness: Duration::ZERO };
        let plan = Plan { only: Some(only), duration, ..plan.clone() };
        run_on_mounts(mounts, program, plan).await.unwrap()
    };
    stage(Stage::SetUp, plan.duration).await;
    for_each_file(root.path(), tamper);
    // A busy machine may give a short run hardly any time.
    let mut duration = Duration::from_millis(100);
    loop {
        let report = stage(Stage::Load, duration).await;
        if report.wrong_answers + report.errors > 0 || report.ops_per_s * report.duration_s > 2000.0
        {
            return report;
        }
        duration *= 2;
    }
}

fn for_each_file(directory: &Path, act: fn(&Path)) {
    let entries: Vec<_> = fs::read_dir(directory).into_iter().flatten().flatten().collect();
    for entry in entries {
        match entry.file_type().is_ok_and(|kind| kind.is_dir()) {
            true => for_each_file(&entry.path(), act),
            false => act(&entry.path()),
        }
    }
}

/// Zeroes a file, and keeps its size and its mtime.
fn garble(path: &Path) {
    let before = fs::metadata(path).unwrap();
    fs::write(path, vec![0; before.len() as usize]).unwrap();
    File::open(path).unwrap().set_modified(before.modified().unwrap()).unwrap();
}

#[track_caller]
fn assert_caught(report: Report, complaint: &str) {
    let is_caught = report.wrong_examples.iter().any(|example| example.contains(complaint));
    assert!(is_caught, "no `{complaint}` in {report}");
}

#[tokio::test]
async fn every_job_runs_clean_on_a_local_directory() {
    for job in JOBS {
        let report = run(job, |_| ()).await;
        assert!(report.wrong_answers + report.errors == 0 && report.audited, "{job}: {report}");
    }
}

#[tokio::test]
async fn a_tree_that_was_tampered_with_is_caught() {
    let touch =
        |path: &Path| File::open(path).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
    let add_twin = |path: &Path| fs::write(path.with_extension("absent"), "").unwrap();
    let remove = |path: &Path| fs::remove_file(path).unwrap();
    for job in ["import", "loader", "build"] {
        assert_caught(run(job, garble).await, "wrong or missing bytes");
    }
    for job in ["main", "walk"] {
        assert_caught(run(job, touch).await, "not the file");
    }
    assert_caught(run("main", add_twin).await, "should not be");
    assert_caught(run("walk", add_twin).await, "but lists");
    assert_caught(run("import", remove).await, "does not list");
}

#[test]
fn a_mount_may_be_stale_only_about_another_and_only_for_so_long() {
    let (pattern, staleness) = (Arc::new(Pattern::new(0)), Duration::from_secs(3600));
    let mount =
        |index, staleness| Mount { index, root: "/".into(), staleness, pattern: pattern.clone() };
    let change = mount(0, staleness).done();
    assert!(mount(0, staleness).must_show(change));
    assert!(!mount(1, staleness).must_show(change));
    assert!(mount(1, Duration::ZERO).must_show(change));
}
