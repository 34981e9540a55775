//! Seals, which move an idle shard's time on.
//!
//! A shard can be read at a time only once it has reached it, and a tide mark is held back by the
//! slowest shard. And a path is dated by the shard that it was looked up on, so one that stood
//! still would give out paths too old for the others to check. So all leaders seal the time now and
//! then, and eagerly for a while after someone has had to wait.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewater_net::Router;
use tidewater_protocol::{RegionId, RpcError, Time, call};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use crate::machine::Group;
use crate::node::Node;

/// How far the other regions may fall behind for want of seals when nobody is waiting.
const IDLE_PERIOD: Duration = Duration::from_millis(200);

/// The time between two seals while a leader is eager, and how long it stays so once it is asked.
const EAGER_PERIOD: Duration = Duration::from_millis(10);
const EAGER_FOR: Duration = Duration::from_millis(300);

/// How often a node asks again while its callers go on waiting.
const ASK_PERIOD: Duration = Duration::from_millis(200);

/// Asks a node to seal the groups that it leads eagerly, from this time on.
#[derive(Serialize, Deserialize)]
struct WantSeals(Time);
call!(WantSeals => ());

/// The latest times that someone is waiting for.
#[derive(Default)]
pub struct Seals {
    /// Through this node, from all shards.
    wanted: watch::Sender<Time>,
    /// Through any node, from the shards that this one leads.
    owed: watch::Sender<Time>,
}

impl Seals {
    /// Asks for every shard to reach `time`, which must come from a node.
    pub fn want(&self, time: Time) {
        self.wanted.send_modify(|wanted| *wanted = time.max(*wanted));
    }

    /// Whether anyone in the cluster has lately had to wait for time to move.
    pub fn are_awaited(&self, now: Time) -> bool {
        now.since(*self.owed.borrow()) < EAGER_FOR
    }
}

pub fn routes(node: &Arc<Node>, router: &mut Router) {
    let node = node.clone();
    router.on_notice(move |_, WantSeals(time)| {
        node.seals.owed.send_modify(|owed| *owed = time.max(*owed));
    });
}

impl Node {
    /// In the primary, sees to it that `group` will reach a time that a client wants to read at.
    pub async fn bring_to(&self, group: impl Group, time: Time) -> Result<(), RpcError> {
        if self.is_primary() && self.read(group, |_, _, now| Ok(now < time))? {
            self.wait_for_clock(time).await?;
            self.seals.want(time);
        }
        Ok(())
    }

    pub async fn ask_for_seals(self: Arc<Self>) {
        let mut wanted = self.seals.wanted.subscribe();
        while wanted.changed().await.is_ok() {
            // This node's time, too, keeps the clocks of the replica sets together.
            let time = self.now().max(*wanted.borrow_and_update());
            for (_, peer) in self.peers_in(RegionId::PRIMARY) {
                peer.notify(&WantSeals(time));
            }
            sleep(ASK_PERIOD).await;
        }
    }

    pub async fn seal(self: Arc<Self>) {
        let (mut owed, mut eager_until) = (self.seals.owed.subscribe(), Instant::now());
        loop {
            let is_eager = Instant::now() < eager_until;
            let period = if is_eager { EAGER_PERIOD } else { IDLE_PERIOD };
            tokio::select! {
                biased;
                () = sleep(self.until_next(period)) => {}
                _ = owed.changed(), if !is_eager => owed.mark_changed(),
            }
            if owed.has_changed().is_ok_and(|has_changed| has_changed) {
                self.host.clock().observe(*owed.borrow_and_update());
                eager_until = Instant::now() + EAGER_FOR;
            }
            self.host.seal(self.now()).await;
        }
    }

    /// All leaders seal at the same multiples of the period, since a mark waits for the last of
    /// them.
    fn until_next(&self, period: Duration) -> Duration {
        period - Duration::from_nanos(self.estimated_now().0 % period.as_nanos() as u64)
    }
}
