//! Writes that take effect only while a lease is held, whichever file that is on.
//!
//! A lock file stands for data on any shard, and only its own shard knows who holds it. But nobody else is given a
//! lease until a term has passed since its last renewal, by the cluster's time. So a guarded write may take effect
//! only before then, and the group that decides it refuses it afterwards, however long its client has slept.
//!
//! A renewal may be among writes that the cluster has lost. So a term counts only in the [`Era`] in which it was asked for.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures::TryFutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tidewater_protocol::lease::{Lease, Leased, TERM};
use tidewater_protocol::write::Op;
use tidewater_protocol::{FsError, Inode, LeaseId, Time};
use tokio::time::Instant;

use crate::error::IsNo;
use crate::mutate::MIN_LIFETIME;
use crate::retrace::without_doubt;
use crate::rewind::Era;
use crate::{Client, Error, Result, Writing};

/// A guarded write is logged at least this long before the term ends, so that it has been committed by the time
/// that the next holder reads. A guess, far above a commit's time and the skew between leaders.
const MARGIN: Duration = Duration::from_secs(5);

/// Stands for a lock or claim in [`WriteOptions::guards`](crate::WriteOptions::guards). It does not keep the lease.
#[derive(Clone)]
pub struct Guard(Arc<Tenure>);

struct Tenure {
    lease: Lease,
    /// For a claim, the file that it may become.
    unlisted: Option<Inode>,
    /// Nobody else has had the lease before this time of that era. [`Time::MAX`] once it has ended without being lost.
    until: Mutex<(Era, Time)>,
    is_given_up: AtomicBool,
    /// Whether its shard has been found not to have it after its term.
    is_missing: AtomicBool,
}

impl Guard {
    pub(crate) fn new(lease: Lease, unlisted: Option<Inode>) -> Guard {
        let (until, is_given_up, is_missing) = Default::default();
        Guard(Arc::new(Tenure { lease, unlisted, until, is_given_up, is_missing }))
    }

    /// Tells it from other guards.
    pub fn id(&self) -> LeaseId {
        self.0.lease.id
    }

    /// Whether the lease has ended without being lost, so that this refuses nothing any more.
    pub fn is_lifted(&self) -> bool {
        self.0.until.lock().1 == Time::MAX
    }

    /// Whether a renewal has found the lease gone. [`Writing::require_guards`] then tells whether it was lost.
    pub fn may_be_lost(&self) -> bool {
        self.0.is_missing.load(Relaxed) && !self.is_lifted()
    }

    /// Whether its holder has let go of the lease, lost or not.
    pub fn is_given_up(&self) -> bool {
        self.0.is_given_up.load(Relaxed)
    }

    pub(crate) fn give_up(&self) {
        self.0.is_given_up.store(true, Relaxed);
    }

    pub(crate) fn lift(&self) {
        self.0.until.lock().1 = Time::MAX;
    }

    /// Makes a request that grants or renews the lease, and takes in its outcome.
    pub(crate) async fn note_renewal(
        &self,
        client: &Client,
        request: impl Future<Output = Result<Time>>,
    ) -> Result<Time> {
        let (asked_in, outcome) = (client.era(), request.await);
        let mut until = self.0.until.lock();
        match outcome {
            _ if until.1 == Time::MAX => {}
            Ok(time) => *until = (asked_in, time + TERM).max(*until),
            // It had not run out, so it was released, or it was a claim and its name has got an entry.
            Err(Error::FsError(FsError::LeaseLost, time))
                if until.0 == client.era() && time < until.1 =>
            {
                until.1 = Time::MAX
            }
            Err(Error::FsError(FsError::LeaseLost, _)) => self.0.is_missing.store(true, Relaxed),
            Err(_) => {}
        }
        outcome
    }

    /// The same for a request that ends the lease.
    pub(crate) async fn note_release(
        &self,
        client: &Client,
        request: impl Future<Output = Result<Time>>,
    ) -> Result<Time> {
        self.note_renewal(client, request).await.inspect(|_| self.lift())
    }

    pub(crate) fn not_after(&self, client: &Client) -> Time {
        let (era, until) = *self.0.until.lock();
        if era == client.era() || until == Time::MAX { until - MARGIN } else { Time::ZERO }
    }

    async fn renew(&self, client: &Client, deadline: Instant) -> Result<()> {
        let renewal =
            client.mutate(Op::Renew(self.0.lease.clone()), &crate::options::NO_OPTIONS, deadline);
        let renewed = self.note_renewal(client, renewal.map_ok(|it| it.time)).await;
        let renewed = renewed.map_err(without_doubt);
        if let (Leased::Name(dir, name), Some(file)) = (&self.0.lease.on, self.0.unlisted)
            && renewed.is_no(FsError::LeaseLost)
        {
            // A claim that was listed while its holder slept is that holder's lock file still.
            match client.locate((*dir, name), Time::ZERO, file, None).await {
                Ok(_) => self.lift(),
                Err(Error::FsError(..)) => {}
                Err(error) => return Err(error.before_write()),
            }
        }
        if self.is_lifted() { Ok(()) } else { renewed.map(drop) }
    }
}

impl Client {
    /// Does [`Writing::require_guards`], and returns the last time at which a write may take effect.
    pub(crate) fn renew_guards<'a>(
        &'a self,
        guards: &'a [Guard],
        deadline: Instant,
    ) -> BoxFuture<'a, Result<Time>> {
        Box::pin(async move {
            for guard in guards.iter().filter(|it| it.not_after(self) < self.now() + MIN_LIFETIME) {
                guard.renew(self, deadline).await?;
            }
            Ok(guards.iter().map(|it| it.not_after(self)).fold(Time::MAX, Time::min))
        })
    }
}

impl Writing<'_> {
    /// Renews those of its guards that are near the end of their terms, or says [`FsError::LeaseLost`].
    pub async fn require_guards(&self) -> Result<()> {
        self.client
            .renew_guards(&self.options.guards, crate::retry::deadline_after(self.client.timeout))
            .await
            .map(drop)
    }
}
