//! Each checker accepts a good history made by hand, and rejects it once one answer is spoiled.

use std::time::Duration;

use tidewater_protocol::{FsError, RegionId, Time, User};
use tidewater_simulator::check::{self, Violation};
use tidewater_simulator::history::{Answer, Data, Kind, Op, Outcome, Record, Stat};

const DATA: Data = Data { number: 1, size: 8 };
const FILE: Stat =
    Stat { kind: Kind::File, size: 8, mode: 0o644, uid: 0, gid: 0, chosen_mtime_ns: None };

/// Clients 0 to 9 are in the primary, and the others in another region.
fn call(client: u32, during_s: (u64, u64), op: Op, outcome: Outcome) -> Record {
    let (began, ended) = (Duration::from_secs(during_s.0), Duration::from_secs(during_s.1));
    let region = RegionId((client / 10) as u8);
    Record {
        client,
        region,
        primary: Some(RegionId::FIRST),
        user: User::ROOT,
        op,
        began,
        ended,
        outcome,
    }
}

fn put(path: &str) -> Op {
    Op::Save { path: path.into(), data: DATA, mode: 0o644, replace: false }
}

fn mv(from: &str, to: &str) -> Op {
    Op::Move { from: from.into(), to: to.into(), replace: true }
}

fn get(path: &str) -> Op {
    Op::Get { path: path.into() }
}

fn ls() -> Op {
    Op::List { path: "/".into(), recursive: true }
}

fn done(time: u64) -> Outcome {
    Outcome::Answered(Time(time), Ok(Answer::Done))
}

fn found(time: u64) -> Outcome {
    Outcome::Answered(Time(time), Ok(Answer::Data(Some(DATA))))
}

fn missing(time: u64) -> Outcome {
    Outcome::Answered(Time(time), Err(FsError::NotFound))
}

fn listed(time: u64, names: &[&str]) -> Outcome {
    let listing = names.iter().map(|&name| (name.into(), Some(FILE))).collect();
    Outcome::Answered(Time(time), Ok(Answer::Listing(listing)))
}

/// Checks `history`, and then that `checker` rejects it with each bad outcome of its last call.
#[track_caller]
fn check(
    checker: fn(&[Record]) -> Result<(), Violation>,
    history: &[Record],
    bad_outcomes: &[Outcome],
) {
    check::all(history).unwrap();
    for bad in bad_outcomes {
        let mut spoiled = history.to_vec();
        let last = spoiled.last_mut().unwrap();
        last.outcome = bad.clone();
        let culprit = last.to_string();
        let violation = checker(&spoiled).expect_err(&culprit);
        assert!(violation.0.contains(&culprit), "{violation} does not blame {culprit}");
    }
}

#[test]
fn a_stale_or_garbled_read_in_the_primary() {
    let history = [call(0, (0, 1), put("/x"), done(10)), call(1, (1, 2), get("/x"), found(10))];
    let garbled = Outcome::Answered(Time(10), Ok(Answer::Data(None)));
    check(check::linearizable, &history, &[missing(9), garbled]);
}

#[test]
fn a_write_that_is_applied_twice() {
    let history = [
        call(0, (0, 9), put("/x"), done(10)),
        call(1, (1, 2), mv("/x", "/y"), done(20)),
        call(1, (10, 11), ls(), listed(30, &["y"])),
    ];
    check(check::linearizable, &history, &[listed(30, &["x", "y"])]);
}

#[test]
fn a_refused_write_that_appears() {
    let history =
        [call(10, (0, 1), put("/x"), Outcome::Refused), call(0, (5, 6), get("/x"), missing(10))];
    check(check::linearizable, &history, &[found(10)]);
    check(check::one_timeline, &history, &[found(10)]);
}

#[test]
fn an_unknown_write_may_appear_late_but_not_vanish() {
    let history = [
        call(0, (0, 1), put("/never"), Outcome::Unknown),
        call(0, (1, 2), put("/x"), Outcome::Unknown),
        call(1, (3, 4), get("/x"), missing(10)),
        call(1, (5, 6), get("/x"), found(20)),
        call(1, (7, 8), ls(), listed(30, &["x"])),
    ];
    check(check::linearizable, &history, &[listed(30, &[])]);
    check(check::one_timeline, &history, &[listed(30, &[])]);
}

#[test]
fn a_listing_that_misses_what_finished_before_it() {
    let history = [
        call(0, (0, 1), put("/x"), done(10)),
        call(0, (2, 5), put("/y"), done(20)),
        call(1, (3, 4), ls(), listed(15, &["x"])),
    ];
    check(check::linearizable, &history, &[listed(5, &[]), listed(15, &["x", "z"])]);
}

