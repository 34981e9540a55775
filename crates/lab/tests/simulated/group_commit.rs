//! A crowd's writes wait for each other. The seeds have too few clients to make a crowd.

use std::time::Duration;

use futures::future::try_join_all;
use tidewater_lab::cluster::Shape;
use tidewater_lab::sim::Death;
use tidewater_protocol::GroupId;
use tokio::time::sleep;

use crate::{EAST, WEST, check};

const CLIENTS: u32 = 200;

/// Between the writes of one client and those of the next.
const GAP: Duration = Duration::from_millis(2);

#[test]
fn a_crowds_writes_are_all_applied_and_shown_even_if_the_leader_dies() {
    check(0..4, Shape { regions: 2, ..Shape::default() }, async |cluster| {
        let regions = [EAST, WEST].into_iter().cycle().take(CLIENTS as usize);
        let callers = try_join_all(regions.clone().map(|region| cluster.caller(region))).await?;
        let neighbours = try_join_all(regions.map(|region| cluster.caller(region))).await?;
        let leader = cluster.leader(GroupId::Coordinator).await?;
        callers[0].must("mkdir /to").await?;
        let dies = cluster.world.seed() % 2 == 1;
        let longest = Duration::from_millis(if dies { 1500 } else { 400 });
        let writes = (0..).zip(&callers).map(async |(number, caller)| {
            let neighbour = &neighbours[number as usize];
            sleep(GAP * number).await;
            caller.must(format!("mkdir /{number}")).await?;
            sleep(GAP * CLIENTS).await;
            let moved = caller.call(format!("mv /{number} /to/{number}")).await;
            assert!(moved.is_applied() && moved.ended - moved.began < longest, "{moved}");
            neighbour.must(format!("stat /to/{number}")).await.map(drop)
        });
        let strike = async {
            sleep(GAP * CLIENTS * 3 / 2).await;
            dies.then(|| leader.machine.stop(Death::PowerCut));
        };
        tokio::join!(try_join_all(writes), strike).0?;
        dies.then(|| leader.start());
        Ok(())
    });
}
