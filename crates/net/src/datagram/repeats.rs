//! When a call that has not been answered is sent again.
//!
//! The timeout is TCP's (RFC 6298), with a far lower floor, so a lost packet costs a few round trips. But a crowd that
//! repeated every late call so soon would feed each overload. So early repeats have a budget, which answers refill.
//! A later repeat needs evidence that the packet is lost and not queued: something has come from the server since.

use std::time::Duration;

/// A read that has lost a packet still ends within its bound of 10 ms.
const MIN_TIMEOUT: Duration = Duration::from_millis(5);

/// It takes this many answers to earn an early repeat, so those add at most an eighth to a server's load.
const ANSWERS_PER_REPEAT: u32 = 8;

/// How many early repeats a client can save up, and how many one call may use. With 12 and no limit, a crowd did not get
/// over a leader's death in `simulated/overload.rs`.
const MAX_SAVED_REPEATS: u32 = 4;
const EARLY_REPEATS: u8 = 2;

/// What a new channel has saved. A guess.
const FIRST_SAVED_REPEATS: u32 = 0;

/// From this age on a call is looked at this often, and may be repeated each time that its age has doubled.
const LATE: Duration = Duration::from_millis(100);

/// At this age it goes over the connection, where it costs the server several times as much.
const GIVE_UP: Duration = Duration::from_millis(800);

/// The best that has come from a server since a call was last sent.
#[derive(Clone, Copy)]
pub enum Signs {
    None,
    Connection,
    Datagrams,
    /// Datagrams which say that it drops calls for lack of time.
    Shedding,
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
    repeated_at: Duration,
}

impl Schedule {
    pub fn new(timeout: Duration) -> Schedule {
        Schedule { timeout, age: Duration::ZERO, early_repeats: 0, repeated_at: Duration::ZERO }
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
        match signs {
            _ if self.age < LATE => {
                self.early_repeats += 1;
                Step::RepeatEarly
            }
            Signs::None => Step::Wait,
            Signs::Connection if self.age >= GIVE_UP => Step::Close,
            Signs::Datagrams if self.age >= GIVE_UP => Step::UseConnection,
            _ if self.age < self.timeout.max(2 * self.repeated_at) => Step::Wait,
            _ => {
                self.repeated_at = self.age;
                Step::Repeat
            }
        }
    }
}

/// What a channel's answers have taught it.
pub struct RepeatTimer {
    round_trip_us: u32,
    deviation_us: u32,
    saved_answers: u32,
}

impl Default for RepeatTimer {
    fn default() -> RepeatTimer {
        let saved_answers = FIRST_SAVED_REPEATS * ANSWERS_PER_REPEAT;
        RepeatTimer { round_trip_us: 0, deviation_us: 0, saved_answers }
    }
}

impl RepeatTimer {
    /// A call is timed from its first packet, so repeats that were needless lengthen the timeout.
    pub fn handle_answer(&mut self, took: Duration, is_crowded: bool) {
        let took_us = took.min(Duration::from_secs(1)).as_micros() as u32;
        if self.round_trip_us == 0 {
            (self.round_trip_us, self.deviation_us) = (took_us, took_us / 2);
        }
        self.deviation_us = (3 * self.deviation_us + self.round_trip_us.abs_diff(took_us)) / 4;
        self.round_trip_us = (7 * self.round_trip_us + took_us) / 8;
        let earned = self.saved_answers + u32::from(!is_crowded);
        self.saved_answers = earned.min(MAX_SAVED_REPEATS * ANSWERS_PER_REPEAT);
    }

    pub fn timeout(&self) -> Duration {
        Duration::from_micros((self.round_trip_us + 4 * self.deviation_us).into()).max(MIN_TIMEOUT)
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
        let (mut schedule, mut steps) = (Schedule::new(MIN_TIMEOUT), Vec::new());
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
    check(Signs::Shedding, &[(100, Repeat), (200, Repeat), (400, Repeat), (800, Repeat)]);
}
