//! Showing a replica's rows, page by page, to whoever checks that they fit together.

use std::sync::Arc;

use tidewater_kv::{KvError, State};
use tidewater_namespace::{Inspection, coordinator};
use tidewater_net::{Context, Router};
use tidewater_protocol::inspect::{FindUnheld, Inspect, Rows};
use tidewater_protocol::{FileId, GroupId, RpcError, Time};

use crate::machine::{Group, TheCoordinator};
use crate::node::Node;
use crate::reads::TIMEOUT;

pub fn routes(node: &Arc<Node>, router: &mut Router) {
    router.on(node, Node::inspect).on(node, find_unheld);
}

async fn find_unheld(
    node: Arc<Node>,
    _: Context,
    FindUnheld { shard, seen, ids }: FindUnheld,
) -> Result<Vec<FileId>, RpcError> {
    if ids.len() > FindUnheld::MAX_IDS {
        return Err(RpcError::Malformed("too many files".into()));
    }
    node.bring_to(shard, seen).await?;
    node.read_until(shard, TIMEOUT, |it, state, now| {
        let mut unheld = Vec::new();
        for &id in ids.iter().filter(|_| now >= seen) {
            unheld.extend((!it.files().is_held(state, id)?).then_some(id));
        }
        Ok((now >= seen).then_some(unheld))
    })
    .await
}

impl Node {
    async fn inspect(self: Arc<Self>, _: Context, call: Inspect) -> Result<Rows, RpcError> {
        match call.group {
            GroupId::Shard(id) => {
                self.fill_page(id, call, |shard, state, page| {
                    shard.inspect(state, self.region, page).map(|()| shard.oldest_intent())
                })
                .await
            }
            GroupId::Coordinator => {
                self.fill_page(TheCoordinator, call, |_, state, page| {
                    coordinator::inspect(state, page).map(|()| None)
                })
                .await
            }
            GroupId::Registry => {
                Err(RpcError::Malformed("the registry has calls of its own".into()))
            }
        }
    }

    /// Waits for the time that the call has seen. `fill` returns the time of the oldest intent.
    async fn fill_page<G: Group>(
        &self,
        group: G,
        Inspect { seen, from, .. }: Inspect,
        fill: impl Fn(&G::Machine, &dyn State, &mut Inspection) -> Result<Option<Time>, KvError>,
    ) -> Result<Rows, RpcError> {
        self.bring_to(group, seen).await?;
        let read = self.read_until(group, TIMEOUT, |machine, state, now| {
            let mut page = Inspection::new(from.clone());
            let filled = (now >= seen).then(|| fill(machine, state, &mut page));
            Ok(filled.transpose()?.map(|oldest_intent| page.finish(now, oldest_intent)))
        });
        // A learner's rows can be later than its log time, and the next page must not come from a replica that is behind them.
        let rows = read.await?;
        Ok(Rows { time: rows.time.max(self.host.applied_time(group.id())), ..rows })
    }
}
