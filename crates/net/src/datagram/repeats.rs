//! When a call that has not been answered is sent again.
//!
//! The timeout is TCP's (RFC 6298), with a far lower floor, so a lost packet costs a few round trips. But a crowd that
//! repeated every late call so soon would feed each overload. So early repeats have a budget, which answers refill.
//! That does not hold back a crowd of quiet clients, each of which has saved up its own. So a quiet client repeats early only
//! once it has lost a packet. A repeat that is answered twice shows that it had not, as a duplicate SACK does in TCP.
//! A later repeat needs evidence that the packet is lost and not queued: something has come from the server since.

use std::time::Duration;

/// The least that a call waits beyond the usual round trip. A read that has lost a packet still ends within its bound of 10 ms.
const MIN_SLACK: Duration = Duration::from_millis(5);

/// The same for a quiet client that knows of no loss. By then a server has either served a call or deferred it.
const QUIET_SLACK: Duration = Duration::from_millis(50);

/// A loss is remembered for this many answers. So at any rate of loss, under 0.1% of the calls wait for [`QUIET_SLACK`].
const ANSWERS_AFTER_LOSS: u16 = 512;

/// It takes this many answers to earn an early repeat, so those add at most an eighth to a server's load.
const ANSWERS_PER_REPEAT: u32 = 8;

/// How many early repeats a client can save up, and how many one call may use. With 12 and no limit, a crowd did not get
/// over a leader's death in `simulated/overload.rs`.
const MAX_SAVED_REPEATS: u32 = 4;
const EARLY_REPEATS: u8 = 2;

/// From this age on a call is looked at this often, and may be repeated. The gaps between its repeats begin at this too, and
/// double up to the second figure.
const LATE: Duration = Duration::from_millis(100);
const MAX_REPEAT_GAP: Duration = Duration::from_millis(400);

/// A call goes over the connection, where it costs the server several times as much, once it has been repeated this
/// often to a server that is alive and not busy, and is this old. A stall, however long, uses up no repeats.
const LATE_REPEATS: u8 = 2;
const GIVE_UP: Duration = Duration::from_millis(800);

/// The best that has come from a server since a call was last sent.
#[derive(Clone, Copy)]
pub enum Signs {
    None,
    Connection,
    Datagrams,
    /// Either, and it has lately said that it is crowded.
    Busy,
}

/// What to do about a call that is still unanswered.
#[derive(Debug, PartialEq)]
pub enum Step {
    Wait,
    /// If the budget allows.
    RepeatEarly,
    Repeat,
    UseConnection,
    /// Datagrams no longer get through, so all calls use the connection.
    Close,
}

/// The repeats of one call.
pub struct Schedule {
    timeout: Duration,
    /// The waits are added up, so that a pause of this process is not blamed on the network.
    age: Duration,
    early_repeats: u8,
    late_repeats: u8,
    repeated_at: Duration,
    repeat_gap: Duration,
}

impl Schedule {
    pub fn new(timeout: Duration) -> Schedule {
        Schedule {
            timeout,
            age: Duration::ZERO,
            early_repeats: 0,
            late_repeats: 0,
            repeated_at: Duration::ZERO,
            repeat_gap: Duration::ZERO,
        }
    }

    pub fn age(&self) -> Duration {
        self.age
    }

    pub fn is_late(&self) -> bool {
        self.age >= LATE
    }

    pub fn next_wait(&mut self) -> Duration {
        let wait = match LATE.saturating_sub(self.age) {
            Duration::ZERO => LATE,
            left if self.early_repeats < EARLY_REPEATS => left.min(self.timeout + self.age),
            left => left,
        };
        self.age += wait;
        wait
    }

    pub fn handle_timeout(&mut self, signs: Signs) -> Step {
        let is_hopeless = self.age >= GIVE_UP.max(self.repeated_at + 2 * LATE)
            && self.late_repeats >= LATE_REPEATS;
        let next_repeat = self.repeated_at + self.repeat_gap;
        match signs {
            _ if !self.is_late() => {
                self.early_repeats += 1;
                Step::RepeatEarly
            }
            Signs::None => Step::Wait,
            Signs::Connection if is_hopeless => Step::Close,
            Signs::Datagrams if is_hopeless => Step::UseConnection,
            _ if self.age < self.timeout.max(next_repeat) => Step::Wait,
            _ => {
                self.repeated_at = self.age;
                self.repeat_gap = (2 * self.repeat_gap).clamp(LATE, MAX_REPEAT_GAP);
                self.late_repeats = self.late_repeats.saturating_add(1);
                Step::Repeat
            }
        }
    }
}

