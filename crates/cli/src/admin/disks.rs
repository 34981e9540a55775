//! `admin disks`, `add-disk`, `accept-disks` and `drain`.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use bytesize::ByteSize;
use serde::Serialize;
use tidewater_client::Error;
use tidewater_deploy::{Deployment, Disk};
use tidewater_protocol::RpcError::Expired;
use tidewater_protocol::registry::{self, ConfirmDisks, DiskStatus, ListDisks};
use tidewater_protocol::vitals::{RoleStats, Vitals};
use tidewater_protocol::volume::DiskAt;
use tidewater_protocol::{ClusterMap, DiskId, GroupId, NodeKind, RegionId};
use tokio::time::{Instant, sleep};

use super::kept::{KeptBlocks, Leaving};
use super::{CALL_TIMEOUT, Cluster, POLL_PERIOD, node_named, require_not_lost, wait};
use crate::exit::Exit;
use crate::output::{self, count};

/// How long a running node gets to report its disks, before it is taken to have none. A guess.
const REPORT_TIMEOUT: Duration = Duration::from_secs(30);

/// List every disk, how full it is, and whether it answers
#[derive(Clone, clap::Args)]
#[command(after_help = "Example:\n  tidewater admin disks")]
pub struct Disks {
    /// Print one JSON value
    #[arg(long)]
    json: bool,
}

#[derive(Serialize)]
struct Described {
    id: String,
    node: String,
    state: &'static str,
    used_bytes: u64,
    kept_bytes: u64,
    capacity_bytes: u64,
    volumes: u32,
}

impl Disks {
    pub async fn run(self, cluster: &Cluster<'_>) -> Result<()> {
        let map = cluster.client.map();
        let disks: Vec<_> =
            cluster.disks().await?.iter().map(|disk| describe(&map, disk)).collect();
        if self.json {
            return output::json(&disks);
        }
        let rows = disks.into_iter().map(|it| {
            let [used, capacity] =
                [it.used_bytes, it.capacity_bytes].map(|it| ByteSize(it).to_string());
            [it.id, it.node, it.state.into(), used, capacity, it.volumes.to_string()]
        });
        output::table(["DISK", "NODE", "STATE", "USED", "CAPACITY", "VOLUMES"], rows)
    }
}

fn describe(map: &ClusterMap, disk: &DiskStatus) -> Described {
    let state = match disk {
        DiskStatus { is_unaccepted: true, .. } => "new",
        DiskStatus { draining: true, volumes: 0, owed_blocks: Some(0), kept_bytes, .. } => {
            if *kept_bytes == 0 {
                "drained"
            } else {
                "keeping"
            }
        }
        _ if disk.is_silent() => "silent",
        DiskStatus { draining: true, .. } => "draining",
        _ => "up",
    };
    Described {
        id: disk.at.disk.to_string(),
        node: output::or_dash(map.nodes.get(&disk.at.node).map(|node| &node.name)),
        state,
        used_bytes: disk.used_bytes,
        kept_bytes: disk.kept_bytes,
        capacity_bytes: disk.capacity_bytes,
        volumes: disk.volumes,
    }
}

/// Add a disk to a storage node's configuration. It takes its share after a restart and `accept-disks`
#[derive(Clone, clap::Args)]
#[command(after_help = "Example:\n  tidewater admin add-disk s7 /mnt/d:8TiB")]
pub struct AddDisk {
    /// The node
    node: String,
    /// A directory on the disk, and how much of it to use
    #[arg(value_name = "PATH:SIZE", value_parser = disk)]
    disk: Disk,
}

impl AddDisk {
    pub fn run(self, deployment: &Deployment) -> Result<()> {
        deployment.add_disk(&self.node, self.disk)?;
        let config = deployment.node_config(&self.node);
        let (node, config) = (&self.node, config.display());
        output::lines([format!(
            "Restart {node} with {config}, and then run `tidewater admin accept-disks {node}`."
        )])
    }
}

