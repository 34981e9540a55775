//! Reading a saved version, and following it as it grows.
//!
//! Each version that a lookup finds has a kernel inode, and so a page cache, of its own. An append only makes a
//! version longer, so an inode that is open may grow with it. That is what `tail -f` needs. A rewrite never
//! shows through a descriptor that was open before it, except by the grant of a lock.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use fuser::INodeNo;
use tidewater_client::{
    Error as ClientError, Found, FsError, Id, Kind, Located, Reader, Stat, Time, Timed,
};
use tidewater_protocol::{Entry, File};
use tokio::sync::OwnedMutexGuard;

use super::files::{Open, are_sqlites};
use super::names::unpack;
use super::wal_readers::is_of_wal;
use super::{FileSystem, OpenFile};
use crate::caller::Caller;
use crate::changes::Stamp;
use crate::error::{Error, Result};
use crate::inodes::{Ino, Inode, Place, Trail, is_redacted, number_of, stat_of_found};
use crate::procfs::Pid;
use crate::reading::Reading;

/// How long an open file's length is trusted. Most files are read and closed sooner, and cost no second request.
const TRUST_LENGTH_FOR: Duration = Duration::from_millis(500);

/// If the cluster does not answer in this time, `fstat` shows the length that was last known.
const FOLLOW_TIMEOUT: Duration = Duration::from_secs(1);

/// `tail -F` waits for a file to change by calling `fstat`, and takes a name that keeps its inode number for the same
/// file. Only an error makes it open the name again. So `fstat` gives one once it has found the file rewritten this
/// many times, half a second or more apart, with no read in between, if its thread has opened the name again. A guess at what no reader of the old version does.
pub const MAX_IDLE_LOOKS: u8 = 3;

/// The bits of a mode that let somebody write.
const ANY_WRITE: u16 = 0o222;

impl FileSystem {
    /// The entry that a file's inode stands for. A lookup brought that, unless the inode came from a draft.
    pub(super) async fn saved_file(&self, caller: &Caller, ino: Ino) -> Result<Arc<File>> {
        let inode = self.inode(ino)?;
        if let Some(file) = inode.file {
            return Ok(file);
        }
        let place = inode.place.as_ref().ok_or(Error::WALK_AGAIN)?;
        let found = match caller.client().lookup(place).await {
            // It is for the kernel's walk to find the name free, since an open may then create the file.
            Err(error) if error.is(FsError::NotFound) => return Err(Error::WALK_AGAIN),
            found => found?,
        };
        let stat = stat_of_found(&found);
        match found.value.entry {
            Entry::File(file) if inode.is(&stat, Some(&file)) => {
                let mut inodes = self.draft_table.inodes.lock();
                let inode = inodes.get(ino)?;
                // Other users come to this inode by its kept name, with no lookup to bring their own entry.
                let is_for_all = inode.kept.is_none() || !is_redacted(&file);
                if !is_for_all && inode.file.is_none() {
                    inode.stat.access = file.access;
                }
                Ok(if is_for_all { inode.learn_file(file).clone() } else { file.into() })
            }
            _ => Err(Error::WALK_AGAIN),
        }
    }

    pub(super) async fn open_saved(&self, caller: &Caller, ino: Ino) -> Result<Box<Reading>> {
        let using = self.draft_table.inodes.lock().begin_reading(ino)?;
        let (file, inode) = (self.saved_file(caller, ino).await?, self.inode(ino)?);
        let reader = caller.client().open_found(as_found(&inode.stat, &file)).await;
        let reading = async {
            Reading::new(caller.client().clone(), reader?, (using, inode.is_cached)).await
        };
        Ok(Box::new(reading.await.map_err(tidewater_client::Error::after_lookup)?))
    }

