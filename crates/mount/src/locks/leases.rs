//! Keeping the primary's idea of this mount's locks on a file in step with the table.
//!
//! The mount has at most two leases on a file: one for the bytes of all its exclusive locks, and one for those
//! of its shared locks. They are widened before a grant and narrowed after an unlock, by whoever has the `turn`.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use tidewater_client::{Client, Error, FileLock, FsError, Inode, Result, Wanted};
use tidewater_protocol::RpcError;
use tidewater_protocol::lease::{Ranges, TERM};

use super::gaps::Run;
use super::{FileLocks, Lock};
use crate::stats::Counters;

#[derive(Default)]
pub struct Leases {
    pub exclusive: Option<Arc<FileLock>>,
    shared: Option<Arc<FileLock>>,
    /// Who last asked for a lock, and on which file.
    asker: Option<(Client, Inode)>,
    run: Run,
}

/// What the primary has made of a request.
pub enum Answer {
    Granted,
    Taken,
    /// It is a shared lock, and the primary cannot be asked. That of an SQLite query is granted all the same.
    Unasked,
}

impl Leases {
    fn of(&mut self, is_exclusive: bool) -> &mut Option<Arc<FileLock>> {
        if is_exclusive { &mut self.exclusive } else { &mut self.shared }
    }
}

impl FileLocks {
    /// Has the primary hold `wanted` for this mount too.
    pub async fn widen(&self, client: &Client, file: Inode, wanted: &Lock) -> Result<Answer> {
        self.leases.lock().asker = Some((client.clone(), file));
        let is_alike = |held: &Lock| held.is_exclusive == wanted.is_exclusive;
        let ranges = self.table.lock().ranges(is_alike, Some(wanted));
        if self.is_covered(wanted.is_exclusive, &ranges) {
            return Ok(Answer::Granted);
        }
        let began = std::time::Instant::now();
        loop {
            let outcome = self.cover(wanted.is_exclusive, ranges.clone()).await;
            let failure = match &outcome {
                Err(Error::Refused(why) | Error::OutcomeUnknown(why)) => Some(why.clone()),
                _ => None,
            };
            // Only the region's word that it is cut off excuses a lock from the primary. A timeout is no such word.
            return match (answer(outcome, wanted)?, failure) {
                (Answer::Unasked, Some(RpcError::PrimaryUnreachable)) => Ok(Answer::Unasked),
                // The region does not know yet, and reads must go on in a cut however short the mount's timeout is.
                (Answer::Unasked, Some(RpcError::Behind))
                    if !client.is_in_primary() && began.elapsed() < TERM =>
                {
                    continue;
                }
                (Answer::Unasked, _) => Ok(Answer::Taken),
                (answer, _) => Ok(answer),
            };
        }
    }

    /// Whether the lease that [`FileLocks::widen`] got for `wanted` has lasted until now. The mount may have been paused since.
    pub async fn still_holds(&self, wanted: &Lock) -> bool {
        let _turn = self.turn.lock().await;
        let Some(lease) = self.lease(wanted.is_exclusive).filter(|it| !it.is_lost()) else {
            return false;
        };
        lease.is_within_term() || lease.renew().await.is_ok()
    }

    /// Whether some lock that is held here may have let another mount's writer in.
    pub fn may_have_lapsed(&self) -> bool {
        let is_exposed = self.table.lock().any(|held| held.is_exposed);
        let Leases { exclusive, shared, .. } = &*self.leases.lock();
        is_exposed || exclusive.iter().chain(shared).any(|it| it.is_lost() || !it.is_within_term())
    }

    /// Whether no other mount can have had an exclusive lock since this one took its own.
    pub fn has_kept_exclusive(&self) -> bool {
        self.leases.lock().exclusive.as_ref().is_none_or(|it| !it.is_lost() && it.is_within_term())
    }

    /// Whether it is the other mounts' turn to take the exclusive lock.
    pub fn is_left_to_others(&self) -> bool {
        self.leases.lock().run.is_in_gap()
    }

    /// Asks whether the primary would grant `wanted`.
    pub async fn test(&self, client: &Client, file: Inode, wanted: &Lock) -> Result<Answer> {
        let (is_shared, ranges) = (!wanted.is_exclusive, Ranges::new([wanted.range_in_primary()]));
        if wanted.is_exclusive {
            self.until_returned().await;
        }
        loop {
            let (own, beside) = (self.lease(!is_shared), self.lease(is_shared));
            let asked = Wanted { is_shared, ranges: ranges.clone(), beside: beside.as_deref() };
            match client.test_lock(file, asked, own.as_deref().filter(|_| !is_shared)).await {
                Err(error) if error.is(FsError::Outdated) => self.lose_share(),
                // Another mount has taken it.
                Err(error) if error.is(FsError::LeaseLost) => return Ok(Answer::Taken),
                outcome => return answer(outcome, wanted),
            }
        }
    }

