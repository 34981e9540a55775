//! Keeping a server's work on one thread for as long as one is enough.
//!
//! tokio wakes a second thread whenever two tasks are ready, and a job for the disk wakes a third, which then wakes
//! the first again. Each of those costs more than most tasks and small writes do (journal/one-thread-when-enough.md).
//! So a server that has time to spare is *solo*: woken tasks join one queue, which one task of tokio's, the *runner*,
//! works off. So do the jobs for a disk that has lately been quick.
//!
//! A watchdog ends that when the threads get busy, or when the runner stands still, as on a disk that hangs. Tasks
//! then run on all of tokio's threads, and jobs on its pool. Only time depends on which way a task is run.

use std::collections::VecDeque;
use std::pin::Pin;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{AcqRel, Relaxed};
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, Wake, Waker};
use std::time::{Duration, Instant};

use futures::future::BoxFuture;
use futures::task::AtomicWaker;
use parking_lot::Mutex;
use tokio::runtime::Handle;

/// How often the watchdog looks. A disk that hangs holds up other work for two of these at most.
const WATCH_PERIOD: Duration = Duration::from_millis(20);

/// Solo ends when the threads together are busy for more than the first share of the time, and begins again below
/// the second. The share is a moving mean over about so many periods. All three are guesses. The shares are low
/// because a round's work comes in a burst, and on one thread all of it is in its writes' waits.
const BUSY_SHARE: f64 = 0.55;
const CALM_SHARE: f64 = 0.45;
const MEAN_OF_PERIODS: f64 = 4.0;

type Job = Box<dyn FnOnce() + Send>;

pub struct Solo {
    runtime: Handle,
    /// It changes only under the lock on `queue`, and nothing is queued while it is false.
    is_on: AtomicBool,
    queue: Mutex<Queue>,
}

#[derive(Default)]
struct Queue {
    tasks: VecDeque<Arc<SharedTask>>,
    /// These come after all tasks, so that what has to be sent is on its way while the disk works.
    jobs: VecDeque<Job>,
    has_runner: bool,
    /// How many steps runners have begun.
    steps: u64,
}

enum Step {
    Poll(Arc<SharedTask>),
    RunJob,
}

/// A task that either the runner or its [`Twin`] may poll.
struct SharedTask {
    solo: Arc<Solo>,
    future: Mutex<Option<BoxFuture<'static, ()>>>,
    is_queued: AtomicBool,
    twin: AtomicWaker,
}

/// tokio's own task for a [`SharedTask`]. They end together.
struct Twin(Arc<SharedTask>);

impl Solo {
    fn new(runtime: Handle) -> Arc<Solo> {
        Arc::new(Solo { runtime, is_on: false.into(), queue: Mutex::default() })
    }

    /// Returns nothing for a runtime with one thread, which has none to go on with while a disk hangs.
    pub fn start(runtime: Handle) -> Option<Arc<Solo>> {
        if runtime.metrics().num_workers() < 2 {
            return None;
        }
        let solo = Solo::new(runtime);
        let watched = Arc::downgrade(&solo);
        let watchdog = std::thread::Builder::new().name("watchdog".into());
        watchdog.spawn(move || watch(&watched)).expect("a node can start its threads");
        Some(solo)
    }

    pub fn spawn(self: &Arc<Self>, future: BoxFuture<'static, ()>) {
        let (solo, future) = (self.clone(), Mutex::new(Some(future)));
        let task = SharedTask { solo, future, is_queued: false.into(), twin: AtomicWaker::new() };
        self.runtime.spawn(Twin(Arc::new(task)));
    }

    /// Runs a job that may block, but is not expected to.
    pub fn spawn_brief(self: &Arc<Self>, job: Job) {
        if let Err(job) = self.offer(job, |queue| &mut queue.jobs) {
            self.runtime.spawn_blocking(job);
        }
    }

    /// Queues `item` for the runner, or gives it back if the server is not solo.
    fn offer<T>(
        self: &Arc<Self>,
        item: T,
        line: impl FnOnce(&mut Queue) -> &mut VecDeque<T>,
    ) -> Result<(), T> {
        let mut queue = self.queue.lock();
        if !self.is_on.load(Relaxed) {
            return Err(item);
        }
        line(&mut queue).push_back(item);
        let has_runner = std::mem::replace(&mut queue.has_runner, true);
        drop(queue);
        if !has_runner {
            self.runtime.spawn(self.clone().run());
        }
        Ok(())
    }

