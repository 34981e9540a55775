//! Every node is restarted in turn, as the guide says, and the main job notices nothing.

use std::time::{Duration, Instant};

use tidewater_bench::{Phase, Plan, Progress, Report, Stage, Workload};
use tidewater_dev::Signal;

use crate::harness::{Cluster, eventually};

const MAIN_JOB: &str = include_str!("../../../../workloads/main.toml");

/// The job is run this long again and again, until every node has been restarted under it.
const RUN: Duration = Duration::from_secs(12);

/// No restart begins this close to the end of a run.
const MARGIN: Duration = Duration::from_secs(2);

fn stop(cluster: &Cluster, name: &str) {
    cluster.dev.signal(name, Signal::TERM).unwrap();
    eventually("it has exited", || cluster.node(name).pid.is_none());
}

/// Runs the job once, and meanwhile restarts as many of the nodes that are `left` as there is time for.
fn restart_under_load(cluster: &Cluster, plan: &Plan, left: &mut Vec<String>) -> Report {
    let (file, progress) = (cluster.dev.cluster_file().unwrap(), Progress::default());
    std::thread::scope(|scope| {
        let job = scope.spawn(|| cluster.block_on(tidewater_bench::run(&file, plan, &progress)));
        eventually("the load has begun", || {
            job.is_finished() || progress.snapshot().phase >= Phase::WarmingUp
        });
        let began = Instant::now();
        while began.elapsed() < RUN - MARGIN
            && let Some(name) = left.pop()
        {
            stop(cluster, &name);
            cluster.start(&name);
            cluster.ok("admin wait-healthy --timeout 2m");
            eprintln!("{name} is healthy again at {:.1?}", began.elapsed());
        }
        job.join().unwrap().unwrap()
    })
}

#[test]
fn restarting_every_node_of_three_regions_fails_no_call() {
    let cluster =
        Cluster::up("--meta-nodes 3 --storage-nodes 4 --disks 1 --shards 16 --repair-grace 15m");
    let plan = |only| Plan {
        top: "/job".into(),
        seed: 1,
        warm_up: Some(Duration::ZERO),
        duration: RUN,
        rate: Some(3000.0),
        threads: 2.try_into().ok(),
        only: Some(only),
        ..Plan::new(Workload::parse(MAIN_JOB, 0.005).unwrap())
    };
    let file = cluster.dev.cluster_file().unwrap();
    cluster
        .block_on(tidewater_bench::run(&file, &plan(Stage::SetUp), &Progress::default()))
        .unwrap();
    let mut left: Vec<_> = cluster.dev.nodes().into_iter().rev().map(|node| node.name).collect();
    while !left.is_empty() {
        let report = restart_under_load(&cluster, &plan(Stage::Load), &mut left);
        let waits: Vec<_> = report.timeline.iter().map(|it| it.longest_wait_ms as u32).collect();
        eprintln!(
            "{:.0} calls/s; the longest wait of each second, in ms: {waits:?}",
            report.ops_per_s
        );
        assert!(report.audited && report.errors == 0 && report.wrong_answers == 0, "{report}");
    }
    cluster.ok("check --contents");
}

#[test]
fn a_node_that_is_stopped_has_handed_over_and_holds_up_the_next() {
    let cluster = Cluster::up("--regions 1 --meta-nodes 3 --storage-nodes 3 --disks 1 --shards 8");
    cluster.ok("admin wait-healthy --timeout 2m");
    let client = cluster.client("east");
    let leads_any = || {
        let status = cluster.block_on(client.status()).unwrap();
        let mut leaders = status.map.shards.groups().filter_map(|group| status.leader(group));
        leaders.any(|leader| status.map.nodes[&leader].name == "east-meta-1")
    };
    eventually("it leads something", leads_any);
    stop(&cluster, "east-meta-1");
    assert!(!leads_any(), "the others have yet to elect a successor");
    let log = std::fs::read_to_string(cluster.dev.log_file("east-meta-1")).unwrap();
    assert!(log.contains("leads nothing any more"), "{log}");
    cluster.fails("admin wait-healthy --timeout 3s", 75, "east-meta-1 does not answer");
    cluster.fails(
        "admin wait-healthy --timeout 3s --without east-meta-1",
        75,
        "cannot spare another",
    );
    cluster.start("east-meta-1");
    stop(&cluster, "east-storage-2");
    cluster.fails("admin wait-healthy --timeout 3s", 75, "east-storage-2 does not answer");
    cluster.start("east-storage-2");
    cluster.ok("admin wait-healthy --timeout 2m");
}
