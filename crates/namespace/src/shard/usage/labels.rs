//! Keeping each directory's label true: the quotas at or above it.
//!
//! A directory that is made or moved gets its parent's label in that transaction. A label that changes is *spread* to the
//! subdirectories in the background, level by level, from a list that is as durable as the change.
//!
//! No subdirectory is missed. The leader first waits for the intents that voted with the old label, and so finds the
//! directories that those have made. Any later transaction carries the new label itself.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tidewater_kv::{KvError, State};
use tidewater_protocol::planted::{self, Bug};
use tidewater_protocol::quota::{Amount, QuotaChange};
use tidewater_protocol::txn::Fact;
use tidewater_protocol::{DirId, Time};

use super::{Account, ONE_RUN, account, change_total, store};
use crate::shard::{Shard, dirs, history};
use crate::table::Table;

/// The directories whose labels have yet to be spread, each with the quotas that it has gained or lost.
const UNSPREAD: Table<(u64, DirId), BTreeSet<DirId>> = Table::in_runs(b'&');

/// How many of those are spread at once. A guess that keeps a log entry short.
const SPREAD_BATCH: usize = 256;

/// Tells `dir` that its `parent` had these `quotas` at that `time`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "described above")]
pub struct Label {
    pub dir: DirId,
    pub parent: DirId,
    pub quotas: Vec<DirId>,
    pub time: Time,
}

/// A directory whose label, of that generation, has yet to be spread.
#[derive(Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "described above")]
pub struct Unspread {
    pub dir: DirId,
    pub generation: u64,
    pub quotas: Vec<DirId>,
}

/// A batch of those.
pub fn unspread(state: &dyn State) -> Result<Vec<Unspread>, KvError> {
    let describe = |row: Result<((u64, DirId), _), KvError>| {
        let dir = row?.0.1;
        account(state, dir).map(|it| Unspread { dir, generation: it.generation, quotas: it.quotas })
    };
    UNSPREAD.scan(state, &ONE_RUN, &()).take(SPREAD_BATCH).map(describe).collect()
}

/// Where a directory is, as far as quotas go.
#[derive(Debug, Serialize, Deserialize)]
pub enum Whereabouts {
    /// It is listed, and has this label.
    Under(Vec<DirId>),
    /// It was removed from this parent, and its history is wherever that is.
    RemovedFrom(DirId),
    /// It was removed longer ago than the retention period.
    Pruned,
}

/// Those of `dir`.
pub fn whereabouts(state: &dyn State, dir: DirId) -> Result<Whereabouts, KvError> {
    if dirs::get(state, dir)?.is_some() {
        return Ok(Whereabouts::Under(account(state, dir)?.quotas));
    }
    let removed = history::removed_dir(state, dir)?;
    Ok(removed.map_or(Whereabouts::Pruned, |it| Whereabouts::RemovedFrom(it.value.parent.value)))
}

pub(super) fn note_spread(state: &mut dyn State, dirs: Vec<(DirId, u64)>) -> Result<(), KvError> {
    for (dir, generation) in dirs {
        let account = account(state, dir)?;
        let changed = UNSPREAD.get(state, &(ONE_RUN, dir))?;
        let Some(changed) = changed.filter(|_| account.generation == generation) else { continue };
        UNSPREAD.delete(state, &(ONE_RUN, dir));
        store(state, dir, &Account { is_unspread: false, ..account })?;
        for quota in changed {
            change_total(state, quota, |total| {
                total.unspread -= 1;
                total.spread += 1;
            })?;
        }
    }
    Ok(())
}

impl Account {
    /// What the rules must know of its directory `dir`.
    pub(in crate::shard) fn into_fact(self, dir: DirId) -> Option<Fact> {
        (self.is_unspread || !self.quotas.is_empty()).then_some(Fact::Quotas(dir, self.quotas))
    }
}

