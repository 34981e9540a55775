//! The state of the network: distances, and the troubles that it has at the moment.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use parking_lot::Mutex;
use tidewater_protocol::{Method, RegionId};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use super::machine::Machine;

/// Round trips between the first three regions: 0 and 1, 0 and 2, 1 and 2.
const ROUND_TRIPS_MS: [u64; 3] = [60, 100, 150];

/// The queue of a crowded machine is that of `scripts/bench-crowd`. A batch that is dropped waits as on Linux.
const LONGEST_QUEUE: Duration = Duration::from_millis(250);
const FIRST_RETRANSMISSION: Duration = Duration::from_millis(200);

/// The region of a machine that is near to all others, and that no trouble reaches.
pub const ABOVE_IT_ALL: RegionId = RegionId(u8::MAX);

/// What lies between the machines.
#[derive(Default)]
pub struct Network {
    /// The bytes of blocks that have been sent beside replies, from one region to another.
    carried: Mutex<BTreeMap<(RegionId, RegionId), u64>>,
    troubles: Mutex<BTreeMap<TroubleId, (Route, Trouble)>>,
    /// Until when each machine's narrow link is taken, by the machine's index.
    taken_until: Mutex<BTreeMap<usize, Instant>>,
    /// Until when the capped link from one region to another is taken.
    capped_until: Mutex<BTreeMap<(RegionId, RegionId), Instant>>,
    /// Until when each machine is busy with its queue, if it is crowded.
    queued_until: Mutex<BTreeMap<usize, Instant>>,
    changed: Notify,
}

/// Some of the ways from one machine to another.
#[derive(Debug, Clone)]
pub struct Route {
    from: Side,
    to: Side,
    both_ways: bool,
}

/// Some machines. Those that are added later count too.
#[derive(Debug, Clone)]
pub enum Side {
    /// Those with these names.
    Machines(Vec<String>),
    /// Those in this region.
    Region(RegionId),
    /// Those of the clients, in every region.
    Clients,
    /// All that are not on the other side.
    Rest,
}

/// What can be wrong with a [`Route`].
#[derive(Debug, Clone, Copy)]
pub enum Trouble {
    /// Nothing gets through. As with TCP, what was sent arrives once the trouble is over.
    Cut,
    /// Everything takes this much longer.
    Lag(Duration),
    /// With this probability a batch is held up for seconds, and its connection with it.
    Stall(f64),
    /// Each machine sends only this much, which its connections share.
    Narrow {
        /// The rate.
        bytes_per_s: u32,
    },
    /// All connections from one region to another share this rate, in one queue that drops nothing.
    Capped {
        /// The rate.
        bytes_per_s: u32,
    },
    /// Each machine takes in only this many batches, from one short queue. One that finds the queue full
    /// is sent again later, as by TCP. A dial counts as several.
    Crowded {
        /// The rate.
        batches_per_s: u32,
    },
    /// Each long batch waits this long before it sets out, and its connection with it.
    Starvation(Duration),
    /// With this probability a frame is lost.
    Loss(f64),
    /// With this probability a datagram is lost. Connections hide their losses, as TCP does.
    DatagramLoss(f64),
    /// A firewall drops all datagrams.
    NoDatagrams,
    /// Every call of this method on a connection is lost.
    Censorship(Method),
    /// With this probability a frame arrives twice.
    Duplication(f64),
    /// With this probability a batch breaks its connection, before or after it has got through,
    /// and a datagram is cut short.
    Reset(f64),
}

/// A trouble that is under way.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct TroubleId(u64);

impl Network {
    pub(super) fn afflict(&self, route: Route, trouble: Trouble) -> TroubleId {
        let mut troubles = self.troubles.lock();
        let id = TroubleId(troubles.last_key_value().map_or(0, |(last, _)| last.0 + 1));
        troubles.insert(id, (route, trouble));
        id
    }

    pub(super) fn mend(&self, id: TroubleId) -> Option<(Route, Trouble)> {
        self.wake();
        self.troubles.lock().remove(&id)
    }

    pub(super) fn carry(&self, from: RegionId, to: RegionId, bytes: usize) {
        *self.carried.lock().entry((from, to)).or_default() += bytes as u64;
    }

    pub(super) fn carried(&self, from: RegionId, to: RegionId) -> u64 {
        self.carried.lock().get(&(from, to)).copied().unwrap_or(0)
    }

    /// Takes the next free stretch of that length on a machine's narrow link, and says when it ends.
    pub(super) fn take_link(&self, from: &Machine, time: Duration) -> Instant {
        let (mut taken_until, now) = (self.taken_until.lock(), Instant::now());
        let until = taken_until.entry(from.index()).or_insert(now);
        *until = now.max(*until) + time;
        *until
    }

