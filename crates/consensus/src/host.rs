//! The handle through which a server uses its replicas.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, Release};
use std::time::Duration;

use bytes::Bytes;
use tidewater_kv::{KvError, Overlay, State};
use tidewater_net::{Env, Peers, Pool, Router, Task};
use tidewater_protocol::node::{Committed, Marks, Trust};
use tidewater_protocol::planted::{self, Bug};
use tidewater_protocol::transition::LogExtent;
use tidewater_protocol::{GroupId, NodeId, Role, RpcError, Time};
use tokio::sync::mpsc::error::TrySendError;
use tokio::sync::{Semaphore, mpsc, oneshot, watch};
use tokio::time::{Instant, sleep_until};

use crate::addresses::Addresses;
use crate::driver::Driver;
use crate::group::{Group, Shared};
use crate::message::Envelope;
use crate::node::{CEILING_AHEAD, Node, Request};
use crate::reads::{Ask, ReadIndexResponse, Reads, confirm_reads};
use crate::replica::Proposal;
use crate::{Clock, Config, Disks, Fitness, Machine, Placement, Seats, Status};

/// The largest command.
pub const MAX_COMMAND_BYTES: usize = 4 << 20;

/// Room for all of a node's unanswered proposals, and what each takes besides its command.
const PROPOSAL_ROOM_BYTES: usize = 64 << 20;
const PROPOSAL_OVERHEAD_BYTES: usize = 512;

const MAX_QUEUED_REQUESTS: usize = 65_536;

/// Their bytes need no bound here: each peer stops sending at its window (see `links`).
const MAX_QUEUED_ENVELOPES: usize = 16_384;

/// How long a node that is stopping tries to find new leaders for its groups.
const HAND_OVER_TIMEOUT: Duration = Duration::from_secs(2);

/// The replicas of one node. Cheap to clone. They run until the last clone is dropped.
pub struct Host<M: Machine>(Arc<Handles<M>>);

struct Handles<M: Machine> {
    boot: u64,
    shared: Arc<Shared<M>>,
    addresses: Arc<Addresses>,
    requests: mpsc::Sender<Request<M>>,
    patient: mpsc::Sender<(Instant, Request<M>)>,
    reads: Arc<Reads>,
    _confirmer: Task,
    envelopes: mpsc::Sender<(NodeId, Envelope)>,
    proposal_room: Arc<Semaphore>,
    fault: watch::Receiver<Option<KvError>>,
}

impl<M: Machine> Clone for Host<M> {
    fn clone(&self) -> Self {
        Host(self.0.clone())
    }
}

impl<M: Machine> Host<M> {
    /// Recovers the replicas on `disks` and starts them. When this returns, each has applied all
    /// that its log knows to be committed.
    ///
    /// `load` makes a group's machine from its state, which is empty when the group is founded.
    pub async fn start(
        env: &Env,
        config: Config,
        disks: Disks,
        peers: &Peers,
        load: impl Fn(GroupId, &dyn State) -> Result<M, KvError> + Send + Sync + 'static,
    ) -> Result<Host<M>, KvError> {
        let shared = Arc::new(Shared::new());
        let addresses = Arc::new(Addresses::new(peers.clone(), &config));
        let reads = Arc::new(Reads::new(config.node));
        let (boot, shown, used) = (env.random(), shared.clone(), disks.clone());
        let recover = move || {
            let node = Node::recover(&config, &used, boot, shown, Box::new(load))?;
            used.log.reserve_room().map(|()| node)
        };
        let began = Instant::now();
        let node = env.blocking(recover).await?;
        // Its clock may have begun that far ahead of where the last process left it.
        if node.is_voter() && shared.clock.now() > Time::ZERO {
            sleep_until(began + CEILING_AHEAD).await;
        }

        let (requests, queued_requests) = mpsc::channel(MAX_QUEUED_REQUESTS);
        let (patient, queued_patient) = mpsc::channel(MAX_QUEUED_REQUESTS);
        let (envelopes, queued_envelopes) = mpsc::channel(MAX_QUEUED_ENVELOPES);
        let (report, fault) = watch::channel(None);
        let apart = env.in_pool(Pool::Consensus);
        let driver = Driver::new(apart.clone(), node, disks, addresses.clone());
        apart.spawn(async move {
            if let Err(fault) = driver.run(queued_requests, queued_patient, queued_envelopes).await
            {
                tracing::error!(%fault, "the replicas have stopped");
                report.send_replace(Some(fault));
            }
        });
        let _confirmer = env.spawn_owned(confirm_reads(reads.clone(), addresses.clone()));
        let proposal_room = Arc::new(Semaphore::new(PROPOSAL_ROOM_BYTES));
        Ok(Host(Arc::new(Handles {
            boot,
            shared,
            addresses,
            requests,
            patient,
            reads,
            _confirmer,
            envelopes,
            proposal_room,
            fault,
        })))
    }

