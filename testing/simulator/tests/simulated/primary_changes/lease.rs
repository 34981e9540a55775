//! A primary that is cut off from all other regions stops before one of those can take over.

use futures::future::join;
use tidewater_client::Client;
use tidewater_promotion::Refusal;
use tidewater_protocol::node::SetMap;
use tidewater_protocol::registry::{AcceptDisks, Drain};
use tidewater_protocol::transition::{GetStanding, GoAlone};
use tidewater_protocol::{GroupId, Method, Time};
use tidewater_simulator::sim::{Detail, World};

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

#[test]
fn a_voter_that_has_missed_the_end_of_the_operators_word_cannot_revive_it() {
    check(0..4, Shape { sets: 1, ..shape() }, async |cluster| {
        let east = cluster.caller(EAST).await?;
        let sleeper = cluster.world.pick(&cluster.nodes(EAST, NodeKind::Meta));
        let cut = cut_off(cluster, EAST);
        sleep(31 * SECOND).await;
        go_alone(cluster).await;
        east.must("mkdir /alone").await?;
        let asleep = Route::between(Side::of([&sleeper.machine]), Side::Rest);
        let asleep = cluster.world.afflict(asleep, Trouble::Cut);
        cluster.world.mend(cut);
        sleep(20 * SECOND).await;

        let cut = cut_off(cluster, EAST);
        sleep(40 * SECOND).await;
        cluster.world.mend(asleep);
        sleep(20 * SECOND).await;
        assert!(!east.call("mkdir /refused").await.is_applied());
        cluster.world.mend(cut);
        sleep(15 * SECOND).await;
        Ok(())
    });
}

#[test]
fn a_primary_without_its_lease_purges_nothing() {
    let mut shape = Shape { sets: 1, storage_nodes: 3, retention: 2 * SECOND, ..shape() };
    shape.care.region_grace = 40 * SECOND;
    let report = World::run(0, Detail::from_environment(), async |world| {
        let cluster = Cluster::found(world, shape).await?;
        let east = cluster.caller(EAST).await?.client;
        east.put("/file", vec![7; 5000]).await.map_err(Violation::of)?;
        cut_off(&cluster, EAST);
        east.remove("/file").await.map_err(Violation::of)?;
        let disk = cluster.storage_disks(cluster.nodes(EAST, NodeKind::Storage)[0].id).remove(0);
        sleep(80 * SECOND).await;
        assert!(!disk.blocks().is_empty(), "the other regions may list that file");
        for node in cluster.nodes(EAST, NodeKind::Meta) {
            cluster.observer.call(node.machine.name(), &GoAlone).await.map_err(Violation::of)?;
        }
        sleep(80 * SECOND).await;
        assert!(disk.blocks().is_empty());
        Ok::<_, Violation>(())
    });
    report.assert_passed();
}

async fn retire(cluster: &Cluster, region: RegionId) -> Result<(), Violation> {
    let mut map = cluster.map();
    map.retire(region);
    cluster.set_map(map).await
}

async fn go_alone(cluster: &Cluster) {
    for node in cluster.nodes(EAST, NodeKind::Meta) {
        cluster.observer.call(node.machine.name(), &GoAlone).await.unwrap();
    }
}

/// Whether the primary confirms a write after a term, and then again after it has been restarted whole.
async fn confirms_later(cluster: &Cluster, client: &Client) -> [bool; 2] {
    let confirms = async || {
        sleep(40 * SECOND).await;
        let path = format!("/{}", client.env().random());
        client.with_timeout(5 * SECOND).make_dir(path, 0o755).await.is_ok()
    };
    let at_first = confirms().await;
    power_off(cluster, EAST);
    cluster.nodes(EAST, NodeKind::Meta).iter().for_each(Node::start);
    [at_first, confirms().await]
}

