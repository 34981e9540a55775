//! Reading a saved version, and following it as it grows.
//!
//! Each version that a lookup finds has a kernel inode, and so a page cache, of its own. An append only makes a
//! version longer, so an inode that is open may grow with it. That is what `tail -f` needs. A rewrite never
//! shows through a descriptor that was open before it.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidewater_client::{FileId, Found, Id, Kind, Stat, Timed, Version};
use tidewater_protocol::{Entry, File};
use tokio::sync::OwnedMutexGuard;
use tokio::time::timeout;

use super::FileSystem;
use super::names::unpack;
use crate::caller::Caller;
use crate::changes::Stamp;
use crate::error::{Error, Result};
use crate::inodes::{Ino, Inode, Loan, as_found, stat_of_found};
use crate::reading::{Read, Reading};

/// If the cluster does not answer in this time, an open file keeps the length that it has.
const FOLLOW_TIMEOUT: Duration = Duration::from_secs(1);

impl FileSystem {
    /// The entry that a file's inode stands for. A lookup brought that, unless the inode came from a draft or
    /// a listing.
    pub(super) async fn saved_file(&self, ino: Ino) -> Result<Arc<File>> {
        let inode = self.inode(ino)?;
        if let Some(file) = inode.file {
            return Ok(file);
        }
        let Some(Version { inode: file, id, .. }) = inode.retired_as else {
            self.fetch_entry(ino).await?;
            return self.inode(ino)?.file.ok_or(Error::WALK_AGAIN);
        };
        let found = self.locate(ino, file, Some(id)).await?.ok_or(Error::WALK_AGAIN)?;
        let stat = stat_of_found(&found);
        let Entry::File(file) = found.value.entry else { return Err(Error::WALK_AGAIN) };
        let mut inodes = self.desk.inodes.lock();
        let inode = inodes.get(ino)?;
        if inode.file.is_none() {
            // It may have grown. Nobody has read from the inode yet, so there are no pages to drop.
            inode.stat = Stat { as_of: stat.as_of.max(inode.stat.as_of), ..stat };
        }
        Ok(inode.file.get_or_insert(file.into()).clone())
    }

    /// The newest entry of an inode's `file`, or of `only` one rewrite of it, wherever that is by now.
    async fn locate(
        &self,
        ino: Ino,
        file: tidewater_client::Inode,
        only: Option<FileId>,
    ) -> Result<Option<Timed<Found>>> {
        let Inode { place: Some(place), placed, .. } = self.inode(ino)? else { return Ok(None) };
        let located = self.desk.locate(&place, placed, file, only).await?;
        if located.as_ref().is_none_or(|it| !it.is_in_place) {
            self.desk.inodes.lock().displaced(ino, &place);
        }
        Ok(located.map(|it| it.found))
    }

    pub(super) async fn open_saved(&self, caller: &Caller, ino: Ino) -> Result<Box<Reading>> {
        let (file, inode) = (self.saved_file(ino).await?, self.inode(ino)?);
        let reader = caller.client().open_found(as_found(&inode.stat, &file)).await;
        let reading = async { Reading::new(reader?, inode.is_cached, &self.lookahead).await };
        Ok(Box::new(reading.await.map_err(tidewater_client::Error::after_lookup)?))
    }

    pub(super) async fn read_saved(&self, reading: &Reading, read: Read) -> Result<Vec<Bytes>> {
        reading.require_current()?;
        {
            let mut inodes = self.desk.inodes.lock();
            let Inode { is_cached, file, stat, .. } = inodes.get(read.ino)?;
            *is_cached = true;
            if let Some(file) = file.as_ref().filter(|file| file.size() > reading.size()) {
                reading.grow(&as_found(stat, file));
            }
        }
        self.desk.outages.ride_out(read.thread, || reading.read(read)).await
    }

    /// Looks whether the file has grown, if that has not been done for a while or this mount has changed it.
    pub(super) async fn follow(&self, ino: Ino) -> Result<()> {
        let place = {
            let mut inodes = self.desk.inodes.lock();
            let inode = inodes.get(ino)?;
            let is_file = inode.stat.kind == Kind::File && inode.draft.is_none() && inode.has_name;
            let is_due = |place: &_| {
                self.cache.rest_of(self.trust_file_for(), inode.followed).is_zero()
                    || self.desk.changes.may_include(place, inode.followed)
            };
            inode.place.clone().filter(|place| is_file && is_due(place))
        };
        let Some(place) = place else {
            drop(self.lock_length(ino).await?);
            return Ok(());
        };
        let stamp = self.desk.changes.stamp();
        let found = self.client.with_timeout(FOLLOW_TIMEOUT).lookup(&place).await.ok();
        if let Some((stat, file)) = found.clone().map(unpack) {
            let mut inodes = self.desk.inodes.lock();
            if inodes.get(ino)?.file.is_none() {
                inodes.renew(ino, stat, file, stamp);
            }
        }
        self.grow(ino, found, stamp).await
    }

