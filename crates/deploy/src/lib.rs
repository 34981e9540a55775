//! The files that found a cluster and start its nodes.
//!
//! An operator lists machines in a [`Hosts`] file. From that a [`Deployment`] writes a directory
//! with an authority, an administrator's cluster file, and a [`NodeConfig`] for each node.

mod deployment;
mod duration;
mod hosts;
mod issued;
mod mark_dir;
mod memory;
mod node_config;

pub use deployment::{Deployment, create_private_dir, write_toml};
pub use duration::{MIN_SETTING, parse_duration};
pub use hosts::{Host, Hosts, RegionHosts};
pub use issued::Issued;
pub use memory::{cache_within, log_size_for, memory};
pub use node_config::{Disk, NodeConfig, Work};
