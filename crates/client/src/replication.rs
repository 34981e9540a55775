//! Waiting until files would outlast the loss of the region that they were written in.

use std::collections::BTreeMap;
use std::future::ready;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use tidewater_protocol::node::Status;
use tidewater_protocol::read::{Found, GetExtents, Listed};
use tidewater_protocol::slice::{GetSlice, IsSliceReplicated, SliceKey};
use tidewater_protocol::upkeep::AreReplicated;
use tidewater_protocol::{Entry, Extent, FileId, FsError, GroupId, Kind, RpcError, Time, Timed};
use tokio::time::{Instant, sleep};

use crate::copying::Copying;
use crate::path::Path;
use crate::read::LastLink;
use crate::retry::deadline_after;
use crate::status::ALL_DISKS_HEARD;
use crate::{AsPath, Client, Error, Result};

/// A guess: about a round trip between regions.
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// How many files are looked up at once, and how many calls ask about their copies. Both are guesses.
const PARALLEL_LOOKUPS: usize = 128;
const PARALLEL_POLLS: usize = 16;

/// Records that are waited for.
#[derive(Default)]
struct Records {
    whole: Vec<FileId>,
    /// Those that are known only by an alias, each with the key of one slice for every version that has some.
    sliced: BTreeMap<(FileId, FileId), SliceKey>,
    /// One slice of each version that has any.
    tails: Vec<SliceKey>,
}

impl Records {
    fn count(&self) -> usize {
        self.whole.len() + self.sliced.len()
    }
}

impl Extend<Records> for Records {
    fn extend<I: IntoIterator<Item = Records>>(&mut self, others: I) {
        for Records { whole, sliced, tails } in others {
            self.tails.extend(tails);
            self.whole.extend(whole);
            self.sliced.extend(sliced);
        }
    }
}

impl Client {
    /// Like [`Client::sync`], and also waits until the file at `path`, or every file below it, is
    /// listed and whole in two regions. Other files are not waited for. Returns the time of the
    /// tree that this is true of.
    ///
    /// It gives up once nothing that was saved before has been copied for the whole timeout. The user must be allowed to
    /// read the files, and the cluster must have a second region.
    pub async fn sync_replicated(&self, path: impl AsPath) -> Result<Time> {
        let mut deadline = None;
        loop {
            let (began, time) = (Instant::now(), self.sync().await?);
            let held = self.holding(time);
            let mut records = held.stored_below(&path).await?;
            let tails = std::mem::take(&mut records.tails);
            self.until_replicated(records, time, began).await?;
            // Bytes that were known only by a tail which has been purged may live on under another name.
            if self.are_all_kept(tails).await? {
                return Ok(time);
            } else if Instant::now() >= *deadline.get_or_insert(deadline_after(self.timeout)) {
                return Err(Error::RetryLater(RpcError::NotReplicated));
            }
        }
    }

    async fn are_all_kept(&self, tails: Vec<SliceKey>) -> Result<bool> {
        let is_kept = |key: SliceKey| async move {
            Ok(self.call_replica(key.tail.id.home().into(), &GetSlice(key)).await?.is_ok())
        };
        stream::iter(tails).map(is_kept).buffer_unordered(PARALLEL_POLLS).try_all(ready).await
    }

    async fn until_replicated(
        &self,
        mut waiting: Records,
        time: Time,
        began: Instant,
    ) -> Result<()> {
        if self.map().region_ids().count() < 2 {
            return Err(Error::FsError(FsError::OneRegion, time));
        }
        let regions = self.map().region_ids().collect();
        let mut copying = Copying::new(regions, time, self.timeout.max(ALL_DISKS_HEARD));
        loop {
            let before = waiting.count();
            waiting = self.unreplicated(waiting, time, began).await?;
            // Names, and the bytes of tiny files, travel in the shards' logs.
            if waiting.count() == 0 && self.is_shown_abroad(time).await? {
                return Ok(());
            }
            if waiting.count() < before {
                copying.note_progress();
            }
            if copying.has_stalled(self).await {
                return Err(Error::RetryLater(RpcError::NotReplicated));
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// The records of all files at or below `path`.
    async fn stored_below(&self, path: impl AsPath) -> Result<Records> {
        let top = self.find(&Path::new(path)?, LastLink::Follow).await?;
        let Entry::Directory(dir) = top.value.entry else { return self.records_of(top).await };
        let mut files = self.list_tree(dir).await?.value;
        files.retain(|it| matches!(it.listed, Listed::File(file) if file.kind == Kind::File));
        let look_up = |file: crate::TreeEntry| async move {
            self.records_of(self.lookup((dir, &file.path[..])).await?).await
        };
        stream::iter(files).map(look_up).buffer_unordered(PARALLEL_LOOKUPS).try_collect().await
    }

    async fn records_of(&self, Timed { time: seen, value }: Timed<Found>) -> Result<Records> {
        let Entry::File(file) = value.entry else { return Ok(Records::default()) };
        if file.id == file.id.redacted() {
            return Err(Error::FsError(FsError::AccessDenied, seen));
        }
        let mut records = Records { whole: Vec::from_iter(file.whole_record()), ..<_>::default() };
        let mut next = Some(0);
        while let Some((tail, offset)) = file.tail.zip(next) {
            let call = GetExtents { tail, offset, seen };
            // A tail that has been purged since has nothing left to wait for.
            let page = self.call_replica(tail.id.home().into(), &call).await?.unwrap_or_default();
            for (end, extent) in &page {
                if let &Extent::Slice { id, len, .. } = extent {
                    records
                        .sliced
                        .insert((id, tail.id), SliceKey { tail, offset: end - len, seen });
                } else {
                    records.whole.extend(extent.record().map(|(id, _)| id));
                }
            }
            next = tail.goes_on_at(&page).filter(|&next| next > offset);
        }
        records.tails.extend(records.sliced.values().next());
        Ok(records)
    }

    async fn unreplicated(
        &self,
        records: Records,
        saved_by: Time,
        began: Instant,
    ) -> Result<Records> {
        let ask = |mut call: AreReplicated| async move {
            let mut replies = self.call_replica(call.shard.into(), &call).await?.into_iter();
            call.files.retain(|_| replies.next() != Some(true));
            Ok::<_, Error>(call.files)
        };
        let calls = stream::iter(AreReplicated::calls(records.whole, saved_by, began.elapsed()));
        let whole = calls.map(ask).buffer_unordered(PARALLEL_POLLS).try_concat().await?;
        let ask = |(ids @ (alias, _), key): ((FileId, FileId), SliceKey)| async move {
            let call = IsSliceReplicated { key, saved_by, heard_within: began.elapsed() };
            let is_replicated = self.call_replica(alias.home().into(), &call).await;
            is_replicated.map(|yes| BTreeMap::from_iter((!yes).then_some((ids, key))))
        };
        let sliced = stream::iter(records.sliced).map(ask).buffer_unordered(PARALLEL_POLLS);
        Ok(Records { whole, sliced: sliced.try_concat().await?, tails: records.tails })
    }

    /// Whether a region other than the primary shows the tree at `time`.
    async fn is_shown_abroad(&self, time: Time) -> Result<bool> {
        let marks = self.call_replica(GroupId::Coordinator, &Status).await?.marks;
        let map = self.map();
        let mut others = map.region_ids().filter(|&region| region != map.primary);
        Ok(others.any(|region| marks.get(usize::from(region.0)) >= Some(&time)))
    }
}
