//! `init` and `issue`.

use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use anyhow::{Result, bail};
use tidewater_deploy::{Deployment, Hosts, write_toml};
use tidewater_net::ConfigError;
use tidewater_protocol::Role;

use crate::exit::Exit;
use crate::output;
use crate::times::duration;

/// One of so many can be dead while the others reboot in turn.
const AMPLE_VOTERS: usize = 5;

const INIT_HELP: &str = r#"Example:
  tidewater init hosts.toml deploy/

A hosts file lists the regions, the primary first. See docs/running/deployment.md for the rest.
  [[regions]]
  name = "east"
  nodes = [
    { name = "m1", address = "10.0.0.1:7100", data_dir = "/srv/tidewater", mark_dir = "/var/lib/tidewater" },
    { name = "s1", address = "10.0.0.2:7200", disks = [{ path = "/mnt/a", size = "8TiB" }] },
  ]"#;

/// Write the authority, the cluster file and each node's configuration for a new cluster
#[derive(clap::Args)]
#[command(after_help = INIT_HELP)]
pub struct Init {
    /// The list of regions and their nodes
    hosts: PathBuf,
    /// Where to write the files
    dir: PathBuf,
}

impl Init {
    pub fn run(self) -> Result<()> {
        let deployment = Deployment::at(&self.dir);
        let hosts = Hosts::load(&self.hosts)?;
        hosts.require_mark_dirs().map_err(|it| ConfigError::file(&self.hosts, it))?;
        let map = deployment.found(&hosts, |_| {})?;
        if map.sets(map.primary).iter().any(|set| set.len() < AMPLE_VOTERS) {
            eprintln!(
                "With fewer than {AMPLE_VOTERS} nodes in a replica set, it waits if one is dead while another reboots."
            );
        }
        output::lines([
            format!("Founded cluster {} with {} nodes.", map.cluster, map.nodes.len()),
            format!("Copy {} to each node,", deployment.node_config("NAME").display()),
            "and run `tidewater node NAME.toml` there.".into(),
            format!("The admin's cluster file is {}.", deployment.cluster_file().display()),
            "Once all nodes are running, use it to run `tidewater admin bootstrap`.".into(),
        ])
    }
}

/// Write a cluster file with a new credential
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  tidewater issue deploy/ host mounts.toml\n  \
                        tidewater issue deploy/ user:1000:100 alice.toml --valid-for 90d")]
pub struct Issue {
    /// The directory that `init` or `dev up` wrote
    dir: PathBuf,
    /// admin, host (speaks for any user), user:WHO or read-only:WHO. WHO is a name on this machine, or USER:GROUP[:GROUP...]
    #[arg(value_parser = crate::accounts::role)]
    role: Role,
    /// The file to write
    file: PathBuf,
    /// How long the credential works [default: for good]
    #[arg(long, value_name = "DURATION", value_parser = duration)]
    valid_for: Option<Duration>,
}

impl Issue {
    pub fn run(self) -> Result<()> {
        if self.file.exists() {
            bail!(Exit::usage(format!("{} exists already", self.file.display())));
        }
        let expires = self.valid_for.map(|valid_for| SystemTime::now() + valid_for);
        let holder = self.file.display().to_string();
        let file = Deployment::at(&self.dir).issue(&self.role, &holder, expires)?;
        write_toml(&self.file, &file)?;
        output::lines([format!("Wrote {holder}. Its serial is {}.", file.serial()?)])
    }
}
