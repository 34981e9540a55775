//! A whole cluster in a simulated world, and the record of what its clients were told.

mod agreement;
mod caller;
mod meta;
mod node;
mod observer;
mod port_caller;
mod shape;
mod storage;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidewater_consensus::memory::MemoryDisks;
use tidewater_maintenance::NewDisks;
use tidewater_protocol::node::{SetMap, SetTrust, Trust};
use tidewater_protocol::transition::GoAlone;
use tidewater_protocol::volume::Health;
use tidewater_protocol::{ClusterId, ClusterMap, GroupId, NodeId, NodeKind, RegionId};
use tokio::time::sleep;

pub use self::caller::Caller;
use self::meta::MetaServer;
pub use self::node::{Node, Program};
pub use self::observer::{Observer, Survey};
pub use self::port_caller::PortCaller;
pub use self::shape::{Shape, add_node};
use self::storage::StorageServer;
use crate::check::{self, Violation};
use crate::history::{Outcome, Record};
use crate::sim::{Detail, Files, Report, World};

/// How long a cluster gets to do anything, once no fault is in its way.
pub const TIMEOUT: Duration = Duration::from_secs(120);

/// For how long after the last fault a region may still refuse writes, since its nodes have yet to
/// hear from the primary again. They may have to give up a connection first, which takes two seconds.
pub const REFUSALS_END: Duration = Duration::from_secs(3);

/// Twice what a healthy region lags by, with the longest round trip and the slowest disks of any shape.
const USUAL_LAG: Duration = Duration::from_secs(1);

const REFUSAL_PAUSE: Duration = Duration::from_millis(50);

/// Servers, an observer, and any number of clients.
pub struct Cluster {
    /// The world that it is in.
    pub world: World,
    /// What it was founded as.
    pub shape: Shape,
    /// Reaches every node, whatever the faults.
    pub observer: Observer,
    map: Mutex<ClusterMap>,
    nodes: Mutex<BTreeMap<NodeId, Node>>,
    meta_disks: Mutex<BTreeMap<NodeId, MemoryDisks>>,
    storage_disks: Mutex<BTreeMap<NodeId, Vec<Files>>>,
    new_disks: Mutex<BTreeMap<NodeId, Arc<Mutex<NewDisks>>>>,
    history: Mutex<Vec<Record>>,
}

impl Cluster {
    /// Runs `scenario` on a new cluster, and then [`Cluster::verify`].
    pub fn run(
        seed: u64,
        shape: Shape,
        scenario: impl AsyncFnOnce(&Cluster) -> Result<(), Violation>,
    ) -> Report {
        World::run(seed, Detail::from_environment(), async |world| {
            let cluster = Cluster::found(world, shape).await?;
            scenario(&cluster).await?;
            cluster.verify().await
        })
    }

    /// Starts every node, and waits until all are ready.
    pub async fn found(world: World, shape: Shape) -> Result<Cluster, Violation> {
        let cluster = Cluster::start(world, shape);
        cluster.until_caught_up().await?;
        cluster.until_storage_is_whole().await?;
        Ok(cluster)
    }

    /// Starts every node.
    pub fn start(world: World, shape: Shape) -> Cluster {
        world.note(format_args!("{shape:?}"));
        // The cluster's id decides the shard of each path, which should differ from seed to seed.
        let map = ClusterMap { cluster: ClusterId(world.seed()), ..shape.map() };
        let (observer, map) = (Observer::new(&world), Mutex::new(map));
        let (nodes, meta_disks, storage_disks, new_disks, history) = Default::default();
        let cluster = Cluster {
            world,
            shape,
            observer,
            map,
            nodes,
            meta_disks,
            storage_disks,
            new_disks,
            history,
        };
        cluster.start_new_nodes(&cluster.map());
        cluster
    }

    /// The newest map.
    pub fn map(&self) -> ClusterMap {
        self.map.lock().clone()
    }

    /// One node, which may have left the map.
    pub fn node(&self, id: NodeId) -> Node {
        self.nodes.lock()[&id].clone()
    }

    /// The nodes of one kind in one region.
    pub fn nodes(&self, region: RegionId, kind: NodeKind) -> Vec<Node> {
        self.map().nodes_in(region, kind).map(|(id, _)| self.node(id)).collect()
    }

    /// The nodes that vote in `group`.
    pub fn voters(&self, group: GroupId) -> Vec<Node> {
        let map = self.map();
        map.replicas(group, map.primary).iter().map(|&id| self.node(id)).collect()
    }

    /// The disks of a metadata node.
    pub fn meta_disks(&self, id: NodeId) -> MemoryDisks {
        self.meta_disks.lock()[&id].clone()
    }

    /// The disks of a storage node.
    pub fn storage_disks(&self, id: NodeId) -> Vec<Files> {
        self.storage_disks.lock()[&id].clone()
    }

