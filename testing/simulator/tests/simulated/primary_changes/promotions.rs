//! The primary is lost. The checkers explain every call of the survivors, and the lost region's writes up to the cut.

use futures::future::join;
use tidewater_check::{Depth, whole_in_none};
use tidewater_promotion::Refusal;
use tidewater_protocol::registry::StoragePolicy;
use tidewater_protocol::{ShardId, User};
use tidewater_simulator::audit::until_sound;
use tidewater_simulator::history::{Data, Op};
use tokio::time::timeout;

use super::*;
use crate::check;

#[test]
fn a_primary_that_is_lost_node_by_node_under_load_leaves_one_tree_and_can_rejoin() {
    for shape in
        [shape(), Shape { sets: 1, learner_sets: 2, ..shape() }, Shape { learners: 1, ..shape() }]
    {
        check(0..6, shape, async |cluster| {
            spread_out(cluster);
            let (world, mut cuts) = (&cluster.world, Vec::new());
            let (region, runs_on) = (world.pick(&[WEST, NORTH]), world.chance(0.5));
            let events = async {
                sleep(2 * SECOND).await;
                for node in cluster.nodes(EAST, NodeKind::Meta) {
                    for abroad in world.pick(&[[WEST, NORTH], [NORTH, WEST]]) {
                        let route = Route::between(Side::of([&node.machine]), Side::Region(abroad));
                        cuts.push(world.afflict(route, Trouble::Cut));
                        sleep(world.draw_ms(0..=200)).await;
                    }
                }
                if !runs_on {
                    power_off(cluster, EAST);
                }
                // Two operators race, and both are killed.
                let killed = async |region| {
                    let (mut operator, promotion) =
                        (operator(cluster, region), without_east(region));
                    _ = timeout(world.draw_ms(0..=2500), operator.promote(&promotion)).await;
                };
                join(killed(WEST), killed(NORTH)).await;
                promote(cluster, without_east(region)).await
            };
            under_load(cluster, |it| if it == EAST { SECOND } else { 30 * SECOND }, events).await?;
            forget_what_was_given_up(cluster).await?;
            cluster.caller(WEST).await?.insist("mkdir /after").await?;
            cluster.caller(NORTH).await?.tree().await?;
            until_sound(cluster).await?;

            cuts.into_iter().for_each(|cut| world.mend(cut));
            cluster.nodes(EAST, NodeKind::Meta).iter().for_each(Node::start);
            sleep(world.draw_ms(0..=3000)).await;
            rejoin(cluster, EAST).await?;
            move_primary(cluster, EAST).await
        });
    }
}

#[test]
fn a_promotion_is_refused_beside_a_live_primary_or_without_most_of_every_surviving_set() {
    check(0..2, shape(), async |cluster| {
        let refusal =
            async || operator(cluster, WEST).foresee(&without_east(WEST), 3 * SECOND).await.err();
        cluster.caller(NORTH).await?.must("mkdir /a").await?;
        assert_eq!(refusal().await, Some(Refusal::PrimaryIsAlive("west".into())));
        power_off(cluster, EAST);
        let north = cluster.nodes(NORTH, NodeKind::Meta);
        north[0].machine.stop(Death::PowerCut);
        assert_eq!(refusal().await, None);
        north[1].machine.stop(Death::PowerCut);
        assert_eq!(refusal().await, Some(Refusal::NoQuorum("north".into())));
        north[1].start();
        assert_eq!(refusal().await, Some(Refusal::NoQuorum("north".into())), "its disk may be old");

        cluster.nodes(WEST, NodeKind::Meta)[0].machine.stop(Death::Kill);
        promote(cluster, on_the_word(WEST, &[EAST, NORTH])).await?;
        cluster.caller(WEST).await?.must("mkdir /b").await?;
        cluster.nodes(WEST, NodeKind::Meta)[0].start();
        Ok(())
    });
}

#[test]
fn survivors_that_have_all_rebooted_are_promoted_and_so_is_the_last_one_after_them() {
    check(0..4, shape(), async |cluster| {
        cluster.caller(WEST).await?.script(&["mkdir /a", "mkdir /b", "mv /a /b/a"]).await?;
        [EAST, WEST, NORTH].into_iter().for_each(|it| power_off(cluster, it));
        [WEST, NORTH]
            .iter()
            .flat_map(|&it| cluster.nodes(it, NodeKind::Meta))
            .for_each(|it| it.start());
        promote(cluster, without_east(WEST)).await?;
        cluster.caller(NORTH).await?.insist("mv /b/a /a").await?;
        power_off(cluster, WEST);
        promote(cluster, on_the_word(NORTH, &[EAST, WEST])).await
    });
}

/// A limit: the survivors then have no consistent cut.
#[test]
fn a_promotion_takes_the_operators_word_after_a_snapshot_has_overtaken_the_other_groups() {
    check(0..2, Shape { limits: Shape::default().limits, ..shape() }, async |cluster| {
        let east = cluster.caller(EAST).await?;
        east.mkdir_on("/a", ShardId(1)).await?;
        sleep(SECOND).await;
        cut_from_abroad(cluster, &cluster.voters(ShardId(0).into()));
        let cuts = cut_from_abroad(cluster, &cluster.voters(ShardId(1).into()));
        for number in 0..40 {
            east.client.put(format!("/a/{number}"), &b"late"[..]).await.map_err(Violation::of)?;
            sleep(SECOND / 5).await;
        }
        cuts.into_iter().for_each(|cut| cluster.world.mend(cut));
        sleep(10 * SECOND).await;
        power_off(cluster, EAST);
        let refusal = operator(cluster, WEST).promote(&without_east(WEST)).await;
        assert!(matches!(refusal, Err(Refusal::WouldDamage(_))), "{refusal:?}");
        promote(cluster, Promotion { accepts_damage: true, ..without_east(WEST) }).await?;
        let west = cluster.caller(WEST).await?;
        // An even cut lies before these.
        for number in 0..40 {
            west.client.remove(format!("/a/{number}")).await.map_err(Violation::of)?;
        }
        cluster.until_regions_keep_up().await?;
        Ok(())
    });
}

