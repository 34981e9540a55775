//! What the catalog's leader does: it builds what was asked for. All of that is in the catalog, so the
//! next leader carries on.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewater_consensus::Seats;
use tidewater_namespace::shard::snapshots::builds::{Build, Builds, Update};
use tidewater_namespace::shard::{Command, Output};
use tidewater_net::Router;
use tidewater_protocol::snapshot::CATALOG;
use tidewater_protocol::{RpcError, call};
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use super::build;
use super::steps::insist;
use crate::node::Node;

/// How often the leader looks at the catalog unasked.
const LOOK_PERIOD: Duration = Duration::from_secs(1);

/// A build stops pruning everywhere, so it is given up after this long. The largest takes minutes.
const LONGEST_BUILD: Duration = Duration::from_hours(1);

/// How long an outcome waits for its client. It outlasts a failover, and a client that is later begins again.
const OUTCOME_KEPT_FOR: Duration = Duration::from_secs(15);

/// Asks the catalog's leader to log an update, if there is one, and to look at the builds.
#[derive(Serialize, Deserialize)]
pub struct UpdateCatalog(pub Option<Update>);
call!(UpdateCatalog => ());

pub struct Leader {
    node: Arc<Node>,
    woken: Notify,
}

impl Leader {
    pub fn new(node: &Arc<Node>, router: &mut Router) -> Arc<Leader> {
        let leader = Arc::new(Leader { node: node.clone(), woken: Notify::new() });
        router.on(&leader, async |leader: Arc<Leader>, _, UpdateCatalog(update)| {
            leader.node.require_leader(CATALOG.into())?;
            if let Some(update) = update {
                log(&leader.node, update).await?;
            }
            leader.woken.notify_one();
            Ok(())
        });
        leader
    }

    /// Works whenever this node leads the catalog's shard.
    pub async fn run(self: Arc<Self>) {
        let leads = |seats: &Seats| seats.get(&CATALOG.into()).is_some_and(|seat| seat.leading);
        let mut seats = self.node.host.seats();
        while seats.wait_for(leads).await.is_ok() {
            tokio::select! {
                biased;
                _ = seats.wait_for(|seats| !leads(seats)) => {}
                () = self.run_builds() => {}
            }
        }
    }

    /// Keeps one task for each build.
    async fn run_builds(&self) {
        let (node, mut tasks) = (&self.node, BTreeMap::new());
        loop {
            if let Ok(builds) = node.read(CATALOG, |_, state, _| Builds::load(state)) {
                let task_for = |build: Build| {
                    let key = (build.began, builds.restarted);
                    let spawn = || node.env.spawn_owned(see_through(node.clone(), build));
                    (key, tasks.remove(&key).unwrap_or_else(spawn))
                };
                tasks = builds.under_way.into_iter().map(task_for).collect();
            }
            _ = timeout(LOOK_PERIOD, self.woken.notified()).await;
        }
    }
}

async fn see_through(node: Arc<Node>, build: Build) {
    let left = LONGEST_BUILD.saturating_sub(node.now().since(build.began));
    if timeout(left, build::run(&node, &build)).await.is_ok() {
        sleep(OUTCOME_KEPT_FOR).await;
    }
    insist(|| log(&node, Update::Abandon(build.began))).await;
}

/// Logs `update` if this node leads the catalog, and returns whether it took effect.
pub async fn log(node: &Node, update: Update) -> Result<bool, RpcError> {
    Ok(node.propose(CATALOG, &Command::Catalog(update)).await? == Output::IsHeeded(true))
}
