//! Answering for the pages of manifests.
//!
//! A page never changes, so every node is a cache of all of them. However many clients start the same
//! program, they ask all of the region's nodes, and each node asks a page's shard once.

use std::sync::Arc;

use bytes::Bytes;
use foldhash::fast::FixedState;
use quick_cache::Weighter;
use quick_cache::sync::{Cache, DefaultLifecycle};
use serde::{Deserialize, Serialize};
use tidewater_net::{Context, Router};
use tidewater_protocol::read::When;
use tidewater_protocol::snapshot::Snapshot;
use tidewater_protocol::snapshot::manifest::{ReadSnapshot, Stretch};
use tidewater_protocol::{Failure, No, SnapshotId, Time, User, call, codec};
use tidewater_store::State;
use tidewater_tree::Shard;
use tidewater_tree::manifest::{self, Key, PAGE_BYTES, Page, ROOT_PAGE};

use super::catalog::Which;
use crate::node::Node;

/// Asks a replica of a page's shard for that page, which was stored by the time given.
#[derive(Serialize, Deserialize)]
struct ReadManifest(SnapshotId, u32, Time);
call!(ReadManifest => Result<Page, No>);

/// The pages that clients have lately asked this node for.
pub struct PageCache(Cache<(SnapshotId, u32), Arc<Page>, InBytes, FixedState>);

#[derive(Clone)]
struct InBytes;

impl Weighter<(SnapshotId, u32), Arc<Page>> for InBytes {
    fn weight(&self, _: &(SnapshotId, u32), page: &Arc<Page>) -> u64 {
        let children = if let Page::Index(index) = &**page { size_of_val(&index[..]) } else { 0 };
        (size_of::<Page>() + children + codec::size(&**page)) as u64
    }
}

impl PageCache {
    /// It grows to about `bytes`.
    pub fn new(bytes: u64) -> PageCache {
        let (hasher, lifecycle) = (FixedState::default(), DefaultLifecycle::default());
        PageCache(Cache::with(1 + bytes as usize / PAGE_BYTES, bytes, InBytes, hasher, lifecycle))
    }
}

pub fn routes(node: &Arc<Node>, router: &mut Router) {
    router.on(node, Node::read_snapshot).on(node, Node::read_manifest);
}

impl Node {
    async fn read_snapshot(
        self: Arc<Self>,
        context: Context,
        ReadSnapshot { dir, position, seen }: ReadSnapshot,
    ) -> Result<Result<Bytes, No>, Failure> {
        let Some(id) = dir.snapshot() else { return Ok(Err(No::Invalid)) };
        let Ok(snapshot) = self.snapshot(Which::Id(id), When::Latest { seen }).await? else {
            return Ok(Err(No::SnapshotDeleted));
        };
        if dir > id.dir(snapshot.totals.directories as u32 - 1) {
            return Ok(Err(No::NotFound));
        }
        let (key, mut number) = ((dir, position), ROOT_PAGE);
        let leaf = loop {
            match self.manifest_page(&snapshot, number).await?.as_deref() {
                Ok(Page::Index(index)) => {
                    number = manifest::child_for(index, &key).expect("the top comes first");
                }
                Ok(Page::Leaf(leaf)) => break leaf.clone(),
                Err(_) => return Ok(Err(No::SnapshotDeleted)),
            }
        };
        // A mount that speaks for all users is trusted to check their permissions itself.
        context.role.user().map_or(Ok(Ok(leaf.clone())), |user| shown_to(user, &leaf, &key))
    }

    async fn manifest_page(
        &self,
        snapshot: &Snapshot,
        number: u32,
    ) -> Result<Result<Arc<Page>, No>, Failure> {
        let Snapshot { id, published, .. } = *snapshot;
        let vacancy = match self.snapshots.pages.0.get_value_or_guard_async(&(id, number)).await {
            Ok(page) => return Ok(Ok(page)),
            Err(vacancy) => vacancy,
        };
        let shard = manifest::shard_of(self.shards, id, number);
        let call = ReadManifest(id, number, published);
        let page = self.call_holder(shard.into(), &call).await?;
        Ok(page.map(Arc::new).inspect(|page| drop(vacancy.insert(page.clone()))))
    }

    async fn read_manifest(
        self: Arc<Self>,
        _: Context,
        ReadManifest(id, number, stored_by): ReadManifest,
    ) -> Result<Result<Page, No>, Failure> {
        let read = |shard: &Shard, state: &dyn State| shard.manifest_page(state, id, number);
        self.read_immutable(manifest::shard_of(self.shards, id, number), stored_by, read).await
    }
}

/// What `user` may know of a leaf, having asked about `key`.
fn shown_to(user: &User, leaf: &[u8], (dir, position): &Key) -> Result<Result<Bytes, No>, Failure> {
    let all: Vec<Stretch> = codec::decode(leaf).map_err(|it| Failure::Malformed(it.to_string()))?;
    let shown: Vec<_> =
        all.into_iter().filter_map(|it| it.shown_to(user, *dir, position)).collect();
    let is_answered = shown.iter().any(|stretch| stretch.covers(*dir, position));
    Ok(is_answered.then(|| codec::encode(&shown).into()).ok_or(No::AccessDenied))
}
