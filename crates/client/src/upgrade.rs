//! What the servers run, and getting them ready for a higher format level. `protocol::upgrade` has the argument.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use tidewater_protocol::format::Level;
use tidewater_protocol::upgrade::{GetRelease, Installed, MarkLevel};
use tidewater_protocol::{Call, ClusterMap, NodeId, RegionId, RegionState, RpcError};
use tokio::time::{Instant, sleep};

use crate::Client;
use crate::retry::deadline_after;

/// Enough to connect to a node on another continent and ask it.
const TIMEOUT: Duration = Duration::from_millis(1500);

/// Nodes are dialled this far apart, so that of thousands none times out behind the others' handshakes.
const DIAL_INTERVAL: Duration = Duration::from_millis(2);

/// Between two calls to a node that has not done its part. A guess.
const RETRY_PAUSE: Duration = Duration::from_millis(200);

/// What each server that answered runs.
pub type Releases = BTreeMap<NodeId, Installed>;

/// Why an upgrade cannot be finalized.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Obstacle {
    /// These servers know a later level than this program.
    Newer(Vec<NodeId>),
    /// These do not know its level.
    Older(Vec<NodeId>),
    /// This region's servers are still in the map, and cannot be asked.
    Lost(RegionId),
    /// These do not answer.
    Silent(Vec<NodeId>),
    /// This one has not marked its data, for that reason. Only after this obstacle may others have.
    Unmarked(NodeId, String),
}

/// The servers of one map.
pub struct Servers<'a> {
    client: &'a Client,
    map: &'a ClusterMap,
}

impl<'a> Servers<'a> {
    /// They are asked through `client`.
    pub fn new(client: &'a Client, map: &'a ClusterMap) -> Servers<'a> {
        Servers { client, map }
    }

    /// Asks each of them once.
    pub async fn releases(&self) -> Releases {
        let answers = self.ask(|_| true, &GetRelease).await;
        answers.into_iter().filter_map(|(id, it)| Some((id, it.ok()?))).collect()
    }

    /// Has every server mark its data with this program's level, if all know it, and returns that level. The successor
    /// of this very map may then have it. There is none if the map has it already.
    pub async fn mark(&self) -> Result<Option<Level>, Obstacle> {
        let (level, deadline) =
            (self.client.env().release().newest, deadline_after(self.client.timeout));
        let mut releases = Releases::new();
        loop {
            releases.extend(self.releases().await);
            match self.check(level, &releases) {
                Err(Obstacle::Silent(_)) if Instant::now() < deadline => sleep(RETRY_PAUSE).await,
                verdict => break verdict?,
            }
        }
        if self.map.level >= level {
            return Ok(None);
        }
        let deadline = deadline_after(self.client.timeout);
        loop {
            let mut obstacle = None;
            for (id, reply) in self.ask(|id| releases.contains_key(id), &MarkLevel(level)).await {
                match reply.unwrap_or_else(|failure| Err(failure.to_string())) {
                    Ok(()) => _ = releases.remove(&id),
                    Err(reason) => obstacle = Some(Obstacle::Unmarked(id, reason)),
                }
            }
            match obstacle {
                None => return Ok(Some(level)),
                Some(obstacle) if Instant::now() >= deadline => return Err(obstacle),
                Some(_) => sleep(RETRY_PAUSE).await,
            }
        }
    }

    fn check(&self, level: Level, releases: &Releases) -> Result<(), Obstacle> {
        let refuse = |obstacle: fn(_) -> _, is_in_the_way: &dyn Fn(Option<Level>) -> bool| {
            let newest = |id: &NodeId| releases.get(id).map(|it| it.release.newest);
            let nodes = self.map.nodes.keys().copied().filter(|id| is_in_the_way(newest(id)));
            let nodes = Vec::from_iter(nodes);
            if nodes.is_empty() { Ok(()) } else { Err(obstacle(nodes)) }
        };
        refuse(Obstacle::Newer, &|newest| newest > Some(level))?;
        if self.map.level >= level {
            return Ok(());
        }
        refuse(Obstacle::Older, &|newest| newest.is_some_and(|it| it < level))?;
        match self.map.all_region_ids().find(|&it| self.map.region_state(it) == RegionState::Lost) {
            Some(lost) => Err(Obstacle::Lost(lost)),
            None => refuse(Obstacle::Silent, &|newest| newest.is_none()),
        }
    }

    async fn ask<C: Call>(
        &self,
        is_asked: impl Fn(&NodeId) -> bool,
        call: &C,
    ) -> Vec<(NodeId, Result<C::Reply, RpcError>)> {
        let mut turns = BTreeMap::<RegionId, u32>::new();
        let calls = self.map.members().filter(|(id, _)| is_asked(id)).map(|(&id, node)| {
            let turn = *turns.entry(node.region).and_modify(|turn| *turn += 1).or_default();
            async move {
                sleep(DIAL_INTERVAL * turn).await;
                let peer = self.client.peers().node(id, &node.address);
                (id, peer.call_within(TIMEOUT.min(self.client.timeout), call).await)
            }
        });
        join_all(calls).await
    }
}
