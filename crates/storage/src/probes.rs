//! Noticing a device that neither answers nor fails.
//!
//! How full a disk is comes from the kernel's memory, so a heartbeat proves nothing of the device. Each
//! disk is therefore probed now and then. No heartbeat waits for that, since a busy device is slow to sync.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidewater_blocks::Disk;
use tidewater_net::Env;
use tokio::time::Instant;

/// The pause between two probes of a disk, and how long one may take. Guesses: the second is longer than
/// a writer waits for a disk, and short beside the grace before a repair.
const PERIOD: Duration = Duration::from_secs(5);
const PATIENCE: Duration = Duration::from_secs(20);

#[derive(Clone, Copy)]
enum State {
    Began(Instant),
    Ended(Instant),
    /// The last probe took too long, and the next has begun. A device that takes minutes over every sync
    /// must not pass for sound between its probes, or it would never be given up.
    Late,
}

/// The probes of one disk. There is one at a time, so a device that hangs holds one thread.
pub(crate) struct Probes(Arc<Mutex<State>>);

impl Probes {
    pub fn new() -> Probes {
        Probes(Arc::new(Mutex::new(State::Ended(Instant::now()))))
    }

    pub fn start_if_due(&self, env: &Env, disk: &Arc<Disk>) {
        let mut state = self.0.lock();
        if matches!(*state, State::Ended(at) if at.elapsed() >= PERIOD) {
            *state = State::Began(Instant::now());
            let (state, disk, blocker) = (self.0.clone(), disk.clone(), env.clone());
            env.spawn(async move {
                loop {
                    let (began, disk) = (Instant::now(), disk.clone());
                    // The disk itself remembers a failure.
                    _ = blocker.blocking(move || disk.probe()).await;
                    if began.elapsed() < PATIENCE {
                        break;
                    }
                    *state.lock() = State::Late;
                }
                *state.lock() = State::Ended(Instant::now());
            });
        }
    }

    /// Whether the device has taken so long that it counts as failed, until it answers in time.
    pub fn hangs(&self) -> bool {
        match *self.0.lock() {
            State::Began(at) => at.elapsed() >= PATIENCE,
            State::Ended(_) => false,
            State::Late => true,
        }
    }
}