    /// Adds the handlers for what other hosts send.
    pub fn routes(&self, router: &mut Router) {
        let (bulletin, boot) = (self.0.shared.bulletin.clone(), self.0.boot);
        router.on(&(), move |(), context, ask: Ask| {
            context.line.move_to_consensus();
            std::future::ready(Ok(bulletin.answer(boot, ask)))
        });
        let envelopes = self.0.envelopes.clone();
        router.on_notice(move |context, envelope: Envelope| {
            if let Role::Meta(from) = *context.role {
                context.line.move_to_consensus();
                // If the queue is full the envelope is dropped. The sender repeats whatever matters.
                drop(envelopes.try_send((from, envelope)));
            }
        });
    }

    /// The node's clock. Entries are stamped by it, so to have one stamped no earlier than some
    /// time, observe that time before proposing.
    pub fn clock(&self) -> &Clock {
        &self.0.shared.clock
    }

    /// Logs `command`, and returns what the machine made of it and the log time after it.
    ///
    /// After [`RpcError::Lost`] the command may yet be applied. After any other failure it never is.
    pub async fn propose(
        &self,
        group: GroupId,
        command: Bytes,
    ) -> Result<(M::Output, Time), RpcError> {
        self.propose_by(None, group, command).await
    }

    /// Like [`Host::propose`], but the command may wait until `deadline` for others, to share their packets and
    /// their writes of the log.
    pub async fn propose_by(
        &self,
        deadline: Option<Instant>,
        group: GroupId,
        command: Bytes,
    ) -> Result<(M::Output, Time), RpcError> {
        if command.len() > MAX_COMMAND_BYTES {
            return Err(RpcError::Malformed(format!("{} bytes in one command", command.len())));
        }
        let bytes = (command.len() + PROPOSAL_OVERHEAD_BYTES) as u32;
        let room = self.0.proposal_room.clone().try_acquire_many_owned(bytes);
        let (proposal, outcome) = Proposal::new(command, room.map_err(|_| RpcError::Busy)?);
        let request = Request::Propose(group, proposal);
        match deadline {
            Some(deadline) => offer(&self.0.patient, (deadline, request))?,
            None => offer(&self.0.requests, request)?,
        }
        outcome.await.unwrap_or(Err(RpcError::Lost))
    }

    /// Waits until this replica has applied all that was committed before the call, so that a
    /// [`Host::read`] after it is linearizable. Any member can, at one round trip to the voters.
    /// It gives up after about a second.
    pub async fn confirm(&self, group: GroupId) -> Result<(), RpcError> {
        if planted::is(Bug::ReadWithoutConfirming) {
            return Ok(());
        }
        self.0.reads.confirm(group, self.for_reader(group)?).await
    }

    /// What this node says to a peer that is confirming reads.
    pub fn answer_ask(&self, ask: Ask) -> ReadIndexResponse {
        self.0.shared.bulletin.answer(self.0.boot, ask)
    }

    /// Shows `read` the machine, its state and its log time, however old they are. The node applies
    /// nothing to the group meanwhile, so be brief, and do not read it again from inside.
    pub fn read<R>(
        &self,
        group: GroupId,
        read: impl FnOnce(&M, &Overlay, Time) -> R,
    ) -> Result<R, RpcError> {
        self.for_reader(group)?.read(read)
    }

    /// Like [`Host::read`], but it gives nothing where that would make its thread wait.
    pub fn try_read<R>(
        &self,
        group: GroupId,
        read: impl FnOnce(&M, &Overlay, Time) -> R,
    ) -> Result<Option<R>, RpcError> {
        self.for_reader(group)?.try_read(read)
    }

    /// The time of the last command that the group's state has, or zero if there is none to read. On a learner that can be later
    /// than the log time that [`Host::read`] shows, which stays behind what a power cut could take back.
    pub fn applied_time(&self, group: GroupId) -> Time {
        self.0.shared.group(group).ok().and_then(|it| it.read_applied_time()).unwrap_or_default()
    }

    /// Whether [`Host::read`] would now have to wait, and its thread with it.
    pub fn is_applying(&self, group: GroupId) -> bool {
        self.0.shared.group(group).is_ok_and(|group| group.contents.is_locked_exclusive())
    }

