//! Answering for the names of snapshots.
//!
//! A name is never used again, so a replica that has it need not confirm that it is up to date, and
//! any node may keep what it has been told. It asks again now and then only to notice a deletion.

use std::sync::Arc;

use foldhash::fast::FixedState;
use quick_cache::UnitWeighter;
use quick_cache::sync::{Cache, DefaultLifecycle};
use serde::{Deserialize, Serialize};
use tidewater_net::{Context, Router};
use tidewater_protocol::read::{Answer, When};
use tidewater_protocol::snapshot::{
    AwaitSnapshot, CATALOG, FindSnapshot, ListSnapshots, Progress, RECHECK_PERIOD, Snapshot,
    SnapshotPage,
};
use tidewater_protocol::{Failure, Name, No, SnapshotId, Time, Timed, call};
use tidewater_store::State;
use tidewater_tree::shard::catalog;
use tokio::time::Instant;

use crate::node::{Node, authorize};
use crate::reads::PATIENCE;

/// How many snapshots a node remembers. A guess, far above how many are being started at once.
const CACHED_SNAPSHOTS: usize = 4096;

/// How many snapshots a listing reads at once, under the shard's lock.
const PAGE_SNAPSHOTS: usize = 256;

/// How a snapshot is asked for.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Which {
    Name(Name),
    Id(SnapshotId),
}

/// Asks a replica of the catalog for a snapshot. It gives one that it has, whatever the time.
#[derive(Serialize, Deserialize)]
struct ReadCatalog(Which, When);
call!(ReadCatalog => Result<Snapshot, Time>);

/// Snapshots, each with when the catalog was last asked for it.
pub struct CatalogCache(Cache<Which, (Arc<Snapshot>, Instant), UnitWeighter, FixedState>);

impl Default for CatalogCache {
    fn default() -> CatalogCache {
        let (items, weight) = (CACHED_SNAPSHOTS, CACHED_SNAPSHOTS as u64);
        let (hasher, lifecycle) = (FixedState::default(), DefaultLifecycle::default());
        CatalogCache(Cache::with(items, weight, UnitWeighter, hasher, lifecycle))
    }
}

pub fn routes(node: &Arc<Node>, router: &mut Router) {
    router.on(node, Node::find_snapshot).on(node, Node::read_catalog);
    router.on(node, Node::list_snapshots).on(node, Node::await_snapshot);
}

impl Node {
    async fn find_snapshot(
        self: Arc<Self>,
        context: Context,
        FindSnapshot { user, when, name }: FindSnapshot,
    ) -> Result<Answer<Snapshot>, Failure> {
        authorize(&context, &user)?;
        Ok(match self.snapshot(Which::Name(name), when).await? {
            Ok(it) if it.ancestors.admit(&user) => {
                Timed { time: it.published, value: Ok((*it).clone()) }
            }
            Ok(it) => Timed { time: it.published, value: Err(No::AccessDenied) },
            Err(time) => Timed { time, value: Err(No::NotFound) },
        })
    }

    /// A snapshot that this region shows, or else a time at which it showed none.
    pub(super) async fn snapshot(
        &self,
        which: Which,
        when: When,
    ) -> Result<Result<Arc<Snapshot>, Time>, Failure> {
        let (when, cache) = (self.in_region(when)?, &self.snapshots.found.0);
        let outdated = cache.remove_if(&which, |(_, asked)| asked.elapsed() >= RECHECK_PERIOD);
        // Those who come meanwhile wait for this answer, and ask in their turn unless it is a yes.
        let snapshot = match cache.get_value_or_guard_async(&which).await {
            Ok((snapshot, _)) => snapshot,
            Err(vacancy) => {
                let call = ReadCatalog(which.clone(), when);
                let snapshot = match (self.call_holder(CATALOG.into(), &call).await, outdated) {
                    (Ok(Ok(snapshot)), _) => Arc::new(snapshot),
                    (Ok(Err(time)), _) => return Ok(Err(time)),
                    (Err(_), Some((_, (snapshot, _)))) => snapshot,
                    (Err(failure), None) => return Err(failure),
                };
                drop(vacancy.insert((snapshot.clone(), Instant::now())));
                snapshot
            }
        };
        Ok(match when {
            When::At(time) if time < snapshot.published => Err(time),
            _ => Ok(snapshot),
        })
    }

    async fn read_catalog(
        self: Arc<Self>,
        _: Context,
        ReadCatalog(which, when): ReadCatalog,
    ) -> Result<Result<Snapshot, Time>, Failure> {
        let find = |state: &dyn State| match &which {
            Which::Name(name) => catalog::by_name(state, name),
            Which::Id(id) => catalog::by_id(state, *id),
        };
        if let Some(snapshot) = self.read(CATALOG, |_, state, _| find(state))? {
            return Ok(Ok(snapshot));
        }
        let time = self.bring_catalog_to(when).await?;
        Ok(self.read(CATALOG, |_, state, _| find(state))?.ok_or(time))
    }

    async fn list_snapshots(
        self: Arc<Self>,
        context: Context,
        ListSnapshots { user, when, mut after }: ListSnapshots,
    ) -> Result<Timed<SnapshotPage>, Failure> {
        authorize(&context, &user)?;
        let time = self.bring_catalog_to(self.in_region(when)?).await?;
        loop {
            let mut snapshots =
                self.read(CATALOG, |_, state, _| catalog::page(state, &after, PAGE_SNAPSHOTS))?;
            after = snapshots.get(PAGE_SNAPSHOTS - 1).map(|last| last.name.clone());
            snapshots.retain(|it| it.published <= time && it.ancestors.admit(&user));
            if after.is_none() || !snapshots.is_empty() {
                return Ok(Timed {
                    time,
                    value: SnapshotPage { snapshots, more: after.is_some() },
                });
            }
            tokio::task::yield_now().await;
        }
    }

    /// Waits until this replica of the catalog can be read as of `when`, and returns that time. No
    /// transaction touches the catalog, so no intent is in the way.
    async fn bring_catalog_to(&self, when: When) -> Result<Time, Failure> {
        let When::At(time) = when else {
            self.host.confirm(CATALOG.into()).await?;
            return self.read(CATALOG, |_, _, now| Ok(now));
        };
        self.bring_to(CATALOG, time).await?;
        let reached = |_: &_, _: &dyn State, now| Ok((now >= time).then_some(time));
        self.read_until(CATALOG, self.patience(CATALOG, when), reached).await
    }

    async fn await_snapshot(
        self: Arc<Self>,
        _: Context,
        AwaitSnapshot { name, began }: AwaitSnapshot,
    ) -> Result<Progress, Failure> {
        self.bring_catalog_to(When::At(began)).await?;
        let progress = |state: &dyn State| catalog::progress(state, &name, began);
        let ended = self.read_until(CATALOG, PATIENCE / 2, |_, state, _| {
            Ok(Some(progress(state)?).filter(|it| matches!(it, Progress::Ended(_))))
        });
        let Ok(Progress::Ended(outcome)) = ended.await else {
            // A replica that is cut off must not keep the client waiting.
            self.bring_catalog_to(self.in_region(When::Latest { seen: began })?).await?;
            let copied = self.read(CATALOG, |_, state, _| progress(state))?;
            return Some(copied)
                .filter(|it| matches!(it, Progress::Copied(_)))
                .ok_or(Failure::Behind);
        };
        if !self.is_primary() {
            self.until_visible(outcome.time).await?;
        }
        Ok(Progress::Ended(outcome))
    }
}
