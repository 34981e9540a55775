//! What the reconciliation pass does for policies and quotas, once a replica set has lost writes.
//!
//! A label is passed on only when it changes. A shard that goes back to a backup has old labels and parents, and the others
//! may have labels from a policy that it has lost. So every entry of a directory tells that directory its place again.

use std::sync::Arc;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tidewater_namespace::shard::policies::{Gain, Gainer, PolicyLabel};
use tidewater_net::Router;
use tidewater_protocol::codec::Since;
use tidewater_protocol::format::Level;
use tidewater_protocol::policy::{CopyOut, RegionSet};
use tidewater_protocol::{DirId, Name, RegionState, RpcError, ShardId, call};

use super::spreading::send;
use crate::node::Node;
use crate::quotas::{self, outwait_intents};

/// Asks a shard's leader whether a policy has ever reached it.
#[derive(Serialize, Deserialize)]
struct UsesPolicies(ShardId);
call!(UsesPolicies => bool);

/// Has the leader of a shard send labels to the directories on a page of its entries. The reply is where the next page begins.
#[derive(Serialize, Deserialize)]
struct MendLabels(ShardId, Option<(DirId, Name)>);
call!(MendLabels => Option<(DirId, Name)>);

pub fn routes(node: &Arc<Node>, router: &mut Router) {
    router.on(node, async |node: Arc<Node>, _, call: MendLabels| mend_page(&node, call).await);
    router.on(node, async |node: Arc<Node>, _, UsesPolicies(shard)| {
        node.require_leader(shard.into())?;
        node.read(shard, |it, _, _| Ok(it.policies().are_in_use()))
    });
}

/// Goes through one shard after another, so that at most one page is under way.
pub async fn mend_after_loss(node: &Node) {
    let (map, uses) = (node.map(), async |shard| node.insist(shard, &UsesPolicies(shard)).await);
    if map.level < Level(3)
        || !(join_all(node.shards.all().map(uses)).await.contains(&true)
            || quotas::are_in_use(node).await)
    {
        return;
    }
    let has_retired = map.all_region_ids().any(|it| map.region_state(it) == RegionState::Retired);
    for shard in node.shards.all() {
        let mut call = MendLabels(shard, None);
        while let from @ Some(_) = node.insist(shard, &call).await {
            call.1 = from;
        }
        // A retirement has widened only records, so no entry can tell a home again.
        let mut next = has_retired.then_some(None);
        while let Some(from) = next {
            next = node.insist(shard, &CopyOut { shard, from }).await.map(Some);
        }
    }
}

async fn mend_page(
    node: &Node,
    MendLabels(shard, from): MendLabels,
) -> Result<Option<(DirId, Name)>, RpcError> {
    node.require_leader(shard.into())?;
    // No transaction can then have taken away by this time an entry that is still here.
    let time = node.read(shard, |_, _, now| Ok(now))?;
    outwait_intents(node, shard).await?;
    let read =
        node.rehearse_and_read(shard, |it, state, _| it.policies().listed_by(state, time, &from));
    let (listed, next) = read.await?;
    let gain = Some(Since::new(
        node.map().level,
        (Gain { regions: RegionSet::NONE, from: time }, Gainer::Listed),
    )?);
    let labels = listed.into_iter().map(|(parent, label, dir)| PolicyLabel {
        dir,
        parent,
        label,
        time,
        cause: time,
        gain,
    });
    send(node, labels.collect()).await?;
    quotas::mend_labels(node, shard, &from).await.map(|()| next)
}