    /// Starts to load what a read of `group` will touch into the processor's cache.
    pub fn prefetch(&self, group: GroupId) {
        _ = self.0.shared.group(group).map(tidewater_buffers::prefetch);
    }

    /// Waits, without limit, until the group's log time is later than `time`, and returns it. Every
    /// command raises the log time, so given the time of a read this waits for the next change.
    pub async fn wait_past(&self, group: GroupId, time: Time) -> Result<Time, RpcError> {
        let shown = self.0.shared.group(group)?;
        let (mut applied, mut sealed) = (shown.time.subscribe(), self.0.shared.sealed.subscribe());
        loop {
            let last_command = applied.borrow_and_update().ok_or(RpcError::NotHere)?;
            let now = shown.log_time(last_command);
            if now > time {
                return Ok(now);
            }
            tokio::select! {
                biased;
                _ = applied.changed() => {}
                _ = sealed.changed() => {}
            }
        }
    }

    /// The latest time whose state is final in this node's replica, also after a power cut, or zero if there is none to
    /// read. It may trail [`Host::read`] by a write of the log.
    pub fn safe_time(&self, group: GroupId) -> Time {
        self.0.shared.safe_time(group)
    }

    /// Changes whenever the safe time of any group here has.
    pub fn safe_times(&self) -> watch::Receiver<()> {
        self.0.shared.safe_times.subscribe()
    }

    /// The groups that are held here, and who leads them.
    pub fn seats(&self) -> watch::Receiver<Seats> {
        self.0.shared.seats.subscribe()
    }

    /// Whether a replica here, or at a node that shares a group with this one, has writes that its
    /// group has given up. A node that has fallen silent counts as it was last heard.
    pub fn knows_of_divergence(&self) -> bool {
        self.0.shared.knows_of_divergence.load(Relaxed)
    }

    /// Whether the replica here hears a leader, and applies what that commits.
    pub fn keeps_up(&self, group: GroupId) -> bool {
        let shared = &self.0.shared;
        self.leader(group).is_some()
            && !shared.is_disk_hung.load(Relaxed)
            && shared.seat_table.admits_readers(group)
    }

    /// The group's leader, as far as this node knows.
    pub fn leader(&self, group: GroupId) -> Option<NodeId> {
        self.0.shared.seat_table.leader(group)
    }

    /// The highest [term jump](crate::RoleState::term_jump) of any group that is held here.
    pub fn term_jump(&self) -> u64 {
        self.0.shared.seat_table.term_jump()
    }

    /// What [`Host::committed`] says of one group, without a turn of the driver. It covers each proposal that has been answered.
    pub fn committed_in(&self, group: GroupId) -> Option<(u64, u64)> {
        let applied = self.0.shared.group(group).ok()?.standing.lock().applied;
        let is_blank = applied.index == 0;
        (!is_blank && !self.0.shared.seat_table.has_diverged(group))
            .then_some((applied.term, applied.index))
    }

    /// Has every group that this node leads *seal* a time of `at_least` or later: promise that no
    /// new entry will be that early. The group's log time then moves on at all its members, though
    /// nothing is logged. This does not wait for them.
    pub async fn seal(&self, at_least: Time) {
        self.tell(Request::Seal(at_least)).await;
    }

    /// Says that the next seal will be asked for after this long. Learners get their entries with that one.
    pub async fn expect_seal_in(&self, wait: Duration) {
        self.tell(Request::ExpectSeal(wait)).await;
    }

    /// Says where a node listens.
    pub fn introduce(&self, node: NodeId, address: &str) {
        self.0.addresses.set(node, address);
    }

    /// Says who should hold the group. Its leader gets there one safe step at a time, and a node
    /// that is left out drops its replica once the leader says that it is no member.
    pub async fn place(&self, group: GroupId, placement: Placement) {
        self.tell(Request::Place(group, placement)).await;
    }

    /// Describes each replica that holds a state.
    pub async fn status(&self) -> Vec<Status> {
        let (reply, status) = oneshot::channel();
        self.tell(Request::Status(reply)).await;
        status.await.unwrap_or_default()
    }

    /// What the replicas here know to be committed.
    pub async fn committed(&self) -> Result<Committed, RpcError> {
        let (reply, committed) = oneshot::channel();
        self.tell(Request::Committed(reply)).await;
        committed.await.map_err(|_| RpcError::Unreachable)
    }

