//! The one task that feeds a node its events, and carries out what it asks for.
//!
//! It runs in a pool of threads that serve no client, so a voter's silence means a stall, and never a queue of calls.

use std::pin::pin;
use std::sync::Arc;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tidewater_kv::KvError;
use tidewater_net::{Env, JobTimes, Peer, Task};
use tidewater_protocol::NodeId;
use tokio::sync::mpsc::Receiver;
use tokio::time::{Instant, MissedTickBehavior, interval, sleep};

use crate::addresses::Addresses;
use crate::applier::{Outcome, Progress, Runner};
use crate::job::{Done, Job};
use crate::links::TICK;
use crate::message::Envelope;
use crate::node::{CHECK_PERIOD, Node, Request};
use crate::{Disks, Machine};

/// How much one turn takes in.
const TURN_ENVELOPES: usize = 256;
const TURN_REQUESTS: usize = 4096;

/// No batch begins while so many cold ones wait for the disk. It is as many as readers may keep busy.
const MAX_COLD_BATCHES: usize = 32;

pub struct Driver<M: Machine> {
    env: Env,
    node: Node<M>,
    disks: Disks,
    addresses: Arc<Addresses>,
    jobs: FuturesUnordered<Task<Result<Done, KvError>>>,
    batches: FuturesUnordered<Task<Result<Outcome<M>, KvError>>>,
    cold_batches: FuturesUnordered<Task<Result<Vec<Progress>, KvError>>>,
    log_times: JobTimes,
}

impl<M: Machine> Driver<M> {
    pub fn new(env: Env, node: Node<M>, disks: Disks, addresses: Arc<Addresses>) -> Driver<M> {
        let (jobs, batches, cold_batches, log_times) = Default::default();
        Driver { env, node, disks, addresses, jobs, batches, cold_batches, log_times }
    }

    /// Runs until there is a fault, or nobody is left to make requests.
    pub async fn run(
        mut self,
        mut requests: Receiver<Request<M>>,
        mut patient: Receiver<(Instant, Request<M>)>,
        mut envelopes: Receiver<(NodeId, Envelope)>,
    ) -> Result<(), KvError> {
        let mut ticks = interval(TICK);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut checks = interval(CHECK_PERIOD);
        checks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        // The first patient proposal is held here. The others stay in their queue, and wake nobody.
        let (mut waiting, mut timer) = (None, pin!(sleep(TICK)));
        let env = self.env.clone();
        let mut stall = pin!(env.until_calls_stall());
        loop {
            let (mut tick_is_due, round_in) = (false, self.node.next_round_in());
            let (mut check_is_due, mut is_round_due, mut first_request) = (false, false, None);
            tokio::select! {
                biased;
                // A node that serves nobody must not go on leading. It falls silent, as if it were paused.
                resumed = &mut stall => {
                    tracing::warn!("the threads that serve calls stand still");
                    resumed.await;
                    stall.set(env.until_calls_stall());
                    continue;
                }
                _ = ticks.tick() => tick_is_due = true,
                _ = checks.tick(), if self.node.wants_checks() => check_is_due = true,
                () = &mut timer, if waiting.is_some() => is_round_due = true,
                Some((deadline, first)) = patient.recv(), if waiting.is_none() => {
                    waiting = Some(first);
                    timer.as_mut().reset(deadline);
                    continue;
                }
                Some(done) = self.jobs.next() => self.node.handle_done(done?)?,
                Some(outcome) = self.batches.next() => self.handle_outcome(outcome?)?,
                Some(progress) = self.cold_batches.next() => self.node.handle_progress(progress?)?,
                request = requests.recv() => match request {
                    Some(request) => first_request = Some(request),
                    None => return Ok(()),
                },
                Some(envelope) = envelopes.recv() => self.deliver(envelope),
                () = std::future::ready(()), if self.node.has_work() => {}
                () = sleep(round_in.unwrap_or_default()), if round_in.is_some() => {}
            }
            // Other tasks that are ready to run may have more for this turn, which then shares its
            // packets and its write of the log.
            tokio::task::yield_now().await;
            while let Some(Some(done)) = self.jobs.next().now_or_never() {
                self.node.handle_done(done?)?;
            }
            while let Some(Some(outcome)) = self.batches.next().now_or_never() {
                self.handle_outcome(outcome?)?;
            }
            while let Some(Some(progress)) = self.cold_batches.next().now_or_never() {
                self.node.handle_progress(progress?)?;
            }
            drain(&mut envelopes, TURN_ENVELOPES).for_each(|envelope| self.deliver(envelope));
            for request in first_request.into_iter().chain(drain(&mut requests, TURN_REQUESTS)) {
                // It takes packets and writes of the logs anyway.
                is_round_due |= matches!(request, Request::Propose(..) | Request::Seal(_));
                self.node.handle_request(request);
            }
            if is_round_due {
                let later = drain(&mut patient, TURN_REQUESTS).map(|(_, request)| request);
                waiting.take().into_iter().chain(later).for_each(|it| self.node.handle_request(it));
            }
            // After the envelopes, so that nobody is thought silent whose beat was waiting here.
            if tick_is_due {
                self.node.handle_room(self.disks.log.is_out_of_room());
                self.node.handle_tick(self.env.wall_time());
            }
            if check_is_due {
                let known = self.addresses.all();
                self.node.handle_check(|node| known.get(&node).is_some_and(Peer::is_connected));
            }
            self.node.turn();
            self.apply()?;
            self.carry_out();
        }
    }

    fn deliver(&mut self, (from, envelope): (NodeId, Envelope)) {
        if let Some(address) = &envelope.address {
            self.addresses.learn(from, address);
        }
        self.node.handle_envelope(from, envelope);
    }

    /// Runs small batches here, and hands the others to threads that may block.
    fn apply(&mut self) -> Result<(), KvError> {
        while self.cold_batches.len() < MAX_COLD_BATCHES
            && let Some(batch) = self.node.poll_batch()
        {
            if self.node.is_small(&batch) {
                self.handle_outcome(batch.run_resident(Runner::Driver)?)?;
                self.node.turn();
            } else {
                self.batches.push(self.env.blocking(move || batch.run_resident(Runner::Thread)));
            }
        }
        Ok(())
    }

    fn handle_outcome(&mut self, Outcome { progress, cold }: Outcome<M>) -> Result<(), KvError> {
        self.cold_batches.extend(cold.into_iter().map(|it| self.env.blocking(move || it.run())));
        self.node.handle_applied(progress)
    }

    /// Starts the disk jobs and sends the envelopes that the turn has produced.
    fn carry_out(&mut self) {
        while let Some(job) = self.node.poll_job() {
            let disks = self.disks.clone();
            self.jobs.push(match job {
                Job::WriteLog(..) | Job::WriteMark(_) => {
                    self.env.blocking_timed(&self.log_times, move || job.run(&disks))
                }
                _ => self.env.blocking(move || job.run(&disks)),
            });
        }
        let (wall, known) = (self.env.wall_time(), self.addresses.all());
        while let Some((to, envelope)) = self.node.poll_envelope(wall) {
            known.get(&to).map(|peer| peer.notify(&envelope));
        }
    }
}

fn drain<T>(queue: &mut Receiver<T>, limit: usize) -> impl Iterator<Item = T> {
    std::iter::from_fn(|| queue.try_recv().ok()).take(limit)
}
