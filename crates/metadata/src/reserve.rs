//! Refusing what makes metadata grow before the primary's disks are full.
//!
//! A node that cannot write its disk stands still, and the voters of a set fill together. So each keeps a *reserve* for consensus,
//! removals, pruning and compaction. A voter that is down to it tells every metadata node, again and again. Once its set has
//! no majority with room, growth is refused everywhere: one write can touch any set. One full disk alone refuses nothing,
//! since the set can spare that voter. See journal/metadata-reserve.md.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::RwLock;
use serde::{Deserialize, Serialize};
use tidewater_kv::{Room, Store};
use tidewater_net::Router;
use tidewater_protocol::snapshot::SnapshotOp;
use tidewater_protocol::write::{Mutation, Op, Outcome};
use tidewater_protocol::{FsError, NodeId, NodeKind, RpcError, Time, call};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, timeout};

use crate::node::Node;

const LOOK_PERIOD: Duration = Duration::from_millis(100);

/// A report counts for this long, and a voter that has been silent for as long is not counted on. A guess.
const REPORT_LIFE: Duration = Duration::from_secs(3);

/// The reserve of a small store: a few segments of the log, a compaction, and the writes of a second. A guess.
const FLOOR_BYTES: u64 = 64 << 20;

/// A refusal is remembered for ten minutes, in some 50 bytes. On the last of the reserve, one is logged this often.
const REFUSAL_PERIOD: Duration = Duration::from_millis(10);
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(2);

/// An [`Allowance`] begins once no room has come back for this long, which is a round of pruning and a compaction.
const ALLOWANCE_AFTER: Duration = Duration::from_secs(5);

/// It has one removal for so many free bytes, some thirty times what one takes. It is bounded, since other voters may have less.
const FREE_BYTES_PER_REMOVAL: u64 = 16 << 10;
const MAX_ALLOWANCE: u64 = 16_384;

/// With less free than a segment of the log, the log has only what it holds already. Elections and reads need that, so a node
/// logs no more than so many requests, of a few hundred bytes each. A guess.
const FULL_BYTES: u64 = 8 << 20;
const REQUESTS_WHILE_FULL: u64 = 1024;

/// The least pause between compactions that are only meant to give room back. A guess.
const RECLAIM_PAUSE: Duration = Duration::from_secs(2);

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Level {
    #[default]
    Ample,
    /// Only the reserve is left.
    Short,
    /// A third of it is. Even a removal takes room until it has been pruned.
    Exhausted,
}

impl Level {
    /// A level ends with a quarter more room than it began with, so that it does not flicker.
    fn after(self, room: &Room) -> Level {
        let for_store = (room.size_bytes / 10).min(room.held_bytes / 2);
        let reserve = for_store.max(FLOOR_BYTES.min(room.size_bytes / 8));
        // A disk that is too small for a whole journal must still take some files.
        let promised = room.promised_bytes.min(room.size_bytes / 3);
        let for_compaction = room.held_bytes.min(Room::SMALL_STORE_BYTES);
        // More than one copy is no compaction's, but is kept by a reader, who may take any time.
        let returning = room.borrowed_bytes.min(for_compaction);
        let limit = |level, bytes: u64| if self >= level { bytes + bytes / 4 } else { bytes };
        match room.free_bytes.saturating_add(returning).saturating_sub(promised + for_compaction) {
            free if free < limit(Level::Exhausted, reserve / 3) => Level::Exhausted,
            free if free < limit(Level::Short, reserve) => Level::Short,
            _ => Level::Ample,
        }
    }

    /// The best level that a majority of the voters have.
    fn of_majority(mut voters: Vec<Level>) -> Level {
        voters.sort_unstable();
        voters.get(voters.len() / 2).copied().unwrap_or_default()
    }

    fn allows(self, op: &Op) -> bool {
        match op {
            Op::Lock(_) | Op::Renew(_) | Op::Release(_) | Op::CheckPath { .. } => true,
            Op::Snapshot(SnapshotOp::Publish { .. } | SnapshotOp::Delete { .. }) => true,
            Op::ChangeFileXattr { change, .. } | Op::ChangeDirXattr { change, .. }
                if change.value.is_some() =>
            {
                self == Level::Ample
            }
            Op::Remove { .. }
            | Op::RemoveDir { .. }
            | Op::Move { .. }
            | Op::ChangeFile { .. }
            | Op::ChangeDir { .. }
            | Op::ChangeFileXattr { .. }
            | Op::ChangeDirXattr { .. }
            | Op::SetQuota { .. }
            | Op::SetPolicy { .. }
            | Op::ListClaim { .. } => self < Level::Exhausted,
            _ => self == Level::Ample,
        }
    }
}

/// The removals that a node lets through on the last of the reserve. A burst of writes or another's file can get a disk
/// there before anything has been removed, and then no room would ever come back.
#[derive(Default)]
struct Allowance {
    exhausted_since: Option<Instant>,
    /// The size of the store at the last grant. There is another once it has shrunk, so a long retention gets only one.
    granted_at_bytes: Option<u64>,
    removals: u64,
}

