//! Keeping a write that was given up from taking effect after a later one.
//!
//! A request whose outcome is unknown may still be in a socket's buffer, or with a node that is paused.
//! It cannot be logged after its `not_after`. Its entry may be committed much later, but from [`IN_FLIGHT`] on no read
//! passes over it (`consensus/reads/standing.rs`), so nobody can tell that from a commit in time.
//!
//! Until then each write of the client first *fences* the request in one of two ways. It is *cancelled*: sent again with
//! no time left, so that its group stores an outcome for it if it has none. Or, if that group does not answer, the later
//! write waits that time out, and asks to be logged after `not_after`. One write at a time does the cancelling, for all that wait.

use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tidewater_protocol::write::{Mutate, Op};
use tidewater_protocol::{RpcError, Time};
use tokio::time::{Instant, sleep_until, timeout_at};

use crate::{Client, Error};

/// How long a write waits for cancellations. A guess: several round trips from the furthest region.
const TIMEOUT: Duration = Duration::from_secs(1);

/// For how long reads may pass over an entry that is logged and not committed. A leader that commits nothing for three
/// seconds steps down.
const IN_FLIGHT: Duration = Duration::from_millis(3500);

const PARALLEL_CANCELLATIONS: usize = 32;

/// The requests that were given up and may yet take effect.
#[derive(Default)]
pub(crate) struct Abandoned {
    /// Each with when it will no longer be in flight.
    requests: Mutex<Vec<(Arc<Mutate>, Instant)>>,
    /// Held by the write that cancels them. It says how the last attempt at that failed, and when.
    turn: tokio::sync::Mutex<Option<(Error, Instant)>>,
}

/// A request that is being sent. If this is dropped, as when its future is, the request is abandoned.
pub(crate) struct UnderWay<'a>(&'a Client, Option<&'a Mutate>);

impl<'a> UnderWay<'a> {
    pub fn new(client: &'a Client, request: &'a Mutate) -> UnderWay<'a> {
        let is_harmless_late =
            matches!(request.op, Op::Renew(_) | Op::Release(_) | Op::CheckPath { .. });
        UnderWay(client, (!is_harmless_late).then_some(request))
    }

    pub fn end(mut self, may_yet_apply: bool) {
        self.1.take_if(|_| !may_yet_apply);
    }
}

impl Drop for UnderWay<'_> {
    fn drop(&mut self) {
        if let Some(request) = self.1 {
            let lands = Instant::now() + (request.not_after + IN_FLIGHT).since(self.0.now());
            self.0.shared.abandoned.requests.lock().push((Arc::new(request.clone()), lands));
        }
    }
}

impl Client {
    /// Returns the time that `op` must come after, for no abandoned request to come after it.
    pub(crate) async fn fence_abandoned(&self, op: &Op, deadline: Instant) -> Result<Time, Error> {
        let Some(last_lands) = self.still_abandoned().iter().map(|it| it.1).max() else {
            return Ok(self.seen());
        };
        // These change nothing that could be read, and a lease must not run out for the wait.
        let must_wait = !matches!(op, Op::Renew(_) | Op::CheckPath { .. });
        let now = Instant::now();
        let soon = now + TIMEOUT.min(deadline.saturating_duration_since(now) / 2);
        let until = if must_wait { soon.max(last_lands.min(deadline)) } else { soon };
        // Those that fail are fenced by their time.
        let failure = Box::pin(self.cancel_all(until)).await.err();
        let left = self.still_abandoned();
        if let Some(lands) = left.iter().map(|it| it.1).max().filter(|_| must_wait) {
            match failure {
                Some(cut @ Error::Refused(RpcError::PrimaryUnreachable)) => return Err(cut),
                _ if lands.min(last_lands) >= deadline => {
                    return Err(self.out_of_time(RpcError::Behind));
                }
                _ => sleep_until(lands.min(last_lands)).await,
            }
        }
        Ok(left.iter().map(|(request, _)| request.not_after).fold(self.seen(), Time::max))
    }

    async fn cancel_all(&self, deadline: Instant) -> Result<(), Error> {
        let (came, turn) = (Instant::now(), self.shared.abandoned.turn.lock());
        let mut last_failure =
            timeout_at(deadline, turn).await.or(Err(Error::Refused(RpcError::Behind)))?;
        let mut requests = self.still_abandoned().into_iter().map(|(request, _)| request);
        let cancelled = match &*last_failure {
            Some((cut @ Error::Refused(RpcError::PrimaryUnreachable), at)) if *at > came => {
                return Err(cut.clone());
            }
            // While an outage lasts, one cancellation is enough to show that.
            Some(_) if let Some(first) = requests.next() => self.cancel(first, deadline).await,
            _ => Ok(()),
        };
        let cancellations = Vec::from_iter(requests.map(|it| self.cancel(it, deadline)));
        let cancellations = stream::iter(cancellations).buffer_unordered(PARALLEL_CANCELLATIONS);
        let cancelled =
            if cancelled.is_ok() { cancellations.try_collect().await } else { cancelled };
        *last_failure = cancelled.clone().err().map(|failure| (failure, Instant::now()));
        cancelled
    }

    fn still_abandoned(&self) -> Vec<(Arc<Mutate>, Instant)> {
        let (mut abandoned, seen) = (self.shared.abandoned.requests.lock(), self.seen());
        abandoned.retain(|(request, lands)| request.not_after > seen || *lands > Instant::now());
        abandoned.clone()
    }

    async fn cancel(&self, request: Arc<Mutate>, deadline: Instant) -> Result<(), Error> {
        // The request may ask to come after a time that a cluster which has stood still is far from. Its cancellation needs no order.
        let spent = Mutate { not_after: Time::ZERO, seen: self.seen(), ..Mutate::clone(&request) };
        match self.call_once(&spent, deadline).await {
            // One that is dated so far from the cluster's time is not run either.
            Ok(_) | Err(Error::Refused(RpcError::Expired)) => {}
            Err(error) => return Err(error),
        }
        self.shared.abandoned.requests.lock().retain(|(other, _)| other.id != request.id);
        Ok(())
    }
}
