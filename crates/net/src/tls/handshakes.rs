//! The order in which a server does its handshakes, and which it gives up.
//!
//! A crowd that starts at once brings seconds of them. One that has begun comes before any that has not, so what is given up
//! has cost next to nothing.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Semaphore, oneshot};
use tokio::time::timeout;

/// How long a dialer has for its first bytes, and again for the rest.
const DIALER_TIMEOUT: Duration = Duration::from_secs(5);

/// A dialer gives up after five seconds. Near that limit, a full queue would begin only handshakes that cannot end.
const MAX_QUEUE_WAIT: Duration = Duration::from_secs(4);

/// A first step takes about 0.1 ms, and the later steps of other handshakes wait for at most this many.
const STEPS_AT_ONCE: usize = 16;

/// A stranger can make each of these hold some 80 KiB.
const MAX_BEGUN: usize = 4096;

pub struct HandshakeQueue {
    /// Only those with a permit are ready to run their first step.
    newcomers: Semaphore,
    begun: Arc<Places>,
}

impl Default for HandshakeQueue {
    fn default() -> HandshakeQueue {
        HandshakeQueue { newcomers: Semaphore::new(STEPS_AT_ONCE), begun: Arc::default() }
    }
}

impl HandshakeQueue {
    /// Until a dialer has sent something it needs no turn, and no memory.
    pub async fn until_spoken(readable: impl Future<Output = io::Result<()>>) -> io::Result<()> {
        timeout(DIALER_TIMEOUT, readable).await?
    }

    pub async fn run<T, F>(&self, handshake: impl FnOnce() -> F) -> io::Result<T>
    where
        F: Future<Output = io::Result<T>>,
    {
        let permit = timeout(MAX_QUEUE_WAIT, self.newcomers.acquire()).await?;
        tokio::task::yield_now().await;
        drop(permit);
        timeout(DIALER_TIMEOUT, self.begun.take(MAX_BEGUN).keep_for(Box::pin(handshake()))).await?
    }
}

/// A bounded set whose oldest member makes room for a new one, so that idle strangers keep nobody out.
#[derive(Default)]
pub struct Places(Mutex<(u64, BTreeMap<u64, oneshot::Sender<()>>)>);

pub struct Place {
    places: Arc<Places>,
    number: u64,
    lost: oneshot::Receiver<()>,
}

impl Places {
    pub fn take(self: &Arc<Self>, limit: usize) -> Place {
        let ((number, taken), (sender, lost)) = (&mut *self.0.lock(), oneshot::channel());
        *number += 1;
        taken.insert(*number, sender);
        while taken.len() > limit {
            taken.pop_first();
        }
        Place { places: self.clone(), number: *number, lost }
    }
}

impl Place {
    pub async fn keep_for<T>(mut self, work: impl Future<Output = io::Result<T>>) -> io::Result<T> {
        tokio::select! {
            biased;
            _ = &mut self.lost => Err(io::Error::other("too many handshakes at once")),
            done = work => done,
        }
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.places.0.lock().1.remove(&self.number);
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use futures::future::{join_all, ready};

    use super::*;

    #[test]
    fn only_a_place_that_is_still_taken_counts_and_the_oldest_is_lost() {
        let places = Arc::<Places>::default();
        let [first, second, third] = [(); 3].map(|()| places.take(3));
        drop(third);
        let kept = [first, second, places.take(3), places.take(3)]
            .map(|it| it.keep_for(ready(Ok(()))).now_or_never().unwrap().is_ok());
        assert_eq!(kept, [false, true, true, true]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_handshake_that_has_begun_ends_before_the_crowd_behind_it_begins() {
        let queue = Arc::<HandshakeQueue>::default();
        let handshakes = std::iter::repeat_n(queue, 1000).map(|queue| {
            tokio::spawn(async move {
                let count_begun = || queue.begun.0.lock().1.len();
                queue.run(|| tokio::task::yield_now().map(|()| Ok(count_begun()))).await.unwrap()
            })
        });
        let most = join_all(handshakes).await.into_iter().map(Result::unwrap).max();
        assert!(most <= Some(4 * STEPS_AT_ONCE), "{most:?}");
    }
}
