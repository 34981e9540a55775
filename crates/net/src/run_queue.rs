//! The queue in which clients' connections wait for a core.
//!
//! tokio has no priorities. With 13,000 connections ready, Raft's heartbeats would wait behind them all,
//! and a node that is only busy would be taken for dead. So only a few tasks of clients are ready at a time,
//! as far as tokio knows. The wake-ups of the others wait here, in a line for each user, and the lines take
//! turns. The node's own tasks, and its connections to other nodes, never wait behind more than those few.
//!
//! The time that a connection has waited here is what the [`Shedder`](crate::Shedder) goes by.

use std::collections::{BTreeMap, VecDeque};
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicIsize, Ordering::Relaxed};
use std::task::{Context, Poll, Wake, Waker};

use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::time::Instant;

/// A user's uid, or nothing for all credentials that speak for several.
type Line = Option<u32>;

pub struct RunQueue {
    /// The free places, or below zero, how many tasks wait for one. While there is one, no lock is taken.
    free: AtomicIsize,
    waiting: Mutex<Waiting>,
}

#[derive(Default)]
struct Waiting {
    lines: BTreeMap<Line, VecDeque<Arc<Member>>>,
    /// The lines that are not empty, in turn.
    turns: VecDeque<Line>,
    /// Places that were left for tasks which had been counted, and had yet to get in line.
    reserved: usize,
}

/// Some work whose steps run through the queue. Dropping it frees any place that it has.
pub struct Paced {
    member: Arc<Member>,
    waker: Waker,
}

struct Member {
    queue: Arc<RunQueue>,
    line: Line,
    state: Mutex<State>,
}

struct State {
    phase: Phase,
    task: Waker,
    /// When it got in line for this turn, if it had to.
    queued: Option<Instant>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    New,
    Asleep,
    InLine,
    /// It has a place, as it does while it is running.
    Ready,
    Running {
        is_woken: bool,
    },
    Ended,
}

impl RunQueue {
    /// A queue that lets this many tasks be ready for each thread of the current runtime.
    pub fn new(places_per_thread: usize) -> Arc<RunQueue> {
        let places = places_per_thread * Handle::current().metrics().num_workers();
        Arc::new(RunQueue { free: AtomicIsize::new(places as isize), waiting: Mutex::default() })
    }

    pub fn join(self: &Arc<Self>, line: Line) -> Paced {
        let state = State { phase: Phase::New, task: Waker::noop().clone(), queued: None };
        let member = Arc::new(Member { queue: self.clone(), line, state: Mutex::new(state) });
        Paced { waker: member.clone().into(), member }
    }

    pub fn has_line(&self) -> bool {
        self.free.load(Relaxed) < 0
    }

    /// Takes a place, or else puts `member` in line and returns false.
    fn enter(&self, member: &Arc<Member>) -> bool {
        if self.free.fetch_sub(1, Relaxed) > 0 {
            return true;
        }
        let Waiting { lines, turns, reserved } = &mut *self.waiting.lock();
        if *reserved > 0 {
            *reserved -= 1;
            return true;
        }
        let line = lines.entry(member.line).or_default();
        if line.is_empty() {
            turns.push_back(member.line);
        }
        line.push_back(member.clone());
        false
    }

    /// Gives up a place, to the next in line if there is one.
    fn leave(&self) {
        while self.free.fetch_add(1, Relaxed) < 0 {
            let Some(next) = self.waiting.lock().pop() else { return };
            let mut state = next.state.lock();
            if state.phase == Phase::InLine {
                state.phase = Phase::Ready;
                return state.task.wake_by_ref();
            }
        }
    }
}

impl Waiting {
    /// Who gets a place that has come free. If the task that wants it is not in line yet, it is reserved.
    fn pop(&mut self) -> Option<Arc<Member>> {
        let Some(turn) = self.turns.pop_front() else {
            self.reserved += 1;
            return None;
        };
        let line = self.lines.get_mut(&turn).expect("each turn is a line's");
        if line.len() > 1 {
            self.turns.push_back(turn);
        }
        line.pop_front()
    }
}

impl Paced {
    /// Runs all the steps of `work`.
    pub async fn run<T>(self, work: impl Future<Output = T>) -> T {
        let mut work = pin!(work);
        poll_fn(|task| self.step(task, |it, _| work.as_mut().poll(it)).unwrap_or(Poll::Pending))
            .await
    }