    /// Keeps a database's inode for the caller's process. False if another has it, and the caller needs its own.
    ///
    /// A grant can move an inode to the next commit only with all who have it open, and an SQLite connection that has
    /// not locked yet looks like `cp`, which must keep its version. So processes share no database that can be written.
    /// One that is still empty has no header, and is known by the `flags` with which SQLite opens it. So are a log and its index.
    pub(super) fn take_tenancy(
        &self,
        caller: &Caller,
        (ino, flags): (Ino, i32),
        reading: &mut Reading,
    ) -> Result<bool> {
        {
            let mut inodes = self.draft_table.inodes.lock();
            let Inode { tenant, stat, place, .. } = inodes.get(ino)?;
            let is_database = tenant.is_some()
                || reading.has_database_header()
                || (are_sqlites(flags)
                    && (stat.size == 0 || place.as_ref().is_some_and(is_of_wal)));
            if stat.access.mode & ANY_WRITE == 0 || !is_database {
                return Ok(true);
            }
        }
        let Some(thread) = self.draft_table.processes.thread(caller.thread) else {
            return Ok(true);
        };
        let mut inodes = self.draft_table.inodes.lock();
        let tenant = inodes.get(ino)?.tenant.get_or_insert_default();
        let process = tenant.upgrade().unwrap_or_else(|| Arc::new(thread.process));
        *tenant = Arc::downgrade(&process);
        reading.tenancy = Some(process).filter(|it| **it == thread.process);
        Ok(reading.tenancy.is_some())
    }

    pub(super) async fn read_saved(
        &self,
        thread: Pid,
        (ino, reading): (Ino, &Reading),
        offset: u64,
        len: u32,
    ) -> Result<Bytes> {
        {
            let mut inodes = self.draft_table.inodes.lock();
            let Inode { is_cached, idle_looks, file, stat, .. } = inodes.get(ino)?;
            if file.as_ref().is_some_and(|file| Id::File(file.id) != reading.id()) {
                // It was opened just as a grant moved the inode.
                return Err(Error::CONFLICT);
            }
            (*is_cached, *idle_looks) = (true, 0);
            if let Some(file) = file.as_ref().filter(|file| file.size() > reading.size()) {
                reading.grow(&as_found(stat, file));
            }
        }
        self.draft_table.outages.ride_out(thread, || reading.read(offset, len)).await
    }

    /// A read takes the length for the end of the file, so it waits for the true one as it does for bytes.
    pub(super) async fn follow_for_read(&self, thread: Pid, ino: Ino) -> Result<()> {
        self.draft_table.outages.ride_out(thread, || self.follow(ino, true)).await?;
        self.draft_table.inodes.lock().get(ino)?.idle_looks = 0;
        Ok(())
    }

    /// An open file must answer `fstat` in an outage too.
    pub(super) async fn follow_for_stat(&self, thread: Pid, ino: Ino) -> Result<()> {
        let idle_looks = || Ok::<_, Error>(self.draft_table.inodes.lock().get(ino)?.idle_looks);
        let look = async {
            let before = idle_looks()?;
            self.follow(ino, true).await?;
            // The mount hears nothing of a read that the kernel's pages can answer, so they go before the last look.
            let is_next_last = before == MAX_IDLE_LOOKS - 2 && idle_looks()? > before;
            if is_next_last { self.drop_pages(ino, 0).await } else { Ok(()) }
        };
        let _ = tokio::time::timeout(FOLLOW_TIMEOUT, look).await;
        let is_misled =
            idle_looks()? >= MAX_IDLE_LOOKS && self.has_opened_other_version(thread, ino);
        if is_misled { Err(Error::CONFLICT) } else { Ok(()) }
    }

    /// Whether the thread's last open of the file led to another inode, which it may have taken for this one by its number.
    pub(super) fn has_opened_other_version(&self, thread: Pid, ino: Ino) -> bool {
        let number =
            self.draft_table.inodes.lock().get(ino).map(|it| number_of(&it.attributes(ino).stat));
        number.is_ok_and(|it| self.last_opened.get(&(thread, it)).is_some_and(|found| found != ino))
    }

    /// Looks whether the file has grown, if that has not been done for a while or this mount has changed it.
    /// Unless a caller `has_asked`, a look that finds no append leaves no trace but the trail.
    pub(super) async fn follow(&self, ino: Ino, has_asked: bool) -> Result<()> {
        while self.follow_to_next_link(ino, has_asked).await? {}
        Ok(())
    }

