//! From a few numbers to the files of a cluster on one machine.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::num::{NonZeroU64, NonZeroUsize};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use bytesize::ByteSize;
use serde::{Deserialize, Serialize};
use tidewater_deploy::{
    Deployment, Disk, Host, Hosts, NodeConfig, RegionHosts, Work, cache_within, memory,
};
use tidewater_net::ConfigError;
use tidewater_protocol::registry::StoragePolicy;
use tidewater_protocol::{NodeId, NodeKind, ShardCount};

use crate::relay::{Link, RelayConfig};

/// The names of the regions, the primary first.
pub const REGIONS: [&str; 3] = ["east", "west", "north"];

/// With one thread, the node that coordinates does a third fewer moves.
const MIN_META_THREADS: usize = 2;

/// How many nodes can be added to each region. Routes are read at a start, so all are planned ahead.
const SPARE_ADDRESSES: usize = 8;

/// What a new cluster is made of. Counts of nodes are for each region.
#[derive(Debug, Clone)]
pub struct Shape {
    /// How many of [`REGIONS`] there are.
    pub regions: usize,
    /// Metadata nodes.
    pub meta_nodes: usize,
    /// The size of a replica set, if not the usual one for that many nodes.
    pub replicas: Option<usize>,
    /// Storage nodes.
    pub storage_nodes: usize,
    /// How many racks the nodes of each kind are dealt into, if they name any.
    pub racks: Option<NonZeroUsize>,
    /// Disks in each storage node.
    pub disks: usize,
    /// The size of each disk.
    pub disk_size: ByteSize,
    /// Shards.
    pub shards: u16,
    /// The round trips from east to west, from east to north, and from west to north.
    pub round_trips: [Duration; 3],
    /// What one region can send to another in a second, if that is capped.
    pub link_rate: Option<ByteSize>,
    /// How long removed and replaced files are kept, if not the usual time.
    pub retention: Option<Duration>,
    /// How long the storage nodes keep erased blocks, if they do.
    pub keep_erased: Option<Duration>,
    /// How patient the cluster is with its disks and its writers.
    pub care: StoragePolicy,
    /// Whether the nodes of one region also talk through the relay, so that they can be severed.
    pub severable: bool,
}

impl Default for Shape {
    fn default() -> Shape {
        Shape {
            regions: 3,
            meta_nodes: 3,
            replicas: None,
            storage_nodes: 8,
            racks: None,
            disks: 1,
            disk_size: ByteSize::gib(1),
            shards: 256,
            round_trips: [60, 100, 150].map(Duration::from_millis),
            link_rate: None,
            retention: None,
            keep_erased: None,
            care: StoragePolicy::DEV,
            severable: false,
        }
    }
}

/// What was decided when the cluster was founded: the contents of `dev.toml`.
#[derive(Serialize, Deserialize)]
pub struct Plan {
    /// There is none if there is only one region.
    pub relay: Option<RelayConfig>,
    /// For each region, the addresses that are kept for nodes which are added later.
    pub spares: BTreeMap<String, Vec<String>>,
}

/// Sends what a node dials in other regions through the relay.
pub fn route(config: &mut NodeConfig, links: &[Link]) {
    let own = links.iter().filter(|link| [&config.region, &config.name].contains(&&link.ends[0]));
    config.cluster.routes = own.map(|link| (link.target.clone(), link.listen.clone())).collect();
}

/// Gives a metadata node a mark directory beside the cluster's data, unless it has one.
pub fn place_mark(config: &mut NodeConfig) {
    if config.data_dir.is_some() {
        config.mark_dir.get_or_insert_with(|| Path::new("../marks").join(&config.name));
        config.mark_shares_device = true;
    }
}

/// A node that has a configuration file. `tidewater admin` adds and removes those.
pub struct PlannedNode {
    pub id: NodeId,
    pub name: String,
    pub region: String,
    pub rack: Option<String>,
    pub kind: NodeKind,
    pub address: String,
    pub http: Option<String>,
    pub data_dir: PathBuf,
    pub mark_dir: Option<PathBuf>,
}

impl PlannedNode {
    pub fn load(path: &Path) -> Option<PlannedNode> {
        let config = NodeConfig::load(path).ok()?;
        let (kind, data_dir) = match config.work().ok()? {
            Work::Meta(data_dir) => (NodeKind::Meta, data_dir),
            Work::Storage(disks) => (NodeKind::Storage, disks[0].path.parent()?),
        };
        // Paths start at the file's directory, and this cluster's own lead out of it at once.
        let (beside, root) = (path.with_file_name(".."), path.ancestors().nth(2)?);
        let plain = |dir: &Path| dir.strip_prefix(&beside).map_or(dir.into(), |own| root.join(own));
        let (data_dir, mark_dir) = (plain(data_dir), config.mark_dir.as_deref().map(plain));
        let (id, NodeConfig { name, region, rack, listen: address, http, .. }) =
            (config.id().ok()?, config);
        let rack = rack.filter(|name| !name.is_empty());
        Some(PlannedNode { id, name, region, rack, kind, address, http, data_dir, mark_dir })
    }
}

impl Shape {
    /// Picks addresses, and writes the files that every deployment has.
    pub(crate) fn found(&self, deployment: &Deployment) -> Result<Plan> {
        if !(1..=REGIONS.len()).contains(&self.regions) {
            return Err(ConfigError::key("regions", "a dev cluster has 1 to 3").into());
        }
        let mut addresses = Addresses::new();
        let hosts = self.hosts(&mut addresses)?;
        let mut spares = BTreeMap::new();
        for region in &hosts.regions {
            let kept = (0..SPARE_ADDRESSES).map(|_| addresses.next()).collect::<Result<_>>()?;
            spares.insert(region.name.clone(), kept);
        }
        let links = self.links(&hosts, &spares, &mut addresses)?;
        deployment.found(&hosts, |config| self.adjust(config, &links))?;
        let control = addresses.next()?;
        let bytes_per_s = self.link_rate.and_then(|rate| NonZeroU64::new(rate.as_u64()));
        let relay = (!links.is_empty()).then_some(RelayConfig { control, links, bytes_per_s });
        Ok(Plan { relay, spares })
    }

