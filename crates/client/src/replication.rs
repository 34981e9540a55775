//! Waiting until files would outlast the loss of the region that they were written in.

use std::collections::BTreeMap;
use std::future::ready;
use std::mem::take;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use tidewater_protocol::node::Status;
use tidewater_protocol::policy::{Demand, RegionSet};
use tidewater_protocol::read::{FileStat, GetExtents};
use tidewater_protocol::slice::{GetSlice, IsSliceReplicated, SliceKey};
use tidewater_protocol::upkeep::AreReplicated;
use tidewater_protocol::{Entry, Extent, FileId, FsError, GroupId, Kind, RpcError, Time, Timed};
use tokio::time::{Instant, sleep};

use crate::copying::Copying;
use crate::retry::deadline_after;
use crate::status::ALL_DISKS_HEARD;
use crate::{AsPath, Client, Error, Governed, Policies, Result};

/// A guess: about a round trip between regions.
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// How many calls ask about copies at once. A guess.
const PARALLEL_POLLS: usize = 16;

/// Records that are waited for.
#[derive(Default)]
struct Records {
    /// By the regions that their directories want.
    whole: BTreeMap<RegionSet, Vec<FileId>>,
    /// Those that are known only by an alias, each with the key of one slice for every version that has some.
    sliced: BTreeMap<(FileId, FileId), (SliceKey, RegionSet)>,
    /// One slice of each version that has any.
    tails: Vec<SliceKey>,
    /// The paths of the files that are kept in one region, and so are not waited for.
    lone: Vec<Vec<u8>>,
}

impl Records {
    fn count(&self) -> usize {
        self.whole.values().map(Vec::len).sum::<usize>() + self.sliced.len()
    }
}

impl Extend<Records> for Records {
    fn extend<I: IntoIterator<Item = Records>>(&mut self, others: I) {
        for Records { whole, sliced, tails, lone } in others {
            self.tails.extend(tails);
            self.lone.extend(lone);
            whole.into_iter().for_each(|(it, ids)| self.whole.entry(it).or_default().extend(ids));
            self.sliced.extend(sliced);
        }
    }
}

impl Client {
    /// Like [`Client::sync`], and also waits until the file at `path`, or every file below it, is
    /// listed and whole in two regions, and in all that a policy of its directory wants. Other files are not waited for. Returns the time of the
    /// tree that this is true of.
    ///
    /// It gives up once nothing that was saved before has been copied for the whole timeout. The user must be allowed to
    /// read the files, and the cluster must have a second region. It says [`FsError::OneRegion`] if a policy keeps any file in one.
    pub async fn sync_replicated(&self, path: impl AsPath) -> Result<Time> {
        match self.sync_all_but_lone(path).await? {
            Timed { time, value: lone } if lone.is_empty() => Ok(time),
            Timed { time, .. } => Err(Error::FsError(FsError::OneRegion, time)),
        }
    }

    /// Like [`Client::sync_replicated`], but it returns the files that are kept in one region, by their paths from `path`.
    pub async fn sync_all_but_lone(&self, path: impl AsPath) -> Result<Timed<Vec<Vec<u8>>>> {
        let mut deadline = None;
        loop {
            let (began, time) = (Instant::now(), self.sync().await?);
            let held = self.holding(time);
            let mut records = held.stored_below(&path, time).await?;
            let (tails, mut lone) = (take(&mut records.tails), take(&mut records.lone));
            self.until_replicated(records, time, began).await?;
            // Bytes that were known only by a tail which has been purged may live on under another name.
            if self.are_all_kept(tails).await? {
                lone.sort_unstable();
                return Ok(Timed { time, value: lone });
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
    async fn stored_below(&self, path: impl AsPath, time: Time) -> Result<Records> {
        let is_regular = |file: &FileStat| file.kind == Kind::File;
        Policies::of(self).visit((path, time), is_regular, |file| self.records_of(file)).await
    }

    async fn records_of(&self, Governed { path, found, in_force }: Governed) -> Result<Records> {
        let (seen, Entry::File(file)) = (found.time, &found.value.entry) else {
            return Ok(Records::default());
        };
        if file.id == file.id.redacted() {
            return Err(Error::FsError(FsError::AccessDenied, seen));
        }
        // The directory decides, since the entry may not have heard of its move. Two regions do for a file that no policy has touched.
        let named =
            in_force.and_then(|it| it.policy.regions.or(file.regions.map(|_| RegionSet::ALL)));
        let named = named.unwrap_or(RegionSet::NONE);
        let is_single =
            |it| self.map().region_ids().filter(|&id| (named | it).contains(id)).count() < 2;
        if file.regions.is_some_and(|it| is_single(*it))
            && is_single(Policies::of(self).copies(&found).await?.wanted.into_iter().collect())
        {
            return Ok(Records { lone: vec![path], ..Records::default() });
        }
        let (mut records, mut whole) = (Records::default(), Vec::from_iter(file.whole_record()));
        let mut next = Some(0);
        while let Some((tail, offset)) = file.tail.zip(next) {
            let call = GetExtents { tail, offset, seen };
            // A tail that has been purged since has nothing left to wait for.
            let page = self.call_replica(tail.id.home().into(), &call).await?.unwrap_or_default();
            for (end, extent) in &page {
                if let &Extent::Slice { id, len, .. } = extent {
                    records
                        .sliced
                        .insert((id, tail.id), (SliceKey { tail, offset: end - len, seen }, named));
                } else {
                    whole.extend(extent.record().map(|(id, _)| id));
                }
            }
            next = tail.goes_on_at(&page).filter(|&next| next > offset);
        }
        records.whole.insert(named, whole);
        records.tails.extend(records.sliced.values().next().map(|it| it.0));
        Ok(records)
    }

    async fn unreplicated(
        &self,
        records: Records,
        saved_by: Time,
        began: Instant,
    ) -> Result<Records> {
        let demand = |named| match named {
            RegionSet::NONE => Demand::Two,
            _ => Demand::TwoIncluding(named),
        };
        let ask = |mut call: AreReplicated| async move {
            let mut replies = self.call_replica(call.shard.into(), &call).await?.into_iter();
            call.files.retain(|_| replies.next() != Some(true));
            Ok::<_, Error>(call.files)
        };
        let mut whole = records.whole;
        for (&named, ids) in &mut whole {
            let mut calls = AreReplicated::calls(take(ids), saved_by, began.elapsed());
            calls.iter_mut().for_each(|call| call.demand = demand(named));
            *ids =
                stream::iter(calls).map(ask).buffer_unordered(PARALLEL_POLLS).try_concat().await?;
        }
        let ask = |(ids @ (alias, _), (key, named)): ((FileId, FileId), _)| async move {
            let (heard_within, demand) = (began.elapsed(), demand(named));
            let call = IsSliceReplicated { key, saved_by, heard_within, demand };
            let is_replicated = self.call_replica(alias.home().into(), &call).await;
            is_replicated.map(|yes| BTreeMap::from_iter((!yes).then_some((ids, (key, named)))))
        };
        let sliced = stream::iter(records.sliced).map(ask).buffer_unordered(PARALLEL_POLLS);
        Ok(Records { whole, sliced: sliced.try_concat().await?, ..records })
    }

    /// Whether a region other than the primary shows the tree at `time`.
    async fn is_shown_abroad(&self, time: Time) -> Result<bool> {
        let marks = self.call_replica(GroupId::Coordinator, &Status).await?.marks;
        let map = self.map();
        let mut others = map.region_ids().filter(|&region| region != map.primary);
        Ok(others.any(|region| marks.get(usize::from(region.0)) >= Some(&time)))
    }
}
