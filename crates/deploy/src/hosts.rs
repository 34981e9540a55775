//! The list of machines that a cluster is founded on.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use serde::Deserialize;
use tidewater_net::{ConfigError, check_address, read_toml};
use tidewater_protocol::format::Level;
use tidewater_protocol::rack::check_rack;
use tidewater_protocol::registry::StoragePolicy;
use tidewater_protocol::{ClusterId, ClusterMap, Node, NodeId, NodeKind, RegionId, ShardCount};

use crate::Disk;
use crate::duration::setting;

/// The contents of a hosts file.
#[derive(Debug, Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Hosts {
    /// How many shards there are, for good. The default is 256.
    pub shards: Option<ShardCount>,
    /// How many metadata nodes form a replica set. By default that is five or else three where
    /// they divide evenly, and otherwise all of a region's.
    pub replicas: Option<usize>,
    /// How long removed and replaced files are kept.
    #[serde(default, deserialize_with = "setting")]
    pub retention: Option<Duration>,
    /// How long a disk may be silent before it is rebuilt on others.
    #[serde(default, deserialize_with = "setting")]
    pub repair_grace: Option<Duration>,
    /// How long a file may stay open.
    #[serde(default, deserialize_with = "setting")]
    pub abandon_after: Option<Duration>,
    /// How often every block is read and checked.
    #[serde(default, deserialize_with = "setting")]
    pub scrub_period: Option<Duration>,
    /// How long a region that is away may keep the others from freeing space.
    #[serde(default, deserialize_with = "setting")]
    pub region_grace: Option<Duration>,
    /// Whether the storage nodes' disks have to seek.
    #[serde(default = "disks_spin")]
    pub spinning_disks: bool,
    /// Spans up to this length are kept as three copies.
    #[serde(default = "one_full_block")]
    pub copies_up_to: bytesize::ByteSize,
    /// The regions, the primary first.
    pub regions: Vec<RegionHosts>,
}

/// Flash loses less by the settings for spinning disks than those do without them (journal/seeks.md).
fn disks_spin() -> bool {
    true
}

fn one_full_block() -> bytesize::ByteSize {
    bytesize::ByteSize(tidewater_protocol::block::FULL_BLOCK_BYTES as u64)
}

/// The nodes of one region.
#[derive(Debug, Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RegionHosts {
    /// The region's name.
    pub name: String,
    /// For how long its storage nodes keep erased blocks. It goes into their own files, and not into the map.
    #[serde(default, deserialize_with = "setting")]
    pub keep_erased: Option<Duration>,
    /// Its nodes. Metadata nodes are dealt into replica sets in this order, unless a set would then depend on one rack.
    pub nodes: Vec<Host>,
}

/// One node: a metadata node if it has a `data_dir`, a storage node if it has `disks`.
#[derive(Debug, Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Host {
    /// Its name, which is also that of its configuration file.
    pub name: String,
    /// The `host:port` at which others reach it.
    pub address: String,
    /// The name that it shares with the nodes of its region that can fail with it.
    pub rack: Option<String>,
    /// What it binds to, if not that address.
    pub listen: Option<String>,
    /// The `host:port` that it binds to for `/metrics` and `/health`, if it is to serve those.
    pub http: Option<String>,
    /// Where it keeps its replicas.
    pub data_dir: Option<PathBuf>,
    /// Where it keeps its high-water mark, on another device than that.
    pub mark_dir: Option<PathBuf>,
    /// Where it keeps blocks.
    #[serde(default)]
    pub disks: Vec<Disk>,
}

impl Hosts {
    const DEFAULT_SHARDS: u16 = 256;

    /// Reads and checks a hosts file.
    pub fn load(path: &Path) -> Result<Hosts, ConfigError> {
        let advice =
            "Settings come first, then each [[regions]] with its nodes. See etc/hosts.toml.";
        let hosts: Hosts = read_toml(path).map_err(|error| error.advise(advice))?;
        hosts.map(ClusterId(0)).map_err(|error| ConfigError::file(path, error))?;
        Ok(hosts)
    }

    /// Every node, with its id and its region.
    pub(crate) fn nodes(&self) -> impl Iterator<Item = (NodeId, RegionId, &Host)> {
        let regions = self.regions.iter().enumerate();
        let hosts =
            regions.flat_map(|(index, region)| region.nodes.iter().map(move |h| (index, h)));
        hosts.zip(1..).map(|((region, host), id)| (NodeId(id), RegionId(region as u8), host))
    }

    /// The first map of a cluster on these hosts.
    pub(crate) fn map(&self, cluster: ClusterId) -> Result<ClusterMap, ConfigError> {
        self.check_unique()?;
        self.regions.iter().try_for_each(|region| check_name(&region.name))?;
        let mut nodes = BTreeMap::new();
        for (id, region, host) in self.nodes() {
            let Host { name, address, rack, .. } = host.clone();
            nodes.insert(id, Node { name, region, kind: host.kind()?, address, rack });
        }
        let default_shards = Hosts::DEFAULT_SHARDS.try_into().expect("it is within the limit");
        let mut map = ClusterMap {
            cluster,
            version: 1,
            shards: self.shards.unwrap_or(default_shards),
            retention: self.retention.unwrap_or(ClusterMap::DEFAULT_RETENTION),
            care: self.care(),
            regions: Vec::new(),
            nodes,
            revoked: Default::default(),
            primary: Default::default(),
            epoch: Default::default(),
            level: Level::NEWEST,
            upgraded_at: None,
        };
        for (index, region) in self.regions.iter().enumerate() {
            let meta = map.nodes_in(RegionId(index as u8), NodeKind::Meta).map(|(id, _)| id);
            let mut sets = self.sets(&region.name, &meta.collect::<Vec<_>>())?;
            if sets.iter().any(|set| map.critical_rack(set).is_some()) {
                sets = map.sets_across_racks(&sets).unwrap_or(sets);
            }
            map.add_founding_region(&region.name, sets);
        }
        map.validate().map_err(|problem| ConfigError::key("regions", problem))?;
        Ok(map)
    }

