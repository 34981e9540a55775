//! What a client in one region is told of another.

use std::time::Duration;

use tidewater_protocol::NodeKind;
use tidewater_simulator::cluster::Shape;
use tidewater_simulator::sim::{Death, Route, Side, Trouble};
use tokio::time::sleep;

use crate::{EAST, NORTH, WEST, check};

#[test]
fn a_region_whose_storage_nodes_are_all_dead_is_degraded_from_everywhere() {
    check(0..2, Shape { regions: 2, storage_nodes: 3, ..Shape::default() }, async |cluster| {
        let (east, nodes) = (cluster.caller(EAST).await?, cluster.nodes(WEST, NodeKind::Storage));
        cluster.until_storage_is_whole().await?;
        nodes.iter().for_each(|node| node.machine.stop(Death::Kill));
        sleep(Duration::from_secs(4)).await;
        let storage = east.client.status().await.unwrap().storage;
        let [own, other] = &storage[..] else { panic!("{storage:?}") };
        assert_eq!((own.degraded_volumes, other.disks), (0, 0));
        assert!(other.degraded_volumes == other.volumes && other.volumes > 0);
        nodes.iter().for_each(|node| node.start());
        Ok(())
    });
}

#[test]
fn a_node_that_is_late_but_shakes_hands_is_waited_for_and_a_paused_one_is_not() {
    check(0..2, Shape::default(), async |cluster| {
        let (east, node) = (cluster.caller(EAST).await?, &cluster.nodes(EAST, NodeKind::Meta)[0]);
        let is_heard = async || east.client.status().await.unwrap().nodes.contains_key(&node.id);
        assert!(is_heard().await);
        let route = Route::between(Side::of([&east.machine]), Side::of([&node.machine]));
        let queue = cluster.world.afflict(route, Trouble::Lag(Duration::from_secs(3)));
        let drain = async {
            sleep(Duration::from_secs(1)).await;
            cluster.world.mend(queue);
        };
        assert!(tokio::join!(is_heard(), drain).0);
        node.machine.set_paused(true);
        assert!(!is_heard().await);
        node.machine.set_paused(false);
        Ok(())
    });
}

#[test]
fn lag_is_never_less_than_the_time_that_news_takes_from_the_primary() {
    const ONE_WAY: Duration = Duration::from_millis(50);
    check(0..2, Shape { regions: 3, ..Shape::default() }, async |cluster| {
        let east = cluster.caller(EAST).await?;
        cluster.until_caught_up().await?;
        sleep(Duration::from_secs(1)).await;
        let mut least = Duration::MAX;
        for _ in 0..100 {
            least = least.min(east.client.status().await.unwrap().lag(NORTH).unwrap());
        }
        assert!((ONE_WAY..3 * ONE_WAY).contains(&least), "{least:?}");
        Ok(())
    });
}

/// A region's clocks stand still in a cut, and are as old as its mark until they have caught up too.
#[test]
fn a_region_that_returns_does_not_hide_its_lag() {
    const CUT: Duration = Duration::from_secs(45);
    check(0..4, Shape { regions: 2, ..Shape::default() }, async |cluster| {
        let (east, west) = (cluster.caller(EAST).await?, cluster.caller(WEST).await?);
        let cut = cluster.world.afflict(Route::around(Side::Region(WEST)), Trouble::Cut);
        for number in 0..CUT.as_secs() {
            east.must(format!("put /{number} 1")).await?;
            sleep(Duration::from_secs(1)).await;
        }
        cluster.world.mend(cut);
        for _ in 0..100 {
            let status = west.client.status().await.unwrap();
            let newest = |index: usize| status.nodes.values().map(|it| it.marks[index]).max();
            let behind = newest(0).unwrap().since(newest(1).unwrap());
            let lag = status.lag(WEST).unwrap();
            assert!(lag + Duration::from_secs(2) > behind, "{lag:?} is shown for {behind:?}");
        }
        Ok(())
    });
}
