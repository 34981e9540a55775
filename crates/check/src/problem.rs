//! All that can be wrong.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tidewater_protocol::link::LinkId;
use tidewater_protocol::{DirId, FileId, ShardId, VolumeId};

use crate::Place;

/// One thing that is wrong. A `path` starts with an id where it does not reach the root.
#[derive(
    Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, thiserror::Error,
)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Problem {
    #[error("shard {shard} has an intent that is not being settled, so the tree cannot be checked")]
    StrandedIntent { shard: ShardId },
    #[error("{} and {} are the same entry", paths[0], paths[1])]
    ListedTwice { paths: [String; 2] },
    #[error("directory {dir} cannot be reached from the root")]
    Unreachable { dir: DirId },
    #[error("{path} leads to a directory that does not exist")]
    Dangling { path: String },
    #[error("{path} is in a directory that does not exist")]
    Orphan { path: String },
    #[error("the coordinator and the shards disagree about directory {dir}")]
    Disagreement { dir: DirId },
    #[error(
        "{path} has blocks but no record, or one that differs from its entry or is due to be purged"
    )]
    BadRecord { path: String },
    #[error("file {file} has a record, but no entry now or in the history")]
    Unlisted { file: FileId },
    #[error("some of what was appended to {path} is missing, or does not match its checksum")]
    BrokenTail { path: String },
    #[error("the appended bytes {tail} belong to no entry now or in the history")]
    UnlistedTail { tail: FileId },
    #[error("the bytes of {path} do not match their checksum")]
    Garbled { path: String },
    #[error("{path} cannot be read, since a part of its snapshot is lost")]
    BrokenSnapshot { path: String },
    #[error("{path} has been purged, or could be, although it is in a snapshot")]
    Unheld { path: String },
    #[error("{node} has applied writes that the primary has lost, so their trees differ")]
    Diverged { node: String },
    #[error("so much is missing or damaged that the rest was not visited")]
    TooMany,
    #[error("span {span} of file {file}, in volume {volume}: {damage}")]
    Span { file: FileId, span: usize, volume: VolumeId, damage: Damage },
    #[error("the list of the hard links of {path} is wrong; `touch` each of its names to mend it")]
    MiscountedLinks { path: String, link: LinkId },
    #[error("on shard {shard}, the sums that quotas go by are not those of the files")]
    MiscountedUsage { shard: ShardId },
}

/// What is wrong with a span.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, thiserror::Error,
)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Damage {
    #[error("the volume has no disks in this region")]
    NoSite,
    #[error("it has not been copied to this region, and no region in reach has it")]
    Uncopied,
    #[error("block {0} is missing")]
    Missing(usize),
    #[error("block {0} is damaged")]
    Damaged(usize),
    #[error("the disk of block {0} does not answer")]
    Silent(usize),
    #[error("its blocks do not match its checksum, or each other")]
    Inconsistent,
}

impl Damage {
    /// The index of the block that it is about, unless it is about the whole span.
    fn block(self) -> Option<usize> {
        match self {
            Damage::Missing(index) | Damage::Damaged(index) | Damage::Silent(index) => Some(index),
            Damage::NoSite | Damage::Uncopied | Damage::Inconsistent => None,
        }
    }
}

impl Problem {
    /// Whether it is of a kind that the first pass, which keeps no file's name, may only have suspected.
    pub(crate) fn follows_suspicion(&self) -> bool {
        use Problem::*;
        matches!(self, ListedTwice { .. } | Garbled { .. } | BadRecord { .. } | Unlisted { .. })
    }

    /// Whether the `first` pass found it too. A block that was wrong in both passes need not have been wrong in
    /// the same way: its disk may not have answered in one of them.
    pub(crate) fn was_among(&self, first: &BTreeSet<Problem>) -> bool {
        let &Problem::Span { file, span, volume, damage } = self else {
            return first.contains(self);
        };
        let with = |damage| Problem::Span { file, span, volume, damage };
        let mut earlier = first.range(with(Damage::NoSite)..=with(Damage::Inconsistent));
        let is_same = |other: Damage| other.block().zip(damage.block()).is_none_or(|(a, b)| a == b);
        earlier.any(|it| matches!(it, Problem::Span { damage, .. } if is_same(*damage)))
    }

    /// The file whose blocks it is about, if any.
    pub fn damaged_file(&self) -> Option<FileId> {
        match self {
            Problem::Span { file, .. } => Some(*file),
            _ => None,
        }
    }

    /// A word for scripts.
    pub fn kind(&self) -> &'static str {
        match self {
            Problem::StrandedIntent { .. } => "stranded-intent",
            Problem::ListedTwice { .. } => "listed-twice",
            Problem::Unreachable { .. } => "unreachable-directory",
            Problem::Dangling { .. } => "dangling-entry",
            Problem::Orphan { .. } => "orphan",
            Problem::Disagreement { .. } => "coordinator-disagrees",
            Problem::BadRecord { .. } => "bad-record",
            Problem::Unlisted { .. } => "unlisted-file",
            Problem::BrokenTail { .. } => "broken-tail",
            Problem::UnlistedTail { .. } => "unlisted-tail",
            Problem::BrokenSnapshot { .. } => "broken-snapshot",
            Problem::Unheld { .. } => "unheld-file",
            Problem::Diverged { .. } => "diverged-node",
            Problem::MiscountedLinks { .. } => "miscounted-links",
            Problem::MiscountedUsage { .. } => "miscounted-usage",
            Problem::TooMany => "too-many",
            Problem::Garbled { .. } => "garbled-file",
            Problem::Span { damage: Damage::NoSite | Damage::Missing(_), .. } => "missing-block",
            Problem::Span { damage: Damage::Uncopied, .. } => "unreachable-span",
            Problem::Span { damage: Damage::Damaged(_), .. } => "damaged-block",
            Problem::Span { damage: Damage::Silent(_), .. } => "unreachable-block",
            Problem::Span { damage: Damage::Inconsistent, .. } => "inconsistent-span",
        }
    }
}

/// A problem whose paths have yet to be worked out.
pub(crate) enum Flaw {
    Whole(Problem),
    At(Place, fn(String) -> Problem),
    /// Those are the same entry.
    Twice([Place; 2]),
    Miscounted(Place, LinkId),
}

impl Flaw {
    pub fn places(&self) -> &[Place] {
        match self {
            Flaw::Whole(_) => &[],
            Flaw::At(place, _) | Flaw::Miscounted(place, _) => std::slice::from_ref(place),
            Flaw::Twice(places) => places,
        }
    }

    pub fn with_paths(self, path_to: impl Fn(&Place) -> String) -> Problem {
        match self {
            Flaw::Whole(problem) => problem,
            Flaw::At(place, problem) => problem(path_to(&place)),
            Flaw::Miscounted(place, link) => {
                Problem::MiscountedLinks { path: path_to(&place), link }
            }
            Flaw::Twice(places) => {
                let mut paths = places.each_ref().map(path_to);
                paths.sort();
                Problem::ListedTwice { paths }
            }
        }
    }
}
