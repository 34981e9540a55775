//! One disk that is slower than the others, or that fails.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tidewater_protocol::{NodeId, RpcError};

use super::cluster::{Cluster, Server, TINY, placement};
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

#[test]
fn half_an_entry_is_neither_flushed_nor_shown_before_the_node_hears_of_the_fault() {
    let mut cluster = Cluster::found(placement(1, &[1, 2, 3], &[]), 1, TINY);
    let [_, failing, _] = cluster.cast();
    // The second line comes too soon after the first to be flushed, so a flush will be due.
    for lines in [&["a"][..], &["a", "b"]] {
        cluster.write(lines[lines.len() - 1]);
        cluster.expect(failing, lines);
        cluster.run(20);
    }
    let shared = cluster.process(failing).shared.clone();
    let shown = shared.group(FIRST).unwrap();
    shown.contents.write().as_mut().unwrap().machine.is_doomed = true;
    cluster.server(failing).batch_delay_ms = SLOW_MS;
    cluster.write("c");
    cluster.wait(|cluster| cluster.server(failing).fault.is_some());

    cluster.server(failing).batch_delay_ms = 0;
    cluster.start(failing);
    cluster.expect(failing, &["a", "b", "c"]);
    assert_eq!(shown.read(|ledger, _, _| ledger.count), Err(RpcError::NotHere));
}

#[test]
fn a_node_whose_log_or_store_hangs_leads_nothing_and_says_so_until_its_disk_is_back() {
    for is_log in [true, false] {
        let mut cluster = Cluster::of(3);
        let [sick] = cluster.cast();
        let server = cluster.server(sick);
        (server.is_log_stuck, server.is_store_stuck) = (is_log, !is_log);
        cluster.write("a");
        cluster.run(12_000);
        assert!(cluster.leader_of(FIRST).is_some_and(|leader| leader != sick));
        assert!(cluster.status(sick).is_disk_hung);

        let server = cluster.server(sick);
        (server.is_log_stuck, server.is_store_stuck) = (false, false);
        cluster.write("b");
        cluster.expect(sick, &["a", "b"]);
        assert!(!cluster.status(sick).is_disk_hung);
    }
}

#[test]
fn so_does_one_whose_store_hangs_on_a_read_even_if_it_was_elected_so() {
    for was_leading in [true, false] {
        // With these limits every batch goes to another thread. A driver that hangs simply falls silent.
        let mut cluster = Cluster::found(placement(1, &[1, 2, 3], &[]), 1, TINY);
        let [first, _, successor] = cluster.cast();
        let sick = if was_leading { first } else { successor };
        cluster.server(sick).are_reads_stuck = true;
        if was_leading {
            drop(cluster.propose(first, FIRST, "a"));
        } else {
            cluster.write("a");
            cluster.kill(first);
            cluster.wait(|cluster| cluster.status(sick).seat.leader == Some(NodeId(sick)));
            cluster.start(first);
        }
        cluster.run(12_000);
        assert!(cluster.leader_of(FIRST).is_some_and(|leader| leader != sick));
        assert!(cluster.status(sick).is_disk_hung);
        cluster.write("b");

        cluster.server(sick).are_reads_stuck = false;
        cluster.expect(sick, &["a", "b"]);
        cluster.wait(|cluster| !cluster.status(sick).is_disk_hung);
    }
}

/// Keeps a group busy for three minutes while `slow_down` sets every server's delays, and counts its elections.
fn elections_while(slow_down: impl Fn(&mut Server, &mut StdRng)) -> u64 {
    let mut cluster = Cluster::found(placement(1, &[1, 2, 3], &[]), 1, TINY);
    let ([first], mut rng) = (cluster.cast(), StdRng::seed_from_u64(0));
    let term = cluster.status(first).seat.term;
    for round in 0..1800 {
        for id in cluster.ids() {
            slow_down(cluster.server(id), &mut rng);
        }
        if let Some(leader) = cluster.leader_of(FIRST) {
            drop(cluster.propose(leader, FIRST, &format!("line {round}")));
        }
        cluster.run(100);
    }
    cluster.status(first).seat.term - term
}

