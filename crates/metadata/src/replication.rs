//! Whether files have reached a second region, and releasing the replaced versions that wait for that.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::future::join_all;
use tidewater_net::{Context, Router};
use tidewater_protocol::read::GetExtents;
use tidewater_protocol::upkeep::{AreReplicated, FindTails};
use tidewater_protocol::write::Removed;
use tidewater_protocol::{Call, Failure, FileId, RegionId, RegionState, ShardId, Tail, Time};
use tidewater_tree::shard::{Command, HeldVersion};

use crate::node::Node;
use crate::pruning::MAX_BATCHES;
use crate::reads::PATIENCE;

const _: () = assert!(HeldVersion::BATCH <= AreReplicated::MAX_FILES);

pub fn routes(node: &Arc<Node>, router: &mut Router) {
    router.on(node, Node::are_replicated).on(node, Node::find_tails);
}

impl Node {
    async fn are_replicated(
        self: Arc<Self>,
        _: Context,
        AreReplicated { shard, files, saved_by }: AreReplicated,
    ) -> Result<Vec<bool>, Failure> {
        self.until_final(shard, files.iter().copied(), saved_by).await?;

        let (map, marks) = (self.map(), self.marks());
        let wanted = map.region_ids().count().min(2);
        let shows_them = |&&region: &&RegionId| {
            map.region_state(region) != RegionState::Retired
                && marks[usize::from(region.0)] >= saved_by
        };
        let mut replies = Vec::new();
        for file in files {
            let holders = self.read_or_fetch(shard, |it, state, _| it.files().holders(state, file));
            replies.push(
                holders.await?.is_none_or(|it| it.iter().filter(shows_them).count() >= wanted),
            );
        }
        Ok(replies)
    }

    async fn find_tails(
        self: Arc<Self>,
        _: Context,
        FindTails { shard, files }: FindTails,
    ) -> Result<Vec<Option<Tail>>, Failure> {
        let latest = files.iter().map(|&(_, time)| time).max().unwrap_or_default();
        self.until_final(shard, files.iter().map(|&(file, _)| file), latest).await?;
        let mut tails = Vec::new();
        for (file, time) in files {
            let tail = self.read_or_fetch(shard, |it, state, _| {
                let id = it.files().tail_of(state, file)?;
                id.map_or(Ok(None), |id| it.files().tail_at(state, id, time))
            });
            tails.push(tail.await?);
        }
        Ok(tails)
    }

    /// Waits until this replica of the home of `files` has all that was saved by `time`. From then on,
    /// what is missing has been purged.
    async fn until_final(
        &self,
        home: ShardId,
        mut files: impl ExactSizeIterator<Item = FileId>,
        time: Time,
    ) -> Result<(), Failure> {
        if files.len() > AreReplicated::MAX_FILES || files.any(|it| it.home() != home) {
            return Err(Failure::Malformed("too many files, or not of that shard".into()));
        }
        if self.is_primary() {
            self.host.confirm(home.into()).await?;
        }
        self.bring_to(home, time).await?;
        let is_final = |now| (now >= time).then_some(());
        self.read_until(home, PATIENCE, |it, _, now| Ok(is_final(it.safe_time(now)))).await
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
        let mut by_home = BTreeMap::<_, Vec<_>>::new();
        for (file, version) in held.iter().filter_map(|it| it.waits_for.zip(Some(it))) {
            by_home.entry(file.home()).or_default().push((file, version));
        }
        // A home that does not answer holds back only the versions that wait for its files.
        let answers = by_home.into_iter().map(|(home, waits)| self.settled_among(home, waits));
        let answers = join_all(answers).await.into_iter().flat_map(Result::unwrap_or_default);
        let (settled, mut purged) = (Vec::from_iter(answers), BTreeSet::new());
        let mut released = Vec::new();
        for HeldVersion { version, owns, waits_for, .. } in held {
            if waits_for.is_none_or(|file| purged.contains(&file)) || settled.contains(&version) {
                purged.extend(owns);
                released.push(version);
            }
        }
        released
    }

    /// Those of the versions that wait for files of one `home` whose file is in two regions or is purged.
    async fn settled_among(
        &self,
        home: ShardId,
        waits: Vec<(FileId, &HeldVersion)>,
    ) -> Result<Vec<Removed>, Failure> {
        let replaced = waits.iter().map(|(_, held)| held.version.until).max().unwrap_or_default();
        let files = waits.iter().map(|&(file, _)| file).collect();
        let call = AreReplicated { shard: home, files, saved_by: replaced };
        let wholes = self.ask_home(home, &call).await?;
        let files = waits.iter().map(|(file, held)| (*file, held.since)).collect();
        let tails = self.ask_home(home, &FindTails { shard: home, files }).await?;
        let judge = async |((&(_, held), is_whole_safe), tail): ((&(_, &HeldVersion), _), _)| {
            let is_safe = match tail {
                Some(tail) if is_whole_safe => {
                    self.is_tail_replicated(tail, held).await == Ok(true)
                }
                _ => is_whole_safe,
            };
            is_safe.then(|| held.version.clone())
        };
        let verdicts = join_all(waits.iter().zip(wholes).zip(tails).map(judge)).await;
        Ok(verdicts.into_iter().flatten().collect())
    }

    /// Whether the tail that a version is `held` for is in two regions or is purged.
    async fn is_tail_replicated(&self, tail: Tail, held: &HeldVersion) -> Result<bool, Failure> {
        let (home, mut next) = (tail.id.home(), Some(0));
        while let Some(offset) = next {
            let call = GetExtents { tail, offset, seen: held.since };
            let Ok(page) = self.ask_home(home, &call).await? else { break };
            for call in AreReplicated::calls(tail.records_on(&page).collect(), held.since) {
                if self.ask_home(home, &call).await?.contains(&false) {
                    return Ok(false);
                }
            }
            next = tail.goes_on_at(&page);
        }
        Ok(true)
    }

    async fn ask_home<C: Call>(&self, home: ShardId, call: &C) -> Result<C::Reply, Failure> {
        self.call_any(self.map().replicas(home.into(), RegionId::PRIMARY), call).await
    }
}
