//! How to tell that a cluster has finished starting.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::future::try_join_all;
use tidewater_net::{Env, Peers};
use tidewater_protocol::node::{Bootstrap, CatchUp, Hello, Status};
use tidewater_protocol::volume::{Geometry, Health};
use tidewater_protocol::{Call, NodeKind, RpcError};

use crate::REGIONS;
use crate::plan::PlannedNode;

const CALL_TIMEOUT: Duration = Duration::from_secs(5);

/// Succeeds if the node gives any answer at all.
pub async fn answers(peers: &Peers, node: &PlannedNode) -> Result<()> {
    match ask(peers, node, &Status).await {
        Err(failure @ (RpcError::Unreachable | RpcError::Lost | RpcError::Untrusted(_))) => {
            bail!(failure)
        }
        _ => Ok(()),
    }
}

/// Tells the primary's metadata nodes that the cluster is new.
pub async fn bootstrap(peers: &Peers, nodes: &[&PlannedNode]) -> Result<()> {
    let voters = nodes.iter().filter(|it| it.kind == NodeKind::Meta && it.region == REGIONS[0]);
    try_join_all(voters.map(|node| ask(peers, node, &Bootstrap))).await?;
    Ok(())
}

/// Succeeds if all these nodes take their full part, so that any of them can be killed at once.
pub async fn serves(env: &Env, peers: &Peers, nodes: &[&PlannedNode]) -> Result<()> {
    let meta = || nodes.iter().filter(|node| node.kind == NodeKind::Meta);
    let checks =
        meta().map(async |node| has_caught_up(env, peers, node).await.context(node.name.clone()));
    try_join_all(checks).await?;
    for (index, name) in REGIONS.into_iter().enumerate() {
        let storage = nodes.iter().filter(|n| n.region == name && n.kind == NodeKind::Storage);
        if storage.count() < Geometry::Copies.width() {
            continue;
        }
        for node in meta().filter(|node| node.region == name) {
            let is_ready = match ask(peers, node, &Health).await {
                Err(RpcError::NotHere) => continue,
                health => health?.get(index).is_some_and(|health| health.ready),
            };
            ensure!(is_ready, "the storage of {name} is not ready");
        }
    }
    Ok(())
}

async fn has_caught_up(env: &Env, peers: &Peers, node: &PlannedNode) -> Result<()> {
    let map = ask(peers, node, &Hello { map_version: 0 }).await?.map.context("it has no map")?;
    env.observe_epoch(map.epoch);
    let status = ask(peers, node, &Status).await?;
    for replica in &status.replicas {
        ensure!(replica.leader.is_some(), "{} has no leader", replica.group);
    }
    if let Some(group) = status.catching_up(node.id, &map).first() {
        bail!("its replica of {group} is missing or unproven");
    }
    ask(peers, node, &CatchUp).await.context("it has not caught up")?;
    Ok(())
}

async fn ask<C: Call>(peers: &Peers, node: &PlannedNode, call: &C) -> Result<C::Reply, RpcError> {
    peers.node(node.id, &node.address).call_within(CALL_TIMEOUT, call).await
}
