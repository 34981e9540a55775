//! Seals, which move an idle shard's time on.
//!
//! A shard can be read at a time only once it has reached it, and a tide mark is held back by the
//! slowest shard. And a path is dated by the shard that it was looked up on, so one that stood
//! still would give out paths too old for the others to check. So all leaders seal the time now and
//! then, and at once when someone waits. While many do, leaders are *eager*: they seal at a steady pace, unasked.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewater_net::Router;
use tidewater_protocol::{RpcError, Time, call};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use crate::machine::Group;
use crate::node::Node;
use crate::pace::until_next;

/// How far the other regions may fall behind for want of seals when nobody is waiting.
const IDLE_PERIOD: Duration = Duration::from_millis(200);

/// The time between two seals while a leader is eager, and how long it stays so once it is asked.
const EAGER_PERIOD: Duration = Duration::from_millis(10);
const EAGER_FOR: Duration = Duration::from_millis(300);

/// The time between two seals while a crowd writes. That halves what seals, learners and gossip cost.
const CROWDED_PERIOD: Duration = Duration::from_millis(20);

/// How long after a round of a crowd's writes begins a seal is made. Its transactions have mostly ended by then.
const AFTER_ROUND: Duration = Duration::from_millis(7);

/// How often a node asks again while its callers go on waiting.
const ASK_PERIOD: Duration = Duration::from_millis(200);

/// Leaders are asked to be eager once the cluster's callers come more often than this, and have for an
/// [`ASK_PERIOD`]. A seal for each caller would then cost about as much.
const EAGER_BELOW_GAP: Duration = Duration::from_millis(15);

/// Asks a node to seal the groups that it leads, at this time or later.
#[derive(Serialize, Deserialize)]
struct WantSeals {
    time: Time,
    is_eager: bool,
}
call!(WantSeals => ());

/// What callers are waiting for.
#[derive(Default)]
pub struct Seals {
    /// Through this node, from all shards.
    wanted: watch::Sender<Wanted>,
    /// Through any node, from the shards that this one leads.
    owed: watch::Sender<Owed>,
}

#[derive(Clone, Copy, Default)]
struct Wanted {
    time: Time,
    /// How many there have been in all.
    callers: u32,
}

#[derive(Clone, Copy, Default)]
struct Owed {
    time: Time,
    eager_until: Option<Instant>,
}

impl Owed {
    fn is_eager(&self) -> bool {
        self.eager_until.is_some_and(|until| Instant::now() < until)
    }
}

impl Seals {
    /// Asks for every shard to reach `time`, which must come from a node.
    pub fn want(&self, time: Time) {
        self.wanted.send_modify(|it| {
            *it = Wanted { time: time.max(it.time), callers: it.callers.wrapping_add(1) };
        });
    }

    /// Whether anyone in the cluster has lately had to wait for time to move.
    pub fn are_awaited(&self, now: Time) -> bool {
        now.since(self.owed.borrow().time) < EAGER_FOR
    }
}

pub fn routes(node: &Arc<Node>, router: &mut Router) {
    let node = node.clone();
    router.on_notice(move |_, WantSeals { time, is_eager }| {
        node.seals.owed.send_modify(|owed| {
            owed.time = time.max(owed.time);
            owed.eager_until = is_eager.then(|| Instant::now() + EAGER_FOR).or(owed.eager_until);
        });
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
        // A leaky bucket: each caller adds its share of time, which drains as time passes.
        let (mut counted, mut drained_at) = (0, Instant::now());
        while wanted.changed().await.is_ok() {
            let Wanted { time, callers } = *wanted.borrow_and_update();
            let (peers, now) = (self.peers_in(self.primary), Instant::now());
            // The other nodes are taken to have as many callers.
            let share = EAGER_BELOW_GAP * peers.len() as u32;
            let added = share * callers.wrapping_sub(std::mem::replace(&mut counted, callers));
            let is_eager = drained_at.max(now) + added >= now + share + ASK_PERIOD;
            drained_at = (drained_at.max(now) + added).min(now + 2 * ASK_PERIOD);
            // This node's time, too, keeps the clocks of the replica sets together.
            let time = self.now().max(time);
            for (_, peer) in peers {
                peer.notify(&WantSeals { time, is_eager });
            }
            if is_eager {
                sleep(ASK_PERIOD).await;
            }
        }
    }

    pub async fn seal(self: Arc<Self>) {
        let (mut owed, mut is_eager) = (self.seals.owed.subscribe(), false);
        loop {
            let period = match is_eager {
                true if self.pace.has_crowd() => CROWDED_PERIOD,
                true => EAGER_PERIOD,
                false => IDLE_PERIOD,
            };
            // All leaders seal at the same moments, since a mark waits for the last of them.
            let wait = until_next(period, self.estimated_now() + (period - AFTER_ROUND));
            if is_eager {
                self.host.expect_seal_in(wait).await;
            }
            tokio::select! {
                biased;
                () = sleep(wait) => {}
                _ = owed.changed(), if !is_eager => {}
            }
            let owed = *owed.borrow_and_update();
            self.host.clock().observe(owed.time);
            self.host.seal(self.now()).await;
            is_eager = owed.is_eager();
        }
    }
}
