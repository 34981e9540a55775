//! `admin add`, `replace`, `place`, `remove` and `vouch`.
//!
//! These change only the map. The leader of each group then moves toward it one member at a time, and
//! makes a node a voter only once it has caught up, so no command here can cost a group its majority.
//! Readers go by the map at once, so new nodes first catch up as a region's *next* sets.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, bail};
use tidewater_client::ClusterStatus;
use tidewater_deploy::{Deployment, Disk, Host, NodeConfig};
use tidewater_protocol::{
    ClusterMap, GroupId, Node, NodeId, NodeKind, RegionId, Role, RpcError, node,
};
use tokio::time::{Instant, sleep};

use super::kept::{KeptBlocks, Leaving};
use super::{
    Cluster, POLL_PERIOD, deployment, disks, node_named, region_named, require_not_lost, wait,
};
use crate::exit::Exit;
use crate::output;

/// A node that is added gets this plus the ordinal of the map that adds it, so no id comes twice.
const FIRST_ADDED_ID: u32 = 100_000;

/// How long `remove` waits to learn whether a node is needed. A guess at ample time for an election, or for a
/// disk to look at its volumes and send a heartbeat.
const DOUBT_TIMEOUT: Duration = Duration::from_secs(10);

/// With fewer voters, a group stops when one is lost.
const MIN_VOTERS: usize = 3;

/// Add a node to the region named by --region, and write its configuration
///
/// A storage node takes its share once it is started. A metadata node stands by until `replace` or
/// `place` gives it work.
#[derive(Clone, clap::Args)]
#[command(after_help = "Examples:\n  tidewater admin add s9 10.0.0.9:7200 --disk /mnt/a:8TiB\n  \
                        tidewater admin add m4 10.0.0.4:7100 --data-dir /srv/tidewater --mark-dir /var/lib/tidewater")]
pub struct Add {
    /// Its name
    name: String,
    /// The host:port at which others reach it
    address: String,
    /// The name that it shares with the nodes of its region that can fail with it
    #[arg(long, value_name = "NAME")]
    rack: Option<String>,
    /// What it binds to, if not that address
    #[arg(long, value_name = "ADDRESS")]
    listen: Option<String>,
    /// Where it serves /metrics and /health
    #[arg(long, value_name = "ADDRESS")]
    http: Option<String>,
    /// For a metadata node, where it keeps its replicas
    #[arg(long, value_name = "PATH", required_unless_present = "disk", conflicts_with = "disk")]
    data_dir: Option<PathBuf>,
    /// For a metadata node, where it keeps its high-water mark: on another device than --data-dir
    #[arg(long, value_name = "PATH", conflicts_with = "disk")]
    mark_dir: Option<PathBuf>,
    /// For a storage node, each of its disks
    #[arg(long, value_name = "PATH:SIZE", value_parser = disks::disk)]
    disk: Vec<Disk>,
}

impl Add {
    pub async fn run(self, cluster: &Cluster<'_>) -> Result<()> {
        let Add { name, address, rack, listen, http, data_dir, mark_dir, disk: disks } = self;
        let host = Host {
            name: name.clone(),
            address: address.clone(),
            rack: rack.clone(),
            listen,
            http,
            data_dir,
            mark_dir,
            disks,
        };
        let (deployment, mut map) = (deployment(cluster.options)?, cluster.next_map().await?);
        deployment.require_key()?;
        let (region, kind) = (cluster.client.region(), host.kind()?);
        let (new, config) =
            (Node { name, region, kind, address, rack }, deployment.node_config(&host.name));
        match map.nodes.iter().find(|(_, it)| it.name == new.name || it.address == new.address) {
            None => {
                let id = unused_id(&deployment, &map)?;
                map.nodes.insert(id, new);
                cluster.set_map(map.clone()).await?;
                deployment.add_node(id, &host, &map)?;
            }
            // An earlier run was interrupted, before or after it wrote the file.
            Some((&id, node)) if *node == new && deployment.id_of(&host.name)? != Some(id) => {
                deployment.add_node(id, &host, &map)?
            }
            Some((&id, node)) if *node == new && deployment.has_node(id, &host, &map)? => {}
            Some((_, node)) => {
                bail!(Exit::no(format!(
                    "there is a node {} at {} already",
                    node.name, node.address
                )))
            }
        }
        deployment.follow(&map)?;
        output::lines([format!("Start it with `tidewater node {}`.", config.display())])
    }
}