    /// Whether a storage node's next starts are an operator's who accepts its empty disks. At first they are.
    pub fn set_accepts_new_disks(&self, id: NodeId, accepts: bool) {
        *self.new_disks.lock()[&id].lock() =
            if accepts { NewDisks::Accepted } else { NewDisks::Wait };
    }

    /// Every call that has ended so far.
    pub fn history(&self) -> Vec<Record> {
        self.history.lock().clone()
    }

    /// Asks every metadata node how it is.
    pub async fn survey(&self) -> Survey {
        self.observer.survey(self.map()).await
    }

    /// Surveys the nodes until `condition` has a value.
    pub async fn until<T>(
        &self,
        condition: impl Fn(&Survey) -> Result<T, String>,
    ) -> Result<T, Violation> {
        self.world.until(TIMEOUT, async || condition(&self.survey().await)).await
    }

    /// Waits until the group has a leader that is running.
    pub async fn leader(&self, group: GroupId) -> Result<Node, Violation> {
        self.until(|survey| {
            let leader = survey.leader(group).map(|id| self.node(id));
            leader.filter(|node| node.machine.is_running()).ok_or(format!("{group} has no leader"))
        })
        .await
    }

    /// Gives each metadata node of `region` the operator's word that no other region is being promoted.
    pub async fn go_alone(&self, region: RegionId) -> Result<(), Violation> {
        for node in self.nodes(region, NodeKind::Meta) {
            self.observer.call(node.machine.name(), &GoAlone).await.map_err(Violation::of)?;
        }
        Ok(())
    }

    /// Starts the nodes that `map` adds, and has the registry take it as the next version.
    pub async fn set_map(&self, mut map: ClusterMap) -> Result<(), Violation> {
        map.version += 1;
        self.world.note(format_args!("map {} has {:?}", map.version, map.regions));
        self.start_new_nodes(&map);
        let offer = async || {
            let survey = self.survey().await;
            if ClusterMap::ordinal(survey.map_version()) == ClusterMap::ordinal(map.version) {
                return Ok(());
            }
            // The registry may have raised the upper digits of an earlier change's version.
            let map = ClusterMap { version: map.version_in(survey.map_version()), ..map.clone() };
            let leader = self.node(survey.leader(GroupId::Registry).ok_or("no registry")?);
            let reply = self.observer.call(leader.machine.name(), &SetMap(map)).await;
            let verdict = reply.map_err(|failure| format!("the map was not taken: {failure}"))?;
            verdict.map_err(|refusal| refusal.to_string())
        };
        self.world.until(TIMEOUT, offer).await?;
        *self.map.lock() = map;
        Ok(())
    }

    /// Goes by a map that the nodes have come to by other means than [`Cluster::set_map`].
    pub fn follow(&self, map: &ClusterMap) {
        self.observer.env.observe_epoch(map.epoch);
        self.map.lock().clone_from(map);
    }

    /// Changes the record of calls, where a promotion has given some of them up.
    pub fn amend_history(&self, amend: impl FnOnce(&mut Vec<Record>)) {
        amend(&mut self.history.lock());
    }

    /// Does what `admin set --trust-marks` does, and waits until every metadata node has stored it.
    pub async fn trust_marks(&self, is_on: bool) -> Result<(), Violation> {
        self.world.note(format_args!("trust in marks: {is_on}"));
        let tell_all = async || {
            let trust = Trust { version: self.survey().await.trust().version + 1, is_on };
            for node in self.map().nodes.values().filter(|node| node.kind == NodeKind::Meta) {
                if self.observer.call(&node.address, &SetTrust(trust)).await != Ok(trust) {
                    return Err(format!("{} has not stored {trust:?}", node.name));
                }
            }
            Ok(())
        };
        self.world.until(TIMEOUT, tell_all).await
    }

    /// Waits until every node has all that any has now.
    pub async fn until_caught_up(&self) -> Result<(), Violation> {
        let now = self.survey().await;
        self.until(|survey| survey.all_have_caught_up(&now)).await
    }

    /// The same, and until every region shows the present. A region that takes one snapshot after
    /// another reaches each old state in the end, but never the present.
    pub async fn until_regions_keep_up(&self) -> Result<(), Violation> {
        self.until_caught_up().await?;
        self.until(|survey| survey.all_regions_lag_less_than(USUAL_LAG)).await
    }

    /// Waits until every node has all that any has now, and nothing is pending.
    pub async fn until_at_rest(&self) -> Result<(), Violation> {
        let now = self.survey().await;
        self.until(|survey| survey.all_have_caught_up(&now).and(survey.is_settled())).await
    }

    /// Waits until something is pending.
    pub async fn until_a_transaction_has_begun(&self) -> Result<(), Violation> {
        self.until(|survey| survey.is_settled().err().map(drop).ok_or("all is settled".into()))
            .await
    }

