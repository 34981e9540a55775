//! Keeping a write that was given up from taking effect after a later one.
//!
//! A request whose outcome is unknown may still be in a socket's buffer, or with a node that is paused.
//! It cannot take effect after its `not_after`. Until the client has seen that time pass, each of its
//! writes first *fences* the request in one of two ways. It is *cancelled*: sent again with no time left,
//! so that its group stores an outcome for it if it has none. Or, if that group does not answer, the later
//! write asks to be logged after that time.

use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tidewater_protocol::write::{Mutate, Op};
use tidewater_protocol::{RpcError, Time};
use tokio::time::Instant;

use crate::{Client, Error};

/// How long a write waits for cancellations. A guess: several round trips from the furthest region.
const PATIENCE: Duration = Duration::from_secs(1);

const PARALLEL_CANCELLATIONS: usize = 32;

/// The requests that were given up, and may yet take effect.
#[derive(Default)]
pub(crate) struct Abandoned(Mutex<Vec<Arc<Mutate>>>);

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
            self.0.shared.abandoned.0.lock().push(Arc::new(request.clone()));
        }
    }
}

impl Client {
    /// Returns the time that a write must come after, for no abandoned request to come after the write.
    pub(crate) async fn fence_abandoned(&self, deadline: Instant) -> Time {
        let abandoned = self.still_abandoned();
        if abandoned.is_empty() {
            return self.seen();
        }
        let now = Instant::now();
        let deadline = now + PATIENCE.min(deadline.saturating_duration_since(now) / 2);
        let cancellations: Vec<_> =
            abandoned.into_iter().map(|request| self.cancel(request, deadline)).collect();
        let cancellations = stream::iter(cancellations).buffer_unordered(PARALLEL_CANCELLATIONS);
        // Those that fail are fenced by their time.
        _ = Box::pin(cancellations.try_collect::<()>()).await;
        self.still_abandoned().iter().map(|request| request.not_after).fold(self.seen(), Time::max)
    }

    fn still_abandoned(&self) -> Vec<Arc<Mutate>> {
        let (mut abandoned, seen) = (self.shared.abandoned.0.lock(), self.seen());
        abandoned.retain(|request| request.not_after > seen);
        abandoned.clone()
    }

    async fn cancel(&self, request: Arc<Mutate>, deadline: Instant) -> Result<(), Error> {
        let spent = Mutate { not_after: Time::ZERO, ..Mutate::clone(&request) };
        match self.call_once(&spent, deadline).await {
            // One that is dated so far from the cluster's time is not run either.
            Ok(_) | Err(Error::Refused(RpcError::Expired)) => {}
            Err(error) => return Err(error),
        }
        self.shared.abandoned.0.lock().retain(|other| other.id != request.id);
        Ok(())
    }
}