#[test]
fn a_retired_region_counts_for_the_lease_until_another_has_heard_of_that() {
    let report = World::run(0, Detail::from_environment(), async |world| {
        let cluster = Cluster::found(world, Shape { storage_nodes: 3, ..shape() }).await?;
        cluster.until_regions_keep_up().await?;
        let east = cluster.caller(EAST).await?.client;
        let cut = cut_off(&cluster, EAST);
        retire(&cluster, NORTH).await?;
        assert_eq!(confirms_later(&cluster, &east).await, [false; 2]);
        cluster.world.mend(cut);
        sleep(20 * SECOND).await;
        cut_off(&cluster, EAST);
        // Two regions are left, which need no lease. But the west may have been promoted while the east was off.
        assert_eq!(confirms_later(&cluster, &east).await, [true, false]);
        Ok::<_, Violation>(())
    });
    report.assert_passed();
}

#[test]
fn a_primary_that_retires_all_others_in_a_cut_needs_the_operators_word_once() {
    let report = World::run(0, Detail::from_environment(), async |world| {
        let cluster = Cluster::found(world, shape()).await?;
        cluster.until_regions_keep_up().await?;
        let east = cluster.caller(EAST).await?.client;
        cut_off(&cluster, EAST);
        retire(&cluster, NORTH).await?;
        retire(&cluster, WEST).await?;
        assert_eq!(confirms_later(&cluster, &east).await, [false; 2]);
        go_alone(&cluster).await;
        assert_eq!(confirms_later(&cluster, &east).await, [true; 2]);
        Ok::<_, Violation>(())
    });
    report.assert_passed();
}

#[test]
fn a_primary_without_its_lease_changes_neither_the_map_nor_a_disk() {
    check(0..1, shape(), async |cluster| {
        let admin = cluster.caller_as(EAST, Role::Admin).await?.client.with_timeout(5 * SECOND);
        let cut = cut_off(cluster, EAST);
        sleep(40 * SECOND).await;
        let set_map = SetMap(cluster.map().successor().unwrap());
        let drain = Drain { disks: Vec::new(), draining: false, ticket: None };
        assert!(admin.call_leader(GroupId::Registry, &set_map).await.is_err());
        assert!(admin.call_leader(GroupId::Registry, &drain).await.is_err());
        assert!(admin.call_leader(GroupId::Registry, &AcceptDisks(Vec::new())).await.is_err());
        assert_eq!(cluster.survey().await.map_version(), cluster.map().version);
        go_alone(cluster).await;
        admin.call_leader(GroupId::Registry, &drain).await.unwrap().unwrap();
        cluster.set_map(cluster.map()).await?;
        cluster.world.mend(cut);
        Ok(())
    });
}

/// Has each metadata node answer calls of `method` with `Malformed`, as it does to a call that it cannot read.
fn garble(cluster: &Cluster, method: Option<Method>) {
    for node in [EAST, WEST, NORTH].map(|it| cluster.nodes(it, NodeKind::Meta)).concat() {
        node.machine.tamper(move |frame| {
            frame.method *= u8::from(Some(frame.method) != method.map(|it| it as u8))
        });
    }
}

#[test]
fn a_call_that_cannot_be_read_renews_no_lease() {
    check(0..1, shape(), async |cluster| {
        let east = cluster.caller(EAST).await?.client.with_timeout(5 * SECOND);
        garble(cluster, Some(Method::RenewPrimaryLease));
        sleep(40 * SECOND).await;
        assert!(east.make_dir("/unleased", 0o755).await.is_err());
        garble(cluster, None);
        sleep(5 * SECOND).await;
        east.sync().await.map(drop).map_err(Violation::of)
    });
}

#[test]
fn nor_does_it_show_that_the_primary_has_no_successor() {
    check(0..1, shape(), async |cluster| {
        let west = cluster.caller(WEST).await?.client.with_timeout(5 * SECOND);
        garble(cluster, Some(Method::HasSuccessor));
        assert!(west.sync().await.is_err());
        garble(cluster, None);
        west.sync().await.map(drop).map_err(Violation::of)
    });
}

