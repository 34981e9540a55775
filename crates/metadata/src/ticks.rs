//! Ticks: empty log entries that move an idle shard's time on.
//!
//! A shard can be read at a time only once its log has reached it, and a tide mark is held back by the
//! slowest shard. So with other regions all shards tick now and then, and at once when someone waits.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewater_net::Router;
use tidewater_protocol::{Failure, RegionId, Time, call};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until};

use crate::machine::Group;
use crate::node::Node;

/// How far the other regions may fall behind for want of ticks when nobody is waiting.
const IDLE_PERIOD: Duration = Duration::from_millis(200);

/// The shortest time between two rounds of ticks, however many are waiting.
const BUSY_PERIOD: Duration = Duration::from_millis(10);

/// Asks a node to bring the groups that it leads up to this time.
#[derive(Serialize, Deserialize)]
struct WantTicks(Time);
call!(WantTicks => ());

/// The latest times that someone is waiting for.
#[derive(Default)]
pub struct Ticks {
    /// Through this node, from all shards.
    wanted: watch::Sender<Time>,
    /// Through any node, from the shards that this one leads.
    owed: watch::Sender<Time>,
}

impl Ticks {
    /// Asks for every shard to reach `time`, which must come from a node.
    pub fn want(&self, time: Time) {
        raise(&self.wanted, time);
    }
}

fn raise(latest: &watch::Sender<Time>, time: Time) {
    latest.send_if_modified(|latest| std::mem::replace(latest, time.max(*latest)) < time);
}

pub fn routes(node: &Arc<Node>, router: &mut Router) {
    let node = node.clone();
    router.on_notice(move |_, WantTicks(time)| raise(&node.ticks.owed, time));
}

impl Node {
    /// In the primary, sees to it that `group` will reach a time that a client wants to read at.
    pub async fn tick_to(&self, group: impl Group, time: Time) -> Result<(), Failure> {
        if self.is_primary() && self.read(group, |_, _, now| Ok(now < time))? {
            self.reach(time).await?;
            // Not just `time`: if the ticks for that were lost, asking for the same again would do nothing.
            self.ticks.want(self.now());
        }
        Ok(())
    }

    pub async fn ask_for_ticks(self: Arc<Self>) {
        let mut wanted = self.ticks.wanted.subscribe();
        while wanted.changed().await.is_ok() {
            let time = *wanted.borrow_and_update();
            for (_, peer) in self.peers_in(RegionId::PRIMARY) {
                peer.notify(&WantTicks(time));
            }
            sleep(BUSY_PERIOD / 2).await;
        }
    }

    pub async fn log_ticks(self: Arc<Self>) {
        let has_other_regions = self.map().regions.len() > 1;
        let mut owed = self.ticks.owed.subscribe();
        let mut next_round = Instant::now();
        loop {
            let time = tokio::select! {
                biased;
                () = sleep_until(next_round), if has_other_regions => {
                    next_round = Instant::now() + IDLE_PERIOD;
                    self.now()
                }
                _ = owed.changed() => *owed.borrow_and_update(),
            };
            self.host.clock().observe(time);
            self.host.tick(time).await;
            sleep(BUSY_PERIOD).await;
        }
    }
}
