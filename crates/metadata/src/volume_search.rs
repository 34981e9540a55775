//! Asking the storage nodes for the volumes that the registry may have [forgotten](ForgottenVolumes).
//!
//! Any term jump in its log may be a restore. So after one, each leader asks each storage node once, as soon as it hears that node.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use tidewater_namespace::registry::ForgottenVolumes;
use tidewater_protocol::block::ListVolumes;
use tidewater_protocol::{GroupId, NodeId, NodeKind, RpcError};
use tokio::time::{Instant, sleep};

use crate::census::survey;
use crate::node::Node;

/// How many nodes are asked at once, how long a plan waits for them, and how soon one that has not answered is asked again. Guesses.
const ASKS_AT_ONCE: usize = 256;
const TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_AFTER: Duration = Duration::from_secs(30);

/// A node that has been silent for longer is not asked. A guess of a few heartbeats.
const HEARD_WITHIN: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct VolumeSearch {
    term_jump: u64,
    /// The nodes that were asked, each with when to ask it again, unless it has answered.
    asked: BTreeMap<NodeId, Option<Instant>>,
    pub found: Arc<ForgottenVolumes>,
}

impl VolumeSearch {
    /// Asks the nodes that are due. Returns whether a plan that was made before this is out of date.
    pub async fn advance(&mut self, node: &Node) -> Result<bool, RpcError> {
        let term_jump =
            node.host.seats().borrow().get(&GroupId::Registry).map_or(0, |seat| seat.term_jump);
        let mut is_news = term_jump != self.term_jump;
        if is_news {
            *self = VolumeSearch {
                term_jump,
                asked: BTreeMap::new(),
                found: ForgottenVolumes::after(term_jump).into(),
            };
        } else if term_jump == 0 {
            return Ok(false);
        }
        let call = &ListVolumes(survey(node, |it| it.next_volume()).await?);
        let (map, is_heard) = (node.map(), node.census.heard_within(HEARD_WITHIN));
        let is_due = |id: &NodeId| {
            is_heard(*id)
                && self
                    .asked
                    .get(id)
                    .is_none_or(|again| again.is_some_and(|at| at <= Instant::now()))
        };
        let storage = map.members().filter(|(_, it)| it.kind == NodeKind::Storage);
        let due = Vec::from_iter(storage.map(|(&id, _)| id).filter(is_due));
        let ask = |id| async move { (id, node.call_node(id, call).await) };
        let replies = stream::iter(due.clone()).map(ask).buffer_unordered(ASKS_AT_ONCE);
        let replies: Vec<_> = replies.take_until(sleep(TIMEOUT)).collect().await;
        self.asked.extend(due.into_iter().map(|id| (id, Some(Instant::now() + RETRY_AFTER))));
        for (id, reply) in replies {
            let Ok(volumes) = reply else { continue };
            self.asked.insert(id, None);
            is_news |= !volumes.is_empty();
            let found = Arc::make_mut(&mut self.found);
            volumes.into_iter().for_each(|(volume, geometry)| found.note(volume, geometry));
        }
        Ok(is_news)
    }
}
