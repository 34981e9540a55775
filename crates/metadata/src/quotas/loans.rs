//! Lending a write the room of its user's history, and purging that history once the write has taken effect.
//!
//! A write that does not fit gets a *plan*: the versions that may give way to it. If they are enough, its room is
//! reserved beyond the limit, and the plan becomes a *loan*. Only when the sums show that the quota is exceeded is any of
//! the loan purged, and no more than that excess. So a write that is refused, abandoned or a repeat costs no history.
//!
//! A quota has one loan at a time, and so has a user. The user's other writes that are waiting *join* it.
//! A restore needs no room for the bytes of its version, so the ledger
//! keeps a version from being lent and restored at once.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewater_namespace::shard::usage::{Candidate, LoanTerms};
use tidewater_protocol::quota::{Amount, Sources};
use tidewater_protocol::{DirId, FileId, RpcError, Time, call};
use tokio::sync::{OwnedMutexGuard, oneshot};
use tokio::time::{Instant, sleep, timeout};

use super::ledger::{Answer, Book, LOOK_PERIOD, Ledger, ReserveRoom, TIMEOUT, Target};
use super::planning::{Plan, SURVEY_LIFE, Survey};
use super::purging;

/// How long a purge that fails is tried again, and how often. Meanwhile its quota takes no more bytes. Guesses.
pub const PURGE_TIMEOUT: Duration = Duration::from_mins(1);
const PURGE_PAUSE: Duration = Duration::from_millis(100);

/// The write that got this reservation took effect at that time. The reply comes once the quotas show it, and the history
/// that gave way to it is purged.
#[derive(Serialize, Deserialize)]
pub struct SettleWrite(pub ReserveRoom, pub Time);
call!(SettleWrite => ());

/// One user's surveys, by quota. Whoever holds them has that user's turn.
type Surveys = BTreeMap<DirId, Survey>;

/// The part of the ledger's book that is about history.
#[derive(Default)]
pub struct Loans {
    /// By the ids of their first reservations.
    open: BTreeMap<u64, Loan>,
    /// By reservation. They outlast every finding from before.
    restores: BTreeMap<u64, Restore>,
    turns: BTreeMap<u32, Arc<tokio::sync::Mutex<Surveys>>>,
}

/// A restore that has been given room.
pub struct Restore {
    pub file: FileId,
    /// See [`ReserveRoom::recounts`].
    pub recounts: Option<DirId>,
    /// The latest time that it can have.
    pub until: Time,
}

struct Loan {
    /// The write that it was planned for.
    first: ReserveRoom,
    /// The bytes that it lends in each quota, the files that it may purge, and their directories.
    credits: BTreeMap<DirId, u64>,
    files: BTreeSet<FileId>,
    dirs: BTreeSet<DirId>,
    /// The reservations that have joined it. None can once its purge has begun.
    joined: BTreeSet<u64>,
    can_be_joined: bool,
}

/// What may be purged to bring one quota back to its limit.
struct Debt {
    quota: DirId,
    limit_bytes: u64,
    /// Whether it was exceeded before the write, so that an excess does not show that the write took effect.
    was_exceeded: bool,
    /// The history that it had before the plan was made.
    history_bytes: u64,
    versions: Vec<Candidate>,
}

impl Loans {
    fn has(&self, id: u64) -> bool {
        self.open.iter().any(|(&first, loan)| first == id || loan.joined.contains(&id))
    }

    /// Whether `call` must wait for a loan to be repaid.
    pub fn hold_up(&self, call: &ReserveRoom) -> bool {
        self.open.values().any(|Loan { credits, files, dirs, .. }| {
            call.amounts
                .iter()
                .any(|(quota, amount)| amount.bytes > 0 && credits.contains_key(quota))
                || call.restores.is_some_and(|file| files.contains(&file))
                || call.recounts.is_some_and(|dir| dirs.contains(&dir))
        })
    }

    pub fn note_restore(&mut self, id: u64, restore: Restore) {
        self.restores.insert(id, restore);
    }

    pub fn end_restore(&mut self, id: u64, time: Time) {
        self.restores.entry(id).and_modify(|it| it.until = time);
    }

