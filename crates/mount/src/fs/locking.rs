//! Taking, testing and giving up locks. `handover` has what that does to the data.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use tidewater_client::{DirId, FsError, Inode, Located, Reader, Timed, Version};
use tidewater_protocol::lease::Ranges;
use tidewater_protocol::{Entry, Name};
use tokio::sync::Notify;

use super::files::Open;
use super::mappings::opens_wal_index;
use super::wal_readers::is_readers_lock;
use super::{FileSystem, Handle};
use crate::caller::Caller;
use crate::error::{Error, Result};
use crate::inodes::Place;
use crate::locks::{Answer, END, FileLocks, Lock, Owner, cannot_ask};
use crate::procfs::{Life, Pid};
use crate::sqlite_journal::undoes_nothing;

/// The kernel tells of a last close only after it has returned, so a lock that went with it lingers. A call that
/// must not wait gives it this long. Guesses: `flock` locks always end so, and `fcntl` locks seldom do.
const FLOCK_GRACE: Duration = Duration::from_millis(250);
const RECORD_GRACE: Duration = Duration::from_millis(5);

/// The first and the longest pause before the primary is asked again for a lock. Guesses.
const FIRST_PAUSE: Duration = Duration::from_millis(5);
const LONGEST_PAUSE: Duration = Duration::from_millis(200);

/// How a file system says that it has no locks. HDF5 reads on without its lock after the first, and DuckDB after the second.
/// The kernel passes them on, and remembers neither.
const NO_FLOCKS: Error = Error(libc::ENOSYS);
const NO_RECORD_LOCKS: Error = Error(libc::EOPNOTSUPP);

/// The bytes that SQLite locks, whatever the database's length.
const SQLITE_LOCK_BYTES: RangeInclusive<u64> = 1 << 30..=(1 << 30) + 511;

/// Among those, the one that a writer holds all through a transaction, and the first that a reader holds.
const SQLITE_RESERVED_BYTE: u64 = (1 << 30) + 1;
const SQLITE_SHARED_BYTE: u64 = (1 << 30) + 2;

/// What an SQLite database's journal would do to the version that a descriptor shows.
#[derive(PartialEq, Eq)]
enum Journal {
    Absent,
    /// Its writer has saved nothing that it would undo.
    Harmless,
    MayUndo,
}

enum Attempt {
    Granted,
    Taken,
    /// Another mount has changed the file, and the owner or another on its draft has to keep the version that it has read.
    Outdated,
    /// It is a reader's shared lock, and the region is cut off from the primary, which may have granted an exclusive one.
    Unavailable,
}

impl FileSystem {
    /// Takes a lock. It waits for that until `interrupted`, if there is one.
    pub async fn lock(
        &self,
        caller: &Caller,
        wanted: Lock,
        interrupted: Option<&Notify>,
    ) -> Result<()> {
        let open = self.files.get(wanted.handle)?;
        // One try for an exclusive lock is refused once another has been granted, and must then have kept its version.
        let waits = usize::from(interrupted.is_some() || !wanted.is_exclusive);
        open.lock_waits.fetch_add(waits, SeqCst);
        let outcome = self.wait_for_lock(caller, open.clone(), wanted, interrupted).await;
        open.lock_waits.fetch_sub(waits, SeqCst);
        if wanted.is_exclusive && matches!(wanted.owner, Owner::Record(_)) {
            open.has_failed_try.store(outcome == Err(Error::LOCKED), SeqCst);
        }
        outcome
    }

