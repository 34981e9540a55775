//! Sending a write so that it is applied exactly once. Every change to the tree goes through here.
//!
//! A request is sent again only as the very same message, which the servers recognise by its id. An
//! operation gets a new request only once the last one is known to have done nothing, for good.
//!
//! A request that was given up may still be on its way. So each may take effect only for a short
//! time, and `abandoned` keeps it from doing so after a later write of the same client.

use std::sync::atomic::Ordering;
use std::time::Duration;

use tidewater_net::Env;
use tidewater_protocol::lease::LIST_CLAIM_AFTER;
use tidewater_protocol::write::{Condition, Made, Mutate, Op, Outcome, RequestId};
use tidewater_protocol::{FsError, Place, RpcError, Time, Timed};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep};

use crate::abandoned::UnderWay;
use crate::error::answered;
use crate::retry::Purpose;
use crate::rewind::Era;
use crate::turn::dated_back;
use crate::walk::Walk;
use crate::{Client, Error, Result, WriteOptions};

/// The least and the most that a client pauses before it asks again for a name or a lock that another
/// holds. Guesses: the first is a quick publish, and at the second a long wait costs four writes a second.
const MIN_PAUSE: Duration = Duration::from_millis(2);
const MAX_PAUSE: Duration = Duration::from_millis(250);

/// For how long a request may take effect, unless writes are slow. It outlasts a failover, so that few
/// need a second request.
pub(crate) const MIN_LIFETIME: Duration = Duration::from_secs(2);

/// Takes a request, and answers whether it may be sent. See [`Writer::save_recorded`](crate::Writer::save_recorded).
pub type Recorder = mpsc::Sender<(Box<Mutate>, oneshot::Sender<bool>)>;

async fn record(recorder: &Recorder, request: &Mutate) -> Result<()> {
    let (answer, answered) = oneshot::channel();
    _ = recorder.send((Box::new(request.clone()), answer)).await;
    if answered.await == Ok(true) { Ok(()) } else { Err(Error::Refused(RpcError::Busy)) }
}

/// How long to pause in a wait that `began` then: a part of the wait so far, with jitter.
pub(crate) fn pause_since(env: &Env, began: Instant) -> Duration {
    let pause = (began.elapsed() / 4).clamp(MIN_PAUSE, MAX_PAUSE);
    pause - pause * (env.random() % 256) as u32 / 512
}

/// Whoever has claims in a directory that is to be removed.
struct Occupant {
    met: Instant,
    met_at: Time,
    /// How many renewals have been seen since then, and the time that the next must come after.
    renewals: u8,
    latest: Time,
}

impl Occupant {
    fn met_at(time: Time) -> Occupant {
        Occupant { met: Instant::now(), met_at: time, renewals: 0, latest: time }
    }

    /// One renewal may have been on its way already. A second was sent after it was met, unless it is another
    /// holder's, so it must also have come a whole period later.
    fn lives(&mut self, renewed: Time) -> bool {
        if renewed > self.latest {
            (self.renewals, self.latest) = (self.renewals + 1, renewed);
        }
        self.renewals >= 2 && self.latest.since(self.met_at) >= LIST_CLAIM_AFTER
    }
}

