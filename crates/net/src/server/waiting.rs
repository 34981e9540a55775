//! The calls of one connection, or of the write port, whose handlers are waiting.
//!
//! `FuturesUnordered` would do, but it allocates for each call, and it wakes its own task whenever it
//! has polled all that it holds. With one call on a connection that is each time, and wakes another core.

use std::collections::VecDeque;
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};

use futures::FutureExt;
use parking_lot::Mutex;
use tokio::task::unconstrained;

use super::router::{Handled, Handling};
use super::traffic::Arrival;

/// The slots that a burst has left behind are given up beyond this many.
const IDLE_SLOTS: usize = 256;

/// `A` says whose call each is.
pub struct Waiting<A = Arrival> {
    slots: Vec<Slot<A>>,
    free: Vec<usize>,
    bytes: usize,
    woken: Arc<Mutex<Woken>>,
    /// Slots that have been taken over from `woken`, to be polled in turn.
    due: VecDeque<usize>,
}

/// A call, its size, and its running handler.
pub struct Started<A> {
    pub arrival: A,
    pub bytes: usize,
    pub handling: Handling,
}

/// Later calls use the same waker. A wake that was meant for an earlier one only costs a poll.
struct Slot<A> {
    call: Option<Started<A>>,
    waker: Waker,
}

#[derive(Default)]
struct Woken {
    slots: VecDeque<usize>,
    task: Option<Waker>,
}

struct SlotWaker {
    slot: usize,
    woken: Arc<Mutex<Woken>>,
}

impl Wake for SlotWaker {
    fn wake(self: Arc<Self>) {
        let mut woken = self.woken.lock();
        woken.slots.push_back(self.slot);
        let task = woken.task.take();
        drop(woken);
        if let Some(task) = task {
            task.wake();
        }
    }
}

impl<A> Default for Waiting<A> {
    fn default() -> Waiting<A> {
        let (slots, free, bytes, woken, due) = Default::default();
        Waiting { slots, free, bytes, woken, due }
    }
}

impl<A> Waiting<A> {
    pub fn calls(&self) -> usize {
        self.slots.len() - self.free.len()
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Runs the handler until it ends or waits. [`Waiting::poll_next`] must be called after this.
    pub fn start(&mut self, call: Started<A>) -> Option<(A, Handled)> {
        let slot = self.free.pop().unwrap_or_else(|| {
            let waker = SlotWaker { slot: self.slots.len(), woken: self.woken.clone() };
            self.slots.push(Slot { call: None, waker: Arc::new(waker).into() });
            self.slots.len() - 1
        });
        self.bytes += call.bytes;
        self.slots[slot].call = Some(call);
        self.resume(slot)
    }

    /// The arrival and the result of a call that has ended.
    pub fn poll_next(&mut self, context: &mut Context<'_>) -> Poll<(A, Handled)> {
        if self.due.is_empty() {
            std::mem::swap(&mut self.due, &mut self.woken.lock().slots);
        }
        while let Some(slot) = self.due.pop_front() {
            if let Some(ended) = self.resume(slot) {
                return Poll::Ready(ended);
            }
        }
        if self.calls() == 0 && self.slots.len() > IDLE_SLOTS {
            *self = Waiting::default();
        }
        let mut woken = self.woken.lock();
        if woken.slots.is_empty() {
            woken.task = Some(context.waker().clone());
        } else {
            context.waker().wake_by_ref();
        }
        Poll::Pending
    }

    fn resume(&mut self, slot: usize) -> Option<(A, Handled)> {
        let Slot { call, waker } = &mut self.slots[slot];
        // tokio makes a task yield after so many operations. If handlers used those up, none would be
        // left for sending their answers.
        let mut handling = unconstrained(&mut call.as_mut()?.handling);
        let Poll::Ready(result) = handling.poll_unpin(&mut Context::from_waker(waker)) else {
            return None;
        };
        let Started { arrival, bytes, .. } = call.take()?;
        self.bytes -= bytes;
        self.free.push(slot);
        Some((arrival, result))
    }
}
