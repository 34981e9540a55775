//! How the cluster is, put together from what each metadata node says.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, ready};
use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryStreamExt, stream};
use tidewater_protocol::losses::ListDoubts;
use tidewater_protocol::node::{NodeStatus, ReplicaStatus, Status};
use tidewater_protocol::registry::Heartbeat;
use tidewater_protocol::upkeep::LookForLost;
use tidewater_protocol::volume::{Health, RegionHealth};
use tidewater_protocol::{
    Call, ClusterMap, GroupId, NodeId, NodeKind, RegionId, RpcError, ShardId, Time,
};
use tokio::time::{Instant, sleep};

use crate::copying::Copying;
use crate::divergence::{Statuses, find_diverged};
use crate::{Client, Error, Result};

/// Enough to connect to a node on another continent and ask it.
const TIMEOUT: Duration = Duration::from_millis(1500);

/// For how long the nodes are asked again while none of them answers in that time. A guess.
const TOTAL_TIMEOUT: Duration = Duration::from_secs(6);

/// How many shards' lost files are looked for at once. A guess.
const LOOKS_AT_ONCE: usize = 8;

/// For some shards, the chore that copying must reach, once that is known.
type Goals = BTreeMap<ShardId, Option<u64>>;

/// A file is usually copied within a second or two. This is a guess at what no passing load explains.
pub const OVERDUE_COPY: Duration = Duration::from_secs(60);

/// An intent is usually settled within milliseconds, and within a second or two if a leader dies.
const OVERDUE_INTENT: Duration = Duration::from_secs(10);

const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// A wait for contents lasts at least until every disk that works has sent a heartbeat.
pub(crate) const ALL_DISKS_HEARD: Duration = Heartbeat::PERIOD.saturating_mul(3);

/// What the nodes that answered in time said.
#[derive(Debug, Clone)]
pub struct ClusterStatus {
    /// The cluster map.
    pub map: Arc<ClusterMap>,
    /// The metadata nodes of all regions, without those that did not answer.
    pub nodes: BTreeMap<NodeId, NodeStatus>,
    /// The nodes outside the primary that have applied what the primary no longer has, and in which
    /// groups. It has been rolled back, so their trees differ from its own.
    pub diverged: BTreeMap<NodeId, Vec<GroupId>>,
    /// The storage of each region. Empty if the registry did not answer.
    pub storage: Vec<RegionHealth>,
}

impl Client {
    /// How much room this region's storage has.
    pub async fn space(&self) -> Result<RegionHealth> {
        let regions = self.call_replica(GroupId::Registry, &Health).await?;
        Ok(regions.get(index(self.region())).cloned().unwrap_or_default())
    }

    /// Asks every metadata node of every region how it is.
    pub async fn status(&self) -> Result<ClusterStatus> {
        let map = self.map();
        let began = Instant::now();
        let (nodes, storage) = loop {
            let metadata = map.members().filter(|(_, node)| node.kind == NodeKind::Meta);
            let asked = self.ask_status(&map, metadata.map(|(&id, _)| id));
            let (nodes, storage) = tokio::join!(asked, self.ask_health(&map));
            if !nodes.is_empty() {
                break (nodes, storage);
            }
            // When all are silent at once, it may be the caller that was held up.
            if began.elapsed() >= TOTAL_TIMEOUT.min(self.timeout) {
                return Err(Error::RetryLater(RpcError::Unreachable));
            }
            sleep(POLL_INTERVAL).await;
        };
        let mut diverged = find_diverged(&map, &nodes, &nodes);
        if !diverged.is_empty() {
            // A learner that answered later than the voters may simply have had more time.
            let is_primary = |id: &NodeId| map.nodes[id].region == map.primary;
            let later = self.ask_status(&map, nodes.keys().copied().filter(is_primary)).await;
            diverged = find_diverged(&map, &nodes, &later);
        }
        Ok(ClusterStatus { map, nodes, diverged, storage })
    }

