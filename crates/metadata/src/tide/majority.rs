//! Asking a majority of the replica set for the tide mark, on behalf of new clients.
//!
//! Each client would otherwise shake hands with the whole set before its first read. One poll serves all whose calls came
//! before it began, so it tells them what a poll of their own would have, and relies on no clock.

use std::sync::Arc;
use std::time::Duration;

use tidewater_net::{Router, highest_of_majority};
use tidewater_protocol::node::{GetSetMark, Hello};
use tidewater_protocol::{RpcError, Time};
use tokio::sync::{mpsc, oneshot};
use tokio::time::sleep;

use crate::node::Node;

/// After this the clients ask the other nodes themselves, since only the routes between nodes may be broken.
const PATIENCE: Duration = Duration::from_secs(1);

/// The rest between two polls, so that a crowd costs at most 200 a second.
const REST: Duration = Duration::from_millis(5);

pub fn routes(node: &Arc<Node>, router: &mut Router) {
    // The server's budget of open calls bounds it.
    let (queue, mut callers) = mpsc::unbounded_channel::<oneshot::Sender<_>>();
    let weak = Arc::downgrade(node);
    node.env.spawn(async move {
        let mut batch = Vec::new();
        while callers.recv_many(&mut batch, usize::MAX).await > 0
            && let Some(node) = weak.upgrade()
        {
            let mark = poll(node).await;
            batch.drain(..).for_each(|caller| drop(caller.send(mark.clone())));
            sleep(REST).await;
        }
    });
    router.on(&(node.region, queue), async |(own, queue), _, GetSetMark(region)| {
        if region != own {
            return Err(RpcError::NotHere);
        }
        let (caller, mark) = oneshot::channel();
        _ = queue.send(caller);
        mark.await.map_err(|_| RpcError::Behind)?
    });
}

async fn poll(node: Arc<Node>) -> Result<Time, RpcError> {
    let map = node.map();
    let set = map.sets(node.region).iter().find(|set| set.contains(&node.id));
    let (node, hello) = (&node, &Hello { map_version: map.version });
    let mark_of = |id| async move {
        if id == node.id {
            return Ok(node.tide.borrow().mark());
        }
        let welcome = node.peer(id)?.call_within(PATIENCE, hello).await?;
        // By a newer map the set may have other members.
        welcome.map.is_none().then_some(welcome.mark).ok_or(RpcError::Behind)
    };
    let marks = Vec::from_iter(set.ok_or(RpcError::NotHere)?.iter().copied().map(mark_of));
    highest_of_majority(marks).await
}
