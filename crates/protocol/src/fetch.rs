//! Getting a span that its region does not hold.
//!
//! In each region one storage node is in charge of bringing a given span there, whoever wants it.
//! That is why a span crosses a link once, and why one large file uses every node's link.
//! Short spans go by their home shard instead: the node that hears of many at once brings them together.

use std::cmp::Reverse;

use serde::{Deserialize, Serialize};

use crate::block::{BlockId, BlockServiceError, ConfirmBlock, SpanId};
use crate::{ClusterMap, NodeId, NodeKind, RegionId, call};

/// Has a span stored on every disk of its volume in the answering node's region, from wherever it
/// can be read. Like a [`FetchBlock`](crate::block::FetchBlock), it goes to the first of the span's
/// [`couriers`] that answers. [`BlockServiceError::Pending`] means that it should be asked again, and
/// [`BlockServiceError::OutOfReach`] that the next one should.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopySpan {
    /// The span.
    pub span: SpanId,
    /// The region that its file was written in.
    pub origin: RegionId,
}
call!(CopySpan => Result<(), BlockServiceError>);

/// Asks `node` whether its disk holds a block, and perhaps has it get the block first. Any other node passes the call on
/// to that one, or says [`BlockServiceError::OutOfReach`]. [`BlockServiceError::Pending`] means that it should be asked again.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct FillBlock {
    /// The disk's node.
    pub node: NodeId,
    /// The disk, the block and the epoch.
    pub confirm: ConfirmBlock,
    /// The region that the block's file was written in, if a block that is missing is to be got from abroad.
    pub from: Option<RegionId>,
}
call!(FillBlock => Result<(), BlockServiceError>);

/// Asks a storage node how many bytes a second it has lately brought into its region.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct GetCopyRate;
call!(GetCopyRate => u64);

/// Up to this length, asking for a span costs more than moving its bytes.
pub const SHORT_SPAN_BYTES: u32 = 256 << 10;

/// The storage nodes of `region`, in the order in which they are in charge of one span.
pub fn couriers(map: &ClusterMap, region: RegionId, span: SpanId) -> Vec<NodeId> {
    let key = match span.len <= SHORT_SPAN_BYTES {
        true => span.file.home().0.into(),
        // Not the file's id, which the reader of a slice does not know.
        false => u64::from(span.volume.0) << u32::BITS | u64::from(span.crc ^ span.number),
    };
    by_claim(map, region, key)
}

/// The storage nodes of `region`, in the order in which they take a share of a crowded block's readers.
pub fn lenders(map: &ClusterMap, region: RegionId, block: BlockId) -> Vec<NodeId> {
    let place = u64::from(block.span.number) << u8::BITS | u64::from(block.index);
    by_claim(map, region, block.span.file.random() ^ place)
}

fn by_claim(map: &ClusterMap, region: RegionId, key: u64) -> Vec<NodeId> {
    let mut nodes: Vec<_> = map.nodes_in(region, NodeKind::Storage).map(|(id, _)| id).collect();
    nodes.sort_by_key(|&node| Reverse(claim(node, key)));
    nodes
}

/// How strong a claim `node` has to the piece of work called `key`. Everyone who picks the highest
/// picks the same node, and when a node comes or goes only its own share changes hands.
pub fn claim(node: NodeId, key: u64) -> u64 {
    // The finaliser of SplitMix64. It is spelled out because all versions must agree on it.
    let mix = |x: u64| {
        let x = (x ^ (x >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let x = (x ^ (x >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        x ^ (x >> 31)
    };
    mix(mix(key).wrapping_add(u64::from(node.0)))
}
