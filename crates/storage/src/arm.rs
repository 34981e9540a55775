//! Sharing the arm of a spinning disk between users and the work that can wait: repair and scrub.
//!
//! Each block that is rebuilt is read from ten other disks, whose nodes would otherwise have no say in how often.
//! So the limit is here, at the disk. It counts the disk's time by a model, since the time that a read takes
//! on a busy disk is mostly that of the others in its queue.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

/// A disk of 7,200 turns a minute, by its data sheet.
const SEEK: Duration = Duration::from_millis(10);
const BYTES_PER_S: u32 = 150_000_000;

/// While users want the disk, what can wait gets one part in this many of its time (journal/seeks.md).
const PARTS: u32 = 8;

/// Users who have left the disk alone for this long are taken not to want it. A guess: a few seeks.
const LULL: Duration = Duration::from_millis(100);

/// How long a spinning disk takes to read or write so many bytes in one place.
pub fn disk_time(bytes: usize) -> Duration {
    SEEK + Duration::from_secs(bytes as u64) / BYTES_PER_S
}

#[derive(Default)]
pub(crate) struct Arm {
    /// How many users' calls wait for the disk, and when the last one ended.
    users: Mutex<(usize, Option<Instant>)>,
    /// When the last piece of work that can wait began, and what it cost. The others queue for this lock.
    last_turn: tokio::sync::Mutex<Option<(Instant, Duration)>>,
}

/// A user's call, for as long as it waits for the disk.
pub(crate) struct Wanted<'a>(&'a Arm);

impl Arm {
    pub fn wanted(&self) -> Wanted<'_> {
        self.users.lock().0 += 1;
        Wanted(self)
    }

    fn is_wanted(&self) -> bool {
        let (waiting, ended) = *self.users.lock();
        waiting > 0 || ended.is_some_and(|ended| ended.elapsed() < LULL)
    }

    /// Waits until `bytes` may be moved for work that can wait.
    pub async fn turn(&self, bytes: usize) {
        let mut last_turn = self.last_turn.lock().await;
        if let Some((began, cost)) = *last_turn {
            for part in 1..=PARTS {
                sleep_until(began + cost * part).await;
                if !self.is_wanted() {
                    break;
                }
            }
        }
        *last_turn = Some((Instant::now(), disk_time(bytes)));
    }
}

impl Drop for Wanted<'_> {
    fn drop(&mut self) {
        let mut users = self.0.users.lock();
        *users = (users.0 - 1, Some(Instant::now()));
    }
}

#[cfg(test)]
#[tokio::test(start_paused = true)]
async fn what_can_wait_gets_an_eighth_of_a_busy_disk_and_all_of_an_idle_one() {
    let (arm, bytes) = (Arm::default(), 6_000_000);
    let ten_turns_ms = async || {
        arm.turn(bytes).await;
        let began = Instant::now();
        futures::future::join_all((0..10).map(|_| arm.turn(bytes))).await;
        began.elapsed().as_millis()
    };
    assert_eq!(ten_turns_ms().await, 500);
    let user = arm.wanted();
    assert_eq!(ten_turns_ms().await, 4000);
    drop(user);
    assert_eq!(ten_turns_ms().await, 500);
}
