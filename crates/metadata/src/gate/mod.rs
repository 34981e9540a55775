//! Admission control for clients' writes, at the first node that they reach, and at their leader if that is another.
//!
//! Without it a flood fills every queue on the way to the log. Each write then outlives its request and is sent again, and
//! the cluster logs nothing but refusals. By Little's law, a node that keeps no more writes open than it finishes in one
//! period finishes each in about that time. The limit applies only once a write has taken longer, so bursts are free, up to
//! a size at which they would hold up other users for long.
//!
//! The oldest of the excess wait in [`lines`], so that no room stays unused and no write is passed over for long. The rest are
//! *deferred*, and wait in their clients: a call that is open costs its node five pings a second. See journal/write-gate.md.

mod lines;

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidewater_net::{Context, Env, Gauge, Line, Returns, Router};
use tidewater_protocol::planted::{self, Bug};
use tidewater_protocol::write::{AwaitTurn, Mutate, Op};
use tidewater_protocol::{GroupId, HashMap, RpcError, Time};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout};

use self::lines::{Lines, Place};
use crate::node::{Node, authorize};

/// On top of the round trip to the primary. Writes get cheaper in large batches, so it is as long as their clients' timeout
/// allows. See journal/floods.md.
const PERIOD: Duration = Duration::from_millis(600);

/// The limit falls no lower, so that writes share their syncs however slow those are. A guess.
const MIN_LIMIT: usize = 128;

/// The limit follows the most that a period has lately finished, which fades by one part in this many each period. Writes may be slow
/// for reasons that fewer would not mend, and then each cut of the limit has fewer finish. A guess: it halves in 3 s.
const FADING_PARTS: usize = 8;

/// Without a limit, a node keeps this many writes open, and two more for each that it has lately finished. A guess.
const BURST: usize = 2048;

/// Writes come back at this many times the rate at which they finish, so that the lines stay full.
const RETURNS_PER_WRITE: usize = 2;
const PAUSES: RangeInclusive<Duration> = Duration::from_millis(20)..=Duration::from_secs(4);

/// A write waits in line for half of the time that its request has left beyond the first of these, and never longer than the
/// second. Its client then neither repeats it nor finds it too late. One that has not heard of a crowd allows only 2 s in all.
const TIME_TO_FINISH: Duration = Duration::from_millis(1800);
const MAX_WAIT: Duration = Duration::from_millis(2500);

/// A request that has no time left is the repeat of one whose outcome is unknown, which only its turn can end.
const WAIT_OF_LATE_REPEAT: Duration = Duration::from_secs(1);

/// In turns. A transaction takes 3.7 log entries, and a save as much again at the storage nodes as in the log.
const TRANSACTION_COST: u32 = 3;
const SAVE_COST: u32 = 2;

/// A publish that has had its turn counts as open for this long, which is the wait bound of a whole publish.
const UPLOAD_TIME: Duration = Duration::from_millis(100);

pub fn routes(node: &Arc<Node>, router: &mut Router) {
    router.on(node, await_turn);
}

async fn await_turn(node: Arc<Node>, context: Context, call: AwaitTurn) -> Result<(), RpcError> {
    authorize(&context, &call.user)?;
    let (uid, since, caller) = (call.user.uid, call.since, context.line);
    let write = Entrant { uid, since, cost: SAVE_COST, patience: MAX_WAIT, caller };
    let pass = node.gate.admit(write, node.regions.least_round_trip()).await?;
    // Otherwise all the publishes in line would be let through by the room for one.
    node.env.spawn(async move {
        sleep(UPLOAD_TIME).await;
        pass.finish();
    });
    Ok(())
}

/// What the gate needs to know of a write.
pub struct Entrant {
    uid: u32,
    /// By its client's word, which only orders the line of its own user.
    since: Time,
    cost: u32,
    patience: Duration,
    caller: Line,
}

