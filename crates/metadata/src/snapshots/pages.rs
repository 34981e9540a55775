//! Answering for the pages of manifests.
//!
//! A page never changes, so every node is a cache of all of them. However many clients start the same
//! program, they ask all of the region's nodes, and each node asks a page's shard once.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use foldhash::fast::FixedState;
use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{UnitWeighter, Weighter};
use serde::{Deserialize, Serialize};
use tidewater_namespace::manifest::{self, Key, PAGE_BYTES, Page, ROOT_PAGE};
use tidewater_namespace::shard::snapshots::parts::Parts;
use tidewater_net::{Context, Router};
use tidewater_protocol::snapshot::manifest::{ReadSnapshot, Stretch};
use tidewater_protocol::snapshot::{CATALOG, Snapshot};
use tidewater_protocol::{Call, FsError, RpcError, ShardId, SnapshotId, Time, User, call, codec};
use tokio::time::Instant;

use super::catalog::GetSnapshot;
use crate::node::Node;
use crate::tokens::{self, Tokens};

/// For how long a node answers for a snapshot before it looks whether that has been deleted. A guess:
/// the catalog then gets four requests a second from a node, however many clients that node has.
const RECHECK_PERIOD: Duration = Duration::from_millis(250);

/// How many snapshots a node remembers. A guess, far above how many are being started at once.
const CACHED_SNAPSHOTS: usize = 1024;

/// Asks a replica of a page's shard for that page, which was stored by the time given.
#[derive(Serialize, Deserialize)]
pub struct ReadManifest(pub SnapshotId, pub u32, pub Time);
call!(ReadManifest => Option<Page>);

struct PageServer {
    node: Arc<Node>,
    /// Each with when the catalog last answered for it.
    snapshots: Cache<SnapshotId, (Arc<Snapshot>, Instant), UnitWeighter, FixedState>,
    pages: Cache<(SnapshotId, u32), Arc<CachedPage>, InBytes, FixedState>,
}

struct CachedPage {
    page: Page,
    /// Whether every user may know all that is on it and needs no token, so that it need not be decoded for each.
    is_public: bool,
}

#[derive(Clone)]
struct InBytes;

impl Weighter<(SnapshotId, u32), Arc<CachedPage>> for InBytes {
    fn weight(&self, _: &(SnapshotId, u32), cached: &Arc<CachedPage>) -> u64 {
        let children = if let Page::Index(it) = &cached.page { size_of_val(&it[..]) } else { 0 };
        (size_of::<CachedPage>() + children + codec::size(&cached.page)) as u64
    }
}

pub fn routes(node: &Arc<Node>, router: &mut Router, cache_bytes: u64) {
    let (hasher, count) = (FixedState::default, CACHED_SNAPSHOTS);
    let snapshots =
        Cache::with(count, count as u64, UnitWeighter, hasher(), DefaultLifecycle::default());
    let count = 1 + cache_bytes as usize / PAGE_BYTES;
    let pages = Cache::with(count, cache_bytes, InBytes, hasher(), DefaultLifecycle::default());
    router.on(&Arc::new(PageServer { node: node.clone(), snapshots, pages }), PageServer::answer);
    router.on(node, read_manifest);
}

impl PageServer {
    async fn answer(
        self: Arc<Self>,
        context: Context,
        ReadSnapshot { snapshot, dir, position, seen }: ReadSnapshot,
    ) -> Result<Result<Bytes, FsError>, RpcError> {
        let Some(snapshot) = self.snapshot(snapshot, seen).await? else {
            return Ok(Err(FsError::SnapshotDeleted));
        };
        let mut next = snapshot.dirs().contains(&dir).then_some(ROOT_PAGE);
        let key = (dir, position);
        while let Some(number) = next {
            let cached = match self.page(&snapshot, number).await? {
                Some(cached) => cached,
                None if snapshot.is_damaged => return Ok(Err(FsError::SnapshotDamaged)),
                // The catalog will soon say that it is deleted or damaged.
                None => return Err(RpcError::Behind),
            };
            // A credential that speaks for all users is trusted to check their permissions itself.
            match (&cached.page, context.role.user().filter(|_| !cached.is_public)) {
                (Page::Index(index), _) => next = manifest::child_for(index, &key),
                (Page::Leaf(leaf), None) => return Ok(Ok(leaf.clone())),
                (Page::Leaf(leaf), Some(user)) => {
                    let mut shown = shown_to(user, leaf, &key);
                    if let Some(tokens) = Tokens::of(&self.node, &context.role) {
                        let mut entries = shown.iter_mut().flatten().flat_map(|it| &mut it.entries);
                        entries.try_for_each(|(_, found)| tokens.stamp(found))?;
                    }
                    return Ok(shown.map(|it| codec::encode_message(&it)));
                }
            }
        }
        Ok(Err(FsError::NotFound))
    }

