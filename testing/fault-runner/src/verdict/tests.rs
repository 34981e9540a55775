//! Each check can fail: one violation at a time is planted in a record that is otherwise right.

use std::time::Duration;

use tidewater_client::{FsError, RegionId, Time, User};
use tidewater_simulator::history::{Answer, Data, Op, Outcome, Record};
use tidewater_simulator::model::Tree;
use tidewater_simulator::sharing::{self, Ending, Step, Way};

use super::Promise::{self, *};
use super::judge;
use crate::record::{AUDITOR, Fault, Game, Header, Line, Recorder, Round};

const EAST: u32 = 0;
const OTHER_EAST: u32 = 1;
const WEST: u32 = 2;
const WEST_MOUNT: u32 = 3;

/// Who calls what, and in which second. West is cut off from 100 to 120, and a node is dead from
/// 200 to 210.
const CALLS: &[(u64, u32, &str)] = &[
    (1, EAST, "mkdir /d"),
    (2, EAST, "mkdir /d/a"),
    (3, EAST, "put /d/x 1"),
    (4, OTHER_EAST, "ls -R /d"),
    (5, WEST, "ls -R /d"),
    (6, EAST, "mv /d/x /d/a/x"),
    (7, OTHER_EAST, "ls -R /d"),
    (8, WEST, "ls -R /d"),
    (9, WEST, "get /d/a/x"),
    (10, WEST, "ls -R /d"),
    (11, WEST_MOUNT, "ls /d/a"),
    (12, WEST_MOUNT, "ls /d/a"),
    (105, WEST, "put /d/y 2"),
    (106, WEST, "ls /d/a"),
    (121, EAST, "put /d/z 3"),
    (122, WEST, "put /d/w 4"),
    (123, WEST_MOUNT, "get /d/w"),
    (124, OTHER_EAST, "get /d/y"),
    (205, OTHER_EAST, "get /d/z"),
    (211, EAST, "rm /d/z"),
    (212, OTHER_EAST, "ls /d"),
    (213, WEST, "rm /d/w"),
    (214, WEST, "ls /d"),
    (300, AUDITOR, "ls -R /d"),
    (301, AUDITOR, "get /d/a/x"),
    (302, WEST, "ls /d"),
];

const REFUSED_AT_S: u64 = 105;

struct Trial(Round);

impl Trial {
    fn right(game: Game) -> Trial {
        let (mut round, mut tree) = (Round::new(game, "/d".into()), Tree::default());
        round.mounts.insert(WEST_MOUNT);
        for &(second, client, line) in CALLS {
            let (op, user, began) = (Op::from(line), User::ROOT, Duration::from_secs(second));
            let outcome = match second {
                REFUSED_AT_S => Outcome::Refused,
                _ => Outcome::Answered(Time(second), tree.apply(&user, &op)),
            };
            let region = RegionId([WEST, WEST_MOUNT].contains(&client).into());
            let ended = began + Duration::from_millis(500);
            round.calls.push(Record {
                client,
                region,
                primary: Some(RegionId::FIRST),
                user,
                op,
                began,
                ended,
                outcome,
            });
        }
        Trial(round)
    }

    fn at(&mut self, second: u64) -> &mut Record {
        self.0.calls.iter_mut().find(|call| call.began.as_secs() == second).unwrap()
    }

    fn answer(&mut self, second: u64, result: Result<Answer, FsError>) {
        self.at(second).outcome = Outcome::Answered(Time(second), result);
    }

    /// Gives one call the answer that an earlier one had, log time and all.
    fn repeat(&mut self, second: u64, earlier: u64) {
        self.at(second).outcome = self.at(earlier).outcome.clone();
    }

    /// Has a listing show the file both where it was and where it went.
    fn double(&mut self, second: u64) {
        let listings = [4, 7].map(|second| match self.at(second).result() {
            Some(Ok(Answer::Listing(listing))) => listing.clone(),
            other => panic!("{other:?} is no listing"),
        });
        self.answer(second, Ok(Answer::Listing(listings.into_iter().flatten().collect())));
    }
}

