//! Bounds on the calls and bytes that a server holds for others.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use tidewater_protocol::RpcError;

use crate::Gauge;

/// Room for a number of calls and a number of bytes, within the room of a wider budget.
///
/// Checking and charging are separate steps, so that counters which threads share are written once
/// for a batch of calls, if at all. Each thread can therefore overshoot by one batch.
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

    /// Takes room for that many calls and bytes, until the charge is changed or dropped.
    pub fn charge(self: &Arc<Self>, calls: usize, bytes: usize) -> Charge {
        let mut charge = Charge { budget: self.clone(), calls: 0, bytes: 0 };
        charge.set(calls, bytes);
        charge
    }

    /// Takes room for one call of that size, if it fits.
    pub fn admit(self: &Arc<Self>, bytes: usize) -> Result<Charge, RpcError> {
        self.has_room(bytes).then(|| self.charge(1, bytes)).ok_or(RpcError::Busy)
    }

    /// Charges for `payload` until its last copy is dropped, or refuses it if it does not fit.
    pub fn hold(self: &Arc<Self>, payload: Bytes) -> Result<Bytes, RpcError> {
        // One that is no longer than a time may come with the reply to a write, which must not be refused.
        if payload.len() <= size_of::<u64>() {
            return Ok(payload);
        }
        Ok(Bytes::from_owner(Charged { _charge: self.admit(payload.len())?, payload }))
    }

    fn chain(&self) -> impl Iterator<Item = &Budget> {
        std::iter::successors(Some(self), |budget| budget.within.as_deref())
    }
}

impl Gauge for Budget {
    fn is_whole(&self) -> bool {
        self.calls.load(Relaxed) == 0 && self.bytes.load(Relaxed) == 0
    }
}

/// Room that is taken of what a server holds for a caller.
pub struct Charge {
    budget: Arc<Budget>,
    calls: usize,
    bytes: usize,
}

impl Charge {
    pub(super) fn bytes(&self) -> usize {
        self.bytes
    }

    pub(super) fn set(&mut self, calls: usize, bytes: usize) {
        if (calls, bytes) != (self.calls, self.bytes) {
            // Sums that wrap make one addition do for growing and for shrinking.
            for budget in self.budget.chain() {
                budget.calls.fetch_add(calls.wrapping_sub(self.calls), Relaxed);
                budget.bytes.fetch_add(bytes.wrapping_sub(self.bytes), Relaxed);
            }
            (self.calls, self.bytes) = (calls, bytes);
        }
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.set(0, 0);
    }
}

/// A payload that counts against a budget for as long as it exists.
struct Charged {
    payload: Bytes,
    _charge: Charge,
}

impl AsRef<[u8]> for Charged {
    fn as_ref(&self) -> &[u8] {
        &self.payload
    }
}
