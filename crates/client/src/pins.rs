//! Keeping open files from being purged.
//!
//! A version is kept for the retention period after it was found, so most opens need nothing from the
//! cluster. One that has lasted for a part of that period *pins* its file, and does so again for as long
//! as it lasts. A pin ages as a removal does, so nothing has to be undone when a file is closed or its
//! client dies. While the client is stopped or cut off, nodes do that for it: see [`crate::open_files`].
//!
//! A walk at one instant *holds* that instant by the same list.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tidewater_protocol::{FileId, ShardId, Time, read};
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, sleep, timeout};

use crate::Client;
use crate::open_files::{List, OPEN_TIMEOUT};
use crate::retry::deadline_after;
use crate::slots::{Slots, Tenant};

/// How often a client with open files looks for pins that are due. It asks nobody for that. A guess
/// that suits a retention of a second or two.
pub(crate) const LOOK_PERIOD: Duration = Duration::from_millis(250);

/// A pin is due once this share of the retention has passed, which is three hours by default. The rest
/// is left for outages. A guess.
const PINS_IN_RETENTION: u32 = 8;

/// However short the retention, a pin that has been logged is not renewed sooner. It lasts far longer.
const SHORTEST_RENEWAL: Duration = Duration::from_secs(1);

/// After a failure a pin waits for this share of its period, or for this long if that is less. Guesses.
const TRIES_IN_PERIOD: u32 = 8;
pub(crate) const LONGEST_PAUSE: Duration = Duration::from_secs(10);

/// The retention may have been shortened while the client had no connection to hear of it by. So for as
/// long as files are open it asks for the map this often. A guess.
pub(crate) const MAP_PERIOD: Duration = Duration::from_mins(1);

/// While this exists, its file is not purged. That holds for no longer than `region_grace` beyond the file's retention.
pub struct Pin(Arc<Pinned>);

impl Pin {
    pub(crate) fn is_in_slot(&self) -> bool {
        self.0.tenant.is_some()
    }
}

struct Pinned {
    file: FileId,
    opened: Instant,
    /// Whether it is named to a node however briefly it has been open.
    is_urgent: AtomicBool,
    /// It stays in its slot for as long as this exists, if its lookup has named it.
    tenant: Option<Tenant>,
    state: Mutex<State>,
}

/// It goes by the client's monotonic clock, since its reckoning of cluster time can go back.
struct State {
    /// When the file was opened, or the last pin was sent that is known to have been logged.
    since: Instant,
    /// How much of the retention may have passed by then.
    age: Duration,
    /// When it may next be sent, unless it is on its way.
    not_before: Option<Instant>,
}

/// The pins of one client. A task renews them for as long as there are any.
#[derive(Default)]
pub(crate) struct Pins {
    kept: Mutex<Option<Kept>>,
    /// The opens that wait for the next list to be sent. Each goes on when its sender is dropped.
    openers: Mutex<Vec<oneshot::Sender<()>>>,
    has_opener: Notify,
    /// How long they wait at most, once a list has been sent. It is zero if they would wait in vain.
    time_limit: Mutex<Option<Duration>>,
    /// The files that were opened until then are in a list of lasting files that a node has taken.
    listed_until: Mutex<Option<Instant>>,
    pub slots: Slots,
}

#[derive(Default)]
struct Kept {
    files: Vec<Weak<Pinned>>,
    instants: Vec<Weak<Hold>>,
}

/// While this exists, the cluster tries to keep the tree as it was at `instant`.
pub(crate) struct Hold {
    instant: Time,
    pub taken: Instant,
}

impl Client {
    /// Keeps the contents of `file`, which had a name at the time `seen`, and all that is appended to it.
    pub fn pin(&self, file: FileId, seen: Time) -> Pin {
        self.pin_in_slot(file, seen, None)
    }

    /// The same, for a file that its lookup may have named.
    pub(crate) fn pin_in_slot(&self, file: FileId, seen: Time, tenant: Option<Tenant>) -> Pin {
        let now = Instant::now();
        let tenant = tenant.and_then(|it| it.settle(file, now));
        let state = State { since: now, age: self.now().since(seen), not_before: Some(now) };
        let pin = Arc::new(Pinned {
            file,
            opened: now,
            is_urgent: false.into(),
            tenant,
            state: state.into(),
        });
        self.keep(|kept| kept.files.push(Arc::downgrade(&pin)));
        Pin(pin)
    }

    /// Waits a moment for a majority of nodes to hear of `pin`, so that it holds even if this client is stopped at once.
    pub async fn until_named(&self, pin: &Pin) {
        if pin.is_in_slot() {
            return;
        }
        let (pins, (opener, named)) = (&self.shared.pins, oneshot::channel());
        let time_limit = pins.time_limit.lock().unwrap_or(OPEN_TIMEOUT);
        if !pin.0.is_urgent.swap(true, Relaxed) && !time_limit.is_zero() {
            pins.openers.lock().push(opener);
            pins.has_opener.notify_one();
            _ = timeout(time_limit, named).await;
        }
    }

    /// A view that stays at `instant`, and holds it for as long as it or a clone of it exists.
    pub(crate) fn holding(&self, instant: Time) -> Client {
        if self.hold.as_ref().is_some_and(|hold| hold.instant == instant) {
            return self.clone();
        }
        let hold = Arc::new(Hold { instant, taken: Instant::now() });
        self.keep(|kept| kept.instants.push(Arc::downgrade(&hold)));
        Client { hold: Some(hold), ..self.staying_at(instant) }
    }

    /// Starts the task that empties slots, unless it runs.
    pub(crate) fn mind_slots(&self) {
        self.keep(|_| {});
    }

