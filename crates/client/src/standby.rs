//! Leaving a node sooner than its silence alone would justify.
//!
//! A false suspicion is dear if it makes a crowd dial, or leaves a write's outcome unknown. So a client that lives long keeps
//! a ticket for a *standby*, its second choice in each set, and a read that goes there costs one datagram. A write leaves
//! its leader early only when a voter names another.

use std::future::pending;
use std::time::Duration;

use tidewater_protocol::GroupId;
use tidewater_protocol::node::AwaitLeader;
use tokio::time::{Instant, sleep, sleep_until};

use crate::client::Shared;
use crate::detector::{SHORT_SILENCE, SILENCE_LIMIT};
use crate::retry::Purpose;
use crate::routing::Route;

const LOOK_INTERVAL: Duration = Duration::from_millis(20);

/// Returns if the attempt that `began` on `route` had better be given up. While answers are slow, a write waits as
/// long as those before it asks. A read would be sent twice, so it waits twice as long.
pub(crate) async fn until_better_node(
    shared: &Shared,
    purpose: Purpose,
    group: GroupId,
    route: &Route,
    began: Instant,
) {
    let slowest = [purpose, Purpose::Read].map(|it| shared.detector.slowest(it, began));
    let slowest = slowest[0].max(slowest[1]);
    sleep_until(began + if purpose == Purpose::Read { 2 * slowest } else { slowest }).await;
    let is_better = match (purpose, route.leading) {
        (Purpose::Read, _) => is_silent_beside_standby(shared, group, route, began).await,
        (Purpose::Write, Some(_)) => has_successor(shared, group, route).await,
        (Purpose::Write, None) => false,
    };
    if !is_better {
        pending().await
    }
}

async fn is_silent_beside_standby(
    shared: &Shared,
    group: GroupId,
    route: &Route,
    began: Instant,
) -> bool {
    while began.elapsed() < SILENCE_LIMIT {
        if route.peer.silence() >= SHORT_SILENCE {
            let standby = shared.routing.standby(&shared.peers, group, route.node);
            return standby.is_some_and(|it| it.takes_datagrams());
        }
        sleep(LOOK_INTERVAL.max(SHORT_SILENCE.saturating_sub(began.elapsed()))).await;
    }
    false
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