/// The promises that `records` break, each record being the rounds of one process.
fn broken(records: Vec<Vec<Line>>) -> Vec<Promise> {
    let dir = tempfile::tempdir().unwrap();
    let write = |(number, lines): (usize, Vec<Line>)| {
        let path = dir.path().join(number.to_string());
        let (recorder, regions) =
            (Recorder::create(&path).unwrap(), vec!["east".into(), "west".into()]);
        recorder
            .write(&Line::Header(Header {
                began_unix_s: 0.0,
                regions,
                region_grace: Duration::from_secs(15),
            }))
            .unwrap();
        lines.iter().for_each(|line| recorder.write(line).unwrap());
        path
    };
    let fault = |kind: &str, target: &str, began_unix_s, ended_unix_s| Fault {
        kind: kind.into(),
        target: target.into(),
        began_unix_s,
        ended_unix_s,
    };
    let faults = [
        fault(Fault::CUT, "west", 100.0, 120.0),
        fault("kill", "a node", 200.0, 210.0),
        fault("alone: Paused", "a node", 204.0, 206.0),
    ];
    let paths: Vec<_> = records.into_iter().enumerate().map(write).collect();
    judge(&paths, &faults).unwrap().promises.broken()
}

#[track_caller]
fn check(game: Game, plant: impl FnOnce(&mut Trial), expected: &[Promise]) {
    let mut trial = Trial::right(game);
    plant(&mut trial);
    assert_eq!(broken(vec![vec![Line::Round(trial.0), Line::End]]), expected);
}

fn data(number: u64, size: u64) -> Result<Answer, FsError> {
    Ok(Answer::Data(Some(Data { number, size })))
}

#[test]
fn a_right_record_passes() {
    check(Game::Ledger, |_| (), &[]);
    check(Game::Race, |_| (), &[]);
}

#[test]
fn p1_a_saved_file_is_gone_or_cannot_be_read() {
    check(Game::Ledger, |it| it.answer(301, Err(FsError::NotFound)), &[P1, P7]);
    check(Game::Ledger, |it| it.at(301).outcome = Outcome::RetryLater, &[P1]);
}

#[test]
fn p2_the_primary_is_stale_or_lists_a_file_twice() {
    for game in [Game::Ledger, Game::Race] {
        check(game, |it| it.repeat(7, 4), &[P2]);
        check(game, |it| it.double(7), &[P2, P7]);
    }
}

#[test]
fn p2_a_file_that_moves_raced_for_has_two_winners_or_none() {
    let with_rival = |outcome: Result<Answer, FsError>, plant: fn(&mut Trial)| {
        move |it: &mut Trial| {
            it.0.calls.retain(|call| call.began.as_secs() <= 7);
            (it.at(5).op, it.at(5).region) = ("mv /d/x /d/a/y".into(), RegionId::FIRST);
            it.answer(5, outcome);
            plant(it);
        }
    };
    check(Game::Claim, with_rival(Err(FsError::NotFound), |_| ()), &[]);
    check(Game::Claim, with_rival(Ok(Answer::Done), |_| ()), &[P2]);
    check(
        Game::Claim,
        with_rival(Err(FsError::NotFound), |it| it.answer(6, Err(FsError::NotFound))),
        &[P2],
    );
    check(Game::Claim, with_rival(Err(FsError::NotFound), |it| it.double(7)), &[P2]);
    check(Game::Claim, with_rival(Err(FsError::NotFound), |it| it.repeat(7, 4)), &[P2]);
}

#[test]
fn p3_a_file_has_wrong_or_too_few_bytes_or_a_hard_error() {
    check(Game::Ledger, |it| it.answer(9, Ok(Answer::Data(None))), &[P3, P7]);
    check(Game::Ledger, |it| it.answer(9, data(1, Data::MIN_SIZE)), &[P3, P7]);
    check(Game::Ledger, |it| it.0.surprises.push("EIO".into()), &[P3]);
    check(Game::Ledger, |it| it.at(9).outcome = Outcome::RetryLater, &[]);
}

