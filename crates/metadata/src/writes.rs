//! Mutations, from the client's call to the log of the group that decides them.

use std::sync::Arc;
use std::time::Duration;

use tidewater_net::{Context, Router};
use tidewater_protocol::write::{HORIZON, Mutate, Op, Outcome};
use tidewater_protocol::{Failure, GroupId, Role, ShardId, Timed};
use tidewater_tree::shard::{Command, Output};

use crate::node::{Node, authorize, permit};

/// How long a mutation waits for an intent to be settled before the client is told to try again.
const INTENT_PATIENCE: Duration = Duration::from_secs(1);

/// How often it is logged in vain, because each time another intent came first.
const MAX_BLOCKED: usize = 8;

pub fn routes(node: &Arc<Node>, router: &mut Router) {
    router.on(node, Node::mutate);
}

impl Node {
    async fn mutate(
        self: Arc<Self>,
        context: Context,
        mut request: Mutate,
    ) -> Result<Outcome, Failure> {
        authorize(&context, &request.user)?;
        if let Op::Save { file, .. } = &mut request.op {
            // Under another's id a file would pass for that one, or keep it from being saved.
            let key = file.key.take();
            permit(context.role.user().is_none() || key.is_some_and(|key| key.fits(file.id)))?;
        }
        if let Err(no) = tidewater_tree::validate(&request.op, &self.map.read()) {
            return Ok(Timed { time: request.seen, value: Err(no) });
        }
        let group = request.op.group(self.shards);
        if !self.is_primary() {
            let written = async {
                let outcome = self.call_leader(group, &request).await?;
                self.until_visible(outcome.time).await.map(|()| outcome)
            };
            return self.with_primary(written).await;
        }

        // Its outcome would be kept for as long as the client cared to say. An honest client gets
        // here if it heard of a leap that was never logged, and only a new date helps it then.
        if request.id.first_sent > self.now() + HORIZON {
            return self.require_leader(group).and(Err(Failure::Expired));
        }
        self.reach(request.seen).await?;
        let outcome = match group {
            GroupId::Shard(shard) => self.mutate_shard(shard, request).await?,
            _ => self.transact(request).await?,
        };
        if matches!(*context.role, Role::Meta(_)) {
            // Another region holds this answer until all of its shards have reached this time.
            self.seals.want(outcome.time);
        }
        Ok(outcome)
    }

    async fn mutate_shard(&self, shard: ShardId, request: Mutate) -> Result<Outcome, Failure> {
        let command = Command::Mutate(Box::new(request));
        let Command::Mutate(request) = &command else { unreachable!("just made") };
        for _ in 0..MAX_BLOCKED {
            self.require_leader(shard.into())?;
            let unblocked = self.read_until(shard, INTENT_PATIENCE, |shard, _, _| {
                Ok((!shard.blocks(&request.op)).then_some(()))
            });
            unblocked.await?;
            if let Output::Outcome(reply) = self.propose(shard, &command).await? {
                return reply;
            }
        }
        Err(Failure::Busy)
    }
}
