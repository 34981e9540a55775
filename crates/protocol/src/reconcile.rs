//! Reconciling the shards' records with their entries, after a shard may have lost writes.
//!
//! A file's record stays at its home, wherever its entry is moved. So a home that comes back from a
//! backup can lack the record of a file that another shard lists, and any shard can list a file that it
//! had handed on. `namespace/shard/reconcile.rs` has the rules.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::block::hash;
use crate::codec::{Added, Since};
use crate::{
    Branch, Contents, DirId, Extent, File, FileId, Layout, Name, ShardId, Tail, Time, call,
};

/// A file with blocks, and its layout if its entry repeats that.
pub type ListedFile = (FileId, Option<Layout>);

/// A version of a tail under its id, with the [earlier branches](crate::File::earlier_branches) that its entry knows.
pub type ListedTail = (FileId, (Tail, Vec<Branch>));

/// A joined file by its id, with the id of its tail and its [pieces](File::pieces).
pub type ListedJoin = (FileId, (FileId, Vec<Piece>));

/// The id of a joined file's tail, and the extents that it was joined from. The first extent of each record has its layout.
pub type LongJoin = (FileId, Vec<Extent>);

/// The most bytes in a [`LongJoin`]. A log entry of the coordinator has room for this beside the longest request.
pub const MAX_LONG_JOIN_BYTES: usize = 1 << 20;

/// One extent of a joined file, as its entry repeats it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Piece {
    /// When its record was [born](FileId::born). The home looks for that by these four fields, if `extent` is missing.
    pub born: Time,
    /// A hash of the record's id and the tail's.
    pub check: u64,
    /// Where in the record the extent begins, if it is a slice.
    pub start: Option<u64>,
    /// How long the extent is.
    pub len: u64,
    /// The extent itself, with the layout of its record if that is short. The earliest pieces lack it.
    #[serde(default, with = "Added::<6452>")]
    pub extent: Option<Since<1, Extent>>,
}

impl Piece {
    /// The piece that holds `extent`.
    pub fn of(extent: Since<1, Extent>) -> Piece {
        Piece { born: Time::ZERO, check: 0, start: None, len: extent.size(), extent: Some(extent) }
    }

    /// The check of any piece of `tail` that is of `record`.
    pub fn check(tail: FileId, record: FileId) -> u64 {
        hash(&[&b"piece"[..], &tail.0, &record.0].concat())
    }
}

impl File {
    /// What it was joined from, if its entry repeats that.
    pub fn listed_join(&self) -> Option<ListedJoin> {
        Some((self.id, (self.tail?.id, self.pieces.clone()?.into_inner())))
    }

    /// The id of its tail, if it has a [`LongJoin`].
    pub fn long_join(&self) -> Option<FileId> {
        self.is_long_join.and(self.tail).map(|tail| tail.id)
    }

    /// Its last whole save, if that has blocks.
    pub fn listed_whole(&self) -> Option<ListedFile> {
        let Contents::Stored(stored) = &self.contents else { return None };
        Some((self.id, stored.layout.clone()))
    }

    /// What was appended to that.
    pub fn listed_tail(&self) -> Option<ListedTail> {
        self.tail.map(|tail| (tail.id, (tail, self.earlier_branches.clone())))
    }
}

/// The version of an entry that owns a file: its directory, its name, and when it began.
pub type Owner = (DirId, Name, Time);

/// Logs a step on a shard's leader. The reply is the shard's state after it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reconcile {
    /// The shard.
    pub shard: ShardId,
    /// The step.
    pub step: Step,
}
call!(Reconcile => Progress);

/// A step of a pass. One with a time does nothing unless the shard's present pass began then.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Step {
    /// Begins a pass, in place of any other.
    Begin,
    /// These files of this home are listed. A tail that has lost extents is given as a file without a layout.
    Keep(Time, Vec<ListedFile>),
    /// Every shard has been read.
    End(Time),
    /// These records and tails of this home had these owners, at the time that the pass reads.
    Count(Time, Vec<(FileId, Option<Owner>)>),
    /// These versions of tails of this home are listed.
    KeepTails(Time, Vec<ListedTail>),
    /// These versions, if they are still live, are of files that were purged in the lost time.
    Unlist(Time, Vec<Owner>),
    /// The pass has read this shard so far.
    Bookmark(Time, Bookmark),
    /// An operator has vouched for this shard, so it may have come back from a backup. A new pass is needed.
    Vouched,
    /// This shard may have lost writes under release 0.2, whose pass overlooked owners. A new pass is needed.
    Recount(Since<1, ()>),
    /// These joined files of this home are listed.
    KeepJoins(Time, Since<1, Vec<ListedJoin>>),
}

