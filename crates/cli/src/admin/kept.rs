//! Telling whether disks that are about to be switched off keep erased blocks, which backups may need.
//!
//! The registry has that figure only from heartbeats, in memory. It shows 0 for a node that has stopped before the registry's
//! last restart, so the nodes themselves are asked.

use std::collections::BTreeSet;

use anyhow::{Result, bail};
use bytesize::ByteSize;
use futures::future::join_all;
use tidewater_deploy::NodeConfig;
use tidewater_protocol::registry::{DiskReport, DiskStatus, ListDisks};
use tidewater_protocol::vitals::{RoleStats, Vitals};
use tidewater_protocol::{DiskId, GroupId, Node, NodeId, NodeKind, RegionId};

use super::{CALL_TIMEOUT, Cluster};
use crate::exit::Exit;

/// For the commands after which disks are switched off.
#[derive(Clone, Copy, Default, clap::Args)]
pub struct KeptBlocks {
    /// Go on though its disks keep erased blocks, which backups may need, or though they cannot be asked
    #[arg(long)]
    drop_kept: bool,
}

/// What is to be switched off in a region.
#[derive(Default)]
pub struct Leaving {
    /// With all their disks.
    pub nodes: BTreeSet<NodeId>,
    pub disks: BTreeSet<DiskId>,
    /// Whether they hold nothing that is in use. What they have yet to erase will then be kept too.
    pub are_drained: bool,
}

/// A storage node, with what it says of its disks. That is nothing if it does not answer.
struct Asked<'a> {
    id: NodeId,
    node: &'a Node,
    reports: Vec<DiskReport>,
}

impl KeptBlocks {
    /// Unless the flag is given, fails if the disks of `what` keep any, or may.
    pub async fn allow_dropping(
        self,
        cluster: &Cluster<'_>,
        (what, region): (&str, RegionId),
        leaving: &Leaving,
    ) -> Result<()> {
        if self.drop_kept {
            return Ok(());
        }
        let (client, map) = (&cluster.client, cluster.client.map());
        let listed = client.call_replica(GroupId::Registry, &ListDisks(region)).await?;
        let ask = async |(id, _): (NodeId, &Node)| {
            let node = &map.nodes[&id];
            let peer = client.peers().node(id, &node.address);
            let reports = match peer.call_within(CALL_TIMEOUT, &Vitals).await.map(|it| it.duties) {
                Ok(RoleStats::Storage { disks, .. }) => disks,
                _ => Vec::new(),
            };
            Asked { id, node, reports }
        };
        let asked = join_all(map.nodes_in(region, NodeKind::Storage).map(ask)).await;
        let kept_bytes = asked.iter().map(|it| it.kept_bytes(leaving)).fold(0, u64::saturating_add);
        if kept_bytes > 0 {
            bail!(Exit::no(format!(
                "the disks of {what} keep {} of erased blocks, which backups may need. Leave them running until `keep_erased` has passed, or add --drop-kept",
                ByteSize(kept_bytes)
            )));
        }
        if let Some(silent) = asked.iter().find(|it| it.is_silent_about(leaving, &listed))
            && may_keep(cluster, &asked, &listed)?
        {
            bail!(Exit::no(format!(
                "{} does not say whether its disks keep erased blocks, which backups may need. Bring it back, or add --drop-kept",
                silent.node.name
            )));
        }
        Ok(())
    }
}

impl Leaving {
    fn has(&self, node: NodeId, disk: DiskId) -> bool {
        self.nodes.contains(&node) || self.disks.contains(&disk)
    }
}

impl Asked<'_> {
    fn kept_bytes(&self, leaving: &Leaving) -> u64 {
        let bytes = |it: &DiskReport| match leaving.are_drained && it.keep_erased.is_some() {
            true => it.used_bytes,
            false => it.kept_bytes,
        };
        let reports = self.reports.iter().filter(|it| leaving.has(self.id, it.id));
        reports.map(bytes).fold(0, u64::saturating_add)
    }

    /// The registry forgets the disks of a node that has been down for long, so `listed` may have none of them.
    fn is_silent_about(&self, leaving: &Leaving, listed: &[DiskStatus]) -> bool {
        let own = listed.iter().map(|it| it.at).filter(|it| it.node == self.id);
        let mut own = own.filter(|it| leaving.has(it.node, it.disk));
        (self.reports.is_empty() && leaving.nodes.contains(&self.id))
            || own.any(|at| self.reports.iter().all(|it| it.id != at.disk))
    }
}

/// Whether a silent disk of the region may keep any. Its nodes, the registry and the nodes' files are all heard, and with
/// no word from any of them it may.
fn may_keep(cluster: &Cluster<'_>, asked: &[Asked], listed: &[DiskStatus]) -> Result<bool> {
    let own = asked.iter().flat_map(|it| &it.reports).map(|it| (it.keep_erased, it.kept_bytes));
    let heard = listed.iter().filter(|it| it.used_bytes > 0);
    let mut words = Vec::from_iter(own.chain(heard.map(|it| (it.keep_erased, it.kept_bytes))));
    if let Some(deployment) = cluster.options.deployment() {
        let files = asked.iter().map(|it| deployment.node_config(&it.node.name));
        for file in files.filter(|it| it.exists()) {
            words.push((NodeConfig::load(&file)?.keep_erased, 0));
        }
    }
    Ok(words.is_empty() || words.iter().any(|(setting, bytes)| setting.is_some() || *bytes > 0))
}