#[test]
fn a_listing_that_shows_a_save_without_an_earlier_one() {
    let list = Op::List { path: "/".into(), recursive: false };
    let history = [
        call(0, (1, 2), put("/x"), done(10)),
        call(0, (3, 4), put("/y"), done(20)),
        call(1, (0, 5), list, listed(20, &["x", "y"])),
    ];
    check(check::linearizable, &history, &[listed(20, &["y"])]);
}

#[test]
fn a_move_that_blames_its_target_though_its_source_fails_first() {
    let not_a_directory = Outcome::Answered(Time(10), Err(FsError::NotDirectory));
    let history =
        [call(0, (0, 1), put("/x"), done(10)), call(0, (2, 3), mv("/a/y", "/x/y"), missing(10))];
    check(check::linearizable, &history, &[not_a_directory]);
}

#[test]
fn a_listing_that_shows_half_a_move() {
    for reader in [1, 10] {
        let history = [
            call(0, (0, 1), put("/x"), done(10)),
            call(0, (2, 5), mv("/x", "/y"), done(20)),
            call(reader, (3, 4), ls(), listed(20, &["y"])),
        ];
        let torn = [listed(20, &["x", "y"]), listed(20, &[]), listed(19, &["y"])];
        check(check::one_timeline, &history, &torn);
    }
}

#[test]
fn a_client_that_goes_back_in_time() {
    let read = [call(0, (0, 1), put("/x"), done(10)), call(10, (2, 3), get("/x"), found(10))];
    let again = call(10, (3, 4), get("/x"), found(10));
    check(check::never_back_in_time, &[&read[..], &[again]].concat(), &[missing(9)]);
    let write = call(10, (3, 4), put("/y"), done(11));
    check(check::never_back_in_time, &[&read[..], &[write]].concat(), &[done(10)]);
}

#[test]
fn a_closed_file_that_its_own_region_does_not_show() {
    let history = [
        call(10, (0, 1), put("/x"), done(10)),
        call(20, (2, 3), get("/x"), missing(9)),
        call(11, (2, 3), get("/x"), found(10)),
    ];
    check(check::closed_is_visible, &history, &[missing(9)]);
}

/// What seed 515503 recorded at 8a001f2: 621 calls, of which 26 are writes of unknown outcome.
/// Three of those remove `/x`, and only the first began in time to explain that `/x` was missed.
fn many_unknown_writes() -> Vec<Record> {
    let lines = include_str!("histories/many-unknown-writes.jsonl").lines();
    lines.map(|line| serde_json::from_str(line).unwrap()).collect()
}

#[test]
fn a_history_with_many_unknown_writes_is_decided() {
    check::all(&many_unknown_writes()).unwrap();
}

/// A client that is not told the outcome of a write makes no history wrong.
#[test]
fn that_history_is_still_decided_with_every_tenth_outcome_forgotten() {
    for first in 0..10 {
        let mut history = many_unknown_writes();
        let writes = history.iter_mut().filter(|it| it.op.is_write() && it.time().is_some());
        writes.skip(first).step_by(10).for_each(|write| write.outcome = Outcome::Unknown);
        check::all(&history).unwrap();
    }
}

#[test]
fn an_unknown_write_explains_nothing_that_ended_before_it_began() {
    let rm = || Op::Remove { path: "/x".into() };
    let history = [
        call(0, (0, 1), put("/x"), done(10)),
        call(2, (4, 5), rm(), Outcome::Unknown),
        call(0, (2, 3), get("/x"), found(20)),
    ];
    check(check::linearizable, &history, &[missing(20)]);
}

/// Nothing calls for `/hidden` until the end, when a later write has long been guessed.
#[test]
fn an_unknown_write_may_show_only_after_a_later_one_has() {
    let unseen = |number| call(0, (0, 1), put(&format!("/unseen{number}")), Outcome::Unknown);
    let mut history: Vec<_> = (0..60).map(unseen).collect();
    history.insert(30, call(0, (0, 1), put("/d/hidden"), Outcome::Unknown));
    history.extend([
        call(1, (0, 1), "mkdir /d".into(), done(1)),
        call(1, (2, 3), mv("/d", "/e"), done(2)),
        call(1, (4, 5), put("/later"), Outcome::Unknown),
    ]);
    history.extend((6..900).map(|at| call(2, (at, at + 1), get("/later"), found(at))));
    history.push(call(2, (900, 901), get("/e/hidden"), found(900)));
    check::one_timeline(&history).unwrap();
}
