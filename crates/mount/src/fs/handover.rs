//! How a lock carries data from one holder to the next.
//!
//! Before an exclusive lock is given up, each file that its holder has changed under it is saved: the file that is
//! locked often only stands for others. A grant brings the new holder's descriptors of the locked file to its
//! newest version, and is refused if one cannot follow. To grant it and fail that descriptor's reads is not enough:
//! the kernel serves cached pages and mappings without asking.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use tidewater_client::{Found, InodeNumber, Located, Timed};
use tidewater_protocol::{Access, Entry};

use super::FileSystem;
use super::files::{Open, OpenFile};
use crate::close::lineage;
use crate::close::require_sight;
use crate::draft::{Bystander, Bystanders, Draft, lives_elsewhere};
use crate::error::{Error, Result};
use crate::inodes::{Ino, stat_of_found};
use crate::locks::{FileLocks, Lock, Owner};
use crate::procfs::{Life, Pid, Sight, Thread};

/// How long a grant waits for the readers of an old version, which may be about to lock or close it. A guess.
pub(super) const READER_GRACE: Duration = Duration::from_millis(250);

/// How often it looks whether they have. A guess.
pub(super) const READER_POLL: Duration = Duration::from_millis(2);

/// The refusal of a `flock` through a descriptor that cannot follow. NFS has taught flock(1) to open the file again for it.
const OPEN_AGAIN: Error = Error(libc::EBADF);

impl FileSystem {
    /// Saves what the thread's process has written, the draft that the lock was taken through, and the thread's
    /// others of the same file.
    pub(super) async fn save_before_unlock(
        &self,
        thread: Pid,
        open: &Open,
        ending: &Lock,
    ) -> Result<()> {
        let (sight, holder) = (Sight::begin(), self.draft_table.processes.thread(thread));
        if holder.is_none() {
            // It may be dying.
            require_sight(&sight)?;
        }
        let mut saved = Ok(());
        if let Some(holder) = &holder {
            let file = open.file_number();
            saved = self.save_other_files(holder, file, ending.since).await;
            if let Some(other) = self.other_holder(holder, ending) {
                saved = saved.and(self.save_other_files(&other, file, ending.since).await);
            }
        }
        if holder.is_some_and(|holder| is_killed(&holder)) {
            return Ok(());
        }
        let mut drafts = self.drafts_of_file(open.file_number());
        drafts.retain(|draft| draft.is_kin(thread));
        for draft in open.draft().into_iter().chain(&drafts) {
            saved = saved.and(draft.sync_unless_failed(thread, ending.since).await);
        }
        saved.and(require_sight(&sight))
    }

    /// Any process that shares an open file can end its lock. This is the one that took it, if that is not the `unlocker`.
    /// After `flock 9` that one is gone, and the lock is the opener's.
    fn other_holder(&self, unlocker: &Thread, lock: &Lock) -> Option<Thread> {
        if lock.process == unlocker.process {
            return None;
        }
        let alive =
            |id| self.draft_table.processes.thread(id).filter(|it| it.life == Life::Running);
        let holder = alive(lock.process).or_else(|| alive(lock.opener));
        holder.filter(|it| it.process != unlocker.process)
    }

    /// The kernel tells of the last close, which ends a `flock`, only after it has returned, and does not say who
    /// made it. So each close through which one is held saves what its process has written.
    pub(super) async fn save_before_close(&self, closer: &Thread, open: &Open, locked_at: Instant) {
        let _ = self.save_other_files(closer, open.file_number(), locked_at).await;
        for draft in self.drafts_of_file(open.file_number()) {
            if draft.has_changes_of(closer.process, locked_at) && !is_killed(closer) {
                let _ = draft.sync_unless_failed(closer.id, locked_at).await;
            }
        }
    }

