//! What a backup is of, and the tables that it consists of.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewater_protocol::codec::Added;
use tidewater_protocol::policy::RegionSet;
use tidewater_protocol::snapshot::Snapshot;
use tidewater_protocol::volume::Volume;
use tidewater_protocol::{
    ClusterMap, Date, DirId, Directory, Entry, Extent, FileId, Layout, Name, RegionId, ShardId,
    SnapshotId, Time, VolumeId,
};

use crate::table::{Checksum, TableName};

/// What is decided when a backup begins. An interrupted one goes on by it.
#[derive(Clone, Serialize, Deserialize)]
pub struct Plan {
    pub(crate) id: u64,
    /// The cluster map at the instant.
    pub map: ClusterMap,
    /// The instant.
    pub instant: Time,
    /// The date of the instant.
    pub date: Date,
    /// The regions whose storage nodes all kept erased blocks from before the instant, and for how long at least.
    pub keepers: BTreeMap<RegionId, Duration>,
    /// The snapshots. In a manifest, only those that it has.
    pub snapshots: Vec<Snapshot>,
    /// The client's [`term_jump`](tidewater_client::Client::term_jump) at the instant.
    #[serde(default, with = "Added::<943>")]
    pub(crate) term_jump: u64,
}

impl Plan {
    pub(crate) fn keeper_set(&self) -> RegionSet {
        self.keepers.keys().copied().collect()
    }

    /// No block of the backup is given up before this, unless no region keeps any.
    pub fn good_until(&self) -> Option<Date> {
        let shortest = self.keepers.values().min()?.as_nanos().try_into().unwrap_or(i64::MAX);
        Some(Date(self.date.0.saturating_add(shortest)))
    }
}

/// Written last, so a backup that has one is finished.
#[derive(Serialize, Deserialize)]
pub struct Manifest {
    /// What it is of.
    pub plan: Plan,
    /// The cluster map at the end, which goes with the table of volumes.
    pub(crate) map: ClusterMap,
    pub(crate) tables: BTreeMap<String, Checksum>,
    /// The length of all tables.
    pub table_bytes: u64,
    /// How many entries the live tree has that are no directories.
    pub files: u64,
    /// How many records and tails have a [`Flaw`].
    pub(crate) flaws: u64,
    /// The snapshots that were deleted before they could be read.
    pub deleted_snapshots: Vec<Name>,
    /// Those that the cluster had lost a part of.
    pub damaged_snapshots: Vec<Name>,
    /// For each region that is no keeper, why not.
    pub other_regions: Vec<String>,
    /// The keepers that each have all of its bytes. An earlier release did not note them.
    #[serde(default, with = "Added::<941>")]
    pub(crate) whole_in: RegionSet,
}

impl Manifest {
    /// The regions of which any one is enough to get back all that it protects.
    pub fn regions(&self) -> impl Iterator<Item = RegionId> {
        let keepers = self.plan.keepers.keys().copied();
        keepers.filter(|&it| self.whole_in.contains(it) || self.plan.keepers.len() == 1)
    }

    /// Whether it protects all that the cluster had.
    pub fn is_whole(&self) -> bool {
        self.flaws == 0 && self.damaged_snapshots.is_empty()
    }
}

/// Why the backup does not protect a record or a tail.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Flaw {
    NotKept,
    Gone,
}

impl fmt::Display for Flaw {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Flaw::NotKept => {
                "no region that keeps erased blocks has all of its blocks on disks that answer"
            }
            Flaw::Gone => "it was purged, or its layout was lost, before the backup could read it",
        })
    }
}

/// A part of the metadata that has directories and entries.
#[derive(Clone, Copy)]
pub enum Tree {
    Shard(ShardId),
    Snapshot(SnapshotId),
}

impl Tree {
    fn name<K, V>(self, kind: &str) -> TableName<K, V> {
        TableName::new(&match self {
            Tree::Shard(shard) => format!("shard-{shard}.{kind}"),
            Tree::Snapshot(id) => format!("snapshot-{id}.{kind}"),
        })
    }

    pub fn dirs(self) -> TableName<DirId, Directory> {
        self.name("dirs")
    }

    pub fn entries(self) -> TableName<(DirId, Name), Entry> {
        self.name("entries")
    }
}

/// The extents of the tails of a home, by tail, by the branch that a version ends on, and by where each extent ends.
pub fn tails(home: ShardId) -> TableName<(FileId, u64, u64), Extent> {
    Tree::Shard(home).name("tails")
}

/// The layouts that no entry or extent repeats.
pub fn layouts(home: ShardId) -> TableName<FileId, Layout> {
    Tree::Shard(home).name("layouts")
}

pub fn flaws(home: ShardId) -> TableName<FileId, Flaw> {
    Tree::Shard(home).name("flaws")
}

/// The keepers that lack each record which another keeper has. Only an unfinished backup has this table.
pub fn gaps(home: ShardId) -> TableName<FileId, RegionSet> {
    Tree::Shard(home).name("gaps")
}

pub fn volumes() -> TableName<VolumeId, Volume> {
    TableName::new("volumes")
}
