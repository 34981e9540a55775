//! What each directory, each user and each quota has on this shard.
//!
//! Every row that lists or owns a file is counted in the step that writes or drops it, so the sums are as exact as the
//! rows, on every replica and after a restore. `counting` catches up with the rows of an earlier release.
//!
//! A directory is counted towards the quotas in its *label*: those at or above it. `labels` keeps that true.
//! A quota's usage is the sum of its [`Total`]s on all shards. `purging` gives room back before the retention ends, by
//! what `lineage` says of each version, and leaves its `remains` to be collected.

mod counting;
mod discounts;
mod labels;
mod lineage;
mod loans;
mod purging;
pub(super) mod remains;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tidewater_kv::{KvError, State};
use tidewater_protocol::codec::Since;
use tidewater_protocol::quota::{Amount, Usage};
use tidewater_protocol::write::Removed;
use tidewater_protocol::{DirId, Entry, File, Time};

pub(super) use self::counting::{Counted, change, note};
pub use self::counting::{is_counted, recount};
pub(super) use self::discounts::pass_discount;
pub use self::labels::{Label, Unspread, Whereabouts, unspread, whereabouts};
pub use self::lineage::{Fate, Lineage, Stage, lineage};
pub use self::loans::{LoanTerms, loans};
pub use self::purging::{Candidate, Candidates, HistoryCount, PURGE_BATCH, histories};
pub use self::purging::{past_candidates, unfinished_candidates};
pub use self::remains::{RemainsKey, are_remains_whole, has_remains, remains};
use super::history::{Ending, Past};
use super::{Shard, dirs};
use crate::table::Table;

/// A row outlasts its directory for as long as that has history.
const ACCOUNTS: Table<DirId, Account> = Table::new(b'#');
const TOTALS: Table<(u64, DirId), Total> = Table::in_runs(b'$');
/// By uid.
const OWNERS: Table<u32, Usage> = Table::new(b'%');

/// The keys of a table that is polled all begin with this, so that the cache holds them together.
const ONE_RUN: u64 = 0;

/// What one directory has, without those below it.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Account {
    /// Its entries and their history.
    pub usage: Usage,
    /// Its label: the quotas above it from the top, and then its own.
    pub quotas: Vec<DirId>,
    /// A time at which its parent had those above it.
    labelled: Time,
    /// How often the label has changed.
    generation: u64,
    /// Whether its subdirectories may still have an earlier label.
    pub is_unspread: bool,
}

/// One shard's part of a quota.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Total {
    /// Only the shard of the quota's directory has them.
    pub limits: Option<Amount>,
    /// The sum of the accounts that are labelled with it, and of the files that snapshots keep for it.
    pub usage: Usage,
    /// How many directories have gained or lost it, and have yet to pass that on.
    pub unspread: u64,
    /// How many have done so. The shards are read one by one, and this shows work that has moved between them.
    pub spread: u64,
}

/// What a shard's leader logs about usage.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum UsageStep {
    /// Counts a batch of the rows that have not been.
    Count,
    /// Gives directories the labels of their parents. It is heeded unless some must be sent again.
    Label(Vec<Label>),
    /// The subdirectories of each have been given its label of that generation.
    Spread(Vec<(DirId, u64)>),
    /// Purges these versions, newest first. It is heeded unless some must stay for now.
    Purge(Vec<Removed>),
    /// The same for unfinished versions.
    PurgeUnfinished(Vec<Removed>),
    /// Nobody reads these remains of purged versions any more.
    Collect(Since<1, Vec<RemainsKey>>),
    /// This directory, if it has been removed, is no longer below that quota.
    Leave(Since<1, (DirId, DirId)>),
    /// The ledger may give the loan with that id.
    OpenLoan(u64, Since<1, LoanTerms>),
    /// It has been repaid, or was not given.
    CloseLoan(Since<1, u64>),
}

/// What one row adds to the sums, and for which owner.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) struct Item {
    owner: Option<u32>,
    usage: Usage,
    /// Whether it is a version in the history that owns its file.
    is_history: bool,
}