impl Entrant {
    /// Nothing for the upkeep of a lease, which never waits.
    pub fn of(request: &Mutate, caller: &Line, group: GroupId, now: Time) -> Option<Entrant> {
        let cost = match request.op {
            Op::Renew(_) | Op::Release(_) => return None,
            _ if group == GroupId::Coordinator => TRANSACTION_COST,
            Op::Save { .. } => SAVE_COST,
            _ => 1,
        };
        let patience = match request.not_after.since(now) {
            Duration::ZERO => WAIT_OF_LATE_REPEAT,
            left => (left.saturating_sub(TIME_TO_FINISH) / 2).min(MAX_WAIT),
        };
        let (uid, since) = (request.user.uid, request.id.first_sent);
        Some(Entrant { uid, since, cost, patience, caller: caller.clone() })
    }
}

#[derive(Clone)]
pub struct WriteGate(Arc<Shared>);

struct Shared {
    state: Mutex<State>,
}

type Verdict = Result<Pass, RpcError>;

struct State {
    period: u64,
    period_length: Duration,
    period_ends: Instant,
    limit: Option<usize>,
    max_limit: usize,
    open: usize,
    /// No count is zero.
    open_by_uid: HashMap<u32, usize>,
    /// How many of the open writes began before this period.
    stragglers: usize,
    /// Both in this period.
    finished: usize,
    has_been_full: bool,
    /// In the period before.
    finished_earlier: usize,
    /// See [`FADING_PARTS`].
    most_finished: usize,
    lines: Lines<(oneshot::Sender<Verdict>, Line)>,
    /// How many writes have joined a line, in all.
    joined: u64,
    returns: Returns,
}

/// A write counts as open until this is dropped.
pub struct Pass {
    gate: WriteGate,
    uid: u32,
    period: u64,
    has_finished: bool,
}

impl Pass {
    /// Counts the write among those that set the limit. One that failed or came too late says nothing of what the node can finish.
    pub fn finish(mut self) {
        self.has_finished = true;
    }
}

enum Entry {
    Admitted(Pass),
    InLine(Place, oneshot::Receiver<Verdict>),
}

impl Gauge for Shared {
    fn is_whole(&self) -> bool {
        self.state.lock().open == 0
    }
}

impl WriteGate {
    pub fn new(env: &Env, name: &'static str) -> WriteGate {
        let gate = WriteGate::holding(env.tight_limit().unwrap_or(usize::MAX));
        env.watch(name, &gate.0);
        gate
    }

    fn holding(max_limit: usize) -> WriteGate {
        let state = Mutex::new(State {
            max_limit,
            period: 0,
            period_length: PERIOD,
            period_ends: Instant::now(),
            limit: None,
            open: 0,
            open_by_uid: HashMap::default(),
            stragglers: 0,
            finished: 0,
            finished_earlier: 0,
            most_finished: 0,
            has_been_full: false,
            lines: Lines::default(),
            joined: 0,
            returns: Returns::new(PAUSES),
        });
        WriteGate(Arc::new(Shared { state }))
    }

    /// Waits for the write's turn, unless it is deferred.
    pub async fn admit(&self, write: Entrant, round_trip: Duration) -> Verdict {
        let (place, mut verdict) = match self.enter(&write, PERIOD + round_trip, Instant::now()) {
            Entry::Admitted(pass) => return Ok(pass),
            Entry::InLine(place, verdict) => (place, verdict),
        };
        if let Ok(Ok(verdict)) = Box::pin(timeout(write.patience, &mut verdict)).await {
            return verdict;
        }
        let mut state = self.0.state.lock();
        state.lines.remove(write.uid, place);
        let deferral = state.defer(write.uid, Instant::now());
        // A pass may have been sent just now, and dropping that takes the lock.
        drop(state);
        Err(deferral)
    }