    /// Runs `step` if it has been woken and has got a place, and tells it when it got in line, if it had to.
    /// The task must call this each time that it is woken, or it would keep the place.
    pub fn step<R>(
        &self,
        task: &mut Context<'_>,
        step: impl FnOnce(&mut Context<'_>, Option<Instant>) -> R,
    ) -> Option<R> {
        let queued = self.member.begin_step(task.waker())?;
        let result = step(&mut Context::from_waker(&self.waker), queued);
        self.member.end_step();
        Some(result)
    }

    /// Asks for another step.
    pub fn wake(&self) {
        self.waker.wake_by_ref();
    }
}

impl Drop for Paced {
    fn drop(&mut self) {
        let was = std::mem::replace(&mut self.member.state.lock().phase, Phase::Ended);
        if matches!(was, Phase::Ready | Phase::Running { .. }) {
            self.member.queue.leave();
        }
    }
}

impl Member {
    fn begin_step(self: &Arc<Self>, task: &Waker) -> Option<Option<Instant>> {
        let mut state = self.state.lock();
        state.task.clone_from(task);
        if state.phase == Phase::New {
            self.ask_for_place(&mut state);
        }
        let has_place = state.phase == Phase::Ready;
        if has_place {
            state.phase = Phase::Running { is_woken: false };
        }
        has_place.then_some(state.queued)
    }

    fn end_step(self: &Arc<Self>) {
        let was = std::mem::replace(&mut self.state.lock().phase, Phase::Asleep);
        self.queue.leave();
        if was == (Phase::Running { is_woken: true }) {
            self.wake_by_ref();
        }
    }

    fn ask_for_place(self: &Arc<Self>, state: &mut State) {
        (state.phase, state.queued) = match self.queue.enter(self) {
            true => (Phase::Ready, None),
            false => (Phase::InLine, Some(Instant::now())),
        };
    }
}

impl Wake for Member {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        let mut state = self.state.lock();
        match &mut state.phase {
            Phase::Running { is_woken } => *is_woken = true,
            Phase::Asleep => {
                self.ask_for_place(&mut state);
                if state.phase == Phase::Ready {
                    state.task.wake_by_ref();
                }
            }
            Phase::New | Phase::InLine | Phase::Ready | Phase::Ended => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::sync::watch;
    use tokio::task::yield_now;

    use super::*;

    #[tokio::test]
    async fn a_crowd_of_one_user_holds_up_neither_the_node_nor_another_user() {
        let (queue, start, order) = (RunQueue::new(2), watch::Sender::new(()), Arc::default());
        let work = |name: &'static str| {
            let (mut start, order) = (start.subscribe(), Arc::<Mutex<Vec<_>>>::clone(&order));
            async move { start.changed().await.map(|()| order.lock().push(name)) }
        };
        let crowd = (0..1000).map(|_| tokio::spawn(queue.join(Some(1)).run(work("crowd"))));
        let mut tasks: Vec<_> = crowd.collect();
        tasks.push(tokio::spawn(queue.join(Some(2)).run(work("other"))));
        tasks.push(tokio::spawn(work("node")));
        tokio::time::sleep(std::time::Duration::from_millis(1)).await;
        while start.receiver_count() < tasks.len() || queue.free.load(Relaxed) < 2 {
            yield_now().await;
        }
        start.send_replace(());
        join_all(tasks).await;
        let first = &order.lock()[..8];
        assert!(first.contains(&"node") && first.contains(&"other"), "{first:?}");
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 4)]
    async fn no_place_is_lost_when_tasks_end_or_are_cancelled() {
        let queue = RunQueue::new(1);
        let work = || async {
            for _ in 0..20 {
                yield_now().await;
            }
        };
        let tasks = (0..2000).map(|n| tokio::spawn(queue.join(Some(n % 3)).run(work())));
        let tasks: Vec<_> = tasks.collect();
        tasks.iter().step_by(2).for_each(|task| task.abort());
        join_all(tasks).await;
        assert_eq!((queue.free.load(Relaxed), queue.waiting.lock().reserved), (4, 0));
    }
}
