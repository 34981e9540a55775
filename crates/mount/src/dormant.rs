//! Begins a request on the calling thread, and makes a task of it only when what it waits for has come.
//!
//! To spawn it at once would wake a worker, which could only find that it is still waiting.

use std::sync::Arc;
use std::task::{Context, Wake, Waker};

use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::runtime::Handle as Runtime;

struct Dormant {
    runtime: Runtime,
    /// The work, once it waits, and whether it has been woken.
    state: Mutex<(Option<BoxFuture<'static, ()>>, bool)>,
}

/// Returns whether `work` has ended already.
pub fn begin(runtime: &Runtime, mut work: BoxFuture<'static, ()>) -> bool {
    let dormant = Arc::new(Dormant { runtime: runtime.clone(), state: Mutex::default() });
    let (_inside, waker) = (runtime.enter(), Waker::from(dormant.clone()));
    if work.as_mut().poll(&mut Context::from_waker(&waker)).is_ready() {
        return true;
    }
    let mut state = dormant.state.lock();
    state.0 = Some(work);
    if state.1 || !crate::linger::trial("lazy") {
        drop(state);
        waker.wake();
    }
    false
}

impl Wake for Dormant {
    fn wake(self: Arc<Dormant>) {
        let (work, _) = std::mem::replace(&mut *self.state.lock(), (None, true));
        if let Some(work) = work {
            self.runtime.spawn(work);
        }
    }
}
