//! Hedged reads: a node that is dead, paused or slow costs its readers a moment, and never an old answer.

use std::time::Duration;

use futures::future::{join, join_all};
use tidewater_protocol::NodeKind;
use tidewater_simulator::check::Violation;
use tidewater_simulator::cluster::{Caller, Cluster, Node, Shape};
use tidewater_simulator::sim::{Death, Route, Side, Trouble};
use tokio::time::{Instant, sleep};

use crate::{EAST, WEST, check};

const MS: Duration = Duration::from_millis(1);

fn two_regions() -> Shape {
    Shape { regions: 2, learners: 3, ..Shape::default() }
}

/// A client in the west that has tickets, and the node that it reads from followed by its standby.
async fn reader(cluster: &Cluster) -> Result<(Caller<'_>, [Node; 2]), Violation> {
    let (caller, mut nodes) = (cluster.caller(WEST).await?, cluster.nodes(WEST, NodeKind::Meta));
    caller.must("put --replace /file 1").await?;
    caller.client.connect_ahead().await.unwrap();
    let peer = |node: &Node| caller.client.peers().metadata_at(node.machine.name());
    nodes.retain(|node| peer(node).takes_datagrams());
    nodes.sort_by_key(|node| peer(node).heard());
    let [standby, first] = nodes.try_into().ok().expect("it has two tickets");
    // These earn it its hedges.
    for _ in 0..100 {
        caller.must("stat /file").await?;
    }
    Ok((caller, [first, standby]))
}

async fn wait_of_read(caller: &Caller<'_>) -> Duration {
    let began = Instant::now();
    caller.must("stat /file").await.unwrap();
    began.elapsed()
}

/// The waits of a quiet client's reads, the longest first.
async fn waits_of_quiet_reads(caller: &Caller<'_>, reads: usize) -> Vec<Duration> {
    let mut waits = Vec::new();
    for _ in 0..reads {
        waits.push(wait_of_read(caller).await);
        sleep(70 * MS).await;
    }
    waits.sort_by(|one, other| other.cmp(one));
    waits
}

#[test]
fn a_node_that_runs_for_a_tenth_of_the_time_delays_one_read_and_is_used_again_once_it_is_well() {
    check(0..2, two_regions(), async |cluster| {
        let (caller, [first, standby]) = reader(cluster).await?;
        let stutter = async {
            for _ in 0..80 {
                first.machine.set_paused(true);
                sleep(90 * MS).await;
                first.machine.set_paused(false);
                sleep(10 * MS).await;
            }
        };
        let (waits, ()) = join(waits_of_quiet_reads(&caller, 100), stutter).await;
        assert!((20 * MS..50 * MS).contains(&waits[0]) && waits[1] < 20 * MS, "{:?}", &waits[..5]);

        waits_of_quiet_reads(&caller, 60).await;
        standby.machine.set_paused(true);
        assert!(waits_of_quiet_reads(&caller, 3).await[0] < 20 * MS);
        standby.machine.set_paused(false);
        Ok(())
    });
}

#[test]
fn all_the_reads_of_a_busy_client_follow_the_few_hedges_that_it_has_saved() {
    for death in [None, Some(Death::Kill), Some(Death::PowerCut)] {
        check(0..1, two_regions(), async |cluster| {
            let (caller, [first, _]) = reader(cluster).await?;
            match death {
                Some(death) => first.machine.stop(death),
                None => first.machine.set_paused(true),
            }
            let read = async |_| {
                let began = Instant::now();
                caller.client.stat("/file").await.unwrap();
                began.elapsed()
            };
            let longest = join_all((0..40).map(read)).await.into_iter().max().unwrap();
            assert!(longest < 80 * MS, "{longest:?}");
            match death {
                Some(_) => first.start(),
                None => first.machine.set_paused(false),
            }
            Ok(())
        });
    }
}

#[test]
fn when_all_nodes_are_slow_few_reads_are_hedged() {
    check(0..2, two_regions(), async |cluster| {
        let (caller, _) = reader(cluster).await?;
        let lag = cluster.world.afflict(Route::around(Side::Clients), Trouble::Lag(30 * MS));
        let before = caller.client.requests();
        for _ in 0..100 {
            caller.must("stat /file").await?;
        }
        let hedges = caller.client.requests() - before - 100;
        assert!((3..=7).contains(&hedges), "{hedges}");
        cluster.world.mend(lag);
        Ok(())
    });
}

/// The check of every history finds an answer from before the client's write.
#[test]
fn a_hedge_to_a_node_that_is_behind_does_not_take_its_client_back_in_time() {
    check(0..3, two_regions(), async |cluster| {
        let (caller, [first, standby]) = reader(cluster).await?;
        let afflict = |node: &Node, other, trouble| {
            cluster.world.afflict(Route::between(Side::of([&node.machine]), other), trouble)
        };
        let cut = afflict(&standby, Side::Region(EAST), Trouble::Cut);
        caller.must("put --replace /file 2").await?;
        caller.must("stat /file").await?;
        let lag = afflict(&first, Side::Clients, Trouble::Lag(20 * MS));
        let before = caller.client.requests();
        caller.must("stat /file").await?;
        assert_eq!(caller.client.requests() - before, 2, "the read is hedged");
        [cut, lag].into_iter().for_each(|it| cluster.world.mend(it));
        Ok(())
    });
}

#[test]
fn a_leader_that_refused_a_dial_while_it_restarted_is_dialled_again_once_it_is_named() {
    check(0..8, Shape::default(), async |cluster| {
        let (caller, nodes) = (cluster.caller(EAST).await?, cluster.nodes(EAST, NodeKind::Meta));
        caller.must("put /file 1").await?;
        for first_back in 0..nodes.len() {
            nodes.iter().for_each(|node| node.machine.stop(Death::Kill));
            let restart = async {
                // The client finds all of them down, and then keeps to the first that is back.
                for (node, wait) in nodes.iter().cycle().skip(first_back).zip([50, 300, 0]) {
                    sleep(wait * MS).await;
                    node.start();
                }
            };
            let began = Instant::now();
            join(restart, caller.must("put --replace /file 2")).await.1?;
            assert!(began.elapsed() < 1250 * MS, "the write took {:?}", began.elapsed());
            cluster.until_at_rest().await?;
        }
        Ok(())
    });
}
