//! The cluster map: which nodes there are, and which of them hold which groups.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::codec::{Added, Since};
use crate::format::{Level, TooOld};
use crate::rack::check_rack;
use crate::registry::StoragePolicy;
use crate::shard_sets::IN_TURN;
use crate::{
    ClusterId, GroupId, NodeId, PrimaryEpoch, RegionId, Role, Serial, ShardCount, ShardId,
    ShardSets, Time,
};

/// The shape of a cluster. The registry keeps it; everyone else caches it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterMap {
    /// The cluster.
    pub cluster: ClusterId,
    /// Rises with each change, as a rule by one: see [`ClusterMap::version_in`]. The map that a cluster is
    /// founded with has version 1.
    pub version: u64,
    /// How many shards there are.
    pub shards: ShardCount,
    /// How long removed and replaced files are kept.
    pub retention: Duration,
    /// When disks are given up and blocks are checked.
    pub care: StoragePolicy,
    /// The regions, by their ids.
    pub regions: Vec<Region>,
    /// Every node.
    pub nodes: BTreeMap<NodeId, Node>,
    /// The credentials that nobody may accept. None ever leaves this set.
    pub revoked: BTreeSet<Serial>,
    /// The region whose metadata nodes vote.
    #[serde(default, with = "Added::<180>")]
    pub primary: RegionId,
    /// How often that has changed.
    #[serde(default, with = "Added::<181>")]
    pub epoch: PrimaryEpoch,
    /// What the cluster may store. Beyond [`Level::BASE`] only `admin finalize` raises it, and nothing lowers it.
    #[serde(default, with = "Added::<4300>")]
    pub level: Level,
    /// When it rose to level 2, unless it was founded there. It is [`Time::MAX`] until the registry has logged that.
    #[serde(default, with = "Added::<4302>")]
    pub upgraded_at: Option<Since<2, Time>>,
}

/// One region.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Region {
    /// What people call it.
    pub name: String,
    /// Its metadata nodes, in replica sets. The members of a set all hold the same groups.
    pub sets: Vec<Vec<NodeId>>,
    /// Whether it is still part of the cluster.
    pub state: RegionState,
    /// The sets that are to replace `sets`, or none. Their nodes follow the groups that they will hold
    /// as learners, and nobody reads from them yet.
    #[serde(default)]
    pub next_sets: Vec<Vec<NodeId>>,
    /// Unless the shards are dealt out in turn. [`ClusterMap::replace_sets`] keeps it.
    #[serde(default, with = "Added::<7600>")]
    shard_sets: Option<Since<2, ShardSets>>,
}

/// How far a region is on its way out of the cluster.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum RegionState {
    /// It is not.
    #[default]
    Active,
    /// It takes no more writes, so that the others can copy all that it has. This can be undone.
    Retiring,
    /// It has no nodes, and nothing waits for it. It stays in the map because files name their
    /// origin by its position.
    Retired,
    /// An operator has promoted another region without it. Its nodes stay in the map and its chores go on being queued,
    /// so that it can rejoin. Until then nobody talks to it, waits for it or counts its copies.
    Lost,
}

impl RegionState {
    /// Whether the region follows the logs and keeps copies.
    pub fn takes_part(self) -> bool {
        matches!(self, RegionState::Active | RegionState::Retiring)
    }
}

impl Region {
    /// An active region.
    pub fn new(name: impl Into<String>, sets: Vec<Vec<NodeId>>) -> Region {
        let (state, next_sets, shard_sets) = Default::default();
        Region { name: name.into(), sets, state, next_sets, shard_sets }
    }

    /// Which of its sets holds each shard.
    pub fn shard_sets(&self) -> &ShardSets {
        self.shard_sets.as_deref().unwrap_or(&IN_TURN)
    }
}

/// One server process.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Node {
    /// What people call it.
    pub name: String,
    /// Where it is.
    pub region: RegionId,
    /// What it does.
    pub kind: NodeKind,
    /// The host and port that it is reached at.
    pub address: String,
    /// The name that it shares with the nodes of its region that can fail with it.
    #[serde(default, with = "Added::<2600>")]
    pub rack: Option<String>,
}

impl Node {
    /// The role in its credential, if this is node `id`.
    pub fn role(&self, id: NodeId) -> Role {
        match self.kind {
            NodeKind::Meta => Role::Meta(id),
            NodeKind::Storage => Role::Storage(id, self.region),
        }
    }
}

/// The two kinds of server.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum NodeKind {
    /// Holds replicas of groups.
    Meta,
    /// Holds blocks.
    Storage,
}

impl ClusterMap {
    /// The retention period of a new cluster.
    pub const DEFAULT_RETENTION: Duration = Duration::from_secs(24 * 60 * 60);

