//! Getting back the records that a shard has lost, of files that are still listed.
//!
//! A missing record is taken to mean that nothing lists the file. That is false once the home has lost
//! writes, since the entry may have been moved to a shard that has not. So from each leap of its log a
//! shard fences nothing, until a *pass* has read the entries of all shards and written those records again.
//!
//! The pass must miss no file, though files are moved meanwhile. It first begins on every shard, which
//! then drops no version and purges no file until the pass ends. It then reads all shards as they were
//! at one later time, when each file was in exactly one. A leap ends a shard's part in a pass, so a pass
//! never speaks for a loss that came after it began. See journal/bugs/827-a-moved-file-loses-its-record-in-a-restore.md.
//!
//! A shard that has lost a move out of it lists a file that another shard owns too. So it also drops no
//! version from its leap on, and the same pass shows each home the owners of its files: see `files/owners.rs`.
//! A purge that has yet to be relayed stands for an owner, so it too stays where it is until the pass has ended.

use tidewater_kv::{KvError, State};
use tidewater_protocol::inspect::Row;
use tidewater_protocol::read::Found;
use tidewater_protocol::reconcile::{ListSuspects, ListedFile, Owner, Progress, Step, Suspects};
use tidewater_protocol::{Contents, Entry, File, FileId, Time};

use super::files::{self, owners};
use super::{Shard, dirs, history};
use crate::Inspection;

impl Shard {
    /// Takes note that entries may have been lost after the one that was applied last, at `time`.
    pub fn handle_leap(&mut self, state: &mut dyn State, time: Time) {
        // An intent may have been settled in the lost entries, at an earlier time than theirs.
        let whole_until = self.safe_time(time);
        let lost_after = self.files.progress().lost_after.unwrap_or(whole_until).min(whole_until);
        self.files.set_progress(state, Progress { lost_after: Some(lost_after), began: None });
        self.last_loss.note(state, time);
    }

    pub(super) fn reconcile(
        &mut self,
        state: &mut dyn State,
        now: Time,
        step: Step,
    ) -> Result<Progress, KvError> {
        let progress = self.files.progress();
        match step {
            Step::Begin => {
                self.files.set_progress(state, Progress { began: Some(now), ..progress })
            }
            Step::Keep(began, _) | Step::Count(began, _) | Step::End(began)
                if progress.began != Some(began) => {}
            Step::Keep(_, files) => {
                for file in files {
                    self.files.keep_listed(state, now, file, self.intents.locks())?;
                }
            }
            Step::Count(began, seen) => owners::count(state, began, seen)?,
            Step::End(_) => self.files.set_progress(state, Progress::default()),
        }
        Ok(self.files.progress())
    }

    /// Answers `call` at log time `now`. The safe time must have reached the time that it asks about.
    pub fn suspects(
        &self,
        state: &dyn State,
        now: Time,
        call: &ListSuspects,
    ) -> Result<Option<Suspects>, KvError> {
        assert!(self.safe_time(now) >= call.at, "a file on its way here would be missed");
        if self.files.progress().began != Some(call.began) {
            return Ok(None);
        }
        // Live entries come first, so one that ends between two pages is on at least one of them.
        let mut page = Inspection::new(call.from.clone());
        dirs::inspect_entries(state, &mut page)?;
        history::inspect_entries(state, &mut page, |until, ending| {
            until > call.at || ending.was_restorable_at(call.at)
        })?;
        files::inspect_unrelayed(state, &mut page)?;
        let page = page.finish(now, None);
        let mut owners: Vec<_> =
            page.rows.iter().filter_map(|row| owned(row, call.at)).flatten().collect();
        owners.extend(page.rows.iter().filter_map(|row| match row {
            Row::Unrelayed(id) => Some((*id, None)),
            _ => None,
        }));
        let files = page.rows.into_iter().filter_map(|row| suspect(row, call)).collect();
        Ok(Some(Suspects { time: now, files, owners, next: page.next }))
    }
}

/// What a version owned `at` that time, given that it had not handed its file on by then.
fn owned(row: &Row, at: Time) -> Option<impl Iterator<Item = (FileId, Option<Owner>)>> {
    let Row::Entry { dir, name, found: Found { entry: Entry::File(file), since, .. }, .. } = row
    else {
        return None;
    };
    (*since <= at).then(|| file.records().map(|id| (id, Some((*dir, name.clone(), *since)))))
}

/// No version of a file is older than its record, so an older version's record cannot have been lost.
fn suspect(row: Row, call: &ListSuspects) -> Option<ListedFile> {
    let Row::Entry { found: Found { entry: Entry::File(file), since, .. }, .. } = row else {
        return None;
    };
    let File { id, contents: Contents::Stored(stored), .. } = file else { return None };
    (*call.homes.get(&id.home())?..=call.at).contains(&since).then_some((id, stored.layout))
}
