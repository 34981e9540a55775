//! The coordinator's leader: it takes requests, runs the driver, and answers at the decision.
//!
//! The [`Driver`] knows what to do next, but can neither wait nor talk. One loop,
//! [`CoordinatorLeader::run`], feeds it requests, votes and verdicts. It takes the driver's batches to the
//! shards by `steps`, its commands to the coordinator's log, and its answers to the clients.

use std::sync::Arc;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tidewater_consensus::{MAX_COMMAND_BYTES, RoleState, Seats};
use tidewater_namespace::coordinator::{Command, Driver, Output, Reply, Txn};
use tidewater_net::Env;
use tidewater_protocol::write::{Mutation, Op, RequestId};
use tidewater_protocol::{DirId, GroupId, HashMap, RpcError, codec};
use tokio::sync::{Mutex, Notify, mpsc, oneshot};
use tokio::time::{Instant, MissedTickBehavior, interval, sleep, sleep_until};

use crate::machine::TheCoordinator;
use crate::node::{Node, within};
use crate::steps::{Deliveries, RETRY_PAUSE};
use crate::window::Window;

/// How many requests can wait for the driver to look at them.
const MAX_QUEUED: usize = 4096;

/// A request shares its log entry with its votes, and with other requests.
const MAX_REQUEST_BYTES: usize = MAX_COMMAND_BYTES / 2;

/// How long a request waits for its decision. The client then asks again.
const TIMEOUT: Duration = Duration::from_secs(3);

/// The end of a transaction is logged with the next decision, or on its own after about this long.
const TIDY_PERIOD: Duration = Duration::from_millis(100);

/// How long the decisions of a round wait for the last of its votes, to be logged and settled together.
const VOTES_ARRIVE: Duration = Duration::from_millis(4);

struct Request {
    txn: Txn,
    waiter: oneshot::Sender<Reply>,
    /// Until when it may wait for others.
    round: Option<Instant>,
}

/// The requests on their way from their handlers to the driver.
pub struct Requests {
    sender: mpsc::Sender<Request>,
    receiver: Mutex<mpsc::Receiver<Request>>,
    end_of_leadership: Notify,
}

impl Requests {
    pub fn new(env: &Env) -> Requests {
        let (sender, receiver) = mpsc::channel(env.tight_limit().unwrap_or(MAX_QUEUED));
        Requests { sender, receiver: Mutex::new(receiver), end_of_leadership: Notify::new() }
    }

    /// Has a new driver take the place of this node's, if it has one.
    pub fn end_leadership(&self) {
        self.end_of_leadership.notify_one();
    }
}

impl Node {
    /// Hands a request to the driver, and waits for its decision.
    pub async fn transact(&self, request: Mutation, round: Option<Instant>) -> Reply {
        self.require_leader(GroupId::Coordinator)?;
        let (bytes, needs) = codec::level_needed_by(|| codec::size(&request));
        // Its log entries are shared with other requests, so it must be refused before those are made.
        if needs > self.map.read().level {
            return Err(Box::pin(crate::levels::refusal(self, needs)).await);
        }
        if bytes > MAX_REQUEST_BYTES {
            return Err(RpcError::Malformed("the request is too long".into()));
        }
        let new_dir = self.new_dir_id(&request.op);
        let txn = Txn::new(request, new_dir);
        let (waiter, reply) = oneshot::channel();
        self.requests
            .sender
            .try_send(Request { txn, waiter, round })
            .map_err(|_| RpcError::Busy)?;
        within(TIMEOUT, RpcError::Lost, reply.map(|it| it.unwrap_or(Err(RpcError::Lost)))).await
    }

    /// The id for the directory that `op` makes. It is drawn here, since a state machine has no
    /// randomness.
    fn new_dir_id(&self, op: &Op) -> DirId {
        match op {
            Op::MakeDir { at, .. } => {
                at.dir.id.child(self.map.read().cluster, at.name.as_bytes(), self.env.random())
            }
            _ => DirId(self.env.random()),
        }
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
                () = self.requests.end_of_leadership.notified() => continue,
                Err(failure) = self.serve(seat, &mut requests) => failure,
            };
            tracing::debug!(%failure, "the coordinator's leadership has ended");
            sleep(RETRY_PAUSE).await;
        }
    }

    /// Coordinates if this node leads, and otherwise turns requests away. It ends only if a leadership fails.
    async fn serve(
        &self,
        seat: Option<RoleState>,
        requests: &mut mpsc::Receiver<Request>,
    ) -> Result<(), RpcError> {
        let hint = seat.and_then(|seat| seat.leader);
        if let Some(RoleState { term, leading: true, .. }) = seat {
            let Output::TookOver(driver) = self.log(Command::TakeOver { term }).await? else {
                unreachable!("taking over cannot fail")
            };
            return CoordinatorLeader::new(self, *driver).run(requests).await;
        }
        // A node that has just been elected leaves the requests in the queue, for the driver it is
        // about to run.
        while hint != Some(self.id)
            && let Some(Request { waiter, .. }) = requests.recv().await
        {
            drop(waiter.send(Err(RpcError::NotLeader { hint })));
        }
        std::future::pending().await
    }

    /// Tries again only while the command has certainly not been logged.
    async fn log(&self, command: Command) -> Result<Output, RpcError> {
        loop {
            let level = self.map.read().level;
            match self.propose(TheCoordinator, &command).await {
                // A shard's vote may be of a level that this node's map has yet to reach.
                Err(RpcError::Behind)
                    if codec::level_needed_by(|| codec::size(&command)).1 > level =>
                {
                    sleep(RETRY_PAUSE).await
                }
                Err(RpcError::Busy | RpcError::NotLeader { .. }) => sleep(RETRY_PAUSE).await,
                result => return result,
            }
        }
    }
}

