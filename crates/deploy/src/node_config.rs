//! The one file that a node is started with.

use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::time::Duration;

use bytesize::ByteSize;
use serde::{Deserialize, Serialize};
use tidewater_net::{ClusterFile, ConfigError, Format, check_address, read_toml};
use tidewater_protocol::rack::check_rack;
use tidewater_protocol::{ClusterMap, NodeId, NodeKind, RegionId};

use crate::{Host, duration, mark_dir};

/// A smaller size is a number whose unit was forgotten.
const MIN_DISK_SIZE: ByteSize = ByteSize::mib(1);

/// Four of the log's files, so that a cut can free one.
const MIN_LOG_SIZE: ByteSize = ByteSize::mib(32);

/// A node's configuration. It holds a private key, so it is a secret.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeConfig {
    /// The version of this file's layout.
    pub format: Format,
    /// The node's name.
    pub name: String,
    /// The name of its region.
    pub region: String,
    /// Its rack, which it puts in the cluster map when it starts. An empty name takes it out of any rack, and without
    /// this key the map stays as it is.
    pub rack: Option<String>,
    /// The `host:port` that it binds to.
    pub listen: String,
    /// The `host:port` that it binds to for `/metrics` and `/health`, if it is to serve those.
    pub http: Option<String>,
    /// How many threads answer calls. The default is one for each core.
    pub threads: Option<NonZeroUsize>,
    /// Where a metadata node keeps its replicas.
    pub data_dir: Option<PathBuf>,
    /// Where it keeps its high-water mark, on another device than that. Without one it cannot tell after a
    /// reboot that its data disk is old.
    pub mark_dir: Option<PathBuf>,
    /// Lets the two be on one device, so that a test cluster needs only one. It is off because the mark
    /// is then rolled back with the data, and shows nothing (journal/durable-mark.md).
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub mark_shares_device: bool,
    /// How much memory a metadata node may use to cache them. The default follows from what it has.
    pub cache: Option<ByteSize>,
    /// How much log a metadata node keeps for followers that are behind. The default follows from
    /// its `cache`.
    pub log_size: Option<ByteSize>,
    /// For how much of its running time a storage node keeps each erased block, which backups need. It is off by default,
    /// since that takes the room of all that is erased in the time (journal/keeping-erased-blocks.md).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[serde(deserialize_with = "duration::setting", serialize_with = "duration::write_setting")]
    pub keep_erased: Option<Duration>,
    /// The map that the cluster was founded with, or that this node joined with. It must never be edited.
    #[serde(with = "as_json")]
    pub founding: ClusterMap,
    /// Where a storage node keeps blocks.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub disks: Vec<Disk>,
    /// How it reaches the others, and its credential, which says which node it is.
    pub cluster: ClusterFile,
}

/// One disk of a storage node.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields, expecting = r#"a disk such as { path = "/mnt/a", size = "8TiB" }"#)]
pub struct Disk {
    /// A directory on it.
    pub path: PathBuf,
    /// The most that its blocks may take.
    #[serde(serialize_with = "exact_size")]
    pub size: ByteSize,
}

/// What a node does, and where.
#[derive(Debug, Clone, Copy)]
pub enum Work<'a> {
    /// It keeps replicas in this directory.
    Meta(&'a Path),
    /// It keeps blocks on these disks.
    Storage(&'a [Disk]),
}

impl<'a> Work<'a> {
    pub(crate) fn new(
        name: &str,
        data_dir: Option<&'a Path>,
        disks: &'a [Disk],
    ) -> Result<Work<'a>, ConfigError> {
        match (data_dir, disks) {
            (Some(data_dir), []) => Ok(Work::Meta(data_dir)),
            (None, [_, ..]) => check_disks(name, disks).map(|()| Work::Storage(disks)),
            _ => {
                let problem =
                    format!("{name} needs either this or `disks`; for both, list two nodes");
                Err(ConfigError::key("data_dir", problem))
            }
        }
    }

    pub(crate) fn kind(self) -> NodeKind {
        match self {
            Work::Meta(_) => NodeKind::Meta,
            Work::Storage(_) => NodeKind::Storage,
        }
    }
}

fn check_disks(node: &str, disks: &[Disk]) -> Result<(), ConfigError> {
    for (index, Disk { path, size }) in disks.iter().enumerate() {
        let disk = format!("{} of {node}", path.display());
        if *size < MIN_DISK_SIZE {
            return Err(ConfigError::key(
                "size",
                format!("{disk} has only {size}; give a unit, as in \"8TiB\""),
            ));
        }
        if disks[..index].iter().any(|earlier| earlier.path == *path) {
            return Err(ConfigError::key("disks", format!("{disk} is listed twice; list it once")));
        }
    }
    Ok(())
}

