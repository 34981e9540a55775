//! Disks that only another voter can tell are old.

use super::cluster::Cluster;
use super::script::FIRST;
use crate::memory::Image;
use crate::node::Request;

/// Node 1 is paused while a spare machine runs it. The first half of the voters then take a write, and are killed.
/// Returns the others, which have been started again, and node 1, which has been resumed.
fn thaw_after_a_write_elsewhere(cluster: &mut Cluster) -> Vec<u32> {
    cluster.may_found = false;
    cluster.write("old");
    cluster.run(500);
    let server = cluster.server(1);
    let frozen = (server.process.take(), std::mem::take(&mut server.disks));
    cluster.start(1);
    cluster.wait(|cluster| cluster.status(1).caught_up);
    cluster.run(3000);

    let ids = cluster.ids();
    let (holders, others) = ids.split_at(ids.len() / 2 + 1);
    others.iter().for_each(|&id| cluster.kill(id));
    cluster.run(2000);
    cluster.write("precious");
    holders.iter().for_each(|&id| cluster.kill(id));
    cluster.run(100);
    let server = cluster.server(1);
    (server.process, server.disks) = frozen;
    others.iter().for_each(|&id| cluster.start(id));
    [others, &[1]].concat()
}

#[test]
fn a_paused_voter_that_has_run_elsewhere_stops_counting_and_remembers_that() {
    for voters in [3, 5] {
        let mut cluster = Cluster::of(voters);
        let ignorant = thaw_after_a_write_elsewhere(&mut cluster);
        cluster.expect_no_service(&ignorant);
        cluster.isolate(&[1]);
        cluster.start(1);
        assert!(!cluster.status(1).proven && cluster.status(1).seat.has_lost);
        cluster.cuts.clear();
        (2..=voters).filter(|id| !ignorant.contains(id)).for_each(|id| cluster.start(id));
        cluster.expect(1, &["old", "precious"]);
    }
}

#[test]
fn it_counts_again_without_a_restart_once_it_has_caught_up() {
    let mut cluster = Cluster::of(3);
    thaw_after_a_write_elsewhere(&mut cluster);
    cluster.start(2);
    cluster.run(5000);
    cluster.kill(2);
    cluster.run(2000);
    cluster.write("new");
    cluster.expect(1, &["old", "precious", "new"]);
}

#[test]
fn it_confirms_no_read_though_no_envelope_reaches_it() {
    let mut cluster = Cluster::of(3);
    thaw_after_a_write_elsewhere(&mut cluster);
    cluster.server(1).gets_no_envelopes = true;
    cluster.run(2000);
    let [thawed, other] =
        [1, 3].map(|id| cluster.process(id).shared.bulletin.presence.read(Clone::clone));
    assert!(cluster.status(1).proven && other.supersedes(tidewater_protocol::NodeId(1), &thawed));
    cluster.expect_no_service(&[1, 3]);
}

#[test]
fn a_majority_that_is_told_of_its_old_disks_waits_in_whatever_order_it_starts() {
    for order in [[3, 1, 2], [1, 2, 3], [1, 3, 2]] {
        let mut cluster = Cluster::of(3);
        cluster.write("old");
        let images = [1, 2].map(|id| (id, cluster.server(id).disks.image()));
        cluster.fill(5);
        cluster.run(1000);
        cluster.fill(1);
        cluster.run(1000);
        (1..=3).for_each(|id| cluster.kill(id));
        cluster.run(100);
        for (id, image) in images {
            cluster.cut_power(id);
            cluster.server(id).disks.restore_whole(image);
        }
        // The first hears all the others before the second has been told.
        cluster.cuts.extend([(2, 3), (3, 2)]);
        for id in order {
            cluster.start(id);
            cluster.run(1000);
        }
        cluster.cuts.clear();
        cluster.expect_no_service(&[1, 2, 3]);
        (1..=3).for_each(|id| cluster.start(id));
        cluster.expect_no_service(&[1, 2, 3]);
        cluster.ask(1, Request::Vouch);
        cluster.write("new");
    }
}

#[test]
fn a_loss_that_the_operator_has_accepted_does_not_stop_the_set_when_a_third_voter_tells_of_it() {
    let mut cluster = Cluster::of(3);
    for _ in 0..3 {
        (1..=3).for_each(|id| cluster.cut_power(id));
        (1..=3).for_each(|id| cluster.start(id));
        cluster.run(3000);
    }
    (1..=3).for_each(|id| cluster.kill(id));
    cluster.run(100);
    cluster.witness = Default::default();
    for id in [1, 2] {
        cluster.server(id).disks.restore_whole(Image::default());
        cluster.cut_power(id);
        cluster.start(id);
    }
    cluster.run(1000);
    [1, 2].into_iter().for_each(|id| cluster.ask(id, Request::Vouch));
    cluster.write("new");
    cluster.start(3);
    cluster.run(5000);
    assert!(cluster.leader_of(FIRST).is_some());
    cluster.expect(1, &["new"]);
}
