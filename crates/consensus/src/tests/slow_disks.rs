//! One disk that is slower than the others.

use super::cluster::Cluster;
use super::script::FIRST;

/// Less than it takes for a node to hand its groups over.
const SLOW_MS: u64 = 900;

#[test]
fn neither_a_proposer_nor_a_reader_waits_for_its_own_node_s_disk() {
    for slow in 0..2 {
        let mut cluster = Cluster::of(3);
        let id = cluster.cast::<3>()[slow];
        cluster.server(id).disk_delay_ms = SLOW_MS;
        let began_ms = cluster.now_ms;
        cluster.write("a");
        assert_eq!(cluster.read(id).unwrap(), ["a"]);
        assert!(cluster.now_ms - began_ms < 50);
    }
}

#[test]
fn a_state_that_was_flushed_ahead_of_its_log_is_kept_and_its_voter_still_counts() {
    let mut cluster = Cluster::of(3);
    let [leader, slow, _] = cluster.cast();
    cluster.server(slow).is_log_stuck = true;
    cluster.write("a");
    cluster.run(SLOW_MS);
    cluster.kill(slow);
    cluster.kill(leader);

    cluster.server(slow).is_log_stuck = false;
    cluster.start(slow);
    assert_eq!(cluster.held(slow, FIRST).unwrap(), ["a"]);
    cluster.write("b");
    cluster.expect(slow, &["a", "b"]);
}