fn two_regions() -> Shape {
    Shape { regions: 2, sets: 1, storage_nodes: 3, ..shape() }
}

#[test]
fn a_former_primary_that_is_restored_from_before_the_move_confirms_no_write() {
    check(0..4, two_regions(), async |cluster| {
        let (voters, storage) =
            (cluster.nodes(EAST, NodeKind::Meta), cluster.nodes(EAST, NodeKind::Storage));
        let east = cluster.caller(EAST).await?;
        east.must("mkdir /before").await?;
        // They hear of no later entry, so only their tide marks can tell.
        storage.iter().for_each(|it| it.machine.stop(Death::PowerCut));
        sleep(SECOND).await;
        let images = || Vec::from_iter(voters.iter().map(|it| cluster.meta_disks(it.id).image()));
        let restore = |images: Vec<_>| {
            power_off(cluster, EAST);
            voters
                .iter()
                .zip(images)
                .for_each(|(it, image)| cluster.meta_disks(it.id).restore_both(image));
            voters.iter().for_each(Node::start);
        };
        let old = images();
        move_primary(cluster, WEST).await?;
        storage.iter().for_each(Node::start);
        sleep(15 * SECOND).await;

        let (cut, new) = (cut_off(cluster, EAST), images());
        storage.iter().for_each(|it| it.machine.stop(Death::PowerCut));
        restore(old);
        let client = east.client.with_timeout(15 * SECOND);
        for started in [&[][..], &storage] {
            started.iter().for_each(Node::start);
            sleep(10 * SECOND).await;
            assert!(client.make_dir("/lost", 0o755).await.is_err());
        }
        restore(new);
        cluster.world.mend(cut);
        cluster.until_regions_keep_up().await
    });
}

#[test]
fn a_primary_of_two_regions_that_reboots_in_a_cut_waits_for_the_operators_word() {
    check(0..4, two_regions(), async |cluster| {
        for region in [EAST, WEST, EAST] {
            sleep(10 * SECOND).await;
            move_primary(cluster, region).await?;
            sleep(10 * SECOND).await;
            let cut = cut_off(cluster, region);
            power_off(cluster, region);
            cluster.nodes(region, NodeKind::Meta).iter().for_each(Node::start);
            sleep(40 * SECOND).await;
            let caller = cluster.caller(region).await?;
            assert!(!caller.call("mkdir /refused").await.is_applied());
            cluster.go_alone(region).await?;
            caller.script(&["mkdir /a", "rmdir /a"]).await?;
            cluster.world.mend(cut);
        }
        cluster.until_regions_keep_up().await
    });
}

/// The two histories cannot be checked as one.
#[test]
fn the_lower_of_two_primaries_takes_no_write_after_a_restart() {
    let report = World::run(0, Detail::from_environment(), async |world| {
        let cluster = Cluster::found(world, Shape { sets: 1, ..shape() }).await?;
        cluster.until_regions_keep_up().await?;
        let north = cluster.caller(NORTH).await?.client.with_timeout(20 * SECOND);
        power_off(&cluster, EAST);
        let cut = cut_off(&cluster, NORTH);
        for (region, other) in [(WEST, NORTH), (NORTH, WEST)] {
            let promotion = on_the_word(region, &[EAST, other]);
            operator(&cluster, region).promote(&promotion).await.map_err(Violation::of)?;
        }
        north.make_dir("/apart", 0o755).await.map_err(Violation::of)?;
        cluster.world.mend(cut);
        sleep(20 * SECOND).await;

        let cut = cut_off(&cluster, NORTH);
        for node in cluster.nodes(NORTH, NodeKind::Meta) {
            node.machine.stop(Death::Kill);
            node.start();
        }
        let slow_answer = async {
            sleep(SECOND * 3 / 2).await;
            cluster.world.mend(cut);
        };
        assert!(join(north.make_dir("/again", 0o755), slow_answer).await.0.is_err());
        Ok::<_, Violation>(())
    });
    report.assert_passed();
}

