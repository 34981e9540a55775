//! A node that is much slower than its replica set, and never stands still for long, gives its readers and its groups away.

use std::future::pending;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use tidewater_protocol::vitals::Vitals;
use tidewater_protocol::{GroupId, Method, NodeId, NodeKind};
use tidewater_simulator::check::Violation;
use tidewater_simulator::cluster::{Cluster, Node, Shape};
use tidewater_simulator::sim::{Death, Detail, World};
use tokio::time::sleep;

use crate::EAST;

const MS: Duration = Duration::from_millis(1);

/// Runs `scenario` beside 96 clients that make 1,500 lookups a second, and one that must see each of its writes.
/// Its node leads the coordinator at first.
fn beside_a_crowd(scenario: impl AsyncFn(&Cluster, &Node)) {
    let report = World::run(0, Detail::from_environment(), async |world| {
        let cluster = &Cluster::found(world, Shape::default()).await?;
        let writer = cluster.caller(EAST).await?;
        writer.must("put /file 1").await?;
        let crowd = try_join_all((0..96).map(|_| cluster.caller(EAST))).await?;
        let reading = join_all(crowd.iter().map(async |caller| {
            caller.client.connect_ahead().await.unwrap();
            loop {
                sleep(cluster.world.draw_ms(0..120)).await;
                caller.client.stat("/file").await.unwrap();
            }
        }));
        let writing = async {
            for number in 0.. {
                writer.must(format!("put --replace /other {number}")).await.unwrap();
                writer.must("stat /other").await.unwrap();
                sleep(300 * MS).await;
            }
        };
        let scenario = async {
            sleep(2000 * MS).await;
            scenario(cluster, &cluster.leader(GroupId::Coordinator).await.unwrap()).await
        };
        tokio::select! {
            biased;
            () = scenario => {}
            _ = reading => unreachable!("they never end"),
            () = writing => unreachable!("it never ends"),
        }
        Ok::<_, Violation>(())
    });
    report.assert_passed();
}

/// Its stops are too short for a hedge or for the voters' suspicion.
async fn starve(nodes: &[Node], meanwhile: impl Future<Output = ()>) {
    let set_paused = |is_paused| nodes.iter().for_each(|it| it.machine.set_paused(is_paused));
    let starving = async {
        while !nodes.is_empty() {
            set_paused(true);
            sleep(14 * MS).await;
            set_paused(false);
            sleep(3 * MS).await;
        }
        pending().await
    };
    tokio::select! { biased; () = meanwhile => set_paused(false), () = starving => {} }
}

/// The percentage of the next second's lookups that `node` answers.
async fn share_of(cluster: &Cluster, node: &Node) -> u64 {
    let lookups = async |node: &Node| {
        let calls = cluster.observer.call(node.machine.name(), &Vitals).await.unwrap().calls;
        let methods = [Method::Lookup, Method::LookupByPath];
        methods.iter().filter_map(|&it| Some(calls.get(&(it as u8))?.calls())).sum::<u64>()
    };
    let nodes = cluster.nodes(EAST, NodeKind::Meta);
    let counts = async || {
        (lookups(node).await, join_all(nodes.iter().map(lookups)).await.into_iter().sum::<u64>())
    };
    let before = counts().await;
    sleep(1000 * MS).await;
    let after = counts().await;
    100 * (after.0 - before.0) / (after.1 - before.1)
}

async fn coordinator(cluster: &Cluster) -> NodeId {
    cluster.leader(GroupId::Coordinator).await.unwrap().id
}

#[test]
fn a_starved_voter_gives_its_readers_and_groups_away_and_has_them_back_once_it_is_well() {
    beside_a_crowd(async |cluster, node| {
        let usual = share_of(cluster, node).await;
        starve(std::slice::from_ref(node), async {
            sleep(3000 * MS).await;
            let share = share_of(cluster, node).await;
            assert!(share < usual / 3, "{share}% of the lookups, and usually {usual}%");
            assert_ne!(coordinator(cluster).await, node.id);
        })
        .await;
        sleep(13_000 * MS).await;
        let share = share_of(cluster, node).await;
        assert!(share > usual * 3 / 4, "{share}% of the lookups, and usually {usual}%");
        assert_eq!(coordinator(cluster).await, node.id);
    });
}

#[test]
fn a_voter_that_runs_for_a_tenth_of_the_time_hands_its_groups_over_though_nobody_reads() {
    crate::check(0..4, Shape::default(), async |cluster| {
        let (writer, node) =
            (cluster.caller(EAST).await?, cluster.leader(GroupId::Coordinator).await?);
        let stalls = async {
            for period in 0..80 {
                node.machine.set_paused(true);
                sleep(90 * MS).await;
                node.machine.set_paused(false);
                sleep(10 * MS).await;
                if period >= 30 {
                    assert_ne!(coordinator(cluster).await, node.id, "after {period} stalls");
                }
            }
        };
        let writes = async {
            for number in 0..40 {
                writer.must(format!("mkdir /{number}")).await?;
                sleep(100 * MS).await;
            }
            Ok(())
        };
        tokio::join!(stalls, writes).1
    });
}

#[test]
fn a_leader_whose_calls_hang_is_replaced() {
    crate::check(0..4, Shape::default(), async |cluster| {
        let (writer, node) =
            (cluster.caller(EAST).await?, cluster.leader(GroupId::Coordinator).await?);
        writer.must("mkdir /before").await?;
        node.machine.set_calls_hung(true);
        let write = writer.call("mkdir /during").await;
        assert!(write.is_applied() && write.ended - write.began < 2500 * MS, "{write}");
        assert_ne!(coordinator(cluster).await, node.id);
        node.machine.set_calls_hung(false);
        Ok(())
    });
}

#[test]
fn nothing_moves_while_all_voters_are_starved() {
    beside_a_crowd(async |cluster, node| {
        let usual = share_of(cluster, node).await;
        starve(&cluster.nodes(EAST, NodeKind::Meta), async {
            sleep(3000 * MS).await;
            let share = share_of(cluster, node).await;
            assert!(share > usual * 3 / 4, "{share}% of the lookups, and usually {usual}%");
            assert_eq!(coordinator(cluster).await, node.id);
        })
        .await;
    });
}

#[test]
fn a_voter_that_returns_to_a_busy_set_gets_its_readers_by_degrees() {
    beside_a_crowd(async |cluster, node| {
        let usual = share_of(cluster, node).await;
        node.machine.stop(Death::Kill);
        sleep(1000 * MS).await;
        node.start();
        sleep(3000 * MS).await;
        let share = share_of(cluster, node).await;
        assert!(share < usual * 2 / 3, "{share}% of the lookups, and usually {usual}%");
        sleep(10_000 * MS).await;
        let share = share_of(cluster, node).await;
        assert!(share > usual * 3 / 4, "{share}% of the lookups, and usually {usual}%");
        assert_eq!(coordinator(cluster).await, node.id);
    });
}
