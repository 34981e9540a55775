//! Which of the threads that serve the kernel listen for its next request.
//!
//! A caller's next request is usually microseconds away, and waking an idle core takes longer than that. So a thread that
//! has answered *lingers* for a moment. But the kernel still wakes any thread that is asleep on the device, at the
//! caller's expense. So while one thread keeps up, the others *rest* away from the device.

use std::os::fd::OwnedFd;
use std::sync::OnceLock;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use rustix::event::{PollFd, PollFlags, Timespec, poll};

use crate::procfs::Pid;

/// Long enough for the caller to wake and ask again.
const LINGER_FOR: Duration = Duration::from_micros(60);

/// How often a resting thread looks whether the others are held up. A guess.
const LOOK_EVERY: Duration = Duration::from_millis(2);

/// A thread that has sent this many requests in a row is taken to be the only caller. A guess: a few calls.
const ALONE_AFTER: usize = 32;

pub fn trial(name: &str) -> bool {
    static TRIAL: OnceLock<String> = OnceLock::new();
    TRIAL.get_or_init(|| std::env::var("TRIAL").unwrap_or_default()).contains(name)
}

pub struct Linger {
    /// The connection to the kernel, once there is one.
    pub device: OnceLock<OwnedFd>,
    /// Held by the one thread that lingers.
    turn: Mutex<()>,
    crew: Mutex<Crew>,
    call: Condvar,
}

struct Crew {
    /// How many threads are neither at work nor resting.
    listening: usize,
    has_watchman: bool,
    requests: u64,
    /// The latest caller, and how many requests it has sent in a row.
    streak: (Pid, usize),
}

impl Linger {
    pub fn new(threads: usize) -> Linger {
        let crew = Crew { listening: threads, has_watchman: false, requests: 0, streak: (0, 0) };
        Linger {
            device: OnceLock::new(),
            turn: Mutex::new(()),
            crew: crew.into(),
            call: Condvar::new(),
        }
    }

    /// Runs `work` for a request of `caller`, and returns when this thread is to take another. `work` says whether it has answered.
    pub fn serve(&self, caller: Pid, work: impl FnOnce() -> bool) {
        let mut crew = self.crew.lock();
        (crew.listening, crew.requests) = (crew.listening - 1, crew.requests + 1);
        if trial("backlog") {
            let is_last = crew.listening == 0;
            drop(crew);
            if is_last && self.has_request() {
                self.call.notify_one();
            }
        } else {
            // A release names no caller.
            if [0, crew.streak.0].contains(&caller) {
                crew.streak.1 += 1;
            } else {
                crew.streak = (caller, 0);
                self.call.notify_all();
            }
            drop(crew);
        }
        let has_answered = work();
        self.rest();
        if has_answered && !trial("nolinger") {
            self.until_next_request();
        }
    }

    fn rest(&self) {
        let mut crew = self.crew.lock();
        let may_rest =
            |crew: &Crew| trial("backlog") || (trial("alone") && crew.streak.1 >= ALONE_AFTER);
        let mut is_needed = crew.listening == 0;
        while may_rest(&crew) && !is_needed {
            let requests = crew.requests;
            if std::mem::replace(&mut crew.has_watchman, true) {
                self.call.wait(&mut crew);
                is_needed = trial("backlog") && crew.listening == 0;
            } else {
                let timed_out = self.call.wait_for(&mut crew, LOOK_EVERY).timed_out();
                is_needed = crew.requests == requests || !timed_out;
                crew.has_watchman = false;
            }
        }
        if !crew.has_watchman {
            self.call.notify_one();
        }
        crew.listening += 1;
    }

    fn has_request(&self) -> bool {
        self.device.get().is_none_or(|device| {
            poll(&mut [PollFd::new(device, PollFlags::IN)], Some(&Timespec::default())) != Ok(0)
        })
    }

    fn until_next_request(&self) {
        let Some(_turn) = self.turn.try_lock() else { return };
        let end = Instant::now() + LINGER_FOR * if trial("long") { 3 } else { 1 };
        while Instant::now() < end && !self.has_request() {
            // The caller may have been woken on this core.
            std::thread::yield_now();
        }
    }
}