/// A restore from a backup can lose maps, whose ordinals then come again. The nodes that those added have credentials.
fn unused_id(deployment: &Deployment, map: &ClusterMap) -> Result<NodeId> {
    let issued =
        deployment.issued()?.into_values().filter_map(|it| it.role.parse::<Role>().ok()?.node());
    let used: BTreeSet<_> = issued.chain(map.nodes.keys().copied()).collect();
    let mut ids =
        (FIRST_ADDED_ID + ClusterMap::ordinal(map.version)..).map(|it| NodeId(map.epoch.id(it)));
    Ok(ids.find(|id| !used.contains(id)).expect("few ids are used"))
}

/// Put a metadata node that stands by in the place of another, dead or alive, and remove that one
#[derive(Clone, clap::Args)]
#[command(after_help = "Example:\n  tidewater admin replace m1 m4")]
pub struct Replace {
    /// The node that goes
    old: String,
    /// The node that takes its place
    new: String,
}

impl Replace {
    pub async fn run(self, cluster: &Cluster<'_>) -> Result<()> {
        let map = cluster.next_map().await?;
        let new = node_named(&map, &self.new)?;
        let region = map.nodes[&new].region;
        let mut sets = map.sets(region).to_vec();
        let old = match node_named(&map, &self.old) {
            Err(typo)
                if cluster.options.deployment().is_some()
                    && !cluster.has_had_node(&self.old)? =>
            {
                bail!(typo)
            }
            // An earlier run changed the map for the last time, but may not have got to the files.
            Err(_) if sets.concat().contains(&new) => {
                cluster.see_off(&map, &self.old).await?;
                let Replace { old, new } = self;
                return output::lines([format!("{new} has a place, and there is no node {old}.")]);
            }
            found => found?,
        };
        // If only the new one has a place, this has been run before, and was interrupted.
        if !sets.iter().flatten().any(|&node| node == old || node == new) {
            bail!(Exit::no(format!("{} holds nothing in the region of {}", self.old, self.new)));
        }
        sets.iter_mut().flatten().filter(|node| **node == old).for_each(|node| *node = new);
        cluster.place(map, region, sets).await?;
        cluster.remove(&self.old, Default::default()).await
    }
}

/// Say which metadata nodes form the replica sets of their region, and wait until the shards have moved
#[derive(Clone, clap::Args)]
#[command(after_help = "Example:\n  tidewater admin place m1,m2,m3 m4,m5,m6")]
pub struct Place {
    /// Each set, as names with commas between them
    #[arg(required = true)]
    sets: Vec<String>,
}

impl Place {
    pub async fn run(self, cluster: &Cluster<'_>) -> Result<()> {
        let map = cluster.next_map().await?;
        let set = |names: &String| names.split(',').map(|name| node_named(&map, name)).collect();
        let sets: Vec<Vec<_>> = self.sets.iter().map(set).collect::<Result<_, Exit>>()?;
        let region = map.nodes[&sets[0][0]].region;
        cluster.place(map, region, sets).await
    }
}

/// Take a node that holds nothing out of the cluster, and revoke its credentials
#[derive(Clone, clap::Args)]
#[command(after_help = "Example:\n  tidewater admin drain s3 && tidewater admin remove s3")]
pub struct Remove {
    /// The node
    node: String,
    #[command(flatten)]
    kept: KeptBlocks,
}

impl Remove {
    pub async fn run(self, cluster: &Cluster<'_>) -> Result<()> {
        cluster.remove(&self.node, self.kept).await
    }
}

