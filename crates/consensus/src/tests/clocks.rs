//! Cluster time, when wall clocks are wrong.

use std::time::Duration;

use tidewater_protocol::Time;

use super::cluster::{Cluster, EPOCH, placement};

const YEAR_S: i64 = 365 * 24 * 60 * 60;

/// How far `time` is ahead of the true time, to the nearest second.
fn error_s(cluster: &Cluster, time: Time) -> i64 {
    let truth = EPOCH + Duration::from_millis(cluster.now_ms);
    ((time.0 as i64 - truth.0 as i64) as f64 / 1e9).round() as i64
}

/// The errors of a node's clock, and of the wall time that it takes for agreed.
fn errors_s(cluster: &mut Cluster, id: u32) -> (i64, Option<i64>) {
    let shared = cluster.process(id).shared.clone();
    let _virtual_time = cluster.runtime.enter();
    let agreed = shared.clock.agreed_wall_time();
    (error_s(cluster, shared.clock.now()), agreed.map(|time| error_s(cluster, time)))
}

#[test]
fn one_wrong_clock_moves_nothing_even_at_its_start() {
    for wall_error_s in [YEAR_S, -YEAR_S] {
        let mut cluster = Cluster::plan(placement(1, &[1, 2, 3], &[4]), 1, 0);
        // A learner's clock does not count, so it cannot second a voter's.
        for id in [1, 4] {
            cluster.server(id).wall_error_s = wall_error_s;
            cluster.start(id);
        }
        cluster.run(1000);
        (2..=3).for_each(|id| cluster.start(id));
        let time = cluster.write("line");
        assert_eq!(error_s(&cluster, time), 0);
        (1..=4).for_each(|id| assert_eq!(errors_s(&mut cluster, id), (0, Some(0))));
    }
}

#[test]
fn time_follows_most_clocks_forward_and_never_back() {
    let mut cluster = Cluster::of(3);
    for (wall_error_s, expected) in [(60, (60, Some(60))), (-60, (60, Some(-60)))] {
        (1..=2).for_each(|id| cluster.server(id).wall_error_s = wall_error_s);
        cluster.run(500);
        (1..=3).for_each(|id| assert_eq!(errors_s(&mut cluster, id), expected));
    }
}

#[test]
fn a_node_that_is_alone_knows_no_wall_time_and_starts_from_its_log() {
    let mut cluster = Cluster::of(3);
    let written = cluster.write("line");
    cluster.run(10);
    (1..=3).for_each(|id| cluster.cut_power(id));
    cluster.server(1).wall_error_s = -YEAR_S;
    cluster.start(1);
    cluster.run(200);
    assert_eq!(errors_s(&mut cluster, 1), (0, None));
    let shared = cluster.process(1).shared.clone();
    let _virtual_time = cluster.runtime.enter();
    assert!(shared.clock.now() > written);
}
