//! Whether files have reached a second region, and releasing the replaced versions that wait for that.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::future::join_all;
use tidewater_net::{Context, Router};
use tidewater_protocol::upkeep::AreReplicated;
use tidewater_protocol::write::Removed;
use tidewater_protocol::{Failure, FileId, RegionId, ShardId};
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
        AreReplicated { shard, files, saved_by }: AreReplicated,
    ) -> Result<Vec<bool>, Failure> {
        if files.len() > AreReplicated::MAX_FILES || files.iter().any(|it| it.home() != shard) {
            return Err(Failure::Malformed("too many files, or not of that shard".into()));
        }
        // From then on, a record that is missing has been purged.
        self.bring_to(shard, saved_by).await?;
        let is_final = |now| (now >= saved_by).then_some(());
        self.read_until(shard, PATIENCE, |it, _, now| Ok(is_final(it.safe_time(now)))).await?;

        let (marks, wanted) = (self.marks(), self.map().region_ids().count().min(2));
        let shows_them = |region: &&RegionId| marks[usize::from(region.0)] >= saved_by;
        let mut replies = Vec::new();
        for file in files {
            let holders = self.read_or_fetch(shard, |it, state, _| it.files().holders(state, file));
            replies.push(
                holders.await?.is_none_or(|it| it.iter().filter(shows_them).count() >= wanted),
            );
        }
        Ok(replies)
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
        let awaited = held.iter().flat_map(|it| &it.waits_for).copied().collect();
        let calls = AreReplicated::calls(awaited, newest.version.until);
        let replies = join_all(calls.iter().map(|call| self.replicated_among(call))).await;
        let mut settled: BTreeSet<_> = replies.into_iter().flatten().collect();
        let mut released = Vec::new();
        for HeldVersion { version, owns, waits_for } in held {
            if waits_for.iter().all(|file| settled.contains(file)) {
                settled.extend(owns);
                released.push(version);
            }
        }
        released
    }

    /// A home that does not answer holds back only the versions that wait for its files.
    async fn replicated_among(&self, call: &AreReplicated) -> Vec<FileId> {
        let map = self.map();
        let replies = self.call_any(map.replicas(call.shard.into(), RegionId::PRIMARY), call).await;
        let replies = call.files.iter().zip(replies.unwrap_or_default());
        replies.filter_map(|(&file, is_replicated)| is_replicated.then_some(file)).collect()
    }
}