/// Swear that a metadata node's disk is not old, so that it votes without hearing from every other voter
///
/// After a power cut of a majority, the voters wait to hear from all of the others, and from half of their
/// region's storage nodes. If those are gone for good, vouch for the rest. If a machine was in truth restored from an image, saved files may be lost. A node
/// that knows that it has lost writes is refused, unless you accept their loss.
#[derive(Clone, clap::Args)]
#[command(after_help = "Example:\n  tidewater admin vouch m1 m2")]
pub struct Vouch {
    /// The nodes
    #[arg(required = true)]
    nodes: Vec<String>,
    /// Vouch even for nodes that know that they have lost writes. Files that only others have are given up
    #[arg(long)]
    accept_loss: bool,
    /// Instead, let a replica set whose disks are all empty begin with nothing. Any files that it had are
    /// given up, and their blocks will be ERASED
    #[arg(long)]
    found_empty: bool,
}

const AFTER_A_LOSS: &str = "\
If writes were lost, see docs/running/operations.md#a-diverged-region, and note:
* `admin` commands of the lost time may be undone. Repeat each `admin revoke`, or its credential may get in again.
* Start every storage node now. Files in a volume that was opened in the lost time cannot be read until one of its disks answers.
  If release 0.3.0 opened that volume, they are lost unless one answers now.
* A file that was moved in the lost time may have two names. Its room is then never freed.";

impl Vouch {
    pub async fn run(self, cluster: &Cluster<'_>) -> Result<()> {
        let (map, mut peers) = (cluster.client.map(), Vec::new());
        // No word is given unless all will take it.
        for name in &self.nodes {
            let id = node_named(&map, name)?;
            let peer = cluster.client.peers().node(id, &map.nodes[&id].address);
            let said = peer.call(&node::Status).await.map_err(|it| failed(name, it))?;
            if said.knows_of_loss && !self.accept_loss && !self.found_empty {
                bail!(refused(name, node::KnownLoss));
            }
            peers.push((name, peer));
        }
        for (name, peer) in peers {
            let told = match self.found_empty {
                true => peer.call(&node::FoundEmpty).await.map(Ok),
                false => peer.call(&node::Vouch { accepts_loss: self.accept_loss }).await,
            };
            told.map_err(|it| failed(name, it))?.map_err(|loss| refused(name, loss))?;
        }
        if self.accept_loss {
            eprintln!("{AFTER_A_LOSS}");
        }
        Ok(())
    }
}

fn failed(name: &str, failure: RpcError) -> Exit {
    Exit::no(format!("{name}: {failure}"))
}

fn refused(name: &str, loss: node::KnownLoss) -> Exit {
    Exit::no(format!(
        "{name}: {loss}. Start the rest of its replica set, or put its right disk back. To give those writes up, add --accept-loss"
    ))
}

