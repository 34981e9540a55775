//! What has become of a file that had a name.
//!
//! Nothing leads from an inode to its entry. But the history of a name says how each version ended, and
//! where a file that was moved went, so whoever has a file open can follow it one move at a time.

use std::mem::take;

use tidewater_kv::KvError;
use tidewater_protocol::read::{Found, Locate, Scope, Whereabouts};
use tidewater_protocol::successors::FileSuccessor;
use tidewater_protocol::{Access, Entry, FsError, Name, Time};

use super::history::{self, Ending};
use super::listing::STEP_ROWS;
use super::queries::{Query, View};

/// How far the history of the name has been read.
pub struct Passed {
    until: Time,
    /// The last version of the file so far, and when it ended.
    last: Option<(Found, Time)>,
    /// The successors of those versions.
    successors: Vec<FileSuccessor>,
}

impl Query for Locate {
    type Value = Whereabouts;
    type Progress = Option<Passed>;
    const NEEDS: u16 = Access::SEARCH;
    const READS_REMOVED: bool = true;

    fn scope(&self) -> &Scope {
        &self.scope
    }

    fn name(&self) -> Option<&Name> {
        Some(&self.name)
    }

    fn may_be_slow(&self, _: &View, progress: &Self::Progress) -> bool {
        progress.is_some()
    }

    fn read(
        &self,
        view: &View,
        progress: &mut Self::Progress,
    ) -> Result<Option<Result<Whereabouts, FsError>>, KvError> {
        if let Some(found) = view.entry(&self.name)?.filter(|found| is_wanted(self, found)) {
            return Ok(Some(Ok(Whereabouts::Here(found))));
        }
        let Some(Passed { until: passed, last, successors }) = progress else {
            // The history is read in steps of its own, which do not hold the shard.
            *progress =
                Some(Passed { until: self.since.previous(), last: None, successors: Vec::new() });
            return Ok(None);
        };
        // A version that is held beyond its retention has lost those that came after it.
        if *passed < view.history_begins {
            (*passed, *last) = (view.history_begins, None);
        }
        let after = Some((self.name.clone(), *passed));
        let rows = history::versions(view.state, view.id, Some(&self.name), after);
        for (count, row) in (1..).zip(rows) {
            let (_, until, past) = row?;
            match () {
                _ if until > view.time => break,
                _ if !is_wanted(self, &past.found) && last.is_some() => break,
                _ if !is_wanted(self, &past.found) => {}
                _ => {
                    let more = super::successors::of(view.state, view.id, &self.name, &past)?;
                    successors
                        .extend(more.into_iter().filter(|successor| successor.time <= view.time));
                    successors.truncate(FileSuccessor::MAX_FOLLOWED);
                    if let Ending::MovedTo(dir, name) = past.ending {
                        return Ok(Some(Ok(Whereabouts::Moved(
                            dir,
                            name,
                            until,
                            take(successors),
                        ))));
                    }
                    *last = Some((past.found, until));
                }
            }
            *passed = until;
            if count == STEP_ROWS {
                return Ok(None);
            }
        }
        let ended =
            last.take().map(|(found, until)| Whereabouts::Ended(found, until, take(successors)));
        Ok(Some(ended.ok_or(FsError::NotFound)))
    }
}

fn is_wanted(query: &Locate, found: &Found) -> bool {
    let Entry::File(file) = &found.entry else { return false };
    file.inode() == query.inode && query.only.is_none_or(|id| id.redacted() == file.id.redacted())
}