#[test]
fn a_region_that_has_missed_moves_is_promoted_and_the_others_rejoin() {
    for (seed, moves) in [(0, &[NORTH][..]), (1, &[NORTH, EAST])] {
        let report = World::run(seed, Detail::from_environment(), async |world| {
            let cluster = Cluster::found(world, Shape { sets: 1, ..shape() }).await?;
            cluster.until_regions_keep_up().await?;
            let (north, west) = (
                cluster.caller(NORTH).await?.client,
                cluster.caller_as(WEST, Role::Admin).await?.client,
            );
            let (cut, mut operator) = (cut_off(&cluster, WEST), operator(&cluster, WEST));
            for &region in moves {
                move_primary(&cluster, region).await?;
            }
            north.make_dir("/lost", 0o755).await.map_err(Violation::of)?;
            let promotion = on_the_word(WEST, &[EAST, NORTH]);
            operator.promote(&promotion).await.map_err(Violation::of)?;
            cluster.world.mend(cut);
            sleep(10 * SECOND).await;
            assert!(north.make_dir("/late", 0o755).await.is_err());

            operator.outrank(NORTH).await.map_err(Violation::of)?;
            let mut map = operator.map().successor().map_err(Violation::of)?;
            map.regions.iter_mut().for_each(|it| it.state = RegionState::Active);
            west.call_leader(GroupId::Registry, &SetMap(map)).await.unwrap().unwrap();
            sleep(20 * SECOND).await;
            north.make_dir("/lost", 0o755).await.map_err(Violation::of)?;
            west.sync().await.map_err(Violation::of)?;
            west.stat("/lost").await.map(drop).map_err(Violation::of)
        });
        report.assert_passed();
    }
}

#[test]
fn a_last_survivor_without_a_witness_lets_a_region_rejoin_and_changes_nothing_else() {
    check(0..2, two_regions(), async |cluster| {
        power_off(cluster, EAST);
        cluster.nodes(WEST, NodeKind::Storage).iter().for_each(|it| it.machine.stop(Death::Kill));
        promote(cluster, on_the_word(WEST, &[EAST])).await?;
        let admin = cluster.caller_as(WEST, Role::Admin).await?.client.with_timeout(5 * SECOND);
        sleep(10 * SECOND).await;
        let mut map = cluster.map().successor().unwrap();
        map.retention += SECOND;
        assert!(admin.call_leader(GroupId::Registry, &SetMap(map)).await.is_err());
        cluster.nodes(EAST, NodeKind::Meta).iter().for_each(Node::start);
        rejoin(cluster, EAST).await?;
        cluster.nodes(WEST, NodeKind::Storage).iter().for_each(Node::start);
        Ok(())
    });
}

#[test]
fn a_lost_primary_of_two_regions_keeps_the_only_copy_of_a_file_that_the_survivor_lists() {
    let mut shape = Shape { retention: 2 * SECOND, ..two_regions() };
    shape.care.region_grace = 40 * SECOND;
    let report = World::run(0, Detail::from_environment(), async |world| {
        let cluster = Cluster::found(world, shape).await?;
        let east = cluster.caller(EAST).await?.client;
        cluster.nodes(WEST, NodeKind::Storage).iter().for_each(|it| it.machine.stop(Death::Kill));
        east.put("/file", vec![7; 5000]).await.map_err(Violation::of)?;
        cluster.caller(WEST).await?.client.sync().await.map_err(Violation::of)?;
        cut_off(&cluster, EAST);
        east.remove("/file").await.map_err(Violation::of)?;
        expect_may_run_on(&cluster, without_east(WEST), "east").await;
        power_off(&cluster, EAST);
        promote(&cluster, on_the_word(WEST, &[EAST])).await?;
        cluster.caller(WEST).await?.client.lookup("/file").await.map_err(Violation::of)?;
        sleep(200 * SECOND).await;
        let disk = cluster.storage_disks(cluster.nodes(EAST, NodeKind::Storage)[0].id).remove(0);
        assert!(!disk.blocks().is_empty(), "a rejoin cannot bring the file back");
        Ok::<_, Violation>(())
    });
    report.assert_passed();
}

