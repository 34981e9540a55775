//! Waiting until files would outlast the loss of the region that they were written in.

use std::collections::{BTreeMap, BTreeSet};
use std::future::ready;
use std::mem::take;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use tidewater_protocol::node::Status;
use tidewater_protocol::policy::{Demand, RegionSet, WidenDirectory};
use tidewater_protocol::read::{FileStat, GetExtents};
use tidewater_protocol::slice::{GetSlice, IsSliceReplicated, SliceKey};
use tidewater_protocol::upkeep::AreReplicated;
use tidewater_protocol::{
    DirId, Entry, Extent, FileId, FsError, GroupId, Kind, RegionId, RpcError, Time, Timed,
};
use tokio::time::{Instant, sleep};

use crate::copying::Copying;
use crate::retry::deadline_after;
use crate::status::ALL_DISKS_HEARD;
use crate::{AsPath, Client, Error, Governed, Policies, Result};

/// A guess: about a round trip between regions.
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// How many calls ask about copies at once. A guess.
const PARALLEL_POLLS: usize = 16;

/// A record, or a part of one that is known only by an alias, with the key of its slice.
#[derive(Clone)]
enum Piece {
    Whole(FileId),
    Slice(FileId, Box<SliceKey>),
}

/// One way for a file to count as replicated: each of its pieces is in two regions, and in all of these.
struct Goal {
    regions: RegionSet,
    lacking: Vec<Piece>,
}

/// Files that are waited for.
#[derive(Default)]
struct Waiting {
    /// The goals of each file that has any piece. It must reach one.
    files: Vec<Vec<Goal>>,
    /// The regions that the files' directories want. Each must show the tree, since the bytes of a tiny file are in its entry.
    named: RegionSet,
    /// The directories that have files whose entries lack any of those.
    narrow: BTreeSet<DirId>,
    /// One slice of each version that has any.
    tails: Vec<SliceKey>,
    /// The paths of the files that are kept in one region, and so are not waited for.
    lone: Vec<Vec<u8>>,
}

impl Waiting {
    fn count(&self) -> usize {
        self.files.iter().flatten().map(|it| it.lacking.len()).sum()
    }
}

impl Extend<Waiting> for Waiting {
    fn extend<I: IntoIterator<Item = Waiting>>(&mut self, others: I) {
        for Waiting { files, named, narrow, tails, lone } in others {
            self.narrow.extend(narrow);
            self.files.extend(files);
            self.named = self.named | named;
            self.tails.extend(tails);
            self.lone.extend(lone);
        }
    }
}

