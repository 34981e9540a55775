//! Keeping a server's connections within its file descriptors.
//!
//! Clients never hang up, and most of a large crowd are idle at any one node. So a server that is
//! nearly full closes the connections that nobody is using. Their clients dial again when they need to.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::Instant;

/// A connection counts as idle if nothing came on it between two roll calls, which are at least this
/// far apart. A caller that waits for an answer pings more often than that.
const ROLL_CALL_GAP: Duration = Duration::from_secs(1);

/// Roll calls begin when less than one part in this many is free.
const RESERVE_PARTS: usize = 6;

/// The connections of one kind of caller. Dropping it dismisses them all.
pub struct Crowd {
    limit: usize,
    roll_calls: watch::Sender<()>,
    next_roll_call: Instant,
}

/// One connection's place in the crowd.
pub struct Seat(watch::Receiver<()>);

impl Crowd {
    pub fn new(limit: usize) -> Crowd {
        Crowd { limit, roll_calls: watch::Sender::new(()), next_roll_call: Instant::now() }
    }

    /// A place for a new connection, if there is one.
    pub fn admit(&mut self) -> Option<Seat> {
        let free = self.limit - self.roll_calls.receiver_count();
        if free <= self.limit / RESERVE_PARTS && Instant::now() >= self.next_roll_call {
            self.roll_calls.send_replace(());
            self.next_roll_call = Instant::now() + ROLL_CALL_GAP;
        }
        (free > 0).then(|| Seat(self.roll_calls.subscribe()))
    }
}

impl Seat {
    /// Returns when the connection should close. It sets `is_used` whenever something arrives.
    pub async fn until_dismissed(mut self, is_used: &AtomicBool) {
        while self.0.changed().await.is_ok() && is_used.swap(false, Ordering::Relaxed) {}
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_full_server_makes_room_by_closing_only_what_is_idle() {
        let (mut crowd, [busy, idle]) = (Crowd::new(2), [true; 2].map(AtomicBool::new));
        let [mut of_busy, mut of_idle] =
            [&busy, &idle].map(|it| Box::pin(crowd.admit().unwrap().until_dismissed(it)));
        let mut dismissed_after_a_try = |crowd: &mut Crowd| {
            busy.store(true, Ordering::Relaxed);
            assert!(crowd.admit().is_none());
            [&mut of_busy, &mut of_idle].map(|it| it.now_or_never().is_some())
        };
        assert_eq!(dismissed_after_a_try(&mut crowd), [false, false]);
        assert_eq!(dismissed_after_a_try(&mut crowd), [false, false]);
        tokio::time::advance(ROLL_CALL_GAP).await;
        assert_eq!(dismissed_after_a_try(&mut crowd), [false, true]);
        assert!(crowd.admit().is_some());
    }
}