    fn enter(&self, write: &Entrant, period: Duration, now: Instant) -> Entry {
        let Entrant { uid, since, cost, .. } = *write;
        let mut state = self.0.state.lock();
        if now >= state.period_ends {
            state.begin_period(period, now);
        }
        let entry = if !state.lines.has_writes_of(uid) && state.has_room_for(uid) {
            Entry::Admitted(self.open(&mut state, uid))
        } else {
            (state.has_been_full, state.joined) = (true, state.joined + 1);
            let ((waiter, verdict), place) = (oneshot::channel(), (since, state.joined));
            // About half a period's worth.
            let max_len = state.limit() / 2;
            let waiter = (waiter, write.caller.clone());
            if let Some((youngest, _)) = state.lines.push(uid, place, cost, waiter, max_len) {
                drop(youngest.send(Err(state.defer(uid, now))));
            }
            Entry::InLine(place, verdict)
        };
        self.fill(state);
        entry
    }

    fn open(&self, state: &mut State, uid: u32) -> Pass {
        state.open += 1;
        *state.open_by_uid.entry(uid).or_default() += 1;
        Pass { gate: self.clone(), uid, period: state.period, has_finished: false }
    }

    /// Gives all the room that there is to those who wait.
    fn fill(&self, mut state: parking_lot::MutexGuard<State>) {
        let mut admitted = Vec::new();
        while state.open < state.limit()
            && let Some((uid, (waiter, caller))) = state.lines.pop()
        {
            // The write of a process that has ended takes no turn.
            if !waiter.is_closed() && !caller.has_hung_up() {
                admitted.push((waiter, self.open(&mut state, uid)));
            }
        }
        // A pass that nobody takes is dropped, which needs the lock.
        drop(state);
        admitted.into_iter().for_each(|(waiter, pass)| drop(waiter.send(Ok(pass))));
    }
}

impl State {
    fn limit(&self) -> usize {
        self.limit
            .unwrap_or(BURST + 2 * self.finished.max(self.finished_earlier))
            .min(self.max_limit)
    }

    fn begin_period(&mut self, length: Duration, now: Instant) {
        // The gate may have stood unused for several.
        let periods = 1 + (now - self.period_ends).div_duration_f32(length) as usize;
        let faded = self.most_finished * FADING_PARTS.saturating_sub(periods) / FADING_PARTS;
        self.most_finished = self.finished.max(faded);
        self.limit = match self.stragglers {
            0 => self.limit.filter(|_| self.has_been_full).map(|it| it.max(2 * self.finished)),
            _ => Some(self.most_finished.max(MIN_LIMIT)),
        };
        self.finished_earlier = self.finished;
        (self.period, self.period_length, self.period_ends) =
            (self.period + 1, length, now + length);
        (self.stragglers, self.finished, self.has_been_full) = (self.open, 0, false);
    }

    /// A full node still has room for a user who has less than an equal share.
    fn has_room_for(&self, uid: u32) -> bool {
        let own = self.open_by_uid.get(&uid).unwrap_or(&0);
        self.open.min(own * self.open_by_uid.len()) < self.limit()
    }

    fn defer(&mut self, uid: u32, now: Instant) -> RpcError {
        let gap = self.period_length / (RETURNS_PER_WRITE * self.limit()) as u32;
        RpcError::Deferred { pause_ms: self.returns.book(uid, gap, now).as_millis() as u16 }
    }
}

