//! Who may have a shared mapping that can write.
//!
//! All mappings of one draft share their pages, as on a local disk. Two drafts of a file do not, and programs that use a
//! mapping as shared memory would each believe themselves alone. So such a mapping *claims* its file, by an exclusive
//! lock that ends with its open file, and a stranger's is refused.
//!
//! The kernel tells a mount of no `mmap`. The claim is made at the first page fault, where the only refusal is `SIGBUS`.
//! So a stranger that comes later is turned away at its open or at its lock, where there is an errno for it.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use tidewater_client::{Client, FsError, Inode, InodeNumber, Wanted};
use tidewater_protocol::lease::Ranges;
use tokio::sync::OwnedRwLockReadGuard;
use tokio::time::{sleep, timeout};

use super::files::{Open, are_sqlites};
use super::handover::outwait_bystanders;
use super::wal_readers::database_of;
use super::{FileSystem, Handle};
use crate::caller::Caller;
use crate::dispatchers::Dispatchers;
use crate::draft::Draft;
use crate::error::{Error, Result};
use crate::inodes::{Ino, Place};
use crate::locks::{Answer, END, FileLocks, Lock, MAPPED_BYTE, Owner};
use crate::procfs::Pid;

/// The kernel tells of a mapping's end only after its process has gone, so a claim lingers. A stranger gives it this long,
/// and looks this often. Guesses.
const CLAIM_GRACE: Duration = Duration::from_secs(1);
const CLAIM_POLL: Duration = Duration::from_millis(50);

/// How long an open waits to hear whether another mount has the claim. A guess: the first fault asks again.
const OPEN_TIMEOUT: Duration = Duration::from_secs(2);

/// The byte of its WAL index that SQLite locks before it maps that, and holds for as long as it uses it.
const SQLITE_WAL_INDEX_BYTE: u64 = 128;

#[derive(Clone, Copy)]
pub struct Mappings<'a> {
    fs: &'a FileSystem,
}

impl FileSystem {
    pub fn mappings(&self) -> Mappings<'_> {
        Mappings { fs: self }
    }
}

