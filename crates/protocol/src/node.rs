//! Calls about the cluster as a whole, which any metadata node answers.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::codec::Added;
use crate::{ClusterMap, DateOffset, GroupId, NodeId, RegionId, Serial, Time, call};

/// Asks for what a client needs to begin, or to find its way again.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hello {
    /// The version of the map that the caller has, or zero.
    pub map_version: u64,
}
call!(Hello => Welcome);

/// The reply to [`Hello`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Welcome {
    /// The map, if the node has a newer one.
    pub map: Option<ClusterMap>,
    /// The node's clock.
    pub clock: ClockReading,
    /// Outside the primary, the tide mark as the node knows it. A new client starts as if it had
    /// seen the highest of these among a majority of one replica set: that covers every write that
    /// was answered in its region before.
    pub mark: Time,
    /// The leaders that the node knows of.
    pub leaders: Vec<(GroupId, NodeId)>,
    /// It rises whenever one of the node's groups may have lost writes, as in a restore.
    pub term_jump: u64,
    /// How many of the node's replicas stand still or are far behind, as when it is cut off from their leaders.
    #[serde(default, with = "crate::codec::Added::<6000>")]
    pub lagging: u32,
}

/// Asks a node of that region for the highest [`Welcome::mark`] among a majority of its replica set, each read after the call came.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct GetSetMark(pub RegionId);
call!(GetSetMark => Time);

/// Asks a voter who leads `group`, once that is another node than `suspect`. The reply is empty if none soon does.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct AwaitLeader {
    /// The group.
    pub group: GroupId,
    /// The node that has not answered the caller's write.
    pub suspect: NodeId,
}
call!(AwaitLeader => Option<NodeId>);

/// Asks a storage node for the addresses of its region's metadata nodes.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct FindMetadata;
call!(FindMetadata => Vec<String>);

/// Asks a node for the time and the date.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadClock;
call!(ReadClock => ClockReading);

/// A node's clock, from which a client reckons cluster time and the date.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClockReading {
    /// The time. It may never have been logged, so it is not a time seen.
    pub time: Time,
    /// For how long the clock has stood still, because the node cannot hear most voters. Cluster
    /// time has gone on by that much if the node is cut off, and not at all if they are down.
    pub stopped_for: Duration,
    /// What dates the present time.
    pub offset: DateOffset,
}

/// Asks a node for the next number of its own count, by which busy clients pick different nodes.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct TakeNumber;
call!(TakeNumber => u16);

/// Asks for a time at which to read several directories as one snapshot. In the primary it covers
/// everything that was answered before the call; elsewhere it is the tide mark.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Instant {
    /// The highest time that the client has seen.
    pub seen: Time,
}
call!(Instant => Time);

/// Waits until this region shows everything that the primary had at the call, and returns that time.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct CatchUp;
call!(CatchUp => Time);

/// Asks a node how it is.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status;
call!(Status => NodeStatus);

/// The reply to [`Status`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeStatus {
    /// The node's clock, as if it had not stopped while most voters were out of its reach.
    pub clock: Time,
    /// How far that is behind the primary's, which reaches another region late.
    pub delay: Duration,
    /// The version of its map.
    pub map_version: u64,
    /// Each region's tide mark, as far as the node has heard. The primary's is the clock.
    pub marks: Vec<Time>,
    /// Outside the primary, whether it knows the tide mark and all its shards have reached that. A
    /// node of the primary always says yes, since its reads depend on a quorum instead.
    pub serves_reads: bool,
    /// Whether it would refuse a [`Vouch`] that accepts no loss.
    pub knows_of_loss: bool,
    /// Its replicas.
    pub replicas: Vec<ReplicaStatus>,
    /// The disk that they are on.
    pub disk: DataDisk,
    /// Its high-water mark.
    pub high_water: Marks,
    /// Whether it waits for the end of a change of the primary.
    #[serde(default, with = "Added::<3201>")]
    pub is_fenced: bool,
    /// Whether it has heard that another region was promoted without its own.
    #[serde(default, with = "Added::<3202>")]
    pub is_deposed: bool,
    /// Whether it is in the primary, and refuses writes since too few other regions renew its lease.
    #[serde(default, with = "Added::<5403>")]
    pub lacks_lease: bool,
    /// A lost region that has been promoted too, and for whose sake it refuses writes.
    #[serde(default, with = "Added::<5404>")]
    pub yields_to: Option<RegionId>,
}

/// What a metadata node's high-water marks say. They record how far its log had come, apart from the log.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Marks {
    /// Whether the process started without the mark that its machine keeps in memory.
    pub has_rebooted: bool,
    /// How the durable mark compared with the log when the process started.
    pub found: MarkFound,
    /// The newest setting that the node has stored.
    pub trust: Trust,
}

impl Marks {
    /// Whether the durable mark is as high as any that the node ever reported, by the operator's word.
    pub fn is_proof(&self) -> bool {
        self.trust.is_on && matches!(self.found, MarkFound::Sound | MarkFound::AheadOfLog)
    }
}

