//! A thread that has just answered the kernel stays awake for a moment. The caller's next request
//! is usually microseconds away, and waking an idle core takes longer than that.

use std::os::fd::OwnedFd;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec, poll};

/// Long enough for the caller to wake and ask again.
const LINGER_FOR: Duration = Duration::from_micros(60);

/// The connection to the kernel, once there is one. Whoever holds the lock is the one who lingers.
#[derive(Default)]
pub struct Linger(pub Mutex<Option<OwnedFd>>);

impl Linger {
    pub fn until_next_request(&self) {
        let Some(guard) = self.0.try_lock() else { return };
        let Some(device) = &*guard else { return };
        let (mut requests, end) =
            ([PollFd::new(device, PollFlags::IN)], Instant::now() + LINGER_FOR);
        while Instant::now() < end && poll(&mut requests, Some(&Timespec::default())) == Ok(0) {
            // The caller may have been woken on this core.
            std::thread::yield_now();
        }
    }
}
