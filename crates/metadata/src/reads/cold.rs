//! A read of rows that are not in memory stays with the read port, which fetches them without waiting for the disk.
//!
//! A handler would cost each a task, a second decoding, two wake-ups for every fetch and a system call for its reply. So a slow
//! disk or a busy machine never sends a read there: it waits here, or is refused. The port has the disk begin a read, and takes
//! the rows in a later round. Only what it cannot get so goes to the fetcher's runners. See journal/cheap-misses.md.

use std::sync::Arc;
use std::time::Duration;

use tidewater_kv::{Miss, NotAtHand};
use tidewater_protocol::RpcError;
use tokio::time::Instant;

use crate::fetcher::{ADMISSION_TIMEOUT, BatchReceipt, Fetcher, MissBatch};
use crate::node::MAX_FETCHES_PER_READ;

/// A fetch takes the port's own thread about as long as four lookups. A guess.
const WORK_BYTES_PER_FETCH: usize = 1024;

/// The first look for a row comes this long after its read began, as a flash disk needs. After each few looks the gap grows by as much.
const LOOK_GAP: Duration = Duration::from_micros(100);
const LOOKS_PER_GAP: u32 = 4;

/// After so many looks, in 6 ms or more, a runner waits for the row. That also reports a bad sector, which a look cannot tell.
const MAX_LOOKS: u32 = 20;

/// While so many reads have outlasted their looks, the thread begins no other, since that can block once the disk's own queue is
/// full. The runners' backlog is no such sign: it also grows when they only lack a core. A guess, within a usual queue.
const MAX_OVERDUE: usize = 64;

/// The misses of one thread of the port.
pub struct ColdRows {
    fetcher: Arc<Fetcher>,
    open: Option<MissBatch>,
    /// Each overdue fetch holds a clone.
    overdue: Arc<()>,
}

/// What has been fetched for one call.
#[derive(Default)]
pub struct Fetches {
    count: usize,
    stage: Stage,
    /// See [`MAX_OVERDUE`].
    overdue: Option<Arc<()>>,
}

#[derive(Default)]
enum Stage {
    #[default]
    Over,
    /// The port is to look for the rows, no sooner than `due`.
    Looking {
        miss: Miss,
        looks: u32,
        due: Instant,
    },
    /// It needs a runner, and has waited for room `since` then.
    Unadmitted {
        miss: Miss,
        since: Instant,
    },
    WithRunner(BatchReceipt),
}

impl Fetches {
    pub fn has_begun(&self) -> bool {
        self.count > 0
    }

    /// Their work, as [`Progress::Answered`](tidewater_net::Progress::Answered) counts it.
    pub fn work_bytes(&self) -> usize {
        self.count * WORK_BYTES_PER_FETCH
    }

    /// Takes a miss, which [`ColdRows::is_fetching`] goes on with. It refuses that of a call which keeps missing, as when its rows
    /// are too large for the cache. Only a handler can read those.
    pub fn begin(&mut self, miss: Miss, now: Instant) -> bool {
        if self.count == MAX_FETCHES_PER_READ {
            return false;
        }
        (self.count, self.stage) = (self.count + 1, Stage::Looking { miss, looks: 0, due: now });
        true
    }
}

impl ColdRows {
    pub fn new(fetcher: Arc<Fetcher>) -> ColdRows {
        ColdRows { fetcher, open: None, overdue: Arc::default() }
    }

    /// Takes a call's fetch as far as it can go, and says whether the call must still wait. It fails if the disk has too much to do.
    pub fn is_fetching(&mut self, fetches: &mut Fetches, now: Instant) -> Result<bool, RpcError> {
        if let Stage::Over = fetches.stage {
            return Ok(false);
        }
        fetches.stage = match std::mem::take(&mut fetches.stage) {
            Stage::Looking { mut miss, looks, due } if due <= now => {
                let is_disk_slow = Arc::strong_count(&self.overdue) > MAX_OVERDUE;
                match if is_disk_slow { Err(NotAtHand::MustWait) } else { miss.try_fetch() } {
                    Ok(()) => Stage::Over,
                    Err(NotAtHand::Soon) if looks < MAX_LOOKS => {
                        let due = now + LOOK_GAP * (1 + looks / LOOKS_PER_GAP);
                        Stage::Looking { miss, looks: looks + 1, due }
                    }
                    Err(lack) => {
                        fetches.overdue = (lack == NotAtHand::Soon).then(|| self.overdue.clone());
                        self.give_to_runner(miss, now)
                    }
                }
            }
            Stage::Unadmitted { since, .. } if now >= since + ADMISSION_TIMEOUT => {
                return Err(RpcError::Behind);
            }
            Stage::Unadmitted { miss, since } => self.give_to_runner(miss, since),
            Stage::WithRunner(receipt) if receipt.is_over() => {
                fetches.overdue = None;
                Stage::Over
            }
            waiting => waiting,
        };
        Ok(!matches!(fetches.stage, Stage::Over))
    }

    fn give_to_runner(&mut self, miss: Miss, since: Instant) -> Stage {
        let Some(admission) = self.fetcher.try_admit() else {
            return Stage::Unadmitted { miss, since };
        };
        let batch = self.open.get_or_insert_default();
        let receipt = batch.push(miss, admission);
        if batch.is_full() {
            self.submit();
        }
        Stage::WithRunner(receipt)
    }

    /// Hands in the open batch. No read may be left waiting for it while the thread rests.
    pub fn submit(&mut self) {
        self.open.take().into_iter().for_each(|batch| self.fetcher.submit(batch));
    }
}
