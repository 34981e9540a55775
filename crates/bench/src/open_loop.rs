//! The open loop of one thread: one stream of due calls for all of its clients, and workers that make them.
//!
//! Independent Poisson processes add up to one, each of whose arrivals falls to a client at random. So no client needs a
//! timer. A worker makes one call after another, for whichever client, so no call needs a task.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Poll, Waker};

use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tidewater_buffers::prefetch;
use tidewater_client::Client;
use tokio::task::JoinSet;
use tokio::time::Instant;

use crate::arrivals::Arrivals;
use crate::job::Job;
use crate::meter::Meter;
use crate::run::GRACE;
use crate::tick;

/// A thread that has fallen behind takes in answers after so many calls. With thousands open, each worker's memory would
/// be cold, and the thread would never catch up.
const CALLS_IN_A_BURST: usize = 24;

/// A client's place in an open loop.
pub(crate) struct Seat {
    /// With its client, so that both can be prefetched at once. In a cold start there is none until that has connected.
    job: Option<(Arc<Job>, Client)>,
    meter: Arc<Meter>,
    /// It has no calls before this.
    begins: Instant,
    /// How many more calls it may have open.
    room: usize,
    /// When the calls were due that wait for that. They are timed from then.
    backlog: VecDeque<Instant>,
}

impl Seat {
    pub fn new(
        job: Option<Arc<Job>>,
        meter: Arc<Meter>,
        begins: Instant,
        in_flight: usize,
    ) -> Seat {
        let job = job.map(|job| (job.clone(), job.client.clone()));
        Seat { job, meter, begins, room: in_flight, backlog: VecDeque::new() }
    }
}

pub(crate) struct OpenLoop(Mutex<State>);

#[derive(Default)]
struct State {
    seats: Vec<Seat>,
    /// For each worker, the call that it has been woken for: its seat, and when it was due.
    mailboxes: Vec<Option<(usize, Instant)>>,
    /// Workers by their numbers. The last is woken first, since its memory is still in the processor's cache.
    idle: Vec<(usize, Waker)>,
    workers: JoinSet<()>,
    has_ended: bool,
}

struct Call {
    seat: usize,
    due: Instant,
    job: Arc<Job>,
    meter: Arc<Meter>,
}

impl OpenLoop {
    pub fn new() -> Arc<OpenLoop> {
        Arc::new(OpenLoop(Mutex::default()))
    }

    /// Returns the seat's number.
    pub fn add(&self, seat: Seat) -> usize {
        let seats = &mut self.0.lock().seats;
        seats.push(seat);
        seats.len() - 1
    }

    pub fn clients(&self) -> usize {
        self.0.lock().seats.len()
    }

    /// Gives a seat its client, which makes the calls that have waited for it. It must be called on the loop's thread.
    pub fn fill(self: &Arc<Self>, seat: usize, job: Arc<Job>) {
        let state = &mut *self.0.lock();
        state.seats[seat].job = Some((job.clone(), job.client.clone()));
        for due in std::mem::take(&mut state.seats[seat].backlog) {
            self.start(state, seat, due);
        }
    }

    /// Starts each call once it is due.
    pub async fn dispatch(self: &Arc<Self>, arrivals: Arrivals, key: u64) {
        let (mut dice, mut now) = (SmallRng::seed_from_u64(!key), Instant::now());
        let mut burst = 0;
        for due in arrivals {
            if burst == CALLS_IN_A_BURST {
                tokio::task::yield_now().await;
                (now, burst) = (Instant::now(), 0);
            }
            while now < due {
                tick::sleep_toward(due).await;
                (now, burst) = (Instant::now(), 0);
            }
            burst += 1;
            let state = &mut *self.0.lock();
            let seat = dice.random_range(..state.seats.len());
            if due >= state.seats[seat].begins {
                self.start(state, seat, due);
            }
        }
    }

    /// Waits for the calls that are under way, and counts those that were never made.
    pub async fn finish(&self) {
        let workers = {
            let state = &mut *self.0.lock();
            state.has_ended = true;
            state.idle.drain(..).for_each(|(_, waker)| waker.wake());
            std::mem::take(&mut state.workers)
        };
        workers.join_all().await;
        for Seat { meter, backlog, .. } in &self.0.lock().seats {
            backlog.front().inspect(|&&first| meter.never_sent(backlog.len() as u64, first));
        }
    }

    fn start(self: &Arc<Self>, state: &mut State, seat: usize, due: Instant) {
        let Seat { job, room, backlog, .. } = &mut state.seats[seat];
        let (Some((job, client)), 1..) = (job, *room) else { return backlog.push_back(due) };
        *room -= 1;
        prefetch(&**job);
        client.prefetch();
        let call = Some((seat, due));
        if let Some((worker, waker)) = state.idle.pop() {
            state.mailboxes[worker] = call;
            waker.wake();
        } else {
            state.workers.spawn(self.clone().work(state.mailboxes.len()));
            state.mailboxes.push(call);
        }
    }

    async fn work(self: Arc<Self>, worker: usize) {
        while let Some(Call { seat, due, job, meter }) = self.next_call(worker).await {
            let mut next = Some(due);
            while let Some(due) = next {
                let began = Instant::now();
                let (op, checked) = job.call(&meter).await;
                let ended = Instant::now();
                meter.record(op, due, ended, checked);
                meter.record_start(due, began);
                let Seat { room, backlog, .. } = &mut self.0.lock().seats[seat];
                next = backlog.pop_front_if(|_| ended < meter.window().end + GRACE);
                *room += usize::from(next.is_none());
            }
        }
    }

    fn next_call(&self, worker: usize) -> impl Future<Output = Option<Call>> {
        let mut is_idle = false;
        poll_fn(move |context| {
            let state = &mut *self.0.lock();
            if let Some((seat, due)) = state.mailboxes[worker].take() {
                let Seat { job, meter, .. } = &state.seats[seat];
                let (job, _) = job.as_ref().expect("only a seat with a client starts calls");
                return Poll::Ready(Some(Call {
                    seat,
                    due,
                    job: job.clone(),
                    meter: meter.clone(),
                }));
            }
            if state.has_ended {
                return Poll::Ready(None);
            }
            if !std::mem::replace(&mut is_idle, true) {
                state.idle.push((worker, context.waker().clone()));
            }
            Poll::Pending
        })
    }
}
