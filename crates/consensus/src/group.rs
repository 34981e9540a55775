//! The part of a replica that the rest of the server sees.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use parking_lot::{Mutex, RwLock};
use tidewater_protocol::node::Outline;
use tidewater_protocol::{Failure, GroupId, NodeId, ShardCount, ShardId, Time};
use tidewater_store::{Fault, Overlay, State};
use tokio::sync::watch;

use crate::layout::Applied;
use crate::reads::{Bulletin, Standing};
use crate::{Clock, Placement};

/// A deterministic state machine. All that it keeps in memory must follow from its [`State`].
pub trait Machine: Send + Sync + Sized + 'static {
    /// What a command's proposer gets back.
    type Output: Send + 'static;

    /// Runs the command at `index` of the log. `now` is later than that of any earlier entry, and
    /// the machine may raise it. A fault stops the node.
    fn apply(
        &mut self,
        state: &mut dyn State,
        index: u64,
        now: &mut Time,
        command: &[u8],
    ) -> Result<Self::Output, Fault>;
}

/// Makes a group's machine from its state, at start and after a snapshot.
pub type Loader<M> = Box<dyn Fn(GroupId, &dyn State) -> Result<M, Fault> + Send + Sync>;

/// This node's place in one group.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Seat {
    /// The Raft term.
    pub term: u64,
    /// The leader, as far as this node knows.
    pub leader: Option<NodeId>,
    /// Whether this node leads, and has applied all that earlier leaders committed.
    pub leading: bool,
    /// Whether it is a voter, and not a learner.
    pub voter: bool,
    /// Whether it knows that its disk has lost writes, and has yet to get them back.
    pub has_lost: bool,
}

/// The groups that a node holds a state of.
pub type Seats = BTreeMap<GroupId, Seat>;

/// One replica, for an operator.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Status {
    /// Of which group.
    pub group: GroupId,
    /// Its term, and the leader that it knows of.
    pub seat: Seat,
    /// The members, as of its last applied entry.
    pub members: Placement,
    /// Whether it is known to have forgotten nothing that matters.
    pub proven: bool,
    /// Whether it also holds all that its proof asks of it. A survey proves an empty disk at once.
    pub caught_up: bool,
    /// The index of its last applied entry.
    pub applied: u64,
    /// The log time of that entry.
    pub time: Time,
    /// Which entries its log has.
    pub log: Outline,
    /// How many entries its log holds.
    pub log_entries: u64,
}

/// A machine and its state, and how far they have come.
pub struct Contents<M> {
    pub machine: M,
    pub state: Overlay,
    pub applied: Applied,
}

/// Written by the driver and by the batch that has the group, and read by any thread.
pub struct Group<M> {
    /// Nothing while the replica is blank: before its first snapshot, and after its removal. Also
    /// nothing once an entry has met a fault.
    pub contents: RwLock<Option<Contents<M>>>,
    /// The time through which the contents are sealed. It falls only when they are replaced.
    pub sealed_ns: AtomicU64,
    /// Follows the time that readers are shown.
    pub time: watch::Sender<Option<Time>>,
    pub standing: Mutex<Standing>,
    /// Where peers find the stances of this and all other groups.
    pub bulletin: Arc<Bulletin>,
    /// Whether the replica has been told of late that it has readers.
    pub is_read: AtomicBool,
}

impl<M> Group<M> {
    pub fn read<R>(&self, read: impl FnOnce(&M, &Overlay, Time) -> R) -> Result<R, Failure> {
        let contents = self.contents.read();
        let Contents { machine, state, applied } = contents.as_ref().ok_or(Failure::NotHere)?;
        Ok(read(machine, state, Time(self.sealed_ns.load(Ordering::Acquire)).max(applied.time)))
    }

    /// Tells those who wait for a time, of whom there are seldom any.
    pub fn raise_time(&self, time: Time) {
        self.time.send_if_modified(|shown| {
            *shown = shown.map(|shown| shown.max(time));
            self.time.receiver_count() > 0
        });
    }
}

/// All that a node shows without being asked.
pub struct Shared<M> {
    pub clock: Clock,
    /// By number, so that finding one writes to no memory that threads share.
    groups: Box<[OnceLock<Arc<Group<M>>>]>,
    pub seats: watch::Sender<Seats>,
    /// Rung whenever anything has been applied or sealed.
    pub applied: watch::Sender<()>,
    pub bulletin: Arc<Bulletin>,
}

impl<M> Shared<M> {
    pub fn new() -> Shared<M> {
        let last = GroupId::Shard(ShardId(ShardCount::MAX - 1)).number();
        let groups = (0..=last).map(|_| OnceLock::new()).collect();
        let (seats, applied, bulletin) = Default::default();
        Shared { clock: Clock::new(), groups, seats, applied, bulletin }
    }

    pub fn group(&self, group: GroupId) -> Result<&Group<M>, Failure> {
        let place = self.groups.get(group.number() as usize);
        place.and_then(OnceLock::get).map(Arc::as_ref).ok_or(Failure::NotHere)
    }

    /// Whether any cluster could have such a group.
    pub fn has_place_for(&self, group: GroupId) -> bool {
        (group.number() as usize) < self.groups.len()
    }

    pub fn add_group(&self, group: GroupId) -> Arc<Group<M>> {
        let blank = || {
            let (contents, sealed_ns, time, standing, is_read) = Default::default();
            let bulletin = self.bulletin.clone();
            Arc::new(Group { contents, sealed_ns, time, standing, bulletin, is_read })
        };
        self.groups[group.number() as usize].get_or_init(blank).clone()
    }
}