    /// Gives back what no lock needs. If that fails, [`FileLocks::tend`] or the lease itself tries again.
    pub async fn narrow(&self, stats: &Counters) {
        for is_exclusive in [true, false] {
            let Some(lease) = self.lease(is_exclusive) else { continue };
            let needed = self.table.lock().ranges(|held| held.is_exclusive == is_exclusive, None);
            // Bytes that are locked exclusively may stay in the shared lease, which saves an upgrade a request.
            let allows = |held: &Lock| match is_exclusive {
                true => held.is_exclusive,
                false => !(held.is_claim() && held.is_closed),
            };
            let allowed = self.table.lock().ranges(allows, None);
            if lease.ranges().is_some_and(|leased| allowed.covers(&leased)) {
                continue;
            }
            if !needed.is_empty() {
                let _ = self.cover(is_exclusive, needed).await;
                continue;
            }
            *self.leases.lock().of(is_exclusive) = None;
            self.given_back.fetch_add(is_exclusive.into(), SeqCst);
            let lease = Arc::into_inner(lease).expect("only whoever has the turn uses a lease");
            if !is_exclusive {
                // The next shared lock need not wait for this.
                let returning = self.returning.clone().read_owned().await;
                tokio::spawn(async move { drop((lease.unlock().await, returning)) });
                continue;
            }
            let unlocked = lease.unlock().await;
            self.leases.lock().run.note_given_back();
            if unlocked.is_err_and(|error| error.is(FsError::LeaseLost)) {
                tracing::warn!(
                    "a lock was lost while it was held: this mount was silent for too long"
                );
                stats.count_lost_lock();
            }
        }
    }

    /// Waits until the primary has been told of the shared leases that [`FileLocks::narrow`] has given back.
    pub async fn until_returned(&self) {
        drop(self.returning.write().await);
    }

    /// Makes up for an outage, so that shared locks exclude again and those that have ended do not.
    pub async fn tend(&self, stats: &Counters) {
        let (Ok(_handover), Ok(_turn)) = (self.handover.try_lock(), self.turn.try_lock()) else {
            return;
        };
        self.narrow(stats).await;
        let shared = self.table.lock().ranges(|held| !held.is_exclusive, None);
        if !shared.is_empty() && !self.is_covered(false, &shared) {
            let _ = self.cover(false, shared).await;
        }
    }

    fn lease(&self, is_exclusive: bool) -> Option<Arc<FileLock>> {
        self.leases.lock().of(is_exclusive).clone()
    }

    /// A lease that could not be renewed may be another's by now, and so covers nothing.
    fn is_covered(&self, is_exclusive: bool, ranges: &Ranges) -> bool {
        let lease = self.lease(is_exclusive).filter(|it| !it.is_lost() && it.is_within_term());
        lease.and_then(|lease| lease.ranges()).is_some_and(|leased| leased.covers(ranges))
    }

    async fn cover(&self, is_exclusive: bool, ranges: Ranges) -> Result<()> {
        let Some((client, file)) = self.leases.lock().asker.clone() else { return Ok(()) };
        if is_exclusive {
            self.until_returned().await;
        }
        loop {
            let (own, beside) = (self.lease(is_exclusive), self.lease(!is_exclusive));
            let (ranges, beside) = (ranges.clone(), beside.as_deref());
            let outcome = match own {
                Some(own) if own.is_lost() => Err(FsError::LeaseLost.into()),
                Some(own) => own.cover(ranges, beside).await,
                None => {
                    let wanted = Wanted { is_shared: !is_exclusive, ranges, beside };
                    let lease = client.try_lock_ranges(file, wanted).await;
                    if is_exclusive && lease.is_ok() {
                        self.leases.lock().run.note_taken();
                    }
                    lease.map(|lease| *self.leases.lock().of(is_exclusive) = Some(lease.into()))
                }
            };
            let share_is_lost = if is_exclusive { FsError::Outdated } else { FsError::LeaseLost };
            match outcome {
                Err(error) if error.is(share_is_lost) => self.lose_share(),
                outcome => return outcome,
            }
        }
    }

    fn lose_share(&self) {
        self.leases.lock().shared = None;
        self.table.lock().shared_mut().for_each(|held| held.is_exposed = true);
    }
}

fn answer(outcome: Result<()>, wanted: &Lock) -> Result<Answer> {
    match outcome {
        Ok(()) => Ok(Answer::Granted),
        Err(error) if error.is(FsError::Locked) => Ok(Answer::Taken),
        Err(error) if cannot_ask(&error) && !wanted.is_exclusive => Ok(Answer::Unasked),
        Err(error) => Err(error),
    }
}

/// Whether the primary is out of reach.
pub fn cannot_ask(error: &Error) -> bool {
    match error {
        Error::Refused(why) | Error::RetryLater(why) => *why != RpcError::Busy,
        _ => matches!(error, Error::OutcomeUnknown(_)),
    }
}