/// The promotion is refused for the sake of the region of that `name`, and has fenced no survivor.
async fn expect_may_run_on(cluster: &Cluster, promotion: Promotion, name: &str) {
    let refusal = operator(cluster, promotion.region).promote(&promotion).await;
    assert_eq!(refusal, Err(Refusal::MayRunOn(name.into())));
    for node in cluster.nodes(promotion.region, NodeKind::Meta) {
        let standing = cluster.observer.call(node.machine.name(), &GetStanding(Time::MAX)).await;
        assert_eq!(standing.unwrap().promises, Default::default());
    }
}

#[test]
fn a_minority_is_not_promoted_while_any_other_region_may_run_on() {
    check(0..2, Shape { sets: 1, ..shape() }, async |cluster| {
        let cut = cut_off(cluster, WEST);
        let mut promotion = Promotion { lost: vec![EAST, NORTH], ..without_east(WEST) };
        expect_may_run_on(cluster, promotion.clone(), "east").await;
        promotion.switched_off = vec![EAST];
        expect_may_run_on(cluster, promotion, "north").await;
        cluster.caller(EAST).await?.must("mkdir /kept").await?;
        cluster.world.mend(cut);
        cluster.caller(WEST).await?.insist("rmdir /kept").await.map(drop)
    });
}

/// Cuts the nodes of the two regions off from each other, but not from the operator.
fn cut_between_nodes(cluster: &Cluster) -> TroubleId {
    let side = |it| Side::of(cluster.nodes(it, NodeKind::Meta).iter().map(|it| &it.machine));
    cluster.world.afflict(Route::between(side(EAST), side(WEST)), Trouble::Cut)
}

#[test]
fn a_primary_of_two_regions_that_the_command_reaches_is_deposed_before_the_other_begins() {
    check(0..3, two_regions(), async |cluster| {
        let (east, cut) = (cluster.caller(EAST).await?.client, cut_between_nodes(cluster));
        let deaf = &cluster.nodes(EAST, NodeKind::Meta)[0].machine;
        deaf.tamper(|frame| frame.method *= u8::from(frame.method != Method::Conclude as u8));
        let refusal = operator(cluster, WEST).promote(&without_east(WEST)).await;
        assert_eq!(refusal, Err(Refusal::MayRunOn("east".into())));
        for node in cluster.nodes(WEST, NodeKind::Meta) {
            let standing = cluster.observer.call(node.machine.name(), &GetStanding(Time::MAX));
            assert_eq!(standing.await.unwrap().map.primary, EAST);
        }
        deaf.tamper(|_| {});
        promote(cluster, without_east(WEST)).await?;
        assert!(east.with_timeout(5 * SECOND).make_dir("/lost", 0o755).await.is_err());
        cluster.world.mend(cut);
        rejoin(cluster, EAST).await
    });
}

#[test]
fn a_primary_of_two_regions_that_is_switched_on_again_confirms_nothing_before_it_hears_the_news() {
    check(0..4, two_regions(), async |cluster| {
        let east = cluster.caller(EAST).await?.client;
        let route = Route::between(Side::Region(EAST), Side::Region(WEST));
        cluster.world.afflict(route, Trouble::Lag(Duration::from_millis(150)));
        let voters = cluster.nodes(EAST, NodeKind::Meta);
        voters.iter().for_each(|it| it.machine.stop(Death::Kill));
        promote(cluster, on_the_word(WEST, &[EAST])).await?;
        voters.iter().for_each(Node::start);
        for number in 0..30 {
            let made = east.with_timeout(SECOND).make_dir(format!("/{number}"), 0o755).await;
            assert!(made.is_err(), "the old primary has confirmed write {number}");
            sleep(SECOND / 20).await;
        }
        rejoin(cluster, EAST).await
    });
}
