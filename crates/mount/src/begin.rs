//! Begins a request on the thread that took it, and makes a task of it only once it has been woken.
//!
//! A task that is spawned at once wakes a thread of the runtime, only to find that it still has to wait. Whoever
//! wakes it later is usually on such a thread already, having just read the cluster's answer.

use std::sync::Arc;
use std::task::{Context, Wake, Waker};

use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::runtime::Handle as Runtime;

enum Work {
    BeingPolled,
    Waiting(BoxFuture<'static, ()>),
    Woken,
}

struct Spawner {
    runtime: Runtime,
    work: Mutex<Work>,
}

impl Wake for Spawner {
    fn wake(self: Arc<Spawner>) {
        let work = std::mem::replace(&mut *self.work.lock(), Work::Woken);
        if let Work::Waiting(work) = work {
            self.runtime.spawn(work);
        }
    }
}

/// Returns whether the work is done already.
pub fn begin(runtime: &Runtime, mut work: BoxFuture<'static, ()>) -> bool {
    let spawner =
        Arc::new(Spawner { runtime: runtime.clone(), work: Mutex::new(Work::BeingPolled) });
    let waker = Waker::from(spawner.clone());
    if work.as_mut().poll(&mut Context::from_waker(&waker)).is_ready() {
        return true;
    }
    let before = std::mem::replace(&mut *spawner.work.lock(), Work::Waiting(work));
    if matches!(before, Work::Woken) {
        waker.wake();
    }
    false
}

#[tokio::test]
async fn work_goes_on_whether_it_is_woken_during_its_first_poll_or_later() {
    use tokio::sync::oneshot::channel;
    for is_early in [true, false] {
        let ((go, gone), (done, is_done)) = (channel::<()>(), channel::<()>());
        let mut go = Some(go);
        let early = go.take_if(|_| is_early);
        let work = async move {
            let _ = futures::join!(gone, async { drop(early) });
            done.send(()).unwrap();
        };
        assert!(!begin(&Runtime::current(), Box::pin(work)));
        drop(go);
        is_done.await.unwrap();
    }
}