    /// The most credentials that can be revoked. Every client is sent them all.
    pub const MAX_REVOKED: usize = 16_384;

    /// The last six digits of a version count the changes.
    pub(crate) const ORDINALS: u64 = 1_000_000;

    /// How many maps lead up to the one of `version`, with that one.
    pub fn ordinal(version: u64) -> u32 {
        (version % ClusterMap::ORDINALS) as u32
    }

    /// The version that this map gets if the registry's leader takes it in the Raft term `term`.
    ///
    /// A registry that was restored from a backup has lost maps that other nodes still have. Its changes
    /// must outrank those. Voters that may have lost entries skip to a term that is the wall clock in
    /// microseconds, so the version takes its upper digits from the term. Until then they are zero.
    pub fn version_in(&self, term: u64) -> u64 {
        let upper = term - term % ClusterMap::ORDINALS;
        self.version.max(upper.saturating_add(ClusterMap::ordinal(self.version).into()))
    }

    /// A copy under the next version, to be changed and sent back. There is none if the map is of a later level, since
    /// this program has dropped the fields that it does not know.
    pub fn successor(&self) -> Result<ClusterMap, TooOld> {
        Level::NEWEST.admit(self.level)?;
        Ok(ClusterMap { version: self.version + 1, ..self.clone() })
    }

    /// The map as a node goes by it, and passes it on. One that an earlier release has stored may have too low a level.
    pub fn in_force(self) -> ClusterMap {
        match self.level < Level::BASE {
            true => ClusterMap {
                level: Level::BASE,
                upgraded_at: Some(Since::in_base(Time::MAX)),
                ..self
            },
            false => self,
        }
    }

    /// Takes `region` out for good, with all its nodes.
    pub fn retire(&mut self, region: RegionId) {
        let retired = &mut self.regions[usize::from(region.0)];
        retired.state = RegionState::Retired;
        retired.sets.clear();
        retired.next_sets.clear();
        self.nodes.retain(|_, node| node.region != region);
    }

    /// The id of every region that is neither retired nor lost.
    pub fn region_ids(&self) -> impl Iterator<Item = RegionId> + Clone + use<> {
        let ids = self.all_region_ids().filter(|&id| self.region_state(id).takes_part());
        ids.collect::<Vec<_>>().into_iter()
    }

    /// The id of every region that the cluster has ever had.
    pub fn all_region_ids(&self) -> impl Iterator<Item = RegionId> + use<> {
        (0..self.regions.len()).map(|index| RegionId(index as u8))
    }

    /// How a region stands. One that never was counts as retired.
    pub fn region_state(&self, region: RegionId) -> RegionState {
        self.regions.get(usize::from(region.0)).map_or(RegionState::Retired, |region| region.state)
    }

    /// The name of one of its regions.
    pub fn region_name(&self, region: RegionId) -> &str {
        &self.regions[usize::from(region.0)].name
    }

    /// The region called `name`.
    pub fn region_named(&self, name: &str) -> Option<RegionId> {
        self.region_ids().find(|&id| self.region_name(id) == name)
    }

    /// The replica sets of `region`.
    pub fn sets(&self, region: RegionId) -> &[Vec<NodeId>] {
        self.regions.get(usize::from(region.0)).map_or(&[], |region| &region.sets)
    }

    /// The nodes of `region` that hold `group`: its voters in the primary, learners elsewhere.
    ///
    /// The coordinator and the registry share the first set with shard 0. So whenever a majority of
    /// each shard survives, a majority of each of them does too.
    pub fn replicas(&self, group: GroupId, region: RegionId) -> &[NodeId] {
        self.sets(region).get(self.set_of(group, region)).map_or(&[], Vec::as_slice)
    }

    /// The nodes of `region` that will hold `group` once its [`Region::next_sets`] have taken over.
    pub fn next_replicas(&self, group: GroupId, region: RegionId) -> &[NodeId] {
        let region = self.regions.get(usize::from(region.0)).filter(|it| !it.next_sets.is_empty());
        let Some(region @ Region { sets, next_sets, .. }) = region else { return &[] };
        let next = region.shard_sets().resized(self.shards, sets.len(), next_sets.len());
        &next_sets[next.of(group, next_sets.len())]
    }

    /// Which of the sets of `region` holds `group`.
    pub fn set_of(&self, group: GroupId, region: RegionId) -> usize {
        let region = self.regions.get(usize::from(region.0));
        region.map_or(0, |it| it.shard_sets().of(group, it.sets.len()))
    }

