//! What storage nodes and operators say to the registry about disks.
//!
//! [`AcceptDisks`], [`Drain`], [`Succeed`] and [`ConfirmSite`] are logged, and routed like a
//! [`Mutate`](crate::write::Mutate). Any replica answers the others from what it has.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::codec::Added;
use crate::generation::Generation;
use crate::volume::{DiskAt, Epoch, Geometry, Site, Successor, Volume};
use crate::{ClusterMap, DiskId, NodeId, RegionId, Time, VolumeId, call};

/// How a cluster treats its disks, and how patient it is with writers and regions. It is part of the cluster map.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoragePolicy {
    /// How long a disk may be silent before it is rebuilt on others. It should outlast a reboot.
    pub repair_grace: Duration,
    /// How long a file may stay open before it is fenced and its blocks are erased.
    pub abandon_after: Duration,
    /// How often every block is read and checked.
    pub scrub_period: Duration,
    /// How long a region that is away may keep the others from freeing space.
    pub region_grace: Duration,
    /// Whether the disks have to seek. They then pack more blocks, and ration repair and scrub by their own time.
    /// A hosts file turns it on by default. A dev cluster has it off, since it would slow flash down (journal/seeks.md).
    #[serde(default, with = "Added::<2300>")]
    pub spinning_disks: bool,
    /// New spans up to this length are kept as three copies, which are read with one seek and not ten. They take twice
    /// the room, and bear two failures and not four. A hosts file makes it 4 MiB by default, and a dev cluster, which
    /// has no seeks to save, zero (journal/seeks.md).
    #[serde(default, with = "Added::<2301>")]
    pub copies_up_to_bytes: u64,
}

impl StoragePolicy {
    /// For a cluster in production.
    pub const DEFAULT: StoragePolicy = StoragePolicy {
        repair_grace: Duration::from_secs(15 * 60),
        abandon_after: Duration::from_secs(24 * 60 * 60),
        scrub_period: Duration::from_secs(14 * 24 * 60 * 60),
        region_grace: Duration::from_secs(7 * 24 * 60 * 60),
        spinning_disks: false,
        copies_up_to_bytes: 0,
    };

    /// For a cluster on one machine.
    pub const DEV: StoragePolicy = StoragePolicy {
        repair_grace: Duration::from_secs(10),
        abandon_after: Duration::from_secs(60 * 60),
        scrub_period: Duration::from_secs(5 * 60),
        ..StoragePolicy::DEFAULT
    };
}

/// A storage node's heartbeat, which it sends to every replica of the registry in every region.
/// None is logged, and a new leader has heard as much as the old one.
///
/// The reply is whether the replica could use it. A replica that has not said so is sent a whole one next.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Heartbeat {
    /// The node.
    pub node: NodeId,
    /// One more than that of the process's last heartbeat. The first is random.
    pub sequence: u64,
    /// Whether it reports every disk that works. If not, the same disks work as at the last heartbeat, and it has
    /// only the reports that have changed.
    pub is_whole: bool,
    /// The reports.
    pub disks: Vec<DiskReport>,
    /// Whether its operator started it with the word that any new disks of it are to be enrolled.
    pub accepts_new_disks: bool,
    /// The last tide mark of its region that this process has heard of. Metadata nodes that have all
    /// rebooted can tell by it that their disks are old.
    pub tide_mark: Time,
}
call!(Heartbeat => bool);

impl Heartbeat {
    /// How often it is sent.
    pub const PERIOD: Duration = Duration::from_millis(500);
    /// The most disks in one node.
    pub const MAX_DISKS: usize = 1024;
}

/// A notice from a replica of the registry to a storage node of its region that it does not hear.
/// The node may know only the addresses of metadata nodes that have all been replaced since.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summons(pub ClusterMap);
call!(Summons => ());