    async fn wait_for_lock(
        &self,
        caller: &Caller,
        open: Arc<Open>,
        wanted: Lock,
        interrupted: Option<&Notify>,
    ) -> Result<()> {
        let (file, locks) = self.locks_of(caller, &open).await?;
        let draft = open.draft().map_or(open.ino, |it| it.ino);
        let wanted = Lock { ino: open.ino, draft, opener: open.process, ..wanted };
        let is_flock = matches!(wanted.owner, Owner::Flock(_));
        open.takes_record_locks.fetch_or(!is_flock, SeqCst);
        self.mappings().before_lock(&open, &wanted).await?;
        if is_flock {
            // As on Linux, `flock` gives up a lock of the other type before it waits.
            let is_other =
                |it: &Lock| it.owner == wanted.owner && it.is_exclusive != wanted.is_exclusive;
            self.give_up(caller.thread, &open, is_other, (0, END)).await?;
        }
        let is_one_try =
            !is_flock && interrupted.is_none() && (wanted.first, wanted.last) == (0, END);
        let glance = self.draft_table.locks.glances.take(caller.thread).filter(|_| is_one_try);
        let give_up_at = Instant::now() + if is_flock { FLOCK_GRACE } else { RECORD_GRACE };
        let mut pause = FIRST_PAUSE;
        loop {
            let released = locks.released.notified();
            let attempt = match interrupted {
                Some(_) if wanted.is_exclusive && locks.is_left_to_others() => Ok(Attempt::Taken),
                _ => self.try_lock(caller, &open, (file, locks), (wanted, glance)).await,
            };
            let attempt = match attempt {
                // The newest version cannot be found now. The holder must not read an older one, so this waits as a read does.
                Err(Error::OUT_OF_REACH) if interrupted.is_some() => Attempt::Taken,
                attempt => attempt?,
            };
            match attempt {
                Attempt::Granted => return Ok(()),
                Attempt::Outdated if interrupted.is_some() => return Err(Error(libc::EDEADLK)),
                Attempt::Taken if interrupted.is_some() || Instant::now() < give_up_at => {}
                Attempt::Taken | Attempt::Outdated => return Err(Error::LOCKED),
                Attempt::Unavailable if interrupted.is_some() => {}
                Attempt::Unavailable if is_flock => return Err(NO_FLOCKS),
                Attempt::Unavailable => return Err(NO_RECORD_LOCKS),
            }
            if interrupted.is_some() && !is_flock && !wanted.is_exclusive {
                self.mappings().before_waiting(caller, &open, file).await?;
            }
            if self.draft_table.outages.is_cut_off() {
                return Err(Error(libc::ENOTCONN));
            }
            let never = Notify::new();
            tokio::select! {
                () = interrupted.unwrap_or(&never).notified() => return Err(Error(libc::EINTR)),
                () = released => {}
                () = tokio::time::sleep(pause) => pause = (pause * 2).min(LONGEST_PAUSE),
            }
        }
    }

    async fn try_lock(
        &self,
        caller: &Caller,
        open: &Arc<Open>,
        (file, locks): (Option<Inode>, &FileLocks),
        (mut wanted, glance): (Lock, Option<Version>),
    ) -> Result<Attempt> {
        let (_handover, turn) = (locks.handover.lock().await, locks.turn.lock().await);
        if locks.table.lock().conflict(&wanted).is_some() {
            return Ok(Attempt::Taken);
        }
        let mut unasked = None;
        if let Some(file) = file {
            match locks.widen(caller.client(), file, &wanted).await {
                Ok(Answer::Granted) if wanted.is_exclusive => self.note_exclusive_grant(file),
                Ok(Answer::Granted) => {}
                Ok(Answer::Unasked) if is_sqlites(open, &wanted) || !open.can_write() => {
                    if Box::pin(self.is_known_to_be_held(file, &wanted)).await? {
                        return Ok(Attempt::Taken);
                    }
                    if !is_sqlites(open, &wanted) {
                        return Ok(Attempt::Unavailable);
                    }
                    (wanted.is_exposed, unasked) = (true, Some(file));
                }
                Ok(Answer::Taken | Answer::Unasked) => return Ok(Attempt::Taken),
                Err(error) if error.is(FsError::LeaseLost) || error.is(FsError::NoSpace) => {
                    return Err(Error(libc::ENOLCK));
                }
                Err(error) => return Err(error.into()),
            }
        }
        locks.table.lock().granting = Some(wanted);
        drop(turn);
        let mut prepared = self.prepare_grant(open, locks, &mut wanted, glance).await;
        if let (Ok(Attempt::Granted), Some(_)) = (&prepared, unasked)
            && wanted.first == SQLITE_SHARED_BYTE
            && !locks.table.lock().any(|held| held.is_exclusive && held.owner == wanted.owner)
            && Box::pin(self.may_be_rolled_back(caller, open, &wanted)).await
        {
            prepared = Ok(Attempt::Taken);
        }
        let _turn = locks.turn.lock().await;
        wanted.is_exposed |= locks.table.lock().granting.take().is_some_and(|it| it.is_exposed);
        // Its lookups may have waited for the end of the outage. Only a request shows that: a node's word may be old.
        if let (Ok(Attempt::Granted), Some(file)) = (&prepared, unasked)
            && !matches!(locks.widen(caller.client(), file, &wanted).await, Ok(Answer::Unasked))
        {
            prepared = Ok(Attempt::Taken);
        }
        if let Ok(Attempt::Granted) = prepared {
            locks.table.lock().insert(Lock { since: Instant::now(), ..wanted });
            self.draft_table.locks.note_grant();
        }
        locks.narrow(&self.draft_table.stats).await;
        prepared
    }

