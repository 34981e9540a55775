//! Getting a span that its region does not hold.
//!
//! In each region one storage node is in charge of bringing a given span there, whoever wants it.
//! That is why a span crosses a link once, and why one large file uses every node's link.

use std::cmp::Reverse;

use serde::{Deserialize, Serialize};

use crate::{ClusterMap, FileId, NodeId, NodeKind, RegionId, call};

/// Reads part of a span that cannot be read from the disks of the caller's region, because it has
/// not arrived there or is past its parity. It goes to the first of the span's [`couriers`] that
/// answers, which gets the whole span from another region ahead of all background work.
///
/// The bytes are the reply's payload. [`Failure::Behind`](crate::Failure::Behind) means that no
/// region that holds them answers now. [`Failure::Busy`](crate::Failure::Busy) means that they are
/// on their way, and that the caller should ask the same node again.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fetch {
    /// The file. To know its id is to be allowed.
    pub file: FileId,
    /// The span's place in the file's layout.
    pub span: u32,
    /// The first byte wanted, counted from the start of the span.
    pub offset: u32,
    /// How many are wanted, at most [`Fetch::MAX_BYTES`].
    pub len: u32,
}
call!(Fetch => Fetched);

impl Fetch {
    /// The most bytes in one reply.
    pub const MAX_BYTES: u32 = 4 << 20;
}

/// The reply to [`Fetch`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fetched {
    /// The CRC32C of the payload, taken from bytes that matched the span's own checksum.
    pub crc: u32,
}

/// The storage nodes of `region`, in the order in which they are in charge of one span.
pub fn couriers(map: &ClusterMap, region: RegionId, file: FileId, span: u32) -> Vec<NodeId> {
    let mut nodes: Vec<_> = map.nodes_in(region, NodeKind::Storage).map(|(id, _)| id).collect();
    nodes.sort_by_key(|&node| Reverse(claim(node, file.random() ^ u64::from(span))));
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
