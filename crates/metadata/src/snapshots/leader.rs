//! What the catalog's leader does: it builds what was asked for, tells the shards what is being
//! built, and drops what was deleted or given up. All of that is in the catalog, so the next leader
//! carries on.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join3;
use tidewater_consensus::Seats;
use tidewater_protocol::snapshot::CATALOG;
use tidewater_protocol::{Failure, Time};
use tidewater_store::{Fault, State};
use tidewater_tree::shard::catalog::{self, Build, Builds, Update};
use tidewater_tree::shard::snapshots::Step;
use tidewater_tree::shard::{Command, Output};
use tokio::time::timeout;

use super::steps::insist;
use crate::node::Node;

/// How often the leader looks at the catalog unasked. A change is logged unnoticed if its caller has gone.
const LOOK_PERIOD: Duration = Duration::from_secs(1);

impl Node {
    /// Works for as long as this node leads the catalog's shard.
    pub async fn lead_catalog(self: Arc<Self>) {
        let leads = |seats: &Seats| seats.get(&CATALOG.into()).is_some_and(|seat| seat.leading);
        let mut seats = self.host.seats();
        while seats.wait_for(leads).await.is_ok() {
            tokio::select! {
                biased;
                _ = seats.wait_for(|seats| !leads(seats)) => {}
                _ = join3(self.run_builds(), self.tell_shards(), self.drop_snapshots()) => {}
            }
        }
    }

    /// Keeps one task for each build.
    async fn run_builds(self: &Arc<Self>) {
        let mut tasks = BTreeMap::new();
        loop {
            let if_changed = |state: &dyn State| {
                let builds = Builds::load(state)?.under_way;
                let is_same = builds.iter().map(|build| &build.began).eq(tasks.keys());
                Ok((!is_same).then_some(builds))
            };
            let builds = self.until_catalog_has(if_changed).await;
            let task_for = |build: Build| {
                let (began, node) = (build.began, self.clone());
                let spawn = || self.env.spawn_owned(node.build_snapshot(build));
                (began, tasks.remove(&began).unwrap_or_else(spawn))
            };
            tasks = builds.into_iter().map(task_for).collect();
        }
    }

    /// Lets the shards prune again once an attempt has ended.
    async fn tell_shards(&self) {
        let mut told = Time::ZERO;
        loop {
            let news = |state: &dyn State| {
                Ok(Some(Builds::load(state)?.building()).filter(|it| it.as_of > told))
            };
            let building = self.until_catalog_has(news).await;
            self.step_everywhere(&building, Step::Note).await;
            told = building.as_of;
        }
    }

    async fn drop_snapshots(&self) {
        loop {
            let next = |state: &dyn State| {
                let Some(id) = catalog::next_to_drop(state)? else { return Ok(None) };
                Ok(Some((id, Builds::load(state)?.building())))
            };
            let (id, building) = self.until_catalog_has(next).await;
            self.step_everywhere(&building, Step::Drop(id)).await;
            insist(|| self.update_catalog(Update::Dropped(id))).await;
        }
    }

    async fn until_catalog_has<T>(
        &self,
        find: impl Fn(&dyn State) -> Result<Option<T>, Fault>,
    ) -> T {
        let mut changed = self.snapshots.changed.subscribe();
        loop {
            if let Ok(Some(found)) = self.read(CATALOG, |_, state, _| find(state)) {
                return found;
            }
            drop(timeout(LOOK_PERIOD, changed.changed()).await);
        }
    }

    /// Logs `update`, and returns whether it took effect.
    pub(super) async fn update_catalog(&self, update: Update) -> Result<bool, Failure> {
        let output = self.propose(CATALOG, &Command::Catalog(update)).await?;
        self.snapshots.changed.send_replace(());
        Ok(output == Output::IsDone(true))
    }
}