    pub(super) fn note_exclusive_grant(&self, file: Inode) {
        self.exclusive_grants.insert(file.number(), self.client.seen());
    }

    /// Whether the region, which is cut off, shows another mount's exclusive lock in the way of `wanted`.
    async fn is_known_to_be_held(&self, file: Inode, wanted: &Lock) -> Result<bool> {
        let asked = Ranges::new([wanted.range_in_primary()]);
        // The holder will read at the region's time, which may be later than any that this mount has seen.
        let time = self.client.stat(DirId::ROOT).await?.as_of;
        let known = self.client.last_known_lock(file, time).await?;
        let own_until = self.exclusive_grants.get(&file.number());
        Ok(known.is_some_and(|(granted, held)| held.overlaps(&asked) && Some(granted) > own_until))
    }

    async fn prepare_grant(
        &self,
        open: &Arc<Open>,
        locks: &FileLocks,
        wanted: &mut Lock,
        glance: Option<Version>,
    ) -> Result<Attempt> {
        let ends_exclusive = |held: &Lock| held.is_exclusive && held.is_replaced_by(wanted);
        let ending = locks.table.lock().oldest(ends_exclusive);
        if let Some(ending) = ending.filter(|_| !wanted.is_exclusive) {
            self.save_before_unlock(wanted.thread, open, &ending).await?;
        }
        let newest = self.newest(open).await?;
        newest.iter().for_each(|newest| locks.note_found(&newest.found));
        // A version is the newest for the holder only if it was found under the lease.
        let is_leased = open.locks.get().is_some_and(|it| it.0.is_some()) && !wanted.is_exposed;
        if is_leased && !locks.still_holds(wanted).await {
            return Ok(Attempt::Taken);
        }
        let own: Vec<_> = locks.table.lock().all().filter(|it| it.owner == wanted.owner).collect();
        if let (Some(read), Some(Entry::File(file))) =
            (glance, newest.as_ref().map(|it| &it.found.value.entry))
            && own.is_empty()
            && read.inode == file.inode()
            && read != file.version()
        {
            return Ok(Attempt::Outdated);
        }
        if !(own.iter().any(|held| held.is_exclusive) && locks.has_kept_exclusive()) {
            for held in own.iter().filter(|held| held.is_outdated) {
                // Otherwise the lock has protected its bytes, and others have been changed.
                let is_in_doubt = held.is_exposed || self.draft_table.locks.are_local;
                if wanted.is_exclusive && (is_in_doubt || held.is_replaced_by(wanted)) {
                    return Ok(Attempt::Outdated);
                }
                if is_in_doubt {
                    // The owner reads on in the version that it has.
                    (wanted.is_exposed, wanted.is_outdated) = (held.is_exposed, true);
                    return Ok(Attempt::Granted);
                }
            }
        }
        let is_fresh = self.refresh((open, locks), wanted, newest.as_ref()).await?;
        Box::pin(self.catch_up_wal_reader((open, locks), wanted)).await?;
        Ok(if is_fresh { Attempt::Granted } else { Attempt::Outdated })
    }

