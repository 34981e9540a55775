//! A primary that is cut off from all other regions stops before one of those can take over.

use futures::future::join;
use tidewater_protocol::transition::GoAlone;

use super::*;
use crate::check;

#[test]
fn the_old_primary_confirms_no_write_once_the_new_one_has_begun() {
    check(0..6, shape(), async |cluster| {
        spread_out(cluster);
        let (east, west) = (cluster.caller(EAST).await?.client, cluster.caller(WEST).await?.client);
        let cut = cut_off(cluster, EAST);
        let writing = async {
            for number in 0..200 {
                let has_begun = west.map().primary != EAST;
                let made = east.with_timeout(SECOND).make_dir(format!("/{number}"), 0o755).await;
                assert!(
                    !has_begun || made.is_err(),
                    "the old primary has confirmed write {number}"
                );
                _ = west.with_timeout(SECOND).refresh_map().await;
                sleep(SECOND / 4).await;
            }
            assert_ne!(west.map().primary, EAST);
        };
        join(writing, promote(cluster, without_east(WEST))).await.1?;
        cluster.world.mend(cut);
        rejoin(cluster, EAST).await
    });
}

#[test]
fn neither_a_short_cut_nor_the_loss_of_one_other_region_stops_the_primary() {
    check(0..4, shape(), async |cluster| {
        let east = cluster.caller(EAST).await?;
        for (region, seconds) in [(EAST, 20), (WEST, 60), (NORTH, 60)] {
            sleep(10 * SECOND).await;
            let cut = cut_off(cluster, region);
            let restarted = cluster.world.pick(&cluster.nodes(EAST, NodeKind::Meta));
            restarted.machine.stop(Death::Kill);
            restarted.start();
            sleep(seconds * SECOND).await;
            east.must(format!("mkdir /{region}")).await?;
            cluster.world.mend(cut);
        }
        Ok(())
    });
}

#[test]
fn a_lone_primary_goes_on_at_the_operators_word_until_another_region_is_back() {
    check(0..4, shape(), async |cluster| {
        let (east, map) = (cluster.caller(EAST).await?, cluster.map());
        for round in 0..2 {
            let cut = cut_off(cluster, EAST);
            sleep(31 * SECOND).await;
            assert_eq!(east.call("mkdir /refused").await.outcome, Outcome::Refused);
            assert!(east.client.with_timeout(SECOND).sync().await.is_err());
            east.must("ls /").await?;
            let nodes = cluster.nodes(EAST, NodeKind::Meta);
            for node in &nodes {
                cluster.observer.call(&map.nodes[&node.id].address, &GoAlone).await.unwrap();
            }
            for node in &nodes {
                node.machine.stop(Death::Kill);
                node.start();
                sleep(8 * SECOND).await;
            }
            east.must(format!("mkdir /{round}")).await?;
            cluster.world.mend(cut);
            sleep(15 * SECOND).await;
        }
        Ok(())
    });
}
