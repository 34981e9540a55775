//! The benchmark must find nothing wrong with a good cluster, and each thing that a vandal does.

use std::time::Duration;

use serde_json::Value;
use tidewater_bench::{Phase, Plan, Progress, Report, Stage, Workload};
use tidewater_client::{Change, Client, FsError, Listed, Result, SetTime, Stat};
use tidewater_dev::Signal;
use tokio::time::sleep;

use crate::harness::Cluster;

const WORKLOADS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads");

/// Eight files in one directory, all small enough to need no storage nodes, and the given mix.
fn tiny_workload(mix: &str) -> String {
    format!(
        "tree = {{ files = 8, files_with_contents = 8, depth = 4, \
                   files_per_directory = {{ median = 8, p99 = 8 }}, \
                   file_bytes = {{ median = 100, p99 = 100 }} }}\n\
         traffic = {{ zipf = 0.0, shared_directories = 2 }}\n\
         mix = {{ {mix} }}"
    )
}

const EVERYTHING: &str = "stat = 30, stat_missing = 20, list = 5, read = 10, publish = 10, move = 5, \
                          move_directory = 3, rename = 3, remove = 10, mkdir = 2, rmdir = 2";

fn plan(mix: &str) -> Plan {
    Plan {
        warm_up: Some(Duration::ZERO),
        duration: Duration::from_secs(2),
        clients: 4,
        in_flight: Some(16),
        ..Plan::new(Workload::parse(&tiny_workload(mix), 1.0).unwrap())
    }
}

/// Runs `plan`, and does `meanwhile` once the load has begun. The audit waits until that is done.
fn run_with(cluster: &Cluster, plan: &Plan, meanwhile: impl Future<Output = Result<()>>) -> Report {
    let (file, progress) = (cluster.dev.cluster_file().unwrap(), Progress::default());
    cluster.block_on(async {
        let mut run = Box::pin(tidewater_bench::run(&file, plan, &progress));
        while progress.snapshot().phase < Phase::WarmingUp {
            tokio::select! {
                early = &mut run => panic!("{early:?}"),
                () = sleep(Duration::from_millis(1)) => {}
            }
        }
        meanwhile.await.unwrap();
        run.await.unwrap()
    })
}

#[track_caller]
fn assert_caught(report: &Report, complaint: &str) {
    let is_caught = report.wrong_examples.iter().any(|example| example.contains(complaint));
    assert!(is_caught && report.wrong_answers > 0, "no `{complaint}` in {report}");
}

/// The paths of the files below `dir`.
async fn files_below(client: &Client, dir: String) -> Result<Vec<String>> {
    let entries = client.list_tree(&dir).await?.value.into_iter();
    let files = entries.filter(|entry| matches!(entry.listed, Listed::File(_)));
    Ok(files.map(|file| format!("{dir}/{}", String::from_utf8_lossy(&file.path))).collect())
}

/// Saves a file with the size and mtime of `like`.
async fn forge(client: &Client, path: &str, like: Stat, byte: u8) -> Result<()> {
    let mut writer = client.create(path).await?;
    let mtime = Some(SetTime::To(like.times.mtime_ns));
    writer.set_replace(true).set_change(Change { mtime, ..Change::default() });
    writer.write(vec![byte; like.size as usize]).await?;
    writer.close().await.map(drop)
}