/// How a durable high-water mark compares with its node's log.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum MarkFound {
    /// The node has no `mark_dir`.
    #[default]
    NoDevice,
    /// It is gone or damaged, or was never written.
    Missing,
    /// The log has gone on without it.
    Old,
    /// They agree. Either both are current, or both went back together.
    Sound,
    /// The log lacks writes that the node has acknowledged.
    AheadOfLog,
}

/// The setting of `admin set --trust-marks`. A node must know it before any quorum exists, so it is in no
/// log: each node stores it with its marks and passes it on, and the greatest wins.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trust {
    /// Counts the changes.
    pub version: u32,
    /// The operator's word that no metadata machine is ever restored whole, so that a sound mark is proof.
    /// Any majority then serves after a power cut. It is off by default, since only the operator can know
    /// that; turn it on where machines are never rolled back to images (journal/durable-mark.md).
    pub is_on: bool,
}

impl Ord for Trust {
    /// Of two changes that raced, the one that assumes less wins.
    fn cmp(&self, other: &Trust) -> std::cmp::Ordering {
        (self.version, !self.is_on).cmp(&(other.version, !other.is_on))
    }
}

impl PartialOrd for Trust {
    fn partial_cmp(&self, other: &Trust) -> Option<std::cmp::Ordering> {
        Some(self.cmp(other))
    }
}

/// Tells a metadata node of a setting. It replies with the one that it has stored, which is no older.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SetTrust(pub Trust);
call!(SetTrust => Trust);

/// How a metadata node's data directory is.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DataDisk {
    /// Whether it has taken no write for many seconds, though it was given one.
    pub is_stalled: bool,
    /// Whether the node may soon stop for lack of room.
    pub is_nearly_full: bool,
    /// Whether the node refuses what makes metadata grow, since a replica set of the primary is down to its reserve.
    pub refuses_growth: bool,
    /// The names of the damaged logs and stores that it keeps.
    pub set_aside: Vec<String>,
}

impl NodeStatus {
    /// How far the region's tide mark is behind the present, as far as the node has heard.
    pub fn lag(&self, region: RegionId) -> Option<Duration> {
        Some((self.clock + self.delay).since(*self.marks.get(usize::from(region.0))?))
    }

    /// The groups that `map` gives to `id`, the node that said this, and that it cannot yet be relied
    /// on for: it has no replica, or one that is to vote and is unproven, or its disk is stalled.
    pub fn catching_up(&self, id: NodeId, map: &ClusterMap) -> Vec<GroupId> {
        let Some(region) = map.nodes.get(&id).map(|node| node.region) else { return Vec::new() };
        let is_sound = |replica: &ReplicaStatus| replica.proven || region != map.primary;
        let holds = |group| self.replicas.iter().any(|it| it.group == group && is_sound(it));
        let is_given = |group| map.replicas(group, region).contains(&id);
        map.shards
            .groups()
            .filter(|&group| is_given(group) && (self.disk.is_stalled || !holds(group)))
            .collect()
    }
}

/// The state of one replica.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaStatus {
    /// Of which group.
    pub group: GroupId,
    /// The leader that it knows of.
    pub leader: Option<NodeId>,
    /// Its Raft term. Of two replicas that name different leaders, the later term is right.
    pub term: u64,
    /// The voters that it knows of.
    pub voters: Vec<NodeId>,
    /// The voters that it has been out of touch with for seconds.
    pub unheard: Vec<NodeId>,
    /// Whether it is known to have forgotten nothing, or has got back all that it may have forgotten.
    pub proven: bool,
    /// Whether it knows that it has applied writes which its group has given up.
    pub diverged: bool,
    /// Its log time.
    pub time: Time,
    /// Which entries it has.
    pub log: LogSummary,
    /// The other nodes that knew of a later entry, when the node started.
    pub witnesses_ahead: Vec<NodeId>,
    /// A shard's intents, or the coordinator's transactions that are decided and not yet settled.
    pub pending: u32,
    /// When the oldest of a shard's intents was logged.
    pub oldest_intent: Option<Time>,
    /// For each region, the bytes of this shard's files that have yet to be copied there.
    pub backlog_bytes: Vec<u64>,
    /// The numbers of this shard's chores from the first that the node's region may still have to
    /// copy, up to the one that comes next.
    pub uncopied: Range<u64>,
    /// When the oldest of this shard's files was saved that the node's region has yet to copy.
    pub oldest_copy: Option<Time>,
    /// How many of this shard's files the node's region cannot copy, because no region has them.
    pub lost_files: u64,
    /// How many of this shard's files cannot be read whole, because it has lost writes.
    #[serde(default, with = "crate::codec::Added::<7202>")]
    pub broken_files: u64,
    /// Whether an operator has vouched for this shard, and the pass that gets back its lost records has yet to end.
    #[serde(default, with = "crate::codec::Added::<7203>")]
    pub is_being_mended: bool,
    /// What this shard has left to do for policies, unless none has ever reached it.
    #[serde(default, with = "crate::codec::Added::<4583>")]
    pub policy_work: Option<crate::policy::PolicyWork>,
}

