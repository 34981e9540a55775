//! A machine, with a wall clock and at most one process, and what can befall it.

use std::fmt;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidewater_net::{Env, Frame, FrameKind, Gauges};
use tidewater_protocol::{Date, RegionId, Role};
use tokio::time::Instant;

use super::process::Process;
use super::world::World;

/// What the wall clocks show when a run begins: some time in 2030.
const EPOCH: Date = Date(1_900_000_000_000_000_000);

/// A server's or a client's machine. Cheap to clone.
#[derive(Clone)]
pub struct Machine(Arc<Shared>);

struct Shared {
    world: World,
    index: usize,
    name: Arc<str>,
    region: RegionId,
    state: Mutex<State>,
}

type Tamper = Box<dyn FnMut(&mut Frame) + Send>;

struct State {
    process: Option<Arc<Process>>,
    /// Those of its last process, in a cramped world.
    gauges: Option<Arc<Gauges>>,
    on_death: Option<Box<dyn FnOnce(Death) + Send>>,
    /// After how many more steps the process dies, and how.
    fuse: Option<(u32, Death)>,
    /// Since when it has had no power, if it has none.
    dark_since: Option<Instant>,
    tamper: Option<Tamper>,
    clock_error_ns: i64,
    disk_latency_ms: RangeInclusive<u64>,
    time_per_datagram_byte: Duration,
    time_per_ping: Duration,
    time_per_handshake: Duration,
    handshakes: u64,
}

/// How a process ends.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Death {
    /// As by `kill -9`: what it wrote stays, and its connections close.
    Kill,
    /// With its machine: what was not synced is lost, and its connections fall silent.
    PowerCut,
}

impl Machine {
    /// How many milliseconds blocking work takes on a healthy disk.
    pub const DISK_LATENCY_MS: RangeInclusive<u64> = 1..=3;

    pub(super) fn new(world: World, index: usize, name: &str, region: RegionId) -> Machine {
        let state = Mutex::new(State {
            process: None,
            on_death: None,
            gauges: None,
            fuse: None,
            dark_since: None,
            tamper: None,
            clock_error_ns: 0,
            disk_latency_ms: Self::DISK_LATENCY_MS,
            time_per_datagram_byte: Duration::ZERO,
            time_per_ping: Duration::ZERO,
            time_per_handshake: Duration::ZERO,
            handshakes: 0,
        });
        Machine(Arc::new(Shared { world, index, name: name.into(), region, state }))
    }

    /// Gives it one core for its calls, which is busy for `time` for each byte that it sends in a datagram.
    pub fn set_time_per_datagram_byte(&self, time: Duration) {
        self.0.state.lock().time_per_datagram_byte = time;
    }

    /// Has that core also work this long for each ping and each handshake that comes to it.
    pub fn set_time_per_greeting(&self, ping: Duration, handshake: Duration) {
        let mut state = self.0.state.lock();
        (state.time_per_ping, state.time_per_handshake) = (ping, handshake);
    }

    /// Puts that much work ahead of all calls, as the onset of a flood does.
    pub fn queue_work(&self, time: Duration) {
        self.process().inspect(|it| it.spend(time));
    }

    /// How many dials it has taken.
    pub fn handshakes(&self) -> u64 {
        self.0.state.lock().handshakes
    }

    pub(super) fn shake_hands(&self) {
        let time = {
            let mut state = self.0.state.lock();
            state.handshakes += 1;
            state.time_per_handshake
        };
        self.queue_work(time);
    }

    pub(super) fn time_per_datagram_byte(&self) -> Duration {
        self.0.state.lock().time_per_datagram_byte
    }

    /// Starts a process with that credential. `on_death` is where its disks learn of its end.
    pub fn boot(&self, role: Role, on_death: impl FnOnce(Death) + Send + 'static) -> Env {
        let process = Process::new(self.clone(), role);
        let gauges = self.world().is_cramped().then(Arc::default);
        {
            let mut state = self.0.state.lock();
            assert!(state.process.is_none(), "{self} is running already");
            state.process = Some(process.clone());
            state.on_death = Some(Box::new(on_death));
            state.dark_since = None;
            state.gauges.clone_from(&gauges);
        }
        self.world().network().wake();
        Env::new(process.platform()).with_gauges(gauges)
    }

    /// The pools of its process that are not whole, by number and name. It knows them only in a [cramped](World::cramp) world.
    pub fn pools_in_use(&self) -> Vec<(usize, &'static str)> {
        let gauges = self.0.state.lock().gauges.clone();
        gauges.filter(|_| self.is_running()).map_or(Vec::new(), |it| it.in_use())
    }

