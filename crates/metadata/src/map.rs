//! Following the registry's map, and telling the host who should hold each group.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{join, join_all};
use tidewater_consensus::Placement;
use tidewater_namespace::registry;
use tidewater_net::Peer;
use tidewater_protocol::codec::Since;
use tidewater_protocol::node::{ConfirmMap, Hello};
use tidewater_protocol::{
    ClusterMap, GroupId, NodeId, NodeKind, RegionState, RpcError, Time, codec,
};
use tokio::time::{sleep, timeout};

use crate::Config;
use crate::machine::TheRegistry;
use crate::node::Node;
use crate::transition::{self, Transition};

const POLL_PERIOD: Duration = Duration::from_millis(500);

impl Node {
    /// `stored` is the last map that an earlier process knew, and `contacts` are configured addresses.
    pub async fn follow_registry(
        self: Arc<Self>,
        stored: Option<ClusterMap>,
        contacts: Vec<String>,
    ) {
        self.place_groups().await;
        loop {
            if let Some(map) = self.newer_map(self.any_contact(stored.as_ref(), &contacts)).await {
                let map = map.in_force();
                if let Err(fault) = self.levels.adopt(map.level).await {
                    return drop(self.stop(fault));
                }
                tracing::info!(version = map.version, "the cluster map has changed");
                self.env.revocations().add(&map.revoked);
                // On its way from the first map, a process may pass some that an earlier one has left behind.
                let is_past = |it: &ClusterMap| it.version >= map.version;
                if self.is_primary() && !stored.as_ref().is_some_and(is_past) {
                    self.transition.lease.electorate.follow(&map);
                }
                let encoded = codec::encode(&map).into();
                *self.map.write() = Arc::new(map);
                self.news.send_replace(encoded);
                self.place_groups().await;
            }
            if self.transition.lacks_news(&self.map()) {
                _ = transition::ask_around(&self, &self.map()).await;
            }
            self.give_back_map().await;
            self.log_base_level().await;
            sleep(POLL_PERIOD).await;
        }
    }

    /// A registry that was restored from a backup can have an older map than the nodes go by. Its leader logs theirs.
    async fn give_back_map(&self) {
        let map = self.map();
        let leads = self.host.seats().borrow().get(&GroupId::Registry).is_some_and(|it| it.leading);
        let if_older = |own: &ClusterMap| (own.version < map.version).then(|| own.clone());
        if leads && let Ok(Some(own)) = self.read(TheRegistry, |it, _, _| Ok(if_older(it.map()))) {
            let mut next = (*map).clone();
            // The backup has these from another history than the map's. The registry takes no map without them.
            next.level = next.level.max(own.level);
            next.revoked.extend(&own.revoked);
            let retired =
                own.all_region_ids().filter(|&it| own.region_state(it) == RegionState::Retired);
            retired.for_each(|it| next.retire(it));
            next.version += u64::from(next != *map);
            let command = registry::Command::SetMap(next);
            drop(timeout(POLL_PERIOD, self.propose(TheRegistry, &command)).await);
        }
    }

    /// After the upgrade that stops the cluster, the registry's leader logs the level that all nodes already go by, and when.
    /// Unlike an operator's change, that outranks no map which a restored registry has lost.
    async fn log_base_level(&self) {
        let map = self.map();
        let leads = self.host.seats().borrow().get(&GroupId::Registry).is_some_and(|it| it.leading);
        let is_due = map.upgraded_at.is_some_and(|it| *it == Time::MAX);
        if is_due
            && leads
            && self.read(TheRegistry, |it, _, _| Ok(it.map().version)) == Ok(map.version)
        {
            let upgraded_at = Some(Since::in_base(self.now()));
            let next = ClusterMap { version: map.version + 1, upgraded_at, ..(*map).clone() };
            let command = registry::Command::SetMap(next);
            drop(timeout(POLL_PERIOD, self.propose(TheRegistry, &command)).await);
        }
    }

    /// One of the addresses that this node knows from elsewhere than its map. Only those are left if
    /// the nodes of the map that it started with have all been replaced.
    fn any_contact(&self, stored: Option<&ClusterMap>, contacts: &[String]) -> Option<Peer> {
        let newer = stored.filter(|stored| stored.version > self.map().version);
        let remembered = newer.into_iter().flat_map(metadata_nodes).map(|(_, address)| address);
        let all: Vec<_> = remembered.chain(contacts.iter().map(String::as_str)).collect();
        let draw = || all[self.env.random() as usize % all.len()];
        (!all.is_empty()).then(|| self.peers.metadata_at(draw()))
    }

