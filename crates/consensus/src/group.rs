//! The part of a replica that other threads see: its machine and its state, under one lock.
//!
//! Readers come here directly, so that no read waits for a turn of the driver.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use parking_lot::{Mutex, RwLock};
use tidewater_kv::Overlay;
use tidewater_protocol::node::Marks;
use tidewater_protocol::{GroupId, RpcError, ShardCount, ShardId, Time};
use tokio::sync::watch;

use crate::layout::Applied;
use crate::reads::{ReadState, ReadVoteTable};
use crate::seat_table::SeatTable;
use crate::{Clock, Seats};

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
    /// The log time that a power cut here would not take back (see `replica/lasting.rs`). It falls only then too.
    pub lasting_ns: AtomicU64,
    /// The same as the [`Shared`] one.
    tide_mark_ns: Arc<AtomicU64>,
    /// Follows the time of the last command, and is nothing while the replica is blank.
    pub time: watch::Sender<Option<Time>>,
    /// What confirming a read needs to know of the replica.
    pub standing: Mutex<ReadState>,
    /// Where peers find the stances of this and all other groups.
    pub bulletin: Arc<ReadVoteTable>,
    /// Whether the replica has been told of late that it has readers. The first reader to find this
    /// unset tells it, so the others cost the driver nothing.
    pub is_read: AtomicBool,
    /// Whether it is a voter that has diverged. Its contents are then kept from all readers, also
    /// those who can do with an old state. A learner's are shown, so that they can be copied out.
    pub is_withheld: AtomicBool,
}

impl<M> Group<M> {
    /// The time that `read` is given is the [log time](Group::log_time).
    pub fn read<R>(&self, read: impl FnOnce(&M, &Overlay, Time) -> R) -> Result<R, RpcError> {
        self.show(&self.contents.read(), read)
    }

    /// The same, unless it would have to wait for the lock.
    pub fn try_read<R>(
        &self,
        read: impl FnOnce(&M, &Overlay, Time) -> R,
    ) -> Result<Option<R>, RpcError> {
        self.contents.try_read().map(|contents| self.show(&contents, read)).transpose()
    }

    pub fn read_applied_time(&self) -> Option<Time> {
        self.contents.read().as_ref().map(|it| it.applied.time)
    }

    fn show<R>(
        &self,
        contents: &Option<Contents<M>>,
        read: impl FnOnce(&M, &Overlay, Time) -> R,
    ) -> Result<R, RpcError> {
        let Contents { machine, state, applied } = contents.as_ref().ok_or(RpcError::NotHere)?;
        Ok(read(machine, state, self.log_time(applied.time)))
    }

    /// The time of the last command or of a later seal, but none that a power cut of the whole region could take back.
    pub fn log_time(&self, last_command: Time) -> Time {
        let [sealed, lasting, mark] = [&self.sealed_ns, &self.lasting_ns, &*self.tide_mark_ns]
            .map(|time| Time(time.load(Ordering::Acquire)));
        last_command.max(sealed).min(lasting.max(mark))
    }

    /// Raises the time that is shown. Usually nobody waits for it, and then the wake-up is skipped.
    pub fn raise_time(&self, time: Time) {
        self.time.send_if_modified(|shown| {
            *shown = shown.map(|shown| shown.max(time));
            self.time.receiver_count() > 0
        });
    }
}

/// All of a node that other threads can see without asking its driver.
pub struct Shared<M> {
    pub clock: Clock,
    /// By number, so that finding one writes to no memory that threads share.
    groups: Box<[OnceLock<Arc<Group<M>>>]>,
    pub seats: watch::Sender<Seats>,
    pub seat_table: SeatTable,
    /// By number too, and close together, since they are read all at once.
    safe_ns: Box<[AtomicU64]>,
    /// Rung whenever the safe time of any group has changed, and whenever a seal has been shown.
    pub safe_times: watch::Sender<()>,
    pub sealed: watch::Sender<()>,
    pub bulletin: Arc<ReadVoteTable>,
    /// Whether this node or a partner has a diverged replica, as of the last tick.
    pub knows_of_divergence: AtomicBool,
    /// Whether a job has waited for the disk for many seconds, as of the last tick.
    pub is_disk_hung: AtomicBool,
    pub marks: watch::Sender<Marks>,
    /// The log time up to which states may be stored (see `node/held_flush.rs`), and shown before their logs are synced.
    /// In the primary region there is no limit.
    pub tide_mark_ns: Arc<AtomicU64>,
}

impl<M> Shared<M> {
    pub fn new() -> Shared<M> {
        let last = GroupId::Shard(ShardId(ShardCount::MAX - 1)).number();
        let groups = (0..=last).map(|_| OnceLock::new()).collect();
        let safe_ns = (0..=last).map(|_| AtomicU64::new(0)).collect();
        let (seats, safe_times, sealed, bulletin, knows_of_divergence, marks) = Default::default();
        Shared {
            clock: Clock::new(),
            groups,
            seats,
            seat_table: SeatTable::new(last as usize + 1),
            safe_ns,
            safe_times,
            sealed,
            bulletin,
            knows_of_divergence,
            is_disk_hung: false.into(),
            marks,
            tide_mark_ns: Arc::new(u64::MAX.into()),
        }
    }

    pub fn safe_time(&self, group: GroupId) -> Time {
        let place = self.safe_ns.get(group.number() as usize);
        Time(place.map_or(0, |time| time.load(Ordering::Acquire)))
    }

    /// For the driver alone. Returns whether that is a change.
    pub fn set_safe_time(&self, group: GroupId, time: Time) -> bool {
        let is_change = self.safe_time(group) != time;
        self.safe_ns[group.number() as usize].store(time.0, Ordering::Release);
        is_change
    }

    pub fn group(&self, group: GroupId) -> Result<&Group<M>, RpcError> {
        let place = self.groups.get(group.number() as usize);
        place.and_then(OnceLock::get).map(Arc::as_ref).ok_or(RpcError::NotHere)
    }

    /// Whether any cluster could have such a group.
    pub fn has_place_for(&self, group: GroupId) -> bool {
        (group.number() as usize) < self.groups.len()
    }

    /// The group's place, which is blank if it is new. A place is never taken away again.
    pub fn add_group(&self, group: GroupId) -> Arc<Group<M>> {
        let blank = || {
            let (contents, sealed_ns, lasting_ns, time, is_read, is_withheld) = Default::default();
            let mut standing = Mutex::<ReadState>::default();
            standing.get_mut().presence = self.bulletin.presence.clone();
            let bulletin = self.bulletin.clone();
            let tide_mark_ns = self.tide_mark_ns.clone();
            Arc::new(Group {
                contents,
                sealed_ns,
                lasting_ns,
                tide_mark_ns,
                time,
                standing,
                bulletin,
                is_read,
                is_withheld,
            })
        };
        self.groups[group.number() as usize].get_or_init(blank).clone()
    }
}