/// What keeps a node in the cluster, as the operator is told.
enum Use {
    Known(&'static str),
    /// It may be needed. Any change of a site or a leader makes that so for a moment.
    Unknown(&'static str),
}

impl Cluster<'_> {
    async fn place(
        &self,
        mut map: ClusterMap,
        region: RegionId,
        sets: Vec<Vec<NodeId>>,
    ) -> Result<()> {
        let smallest = |sets: &[Vec<NodeId>]| sets.iter().map(Vec::len).min().unwrap_or(0);
        if smallest(&sets) < smallest(map.sets(region)).min(MIN_VOTERS) {
            bail!(Exit::no(format!(
                "a replica set needs {MIN_VOTERS} nodes to survive losing one"
            )));
        }
        let (status, placed) = (self.client.status().await?, map.sets(region).concat());
        let has_majority = |set: &Vec<NodeId>| {
            set.iter().filter(|node| status.nodes.contains_key(node)).count() > set.len() / 2
        };
        let is_absent = |node: &&NodeId| !placed.contains(node) && !status.nodes.contains_key(node);
        if let Some(node) = sets.iter().flatten().find(is_absent) {
            bail!(Exit::no(format!("{} does not answer; start it first", map.nodes[node].name)));
        }
        if !sets.iter().all(has_majority) {
            bail!(Exit::no("most of a replica set would be nodes that do not answer"));
        }
        let index = usize::from(region.0);
        map.regions[index].next_sets = sets.clone();
        if map.shards.groups().any(|group| newcomers(&map, group, region).next().is_some()) {
            self.set_map(map.clone()).await?;
            map = self.until_next_sets_are_ready(map, region).await?;
        }
        let next = std::mem::take(&mut map.regions[index].next_sets);
        map.replace_sets(region, next);
        self.set_map(map).await?;
        wait(async || {
            let status = self.client.status().await?;
            let name = status.map.region_name(region);
            if !status.map.region_state(region).takes_part() || status.map.sets(region) != sets {
                bail!(Exit::no(format!(
                    "another command has changed or given up {name} meanwhile"
                )));
            }
            let moving =
                status.map.shards.groups().filter(|&it| !has_moved(&status, it, region)).count();
            Ok((moving > 0).then(|| format!("{moving} groups are left to move")))
        })
        .await
    }

    /// Waits until the next sets that `map` gives to `region` have caught up, and returns the map to change next.
    async fn until_next_sets_are_ready(
        &self,
        map: ClusterMap,
        region: RegionId,
    ) -> Result<ClusterMap> {
        let require_same = |newer: &ClusterMap| {
            let [now, before] = [newer, &map].map(|it| &it.regions[usize::from(region.0)]);
            let overtaken = || Exit::no("another command has placed this region's nodes meanwhile");
            (now == before).then_some(()).ok_or_else(overtaken)
        };
        let mut earlier = self.client.status().await?;
        wait(async || {
            let status = self.client.status().await?;
            require_same(&status.map)?;
            let is_ready = |&group: &GroupId| is_ready_to_move(&earlier, &status, group, region);
            let copying = map.shards.groups().filter(|group| !is_ready(group)).count();
            earlier = status;
            Ok((copying > 0).then(|| format!("{copying} groups are left to copy")))
        })
        .await?;
        let next = self.next_map().await?;
        require_same(&next)?;
        Ok(next)
    }

    pub(super) fn update_files(&self, map: &ClusterMap) -> Result<()> {
        super::update_files(self.options, map)
    }

    /// Takes a node that `map` no longer has out of the deployment's files, and revokes its credentials.
    async fn see_off(&self, map: &ClusterMap, removed: &str) -> Result<()> {
        self.options.deployment().map_or(Ok(()), |it| it.remove_node(removed))?;
        self.update_files(map)?;
        super::credentials::revoke_departed(self).await
    }

    /// Why a node cannot be removed, if it cannot.
    async fn use_of(&self, map: &ClusterMap, id: NodeId) -> Result<Option<Use>> {
        let Node { kind, region, .. } = map.nodes[&id];
        if kind == NodeKind::Storage {
            let mut disks = self.confirmed_disks(region).await?;
            disks.retain(|disk| disk.at.node == id);
            let owes = "may have blocks that no other disk has; drain it first, or if it is dead, see to the losses that `status` reports";
            return Ok(if disks.iter().any(|disk| disk.volumes > 0) {
                Some(Use::Known("has volumes; drain it first"))
            } else if disks.iter().any(|disk| disk.owed_blocks > Some(0)) {
                Some(Use::Known(owes))
            } else {
                disks.iter().any(|disk| disk.owed_blocks.is_none()).then_some(Use::Unknown(owes))
            });
        }
        let holds = "may hold replicas; replace it instead";
        Ok(if map.sets(region).concat().contains(&id) {
            Some(Use::Known(holds))
        } else if map.regions[usize::from(region.0)].next_sets.concat().contains(&id) {
            Some(Use::Known("is being given replicas; run `admin place` without it first"))
        } else {
            let status = self.client.status().await?;
            let have_moved = map.shards.groups().all(|group| has_moved(&status, group, region));
            (!have_moved).then_some(Use::Unknown(holds))
        })
    }

    async fn remove(&self, name: &str, kept: KeptBlocks) -> Result<()> {
        let mut map = self.next_map().await?;
        let is_gone = || {
            output::lines([format!(
                "{name} is no longer part of the cluster, and can be switched off."
            )])
        };
        let id = match node_named(&map, name) {
            // An earlier run changed the map, but may not have got to the files.
            Err(_) if self.has_had_node(name)? => {
                // Or else only a lost region's own map has it.
                let file = deployment(self.options)?.node_config(name);
                if file.exists() {
                    require_not_lost(
                        &map,
                        name,
                        region_named(&map, &NodeConfig::load(&file)?.region)?,
                    )?;
                }
                return self.see_off(&map, name).await.and_then(|()| is_gone());
            }
            found => found?,
        };
        require_not_lost(&map, name, map.nodes[&id].region)?;
        let deadline = Instant::now() + DOUBT_TIMEOUT.min(self.options.timeout);
        while let Some(found) = self.use_of(&map, id).await? {
            match found {
                Use::Unknown(_) if Instant::now() < deadline => sleep(POLL_PERIOD).await,
                Use::Known(reason) | Use::Unknown(reason) => {
                    bail!(Exit::no(format!("{name} {reason}")))
                }
            }
        }
        if let Node { kind: NodeKind::Storage, region, .. } = map.nodes[&id] {
            let leaving = Leaving { nodes: [id].into(), are_drained: true, ..Leaving::default() };
            kept.allow_dropping(self, (name, region), &leaving).await?;
        }
        map.nodes.remove(&id);
        self.set_map(map.clone()).await?;
        self.see_off(&map, name).await?;
        is_gone()
    }

    /// Whether a credential was issued here in that name, which is therefore not mistyped.
    fn has_had_node(&self, name: &str) -> Result<bool> {
        let Some(deployment) = self.options.deployment() else { return Ok(false) };
        Ok(deployment.issued()?.values().any(|it| it.holder == name))
    }
}

/// The nodes that the next sets of `region` add to `group`.
fn newcomers(map: &ClusterMap, group: GroupId, region: RegionId) -> impl Iterator<Item = &NodeId> {
    let present = map.replicas(group, region);
    map.next_replicas(group, region).iter().filter(|node| !present.contains(node))
}

/// Whether most of the next replicas of `group` answer, and those of them that are new have applied all
/// that the voters had `earlier`.
fn is_ready_to_move(
    earlier: &ClusterStatus,
    status: &ClusterStatus,
    group: GroupId,
    region: RegionId,
) -> bool {
    let applied = |status: &ClusterStatus, node: &NodeId| {
        let replica = status.nodes.get(node)?.replicas.iter().find(|it| it.group == group)?;
        (replica.leader.is_some() && !replica.diverged).then_some(replica.log.applied.1)
    };
    let (map, answers) = (&status.map, |node: &&NodeId| status.nodes.contains_key(node));
    let voters = map.replicas(group, map.primary);
    let Some(goal) = voters.iter().filter_map(|voter| applied(earlier, voter)).max() else {
        return false;
    };
    let next = map.next_replicas(group, region);
    next.iter().filter(answers).count() > next.len() / 2
        && newcomers(map, group, region).filter(answers).all(|it| applied(status, it) >= Some(goal))
}

/// Whether `group` is held in `region` by whom the map says, and they have caught up, as far as they
/// answer.
fn has_moved(status: &ClusterStatus, group: GroupId, region: RegionId) -> bool {
    let voters = BTreeSet::from_iter(status.map.replicas(group, status.map.primary));
    let answering = status.map.replicas(group, region).iter().filter_map(|it| status.nodes.get(it));
    let mut replicas =
        answering.map(|node| node.replicas.iter().find(|it| it.group == group)).peekable();
    replicas.peek().is_some()
        && replicas.all(|replica| {
            replica.is_some_and(|it| {
                it.leader.is_some()
                    && BTreeSet::from_iter(&it.voters) == voters
                    && (it.proven || region != status.map.primary)
            })
        })
}
