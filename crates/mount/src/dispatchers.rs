//! Keeps a lookup from overtaking the *release* that ends an open file.
//!
//! A last `close` queues its release and does not wait for the answer. The kernel hands out requests in order, but to several
//! threads, and the one that has the release may lose its core before it has looked at it. The caller's next `open` would then
//! join a draft that should have ended, and for example write to it as to a log.
//!
//! Nothing shows which request such a thread has. But until it has dispatched that request it is runnable, or waits for a mutex.

use std::cell::OnceCell;
use std::collections::HashMap;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::mount::THREADS;

/// A thread that has been woken in vain is asleep again by then, unless cores are short. A guess.
const SPIN_FOR: Duration = Duration::from_micros(200);
const LOOK_EVERY: Duration = Duration::from_millis(1);

/// How long a thread that waits for a mutex is waited for. A guess, above the time for which the holder may lose its core.
const MUTEX_TIMEOUT: Duration = Duration::from_millis(500);

/// How `fuser` begins the names of its threads.
const NAME_PREFIX: &str = "fuser-";

/// The threads that take this mount's requests from the kernel, by name.
#[derive(Default)]
pub struct Dispatchers(Mutex<HashMap<String, Arc<Dispatcher>>>);

struct Dispatcher {
    dispatched: AtomicU64,
    stat: Option<File>,
    syscall: Option<File>,
}

thread_local!(static OWN: OnceCell<Arc<Dispatcher>> = const { OnceCell::new() });

impl Dispatcher {
    fn is_runnable(&self) -> bool {
        start_of(self.stat.as_ref()).windows(3).any(|it| it == b") R")
    }

    /// Also true if it has just been woken.
    fn waits_for_mutex(&self) -> bool {
        let line = start_of(self.syscall.as_ref());
        line.starts_with(b"running") || line.starts_with(format!("{} ", libc::SYS_futex).as_bytes())
    }
}

/// Has room for a thread's id, its name in parentheses, and its state. Zeros if the file cannot be read.
fn start_of(file: Option<&File>) -> [u8; 32] {
    let mut line = [0; 32];
    _ = file.map(|it| it.read_at(&mut line, 0));
    line
}

impl Dispatchers {
    /// This thread has done all that its request can do without waiting.
    pub fn note_dispatched(&self) {
        self.own().dispatched.fetch_add(1, SeqCst);
    }

    /// Waits until the other threads have dispatched the requests that they have taken by now.
    pub async fn until_dispatched(&self) {
        if self.0.lock().len() < THREADS {
            self.enrol_by_name();
        }
        let (own, mut others) = (std::thread::current(), self.0.lock().clone());
        own.name().and_then(|name| others.remove(name));
        let others = others.into_values();
        let mut behind: Vec<_> = others.map(|it| (it.dispatched.load(SeqCst), it)).collect();
        let began = Instant::now();
        loop {
            let is_busy = |it: &Dispatcher| {
                it.is_runnable() || (began.elapsed() < MUTEX_TIMEOUT && it.waits_for_mutex())
            };
            behind.retain(|(before, it)| is_busy(it) && it.dispatched.load(SeqCst) == *before);
            if behind.is_empty() {
                return;
            } else if began.elapsed() < SPIN_FOR {
                std::thread::yield_now();
            } else {
                tokio::time::sleep(LOOK_EVERY).await;
            }
        }
    }

    fn own(&self) -> Arc<Dispatcher> {
        let enrol = || {
            let thread = std::thread::current();
            self.enrol(thread.name().unwrap_or_default(), Path::new("/proc/thread-self"))
        };
        OWN.with(|own| own.get_or_init(enrol).clone())
    }

    /// A thread's first request may be a release, too. It has its name before it takes one. Threads that it starts
    /// inherit the name, but are listed after it.
    fn enrol_by_name(&self) {
        let threads = fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
        for thread in threads.map(|it| it.path()) {
            let name = fs::read_to_string(thread.join("comm")).unwrap_or_default();
            if name.starts_with(NAME_PREFIX) {
                self.enrol(name.trim_end(), &thread);
            }
        }
    }

    fn enrol(&self, name: &str, thread: &Path) -> Arc<Dispatcher> {
        let open = |file| File::open(thread.join(file)).ok();
        let new =
            || Dispatcher { dispatched: 0.into(), stat: open("stat"), syscall: open("syscall") };
        self.0.lock().entry(name.to_owned()).or_insert_with(|| new().into()).clone()
    }
}

#[cfg(test)]
mod tests {
    use std::io::Read;

    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn it_waits_for_a_runnable_thread_from_its_first_request_until_that_dispatches_or_sleeps()
    {
        let (dispatchers, stage) = (Arc::new(Dispatchers::default()), Arc::new(AtomicU64::new(0)));
        let until = |stage: &AtomicU64, wanted| while stage.load(SeqCst) < wanted {};
        let (mut stopped, stop) = std::io::pipe().unwrap();
        let (its_dispatchers, its_stage) = (dispatchers.clone(), stage.clone());
        let other = std::thread::Builder::new().name("fuser-0".into()).spawn(move || {
            its_stage.store(1, SeqCst);
            for next in [2, 3] {
                until(&its_stage, next);
                its_dispatchers.note_dispatched();
            }
            until(&its_stage, 4);
            assert_eq!(stopped.read(&mut [0]).unwrap(), 0);
        });
        until(&stage, 1);
        for next in [2, 3, 4] {
            let mut waiting = std::pin::pin!(dispatchers.until_dispatched());
            assert!(waiting.as_mut().now_or_never().is_none(), "at stage {next}");
            stage.store(next, SeqCst);
            waiting.await;
        }
        drop(stop);
        other.unwrap().join().unwrap();
    }

    #[tokio::test]
    async fn it_waits_a_while_for_a_thread_that_sleeps_on_a_mutex() {
        let dispatchers = Arc::new(Dispatchers::default());
        let mutex = Arc::new(tokio::sync::Mutex::new(()));
        let (tell, told) = std::sync::mpsc::channel();
        let (its_dispatchers, its_mutex) = (dispatchers.clone(), mutex.clone());
        let held = mutex.lock_owned().await;
        let other = std::thread::Builder::new().name("holder".into()).spawn(move || {
            tell.send(its_dispatchers.own()).unwrap();
            drop(its_mutex.blocking_lock());
        });
        let dispatcher = told.recv().unwrap();
        while dispatcher.is_runnable() {}
        let began = Instant::now();
        dispatchers.until_dispatched().await;
        assert!(began.elapsed() >= MUTEX_TIMEOUT);
        drop(held);
        other.unwrap().join().unwrap();
    }
}
