//! Volumes, and the calls that readers and writers make about them.
//!
//! Any replica of the registry answers most of these from what it has, and never waits for the primary.
//! A stale answer is harmless: a block is checksummed, and a save is refused if its writer went by an
//! old epoch. Disks refuse such a writer sooner, but one that was given up may never have been told.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::block::{FULL_BLOCK_BYTES, MIN_CODED_BLOCK_BYTES};
use crate::{DiskId, NodeId, RegionId, VolumeId, call};

/// How a span is coded into blocks. Any [`data`](Geometry::data) of them give the span back.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Geometry {
    /// Three copies, for small files.
    Copies,
    /// Reed-Solomon 4+2, for small clusters.
    Narrow,
    /// Reed-Solomon 10+4.
    Wide,
}

impl Geometry {
    /// Every geometry, the narrowest first.
    pub const ALL: [Geometry; 3] = [Geometry::Copies, Geometry::Narrow, Geometry::Wide];

    /// The geometry of a volume that is opened from format level 3 on. A registry that goes back to a backup may give a number
    /// out again while the disks with its blocks are silent, and those blocks must still fit.
    pub const fn of(volume: VolumeId) -> Geometry {
        Geometry::ALL[volume.0 as usize % Geometry::ALL.len()]
    }

    /// How many blocks hold the span's own bytes. They come first.
    pub const fn data(self) -> usize {
        match self {
            Geometry::Copies => 1,
            Geometry::Narrow => 4,
            Geometry::Wide => 10,
        }
    }

    /// How many blocks may be lost.
    pub const fn parity(self) -> usize {
        match self {
            Geometry::Copies | Geometry::Narrow => 2,
            Geometry::Wide => 4,
        }
    }

    /// How many blocks there are, each on a machine of its own.
    pub const fn width(self) -> usize {
        self.data() + self.parity()
    }
}

impl fmt::Display for Geometry {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}+{}", self.data(), self.parity())
    }
}

/// The version of one [`Site`]. It starts at 1, and rises whenever the site's disks change.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Epoch(pub u32);

impl Epoch {
    /// Passes every disk's check. For a block that is put back where it belongs under any epoch.
    pub const ANY: Epoch = Epoch(u32::MAX);

    /// The epoch after this one.
    pub fn next(self) -> Epoch {
        Epoch(self.0 + 1)
    }
}

/// A disk, and the node through which it is reached.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct DiskAt {
    /// The node.
    pub node: NodeId,
    /// The disk.
    pub disk: DiskId,
}

/// An ordered list of disks in each region. A span names its volume, and nothing else about where
/// it is, so blocks can be moved without touching any file.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Volume {
    /// Its id. Ids count up from zero without gaps, and a volume is never removed.
    pub id: VolumeId,
    /// How its spans are coded, which never changes.
    pub geometry: Geometry,
    /// Its disks. A region that is cut off or short of machines gets its site later.
    pub sites: BTreeMap<RegionId, Site>,
}

impl Volume {
    /// The volume with its site in `region` only, if it has one.
    pub fn seen_from(&self, region: RegionId) -> Volume {
        let site = self.sites.get(&region).map(|site| (region, site.clone()));
        Volume { id: self.id, geometry: self.geometry, sites: site.into_iter().collect() }
    }
}

/// The disks of one volume in one region, all on different machines unless an operator has moved some.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Site {
    /// All blocks of a span must be acknowledged under one epoch.
    pub epoch: Epoch,
    /// Block `i` of every span is on `disks[i]`.
    pub disks: Vec<DiskAt>,
    /// The disks that are being filled to take the place of some of those. Readers can ignore them,
    /// and so can writers, who are never given a site that has any.
    pub successors: Vec<Successor>,
}

/// A disk that will be listed in place of another once it holds all of that one's blocks.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Successor {
    /// The place in [`Site::disks`].
    pub index: u8,
    /// The disk.
    pub at: DiskAt,
    /// The epoch in which it became one. Whatever is stored under that or a later one reaches it.
    pub since: Epoch,
    /// Whether the disk that it replaces is given up for dead, and not merely relieved.
    pub rebuilds: bool,
}

impl Site {
    /// Every disk that should hold a block of each span, successors too, with that block's index.
    pub fn holders(&self) -> impl Iterator<Item = (usize, DiskAt)> + Clone {
        let successors = self.successors.iter().map(|next| (usize::from(next.index), next.at));
        self.disks.iter().copied().enumerate().chain(successors)
    }