impl Shard {
    pub(in crate::shard) fn set_quota(
        &self,
        state: &mut dyn State,
        dir: DirId,
        change: QuotaChange,
    ) -> Result<(), KvError> {
        if let QuotaChange::CountAgainst(quotas) = change {
            return self.inherit_quotas(state, Time::ZERO, dir, quotas);
        }
        change_total(state, dir, |total| {
            let old = total.limits.unwrap_or(Amount::UNLIMITED);
            total.limits = match change {
                QuotaChange::Set { bytes, files } => Some(Amount {
                    bytes: bytes.unwrap_or(old.bytes),
                    files: files.unwrap_or(old.files),
                }),
                _ => None,
            };
        })?;
        let account = account(state, dir)?;
        let above = account.quotas.clone();
        self.relabel(state, dir, account, above, change != QuotaChange::Remove)
    }

    /// Gives `dir` the quotas that were `above` it at `time`.
    pub(in crate::shard) fn inherit_quotas(
        &self,
        state: &mut dyn State,
        time: Time,
        dir: DirId,
        above: Vec<DirId>,
    ) -> Result<(), KvError> {
        let mut account = account(state, dir)?;
        account.labelled = account.labelled.max(time);
        let has_own = account.quotas.contains(&dir);
        self.relabel(state, dir, account, above, has_own)
    }

    /// A label can come late or twice. One from a former parent, or from before the last, is dropped.
    pub(super) fn take_labels(
        &self,
        state: &mut dyn State,
        labels: Vec<Label>,
    ) -> Result<bool, KvError> {
        let mut is_heeded = true;
        for Label { dir, parent, quotas, time } in labels {
            let placed = dirs::get(state, dir)?.map(|live| live.parent);
            if self.may_yet_change(dir, time) {
                is_heeded = false;
            } else if placed.is_some_and(|it| it.value == parent && it.time <= time)
                && account(state, dir)?.labelled <= time
            {
                self.inherit_quotas(state, time, dir, quotas)?;
            }
        }
        Ok(is_heeded)
    }

    pub(super) fn leave_quota(
        &self,
        state: &mut dyn State,
        (dir, quota): (DirId, DirId),
    ) -> Result<(), KvError> {
        let mut account = account(state, dir)?;
        if dirs::get(state, dir)?.is_some() || !account.quotas.contains(&quota) {
            return Ok(());
        }
        account.quotas.retain(|&it| it != quota);
        change_total(state, quota, |total| total.usage += -account.usage)?;
        store(state, dir, &account)
    }

    fn relabel(
        &self,
        state: &mut dyn State,
        dir: DirId,
        mut account: Account,
        mut quotas: Vec<DirId>,
        has_own: bool,
    ) -> Result<(), KvError> {
        quotas.retain(|&quota| quota != dir);
        quotas.extend(has_own.then_some(dir));
        let new = BTreeSet::from_iter(quotas.iter().copied());
        let changed = &new ^ &BTreeSet::from_iter(std::mem::replace(&mut account.quotas, quotas));
        if changed.is_empty() {
            return store(state, dir, &account);
        }
        for &quota in &changed {
            let change = if new.contains(&quota) { account.usage } else { -account.usage };
            change_total(state, quota, |total| total.usage += change)?;
        }
        let subdirectories = dirs::get(state, dir)?.and_then(|it| it.version.value.subdirectories);
        let may_get_one =
            self.intents.locks().any_name_in(dir) && !planted::is(Bug::SpreadBeforeIntents);
        account.generation += 1;
        account.is_unspread |= subdirectories != Some(0) || may_get_one;
        if account.is_unspread {
            let mut unspread = UNSPREAD.get(state, &(ONE_RUN, dir))?.unwrap_or_default();
            for quota in changed.into_iter().filter(|&quota| unspread.insert(quota)) {
                change_total(state, quota, |total| total.unspread += 1)?;
            }
            UNSPREAD.put(state, &(ONE_RUN, dir), &unspread);
        }
        store(state, dir, &account)
    }
}

pin_tables!(UNSPREAD);