impl Item {
    pub fn of_entry(entry: &Entry) -> Item {
        let (owner, usage) = match entry {
            Entry::Directory(_) => (None, Usage { directories: 1, ..Usage::default() }),
            Entry::File(file) => {
                (Some(file.access.uid), Usage { bytes: file.size(), files: 1, ..Usage::default() })
            }
        };
        Item { owner, usage, is_history: false }
    }

    pub fn of_past(past: &Past) -> Item {
        match &past.found.entry {
            Entry::File(file) if past.ending == Ending::Removed => {
                let mut item =
                    Item::in_history(file, past.shared_bytes, past.replaced_by.is_none());
                // The snapshot keeps what the next version shares too, for longer than that version may last.
                if past.kept.is_some() {
                    (item.usage.history_bytes, item.usage.snapshot_bytes) = (0, file.size());
                }
                item
            }
            _ => Item::default(),
        }
    }

    pub fn of_unfinished(file: &File) -> Item {
        Item::in_history(file, 0, true)
    }

    fn in_history(file: &File, shared_bytes: u64, is_expendable: bool) -> Item {
        let usage = Usage {
            history_bytes: file.size().saturating_sub(shared_bytes),
            expendable_versions: is_expendable.into(),
            ..Usage::default()
        };
        Item { owner: Some(file.access.uid), usage, is_history: true }
    }
}

/// One row's items before and after.
#[derive(Clone, Copy)]
pub(super) struct ItemChange {
    old: Item,
    new: Item,
}

/// Counts changes to rows of `dir`. Those of one step come together, so that they share the reads and writes of the sums.
pub(super) fn count(
    state: &mut dyn State,
    dir: DirId,
    changes: &[Option<ItemChange>],
) -> Result<(), KvError> {
    if changes.iter().all(Option::is_none) {
        return Ok(());
    }
    let mut account = account(state, dir)?;
    let mut by_owner = SmallVec::<[(u32, Usage); 2]>::new();
    for &ItemChange { old, new } in changes.iter().flatten() {
        let mut change = new.usage;
        change += -old.usage;
        account.usage += change;
        add_to_quotas(state, &account.quotas, change)?;
        for (owner, change) in [(old.owner, -old.usage), (new.owner, new.usage)] {
            match by_owner.iter_mut().find(|(uid, _)| Some(*uid) == owner) {
                Some((_, sum)) => *sum += change,
                None => by_owner.extend(owner.map(|uid| (uid, change))),
            }
        }
        purging::index(state, dir, old, u64::wrapping_sub)?;
        purging::index(state, dir, new, u64::wrapping_add)?;
    }
    store(state, dir, &account)?;
    by_owner.into_iter().try_for_each(|(uid, change)| add_to_owner(state, uid, change))
}

/// Reads what [`count`] does for `dir`, but for the sums of owners.
pub(super) fn rehearse_account(state: &dyn State, dir: DirId) -> Result<(), KvError> {
    is_counted(state)?;
    account(state, dir)?.quotas.iter().try_for_each(|&it| TOTALS.rehearse(state, &(ONE_RUN, it)))
}

/// Reads the sum of an owner, and the count of that owner's versions in a directory.
pub(super) fn rehearse_owner(
    state: &dyn State,
    uid: u32,
    history_in: Option<DirId>,
) -> Result<(), KvError> {
    OWNERS.rehearse(state, &uid)?;
    history_in.map_or(Ok(()), |dir| purging::HISTORIES.rehearse(state, &(uid, dir)))
}

fn store(state: &mut dyn State, dir: DirId, account: &Account) -> Result<(), KvError> {
    let is_needed = account.usage != Usage::default() || account.is_unspread;
    match is_needed || dirs::get(state, dir)?.is_some() {
        true => ACCOUNTS.put(state, &dir, account),
        false => ACCOUNTS.delete(state, &dir),
    }
    Ok(())
}

fn add_to_owner(state: &mut dyn State, uid: u32, change: Usage) -> Result<(), KvError> {
    let mut usage = OWNERS.get(state, &uid)?.unwrap_or_default();
    usage += change;
    match usage == Usage::default() {
        true => OWNERS.delete(state, &uid),
        false => OWNERS.put(state, &uid, &usage),
    }
    Ok(())
}

