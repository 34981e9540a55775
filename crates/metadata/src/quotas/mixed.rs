//! Making room while some of the primary's metadata nodes run release 0.2, which can neither vet nor purge by a plan.
//!
//! A write that does not fit is then handled as in that release: it is refused, its node asks again without a
//! reservation, and the ledger has whole steps of the order purged until it fits.

use std::time::Duration;

use futures::future::{join_all, try_join_all};
use tidewater_protocol::format::Level;
use tidewater_protocol::quota::{PurgeCursor, PurgeHistory, PurgeScope};
use tidewater_protocol::upgrade::GetRelease;
use tidewater_protocol::{NodeKind, RpcError, ShardId, User};
use tokio::time::sleep;

use super::ledger::{Answer, Ledger, ReserveRoom};
use super::planning::PURGE_ORDER;
use crate::node::Node;

/// How long it takes a node to hear that a file has been closed.
const CLOSE_IS_KNOWN: Duration = Duration::from_millis(400);

pub async fn has_old_nodes(node: &Node) -> bool {
    let map = node.map();
    let nodes = map.nodes_in(node.region, NodeKind::Meta).map(|it| it.0);
    let nodes: Vec<_> = nodes.filter(|_| map.level == Level::FIRST).collect();
    let answers = join_all(nodes.into_iter().map(|id| node.call_node(id, &GetRelease))).await;
    answers.into_iter().flatten().any(|it| it.release.newest == Level::FIRST)
}

impl Ledger {
    pub(super) async fn purge_first(
        &self,
        call: &ReserveRoom,
        uid: u32,
    ) -> Result<Answer, RpcError> {
        for pause in [Duration::ZERO, CLOSE_IS_KNOWN] {
            sleep(pause).await;
            for (kind, age) in PURGE_ORDER {
                let lack = self.book()?.lacks(&call.amounts).pop();
                let Some((quota, _)) = lack.filter(|_| call.reservation.is_none()) else {
                    return Ok(self.book()?.try_grant(call, true, |_| 0));
                };
                let shards = self.book()?.sum(quota).map(|it| it.history_on.clone());
                let (scope, ended_by) = (PurgeScope::Quota(quota), self.node.now() - age);
                let purge = async |shard: ShardId| {
                    let mut next = Some(PurgeCursor::default());
                    while let Some(from) = next {
                        let (user, owner) = (User::ROOT, Some(uid));
                        let call = PurgeHistory { shard, user, owner, scope, kind, ended_by, from };
                        next = self
                            .node
                            .call_leader(shard.into(), &call)
                            .await?
                            .unwrap_or_default()
                            .next;
                    }
                    Ok::<_, RpcError>(())
                };
                try_join_all(shards.unwrap_or_default().into_iter().map(purge)).await?;
                self.refresh().await?;
            }
        }
        Ok(self.book()?.try_grant(call, true, |_| 0))
    }
}
