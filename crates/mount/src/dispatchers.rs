//! Keeps a lookup from overtaking the *release* that ends an open file.
//!
//! A last `close` queues its release and does not wait for the answer. The kernel hands out requests in order, but to several
//! threads, and the one that has the release may lose its core before it has looked at it. The caller's next `open` would then
//! join a draft that should have ended, and for example write to it as to a log.
//!
//! Nothing shows which request such a thread has. But it is runnable, and stays so until it has dispatched that request.

use std::cell::OnceCell;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// A thread that has been woken in vain is asleep again by then, unless cores are short. A guess.
const SPIN_FOR: Duration = Duration::from_micros(200);
const LOOK_EVERY: Duration = Duration::from_millis(1);

/// The threads that have taken a request of this mount from the kernel.
#[derive(Default)]
pub struct Dispatchers(Mutex<Vec<Arc<Dispatcher>>>);

struct Dispatcher {
    dispatched: AtomicU64,
    stat: Option<File>,
}

thread_local!(static OWN: OnceCell<Arc<Dispatcher>> = const { OnceCell::new() });

impl Dispatcher {
    fn is_runnable(&self) -> bool {
        // Room for the thread's id, its name in parentheses, and its state.
        let mut line = [0; 32];
        self.stat.as_ref().is_some_and(|it| it.read_at(&mut line, 0).is_ok())
            && line.windows(3).any(|it| it == b") R")
    }
}

impl Dispatchers {
    /// This thread has done all that its request can do without waiting.
    pub fn note_dispatched(&self) {
        let enrol = || {
            let stat = File::open("/proc/thread-self/stat").ok();
            let own = Arc::new(Dispatcher { dispatched: 0.into(), stat });
            self.0.lock().push(own.clone());
            own
        };
        OWN.with(|own| own.get_or_init(enrol).dispatched.fetch_add(1, SeqCst));
    }

    /// Waits until the other threads have dispatched the requests that they have taken by now.
    pub async fn until_dispatched(&self) {
        let own = OWN.with(|own| own.get().cloned());
        let others = self.0.lock().clone().into_iter();
        let others = others.filter(|it| own.as_ref().is_none_or(|own| !Arc::ptr_eq(own, it)));
        let mut behind: Vec<_> = others.map(|it| (it.dispatched.load(SeqCst), it)).collect();
        let began = Instant::now();
        loop {
            behind.retain(|(before, it)| it.is_runnable() && it.dispatched.load(SeqCst) == *before);
            if behind.is_empty() {
                return;
            } else if began.elapsed() < SPIN_FOR {
                std::thread::yield_now();
            } else {
                tokio::time::sleep(LOOK_EVERY).await;
            }
        }
    }
}

#[tokio::test]
async fn it_waits_for_a_runnable_thread_until_that_dispatches_or_sleeps() {
    use futures::FutureExt;

    let (dispatchers, stage) = (Arc::new(Dispatchers::default()), Arc::new(AtomicU64::new(0)));
    let until = |stage: &AtomicU64, wanted| while stage.load(SeqCst) < wanted {};
    let (stop, stopped) = std::sync::mpsc::channel::<()>();
    let (its_dispatchers, its_stage) = (dispatchers.clone(), stage.clone());
    let other = std::thread::spawn(move || {
        its_dispatchers.note_dispatched();
        its_stage.store(1, SeqCst);
        until(&its_stage, 2);
        its_dispatchers.note_dispatched();
        until(&its_stage, 3);
        stopped.recv().unwrap_err();
    });
    dispatchers.note_dispatched();
    until(&stage, 1);
    for next in [2, 3] {
        let mut waiting = std::pin::pin!(dispatchers.until_dispatched());
        assert!(waiting.as_mut().now_or_never().is_none());
        stage.store(next, SeqCst);
        waiting.await;
    }
    drop(stop);
    other.join().unwrap();
}
