//! How long a client waits, and how often it asks. In simulated time that is behaviour, not speed.

use std::time::Duration;

use tidewater_protocol::{GroupId, ShardId};
use tidewater_simulator::cluster::Shape;
use tidewater_simulator::sim::{Death, Route, Side, Trouble};
use tokio::time::{Instant, sleep};

use crate::{EAST, check};

const LONGEST_WAIT: Duration = Duration::from_millis(1500);

/// Longer than any call takes while nothing is wrong.
const USUAL_WAIT: Duration = Duration::from_millis(150);

#[test]
fn a_node_that_is_gone_costs_one_short_wait_however_long_it_stays_away() {
    check(0..12, Shape::default(), async |cluster| {
        let caller = cluster.caller(EAST).await?;
        caller.script(&["mkdir /dir", "put /dir/file 1"]).await?;
        let node = cluster.world.pick(&cluster.voters(GroupId::Coordinator));
        let is_paused = cluster.world.chance(0.5);
        if is_paused {
            node.machine.set_paused(true)
        } else {
            node.machine.stop(Death::Kill)
        }

        let gone = Instant::now();
        for round in 0..200 {
            for call in ["stat /dir/file".to_owned(), format!("put /dir/{round} 1")] {
                let began = Instant::now();
                caller.must(call.as_str()).await?;
                let bound = if began - gone < LONGEST_WAIT { LONGEST_WAIT } else { USUAL_WAIT };
                assert!(began.elapsed() < bound, "{call} took {:?}", began.elapsed());
            }
            sleep(Duration::from_millis(100)).await;
        }
        if is_paused {
            node.machine.set_paused(false)
        } else {
            node.start()
        }
        Ok(())
    });
}

/// A long round trip and then a ping that is never answered must not pass for a congested network.
#[test]
fn a_node_that_stalled_just_before_it_went_costs_no_longer_a_wait() {
    check(0..12, Shape::default(), async |cluster| {
        let caller = cluster.caller(EAST).await?;
        caller.script(&["mkdir /dir", "put /dir/file 1"]).await?;
        for node in cluster.voters(GroupId::Coordinator) {
            let resume = async {
                sleep(LONGEST_WAIT).await;
                node.machine.set_paused(false);
                sleep(USUAL_WAIT).await;
            };
            node.machine.set_paused(true);
            tokio::join!(caller.must("stat /dir/file"), resume).0?;

            node.machine.set_paused(true);
            let began = Instant::now();
            caller.must("stat /dir/file").await?;
            assert!(began.elapsed() < LONGEST_WAIT, "it took {:?}", began.elapsed());
            node.machine.set_paused(false);
            cluster.until_at_rest().await?;
        }
        Ok(())
    });
}

#[test]
fn the_answer_of_a_node_that_was_given_up_is_still_taken() {
    check(0..4, Shape::default(), async |cluster| {
        let caller = cluster.caller(EAST).await?;
        caller.script(&["put /file 1", "stat /file"]).await?;
        let each_way = Duration::from_millis(220);
        let around = Route::around(Side::Machines(vec![caller.machine.name().to_string()]));
        let trouble = cluster.world.afflict(around, Trouble::Lag(each_way));
        let began = Instant::now();
        caller.must("stat /file").await?;
        assert!(began.elapsed() < 2 * each_way + USUAL_WAIT, "it took {:?}", began.elapsed());
        cluster.world.mend(trouble);
        Ok(())
    });
}

#[test]
fn a_leader_that_is_merely_slow_is_not_asked_twice() {
    check(0..4, Shape::default(), async |cluster| {
        let caller = cluster.caller(EAST).await?;
        caller.script(&["mkdir /first", "mkdir /second"]).await?;
        let voters = cluster.voters(GroupId::Coordinator);
        voters.iter().for_each(|node| node.machine.set_disk_latency(100..=100));

        let (before, began) = (caller.client.requests(), Instant::now());
        caller.script(&["mkdir /a", "mkdir /b", "mkdir /c", "mkdir /d"]).await?;
        assert!(began.elapsed() > 4 * Duration::from_millis(300), "the calls were not slow");
        assert_eq!(caller.client.requests() - before, 4);
        voters.iter().for_each(|node| node.machine.set_disk_latency(1..=1));
        Ok(())
    });
}

#[test]
fn writes_depend_neither_on_the_wall_clock_nor_on_having_been_busy() {
    const YEAR_NS: i64 = 365 * 24 * 60 * 60 * 1_000_000_000;
    check(0..1, Shape::default(), async |cluster| {
        let caller = cluster.caller(EAST).await?;
        for (error_ns, call) in [(YEAR_NS, "put /ahead 1"), (-YEAR_NS, "put /behind 2")] {
            caller.machine.set_clock_error(error_ns);
            sleep(Duration::from_secs(130)).await;
            caller.must(call).await?;
        }
        Ok(())
    });
}

#[test]
fn a_write_leaves_a_paused_leader_as_soon_as_another_is_elected() {
    check(0..6, Shape::default(), async |cluster| {
        let caller = cluster.caller(EAST).await?;
        caller.client.connect_ahead().await.unwrap();
        caller.mkdir_on("/dir", ShardId(1)).await?;
        let leader = cluster.leader(ShardId(1).into()).await?;
        for number in 0..210 {
            leader.machine.set_paused(number >= 200);
            let began = Instant::now();
            caller.must(format!("put /dir/{number} 1")).await?;
            assert!(began.elapsed() < Duration::from_millis(250), "{:?}", began.elapsed());
        }
        leader.machine.set_paused(false);
        Ok(())
    });
}