impl NodeConfig {
    pub(crate) fn new(
        host: &Host,
        region: RegionId,
        map: &ClusterMap,
        cluster: ClusterFile,
    ) -> Self {
        NodeConfig {
            format: Format,
            name: host.name.clone(),
            region: map.region_name(region).into(),
            rack: host.rack.clone(),
            listen: host.listen.clone().unwrap_or_else(|| host.address.clone()),
            http: host.http.clone(),
            threads: None,
            data_dir: host.data_dir.clone(),
            mark_dir: host.mark_dir.clone(),
            mark_shares_device: false,
            cache: None,
            log_size: None,
            keep_erased: None,
            founding: map.clone(),
            disks: host.disks.clone(),
            cluster,
        }
    }

    /// Reads and checks a configuration. Its relative paths start at the file's directory.
    pub fn load(path: &Path) -> Result<NodeConfig, ConfigError> {
        let advice = "A node needs its nodes/NAME.toml from `tidewater init`. Keys that you add go above the first [table].";
        let mut config: NodeConfig = read_toml(path).map_err(|error| error.advise(advice))?;
        config.check().map_err(|error| ConfigError::file(path, error))?;
        let disks = config.disks.iter_mut().map(|disk| &mut disk.path);
        for relative in disks.chain(&mut config.data_dir).chain(&mut config.mark_dir) {
            *relative = path.with_file_name(&relative);
        }
        Ok(config)
    }

    /// The node's id.
    pub fn id(&self) -> Result<NodeId, ConfigError> {
        let role = self.cluster.role()?;
        role.node().ok_or_else(|| {
            ConfigError::key(
                "credential",
                format!("it is for {role}, not a node; use nodes/NAME.toml from `tidewater init`"),
            )
        })
    }

    /// What the node does.
    pub fn work(&self) -> Result<Work<'_>, ConfigError> {
        Work::new(&self.name, self.data_dir.as_deref(), &self.disks)
    }

    /// Checks what only the node's own machine can tell.
    pub fn check_devices(&self) -> Result<(), ConfigError> {
        match (&self.data_dir, &self.mark_dir) {
            (Some(data), Some(mark)) if !self.mark_shares_device => {
                mark_dir::check_devices(data, mark)
            }
            _ => Ok(()),
        }
    }

    fn check(&self) -> Result<(), ConfigError> {
        mark_dir::check_paths(&self.name, self.data_dir.as_deref(), self.mark_dir.as_deref())?;
        self.cluster.check()?;
        self.cluster.region(Some(&self.region))?;
        self.id()?;
        let rack = self.rack.as_deref().filter(|name| !name.is_empty());
        rack.map_or(Ok(()), check_rack).map_err(|problem| ConfigError::key("rack", problem))?;
        let is_storage = matches!(self.work()?, Work::Storage(_));
        for (key, size) in [("cache", self.cache), ("log_size", self.log_size)] {
            if is_storage && size.is_some() {
                return Err(ConfigError::key(key, "only a metadata node has one; remove it"));
            }
        }
        if !is_storage && self.keep_erased.is_some() {
            return Err(ConfigError::key("keep_erased", "only a storage node has it; remove it"));
        }
        if self.log_size.is_some_and(|size| size < MIN_LOG_SIZE) {
            return Err(ConfigError::key("log_size", format!("give {MIN_LOG_SIZE} at least")));
        }
        if self.founding.cluster != self.cluster.id {
            return Err(ConfigError::key(
                "founding",
                "it is the map of another cluster; copy the file again, whole",
            ));
        }
        self.founding.validate().map_err(|problem| ConfigError::key("founding", problem))?;
        self.http.iter().try_for_each(|http| check_address("http", http))?;
        check_address("listen", &self.listen)
    }
}

/// A size is usually written rounded, as in "1.5 GiB".
fn exact_size<S: serde::Serializer>(size: &ByteSize, to: S) -> Result<S::Ok, S::Error> {
    to.serialize_u64(size.as_u64())
}

/// TOML has neither numbers as keys nor 64 unsigned bits, so the map is kept as a string of JSON.
mod as_json {
    use serde::{Deserialize, Deserializer, Serializer, de, ser};
    use tidewater_protocol::ClusterMap;
    use tidewater_protocol::format::Level;

    pub fn serialize<S: Serializer>(map: &ClusterMap, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_str(&serde_json::to_string(map).map_err(ser::Error::custom)?)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<ClusterMap, D::Error> {
        let map: ClusterMap =
            serde_json::from_str(&String::deserialize(from)?).map_err(de::Error::custom)?;
        // An older program must neither start such a node, nor write its file again without the fields that it lacks.
        Level::NEWEST.admit(map.level).map(|()| map).map_err(de::Error::custom)
    }
}