    fn care(&self) -> StoragePolicy {
        let StoragePolicy { repair_grace, abandon_after, scrub_period, region_grace, .. } =
            StoragePolicy::DEFAULT;
        StoragePolicy {
            repair_grace: self.repair_grace.unwrap_or(repair_grace),
            abandon_after: self.abandon_after.unwrap_or(abandon_after),
            scrub_period: self.scrub_period.unwrap_or(scrub_period),
            region_grace: self.region_grace.unwrap_or(region_grace),
            spinning_disks: self.spinning_disks,
            copies_up_to_bytes: self.copies_up_to.as_u64(),
        }
    }

    fn sets(&self, region: &str, meta: &[NodeId]) -> Result<Vec<Vec<NodeId>>, ConfigError> {
        let count = meta.len();
        let usual = [5, 3].into_iter().find(|&size| count.is_multiple_of(size));
        let size = self.replicas.or(usual).unwrap_or(count);
        if size == 0 || !count.is_multiple_of(size) {
            let problem = format!(
                "{region}'s {count} metadata nodes make no sets of {size}; list a multiple of that"
            );
            return Err(ConfigError::key("replicas", problem));
        }
        Ok(meta.chunks(size).map(<[_]>::to_vec).collect())
    }

    fn check_unique(&self) -> Result<(), ConfigError> {
        let check = |key, mut values: Vec<&String>| {
            values.sort();
            let twice = values.windows(2).find(|pair| pair[0] == pair[1]);
            twice.map_or(Ok(()), |pair| {
                Err(ConfigError::key(key, format!("`{}` twice; give each its own", pair[0])))
            })
        };
        check("name", self.regions.iter().map(|region| &region.name).collect())?;
        check("name", self.nodes().map(|(_, _, host)| &host.name).collect())?;
        check("address", self.nodes().map(|(_, _, host)| &host.address).collect())
    }
}

impl Host {
    /// Checks the node, and says what it is.
    pub fn kind(&self) -> Result<NodeKind, ConfigError> {
        check_name(&self.name)?;
        check_dialable(&self.address)?;
        self.data_dir.iter().try_for_each(|path| check_path("data_dir", path))?;
        self.mark_dir.iter().try_for_each(|path| check_path("mark_dir", path))?;
        self.disks.iter().try_for_each(|disk| check_path("path", &disk.path))?;
        self.rack
            .as_deref()
            .map_or(Ok(()), check_rack)
            .map_err(|it| ConfigError::key("rack", it))?;
        self.listen.iter().try_for_each(|listen| check_address("listen", listen))?;
        self.http.iter().try_for_each(|http| check_address("http", http))?;
        crate::mark_dir::check_paths(
            &self.name,
            self.data_dir.as_deref(),
            self.mark_dir.as_deref(),
        )?;
        Ok(crate::Work::new(&self.name, self.data_dir.as_deref(), &self.disks)?.kind())
    }
}

/// Checks the name of a node or a region.
fn check_name(name: &str) -> Result<(), ConfigError> {
    let is_plain = |letter: char| letter.is_ascii_alphanumeric() || "-_.".contains(letter);
    if !name.is_empty() && name.chars().all(is_plain) {
        return Ok(());
    }
    Err(ConfigError::key("name", format!("`{name}` may hold only letters, digits and -_.")))
}

/// Checks an address that others are to dial.
fn check_dialable(address: &str) -> Result<(), ConfigError> {
    check_address("address", address)?;
    let (host, port) = address.rsplit_once(':').unwrap_or_default();
    let advice = match address.parse::<SocketAddr>() {
        Ok(it) if it.ip().is_unspecified() => "put it in `listen`, and the machine's own name here",
        Err(_) if host.contains(':') && !host.starts_with('[') => {
            "put an IPv6 address in brackets, as in [::1]:7100"
        }
        _ if port.parse() == Ok(0_u16) => "name a port other than 0",
        _ => return Ok(()),
    };
    Err(ConfigError::key("address", format!("nobody can dial `{address}`; {advice}")))
}

/// Refuses a path that surely does not mean what it says. No shell expands it.
pub(crate) fn check_path(key: &'static str, path: &Path) -> Result<(), ConfigError> {
    let text = path.to_string_lossy();
    let problem = match () {
        () if text.is_empty() => "is empty; name a directory",
        () if text.trim() != text => "begins or ends with a space; remove that",
        () if text.starts_with(['~', '$']) || text.contains("/$") => {
            "is not expanded as in a shell; write the whole path"
        }
        () => return Ok(()),
    };
    Err(ConfigError::key(key, format!("`{text}` {problem}")))
}