#[test]
fn the_leader_stays_if_every_log_is_slow_now_and_then() {
    assert_eq!(elections_while(|server, rng| server.disk_delay_ms = rng.random_range(50..800)), 0);
}

#[test]
fn leadership_does_not_go_round_if_every_batch_takes_seconds() {
    for delay_ms in [4_000, 12_000] {
        // The first slow batch may find the others still willing.
        assert!(elections_while(|server, _| server.batch_delay_ms = delay_ms) <= 1);
    }
}

/// The third voter is unwilling for as long as it has no route to the learner, or a slow disk.
#[test]
fn a_leader_that_hangs_on_a_read_hands_over_though_only_one_voter_is_willing() {
    for has_slow_disk in [false, true] {
        let mut cluster = Cluster::found(placement(1, &[1, 2, 3], &[4]), 1, TINY);
        let [sick, unwilling, successor] = cluster.cast();
        match has_slow_disk {
            true => cluster.server(unwilling).is_log_stuck = true,
            false => cluster.cuts.extend([(unwilling, 4), (4, unwilling)]),
        }
        cluster.write("a");
        cluster.run(3000);
        cluster.server(sick).are_reads_stuck = true;
        drop(cluster.propose(sick, FIRST, "b"));
        cluster.run(12_000);
        assert_eq!(cluster.leader_of(FIRST), Some(successor));
        cluster.write("c");
    }
}

#[test]
fn a_voter_whose_log_hangs_does_not_keep_the_others_from_electing() {
    let founders = super::cluster::placement(1, &[1, 2, 3], &[]);
    let mut cluster = Cluster::found(founders, 64, Default::default());
    cluster.server(1).is_log_stuck = true;
    cluster.kill(2);
    cluster.run(20_000);
    cluster.start(2);
    cluster.run(6000);
    assert!(cluster.groups.iter().all(|&group| cluster.leader_of(group).is_some()));
}

#[test]
fn logs_that_are_out_of_room_are_given_no_entry_that_would_stop_reads() {
    for first_full in 0..2 {
        let mut cluster = Cluster::of(3);
        let voters = cluster.cast::<3>();
        cluster.write("a");
        voters[first_full..].iter().for_each(|&id| cluster.process(id).node.handle_room(true));
        cluster.run(500);
        voters[first_full..].iter().for_each(|&id| cluster.server(id).is_log_stuck = true);
        let [leader] = cluster.cast();
        let refused = cluster.propose(leader, FIRST, "b");
        assert_eq!(cluster.answer(refused), Err(RpcError::Busy));
        cluster.run(20_000);
        voters.into_iter().for_each(|id| cluster.expect(id, &["a"]));
    }
}

#[test]
fn a_leader_that_alone_is_out_of_room_hands_over() {
    let mut cluster = Cluster::of(3);
    let [leader] = cluster.cast();
    cluster.process(leader).node.handle_room(true);
    cluster.write("a");
    assert_ne!(cluster.cast(), [leader]);
}

/// Syncs of 1.8 s, of the log and then of the mark.
const CRAWL_MS: u64 = 3600;

#[test]
fn a_set_whose_disks_all_crawl_at_once_keeps_its_leader_and_can_elect_another() {
    for seed in 0..8 {
        let mut cluster = Cluster::found(placement(1, &[1, 2, 3], &[]), 1, Default::default());
        let [leader] = cluster.cast();
        cluster.run(1000 + 130 * seed);
        let term = cluster.status(leader).seat.term;
        cluster.ids().into_iter().for_each(|id| cluster.server(id).disk_delay_ms = CRAWL_MS);
        for line in ["a", "b"] {
            let proposed = cluster.propose(leader, FIRST, line);
            cluster.run(3 * CRAWL_MS);
            assert!(cluster.answer(proposed).is_ok());
        }
        assert_eq!(cluster.status(leader).seat.term, term);

        cluster.kill(leader);
        cluster.run(60_000);
        let successor = cluster.leader_of(FIRST).expect("no leader was elected");
        assert_eq!(cluster.read(successor).unwrap(), ["a", "b"]);
    }
}