    pub async fn newer_map(&self, contact: Option<Peer>) -> Option<ClusterMap> {
        let map = self.map();
        // A region that is retired keeps its last map, and so behaves as if it were cut off.
        let is_newer = |other: &ClusterMap| {
            other.version > map.version
                && (other.epoch, other.primary) == (map.epoch, map.primary)
                && other.region_state(self.region).takes_part()
        };
        let own =
            self.read(TheRegistry, |it, _, _| Ok(is_newer(it.map()).then(|| it.map().clone())));
        if let Ok(Some(newer)) = own {
            return Some(newer);
        }
        // Even a node that holds the registry asks around: it may have been replaced while it was away.
        // So may all of the registry's replicas that it knows of, and any other node will do then.
        let others: Vec<_> = metadata_nodes(&map).map(|(id, _)| id).collect();
        let replicas = map.replicas(GroupId::Registry, self.region);
        let asks = [replicas, &others].map(|nodes| async {
            let asked = nodes[self.env.random() as usize % nodes.len()];
            let peer = self.peer(asked).ok()?;
            let hello = peer.call(&Hello { map_version: map.version });
            let welcome = timeout(POLL_PERIOD, hello).await.ok()?.ok()?;
            // Replica sets share no group, so nothing else keeps their clocks together.
            self.host.clock().observe(welcome.clock.time);
            if replicas.contains(&asked) && !self.holds_calendar() {
                self.dates.hear(welcome.clock.offset);
            }
            welcome.map
        });
        let ask_contact = async {
            let hello = contact?.call(&Hello { map_version: map.version });
            timeout(POLL_PERIOD, hello).await.ok()?.ok()?.map
        };
        let (heard, from_contact) = join(join_all(asks), ask_contact).await;
        let heard = Vec::from_iter(heard.into_iter().chain([from_contact]).flatten());
        if let Some(later) = heard.iter().find(|it| it.epoch > map.epoch) {
            _ = transition::ask_around(self, later).await;
        }
        heard.into_iter().filter(is_newer).max_by_key(|it| it.version)
    }

    /// Whether the map of `version` has every change that was made before this call.
    pub async fn is_map_current(&self, version: u64) -> bool {
        let map = self.map();
        let voters = map.replicas(GroupId::Registry, map.primary);
        let confirmed = match voters.contains(&self.id) {
            true => self.confirmed_map_version().await,
            false => self.call_any(voters, &ConfirmMap).await,
        };
        confirmed.is_ok_and(|confirmed| confirmed <= version) && !self.transition.is_deposed()
    }

    pub async fn confirmed_map_version(&self) -> Result<u64, RpcError> {
        self.host.confirm(GroupId::Registry).await?;
        self.read(TheRegistry, |registry, _, _| Ok(registry.map().version))
    }

    async fn place_groups(&self) {
        let map = self.map();
        metadata_nodes(&map).for_each(|(id, address)| self.host.introduce(id, address));
        for group in map.shards.groups() {
            self.host.place(group, placement(&map, group)).await;
        }
    }
}

/// `map` is the one that the process starts with.
pub fn host_config(
    Config { node, map: first, limits, .. }: &Config,
    map: &ClusterMap,
    transition: &Transition,
) -> tidewater_consensus::Config {
    let founded = map.shards.groups().filter(|_| first.version == 1);
    let is_primary = map.nodes[node].region == map.primary;
    tidewater_consensus::Config {
        node: *node,
        addresses: metadata_nodes(map).map(|(id, address)| (id, address.to_owned())).collect(),
        founding: founded.map(|group| (group, placement(first, group))).collect(),
        may_found: false,
        has_witnesses: is_primary,
        epoch: transition.for_consensus(is_primary),
        limits: *limits,
    }
}

pub fn placement(map: &ClusterMap, group: GroupId) -> Placement {
    let voters = map.replicas(group, map.primary);
    let holders =
        |region| map.replicas(group, region).iter().chain(map.next_replicas(group, region));
    let learners = map.region_ids().flat_map(holders).filter(|node| !voters.contains(node));
    Placement {
        version: map.version,
        voters: voters.iter().copied().collect(),
        learners: learners.copied().collect(),
        ..Placement::default()
    }
}

fn metadata_nodes(map: &ClusterMap) -> impl Iterator<Item = (NodeId, &str)> {
    let nodes = map.members().filter(|(_, node)| node.kind == NodeKind::Meta);
    nodes.map(|(&id, node)| (id, node.address.as_str()))
}