    /// From afar, a region whose storage nodes are all dead looks like one that is cut off. So each
    /// region speaks for itself, if it can be reached.
    async fn ask_health(&self, map: &ClusterMap) -> Vec<RegionHealth> {
        let impatient = self.with_timeout(TIMEOUT.min(self.timeout));
        let others = map.region_ids().filter(|&region| region != self.region());
        let others = others.map(async |region| {
            let replicas = map.replicas(GroupId::Registry, region).iter();
            let asked =
                replicas.map(|&id| self.ask(map, id, &Health)).collect::<FuturesUnordered<_>>();
            let regions = asked.filter_map(ready).next().await?;
            Some((index(region), regions.get(index(region))?.clone()))
        });
        let here = impatient.call_replica(GroupId::Registry, &Health);
        let (regions, others) = tokio::join!(here, join_all(others));
        let mut regions = regions.unwrap_or_default();
        for (at, health) in others.into_iter().flatten() {
            regions.get_mut(at).into_iter().for_each(|seen| *seen = health.clone());
        }
        regions
    }

    async fn ask_status(&self, map: &ClusterMap, nodes: impl Iterator<Item = NodeId>) -> Statuses {
        let asked = nodes.map(async |id| Some((id, self.ask(map, id, &Status).await?)));
        join_all(asked).await.into_iter().flatten().collect()
    }

    pub(crate) async fn ask<C: Call>(
        &self,
        map: &ClusterMap,
        id: NodeId,
        call: &C,
    ) -> Option<C::Reply> {
        let peer = self.peers().node(id, &map.nodes[&id].address);
        peer.call_unless_dead(TIMEOUT.min(self.timeout), call).await.ok()
    }

    /// Like [`Client::sync`], and also waits until the contents of the files that the primary had
    /// at the call are in this region. It gives up once no bytes of theirs have arrived for the whole timeout.
    ///
    /// It leaves out the files that a policy keeps elsewhere. It does not wait for a file that no region has any more: see [`ClusterStatus::lost_files`].
    pub async fn sync_contents(&self) -> Result<Time> {
        let began = Instant::now();
        // On a full link the copying itself holds up the tree.
        let mut copying = Copying::new(vec![self.region()], self.now(), self.timeout);
        let time = loop {
            match self.sync().await {
                Err(Error::RetryLater(_)) if copying.goes_on(self).await => {
                    sleep(POLL_INTERVAL).await
                }
                synced => break synced?,
            }
        };
        crate::Policies::of(self).until_queued(time).await?;
        let mut goals: Goals = self.map().shards.all().map(|id| (id, None)).collect();
        let mut may_be_back = true;
        loop {
            goals = self.until_copied(goals, time).await?;
            if goals.is_empty() || !may_be_back {
                return self.until_disks_are_sound(began).await.map(|()| time);
            }
            // They may have been called lost before a disk or a region came back.
            let looks = stream::iter(Vec::from_iter(goals.keys().copied()))
                .map(|it| self.look_for_lost(it));
            let found: Vec<_> = looks.buffer_unordered(LOOKS_AT_ONCE).try_collect().await?;
            may_be_back = found.contains(&true);
            self.sync().await?;
        }
    }

    /// Has a storage node look for each file of `shard` that this region has called lost, and says whether it found any.
    async fn look_for_lost(&self, shard: ShardId) -> Result<bool> {
        let map = self.map();
        let nodes = Vec::from_iter(map.nodes_in(self.region(), NodeKind::Storage));
        let (mut next, mut any_found, mut progressed) = (Some(0), false, Instant::now());
        let mut turn = usize::from(shard.0);
        while let Some((from, &(id, node))) = next.zip(nodes.get(turn % nodes.len().max(1))) {
            let call = LookForLost { shard, from, map_version: map.version };
            match self.peers().node(id, &node.address).call_within(self.timeout / 2, &call).await {
                Ok(looked) => {
                    (next, any_found, progressed) =
                        (looked.next, any_found || looked.any_found, Instant::now())
                }
                Err(failure) if progressed.elapsed() > self.timeout => {
                    return Err(Error::RetryLater(failure));
                }
                Err(_) => {
                    turn += 1;
                    sleep(POLL_INTERVAL).await;
                }
            }
        }
        Ok(any_found)
    }

