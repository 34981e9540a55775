//! Which blocks are in such demand that this node's link should not carry them alone.

use std::time::Duration;

use tidewater_protocol::HashMap;
use tidewater_protocol::block::BlockId;
use tokio::time::Instant;

/// What has been asked of a block counts half as much after each such period.
const HALF_LIFE: Duration = Duration::from_millis(500);

/// A block is crowded beyond this much. In a steady stream that is some 40 MB/s, a fifth of a slow link.
const CROWDED_BYTES: u64 = 32 << 20;

/// A lender has to read the block once, so it gets a share of several times that. Small shares are better
/// than large ones: the lenders of different blocks overlap, and the busiest sets the pace.
const READS_IN_A_SHARE: u64 = 3;
const MIN_SHARE_BYTES: u64 = 512 << 10;

/// Less than this is forgotten.
const FORGOTTEN_BYTES: u64 = 1 << 20;

/// Further blocks go uncounted until the period is over.
const MAX_COUNTED: usize = 65_536;

/// How much has lately been asked of each block, or of each span.
#[derive(Default)]
pub struct Crowds {
    asked_bytes: HashMap<BlockId, u64>,
    halved: Option<Instant>,
}

impl Crowds {
    /// Counts a read. If its block is crowded, returns how many nodes should share its readers.
    pub fn count(&mut self, block: BlockId, bytes: usize, now: Instant) -> Option<u8> {
        let asked = self.add(block, bytes, now)?;
        (asked > CROWDED_BYTES).then(|| lenders_for(asked, block))
    }

    /// The same for a node that serves all blocks of the span. It takes more than one reader of all of it to be a crowd.
    pub fn count_in_span(&mut self, block: BlockId, bytes: usize, now: Instant) -> Option<u8> {
        let (asked, span) = (self.add(block.span.block(0), bytes, now)?, block.span);
        let is_crowded = asked > CROWDED_BYTES.max(2 * u64::from(span.len));
        is_crowded.then(|| lenders_for(asked / span.geometry.data() as u64, block))
    }

    fn add(&mut self, block: BlockId, bytes: usize, now: Instant) -> Option<u64> {
        let periods = (now - *self.halved.get_or_insert(now)).div_duration_f32(HALF_LIFE) as u32;
        if periods > 0 {
            self.halved = Some(now);
            self.asked_bytes.retain(|_, asked| {
                *asked = asked.unbounded_shr(periods);
                *asked >= FORGOTTEN_BYTES
            });
        }
        if self.asked_bytes.len() < MAX_COUNTED {
            self.asked_bytes.entry(block).or_default();
        }
        let asked = self.asked_bytes.get_mut(&block)?;
        *asked += bytes as u64;
        Some(*asked)
    }
}

fn lenders_for(asked_bytes: u64, block: BlockId) -> u8 {
    let share = MIN_SHARE_BYTES.max(READS_IN_A_SHARE * block.span.block_bytes() as u64);
    asked_bytes.div_ceil(share).try_into().unwrap_or(u8::MAX)
}
