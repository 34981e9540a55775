//! Short calls that one storage node passes on to others of its region.
//!
//! A handshake costs a storage node several times what a short block does, and a quiet client of a large region
//! seldom meets a node twice. So such a client keeps to one node, its *relay*, which has connections to the rest.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::block::{BlockServiceError, ReadBlock, SpanId, WriterProof};
use crate::volume::{DiskAt, Epoch};
use crate::{NodeId, call};

/// The most bytes that one such call moves. Passing on more costs as much as the handshakes would.
pub const MAX_RELAYED_BYTES: usize = 256 << 10;

/// A [`WriteBlock`](crate::block::WriteBlock) of the payload to each disk of a volume of copies.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RelayCopies {
    /// The disks, in the order of their blocks.
    pub disks: [DiskAt; 3],
    /// The epoch of that list.
    pub epoch: Epoch,
    /// The span.
    pub span: SpanId,
    /// The sums of its first block.
    pub sums: Bytes,
    /// Each disk's node checks it, as if the writer had called.
    pub proof: WriterProof,
}
call!(RelayCopies => Relayed);

/// What became of a [`RelayCopies`]. Unless all copies are stored, any may be.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Relayed {
    /// Every disk has acknowledged its copy.
    Stored,
    /// This node stands still.
    Stalled(NodeId),
    /// Something else went wrong. The writer finds out what by calling the nodes itself.
    Failed,
}

/// A [`TryReadBlock`](crate::block::TryReadBlock) to that node. If it does not answer, the reply is
/// [`BlockServiceError::OutOfReach`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RelayRead(pub NodeId, pub ReadBlock);
call!(RelayRead => Result<Bytes, BlockServiceError>);
