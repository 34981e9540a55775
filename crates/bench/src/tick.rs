//! A thread with a crowd of clients starts calls and looks at its sockets once a tick.
//!
//! On loopback a server would otherwise pay for waking it with each reply, which it never does for a client on another
//! machine. The waits that a run reports include the ticks.

use std::cell::Cell;
use std::future::poll_fn;
use std::task::{Poll, Waker};
use std::time::Duration;

use tokio::runtime::Builder;
use tokio::time::{Instant, sleep_until};

/// A call waits half of this to be sent, and then at least all of it. Chosen in journal/where-the-crowds-time-goes.md.
const TICK: Duration = Duration::from_millis(1);

thread_local! {
    /// When the last tick began, if this thread has ticks.
    static WOKE: Cell<Option<Instant>> = const { Cell::new(None) };
    static SLEEPER: Cell<Option<Waker>> = const { Cell::new(None) };
}

/// Gives ticks to this thread, which is about to build its runtime.
pub(crate) fn install(builder: &mut Builder) {
    WOKE.set(Some(Instant::now()));
    builder.on_thread_park(|| {
        std::thread::sleep(WOKE.get().map_or(TICK, |woke| TICK.saturating_sub(woke.elapsed())));
        WOKE.set(Some(Instant::now()));
        SLEEPER.take().into_iter().for_each(Waker::wake);
    });
}

/// Sleeps until the next tick, or on a thread that has none until `due`. Only one task of a thread may use it.
pub(crate) async fn sleep_toward(due: Instant) {
    if WOKE.get().is_none() {
        return sleep_until(due).await;
    }
    // A runtime whose task is woken before it parks does not look at its sockets. This makes it.
    tokio::task::yield_now().await;
    let mut has_slept = false;
    poll_fn(|context| {
        if std::mem::replace(&mut has_slept, true) {
            return Poll::Ready(());
        }
        SLEEPER.set(Some(context.waker().clone()));
        Poll::Pending
    })
    .await;
}