#[test]
fn an_io_error_always_breaks_a_promise_and_is_a_loss_unless_the_purge_was_due() {
    let saved = Ending::Saved(sharing::Line { number: 1, padding: 0 });
    // The reader's region, the seconds of its read, and how another client's write ended.
    for (region, [began, ended], write, expected) in [
        (1, [105, 121], &saved, &[H4][..]),
        (1, [105, 121], &Ending::Failed, &[P1, H4]),
        (0, [105, 121], &saved, &[P1]),
        (1, [105, 114], &saved, &[P1]),
        (1, [131, 132], &saved, &[P1]),
    ] {
        let step = |region, [began, ended]: [u64; 2], ending| {
            let during = Duration::from_secs(began)..Duration::from_secs(ended);
            Step {
                client: began as u32,
                region: RegionId(region),
                way: Way::Follow,
                during,
                held: None,
                ending,
            }
        };
        let steps =
            vec![step(0, [101, 102], write.clone()), step(region, [began, ended], Ending::Gone)];
        assert_eq!(
            broken(vec![vec![Line::Sharing { dir: "/d".into(), steps }, Line::End]]),
            expected
        );
    }
    check(Game::Ledger, |it| it.0.gone.push(8), &[P3]);
}

#[test]
fn p4_a_retried_move_finds_its_file_gone() {
    check(Game::Ledger, |it| it.answer(6, Err(FsError::NotFound)), &[P1, P2, P4, P6, P7]);
}

#[test]
fn p5_a_region_that_is_cut_off_hangs_or_does_not_read() {
    check(Game::Race, |it| it.at(105).outcome = Outcome::Unknown, &[P5]);
    check(Game::Race, |it| it.at(105).ended = Duration::from_millis(120_500), &[P5]);
    check(Game::Race, |it| it.at(106).outcome = Outcome::RetryLater, &[P5]);
    check(Game::Race, |it| it.0.busy.push(12), &[P5]);
}

#[test]
fn p5_a_refused_write_takes_effect() {
    check(Game::Race, |it| it.answer(124, data(2, Data::MIN_SIZE + 2)), &[P2, P5, P7]);
}

#[test]
fn p6_a_fault_costs_an_answer_or_is_never_got_over() {
    check(Game::Ledger, |it| it.answer(205, Err(FsError::NotFound)), &[P2, P6, P7]);
    check(Game::Race, |it| it.at(214).outcome = Outcome::RetryLater, &[P6]);
}

#[test]
fn p7_another_region_shows_half_a_move_or_goes_back_in_time() {
    for game in [Game::Ledger, Game::Race] {
        check(game, |it| it.double(8), &[P7]);
        check(game, |it| it.repeat(10, 5), &[P7]);
        check(game, |it| it.repeat(8, 5), &[]);
    }
}

#[test]
fn p7_a_mount_goes_back_in_time_or_misses_a_write_of_its_region() {
    check(Game::Ledger, |it| it.answer(12, Ok(Answer::Listing([].into()))), &[P7]);
    check(Game::Ledger, |it| it.answer(123, Err(FsError::NotFound)), &[P7]);
}

#[test]
fn the_clock_of_another_record_orders_nothing_but_its_reads_are_checked() {
    let visit = |plant: fn(&mut Trial)| {
        let mut trial = Trial::right(Game::Visit);
        plant(&mut trial);
        trial.0.calls.retain(|call| call.client == OTHER_EAST && call.began.as_secs() < 10);
        for call in &mut trial.0.calls {
            call.began += Duration::from_secs(50);
            call.ended += Duration::from_secs(50);
        }
        let rounds = [Trial::right(Game::Ledger).0, trial.0];
        broken(rounds.map(|round| vec![Line::Round(round), Line::End]).into())
    };
    assert_eq!(visit(|_| ()), []);
    assert_eq!(visit(|it| it.double(7)), [P2, P7]);
}

#[test]
fn a_record_without_an_end_and_a_wrong_answer_to_the_main_job_fail() {
    assert_eq!(broken(vec![vec![]]), [Promise::Trial]);
    let report =
        Box::new(tidewater_bench::Report { wrong_answers: 1, audited: true, ..Default::default() });
    let main_job = Line::MainJob { began: Duration::ZERO, report };
    assert_eq!(broken(vec![vec![main_job, Line::End]]), [MainJob]);
}

#[test]
fn every_call_is_answered_while_only_one_node_is_in_trouble() {
    check(Game::Ledger, |it| it.at(205).outcome = Outcome::RetryLater, &[P6]);
}