    fn hosts(&self, addresses: &mut Addresses) -> Result<Hosts> {
        let region = |&name: &&str| {
            let meta = (1..=self.meta_nodes).map(|number| (number, NodeKind::Meta));
            let storage = (1..=self.storage_nodes).map(|number| (number, NodeKind::Storage));
            let host = |(number, kind)| self.host(name, kind, number, addresses);
            let nodes = meta.chain(storage).map(host).collect::<Result<_>>()?;
            Ok(RegionHosts { name: name.into(), keep_erased: self.keep_erased, nodes })
        };
        let shards = ShardCount::try_from(self.shards);
        Ok(Hosts {
            shards: Some(shards.map_err(|problem| ConfigError::key("shards", problem))?),
            replicas: self.replicas,
            retention: self.retention,
            repair_grace: Some(self.care.repair_grace),
            abandon_after: Some(self.care.abandon_after),
            scrub_period: Some(self.care.scrub_period),
            spinning_disks: self.care.spinning_disks,
            copies_up_to: ByteSize(self.care.copies_up_to_bytes),
            region_grace: Some(self.care.region_grace),
            regions: REGIONS[..self.regions].iter().map(region).collect::<Result<_>>()?,
        })
    }

    fn host(
        &self,
        region: &str,
        kind: NodeKind,
        number: usize,
        addresses: &mut Addresses,
    ) -> Result<Host> {
        let is_meta = kind == NodeKind::Meta;
        let name = format!("{region}-{}-{number}", if is_meta { "meta" } else { "storage" });
        // It is relative to the node's file, so that the whole directory can be moved.
        let data_dir = Path::new("../data").join(&name);
        let disk = |n| Disk { path: data_dir.join(format!("disk-{n}")), size: self.disk_size };
        let disks = if is_meta { Vec::new() } else { (1..=self.disks).map(disk).collect() };
        let (address, http) = (addresses.next()?, Some(addresses.next()?));
        Ok(Host {
            name,
            address,
            rack: self.racks.map(|racks| format!("rack-{}", (number - 1) % racks + 1)),
            listen: None,
            http,
            data_dir: is_meta.then_some(data_dir),
            mark_dir: None,
            disks,
        })
    }

    /// A way through the relay from each region to each node of the others.
    fn links(
        &self,
        hosts: &Hosts,
        spares: &BTreeMap<String, Vec<String>>,
        addresses: &mut Addresses,
    ) -> Result<Vec<Link>> {
        let mut links = Vec::new();
        for (to, region) in hosts.regions.iter().enumerate() {
            for from in (0..self.regions).filter(|&from| from != to) {
                for target in
                    region.nodes.iter().map(|host| &host.address).chain(&spares[&region.name])
                {
                    links.push(Link {
                        ends: [from, to].map(|region| REGIONS[region].into()),
                        listen: addresses.next()?,
                        target: target.clone(),
                        delay_us: self.round_trips[from + to - 1].as_micros() as u64 / 2,
                    });
                }
            }
        }
        for region in hosts.regions.iter().filter(|_| self.severable) {
            for from in &region.nodes {
                for to in region.nodes.iter().filter(|to| to.name != from.name) {
                    let (ends, target) = ([from.name.clone(), to.name.clone()], to.address.clone());
                    links.push(Link { ends, listen: addresses.next()?, target, delay_us: 0 });
                }
            }
        }
        Ok(links)
    }

    fn adjust(&self, config: &mut NodeConfig, links: &[Link]) {
        route(config, links);
        place_mark(config);
        // The storage nodes of one region can use the whole machine together. Metadata nodes get a
        // third of it, since their calls cost more with each thread (journal/threads-and-memory.md).
        let cores = std::thread::available_parallelism().map_or(1, NonZeroUsize::get);
        config.threads = NonZeroUsize::new(match config.disks.is_empty() {
            true => cores.div_ceil(3 * self.meta_nodes).max(MIN_META_THREADS),
            false => cores.div_ceil(self.storage_nodes),
        });
        // Left to itself, each would take the machine's memory for its own. They share half of it.
        let share = ByteSize(memory().as_u64() / (2 * self.regions * self.meta_nodes) as u64);
        config.cache = config.disks.is_empty().then(|| cache_within(share));
    }
}

/// Free ports on a loopback address of the cluster's own, drawn from sixteen million.
///
/// A port on 127.0.0.1 that is free now may be taken while its node is down, by another cluster or
/// by any outgoing connection. These cannot.
struct Addresses {
    ip: Ipv4Addr,
    ports: std::ops::Range<u16>,
}

impl Addresses {
    fn new() -> Addresses {
        let ip = Ipv4Addr::from_bits(rand::random_range(0x7f01_0000..0x7fff_0000));
        Addresses { ip, ports: 17_100..32_000 }
    }

    fn next(&mut self) -> Result<String> {
        let mut candidates = self.ports.by_ref().map(|port| SocketAddr::from((self.ip, port)));
        let free = candidates.find(|address| TcpListener::bind(address).is_ok());
        Ok(free.with_context(|| format!("there is no free port on {}", self.ip))?.to_string())
    }
}
