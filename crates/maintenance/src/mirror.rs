//! The worker's copy of the registry's volumes, and of who is silent. It may always be behind.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::RwLock;
use tidewater_protocol::registry::{Changes, VolumeChanges};
use tidewater_protocol::volume::{Geometry, Site, Volume};
use tidewater_protocol::{GroupId, NodeId, NodeKind, RegionId, VolumeId};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use crate::volume_table::{Learned, VolumeTable};
use crate::worker::{Maintenance, Place, TaskError};

/// How often the registry is asked what has changed.
pub const POLL_PERIOD: Duration = Duration::from_millis(250);

/// How often the cluster map and the cluster's time are read again.
pub const MAP_PERIOD: Duration = Duration::from_secs(1);

/// How often the other replicas are asked about the local nodes that one has called silent for as long. A guess.
const APPEAL_PERIOD: Duration = Duration::from_secs(3);

/// The local nodes that one replica has called `silent`, and those of them that others have `heard`.
struct Appeal {
    made: Instant,
    silent: BTreeSet<NodeId>,
    heard: BTreeSet<NodeId>,
}

pub struct VolumeCache {
    node: NodeId,
    state: RwLock<State>,
    caught_up: watch::Sender<bool>,
}

struct State {
    volumes: VolumeTable,
    silent: BTreeSet<NodeId>,
    /// Those of them that are in this region, and that the primary still hears.
    stranded: BTreeSet<NodeId>,
}

impl VolumeCache {
    pub fn new(node: NodeId) -> VolumeCache {
        let (silent, stranded) = Default::default();
        let state = RwLock::new(State { volumes: VolumeTable::new(node), silent, stranded });
        VolumeCache { node, state, caught_up: watch::Sender::new(false) }
    }

    /// Waits until all that some replica had has been read once.
    pub async fn caught_up(&self) {
        _ = self.caught_up.subscribe().wait_for(|&caught_up| caught_up).await;
    }

    /// Waits until the changes up to `version` have been read.
    pub async fn reach(&self, version: u64) {
        while self.version() < version {
            sleep(POLL_PERIOD).await;
        }
    }

    /// The version of the last change that has been read.
    pub fn version(&self) -> u64 {
        self.state.read().volumes.version()
    }

    /// Rises whenever the registry is found to have lost a change to a volume.
    pub fn setbacks(&self) -> u64 {
        self.state.read().volumes.setbacks()
    }

    pub fn volume(&self, id: VolumeId) -> Option<Arc<Volume>> {
        self.state.read().volumes.get(id)
    }

    pub fn site(&self, id: VolumeId, region: RegionId) -> Result<(Geometry, Site), TaskError> {
        let volume = self.volume(id).ok_or(TaskError::NoSite)?;
        Ok((volume.geometry, volume.sites.get(&region).ok_or(TaskError::NoSite)?.clone()))
    }

    /// The places of this node's disks, as successors too, each with its volume.
    pub fn places(&self) -> Vec<(Place, Arc<Volume>)> {
        let state = self.state.read();
        let mut places = Vec::new();
        for volume in state.volumes.own() {
            let holders = volume.sites.values().flat_map(Site::holders);
            for (index, at) in holders.filter(|(_, at)| at.node == self.node) {
                places.push((Place { volume: volume.id, index, disk: at.disk }, volume.clone()));
            }
        }
        places
    }

    pub fn is_silent(&self, node: NodeId) -> bool {
        let state = self.state.read();
        state.silent.contains(&node) && !state.stranded.contains(&node)
    }

    /// Whether `node` runs, but has lost this region's metadata nodes. The primary replaces none of its disks, so they
    /// must be used. But it can be given no work of its own.
    pub fn is_stranded(&self, node: NodeId) -> bool {
        let state = self.state.read();
        state.silent.contains(&node) && state.stranded.contains(&node)
    }

    /// Whether `node` can take its share of the region's work.
    pub fn can_work(&self, node: NodeId) -> bool {
        !self.state.read().silent.contains(&node)
    }

