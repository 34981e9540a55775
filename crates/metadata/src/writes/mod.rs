//! The path of a write, from the client's call to its answer, in five stages.
//!
//! Every node that the request comes to runs [`validate`] and [`route`]. Only the leader of the group that decides it goes
//! on to [`admit`], [`log`] and [`confirm`].
//!
//! A request may be a repeat of one that was applied, or have a copy on its way. So a no that depends on the state must
//! come from the group's log, which knows a repeat. The stages before it refuse a request by making it one that must fail.

mod admit;
mod confirm;
mod hedge;
mod log;
mod port;
mod route;
mod validate;

use std::sync::Arc;

use tidewater_net::{Context, Router};
use tidewater_protocol::write::{Mutate, Outcome};
use tidewater_protocol::{FsError, RpcError, Timed};

use self::admit::Verdict;
pub use self::hedge::HedgeDebts;
pub use self::port::news;
use crate::node::Node;

pub fn routes(node: &Arc<Node>, router: &mut Router) {
    router.on(node, write).gather_writes(port::Rounds(node.clone()));
}

async fn write(
    node: Arc<Node>,
    context: Context,
    mut request: Mutate,
) -> Result<Outcome, RpcError> {
    let mut valid = match validate::validate(&node, &context, &mut request).await? {
        Ok(valid) => valid,
        Err(no) => return Ok(Timed { time: request.seen, value: Err(no) }),
    };
    let group = valid.group;
    if let Some(outcome) = route::route(&node, &context, &mut valid, &request).await? {
        valid.handle_outcome(&outcome);
        return Ok(outcome);
    }
    if context.role.node().is_some() {
        valid.pass(&node, &node.leaders_gate, &context, &request).await?;
    }
    let (mut mutation, advice) = request.split();
    let admitted = match admit::admit(&node, &context, group, &mut mutation, &advice).await? {
        Verdict::Admitted(admitted) => admitted,
        Verdict::ExceedsShard(shard) => {
            return Box::pin(log::decline(&node, shard, mutation.id, FsError::NeedsCoordinator))
                .await;
        }
    };
    let outcome = log::log(&node, group, mutation, admitted.round).await?;
    let outcome = confirm::confirm(&node, &context, group, admitted, outcome).await?;
    valid.handle_outcome(&outcome);
    Ok(outcome)
}
