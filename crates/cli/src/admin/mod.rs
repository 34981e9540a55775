//! `admin`: changing what a running cluster is made of.

mod bootstrap;
mod credentials;
mod disks;
mod finalize;
mod health;
mod kept;
mod lost_files;
mod nodes;
mod primary;
mod regions;
mod rejoin;
mod settings;
mod trust;

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Result, bail};
use futures::future::join_all;
use tidewater_client::{Client, Error};
use tidewater_deploy::Deployment;
use tidewater_protocol::node::{BadMap, ListRevoked, SetMap};
use tidewater_protocol::{ClusterMap, GroupId, NodeId, RegionId, RegionState, Serial};
use tokio::time::sleep;

use crate::exit::Exit;
use crate::options::Options;

const POLL_PERIOD: Duration = Duration::from_millis(500);

/// How long one node gets to answer, on any continent.
const CALL_TIMEOUT: Duration = Duration::from_secs(3);

/// How often a command starts, if each time the map is changed under it.
const MAX_STARTS: usize = 5;

/// Add, drain, replace and remove nodes and disks, change the primary, retire regions, revoke credentials, change settings, and finalize an upgrade
#[derive(clap::Args)]
#[command(after_help = "Example:\n  tidewater admin drain east-storage-3")]
pub struct Admin {
    #[command(subcommand)]
    command: Command,
}

#[derive(Clone, clap::Subcommand)]
enum Command {
    Bootstrap(bootstrap::Bootstrap),
    Disks(disks::Disks),
    Add(nodes::Add),
    AddDisk(disks::AddDisk),
    AcceptDisks(disks::AcceptDisks),
    Drain(disks::Drain),
    Replace(nodes::Replace),
    Place(nodes::Place),
    Remove(nodes::Remove),
    RetireRegion(regions::RetireRegion),
    MovePrimary(primary::MovePrimary),
    Promote(primary::Promote),
    GoAlone(primary::GoAlone),
    LostFiles(lost_files::LostFiles),
    Rejoin(rejoin::Rejoin),
    Vouch(nodes::Vouch),
    Set(settings::Set),
    WaitHealthy(health::WaitHealthy),
    Finalize(finalize::Finalize),
    Credentials(credentials::Credentials),
    Revoke(credentials::Revoke),
    Renew(credentials::Renew),
}

impl Admin {
    /// A command starts over if another's change to the map gets in first. That may be the last word
    /// of this same command, killed a moment ago.
    pub async fn run(self, options: &Options) -> Result<()> {
        for _ in 1..MAX_STARTS {
            match self.command.clone().run(options).await {
                Err(error) if is_overtaken(&error) => {}
                ended => return ended,
            }
        }
        self.command.run(options).await
    }
}

/// Whether another change to the map got in first.
fn is_overtaken(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(BadMap::Outdated(_)))
}

impl Command {
    async fn run(self, options: &Options) -> Result<()> {
        match self {
            Command::Bootstrap(command) => change(options, async |it| command.run(it).await).await,
            Command::Disks(command) => change(options, async |it| command.run(it).await).await,
            Command::Add(command) => change(options, async |it| command.run(it).await).await,
            Command::AddDisk(command) => command.run(&deployment(options)?),
            Command::AcceptDisks(command) => {
                change(options, async |it| command.run(it).await).await
            }
            Command::Drain(command) => change(options, async |it| command.run(it).await).await,
            Command::Replace(command) => change(options, async |it| command.run(it).await).await,
            Command::Place(command) => change(options, async |it| command.run(it).await).await,
            Command::Remove(command) => change(options, async |it| command.run(it).await).await,
            Command::RetireRegion(command) => {
                change(options, async |it| command.run(it).await).await
            }
            Command::MovePrimary(command) => command.run(options).await,
            Command::Promote(command) => command.run(options).await,
            Command::GoAlone(command) => {
                command.run(&Cluster { client: options.reader_anywhere().await?, options }).await
            }
            Command::LostFiles(command) => {
                command.run(&Cluster { client: options.reader_anywhere().await?, options }).await
            }
            Command::Rejoin(command) => change(options, async |it| command.run(it).await).await,
            Command::Vouch(command) => change(options, async |it| command.run(it).await).await,
            Command::Set(command) => change(options, async |it| command.run(it).await).await,
            Command::WaitHealthy(command) => command.run(options).await,
            Command::Finalize(command) => change(options, async |it| command.run(it).await).await,
            Command::Credentials(command) => {
                change(options, async |it| command.run(it).await).await
            }
            Command::Revoke(command) => change(options, async |it| command.run(it).await).await,
            Command::Renew(command) => command.run(&deployment(options)?),
        }
    }
}

