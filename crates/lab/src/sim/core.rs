//! A machine's one core, for the tests in which work takes time.
//!
//! Tasks that are ready take the core in the order in which they became so, as on a runtime with one
//! thread. Only what a server does for clients costs anything.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use tidewater_net::{Frame, FrameKind};
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::sleep;

/// What a client's call costs its server.
#[derive(Debug, Clone, Copy)]
pub struct Costs {
    /// To take it in and send any answer, a refusal too.
    pub per_call: Duration,
    /// More, if it is served.
    pub per_reply: Duration,
}

pub struct Core {
    costs: Costs,
    turn: Semaphore,
    /// Work that has been done, and whose time has yet to pass.
    owed_us: AtomicU64,
}

impl Core {
    pub fn new(costs: Costs) -> Core {
        Core { costs, turn: Semaphore::new(1), owed_us: AtomicU64::new(0) }
    }

    /// Charges for frames that pass between the server and a client, either way.
    pub fn charge(&self, frames: &[Frame]) {
        let cost = |frame: &Frame| match frame.kind {
            FrameKind::Call | FrameKind::Ping => self.costs.per_call,
            FrameKind::Reply => self.costs.per_reply,
            _ => Duration::ZERO,
        };
        self.owed_us
            .fetch_add(frames.iter().map(cost).sum::<Duration>().as_micros() as u64, Relaxed);
    }

    /// Waits until the tasks ahead have done their work. Simulated time moves by whole milliseconds.
    pub async fn take(&self) -> SemaphorePermit<'_> {
        let turn = self.turn.acquire().await.expect("it is never closed");
        let whole_ms = self.owed_us.load(Relaxed) / 1000;
        if whole_ms > 0 {
            self.owed_us.fetch_sub(whole_ms * 1000, Relaxed);
            sleep(Duration::from_millis(whole_ms)).await;
        }
        turn
    }
}
