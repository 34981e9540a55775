//! Telling a client whose write is unanswered that its leader has been replaced.

use std::sync::Arc;
use std::time::Duration;

use tidewater_consensus::Seats;
use tidewater_net::Router;
use tidewater_protocol::node::AwaitLeader;
use tokio::time::timeout;

use crate::node::Node;

/// Just under the time after which the caller's link would ping.
const TIMEOUT: Duration = Duration::from_millis(180);

pub fn routes(node: &Arc<Node>, router: &mut Router) {
    router.on(node, async |node, _, AwaitLeader { group, suspect }| {
        let successor = |seats: &Seats| seats.get(&group)?.leader.filter(|&it| it != suspect);
        let mut seats = node.host.seats();
        drop(timeout(TIMEOUT, seats.wait_for(|seats| successor(seats).is_some())).await);
        Ok(successor(&seats.borrow()))
    });
}