    /// The lock that `wanted` would have to wait for. One on another mount is shown as covering the whole file.
    pub async fn test_lock(&self, caller: &Caller, wanted: Lock) -> Result<Option<Lock>> {
        let open = self.files.get(wanted.handle)?;
        let (file, locks) = self.locks_of(caller, &open).await?;
        let _turn = locks.turn.lock().await;
        let conflict = locks.table.lock().conflict(&wanted);
        let Some(file) = file.filter(|_| conflict.is_none()) else { return Ok(conflict) };
        // A query must go on, whether the outage began before its lock or after. SQLite asks this whenever there is a journal.
        let is_readers = |held: &Lock| !held.is_exclusive && is_sqlites(&open, held);
        let is_reader =
            locks.table.lock().any(|held| held.owner == wanted.owner && is_readers(held))
                || is_readers_lock(&open, &wanted);
        let is_taken = async |lock: &Lock| match locks.test(caller.client(), file, lock).await {
            Err(error) if is_reader && cannot_ask(&error) => Ok(None),
            Ok(Answer::Unasked) if !is_sqlites(&open, lock) => Err(Error::OUT_OF_REACH),
            answer => Ok(Some(matches!(answer?, Answer::Taken))),
        };
        let whole = Lock { process: 0, first: 0, last: END, is_exclusive: false, ..wanted };
        let is_exclusive = match is_taken(&wanted).await? {
            // No other mount's WAL index can be shared.
            Some(true) if opens_wal_index(&open, &wanted) => true,
            Some(true) => !wanted.is_exclusive || is_taken(&whole).await? == Some(true),
            None if Box::pin(self.has_unsaved_transaction(&open, &wanted)).await == Some(true) => {
                true
            }
            // SQLite would roll the journal back, and in a cut cannot. It leaves a living writer's alone.
            None if [wanted.first, wanted.last] == [SQLITE_RESERVED_BYTE; 2]
                && Box::pin(self.judge_journal(caller, &open)).await == Ok(Journal::Harmless) =>
            {
                true
            }
            Some(false) | None => return Ok(None),
        };
        Ok(Some(Lock { is_exclusive, ..whole }))
    }

    /// Whether this region last knew of an SQLite writer in the way of `wanted` that has saved nothing yet.
    ///
    /// If SQLite is told of a writer it ignores the journal, and trusts the database. A writer rolls back any old
    /// journal before it locks those bytes, so the version that it began with is a committed one. A later one may not be.
    async fn has_unsaved_transaction(&self, open: &Open, wanted: &Lock) -> Option<bool> {
        let sqlites = Ranges::new([SQLITE_LOCK_BYTES.into_inner()]);
        let asked = Ranges::new([wanted.range_in_primary()]);
        if self.client.is_in_primary() || !sqlites.covers(&asked) {
            return None;
        }
        let shown = self.shown_version(open)?;
        let Timed { time, value: newest } = self.newest(open).await.ok()??.found;
        let (granted, held) = self.client.last_known_lock(shown.inode, time).await.ok()??;
        let is_shown = matches!(&newest.entry, Entry::File(file) if file.version() == shown);
        Some(is_shown && newest.since < granted && held.overlaps(&asked) && sqlites.covers(&held))
    }

    /// Whether an SQLite database may show a transaction that has not committed.
    ///
    /// SQLite looks for the journal only after it has its shared lock, and one that the primary does not hold keeps
    /// nobody from removing that meanwhile. So the mount looks, between two sightings of the same version.
    async fn may_be_rolled_back(&self, caller: &Caller, open: &Open, wanted: &Lock) -> bool {
        let (first, last) = (SQLITE_RESERVED_BYTE, SQLITE_RESERVED_BYTE);
        if self.has_unsaved_transaction(open, &Lock { first, last, ..*wanted }).await == Some(true)
        {
            return false;
        }
        !matches!(self.judge_journal(caller, open).await, Ok(Journal::Absent | Journal::Harmless))
    }