    /// The successor to the disk at `index`.
    pub fn successor(&self, index: usize) -> Option<&Successor> {
        self.successors.iter().find(|next| usize::from(next.index) == index)
    }

    /// Whether `disk` should hold the blocks with that `index`.
    pub fn places(&self, disk: DiskId, index: u8) -> bool {
        self.holders().any(|(place, at)| (place, at.disk) == (index.into(), disk))
    }

    /// The pairs of disks that hold different blocks of a span, and yet are in one machine.
    pub fn colocated(&self) -> impl Iterator<Item = [(usize, DiskAt); 2]> {
        let with_earlier = move |(n, a)| self.holders().take(n).map(move |b| [b, a]);
        let pairs = self.holders().enumerate().flat_map(with_earlier);
        pairs.filter(|[(i, a), (j, b)]| i != j && a.node == b.node)
    }

    /// Whether `disk` is listed, or is a successor.
    pub fn involves(&self, disk: DiskId) -> bool {
        self.holders().any(|(_, at)| at.disk == disk)
    }
}

/// Reads one volume, with its site in `region` only. The reply is `None` if the volume has not reached the node yet.
///
/// Storage nodes answer it too, from their mirrors of the table. A mirror may be far behind, so its answer is good
/// only for an attempt to read: the span's digest tells whether that succeeded.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct GetVolume {
    /// The region.
    pub region: RegionId,
    /// The volume.
    pub id: VolumeId,
}
call!(GetVolume => Option<Volume>);

/// Reads the volumes whose ids share a page with `around`, with their sites in `region` only.
/// One that is missing from the reply has no disks in any region, as far as this replica knows.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct GetVolumes {
    /// The region.
    pub region: RegionId,
    /// Any volume on the page.
    pub around: VolumeId,
}
call!(GetVolumes => Vec<Volume>);

impl GetVolumes {
    /// Page `n` holds the ids from `n` times this.
    pub const PAGE: u32 = 256;
}

/// Asks which of some volumes have no site in `region` with the epoch that the caller knows.
/// [`Epoch::ANY`] matches any site. The replica first confirms that it is up to date.
///
/// The reply has at most [`GetVolumes::PAGE`] of them, each with its site if it has one.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChangedSites {
    /// The region.
    pub region: RegionId,
    /// The volumes, and their epochs.
    pub known: BTreeMap<VolumeId, Epoch>,
}
call!(ChangedSites => BTreeMap<VolumeId, Option<Site>>);

/// Asks for a random sample of the volumes that a writer in `region` can use now: those whose
/// disks there all answer and have room. A writer keeps it for some seconds, for all its files.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct OpenVolumes {
    /// The region.
    pub region: RegionId,
    /// Nodes that have just failed the writer. The registry takes a moment longer to notice.
    pub avoid_nodes: Vec<NodeId>,
    /// Disks that have just failed it, or were full.
    pub avoid_disks: Vec<DiskId>,
}
call!(OpenVolumes => Opening);

impl OpenVolumes {
    /// The most volumes of each geometry in a reply.
    pub const SAMPLE: usize = 128;
    /// The most nodes, and the most disks, that can be avoided. Further ones are ignored.
    pub const MAX_AVOIDED: usize = 256;
}

/// The reply to [`OpenVolumes`]. Each volume has its site in the writer's region only.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Opening {
    /// Volumes of [`Geometry::Copies`].
    pub copies: Vec<Volume>,
    /// Volumes of the widest code that has any open. With too few machines alive for any code there
    /// are none, and large files go into copies too.
    pub coded: Vec<Volume>,
    /// Whether a list is empty because the region is short of room. Otherwise it is worth asking again soon.
    pub full: bool,
    /// The longest span that each volume has room for, if it has no room for the longest there can be.
    pub room_bytes: BTreeMap<VolumeId, u32>,
}

impl Opening {
    /// The volumes that a span of `len` bytes should go to, or with `None` one as long as suits the volume.
    pub fn volumes_for(&self, len: Option<usize>) -> Vec<&Volume> {
        let fits = |volume: &&Volume| self.room_in(volume) >= len.unwrap_or(0);
        let [copies, coded] =
            [&self.copies, &self.coded].map(|all| all.iter().filter(fits).collect::<Vec<_>>());
        let is_short_for =
            |code: Geometry| len.is_some_and(|len| len < code.data() * MIN_CODED_BLOCK_BYTES);
        match coded.first() {
            Some(first) if is_short_for(first.geometry) && !copies.is_empty() => copies,
            // Copies take twice the room, which is no answer to having too little.
            None if !self.full || is_short_for(Geometry::Narrow) => copies,
            _ => coded,
        }
    }