    /// The lowest shard of each set of `region`, by which a call can be sent to that set.
    pub fn shard_of_each_set(&self, region: RegionId) -> impl Iterator<Item = ShardId> {
        let lowest = move |set| self.shards.all().find(|&it| self.set_of(it.into(), region) == set);
        (0..self.sets(region).len()).filter_map(lowest)
    }

    /// Adds a region to the map of a cluster that has yet to be founded.
    pub fn add_founding_region(&mut self, name: &str, sets: Vec<Vec<NodeId>>) {
        let placing = ShardSets::founding(self.shards, sets.len());
        let shard_sets = (placing != IN_TURN).then(|| Since::in_base(placing));
        self.regions.push(Region { shard_sets, ..Region::new(name, sets) });
    }

    /// Gives `region` other sets. A shard stays in the set of its number, unless that is gone or has more than its share.
    pub fn replace_sets(&mut self, region: RegionId, new: Vec<Vec<NodeId>>) {
        let region = &mut self.regions[usize::from(region.0)];
        let resized = region.shard_sets().resized(self.shards, region.sets.len(), new.len());
        region.shard_sets = (resized != IN_TURN).then(|| Since::in_base(resized));
        region.sets = new;
    }

    /// The nodes of every region that is not lost.
    pub fn members(&self) -> impl Iterator<Item = (&NodeId, &Node)> {
        self.nodes.iter().filter(|(_, node)| self.region_state(node.region).takes_part())
    }

    /// The nodes of one kind in `region`.
    pub fn nodes_in(
        &self,
        region: RegionId,
        kind: NodeKind,
    ) -> impl Iterator<Item = (NodeId, &Node)> {
        let all = self.nodes.iter().map(|(&id, node)| (id, node));
        all.filter(move |(_, node)| node.region == region && node.kind == kind)
    }

    /// Says what is wrong with the map, if anything is.
    pub fn validate(&self) -> Result<(), String> {
        if !(1..=usize::from(u8::MAX)).contains(&self.regions.len()) {
            return Err("a cluster has 1 to 255 regions".into());
        }
        if self.nodes.contains_key(&NodeId(0)) {
            return Err("node ids start at 1".into());
        }
        if self.revoked.len() > ClusterMap::MAX_REVOKED {
            return Err(format!("at most {} credentials can be revoked", ClusterMap::MAX_REVOKED));
        }
        let names = self.nodes.values().map(|node| &node.name);
        if names.collect::<crate::HashSet<_>>().len() != self.nodes.len() {
            return Err("two nodes have the same name".into());
        }
        self.nodes.values().filter_map(|node| node.rack.as_deref()).try_for_each(check_rack)?;
        if self.epoch > PrimaryEpoch::MAX {
            return Err("the primary can change at most 1,023 times".into());
        }
        if self.region_state(self.primary) != RegionState::Active {
            return Err("the primary region cannot be retired".into());
        }
        let is_gone = |node: &&Node| self.region_state(node.region) == RegionState::Retired;
        if let Some(node) = self.nodes.values().find(is_gone) {
            return Err(format!("node {} is in no region", node.name));
        }
        self.all_region_ids().try_for_each(|region| self.validate_sets(region))
    }

    fn validate_sets(&self, id: RegionId) -> Result<(), String> {
        let Region { name, sets, state, next_sets, .. } = &self.regions[usize::from(id.0)];
        if sets.is_empty() && *state != RegionState::Retired {
            return Err(format!("region {name} needs metadata nodes in each replica set"));
        }
        self.validate_members(id, sets).and_then(|()| self.validate_members(id, next_sets))
    }

    fn validate_members(&self, id: RegionId, sets: &[Vec<NodeId>]) -> Result<(), String> {
        let name = self.region_name(id);
        if sets.iter().any(Vec::is_empty) {
            return Err(format!("region {name} needs metadata nodes in each replica set"));
        }
        if sets.len() > self.shards.all().len() {
            return Err(format!("region {name} has more replica sets than there are shards"));
        }
        let mut unplaced: Vec<_> = self.nodes_in(id, NodeKind::Meta).map(|(id, _)| id).collect();
        for member in sets.iter().flatten() {
            let position = unplaced.iter().position(|node| node == member).ok_or_else(|| {
                format!("node {member} is in two replica sets, or is no metadata node of {name}")
            })?;
            unplaced.swap_remove(position);
        }
        Ok(())
    }
}

#[test]
fn a_map_of_a_later_level_cannot_be_changed() {
    let map = |level| ClusterMap { level, version: 7, ..tidewater_formats::example() };
    assert_eq!(map(Level::NEWEST).successor().map(|it| it.version), Ok(8));
    assert!(map(Level(Level::NEWEST.0 + 1)).successor().is_err());
}