#[test]
fn each_check_of_the_tree_catches_a_file_that_was_tampered_with() {
    let cluster = Cluster::small();
    let (vandal, file) = (cluster.client("east"), cluster.dev.cluster_file().unwrap());
    let check = |mix: &str, complaint: &str, tamper: &dyn Fn(&str) -> Result<()>| {
        let plan = plan(mix);
        let stage = |only| {
            let plan = Plan { only: Some(only), ..plan.clone() };
            cluster.block_on(tidewater_bench::run(&file, &plan, &Progress::default())).unwrap()
        };
        stage(Stage::SetUp);
        for path in cluster.block_on(files_below(&vandal, plan.top.clone())).unwrap() {
            tamper(&path).unwrap();
        }
        assert_caught(&stage(Stage::Load), complaint);
    };
    let remove = |path: &str| cluster.block_on(vandal.remove(path)).map(drop);
    let shorten = |path: &str| cluster.block_on(vandal.replace(path, "short")).map(drop);
    let rename =
        |path: &str| cluster.block_on(vandal.rename(path, format!("{path}.absent"))).map(drop);
    let garble = |path: &str| {
        cluster.block_on(async { forge(&vandal, path, vandal.stat(path).await?, 0).await })
    };
    check("stat = 100", "no such file", &remove);
    check("open = 100", "not the file of 100 bytes", &shorten);
    check("lookup = 100", "not the file of 100 bytes", &shorten);
    check("stat_missing = 100", "was never made", &rename);
    check("list = 100", "holds 8 files, but lists 0", &remove);
    check("list = 100", "lists a stray", &rename);
    check("list = 100", "not the file of 100 bytes", &shorten);
    check("read = 100", "wrong or missing bytes", &garble);
    check("read_range = 100", "wrong or missing bytes", &garble);
}

#[test]
fn a_file_that_is_swapped_for_its_like_is_caught_by_its_id() {
    let cluster = Cluster::small();
    let (vandal, plan) =
        (cluster.client("east"), Plan { duration: Duration::from_secs(5), ..plan("stat = 100") });
    let report = run_with(&cluster, &plan, async {
        let path = &files_below(&vandal, plan.top.clone()).await?[0];
        forge(&vandal, path, vandal.stat(path).await?, 0).await
    });
    assert_caught(&report, "its id has changed");
}

#[test]
fn a_directory_that_is_found_by_its_old_path_or_not_by_its_new_one_is_caught() {
    let cluster = Cluster::small();
    let vandal = cluster.client("east");
    for (mix, complaint) in [("stat_missing", "but moved by"), ("stat", "no such file")] {
        // Moves are so rare here that nearly every directory stays where the vandal finds it.
        let mix = format!("{mix} = 99.9999, move_directory = 0.0001");
        let plan = Plan { duration: Duration::from_secs(5), ..plan(&mix) };
        let report = run_with(&cluster, &plan, async {
            for (name, _) in vandal.list(format!("{}/there", plan.top)).await?.entries {
                let (top, stem) =
                    (&plan.top, name.to_string().rsplit_once('-').unwrap().0.to_owned());
                let (from, to) = (format!("{top}/there/{name}"), format!("{top}/here/{stem}-0"));
                match vandal.rename(&from, &to).await {
                    // Only the jobs' own move, to another name, may have taken it away.
                    Err(error) if error.is(FsError::NotFound) => {
                        let mut now = files_below(&vandal, top.clone()).await?;
                        now.retain(|path| path.contains(&format!("/{stem}-")));
                        assert_eq!(now.len(), 1, "{from}: {now:?}");
                        assert!(![from, to].iter().any(|dir| now[0] == format!("{dir}/file")));
                    }
                    other => _ = other?,
                }
            }
            Ok(())
        });
        assert_caught(&report, complaint);
    }
}

#[test]
fn the_audit_catches_files_that_are_lost_doubled_or_swapped() {
    let cluster = Cluster::small();
    // The jobs are given files to remove, but hardly ever do.
    let (vandal, plan) = (cluster.client("east"), plan("stat = 99.9999, remove = 0.0001"));
    let report = run_with(&cluster, &plan, async {
        let files = files_below(&vandal, format!("{}/jobs", plan.top)).await?;
        let (doubled, swapped, lost) = (&files[1], &files[2], &files[3]);
        let twin = format!("{}/shared/1/{}", plan.top, doubled.rsplit_once('/').unwrap().1);
        forge(&vandal, &twin, vandal.stat(doubled).await?, 0).await?;
        forge(&vandal, swapped, vandal.stat(swapped).await?, 0).await?;
        vandal.remove(lost).await.map(drop)
    });
    for complaint in ["should not be", "was made as", "is lost"] {
        assert_caught(&report, complaint);
    }
    assert_eq!(report.wrong_answers, 3);
}