    /// The same, but while there is room, a span of up to `copies_up_to_bytes` goes where the shortest would.
    /// A full span is no short end of a file, so the `number` spans before it count too.
    pub fn preferred_volumes_for(
        &self,
        len: Option<usize>,
        number: u32,
        copies_up_to_bytes: u64,
    ) -> Vec<&Volume> {
        let is_full =
            |len| self.coded.first().is_some_and(|it| len >= it.geometry.data() * FULL_BLOCK_BYTES);
        let spans = |len| if is_full(len) { u64::from(number) + 1 } else { 1 };
        let saves_seeks = len.is_some_and(|len| spans(len) * len as u64 <= copies_up_to_bytes);
        self.volumes_for(if saves_seeks && !self.lacks_room() { Some(1) } else { len })
    }

    /// The longest span for which [`Opening::volumes_for`] finds a volume.
    pub fn longest_span_bytes(&self) -> usize {
        let limits = self.copies.iter().chain(&self.coded).map(|volume| self.room_in(volume));
        let limits = limits.chain([Geometry::Narrow.data() * MIN_CODED_BLOCK_BYTES - 1]);
        limits.filter(|&len| !self.volumes_for(Some(len)).is_empty()).max().unwrap_or(0)
    }

    /// Whether a span that finds no volume lacks room, and not machines that may be back in a moment.
    pub fn lacks_room(&self) -> bool {
        self.full || !self.room_bytes.is_empty()
    }

    fn room_in(&self, volume: &Volume) -> usize {
        self.room_bytes.get(&volume.id).map_or(usize::MAX, |&bytes| bytes as usize)
    }
}

/// Asks how the storage of each region is. The reply has one element for each region.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Health;
call!(Health => Vec<RegionHealth>);

/// Like [`Health`] of one region, for a caller that has just asked the storage nodes itself. Each replica
/// takes up to two seconds to miss a disk, and no two at the same moment.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProbedHealth {
    /// The region.
    pub region: RegionId,
    /// What the caller found.
    pub probe: Probe,
}
call!(ProbedHealth => RegionHealth);

/// For some storage nodes, the disks that were found to work. A node that did not answer has none.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Probe(pub BTreeMap<NodeId, BTreeSet<DiskId>>);

impl Probe {
    /// Whether the disk was looked for, and not found.
    pub fn misses(&self, at: DiskAt) -> bool {
        self.0.get(&at.node).is_some_and(|disks| !disks.contains(&at.disk))
    }
}

/// The storage of one region, as one replica of the registry sees it.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RegionHealth {
    /// Whether every storage node has been heard, and has its share of volumes: files can be written.
    pub ready: bool,
    /// How many disks answer.
    pub disks: u32,
    /// Their size, parity included.
    pub capacity_bytes: u64,
    /// How much of that is used.
    pub used_bytes: u64,
    /// How much of that is taken by uploads that have not been saved: those under way, and those of killed writers.
    pub unsaved_bytes: u64,
    /// How much of what is used is in blocks that are erased, and only kept for backups.
    pub kept_bytes: u64,
    /// How many bytes of large files fit in what is left.
    pub available_bytes: u64,
    /// How many volumes have a site here.
    pub volumes: u32,
    /// How many of those list a disk that is silent, or has not checked its blocks since it booted or
    /// was rolled back, or was carried to the machine of another of the volume's disks. A volume whose
    /// disks were all restarted counts until its young files have been looked for.
    pub degraded_volumes: u32,
    /// How many of the degraded ones have lost as many disks as they can bear, or more.
    pub endangered_volumes: u32,
    /// How many of those have lost more, and cannot be read from this region's disks.
    pub unreadable_volumes: u32,
    /// How many have more disks in one rack than they can lose.
    pub exposed_volumes: u32,
    /// If there are any such, the widest geometry in use that the region has too few racks for.
    pub lacks_racks_for: Option<Geometry>,
    /// How many have a successor being filled: for repair, rebalancing or draining.
    pub moving_volumes: u32,
    /// How many spans of saved files are known to be unreadable, here and from any other region.
    pub lost_spans: u32,
    /// How many volumes may have more such spans, and have yet to be compared with the records of files.
    pub suspect_volumes: u32,
    /// How many of the lost spans another region may yet give back.
    pub recoverable_spans: u32,
    /// The longest that any disk that answers has gone without a scrub of one of its volumes.
    pub scrub_age: Duration,
}