    fn keep(&self, add: impl FnOnce(&mut Kept)) {
        let mut pins = self.shared.pins.kept.lock();
        let is_first = pins.is_none();
        add(pins.get_or_insert_default());
        drop(pins);
        if is_first {
            let client = Client { hold: None, ..self.with_timeout(LONGEST_PAUSE) };
            self.env().spawn(client.keep_open_files());
        }
    }

    async fn keep_open_files(self) {
        let is_any_named = <[AtomicBool; 2]>::default();
        tokio::select! {
            biased;
            () = self.renew_pins(&is_any_named) => {}
            () = self.name_open_files(List::Lasting, &is_any_named[0]) => {}
            () = self.name_open_files(List::JustOpened, &is_any_named[1]) => {}
        }
    }

    /// Returns once no file is open, and no node takes one to be.
    async fn renew_pins(&self, is_any_named: &[AtomicBool]) {
        let mut refreshed = Instant::now();
        loop {
            sleep(LOOK_PERIOD).await;
            if refreshed.elapsed() >= MAP_PERIOD {
                refreshed = Instant::now();
                self.refresh_aside();
            }
            self.empty_slots();
            let period = self.map().retention / PINS_IN_RETENTION;
            let goes_on = is_any_named.iter().any(|it| it.load(Relaxed));
            let Some(due) = self.shared.pins.take_due(period, goes_on) else {
                return;
            };
            // A shard that is down must not hold up the pins of the others.
            for (shard, pins) in due {
                self.env().spawn(self.clone().send_pins(shard, pins, period));
            }
        }
    }

    async fn send_pins(self, shard: ShardId, pins: Vec<Arc<Pinned>>, period: Duration) {
        let mut is_logged = true;
        for batch in pins.chunks(read::Pin::MAX_FILES) {
            let call = read::Pin { shard, files: batch.iter().map(|it| it.file).collect() };
            let sent = Instant::now();
            let send =
                self.call_replicas(shard.into(), &call, deadline_after(self.timeout), |&it| it);
            is_logged = is_logged && send.await == Ok(true);
            let retry_at = Instant::now() + LONGEST_PAUSE.min(period / TRIES_IN_PERIOD);
            for mut state in batch.iter().map(|it| it.state.lock()) {
                if is_logged {
                    (state.since, state.age) = (sent, Duration::ZERO);
                }
                state.not_before = Some(if is_logged { sent + SHORTEST_RENEWAL } else { retry_at });
            }
        }
    }
}

impl Pins {
    /// Waits for `pause`, or for an open unless those have a `time_limit` of zero. Returns the opens that wait for this round.
    pub async fn next_round(
        &self,
        pause: Duration,
        time_limit: Duration,
    ) -> Vec<oneshot::Sender<()>> {
        *self.time_limit.lock() = Some(time_limit);
        tokio::select! {
            biased;
            () = self.has_opener.notified(), if !time_limit.is_zero() => {}
            () = sleep(pause) => {}
        }
        std::mem::take(&mut self.openers.lock())
    }

    /// The files that are open and have been for more than a moment: `at_most` so many, and the oldest first.
    pub fn lasting(&self, at_most: usize) -> Vec<FileId> {
        let (all, now) = (self.kept.lock(), Instant::now());
        let open = all.iter().flat_map(|kept| &kept.files).filter_map(Weak::upgrade);
        open.filter(|it| now - it.opened >= LOOK_PERIOD).map(|it| it.file).take(at_most).collect()
    }

    /// Notes that a node has the files that were [lasting](Pins::lasting) `at` that moment.
    pub fn note_listed(&self, at: Instant) {
        *self.listed_until.lock() = at.checked_sub(LOOK_PERIOD);
    }

    /// Whether a file that was `opened` then is in that list.
    pub fn is_listed(&self, opened: Instant) -> bool {
        Some(opened) <= *self.listed_until.lock()
    }

    /// The urgent files that were opened too late for that: `at_most` so many, and the newest first.
    pub fn just_opened(&self, at_most: usize) -> Vec<FileId> {
        let (listed_until, all) = (*self.listed_until.lock(), self.kept.lock());
        let open = all.iter().flat_map(|kept| &kept.files).rev().filter_map(Weak::upgrade);
        let recent = open.take_while(|it| Some(it.opened) > listed_until);
        recent.filter(|it| it.is_urgent.load(Relaxed)).map(|it| it.file).take(at_most).collect()
    }

    /// The oldest instant that has been held for more than a moment.
    pub fn oldest_instant(&self) -> Option<Time> {
        let all = self.kept.lock();
        let held = all.iter().flat_map(|kept| &kept.instants).filter_map(Weak::upgrade);
        held.filter(|it| it.taken.elapsed() >= LOOK_PERIOD).map(|it| it.instant).min()
    }

    /// The pins that must be sent now, by their files' homes. `None` means that no file is open any more, and ends the task unless it `goes_on`.
    fn take_due(
        &self,
        period: Duration,
        goes_on: bool,
    ) -> Option<BTreeMap<ShardId, Vec<Arc<Pinned>>>> {
        let (mut all, mut due, now) =
            (self.kept.lock(), BTreeMap::<_, Vec<_>>::new(), Instant::now());
        let Kept { files, instants } = all.as_mut()?;
        instants.retain(|hold| hold.strong_count() > 0);
        files.retain(|pin| {
            let Some(pin) = pin.upgrade() else { return false };
            let mut state = pin.state.lock();
            let is_old = state.age.saturating_add(now - state.since) >= period;
            if state.not_before.take_if(|it| is_old && *it <= now).is_some() {
                due.entry(pin.file.home()).or_default().push(pin.clone());
            }
            true
        });
        let is_over = files.is_empty() && instants.is_empty() && !goes_on && self.slots.are_empty();
        all.take_if(|_| is_over).is_none().then_some(due)
    }
}
