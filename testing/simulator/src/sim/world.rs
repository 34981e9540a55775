//! One run: a runtime whose clock moves only when every task waits, and one source of chance.

use std::fmt::Display;
use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use rand::distr::uniform::{SampleRange, SampleUniform};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use tidewater_protocol::RegionId;
use tokio::runtime::{Builder, RngSeed};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use super::machine::{Death, Machine};
use super::network::{Network, Route, Trouble, TroubleId};
use super::process::panic_message;
use super::trace::{Detail, Trace};
use crate::check::Violation;

/// No run needs this much simulated time, so one that takes it is stuck.
const MAX_RUN: Duration = Duration::from_secs(60 * 60);

/// Tasks that are polled this often while no time passes are spinning.
const MAX_POLLS_PER_INSTANT: u32 = 1_000_000;

/// How often [`World::until`] looks.
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Everything that there is in one run. Cheap to clone.
#[derive(Clone)]
pub struct World(Arc<Shared>);

struct Shared {
    seed: u64,
    start: Instant,
    chance: Mutex<Xoshiro256PlusPlus>,
    trace: Arc<Trace>,
    network: Network,
    has_delayed: AtomicBool,
    is_cramped: AtomicBool,
    machines: Mutex<Vec<Machine>>,
    polls: Mutex<(Instant, u32)>,
    violation: watch::Sender<Option<Violation>>,
}

/// What a run left behind.
pub struct Report {
    /// What happened, a line for each event.
    pub trace: Vec<String>,
    /// A hash of those lines and of every frame that was sent.
    pub digest: u64,
    /// What went wrong, if anything did.
    pub result: Result<(), Violation>,
}

impl Report {
    /// Panics with the whole trace if the run failed.
    #[track_caller]
    pub fn assert_passed(&self) {
        if let Err(violation) = &self.result {
            panic!("{}\n{violation}", self.trace.join("\n"));
        }
    }
}

impl World {
    /// Runs `scenario` in a new world, until it ends or anything in that world panics.
    pub fn run(
        seed: u64,
        detail: Detail,
        scenario: impl AsyncFnOnce(World) -> Result<(), Violation>,
    ) -> Report {
        let mut builder = Builder::new_current_thread();
        builder.enable_time().start_paused(true).rng_seed(RngSeed::from_bytes(&seed.to_le_bytes()));
        let runtime = builder.build().expect("a runtime without I/O needs nothing of the system");
        runtime.block_on(async {
            let world = World::new(seed, detail);
            let _logs = world.0.trace.capture_logs();
            let mut violation = world.0.violation.subscribe();
            let scenario = AssertUnwindSafe(scenario(world.clone())).catch_unwind();
            let result = tokio::select! {
                biased;
                _ = violation.changed() => Ok(()),
                ended = timeout(MAX_RUN, scenario) => match ended {
                    Ok(Ok(result)) => result,
                    Ok(Err(panic)) => Err(Violation(panic_message(&*panic).into())),
                    Err(_) => Err(Violation("the run never ended".into())),
                }
            };
            let result = violation.borrow().clone().map_or(result, Err);
            let (trace, digest) = world.0.trace.take();
            // Machines and the world hold each other, so they must be parted to be freed.
            let machines = std::mem::take(&mut *world.0.machines.lock());
            machines.iter().for_each(|machine| machine.stop(Death::Kill));
            Report { trace, digest, result }
        })
    }

    fn new(seed: u64, detail: Detail) -> World {
        World(Arc::new(Shared {
            seed,
            start: Instant::now(),
            chance: Mutex::new(Xoshiro256PlusPlus::seed_from_u64(seed)),
            trace: Arc::new(Trace::new(detail)),
            network: Network::default(),
            has_delayed: AtomicBool::new(false),
            is_cramped: AtomicBool::new(false),
            machines: Mutex::default(),
            polls: Mutex::new((Instant::now(), 0)),
            violation: watch::Sender::new(None),
        }))
    }

    /// What decides the whole run.
    pub fn seed(&self) -> u64 {
        self.0.seed
    }

    /// Adds a machine on which nothing runs yet.
    pub fn add_machine(&self, name: &str, region: RegionId) -> Machine {
        let mut machines = self.0.machines.lock();
        let machine = Machine::new(self.clone(), machines.len(), name, region);
        machines.push(machine.clone());
        machine
    }

