//! Cluster time and dates, when wall clocks are wrong and when nodes are down.

use tidewater_protocol::Time;

use super::cluster::{Cluster, EPOCH, placement};

const YEAR_S: i64 = 365 * 24 * 60 * 60;

fn nearest_s(ns: i64) -> i64 {
    (ns as f64 / 1e9).round() as i64
}

fn now(cluster: &mut Cluster, id: u32) -> Time {
    let shared = cluster.process(id).shared.clone();
    let _virtual_time = cluster.runtime.enter();
    shared.clock.now()
}

/// How far a node's clock has moved since `then`.
fn age_s(cluster: &mut Cluster, id: u32, then: Time) -> i64 {
    nearest_s(now(cluster, id).0 as i64 - then.0 as i64)
}

/// How far the bounds that a node has on the date are ahead of the truth.
fn date_errors_s(cluster: &mut Cluster, id: u32) -> Option<[i64; 2]> {
    let (lowest, highest) = cluster.process(id).shared.clock.wall_offsets()?.into_inner();
    let (now, truth_ns) = (now(cluster, id), EPOCH.0 + cluster.now_ms as i64 * 1_000_000);
    Some([lowest, highest].map(|offset| nearest_s(offset.date_of(now).0 - truth_ns)))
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
        assert!(time.0 <= cluster.now_ms * 1_000_000);
        cluster.run(200);
        (1..=4).for_each(|id| assert_eq!(date_errors_s(&mut cluster, id), Some([0, 0])));
    }
}

#[test]
fn dates_follow_most_clocks_either_way_and_time_follows_none() {
    let mut cluster = Cluster::of(3);
    for wall_error_s in [YEAR_S, -YEAR_S, 0] {
        let then = now(&mut cluster, 1);
        (1..=2).for_each(|id| cluster.server(id).wall_error_s = wall_error_s);
        cluster.run(2000);
        for id in 1..=3 {
            assert_eq!(age_s(&mut cluster, id, then), 2);
            assert_eq!(date_errors_s(&mut cluster, id), Some([wall_error_s; 2]));
        }
    }
}

#[test]
fn two_clocks_that_disagree_only_bound_the_date() {
    let mut cluster = Cluster::of(3);
    cluster.cut_power(3);
    cluster.server(2).wall_error_s = -YEAR_S;
    cluster.run(1000);
    assert_eq!(date_errors_s(&mut cluster, 1), Some([-YEAR_S, 0]));
}

#[test]
fn a_node_that_is_alone_knows_no_date_and_starts_from_its_log() {
    let mut cluster = Cluster::of(3);
    let written = cluster.write("line");
    cluster.run(10);
    (1..=3).for_each(|id| cluster.cut_power(id));
    cluster.server(1).wall_error_s = -YEAR_S;
    cluster.start(1);
    cluster.run(200);
    assert_eq!(date_errors_s(&mut cluster, 1), None);
    assert!(now(&mut cluster, 1) >= written);
    assert_eq!(age_s(&mut cluster, 1, written), 0);
}

#[test]
fn an_outage_does_not_count_though_a_voter_and_a_learner_stay_up() {
    let mut cluster = Cluster::plan(placement(1, &[1, 2, 3], &[4]), 1, 0);
    (1..=4).for_each(|id| cluster.start(id));
    let written = cluster.write("line");
    (2..=3).for_each(|id| cluster.cut_power(id));
    cluster.run(60_000);
    (2..=3).for_each(|id| cluster.start(id));
    cluster.run(5000);
    for id in 1..=4 {
        assert!((5..=7).contains(&age_s(&mut cluster, id, written)));
        assert_eq!(date_errors_s(&mut cluster, id), Some([0, 0]));
    }
}
