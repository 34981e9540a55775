//! Telling a new cluster from a replica set that has lost all of its disks.
//!
//! The voters of such a set cannot: their logs are empty either way. If they began again, they would deny
//! their files and fence them, and the blocks would be erased. Nor need any other node know better, since
//! every disk may have been emptied. So a cluster is bootstrapped only on an operator's command. As a
//! guard against giving that by mistake, all nodes must also have said that they hold nothing.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tidewater_net::{Context, Router};
use tidewater_protocol::node::{AskPast, Bootstrap, FoundEmpty, Past};
use tidewater_protocol::{NodeId, RpcError, Time};
use tokio::time::sleep;

use crate::node::Node;

const ASK_PERIOD: Duration = Duration::from_millis(50);

/// After so many rounds of asking, the log says who has yet to answer.
const ROUNDS_PER_WARNING: u64 = 100;

pub fn routes(node: &Arc<Node>, router: &mut Router) {
    router.on(node, Node::tell_past).on(node, Node::bootstrap).on(node, Node::found_empty);
}

impl Node {
    /// Lets this node's groups be founded once an operator has said that the cluster is new, unless
    /// some node has seen it in use.
    pub async fn found_if_new(self: Arc<Self>) {
        let map = self.map();
        if self.holds_a_past().await {
            return;
        }
        if self.hear_all(map.nodes.keys().copied().collect(), Past::UnusedHere).await == Past::Used
        {
            return tracing::warn!(
                "this node's disk is empty, but the cluster has been in use. If all of its replica set \
                 are empty, they will not serve: restore their disks, or see `tidewater admin vouch --help`"
            );
        }
        *self.past.write() = Past::UnusedEverywhere;
        // No set may begin while another is still asking, or that one would find the cluster in use.
        self.hear_all(map.sets(self.primary).concat(), Past::UnusedEverywhere).await;
        if !*self.may_bootstrap.borrow() {
            tracing::warn!(
                "every node's disk is empty. If the cluster is new, run `tidewater admin bootstrap`. \
                 If not, put the right disks back"
            );
        }
        drop(self.may_bootstrap.subscribe().wait_for(|&may| may).await);
        self.host.allow_founding().await;
    }

    /// Asks until all `nodes` have said at least `enough`, or one has seen the cluster in use.
    async fn hear_all(&self, mut nodes: Vec<NodeId>, enough: Past) -> Past {
        for round in 1_u64.. {
            let answers = join_all(nodes.iter().map(|&node| self.call_node(node, &AskPast))).await;
            if answers.contains(&Ok(Past::Used)) {
                return Past::Used;
            }
            let mut answers = answers.into_iter();
            nodes.retain(|_| !matches!(answers.next(), Some(Ok(past)) if past >= enough));
            if nodes.is_empty() {
                break;
            }
            if round.is_multiple_of(ROUNDS_PER_WARNING) {
                tracing::warn!(?nodes, "a new cluster is founded only once these nodes are up too");
            }
            sleep(ASK_PERIOD).await;
        }
        enough
    }

    async fn holds_a_past(&self) -> bool {
        self.host.status().await.iter().any(|it| it.log_entries > 0 || it.time > Time::ZERO)
    }

    async fn tell_past(self: Arc<Self>, _: Context, _: AskPast) -> Result<Past, RpcError> {
        Ok(if self.holds_a_past().await { Past::Used } else { *self.past.read() })
    }

    async fn bootstrap(self: Arc<Self>, _: Context, _: Bootstrap) -> Result<(), RpcError> {
        self.may_bootstrap.send_replace(true);
        Ok(())
    }

    async fn found_empty(self: Arc<Self>, _: Context, _: FoundEmpty) -> Result<(), RpcError> {
        tracing::warn!("groups may be founded empty, on the operator's word");
        self.host.allow_founding().await;
        Ok(())
    }
}
