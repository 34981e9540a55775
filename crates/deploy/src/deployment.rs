//! The directory that holds a cluster's authority and the files that it has issued.

use std::collections::{BTreeMap, BTreeSet};
use std::io::Write;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use serde::Serialize;
use tidewater_net::{Authority, ClusterFile, ConfigError, RegionEntry, read_toml};
use tidewater_protocol::{ClusterId, ClusterMap, NodeId, NodeKind, RegionState, Role, Serial};

use crate::{Disk, Host, Hosts, Issued, NodeConfig};

/// A directory with `cluster.toml`, `authority.key`, `nodes/NAME.toml` for each node, and
/// `issued/SERIAL.toml` for each credential.
#[derive(Debug, Clone)]
pub struct Deployment(PathBuf);

impl Deployment {
    /// The deployment in `dir`, which need not be there yet.
    pub fn at(dir: &Path) -> Deployment {
        Deployment(dir.to_owned())
    }

    /// The cluster file with the administrator's credential.
    pub fn cluster_file(&self) -> PathBuf {
        self.0.join("cluster.toml")
    }

    /// The configuration of the node `name`.
    pub fn node_config(&self, name: &str) -> PathBuf {
        self.0.join(format!("nodes/{name}.toml"))
    }

    fn authority_key(&self) -> PathBuf {
        self.0.join("authority.key")
    }

    /// Keeps other commands from changing the files, which are read and then written whole.
    fn lock(&self) -> Result<std::fs::File, ConfigError> {
        let locked =
            std::fs::File::open(self.0.join("nodes")).and_then(|dir| dir.lock().map(|()| dir));
        locked.map_err(|error| ConfigError::file(&self.0, error))
    }

    /// Writes the files of a new cluster, letting `adjust` change each node's, and returns its map.
    pub fn found(
        &self,
        hosts: &Hosts,
        mut adjust: impl FnMut(&mut NodeConfig),
    ) -> Result<ClusterMap, ConfigError> {
        if self.cluster_file().exists() {
            return Err(ConfigError::file(
                &self.0,
                "it holds a cluster already; name a new directory",
            ));
        }
        let map = hosts.map(ClusterId(rand::random()))?;
        let authority = Authority::generate(map.cluster)?;
        for dir in ["nodes", "issued"].map(|name| self.0.join(name)) {
            create_private_dir(&dir).map_err(|error| ConfigError::file(&dir, error))?;
        }
        write_secret(&self.authority_key(), &authority.key())?;
        for (id, region, host) in hosts.nodes() {
            let cluster = authority.issue(&map.nodes[&id].role(id), None, entries(&map))?;
            self.record(&cluster, &host.name, None)?;
            let mut config = NodeConfig::new(host, region, &map, cluster);
            let keep_erased = hosts.regions[usize::from(region.0)].keep_erased;
            config.keep_erased = keep_erased.filter(|_| !host.disks.is_empty());
            adjust(&mut config);
            write_toml(&self.node_config(&host.name), &config)?;
        }
        let admin = authority.issue(&Role::Admin, None, entries(&map))?;
        self.record(&admin, "cluster.toml", None)?;
        // This comes last, so that a founding that was interrupted can be done again.
        write_toml(&self.cluster_file(), &admin)?;
        Ok(map)
    }

    /// Whether `init` wrote the directory. Its key may have been taken to a safe place since.
    pub fn exists(&self) -> bool {
        self.0.join("nodes").is_dir() && self.cluster_file().exists()
    }

    /// Fails unless the directory holds the authority's key, and so can issue credentials.
    pub fn require_key(&self) -> Result<(), ConfigError> {
        let problem = "it holds no authority.key; name the directory that `tidewater init` wrote, with its key put back";
        self.authority_key()
            .exists()
            .then_some(())
            .ok_or_else(|| ConfigError::file(&self.0, problem))
    }

