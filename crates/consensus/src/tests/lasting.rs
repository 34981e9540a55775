//! A learner whose log is stuck goes on applying, and promises nothing by that.

use std::sync::atomic::Ordering::Relaxed;

use tidewater_protocol::Time;
use tokio::sync::oneshot;

use super::cluster::{Cluster, placement};
use super::script::FIRST;
use crate::Limits;
use crate::message::Message;
use crate::node::Request;

const LEARNER: u32 = 4;

/// Returns the time of a line that the learner has synced, and a sealed time after one that it has only applied.
fn learner_ahead_of_its_log() -> (Cluster, Time, Time) {
    let mut cluster = Cluster::found(placement(1, &[1, 2, 3], &[LEARNER]), 1, Limits::default());
    cluster.server(LEARNER).has_tide_mark = true;
    cluster.start(LEARNER);
    let ([leader], synced) = (cluster.cast(), cluster.write("synced"));
    cluster.run(1000);
    cluster.server(LEARNER).is_log_stuck = true;
    cluster.tape = Some(Vec::new());
    let sealed = cluster.write("applied").next();
    cluster.ask(leader, Request::Seal(sealed));
    cluster.run(100);
    assert_eq!(cluster.held(LEARNER, FIRST).unwrap(), ["synced", "applied"]);
    (cluster, synced, sealed)
}

fn raise_mark(cluster: &mut Cluster, time: Time) {
    cluster.process(LEARNER).shared.tide_mark_ns.store(time.0, Relaxed);
}

#[test]
fn it_shows_no_time_beyond_its_log_until_the_tide_mark_has_passed_that() {
    let (mut cluster, synced, sealed) = learner_ahead_of_its_log();
    assert_eq!(cluster.shown_time(LEARNER, FIRST), Some(synced));
    raise_mark(&mut cluster, sealed);
    assert_eq!(cluster.shown_time(LEARNER, FIRST), Some(sealed));
}

#[test]
fn its_safe_time_acknowledgements_extent_and_store_all_go_by_its_log() {
    let (mut cluster, synced, sealed) = learner_ahead_of_its_log();
    raise_mark(&mut cluster, sealed);
    cluster.run(2000);
    let unsynced = cluster.status(LEARNER).applied;
    assert_eq!(cluster.process(LEARNER).shared.safe_time(FIRST), synced);
    let (reply, mut extents) = oneshot::channel();
    cluster.ask(LEARNER, Request::Extents(sealed, reply));
    let extent = extents.try_recv().unwrap().remove(&FIRST).unwrap();
    assert_eq!((extent.reach, extent.kept.1), (synced, unsynced - 1));
    let tape = cluster.tape.take().unwrap();
    let mut sent = tape.iter().filter(|it| it.from == LEARNER).flat_map(|it| it.messages());
    assert!(
        !sent.any(|(_, it)| matches!(it, Message::Accepted { at, .. } if at.index >= unsynced))
    );

    cluster.isolate(&[LEARNER]);
    cluster.cut_power(LEARNER);
    cluster.start(LEARNER);
    assert_eq!(cluster.held(LEARNER, FIRST).unwrap(), ["synced"]);
    assert_eq!(cluster.process(LEARNER).shared.safe_time(FIRST), synced);
}

#[test]
fn they_follow_once_the_log_is_written() {
    let (mut cluster, _, sealed) = learner_ahead_of_its_log();
    cluster.server(LEARNER).is_log_stuck = false;
    cluster.wait(|cluster| cluster.process(LEARNER).shared.safe_time(FIRST) >= sealed);
    cluster.isolate(&[LEARNER]);
    cluster.cut_power(LEARNER);
    cluster.start(LEARNER);
    assert!(cluster.shown_time(LEARNER, FIRST) >= Some(sealed));
}