    async fn judge_journal(&self, caller: &Caller, open: &Open) -> Result<Journal> {
        let Some(Located { found: database, place: Some((dir, name)) }) = self.newest(open).await?
        else {
            return Ok(Journal::Absent);
        };
        let Ok(name) = Name::new([name.as_bytes(), b"-journal"].concat()) else {
            return Ok(Journal::Absent);
        };
        let (client, mut verdict) = (caller.client(), Journal::Absent);
        match client.lookup(&Place { dir, name }).await {
            Ok(found) if matches!(found.value.entry, Entry::File(_)) => {
                let journal = &client.open_found(found).await?;
                // A journal that is kept has its header cleared by the commit.
                if journal.read_at(0, 1).await?.iter().any(|byte| *byte != 0) {
                    let database = &client.open_found(database).await?;
                    let pages = (|at, len| read(database, at, len), database.stat().size);
                    if self.shown_version(open).is_none()
                        || !undoes_nothing(|at, len| read(journal, at, len), pages).await?
                    {
                        return Ok(Journal::MayUndo);
                    }
                    verdict = Journal::Harmless;
                }
            }
            Ok(_) | Err(tidewater_client::Error::FsError(..)) => {}
            Err(error) => return Err(error.into()),
        }
        let newest = self.newest(open).await?.map(|it| it.found.value.entry);
        let has_changed = matches!((self.shown_version(open), newest),
            (Some(shown), Some(Entry::File(file))) if file.version() != shown);
        Ok(if has_changed { Journal::MayUndo } else { verdict })
    }

    /// The saved version that a descriptor shows, unless it has changes.
    fn shown_version(&self, open: &Open) -> Option<Version> {
        match open.draft() {
            Some(draft) => draft.unchanged_version(),
            None => Some(self.inode(open.ino).ok()?.file?.version()),
        }
    }

    /// Gives up the locks of `request`'s owner on its bytes. They are gone even if the save fails.
    pub async fn unlock(&self, thread: Pid, request: Lock) -> Result<()> {
        let (open, range) = (self.files.get(request.handle)?, (request.first, request.last));
        self.give_up(thread, &open, |held| held.is_replaced_by(&request), range).await
    }

    /// Any close gives up the `fcntl` locks that its process had on the file when the close `began`. A save that
    /// fails here is reported by its own file's close.
    pub(super) async fn unlock_at_flush(
        &self,
        (thread, began): (Pid, Instant),
        (handle, open): (Handle, &Open),
        owner: u64,
    ) {
        let read =
            || Some(self.draft_table.inodes.lock().get(open.ino).ok()?.file.as_ref()?.version());
        self.draft_table.locks.glances.set(thread, open.reading().and_then(|_| read()));
        let Some(locks) = self.locks_if_any(open) else { return };
        let is_held_here = |held: &Lock| held.is_exclusive && held.handle == handle;
        let held_here: Vec<_> = locks.table.lock().all().filter(is_held_here).collect();
        let closer = held_here.first().and_then(|_| self.draft_table.processes.thread(thread));
        if let Some(closer) = &closer {
            locks.table.lock().note_close_by(closer.process, handle, Owner::Record(owner));
        }
        let may_end_with_handle = |held: &Lock, process| match held.owner {
            Owner::Flock(_) => true,
            Owner::Mapping(_) | Owner::WalIndex(_) => false,
            // One that has outlived the process that took it, or its close, belongs to the open file.
            Owner::Record(other) => {
                let is_left =
                    held.outlives_close || self.draft_table.processes.has_ended(held.process);
                other != owner && (held.process == process || is_left)
            }
        };
        if let Some(closer) = &closer
            && let Some(held) = (held_here.iter())
                .filter(|held| may_end_with_handle(held, closer.process))
                .min_by_key(|held| held.since)
        {
            self.save_before_close(closer, open, held.since).await;
        }
        // Another thread may lock through another descriptor once this one has decided to close, as SQLite's do, and
        // nothing shows how long ago that was. To keep such a lock does no harm, and it ends with its own descriptor.
        let was_held = |held: &Lock| {
            let is_rival = held.thread != thread && held.handle != handle;
            !is_rival && held.since <= began
        };
        let is_chosen = |held: &Lock| held.owner == Owner::Record(owner) && was_held(held);
        let _ = self.give_up(thread, open, is_chosen, (0, END)).await;
        if let Some(dead) = closer.filter(|it| !matches!(it.life, Life::Running | Life::Doomed)) {
            locks.table.lock().forget_processes(|it| it == dead.process);
        }
    }