    /// Writes the configuration of a node that `map` has just gained.
    pub fn add_node(&self, id: NodeId, host: &Host, map: &ClusterMap) -> Result<(), ConfigError> {
        let _turn = self.lock()?;
        let cluster = self.issue(&map.nodes[&id].role(id), &host.name, None)?;
        let mut config = NodeConfig::new(host, map.nodes[&id].region, map, cluster);
        // One storage node that kept nothing would spoil its region for backups.
        let others = self.node_configs()?.into_iter().flat_map(|it| read_toml::<NodeConfig>(&it));
        let others = others.filter(|other| other.region == config.region && !host.disks.is_empty());
        config.keep_erased = others.filter_map(|other| other.keep_erased).max();
        write_toml(&self.node_config(&host.name), &config)
    }

    /// Whether the configuration of node `id` has the settings of `host`.
    pub fn has_node(&self, id: NodeId, host: &Host, map: &ClusterMap) -> Result<bool, ConfigError> {
        let config: NodeConfig = read_toml(&self.node_config(&host.name))?;
        let wanted = NodeConfig::new(host, map.nodes[&id].region, map, config.cluster.clone());
        let settings = |it: NodeConfig| {
            let disks = Vec::from_iter(it.disks.into_iter().map(|disk| (disk.path, disk.size)));
            (it.listen, it.http, it.data_dir, it.mark_dir, disks)
        };
        Ok(config.id()? == id && settings(config) == settings(wanted))
    }

    /// Gives a node a new credential, which it takes up when it is next started. Returns the old serial.
    pub fn renew(&self, name: &str) -> Result<Serial, ConfigError> {
        let _turn = self.lock()?;
        let path = self.node_config(name);
        let mut config: NodeConfig = read_toml(&path)?;
        let old = config.cluster.serial()?;
        config.cluster.credential = self.issue(&config.cluster.role()?, name, None)?.credential;
        write_toml(&path, &config).map(|()| old)
    }

    /// Gives a storage node another disk, which it takes up when it is next started.
    pub fn add_disk(&self, name: &str, disk: Disk) -> Result<(), ConfigError> {
        let _turn = self.lock()?;
        let path = self.node_config(name);
        let mut config: NodeConfig = read_toml(&path)?;
        if let Some(other) = config.disks.iter().find(|other| other.path == disk.path) {
            let differs =
                || ConfigError::file(&path, "it has that disk already, with another size");
            return (other.size == disk.size).then_some(()).ok_or_else(differs);
        }
        crate::hosts::check_path("path", &disk.path)?;
        config.disks.push(disk);
        config.work()?;
        write_toml(&path, &config)
    }

    /// The id in the configuration of this name, if there is one.
    pub fn id_of(&self, name: &str) -> Result<Option<NodeId>, ConfigError> {
        let path = self.node_config(name);
        path.exists().then(|| read_toml::<NodeConfig>(&path)?.id()).transpose()
    }

    /// Removes the configuration of a node that has left, if that is still there.
    pub fn remove_node(&self, name: &str) -> Result<(), ConfigError> {
        let own = self.node_configs()?.into_iter().find(|it| *it == self.node_config(name));
        own.map_or(Ok(()), |path| {
            std::fs::remove_file(&path).map_err(|it| ConfigError::file(&path, it))
        })
    }

    /// Brings the files up to date with `map`: they name its metadata nodes, and none is of a retired region. Any other
    /// node that `map` lacks keeps its file. It may have been added since, or by a map that a restore has lost.
    pub fn follow(&self, map: &ClusterMap) -> Result<(), ConfigError> {
        let turn = self.lock()?;
        for path in self.node_configs()? {
            let mut config: NodeConfig = read_toml(&path)?;
            config.cluster.regions = entries(map);
            match map
                .regions
                .iter()
                .any(|it| it.name == config.region && it.state != RegionState::Retired)
            {
                true => write_toml(&path, &config)?,
                false => std::fs::remove_file(&path).map_err(|it| ConfigError::file(&path, it))?,
            }
        }
        let mut admin = ClusterFile::load(&self.cluster_file())?;
        admin.regions = entries(map);
        write_toml(&self.cluster_file(), &admin)?;
        drop(turn);
        self.note_revoked(&map.revoked).map(drop)
    }

