//! Purging one user's versions before their retention has ended.
//!
//! The version's row stays until it is pruned, so a listing of the past is as it was. It ceases to count and cannot be
//! restored, and its file goes to the `remains`.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tidewater_kv::{KvError, State};
use tidewater_protocol::policy::{Demand, RegionSet};
use tidewater_protocol::write::Removed;
use tidewater_protocol::{DirId, Entry, File, FileId, Name, Time};

use super::Item;
use crate::key::InnerName;
use crate::shard::history::{self, Ending};
use crate::shard::{Shard, unfinished};
use crate::table::Table;

/// The directories in which each uid has history.
pub(super) const HISTORIES: Table<(u32, DirId), HistoryCount> = Table::new(b'*');

/// The most versions that are read or purged at once.
pub const PURGE_BATCH: usize = crate::shard::HeldVersion::BATCH;

/// How many versions in one directory own a file of one user.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct HistoryCount {
    all: u64,
    /// Those that were removed or are unfinished.
    pub expendable: u64,
}

/// A version that counts as history, as a purge sees it.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Candidate {
    /// Which it is.
    pub version: Removed,
    /// Whether it is an unfinished one.
    pub is_unfinished: bool,
    /// Its contents.
    pub file: FileId,
    /// The ids of its record and its tail, as far as it has them.
    pub records: Vec<FileId>,
    /// Its owner when it ended.
    pub uid: u32,
    /// What it counts for.
    pub bytes: u64,
    /// Whether another file replaced it.
    pub is_replaced: bool,
    /// That file.
    #[serde(default, with = "tidewater_protocol::codec::Added::<4588>")]
    pub replaced_by: Option<FileId>,
    /// Where that file must be before this one is purged.
    #[serde(default, with = "tidewater_protocol::codec::Added::<4587>")]
    pub demand: Demand,
}

/// The candidates among a batch of a directory's versions, and the last version read unless there are no more.
pub type Candidates = (Vec<Candidate>, Option<(Name, Time)>);

impl Candidate {
    fn of(version: Removed, file: &File, item: Item) -> Candidate {
        Candidate {
            version,
            is_unfinished: false,
            file: file.id,
            records: file.records().collect(),
            uid: file.access.uid,
            bytes: item.usage.history_bytes,
            is_replaced: item.usage.expendable_versions == 0,
            replaced_by: None,
            demand: Demand::Two,
        }
    }
}

pub(super) fn index(
    state: &mut dyn State,
    dir: DirId,
    item: Item,
    add: fn(u64, u64) -> u64,
) -> Result<(), KvError> {
    let Some(uid) = item.owner.filter(|_| item.is_history) else { return Ok(()) };
    let old = HISTORIES.get(state, &(uid, dir))?.unwrap_or_default();
    let expendable = add(old.expendable, item.usage.expendable_versions);
    match add(old.all, 1) {
        0 => HISTORIES.delete(state, &(uid, dir)),
        all => HISTORIES.put(state, &(uid, dir), &HistoryCount { all, expendable }),
    }
    Ok(())
}

/// Where `owner`, or anybody, has history, from that owner and directory on.
pub fn histories(
    state: &dyn State,
    owner: Option<u32>,
    from: Option<(u32, DirId)>,
) -> impl Iterator<Item = Result<((u32, DirId), HistoryCount), KvError>> {
    HISTORIES.scan_from(state, &owner, &from)
}

/// A batch of the ended versions in `dir`, by name and then by time.
pub fn past_candidates(
    state: &dyn State,
    unretired: RegionSet,
    dir: DirId,
    after: Option<(Name, Time)>,
) -> Result<Candidates, KvError> {
    let (mut found, mut last) = Candidates::default();
    for (count, row) in (1..=PURGE_BATCH).zip(history::versions(state, dir, None, after)) {
        let (name, until, past) = row?;
        last = (count == PURGE_BATCH).then(|| (name.clone(), until));
        if let (Entry::File(file), Ending::Removed) = (&past.found.entry, &past.ending) {
            let it = Candidate::of(Removed { dir, name, until }, file, Item::of_past(&past));
            found.push(Candidate {
                replaced_by: past.replaced_by,
                demand: past.demand(unretired),
                ..it
            });
        }
    }
    Ok((found, last))
}

/// The same for the unfinished ones.
pub fn unfinished_candidates(
    state: &dyn State,
    dir: DirId,
    after: Option<(Name, Time)>,
) -> Result<Candidates, KvError> {
    let from = after.map(|(name, time)| (InnerName(name), Time(time.0.saturating_add(1))));
    let (mut found, mut last) = Candidates::default();
    for (count, row) in (1..=PURGE_BATCH).zip(unfinished::VERSIONS.scan(state, &dir, &from)) {
        let ((dir, InnerName(name), until), (_, file)) = row?;
        last = (count == PURGE_BATCH).then(|| (name.clone(), until));
        let it = Candidate::of(Removed { dir, name, until }, &file, Item::of_unfinished(&file));
        found.push(Candidate { is_unfinished: true, ..it });
    }
    Ok((found, last))
}

impl Shard {
    /// No version that ended later than this may be purged at log time `now`.
    pub fn purgeable_until(&self, now: Time) -> Time {
        self.prunable(now, Time::MAX)
    }

    /// Purges `versions`, newest first, and says whether none is left. What keeps a version from being pruned keeps it
    /// here too. As in [`Shard::release`], one that stays or was restored keeps those that it replaced.
    pub(super) fn purge_early(
        &mut self,
        state: &mut dyn State,
        now: Time,
        versions: Vec<Removed>,
    ) -> Result<bool, KvError> {
        let (prunable, mut kept) = (self.purgeable_until(now), BTreeSet::new());
        for version in versions {
            let Some(past) = history::get(state, &version)? else { continue };
            let Entry::File(file) = &past.found.entry else { continue };
            let may_go =
                version.until <= prunable && !past.replaced_by.is_some_and(|id| kept.contains(&id));
            match past.ending {
                Ending::Purged => {}
                Ending::Removed if may_go => {
                    self.keep_remains(state, now, &version, &past.found)?;
                    history::note_purged(state, &version, past)?;
                }
                _ => _ = kept.insert(file.id),
            }
        }
        Ok(kept.is_empty())
    }
}

pin_tables!(HISTORIES);
