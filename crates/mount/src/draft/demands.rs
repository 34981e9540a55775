//! What a mount's drafts have yet to save, so that a write is judged by all that needs the same room.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use quick_cache::sync::Cache;
use rangemap::RangeSet;
use tidewater_client::{Client, DirId, Quotas};
use tidewater_protocol::quota::Amount;

/// For how many directories their quotas are kept, for how long, and how long a write waits to learn them. Guesses.
const MAX_DIRECTORIES: usize = 4096;
const KEEP_QUOTAS_FOR: Duration = Duration::from_secs(10);
const PATIENCE: Duration = Duration::from_secs(1);

/// What can run out of room.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Pool {
    Region,
    /// For one user, since each user's history gives way only to that user.
    Quota(DirId, u32),
}

pub struct Demands {
    sums: Mutex<HashMap<Pool, Amount>>,
    quotas: Cache<DirId, (Instant, Arc<[DirId]>)>,
}

/// One draft's part of those.
pub struct Demand {
    all: Arc<Demands>,
    own: Vec<(Pool, Amount)>,
    /// What has been written since the last save began, and how many bytes that is.
    written: RangeSet<u64>,
    written_bytes: u64,
}

impl Demands {
    pub fn new() -> Demands {
        Demands { sums: Mutex::default(), quotas: Cache::new(MAX_DIRECTORIES) }
    }

    /// The quotas that `dir` is known to be under.
    pub async fn quotas_of(&self, client: &Client, dir: DirId) -> Arc<[DirId]> {
        if let Some((_, quotas)) =
            self.quotas.get(&dir).filter(|it| it.0.elapsed() < KEEP_QUOTAS_FOR)
        {
            return quotas;
        }
        let room = Box::pin(Quotas::of(&client.with_timeout(PATIENCE)).room(dir)).await;
        let quotas: Arc<[DirId]> = room.map(|it| it.quotas).unwrap_or_default().into();
        self.quotas.insert(dir, (Instant::now(), quotas.clone()));
        quotas
    }
}

impl Demand {
    pub fn new(all: Arc<Demands>) -> Demand {
        Demand { all, own: Vec::new(), written: RangeSet::new(), written_bytes: 0 }
    }

    /// What the other drafts need of `pool`.
    pub fn of_others(&self, pool: Pool) -> Amount {
        let own = self.own.iter().find(|it| it.0 == pool).map(|it| it.1);
        self.all.sums.lock().get(&pool).copied().unwrap_or_default().less(own.unwrap_or_default())
    }

    pub fn set(&mut self, own: Vec<(Pool, Amount)>) {
        let mut sums = self.all.sums.lock();
        for (pool, amount) in std::mem::replace(&mut self.own, own) {
            let left = sums.remove(&pool).unwrap_or_default().less(amount);
            sums.extend((left != Amount::default()).then_some((pool, left)));
        }
        for &(pool, amount) in &self.own {
            let sum = sums.entry(pool).or_default();
            *sum = sum.plus(amount);
        }
    }

    /// Its bytes have been dropped, or are being saved, so that the cluster counts them.
    pub fn clear(&mut self) {
        self.set(Vec::new());
        (self.written, self.written_bytes) = Default::default();
    }

    /// How many bytes are new once `range` is written too.
    pub fn written_with(&self, range: &Range<u64>) -> u64 {
        self.written_bytes + self.written.gaps(range).map(|it| it.end - it.start).sum::<u64>()
    }

    pub fn note_written(&mut self, range: Range<u64>) {
        self.written_bytes = self.written_with(&range);
        self.written.extend(Some(range).filter(|it| !it.is_empty()));
    }
}
