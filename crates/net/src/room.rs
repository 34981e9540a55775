//! Pools of turns or of memory, which a simulator can shrink and look into.
//!
//! A deadlock that takes a gigabyte of backlog to fill a pool takes two files if the pool holds one. And room that is never given
//! back shows at once in a count, where it would take months to stop a server.

use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::Env;

/// Anything of which work takes a part, and gives that back when it ends.
pub trait Gauge: Send + Sync + 'static {
    /// Whether nothing is taken.
    fn is_whole(&self) -> bool;
}

/// The gauges of one simulated process. With these, each of its limits may also be one or two items.
#[derive(Default)]
pub struct Gauges(Mutex<Vec<(&'static str, Weak<dyn Gauge>)>>);

impl Gauges {
    /// The number and the name of each that is not whole.
    pub fn in_use(&self) -> Vec<(usize, &'static str)> {
        let all = self.0.lock().clone().into_iter().enumerate();
        let taken = all.filter(|(_, (_, gauge))| gauge.upgrade().is_some_and(|it| !it.is_whole()));
        taken.map(|(number, (name, _))| (number, name)).collect()
    }
}

impl Env {
    /// How many items a pool, a gate or a queue is to hold in place of its usual limit. Always nothing on a real machine.
    pub fn tight_limit(&self) -> Option<usize> {
        self.gauges().and_then(|_| [Some(1), Some(2), None][self.random() as usize % 3])
    }

    /// Lets a simulator check that `gauge` is whole again once all work has ended.
    pub fn watch(&self, name: &'static str, gauge: &Arc<impl Gauge>) {
        if let Some(gauges) = self.gauges() {
            gauges.0.lock().push((name, Arc::downgrade(gauge) as _));
        }
    }

    /// A pool of `size` turns or bytes.
    pub fn room(&self, name: &'static str, size: usize) -> Room {
        let (size, largest_part) = self.tight_limit().map_or((size, size), |items| (items, 1));
        let pool = Arc::new(Permits { free: Arc::new(Semaphore::new(size)), size, largest_part });
        self.watch(name, &pool);
        Room(pool)
    }
}

/// A pool whose parts are given out in the order in which they were asked for. Cheap to clone.
#[derive(Clone)]
pub struct Room(Arc<Permits>);

struct Permits {
    free: Arc<Semaphore>,
    size: usize,
    /// Whoever asks for more gets this much, and would otherwise wait for good.
    largest_part: usize,
}

impl Room {
    /// Waits until `amount` is free, and takes it until the result is dropped.
    pub async fn take(&self, amount: usize) -> OwnedSemaphorePermit {
        let taken = self.0.free.clone().acquire_many_owned(self.part(amount)).await;
        taken.expect("it is never closed")
    }

    /// The same, if that needs no wait.
    pub fn try_take(&self, amount: usize) -> Option<OwnedSemaphorePermit> {
        self.0.free.clone().try_acquire_many_owned(self.part(amount)).ok()
    }

    /// Whether at least half of it is free.
    pub fn is_half_free(&self) -> bool {
        2 * self.0.free.available_permits() >= self.0.size
    }

    fn part(&self, amount: usize) -> u32 {
        amount.min(self.0.largest_part).try_into().unwrap_or(u32::MAX)
    }
}

impl Gauge for Permits {
    fn is_whole(&self) -> bool {
        self.free.available_permits() == self.size
    }
}