/// Put the empty disks that a storage node found at its start into service
///
/// A node that has had disks takes no new one unasked, since an empty directory may be a disk that is not
/// mounted. If it is, mount the disk and restart the node instead.
#[derive(Clone, clap::Args)]
#[command(after_help = "Example:\n  tidewater admin accept-disks east-storage-3")]
pub struct AcceptDisks {
    /// The nodes
    #[arg(required = true)]
    nodes: Vec<String>,
}

impl AcceptDisks {
    pub async fn run(self, cluster: &Cluster<'_>) -> Result<()> {
        let map = cluster.client.map();
        for name in &self.nodes {
            let node = node_named(&map, name)?;
            let peer = cluster.client.peers().node(node, &map.nodes[&node].address);
            let vitals = peer.call_within(CALL_TIMEOUT, &Vitals).await;
            let vitals =
                vitals.map_err(|failure| Exit::retry_later(format!("{name}: {failure}")))?;
            let RoleStats::Storage { disks, .. } = vitals.duties else {
                bail!(Exit::no(format!("{name} is not a storage node")));
            };
            let disks = disks.iter().map(|disk| DiskAt { node, disk: disk.id }).collect();
            let call = registry::AcceptDisks(disks);
            cluster.client.call_leader(GroupId::Registry, &call).await?;
            output::lines([format!("{name} has {} in service.", count(call.0.len(), "disk"))])?;
        }
        Ok(())
    }
}

/// Parses `PATH:SIZE`.
pub fn disk(text: &str) -> Result<Disk> {
    let (path, size) = text.rsplit_once(':').context("expected PATH:SIZE, such as /mnt/d:8TiB")?;
    Ok(Disk { path: PathBuf::from(path), size: size.parse().map_err(anyhow::Error::msg)? })
}

/// Move everything off a storage node or a disk, and wait until it can be switched off
///
/// This is refused if the rest of the region has too few machines or too little room. If the room runs out later, it
/// exits with 75, and the drain goes on by itself once there is more. Erased blocks that are kept for backups do not
/// move. If any are left at the end, or may be, it exits with 1: leave the node running until their time is up.
#[derive(Clone, clap::Args)]
#[command(after_help = "Example:\n  tidewater admin drain east-storage-3")]
pub struct Drain {
    /// The names of nodes, or the ids of disks
    #[arg(required = true)]
    what: Vec<String>,
    /// Put them back into service instead
    #[arg(long)]
    cancel: bool,
    /// Return as soon as it has begun
    #[arg(long)]
    no_wait: bool,
    #[command(flatten)]
    kept: KeptBlocks,
}

