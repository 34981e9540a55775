//! Replaced versions that are kept beyond their retention.
//!
//! A file's bytes reach other regions after its save. If its region loses them first, the version
//! that it replaced is the only one left. So pruning does not let go of a version that was replaced
//! by a file with blocks. The version is *held*: it can still be restored, and nothing else waits
//! for it. The shard's leader asks the replacement's home, which may be another shard, and logs a
//! *release* once the replacement is in two regions or has itself been purged.
//!
//! The replacement is known by the ids of its records, so it may be moved. If it is replaced in its
//! turn, it is held in its turn, and so a chain of versions waits for the newest. See
//! journal/held-versions.md.

use std::collections::BTreeSet;

use tidewater_protocol::txn::Lock;
use tidewater_protocol::write::Removed;
use tidewater_protocol::{DirId, Entry, File, Name, Records, Time};
use tidewater_store::{Fault, State};

use super::Shard;
use super::history::{self, Ending, Past};
use crate::table::Table;

/// The newest version comes first, so that one pass releases a chain.
const HELD: Table<(u64, DirId, Name), ()> = Table::new(b'W');

/// A version that is held.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct HeldVersion {
    /// Which it is.
    pub version: Removed,
    /// The records that its release purges.
    pub owns: Records,
    /// The records of its replacement. There are none to wait for once it has been restored.
    pub waits_for: Records,
}

impl HeldVersion {
    /// The most that are read or released at once. A guess that keeps a log entry short.
    pub const BATCH: usize = 256;
}

pub fn add(state: &mut dyn State, version: &Removed) {
    HELD.insert(state, &key(version), &());
}

fn key(version: &Removed) -> (u64, DirId, Name) {
    (!version.until.0, version.dir, version.name.clone())
}

fn load(state: &dyn State, version: &Removed) -> Result<(Past, File), Fault> {
    let past = history::get(state, version)?;
    match past.as_ref().map(|past| past.found.entry.clone()).zip(past) {
        Some((Entry::File(file), past)) => Ok((past, file)),
        _ => Err(Fault("a version is held, but was pruned".into())),
    }
}

impl Shard {
    /// A batch of the held versions, newest first, beginning at `from` if that is given.
    pub fn held(
        &self,
        state: &dyn State,
        from: Option<&Removed>,
    ) -> Result<Vec<HeldVersion>, Fault> {
        let describe = |row: Result<_, Fault>| {
            let ((reversed, dir, name), ()): ((u64, _, _), _) = row?;
            let version = Removed { dir, name, until: Time(!reversed) };
            let (past, file) = load(state, &version)?;
            let (owns, waits_for) = match past.ending {
                Ending::Removed => (file.records(), past.replaced_by),
                _ => Default::default(),
            };
            Ok(HeldVersion { version, owns, waits_for })
        };
        HELD.scan(state, &(), &from.map(key)).take(HeldVersion::BATCH).map(describe).collect()
    }

    /// Lets go of `versions`, newest first. The leader may have chosen one only because it expected
    /// to purge its replacement here. So whatever a restore keeps alive keeps those that wait for it.
    pub(super) fn release(
        &mut self,
        state: &mut dyn State,
        now: Time,
        versions: Vec<Removed>,
    ) -> Result<(), Fault> {
        let mut kept = BTreeSet::new();
        for version in versions {
            if HELD.get(state, &key(&version))?.is_none() {
                continue;
            }
            let (past, file) = load(state, &version)?;
            let stays = self.intents.locks().on(&Lock::Removed(version.clone())).is_some()
                || past.replaced_by.ids().any(|id| kept.contains(&id));
            if past.ending == Ending::Removed && !stays {
                self.files.let_go(state, now, &file)?;
            } else {
                kept.extend(file.records().ids());
            }
            if !stays {
                HELD.delete(state, &key(&version));
                history::drop_entry(state, version, &past);
            }
        }
        Ok(())
    }
}

pin_tables!(HELD);
