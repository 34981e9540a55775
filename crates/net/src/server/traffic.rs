//! How many calls a server has answered, and how long they waited.
//!
//! A connection reads the clock once for the calls that came together, and once for those that it
//! answers together. It counts those into its thread's own tallies, so no cache line is shared.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use thread_local::ThreadLocal;
use tidewater_protocol::RpcError;
use tidewater_protocol::vitals::{PortCounts, Tally};
use tokio::time::Instant;

/// The counts of one server.
pub struct Traffic {
    started: Instant,
    /// By the method's number. Only whoever adds them up ever contends for a lock.
    tallies: ThreadLocal<Mutex<Vec<Tally>>>,
    port: ThreadLocal<Mutex<PortCounts>>,
    tickets: AtomicUsize,
}

/// A call that has arrived.
#[derive(Clone, Copy)]
pub(crate) struct Arrival {
    pub id: u64,
    pub method: u8,
    pub arrived: Instant,
    /// A call that comes again as a datagram is answered again, but counted once.
    pub is_repeat: bool,
}

/// A call that has been answered, and has yet to be counted.
pub(crate) struct Answered {
    arrival: Arrival,
    has_failed: bool,
    was_busy: bool,
}

impl Answered {
    pub fn new(arrival: Arrival, failure: Option<&RpcError>) -> Answered {
        Answered {
            arrival,
            has_failed: failure.is_some(),
            was_busy: matches!(failure, Some(RpcError::Busy | RpcError::Deferred { .. })),
        }
    }
}

impl Default for Traffic {
    fn default() -> Traffic {
        let (tallies, port, tickets) = Default::default();
        Traffic { started: Instant::now(), tallies, port, tickets }
    }
}

impl Traffic {
    /// For how long it has been counting.
    pub fn uptime(&self) -> Duration {
        self.started.elapsed()
    }

    /// The calls so far, by the number of their method.
    pub fn tallies(&self) -> BTreeMap<u8, Tally> {
        let mut sums = BTreeMap::<u8, Tally>::new();
        for thread in &self.tallies {
            for (method, tally) in (0..=u8::MAX).zip(thread.lock().iter()) {
                if tally.calls() > 0 {
                    sums.entry(method).and_modify(|sum| *sum = sum.plus(tally)).or_insert(*tally);
                }
            }
        }
        sums
    }

    /// What the read port has done so far.
    pub fn port_counts(&self) -> PortCounts {
        self.port.iter().map(|thread| *thread.lock()).fold(PortCounts::default(), PortCounts::plus)
    }

    /// How many callers had tickets for datagrams, when one last asked for a ticket.
    pub fn tickets(&self) -> usize {
        self.tickets.load(Relaxed)
    }

    pub(crate) fn set_tickets(&self, count: usize) {
        self.tickets.store(count, Relaxed);
    }

    pub(crate) fn count_at_port(&self, more: PortCounts) {
        let mut own = self.port.get_or_default().lock();
        *own = own.plus(more);
    }

    /// Counts these calls as answered now, and empties the list.
    pub(crate) fn count(&self, answered: &mut Vec<Answered>) {
        if answered.is_empty() {
            return;
        }
        let (now, mut tallies) = (Instant::now(), self.tallies.get_or_default().lock());
        for Answered { arrival, has_failed, was_busy } in
            answered.drain(..).filter(|it| !it.arrival.is_repeat)
        {
            let method = usize::from(arrival.method);
            if method >= tallies.len() {
                tallies.resize(method + 1, Tally::default());
            }
            let tally = &mut tallies[method];
            tally.count((now - arrival.arrived).as_micros() as u64);
            tally.failures += u64::from(has_failed);
            tally.busy += u64::from(was_busy);
        }
    }
}