#[test]
fn the_files_that_were_never_copied_are_named_and_come_back_with_their_region() {
    // The old primary soon stops waiting for the others, and erases what it has removed.
    let care = StoragePolicy { region_grace: 5 * SECOND, ..shape().care };
    check(
        0..2,
        Shape { care, sets: 1, storage_nodes: 8, retention: 2 * SECOND, ..shape() },
        async |cluster| {
            let east = cluster.caller(EAST).await?;
            let put = |path: &str, number| Op::Save {
                path: path.into(),
                data: Data { number, size: 20_000 },
                mode: 0o644,
                replace: true,
            };
            east.must(put("/copied", 1)).await?;
            east.must(put("/replaced", 2)).await?;
            for region in [WEST, NORTH] {
                cluster
                    .caller(region)
                    .await?
                    .client
                    .sync_contents()
                    .await
                    .map_err(Violation::of)?;
            }
            let cuts = cut_from_abroad(cluster, &cluster.nodes(EAST, NodeKind::Storage));
            east.must(put("/uncopied", 3)).await?;
            east.must(put("/replaced", 4)).await?;
            cluster.caller(WEST).await?.must(put("/western", 5)).await?;
            let cut = cut_off(cluster, EAST);
            east.must("rm /copied").await?;
            east.must(put("/given-up", 6)).await?;
            promote(cluster, without_east(WEST)).await?;

            let mut admins = Vec::new();
            for region in [WEST, NORTH] {
                admins.push(cluster.caller_as(region, Role::Admin).await?.client);
            }
            let lost = whole_in_none(&admins, Depth::Tree).await.map_err(Violation::of)?;
            let paths = Vec::from_iter(
                lost.names().into_iter().map(|it| String::from_utf8_lossy(&it.path)),
            );
            assert_eq!(paths, ["/replaced", "/uncopied"]);
            let north = cluster.caller(NORTH).await?;
            north.script(&["get /copied", "get /western"]).await?;
            north.must(put("/new", 7)).await?;
            let read = north.call_as(User::ROOT, "get /uncopied".into(), 20 * SECOND).await;
            assert_eq!(read.outcome, Outcome::RetryLater);
            let history = tidewater_client::History::of(&north.client, "/replaced")
                .await
                .map_err(Violation::of)?;
            assert_eq!(
                history.versions().await.map_err(Violation::of)?.len(),
                2,
                "the readable one is held"
            );

            cuts.into_iter().chain([cut]).for_each(|cut| cluster.world.mend(cut));
            rejoin(cluster, EAST).await?;
            until_sound(cluster).await
        },
    );
}

#[test]
fn a_file_that_was_called_lost_is_waited_for_as_soon_as_its_region_has_rejoined() {
    check(0..4, Shape { regions: 2, sets: 1, storage_nodes: 3, ..shape() }, async |cluster| {
        let cuts = cut_from_abroad(cluster, &cluster.nodes(EAST, NodeKind::Storage));
        let data = Data { number: 1, size: 20_000 };
        let save = Op::Save { path: "/file".into(), data, mode: 0o644, replace: false };
        cluster.caller(EAST).await?.must(save).await?;
        let west = cluster.caller(WEST).await?.client;
        west.sync().await.unwrap();
        power_off(cluster, EAST);
        promote(cluster, on_the_word(WEST, &[EAST])).await?;
        west.sync_contents().await.unwrap();
        assert_eq!(west.status().await.unwrap().lost_files(WEST), 1);

        let mut map = cluster.map();
        map.regions[0].state = RegionState::Active;
        cluster.set_map(map).await?;
        // `admin rejoin` too returns only once the nodes go by that map.
        while west.map().region_state(EAST) == RegionState::Lost {
            west.refresh_map().await.unwrap();
        }
        let synced = west.with_timeout(5 * SECOND).sync_contents().await;
        assert!(synced.is_err(), "east may have the file, and is out of reach");
        cuts.into_iter().for_each(|cut| cluster.world.mend(cut));
        cluster.nodes(EAST, NodeKind::Meta).iter().for_each(Node::start);
        cluster.until_regions_keep_up().await
    });
}

#[test]
fn a_region_that_was_being_retired_can_take_over() {
    check(0..4, shape(), async |cluster| {
        let mut map = cluster.map();
        map.regions[usize::from(WEST.0)].state = RegionState::Retiring;
        cluster.set_map(map).await?;
        sleep(2 * SECOND).await;
        let successor = if cluster.world.seed() % 2 == 0 { NORTH } else { WEST };
        let cut = cut_off(cluster, successor);
        cluster.caller(EAST).await?.must("mkdir /late").await?;
        sleep(SECOND).await;
        power_off(cluster, EAST);
        cluster.world.mend(cut);
        promote(cluster, without_east(successor)).await?;
        assert_eq!(cluster.map().region_state(WEST), RegionState::Active);
        Ok(())
    });
}