    /// Queues what takes that `time` on the capped link between two machines' regions, and says how long until it has left.
    pub(super) fn take_capped_link(
        &self,
        from: &Machine,
        to: &Machine,
        time: Duration,
    ) -> Duration {
        let (mut capped_until, now) = (self.capped_until.lock(), Instant::now());
        let until = capped_until.entry((from.region(), to.region())).or_insert(now);
        *until = now.max(*until) + time;
        *until - now
    }

    /// Waits until a batch has found room in the queue of a crowded machine, and says how long it is in it.
    pub(super) async fn queue_for(&self, from: &Machine, to: &Machine) -> Duration {
        let mut pause = FIRST_RETRANSMISSION;
        loop {
            if let Some(wait) = self.try_to_queue(from, to) {
                return wait;
            }
            sleep(pause).await;
            pause *= 2;
        }
    }

    /// How long a batch or a datagram is in the queue of a crowded machine, unless that is full.
    pub(super) fn try_to_queue(&self, from: &Machine, to: &Machine) -> Option<Duration> {
        let rate = self.troubles(from, to).into_iter().find_map(|trouble| match trouble {
            Trouble::Crowded { batches_per_s } => Some(batches_per_s),
            _ => None,
        });
        let Some(rate) = rate else { return Some(Duration::ZERO) };
        let (mut queued_until, now) = (self.queued_until.lock(), Instant::now());
        let until = queued_until.entry(to.index()).or_insert(now);
        (*until < now + LONGEST_QUEUE).then(|| {
            *until = now.max(*until) + Duration::from_secs(1) / rate;
            *until - now
        })
    }

    pub(super) fn troubles(&self, from: &Machine, to: &Machine) -> Vec<Trouble> {
        if [from.region(), to.region()].contains(&ABOVE_IT_ALL) {
            return Vec::new();
        }
        let troubles = self.troubles.lock();
        let on_the_way = troubles.values().filter(|(route, _)| route.covers(from, to));
        on_the_way.map(|&(_, trouble)| trouble).collect()
    }

    /// The time that one batch takes if nothing is wrong.
    pub(super) fn latency(from: &Machine, to: &Machine) -> Duration {
        let distance_ms = match (from.region().0, to.region().0) {
            (from, to) if from == to || from.max(to) == ABOVE_IT_ALL.0 => 0,
            (from, to) => ROUND_TRIPS_MS[usize::from(from + to - 1)] / 2,
        };
        from.world().draw_ms(distance_ms + 1..=distance_ms + 2)
    }

    pub(super) fn is_cut(&self, from: &Machine, to: &Machine) -> bool {
        self.troubles(from, to).iter().any(|it| matches!(it, Trouble::Cut))
    }

    /// Waits until frames get from one machine to the other.
    pub(super) async fn until_open(&self, from: &Machine, to: &Machine) {
        loop {
            let changed = self.changed.notified();
            if !self.is_cut(from, to) && from.has_power() && to.has_power() {
                return;
            }
            changed.await;
        }
    }

    pub(super) fn wake(&self) {
        self.changed.notify_waiters();
    }
}

impl Route {
    /// From one side to the other, but not back.
    pub fn one_way(from: Side, to: Side) -> Route {
        Route { from, to, both_ways: false }
    }

    /// Between one side and all else, both ways.
    pub fn around(side: Side) -> Route {
        Route::between(side, Side::Rest)
    }

    /// Between two sides, both ways.
    pub fn between(from: Side, to: Side) -> Route {
        Route { from, to, both_ways: true }
    }

    /// Every way there is.
    pub fn everywhere() -> Route {
        Route::between(Side::Rest, Side::Rest)
    }

    fn covers(&self, from: &Machine, to: &Machine) -> bool {
        let is_on = |side: &Side, other: &Side, machine| match side {
            Side::Rest => !other.names(machine),
            _ => side.names(machine),
        };
        let leads = |from, to| is_on(&self.from, &self.to, from) && is_on(&self.to, &self.from, to);
        leads(from, to) || (self.both_ways && leads(to, from))
    }
}

impl Side {
    /// Just these machines.
    pub fn of<'a>(machines: impl IntoIterator<Item = &'a Machine>) -> Side {
        Side::Machines(machines.into_iter().map(Machine::to_string).collect())
    }

    fn names(&self, machine: &Machine) -> bool {
        match self {
            Side::Machines(names) => names.iter().any(|name| **name == **machine.name()),
            Side::Region(region) => machine.region() == *region,
            Side::Clients => machine.name().starts_with("client-"),
            Side::Rest => false,
        }
    }
}

impl fmt::Display for Route {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} {} {}", self.from, if self.both_ways { "<->" } else { "->" }, self.to)
    }
}

impl fmt::Display for Side {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Side::Machines(names) => f.write_str(&names.join(", ")),
            Side::Region(region) => write!(f, "region {region}"),
            Side::Clients => f.write_str("the clients"),
            Side::Rest => f.write_str("all others"),
        }
    }
}