    /// The files that may have been restored after `time`.
    fn restored_since(&self, time: Time) -> BTreeSet<FileId> {
        self.restores.values().filter(|it| it.until >= time).map(|it| it.file).collect()
    }

    /// Whether some versions in `survey` may count for less by now.
    fn outdate(&self, survey: &Survey) -> bool {
        let since = self.restores.values().filter(|it| it.until >= survey.began);
        since.filter_map(|it| it.recounts).any(|dir| survey.has_any_in(dir))
    }

    /// Drops what no plan can use any more.
    pub fn tidy(&mut self, now: Time) {
        let mut is_idle = true;
        self.turns.retain(|_, turn| {
            let Ok(mut surveys) = turn.try_lock() else {
                is_idle = false;
                return true;
            };
            surveys.retain(|_, it| now.since(it.began) < SURVEY_LIFE);
            !surveys.is_empty() || Arc::strong_count(turn) > 1
        });
        let kept_for = if is_idle { SURVEY_LIFE } else { 10 * SURVEY_LIFE };
        self.restores.retain(|_, it| now.since(it.until) < kept_for);
    }
}

impl Ledger {
    /// Answers a call that only the history of `uid` can make room for, unless it must be asked again.
    pub(super) async fn lend(
        self: &Arc<Self>,
        call: &ReserveRoom,
        uid: u32,
    ) -> Result<Option<Answer>, RpcError> {
        let mut surveys = tokio::select! {
            biased;
            answer = self.until_joined(call) => return answer.map(Some),
            turn = self.turn_of(uid) => turn?,
        };
        // The book and this write hold the turn too.
        let waiting = Arc::strong_count(OwnedMutexGuard::mutex(&surveys)).saturating_sub(2) as u64;
        let (ledger, call) = (self.clone(), call.clone());
        let (reply, answer) = oneshot::channel();
        // A long search outlasts its call, and the client's next try finds it done.
        self.node.env.spawn(async move {
            let (mut noted, is_awaited) = (None, || !reply.is_closed());
            let judged =
                ledger.judge(&call, (uid, waiting), &mut surveys, &mut noted, is_awaited).await;
            let (answer, debts) = judged.map_or_else(|it| (Err(it), None), |it| (Ok(it.0), it.1));
            _ = reply.send(answer);
            if let Some(((id, _), debts)) = call.reservation.zip(debts) {
                ledger.repay(id, debts, &mut surveys).await;
            }
            drop(surveys);
            if let Some(id) = noted {
                ledger.strike_loan(id).await;
            }
        });
        timeout(2 * TIMEOUT, answer).await.ok().and_then(Result::ok).ok_or(RpcError::Behind)?
    }

    async fn until_joined(&self, call: &ReserveRoom) -> Result<Answer, RpcError> {
        loop {
            let lent = self.lent.notified();
            let answer = self.book()?.join_loan(call);
            match answer {
                Some(answer) => return Ok(answer),
                None => lent.await,
            }
        }
    }

    async fn turn_of(&self, uid: u32) -> Result<OwnedMutexGuard<Surveys>, RpcError> {
        let turn = self.book()?.loans.turns.entry(uid).or_default().clone();
        timeout(TIMEOUT, turn.lock_owned()).await.or(Err(RpcError::Behind))
    }