impl Allowance {
    fn update(&mut self, level: Level, room: &Room, now: Instant) {
        if level < Level::Exhausted {
            *self = Allowance::default();
        } else if now - *self.exhausted_since.get_or_insert(now) >= ALLOWANCE_AFTER
            && self.granted_at_bytes.is_none_or(|bytes| room.held_bytes < bytes)
        {
            self.granted_at_bytes = Some(room.held_bytes);
            self.removals = MAX_ALLOWANCE.min(room.free_bytes / FREE_BYTES_PER_REMOVAL);
        }
    }

    fn take(&mut self) -> bool {
        self.removals.checked_sub(1).inspect(|&left| self.removals = left).is_some()
    }
}

/// From a voter that is down to its reserve.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct ShortOfRoom {
    own: Level,
    of_set: Level,
}
call!(ShortOfRoom => ());

/// What a node knows of the room on the primary's metadata disks.
#[derive(Default)]
pub struct Reserve {
    own: RwLock<Level>,
    reports: RwLock<BTreeMap<NodeId, (ShortOfRoom, Instant)>>,
    allowance: RwLock<Allowance>,
    refusals: Mutex<()>,
    /// While the disk is quite full, how many more requests may be logged.
    last_requests: RwLock<Option<u64>>,
}

/// Whether a request was made to fail for lack of room.
pub struct Admission {
    is_refused: bool,
}

impl Admission {
    /// Gives the true reason for a refusal.
    pub fn explain(self, mut outcome: Outcome) -> Outcome {
        if self.is_refused && outcome.value == Err(FsError::TooLate) {
            outcome.value = Err(FsError::NoSpace);
        }
        outcome
    }
}

impl Reserve {
    fn worst(&self, of: impl Fn(NodeId, ShortOfRoom) -> Option<Level>) -> Level {
        let reports = self.reports.read();
        let recent = reports.iter().filter(|(_, (_, heard))| heard.elapsed() < REPORT_LIFE);
        recent.filter_map(|(&node, &(report, _))| of(node, report)).max().unwrap_or_default()
    }

    fn level(&self) -> Level {
        self.worst(|_, report| Some(report.of_set))
    }

    pub fn refuses_growth(&self) -> bool {
        self.level() > Level::Ample
    }

    pub fn is_own_disk_short(&self) -> bool {
        *self.own.read() > Level::Ample
    }

    pub fn is_any_disk_short(&self) -> bool {
        self.worst(|_, report| Some(report.own)) > Level::Ample
    }

    /// A request may be a repeat of one that was applied, or have a copy on its way, so only its group can say no.
    /// One that there is no room for is therefore made too late, which the group answers without applying it.
    /// A move or a removal is never told "no space": it waits for room, until its client gives up.
    pub async fn admit(&self, request: &mut Mutation) -> Result<Admission, RpcError> {
        let level = self.level();
        let is_removal = matches!(request.op, Op::Remove { .. } | Op::RemoveDir { .. });
        let is_allowed = level.allows(&request.op) || (is_removal && self.allowance.write().take());
        let is_refused = !is_allowed;
        if is_refused {
            if Level::Short.allows(&request.op) {
                return Err(RpcError::Busy);
            }
            request.not_after = Time::ZERO;
            if level == Level::Exhausted {
                let turn = timeout(REFUSAL_TIMEOUT, self.refusals.lock()).await;
                let _turn = turn.map_err(|_| RpcError::Busy)?;
                sleep(REFUSAL_PERIOD).await;
            }
        }
        if level == Level::Exhausted
            && let Some(left) = &mut *self.last_requests.write()
        {
            *left = left.checked_sub(1).ok_or(RpcError::Busy)?;
        }
        Ok(Admission { is_refused })
    }

    fn handle_room(&self, room: &Room) {
        self.allowance.write().update(self.level(), room, Instant::now());
        let mut left = self.last_requests.write();
        *left = (room.free_bytes < FULL_BYTES).then_some(left.unwrap_or(REQUESTS_WHILE_FULL));
    }

    fn hear(&self, from: NodeId, report: ShortOfRoom) {
        self.reports.write().insert(from, (report, Instant::now()));
    }
}

pub fn routes(node: &Arc<Node>, router: &mut Router) {
    let node = node.clone();
    router.on_notice(move |context, report: ShortOfRoom| {
        context.role.node().into_iter().for_each(|from| node.reserve.hear(from, report));
    });
}

/// Runs on each node of the primary.
pub async fn keep(node: Arc<Node>, store: Arc<dyn Store>) {
    tokio::join!(report(&node, &*store), reclaim(&node, &store));
}

