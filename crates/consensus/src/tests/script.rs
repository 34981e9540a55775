//! The words that scenarios are written in. Unless one names a group, it means the first.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use tidewater_protocol::{GroupId, RpcError, ShardId, Time};
use tokio::sync::oneshot::error::TryRecvError;
use tokio::sync::{Semaphore, oneshot};

use super::cluster::{Cluster, Process, placement};
use super::ledger::{Ledger, lines};
use crate::node::Request;
use crate::replica::Proposal;
use crate::{Limits, Placement, Status};

pub const FIRST: GroupId = GroupId::Shard(ShardId(0));

/// Whatever can happen at all happens within this time.
pub const LONG_MS: u64 = 20_000;

pub type Pending<T> = oneshot::Receiver<Result<T, RpcError>>;

/// Yields the number of the line, and its log time.
pub type Written = Pending<(usize, Time)>;

/// The answer, if it has come. A process that has died gives none.
pub fn poll<T>(pending: &mut Pending<T>) -> Option<Result<T, RpcError>> {
    match pending.try_recv() {
        Ok(answer) => Some(answer),
        Err(TryRecvError::Closed) => Some(Err(RpcError::Lost)),
        Err(TryRecvError::Empty) => None,
    }
}

/// The usual seeds, unless the environment variable gives others, as in `0..5000`.
pub fn seeds(variable: &str, usual: Range<u64>) -> Range<u64> {
    let Ok(range) = std::env::var(variable) else { return usual };
    let (from, to) = range.split_once("..").unwrap();
    from.parse().unwrap()..to.parse().unwrap()
}

impl Cluster {
    /// One group on the nodes 1 to `voters`, ready for use.
    pub fn of(voters: u32) -> Cluster {
        let voters: Vec<_> = (1..=voters).collect();
        Cluster::found(placement(1, &voters, &[]), 1, Limits::default())
    }

    pub fn found(founders: Placement, groups: u16, limits: Limits) -> Cluster {
        let mut cluster = Cluster::plan(founders, groups, 0);
        cluster.limits = limits;
        cluster.ids().into_iter().for_each(|id| cluster.start(id));
        cluster.run(3000);
        cluster
    }

    pub fn ids(&self) -> Vec<u32> {
        self.servers.keys().copied().collect()
    }

    pub fn run(&mut self, ms: u64) {
        (0..ms).for_each(|_| self.step());
    }

    /// Runs until there is something, which must not take long.
    #[track_caller]
    pub fn until<T>(&mut self, mut check: impl FnMut(&mut Cluster) -> Option<T>) -> T {
        let deadline_ms = self.now_ms + LONG_MS;
        while self.now_ms < deadline_ms {
            if let Some(found) = check(self) {
                return found;
            }
            self.step();
        }
        let all: Vec<_> = self.ids().into_iter().map(|id| (id, self.statuses(id))).collect();
        panic!("waited in vain: {all:?}");
    }

    #[track_caller]
    pub fn wait(&mut self, mut check: impl FnMut(&mut Cluster) -> bool) {
        self.until(|cluster| check(cluster).then_some(()));
    }

    /// Like `kill -9`: the high-water mark stays.
    pub fn kill(&mut self, id: u32) {
        self.server(id).process = None;
    }

    pub fn cut_power(&mut self, id: u32) {
        self.kill(id);
        self.server(id).disks.power_cut();
    }

    /// Lets nothing pass between `side` and the rest.
    pub fn isolate(&mut self, side: &[u32]) {
        for other in self.ids().into_iter().filter(|id| !side.contains(id)) {
            self.cuts.extend(side.iter().flat_map(|&id| [(id, other), (other, id)]));
        }
    }

    pub fn process(&mut self, id: u32) -> &mut Process {
        self.server(id).process.as_mut().expect("the node is running")
    }

    /// Makes a request, unless the node is down.
    pub fn ask(&mut self, id: u32, request: Request<Ledger>) {
        let _virtual_time = self.runtime.enter();
        if let Some(process) = self.servers.get_mut(&id).and_then(|s| s.process.as_mut()) {
            process.node.handle_request(request);
        }
    }

    /// Tells every running node where all groups should be.
    pub fn place(&mut self, wanted: &Placement) {
        for id in self.ids() {
            for group in self.groups.clone() {
                self.ask(id, Request::Place(group, wanted.clone()));
            }
        }
    }

    pub fn statuses(&mut self, id: u32) -> Vec<Status> {
        let (reply, mut statuses) = oneshot::channel();
        self.ask(id, Request::Status(reply));
        statuses.try_recv().unwrap_or_default()
    }