    /// Gives the answer, and the debts if it has opened a loan. It sets `noted` to the id under which it has left word of that.
    async fn judge(
        &self,
        call: &ReserveRoom,
        (uid, waiting): (u32, u64),
        surveys: &mut Surveys,
        noted: &mut Option<u64>,
        is_awaited: impl Fn() -> bool,
    ) -> Result<(Option<Answer>, Option<Vec<Debt>>), RpcError> {
        self.refresh().await?;
        let lacks = self.book()?.lacks(&call.amounts);
        let mut planned = self.plan(call, uid, &lacks, surveys).await?;
        if planned.is_ok() && waiting > 0 && call.reservation.is_some() {
            let more = self.book()?.lacks_with(call, &lacks, waiting);
            planned = self.plan(call, uid, &more, surveys).await?.or(planned);
        }
        let term = self.book()?.term;
        match &planned {
            Err(Plan::NoRoom) => self.refresh().await?,
            Ok(debts) if call.reservation.is_some() && !debts.is_empty() => {
                let id = *noted.insert(self.node.env.random());
                self.note_loan(id, terms_of(call, uid, debts)).await?;
            }
            _ => {}
        }
        let mut book = self.book()?;
        let is_outdated = book.term != term || surveys.values().any(|it| book.loans.outdate(it));
        let debts = match planned {
            _ if book.loans.hold_up(call) || is_outdated || !is_awaited() => {
                return Ok((None, None));
            }
            Ok(debts) => debts,
            Err(Plan::NoRoom) if book.lacks_for_good(&call.amounts, &lacks) => {
                return Ok((Some(book.try_grant(call, true, |_| 0)), None));
            }
            Err(_) => return Ok((None, None)),
        };
        let credits = book.credits(&debts);
        let credit = |quota| credits.get(&quota).copied().unwrap_or(0);
        if !book.loans.restored_since(call.asked).is_disjoint(&files_of(&debts)) {
            return Ok((None, None));
        }
        let answer = Some(book.try_grant(call, true, credit)).filter(|it| it.0);
        let Some((id, _)) = answer.and(call.reservation) else { return Ok((answer, None)) };
        book.open_loan(id, call, &debts);
        self.lent.notify_waiters();
        Ok((answer, Some(debts)))
    }

    /// Finds the bytes that each quota `lacks`. The error is never [`Plan::Purge`].
    async fn plan(
        &self,
        call: &ReserveRoom,
        uid: u32,
        lacks: &[(DirId, u64)],
        surveys: &mut Surveys,
    ) -> Result<Result<Vec<Debt>, Plan>, RpcError> {
        let (node, mut debts, mut found_bytes) = (&self.node, Vec::new(), 0);
        let mut spared = self.book()?.loans.restored_since(call.asked);
        surveys.retain(|_, it| {
            node.now().since(it.began) < SURVEY_LIFE && (it.began >= call.asked || it.is_long())
        });
        self.book().map(|book| surveys.retain(|_, it| !book.loans.outdate(it)))?;
        for &(quota, bytes) in lacks.iter().rev() {
            let sum = self.book()?.sum(quota).cloned().ok_or(RpcError::Behind)?;
            let anew = || Survey::new(quota, uid, node.now(), sum.history_on.clone());
            let (survey, bytes) =
                (surveys.entry(quota).or_insert_with(anew), bytes.saturating_sub(found_bytes));
            let mut plan = survey.plan(node, call, &spared, bytes).await?;
            if !matches!(plan, Plan::Purge(_)) && survey.began < call.asked {
                *survey = anew();
                plan = survey.plan(node, call, &spared, bytes).await?;
            }
            let Plan::Purge(versions) = plan else { return Ok(Err(plan)) };
            spared.extend(versions.iter().map(|it| it.file));
            found_bytes += versions.iter().map(|it| it.bytes).sum::<u64>();
            let limit_bytes = sum.total.limits.map_or(u64::MAX, |it| it.bytes);
            let was_exceeded = sum.total.usage.charged().bytes > limit_bytes;
            let history_bytes = sum.total.usage.history_bytes;
            debts.push(Debt { quota, limit_bytes, was_exceeded, history_bytes, versions });
        }
        Ok(Ok(debts))
    }

    /// Purges what the loan `id` proves to owe, and closes it.
    async fn repay(&self, id: u64, mut debts: Vec<Debt>, surveys: &mut Surveys) {
        let (lent, deadline) = (files_of(&debts), Instant::now() + PURGE_TIMEOUT);
        while Instant::now() < deadline {
            match self.purge_excess(id, &mut debts).await {
                Ok(true) => break,
                Ok(false) => {}
                Err(_) => sleep(PURGE_PAUSE).await,
            }
        }
        let purged = &lent - &files_of(&debts);
        surveys.values_mut().for_each(|it| it.forget(&purged));
        if let Ok(mut book) = self.book() {
            book.loans.open.remove(&id);
            book.succeeded.remove(&id);
        }
        self.news.notify_waiters();
    }