impl Drain {
    pub async fn run(self, cluster: &Cluster<'_>) -> Result<()> {
        let mut found = Vec::new();
        for what in &self.what {
            found.extend(cluster.disks_named(what).await?);
        }
        let (map, mut named) =
            (cluster.client.map(), Vec::from_iter(found.iter().map(|it| it.disk)));
        let nodes = map.nodes.values().filter(|it| self.what.contains(&it.name));
        let mut regions = BTreeSet::from_iter(nodes.map(|it| it.region));
        for DiskAt { node, disk } in found {
            let stray = || Exit::no(format!("disk {disk} is in no node of the cluster"));
            regions.insert(map.nodes.get(&node).ok_or_else(stray)?.region);
        }
        self.mark(cluster, named.clone()).await?;
        if self.cancel || self.no_wait {
            return Ok(());
        }
        let mut standstill = Standstill { since: Instant::now(), state: None };
        wait(async || {
            let mut disks = Vec::new();
            for &region in &regions {
                disks.extend(cluster.confirmed_disks(region).await?);
            }
            // A disk that is silent may come back with its room.
            let is_any_silent = disks.iter().any(|it| !it.draining && it.is_silent());
            let grace = if is_any_silent { map.care.repair_grace } else { Duration::ZERO };
            let has_stalled = standstill.has_lasted(cluster.client.timeout().max(grace), &disks);
            let is_named = |it: &DiskStatus| self.what.contains(&describe(&map, it).node);
            disks.retain(|it| named.contains(&it.at.disk) || is_named(it) && !it.is_unaccepted);
            let in_service = disks.iter().filter(|it| !it.draining && it.owed_blocks.is_some());
            let in_service: Vec<_> = in_service.map(|it| it.at.disk).collect();
            if let Some(disk) = in_service.iter().find(|disk| named.contains(disk)) {
                bail!(Exit::no(format!("disk {disk} is in service: the drain was cancelled")));
            } else if !in_service.is_empty() {
                named.extend(&in_service);
                self.mark(cluster, in_service).await?;
                return Ok(Some("a disk has come back, and is drained too".into()));
            }
            let left: u32 = disks.iter().map(|it| it.volumes).sum();
            if has_stalled && left > 0 {
                require_room(cluster, &regions, &named).await?;
            }
            let owed: Option<u64> = disks.iter().map(|disk| disk.owed_blocks.map(u64::from)).sum();
            Ok(match (left, owed) {
                (0, Some(0)) => None,
                (0, None) => Some("it may yet have blocks that no other disk has".into()),
                (0, Some(owed)) => {
                    Some(format!("{owed} blocks that no other disk has are left to move"))
                }
                _ => Some(format!("{left} volumes are left to move")),
            })
        })
        .await?;
        let what = self.what.join(" and ");
        let nodes = map.nodes.iter().filter(|it| self.what.contains(&it.1.name)).map(|it| *it.0);
        let leaving = Leaving {
            nodes: nodes.collect(),
            disks: named.into_iter().collect(),
            are_drained: true,
        };
        for region in regions {
            let verdict = self.kept.allow_dropping(cluster, (&what, region), &leaving).await;
            verdict.context("all that is in use has been moved")?;
        }
        output::lines([format!("{what} can be switched off.")])
    }

    async fn mark(&self, cluster: &Cluster<'_>, disks: Vec<DiskId>) -> Result<()> {
        Ok(set_draining(cluster, disks, !self.cancel).await?.map_err(Exit::no)?)
    }
}

/// Makes a [`registry::Drain`] with a fresh ticket, and returns the registry's objection if it has one.
async fn set_draining(
    Cluster { client, .. }: &Cluster<'_>,
    disks: Vec<DiskId>,
    draining: bool,
) -> Result<Result<(), String>, Error> {
    let (mut call, mut doubt) = (registry::Drain { disks, draining, ticket: None }, None);
    loop {
        call.ticket = match drain_ticket(client).await {
            Ok(ticket) => ticket,
            Err(error) => return Err(doubt.unwrap_or(error)),
        };
        match client.call_leader(GroupId::Registry, &call).await {
            Err(Error::Refused(Expired)) => {}
            Err(unknown @ Error::OutcomeUnknown(Expired)) => doubt = Some(unknown),
            verdict => return verdict.map_err(|error| doubt.unwrap_or(error)),
        }
    }
}

/// Tells when a drain has stopped.
struct Standstill {
    since: Instant,
    /// The volumes that were left to move then, and the bytes on the disks that stay.
    state: Option<(u32, u64)>,
}

impl Standstill {
    /// Says yes at most once in each `period`.
    fn has_lasted(&mut self, period: Duration, disks: &[DiskStatus]) -> bool {
        let left = disks.iter().filter(|it| it.draining).map(|it| it.volumes).sum();
        let bytes = disks.iter().filter(|it| !it.draining).map(|it| it.used_bytes).sum();
        let is_still = self.state.is_some_and(|then| left == then.0 && bytes <= then.1);
        let has_lasted = is_still && self.since.elapsed() >= period;
        if has_lasted || !is_still {
            *self = Standstill { since: Instant::now(), state: Some((left, bytes)) };
        }
        has_lasted
    }
}