    async fn snapshot(
        &self,
        id: SnapshotId,
        seen: Time,
    ) -> Result<Option<Arc<Snapshot>>, RpcError> {
        self.snapshots.remove_if(&id, |(_, heard)| heard.elapsed() >= RECHECK_PERIOD);
        // Those who come meanwhile wait for this answer, and ask in their turn unless it is a yes.
        let vacancy = match self.snapshots.get_value_or_guard_async(&id).await {
            Ok((snapshot, _)) => return Ok(Some(snapshot)),
            Err(vacancy) => vacancy,
        };
        let snapshot = self.ask(CATALOG, &GetSnapshot(id, seen)).await?.map(Arc::new);
        Ok(snapshot.inspect(|it| drop(vacancy.insert((it.clone(), Instant::now())))))
    }

    async fn page(
        &self,
        snapshot: &Snapshot,
        number: u32,
    ) -> Result<Option<Arc<CachedPage>>, RpcError> {
        let Snapshot { id, published, .. } = *snapshot;
        let vacancy = match self.pages.get_value_or_guard_async(&(id, number)).await {
            Ok(page) => return Ok(Some(page)),
            Err(vacancy) => vacancy,
        };
        let shard = manifest::shard_of(self.node.shards, id, number);
        let page = self.ask(shard, &ReadManifest(id, number, published)).await?;
        let upgraded_at = tokens::upgraded_at(&self.node);
        let is_plain = |it: &Stretch| {
            it.is_public() && !it.entries.iter().any(|(_, it)| tokens::has_old_id(it, upgraded_at))
        };
        let cached = page.map(|page| {
            let is_public = matches!(&page, Page::Leaf(leaf)
                if stretches(leaf).is_ok_and(|all| all.iter().all(is_plain)));
            Arc::new(CachedPage { page, is_public })
        });
        Ok(cached.inspect(|it| drop(vacancy.insert(it.clone()))))
    }

    async fn ask<C: Call>(&self, shard: ShardId, call: &C) -> Result<C::Reply, RpcError> {
        self.node.call_any(self.node.map().replicas(shard.into(), self.node.region), call).await
    }
}

/// A page never changes, so only its absence needs the replica to be up to date.
async fn read_manifest(
    node: Arc<Node>,
    _: Context,
    ReadManifest(id, number, stored_by): ReadManifest,
) -> Result<Option<Page>, RpcError> {
    let shard = manifest::shard_of(node.shards, id, number);
    let read =
        || node.read_or_fetch(shard, |_, state, now| Ok((Parts::page(state, id, number)?, now)));
    match read().await? {
        (None, _) if node.is_primary() => {
            node.host.confirm(shard.into()).await?;
            Ok(read().await?.0)
        }
        (None, now) if now < stored_by => Err(RpcError::Behind),
        (page, _) => Ok(page),
    }
}

fn stretches(leaf: &[u8]) -> Result<Vec<Stretch>, FsError> {
    codec::decode(leaf).map_err(|_| FsError::SnapshotDamaged)
}

/// What `user` may know of a leaf, having asked about `key`.
fn shown_to(user: &User, leaf: &[u8], (dir, position): &Key) -> Result<Vec<Stretch>, FsError> {
    let shown = stretches(leaf)?.into_iter().filter_map(|it| it.shown_to(user, *dir, position));
    let shown: Vec<_> = shown.collect();
    let is_answered = shown.iter().any(|stretch| stretch.covers(*dir, position));
    is_answered.then_some(shown).ok_or(FsError::AccessDenied)
}
