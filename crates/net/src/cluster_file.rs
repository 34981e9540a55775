//! The file that tells a process how to reach a cluster, and who it is there.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use tidewater_protocol::{ClusterId, Role, Serial};

use crate::config::{ConfigError, Format, check_address, read_toml};
use crate::tls::Identity;

/// Where to dial in place of an address, as behind a NAT or through a proxy.
pub type Routes = BTreeMap<String, String>;

/// Begins a line beside the authority's certificate. PEM allows such text, so every release can read the file.
const REVOKED: &str = "revoked ";

/// The contents of `cluster.toml`. It holds a private key, so it is a secret.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClusterFile {
    /// The version of this file's layout.
    pub format: Format,
    /// The cluster's id.
    #[serde(with = "as_text")]
    pub id: ClusterId,
    /// The certificate of the cluster's authority, in PEM, and then a line for each [revoked](ClusterFile::revoked) serial.
    pub authority: String,
    /// This process's certificate and private key, in PEM.
    pub credential: String,
    /// The regions. A client that names none uses the first.
    pub regions: Vec<RegionEntry>,
    /// Addresses that this process reaches by way of others.
    #[serde(default, skip_serializing_if = "Routes::is_empty")]
    pub routes: Routes,
    /// Where it was read from, to be read again when no known node answers.
    #[serde(skip)]
    pub path: Option<PathBuf>,
}

/// Where a client of one region starts.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RegionEntry {
    /// The region's name.
    pub name: String,
    /// The addresses of its metadata nodes, as `host:port`.
    pub metadata: Vec<String>,
}

impl ClusterFile {
    /// Reads and checks a cluster file.
    pub fn load(path: &Path) -> Result<ClusterFile, ConfigError> {
        let advice = "A client needs the cluster.toml from `tidewater init`, or a file from `tidewater issue`.";
        let file: ClusterFile = read_toml(path).map_err(|error| error.advise(advice))?;
        file.check().map_err(|error| ConfigError::file(path, error))?;
        Ok(ClusterFile { path: std::path::absolute(path).ok().filter(|it| it.is_file()), ..file })
    }

    /// The role that the credential proves.
    pub fn role(&self) -> Result<Role, ConfigError> {
        Ok(Identity::new(self, Default::default())?.role)
    }

    /// The serial by which the credential can be revoked.
    pub fn serial(&self) -> Result<Serial, ConfigError> {
        Ok(Identity::new(self, Default::default())?.serial)
    }

    /// Revoked credentials of metadata nodes. The map lists them too, but the first map comes from such a node.
    pub fn revoked(&self) -> Result<BTreeSet<Serial>, ConfigError> {
        let serials = self.authority.lines().filter_map(|line| line.trim().strip_prefix(REVOKED));
        serials
            .map(|it| it.trim().parse().map_err(|why| ConfigError::key("authority", why)))
            .collect()
    }

    /// Adds one to those, unless it is there, and gives its line.
    pub fn add_revoked(&mut self, serial: Serial) -> String {
        let line = format!("{REVOKED}{serial}");
        if !self.authority.contains(&line) {
            self.authority = format!("{}\n{line}\n", self.authority.trim_end());
        }
        line
    }

    /// The region of that name, or else the first.
    pub fn region(&self, name: Option<&str>) -> Result<&RegionEntry, ConfigError> {
        let found = self.regions.iter().find(|region| name.is_none_or(|name| name == region.name));
        found.ok_or_else(|| {
            let known: Vec<_> = self.regions.iter().map(|region| region.name.as_str()).collect();
            let wanted = name.map_or(String::new(), |name| format!(" `{name}`"));
            ConfigError::key("regions", format!("no region{wanted} among {known:?}"))
        })
    }

    /// Says what is wrong with it, if anything is.
    pub fn check(&self) -> Result<(), ConfigError> {
        self.role()?;
        self.revoked()?;
        self.region(None)?;
        for region in &self.regions {
            if region.metadata.is_empty() {
                return Err(ConfigError::key("metadata", format!("`{}` has none", region.name)));
            }
            region.metadata.iter().try_for_each(|address| check_address("metadata", address))?;
        }
        let mut routed = self.routes.iter().flat_map(|(from, to)| [from, to]);
        routed.try_for_each(|address| check_address("routes", address))
    }
}

/// Writes a value as people see it, where the wire has it as a number.
mod as_text {
    use std::fmt::Display;
    use std::str::FromStr;

    use serde::de::Error;
    use serde::{Deserialize, Deserializer, Serializer};

    pub fn serialize<S: Serializer>(value: &impl Display, to: S) -> Result<S::Ok, S::Error> {
        to.collect_str(value)
    }

    pub fn deserialize<'de, D, T>(from: D) -> Result<T, D::Error>
    where
        D: Deserializer<'de>,
        T: FromStr<Err: Display>,
    {
        String::deserialize(from)?.parse().map_err(D::Error::custom)
    }
}
