//! Threads that read callers' memory. A caller can make that wait for ever, so nothing else may need them.

use std::sync::mpsc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Semaphore, oneshot};

type Job = Box<dyn FnOnce() + Send>;

/// A read goes only to an idle thread or a new one, so it never waits behind another. Threads are kept.
pub struct ReaderPool {
    turns: Semaphore,
    idle: Mutex<Vec<mpsc::Sender<Job>>>,
}

impl ReaderPool {
    pub const fn new(max_threads: usize) -> ReaderPool {
        ReaderPool { turns: Semaphore::const_new(max_threads), idle: Mutex::new(Vec::new()) }
    }

    /// Nothing if no thread is to be had, or if `read` takes longer than `time_limit`.
    pub async fn read<T: Send + 'static>(
        &'static self,
        time_limit: Duration,
        read: impl FnOnce() -> Option<T> + Send + 'static,
    ) -> Option<T> {
        let (turn, (tell, told)) = (self.turns.try_acquire().ok()?, oneshot::channel());
        let idle = self.idle.lock().pop();
        let thread = idle.or_else(start_thread)?;
        let same_thread = thread.clone();
        let job = move || {
            let found = read();
            // Before the answer, so that the caller's next read finds it there.
            self.idle.lock().push(same_thread);
            drop(turn);
            let _ = tell.send(found);
        };
        thread.send(Box::new(job)).ok()?;
        tokio::time::timeout(time_limit, told).await.ok()?.ok()?
    }
}

fn start_thread() -> Option<mpsc::Sender<Job>> {
    let (thread, jobs) = mpsc::channel::<Job>();
    let work = move || jobs.into_iter().for_each(|job| job());
    std::thread::Builder::new().name("memory-reader".into()).spawn(work).ok()?;
    Some(thread)
}

#[tokio::test]
async fn a_stalled_read_holds_up_no_other_and_its_thread_is_used_again() {
    static POOL: ReaderPool = ReaderPool::new(2);
    let reader = || POOL.read(Duration::MAX, || Some(std::thread::current().id()));
    let stall = async || {
        let (release, released) = mpsc::channel();
        assert_eq!(POOL.read(Duration::ZERO, move || released.recv().ok()).await, None::<()>);
        release
    };
    let _first_stall = stall().await;
    let second_thread = reader().await.unwrap();
    for _ in 0..100 {
        assert_eq!(reader().await, Some(second_thread));
    }
    let second_stall = stall().await;
    assert_eq!(reader().await, None);
    drop(second_stall);
    drop(POOL.turns.acquire().await);
    assert_eq!(reader().await, Some(second_thread));
}