/// The goals of a file with these `pieces`, whose directory wants the `named` ones of the cluster's `regions`.
///
/// A region can serve a file only if it has every piece. A body in the east and the west, with an append in the east and
/// the north, is whole in one region. So a file of several pieces has a goal for each pair of regions that would do.
fn goals(pieces: Vec<Piece>, named: RegionSet, regions: &[RegionId]) -> Vec<Goal> {
    let pairs = regions
        .iter()
        .flat_map(|&one| regions.iter().map(move |&other| RegionSet::from_iter([one, other])));
    let mut sets = BTreeSet::from_iter(pairs.filter(|it| it.count() == 2 && it.covers(named)));
    if pieces.len() == 1 || sets.len() < 2 {
        sets = [named].into();
    }
    sets.into_iter().map(|regions| Goal { regions, lacking: pieces.clone() }).collect()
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
        mut waiting: Waiting,
        time: Time,
        began: Instant,
    ) -> Result<()> {
        if self.map().region_ids().count() < 2 {
            return Err(Error::FsError(FsError::OneRegion, time));
        }
        // If this fails, as with a server of an earlier release, the directory's label causes the same copies later.
        let widen = |dir| async move {
            _ = self
                .call_replica(self.map().shards.of(dir).into(), &WidenDirectory { dir, seen: time })
                .await;
        };
        stream::iter(take(&mut waiting.narrow)).for_each_concurrent(PARALLEL_POLLS, widen).await;
        let regions = self.map().region_ids().collect();
        let mut copying = Copying::new(regions, time, self.timeout.max(ALL_DISKS_HEARD));
        loop {
            let before = waiting.count();
            self.drop_replicated(&mut waiting.files, time, began).await?;
            // Names, and the bytes of tiny files, travel in the shards' logs.
            if waiting.files.is_empty() && self.is_shown_abroad(time, waiting.named).await? {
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
    async fn stored_below(&self, path: impl AsPath, time: Time) -> Result<Waiting> {
        let is_regular = |file: &FileStat| file.kind == Kind::File;
        Policies::of(self).visit((path, time), is_regular, |file| self.records_of(file)).await
    }

    async fn records_of(
        &self,
        Governed { path, found, dir, in_force }: Governed,
    ) -> Result<Waiting> {
        let (seen, Entry::File(file)) = (found.time, &found.value.entry) else {
            return Ok(Waiting::default());
        };
        if file.id == file.id.redacted() {
            return Err(Error::FsError(FsError::AccessDenied, seen));
        }
        // The directory decides, since the entry may not have heard of its move. Two regions do for a file that no policy has touched.
        let named =
            in_force.and_then(|it| it.policy.regions.or(file.regions.map(|_| RegionSet::ALL)));
        let regions = Vec::from_iter(self.map().region_ids());
        let taking_part = RegionSet::from_iter(regions.iter().copied());
        let named = named.unwrap_or(RegionSet::NONE) & taking_part;
        let is_single = |it: RegionSet| ((named | it) & taking_part).count() < 2;
        if file.regions.is_some_and(|it| is_single(*it))
            && is_single(
                Policies::of(self).copies_of_records(&found).await?.wanted.into_iter().collect(),
            )
        {
            return Ok(Waiting { lone: vec![path], ..Waiting::default() });
        }
        let (mut whole, mut sliced) = (BTreeSet::from_iter(file.whole_record()), BTreeMap::new());
        let mut next = Some(0);
        while let Some((tail, offset)) = file.tail.zip(next) {
            let call = GetExtents { tail, offset, seen };
            let Ok(page) = self.call_replica(tail.id.home().into(), &call).await? else {
                // The home says whether it has been purged since, and has nothing left to wait for, or has been lost.
                whole.insert(tail.id);
                break;
            };
            for (end, extent) in &page {
                if let &Extent::Slice { id, len, .. } = extent {
                    sliced.insert(id, SliceKey { tail, offset: end - len, seen });
                } else {
                    whole.extend(extent.record().map(|(id, _)| id));
                }
            }
            next = tail.goes_on_at(&page).filter(|&next| next > offset);
        }
        let tails = Vec::from_iter(sliced.values().next().copied());
        let sliced = sliced.into_iter().map(|(alias, key)| Piece::Slice(alias, key.into()));
        let pieces = Vec::from_iter(whole.into_iter().map(Piece::Whole).chain(sliced));
        let files = Vec::from_iter((!pieces.is_empty()).then(|| goals(pieces, named, &regions)));
        let narrow = BTreeSet::from_iter(
            (!files.is_empty() && !file.wanted_regions().covers(named)).then_some(dir),
        );
        Ok(Waiting { files, named, narrow, tails, lone: Vec::new() })
    }

    /// Takes from each goal the pieces that have reached it, and drops the `files` that have reached one with all.
    async fn drop_replicated(
        &self,
        files: &mut Vec<Vec<Goal>>,
        saved_by: Time,
        began: Instant,
    ) -> Result<()> {
        let (mut whole, mut sliced) = (BTreeMap::<_, BTreeSet<_>>::new(), BTreeMap::new());
        for Goal { regions, lacking } in files.iter().flatten() {
            for piece in lacking {
                match piece {
                    Piece::Whole(id) => _ = whole.entry(*regions).or_default().insert(*id),
                    Piece::Slice(alias, key) => {
                        _ = sliced.insert((*regions, *alias, key.tail.id), **key)
                    }
                }
            }
        }
        let demand = |regions| match regions {
            RegionSet::NONE => Demand::Two,
            _ => Demand::TwoIncluding(regions),
        };
        let ask = |mut call: AreReplicated| async move {
            let mut replies = self.call_replica(call.shard.into(), &call).await?.into_iter();
            call.files.retain(|_| replies.next() != Some(true));
            Ok::<_, Error>(BTreeSet::from_iter(call.files))
        };
        for (&regions, ids) in &mut whole {
            let mut calls =
                AreReplicated::calls(Vec::from_iter(take(ids)), saved_by, began.elapsed());
            calls.iter_mut().for_each(|call| call.demand = demand(regions));
            *ids =
                stream::iter(calls).map(ask).buffer_unordered(PARALLEL_POLLS).try_concat().await?;
        }
        let ask = |(slice @ (regions, alias, _), key): ((RegionSet, FileId, FileId), _)| async move {
            let (heard_within, demand) = (began.elapsed(), demand(regions));
            let call = IsSliceReplicated { key, saved_by, heard_within, demand };
            let is_replicated = self.call_replica(alias.home().into(), &call).await;
            is_replicated.map(|yes| BTreeSet::from_iter((!yes).then_some(slice)))
        };
        let sliced =
            stream::iter(sliced).map(ask).buffer_unordered(PARALLEL_POLLS).try_concat().await?;
        for Goal { regions, lacking } in files.iter_mut().flatten() {
            lacking.retain(|piece| match piece {
                Piece::Whole(id) => whole[regions].contains(id),
                Piece::Slice(alias, key) => sliced.contains(&(*regions, *alias, key.tail.id)),
            });
        }
        files.retain(|goals| goals.iter().all(|it| !it.lacking.is_empty()));
        Ok(())
    }

    /// Whether the `named` regions show the tree at `time`, and some region other than the primary does.
    async fn is_shown_abroad(&self, time: Time, named: RegionSet) -> Result<bool> {
        let (shown, map) = (self.regions_showing(time).await?, self.map());
        let others = Vec::from_iter(map.region_ids().filter(|&region| region != map.primary));
        Ok(others.iter().any(|it| shown.contains(it))
            && others.iter().all(|it| shown.contains(it) || !named.contains(*it)))
    }

    /// The regions that are known to show the tree at `time`.
    pub(crate) async fn regions_showing(&self, time: Time) -> Result<BTreeSet<RegionId>> {
        let (marks, map) =
            (self.call_replica(GroupId::Coordinator, &Status).await?.marks, self.map());
        let shows =
            |it: &RegionId| *it == map.primary || marks.get(usize::from(it.0)) >= Some(&time);
        Ok(map.region_ids().filter(shows).collect())
    }
}
