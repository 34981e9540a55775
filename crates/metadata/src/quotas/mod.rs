//! Quotas. `namespace::shard::usage` says how each shard counts, and `namespace::rules::quotas` what a write is charged.
//!
//! One node keeps the `ledger`: the `sums` of all shards, and the room that is reserved for writes under way. A write's
//! `admission` asks it for what the `reckoning` says. Only in a cluster that has yet to be finalized at format level 3 does
//! history give way to a write, by `planning`, `loans` and `orphans`. `vetting` says what may be purged, and asks about
//! `readers`. Each shard's leader does the `labelling` of directories and the `purging`, and is the `collector` of what
//! purges leave. `subtrees` walks directories, `arrivals` waits for those that are moved in, and `listing` answers users.
//! See journal/quotas.md.

mod admission;
mod arrivals;
mod authority;
mod collector;
mod forecast;
mod handover;
mod labelling;
mod ledger;
mod listing;
mod loans;
mod orphans;
mod ownership;
mod planning;
mod purging;
mod readers;
mod reckoning;
mod replacing;
mod shortage;
mod subtrees;
mod sums;
mod vetting;

use std::sync::Arc;

pub use admission::{Admission, QuotaNews, admit};
pub use arrivals::Arrival;
pub use authority::authorize_limits;
pub use labelling::{are_in_use, led, mend_labels};
pub use listing::paths_of;
pub use readers::MAX_LAG;
pub use subtrees::Subdirectories;
use tidewater_net::{Router, Task};
use tidewater_protocol::{Call, GroupId, RpcError, ShardId};

use crate::node::Node;
use crate::reads::TIMEOUT;

/// The shard whose leader keeps the ledger. It stores only the open loans.
const LEDGER_SHARD: ShardId = ShardId(0);
const LEDGER: GroupId = GroupId::Shard(LEDGER_SHARD);

/// Serves quotas for as long as the tasks are kept.
pub fn start(node: &Arc<Node>, router: &mut Router) -> Vec<Task> {
    for routes in [
        admission::routes,
        listing::routes,
        purging::routes,
        readers::routes,
        subtrees::routes,
        sums::routes,
    ] {
        routes(node, router);
    }
    let shortage = node.env.spawn_owned(shortage::watch(node.clone()));
    if !node.is_primary() {
        return vec![shortage];
    }
    arrivals::routes(node, router);
    handover::routes(node, router);
    labelling::routes(node, router);
    vetting::routes(node, router);
    let ledger = ledger::Ledger::new(node, router);
    vec![
        shortage,
        node.env.spawn_owned(ledger.run()),
        node.env.spawn_owned(labelling::run(node.clone())),
        node.env.spawn_owned(collector::run(node.clone())),
    ]
}

/// Asks a replica of `group` in this region.
async fn ask<C: Call>(node: &Node, group: GroupId, call: &C) -> Result<C::Reply, RpcError> {
    node.call_any(node.map().replicas(group, node.region), call).await
}

/// Waits until this replica in the primary has all that `shard` had done at the call.
async fn catch_up(node: &Node, shard: ShardId) -> Result<(), RpcError> {
    node.host.confirm(shard.into()).await?;
    outwait_intents(node, shard).await
}

/// Waits until the intents that `shard` has now are settled.
pub async fn outwait_intents(node: &Node, shard: ShardId) -> Result<(), RpcError> {
    let mut began = None;
    node.read_until(shard, TIMEOUT, |it, _, now| {
        let began = *began.get_or_insert(now);
        Ok(it.oldest_intent().is_none_or(|oldest| oldest > began).then_some(()))
    })
    .await
}
