//! What a region has lost, as the registry logs it.
//!
//! Repair does not wait for a span that it cannot rebuild. It reports the span as *lost*, and goes on. A
//! volume is reported as *suspect* if more of its disks than it has parity were lost or rolled back: a
//! span that was only on those disks has left no trace on the others, and only the records of files can
//! tell. A lost span is not given up. It is tried again until it is back, or its file is purged.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::block::SpanId;
use crate::volume::Epoch;
use crate::{FileId, Layout, RegionId, ShardId, Time, Timed, VolumeId, call};

/// The losses of one region.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Losses {
    /// Spans of saved files that the region can read neither from its own disks nor from another region.
    pub spans: BTreeSet<SpanId>,
    /// Volumes that may have more such spans.
    pub suspect: BTreeMap<VolumeId, Suspicion>,
}

/// The last report that a volume is suspect. An audit that began before it does not clear it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Suspicion {
    /// The epoch of the volume's site at the time.
    pub epoch: Epoch,
    /// How many reports came before it. Disks can be rolled back twice in one epoch.
    pub repeats: u32,
}

impl Losses {
    /// The most spans that are named. The volumes of any more stay suspect. It keeps a call to 200 kB.
    pub const MAX_SPANS: usize = 4096;
}

/// Reads the losses of a region, with the time that the answering replica has reached.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListLosses(pub RegionId);
call!(ListLosses => Timed<Losses>);

/// Logs what a storage node has found out. It is routed like a [`Mutate`](crate::write::Mutate).
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReportLosses {
    /// The node's region.
    pub region: RegionId,
    /// Spans that are lost.
    pub lost: BTreeSet<SpanId>,
    /// Volumes that are suspect.
    pub suspect: BTreeSet<VolumeId>,
    /// What is over: spans that are back or purged, and volumes that have been compared with the records.
    pub cleared: Losses,
}
call!(ReportLosses => ());

impl ReportLosses {
    /// A report of nothing.
    pub fn new(region: RegionId) -> ReportLosses {
        let (lost, suspect, cleared) = Default::default();
        ReportLosses { region, lost, suspect, cleared }
    }

    /// Names a lost span, or if there are too many, its volume.
    pub fn add_lost(&mut self, span: SpanId) {
        if self.lost.len() < Losses::MAX_SPANS {
            self.lost.insert(span);
        } else {
            self.suspect.insert(span.volume);
        }
    }

    /// Whether it reports nothing.
    pub fn is_empty(&self) -> bool {
        *self == ReportLosses::new(self.region)
    }
}

/// Reads a page of the records of one shard.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListRecords {
    /// The shard.
    pub shard: ShardId,
    /// A time that the replica must have reached.
    pub seen: Time,
    /// The [`RecordPage::next`] of the previous page.
    pub from: Option<FileId>,
}
call!(ListRecords => RecordPage);

/// The reply to [`ListRecords`].
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordPage {
    /// The files that the answering node's region should hold: those that it wrote, or has copied.
    pub files: Vec<(FileId, Layout)>,
    /// Where the next page begins, if there is one.
    pub next: Option<FileId>,
}
