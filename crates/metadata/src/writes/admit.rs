//! The third stage of a write: the leader waits until it may log the request, and finds room for it.

use tidewater_net::Context;
use tidewater_protocol::write::{Advice, HORIZON, Mutation, Op};
use tidewater_protocol::{GroupId, RegionState, Role, RpcError, ShardId, Time};
use tokio::time::{Instant, sleep_until};

use crate::node::Node;
use crate::{primary_lease, quotas, reserve};

pub enum Verdict {
    Admitted(Admitted),
    /// It is a step of a restore that has turned out to touch more than this shard.
    ExceedsShard(ShardId),
}

/// What the later stages need to know of a request that may be logged.
pub struct Admitted {
    /// When the writes of busy clients are next logged together, if it waits for that.
    pub round: Option<Instant>,
    pub reserve: reserve::Admission,
    pub quotas: quotas::Admission,
    pub arrival: Option<Box<quotas::Arrival>>,
}

pub async fn admit(
    node: &Node,
    context: &Context,
    group: GroupId,
    request: &mut Mutation,
    advice: &Advice,
) -> Result<Verdict, RpcError> {
    require_active_region(node, context)?;
    require_active_origin(node, &request.op)?;
    primary_lease::admit(node).await?;
    // An outcome is kept until the horizon has passed its request's date, so a date far ahead
    // would have it kept for as long as the client cared to say. An honest client gets here
    // only if it heard of a jump of the clock that was never logged. It then needs a new date,
    // as after expiry.
    if request.id.first_sent > node.now() + HORIZON {
        return node.require_leader(group).and(Err(RpcError::Expired));
    }
    node.until_calendar_is_right(group).await;
    // The write must come after all that its client has seen.
    node.wait_for_clock(advice.seen).await?;
    let is_aimed = context.line.is_write_port() || matches!(*context.role, Role::Meta(_));
    let round = node.pace.admit(request.id.client).then(|| match is_aimed {
        true => node.pace.aimed_round(node.now()),
        false => node.pace.next_round(node.now()),
    });
    if let (Some(round), Op::Save { .. }) = (round, &request.op)
        && round > Instant::now()
    {
        // The saves of a round share their question to the registry.
        Box::pin(sleep_until(round)).await;
    }
    node.complete_restore(request, advice).await?;
    if let GroupId::Shard(shard) = group
        && request.restoring.is_some()
        && request.group(node.shards) != group
    {
        return Ok(Verdict::ExceedsShard(shard));
    }
    node.confirm_epochs(group, &mut request.op).await?;
    expire_if_from_lost_history(node, group, request, advice.term_jump)?;
    let reserve = node.reserve.admit(request).await?;
    let quotas = quotas::admit(node, request, advice).await?;
    let arrival = quotas::Arrival::of(node, &request.op, &quotas);
    Ok(Verdict::Admitted(Admitted { round, reserve, quotas, arrival }))
}

/// Leaves a request no time if its group may have lost writes that its client has not heard of. Its paths, versions
/// and deadline may come from those. It is still logged, since it may be a repeat.
fn expire_if_from_lost_history(
    node: &Node,
    group: GroupId,
    request: &mut Mutation,
    known_term_jump: Option<u64>,
) -> Result<(), RpcError> {
    let Some(known) = known_term_jump else { return Ok(()) };
    // Only a leader is sure to have applied its group's last term jump.
    node.require_leader(group)?;
    let has_jumped =
        || node.host.seats().borrow().get(&group).is_some_and(|it| it.term_jump > known);
    if node.host.term_jump() > known && has_jumped() {
        request.not_after = Time::ZERO;
    }
    Ok(())
}

/// Refuses what a region forwards once it is being retired, so that it gains no more files.
pub fn require_active_region(node: &Node, context: &Context) -> Result<(), RpcError> {
    let Role::Meta(from) = *context.role else { return Ok(()) };
    let map = node.map.read();
    let is_active = |region| map.region_state(region) == RegionState::Active;
    let may_write = match map.nodes.get(&from) {
        Some(node) => is_active(node.region),
        // A retired region's nodes have left the map, and may not have heard of that.
        None => map.all_region_ids().all(is_active),
    };
    may_write.then_some(()).ok_or(RpcError::PrimaryUnreachable)
}

/// The same for the region that has a save's blocks. A voter that passes the save on may have an older map than this leader.
fn require_active_origin(node: &Node, op: &Op) -> Result<(), RpcError> {
    let Op::Save { file, .. } = op else { return Ok(()) };
    let is_active = file
        .layout()
        .is_none_or(|it| node.map.read().region_state(it.origin) == RegionState::Active);
    is_active.then_some(()).ok_or(RpcError::PrimaryUnreachable)
}
