//! Reading a part of a record, and no more.
//!
//! A record's id opens all of its bytes, and a version that shares some of them must not open the others. So a client
//! is never told the id in an [`Extent::Slice`]. It gets an *alias*, and shows storage nodes the key of its own
//! version instead. They ask the version's home what that key opens.
//!
//! The unit is the span: parity and checksums tell of all of a span's bytes. So writers slice only between spans.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::block::{BlockId, BlockServiceError, ReportDamage, SpanId};
use crate::{DiskId, Extent, FileId, FsError, Layout, RegionId, Span, Tail, Time, call};

/// Names one slice of one version. To know it is to be allowed to read that slice.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct SliceKey {
    /// The version's tail, with its key.
    pub tail: Tail,
    /// Where the slice begins in the tail.
    pub offset: u64,
    /// The time of the answer in which the client found the version.
    pub seen: Time,
}

/// The spans of a record that one slice has.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SliceLayout {
    /// The record's id for a node, and its alias for a client.
    pub record: FileId,
    /// The region that the record was written in.
    pub origin: RegionId,
    /// The number of the first span in the record.
    pub first: u32,
    /// Where that span begins in the record.
    pub start: u64,
    /// The spans, in order.
    pub spans: Vec<Span>,
}

impl SliceLayout {
    /// The spans of `layout` that hold the bytes in `range`.
    pub fn new(record: FileId, layout: &Layout, range: Range<u64>) -> SliceLayout {
        let mut slice =
            SliceLayout { record, origin: layout.origin, first: 0, start: 0, spans: Vec::new() };
        let mut end = 0;
        for &span in &layout.spans {
            end += u64::from(span.len);
            match end <= range.start {
                true => (slice.first, slice.start) = (slice.first + 1, end),
                false => slice.spans.push(span),
            }
            if end >= range.end {
                break;
            }
        }
        slice
    }

    /// The true id of a block that a client has named, if it is a block of these spans.
    pub fn resolve(&self, BlockId { span, index }: BlockId) -> Option<BlockId> {
        let own = self.spans.get(span.number.checked_sub(self.first)? as usize)?;
        (*own == span.span())
            .then_some(BlockId { span: SpanId { file: self.record, ..span }, index })
    }
}

impl Extent {
    /// Takes out of a slice what would open the rest of its record.
    pub fn hide_record(&mut self) {
        if let Extent::Slice { id, stored, .. } = self {
            (*id, stored.layout) = (id.alias(), None);
        }
    }
}

/// Reads the layout of a slice, at the home of its tail.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct GetSlice(pub SliceKey);
call!(GetSlice => Result<SliceLayout, FsError>);

/// [`AreReplicated`](crate::upkeep::AreReplicated) for the record of a slice.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "as in AreReplicated")]
pub struct IsSliceReplicated {
    pub key: SliceKey,
    pub saved_by: Time,
    pub heard_within: Duration,
    #[serde(default, with = "crate::codec::Added::<4582>")]
    pub demand: crate::policy::Demand,
}
call!(IsSliceReplicated => bool);

/// Reads pages of a block of a slice. The reply is that of a [`ReadBlock`](crate::block::ReadBlock), with
/// checksums that are bound to the block as it was named here.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadSlice {
    /// The slice.
    pub key: SliceKey,
    /// The block, with the alias for its file.
    pub block: BlockId,
    /// Which pages.
    pub pages: Range<u32>,
    /// Where the node is to get them.
    pub source: PageSource,
}
call!(ReadSlice => Result<Bytes, BlockServiceError>);

/// Where a storage node gets pages for a reader.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum PageSource {
    /// As for a [`ReadBlock`](crate::block::ReadBlock).
    Disk(DiskId),
    /// As for a [`TryReadBlock`](crate::block::TryReadBlock).
    DiskUnlessCrowded(DiskId),
    /// As for a [`BorrowBlock`](crate::block::BorrowBlock).
    Memory,
    /// As for a [`FetchBlock`](crate::block::FetchBlock) with this origin.
    Region(RegionId),
    /// The same, unless the span is crowded there.
    RegionUnlessCrowded(RegionId),
}

/// A [`ReportDamage`] of a block of a slice.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReportSliceDamage(pub SliceKey, pub ReportDamage);
call!(ReportSliceDamage => ());