    async fn run(self: Arc<Self>) {
        while let Some(step) = self.next_step() {
            match step {
                Step::Poll(task) => {
                    task.is_queued.swap(false, AcqRel);
                    if task.poll().is_ready() {
                        task.twin.wake();
                    }
                    // Sockets and timers are looked at whenever tokio's budget is spent.
                    tokio::task::coop::consume_budget().await;
                }
                Step::RunJob => {
                    // No other thread can take the task that tokio means to run next on this one.
                    tokio::task::yield_now().await;
                    let job = self.queue.lock().jobs.pop_front();
                    job.into_iter().for_each(|job| job());
                }
            }
        }
    }

    /// The runner must end if there is none.
    fn next_step(&self) -> Option<Step> {
        let mut queue = self.queue.lock();
        let task = queue.tasks.pop_front().map(Step::Poll);
        let step = task.or_else(|| (!queue.jobs.is_empty()).then_some(Step::RunJob));
        (queue.has_runner, queue.steps) = (step.is_some(), queue.steps + 1);
        step
    }

    /// The runner's present step, if there is a runner.
    fn step(&self) -> Option<u64> {
        let queue = self.queue.lock();
        queue.has_runner.then_some(queue.steps)
    }

    fn begin(&self) {
        let _queue = self.queue.lock();
        self.is_on.store(true, Relaxed);
    }

    /// Hands all that is queued to tokio.
    fn end(&self) {
        let mut queue = self.queue.lock();
        if !self.is_on.swap(false, Relaxed) {
            return;
        }
        let (tasks, jobs) = (std::mem::take(&mut queue.tasks), std::mem::take(&mut queue.jobs));
        drop(queue);
        tasks.iter().for_each(|task| task.leave_to_twin());
        jobs.into_iter().for_each(|job| drop(self.runtime.spawn_blocking(job)));
        // The thread that this wakes will take over the sockets and timers.
        self.runtime.spawn(async {});
    }
}

/// For how long the runtime's threads have worked, all together.
pub fn busy_time(runtime: &Handle) -> Duration {
    let metrics = runtime.metrics();
    (0..metrics.num_workers()).map(|it| metrics.worker_total_busy_duration(it)).sum()
}

/// The watchdog's thread.
fn watch(solo: &Weak<Solo>) {
    let (mut watchdog, mut last_look) = (Watchdog::default(), Instant::now());
    loop {
        std::thread::sleep(WATCH_PERIOD);
        let Some(solo) = solo.upgrade() else { return };
        let period = std::mem::replace(&mut last_look, Instant::now()).elapsed();
        match watchdog.allows_solo(period, busy_time(&solo.runtime), solo.step()) {
            true => solo.begin(),
            false => solo.end(),
        }
    }
}

#[derive(Default)]
struct Watchdog {
    busy_time: Duration,
    busy_share: f64,
    is_busy: bool,
    step: Option<u64>,
}

impl Watchdog {
    /// Takes one look, `period` after the last.
    fn allows_solo(&mut self, period: Duration, busy_time: Duration, step: Option<u64>) -> bool {
        let busy = busy_time.saturating_sub(std::mem::replace(&mut self.busy_time, busy_time));
        self.busy_share += (busy.div_duration_f64(period) - self.busy_share) / MEAN_OF_PERIODS;
        self.is_busy = self.busy_share > if self.is_busy { CALM_SHARE } else { BUSY_SHARE };
        let stands_still = std::mem::replace(&mut self.step, step) == step && step.is_some();
        !self.is_busy && !stands_still
    }
}

impl SharedTask {
    fn poll(self: &Arc<Self>) -> Poll<()> {
        let (waker, mut future) = (Waker::from(self.clone()), self.future.lock());
        if let Some(running) = &mut *future {
            std::task::ready!(running.as_mut().poll(&mut Context::from_waker(&waker)));
        }
        *future = None;
        Poll::Ready(())
    }

    fn leave_to_twin(&self) {
        self.is_queued.swap(false, AcqRel);
        self.twin.wake();
    }
}