/// What a node says of one of its disks.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskReport {
    /// The disk.
    pub id: DiskId,
    /// Its size.
    pub capacity_bytes: u64,
    /// How much of that is used.
    pub used_bytes: u64,
    /// How much of what is used is in volumes of copies.
    pub copies_bytes: u64,
    /// How much of it is in long blocks of files that have not been saved, and still can be.
    pub unsaved_bytes: u64,
    /// How much of what is used is in blocks that are erased, and only kept for backups.
    pub kept_bytes: u64,
    /// For how long its node keeps erased blocks, if it does. Only the node's own file decides that.
    pub keep_erased: Option<Duration>,
    /// How much writers may still add. The rest is kept for repair.
    pub room_bytes: u64,
    /// Whether it has compared its blocks with its peers' since it booted, or was rolled back.
    pub checked: bool,
    /// Whether it has lately failed again and again to be filled as a successor.
    pub is_stalled: bool,
    /// Whether a user's write has lately waited long for it.
    pub is_slow: bool,
    /// Its generation, which is durable.
    pub generation: Generation,
    /// The longest that any of its volumes has gone without a scrub.
    pub scrub_age: Duration,
    /// How many blocks it holds that the disks which took its places lack, and could not be given. It is
    /// `None` until the disk has looked, since it booted and since anything happened that could change that.
    pub owed_blocks: Option<u32>,
    /// The [`Changes::version`] that its node had reached. That count knows of no later change to a volume.
    pub volumes_version: u64,
}

impl DiskReport {
    /// What would have to move if it were drained.
    pub fn live_bytes(&self) -> u64 {
        self.used_bytes.saturating_sub(self.kept_bytes)
    }

    /// That of a disk which holds nothing, and has just booted.
    pub fn empty(id: DiskId, capacity_bytes: u64) -> DiskReport {
        DiskReport {
            id,
            capacity_bytes,
            used_bytes: 0,
            copies_bytes: 0,
            unsaved_bytes: 0,
            kept_bytes: 0,
            keep_erased: None,
            room_bytes: capacity_bytes,
            checked: false,
            is_stalled: false,
            is_slow: false,
            generation: Generation::default(),
            scrub_age: Duration::ZERO,
            owed_blocks: None,
            volumes_version: 0,
        }
    }
}

/// Follows the table of volumes.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct VolumeChanges {
    /// The [`Changes::version`] that the caller has reached, at any replica, or zero.
    pub after: u64,
    /// Whether the caller has every volume just as it was in that version, so that edits will do.
    pub takes_edits: bool,
}
call!(VolumeChanges => Changes);

impl VolumeChanges {
    /// The most volumes or edits in a reply. If it has fewer, the caller has caught up.
    pub const LIMIT: usize = 1024;
}

/// The reply to [`VolumeChanges`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Changes {
    /// Volumes that were opened or changed, in the order of their last change.
    pub volumes: Vec<Arc<Volume>>,
    /// Instead of those, each change, if the caller takes edits and the replica still has them.
    pub edits: Vec<Arc<VolumeEdit>>,
    /// Where to go on from.
    pub version: u64,
    /// The version that the replica has reached. A volume that it has changed since `version` is left for a later reply.
    pub latest: u64,
    /// Rises when the registry may have lost changes. Versions from before then mean nothing.
    pub term_jump: u64,
    /// The storage nodes, of any region, that the replica has not heard lately.
    pub silent: Vec<NodeId>,
}

impl Changes {
    /// Whether the replica had no more.
    pub fn is_last(&self) -> bool {
        self.volumes.len() + self.edits.len() < VolumeChanges::LIMIT
    }
}

/// One change to the table of volumes. That of a repair is about a twentieth as long as its volume.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum VolumeEdit {
    /// The volume was opened, with no site yet.
    Opened(VolumeId, Geometry),
    /// Its site in one region was made or changed.
    Site(VolumeId, RegionId, SiteEdit),
}

/// How a site differs from what it was in its epoch before.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SiteEdit {
    /// That epoch, or the default if the site is new.
    pub from: Epoch,
    /// The new epoch.
    pub to: Epoch,
    /// The places that list another disk, in order.
    pub disks: Vec<(u8, DiskAt)>,
    /// All successors.
    pub successors: Vec<Successor>,
}

impl SiteEdit {
    /// The edit that makes `new` of `old`.
    pub fn between(old: Option<&Site>, new: &Site) -> SiteEdit {
        let is_new = |&(index, at): &(u8, DiskAt)| {
            old.is_none_or(|old| old.disks.get(usize::from(index)) != Some(&at))
        };
        SiteEdit {
            from: old.map_or(Epoch::default(), |old| old.epoch),
            to: new.epoch,
            disks: (0..).zip(new.disks.iter().copied()).filter(is_new).collect(),
            successors: new.successors.clone(),
        }
    }