    /// Returns whether the file has gone on by `link` and `unlink`, and so may have grown under its next name.
    async fn follow_to_next_link(&self, ino: Ino, has_asked: bool) -> Result<bool> {
        let inode = self.inode(ino)?;
        if inode.draft.as_ref().is_some_and(|it| it.is_rewritten_for(ino))
            && inode.found_at.elapsed() >= TRUST_LENGTH_FOR
            && let Ok(view) = self.draft_table.inodes.lock().get(ino)
        {
            (view.idle_looks, view.found_at) = (view.idle_looks.saturating_add(1), Instant::now());
        }
        let (Some(own), Some(place)) = (&inode.file, &inode.place) else { return Ok(false) };
        let first = || Trail::new(place.clone(), inode.stat.as_of);
        let mut trail = inode.trail.as_deref().cloned().unwrap_or_else(first);
        let is_due = std::mem::take(&mut trail.has_hopped)
            || inode.found_at.elapsed() >= TRUST_LENGTH_FOR
            || [place, &trail.place]
                .iter()
                .any(|it| self.draft_table.changes.may_include(it, inode.stamp));
        let is_file = inode.stat.kind == Kind::File && inode.draft.is_none();
        if !is_file || !is_due || (trail.has_ended && !inode.has_name) {
            return Ok(false);
        }
        let stamp = self.draft_table.changes.stamp();
        let take_in = async |found: Option<Timed<Found>>| {
            let is_longer = |it: Stat| it.id == Id::File(own.id) && it.size > inode.stat.size;
            let has_grown = found.as_ref().map(stat_of_found).is_some_and(is_longer);
            // No reply will give the kernel the new length, so it must be told as if it had pages.
            self.draft_table.inodes.lock().get(ino)?.is_cached |= has_grown && !has_asked;
            if has_asked || has_grown {
                self.grow(ino, found, stamp).await.map(drop)
            } else {
                Ok(())
            }
        };
        let found = if_there(self.client.lookup(&trail.place).await)?;
        if let Some(found) = found.as_ref().filter(|it| stat_of_found(it).id == Id::File(own.id)) {
            (trail.since, trail.has_ended) = (found.time, false);
        } else if !trail.has_ended
            && let Some(last) = self.track(own, &mut trail).await?
        {
            let was_linked = stat_of_found(&last).is_linked;
            take_in(Some(last)).await?;
            if was_linked && trail.has_ended && Box::pin(self.follow_link(ino, own, &trail)).await?
            {
                return Ok(true);
            }
        }
        // A lock's grant may have moved the inode to another version meanwhile.
        if let Ok(now) = self.draft_table.inodes.lock().get(ino)
            && now.file.as_ref().is_some_and(|it| it.id == own.id)
        {
            now.trail = Some(trail.into());
        }
        take_in(found).await.map(|()| false)
    }

    /// A version has left its name, and may have grown before or since. This finds it as it is, or as it last was.
    async fn track(&self, own: &File, trail: &mut Trail) -> Result<Option<Timed<Found>>> {
        // An inode's time may be that at which it lost its name.
        for since in [trail.since, Time::ZERO] {
            let name = (trail.place.dir, &trail.place.name);
            let located = self.client.locate(name, since, own.inode(), Some(own.id)).await;
            let Some(Located { found, place }) = if_there(located)? else { continue };
            match place {
                Some((dir, name)) => (trail.place, trail.since) = (Place { dir, name }, found.time),
                None => trail.has_ended = true,
            }
            return Ok(Some(found));
        }
        trail.has_ended = true;
        Ok(None)
    }

