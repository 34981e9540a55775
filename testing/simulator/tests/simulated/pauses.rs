//! A pause costs time, and no answer.

use std::time::Duration;

use futures::future::{try_join, try_join_all};
use tidewater_protocol::{GroupId, NodeKind};
use tidewater_simulator::cluster::Shape;
use tidewater_simulator::history::Outcome;
use tidewater_simulator::sim::{Route, Side, Trouble};
use tokio::time::sleep;

use crate::{EAST, WEST, check};

const YEAR_NS: i64 = 365 * 24 * 3600 * 1_000_000_000;

/// A write is lost in the paused node. By the time that it is sent again it must not seem too old.
#[test]
fn a_jump_of_all_clocks_while_a_node_is_paused_leaves_no_write_unknown() {
    check(0..6, Shape::default(), async |cluster| {
        let callers = try_join_all((0..8).map(|_| cluster.caller(EAST))).await?;
        for (round, node) in (1..).zip(cluster.voters(GroupId::Coordinator)) {
            node.machine.set_paused(true);
            let writes = callers.iter().enumerate();
            let writes = writes.map(|(n, caller)| caller.must(format!("mkdir /{round}-{n}")));
            let jump = async {
                sleep(Duration::from_millis(100)).await;
                cluster.world.machines().iter().for_each(|it| it.set_clock_error(round * YEAR_NS));
                sleep(Duration::from_secs(3)).await;
                node.machine.set_paused(false);
                cluster.until_caught_up().await
            };
            try_join(try_join_all(writes), jump).await?;
        }
        Ok(())
    });
}

/// The writes wait in the sockets of the paused nodes, and are the first thing that those find.
#[test]
fn a_node_that_wakes_does_not_take_its_own_silence_for_the_primarys() {
    for pause_ms in [1600, 4000] {
        check(0..6, Shape { regions: 2, learners: 1, ..Shape::default() }, async |cluster| {
            let (caller, nodes) =
                (cluster.caller(WEST).await?, cluster.nodes(WEST, NodeKind::Meta));
            caller.must("mkdir /before").await?;
            sleep(cluster.world.draw_ms(0..250)).await;
            nodes.iter().for_each(|node| node.machine.set_paused(true));
            sleep(Duration::from_millis(pause_ms)).await;
            let wake = async {
                sleep(Duration::from_millis(20)).await;
                nodes.iter().for_each(|node| node.machine.set_paused(false));
                Ok(())
            };
            try_join(caller.must("mkdir /x"), wake).await.map(drop)
        });
    }
}

#[test]
fn a_node_that_wakes_in_a_cut_refuses_a_write_and_does_not_leave_it_unknown() {
    check(0..4, Shape { regions: 2, learners: 1, ..Shape::default() }, async |cluster| {
        let (caller, nodes) = (cluster.caller(WEST).await?, cluster.nodes(WEST, NodeKind::Meta));
        caller.must("mkdir /before").await?;
        nodes[0].machine.set_paused(true);
        let cut = cluster.world.afflict(Route::around(Side::Region(WEST)), Trouble::Cut);
        sleep(Duration::from_secs(4)).await;
        nodes[0].machine.set_paused(false);
        let write = caller.call("mkdir /x").await;
        assert!(write.outcome == Outcome::Refused, "{write}");
        cluster.world.mend(cut);
        Ok(())
    });
}
