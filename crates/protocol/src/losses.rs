//! What a region has lost, as the registry logs it.
//!
//! Repair does not wait for a span that it cannot rebuild. It reports the span as *lost*, and goes on. A
//! volume is reported as *suspect* if more of its disks than it has parity were lost or rolled back: a
//! span that was only on those disks has left no trace on the others, and only the records of files can
//! tell. If all of its disks were merely restarted, only the records of young files are looked at, unless old
//! ones were copied or got back lately.
//!
//! A lost span is not given up. It is tried again until it is back, or its file is purged. Once it is back its
//! volume is audited, since the disks may have lost it again before that was logged.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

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
    /// Those of the `spans` that the other regions, when last asked, said that they lack too.
    pub lost_everywhere: BTreeSet<SpanId>,
    /// Spans that came back while some of their disks were away. A disk that was only out of reach does not
    /// look for what it lacks when it returns, so their volumes are degraded until every disk has been given them.
    /// The volume is then audited from the span's file on, so one span can stand for all younger ones of its
    /// volume. Beyond [`Losses::MAX_SPANS`] one does.
    pub incomplete: BTreeSet<SpanId>,
}

/// The last report that a volume is suspect. An audit that began before it does not clear it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Suspicion {
    /// The epoch of the volume's site at the time.
    pub epoch: Epoch,
    /// When it was logged. Disks can be rolled back twice in one epoch.
    pub reported: Time,
    /// If the volume's disks were only restarted, the earliest birth of a file that they may have lost.
    pub born_from: Option<Time>,
}

impl Losses {
    /// The most spans that are named. The volumes of any more stay suspect. It keeps a call to 200 kB.
    pub const MAX_SPANS: usize = 4096;

    /// The lost spans that another region may yet give back. It may only have been out of reach.
    pub fn recoverable(&self) -> impl Iterator<Item = &SpanId> {
        self.spans.difference(&self.lost_everywhere)
    }
}

/// Reads the losses of a region, with the time that the answering replica has reached.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListLosses(pub RegionId);
call!(ListLosses => Timed<Losses>);

/// Asks, for each region, what it was once given and may no longer be able to read. The replica first
/// confirms that it is up to date.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListDoubts {
    /// A disk counts only if it has been heard within this time. A caller passes the time since it was
    /// itself called, so that no disk counts that was gone by then.
    pub heard_within: Duration,
    /// These regions have been away for so long. Each counts as it was when it was last heard.
    #[serde(default, with = "crate::codec::Added::<6803>")]
    pub away: BTreeMap<RegionId, Duration>,
    /// A volume is in doubt too unless it could bear so many more failures.
    #[serde(default, with = "crate::codec::Added::<942>")]
    pub margin: u8,
}
call!(ListDoubts => BTreeMap<RegionId, Doubts>);

/// What one region may be unable to read.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Doubts {
    /// How many volumes are suspect, or have too few disks that answer and have checked their blocks, or
    /// have a lost span that another region may yet give back.
    pub volume_count: u32,
    /// The first [`Doubts::MAX_VOLUMES`] of those.
    pub volumes: BTreeSet<VolumeId>,
    /// The files that have a lost span. Only a metadata node is told, since an id opens its file.
    pub files: BTreeSet<FileId>,
}

impl Doubts {
    /// The most volumes that are named. If there are more, every file is in doubt.
    pub const MAX_VOLUMES: usize = 16_384;

    /// Whether the region may be unable to read that file.
    pub fn cover(&self, file: FileId, layout: &Layout) -> bool {
        self.volume_count as usize > self.volumes.len()
            || self.files.contains(&file)
            || layout.spans.iter().any(|span| self.volumes.contains(&span.volume))
    }
}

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
    /// Volumes whose disks were all restarted, each with its [`Suspicion::born_from`].
    pub restarted: BTreeMap<VolumeId, Time>,
    /// A new [`Losses::lost_everywhere`].
    pub lost_everywhere: Option<BTreeSet<SpanId>>,
    /// Spans that have become [`Losses::incomplete`].
    pub incomplete: BTreeSet<SpanId>,
}
call!(ReportLosses => ());

impl ReportLosses {
    /// A report of nothing.
    pub fn new(region: RegionId) -> ReportLosses {
        let (lost, suspect, cleared, restarted, lost_everywhere, incomplete) = Default::default();
        ReportLosses { region, lost, suspect, cleared, restarted, lost_everywhere, incomplete }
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
    /// The time of a [`Task::Suspect`](crate::upkeep::Task::Suspect) that the replica must have applied, or zero.
    pub suspected: Time,
    /// The [`RecordPage::next`] of the previous page.
    pub from: Option<FileId>,
}
call!(ListRecords => RecordPage);

/// The reply to [`ListRecords`].
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordPage {
    /// The files that the answering node's region should hold: those that it wrote, or has copied.
    pub files: Vec<(FileId, Layout)>,
    /// When it last reported the copy of a file that was too old to be open, or zero. The audit after a restart
    /// would skip that file, though its blocks were new.
    pub copied_late: Time,
    /// Where the next page begins, if there is one.
    pub next: Option<FileId>,
}

/// Has a storage node go through a shard's records for some seconds, and name the spans of suspect volumes that it does
/// not find on all of their disks in its region. It changes nothing.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SiftRecords {
    /// Where to begin.
    pub records: ListRecords,
    /// The [`RecordPage::copied_late`] with which the audit of the shard began.
    pub copied_late: Time,
    /// Each suspect volume, with its [`Suspicion::born_from`].
    pub born_from: BTreeMap<VolumeId, Option<Time>>,
    /// The version of the registry's volumes that the node must have reached.
    pub volumes_version: u64,
}
call!(SiftRecords => Sifted);

/// The reply to [`SiftRecords`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sifted {
    /// The spans that need a closer look, each with the region that its file was written in.
    pub spans: Vec<(SpanId, RegionId)>,
    /// Where to go on, if there are more records.
    pub next: Option<FileId>,
}