    /// Waits until copying has reached the `goals`, and returns those of the shards that have files which were passed over as lost.
    async fn until_copied(&self, mut goals: Goals, born_by: Time) -> Result<Goals> {
        let (mut least_left, mut with_lost) = (u64::MAX, Goals::new());
        let mut copying = Copying::new(vec![self.region()], born_by, self.timeout);
        loop {
            let (status, mut left) = (self.status().await?, 0);
            goals.retain(|&shard, goal| {
                let Some(replica) = status.newest_in(shard, self.region()) else { return true };
                let (reached, goal) =
                    (replica.uncopied.start, *goal.get_or_insert(replica.uncopied.end));
                if replica.lost_files > 0 {
                    with_lost.insert(shard, Some(goal));
                }
                left += goal.saturating_sub(reached);
                reached < goal
            });
            let is_map_old = status.nodes.values().any(|it| it.map_version > self.map().version);
            if !with_lost.is_empty() && is_map_old {
                self.refresh_map().await?;
            } else if goals.is_empty() {
                return Ok(with_lost);
            }
            if left < least_left {
                least_left = left;
                copying.note_progress();
            }
            if copying.has_stalled(self).await {
                return Err(Error::RetryLater(RpcError::Behind));
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Waits until the disks, heard `since` then, are known still to have what this region was given.
    async fn until_disks_are_sound(&self, since: Instant) -> Result<()> {
        let (mut least_left, mut progressed) = (u32::MAX, Instant::now());
        loop {
            let call =
                ListDoubts { heard_within: since.elapsed(), away: BTreeMap::new(), margin: 0 };
            let doubts = self.call_replica(GroupId::Registry, &call).await?;
            match doubts.get(&self.region()).map_or(u32::MAX, |doubts| doubts.volume_count) {
                0 => return Ok(()),
                left if left < least_left => (least_left, progressed) = (left, Instant::now()),
                _ if progressed.elapsed() > self.timeout.max(ALL_DISKS_HEARD) => {
                    return Err(Error::RetryLater(RpcError::Unreadable));
                }
                _ => {}
            }
            sleep(POLL_INTERVAL).await;
        }
    }
}

impl ClusterStatus {
    /// The leader of `group` in the latest term that any node has seen.
    pub fn leader(&self, group: GroupId) -> Option<NodeId> {
        self.replicas(group).map(|replica| (replica.term, replica.leader)).max()?.1
    }

    /// The newest setting of `--trust-marks` that any node has stored.
    pub fn trust(&self) -> tidewater_protocol::node::Trust {
        self.nodes.values().map(|node| node.high_water.trust).max().unwrap_or_default()
    }

    /// Whether a node that answers takes no part in some group, while most of its replica set do: it hears
    /// no leader, or the leader has not heard it for seconds.
    pub fn is_out_of_touch(&self, id: NodeId) -> bool {
        let (Some(said), Some(node)) = (self.nodes.get(&id), self.map.nodes.get(&id)) else {
            return false;
        };
        let replica =
            |node, group| self.nodes.get(node)?.replicas.iter().find(|it| it.group == group);
        said.replicas.iter().any(|own| {
            let set = self.map.replicas(own.group, node.region);
            let is_led = |node| replica(node, own.group).is_some_and(|it| it.leader.is_some());
            let is_left_out = match &own.leader {
                Some(leader) => {
                    replica(leader, own.group).is_some_and(|it| it.unheard.contains(&id))
                }
                None => true,
            };
            is_left_out
                && set.contains(&id)
                && 2 * set.iter().filter(|&it| is_led(it)).count() > set.len()
        })
    }

    /// The oldest intent's age and shard, if it has locked a name for worryingly long.
    pub fn overdue_intent(&self) -> Option<(Duration, GroupId)> {
        let ages = self.nodes.iter().flat_map(|(&id, node)| {
            let led = node.replicas.iter().filter(move |replica| replica.leader == Some(id));
            led.filter_map(|it| Some((node.clock.since(it.oldest_intent?), it.group)))
        });
        ages.max().filter(|&(age, _)| age > OVERDUE_INTENT)
    }

    /// Whether each replica set of the region has a node that can read at the tide mark.
    pub fn serves_reads(&self, region: RegionId) -> bool {
        let serves = |node| self.nodes.get(node).is_some_and(|it| it.serves_reads);
        self.map.sets(region).iter().all(|set| set.iter().any(serves))
    }

    /// How far the region's tide mark is behind the present, by the node that has heard of it last.
    pub fn lag(&self, region: RegionId) -> Option<Duration> {
        // After a cut a node's clock is as old as its mark, until both catch up. The nodes all
        // answered within `TIMEOUT`, so a clock that is further behind the primary's is not the present.
        let is_primary = |id: &NodeId| self.map.nodes[id].region == self.map.primary;
        let clocks = self.nodes.iter().filter(|(id, _)| is_primary(id)).map(|(_, node)| node.clock);
        let present = clocks.max().unwrap_or_default();
        let current = self.nodes.values().filter(|node| present.since(node.clock) <= TIMEOUT);
        current.filter_map(|node| node.lag(region)).min()
    }

    /// The bytes of files that have yet to be copied to the region.
    pub fn backlog_bytes(&self, region: RegionId) -> u64 {
        let backlog = |shard| {
            let newest = self.replicas(GroupId::Shard(shard)).max_by_key(|replica| replica.time)?;
            newest.backlog_bytes.get(index(region))
        };
        self.map.shards.all().filter_map(backlog).copied().fold(0, u64::saturating_add)
    }

    /// For how long the oldest file has waited to be copied to the region, if that is worryingly long.
    pub fn overdue_copy(&self, region: RegionId) -> Option<Duration> {
        let oldest = |shard| self.replicas_in(shard, region).max_by_key(|it| it.time)?.oldest_copy;
        let oldest = self.map.shards.all().filter_map(oldest).min()?;
        let now = self.nodes.values().map(|node| node.clock).max()?;
        Some(now.since(oldest)).filter(|&age| age >= OVERDUE_COPY)
    }

    /// How many files the region cannot copy, because no region has their blocks.
    pub fn lost_files(&self, region: RegionId) -> u64 {
        self.latest_replicas(region).map(|it| it.lost_files).fold(0, u64::saturating_add)
    }

    /// How many files that are listed or restorable cannot be read whole, because a replica set has lost writes.
    pub fn broken_files(&self) -> u64 {
        let replicas = self.latest_replicas(self.map.primary);
        replicas.map(|it| it.broken_files).fold(0, u64::saturating_add)
    }

    /// Whether the pass that follows a `vouch` has yet to end.
    pub fn is_being_mended(&self) -> bool {
        self.latest_replicas(self.map.primary).any(|it| it.is_being_mended)
    }

    /// One for each shard that has any in the region.
    fn latest_replicas(&self, region: RegionId) -> impl Iterator<Item = &ReplicaStatus> {
        let latest = move |shard| self.replicas_in(shard, region).max_by_key(|it| it.time);
        self.map.shards.all().filter_map(latest)
    }

    fn replicas_in(
        &self,
        shard: ShardId,
        region: RegionId,
    ) -> impl Iterator<Item = &ReplicaStatus> {
        let set = self.map.replicas(shard.into(), region);
        let all = set.iter().filter_map(|id| self.nodes.get(id)).flat_map(|node| &node.replicas);
        all.filter(move |replica| replica.group == shard.into())
    }

    /// The chores of `shard` that `region` has not finished copying, by a majority of its replicas
    /// there. One of those has what the region has caught up with.
    pub(crate) fn newest_in(&self, shard: ShardId, region: RegionId) -> Option<&ReplicaStatus> {
        let set = self.map.replicas(shard.into(), region);
        let heard: Vec<_> = self.replicas_in(shard, region).collect();
        let newest = heard.iter().max_by_key(|replica| replica.time)?;
        (heard.len() > set.len() / 2).then_some(*newest)
    }

    /// How many of the region's volumes have lost a disk.
    pub fn degraded_volumes(&self, region: RegionId) -> Option<u32> {
        self.storage.get(index(region)).map(|health| health.degraded_volumes)
    }

    /// What the nodes said of their replicas of `group`.
    pub fn replicas(&self, group: GroupId) -> impl Iterator<Item = &ReplicaStatus> {
        let all = self.nodes.values().flat_map(|node| &node.replicas);
        all.filter(move |replica| replica.group == group)
    }
}

fn index(region: RegionId) -> usize {
    usize::from(region.0)
}
