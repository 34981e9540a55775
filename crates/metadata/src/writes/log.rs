//! The fourth stage of a write: its shard logs it, or the coordinator decides it in a transaction.

use std::time::Duration;

use tidewater_namespace::shard::{Command, Output};
use tidewater_protocol::lease::{LockRequest, MAX_LEASES_ON_A_NODE};
use tidewater_protocol::write::{Mutation, Op, Outcome, RequestId};
use tidewater_protocol::{FsError, GroupId, RpcError, ShardId};
use tokio::time::Instant;

use crate::node::Node;
use crate::pace::STEPS_ARRIVE;

/// How long a mutation waits for an intent to be settled before the client is told to try again.
const INTENT_TIMEOUT: Duration = Duration::from_secs(1);

/// How often it is logged in vain, because each time another intent came first.
const MAX_TRIES: usize = 3;

pub async fn log(
    node: &Node,
    group: GroupId,
    request: Mutation,
    round: Option<Instant>,
) -> Result<Outcome, RpcError> {
    match group {
        GroupId::Shard(shard) => {
            on_shard(node, shard, request, round.map(|it| it + STEPS_ARRIVE)).await
        }
        _ => node.transact(request, round).await,
    }
}

/// Waits until no intent is in the way, and logs the request. If a new one gets there first,
/// the shard changes nothing, and this tries again. Here a request has no place in the queue for
/// its locks, so if intents keep coming it is referred to the coordinator, which has one.
async fn on_shard(
    node: &Node,
    shard: ShardId,
    request: Mutation,
    round: Option<Instant>,
) -> Result<Outcome, RpcError> {
    let (id, arrived) = (request.id, node.now());
    if matches!(
        request.op,
        Op::Lock(LockRequest { turn: 0, .. }) | Op::Claim { .. } | Op::Pause { .. }
    ) && !node.has_room_for_lease(shard, request.user.uid)
    {
        return decline(node, shard, id, FsError::NoSpace).await;
    }
    let mut command = Command::write(request);
    for _ in 0..MAX_TRIES {
        node.require_leader(shard.into())?;
        let Command::Write { mutation: request, is_after_decisions } = &mut command else {
            unreachable!("made here")
        };
        let way = node.read_until(shard, INTENT_TIMEOUT, |shard, state, now| {
            Ok(match now > request.not_after || !shard.must_wait(request) {
                true if now <= request.not_after && shard.is_among_intents(state, request)? => {
                    Some(Way::AmongIntents)
                }
                true => Some(Way::Clear),
                false => (shard.oldest_intent() > Some(arrived)).then_some(Way::Overtaken),
            })
        });
        match way.await? {
            Way::Overtaken => break,
            Way::AmongIntents if !*is_after_decisions => {
                Box::pin(node.pass_decisions()).await?;
                *is_after_decisions = true;
            }
            Way::AmongIntents | Way::Clear => {}
        }
        if let Output::Outcome(reply) = node.propose_by(round, shard, &command).await? {
            return reply;
        }
    }
    decline(node, shard, id, FsError::NeedsCoordinator).await
}

/// A no must be logged too, since the request may be a repeat, or have a copy on its way.
pub async fn decline(
    node: &Node,
    shard: ShardId,
    id: RequestId,
    no: FsError,
) -> Result<Outcome, RpcError> {
    match node.propose(shard, &Command::Decline(id, no)).await? {
        Output::Outcome(reply) => reply,
        other => unreachable!("a request is declined with an outcome, not {other:?}"),
    }
}

impl Node {
    /// Whether this node's memory has room for another lease of the user on `shard`.
    pub fn has_room_for_lease(&self, shard: ShardId, uid: u32) -> bool {
        let count =
            |shard: ShardId| self.read(shard, |it, _, _| Ok(it.leases_of(uid))).unwrap_or(0);
        count(shard) < MAX_LEASES_ON_A_NODE / self.shards.all().len()
            || self.shards.all().map(count).sum::<usize>() < MAX_LEASES_ON_A_NODE
    }
}

/// What a request finds on its shard.
enum Way {
    Clear,
    /// Other names in its directory have intents.
    AmongIntents,
    /// An intent that came after it is in its way.
    Overtaken,
}