impl Walk<'_> {
    /// Applies `op` exactly once. If it needs a name that is claimed, it waits for the claim to end.
    /// So it does if it would remove a directory with claims in it, unless their holder shows that it lives.
    pub(crate) fn mutate(&mut self, op: Op) -> impl Future<Output = Result<Timed<Option<Made>>>> {
        self.mutate_if(op, None)
    }

    /// The same, with a `condition` besides those of the path and of the options.
    pub(crate) async fn mutate_if(
        &mut self,
        mut op: Op,
        condition: Option<Condition>,
    ) -> Result<Timed<Option<Made>>> {
        let options = self.options;
        if options.hops.is_some() {
            Box::pin(self.retrace(&mut op)).await?;
        }
        if self.has_outlived_an_era() {
            Box::pin(self.rule_out_lost_appends(&mut op)).await?;
        }
        let restores_newest =
            matches!(condition, Some(Condition::LastRemoved(_))) && self.may_starve();
        let mut conditions = Vec::from_iter(condition);
        if matches!(op, Op::Move { .. } | Op::Save { .. }) {
            conditions.extend(options.own_stream.map(Condition::OwnStream));
        }
        let extras = match options.premises.is_empty() {
            false => Box::pin(self.rely_on_premises(&op, &mut conditions)).await?,
            true => None,
        };
        let mut request = self.client.request(op, self.deadline).await?;
        request.id = dated_back(request.id, self.waited_for_turn);
        conditions.extend(self.detours.iter().cloned().map(Condition::Path));
        (request.conditions, request.extras) = (conditions, extras);
        request.spares_history = options.spares_history();
        request.restores_newest = restores_newest;
        (request.bulk, request.receipt) = (options.bulk, options.receipt);
        request.copy_of.clone_from(&options.copy_of);
        if let (Op::Save { .. }, Some(sources)) = (&request.op, options.sources.as_deref()) {
            request.sources.clone_from(sources);
        }
        self.has_written = true;
        let mut occupant = None;
        loop {
            let sending = self.client.send_request(&mut request, options, self.era, self.deadline);
            let outcome = self.client.counted(sending).await;
            if outcome.as_ref().is_err_and(Error::may_have_applied) {
                self.in_doubt = Some(Box::new(request));
                return outcome;
            }
            if matches!(outcome, Err(Error::FsError(FsError::StalePath, at)) if at > Time::ZERO) {
                self.note_no_from_primary();
            }
            match (request.op.places().last(), &outcome) {
                (Some(at), &Err(Error::FsError(FsError::Claimed, met))) => {
                    Box::pin(self.outwait_claim(at, met)).await?;
                }
                (_, &Err(Error::FsError(FsError::Occupied(renewed), now))) => {
                    let occupant = occupant.get_or_insert_with(|| Occupant::met_at(now));
                    if occupant.lives(renewed) {
                        return Err(Error::FsError(FsError::NotEmpty, now));
                    }
                    let pause = pause_since(self.client.env(), occupant.met);
                    if Instant::now() + pause >= self.deadline {
                        return Err(Error::Refused(RpcError::Busy));
                    }
                    sleep(pause).await;
                }
                _ => return outcome,
            }
            request.id = self.client.new_request_id(self.deadline).await?;
        }
    }

    /// Returns once the claim that was `met` on a name has ended, if need be by listing its file.
    async fn outwait_claim(&self, at: &Place, met: Time) -> Result<()> {
        let began = Instant::now();
        while Instant::now() < self.deadline {
            sleep(pause_since(self.client.env(), began)).await;
            let list = Op::ListClaim { at: at.clone(), met };
            match self.client.mutate(list, self.options, self.deadline).await {
                Err(Error::FsError(FsError::Claimed, _)) => {}
                // Whatever became of this request, the caller's own has done nothing.
                Err(Error::OutcomeUnknown(failure)) => return Err(Error::Refused(failure)),
                ended => return ended.map(drop),
            }
        }
        Err(Error::Refused(RpcError::Busy))
    }
}

impl Client {
    /// Applies `op` exactly once. Of the `options` it heeds only those that decide whether a request may be sent.
    pub(crate) async fn mutate(
        &self,
        op: Op,
        options: &WriteOptions,
        deadline: Instant,
    ) -> Result<Timed<Option<Made>>> {
        self.send_request(&mut self.request(op, deadline).await?, options, self.era(), deadline)
            .await
    }

    /// Sends a request again whose outcome was unknown. Nothing but its outcome ends that doubt.
    pub async fn resend(&self, request: &Mutate, deadline: Instant) -> Result<Timed<Option<Made>>> {
        let mut retry = self.retry(Purpose::Write, deadline);
        let outcome = async {
            loop {
                match self.call_once(request, deadline).await {
                    Err(Error::Refused(it @ RpcError::Deferred { .. })) => {
                        retry.recover(it, 1).await?
                    }
                    outcome => return outcome,
                }
            }
        };
        let outcome = outcome.await.map_err(|error| match error {
            Error::Refused(failure) | Error::OutcomeUnknown(failure) => {
                Error::OutcomeUnknown(failure)
            }
            _ => Error::OutcomeUnknown(RpcError::Forbidden),
        })?;
        answered(outcome)
    }

