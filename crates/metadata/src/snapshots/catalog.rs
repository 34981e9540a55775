//! Answering for the names of snapshots: linearizably in the primary, and at the tide mark elsewhere.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidewater_kv::State;
use tidewater_namespace::shard::snapshots::builds::Builds;
use tidewater_namespace::shard::snapshots::catalog::{self, Cataloged};
use tidewater_net::{Context, Router};
use tidewater_protocol::read::{Answer, When};
use tidewater_protocol::snapshot::{
    AwaitSnapshot, CATALOG, FindSnapshot, GetCatalogChange, ListSnapshots, Snapshot, SnapshotPage,
};
use tidewater_protocol::{FsError, RpcError, SnapshotId, Time, Timed, call};

use super::leader::UpdateCatalog;
use crate::node::{Node, authorize};
use crate::reads::TIMEOUT;

/// How many snapshots a listing reads at once, under the shard's lock. The longest make a reply of 300 kB.
const PAGE_SNAPSHOTS: usize = 64;

/// Asks a replica of the catalog for the snapshot of that id, for a client that has seen that time.
#[derive(Serialize, Deserialize)]
pub struct GetSnapshot(pub SnapshotId, pub Time);
call!(GetSnapshot => Option<Snapshot>);

pub fn routes(node: &Arc<Node>, router: &mut Router) {
    router.on(node, find).on(node, list).on(node, await_build);
    router.on(node, async |node: Arc<Node>, _, GetCatalogChange(when)| {
        let view = View::of(&node, when).await?;
        Ok(node.read(CATALOG, |_, state, _| Builds::load(state))?.changed.min(view.time))
    });
    router.on(node, async |node: Arc<Node>, _, GetSnapshot(id, seen)| {
        let view = View::of(&node, When::Latest { seen }).await?;
        let found = node.read(CATALOG, |_, state, _| catalog::by_id(state, id))?;
        if found.is_none() {
            view.require_unpruned(&node)?;
        }
        Ok(found.and_then(|it| view.show(it)))
    });
}

/// The times at which the catalog is read.
struct View {
    time: Time,
    /// A deletion is how an owner takes back what a snapshot shows, so it closes the past too.
    present: Time,
}

impl View {
    /// Waits until this replica can be read as of `when`. No transaction touches the catalog, so no intent is in the way.
    async fn of(node: &Node, when: When) -> Result<View, RpcError> {
        let (When::Latest { seen } | When::At(seen)) = when;
        let present = match (node.in_region(seen).await?, when) {
            (When::At(mark), _) => reach(node, mark).await.map(|_| mark)?,
            (_, when) => {
                node.host.confirm(CATALOG.into()).await?;
                reach(node, if let When::At(time) = when { time } else { Time::ZERO }).await?
            }
        };
        Ok(View { time: if let When::At(time) = when { time } else { present }, present })
    }

    /// Says "retry" if a snapshot that this view should show may have been pruned, so it must follow the read.
    ///
    /// At level 0 nothing records when a pruned snapshot was deleted. But a shard prunes beyond a region's mark only once that is
    /// further behind than the grace, as when this replica has caught up before the rest of its region.
    fn require_unpruned(&self, node: &Node) -> Result<(), RpcError> {
        let map = node.map();
        let grace = map.retention.max(map.care.region_grace);
        let may_have_pruned = node.read(CATALOG, |shard, state, now| {
            Ok(now.since(self.present) > grace
                || shard.history_begins() > self.present
                || catalog::has_pruned_after(state, self.present)?)
        })?;
        if may_have_pruned && !node.is_primary() { Err(RpcError::Behind) } else { Ok(()) }
    }

    fn show(&self, Cataloged { snapshot, deleted, .. }: Cataloged) -> Option<Snapshot> {
        (snapshot.published <= self.time && deleted.is_none_or(|it| it > self.present))
            .then_some(snapshot)
    }
}

/// Waits until the log time of this replica of the catalog is at least `time`, and returns it.
async fn reach(node: &Node, time: Time) -> Result<Time, RpcError> {
    node.bring_to(CATALOG, time).await?;
    let reached = |_: &_, _: &dyn State, now| Ok((now >= time).then_some(now));
    node.read_until(CATALOG, node.read_timeout(CATALOG, When::At(time)), reached).await
}

async fn find(
    node: Arc<Node>,
    context: Context,
    FindSnapshot { user, when, name }: FindSnapshot,
) -> Result<Answer<Snapshot>, RpcError> {
    authorize(&context, &user)?;
    let view = View::of(&node, when).await?;
    let found = node.read(CATALOG, |_, state, _| catalog::by_name(state, &name))?;
    if found.is_none() && node.read(CATALOG, |_, state, _| catalog::is_pruned(state, &name))? {
        view.require_unpruned(&node)?;
    }
    let value = match found.and_then(|it| view.show(it)) {
        Some(snapshot) if snapshot.is_listed_for(&user) => Ok(snapshot),
        Some(it) if it.ancestors.admit(&user) => Ok(Snapshot { source: Vec::new(), ..it }),
        Some(_) => Err(FsError::AccessDenied),
        None => Err(FsError::NotFound),
    };
    Ok(Timed { time: view.time, value })
}

async fn list(
    node: Arc<Node>,
    context: Context,
    ListSnapshots { user, when, mut after }: ListSnapshots,
) -> Result<Timed<SnapshotPage>, RpcError> {
    authorize(&context, &user)?;
    let view = View::of(&node, when).await?;
    loop {
        let page =
            node.read(CATALOG, |_, state, _| catalog::page(state, &after, PAGE_SNAPSHOTS))?;
        if node.read(CATALOG, |_, state, _| catalog::is_any_pruned(state))? {
            view.require_unpruned(&node)?;
        }
        after = page.get(PAGE_SNAPSHOTS - 1).map(|last| last.snapshot.name.clone());
        let shown = page.into_iter().filter_map(|it| view.show(it));
        let snapshots: Vec<_> = shown.filter(|it| it.is_listed_for(&user)).collect();
        if after.is_none() || !snapshots.is_empty() {
            let value = SnapshotPage { snapshots, more: after.is_some() };
            return Ok(Timed { time: view.time, value });
        }
        tokio::task::yield_now().await;
    }
}

async fn await_build(
    node: Arc<Node>,
    _: Context,
    AwaitSnapshot { began }: AwaitSnapshot,
) -> Result<Option<u64>, RpcError> {
    reach(&node, began).await?;
    let progress = |state: &dyn State| Builds::load(state).map(|builds| builds.progress(began));
    if node.read(CATALOG, |_, state, _| progress(state))? == Some(0) {
        // Otherwise the leader finds the build at its next look.
        _ = node.call_leader(CATALOG.into(), &UpdateCatalog(None)).await;
    }
    let has_ended = |_: &_, state: &dyn State, _| Ok(progress(state)?.is_none().then_some(()));
    _ = node.read_until(CATALOG, TIMEOUT / 2, has_ended).await;
    node.read(CATALOG, |_, state, _| progress(state))
}