    /// The site after the edit, unless `old` is not the one that it was made from.
    pub fn apply(&self, old: Option<&Site>) -> Option<Site> {
        let (epoch, mut disks) = old.map(|it| (it.epoch, it.disks.clone())).unwrap_or_default();
        for &(index, at) in &self.disks {
            match disks.get_mut(usize::from(index)) {
                Some(listed) => *listed = at,
                None => disks.push(at),
            }
        }
        let site = Site { epoch: self.to, disks, successors: self.successors.clone() };
        (epoch == self.from).then_some(site)
    }
}

/// Lists the disks of a region.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListDisks(pub RegionId);
call!(ListDisks => Vec<DiskStatus>);

/// Like [`ListDisks`], for a caller who is about to say that a disk can be switched off. The replica first
/// confirms that it is up to date. It also lists the disks that were given up and forgotten, if they may
/// hold what the region lacks.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConfirmDisks(pub RegionId);
call!(ConfirmDisks => Vec<DiskStatus>);

/// One disk, as one replica of the registry sees it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskStatus {
    /// The disk.
    pub at: DiskAt,
    /// Its size.
    pub capacity_bytes: u64,
    /// How much of that was used when it was last heard.
    pub used_bytes: u64,
    /// How much of what is used is in blocks that are erased, and only kept for backups.
    pub kept_bytes: u64,
    /// For how long its node keeps erased blocks, if it does. Only the node's own file decides that.
    pub keep_erased: Option<Duration>,
    /// How long it has been silent, not counting times when most of its region was.
    pub silence: Duration,
    /// Whether it is being emptied.
    pub draining: bool,
    /// How many volumes involve it. A disk that has any cannot be switched off.
    pub volumes: u32,
    /// As in its last [`DiskReport`], if it has looked since it last left a site. A disk that owes any, or
    /// of which that is not known, must not be thrown away.
    pub owed_blocks: Option<u32>,
    /// Whether it is new, and waits for [`AcceptDisks`].
    pub is_unaccepted: bool,
}

impl DiskStatus {
    /// Whether it has missed several heartbeats.
    pub fn is_silent(&self) -> bool {
        self.silence > Heartbeat::PERIOD * 4
    }
}

/// An operator's word that these disks are to be enrolled.
///
/// A node that finds an empty directory makes it a new disk, but the directory may be only a mount point
/// whose disk is not mounted. So the registry enrols a disk unasked only if it has known that disk before,
/// or if its node has never had any.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct AcceptDisks(pub Vec<DiskAt>);
call!(AcceptDisks => ());

/// Starts or stops moving all volumes off some disks. The reply says why not.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Drain {
    /// The disks.
    pub disks: Vec<DiskId>,
    /// Whether to start.
    pub draining: bool,
    /// From [`GetDrainTicket`]. If it is out of date, the call fails as expired.
    #[serde(default, with = "crate::codec::Unstored::<6451>")]
    pub ticket: Option<(u64, u64)>,
}
call!(Drain => Result<(), String>);

/// Asks the registry's leader for its term, and for how many [drains](Drain) it has logged. With those, a copy
/// of a call that was held up on its way undoes no later one.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct GetDrainTicket;
call!(GetDrainTicket => (u64, u64));

/// Says that a successor holds every block that was acknowledged before `epoch`, but for the
/// [losses](crate::losses) that have been reported, and can be listed. The reply is whether it now is.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Succeed {
    /// The volume.
    pub volume: VolumeId,
    /// The successor's region.
    pub region: RegionId,
    /// The epoch that was enforced before the blocks were listed.
    pub epoch: Epoch,
    /// The successor.
    pub disk: DiskId,
}
call!(Succeed => bool);

/// Asks the registry, in its log, whether a site is still at `epoch`. A replica may be behind.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConfirmSite {
    /// The volume.
    pub volume: VolumeId,
    /// The site's region.
    pub region: RegionId,
    /// The epoch.
    pub epoch: Epoch,
}
call!(ConfirmSite => bool);

/// Says that a disk enforces `epoch`. If the registry never got that far, it has lost writes, and no
/// block could be stored there again. So it gives the site a later epoch. The reply is whether it did.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct PassEpoch {
    /// The volume.
    pub volume: VolumeId,
    /// The site's region.
    pub region: RegionId,
    /// The epoch.
    pub epoch: Epoch,
}
call!(PassEpoch => bool);