impl Mappings<'_> {
    /// Refuses an open that could map a file which a stranger has claimed. SQLite is refused at its lock, and tries again.
    pub(super) async fn before_open(self, caller: &Caller, ino: Ino, flags: i32) -> Result<()> {
        if flags & (libc::O_ACCMODE | libc::O_APPEND) != libc::O_RDWR || are_sqlites(flags) {
            return Ok(());
        }
        let file = match self.fs.inode(ino)?.draft {
            Some(draft) => draft.listed_file(),
            None => self.fs.saved_file(caller, ino).await.ok().map(|it| it.inode()),
        };
        let Some(file) = file else { return Ok(()) };
        Box::pin(self.require_unclaimed(caller, file.number(), Some(file))).await
    }

    /// Refuses to wait for a shared lock on such a file. LMDB would take the grant to mean that it shares the pages.
    pub(super) async fn before_waiting(
        self,
        caller: &Caller,
        open: &Open,
        file: Option<Inode>,
    ) -> Result<()> {
        match open.mappable() {
            Some(_) => Box::pin(self.require_unclaimed(caller, open.file_number(), file)).await,
            None => Ok(()),
        }
    }

    async fn require_unclaimed(
        self,
        caller: &Caller,
        number: InodeNumber,
        file: Option<Inode>,
    ) -> Result<()> {
        let locks = &self.fs.draft_table.locks;
        let is_kin = |it: Lock| {
            self.fs
                .inode(it.ino)
                .ok()
                .and_then(|it| it.draft)
                .is_some_and(|it| it.is_kin(caller.thread))
        };
        let began = Instant::now();
        loop {
            let here = locks.get(number).and_then(|it| it.table.lock().oldest(Lock::is_claim));
            let is_claimed = match (here, file.filter(|_| !locks.are_local)) {
                (Some(claim), _) => !is_kin(claim),
                (None, Some(file)) => {
                    timeout(OPEN_TIMEOUT, is_claimed(caller.client(), file)).await == Ok(true)
                }
                (None, None) => false,
            };
            match is_claimed {
                false => return Ok(()),
                true if began.elapsed() >= CLAIM_GRACE => return Err(Error::MAPPED),
                true => sleep(CLAIM_POLL).await,
            }
        }
    }

    /// Claims the file if the page that the kernel is about to cache may be for a shared mapping that can write.
    pub(super) async fn before_fault(
        self,
        thread: Pid,
        (handle, open): (Handle, &Open),
    ) -> Result<()> {
        self.claim_if_mapped(thread, (handle, open), CLAIM_GRACE).await?;
        if open.draft().is_some_and(|it| !it.is_mapped()) {
            self.claim_for_others(handle, open).await;
        }
        Ok(())
    }

    /// The mappings of a draft's other open files get the pages that `handle` has fetched, and no fault shows that.
    async fn claim_for_others(self, handle: Handle, open: &Open) {
        let handles = open.draft().map(|it| it.mappable_handles()).unwrap_or_default();
        for other in handles.into_iter().filter(|&it| it != handle) {
            let Ok(open) = self.fs.files.get(other) else { continue };
            _ = self.claim_if_mapped(open.process, (other, &open), Duration::ZERO).await;
            // No request has kept that file open.
            if self.fs.files.get(other).is_err() && claim_of(&open, other).is_some() {
                self.fs.end_claim(other, &open).await;
            }
        }
    }

    /// Comes before the claim of `handle` ends. A mapping that stays gets its own, at once or at its next touch.
    pub(super) async fn hand_on_claim(self, handle: Handle, open: &Open) {
        let Some(draft) = open.draft().filter(|it| it.may_have_changed_pages()) else { return };
        if claim_of(open, handle).is_some_and(|it| matches!(it.owner, Owner::Mapping(_))) {
            self.claim_for_others(handle, open).await;
            if !draft.is_mapped() {
                _ = self.fs.drop_pages(draft.ino, 0).await;
            }
        }
    }

    /// Waits for a stranger's claim to end for that `grace`.
    async fn claim_if_mapped(
        self,
        thread: Pid,
        (handle, open): (Handle, &Open),
        grace: Duration,
    ) -> Result<()> {
        let Some(draft) = open.mappable().filter(|_| claim_of(open, handle).is_none()) else {
            return Ok(());
        };
        // Nobody else can come to such a file, and a lock that holds only here would first save it.
        let is_private =
            draft.place().is_none() || (self.fs.draft_table.locks.are_local && !draft.is_listed());
        // A file that is locked and mapped is likely to be shared memory. SQLite maps a database only to read.
        let is_locked = open.has_taken_record_locks() && !open.may_be_database;
        if (is_private && draft.is_mapped())
            || !draft.is_mapped_by(thread).await.unwrap_or(is_locked)
        {
            return Ok(());
        }
        // The opener has asked for no newer version than the one that it has read.
        let stays = draft.was_read_through(handle)
            && self
                .fs
                .draft_table
                .processes
                .thread(thread)
                .is_some_and(|it| it.process != open.process);
        let began = Instant::now();
        while let Some(place) = draft.place().filter(|_| !is_private) {
            // Its pages could never be saved, and few programs would hear of that.
            let is_linked = draft.is_linked().await;
            let claimed = match is_linked {
                true => Err(FsError::Linked.into()),
                false => {
                    self.claim(open, claim_by(Owner::Mapping(handle), handle, open), stays).await
                }
            };
            let claimed = match claimed {
                Err(error)
                    if error != Error::LOCKED && !is_locked && !is_linked && draft.is_listed() =>
                {
                    self.claim_within_mount(handle, open, draft).await
                }
                claimed => claimed,
            };
            match claimed {
                Err(Error::LOCKED) if began.elapsed() < grace => sleep(CLAIM_POLL).await,
                Err(error) if error == Error::LOCKED || is_locked || is_linked => {
                    let path = self.fs.draft_table.inodes.lock().path(&place);
                    tracing::warn!(path, thread, %error, "refused a mapping that could not claim its file");
                    return Err(Error::MAPPED);
                }
                // Reads go on in an outage. A save then still follows only the version that was mapped.
                _ => break,
            }
        }
        draft.note_mapped(handle);
        Ok(())
    }

    /// Keeps this mount's strangers out, though the primary cannot be asked to keep out those of the others.
    async fn claim_within_mount(self, handle: Handle, open: &Open, draft: &Draft) -> Result<()> {
        let (_, locks) = self.fs.locks_with(open, draft.identify()).await?;
        let _turn = locks.turn.lock().await;
        let (mut table, claim) =
            (locks.table.lock(), claim_by(Owner::Mapping(handle), handle, open));
        if table.conflict(&claim).is_some() {
            return Err(Error::LOCKED);
        }
        table.insert(claim);
        Ok(())
    }

    /// Claims SQLite's WAL index at its first lock, and refuses its later ones if that claim has been lost.
    pub(super) async fn before_lock(self, open: &Open, wanted: &Lock) -> Result<()> {
        if !open.may_be_database || open.mappable().is_none() {
            return Ok(());
        }
        let claim = match claim_of(open, wanted.handle) {
            Some(claim) => claim,
            None if !opens_wal_index(open, wanted) => return Ok(()),
            // SQLite builds the index anew only after an exclusive lock. The saved one may lack a killed holder's commits.
            None if !wanted.is_exclusive => return Err(Error::LOCKED),
            None => claim_by(Owner::WalIndex(wanted.handle), wanted.handle, open),
        };
        Box::pin(self.claim(open, claim, false)).await
    }

    /// Takes a claim, or checks that it still holds. A new one moves the draft to the newest version, unless that `stays`.
    async fn claim(self, open: &Open, claim: Lock, stays: bool) -> Result<()> {
        let draft = open.mappable().expect("only what can be mapped is claimed");
        let client = draft.client();
        if let Some(place) = draft.place().filter(|_| claim_of(open, claim.handle).is_none()) {
            client.require_no_outage(place.dir).await?;
        }
        let (file, locks) = self.fs.locks_with(open, draft.identify()).await?;
        // A fault has a page locked, for which a handover may be waiting.
        let is_fault = matches!(claim.owner, Owner::Mapping(_));
        let _handover = if is_fault { None } else { Some(locks.handover.lock().await) };
        let _turn =
            timeout(client.timeout(), locks.turn.lock()).await.map_err(|_| Error(libc::ENOLCK))?;
        let is_new = claim_of(open, claim.handle).is_none();
        // LMDB takes a failed try to mean that another process keeps the pages up to date.
        let is_misled = open.has_failed_try.load(SeqCst) && !locks.table.lock().any(Lock::is_claim);
        if is_new && (is_misled || locks.table.lock().conflict(&claim).is_some()) {
            return Err(Error::LOCKED);
        }
        if let Some(file) = file {
            match locks.widen(&client, file, &claim).await {
                Ok(Answer::Granted) => self.fs.note_exclusive_grant(file),
                Ok(Answer::Taken | Answer::Unasked) => return Err(Error::LOCKED),
                Err(error) if error.is(FsError::LeaseLost) => return Err(Error(libc::ENOLCK)),
                Err(error) => return Err(error.into()),
            }
        }
        if !is_new {
            return Ok(());
        }
        let caught_up =
            if stays { Ok(()) } else { self.catch_up((open, draft), &claim, locks).await };
        if caught_up.is_ok() {
            locks.table.lock().insert(claim);
            self.fs.draft_table.locks.note_grant();
            draft.note_mapped(claim.handle);
        }
        locks.narrow(&self.fs.draft_table.stats).await;
        caught_up.map_err(|_| Error(libc::ENOLCK))
    }

    /// Gives a first claim what its last holder has left. For SQLite that is the database and the log as well: it has
    /// opened both already, and takes no further lock on them.
    async fn catch_up(
        self,
        (open, draft): (&Open, &Draft),
        claim: &Lock,
        locks: &FileLocks,
    ) -> Result<()> {
        if locks.table.lock().any(Lock::is_claim) {
            return Ok(());
        }
        if let Owner::Mapping(_) = claim.owner {
            let held: Vec<_> = locks.table.lock().all().collect();
            return draft.catch_up_unless_mapped(&self.fs.bystanders(open, claim, &held)).await;
        }
        let Some(index) = draft.place() else { return Ok(()) };
        self.catch_up_indexed(&index, claim).await
    }

    /// Moves the process that takes `lock` on a WAL `index` to the newest versions of the database and the log that belong to it.
    pub(super) async fn catch_up_indexed(self, index: &Place, lock: &Lock) -> Result<()> {
        let is_own = |it: &Arc<Open>| it.may_be_database && it.process == lock.opener;
        let is_indexed =
            |it: &Arc<Open>| self.fs.place_of_open(it).is_some_and(|it| is_indexed_by(&it, index));
        for open in self.fs.files.all().into_iter().filter(is_own).filter(is_indexed) {
            match open.draft() {
                Some(draft) => {
                    let bystanders = || self.fs.bystanders(&open, lock, &[]);
                    if !Box::pin(outwait_bystanders(draft, None, bystanders)).await? {
                        return Err(Error::CONFLICT);
                    }
                    if draft.catch_up_for_lock(None, &bystanders()).await? {
                        self.fs.show_draft(draft).await?;
                    }
                }
                None => {
                    let newest = self.fs.newest(&open).await?.map(|it| it.found);
                    if newest.is_some()
                        && !self.fs.refresh_inode(open.ino, newest.as_ref(), is_own).await?
                    {
                        return Err(Error::CONFLICT);
                    }
                }
            }
        }
        Ok(())
    }

    /// Has the kernel write back the changed pages of the chosen drafts, which it does for no rename, no unlock and no shutdown.
    /// SQLite's WAL index need never be saved.
    pub async fn collect_pages(self, is_chosen: impl Fn(&Draft) -> bool) {
        let drafts = self.fs.draft_table.mapped_drafts();
        for draft in drafts.into_iter().filter(|it| is_chosen(it)) {
            let is_index = |it: &Lock| matches!(it.owner, Owner::WalIndex(_));
            if !self
                .fs
                .draft_table
                .locks
                .get(draft.file_number())
                .is_some_and(|it| it.table.lock().any(is_index))
            {
                // A page that cannot be taken has ended its draft.
                _ = self.fs.drop_pages(draft.ino, 0).await;
                self.fs.show_change(&draft).await;
            }
        }
    }

    /// The same for the drafts that the thread finds at `place`.
    pub(super) async fn collect_pages_at(self, place: &Place, thread: Pid) {
        self.collect_pages(|it| it.place().as_ref() == Some(place) && it.is_kin(thread)).await;
    }

    /// Hold the result while a draft's pages are read or written back, until the reply has been sent. The kernel keeps
    /// the release of a mapping's open file back until then.
    pub async fn paging(self, handle: Handle) -> Option<OwnedRwLockReadGuard<()>> {
        let paging = self.fs.files.get(handle).ok()?.mappable()?.paging.clone();
        Some(paging.read_owned().await)
    }

    /// Keeps a call that others can see behind the saves of its user's mappings that have ended. It may tell them that such a
    /// file is ready, as the rename of its directory does, or a marker file.
    pub async fn before_publishing(self, caller: &Caller, dispatchers: &Dispatchers) {
        let mut drafts = self.fs.draft_table.mapped_drafts();
        // `munmap` and exit wait until the pages are written back, so a mapping with anything to save has changed its draft.
        drafts.retain(|it| it.may_hold_up(caller.uid()) && it.is_dirty());
        let paged = drafts.iter().map(async |it| drop(it.paging.write().await));
        _ = timeout(CLAIM_GRACE, futures::future::join_all(paged)).await;
        if !drafts.is_empty() {
            dispatchers.until_dispatched().await;
        }
        self.fs.draft_table.until_unmapped(caller.uid()).await;
    }

    /// The same for a close, unless that can neither save nor unlock.
    pub async fn before_close(self, caller: &Caller, handle: Handle, dispatchers: &Dispatchers) {
        let may_publish =
            |it: Arc<Open>| it.draft().is_some_and(|it| it.is_dirty()) || it.locks.get().is_some();
        if self.fs.files.get(handle).is_ok_and(may_publish) {
            Box::pin(self.before_publishing(caller, dispatchers)).await;
        }
    }

    /// Keeps a stranger's lookup behind the save at the end of a mapping, for which `munmap` and `exit` do not wait.
    pub async fn until_ended_are_saved(
        self,
        place: &Place,
        thread: Pid,
        dispatchers: &Dispatchers,
    ) {
        let drafts = self.fs.draft_table.drafts.lock().at(place);
        for draft in drafts {
            if draft.may_have_changed_pages() && !draft.is_kin(thread) {
                drop(timeout(CLAIM_GRACE, draft.paging.write()).await);
                dispatchers.until_dispatched().await;
            }
            _ = timeout(self.fs.client.timeout(), draft.unmappings.closed()).await;
        }
    }
}