/// What a channel's answers have taught it. It begins with nothing saved: a crowd of new clients would spend that at once.
#[derive(Default)]
pub struct RepeatTimer {
    round_trip_us: u32,
    deviation_us: u32,
    saved_answers: u32,
    /// For how many more answers the way is taken to lose packets.
    lossy_answers: u16,
}

impl RepeatTimer {
    /// Only a call that was sent once is timed (Karn's rule). If all are repeated needlessly, the budget soon ends that.
    pub fn handle_round_trip(&mut self, took: Duration) {
        let took_us = took.min(Duration::from_secs(1)).as_micros() as u32;
        if self.round_trip_us == 0 {
            (self.round_trip_us, self.deviation_us) = (took_us, took_us / 2);
        }
        self.deviation_us = (3 * self.deviation_us + self.round_trip_us.abs_diff(took_us)) / 4;
        self.round_trip_us = (7 * self.round_trip_us + took_us) / 8;
    }

    pub fn handle_answer(&mut self, is_crowded: bool) {
        self.lossy_answers = self.lossy_answers.saturating_sub(1);
        let earned = self.saved_answers + u32::from(!is_crowded);
        self.saved_answers = earned.min(MAX_SAVED_REPEATS * ANSWERS_PER_REPEAT);
    }

    pub fn handle_repeat(&mut self) {
        self.lossy_answers = ANSWERS_AFTER_LOSS;
    }

    /// An answer has come that nobody waits for.
    pub fn handle_duplicate(&mut self) {
        self.lossy_answers = 0;
    }

    /// For a call that is made this long after the last answer.
    pub fn timeout(&self, rest: Duration) -> Duration {
        let is_quiet = rest > MIN_SLACK && self.lossy_answers == 0;
        let least = if is_quiet { QUIET_SLACK } else { MIN_SLACK };
        let slack = Duration::from_micros((4 * self.deviation_us).into()).max(least);
        Duration::from_micros(self.round_trip_us.into()) + slack
    }

    pub fn usual_wait(&self) -> Duration {
        Duration::from_micros((self.round_trip_us + 4 * self.deviation_us).into())
    }

    pub fn take_early_repeat(&mut self) -> bool {
        let left = self.saved_answers.checked_sub(ANSWERS_PER_REPEAT);
        left.inspect(|&left| self.saved_answers = left).is_some()
    }
}

#[test]
fn what_is_sent_again_depends_on_the_signs_of_life() {
    use Step::*;
    let check = |signs, late: &[(u128, Step)]| {
        let (mut schedule, mut steps) = (Schedule::new(MIN_SLACK), Vec::new());
        while schedule.age < GIVE_UP {
            schedule.next_wait();
            steps.push((schedule.age.as_millis(), schedule.handle_timeout(signs)));
        }
        steps.retain(|(_, step)| *step != Wait);
        assert_eq!(steps.split_at(2), (&[(5, RepeatEarly), (15, RepeatEarly)][..], late));
    };
    check(Signs::None, &[]);
    check(Signs::Connection, &[(100, Repeat), (200, Repeat), (400, Repeat), (800, Close)]);
    check(Signs::Datagrams, &[(100, Repeat), (200, Repeat), (400, Repeat), (800, UseConnection)]);
    check(Signs::Busy, &[(100, Repeat), (200, Repeat), (400, Repeat), (800, Repeat)]);
}

#[test]
fn a_quiet_client_repeats_early_only_while_it_knows_of_a_loss() {
    let mut timer = RepeatTimer::default();
    let when_quiet = |timer: &RepeatTimer| timer.timeout(Duration::from_millis(100));
    assert_eq!([timer.timeout(Duration::ZERO), when_quiet(&timer)], [MIN_SLACK, QUIET_SLACK]);
    timer.handle_repeat();
    timer.handle_duplicate();
    assert_eq!(when_quiet(&timer), QUIET_SLACK);
    timer.handle_repeat();
    for _ in 0..ANSWERS_AFTER_LOSS {
        assert_eq!(when_quiet(&timer), MIN_SLACK);
        timer.handle_answer(false);
    }
    assert_eq!(when_quiet(&timer), QUIET_SLACK);
}

#[test]
fn a_pong_that_ends_a_long_stall_does_not_show_that_datagrams_are_blocked() {
    let mut schedule = Schedule::new(MIN_SLACK);
    while schedule.age < 3 * GIVE_UP {
        schedule.next_wait();
        schedule.handle_timeout(Signs::None);
    }
    assert_eq!(schedule.handle_timeout(Signs::Connection), Step::Repeat);
}