/// How far a pass has read one shard.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bookmark {
    /// Random, and the same on all shards of one pass.
    pub pass: u64,
    /// The [`Suspects::time`] of the last page.
    pub seen: Time,
    /// Where the next page begins, unless all has been read.
    pub next: Option<Bytes>,
}

/// Asks a shard's leader how far the last pass has come, unless the shard's term has jumped since that began.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct GetBookmark {
    /// The shard.
    pub shard: ShardId,
}
call!(GetBookmark => (Progress, Option<Bookmark>));

/// Asks a home which of these records and tails it has nothing of. The reply is `None` if the pass is no
/// longer under way there.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct FindPurged {
    /// The home.
    pub shard: ShardId,
    /// When the pass began there.
    pub began: Time,
    /// The time at which they were listed.
    pub at: Time,
    /// The records and tails.
    pub ids: Vec<FileId>,
}
call!(FindPurged => Option<Vec<FileId>>);

/// Asks the leader of a shard that lists a joined file for the extents of its [`LongJoin`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct GetLongJoin {
    /// The shard.
    pub shard: ShardId,
    /// The time at which it listed the file.
    pub at: Time,
    /// The id of the file's tail.
    pub tail: FileId,
}
call!(GetLongJoin => Option<Vec<Extent>>);

/// A live version from before its shard's loss. It may have been removed and purged in the lost time.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct OldVersion {
    /// Where it is.
    pub owner: Owner,
    /// Its last whole save, if that has blocks.
    pub whole: Option<ListedFile>,
    /// What was appended to that.
    pub tail: Option<Tail>,
}

impl OldVersion {
    /// The ids by which its bytes are purged. There is at least one.
    pub fn ids(&self) -> impl Iterator<Item = FileId> {
        self.whole.iter().map(|(id, _)| *id).chain(self.tail.map(|tail| tail.id))
    }
}

/// How far a shard is with reconciling.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// Records of files that were saved after this time may be missing.
    pub lost_after: Option<Time>,
    /// The log time at which the pass that is under way began here.
    pub began: Option<Time>,
}

/// Reads a page of the files that a shard listed or could restore at some time. The reply
/// is `None` if the pass is no longer under way there.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListSuspects {
    /// The shard.
    pub shard: ShardId,
    /// When the pass began there.
    pub began: Time,
    /// The time, by which the pass had begun on every shard.
    pub at: Time,
    /// The homes that may have lost records, each with its [`Progress::lost_after`].
    pub homes: BTreeMap<ShardId, Time>,
    /// The `next` of the previous page, or nothing.
    pub from: Bytes,
    /// The `time` of the previous page, or `at`. The replica's log time must be at least this.
    pub seen: Time,
}
call!(ListSuspects => Option<Suspects>);

/// The reply to [`ListSuspects`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Suspects {
    /// The replica's log time.
    pub time: Time,
    /// The files whose records may be missing.
    pub files: Vec<ListedFile>,
    /// The tails whose last extents may be missing.
    pub tails: Vec<ListedTail>,
    /// The joined files whose first extents may be missing.
    #[serde(default, with = "Added::<5901>")]
    pub joins: Vec<ListedJoin>,
    /// Those that have a [`LongJoin`], each with the id of its tail.
    #[serde(default, with = "Added::<7201>")]
    pub long_joins: Vec<(FileId, FileId)>,
    /// The files whose records may want fewer regions than their entries do.
    #[serde(default, with = "Added::<4584>")]
    pub widenings: Vec<crate::policy::Widening>,
    /// The versions that may have been purged.
    pub old: Vec<OldVersion>,
    /// Whether the shard has logged [`Step::Vouched`] since the last pass ended.
    pub was_vouched_for: bool,
    /// The ids of the records and tails of all the files, each with its owner. That is `None` if it has
    /// been pruned, and the purge has yet to be relayed.
    pub owners: Vec<(FileId, Option<Owner>)>,
    /// Where the next page begins, if there is one.
    pub next: Option<Bytes>,
}
