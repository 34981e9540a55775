//! What a lock needs of a draft: a file that all mounts agree on, and the newest version of it.

use std::time::Instant;

use tidewater_client::{Found, FsError, Guard, Inode, InodeNumber, Located, Onto, Timed, Version};
use tidewater_protocol::{Access, Entry};

use super::{Base, Bystanders, Draft, Origin, Work};
use crate::error::{Error, Result};
use crate::inodes::{Place, number_of, stat_of_found};
use crate::locks::Guards;
use crate::procfs::Pid;

impl Draft {
    /// The file that a lock on this draft is for. Nothing if it never had a name in the cluster, and never will.
    ///
    /// Two opens of a free name make two drafts. So the first to lock claims the name, which lists nothing
    /// unless another comes, and that other then takes the file that the claim has become.
    pub async fn identify(&self) -> Result<Option<Inode>> {
        let mut work = self.work.lock().await;
        work.require_sound()?;
        loop {
            let (version, client, mode, secret) = {
                let outline = self.outline.lock();
                (
                    outline.version(),
                    outline.client.clone(),
                    outline.stat.access.mode,
                    outline.secret,
                )
            };
            let (None, Some(place)) = (version, self.place()) else {
                return Ok(version.map(|version| version.inode));
            };
            if self.draft_table.locks.are_local || work.unsettled.is_some() {
                self.save(&mut work).await?;
                continue;
            }
            match client.claim_with(&place, mode, secret).await {
                Ok(claim) => {
                    self.outline.lock().follow(Origin::Claimed(claim.version()));
                    work.claim = Some(claim);
                }
                Err(error) if error.is(FsError::Exists) => self.adopt(&place).await?,
                Err(error) => return Err(error.into()),
            }
        }
    }

    /// Makes it a draft of the file that another has created at `place`, as that was while still empty.
    async fn adopt(&self, place: &Place) -> Result<()> {
        let Some(found) = self.look_up(place).await? else { return Ok(()) };
        let Entry::File(file) = found.value.entry else { return Err(FsError::IsDirectory.into()) };
        if !file.access.allows(self.outline.lock().client.user(), Access::WRITE) {
            return Err(FsError::AccessDenied.into());
        }
        self.outline.lock().adopt(&file);
        Ok(())
    }

    /// Comes before an open to write, which is a change if it empties the file, or makes one that is no log.
    pub(super) fn guard_open(&self, work: &mut Work, thread: Pid, flags: i32) {
        if flags & libc::O_TRUNC != 0 {
            work.guards = Guards::default();
        }
        if flags & libc::O_TRUNC != 0 || (flags & libc::O_APPEND == 0 && !self.is_listed()) {
            self.guard_change(work, thread);
        }
    }

    /// Comes before each change, whose save then depends on the thread's locks.
    pub(super) fn guard_change(&self, work: &mut Work, thread: Pid) {
        let guards = self.guards_of(work, thread);
        work.guards.add(guards);
    }

    /// The same for a write. One whose lock is known to be lost is refused at once, since the program in `program > file`
    /// hears of that and not of a save. A log stays sound for its other writers. Any other file would lack a piece.
    pub(super) async fn guard_write(&self, work: &mut Work, thread: Pid) -> Result<()> {
        let guards = self.guards_of(work, thread);
        let doubtful: Vec<_> = guards.iter().filter(|it| it.may_be_lost()).cloned().collect();
        if !doubtful.is_empty() {
            let client = self.outline.lock().client.clone();
            let guarded = client.with(tidewater_client::WriteOptions::guarded_by(doubtful));
            if guarded.require_guards().await.is_err_and(|error| error.is(FsError::LeaseLost)) {
                let is_log = self.writers.lock().is_log();
                return Err(if is_log {
                    Error::CONFLICT
                } else {
                    self.fail(work, Error::CONFLICT)
                });
            }
        }
        work.guards.add(guards);
        Ok(())
    }

    /// The thread's locks. Those do not stand for its standard error, where it may have to say that it has lost one.
    fn guards_of(&self, work: &mut Work, thread: Pid) -> Vec<Guard> {
        if !self.is_dirty() {
            work.guards = Guards::default();
        }
        let (locks, processes) = (&self.draft_table.locks, &*self.draft_table.processes);
        work.guards.of(locks, thread, || {
            let (guards, file) = (locks.guards_of(processes, thread), self.writers.lock().file);
            if guards.is_empty() || processes.is_stderr(thread, file) { Vec::new() } else { guards }
        })
    }