    /// Waits until each region that has storage nodes can take files, and has no degraded volume.
    pub async fn until_storage_is_whole(&self) -> Result<(), Violation> {
        let map = self.map();
        for region in map.region_ids() {
            let registry = &map.nodes[&map.replicas(GroupId::Registry, region)[0]].address;
            let is_whole = async || {
                let all =
                    self.observer.call(registry, &Health).await.map_err(|it| it.to_string())?;
                let health = &all[usize::from(region.0)];
                let is_whole = health.ready && health.degraded_volumes == 0;
                is_whole.then_some(()).ok_or_else(|| format!("region {region} has {health:?}"))
            };
            if map.nodes_in(region, NodeKind::Storage).next().is_some() {
                self.world.until(TIMEOUT, is_whole).await?;
            }
        }
        Ok(())
    }

    /// What must hold once all faults are over: the cluster comes to rest, each region takes a write
    /// and shows every file, the checkers accept the whole history, and all replicas agree.
    pub async fn verify(&self) -> Result<(), Violation> {
        self.world.note("verifying");
        let healed = self.world.now();
        self.until_at_rest().await?;
        self.until_storage_is_whole().await?;
        for region in self.map().region_ids() {
            let caller = self.caller(region).await?;
            self.write_again(&caller, healed).await?;
            self.read_everything(&caller).await?;
        }
        self.until_at_rest().await?;
        let history = self.history();
        check::all(&history)?;
        self.replicas_agree(history.iter().filter_map(Record::time).max().unwrap_or_default()).await
    }

    /// Makes a directory. The only failure that is excused is a refusal outside the primary, within
    /// [`REFUSALS_END`] of `healed`. Since the name stays the same, a refusal must have changed nothing.
    async fn write_again(&self, caller: &Caller<'_>, healed: Duration) -> Result<(), Violation> {
        let region = caller.machine.region();
        loop {
            let write = caller.call(format!("mkdir /healed-{region}")).await;
            if write.is_applied() {
                return Ok(());
            }
            let may_refuse = region != self.map().primary && write.ended <= healed + REFUSALS_END;
            if !may_refuse || write.outcome != Outcome::Refused {
                return Err(Violation(format!("this should have succeeded:\n  {write}")));
            }
            sleep(REFUSAL_PAUSE).await;
        }
    }

    /// Ends only once a listing has been read through without a miss. A write whose client gave up may
    /// still be on its way, and take an entry from under the reader. So each such write allows one more
    /// try. The miss stays in the history, where the checkers must explain it like any other answer.
    async fn read_everything(&self, caller: &Caller<'_>) -> Result<(), Violation> {
        let mut spare_tries =
            self.history().iter().filter(|it| it.outcome == Outcome::Unknown).count();
        while let Some(miss) = caller.first_unreadable().await? {
            if spare_tries == 0 || miss.result().is_none() {
                return Err(Violation(format!("this should have succeeded:\n  {miss}")));
            }
            spare_tries -= 1;
        }
        Ok(())
    }

    fn start_new_nodes(&self, map: &ClusterMap) {
        for (&id, entry) in &map.nodes {
            if !self.nodes.lock().contains_key(&id) {
                let machine = self.world.add_machine(&entry.address, entry.region);
                machine.set_disk_latency(self.shape.disk_latency_ms.clone());
                let node = Node::new(id, entry.role(id), machine, self.program(id, map));
                node.start();
                self.nodes.lock().insert(id, node);
            }
        }
    }

    fn program(&self, id: NodeId, map: &ClusterMap) -> Arc<dyn Program> {
        if map.nodes[&id].kind == NodeKind::Storage {
            let new_disk = |_| Files::new(self.world.draw(0..=u64::MAX));
            let disks: Vec<_> = (0..self.shape.disks).map(new_disk).collect();
            self.storage_disks.lock().insert(id, disks.clone());
            let disk_bytes = self.shape.disk_bytes;
            let new_disks = Arc::new(Mutex::new(NewDisks::Accepted));
            self.new_disks.lock().insert(id, new_disks.clone());
            let keep_erased = self.shape.keep_erased.get(&map.nodes[&id].region).copied();
            let map = map.clone();
            return Arc::new(StorageServer { id, map, disks, disk_bytes, keep_erased, new_disks });
        }
        let disks = self.meta_disks.lock().entry(id).or_default().clone();
        disks.set_slow(self.shape.slow_reads);
        self.shape.log_bytes.into_iter().for_each(|size| disks.set_log_bytes(size));
        let (listen, limits) = (map.nodes[&id].address.clone(), self.shape.limits);
        let (map, contacts) = (map.clone(), Vec::new());
        let config =
            tidewater_metadata::Config { node: id, listen, map, contacts, data_dir: None, limits };
        Arc::new(MetaServer { config, disks })
    }
}
