//! A crowd's reads of rows that are not in memory stay with the read port, while other threads fetch the rows in batches.
//!
//! A handler would cost each a task, a second decoding, two wake-ups for every fetch and a system call for its reply. In a tree
//! that is much larger than memory, that was most of a node's time. A lone read still goes to its handler, which is woken when
//! the row is there and need not look for it. See journal/cold-reads.md.

use std::sync::Arc;

use tidewater_kv::Miss;

use crate::fetcher::{BatchReceipt, Fetcher, MissBatch};

/// A read that misses more often, as when its rows are evicted before it comes back, goes to its handler. A path takes two
/// fetches for each directory that is cold, and an entry one.
const MAX_FETCHES: u8 = 6;

/// A fetch takes the port's own thread about as long as two lookups. A guess.
const WORK_BYTES_PER_FETCH: usize = 512;

/// The misses of one thread of the port.
pub struct ColdRows {
    fetcher: Arc<Fetcher>,
    open: Option<MissBatch>,
}

/// What has been fetched for one call.
#[derive(Default)]
pub struct Fetches {
    count: u8,
    last: BatchReceipt,
}

impl Fetches {
    pub fn has_begun(&self) -> bool {
        self.count > 0
    }

    /// Their work, as [`Progress::Answered`](tidewater_net::Progress::Answered) counts it.
    pub fn work_bytes(&self) -> usize {
        usize::from(self.count) * WORK_BYTES_PER_FETCH
    }

    pub fn is_under_way(&self) -> bool {
        !self.last.is_over()
    }
}

impl ColdRows {
    pub fn new(fetcher: Arc<Fetcher>) -> ColdRows {
        ColdRows { fetcher, open: None }
    }

    /// Has `miss` fetched for a call, or says that its handler must do so.
    pub fn fetch(&mut self, miss: Miss, fetches: &mut Fetches) -> bool {
        if fetches.count == MAX_FETCHES {
            return false;
        }
        let Some(mut batch) = self.open.take().or_else(|| self.fetcher.begin_batch()) else {
            return false;
        };
        *fetches = Fetches { count: fetches.count + 1, last: batch.push(miss) };
        match batch.is_full() {
            true => self.fetcher.submit(batch),
            false => self.open = Some(batch),
        }
        true
    }

    /// Hands in the batch that is not full. No read may be left waiting for it while the thread rests.
    pub fn submit(&mut self) {
        self.open.take().into_iter().for_each(|batch| self.fetcher.submit(batch));
    }
}