    /// What a save depends on. An append undoes nothing, so a lost lock does not cost a log the lines of other writers,
    /// nor those that have waited for the end of an outage.
    pub(super) fn guards(&self, work: &Work, onto: Onto) -> Vec<Guard> {
        let is_spared = onto.appends() && (work.guards.has_bystanders || self.is_pending(work));
        if is_spared { Vec::new() } else { work.guards.all() }
    }

    /// An append has been refused for a lost lock. That would end the log for all who have it open, so this spares it
    /// if one of them has no part in that lock. Returns whether to try again.
    pub(super) fn spare_for_bystander(&self, work: &mut Work) -> bool {
        let (locks, processes) = (&self.draft_table.locks, &*self.draft_table.processes);
        let has_lost = |it: &Guard| it.may_be_lost() && work.guards.include(it);
        let is_bystander = |&it: &Pid| !locks.guards_of(processes, it).iter().any(has_lost);
        let is_news =
            !work.guards.has_bystanders && self.writers.lock().idle().iter().any(is_bystander);
        work.guards.has_bystanders |= is_news;
        is_news
    }

    /// A save has failed. The lock may end before the next, which must not then overwrite the next holder's work.
    pub(super) fn outlast_guards(&self, work: &Work) {
        let mut outline = self.outline.lock();
        outline.truncates_exactly |= outline.overwrites() && !work.guards.all().is_empty();
    }

    pub fn file_number(&self) -> InodeNumber {
        InodeNumber(number_of(&self.outline.lock().stat))
    }

    /// The saved version that it shows, unless it has changes that are unsaved or whose save is in doubt.
    pub fn unchanged_version(&self) -> Option<Version> {
        let outline = self.outline.lock();
        outline.version().filter(|_| !outline.is_dirty())
    }

    pub fn has_changes_of(&self, process: Pid, locked_at: Instant) -> bool {
        self.writers.lock().has_changes_of(process, locked_at)
    }

    /// The newest version of its file, wherever that is by now. Nothing if none is listed, or can be found.
    pub async fn newest(&self) -> Result<Option<Located>> {
        let (place, origin, time) = {
            let outline = self.outline.lock();
            (outline.place.clone(), outline.origin, outline.stat.as_of)
        };
        let Some(place) = place else { return Ok(None) };
        if let Origin::Saved(version) = origin {
            return self.track(&place, time, version.inode).await;
        }
        let is_own = |found: &Timed<Found>| matches!(&found.value.entry, Entry::File(file) if self.outline.lock().is_of(file));
        let found = self.look_up(&place).await?.filter(is_own);
        Ok(found.map(|found| Located { found, place: Some((place.dir, place.name)) }))
    }

    /// Moves it to the newest version of its file, unless that would undo a write. If that version cannot be found,
    /// its reads fail from now on. Returns whether the kernel's pages and length may be out of date.
    pub async fn catch_up(&self) -> Result<bool> {
        self.move_to_newest(&mut *self.work.lock().await, None, None).await
    }

    /// The same for a lock's grant, which also sets aside what a killed writer has left. That may be half a transaction,
    /// whose journal was never saved or has been rolled back on another mount. It takes the version that the grant has `found`,
    /// since a later look might come after the lock has lapsed.
    pub async fn catch_up_for_lock(
        &self,
        found: Option<&Located>,
        bystanders: &Bystanders,
    ) -> Result<bool> {
        let mut work = self.work.lock().await;
        let has_reunited =
            self.reunite(|it| bystanders.opens.values().flatten().all(|other| other.handle != it));
        let is_abandoned = !work.fate.has_ended() && self.writers.lock().have_abandoned_it();
        // It may have been saved or renamed since.
        let changed_at = {
            let outline = self.outline.lock();
            outline.stat.as_of.max(outline.moved_at)
        };
        let found = found.filter(|it| self.is_listed() && it.found.time >= changed_at);
        let abandoned = is_abandoned.then_some(Error::WRITER_KILLED);
        Ok(self.move_without(bystanders, &mut work, abandoned, found).await? || has_reunited)
    }

