//! Purging one user's versions before their retention has ended.
//!
//! The version's row stays until it is pruned, so a listing of the past is as it was. It only ceases to own its file.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tidewater_kv::{KvError, State};
use tidewater_protocol::write::Removed;
use tidewater_protocol::{DirId, Entry, FileId, Name, Time};

use super::Item;
use crate::key::InnerName;
use crate::shard::history::{self, Ending};
use crate::shard::{Shard, unfinished};
use crate::table::Table;

/// The directories in which each uid has history.
const HISTORIES: Table<(u32, DirId), HistoryCount> = Table::new(b'*');

/// The most versions that are read or purged at once.
pub const PURGE_BATCH: usize = crate::shard::HeldVersion::BATCH;

/// How many versions in one directory own a file of one user.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct HistoryCount {
    all: u64,
    /// Those that were removed or are unfinished.
    pub expendable: u64,
}

/// A version, as a purge sees it.
#[derive(Debug)]
pub struct Candidate {
    /// Which it is.
    pub version: Removed,
    /// Its file and that file's owner, unless it owns none.
    pub owns: Option<(FileId, u32)>,
    /// The file that replaced it, if one did.
    pub replaced_by: Option<FileId>,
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
    dir: DirId,
    after: Option<(Name, Time)>,
) -> Result<Vec<Candidate>, KvError> {
    let describe = |(name, until, past): (Name, Time, history::Past)| Candidate {
        version: Removed { dir, name, until },
        owns: match past.found.entry {
            Entry::File(file) if past.ending == Ending::Removed => Some((file.id, file.access.uid)),
            _ => None,
        },
        replaced_by: past.replaced_by,
    };
    history::versions(state, dir, None, after)
        .take(PURGE_BATCH)
        .map(|it| it.map(describe))
        .collect()
}

/// The same for the unfinished ones.
pub fn unfinished_candidates(
    state: &dyn State,
    dir: DirId,
    after: Option<(Name, Time)>,
) -> Result<Vec<Candidate>, KvError> {
    let from = after.map(|(name, time)| (InnerName(name), Time(time.0.saturating_add(1))));
    let rows = unfinished::VERSIONS.scan(state, &dir, &from).take(PURGE_BATCH);
    rows.map(|row| {
        let ((dir, InnerName(name), until), (_, file)) = row?;
        let owns = Some((file.id, file.access.uid));
        Ok(Candidate { version: Removed { dir, name, until }, owns, replaced_by: None })
    })
    .collect()
}

impl Shard {
    /// Purges `versions`, newest first, and says whether none is left. What keeps a version from being pruned keeps it
    /// here too. As in [`Shard::release`], one that stays or was restored keeps those that it replaced.
    pub(super) fn purge_early(
        &mut self,
        state: &mut dyn State,
        now: Time,
        versions: Vec<Removed>,
    ) -> Result<bool, KvError> {
        let (prunable, mut kept) = (self.prunable(now, Time::MAX), BTreeSet::new());
        for version in versions {
            let Some(past) = history::get(state, &version)? else { continue };
            let Entry::File(file) = &past.found.entry else { continue };
            let may_go =
                version.until <= prunable && !past.replaced_by.is_some_and(|id| kept.contains(&id));
            match past.ending {
                Ending::Purged => {}
                Ending::Removed if may_go => {
                    self.files.let_go(state, now, file)?;
                    history::note_purged(state, &version, past)?;
                }
                _ => _ = kept.insert(file.id),
            }
        }
        Ok(kept.is_empty())
    }
}

pin_tables!(HISTORIES);
