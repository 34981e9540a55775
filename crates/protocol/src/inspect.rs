//! Reading a replica's rows as they are, to check that they fit together.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::link::{LinkId, LinkedNames};
use crate::read::Found;
use crate::{
    Access, Branch, DirId, Extent, FileId, GroupId, Layout, Name, RegionId, ShardId, Time, call,
};

/// Reads one page of the rows of a shard or of the coordinator.
///
/// The pages are no snapshot. But live rows come before ended ones, so as long as each page is read at
/// a later time than the last, a version that ends meanwhile is on at least one of them.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inspect {
    /// The group.
    pub group: GroupId,
    /// The replica's log time must be at least this.
    pub seen: Time,
    /// The `next` of the previous page, or nothing.
    pub from: Bytes,
}
call!(Inspect => Rows);

/// Asks a home which of these records and tails it lacks, or would purge because no snapshot holds them.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct FindUnheld {
    /// The home.
    pub shard: ShardId,
    /// The replica's log time must be at least this.
    pub seen: Time,
    /// No more than [`FindUnheld::MAX_IDS`].
    pub ids: Vec<FileId>,
}
call!(FindUnheld => Vec<FileId>);

impl FindUnheld {
    /// It keeps the work near that of a page of a listing.
    pub const MAX_IDS: usize = 256;
}

/// Asks a replica whether a shard's sums of usage are those of its rows. While it is counting the reply is `None`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecountUsage {
    /// The shard.
    pub shard: ShardId,
    /// The state that is counted must be of this time or later.
    pub seen: Time,
}
call!(RecountUsage => Option<bool>);

/// The reply to [`Inspect`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rows {
    /// The replica's log time.
    pub time: Time,
    /// When its oldest intent was logged, if it has any.
    pub oldest_intent: Option<Time>,
    /// The rows.
    pub rows: Vec<Row>,
    /// Where the next page begins, if there is one.
    pub next: Option<Bytes>,
}

/// One row. What is live lasts until [`Time::MAX`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the variants describe their fields")]
#[allow(clippy::large_enum_variant, reason = "most rows are entries")]
pub enum Row {
    /// A file's record, and whether the replica's region is to keep its blocks and should have them by now. If not,
    /// `elsewhere` has the regions that they should be in, unless this one has found them lost there.
    Record {
        file: FileId,
        layout: Layout,
        is_here: bool,
        elsewhere: Vec<RegionId>,
        /// Whether it will be purged with the last copy or link that shares it.
        #[serde(default, with = "crate::codec::Added::<5614>")]
        is_let_go: bool,
    },
    /// The extent of a branch of a tail that ends at that offset.
    Extent { tail: FileId, branch: Branch, end: u64, extent: Extent },
    /// A version of a directory.
    Dir { id: DirId, access: Access, since: Time, until: Time },
    /// A version of an entry, with the file that replaced it if one did.
    Entry {
        dir: DirId,
        name: Name,
        found: Found,
        until: Time,
        #[serde(default, with = "crate::codec::Added::<7204>")]
        replaced_by: Option<FileId>,
    },
    /// A file or tail whose purge is under way.
    Unrelayed(FileId),
    /// A directory as the coordinator has it, unchanged since that time.
    Link { id: DirId, parent: DirId, name: Name, access: Access, since: Time },
    /// The names of a linked file, unchanged since that time.
    HardLinks { id: LinkId, names: LinkedNames, since: Time },
}