    /// A version's `trail` has ended at the removal of one of its names. This moves its readers to the same bytes under
    /// another, where the file can grow again. False if none is known.
    async fn follow_link(&self, ino: Ino, own: &File, trail: &Trail) -> Result<bool> {
        let name = (trail.place.dir, &trail.place.name);
        let located =
            self.client.locate_with_successors(name, Time::ZERO, own.inode(), Some(own.id));
        let Some((last, successors)) = if_there(located.await)? else { return Ok(false) };
        for successor in successors.into_iter().rev().filter(|it| it.inode == own.inode()) {
            let place = Place { dir: successor.dir, name: successor.name };
            let found = match self.client.at(successor.time).lookup(&place).await {
                Err(error) if error.is(FsError::Pruned) => None,
                found => if_there(found)?,
            };
            if let Some(found) =
                found.filter(|it| stat_of_found(it).size == stat_of_found(&last.found).size)
                && self
                    .refresh_inode(ino, Some(&found), |it| {
                        it.reading().is_some_and(|it| it.id() == Id::File(own.id))
                    })
                    .await?
            {
                let trail = Trail { has_hopped: true, ..Trail::new(place, successor.time) };
                self.draft_table.inodes.lock().get(ino)?.trail = Some(trail.into());
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Makes an inode stand for a later rewrite of its file. Each who has it open comes with a reader of that.
    pub(super) async fn move_readers(
        &self,
        ino: Ino,
        found: &Timed<Found>,
        readers: Vec<(Arc<Open>, Reader)>,
    ) -> Result<()> {
        let _alone = self.lock_length(ino).await?;
        {
            let mut inodes = self.draft_table.inodes.lock();
            let (inode, (stat, file)) = (inodes.get(ino)?, unpack(found.clone()));
            (inode.stat, inode.file, inode.is_cached) = (stat, file.map(Arc::new), false);
            (inode.trail, inode.idle_looks) = (None, 0);
            for (open, reader) in readers {
                open.reading().expect("only what is read has a reader").move_to(reader);
            }
        }
        self.drop_pages(ino, 0).await
    }

    /// `sendfile` and mappings go by the length that the kernel has, and do not ask. A stored byte raises that.
    pub(super) async fn show_length(&self, ino: Ino) -> Result<()> {
        let _alone = self.lock_length(ino).await?;
        let Some(last) = self.inode(ino)?.stat.size.checked_sub(1) else { return Ok(()) };
        self.store(ino, last, self.byte_at(ino, last).await?).await
    }

    pub(super) async fn store(&self, ino: Ino, offset: u64, bytes: Bytes) -> Result<()> {
        let Some(kernel) = self.kernel.get().cloned() else { return Ok(()) };
        Ok(self.client.env().blocking(move || kernel.store(INodeNo(ino), offset, &bytes)).await?)
    }

    /// Takes in what a lookup found that began at `stamp`, if that is the inode's version or a longer one. Says whether it is.
    pub(super) async fn grow(
        &self,
        ino: Ino,
        found: Option<Timed<Found>>,
        stamp: Stamp,
    ) -> Result<bool> {
        let alone = self.lock_length(ino).await?;
        let found = self.unless_forked(ino, found).await?;
        let (old_size, grown, is_cached) = {
            let mut inodes = self.draft_table.inodes.lock();
            let inode = inodes.get(ino)?;
            (inode.stat.size, found.and_then(|it| inode.take_longer(it)), inode.is_cached)
        };
        let draft_table = self.draft_table.clone();
        let show = move || {
            let mut inodes = draft_table.inodes.lock();
            let inode = inodes.get(ino)?;
            inode.stat = grown.filter(|it| it.as_of >= inode.stat.as_of).unwrap_or(inode.stat);
            Ok::<_, Error>(())
        };
        match (grown.filter(|it| is_cached && it.size > old_size), self.kernel.get().cloned()) {
            (Some(Stat { size, .. }), Some(kernel)) => {
                let last_byte = self.byte_at(ino, size - 1).await?;
                let tell_kernel = move || {
                    let _alone = alone;
                    // The last page is cached with zeros beyond the old end. The kernel would drop it only after
                    // it has taken the new length, and another reader could get those zeros in between.
                    kernel.inval_inode(INodeNo(ino), old_size.cast_signed(), 0)?;
                    show()?;
                    // That has made it discard the replies that are under way. A stored byte sets its length too.
                    Ok::<_, Error>(kernel.store(INodeNo(ino), size - 1, &last_byte)?)
                };
                self.client.env().blocking(tell_kernel).await?;
            }
            _ => show()?,
        }
        let mut inodes = self.draft_table.inodes.lock();
        let inode = inodes.get(ino)?;
        (inode.found_at, inode.stamp) = (Instant::now(), stamp);
        Ok(grown.is_some())
    }

    /// Nothing if a restore has left the inode's file with other appends than those that the kernel may have cached.
    async fn unless_forked(
        &self,
        ino: Ino,
        found: Option<Timed<Found>>,
    ) -> Result<Option<Timed<Found>>> {
        if let Some(Timed { time, value: Found { entry: Entry::File(file), .. } }) = &found
            && let Some((tail, own)) = file.tail.zip(self.inode(ino)?.file.and_then(|it| it.tail))
            && tail.may_follow(own)
            && if_there(self.client.tail_follows(tail, *time, own).await)? != Some(true)
        {
            return Ok(None);
        }
        Ok(found)
    }

    pub(super) async fn lock_length(&self, ino: Ino) -> Result<OwnedMutexGuard<()>> {
        let growing =
            self.draft_table.inodes.lock().get(ino)?.growing.get_or_insert_default().clone();
        Ok(growing.lock_owned().await)
    }

    /// Empty if nobody has the inode open to read. A reader keeps its right to, whatever the mode is by now.
    async fn byte_at(&self, ino: Ino, offset: u64) -> Result<Bytes> {
        for open in self.files.all().into_iter().filter(|open| open.ino == ino) {
            if let (OpenFile::Saved(reading), Inode { file: Some(file), stat, .. }) =
                (&open.file, self.inode(ino)?)
            {
                reading.grow(&as_found(&stat, &file));
                return reading.read(offset, 1).await;
            }
        }
        Ok(Bytes::new())
    }

    pub(super) async fn drop_pages(&self, ino: Ino, from: u64) -> Result<()> {
        let Some(kernel) = self.kernel.get().cloned() else { return Ok(()) };
        let drop_pages = move || kernel.inval_inode(INodeNo(ino), from.cast_signed(), 0);
        Ok(self.client.env().blocking(drop_pages).await?)
    }
}

impl Inode {
    /// Has reads go to `found` if it is this version or a longer one. Returns the attributes to show next.
    fn take_longer(&mut self, found: Timed<Found>) -> Option<Stat> {
        let stat = stat_of_found(&found);
        let (Entry::File(file), Some(own)) = (found.value.entry, &self.file) else { return None };
        let is_rewritten = file.inode() == own.inode() && file.version().id != own.version().id;
        self.idle_looks = if is_rewritten { self.idle_looks.saturating_add(1) } else { 0 };
        let is_longer = stat.id == Id::File(own.id)
            && file.inode() == own.inode()
            && file.size() >= own.size()
            && own.tail.is_none_or(|own| file.tail.is_some_and(|tail| tail.may_follow(own)));
        is_longer.then(|| {
            // Reads must be at a time when the longer version was there.
            (self.file, self.stat.as_of) = (Some(file.into()), self.stat.as_of.max(stat.as_of));
            stat
        })
    }
}

/// Nothing if the name does not lead anywhere, for this mount.
fn if_there<T>(answer: tidewater_client::Result<T>) -> Result<Option<T>> {
    match answer {
        Ok(found) => Ok(Some(found)),
        Err(error) if error.is(FsError::Pruned) => Err(Error::OUT_OF_REACH),
        Err(ClientError::FsError(..) | ClientError::Forbidden) => Ok(None),
        Err(_) => Err(Error::OUT_OF_REACH),
    }
}

pub(super) fn as_found(stat: &Stat, file: &File) -> Timed<Found> {
    let value = Found { since: stat.as_of, ctime: stat.ctime, entry: Entry::File(file.clone()) };
    Timed { time: stat.as_of, value }
}
