//! The last stage of a write: what must be true before its client hears the outcome.

use tidewater_net::Context;
use tidewater_protocol::write::Outcome;
use tidewater_protocol::{GroupId, RpcError};

use super::admit::Admitted;
use super::route::is_from_afar;
use crate::node::Node;
use crate::primary_lease;

pub async fn confirm(
    node: &Node,
    context: &Context,
    group: GroupId,
    Admitted { reserve, quotas, arrival, .. }: Admitted,
    outcome: Outcome,
) -> Result<Outcome, RpcError> {
    if is_from_afar(node, context) {
        // Another region holds this answer until all of its shards have reached this time.
        node.seals.want(outcome.time);
    }
    let outcome = reserve.explain(quotas.conclude(node, outcome).await);
    if outcome.value.is_ok() {
        if let Some(arrival) = arrival
            && !Box::pin(arrival.is_counted(node, outcome.time)).await
        {
            return Err(RpcError::Lost);
        }
        Box::pin(node.witnessing.until_heard(group)).await;
    }
    // Another region may have been promoted since the request came in.
    if primary_lease::may_confirm(node) { Ok(outcome) } else { Err(RpcError::Lost) }
}