    /// Every machine, those of clients too.
    pub fn machines(&self) -> Vec<Machine> {
        self.0.machines.lock().clone()
    }

    /// Begins a trouble on the network.
    pub fn afflict(&self, route: Route, trouble: Trouble) -> TroubleId {
        self.note(format_args!("{trouble:?} begins: {route}"));
        if !matches!(trouble, Trouble::Cut) {
            self.note_delay();
        }
        self.0.network.afflict(route, trouble)
    }

    /// Ends it.
    pub fn mend(&self, id: TroubleId) {
        if let Some((route, trouble)) = self.0.network.mend(id) {
            self.note(format_args!("{trouble:?} ends: {route}"));
            self.note_delay();
        }
    }

    /// Notes that some answers may come late, which no client can tell from the effect of a crowd.
    pub fn note_delay(&self) {
        self.0.has_delayed.store(true, Relaxed);
    }

    /// Whether that has happened so far. Neither a death nor a cut that still lasts makes an answer late.
    pub fn has_delayed(&self) -> bool {
        self.0.has_delayed.load(Relaxed)
    }

    /// In each process that starts from now on, most pools, gates and queues hold one or two items. So an idle cluster can be busy.
    pub fn cramp(&self) {
        self.0.is_cramped.store(true, Relaxed);
        self.note_delay();
    }

    pub(super) fn is_cramped(&self) -> bool {
        self.0.is_cramped.load(Relaxed)
    }

    /// How many bytes of blocks one region has sent to another so far.
    pub fn block_bytes_sent(&self, from: RegionId, to: RegionId) -> u64 {
        self.0.network.carried(from, to)
    }

    /// The time since the run began.
    pub fn now(&self) -> Duration {
        self.0.start.elapsed()
    }

    /// Adds a line to the trace.
    pub fn note(&self, event: impl Display) {
        self.0.trace.note(event);
    }

    /// Ends the run as a failure.
    pub fn fail(&self, why: String) {
        self.0.violation.send_modify(|first| *first = first.take().or(Some(Violation(why))));
    }

    /// Waits until `condition` has a value. Its error says what is still missing.
    pub async fn until<T>(
        &self,
        timeout: Duration,
        mut condition: impl AsyncFnMut() -> Result<T, String>,
    ) -> Result<T, Violation> {
        let deadline = Instant::now() + timeout;
        loop {
            match condition().await {
                Ok(value) => return Ok(value),
                Err(missing) if Instant::now() >= deadline => {
                    return Err(Violation(format!("after {timeout:?}, {missing}")));
                }
                Err(_) => sleep(POLL_INTERVAL).await,
            }
        }
    }

    /// A number from `range`.
    pub fn draw<T: SampleUniform>(&self, range: impl SampleRange<T>) -> T {
        self.0.chance.lock().random_range(range)
    }

    /// A duration of a number of milliseconds from `range`.
    pub fn draw_ms(&self, range: impl SampleRange<u64>) -> Duration {
        Duration::from_millis(self.draw(range))
    }

    /// True with that probability.
    pub fn chance(&self, probability: f64) -> bool {
        probability > 0.0 && self.0.chance.lock().random_bool(probability)
    }

    /// One of `choices`, which must not be empty.
    pub fn pick<T: Clone>(&self, choices: &[T]) -> T {
        choices[self.draw(0..choices.len())].clone()
    }

    pub(super) fn machine_at(&self, index: usize) -> Option<Machine> {
        self.0.machines.lock().get(index).cloned()
    }

    pub(super) fn network(&self) -> &Network {
        &self.0.network
    }

    pub(super) fn trace(&self) -> &Trace {
        &self.0.trace
    }

    /// Counts one poll of a task, and fails the run if time has stopped passing.
    pub(super) fn count_poll(&self, machine: &Machine) {
        let (now, mut polls) = (Instant::now(), self.0.polls.lock());
        *polls = (now, if polls.0 == now { polls.1 + 1 } else { 0 });
        if polls.1 == MAX_POLLS_PER_INSTANT {
            self.fail(format!("{machine} spins while no time passes"));
        }
    }
}