impl Drop for Pass {
    fn drop(&mut self) {
        if !self.has_finished && planted::is(Bug::KeepPassOfFailedWrite) {
            return;
        }
        let mut state = self.gate.0.state.lock();
        (state.open, state.finished) =
            (state.open - 1, state.finished + usize::from(self.has_finished));
        state.stragglers -= usize::from(self.period < state.period);
        let own = state.open_by_uid.get_mut(&self.uid).expect("each pass is counted");
        *own -= 1;
        if *own == 0 {
            state.open_by_uid.remove(&self.uid);
        }
        self.gate.fill(state);
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    fn write(uid: u32, since: u64) -> Entrant {
        Entrant { uid, since: Time(since), cost: 1, patience: MAX_WAIT, caller: Line::default() }
    }

    /// Those of so many writes that are admitted at once. The others give up.
    fn offer(gate: &WriteGate, uid: u32, count: usize, now: Instant) -> Vec<Pass> {
        let enter = |_| match gate.enter(&write(uid, 0), PERIOD, now) {
            Entry::Admitted(pass) => Some(pass),
            Entry::InLine(place, _) => gate.0.state.lock().lines.remove(uid, place).and(None),
        };
        (0..count).filter_map(enter).collect()
    }

    /// Returns how many there were.
    fn finish(passes: Vec<Pass>) -> usize {
        passes.into_iter().map(Pass::finish).count()
    }

    #[test]
    fn a_burst_is_free_and_a_standing_queue_is_limited_at_the_cost_of_its_user() {
        let (gate, began) = (WriteGate::holding(usize::MAX), Instant::now());
        let offer = |uid, period: u32| offer(&gate, uid, 1000, began + period * PERIOD);
        let serve = |uid, period| finish(offer(uid, period));
        let mut burst = offer(1, 0);
        assert_eq!([burst.len(), serve(1, 1)], [1000, 1000]);
        assert_eq!([serve(1, 2), serve(2, 2)], [0, 500]);
        burst.drain(400..).for_each(Pass::finish);
        assert_eq!(serve(1, 3), 500 + 600 - 400);
        finish(burst);
        assert_eq!([4, 5].map(|period| serve(1, period)), [1000, 1000]);
        assert_eq!(gate.0.state.lock().limit, None);
    }

    #[test]
    fn a_stall_does_not_take_the_limit_to_its_floor_and_a_lasting_one_does() {
        let (gate, began) = (WriteGate::holding(usize::MAX), Instant::now());
        let limit_in = |period: u32| {
            finish(offer(&gate, 1, 1, began + period * PERIOD));
            gate.0.state.lock().limit()
        };
        finish(offer(&gate, 1, 800, began));
        let _stalled = offer(&gate, 1, 1, began);
        assert_eq!([1, 2, 3].map(limit_in)[1..], [700, 612]);
        assert_eq!(limit_in(12), MIN_LIMIT);
    }

    #[test]
    fn no_burst_puts_more_ahead_of_another_user_than_the_node_can_soon_finish() {
        let (gate, now) = (WriteGate::holding(usize::MAX), Instant::now());
        let burst = offer(&gate, 1, 30_000, now);
        assert_eq!([burst.len(), finish(offer(&gate, 2, 30_000, now))], [BURST, BURST / 2]);
        finish(burst);
        assert_eq!(offer(&gate, 1, 30_000, now).len(), 4 * BURST);
    }

    #[test]
    fn writes_that_fail_do_not_raise_the_limit() {
        let (gate, now) = (WriteGate::holding(usize::MAX), Instant::now());
        assert_eq!([(); 2].map(|()| offer(&gate, 1, 30_000, now).len()), [BURST; 2]);
    }

    #[tokio::test(start_paused = true)]
    async fn room_goes_to_the_oldest_write_at_once_and_the_others_are_deferred_in_time() {
        let gate = WriteGate::holding(usize::MAX);
        offer(&gate, 1, 1, Instant::now()).clear();
        gate.0.state.lock().limit = Some(MIN_LIMIT);
        let mut open = offer(&gate, 1, MIN_LIMIT, Instant::now());
        let [mut young, mut old] =
            [2, 1].map(|it| Box::pin(gate.admit(write(1, it), Duration::ZERO)));
        assert!((&mut young).now_or_never().is_none() && (&mut old).now_or_never().is_none());
        open.pop();
        let (_pass, began) = (old.now_or_never().unwrap().unwrap(), Instant::now());
        assert!(matches!(young.await, Err(RpcError::Deferred { .. })));
        assert_eq!((began.elapsed(), gate.0.state.lock().open), (MAX_WAIT, MIN_LIMIT));
    }
}
