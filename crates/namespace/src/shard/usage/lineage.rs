//! What has become of a file since one of its versions ended: who owns it now, and whether it is still listed.

use serde::{Deserialize, Serialize};
use tidewater_kv::{KvError, State};
use tidewater_protocol::read::Found;
use tidewater_protocol::write::Removed;
use tidewater_protocol::{Entry, FileId, Time};

use crate::shard::dirs;
use crate::shard::history::{self, Ending};

/// The most rows that are read at once. A shard is read under its lock.
const MAX_ROWS: usize = 1024;

/// Versions of one name, each of which followed the one before.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Lineage {
    /// Oldest first.
    pub stages: Vec<Stage>,
    /// Unless the file is listed or gone, it goes on at this name, with the first version to end after that time.
    pub next: Option<Removed>,
}

/// One version of a [`Lineage`].
#[derive(Debug, Serialize, Deserialize)]
pub struct Stage {
    /// When it ended, or [`Time::MAX`].
    pub until: Time,
    /// Its contents.
    pub file: FileId,
    /// Its owner at the time.
    pub uid: u32,
    /// What has become of it.
    pub fate: Fate,
}

/// What has become of a version.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fate {
    /// It is the name's entry.
    Listed,
    /// A later version has its contents: it was appended to, changed, moved or restored.
    HandedOn,
    /// It was removed or replaced, and counts as history.
    Restorable,
    /// It was removed or replaced, and has been purged.
    Purged,
}

/// The lineage that begins with the first version of a name to end after the time in `from`.
pub fn lineage(state: &dyn State, from: &Removed) -> Result<Lineage, KvError> {
    let Removed { dir, name, until: after } = from;
    let stage = |found: Found, until, fate| match found.entry {
        Entry::File(file) => Some(Stage { until, file: file.id, uid: file.access.uid, fate }),
        Entry::Directory(_) => None,
    };
    let (mut stages, mut last) = (Vec::new(), *after);
    for row in history::versions(state, *dir, Some(name), Some((name.clone(), last))) {
        let (name, until, past) = row?;
        if past.found.since > last {
            return Ok(Lineage { stages, next: None });
        }
        let fate = match past.ending {
            Ending::Removed => Fate::Restorable,
            Ending::Purged => Fate::Purged,
            _ => Fate::HandedOn,
        };
        stages.extend(stage(past.found, until, fate));
        last = until;
        let stays = past.ending == Ending::LivesOn || past.replaced_by.is_some();
        let next = match past.ending {
            _ if stays && stages.len() < MAX_ROWS => continue,
            _ if stays => Some(Removed { dir: *dir, name, until }),
            Ending::MovedTo(dir, name) => Some(Removed { dir, name, until }),
            Ending::Restored(until) => Some(Removed { dir: *dir, name, until }),
            _ => None,
        };
        return Ok(Lineage { stages, next });
    }
    let live = dirs::entry(state, *dir, name)?.filter(|it| it.since <= last);
    stages.extend(live.and_then(|it| stage(it, Time::MAX, Fate::Listed)));
    Ok(Lineage { stages, next: None })
}