    /// A file that the process has locked too is left to that lock: it may be a database in the middle of a commit.
    async fn save_other_files(
        &self,
        holder: &Thread,
        locked: InodeNumber,
        locked_at: Instant,
    ) -> Result<()> {
        self.mappings().collect_pages(|it| it.is_kin(holder.id)).await;
        let is_own =
            |held: &Lock| held.is_exclusive && !held.is_claim() && held.process == holder.process;
        let is_locked = |file| {
            file == locked
                || self.draft_table.locks.get(file).is_some_and(|it| it.table.lock().any(is_own))
        };
        let mut drafts = self.draft_table.drafts.lock().all();
        drafts.retain(|it| {
            it.has_changes_of(holder.process, locked_at) && !is_locked(it.file_number())
        });
        let mut saved = Ok(());
        for draft in drafts {
            match is_killed(holder) {
                true => draft.save_if_growing().await,
                false => saved = saved.and(draft.sync_for_unlock(holder, locked_at).await),
            }
        }
        saved
    }

    /// The newest version of an open file, wherever that is by now. Nothing if it cannot be found.
    pub(super) async fn newest(&self, open: &Open) -> Result<Option<Located>> {
        match open.draft() {
            Some(draft) => draft.newest().await,
            None => self.newest_of(open.ino).await,
        }
    }

    /// The same for the inode of a saved version.
    pub(super) async fn newest_of(&self, ino: Ino) -> Result<Option<Located>> {
        let inode = self.inode(ino)?;
        let file = inode.file.map(|it| it.inode()).or(inode.bound.map(|it| it.file));
        let (Some(place), Some(file)) = (inode.place, file) else { return Ok(None) };
        let mut last = match inode.trail {
            Some(trail) => self.draft_table.locate(&trail.place, trail.since, file).await?,
            None => None,
        };
        if last.is_none() {
            last = self.draft_table.locate(&place, inode.stat.as_of, file).await?;
        }
        if !last.as_ref().is_some_and(lives_elsewhere) {
            return Ok(last);
        }
        // No trail leads to a file's other names, but this mount may have seen one.
        let names = self.draft_table.inodes.lock().names_of(file.number().0);
        for (place, since) in names {
            let found = self.draft_table.locate(&place, since, file).await?;
            if let Some(found) = found.filter(|it| !lives_elsewhere(it)) {
                return Ok(Some(found));
            }
        }
        Ok(None)
    }

