//! Calls by which an operator's command ends an epoch, and so changes the primary region.
//!
//! The metadata nodes agree on how the epoch ends by single-decree Paxos, with the command as the proposer:
//! [`Fence`] is its first phase, [`Propose`] its second, and [`Conclude`] tells what was chosen.
//! The crate `promotion` has the argument.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{ClusterMap, GroupId, PrimaryEpoch, RegionId, Time, call};

/// One attempt to end an epoch.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Ballot {
    /// The epoch. A node that is in another takes no part.
    pub epoch: PrimaryEpoch,
    /// Rises with each attempt.
    pub round: u32,
    /// Keeps two commands apart that began together.
    pub nonce: u64,
    /// Whether it goes on without the primary.
    pub is_promotion: bool,
}

/// Where one group's log ended in an epoch.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cut {
    /// The term and index of the last entry that is kept.
    pub last: (u64, u64),
    /// Every entry of a later epoch has at least this term, and none of this epoch has.
    pub next_term: u64,
}

/// How one epoch ended.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ending {
    /// Its primary.
    pub primary: RegionId,
    /// The regions that were declared lost.
    pub lost: Vec<RegionId>,
    /// All entries up to this log time are kept.
    pub time: Time,
    /// Every entry of a later epoch is after this time.
    pub clock: Time,
    /// For every group.
    pub cuts: BTreeMap<GroupId, Cut>,
}

/// All that a node needs to enter an epoch, from whichever earlier one its disks are in.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct EpochRecord {
    /// One for each earlier epoch, in order.
    pub endings: Vec<Ending>,
    /// The map that the epoch began with, which gives each group its first members.
    pub map: ClusterMap,
}

/// What an attempt comes to.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Resolution {
    /// The attempt.
    pub ballot: Ballot,
    /// The next epoch, or nothing if this one goes on.
    pub next: Option<EpochRecord>,
}

/// What a node has stored of the attempts to end its epoch.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Promises {
    /// It takes no part in an earlier attempt than this.
    pub promised: Ballot,
    /// The last that it has accepted.
    pub accepted: Option<Resolution>,
    /// The last attempt that is known to have let the epoch go on.
    pub cancelled: Ballot,
    /// If it is fenced, its safe time then. It helps the tide mark no further.
    pub fenced_at: Option<Time>,
    /// Whether a promotion is among the attempts that it is fenced for.
    pub is_fenced_for_promotion: bool,
}

/// How far one replica has come.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogExtent {
    /// Its Raft term.
    pub term: u64,
    /// The term and index of its last entry, which need not be committed.
    pub last: (u64, u64),
    /// Whether it has forgotten no entry, and its voters are those that the map wants.
    pub is_sure: bool,
    /// It has applied all entries up to this log time.
    pub reach: Time,
    /// The last entry that it would keep, if its log were cut at the time that was asked about.
    pub kept: (u64, u64),
    /// Whether that is a later one than it should be, because the store already has what it did.
    pub overshoots: bool,
}

/// What a metadata node says of itself to whoever would end its epoch.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standing {
    /// The newest map that it knows of its epoch.
    pub map: ClusterMap,
    /// How that epoch began, unless it is the first.
    pub record: Option<EpochRecord>,
    /// Whether it has heard that its region was declared lost.
    pub is_deposed: bool,
    /// Its part in the attempts so far.
    pub promises: Promises,
    /// Its clock.
    pub clock: Time,
    /// The tide mark, or zero if it does not know that.
    pub mark: Time,
    /// The latest time that its region is known to have shown.
    pub shown: Time,
    /// Whether all groups that it holds have leaders, and its replica of the registry has a map of this epoch.
    pub is_led: bool,
    /// Its replicas, but for those that are blank or have diverged.
    pub logs: BTreeMap<GroupId, LogExtent>,
    /// How much longer the primary may rely on a [lease](RenewPrimaryLease) that this node has granted.
    #[serde(default, with = "crate::codec::Added::<5402>")]
    pub lease_left: Duration,
    /// Whether its durable high-water mark showed, at its start, that its disk lacks writes.
    #[serde(default, with = "crate::codec::Added::<5902>")]
    pub is_behind_its_mark: bool,
}

/// Asks a metadata node where its logs would be cut at this time. It changes nothing.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct GetStanding(pub Time);
call!(GetStanding => Standing);

/// Has a node log no command for [`PauseWrites::PAUSE`], and tell writers to wait for a while longer.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct PauseWrites(pub PrimaryEpoch);
call!(PauseWrites => Standing);

impl PauseWrites {
    /// Some ten times what another region takes to catch up. The pause ends by itself, since the command may be killed.
    pub const PAUSE: Duration = Duration::from_secs(5);
}

/// Has a node promise a ballot and leave consensus, until it hears what was chosen. That outlasts a restart.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fence(pub Ballot);
call!(Fence => Standing);

/// Has a node store a resolution, unless it has promised a later ballot. The reply says whether it has.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Propose(pub Resolution);
call!(Propose => bool);

/// Tells a node that a resolution was chosen. It restarts in the next epoch, or goes on in this one.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Conclude(pub Resolution);
call!(Conclude => ());

/// A node of the primary asks another of its epoch for how long it may confirm writes. A node of another region grants
/// [`RenewPrimaryLease::TERM`], unless a promotion has fenced it. One of the primary tells what it has itself.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RenewPrimaryLease;
call!(RenewPrimaryLease => Grant);

impl RenewPrimaryLease {
    /// A cut that is a sixth shorter costs nothing, and a promotion may have to wait a tenth longer. It is a guess, and the term of a lock.
    pub const TERM: Duration = Duration::from_secs(30);
}

/// The reply to [`RenewPrimaryLease`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Grant {
    /// For so long after the call was made, which may be zero.
    For(Duration),
    /// An operator has said [`GoAlone`].
    Alone,
    /// Another region has been promoted without this one.
    Deposed,
    /// The epoch goes on, and a neighbour knows that too few regions count for a lease.
    Needless {
        /// The version of that node's map.
        map_version: u64,
    },
}

/// An operator's word that no other region is being promoted. A node of the primary then confirms writes without a
/// lease, for as long as a majority of its replica set have had this word and no renewal since.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct GoAlone;
call!(GoAlone => ());