fn change_total(
    state: &mut dyn State,
    quota: DirId,
    change: impl FnOnce(&mut Total),
) -> Result<(), KvError> {
    let mut total = TOTALS.get(state, &(ONE_RUN, quota))?.unwrap_or_default();
    change(&mut total);
    match total == (Total { spread: total.spread, ..Total::default() }) {
        true => TOTALS.delete(state, &(ONE_RUN, quota)),
        false => TOTALS.put(state, &(ONE_RUN, quota), &total),
    }
    Ok(())
}

/// Gives a new directory its row. That spares its first write a search of the disk, and its `owner`'s first removal too.
pub(super) fn open_account(state: &mut dyn State, dir: DirId, owner: u32) -> Result<(), KvError> {
    purging::HISTORIES.note_absent(state, &(owner, dir));
    if is_counted(state)? {
        ACCOUNTS.note_absent(state, &dir);
        ACCOUNTS.put(state, &dir, &Account::default());
    }
    Ok(())
}

/// Ends the quota of a directory that has been removed.
pub(super) fn close_account(state: &mut dyn State, dir: DirId) -> Result<(), KvError> {
    let Some(account) = ACCOUNTS.get(state, &dir)? else { return Ok(()) };
    if account.quotas.contains(&dir) {
        let mut limits = None;
        change_total(state, dir, |total| limits = total.limits.take())?;
        limits.map_or(Ok(()), |it| super::history::note_quota(state, dir, it))?;
    }
    store(state, dir, &account)
}

/// Adds to `quotas` what belongs to no directory.
pub(super) fn add_to_quotas(
    state: &mut dyn State,
    quotas: &[DirId],
    change: Usage,
) -> Result<(), KvError> {
    quotas.iter().try_for_each(|&quota| change_total(state, quota, |it| it.usage += change))
}

/// The account of `dir`, which is empty if there is no such directory.
pub fn account(state: &dyn State, dir: DirId) -> Result<Account, KvError> {
    Ok(ACCOUNTS.get(state, &dir)?.unwrap_or_default())
}

/// This shard's parts of all quotas.
pub fn totals(state: &dyn State) -> Result<Vec<(DirId, Total)>, KvError> {
    TOTALS.scan(state, &ONE_RUN, &()).map(|row| row.map(|((_, dir), it)| (dir, it))).collect()
}

/// What the users from the uid `from` on own here.
pub fn owners(state: &dyn State, from: u32) -> impl Iterator<Item = Result<(u32, Usage), KvError>> {
    OWNERS.scan(state, &(), &from)
}

impl Shard {
    /// Returns whether the step was heeded.
    pub(super) fn take_usage_step(
        &mut self,
        state: &mut dyn State,
        now: Time,
        step: UsageStep,
    ) -> Result<bool, KvError> {
        match step {
            UsageStep::Count => counting::count_batch(state)?,
            UsageStep::Label(labels) => return self.take_labels(state, labels),
            UsageStep::Spread(dirs) => labels::note_spread(state, dirs)?,
            UsageStep::Purge(versions) => return self.purge_early(state, now, versions),
            UsageStep::Collect(keys) => self.collect(state, now, keys.into_inner())?,
            UsageStep::Leave(leaving) => self.leave_quota(state, leaving.into_inner())?,
            UsageStep::OpenLoan(id, terms) => loans::open(state, id, &terms),
            UsageStep::CloseLoan(id) => loans::close(state, id.into_inner()),
            UsageStep::PurgeUnfinished(versions) => {
                for version in versions {
                    super::unfinished::purge(state, &mut self.files, now, version)?;
                }
            }
        }
        Ok(true)
    }
}

pin_tables!(ACCOUNTS, TOTALS, OWNERS);

#[cfg(test)]
tidewater_formats::pin!(Wire: |samples| _ = samples.of::<Candidate>().of::<Lineage>().of::<Whereabouts>());
