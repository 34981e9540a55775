//! SQLite's `unix-dotfile` locks: it holds the database `db` while it has made the directory `db.lock`.
//!
//! That excludes by itself, but must also carry the data from one holder to the next, as `handover` has other locks do.
//! A connection that stayed on its old version would fail to commit, and leave a journal whose rollback undoes the others' commits.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use super::FileSystem;
use super::files::Open;
use crate::caller::Caller;
use crate::error::{Error, Result};
use crate::inodes::Place;
use crate::locks::{END, Lock, Owner};
use crate::reading::SQLITE_HEADER;

/// The smallest page of a database. Its length is all that shows an encrypted one.
const PAGE_BYTES: u64 = 512;

impl FileSystem {
    /// The caller has made the directory at `place`. If that is a lock, its descriptors move to the newest version.
    pub(super) async fn follow_dot_lock(&self, caller: &Caller, place: &Place) -> Result<()> {
        let mut files = self.locked_by(caller, place);
        for open in &files {
            // SQLite writes nothing before its first lock.
            let has_written = open.draft().is_some_and(|it| it.is_changed_by(caller.thread));
            if !open.takes_dot_locks.load(SeqCst) && !has_written && is_database(open).await {
                open.takes_dot_locks.store(true, SeqCst);
            }
        }
        files.retain(|it| it.takes_dot_locks.load(SeqCst));
        let Some(open) = files.pop() else { return Ok(()) };
        let follow = async {
            let (_, locks) = self.locks_of(caller, &open).await?;
            let _handover = locks.handover.lock().await;
            let newest = self.newest(&open).await?;
            let lock = Lock::new(Owner::Record(0), 0, (0, END), false);
            let lock = Lock { process: open.process, thread: caller.thread, ino: open.ino, ..lock };
            self.refresh((&open, locks), &lock, newest.as_ref()).await
        };
        if let Ok(true) = Box::pin(follow).await {
            return Ok(());
        }
        // The caller must not read on. SQLite takes this error for a lock that is busy.
        let _ = caller.on_path().remove_dir(place).await;
        Err(Error(libc::ETIMEDOUT))
    }

    /// Comes before the caller removes the directory at `place`. With `synchronous=off` nothing else saves a commit.
    pub(super) async fn save_for_dot_lock(&self, caller: &Caller, place: &Place) -> Result<()> {
        for open in self.locked_by(caller, place) {
            if open.takes_dot_locks.load(SeqCst)
                && let Some(draft) = open.draft().filter(|it| it.is_changed_by(caller.thread))
            {
                Box::pin(draft.sync_at_once(caller.thread)).await?;
            }
        }
        Ok(())
    }

    /// The caller's open files that a directory at `place` stands for. Those that `fcntl` has locked need no other lock.
    fn locked_by(&self, caller: &Caller, place: &Place) -> Vec<Arc<Open>> {
        let Some(name) = place.name.as_bytes().strip_suffix(b".lock") else { return Vec::new() };
        let Some(thread) = self.draft_table.processes.thread(caller.thread) else {
            return Vec::new();
        };
        let place_of = |open: &Open| match open.draft() {
            Some(draft) => draft.place(),
            None => self.inode(open.ino).ok()?.place,
        };
        let mut files = self.files.all();
        files.retain(|it| {
            it.can_read()
                && it.process == thread.process
                && !it.has_taken_record_locks()
                && place_of(it).is_some_and(|it| it.dir == place.dir && it.name.as_bytes() == name)
                && it.size().is_multiple_of(PAGE_BYTES)
        });
        files
    }
}

/// SQLite before 3.31 opens a database as any program might, so that is known by its header.
async fn is_database(open: &Open) -> bool {
    match open.draft() {
        _ if open.may_be_database => true,
        Some(_) if open.size() == 0 => open.mappable().is_some(),
        Some(draft) => draft
            .bytes_at(0, SQLITE_HEADER.len() as u64)
            .await
            .is_some_and(|it| it == SQLITE_HEADER),
        None => open.reading().is_some_and(|it| it.has_database_header()),
    }
}
