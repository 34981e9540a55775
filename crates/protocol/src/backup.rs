//! The calls of a backup. Only an admin may make them, since their replies open every file.
//!
//! A replica answers for a whole shard at one instant, a page at a time. Storage nodes answer with no metadata node.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::block::{BlockId, BlockServiceError, SpanId};
use crate::losses::Doubts;
use crate::policy::RegionSet;
use crate::{
    DirId, Directory, DiskId, Entry, Extent, FileId, Layout, Name, RegionId, ShardId, Tail, Time,
    call,
};

/// Reads a page of a shard's directories as they were at an instant. The reply is `None` once that has been pruned.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScanDirs(pub Scan<DirId>);
call!(ScanDirs => Option<Scanned<DirId, Directory>>);

/// The same for their entries.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScanEntries(pub Scan<(DirId, Name)>);
call!(ScanEntries => Option<Scanned<(DirId, Name), Entry>>);

/// Which page is wanted.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scan<K> {
    /// The shard.
    pub shard: ShardId,
    /// The instant.
    pub at: Time,
    /// The [`Scanned::last`] of the previous page.
    pub after: Option<K>,
}

/// One page. It may be empty though others follow.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scanned<K, V> {
    /// The rows, in the order of their keys.
    pub rows: Vec<(K, V)>,
    /// The last key that it covers, unless it goes to the end.
    pub last: Option<K>,
}

/// Reads the extents of tails at their home. The reply has a page for each of the first few, as for a
/// [`GetExtents`](crate::read::GetExtents), and only its last page can end before its tail does. A page is empty if the
/// home lacks that part.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScanTails {
    /// The home.
    pub shard: ShardId,
    /// An instant at which they were that long.
    pub at: Time,
    /// Each with the offset to begin at.
    pub tails: Vec<(Tail, u64)>,
}
call!(ScanTails => Vec<Vec<(u64, Extent)>>);

/// Reads records at their home. The reply has the first few, and at least one, with `None` for each that is not there.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScanRecords {
    /// The home.
    pub shard: ShardId,
    /// An instant at which they were saved.
    pub at: Time,
    /// In the order of their ids, each with whether its layout is wanted.
    pub records: Vec<(FileId, bool)>,
    /// The regions that keep erased blocks, and what each may be unable to read.
    pub keepers: BTreeMap<RegionId, Doubts>,
}
call!(ScanRecords => Vec<Option<ScannedRecord>>);

/// What a home says of one record.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScannedRecord {
    /// Its layout, if that was wanted.
    pub layout: Option<Layout>,
    /// Whether one of the keepers holds all of its spans.
    pub is_kept: bool,
    /// Those that do. An earlier release does not say.
    #[serde(default, with = "crate::codec::Added::<940>")]
    pub kept_by: RegionSet,
}

/// Reads a whole block that matches its span's digest, even if it has been erased and is only kept. The reply is as to
/// a [`ReadBlock`](crate::block::ReadBlock). No other call reads a kept block.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadKeptBlock {
    /// Where.
    pub disk: DiskId,
    /// The block.
    pub block: BlockId,
}
call!(ReadKeptBlock => Result<Bytes, BlockServiceError>);

/// Asks a storage node which blocks of a span it has or keeps. The reply has the disk and the index of each.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct FindKeptBlocks(pub SpanId);
call!(FindKeptBlocks => Vec<(DiskId, u8)>);
