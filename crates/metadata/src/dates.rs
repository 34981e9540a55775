//! Giving dates to cluster time.
//!
//! Every command is logged with the offset that dates it. All nodes use the offset in the registry's
//! calendar, so dates are in the order of times across shards, and a file's date leads back to the
//! very time of its save. The registry's leader keeps that offset near most voters' wall clocks.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tidewater_namespace::registry::Command;
use tidewater_net::Router;
use tidewater_protocol::calendar::{Era, GetCalendar};
use tidewater_protocol::codec::Since;
use tidewater_protocol::node::{ClockReading, ReadClock};
use tidewater_protocol::{DateOffset, GroupId, RpcError};
use tokio::time::{Instant, sleep};

use crate::machine::TheRegistry;
use crate::node::Node;

/// How often the calendar is compared with the wall clocks, which are heard as often.
const PERIOD: Duration = Duration::from_millis(100);

/// The calendar begins a new era when it is this far off. A guess, well above NTP's corrections.
const MAX_DRIFT: Duration = Duration::from_millis(100);

/// A node does not use a calendar that is this far off: it may be from before an outage. A guess.
const MAX_ERROR: Duration = Duration::from_millis(500);

/// How long a node's first writes wait for the calendar, and how often they look. The registry corrects it
/// within three periods, and if the registry is down, writes go on without it.
const FIRST_WAIT: Duration = Duration::from_millis(500);
const FIRST_WAIT_STEP: Duration = Duration::from_millis(10);

#[derive(Default)]
pub struct Dates {
    /// The calendar's offset, as far as this node has heard.
    offset: Mutex<Option<DateOffset>>,
    has_waited: AtomicBool,
}

impl Dates {
    pub fn hear(&self, offset: DateOffset) {
        *self.offset.lock() = Some(offset);
    }
}

pub fn routes(node: &Arc<Node>, router: &mut Router) {
    router.on(node, async |node, _, ReadClock| {
        // Nodes that have all lost their disks count from zero. Storage nodes would take every open
        // file for one from the future, and later for an abandoned one.
        let has_lost =
            node.host.seats().borrow().get(&GroupId::Coordinator).is_some_and(|it| it.has_lost);
        if has_lost { Err(RpcError::Behind) } else { node.read_clock() }
    });
    router.on(node, async |node, _, GetCalendar { date }| {
        let (calendar, known_until) =
            node.read(TheRegistry, |it, _, time| Ok((it.calendar().clone(), time)))?;
        // A replica that has missed an outage would lead every later date to too late a time.
        let has_reached = |date| calendar.time_of(date, known_until) <= Some(known_until);
        let is_current = match node.host.clock().wall_offsets() {
            Some(_) => node.correction(calendar.offset(), MAX_DRIFT).is_none(),
            None => date.is_none(),
        };
        let serves = calendar.offset().is_some() && (is_current || date.is_some_and(has_reached));
        serves.then_some(calendar).ok_or(RpcError::Behind)
    });
}

impl Node {
    /// What dates the present time.
    pub fn date_offset(&self) -> DateOffset {
        let known = *self.dates.offset.lock();
        let offset = self.correction(known, MAX_ERROR).or(known);
        offset.unwrap_or_else(|| DateOffset::between(self.estimated_now(), self.env.wall_time()))
    }

    /// Holds this process's first writes to `group` until the calendar is right.
    ///
    /// Cluster time stands still in an outage, so the calendar is behind after one. A file that was dated
    /// before the correction would get a date that the corrected calendar leads to an earlier time.
    pub async fn until_calendar_is_right(&self, group: GroupId) {
        if self.dates.has_waited.load(Relaxed) || self.require_leader(group).is_err() {
            return;
        }
        let deadline = Instant::now() + FIRST_WAIT;
        let is_right = || {
            let known = *self.dates.offset.lock();
            self.host.clock().wall_offsets().is_some()
                && self.correction(known, MAX_DRIFT).is_none()
        };
        while !is_right() && Instant::now() < deadline {
            Box::pin(sleep(FIRST_WAIT_STEP)).await;
        }
        self.dates.has_waited.store(true, Relaxed);
    }

    /// Fails on a node with an empty disk that has heard from no other. A client would date its
    /// requests by that, and then find them all past the horizon.
    pub fn read_clock(&self) -> Result<ClockReading, RpcError> {
        let (time, stopped_for) = (self.now(), self.host.clock().stopped_for());
        let reading = ClockReading { time, stopped_for, offset: self.date_offset() };
        (time.0 > 0).then_some(reading).ok_or(RpcError::Behind)
    }

    /// Whether this node learns the offset from a replica of its own.
    pub fn holds_calendar(&self) -> bool {
        self.map.read().replicas(GroupId::Registry, self.region).contains(&self.id)
    }

    /// Follows the calendar, and on the registry's leader corrects it.
    pub async fn keep_calendar(self: Arc<Self>) {
        let (mut right_until, mut was_wrong) = (self.now(), false);
        loop {
            sleep(PERIOD).await;
            let read = || self.read(TheRegistry, |it, _, _| Ok(it.calendar().offset()));
            let Some(Ok(logged)) = self.holds_calendar().then(read) else { continue };
            logged.inspect(|&offset| self.dates.hear(offset));
            let correction = self.correction(logged, MAX_DRIFT);
            match correction {
                None => right_until = self.now(),
                // One look can catch voters whose clocks have yet to hear each other.
                Some(offset) if was_wrong && self.require_leader(GroupId::Registry).is_ok() => {
                    let era = Era { from: right_until, noticed: self.now(), offset, merged: None };
                    let begin = Since::new(self.map().level, era)
                        .map_or(Command::BeginEra(era), Command::BeginEraInRoom);
                    if self.propose(TheRegistry, &begin).await.is_ok() {
                        let date = offset.date_of(self.now());
                        tracing::info!(?date, "the calendar follows most voters' wall clocks");
                        self.dates.hear(offset);
                    }
                }
                Some(_) => {}
            }
            was_wrong = correction.is_some();
        }
    }

    /// What most voters' wall clocks give instead, if `known` is off by more than `tolerance`.
    fn correction(&self, known: Option<DateOffset>, tolerance: Duration) -> Option<DateOffset> {
        let (lowest, highest) = self.host.clock().wall_offsets()?.into_inner();
        let Some(known) = known else { return Some(lowest) };
        Some(known.clamp(lowest, highest)).filter(|nearest| nearest.distance(known) > tolerance)
    }
}
