//! Entries whose rows are only on the disk, and groups that a reader keeps locked.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use super::cluster::{Cluster, placement};
use super::script::{FIRST, poll};

fn two_groups_on_disks_that_wait() -> Cluster {
    let mut cluster = Cluster::plan(placement(1, &[1], &[]), 2, 0);
    cluster.server(1).disks.set_slow(true);
    cluster.start(1);
    cluster.groups.clone().into_iter().for_each(|group| _ = cluster.write_to(group, "first"));
    cluster
}

#[test]
fn a_row_is_fetched_with_no_lock_held_and_other_groups_do_not_wait_for_it() {
    let mut cluster = two_groups_on_disks_that_wait();
    let (shared, reads) = (cluster.process(1).shared.clone(), Arc::new(AtomicUsize::new(0)));
    let counted = reads.clone();
    cluster.server(1).disks.on_read(move |key| {
        if key.ends_with(b"?cold") {
            assert!(!shared.group(FIRST).unwrap().contents.is_locked());
            counted.fetch_add(1, Relaxed);
        }
        Ok(())
    });
    cluster.server(1).are_reads_stuck = true;
    let [before, mut cold, after] =
        ["before", "?cold", "after"].map(|it| cluster.propose(1, FIRST, it));
    let other = cluster.propose(1, cluster.groups[1], "other");
    assert!(cluster.answer(before).is_ok() && cluster.answer(other).is_ok());
    cluster.run(1000);
    assert!(poll(&mut cold).is_none());
    assert_eq!(cluster.held(1, FIRST).unwrap(), ["first", "before"]);

    cluster.server(1).are_reads_stuck = false;
    assert!(cluster.answer(cold).is_ok() && cluster.answer(after).is_ok());
    assert_eq!(reads.load(Relaxed), 1);
    cluster.cut_power(1);
    cluster.start(1);
    cluster.expect(1, &["first", "before", "?cold", "after"]);
}

/// All of this runs on one thread, so a driver that waited for the lock would never return.
#[test]
fn the_driver_goes_on_while_a_reader_has_a_group_and_flushes_that_afterwards() {
    for has_later_entry in [false, true] {
        let mut cluster = two_groups_on_disks_that_wait();
        cluster.run(1000);
        cluster.write("flushed");
        cluster.write("unflushed");
        let (shared, keys) =
            (cluster.process(1).shared.clone(), cluster.server(1).disks.stored_keys());
        let reader = shared.group(FIRST).unwrap().contents.read();
        cluster.server(1).are_reads_stuck = true;
        let later = has_later_entry.then(|| cluster.propose(1, FIRST, "later"));
        cluster.write_to(cluster.groups[1], "other");
        cluster.run(2000);
        assert_eq!(cluster.server(1).disks.stored_keys(), keys + 1);

        drop(reader);
        cluster.server(1).are_reads_stuck = false;
        assert!(later.is_none_or(|later| cluster.answer(later).is_ok()));
        cluster.run(1000);
        assert_eq!(cluster.server(1).disks.stored_keys(), keys + 2 + usize::from(has_later_entry));
    }
}