    /// Sends `request`, and a new one in its place whenever the last has certainly done nothing only
    /// because it was late or went to the wrong group. Its paths and versions were learnt in the era `made_in`.
    async fn send_request(
        &self,
        request: &mut Mutate,
        options: &WriteOptions,
        made_in: Era,
        deadline: Instant,
    ) -> Result<Timed<Option<Made>>> {
        let (began, mut retry) = (Instant::now(), self.retry(Purpose::Write, deadline));
        let is_upkeep = matches!(request.op, Op::Renew(_) | Op::Release(_) | Op::CheckPath { .. });
        let is_guarded = !options.guards.is_empty() && !is_upkeep;
        let is_walked = matches!(request.op, Op::Save { .. })
            || request.detours().next().is_some()
            || request.dirs().any(|dir| !dir.via.is_empty());
        loop {
            let era = self.era();
            if is_walked && era != made_in {
                return Err(FsError::StalePath.into());
            }
            request.term_jump = Some(era.term_jump);
            let held_until = if is_guarded {
                self.renew_guards(&options.guards, deadline).await?
            } else {
                Time::MAX
            };
            request.seen = self.fence_abandoned(&request.op, deadline).await?;
            let slowest =
                self.shared.detector.expected(Purpose::Write, Instant::now()).max(began.elapsed());
            let left = deadline.saturating_duration_since(Instant::now());
            request.not_after = self.now().max(request.seen) + left.min(MIN_LIFETIME + 2 * slowest);
            request.not_after = request.not_after.min(held_until);
            if let Some(recorder) = options.recorder.as_ref().filter(|_| !is_upkeep) {
                Box::pin(record(recorder, request)).await?;
            }

            options.require_wanted()?;
            let under_way = UnderWay::new(self, request);
            let outcome = self.send_message(request, true, deadline).await;
            under_way.end(outcome.as_ref().is_err_and(Error::may_have_applied));
            match outcome {
                // It was dated by a time that the cluster has lost.
                Err(Error::Refused(_) | Error::RetryLater(_))
                    if self.era().rewinds != era.rewinds && Instant::now() < deadline => {}
                // The cluster's time has jumped away from the client's reckoning. No attempt was
                // lost, so the request never ran and none is on its way: it can be dated anew.
                Err(Error::Refused(RpcError::Expired)) => {
                    self.refresh_aside();
                    retry.recover(RpcError::Behind, 1).await?;
                }
                Err(Error::Refused(it @ RpcError::Deferred { .. })) => {
                    retry.recover(it, 1).await?;
                    let id = self.new_request_id(deadline).await?;
                    request.id = dated_back(id, id.first_sent.since(request.id.first_sent));
                    continue;
                }
                Ok(Timed { value: Err(FsError::TooLate), .. }) => {
                    retry.recover(RpcError::Behind, 2).await?
                }
                Ok(Timed { value: Err(FsError::NeedsCoordinator), .. })
                    if !request.to_coordinator =>
                {
                    request.to_coordinator = true;
                }
                // It was logged in time, but may have been committed only after the next holder had read.
                Ok(Timed { value: Ok(_), .. })
                    if is_guarded
                        && self.renew_guards(&options.guards, deadline).await.is_err() =>
                {
                    return Err(Error::OutcomeUnknown(RpcError::Expired));
                }
                outcome => return answered(outcome?),
            }
            request.id = self.new_request_id(deadline).await?;
        }
    }

    /// Sends the very same message until it has an outcome.
    pub(crate) async fn call_once(&self, request: &Mutate, deadline: Instant) -> Result<Outcome> {
        self.send_message(request, false, deadline).await
    }

    /// The same. Only a request that `is_new` may go by datagram.
    async fn send_message(
        &self,
        request: &Mutate,
        is_new: bool,
        deadline: Instant,
    ) -> Result<Outcome> {
        let group = request.group(self.shared.routing.shards);
        let redated = (self.is_from_lost_time(request.id) && request.seen > self.seen())
            .then(|| Box::new(Mutate { seen: self.seen(), ..request.clone() }));
        let request = redated.as_deref().unwrap_or(request);
        let outcome = match is_new {
            true => Box::pin(self.call_new(group, request, deadline)).await?,
            false => self.call(Purpose::Write, group, request, deadline).await?,
        };
        // An invalid request is not logged, and gets its own time back. That may be a fence's, and yet to come.
        if outcome.time != request.seen {
            self.shared.clock.saw(outcome.time);
        }
        Ok(outcome)
    }

    async fn request(&self, op: Op, deadline: Instant) -> Result<Mutate> {
        if op.dirs().any(|dir| self.shared.snapshots.has_dir(dir.id)) {
            return Err(Error::FsError(FsError::ReadOnly, self.seen()));
        }
        Ok(Mutate::new(self.new_request_id(deadline).await?, self.user().clone(), op))
    }

    async fn new_request_id(&self, deadline: Instant) -> Result<RequestId> {
        Ok(RequestId {
            first_sent: self.checked_now(deadline).await?,
            client: self.shared.id,
            sequence: self.shared.sequence.fetch_add(1, Ordering::Relaxed),
        })
    }
}
