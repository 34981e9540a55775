//! Proof that the disks were given a file's blocks.
//!
//! A shard saves whatever layout a writer sends, since it knows nothing of disks. So a span that no disk has
//! may have been lost, or may never have been written, and only the first is the cluster's trouble.
//!
//! A storage node therefore answers a writer's block with a *receipt*: a message authentication code of the
//! block's id, under a key that the registry gives to storage nodes. The layout keeps the XOR of all of them
//! (an aggregate MAC: Katz and Lindell, 2008). Nobody checks that until a span cannot be found.

use std::fmt;
use std::ops::BitXor;

use serde::{Deserialize, Serialize};

use crate::block::{BlockId, SpanId, hash};
use crate::{RegionId, codec};

/// The secret with which a cluster's storage nodes make receipts.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReceiptKey(pub [u64; 2]);

/// Says that some blocks were stored in their places. The default is for no blocks.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt(pub [u8; 8]);

impl ReceiptKey {
    /// The receipt for one block that is stored in `region`.
    pub fn for_block(self, region: RegionId, block: BlockId) -> Receipt {
        Receipt(hash(&codec::encode(&(self, region, block))).to_le_bytes())
    }

    /// The receipt for every block of `spans`.
    pub fn for_spans(self, region: RegionId, spans: &[SpanId]) -> Receipt {
        let blocks =
            spans.iter().flat_map(|span| (0..span.geometry.width()).map(|n| span.block(n)));
        blocks.fold(Receipt::default(), |all, block| all ^ self.for_block(region, block))
    }
}

impl BitXor for Receipt {
    type Output = Receipt;
    fn bitxor(self, other: Receipt) -> Receipt {
        Receipt(std::array::from_fn(|at| self.0[at] ^ other.0[at]))
    }
}

impl fmt::Debug for ReceiptKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("ReceiptKey(..)")
    }
}

#[cfg(test)]
tidewater_formats::pin!(Metadata: |samples| {
    use tidewater_formats::example;
    let receipt = ReceiptKey([1, 2]).for_block(example(), example());
    samples.text("the receipt for a block", &format!("{receipt:?}"));
});