    pub(super) async fn unlock_at_release(&self, handle: Handle, open: &Open) {
        // Shared bytes that outlasted a claim would look like a process with which the pages can be shared.
        if let Some(locks) =
            self.locks_if_any(open).filter(|it| it.table.lock().any(Lock::is_claim))
        {
            let _ = self
                .give_up(0, open, |held| held.handle == handle && !held.is_claim(), (0, END))
                .await;
            let _turn = locks.turn.lock().await;
            locks.narrow(&self.draft_table.stats).await;
            locks.until_returned().await;
        }
        let _ = self.give_up(0, open, |held| held.handle == handle, (0, END)).await;
    }

    pub(super) async fn end_claim(&self, handle: Handle, open: &Open) {
        let _ =
            self.give_up(0, open, |held| held.handle == handle && held.is_claim(), (0, END)).await;
    }

    async fn give_up(
        &self,
        holder: Pid,
        open: &Open,
        is_chosen: impl Fn(&Lock) -> bool,
        range: (u64, u64),
    ) -> Result<()> {
        // Most closes have no lock to give up, and must not wait for those who do.
        let locks = self.locks_if_any(open).filter(|it| it.table.lock().any(&is_chosen));
        let Some(locks) = locks else { return Ok(()) };
        let handover = locks.handover.lock().await;
        let ending = locks
            .table
            .lock()
            .oldest(|held| held.is_exclusive && !held.is_claim() && is_chosen(held));
        let saved = match ending {
            Some(ending) => self.save_before_unlock(holder, open, &ending).await,
            None => Ok(()),
        };
        let turn = locks.turn.lock().await;
        locks.table.lock().remove(is_chosen, range);
        locks.narrow(&self.draft_table.stats).await;
        locks.released.notify_waiters();
        drop((turn, handover));
        locks.until_returned().await;
        saved
    }

    fn locks_if_any(&self, open: &Open) -> Option<Arc<FileLocks>> {
        open.locks
            .get()
            .map(|it| it.1.clone())
            .or_else(|| self.draft_table.locks.get(open.file_number()))
    }

    /// The file as other mounts know it, unless they have no part in its locks, and the locks on it here.
    pub(super) async fn locks_of<'a>(
        &self,
        caller: &Caller,
        open: &'a Open,
    ) -> Result<(Option<Inode>, &'a FileLocks)> {
        let identify = async {
            match open.draft() {
                Some(draft) => draft.identify().await,
                None => Ok(Some(self.saved_file(caller, open.ino).await?.inode())),
            }
        };
        self.locks_with(open, identify).await
    }

    /// The same, for a file that is found by `identify` unless it is known.
    pub(super) async fn locks_with<'a>(
        &self,
        open: &'a Open,
        identify: impl Future<Output = Result<Option<Inode>>>,
    ) -> Result<(Option<Inode>, &'a FileLocks)> {
        if open.locks.get().is_none() {
            let file = identify.await?;
            let locks: Arc<_> = self.draft_table.locks.get_or_make(open.file_number());
            open.locks.get_or_init(|| (file.filter(|_| !self.draft_table.locks.are_local), locks));
        }
        let (file, locks) = open.locks.get().expect("it has just been set");
        Ok((*file, locks))
    }
}

async fn read(reader: &Reader, offset: u64, len: u64) -> Result<bytes::Bytes> {
    Ok(reader.read_at(offset, len as usize).await?)
}

/// Whether a shared lock is that of an SQLite query, and so is granted in a cut. It guards one database, of which the query reads one
/// saved version, and [`Attempt::Outdated`] keeps it from writing on the strength of that. Any other lock may stand for other files.
fn is_sqlites(open: &Open, lock: &Lock) -> bool {
    [lock.first, lock.last].iter().all(|it| SQLITE_LOCK_BYTES.contains(it))
        || is_readers_lock(open, lock)
}
