//! One page of a state machine's rows, which may run over several tables.

use bytes::Bytes;
use tidewater_protocol::Time;
use tidewater_protocol::inspect::{Row, Rows};

/// A page is closed once its rows are about this large.
const PAGE_BYTES: usize = 256 << 10;

/// A page that is being filled. Offer it the tables in the same order each time.
#[derive(Debug)]
pub struct Inspection {
    /// The stored key to resume at, until its table has been reached.
    from: Option<Bytes>,
    next: Option<Bytes>,
    bytes: usize,
    pub(crate) rows: Vec<Row>,
}

impl Inspection {
    /// Begins where the last page ended, or with nothing at the start.
    pub fn new(from: Bytes) -> Inspection {
        let from = (!from.is_empty()).then_some(from);
        Inspection { from, next: None, bytes: 0, rows: Vec::new() }
    }

    /// The page, of a replica with that log time and oldest intent.
    pub fn finish(self, time: Time, oldest_intent: Option<Time>) -> Rows {
        Rows { time, oldest_intent, rows: self.rows, next: self.next }
    }

    /// Where to read the table `tag` from, unless it belongs to an earlier or a later page.
    pub(crate) fn start_of(&mut self, tag: u8) -> Option<Bytes> {
        match self.from {
            Some(_) => self.from.take_if(|from| from[0] == tag),
            None => self.next.is_none().then(|| vec![tag].into()),
        }
    }

    /// Whether there is room for a row. If not, the next page begins with it.
    pub(crate) fn takes(&mut self, key: &Bytes, value: &Bytes) -> bool {
        self.next = (self.bytes >= PAGE_BYTES).then(|| key.clone());
        self.bytes += key.len() + value.len();
        self.next.is_none()
    }
}