    pub fn status(&mut self, id: u32) -> Status {
        self.statuses(id).remove(0)
    }

    /// The running node that leads `group` in the latest term.
    pub fn leader_of(&self, group: GroupId) -> Option<u32> {
        let seats =
            self.servers.iter().filter(|(_, s)| !s.is_paused).filter_map(|(&id, server)| {
                let seat = *server.process.as_ref()?.shared.seats.borrow().get(&group)?;
                seat.leading.then_some((seat.term, id))
            });
        seats.max().map(|(_, id)| id)
    }

    /// Waits for a leader, and returns it followed by the other nodes.
    #[track_caller]
    pub fn cast<const N: usize>(&mut self) -> [u32; N] {
        let leader = self.until(|cluster| cluster.leader_of(FIRST));
        let mut ids = self.ids();
        ids.sort_by_key(|&id| id != leader);
        ids[..N].try_into().unwrap()
    }

    pub fn propose(&mut self, id: u32, group: GroupId, line: &str) -> Written {
        let room = Arc::new(Semaphore::new(1)).try_acquire_owned().unwrap();
        let (proposal, outcome) = Proposal::new(line.to_owned().into(), room);
        self.ask(id, Request::Propose(group, proposal));
        outcome
    }

    pub fn confirm(&mut self, id: u32, group: GroupId) -> Pending<()> {
        let (reader, outcome) = oneshot::channel();
        self.ask(id, Request::Hurry(group));
        if let Some(process) = &mut self.server(id).process {
            process.add_reader(group, reader);
        }
        outcome
    }

    #[track_caller]
    pub fn answer<T>(&mut self, mut pending: Pending<T>) -> Result<T, RpcError> {
        self.until(|_| poll(&mut pending))
    }

    /// Writes at the leader, again wherever it was certainly not taken. Returns the log time.
    #[track_caller]
    pub fn write_to(&mut self, group: GroupId, line: &str) -> Time {
        self.until(|cluster| {
            let pending = cluster.propose(cluster.leader_of(group)?, group, line);
            let answer = cluster.answer(pending);
            assert_ne!(answer, Err(RpcError::Lost));
            Some(answer.ok()?.1)
        })
    }

    #[track_caller]
    pub fn write(&mut self, line: &str) -> Time {
        self.write_to(FIRST, line)
    }

    /// Writes that many lines to every group.
    #[track_caller]
    pub fn fill(&mut self, count: usize) {
        for _ in 0..count {
            let line = format!("line at {}", self.now_ms);
            let mut pending = Vec::new();
            for group in self.groups.clone() {
                let leader = self.until(|cluster| cluster.leader_of(group));
                pending.push(self.propose(leader, group, &line));
            }
            pending.into_iter().for_each(|pending| drop(self.answer(pending)));
        }
    }

    /// What a replica holds now, however old.
    pub fn held(&mut self, id: u32, group: GroupId) -> Result<Vec<Bytes>, RpcError> {
        self.process(id).shared.group(group)?.read(|_, state, _| lines(state).unwrap())
    }

    /// The time at which a replica shows what it holds, which the witness then holds it to.
    pub fn shown_time(&mut self, id: u32, group: GroupId) -> Option<Time> {
        let shared = &self.servers.get(&id)?.process.as_ref()?.shared;
        let (count, time) = shared.group(group).ok()?.read(|it, _, now| (it.count, now)).ok()?;
        self.witness.note_shown(group, count, time);
        Some(time)
    }

    /// A linearizable read.
    #[track_caller]
    pub fn read(&mut self, id: u32) -> Result<Vec<Bytes>, RpcError> {
        let pending = self.confirm(id, FIRST);
        self.answer(pending)?;
        self.held(id, FIRST)
    }

    /// Waits until the node answers a read, which must give `expected`.
    #[track_caller]
    pub fn expect(&mut self, id: u32, expected: &[&str]) {
        assert_eq!(self.until(|cluster| cluster.read(id).ok()), expected);
    }

    /// Waits until the node holds all that has been applied anywhere.
    #[track_caller]
    pub fn catch_up(&mut self, id: u32) {
        for group in self.groups.clone() {
            self.wait(|cluster| cluster.held(id, group) == Ok(cluster.witness.lines(group)));
        }
    }

    /// However long it takes, none of `ids` is elected, and none answers a read.
    #[track_caller]
    pub fn expect_no_service(&mut self, ids: &[u32]) {
        for _ in 0..LONG_MS / 100 {
            self.run(100);
            ids.iter().for_each(|&id| assert!(!self.status(id).seat.leading, "{id} leads"));
        }
        ids.iter().for_each(|&id| assert!(self.read(id).is_err(), "{id} answered"));
    }
}
