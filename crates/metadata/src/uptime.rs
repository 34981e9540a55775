//! Counting for how long each shard has been up, which is what its history ages by.
//!
//! A leader adds up small steps of cluster time, and logs the sum now and then. It leaves out a long
//! step, which is a jump to the time of another replica set, and the time for which any other group is down.
//! What it has not logged when it stops leading is forgotten, so every error keeps history for longer.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use tidewater_namespace::shard::{Command, usage};
use tidewater_protocol::codec::Since;
use tidewater_protocol::{GroupId, RpcError, ShardId, Time};
use tokio::time::{sleep, timeout};

use crate::node::Node;

const STEP: Duration = Duration::from_millis(500);

/// A guess, above the stalls of a busy node. It is the most that one outage can add to an age.
const LONGEST_STEP: Duration = Duration::from_millis(1500);

/// History outlives its retention by up to one period, and by one more for each change of leader.
/// The period is this share of the retention, or this long if that is less. Both are guesses.
const PERIODS_IN_RETENTION: u32 = 64;
const LONGEST_PERIOD: Duration = Duration::from_mins(1);

/// For each shard that this node leads, the uptime that it has yet to log, and up to when that is counted.
#[derive(Default)]
pub struct UnloggedUptime(Mutex<BTreeMap<ShardId, Count>>);

#[derive(Clone, Copy)]
struct Count {
    sum: Duration,
    until: Time,
}

impl Count {
    fn up_to(self, now: Time) -> Count {
        let step = Some(now.since(self.until)).filter(|&step| step <= LONGEST_STEP);
        Count { sum: self.sum + step.unwrap_or_default(), until: now }
    }
}

impl Node {
    pub async fn count_uptime(self: Arc<Self>) {
        loop {
            sleep(STEP).await;
            let seats = self.host.seats().borrow().clone();
            let mut unlogged = self.uptime.0.lock();
            let begun = Count { sum: Duration::ZERO, until: self.now() };
            let counts = seats.into_iter().filter_map(|(group, seat)| match group {
                GroupId::Shard(id) if seat.leading => {
                    Some((id, unlogged.get(&id).map_or(begun, |it| it.up_to(begun.until))))
                }
                _ => None,
            });
            *unlogged = counts.collect();
        }
    }

    /// Logs the ticks by which the leases of silent holders age. One that fails is due again.
    pub async fn age_leases(self: Arc<Self>) {
        loop {
            sleep(STEP).await;
            let tick = Command::Tick(Since::in_base(()));
            let has_other_sets = self.map().sets(self.primary).len() > 1;
            let is_due = |&id: &ShardId| {
                self.require_leader(id.into()).is_ok()
                    && self.read(id, |shard, _, _| Ok(shard.needs_tick(self.now(), has_other_sets)))
                        == Ok(true)
            };
            let due: Vec<_> = self.shards.all().filter(is_due).collect();
            _ = timeout(STEP, join_all(due.into_iter().map(|id| self.propose(id, &tick)))).await;
        }
    }

    /// Takes back what has been counted of an outage elsewhere in the primary.
    pub fn discount_uptime(&self, outage: Duration) {
        let now = self.now();
        for count in self.uptime.0.lock().values_mut() {
            *count = Count { sum: count.up_to(now).sum.saturating_sub(outage), until: now };
        }
    }

    /// Logs what has been counted, if that is due. A shard in which nothing ages logs nothing.
    pub async fn log_uptime(&self, id: ShardId) -> Result<(), RpcError> {
        let (map, now) = (self.map(), self.now());
        let is_due = self.rehearse_and_read(id, |shard, state, _| {
            // What a purge has left ages by the grace alone.
            let grace = usage::has_remains(state)?.then_some(map.care.region_grace);
            // Files that expire age by their policy.
            let other = grace.into_iter().chain(shard.policies().shortest_lifetime()).min();
            let age = map.retention.min(other.unwrap_or(Duration::MAX));
            let period = LONGEST_PERIOD.min(age / PERIODS_IN_RETENTION);
            Ok(now.since(shard.uptime().logged_at()) >= period
                && (other.is_some() || shard.has_history(state)?))
        });
        if is_due.await? {
            let counted = self.uptime.0.lock().get_mut(&id).map_or(Duration::ZERO, |count| {
                *count = count.up_to(self.now());
                std::mem::take(&mut count.sum)
            });
            self.propose(id, &Command::AddUptime { counted, shown: self.lowest_mark() }).await?;
        }
        Ok(())
    }
}
