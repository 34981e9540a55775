//! When the write port starts the writes that it has gathered, and what its replies say of this node.

use std::sync::Arc;

use tidewater_net::WriteRounds;
use tidewater_net::datagram::News;
use tokio::time::Instant;

use crate::node::Node;
use crate::pace::{FORWARDING_SLACK, next_long_round};

/// A voter with so many clients takes their occasional writes however few those are. Each would otherwise dial its leader, and after
/// an election all within seconds, which cost more than passing the writes on. A guess. See journal/outliers.md.
const MANY_CLIENTS: usize = 256;

pub struct Rounds(pub Arc<Node>);

impl WriteRounds for Rounds {
    fn next_start(&self) -> Option<Instant> {
        self.0.pace.has_crowd().then(|| departure(&self.0))
    }

    fn news(&self) -> News {
        news(&self.0)
    }
}

/// What every datagram says of the node, be it the reply to a read or to a write.
pub fn news(node: &Node) -> News {
    News {
        map_version: node.map.read().version,
        term_jump: node.host.term_jump(),
        gathers_writes: node.pace.has_had_crowd() || (node.is_primary() && has_many_clients(node)),
        shed_lots: node.outlier.shed_lots(),
        ..News::default()
    }
}

fn has_many_clients(node: &Node) -> bool {
    node.traffic.get().is_some_and(|it| it.tickets() >= MANY_CLIENTS)
}

/// When writes must leave this node to be with their leaders just before a round.
pub fn departure(node: &Node) -> Instant {
    match node.is_primary() {
        true => node.pace.next_round(node.now() + FORWARDING_SLACK),
        // This clock is behind the primary's by the time that news takes.
        false => next_long_round(node.now() + node.regions.least_round_trip() + FORWARDING_SLACK),
    }
}