#[test]
fn unknown_outcomes_refusals_and_lag_raise_no_false_alarm() {
    let cluster = Cluster::up("--regions 2 --storage-nodes 0 --shards 8");
    let plan = Plan {
        duration: Duration::from_secs(12),
        timeout: Duration::from_secs(4),
        rate: Some(500.0),
        in_flight: None,
        ..plan(EVERYTHING)
    };
    let report = run_with(&cluster, &plan, async {
        let pause = async |seconds| sleep(Duration::from_secs(seconds)).await;
        pause(1).await;
        cluster.dev.cut("west").await.unwrap();
        cluster.dev.signal("east-meta-1", Signal::STOP).unwrap();
        pause(6).await;
        cluster.dev.signal("east-meta-1", Signal::CONT).unwrap();
        cluster.dev.heal().await.unwrap();
        Ok(())
    });
    assert!(report.wrong_answers == 0 && report.audited, "{report}");
    for kind in ["outcome_unknown", "refused"] {
        assert!(report.errors_by_kind.contains_key(kind), "nothing was {kind}: {report}");
    }
}

#[track_caller]
fn assert_clean(report: &Value) {
    let faults = (&report["wrong_answers"], &report["errors"], &report["audited"]);
    assert_eq!(faults, (&0.into(), &0.into(), &true.into()), "{report}");
    assert!(report["ops_per_s"].as_f64().unwrap() > 0.0, "{report}");
}

#[test]
fn the_shipped_workloads_and_every_single_operation_run_clean() {
    let cluster = Cluster::up("--regions 1 --storage-nodes 6 --shards 8");
    let short = "--duration 1s --warm-up 0s --clients 2";
    let main = cluster.json(&format!("bench run {WORKLOADS}/main.toml --scale 0.002 {short}"));
    assert_clean(&main);
    for figure in ["per_s", "p50_ms", "p99_ms", "max_ms"] {
        assert!(main["ops"]["stat"][figure].as_f64().unwrap() > 0.0, "{main}");
    }
    let bulk = cluster
        .json(&format!("bench run {WORKLOADS}/bulk.toml --scale 0.005 {short} --in-flight 2"));
    assert_clean(&bulk);
    assert!(bulk["read_mb_per_s"].as_f64().unwrap() > 0.0, "{bulk}");

    for name in ["lookup", "lookup-hot", "create", "move", "move-hot", "mkdir", "write", "read"] {
        let report = cluster.json(&format!("bench op {name} {short} --in-flight 2"));
        assert_clean(&report);
        assert_eq!(report["ops"][name]["per_s"], report["ops_per_s"]);
    }
}

#[test]
fn a_run_in_parts_adds_up_and_a_wrong_answer_exits_with_1() {
    let cluster = Cluster::small();
    let workload = tiny_workload(EVERYTHING).replace("files = 8", "files = 80");
    std::fs::write(cluster.local("tiny.toml"), workload).unwrap();
    let run = "bench run tiny.toml --seed 7 --top /run --duration 2s --clients 3 --rate 300";
    cluster.fails(&format!("{run} --only load"), 1, "cannot begin the run");
    for part in ["1/2", "2/2"] {
        cluster.ok(&format!("{run} --only set-up --part {part}"));
    }
    let parts = [1, 2].map(|part| {
        let report = cluster.json(&format!("{run} --only load --part {part}/2"));
        std::fs::write(cluster.local(&format!("{part}.json")), report.to_string()).unwrap();
        report["ops"]["stat"]["count"].as_u64().unwrap()
    });
    let whole = cluster.json("bench merge 1.json 2.json");
    assert_clean(&whole);
    assert_eq!(whole["ops"]["stat"]["count"], parts[0] + parts[1]);
    assert_eq!(whole["clients"], 3);

    let sudden = "--cold-start --flood 3 --flood-after 1s --flood-for 1s";
    assert_clean(&cluster.json(&format!("{run} --only load {sudden}")));

    cluster.ok("rm -r /run/dir-1");
    let ended = cluster.run(&format!("{run} --only load --json"));
    let report: Value = serde_json::from_slice(&ended.stdout).unwrap();
    assert!(ended.code == Some(1) && report["wrong_answers"] != 0, "{ended:?}");
    cluster.fails("bench run tiny.toml --rate 0", 2, "the rate");
}