/// A driver, and all that it has under way.
struct CoordinatorLeader<'a> {
    node: &'a Node,
    driver: Driver,
    deliveries: Deliveries<'a>,
    /// For its commands, and the decisions in them.
    window: Window,
    /// The requests that the driver has yet to be given.
    arrived: Vec<Request>,
    /// Until when decisions wait for more votes, if they do.
    voting_until: Option<Instant>,
    /// When a request last came that must not wait for others.
    hurried_at: Option<Instant>,
    /// A repeat takes the place of the first.
    waiters: HashMap<RequestId, oneshot::Sender<Reply>>,
}

impl<'a> CoordinatorLeader<'a> {
    fn new(node: &'a Node, mut driver: Driver) -> CoordinatorLeader<'a> {
        node.env.tight_limit().into_iter().for_each(|limit| driver.keep_open_at_most(limit));
        let (window, arrived, waiters) = Default::default();
        CoordinatorLeader {
            node,
            driver,
            deliveries: Deliveries::new(node),
            window,
            arrived,
            voting_until: None,
            hurried_at: None,
            waiters,
        }
    }

    async fn run(mut self, requests: &mut mpsc::Receiver<Request>) -> Result<(), RpcError> {
        let mut commands = FuturesUnordered::new();
        let (mut tidy, mut is_time_to_tidy) = (interval(TIDY_PERIOD), false);
        tidy.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            if let Some(command) = self.poll_command(std::mem::take(&mut is_time_to_tidy)) {
                commands.push(self.node.log(command));
            }
            self.deliveries.send(&mut self.driver);
            let postdated = self.driver.next_decision_in().filter(|wait| !wait.is_zero());
            let room = MAX_QUEUED - self.arrived.len();
            let round = self.round().filter(|&it| it > Instant::now() || commands.is_empty());
            let round = round.into_iter().chain(self.voting_until).min();
            let (mut logged, mut returned) = (None, None);
            tokio::select! {
                biased;
                Some(output) = commands.next() => logged = Some(output?),
                Some(first) = self.deliveries.next() => returned = Some(first),
                _ = requests.recv_many(&mut self.arrived, room), if room > 0 => {}
                _ = tidy.tick() => is_time_to_tidy = true,
                () = sleep(postdated.unwrap_or_default()), if postdated.is_some() => {}
                () = sleep_until(round.unwrap_or_else(Instant::now)), if round.is_some() => {}
            }
            let clock = self.node.now();
            self.driver.handle_clock(clock, self.node.seals.are_awaited(clock));
            logged.into_iter().try_for_each(|output| self.handle_output(output))?;
            self.deliveries.receive(&mut self.driver, returned);
            // Those that have come meanwhile share the batches that go out next.
            let room = MAX_QUEUED - self.arrived.len();
            self.arrived.extend(std::iter::from_fn(|| requests.try_recv().ok()).take(room));
            // Starting a transaction reads the coordinator's state, which is locked while a command
            // is being applied. Waiting for that would hold up votes, answers and this thread's
            // other tasks. So it is put off: the command's output will bring the loop back here.
            if commands.is_empty() || !self.node.host.is_applying(GroupId::Coordinator) {
                self.start_transactions()?;
            }
            while let Some((request, reply)) = self.driver.poll_answer() {
                self.waiters.remove(&request).map(|waiter| waiter.send(reply));
            }
        }
    }

    fn poll_command(&mut self, is_time_to_tidy: bool) -> Option<Command> {
        let now = Instant::now();
        self.voting_until.take_if(|until| *until <= now || self.deliveries.is_idle());
        if self.voting_until.is_some() {
            return None;
        }
        let is_wanted = is_time_to_tidy || self.driver.next_decision_in() == Some(Duration::ZERO);
        let command =
            (is_wanted && self.window.is_open(now)).then(|| self.driver.poll_command())??;
        match &command {
            Command::Decide { decide, .. } => self.window.handle_departure(decide.len(), now),
            // This ends the leadership.
            _ => tracing::warn!("changes to directories were lost, so run `tidewater check`"),
        }
        Some(command)
    }

    /// Until when the requests that have arrived wait for more. One that may not wait takes the others along.
    fn round(&self) -> Option<Instant> {
        self.arrived.iter().map(|request| request.round).min().flatten()
    }

    fn start_transactions(&mut self) -> Result<(), RpcError> {
        self.arrived.retain(|request| !request.waiter.is_closed());
        let is_due = self.round().is_none_or(|round| round <= Instant::now());
        let due = if is_due { self.arrived.len() } else { 0 };
        if due == 0 && !self.driver.can_move_up() {
            return Ok(());
        }
        if due > 0 {
            let now = Instant::now();
            self.hurried_at = self.round().map_or(Some(now), |_| self.hurried_at);
            let is_hurried = self.hurried_at.is_some_and(|at| now - at < TIDY_PERIOD);
            self.voting_until =
                (!is_hurried).then(|| self.voting_until.unwrap_or(now + VOTES_ARRIVE));
        }
        self.node.read(TheCoordinator, |coordinator, state, now| {
            self.driver.move_up(state)?;
            self.arrived.drain(..due).try_for_each(|Request { txn, waiter, .. }| {
                self.waiters.insert(txn.request.id, waiter);
                self.driver.handle_request(coordinator, state, now, txn)
            })
        })
    }

    fn handle_output(&mut self, output: Output) -> Result<(), RpcError> {
        let Output::Advanced(verdicts) = output else { return Err(RpcError::Lost) };
        self.window.handle_return(verdicts.len());
        self.driver.handle_verdicts(verdicts);
        Ok(())
    }
}