    /// Brings the descriptors of `wanted`'s holder up to date. False, with none moved, if a draft has to stay
    /// on its version for the sake of another holder, or of a reader that shares its inode.
    pub(super) async fn refresh(
        &self,
        (open, locks): (&Arc<Open>, &FileLocks),
        wanted: &Lock,
        located: Option<&Located>,
    ) -> Result<bool> {
        // Each name of a linked file has an entry of its own.
        let located = located.filter(|it| !stat_of_found(&it.found).is_linked);
        let held: Vec<_> = locks.table.lock().all().filter(|it| it.owner != wanted.owner).collect();
        let through = |lock: &Lock| self.files.get(lock.handle).ok();
        // Such a lock has kept no writer out, so only staying on one version keeps what it reads consistent.
        let pinning: Vec<_> =
            held.iter().filter(|it| it.is_exposed && it.is_outdated).filter_map(through).collect();
        let is_pinned = |ino| pinning.iter().any(|it| it.draft().is_some_and(|it| it.ino == ino));
        if open.draft().is_some_and(|it| is_pinned(it.ino)) {
            return Ok(false);
        }
        let (file, mut own) = (open.file_number(), self.files.all());
        let is_flock = matches!(wanted.owner, Owner::Flock(_));
        let refusal = if is_flock { OPEN_AGAIN } else { Error::CONFLICT };
        let mut doubtful = Vec::new();
        own.retain(|it| {
            let is_own = match it.file_number() == file {
                true if Arc::ptr_eq(it, open) => Some(true),
                true => self.follows_lock(it, wanted),
                false => Some(false),
            };
            doubtful.extend(is_own.is_none().then(|| it.clone()));
            is_own != Some(false)
        });

        let mut drafts = self.drafts_of_file(file);
        drafts.retain(|draft| draft.is_kin(wanted.thread));
        drafts.extend(own.iter().filter_map(|it| it.draft().cloned()));
        drafts.sort_by_key(|draft| draft.ino);
        drafts.dedup_by_key(|draft| draft.ino);
        drafts.retain(|draft| !is_pinned(draft.ino));
        for draft in &drafts {
            let bystanders = || self.bystanders(open, wanted, &held);
            if !Box::pin(outwait_bystanders(draft, located, bystanders)).await? {
                return Ok(false);
            }
        }
        if own.iter().any(|it| self.would_shorten_unseen(it, wanted, located)) {
            return Err(refusal);
        }

        let sizes: Vec<_> = own.iter().map(|it| it.size()).collect();

        // A `flock` through a descriptor that only reads speaks for no other such descriptor, and neither does any
        // lock for one that has a lock of its own. Those keep the version that they opened.
        let is_for_one =
            matches!((wanted.owner, &open.file), (Owner::Flock(_), OpenFile::Saved(_)));
        let locked: Vec<_> = held.iter().filter_map(through).collect();
        let keeps_version = |it| is_for_one || locked.iter().any(|other| Arc::ptr_eq(it, other));
        let is_reader = |it| Arc::ptr_eq(it, open) || !keeps_version(it);
        let mut readers: Vec<_> =
            own.iter().filter(|it| it.draft().is_none() && is_reader(it)).collect();
        readers.sort_by_key(|it| it.ino);
        for readers in readers.chunk_by(|a, b| a.ino == b.ino) {
            // Between two of its `fcntl` locks, a program such as SQLite expects the file to change.
            let is_between_locks = |it: &Arc<Open>| {
                it.has_taken_record_locks() && !held.iter().any(|held| held.process == it.process)
            };
            // So does one that waits for its lock.
            let is_waiting = |it: &Arc<Open>| {
                it.lock_waits.load(SeqCst) > 0 && !locked.iter().any(|other| Arc::ptr_eq(it, other))
            };
            let may_move = |it: &Arc<Open>| {
                let is_doubtful = doubtful.iter().any(|other| Arc::ptr_eq(other, it));
                (readers.iter().any(|own| Arc::ptr_eq(own, it)) && !is_doubtful)
                    || is_between_locks(it)
                    || is_waiting(it)
            };
            let newest = located.map(|it| &it.found);
            // A draft that has lost its name looks for no version, but its file's last one can still be found.
            let last = if newest.is_none() { self.newest(readers[0]).await? } else { None };
            let newest = newest.or(last.as_ref().map(|it| &it.found));
            let is_current = self.refresh_inode(readers[0].ino, newest, may_move).await?;
            // Lock files are often empty, and are emptied again or removed. No reader can tell such versions apart.
            let is_empty = readers[0].reading().is_some_and(|it| it.size() == 0)
                && newest.is_none_or(|it| stat_of_found(it).size == 0);
            // The kernel tells of a close only after it has returned.
            let is_open = |it: &Arc<Open>| readers.iter().any(|own| Arc::ptr_eq(own, it));
            if !is_current && !is_empty && self.files.all().iter().any(is_open) {
                return Err(refusal);
            }
        }

        let bystanders = self.bystanders(open, wanted, &held);
        for draft in &drafts {
            if draft.catch_up_for_lock(located, &bystanders).await? {
                // The kernel may not have the inode of a relative's draft yet, or any more.
                self.show_draft(draft)
                    .await
                    .or_else(|it| if it == Error::WALK_AGAIN { Ok(()) } else { Err(it) })?;
            }
        }

        // An append goes by the kernel's length, which only an answer to the kernel's own question can lower.
        for (shortened, _) in own.iter().zip(sizes).filter(|(it, size)| it.size() < *size) {
            let (processes, thread, ino) =
                (self.draft_table.processes.clone(), wanted.thread, shortened.ino);
            if let Some(draft) = shortened.draft() {
                let _showing = draft.showing.lock().await;
                draft.refresh_lengths([(thread, ino)]).await;
            } else {
                self.client.env().blocking(move || processes.refresh_length(thread, ino)).await;
            }
        }
        Ok(true)
    }

