//! Planned moves. The checkers explain every call, so nothing is lost.

use futures::future::join;
use tidewater_promotion::Refusal;
use tidewater_protocol::GroupId;
use tokio::time::timeout;

use super::*;
use crate::check;

#[test]
fn the_primary_goes_round_all_regions_under_load_and_no_call_fails_or_waits_for_long() {
    for shape in [shape(), Shape { sets: 1, voters: 5, learner_sets: 2, ..shape() }] {
        check(0..3, shape, async |cluster| {
            spread_out(cluster);
            let moves = async {
                for region in [WEST, NORTH, EAST] {
                    sleep(SECOND).await;
                    move_primary(cluster, region).await?;
                    sleep(2 * SECOND).await;
                }
                Ok(())
            };
            under_load(cluster, |_| 30 * SECOND, moves).await?;
            for call in cluster.history() {
                assert!(call.time().is_some() && call.ended - call.began < 3 * SECOND, "{call}");
            }
            let survey = cluster.survey().await;
            assert!(
                survey.replicas(GroupId::Coordinator).all(|it| it.log.term_jump == (0, 0)),
                "a term jump starts a pass"
            );
            Ok(())
        });
    }
}

#[test]
fn a_move_that_is_killed_with_some_node_is_finished_or_called_off_by_the_next_command() {
    check(0..16, shape(), async |cluster| {
        spread_out(cluster);
        let world = &cluster.world;
        let events = async {
            _ = timeout(world.draw_ms(300..=1500), move_primary(cluster, WEST)).await;
            let node = world.pick(&cluster.nodes(world.pick(&[EAST, WEST, NORTH]), NodeKind::Meta));
            node.machine.stop(world.pick(&[Death::Kill, Death::PowerCut]));
            let restart = async {
                sleep(world.draw_ms(0..=6000)).await;
                node.start();
            };
            join(move_primary(cluster, world.pick(&[EAST, WEST, NORTH])), restart).await.0
        };
        under_load(cluster, |_| 60 * SECOND, events).await
    });
}

#[test]
fn a_region_that_misses_two_moves_and_a_node_that_returns_with_an_old_disk_catch_up() {
    check(0..6, shape(), async |cluster| {
        let (east, node) = (cluster.caller(EAST).await?, &cluster.nodes(WEST, NodeKind::Meta)[0]);
        east.must("mkdir /a").await?;
        let (cut, image) = (cut_off(cluster, NORTH), cluster.meta_disks(node.id).image());
        let refusal = operator(cluster, EAST).move_primary(NORTH).await;
        assert_eq!(refusal, Err(Refusal::NoQuorum("north".into())));
        for (region, write) in [(WEST, "mkdir /b"), (EAST, "mv /a /b/a"), (WEST, "mkdir /c")] {
            move_primary(cluster, region).await?;
            east.must(write).await?;
        }
        node.machine.stop(Death::PowerCut);
        cluster.meta_disks(node.id).restore_whole(cluster.world.pick(&[image, Default::default()]));
        node.start();
        cluster.world.mend(cut);
        cluster.until_regions_keep_up().await
    });
}

#[test]
fn a_move_whose_target_has_lost_its_majority_under_the_fence_is_called_off() {
    use tidewater_protocol::transition::{Ballot, Fence};
    check(0..2, Shape { regions: 2, sets: 1, ..shape() }, async |cluster| {
        let fence = Fence(Ballot { round: 1, ..Ballot::default() });
        for node in cluster.map().nodes.values().filter(|it| it.kind == NodeKind::Meta) {
            cluster.observer.call(&node.address, &fence).await.unwrap();
        }
        let west = cluster.nodes(WEST, NodeKind::Meta);
        west[1..].iter().for_each(|it| it.machine.stop(Death::Kill));
        move_primary(cluster, EAST).await?;
        cluster.caller(EAST).await?.must("mkdir /after").await?;
        west[1..].iter().for_each(Node::start);
        Ok(())
    });
}
