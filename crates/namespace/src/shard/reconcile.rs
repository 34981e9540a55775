//! Getting back the records that a shard has lost, of files that are still listed.
//!
//! A missing record is taken to mean that nothing lists the file. That is false once the home has lost
//! writes, since the entry may have been moved to a shard that has not. So from each term jump in its log a
//! shard fences nothing, until a *pass* has read the entries of all shards and written those records again.
//!
//! The pass must miss no file, though files are moved meanwhile. It first begins on every shard, which
//! then drops no version and purges no file until the pass ends. It then reads all shards as they were
//! at one later time, when each file was in exactly one. A term jump ends a shard's part in a pass, so a pass
//! never speaks for a loss that came after it began. See journal/bugs/827-a-moved-file-loses-its-record-in-a-restore.md.
//!
//! A shard that has lost a move out of it lists a file that another shard owns too. So it also drops no
//! version from its term jump on, and the same pass shows each home the owners of its files: see `files/owners.rs`.
//! A purge that has yet to be relayed stands for an owner, so it too stays where it is until the pass has ended.
//!
//! The pass also gives a home the keys, the branches and the joins of its listed tails, and removes the versions that came
//! back with a backup after their files were purged. Those go to the history, like any that a user removes.

use tidewater_kv::{KvError, State};
use tidewater_protocol::codec::Since;
use tidewater_protocol::inspect::Row;
use tidewater_protocol::planted::{self, Bug};
use tidewater_protocol::policy::Widening;
use tidewater_protocol::read::Found;
use tidewater_protocol::reconcile::{
    Bookmark, FindPurged, ListSuspects, OldVersion, Owner, Progress, Step, Suspects,
};
use tidewater_protocol::{DateOffset, Entry, File, FileId, Time};

use super::files::{self, owners};
use super::{Shard, dirs, history, tails, usage};
use crate::Inspection;
use crate::table::{Cell, Table};

/// How far the last pass has read this shard. It stays after the end, for a leader that finds only some
/// shards ended.
const BOOKMARK: Cell<Option<Bookmark>> = Table::new(b'L');
const WAS_VOUCHED_FOR: Cell<bool> = Table::new(b'V');

/// Set once a pass has been due since the upgrade from 0.2 was finalized.
const IS_RECOUNTED: Cell<Since<1, ()>> = Table::new(b'>');

impl Shard {
    /// Takes note that entries may have been lost after the one that was applied last, at `time`.
    pub fn handle_term_jump(&mut self, state: &mut dyn State, time: Time) {
        // An intent may have been settled in the lost entries, at an earlier time than theirs.
        self.need_pass(state, self.safe_time(time));
        self.last_loss.note(state, time);
    }

    /// Whether it waits for a [`Step::Recount`].
    pub fn needs_recount(&self, state: &dyn State) -> Result<bool, KvError> {
        Ok(self.last_loss.get() != Time::ZERO
            && self.files.progress() == Progress::default()
            && IS_RECOUNTED.get(state, &())?.is_none())
    }

    fn need_pass(&mut self, state: &mut dyn State, whole_until: Time) {
        let lost_after = self.files.progress().lost_after.unwrap_or(whole_until).min(whole_until);
        self.files.set_progress(state, Progress { lost_after: Some(lost_after), began: None });
        BOOKMARK.delete(state, &());
    }

    pub(super) fn reconcile(
        &mut self,
        state: &mut dyn State,
        now: Time,
        offset: DateOffset,
        step: Step,
    ) -> Result<Progress, KvError> {
        let progress = self.files.progress();
        match step {
            Step::Recount(mark) => {
                IS_RECOUNTED.put(state, &(), &mark);
                self.need_pass(state, self.last_loss.get());
            }
            Step::Begin => {
                if let Ok(mark) = Since::new(crate::level::of(state)?, ())
                    && !planted::is(Bug::OverlookShares)
                {
                    IS_RECOUNTED.put(state, &(), &mark);
                }
                self.files.set_progress(state, Progress { began: Some(now), ..progress });
                BOOKMARK.delete(state, &());
            }
            Step::Vouched if WAS_VOUCHED_FOR.load(state)? || self.last_loss.get() == Time::ZERO => {
            }
            Step::Vouched => {
                WAS_VOUCHED_FOR.put(state, &(), &true);
                self.need_pass(state, self.last_loss.get());
            }
            Step::Keep(began, _)
            | Step::KeepTails(began, _)
            | Step::KeepJoins(began, _)
            | Step::Count(began, _)
            | Step::Unlist(began, _)
            | Step::Bookmark(began, _)
            | Step::End(began)
                if progress.began != Some(began) => {}
            Step::Keep(_, files) => {
                for file in files {
                    self.files.keep_listed(state, now, file, self.intents.locks())?;
                }
            }
            Step::KeepTails(_, listed) => {
                for (_, (tail, earlier)) in listed {
                    tails::keep_listed(state, tail, &earlier)?;
                }
            }
            Step::KeepJoins(_, joins) => {
                for join in joins.into_inner() {
                    self.files.keep_joined(state, now, join, self.intents.locks())?;
                }
            }
            Step::Count(began, seen) => owners::count(state, began, seen)?,
            Step::Unlist(_, versions) => {
                versions.into_iter().try_for_each(|it| self.unlist(state, now, offset, it))?
            }
            Step::Bookmark(_, bookmark) => BOOKMARK.put(state, &(), &Some(bookmark)),
            Step::End(_) => {
                self.files.set_progress(state, Progress::default());
                WAS_VOUCHED_FOR.delete(state, &());
            }
        }
        Ok(self.files.progress())
    }