/// Whether that is the lock by which SQLite finds out if others use its WAL index.
pub(super) fn opens_wal_index(open: &Open, lock: &Lock) -> bool {
    open.may_be_database && [lock.first, lock.last] == [SQLITE_WAL_INDEX_BYTE; 2]
}

fn claim_by(owner: Owner, handle: Handle, open: &Open) -> Lock {
    let (ino, process) = (open.ino, open.process);
    Lock {
        ino,
        draft: ino,
        process,
        opener: process,
        thread: process,
        ..Lock::new(owner, handle, (0, END), true)
    }
}

/// Whether that is the name of the database or the log that belongs to a WAL `index`.
fn is_indexed_by(place: &Place, index: &Place) -> bool {
    let suffix = database_of(index).and_then(|it| place.name.as_bytes().strip_prefix(it));
    place.dir == index.dir && matches!(suffix, Some(b"" | b"-wal"))
}

fn claim_of(open: &Open, handle: Handle) -> Option<Lock> {
    open.locks.get()?.1.table.lock().oldest(|it| it.is_claim() && it.handle == handle)
}

/// Whether some mount has claimed the file. The primary is asked only if the region has heard of a claim.
async fn is_claimed(client: &Client, file: Inode) -> bool {
    let ranges = Ranges::new([(MAPPED_BYTE, MAPPED_BYTE)]);
    let known = client.last_known_lock(file, client.seen()).await;
    let has_claim = |held: Ranges| held.as_slice().iter().any(|it| it.1 == MAPPED_BYTE);
    known.is_ok_and(|it| it.is_some_and(|(_, held)| has_claim(held))) && {
        let wanted = Wanted { is_shared: true, ranges, beside: None };
        client.test_lock(file, wanted, None).await.is_err_and(|it| it.is(FsError::Locked))
    }
}