    /// Purges what is owed so far, and returns whether that is all.
    async fn purge_excess(&self, id: u64, debts: &mut [Debt]) -> Result<bool, RpcError> {
        if !self.book().is_ok_and(|it| it.loans.open.contains_key(&id)) {
            return Ok(true);
        }
        let news = self.news.notified();
        self.refresh().await?;
        let (mut owed, mut freed_bytes) = (Vec::new(), 0);
        let is_final = {
            let mut book = self.book()?;
            for debt in debts.iter() {
                let mut excess = book.excess(id, debt).saturating_sub(freed_bytes);
                for version in &debt.versions {
                    if excess > 0 {
                        excess = excess.saturating_sub(version.bytes);
                        freed_bytes += version.bytes;
                        owed.push(version.clone());
                    }
                }
            }
            let is_final = debts.iter().all(|it| book.reserved(it.quota).bytes == 0);
            book.loans
                .open
                .entry(id)
                .and_modify(|it| it.can_be_joined &= owed.is_empty() && !is_final);
            is_final
        };
        if owed.is_empty() {
            if !is_final {
                _ = timeout(PURGE_PAUSE, news).await;
            }
            return Ok(is_final);
        }
        let files: BTreeSet<_> = owed.iter().map(|it| it.file).collect();
        if purging::purge_all(&self.node, owed).await? < files.len() {
            return Err(RpcError::Behind);
        }
        debts.iter_mut().for_each(|it| it.versions.retain(|it| !files.contains(&it.file)));
        Ok(false)
    }

    pub(super) async fn settle(
        &self,
        SettleWrite(call, time): SettleWrite,
    ) -> Result<(), RpcError> {
        let Some((id, reservation)) = call.reservation else { return Ok(()) };
        let is_known = self.book()?.loans.has(id);
        self.end_reservation(id, Some(time));
        let deadline = Instant::now() + TIMEOUT;
        loop {
            let news = self.news.notified();
            if reservation.is_subtree {
                self.refresh().await?;
            }
            let is_spreading = reservation.is_subtree && self.book()?.has_reservation(id);
            if !is_spreading && !self.book()?.loans.has(id) {
                break;
            } else if Instant::now() >= deadline {
                return Err(RpcError::Behind);
            }
            _ = timeout(LOOK_PERIOD, news).await;
        }
        match call.purges_for {
            Some(uid) if !is_known => self.repay_forgotten(call, uid).await.map(drop),
            _ => Ok(()),
        }
    }

    /// Makes up for a loan that an earlier leader gave, and had no time to have repaid. Returns whether there was enough history.
    pub(super) async fn repay_forgotten(
        &self,
        call: ReserveRoom,
        uid: u32,
    ) -> Result<bool, RpcError> {
        let mut surveys = self.turn_of(uid).await?;
        self.refresh().await?;
        let nothing = Vec::from_iter(call.amounts.iter().map(|it| (it.0, Amount::default())));
        let lacks = self.book()?.excesses(&nothing);
        match self.plan(&call, uid, &lacks, &mut surveys).await? {
            _ if lacks.is_empty() => Ok(true),
            _ if self.book()?.loans.hold_up(&call) => Err(RpcError::Behind),
            Ok(debts) => {
                let versions = debts.into_iter().flat_map(|it| it.versions).collect();
                purging::purge_all(&self.node, versions).await.map(|_| true)
            }
            Err(Plan::NoRoom) => Ok(false),
            Err(_) => Err(RpcError::Behind),
        }
    }
}

impl Book {
    /// How many bytes `debts` would free in each quota. The innermost comes first, and room there is room in those around it.
    fn credits(&self, debts: &[Debt]) -> BTreeMap<DirId, u64> {
        let mut bytes = 0;
        let credit = |debt: &Debt| {
            bytes += debt.versions.iter().map(|it| it.bytes).sum::<u64>();
            // History that has gone since may be these very versions.
            let left = self.sum(debt.quota).map_or(0, |it| it.total.usage.history_bytes);
            (debt.quota, bytes.saturating_sub(debt.history_bytes.saturating_sub(left)))
        };
        debts.iter().map(credit).collect()
    }

