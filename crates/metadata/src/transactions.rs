//! The coordinator's leader: it takes requests, runs the driver, and answers at the decision.

use std::sync::Arc;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tidewater_consensus::{MAX_COMMAND_BYTES, Seat, Seats};
use tidewater_protocol::write::{Mutate, RequestId};
use tidewater_protocol::{Failure, GroupId, HashMap, codec};
use tidewater_tree::coordinator::{Command, Driver, Output, Reply, Txn};
use tokio::sync::{Mutex, mpsc, oneshot};
use tokio::time::{MissedTickBehavior, interval, sleep};

use crate::machine::TheCoordinator;
use crate::node::{Node, within};
use crate::steps::{Deliveries, RETRY_PAUSE};

/// How many requests can wait for the driver to look at them.
const MAX_QUEUED: usize = 4096;

/// A request shares its log entry with its votes, and with other requests.
const MAX_REQUEST_BYTES: usize = MAX_COMMAND_BYTES / 2;

/// How long a request waits for its decision. The client then asks again.
const PATIENCE: Duration = Duration::from_secs(3);

/// Decisions that wait for room join one entry, so a low limit makes larger batches.
const MAX_COMMANDS_UNDER_WAY: usize = 2;

/// The end of a transaction is logged with the next decision, or on its own after about this long.
const TIDY_PERIOD: Duration = Duration::from_millis(100);

type Request = (Txn, oneshot::Sender<Reply>);

/// The requests on their way from their handlers to the driver.
pub struct Requests {
    sender: mpsc::Sender<Request>,
    receiver: Mutex<mpsc::Receiver<Request>>,
}

impl Default for Requests {
    fn default() -> Requests {
        let (sender, receiver) = mpsc::channel(MAX_QUEUED);
        Requests { sender, receiver: Mutex::new(receiver) }
    }
}

impl Node {
    pub async fn transact(&self, request: Mutate) -> Reply {
        self.require_leader(GroupId::Coordinator)?;
        if codec::size(&request) > MAX_REQUEST_BYTES {
            return Err(Failure::Malformed("the request is too long".into()));
        }
        let txn = Txn { new_dir: self.new_dir_id(&request.op), request };
        let (waiter, reply) = oneshot::channel();
        self.requests.sender.try_send((txn, waiter)).map_err(|_| Failure::Busy)?;
        within(PATIENCE, Failure::Lost, reply.map(|it| it.unwrap_or(Err(Failure::Lost)))).await
    }

    /// Runs a new driver whenever this node has come to lead the coordinator.
    pub async fn coordinate(self: Arc<Self>) {
        let seat_in = |seats: &Seats| seats.get(&GroupId::Coordinator).copied();
        let (mut seats, mut requests) = (self.host.seats(), self.requests.receiver.lock().await);
        loop {
            let seat = seat_in(&seats.borrow());
            let failure = tokio::select! {
                biased;
                Ok(_) = seats.wait_for(|seats| seat_in(seats) != seat) => continue,
                Err(failure) = self.serve(seat, &mut requests) => failure,
            };
            tracing::debug!(%failure, "the coordinator's reign has ended");
            sleep(RETRY_PAUSE).await;
        }
    }

    async fn serve(
        &self,
        seat: Option<Seat>,
        requests: &mut mpsc::Receiver<Request>,
    ) -> Result<(), Failure> {
        let hint = seat.and_then(|seat| seat.leader);
        if seat.is_some_and(|seat| seat.leading) {
            let Output::TookOver(driver) = self.log(Command::TakeOver).await? else {
                unreachable!("taking over cannot fail")
            };
            return Reigning::new(self, *driver).run(requests).await;
        }
        // One that has just been elected keeps them for its driver.
        while hint != Some(self.id)
            && let Some((_, waiter)) = requests.recv().await
        {
            drop(waiter.send(Err(Failure::NotLeader { hint })));
        }
        std::future::pending().await
    }

    /// Tries again only while the command has certainly not been logged.
    async fn log(&self, command: Command) -> Result<Output, Failure> {
        loop {
            match self.propose(TheCoordinator, &command).await {
                Err(Failure::Busy | Failure::NotLeader { .. }) => sleep(RETRY_PAUSE).await,
                result => return result,
            }
        }
    }
}

/// A driver, and all that it has under way.
struct Reigning<'a> {
    node: &'a Node,
    driver: Driver,
    deliveries: Deliveries<'a>,
    /// A repeat takes the place of the first.
    waiters: HashMap<RequestId, oneshot::Sender<Reply>>,
}

impl<'a> Reigning<'a> {
    fn new(node: &'a Node, driver: Driver) -> Reigning<'a> {
        Reigning { node, driver, deliveries: Deliveries::new(node), waiters: HashMap::default() }
    }

    async fn run(mut self, requests: &mut mpsc::Receiver<Request>) -> Result<(), Failure> {
        let (mut commands, mut arrived) = (FuturesUnordered::new(), Vec::new());
        let (mut tidy, mut is_time_to_tidy) = (interval(TIDY_PERIOD), false);
        tidy.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            if commands.len() < MAX_COMMANDS_UNDER_WAY
                && (std::mem::take(&mut is_time_to_tidy) || self.driver.has_decisions())
            {
                commands.extend(self.driver.poll_command().map(|command| self.node.log(command)));
            }
            self.deliveries.send(&mut self.driver);
            tokio::select! {
                biased;
                Some(output) = commands.next() => self.handle_output(output?)?,
                () = self.deliveries.receive(&mut self.driver) => {}
                _ = requests.recv_many(&mut arrived, MAX_QUEUED) => {}
                _ = tidy.tick() => is_time_to_tidy = true,
            }
            // Those that have come meanwhile share the batches that go out next.
            arrived.extend(std::iter::from_fn(|| requests.try_recv().ok()).take(MAX_QUEUED));
            self.handle_requests(&mut arrived)?;
            while let Some((request, reply)) = self.driver.poll_answer() {
                self.waiters.remove(&request).map(|waiter| waiter.send(reply));
            }
        }
    }

    fn handle_requests(&mut self, arrived: &mut Vec<Request>) -> Result<(), Failure> {
        arrived.retain(|(_, waiter)| !waiter.is_closed());
        if arrived.is_empty() {
            return Ok(());
        }
        self.node.read(TheCoordinator, |coordinator, state, now| {
            arrived.drain(..).try_for_each(|(txn, waiter)| {
                self.waiters.insert(txn.request.id, waiter);
                self.driver.handle_request(coordinator, state, now, txn)
            })
        })
    }

    fn handle_output(&mut self, output: Output) -> Result<(), Failure> {
        let Output::Advanced(verdicts) = output else { return Err(Failure::Lost) };
        self.node.read(TheCoordinator, |_, state, _| self.driver.handle_verdicts(state, verdicts))
    }
}
