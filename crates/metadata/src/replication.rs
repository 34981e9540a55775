//! Whether files have reached a second region, and releasing the replaced versions that wait for that.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tidewater_net::{Context, Router};
use tidewater_protocol::losses::ListDoubts;
use tidewater_protocol::read::GetExtents;
use tidewater_protocol::upkeep::AreReplicated;
use tidewater_protocol::write::Removed;
use tidewater_protocol::{
    Call, Failure, FileId, GroupId, Layout, RegionId, RegionState, ShardId, Tail, Time,
};
use tidewater_tree::shard::{Command, HeldVersion};

use crate::node::Node;
use crate::pruning::MAX_BATCHES;
use crate::reads::PATIENCE;

pub fn routes(node: &Arc<Node>, router: &mut Router) {
    router.on(node, Node::are_replicated);
}

impl Node {
    async fn are_replicated(
        self: Arc<Self>,
        _: Context,
        AreReplicated { shard, files, saved_by, heard_within }: AreReplicated,
    ) -> Result<Vec<bool>, Failure> {
        if files.len() > AreReplicated::MAX_FILES || files.iter().any(|it| it.home() != shard) {
            return Err(Failure::Malformed("too many files, or not of that shard".into()));
        }
        // From then on, a record that is missing has been purged. The leader of a shard also asks about
        // extents that were appended later, which it has just read.
        if self.is_primary() {
            self.host.confirm(shard.into()).await?;
        }
        self.bring_to(shard, saved_by).await?;
        let is_final = |now| (now >= saved_by).then_some(());
        self.read_until(shard, PATIENCE, |it, _, now| Ok(is_final(it.safe_time(now)))).await?;

        let (map, marks) = (self.map(), self.marks());
        let wanted = map.region_ids().count().min(2);
        let shows_them = |&&region: &&RegionId| {
            map.region_state(region) != RegionState::Retired
                && marks[usize::from(region.0)] >= saved_by
        };
        let mut copied = Vec::new();
        for file in files {
            let record = self.read_or_fetch(shard, |it, state, _| {
                Ok(it.files().holders(state, file)?.zip(it.files().layout(state, file)?))
            });
            copied.push((file, record.await?));
        }
        // A chore that is done says only that the region had the file once.
        let doubts = match copied.iter().flat_map(|it| &it.1).any(|it| it.0.len() >= wanted) {
            true => {
                let registry = map.replicas(GroupId::Registry, self.region);
                self.call_any(registry, &ListDoubts { heard_within }).await?
            }
            false => BTreeMap::new(),
        };
        let is_replicated = |(file, record): (FileId, Option<(Vec<RegionId>, Layout)>)| {
            let Some((holders, layout)) = record else { return true };
            let can_read =
                |it: &&RegionId| doubts.get(it).is_some_and(|it| !it.cover(file, &layout));
            holders.iter().filter(shows_them).filter(can_read).count() >= wanted
        };
        Ok(copied.into_iter().map(is_replicated).collect())
    }

    /// Goes through the shard's held versions, beginning at `from`, for as long as that releases
    /// any. Returns where to go on later, unless it has reached the end.
    pub async fn release_held(
        &self,
        id: ShardId,
        mut from: Option<Removed>,
    ) -> Result<Option<Removed>, Failure> {
        for _ in 0..MAX_BATCHES {
            let held = self.read(id, |shard, state, _| shard.held(state, from.as_ref()))?;
            from = held.get(HeldVersion::BATCH - 1).map(|last| last.version.clone());
            let released = self.releasable(held).await;
            if released.is_empty() {
                break;
            }
            self.propose(id, &Command::Release(released)).await?;
            if from.is_none() {
                break;
            }
        }
        Ok(from)
    }

    /// Those of `held` whose replacement is in two regions, is purged, or is about to be.
    async fn releasable(&self, held: Vec<HeldVersion>) -> Vec<Removed> {
        let Some(newest) = held.first() else { return Vec::new() };
        let saved_by = newest.version.until;
        let whole = held.iter().filter_map(|it| it.waits_for.whole).collect();
        let mut settled = self.replicated_among(whole, saved_by).await;
        let tails = held.iter().filter_map(|it| it.waits_for.tail).map(|it| it.id);
        let tails = BTreeSet::from_iter(tails).into_iter().map(|tail| async move {
            (self.is_tail_replicated(tail, saved_by).await == Ok(true)).then_some(tail)
        });
        settled.extend(join_all(tails).await.into_iter().flatten());
        let mut released = Vec::new();
        for HeldVersion { version, owns, waits_for } in held {
            if waits_for.ids().all(|id| settled.contains(&id)) {
                settled.extend(owns.ids());
                released.push(version);
            }
        }
        released
    }

    /// Whether a tail is in two regions or is purged, as far as it had grown when the retention of a
    /// version that was `replaced` at that time ended. A log that never stops would hold it for good.
    async fn is_tail_replicated(&self, id: FileId, replaced: Time) -> Result<bool, Failure> {
        let (tail, seen) = (Tail { id, len: u64::MAX, key: 0 }, self.now());
        let (mut next, retention_ends) = (Some(0), replaced + self.map().retention);
        while let Some(offset) = next {
            let call = GetExtents { tail, offset, seen };
            let Ok(page) = self.ask_home(id.home(), &call).await? else { break };
            let (records, later): (Vec<_>, Vec<_>) =
                tail.records_on(&page).partition(|record| record.born() <= retention_ends);
            if records.len() > self.replicated_among(records, replaced).await.len() {
                return Ok(false);
            }
            next = tail.goes_on_at(&page).filter(|_| later.is_empty());
        }
        Ok(true)
    }

    /// A home that does not answer holds back only the versions that wait for its files.
    async fn replicated_among(&self, files: Vec<FileId>, saved_by: Time) -> BTreeSet<FileId> {
        let ask = |call: AreReplicated| async move {
            let replies = self.ask_home(call.shard, &call).await.unwrap_or_default();
            call.files.into_iter().zip(replies).filter_map(|(file, yes)| yes.then_some(file))
        };
        let calls = AreReplicated::calls(files, saved_by, Duration::MAX);
        join_all(calls.into_iter().map(ask)).await.into_iter().flatten().collect()
    }

    async fn ask_home<C: Call>(&self, home: ShardId, call: &C) -> Result<C::Reply, Failure> {
        self.call_any(self.map().replicas(home.into(), RegionId::PRIMARY), call).await
    }
}