    /// Whether the grant would shorten a file that is open to write, for a caller whose descriptors cannot be seen. The kernel
    /// would keep the old length, and `RWF_APPEND` would write beyond the end.
    fn would_shorten_unseen(&self, open: &Open, lock: &Lock, newest: Option<&Located>) -> bool {
        let OpenFile::Writing(draft) = &open.file else { return false };
        let is_shorter = newest.is_some_and(|it| stat_of_found(&it.found).size < draft.size());
        is_shorter && draft.unchanged_version().is_some() && self.is_unseen(lock.thread, lock.ino)
    }

    /// Whether the mount cannot see the descriptor of `ino` that the thread is known to have.
    fn is_unseen(&self, thread: Pid, ino: Ino) -> bool {
        self.draft_table.processes.descriptors_of(thread, ino).is_empty()
    }

    /// Whether a grant of `lock` is to move another `open` of its file. Nothing if that cannot be told: the lock is then
    /// refused, unless that open has the newest version anyway.
    ///
    /// The locking process's opens follow. `flock 9` also locks for the shell that has opened that descriptor, so the shell's
    /// readers of a saved version follow, and those that it has inherited. Neither does if somebody is in the middle of it.
    fn follows_lock(&self, open: &Open, lock: &Lock) -> Option<bool> {
        let processes = &*self.draft_table.processes;
        // Nobody is in the middle of a version that nobody has read.
        let if_unread = || self.inode(open.ino).is_ok_and(|it| !it.is_cached).then_some(true);
        if open.process == lock.process {
            // All callers outside the mount's pid namespace are process 0.
            return if open.process == 0 { if_unread() } else { Some(true) };
        }
        let is_inherited = || {
            lineage(processes, lock.thread).any(|it| it.process == open.process)
                && processes.may_have_inherited(lock.thread, open.process, open.ino)
        };
        // An opener with fewer descriptors than opens has handed one on, whose offset is not known.
        let is_at_start = || {
            let is_alike = |it: &&Arc<Open>| (it.process, it.ino) == (open.process, open.ino);
            processes.descriptors_of(open.process, open.ino).len()
                >= self.files.all().iter().filter(is_alike).count()
                && processes.is_at_start(open.process, open.ino)
        };
        let is_shells = matches!(lock.owner, Owner::Flock(_))
            && lock.process != lock.opener
            && open.draft().is_none()
            && (open.process == lock.opener || is_inherited());
        match is_shells && is_at_start() {
            false if is_shells && self.is_unseen(lock.thread, lock.ino) => if_unread(),
            follows => Some(follows),
        }
    }

    /// The opens of a file that have no part in the lock that is `wanted` through `open`, nor in one that is `held`.
    pub(super) fn bystanders(&self, open: &Open, wanted: &Lock, held: &[Lock]) -> Bystanders {
        let file = open.file_number();
        // After `flock 9` the lock is the opener's.
        let is_bystander = |(handle, it): &(_, Arc<Open>)| {
            ![wanted.process, open.process].contains(&it.process)
                && it.file_number() == file
                && !held.iter().any(|held| held.handle == *handle)
        };
        let exclusive = Some(*wanted).filter(|it| it.is_exclusive);
        let mut bystanders = Bystanders { exclusive, ..Bystanders::default() };
        let others: Vec<_> = self.files.numbered().into_iter().filter(is_bystander).collect();
        for &(handle, ref it) in &others {
            let (ino, can_read, can_write) = (it.ino, it.can_read(), it.can_write());
            // One that can write is refused its reads until its process has a lock again.
            let speaks_for_it = |other: &Open| can_write && other.process == it.process;
            let takes_turns = it.takes_turns()
                || others.iter().any(|(_, other)| speaks_for_it(other) && other.takes_turns());
            let bystander = it.draft().map(|draft| Bystander {
                handle,
                ino,
                draft: draft.ino,
                can_read,
                can_write,
                takes_turns,
            });
            bystanders.opens.entry(it.process).or_default().extend(bystander);
            bystanders.kept.extend(it.reading().map(|saved| (it.process, saved.id())));
        }
        bystanders
    }