    /// Reads what those steps will that come for every file with blocks.
    pub(super) fn rehearse_reconciling(
        &self,
        state: &dyn State,
        step: &Step,
    ) -> Result<(), KvError> {
        match step {
            Step::Keep(_, files) => {
                files.iter().try_for_each(|it| self.files.rehearse_finding(state, it.0))
            }
            Step::Count(_, seen) => {
                seen.iter().try_for_each(|it| owners::rehearse_counting(state, it.0))
            }
            _ => Ok(()),
        }
    }

    /// Reads what [`Shard::purged`] will.
    pub fn rehearse_purged(&self, state: &dyn State, call: &FindPurged) -> Result<(), KvError> {
        call.ids.iter().try_for_each(|&id| self.files.rehearse_finding(state, id))
    }

    /// A version that a user has changed meanwhile, or is changing, is left to that user.
    fn unlist(
        &self,
        state: &mut dyn State,
        now: Time,
        offset: DateOffset,
        (dir, name, since): Owner,
    ) -> Result<(), KvError> {
        let is_live = dirs::entry(state, dir, &name)?.is_some_and(|found| found.since == since);
        let locks = self.intents.locks();
        if is_live && locks.on_name(dir, &name).is_none() && locks.on_dir(dir).is_none() {
            dirs::set(state, now, offset, dir, name, None, history::Ending::Removed)?;
        }
        Ok(())
    }

    /// Whether an operator has vouched for this shard, and no pass has ended since.
    pub fn is_being_mended(&self, state: &dyn State) -> Result<bool, KvError> {
        Ok(self.files.is_reconciling() && WAS_VOUCHED_FOR.load(state)?)
    }

    /// See [`GetBookmark`](tidewater_protocol::reconcile::GetBookmark).
    pub fn bookmark(&self, state: &dyn State) -> Result<Option<Bookmark>, KvError> {
        BOOKMARK.load(state)
    }

    /// Answers `call` at log time `now`. The safe time must have reached the time that it asks about.
    pub fn purged(
        &self,
        state: &dyn State,
        now: Time,
        call: &FindPurged,
    ) -> Result<Option<Vec<FileId>>, KvError> {
        assert!(self.safe_time(now) >= call.at, "a record on its way here would pass for purged");
        let mut purged = Vec::new();
        for &id in &call.ids {
            purged.extend((!self.files.knows(state, id)?).then_some(id));
        }
        Ok((self.files.progress().began == Some(call.began)).then_some(purged))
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
        usage::remains::inspect_owners(state, &mut page)?;
        files::inspect_unrelayed(state, &mut page)?;
        let page = page.finish(now, None);
        let mut owners: Vec<_> =
            page.rows.iter().filter_map(|row| owned(row, call.at)).flatten().collect();
        owners.extend(page.rows.iter().filter_map(|row| match row {
            Row::Unrelayed(id) => Some((*id, None)),
            _ => None,
        }));
        let lost_after = self.files.progress().lost_after;
        let old = page.rows.iter().filter_map(|row| old_version(row, lost_after?)).collect();
        let suspects = || page.rows.iter().filter_map(|row| suspect(row, call));
        Ok(Some(Suspects {
            time: now,
            files: suspects().filter_map(File::listed_whole).collect(),
            tails: suspects().filter_map(File::listed_tail).collect(),
            joins: suspects().filter_map(File::listed_join).collect(),
            long_joins: suspects().filter_map(|it| Some((it.id, it.long_join()?))).collect(),
            widenings: page.rows.iter().filter_map(|row| widening(row, call)).collect(),
            old,
            was_vouched_for: WAS_VOUCHED_FOR.load(state)?,
            owners,
            next: page.next,
        }))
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

/// No version of a file is older than its record or its extents, so an older version's cannot have been lost.
fn suspect<'a>(row: &'a Row, call: &ListSuspects) -> Option<&'a File> {
    let Row::Entry { found: Found { entry: Entry::File(file), since, .. }, .. } = row else {
        return None;
    };
    (*call.homes.get(&file.id.home())?..=call.at).contains(since).then_some(file)
}

/// A sweep changes no entry's time, so a home may have lost the widening of a version of any age.
fn widening(row: &Row, call: &ListSuspects) -> Option<Widening> {
    let Row::Entry { found: Found { entry: Entry::File(file), .. }, .. } = row else { return None };
    Widening::of(file).filter(|_| call.homes.contains_key(&file.id.home()))
}

fn old_version(row: &Row, lost_after: Time) -> Option<OldVersion> {
    let Row::Entry { dir, name, found, until: Time::MAX, .. } = row else { return None };
    let Entry::File(file) = &found.entry else { return None };
    (found.since <= lost_after && file.records().next().is_some()).then(|| OldVersion {
        owner: (*dir, name.clone(), found.since),
        whole: file.listed_whole(),
        tail: file.tail,
    })
}

pin_tables!(BOOKMARK, WAS_VOUCHED_FOR, IS_RECOUNTED);
