//! Asking a majority of the replica set for the tide mark, before a read goes by it.
//!
//! A node that is paused or cut off has an old mark, and no clock can be trusted to tell it so. But a write
//! is answered only once most of every set have a mark that covers it. So a poll that began after a read arrived finds a mark
//! that covers every write which was answered before, whatever the clocks do. One poll serves all who came before it began.
//!
//! This file polls over connections, for handlers. The read port sends the same question by datagram, once for each batch.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewater_net::{Context, Router, highest_of_majority};
use tidewater_protocol::node::GetSetMark;
use tidewater_protocol::{NodeId, Role, RpcError, Time, call};
use tokio::sync::{Notify, watch};

use crate::node::Node;

/// How long a poll waits for a member of the set. The reads are then turned away, and go to another node. A guess.
const TIMEOUT: Duration = Duration::from_millis(500);

/// Asks another member of the caller's set for its mark.
#[derive(Serialize, Deserialize)]
struct GetMark;
call!(GetMark => Time);

/// The number of a poll.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct PollId(u64);

#[derive(Default)]
pub struct MarkPolls {
    progress: watch::Sender<Progress>,
    is_wanted: Notify,
}

#[derive(Default)]
struct Progress {
    begun: PollId,
    wanted: PollId,
    ended: PollId,
    succeeded: PollId,
}

impl Progress {
    fn outcome(&self, poll: PollId) -> Option<Result<(), RpcError>> {
        (self.ended >= poll).then(|| (self.succeeded >= poll).then_some(()).ok_or(RpcError::Behind))
    }
}

impl MarkPolls {
    /// Has another poll made, which has not begun yet.
    fn join(&self) -> PollId {
        let mut next = PollId::default();
        self.progress.send_if_modified(|it| {
            next = PollId(it.begun.0 + 1);
            if std::mem::replace(&mut it.wanted, next) != next {
                self.is_wanted.notify_one();
            }
            false
        });
        next
    }
}

pub fn routes(node: &Arc<Node>, router: &mut Router) {
    router.on(node, async |node, context: Context, GetMark| node.mark_for_peer(&context.role));
    // This spares a new client its handshakes with the whole set.
    router.on(node, async |node, _, GetSetMark(region)| {
        if region != node.region {
            return Err(RpcError::NotHere);
        }
        node.confirm_mark().await?;
        Ok(node.tide.borrow().mark())
    });
}

impl Node {
    /// The answer to a poll. A node that has been replaced must not read by the word of its former set.
    pub fn mark_for_peer(&self, role: &Role) -> Result<Time, RpcError> {
        match role.node().is_some_and(|caller| self.own_set().contains(&caller)) {
            true => Ok(self.tide.borrow().mark()),
            false => Err(RpcError::NotHere),
        }
    }

    /// Takes the mark that a member of this node's set has given.
    pub fn handle_polled_mark(&self, mark: Time) {
        if mark > self.tide.borrow().mark() {
            self.update_tide(|tide, _, _| tide.mark.handle_poll(mark));
        }
    }

    /// The replica set that this node is in, which is empty once it has been replaced.
    pub fn own_set(&self) -> Vec<NodeId> {
        let map = self.map.read();
        map.sets(self.region).iter().find(|set| set.contains(&self.id)).cloned().unwrap_or_default()
    }

    /// Waits until this node's mark, if it has one, covers every write that the region had answered at the call.
    pub async fn confirm_mark(&self) -> Result<(), RpcError> {
        let (poll, mut progress) = (self.mark_polls.join(), self.mark_polls.progress.subscribe());
        let ended = progress.wait_for(|it| it.ended >= poll).await;
        ended.ok().and_then(|it| it.outcome(poll)).unwrap_or(Err(RpcError::Behind))
    }

    pub async fn poll_marks(self: Arc<Self>) {
        let MarkPolls { progress, is_wanted } = &self.mark_polls;
        loop {
            is_wanted.notified().await;
            progress.send_if_modified(|it| {
                it.begun = it.wanted;
                false
            });
            let set = self.own_set();
            let mark =
                highest_of_majority(set.iter().map(|&id| mark_of(&self, id)).collect()).await;
            if let Ok(mark) = mark {
                self.handle_polled_mark(mark);
            }
            progress.send_modify(|it| {
                it.ended = it.begun;
                it.succeeded = if mark.is_ok() { it.begun } else { it.succeeded };
            });
        }
    }
}

/// A node that has rebooted has no mark for a while, and cannot speak for what it has covered.
async fn mark_of(node: &Node, id: NodeId) -> Result<Time, RpcError> {
    let mark = if id == node.id {
        node.tide.borrow().mark()
    } else {
        node.peer(id)?.call_within(TIMEOUT, &GetMark).await?
    };
    Some(mark).filter(|&mark| mark > Time::ZERO).ok_or(RpcError::Behind)
}
