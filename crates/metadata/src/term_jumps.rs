//! Telling the coordinator that a shard may have lost writes.
//!
//! Voters that cannot rule that out jump to a far later term. The coordinator then makes every cached path
//! stale, since some may be from the lost writes, and begins a new leadership. Its sweep ends the intents that came
//! back with a backup, and shows whether the shard and the coordinator still agree on the directories.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tidewater_consensus::Seats;
use tidewater_namespace::{coordinator, shard};
use tidewater_net::Router;
use tidewater_protocol::{GroupId, ShardId, call};
use tokio::time::sleep;

use crate::machine::TheCoordinator;
use crate::node::Node;

/// The pause between two reports, so that shards which come back together share a leadership. A guess.
const REPORT_PAUSE: Duration = Duration::from_millis(200);

/// Tells the coordinator's leader that some shard's term has jumped.
#[derive(Serialize, Deserialize)]
/// It keeps its old name, which labels metrics.
struct ReportLeap;
call!(ReportLeap => ());

pub fn routes(node: &Arc<Node>, router: &mut Router) {
    router.on(node, async |node: Arc<Node>, _, ReportLeap| {
        node.propose(TheCoordinator, &coordinator::Command::BreakAllPaths).await?;
        node.requests.end_leadership();
        Ok(())
    });
}

impl Node {
    /// A shard logs that its term jump was reported, so a later leader knows whether that is still to do.
    pub async fn report_term_jumps(self: Arc<Self>) {
        let mut seats = self.host.seats();
        loop {
            let mut due = term_jumps_of_led_shards(&seats.borrow_and_update());
            due.retain(|&(shard, term_jump)| {
                self.read(shard, |it, _, _| Ok(it.reported_term_jump())) != Ok(term_jump)
            });
            if due.is_empty() {
                if seats.changed().await.is_err() {
                    return;
                }
                continue;
            }
            if self.call_leader(GroupId::Coordinator, &ReportLeap).await.is_ok() {
                let log = async |(shard, term_jump)| {
                    self.propose::<ShardId>(shard, &shard::Command::TermJumpReported(term_jump))
                        .await
                };
                join_all(due.into_iter().map(log)).await;
            }
            sleep(REPORT_PAUSE).await;
        }
    }
}

fn term_jumps_of_led_shards(seats: &Seats) -> Vec<(ShardId, u64)> {
    let jumped = seats.iter().filter(|(_, seat)| seat.leading && seat.term_jump > 0);
    let of_shards = jumped.filter_map(|(group, seat)| match *group {
        GroupId::Shard(shard) => Some((shard, seat.term_jump)),
        _ => None,
    });
    of_shards.collect()
}
