//! Counting for how long each shard has been up, which is what its history ages by.
//!
//! A leader adds up small steps of cluster time, and logs the sum now and then. It leaves out a long
//! step, which is a pause of its own or a leap to the time of another replica set. What it has not
//! logged when it stops leading is forgotten, so every error keeps history for longer.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidewater_protocol::{Failure, GroupId, ShardId};
use tidewater_tree::shard::Command;
use tokio::time::sleep;

use crate::node::Node;

const STEP: Duration = Duration::from_millis(500);

/// A guess, above the stalls of a busy node. It is the most that one outage can add to an age.
const LONGEST_STEP: Duration = Duration::from_millis(1500);

/// History outlives its retention by up to two periods, and by one more for each change of leader.
/// The period is this share of the retention, or this long if that is less. Both are guesses.
const PERIODS_IN_RETENTION: u32 = 64;
const LONGEST_PERIOD: Duration = Duration::from_mins(1);

/// For each shard that this node leads, the uptime that it has yet to log.
#[derive(Default)]
pub struct UnloggedUptime(Mutex<BTreeMap<ShardId, Duration>>);

impl Node {
    pub async fn count_uptime(self: Arc<Self>) {
        loop {
            let before = self.now();
            sleep(STEP).await;
            let step = Some(self.now().since(before)).filter(|&step| step <= LONGEST_STEP);
            let seats = self.host.seats().borrow().clone();
            let mut unlogged = self.uptime.0.lock();
            let counted = seats.into_iter().filter_map(|(group, seat)| match group {
                GroupId::Shard(id) if seat.leading => {
                    let so_far = unlogged.get(&id).map(|&it| it + step.unwrap_or_default());
                    Some((id, so_far.unwrap_or_default()))
                }
                _ => None,
            });
            *unlogged = counted.collect();
        }
    }

    /// Logs what has been counted, if that is due. A shard with no history logs nothing.
    pub async fn log_uptime(&self, id: ShardId) -> Result<(), Failure> {
        let due = self.now() - LONGEST_PERIOD.min(self.map().retention / PERIODS_IN_RETENTION);
        let is_due = self.read(id, |shard, state, _| {
            Ok(shard.uptime().logged_at() <= due && shard.has_history(state)?)
        })?;
        if is_due {
            let counted = self.uptime.0.lock().get_mut(&id).map(std::mem::take);
            self.propose(id, &Command::AddUptime(counted.unwrap_or_default())).await?;
        }
        Ok(())
    }
}
