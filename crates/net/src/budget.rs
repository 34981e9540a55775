//! Bounds on the calls and bytes that a server holds for others.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

/// Room for a number of calls and a number of bytes, within the room of a wider budget.
///
/// Checking and charging are separate steps, so that a call which is answered at once writes to no
/// counter that other threads share. Each thread can therefore overshoot by one call.
pub struct Budget {
    max_calls: usize,
    max_bytes: usize,
    calls: AtomicUsize,
    bytes: AtomicUsize,
    within: Option<Arc<Budget>>,
}

impl Budget {
    pub fn new(max_calls: usize, max_bytes: usize, within: Option<Arc<Budget>>) -> Arc<Budget> {
        Arc::new(Budget { max_calls, max_bytes, calls: 0.into(), bytes: 0.into(), within })
    }

    /// Whether another call of that size fits.
    pub fn has_room(&self, bytes: usize) -> bool {
        self.chain().all(|budget| {
            budget.calls.load(Relaxed) < budget.max_calls
                && budget.bytes.load(Relaxed) + bytes <= budget.max_bytes
        })
    }

    /// Takes room until the charge is dropped.
    pub fn charge(self: &Arc<Self>, bytes: usize) -> Charge {
        for budget in self.chain() {
            budget.calls.fetch_add(1, Relaxed);
            budget.bytes.fetch_add(bytes, Relaxed);
        }
        Charge { budget: self.clone(), bytes }
    }

    fn chain(&self) -> impl Iterator<Item = &Budget> {
        std::iter::successors(Some(self), |budget| budget.within.as_deref())
    }
}

/// One call's share of a [`Budget`].
pub struct Charge {
    budget: Arc<Budget>,
    bytes: usize,
}

impl Drop for Charge {
    fn drop(&mut self) {
        for budget in self.budget.chain() {
            budget.calls.fetch_sub(1, Relaxed);
            budget.bytes.fetch_sub(self.bytes, Relaxed);
        }
    }
}