/// Runs a command on the cluster. Once it has changed the map, it never says that it changed nothing.
async fn change(
    options: &Options,
    command: impl AsyncFnOnce(&Cluster) -> Result<()>,
) -> Result<()> {
    options.write(async |client| command(&Cluster { client: client.clone(), options }).await).await
}

/// The cluster that is being changed.
struct Cluster<'a> {
    client: Client,
    options: &'a Options,
}

impl Cluster<'_> {
    /// The map that is in force, to be changed and given to [`Cluster::set_map`].
    ///
    /// The primary confirms it, since a command that finds its work done sets no map. The registry
    /// takes its own map for a repeated call, which changes nothing.
    async fn next_map(&self) -> Result<ClusterMap> {
        let heard = self.newest_heard_map().await?;
        let (next, call) = (heard.successor().map_err(Exit::no)?, SetMap(heard));
        let verdict = self.client.call_leader(GroupId::Registry, &call).await;
        match verdict.map_err(Error::before_write)? {
            Ok(()) => Ok(next),
            Err(BadMap::Outdated(newer)) => {
                Ok(self.map_of_version(newer).await?.successor().map_err(Exit::no)?)
            }
            Err(BadMap::Invalid(reason)) => bail!(Exit::no(reason)),
        }
    }

    /// The newest map of the nodes that answer, which may all be behind.
    async fn newest_heard_map(&self) -> Result<ClusterMap> {
        let versions = self.client.status().await?.nodes.into_values().map(|node| node.map_version);
        self.map_of_version(versions.max().unwrap_or(0)).await
    }

    /// Returns once the change is in force, or the one that got in first, so that the next command
    /// starts from it.
    async fn set_map(&self, map: ClusterMap) -> Result<()> {
        let (version, call) = (map.version, SetMap(map));
        let verdict =
            self.client.counted(self.client.call_leader(GroupId::Registry, &call)).await?;
        match verdict {
            Ok(()) => self.map_of_version(version).await?,
            Err(BadMap::Outdated(newer)) => self.map_of_version(newer).await?,
            Err(BadMap::Invalid(reason)) => bail!(Exit::no(reason)),
        };
        Ok(verdict?)
    }

    /// Every node of either kind by its name, and what it refuses, if it answers.
    async fn roll_call(&self) -> Vec<(String, Option<BTreeSet<Serial>>)> {
        let map = self.client.map();
        let asked = map.nodes.iter().map(async |(&id, node)| {
            let peer = self.client.peers().node(id, &node.address);
            (node.name.clone(), peer.call_within(CALL_TIMEOUT, &ListRevoked).await.ok())
        });
        join_all(asked).await
    }

    async fn map_of_version(&self, at_least: u64) -> Result<ClusterMap> {
        while self.client.map().version < at_least {
            sleep(POLL_PERIOD / 5).await;
            self.client.refresh_map().await?;
        }
        Ok((*self.client.map()).clone())
    }
}

fn deployment(options: &Options) -> Result<Deployment> {
    let elsewhere = || Exit::usage("use the cluster file in the directory that `init` wrote");
    Ok(options.deployment().ok_or_else(elsewhere)?)
}

fn update_files(options: &Options, map: &ClusterMap) -> Result<()> {
    Ok(options.deployment().map_or(Ok(()), |deployment| deployment.follow(map))?)
}

/// It may be lost or retired.
fn region_named(map: &ClusterMap, name: &str) -> Result<RegionId, Exit> {
    let found = map.all_region_ids().find(|&id| map.region_name(id) == name);
    found.ok_or_else(|| Exit::no(format!("there is no region {name}")))
}

fn node_named(map: &ClusterMap, name: &str) -> Result<NodeId, Exit> {
    let found = map.nodes.iter().find(|(_, node)| node.name == name);
    found.map(|(&id, _)| id).ok_or_else(|| Exit::no(format!("there is no node {name}")))
}

/// Refuses a node of a lost region. Nobody knows what that holds, and it may have the only copy of a file.
fn require_not_lost(map: &ClusterMap, node: &str, region: RegionId) -> Result<(), Exit> {
    match map.region_state(region) {
        RegionState::Lost => Err(Exit::no(format!(
            "{node} is in {0}, which is lost, and may have what no other region has; run `tidewater admin rejoin {0}` or `retire-region {0}` first",
            map.region_name(region)
        ))),
        _ => Ok(()),
    }
}

/// Asks until nothing is left to wait for, and says what is whenever that changes.
async fn wait(mut awaited: impl AsyncFnMut() -> Result<Option<String>>) -> Result<()> {
    let mut said = String::new();
    while let Some(awaited) = awaited().await? {
        if awaited != said {
            eprintln!("{awaited}");
            said = awaited;
        }
        sleep(POLL_PERIOD).await;
    }
    Ok(())
}
