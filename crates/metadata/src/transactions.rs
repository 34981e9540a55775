//! The coordinator's leader: it begins transactions, runs the driver, and answers at the decision.

use std::sync::Arc;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidewater_consensus::Seats;
use tidewater_net::Context;
use tidewater_protocol::txn::{Steps, Vote};
use tidewater_protocol::write::{Mutate, Outcome, RequestId};
use tidewater_protocol::{Failure, GroupId, HashMap, call};
use tidewater_tree::coordinator::{Begin, Command, Driver};
use tokio::sync::oneshot;
use tokio::time::sleep;

use crate::machine::TheCoordinator;
use crate::node::{Node, within};

/// Beyond this many open transactions, new ones are told to try again later.
const MAX_OPEN: usize = 16_384;

/// How long a request waits for its decision. The client then asks again.
const PATIENCE: Duration = Duration::from_secs(3);

/// Decisions that wait for room join one entry, so a low limit makes larger batches.
const MAX_COMMANDS_UNDER_WAY: usize = 2;

const RETRY_PAUSE: Duration = Duration::from_millis(20);

/// Asks a voter of a shard to take steps to its leader.
#[derive(Serialize, Deserialize)]
pub struct PassSteps(Steps);
call!(PassSteps => Vec<Vote>);

/// The requests that wait for their decision. A repeat takes the place of the first.
#[derive(Default)]
pub struct Waiters(Mutex<HashMap<RequestId, oneshot::Sender<Outcome>>>);

impl Node {
    pub async fn transact(&self, request: Mutate) -> Result<Outcome, Failure> {
        self.require_leader(GroupId::Coordinator)?;
        if self.read(TheCoordinator, |it, _, _| Ok(it.open()))? >= MAX_OPEN {
            return Err(Failure::Busy);
        }
        // The decision can be applied before this task runs again, so it lines up first.
        let id = request.id;
        let (waiter, decision) = oneshot::channel();
        self.waiters.0.lock().insert(id, waiter);
        let reply = self.begin(request, decision).await;

        let mut waiters = self.waiters.0.lock();
        if waiters.get(&id).is_some_and(oneshot::Sender::is_closed) {
            waiters.remove(&id);
        }
        reply
    }

    async fn begin(
        &self,
        request: Mutate,
        decision: oneshot::Receiver<Outcome>,
    ) -> Result<Outcome, Failure> {
        let begin =
            Command::Begin(Box::new(Begin { new_dir: self.new_dir_id(&request.op), request }));
        if let Some(reply) = self.propose(TheCoordinator, &begin).await? {
            return reply;
        }
        let mut seats = self.host.seats();
        let deposed = |seats: &Seats| {
            seats.get(&GroupId::Coordinator).is_none_or(|it| it.leader != Some(self.id))
        };
        within(PATIENCE, Failure::Lost, async {
            tokio::select! {
                biased;
                outcome = decision => outcome.map_err(|_| Failure::Lost),
                _ = seats.wait_for(deposed) => Err(Failure::Lost),
            }
        })
        .await
    }

    /// Runs a new driver for each term in which this node leads the coordinator.
    pub async fn coordinate(self: Arc<Self>) {
        let led_term = |seats: &Seats| {
            seats.get(&GroupId::Coordinator).filter(|seat| seat.leading).map(|seat| seat.term)
        };
        let mut seats = self.host.seats();
        while let Ok(term) =
            seats.wait_for(|seats| led_term(seats).is_some()).await.map(|it| led_term(&it))
        {
            let failure = tokio::select! {
                biased;
                _ = seats.wait_for(|seats| led_term(seats) != term) => continue,
                failure = self.drive() => failure,
            };
            tracing::warn!(%failure, "cannot drive the coordinator's transactions");
            sleep(RETRY_PAUSE).await;
        }
    }

    async fn drive(&self) -> Failure {
        let mut driver = Driver::default();
        let mut batches = FuturesUnordered::new();
        let mut commands = FuturesUnordered::new();
        loop {
            let now = match self.read(TheCoordinator, |coordinator, _, now| {
                driver.handle_changes(coordinator);
                Ok(now)
            }) {
                Ok(now) => now,
                Err(failure) => return failure,
            };
            while let Some((request, outcome)) = driver.poll_decided() {
                if let Some(waiter) = self.waiters.0.lock().remove(&request) {
                    drop(waiter.send(outcome));
                }
            }
            batches.extend(
                std::iter::from_fn(|| driver.poll_steps()).map(|steps| self.deliver(steps)),
            );
            if commands.len() < MAX_COMMANDS_UNDER_WAY {
                commands.extend(driver.poll_command().map(|command| self.log(command)));
            }

            tokio::select! {
                biased;
                Some(()) = commands.next() => {}
                Some((steps, votes)) = batches.next() => driver.handle_votes(steps, votes),
                _ = self.host.wait_past(GroupId::Coordinator, now) => {}
            }
            while let Some(Some((steps, votes))) = batches.next().now_or_never() {
                driver.handle_votes(steps, votes);
            }
        }
    }

    /// A transaction can neither time out nor be abandoned, so this tries for as long as the node leads.
    async fn deliver(&self, steps: Steps) -> (Steps, Vec<Vote>) {
        let group = steps.shard.into();
        loop {
            if let Ok(votes) = self.call_leader(group, &steps).await {
                return (steps, votes);
            }
            // Two nodes that have lost only each other both go on leading. A third reaches both.
            if let Some(voter) = self.any_voter_in_touch(group)
                && let Ok(votes) = self.call_node(voter, &PassSteps(steps.clone())).await
            {
                return (steps, votes);
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    pub async fn pass_steps(
        self: Arc<Self>,
        _: Context,
        call: PassSteps,
    ) -> Result<Vec<Vote>, Failure> {
        self.call_leader(call.0.shard.into(), &call.0).await
    }

    async fn log(&self, command: Command) {
        while self.propose(TheCoordinator, &command).await.is_err() {
            sleep(RETRY_PAUSE).await;
        }
    }
}
