//! Signs of life for a caller whose pings are stuck behind its own bytes.

use tokio::time::Instant;

use crate::Frame;
use crate::link::PING_INTERVAL;

/// Less than this holds no ping up for long, so a caller who sends little gets no extra packets.
const BULK_BYTES: usize = 64 << 10;

/// Decides when a server sends a pong unasked, to say that bytes are reaching it.
pub struct Receipts {
    last: Instant,
    bytes_since: usize,
}

impl Receipts {
    pub fn new() -> Receipts {
        Receipts { last: Instant::now(), bytes_since: 0 }
    }

    /// Notes a batch that has arrived, and says whether a pong is due.
    /// An empty one is a stretch of a long frame.
    pub fn is_due(&mut self, frames: &[Frame]) -> bool {
        self.bytes_since += frames.iter().map(Frame::size_bytes).sum::<usize>();
        let is_due = frames.is_empty()
            || (self.bytes_since >= BULK_BYTES && self.last.elapsed() >= PING_INTERVAL);
        if is_due {
            *self = Receipts::new();
        }
        is_due
    }
}
