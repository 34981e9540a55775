//! Keeping a server's connections within its file descriptors.
//!
//! Clients never hang up, and most of a large crowd are idle at any one node. So a server that is
//! nearly full closes the connections that nobody is using. Their clients dial again when they need to.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::Instant;

/// A connection counts as idle if nothing came on it between two roll calls, which are at least this
/// far apart. A caller that waits for an answer pings more often than that.
const ROLL_CALL_GAP: Duration = Duration::from_secs(1);

/// Roll calls begin when less than one part in this many is free.
const RESERVE_PARTS: usize = 6;

/// No one user gets the last part in this many. Roll calls have begun before a user is refused, so
/// the connections that fill its share are ones that it is using.
const OTHERS_PARTS: usize = 8;

/// The connections of one kind of caller. Dropping it dismisses them all.
pub struct ConnectionLimiter {
    limit: usize,
    roll_calls: watch::Sender<()>,
    next_roll_call: Instant,
    /// Each of a user's admissions holds a clone, so the references count that user's connections.
    by_uid: BTreeMap<u32, Arc<()>>,
}

/// One connection's place in the crowd.
pub struct Admission {
    roll_calls: watch::Receiver<()>,
    _of_user: Option<Arc<()>>,
}

impl ConnectionLimiter {
    pub fn new(limit: usize) -> ConnectionLimiter {
        let (roll_calls, by_uid) = Default::default();
        ConnectionLimiter { limit, roll_calls, next_roll_call: Instant::now(), by_uid }
    }

    /// A place for a new connection, if there is one. `uid` is that of a user's credential.
    pub fn admit(&mut self, uid: Option<u32>) -> Option<Admission> {
        let free = self.limit - self.roll_calls.receiver_count();
        if free <= self.limit / RESERVE_PARTS && Instant::now() >= self.next_roll_call {
            self.roll_calls.send_replace(());
            self.next_roll_call = Instant::now() + ROLL_CALL_GAP;
        }
        let of_user = uid.map(|uid| &*self.by_uid.entry(uid).or_default());
        let fits = of_user.map_or(0, Arc::strong_count) <= self.limit - self.limit / OTHERS_PARTS;
        (free > 0 && fits).then(|| Admission {
            roll_calls: self.roll_calls.subscribe(),
            _of_user: of_user.cloned(),
        })
    }
}

impl Admission {
    /// Returns when the connection should close. The caller sets `is_used` whenever something arrives.
    pub async fn until_dismissed(mut self, is_used: &AtomicBool) {
        while self.roll_calls.changed().await.is_ok() && is_used.swap(false, Ordering::Relaxed) {}
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_full_server_makes_room_by_closing_only_what_is_idle() {
        let (mut crowd, [busy, idle]) = (ConnectionLimiter::new(2), [true; 2].map(AtomicBool::new));
        let [mut of_busy, mut of_idle] =
            [&busy, &idle].map(|it| Box::pin(crowd.admit(None).unwrap().until_dismissed(it)));
        let mut dismissed_after_a_try = |crowd: &mut ConnectionLimiter| {
            busy.store(true, Ordering::Relaxed);
            assert!(crowd.admit(None).is_none());
            [&mut of_busy, &mut of_idle].map(|it| it.now_or_never().is_some())
        };
        assert_eq!(dismissed_after_a_try(&mut crowd), [false, false]);
        assert_eq!(dismissed_after_a_try(&mut crowd), [false, false]);
        tokio::time::advance(ROLL_CALL_GAP).await;
        assert_eq!(dismissed_after_a_try(&mut crowd), [false, true]);
        assert!(crowd.admit(None).is_some());
    }

    #[tokio::test]
    async fn one_user_leaves_room_for_the_others() {
        let mut crowd = ConnectionLimiter::new(16);
        let mut admissions: Vec<_> = std::iter::from_fn(|| crowd.admit(Some(1))).collect();
        assert_eq!(admissions.len(), 14);
        assert!(crowd.admit(Some(2)).is_some() && crowd.admit(None).is_some());
        admissions.pop();
        assert!(crowd.admit(Some(1)).is_some());
    }
}