    /// [`Draft::move_to_newest`], for a lock or a claim in which the `bystanders` have no part.
    pub(super) async fn move_without(
        &self,
        bystanders: &Bystanders,
        work: &mut Work,
        abandoned: Option<Error>,
        found: Option<&Located>,
    ) -> Result<bool> {
        let last = self.outline.lock().version();
        let old =
            last.zip(self.place()).map(|(version, place)| self.old_base(work, version, place));
        let has_moved = self.move_to_newest(work, abandoned, found).await?;
        let new = self.outline.lock().version();
        // Lock files are often emptied again, and nobody can tell such versions apart.
        if let Some((old, new)) = old.zip(new)
            && old.base.version.id != new.id
            && old.base.version.size + new.size > 0
        {
            let staying = bystanders.staying(self, new);
            self.leave_behind(old, |it| staying.contains(&it));
        }
        Ok(has_moved)
    }

    /// Unsaved bytes keep it where it is, unless they are `abandoned` for some reason.
    pub(super) async fn move_to_newest(
        &self,
        work: &mut Work,
        abandoned: Option<Error>,
        found: Option<&Located>,
    ) -> Result<bool> {
        let is_abandoned = abandoned.is_some();
        // Lock files are often empty, and no reader can tell such versions apart.
        let must_be_newest = !is_abandoned && self.size() > 0;
        let Some(place) = self.place() else {
            work.is_outdated |= must_be_newest && self.outline.lock().stat.is_linked;
            return Ok(work.is_outdated);
        };
        let newest = if found.is_some() { found.cloned() } else { self.newest().await? };
        let mut newest = newest.filter(|it| !(must_be_newest && lives_elsewhere(it)));
        let own = self.outline.lock().version();
        if work.unsettled.is_some() && is_other_than(own, newest.as_ref()) {
            // That version may be its own, or may have come after it.
            let _ = self.settle_first(work).await;
            newest = self.newest().await?;
        }
        let can_move = work.unsettled.is_none() && (newest.is_some() || !self.is_listed());
        if let Some(why) = abandoned
            && can_move
            && self.outline.lock().has_unsaved_bytes()
        {
            self.set_aside(work, why).await;
        }
        let mut outline = self.outline.lock();
        let now_at = newest.as_ref().and_then(|it| it.place.clone());
        let is_in_place = now_at.is_some_and(|(dir, name)| Place { dir, name } == place);
        outline.is_displaced = outline.is_listed() && !is_in_place;
        if work.unsettled.is_some() {
            return Ok(false);
        }
        let has_unsaved_bytes = outline.has_unsaved_bytes();
        if has_unsaved_bytes && !is_abandoned {
            // A save has failed and can never succeed now. The next holder must not take these bytes for the file's.
            work.is_outdated |= work.fate.last_failure().is_some()
                && !work.fate.has_ended()
                && !outline.only_grows()
                && !outline.overwrites()
                && is_other_than(outline.version(), newest.as_ref());
            return Ok(work.is_outdated);
        }
        work.is_outdated = outline.is_listed() && newest.is_none();
        if has_unsaved_bytes && !outline.is_listed() && newest.is_none() {
            outline.start_over();
            work.body.reset(None);
            work.upload.restart(0);
            return Ok(true);
        }
        let Some(Located { found, .. }) = newest else { return Ok(work.is_outdated) };
        let Entry::File(file) = &found.value.entry else { return Ok(false) };
        if outline.version() == Some(file.version()) && !has_unsaved_bytes {
            // A log takes in others' lines by itself, and does not tell the kernel.
            return Ok(outline.appends);
        }
        outline.move_to(stat_of_found(&found), file);
        work.body.reset(Some(Base::found(file.version(), place, found.clone())));
        work.upload.restart(file.size());
        work.claim = None;
        drop(outline);
        if is_abandoned {
            self.writers.lock().start_afresh();
        }
        Ok(true)
    }
}

/// Whether the trail of a file has ended at the removal of one of its names. It may have changed since, under another.
pub fn lives_elsewhere(last: &Located) -> bool {
    last.place.is_none() && stat_of_found(&last.found).is_linked
}

fn is_other_than(own: Option<Version>, newest: Option<&Located>) -> bool {
    matches!(newest.map(|it| &it.found.value.entry), Some(Entry::File(file)) if own != Some(file.version()))
}