    /// Ends the process at once, if there is one.
    pub fn stop(&self, death: Death) {
        let (process, on_death) = {
            let mut state = self.0.state.lock();
            state.fuse = None;
            if death == Death::PowerCut {
                state.dark_since.get_or_insert_with(Instant::now);
            }
            (state.process.take(), state.on_death.take())
        };
        if let Some((process, on_death)) = process.zip(on_death) {
            self.world().note(format_args!("{self} dies: {death:?}"));
            process.end();
            on_death(death);
        }
    }

    /// Lets the process take that many more steps, and ends it before the next. A step is to send
    /// or receive a batch of frames, or to begin or finish work on a disk.
    pub fn stop_after(&self, steps: u32, death: Death) {
        self.0.state.lock().fuse = Some((steps, death));
    }

    /// Takes back [`Machine::stop_after`].
    pub fn spare(&self) {
        self.0.state.lock().fuse = None;
    }

    /// Freezes or thaws the process, as SIGSTOP and SIGCONT do.
    pub fn set_paused(&self, is_paused: bool) {
        if let Some(process) = self.0.state.lock().process.clone() {
            self.world()
                .note(format_args!("{self} {}", if is_paused { "pauses" } else { "resumes" }));
            self.world().note_delay();
            process.set_paused(is_paused);
        }
    }

    /// Stops or resumes only the threads that serve calls, as in a deadlock.
    pub fn set_calls_hung(&self, are_hung: bool) {
        self.process().inspect(|it| it.set_calls_held(are_hung));
    }

    /// Makes the wall clock wrong by that much, either way.
    pub fn set_clock_error(&self, error_ns: i64) {
        self.world().note(format_args!("{self}'s clock is off by {:.3} s", error_ns as f64 / 1e9));
        self.0.state.lock().clock_error_ns = error_ns;
    }

    /// Sets how long blocking work takes.
    pub fn set_disk_latency(&self, latency_ms: RangeInclusive<u64>) {
        self.world().note(format_args!("{self}'s disk takes {latency_ms:?} ms"));
        self.0.state.lock().disk_latency_ms = latency_ms;
    }

    /// Whether it has a process, paused or not.
    pub fn is_running(&self) -> bool {
        self.0.state.lock().process.is_some()
    }

    /// Its name, which is also its address.
    pub fn name(&self) -> &Arc<str> {
        &self.0.name
    }

    /// Where it is.
    pub fn region(&self) -> RegionId {
        self.0.region
    }

    /// Lets `tamper` change each frame that reaches this machine from now on.
    pub fn tamper(&self, tamper: impl FnMut(&mut Frame) + Send + 'static) {
        self.0.state.lock().tamper = Some(Box::new(tamper));
    }

    pub(super) fn is_tampered_with(&self) -> bool {
        self.0.state.lock().tamper.is_some()
    }

    pub(super) fn take_in(&self, mut frames: Vec<Frame>) -> Vec<Frame> {
        let pings = frames.iter().filter(|frame| frame.kind == FrameKind::Ping).count() as u32;
        let time = self.0.state.lock().time_per_ping * pings;
        self.queue_work(time);
        if let Some(tamper) = &mut self.0.state.lock().tamper {
            frames.iter_mut().for_each(tamper);
        }
        frames
    }

    pub(super) fn index(&self) -> usize {
        self.0.index
    }

    /// The world that it is in.
    pub fn world(&self) -> &World {
        &self.0.world
    }

    pub(super) fn has_power(&self) -> bool {
        self.0.state.lock().dark_since.is_none()
    }

    /// Whether it has no power, and still had some at `instant`.
    pub(super) fn went_dark_after(&self, instant: Instant) -> bool {
        self.0.state.lock().dark_since.is_some_and(|since| since > instant)
    }

    pub(super) fn process(&self) -> Option<Arc<Process>> {
        self.0.state.lock().process.clone()
    }

    pub(super) fn wall_time(&self) -> Date {
        Date(EPOCH.0 + self.world().now().as_nanos() as i64 + self.0.state.lock().clock_error_ns)
    }

    pub(super) fn disk_latency_ms(&self) -> RangeInclusive<u64> {
        self.0.state.lock().disk_latency_ms.clone()
    }

    pub(super) fn burn_fuse(&self) {
        let mut state = self.0.state.lock();
        match &mut state.fuse {
            Some((0, death)) => {
                let death = *death;
                drop(state);
                self.stop(death);
            }
            Some((steps, _)) => *steps -= 1,
            None => {}
        }
    }
}

impl PartialEq for Machine {
    fn eq(&self, other: &Machine) -> bool {
        self.index() == other.index()
    }
}

impl fmt::Display for Machine {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name())
    }
}