    /// Brings a saved version's inode to the `newest`. All who have it open share its pages, so it follows a rewrite
    /// only if all `may_move`. Returns whether it is up to date.
    pub(super) async fn refresh_inode(
        &self,
        ino: Ino,
        newest: Option<&Timed<Found>>,
        may_move: impl Fn(&Arc<Open>) -> bool,
    ) -> Result<bool> {
        let old = self.inode(ino)?;
        let Some(mut found) = newest.cloned() else { return Ok(false) };
        let grow = async |found: &Timed<Found>| match (&old.file, &found.value.entry) {
            (Some(own), Entry::File(file)) if own.version().id == file.version().id => {
                let has_grown =
                    self.grow(ino, Some(found.clone()), self.draft_table.changes.stamp());
                // A redacted entry shows no tail to compare.
                Ok::<_, Error>(has_grown.await? || own.id != file.id)
            }
            _ => Ok(false),
        };
        let mut has_grown = grow(&found).await?;
        if !has_grown && old.stat.id == stat_of_found(&found).id {
            // Either the inode has followed a later append meanwhile, or its own appends have been lost.
            let Some(located) = self.newest_of(ino).await? else { return Ok(false) };
            found = located.found;
            has_grown = grow(&found).await?;
        }
        let Entry::File(file) = &found.value.entry else { return Ok(false) };
        if !has_grown {
            self.outwait_readers(ino, &may_move).await;
            let mut moving = Vec::new();
            for open in self.files.all().into_iter().filter(|open| open.ino == ino) {
                let Some(client) = open.reading().map(|reading| &reading.client) else { continue };
                if !may_move(&open) || !file.access.allows(client.user(), Access::READ) {
                    return Ok(false);
                }
                let reader = client.open_found(found.clone()).await;
                moving.push((open, reader.map_err(tidewater_client::Error::after_lookup)?));
            }
            self.move_readers(ino, &found, moving).await?;
        }
        if file.size() > old.stat.size {
            self.show_length(ino).await?;
        }
        Ok(true)
    }

    /// Waits a little for the readers that keep the inode from moving. No new one comes after the rewrite.
    pub(super) async fn outwait_readers(&self, ino: Ino, may_move: impl Fn(&Arc<Open>) -> bool) {
        let (began, stays) = (Instant::now(), |it: &Arc<Open>| it.ino == ino && !may_move(it));
        while self.files.all().iter().any(stays) && began.elapsed() < READER_GRACE {
            tokio::time::sleep(READER_POLL).await;
        }
    }

    pub(super) fn drafts_of_file(&self, file: InodeNumber) -> Vec<Arc<Draft>> {
        let mut drafts = self.draft_table.drafts.lock().all();
        drafts.retain(|draft| draft.file_number() == file);
        drafts
    }
}

/// Gives the readers that keep `draft` from moving to the `newest` a moment to lock or close it. Returns whether it may move.
pub(super) async fn outwait_bystanders(
    draft: &Draft,
    newest: Option<&Located>,
    bystanders: impl Fn() -> Bystanders,
) -> Result<bool> {
    let began = Instant::now();
    while !bystanders().let_move(draft, newest).await? {
        if began.elapsed() >= READER_GRACE {
            return Ok(false);
        }
        tokio::time::sleep(READER_POLL).await;
    }
    Ok(true)
}

fn is_killed(thread: &Thread) -> bool {
    thread.life == Life::Killed
}
