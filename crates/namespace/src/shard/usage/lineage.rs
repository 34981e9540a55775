//! What has become of a file since one of its versions ended: who owns it now, and whether it is still listed.

use serde::{Deserialize, Serialize};
use tidewater_kv::{KvError, State};
use tidewater_protocol::codec::Added;
use tidewater_protocol::read::Found;
use tidewater_protocol::write::Removed;
use tidewater_protocol::{Entry, FileId, Time};

use crate::shard::history::{self, Ending};
use crate::shard::{dirs, successors};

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
    /// Where the lineages of its successors begin, other than one that this lineage goes on in.
    #[serde(default, with = "Added::<5608>")]
    pub successors: Vec<Removed>,
    /// Whether the name was free before it.
    #[serde(default, with = "Added::<5609>")]
    pub is_after_gap: bool,
}

impl Stage {
    /// The stage of a file that follows a version which ended at the time `last`.
    fn of(found: &Found, last: Time, until: Time, fate: Fate) -> Option<Stage> {
        let Entry::File(file) = &found.entry else { return None };
        let (uid, is_after_gap) = (file.access.uid, found.since > last);
        Some(Stage { until, file: file.id, uid, fate, successors: Vec::new(), is_after_gap })
    }

    /// Whether a `chown` of this hands over the stage before it too. Another user's file that takes a name does not.
    pub fn inherits_from(&self, earlier: &Stage) -> bool {
        self.file == earlier.file || self.uid == earlier.uid
    }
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
    let (dir, name) = (from.dir, &from.name);
    let live = dirs::entry(state, dir, name)?;
    let listed_after = |last| Stage::of(live.as_ref()?, last, Time::MAX, Fate::Listed);
    // Later files matter only if one may have been given away. A name can have had very many, as a lock file has.
    let (is_removed, owner) =
        (dirs::get(state, dir)?.is_none(), listed_after(Time::MAX).map(|it| it.uid));
    let goes_on = |stages: &[Stage], next: &Stage| {
        !next.is_after_gap
            || stages.last().is_some_and(|it| is_removed || owner.is_some_and(|uid| uid != it.uid))
    };
    let (mut stages, mut last) = (Vec::new(), from.until);
    for row in history::versions(state, dir, Some(name), Some((name.clone(), last))) {
        let (name, until, past) = row?;
        let fate = match past.ending {
            Ending::Removed => Fate::Restorable,
            Ending::Purged => Fate::Purged,
            _ => Fate::HandedOn,
        };
        let stage = Stage::of(&past.found, last, until, fate).filter(|it| goes_on(&stages, it));
        let Some(stage) = stage else { return Ok(Lineage { stages, next: None }) };
        let successors = successors::of(state, dir, &name, &past)?.into_iter();
        let mut successors: Vec<_> =
            successors.map(|it| Removed { dir: it.dir, name: it.name, until: it.time }).collect();
        let stays = past.ending == Ending::LivesOn || past.replaced_by.is_some();
        let next = match past.ending {
            _ if stays => Some(Removed { dir, name, until }),
            Ending::MovedTo(dir, name) => Some(Removed { dir, name, until }),
            Ending::Restored(time) => {
                let elsewhere = successors.iter().find(|it| it.until == time).cloned();
                elsewhere.or(Some(Removed { dir, name, until: time }))
            }
            _ => None,
        };
        successors.retain(|it| Some(it) != next.as_ref());
        stages.push(Stage { successors, ..stage });
        last = until;
        if stages.len() == MAX_ROWS || (next.is_some() && !stays) {
            return Ok(Lineage { stages, next });
        }
    }
    stages.extend(listed_after(last).filter(|it| goes_on(&stages, it)));
    Ok(Lineage { stages, next: None })
}
