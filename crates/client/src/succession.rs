//! Leaving a leader sooner than its silence alone would justify.
//!
//! A false suspicion would leave a write's outcome unknown. So a write leaves its leader early only when a voter names another.

use std::future::pending;

use tidewater_protocol::GroupId;
use tidewater_protocol::node::AwaitLeader;
use tokio::time::{Instant, sleep_until};

use crate::client::Shared;
use crate::retry::Purpose;
use crate::routing::Route;

/// Returns if the attempt that `began` on `route` needs a leader, and there is a new one. While answers are slow, it waits as
/// long as those before it asks.
pub(crate) async fn until_succeeded(shared: &Shared, route: &Route, began: Instant) {
    let Some(group) = route.leading else { return pending().await };
    let slowest = [Purpose::Write, Purpose::Read].map(|it| shared.detector.slowest(it, began));
    sleep_until(began + slowest[0].max(slowest[1])).await;
    if !has_successor(shared, group, route).await {
        pending().await
    }
}

/// Asks a voter until it names another leader, or the old one gives a sign of life.
async fn has_successor(shared: &Shared, group: GroupId, route: &Route) -> bool {
    let (heard, suspect) = (route.peer.heard(), route.node);
    while route.peer.heard() == heard
        && let Some(voter) = shared.routing.standby(&shared.peers, group, suspect)
        && voter.is_connected()
        && let Ok(successor) = voter.call(&AwaitLeader { group, suspect }).await
    {
        if let Some(leader) = successor {
            shared.routing.handle_succession(group, suspect, leader);
            return true;
        }
    }
    false
}