/// Enough of a log to tell whether it goes with another. Each entry is named by its term and index.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogSummary {
    /// The last entry that was cut, then the first of each later term.
    pub terms: Vec<(u64, u64)>,
    /// Its last entry.
    pub last: (u64, u64),
    /// The last that it has applied.
    pub applied: (u64, u64),
    /// The first after its last term jump, which tells of lost entries even once the log is cut beyond them.
    pub term_jump: (u64, u64),
}

impl LogSummary {
    /// Whether nothing has been logged since the group began.
    pub fn is_empty(&self) -> bool {
        self.last <= (1, 1)
    }

    /// Whether the log has that entry, or may have had it before it was cut.
    pub fn may_hold(&self, (term, index): (u64, u64)) -> bool {
        match self.terms.iter().rfind(|&&(_, first)| first <= index) {
            Some(&(own_term, _)) => own_term == term && index <= self.last.1,
            None if index >= self.term_jump.1 && term < self.term_jump.0 => false,
            None => self.terms.first().is_some_and(|&(cut_term, _)| term <= cut_term),
        }
    }
}

/// Replaces the map, if this one's version is the next. It is routed like a
/// [`Mutate`](crate::write::Mutate), to the registry.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SetMap(pub ClusterMap);
call!(SetMap => Result<(), BadMap>);

/// Asks a voter of the registry for the version of the map, as of some moment after the call was made.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConfirmMap;
call!(ConfirmMap => u64);

/// Why the registry did not take a map.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum BadMap {
    /// It was made from an older map than the registry's, which has this version.
    #[error("the map has changed meanwhile, and is at version {0}")]
    Outdated(u64),
    /// It makes no sense, for this reason.
    #[error("{0}")]
    Invalid(String),
}

/// The operator's word that this node's disk is not old, so that it need not hear from voters that are
/// gone for good. If the word is wrong, saved files may be lost.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vouch {
    /// Whether the word holds even for a node that knows that it lacks writes, which are then given up.
    pub accepts_loss: bool,
}
call!(Vouch => Result<(), KnownLoss>);

/// Why a node did not take a [`Vouch`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("it knows that its disk lacks writes, which may have been confirmed")]
pub struct KnownLoss;

/// Asks a metadata node how far its replicas have come. Voters that were all restored from images agree
/// with each other, and only a node outside their set can tell them.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct AskCommitted;
call!(AskCommitted => Committed);

/// For each group, the term and index of an entry that is committed.
pub type Committed = BTreeMap<GroupId, (u64, u64)>;

/// The operator's word that the cluster is new. The node then helps to bootstrap its groups, once every
/// other node has said that it holds nothing. It forgets the word when it restarts.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bootstrap;
call!(Bootstrap => ());

/// The operator's word that this node may help to found its groups empty, whatever the other nodes say
/// or fail to say. If the groups had a past, their files are gone, and their blocks will be erased.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct FoundEmpty;
call!(FoundEmpty => ());

/// Asks a metadata node for its [`Outlook`]. The node also posts a rough one to its clients, under this method.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct GetOutlook;
call!(GetOutlook => Outlook);

/// What a node knows to stand in the way of saving a file in its region.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outlook {
    /// No longer file than this would find room.
    pub room_bytes: u64,
    /// Whether the node has lost the primary.
    pub is_cut_off: bool,
    /// Whether any directory has a quota.
    #[serde(default, with = "crate::codec::Added::<4002>")]
    pub has_quotas: bool,
}

impl Outlook {
    /// Nothing is known to.
    pub const CLEAR: Outlook =
        Outlook { room_bytes: u64::MAX, is_cut_off: false, has_quotas: false };

    /// The same with half the room, so that it stays true for a while.
    pub fn rough(self) -> Outlook {
        Outlook { room_bytes: self.room_bytes / 2, ..self }
    }
}

/// Asks a node of either kind which credentials it refuses.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListRevoked;
call!(ListRevoked => BTreeSet<Serial>);

/// An admin's signed word that a credential is revoked. Any node can pass it on, and none can make one up.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revocation {
    /// The credential.
    pub serial: Serial,
    /// The admin's certificate, in DER.
    pub signer: bytes::Bytes,
    /// The admin's signature of the cluster's id and the serial.
    pub signature: bytes::Bytes,
}

/// Gives revocations to a node of either kind. It replies once it has stored those that it accepts, with
/// the serials among them that it refuses from now on.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revoke(pub Vec<Revocation>);
call!(Revoke => BTreeSet<Serial>);

impl Revoke {
    /// The most in one call. Checking so many signatures takes some 10 ms.
    pub const MAX_RECORDS: usize = 64;
}

/// Asks a node of either kind whether it has seen the cluster in use.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct AskPast;
call!(AskPast => Past);

/// The reply to [`AskPast`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Past {
    /// It holds nothing.
    UnusedHere,
    /// It holds nothing, and has heard the same from every other node.
    UnusedEverywhere,
    /// It holds a log entry or a volume.
    Used,
}
