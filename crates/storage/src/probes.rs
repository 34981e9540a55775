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
const TIMEOUT: Duration = Duration::from_secs(20);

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
            env.spawn(until_in_time(state, move || {
                let (disk, blocker) = (disk.clone(), blocker.clone());
                // The disk itself remembers a failure.
                async move { _ = blocker.blocking(move || disk.probe()).await }
            }));
        }
    }

    /// Whether the device has taken so long that it counts as failed, until it answers in time.
    pub fn hangs(&self) -> bool {
        match *self.0.lock() {
            State::Began(at) => at.elapsed() >= TIMEOUT,
            State::Ended(_) => false,
            State::Late => true,
        }
    }
}

/// Probes until one ends in time.
async fn until_in_time<F: Future<Output = ()>>(
    state: Arc<Mutex<State>>,
    mut probe: impl FnMut() -> F,
) {
    loop {
        let began = Instant::now();
        probe().await;
        if began.elapsed() < TIMEOUT {
            break;
        }
        *state.lock() = State::Late;
    }
    *state.lock() = State::Ended(Instant::now());
}

#[cfg(test)]
#[tokio::test(start_paused = true)]
async fn a_device_that_is_always_late_does_not_pass_for_sound_between_its_probes() {
    let sleep_s = |seconds| tokio::time::sleep(Duration::from_secs(seconds));
    let probes = Probes(Arc::new(Mutex::new(State::Began(Instant::now()))));
    let mut lengths_s = [40, 40, 2].into_iter();
    let probing = until_in_time(probes.0.clone(), || sleep_s(lengths_s.next().unwrap()));
    let watching = async {
        for (pause_s, hangs) in [(10, false), (15, true), (16, true), (40, true), (2, false)] {
            sleep_s(pause_s).await;
            assert_eq!(probes.hangs(), hangs);
        }
    };
    tokio::join!(probing, watching);
}