    /// What the quotas would lack if so many `waiting` writes were like `call`. It asks for no more than half of the other
    /// history, since a search for too much reads all of it in vain.
    fn lacks_with(
        &self,
        call: &ReserveRoom,
        lacks: &[(DirId, u64)],
        waiting: u64,
    ) -> Vec<(DirId, u64)> {
        let bytes =
            call.amounts.iter().map(|it| it.1.bytes).max().unwrap_or(0).saturating_mul(waiting);
        let history = |quota| self.sum(quota).map_or(0, |it| it.total.usage.history_bytes);
        lacks
            .iter()
            .map(|&(quota, lack)| {
                (quota, lack + bytes.min(history(quota).saturating_sub(lack) / 2))
            })
            .collect()
    }

    /// Grants `call` from a loan whose versions may all give way to it too, if one has enough.
    fn join_loan(&mut self, call: &ReserveRoom) -> Option<Answer> {
        let suits = |Loan { first, can_be_joined, .. }: &Loan| {
            *can_be_joined
                && (first.purges_for, first.copies, &first.sources)
                    == (call.purges_for, call.copies, &call.sources)
                && [Target::New, call.onto].contains(&first.onto)
                && first.amounts.iter().map(|it| it.0).eq(call.amounts.iter().map(|it| it.0))
        };
        let (&first, loan) = self.loans.open.iter().find(|it| suits(it.1))?;
        let credits = loan.credits.clone();
        let answer = Some(self.try_grant(call, true, |it| credits.get(&it).copied().unwrap_or(0)))
            .filter(|it| it.0)?;
        self.loans.open.get_mut(&first)?.joined.extend(call.reservation.map(|it| it.0));
        Some(answer)
    }

    fn open_loan(&mut self, id: u64, call: &ReserveRoom, debts: &[Debt]) {
        // Only the last earlier version of a file gives way to some writes and not to others.
        let may_have_last = debts.iter().flat_map(|it| &it.versions).any(|it| it.is_replaced);
        let loan = Loan {
            first: ReserveRoom {
                onto: if may_have_last { call.onto } else { Target::New },
                ..call.clone()
            },
            credits: self.credits(debts),
            files: files_of(debts),
            dirs: debts.iter().flat_map(|it| &it.versions).map(|it| it.version.dir).collect(),
            joined: BTreeSet::new(),
            can_be_joined: !debts.iter().any(|it| it.was_exceeded),
        };
        self.loans.open.insert(id, loan);
        self.succeeded.insert(id, None);
    }

    /// By how many bytes the write `id` has left the quota of `debt` exceeded. A limit that has been lowered since is not
    /// its doing.
    fn excess(&self, id: u64, debt: &Debt) -> u64 {
        let may_have_succeeded = match self.succeeded.get(&id).copied().flatten() {
            Some(has_succeeded) => {
                has_succeeded || self.loans.open.get(&id).is_some_and(|it| !it.joined.is_empty())
            }
            // Its node may have died.
            None => !debt.was_exceeded && !self.has_reservation(id),
        };
        let is_owed = may_have_succeeded && !self.spares_history;
        let total = self.sum(debt.quota).map(|it| &it.total).filter(|_| is_owed);
        let Some((total, limits)) = total.and_then(|it| Some((it, it.limits?))) else { return 0 };
        total.usage.charged().bytes.saturating_sub(limits.bytes.max(debt.limit_bytes))
    }
}

fn files_of(debts: &[Debt]) -> BTreeSet<FileId> {
    debts.iter().flat_map(|it| &it.versions).map(|it| it.file).collect()
}

fn terms_of(call: &ReserveRoom, uid: u32, debts: &[Debt]) -> LoanTerms {
    let within = debts.iter().rev().filter(|it| !it.was_exceeded);
    let sources = match (&call.sources, call.copies) {
        (Sources::None, Some(file)) => Sources::of([file]),
        (sources, _) => sources.clone(),
    };
    LoanTerms {
        uid,
        limit_bytes: within.map(|it| (it.quota, it.limit_bytes)).collect(),
        onto: if let Target::File(file) = call.onto { Some(file) } else { None },
        sources,
    }
}