    /// Brings a descriptor that can only read up to date, for the grant of an exclusive lock.
    ///
    /// It shares its pages with other readers of its version, so it cannot move to a rewritten one. Its reads
    /// fail instead: a holder that wrote back what it had read there would undo the last holder's work. So
    /// they do if the file cannot be found, and may have been rewritten.
    pub(super) async fn catch_up(&self, ino: Ino, reading: &Reading) -> Result<()> {
        let (file, stamp) = (self.saved_file(ino).await?, self.desk.changes.stamp());
        let newest = self.locate(ino, file.inode(), None).await?;
        if newest.as_ref().is_none_or(|newest| stat_of_found(newest).id != reading.id()) {
            reading.set_outdated();
            if let Some(place) = self.inode(ino)?.place {
                // The end of a read from cached pages must come here for the attributes, to get its error.
                self.desk.inodes.lock().displaced(ino, &place);
                self.after_change(&place, &[]).await;
            }
            return self.drop_pages(ino, 0).await;
        }
        self.grow(ino, newest, stamp).await?;
        self.desk.kernel.drop_attributes(ino);
        Ok(())
    }

    /// Takes in what a lookup found that began at `stamp`, if that is the inode's version or a longer one.
    async fn grow(&self, ino: Ino, found: Option<Timed<Found>>, stamp: Stamp) -> Result<()> {
        let _growing = self.lock_length(ino).await?;
        let (old, stat, is_cached) = {
            let mut inodes = self.desk.inodes.lock();
            let inode = inodes.get(ino)?;
            let old = inode.stat;
            let Some(stat) = found.clone().and_then(|it| inode.take_longer(it)) else {
                inode.followed = inode.followed.or_later(stamp);
                return Ok(());
            };
            (old, stat, inode.is_cached)
        };
        let has_zeros = is_cached && stat.size > old.size && !is_page_boundary(old.size);
        if has_zeros {
            // The last page is cached with zeros beyond the old end. The kernel would drop it only after it
            // has taken the new length, and another reader could get those zeros in between.
            self.drop_pages(ino, old.size).await?;
        }
        {
            let mut inodes = self.desk.inodes.lock();
            let inode = inodes.get(ino)?;
            inode.followed = inode.followed.or_later(stamp);
            if stat.as_of >= inode.stat.as_of {
                if inode.loan == Loan::Current && !inode.looks_like(&stat) {
                    inode.loan = Loan::Outdated;
                }
                inode.stat = stat;
            }
        }
        if let Some(found) = found.filter(|_| has_zeros) {
            drop(timeout(FOLLOW_TIMEOUT, self.push_length(ino, found)).await);
        }
        Ok(())
    }

    async fn lock_length(&self, ino: Ino) -> Result<OwnedMutexGuard<()>> {
        let growing = self.desk.inodes.lock().get(ino)?.growing.clone();
        Ok(growing.lock_owned().await)
    }

    /// Once pages have been dropped, the kernel ignores the length in the reply that is under way, and the
    /// read that asked for it would end at the old one. Only storing a byte tells the kernel otherwise.
    async fn push_length(&self, ino: Ino, found: Timed<Found>) -> Result<()> {
        let reader = self.client.open_found(found).await?;
        // A page that begins with the byte would be cached, with zeros after it.
        let last = reader.stat().size - 1;
        let offset = last - u64::from(is_page_boundary(last));
        let (byte, kernel) = (reader.read_at(offset, 1).await?, self.desk.kernel.clone());
        self.client.env().blocking(move || kernel.extend(ino, offset, &byte)).await;
        Ok(())
    }

    async fn drop_pages(&self, ino: Ino, from: u64) -> Result<()> {
        let kernel = self.desk.kernel.clone();
        Ok(self.client.env().blocking(move || kernel.drop_pages(ino, from)).await?)
    }
}

fn is_page_boundary(offset: u64) -> bool {
    offset.is_multiple_of(rustix::param::page_size() as u64)
}

impl Inode {
    /// Has reads go to `found` if it is this version or a longer one. Returns the attributes to show next.
    fn take_longer(&mut self, found: Timed<Found>) -> Option<Stat> {
        let stat = stat_of_found(&found);
        let (Entry::File(file), Some(own)) = (found.value.entry, &self.file) else { return None };
        let is_longer = stat.id == Id::File(own.id)
            && file.inode() == own.inode()
            && file.size() >= own.size()
            && own.tail.is_none_or(|own| file.tail.is_some_and(|tail| tail.id == own.id));
        is_longer.then(|| {
            // Reads must be at a time when the longer version was there.
            (self.file, self.stat.as_of) = (Some(file.into()), self.stat.as_of.max(stat.as_of));
            stat
        })
    }
}
