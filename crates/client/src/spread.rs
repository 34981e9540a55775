//! Spreading busy clients evenly over the nodes of a replica set.
//!
//! Chance does that well for a crowd, but not for a few: of eight clients and five nodes, three or four
//! usually share one. So a client that turns out to be busy takes a number, once, from one node that
//! counts for the whole region. Nothing rests on that node, and quiet clients never trouble it.

use std::time::Duration;

use parking_lot::Mutex;
use tidewater_protocol::GroupId;
use tidewater_protocol::node::TakeNumber;
use tokio::time::Instant;

use crate::Client;

/// A client is busy if it makes this many requests within this time.
pub(crate) const BUSY_REQUESTS: u64 = 512;
const BUSY_WITHIN: Duration = Duration::from_millis(250);

/// When the client's latest run of [`BUSY_REQUESTS`] began, until it has been busy.
pub(crate) struct Spread(Mutex<Option<Instant>>);

impl Spread {
    pub fn new() -> Spread {
        Spread(Mutex::new(Some(Instant::now())))
    }

    fn is_newly_busy(&self) -> bool {
        let mut began = self.0.lock();
        let is_newly_busy = began.take_if(|began| began.elapsed() <= BUSY_WITHIN).is_some();
        *began = began.map(|_| Instant::now());
        is_newly_busy
    }
}

impl Client {
    /// Another [`BUSY_REQUESTS`] have been made.
    pub(crate) fn spread_if_busy(&self) {
        if !self.shared.spread.is_newly_busy() {
            return;
        }
        let (client, map) = (self.clone(), self.map());
        let counter = map.replicas(GroupId::Coordinator, self.region())[0];
        let peer = self.peers().metadata_at(&map.nodes[&counter].address);
        self.env().spawn(async move {
            if let Ok(number) = peer.call_within(client.timeout, &TakeNumber).await {
                client.shared.routing.set_affinity(number.into());
            }
        });
    }
}