    /// Takes in a reply, and says whether it was the last.
    fn learn(&self, changes: Changes) -> bool {
        let mut state = self.state.write();
        let (is_last, silent) = match state.volumes.learn(&changes) {
            Learned::Nothing => return true,
            learned => (learned == Learned::All, changes.silent),
        };
        // A replica that does not even hear this node is no judge of the others.
        let is_deaf = silent.contains(&self.node);
        state.silent = silent.into_iter().filter(|_| !is_deaf).collect();
        drop(state);
        self.caught_up.send_if_modified(|was| is_last && !std::mem::replace(was, true));
        is_last
    }
}

impl Maintenance {
    /// A replica that misses most of another region may have lost its own route there. Those nodes
    /// then count as silent only if the other replicas here that answer miss them too, and no bytes are arriving from there.
    async fn doubt_silence_abroad(&self, Changes { silent, .. }: &mut Changes) {
        let map = self.client.map();
        let mut doubted = BTreeSet::new();
        for region in map.region_ids().filter(|&region| region != self.region) {
            let nodes = map.nodes_in(region, NodeKind::Storage).map(|(id, _)| id);
            let (missed, heard): (Vec<_>, Vec<_>) = nodes.partition(|id| silent.contains(id));
            if missed.len() > heard.len() && self.link_from(region).is_moving() {
                silent.retain(|node| !missed.contains(node));
            } else if missed.len() > heard.len() {
                doubted.extend(missed);
            }
        }
        let heard = self.heard_by_any_replica(self.region, doubted).await;
        silent.retain(|node| !heard.contains(node));
    }

    /// Those of `nodes` that some replica of the registry in `region` does not call silent.
    async fn heard_by_any_replica(
        &self,
        region: RegionId,
        mut nodes: BTreeSet<NodeId>,
    ) -> BTreeSet<NodeId> {
        if nodes.is_empty() {
            return nodes;
        }
        let map = self.client.map();
        let call = VolumeChanges { after: u64::MAX, takes_edits: false };
        let replicas = map.replicas(GroupId::Registry, region).iter();
        let peers = replicas.filter_map(|&node| self.peer(node).ok());
        let opinions = join_all(peers.map(|peer| peer.call_within(POLL_PERIOD, &call))).await;
        nodes.retain(|node| opinions.iter().flatten().any(|it| !it.silent.contains(node)));
        nodes
    }

    /// A replica may also have lost its link to one node of this region. Some node of a large region is always dead, so the others are seldom asked.
    async fn doubt_silence_here(&self, Changes { silent, .. }: &mut Changes, last: &mut Appeal) {
        if last.made.elapsed() >= APPEAL_PERIOD {
            let map = self.client.map();
            let is_here =
                |node: &NodeId| map.nodes.get(node).is_some_and(|it| it.region == self.region);
            let silent: BTreeSet<_> = silent.iter().copied().filter(is_here).collect();
            let doubted = &silent & &last.silent;
            let heard = self.heard_by_any_replica(self.region, doubted.clone()).await;
            let unheard =
                if map.primary == self.region { BTreeSet::new() } else { &doubted - &heard };
            let stranded = self.heard_by_any_replica(map.primary, unheard).await;
            self.mirror.state.write().stranded = stranded;
            *last = Appeal { made: Instant::now(), silent, heard };
        }
        silent.retain(|node| *node == self.node || !last.heard.contains(node));
    }

    /// Looks at one replica set after another.
    pub async fn shun_laggards(self: Arc<Self>) {
        loop {
            let map = self.client.map();
            sleep(MAP_PERIOD).await;
            for shard in map.shard_of_each_set(self.region) {
                self.client.shun_laggards(shard.into()).await;
                sleep(MAP_PERIOD).await;
            }
        }
    }

    pub async fn follow_registry(self: Arc<Self>) {
        let mut map_read = Instant::now();
        let mut appeal = Appeal { made: map_read, silent: BTreeSet::new(), heard: BTreeSet::new() };
        loop {
            let call = self.mirror.state.read().volumes.next_call();
            match self.client.call_replica(GroupId::Registry, &call).await {
                Ok(mut changes) => {
                    self.doubt_silence_abroad(&mut changes).await;
                    self.doubt_silence_here(&mut changes, &mut appeal).await;
                    if !self.mirror.learn(changes) {
                        continue;
                    }
                }
                Err(_) => self.mirror.state.write().silent.clear(),
            }
            if map_read.elapsed() >= MAP_PERIOD && self.client.refresh_map().await.is_ok() {
                map_read = Instant::now();
            }
            sleep(POLL_PERIOD).await;
        }
    }
}