async fn drain_ticket(client: &tidewater_client::Client) -> Result<Option<(u64, u64)>, Error> {
    client.call_leader(GroupId::Registry, &registry::GetDrainTicket).await.map(Some)
}

/// Has a drain that is under way judged again. That marks its disks again, so it takes its ticket before it looks at them,
/// and no second one. It thus undoes no `--cancel`.
async fn require_room(
    cluster: &Cluster<'_>,
    regions: &BTreeSet<RegionId>,
    named: &[DiskId],
) -> Result<()> {
    let (ticket, mut disks) = (drain_ticket(&cluster.client).await?, Vec::new());
    for &region in regions {
        let draining = cluster.confirmed_disks(region).await?.into_iter().filter(|it| it.draining);
        disks.extend(draining.map(|it| it.at.disk).filter(|disk| named.contains(disk)));
    }
    if disks.is_empty() {
        return Ok(());
    }
    let call = registry::Drain { disks, draining: true, ticket };
    match cluster.client.call_leader(GroupId::Registry, &call).await {
        Ok(Ok(())) | Err(Error::Refused(Expired) | Error::OutcomeUnknown(Expired)) => Ok(()),
        Ok(Err(why)) => bail!(Exit::retry_later(format!(
            "the drain has stopped: {why}. It goes on once there is room, unless you run this with --cancel"
        ))),
        Err(error) => Err(error.into()),
    }
}

impl Cluster<'_> {
    /// The disk with the id `what`, or the disks of the storage node with that name. A node that was away for longer
    /// than the repair grace has none. If it answers, it is about to report them again.
    async fn disks_named(&self, what: &str) -> Result<Vec<DiskAt>> {
        let (map, asked) = (self.client.map(), Instant::now());
        let node = map.nodes.iter().find(|(_, it)| it.name == what && it.kind == NodeKind::Storage);
        node.map_or(Ok(()), |(_, it)| require_not_lost(&map, what, it.region))?;
        loop {
            let mut disks = self.disks().await?;
            disks.retain(|it| {
                it.at.disk.to_string() == what || node.is_some_and(|(&id, _)| id == it.at.node)
            });
            let accepted = disks.iter().filter(|it| !it.is_unaccepted).map(|it| it.at);
            let accepted: Vec<_> = accepted.collect();
            match node {
                None if accepted.is_empty() => {
                    bail!(Exit::no(format!("there is no storage node or disk {what}")))
                }
                Some((&id, node)) if disks.is_empty() && asked.elapsed() < REPORT_TIMEOUT => {
                    let peer = self.client.peers().node(id, &node.address);
                    if peer.call_within(CALL_TIMEOUT, &Vitals).await.is_err() {
                        return Ok(accepted);
                    }
                    sleep(POLL_PERIOD).await;
                }
                _ => return Ok(accepted),
            }
        }
    }

    pub(super) async fn disks(&self) -> Result<Vec<DiskStatus>> {
        let mut disks = Vec::new();
        for region in self.client.map().region_ids() {
            disks.extend(self.client.call_replica(GroupId::Registry, &ListDisks(region)).await?);
        }
        Ok(disks)
    }

    /// A region's disks as they are now, for telling whether one can be switched off. Nobody can
    /// tell that once the region has been given up.
    pub(super) async fn confirmed_disks(&self, region: RegionId) -> Result<Vec<DiskStatus>> {
        let disks = self.client.call_replica(GroupId::Registry, &ConfirmDisks(region)).await?;
        self.client.refresh_map().await?;
        let map = self.client.map();
        if !map.region_state(region).takes_part() {
            bail!(Exit::no(format!(
                "{} has been given up meanwhile, and its disks may have what no others have",
                map.region_name(region)
            )));
        }
        Ok(disks)
    }
}
