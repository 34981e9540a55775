//! Taking, testing and giving up locks.
//!
//! A lock also carries the file from one holder to the next. Giving up an exclusive lock saves the holder's
//! changes first, and a grant moves a descriptor that can write to the newest version.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use tidewater_client::{Inode, InodeNumber, No};
use tokio::sync::Notify;

use super::files::{Open, OpenFile};
use super::{FileSystem, Handle};
use crate::caller::Caller;
use crate::error::{Error, Result};
use crate::inodes::number_of;
use crate::locks::{END, FileLocks, Lock, Owner, Table};
use crate::procfs::{Life, Pid};

/// The kernel tells of a last close only after it has returned, so a lock that went with it lingers. A call that
/// must not wait gives it this long. Guesses: `flock` locks always end so, and `fcntl` locks seldom do.
const FLOCK_GRACE: Duration = Duration::from_millis(250);
const RECORD_GRACE: Duration = Duration::from_millis(5);

/// The first and the longest pause before the primary is asked again for a lock. Guesses.
const FIRST_PAUSE: Duration = Duration::from_millis(5);
const LONGEST_PAUSE: Duration = Duration::from_millis(200);

enum Attempt {
    Granted,
    Taken,
    /// The owner has read under a shared lock, and another mount has changed the file since.
    Outdated,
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
        let (file, locks) = self.locks_of(caller, &open).await?;
        let is_flock = matches!(wanted.owner, Owner::Flock(_));
        if is_flock {
            // As on Linux, `flock` gives up a lock of the other type before it waits.
            let is_other =
                |it: &Lock| it.owner == wanted.owner && it.is_exclusive != wanted.is_exclusive;
            self.give_up(caller.thread, &open, is_other, (0, END)).await?;
        }
        let give_up_at = Instant::now() + if is_flock { FLOCK_GRACE } else { RECORD_GRACE };
        let mut pause = FIRST_PAUSE;
        loop {
            let released = locks.released.notified();
            match self.try_lock(caller, &open, (file, locks), wanted).await? {
                Attempt::Granted => return Ok(()),
                Attempt::Outdated if interrupted.is_some() => return Err(Error(libc::EDEADLK)),
                Attempt::Taken if interrupted.is_some() || Instant::now() < give_up_at => {}
                Attempt::Taken | Attempt::Outdated => return Err(Error::LOCKED),
            }
            if self.desk.outages.is_cut_off() {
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
        open: &Open,
        (file, locks): (Option<Inode>, &FileLocks),
        wanted: Lock,
    ) -> Result<Attempt> {
        let mut table = locks.table.lock().await;
        if table.conflict(&wanted).is_some() {
            return Ok(Attempt::Taken);
        }
        let is_lost = locks.lease.lock().as_ref().map(|lease| lease.is_lost());
        match (file.filter(|_| wanted.is_exclusive), is_lost) {
            (Some(_), Some(true)) => return Err(Error(libc::ENOLCK)),
            (Some(file), None) => match caller.client().try_lock(file).await {
                Err(error) if error.is(No::Locked) => return Ok(Attempt::Taken),
                lease => *locks.lease.lock() = Some(lease?),
            },
            _ => {}
        }
        let prepared = self.prepare_grant(caller.thread, open, &table, &wanted).await;
        if let Ok(Attempt::Granted) = prepared {
            table.insert(wanted);
        }
        self.tidy(locks, &table).await;
        prepared
    }

    async fn prepare_grant(
        &self,
        thread: Pid,
        open: &Open,
        table: &Table,
        wanted: &Lock,
    ) -> Result<Attempt> {
        let holds = |is_exclusive| {
            table.any(|held| held.owner == wanted.owner && held.is_exclusive == is_exclusive)
        };
        if !wanted.is_exclusive
            && table.any(|held| held.is_exclusive && held.is_replaced_by(wanted))
        {
            self.save_before_unlock(thread, open).await?;
        }
        let is_current = match &open.file {
            _ if !wanted.is_exclusive && (holds(true) || holds(false)) => true,
            OpenFile::Writing(draft) => draft.catch_up(holds(true) || !holds(false)).await?,
            OpenFile::Saved(reading) if wanted.is_exclusive => {
                self.catch_up(open.ino, reading).await.map(|()| true)?
            }
            _ => true,
        };
        Ok(if is_current { Attempt::Granted } else { Attempt::Outdated })
    }

    /// The lock that `wanted` would have to wait for. One on another mount covers the whole file.
    pub async fn test_lock(&self, caller: &Caller, wanted: Lock) -> Result<Option<Lock>> {
        let open = self.files.get(wanted.handle)?;
        let (file, locks) = self.locks_of(caller, &open).await?;
        let table = locks.table.lock().await;
        let (conflict, is_leased) = (table.conflict(&wanted), locks.lease.lock().is_some());
        let Some(file) = file.filter(|_| conflict.is_none() && wanted.is_exclusive && !is_leased)
        else {
            return Ok(conflict);
        };
        match caller.client().try_lock(file).await {
            Err(error) if error.is(No::Locked) => {
                Ok(Some(Lock { process: 0, first: 0, last: END, ..wanted }))
            }
            lease => Ok(lease?.unlock().await.map(|_| None)?),
        }
    }

    /// Gives up the locks of `request`'s owner on its bytes. They are gone even if the save fails.
    pub async fn unlock(&self, thread: Pid, request: Lock) -> Result<()> {
        let (open, range) = (self.files.get(request.handle)?, (request.first, request.last));
        self.give_up(thread, &open, |held| held.is_replaced_by(&request), range).await
    }

    /// Any close gives up the `fcntl` locks that its process has on the file. A failed save has been reported.
    pub(super) async fn unlock_at_flush(&self, thread: Pid, open: &Open, owner: u64) {
        let is_chosen = |held: &Lock| held.owner == Owner::Record(owner);
        let _ = self.give_up(thread, open, is_chosen, (0, END)).await;
    }

    pub(super) async fn unlock_at_release(&self, handle: Handle, open: &Open) {
        let _ = self.give_up(0, open, |held| held.handle == handle, (0, END)).await;
    }

    async fn give_up(
        &self,
        thread: Pid,
        open: &Open,
        is_chosen: impl Fn(&Lock) -> bool,
        range: (u64, u64),
    ) -> Result<()> {
        let known = || self.desk.locks.get(self.number(open).ok()?);
        let Some(locks) = open.locks.get().map(|it| it.1.clone()).or_else(known) else {
            return Ok(());
        };
        let mut table = locks.table.lock().await;
        let is_exclusive = table.any(|held| held.is_exclusive && is_chosen(held));
        let saved = if is_exclusive { self.save_before_unlock(thread, open).await } else { Ok(()) };
        table.remove(is_chosen, range);
        self.tidy(&locks, &table).await;
        locks.released.notify_waiters();
        saved
    }

    /// Saves the draft that the lock was taken through, and the thread's others of the same file.
    async fn save_before_unlock(&self, thread: Pid, open: &Open) -> Result<()> {
        let life = self.desk.processes.thread(thread).map(|thread| thread.life);
        if matches!(life, Some(Life::KilledCopy | Life::KilledProgram)) {
            return Ok(());
        }
        let (number, mut drafts) = (self.number(open)?, self.desk.drafts.lock().all());
        drafts.retain(|it| it.attributes().stat.inode() == Some(number) && it.is_kin(thread));
        let mut saved = Ok(());
        for draft in open.draft().into_iter().chain(&drafts) {
            saved = saved.and(draft.sync_unless_failed(thread).await);
        }
        saved
    }

    /// Gives the lease back once no exclusive lock needs it. If that fails, the lease runs out.
    async fn tidy(&self, locks: &FileLocks, table: &Table) {
        let lease = locks.lease.lock().take_if(|_| !table.any(|held| held.is_exclusive));
        let Some(lease) = lease else { return };
        locks.given_back.fetch_add(1, SeqCst);
        if lease.unlock().await.is_err_and(|error| error.is(No::LeaseLost)) {
            tracing::warn!("a lock was lost while it was held: this mount was silent for too long");
            self.desk.stats.count_lost_lock();
        }
    }

    /// The file as other mounts know it, unless they have no part in its locks, and the locks on it here.
    async fn locks_of<'a>(
        &self,
        caller: &Caller,
        open: &'a Open,
    ) -> Result<(Option<Inode>, &'a FileLocks)> {
        if open.locks.get().is_none() {
            let file = match open.draft() {
                Some(draft) => draft.identify().await?,
                None => Some(self.saved_file(caller, open.ino).await?.inode()),
            };
            let locks: Arc<_> = self.desk.locks.get_or_make(self.number(open)?);
            open.locks.get_or_init(|| (file.filter(|_| !self.desk.locks.are_local), locks));
        }
        let (file, locks) = open.locks.get().expect("it has just been set");
        Ok((*file, locks))
    }

    fn number(&self, open: &Open) -> Result<InodeNumber> {
        let stat = match open.draft() {
            Some(draft) => draft.attributes().stat,
            None => self.desk.inodes.lock().get(open.ino)?.stat,
        };
        Ok(InodeNumber(number_of(&stat)))
    }
}
