//! Puts the connections of clients through run queues, and their calls before a shedder.
//!
//! The server's own work and its connections to other nodes wait in no queue. Each step of a client's
//! connection waits in one, and reading more calls waits in a second before that. So calls that are begun
//! are finished first, and under overload it is the queue for reading that grows.

use std::cell::RefCell;
use std::sync::Arc;

use thread_local::ThreadLocal;
use tidewater_protocol::{Failure, Terms};
use tokio::time::Instant;

use crate::Shedder;
use crate::run_queue::{Paced, RunQueue};

/// How many connections of clients may be ahead of the node's own work, for each thread. A guess: enough
/// that no thread goes idle, and with 30 µs for each, a quarter of a millisecond.
const CLIENTS_PER_THREAD: usize = 8;

/// What the clients of one server share.
pub struct Shedding {
    steps: Arc<RunQueue>,
    reads: Arc<RunQueue>,
    shedders: Arc<ThreadLocal<RefCell<Shedder>>>,
}

/// What decides on the calls of one connection.
pub struct Gate {
    /// That of a user's credential.
    uid: Option<u32>,
    shedders: Arc<ThreadLocal<RefCell<Shedder>>>,
}

impl Shedding {
    pub fn new() -> Shedding {
        let [steps, reads] = [CLIENTS_PER_THREAD; 2].map(RunQueue::new);
        Shedding { steps, reads, shedders: Arc::default() }
    }

    pub fn steps(&self, uid: Option<u32>) -> Paced {
        self.steps.join(uid)
    }

    pub fn reads(&self, uid: Option<u32>) -> Paced {
        self.reads.join(uid)
    }

    pub fn gate(&self, uid: Option<u32>) -> Gate {
        Gate { uid, shedders: self.shedders.clone() }
    }
}

impl Gate {
    /// Decides on a call that was `queued` then, and has been read `now`.
    pub fn admit(
        &self,
        terms: Option<Terms>,
        queued: Instant,
        now: Instant,
    ) -> Result<(), Failure> {
        let terms = Terms::of_caller(terms, self.uid);
        self.shedders.get_or_default().borrow_mut().admit(terms, queued, now)
    }
}