async fn report(node: &Node, store: &dyn Store) {
    while let Some(room) = store.room() {
        let before = *node.reserve.own.read();
        let own = before.after(&room);
        *node.reserve.own.write() = own;
        if own != before {
            tracing::warn!(room.free_bytes, level = ?own, "the room on the data disk has changed");
        }
        if own.max(before) > Level::Ample {
            let (report, map) = (ShortOfRoom { own, of_set: level_of_set(node, own) }, node.map());
            node.reserve.hear(node.id, report);
            let others =
                map.members().filter(|(id, it)| it.kind == NodeKind::Meta && **id != node.id);
            others.for_each(|(&id, it)| _ = node.peers.node(id, &it.address).notify(&report));
        }
        node.reserve.handle_room(&room);
        sleep(LOOK_PERIOD).await;
    }
}

/// A silent voter cannot stand in for this one, and so counts as being as short.
fn level_of_set(node: &Node, own: Level) -> Level {
    let map = node.map();
    let set = map.sets(node.primary).iter().find(|set| set.contains(&node.id));
    let level = |&id: &NodeId| match node.peer(id) {
        Ok(peer) if id != node.id && peer.silence() < REPORT_LIFE => {
            node.reserve.worst(|from, report| (from == id).then_some(report.own))
        }
        _ => own,
    };
    Level::of_majority(set.into_iter().flatten().map(level).collect())
}

/// What has been pruned keeps its room until a compaction drops it, and with no new files none would be due.
/// A voter does this even if the others have room: it would otherwise be left behind with a full disk.
async fn reclaim(node: &Node, store: &Arc<dyn Store>) {
    while store.room().is_some() {
        let (began, store) = (Instant::now(), store.clone());
        if node.reserve.is_own_disk_short()
            && let Err(fault) = node.env.blocking(move || store.compact()).await
        {
            node.stop(fault);
        }
        sleep(RECLAIM_PAUSE.max(2 * began.elapsed())).await;
    }
}

#[cfg(test)]
mod tests {
    use super::Level::{Ample, Exhausted, Short};
    use super::*;

    #[test]
    fn the_reserve_grows_with_the_store_and_not_with_what_others_have_filled() {
        // The level before, then the disk, the store, what is free and what the journal will take, in MiB.
        for (before, [size, held, free, promised], level) in [
            (Ample, [1_000_000, 850_000, 101_000, 0], Ample),
            (Ample, [1_000_000, 850_000, 99_000, 0], Short),
            (Short, [1_000_000, 850_000, 120_000, 0], Short),
            (Short, [1_000_000, 850_000, 126_000, 0], Ample),
            (Short, [1_000_000, 850_000, 33_000, 0], Exhausted),
            (Exhausted, [1_000_000, 850_000, 43_000, 0], Short),
            (Ample, [1_000_000, 10, 100, 10], Ample),
            (Ample, [1_000_000, 10, 100, 60], Short),
            (Ample, [1_000, 300, 350, 0], Short),
            (Ample, [96, 0, 70, 64], Ample),
        ] {
            let [size_bytes, held_bytes, free_bytes, promised_bytes] =
                [size, held, free, promised].map(|mib: u64| mib << 20);
            let room =
                Room { size_bytes, held_bytes, free_bytes, promised_bytes, ..Room::default() };
            assert_eq!(before.after(&room), level, "{before:?} {size} {held} {free}");
            let borrowed_bytes = held_bytes.min(Room::SMALL_STORE_BYTES);
            let compacting =
                Room { free_bytes: free_bytes - borrowed_bytes, borrowed_bytes, ..room };
            assert_eq!(before.after(&compacting), level, "a compaction changes nothing");
            let pinned = Room { free_bytes: 0, borrowed_bytes: free_bytes, ..compacting };
            assert_eq!(before.after(&pinned), Exhausted, "old tables have filled the disk");
        }
    }

    #[test]
    fn the_last_of_the_reserve_lets_removals_through_once_and_again_when_the_store_has_shrunk() {
        let (mut allowance, start) = (Allowance::default(), Instant::now());
        // The second, the level, the store and what is free in MiB, and how many removals go through.
        for (second, level, held, free, removals) in [
            (0, Exhausted, 70, 128, 0),
            (5, Exhausted, 70, 128, 8192),
            (60, Exhausted, 72, 124, 0),
            (61, Exhausted, 69, 1000, 16_384),
            (62, Short, 60, 140, 0),
            (63, Exhausted, 70, 1, 0),
            (68, Exhausted, 70, 1, 64),
        ] {
            let room = Room { held_bytes: held << 20, free_bytes: free << 20, ..Room::default() };
            allowance.update(level, &room, start + Duration::from_secs(second));
            assert_eq!((0..).take_while(|_| allowance.take()).count(), removals, "at {second} s");
        }
    }

    #[test]
    fn a_set_is_short_once_no_majority_has_room() {
        assert_eq!(Level::of_majority(vec![Short]), Short);
        assert_eq!(Level::of_majority(vec![Exhausted, Ample, Ample]), Ample);
        assert_eq!(Level::of_majority(vec![Exhausted, Ample, Short]), Short);
        assert_eq!(Level::of_majority(vec![Short, Short, Ample, Ample, Ample]), Ample);
        assert_eq!(Level::of_majority(vec![Short, Short, Ample, Ample]), Short);
    }
}