    /// Says that most of this region has synced its logs up to `time`, so that no change of epoch will cut them earlier.
    pub fn raise_tide_mark(&self, time: Time) {
        // Looking first keeps the cache line shared among readers.
        let Shared { tide_mark_ns, sealed, .. } = &*self.0.shared;
        if tide_mark_ns.load(Relaxed) < time.0 {
            tide_mark_ns.fetch_max(time.0, Release);
            sealed.send_replace(());
        }
    }

    /// Has the node refuse proposals for this long from now.
    pub async fn pause(&self, pause: Duration) {
        self.tell(Request::Pause(pause)).await;
    }

    /// While it is fenced, the node hears no peer, and logs, seals and flushes nothing more.
    pub async fn fence(&self, is_fenced: bool) {
        self.tell(Request::Fence(is_fenced)).await;
    }

    /// How far each replica has come, and where its log would be cut at `time`.
    pub async fn extents(&self, time: Time) -> Result<BTreeMap<GroupId, LogExtent>, RpcError> {
        let (reply, extents) = oneshot::channel();
        self.tell(Request::Extents(time, reply)).await;
        extents.await.map_err(|_| RpcError::Unreachable)
    }

    /// Passes on the latest entries that the other nodes in reach know to be committed. Unless most voters are sure of
    /// their logs, a survey waits until those nodes are a quorum.
    pub async fn hear_witnesses(&self, said: Committed, is_quorum: bool) {
        self.tell(Request::HearWitnesses { said, is_quorum }).await;
    }

    /// Whether [`Host::vouch`] would count a replica that is known to lack writes.
    pub async fn knows_of_loss(&self) -> Result<bool, RpcError> {
        let (reply, knows) = oneshot::channel();
        self.tell(Request::KnowsOfLoss(reply)).await;
        knows.await.map_err(|_| RpcError::Unreachable)
    }

    /// The operator's word that this node's disk is not old: its replicas stop waiting for voters
    /// that are out of reach. If the word is wrong, committed entries may be lost.
    pub async fn vouch(&self) {
        self.tell(Request::Vouch).await;
    }

    /// What the node's high-water marks said at its start, and whether they are trusted now.
    pub fn marks(&self) -> Marks {
        *self.0.shared.marks.borrow()
    }

    /// Tells the node of a setting, and returns once it has stored that one or a newer one.
    pub async fn set_trust(&self, trust: Trust) -> Result<Trust, RpcError> {
        let mut marks = self.0.shared.marks.subscribe();
        self.tell(Request::SetTrust(trust)).await;
        tokio::select! {
            biased;
            Ok(stored) = async { marks.wait_for(|it| it.trust >= trust).await.map(|it| it.trust) } => Ok(stored),
            _ = self.failed() => Err(RpcError::Lost),
        }
    }

    /// Says that groups whose voters all have empty logs are new, and have not lost their past.
    pub async fn allow_founding(&self) {
        self.tell(Request::AllowFounding).await;
    }

    /// Gives away every leadership that another node can take, and seeks no more.
    pub async fn hand_over(&self) {
        let (reply, done) = oneshot::channel();
        self.tell(Request::HandOver(reply)).await;
        drop(tokio::time::timeout(HAND_OVER_TIMEOUT, done).await);
    }

    /// Says how well this node would lead, from now on.
    pub async fn set_fitness(&self, fitness: Fitness) {
        self.tell(Request::SetFitness(fitness)).await;
    }

    /// Waits until a fault has stopped the replicas. The process should then end.
    pub async fn failed(&self) -> KvError {
        let mut faults = self.0.fault.clone();
        let fault = faults.wait_for(Option::is_some).await.ok().and_then(|fault| fault.clone());
        fault.unwrap_or_else(|| KvError("the driver has gone".into()))
    }

    /// The group, having told its replica that it has a reader, and so must let no entries gather.
    pub(crate) fn for_reader(&self, group: GroupId) -> Result<&Group<M>, RpcError> {
        let shown = self.0.shared.group(group)?;
        if shown.is_withheld.load(Relaxed) {
            return Err(RpcError::Behind);
        }
        if !shown.is_read.load(Relaxed) && !shown.is_read.swap(true, Relaxed) {
            drop(offer(&self.0.requests, Request::Hurry(group)));
        }
        Ok(shown)
    }

    /// A driver that has stopped has said why through [`Host::failed`].
    async fn tell(&self, request: Request<M>) {
        drop(self.0.requests.send(request).await);
    }
}

fn offer<T>(queue: &mpsc::Sender<T>, item: T) -> Result<(), RpcError> {
    queue.try_send(item).map_err(|error| match error {
        TrySendError::Full(_) => RpcError::Busy,
        TrySendError::Closed(_) => RpcError::Unreachable,
    })
}