    /// Has the administrator's cluster file, and each that is issued from now on, refuse those of `serials` that
    /// could pose as a metadata node. Returns the lines that say so.
    pub fn note_revoked(&self, serials: &BTreeSet<Serial>) -> Result<Vec<String>, ConfigError> {
        let _turn = self.lock()?;
        let (mut admin, issued) = (ClusterFile::load(&self.cluster_file())?, self.issued()?);
        let could_pose = |serial: &&Serial| {
            issued.get(serial).is_none_or(|it| matches!(it.role.parse(), Ok(Role::Meta(_))))
        };
        let before = admin.authority.clone();
        let lines = serials.iter().filter(could_pose).map(|&it| admin.add_revoked(it)).collect();
        if admin.authority != before {
            write_toml(&self.cluster_file(), &admin)?;
        }
        Ok(lines)
    }

    /// The configuration files of all nodes.
    pub fn node_configs(&self) -> Result<Vec<PathBuf>, ConfigError> {
        self.files_in("nodes")
    }

    /// Every credential that was issued here.
    pub fn issued(&self) -> Result<BTreeMap<Serial, Issued>, ConfigError> {
        let read = |path: PathBuf| {
            let serial = path.file_stem().unwrap_or_default().to_string_lossy().parse();
            Ok((serial.map_err(|error| ConfigError::file(&path, error))?, read_toml(&path)?))
        };
        self.files_in("issued")?.into_iter().map(read).collect()
    }

    fn record(
        &self,
        file: &ClusterFile,
        holder: &str,
        expires: Option<SystemTime>,
    ) -> Result<(), ConfigError> {
        let path = self.0.join(format!("issued/{}.toml", file.serial()?));
        write_toml(&path, &Issued::new(file, holder, expires)?)
    }

    fn files_in(&self, name: &str) -> Result<Vec<PathBuf>, ConfigError> {
        let dir = self.0.join(name);
        let files = std::fs::read_dir(&dir).map_err(|error| ConfigError::file(&dir, error))?;
        let paths = files.flatten().map(|file| file.path());
        Ok(paths.filter(|path| path.extension().is_some_and(|it| it == "toml")).collect())
    }

    /// Makes a cluster file with a new credential, and records that `holder` has it.
    pub fn issue(
        &self,
        role: &Role,
        holder: &str,
        expires: Option<SystemTime>,
    ) -> Result<ClusterFile, ConfigError> {
        self.require_key()?;
        let (admin, path) = (ClusterFile::load(&self.cluster_file())?, self.authority_key());
        let key =
            std::fs::read_to_string(&path).map_err(|error| ConfigError::file(&path, error))?;
        let file = Authority::with_key(&admin, &key)?.issue(role, expires, admin.regions)?;
        self.record(&file, holder, expires).map(|()| file)
    }
}

fn entries(map: &ClusterMap) -> Vec<RegionEntry> {
    let entry = |id| RegionEntry {
        name: map.region_name(id).into(),
        metadata: map.nodes_in(id, NodeKind::Meta).map(|(_, node)| node.address.clone()).collect(),
    };
    // The first is the default. A lost region may come back, and can then be read until it rejoins.
    let lost = map
        .all_region_ids()
        .filter(|&id| map.region_state(id) == tidewater_protocol::RegionState::Lost);
    map.region_ids().chain(lost).map(entry).collect()
}

/// Makes a directory that only its owner can enter, and likewise any above it that are missing.
pub fn create_private_dir(path: &Path) -> std::io::Result<()> {
    std::fs::DirBuilder::new().recursive(true).mode(0o700).create(path)
}

/// Writes a file that only its owner can read, wholly or not at all.
pub fn write_toml(path: &Path, value: &impl Serialize) -> Result<(), ConfigError> {
    write_secret(path, &toml::to_string(value).map_err(|error| ConfigError::file(path, error))?)
}

fn write_secret(path: &Path, text: &str) -> Result<(), ConfigError> {
    let write = || {
        let draft = path.with_added_extension(format!("{:x}", rand::random::<u32>()));
        let mut file =
            std::fs::File::options().write(true).create_new(true).mode(0o600).open(&draft)?;
        file.write_all(text.as_bytes())?;
        file.sync_all()?;
        std::fs::rename(draft, path).inspect(|()| tracing::debug!(?path, "written"))
    };
    write().map_err(|error| ConfigError::file(path, error))
}