impl Wake for SharedTask {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    /// Whoever clears `is_queued` has the task polled afterwards, so a wake that finds it set is not lost.
    fn wake_by_ref(self: &Arc<Self>) {
        if !self.solo.is_on.load(Relaxed) {
            self.twin.wake();
        } else if !self.is_queued.swap(true, AcqRel)
            && self.solo.offer(self.clone(), |queue| &mut queue.tasks).is_err()
        {
            self.leave_to_twin();
        }
    }
}

impl Future for Twin {
    type Output = ();

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        self.0.twin.register(context.waker());
        self.0.poll()
    }
}

impl Drop for Twin {
    /// A future holds its own wakers, so nothing else would free it when the runtime shuts down.
    fn drop(&mut self) {
        self.0.twin.take();
        *self.0.future.lock() = None;
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::channel;

    use tokio::runtime::{Builder, Runtime};
    use tokio::sync::{mpsc, oneshot};

    use super::*;

    /// Each test is its own watchdog, so none depends on time.
    fn unwatched() -> (Runtime, Arc<Solo>) {
        let runtime = Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap();
        let solo = Solo::new(runtime.handle().clone());
        solo.begin();
        (runtime, solo)
    }

    #[test]
    fn tasks_timers_and_other_disks_go_on_while_a_job_hangs() {
        let (_runtime, solo) = unwatched();
        let ((tell, events), (_release, released)) = (channel(), channel::<()>());
        let ((wake, woken), tell_of_task, tell_of_hang) =
            (oneshot::channel(), tell.clone(), tell.clone());
        solo.spawn(Box::pin(async move {
            woken.await.unwrap();
            tokio::time::sleep(Duration::from_millis(1)).await;
            tell_of_task.send("task").unwrap();
        }));
        solo.spawn_brief(Box::new(move || {
            tell_of_hang.send("hangs").unwrap();
            _ = released.recv();
        }));
        assert_eq!(events.recv(), Ok("hangs"));
        wake.send(()).unwrap();
        solo.spawn_brief(Box::new(move || tell.send("job").unwrap()));

        let mut watchdog = Watchdog::default();
        let looks =
            [(); 3].map(|()| watchdog.allows_solo(WATCH_PERIOD, Duration::ZERO, solo.step()));
        assert_eq!(looks, [true, false, false]);
        solo.end();
        let mut ended = Vec::from_iter(events.iter().take(2));
        ended.sort_unstable();
        assert_eq!(ended, ["job", "task"]);
    }

    #[test]
    fn no_wake_is_lost_while_solo_begins_and_ends() {
        let (_runtime, solo) = unwatched();
        let ((send, mut numbers), (tell, sums)) = (mpsc::channel(1), channel());
        solo.spawn(Box::pin(async move {
            for number in 1..=1000 {
                send.send(number).await.unwrap();
            }
        }));
        solo.spawn(Box::pin(async move {
            let mut sum = 0;
            while let Some(number) = numbers.recv().await {
                sum += number;
            }
            tell.send(sum).unwrap();
        }));
        let sum = [Solo::end, Solo::begin].into_iter().cycle().find_map(|change| {
            change(&solo);
            sums.recv_timeout(Duration::from_micros(10)).ok()
        });
        assert_eq!(sum, Some(500_500));
    }

    #[test]
    fn a_task_that_holds_its_own_waker_ends_with_the_runtime() {
        let ((runtime, solo), (tell, events)) = (unwatched(), channel());
        solo.spawn(Box::pin(async move {
            let (_wake, woken) = oneshot::channel::<()>();
            tell.send(()).unwrap();
            _ = woken.await;
        }));
        events.recv().unwrap();
        drop(runtime);
        assert_eq!(events.try_recv(), Err(std::sync::mpsc::TryRecvError::Disconnected));
    }

    #[test]
    fn a_server_that_fills_its_thread_gets_more_until_it_is_calm_again() {
        let (mut watchdog, mut busy_time) = (Watchdog::default(), Duration::ZERO);
        let after_ten_looks = |share| {
            let look = |_| {
                busy_time += WATCH_PERIOD.mul_f64(share);
                watchdog.allows_solo(WATCH_PERIOD, busy_time, None)
            };
            [(); 10].map(look)[9]
        };
        assert_eq!([0.5, 1.0, 0.5, 0.3].map(after_ten_looks), [true, false, false, true]);
    }
}
