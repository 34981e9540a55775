//! One scenario for each way in which a promotion could go wrong, with that mistake planted as a bug.

use std::ops::ControlFlow;

use tidewater_net::{Frame, Peers};
use tidewater_promotion::Refusal;
use tidewater_protocol::node::ReadClock;
use tidewater_protocol::planted::{Bug, plant};
use tidewater_protocol::transition::{Conclude, GetStanding, GoAlone};
use tidewater_protocol::{GroupId, Method, ShardId, Time, User};
use tidewater_simulator::cluster::Caller;
use tidewater_simulator::sim::{ABOVE_IT_ALL, Detail, World};
use tidewater_simulator::sweep::{cores, sweep};
use tokio::time::timeout;

use super::*;
use crate::{check, check_and_catch};

/// A client of the primary, and a file that it can move from one replica set to the other.
async fn ready_to_move(cluster: &Cluster) -> Result<Caller<'_>, Violation> {
    let east = cluster.caller(EAST).await?;
    east.mkdir_on("/from", ShardId(0)).await?;
    east.mkdir_on("/to", ShardId(1)).await?;
    east.must("put /from/f 1").await?;
    sleep(3 * SECOND).await;
    Ok(east)
}

/// Runs a promotion of the west whose nodes accept its epoch, and never hear that it was chosen.
async fn promote_without_concluding(cluster: &Cluster) {
    let nodes = [EAST, WEST, NORTH].map(|it| cluster.nodes(it, NodeKind::Meta)).concat();
    let garble =
        |frame: &mut Frame| frame.method *= u8::from(frame.method != Method::Conclude as u8);
    nodes.iter().for_each(|it| it.machine.tamper(garble));
    assert!(
        timeout(3 * SECOND, operator(cluster, WEST).promote(&without_east(WEST))).await.is_err()
    );
    // What was sent to the east arrives only when its cut ends.
    nodes.iter().filter(|it| it.machine.region() != EAST).for_each(|it| it.machine.tamper(|_| {}));
}

#[test]
fn a_move_of_which_the_survivors_have_half_is_undone() {
    let scenario = async |cluster: &Cluster| {
        let east = ready_to_move(cluster).await?;
        cut_from_abroad(cluster, &cluster.voters(ShardId(1).into()));
        east.must("mv /from/f /to/f").await?;
        sleep(3 * SECOND).await;
        power_off(cluster, EAST);
        promote(cluster, without_east(WEST)).await?;
        cluster.caller(WEST).await?.must("get /from/f").await.map(drop)
    };
    check_and_catch((Bug::CutWhereLogsEnd, "get /from/f"), 0..2, shape(), scenario);
    check_and_catch((Bug::FlushPastMark, "has stored"), 2..4, shape(), scenario);
}

#[test]
fn what_the_third_region_has_acknowledged_is_kept() {
    check_and_catch((Bug::IgnoreRegionAhead, "stat /northern"), 0..2, shape(), async |cluster| {
        // A region that is cut off before its replicas are proven would not serve at all, and so could hide nothing.
        let shards = cluster.map().shards;
        let unproven = || "a replica is unproven".to_owned();
        cluster
            .until(|it| {
                shards
                    .groups()
                    .flat_map(|group| it.replicas(group))
                    .all(|it| it.proven)
                    .then_some(())
                    .ok_or_else(unproven)
            })
            .await?;
        cluster.world.afflict(Route::between(Side::Region(EAST), Side::Region(WEST)), Trouble::Cut);
        cluster.caller(NORTH).await?.must("mkdir /northern").await?;
        power_off(cluster, EAST);
        promote(cluster, without_east(WEST)).await?;
        assert_eq!(cluster.map().primary, WEST);
        cluster.caller(WEST).await?.must("stat /northern").await.map(drop)
    });
}

#[test]
fn a_region_shows_nothing_that_its_coordinator_has_not_reached() {
    let shape = Shape { sets: 1, voters: 5, shards: 2, ..shape() };
    check_and_catch((Bug::MarkPastCoordinator, "have shown"), 0..2, shape, async |cluster| {
        let east = ready_to_move(cluster).await?;
        // Of five voters, this one leads no shard.
        cut_from_abroad(cluster, &[cluster.leader(GroupId::Coordinator).await?]);
        east.must("mv /from/f /to/f").await?;
        sleep(SECOND).await;
        cluster.caller(WEST).await?.tree().await?;
        power_off(cluster, EAST);
        promote(cluster, without_east(WEST)).await
    });
}

#[test]
fn a_primary_that_returns_after_the_cut_was_chosen_is_not_followed() {
    check_and_catch((Bug::FollowWhileFenced, "was acknowledged"), 0..2, shape(), async |cluster| {
        let (west, cut) = (cluster.caller(WEST).await?, cut_off(cluster, EAST));
        promote_without_concluding(cluster).await;
        cluster.world.mend(cut);
        sleep(5 * SECOND).await;
        if west.call_as(User::ROOT, "mkdir /late".into(), 5 * SECOND).await.is_applied() {
            return Err(Violation("a write beyond the cut was acknowledged".into()));
        }
        promote(cluster, without_east(WEST)).await
    });
}

#[test]
fn a_move_that_the_primary_has_called_off_alone_is_never_finished() {
    check(0..2, shape(), async |cluster| {
        let [east, west, north] = [EAST, WEST, NORTH].map(|it| cluster.nodes(it, NodeKind::Meta));
        let garble =
            |frame: &mut Frame| frame.method *= u8::from(frame.method != Method::Propose as u8);
        east.iter().for_each(|it| it.machine.tamper(garble));
        assert!(timeout(2 * SECOND, operator(cluster, WEST).move_primary(WEST)).await.is_err());
        east.iter().for_each(|it| it.machine.tamper(|_| {}));
        west.iter().chain(&north).for_each(|it| it.machine.stop(Death::Kill));
        move_primary(cluster, EAST).await?;
        north.iter().for_each(Node::start);
        sleep(3 * SECOND).await;
        cluster.caller(NORTH).await?.insist("mkdir /after").await?;

        power_off(cluster, EAST);
        west.iter().for_each(Node::start);
        assert!(operator(cluster, WEST).move_primary(WEST).await.is_err());
        promote(cluster, without_east(WEST)).await?;
        cluster.caller(WEST).await?.must("rmdir /after").await.map(drop)
    });
}

#[test]
fn a_primary_that_calls_off_a_move_alone_does_not_undo_the_survivors_promotion() {
    check(0..2, shape(), async |cluster| {
        let (east, north) = (cluster.nodes(EAST, NodeKind::Meta), cluster.caller(NORTH).await?);
        let garble =
            |frame: &mut Frame| frame.method *= u8::from(frame.method != Method::Propose as u8);
        east.iter().for_each(|it| it.machine.tamper(garble));
        assert!(timeout(2 * SECOND, operator(cluster, WEST).move_primary(WEST)).await.is_err());
        let cut = cut_off(cluster, EAST);
        // These tries raise the east's ballot above the promotion's.
        assert!(timeout(20 * SECOND, operator(cluster, EAST).move_primary(EAST)).await.is_err());
        east.iter().for_each(|it| it.machine.tamper(|_| {}));
        move_primary(cluster, EAST).await?;

        promote_without_concluding(cluster).await;
        let told = &cluster.nodes(WEST, NodeKind::Meta)[0].machine;
        let apart = cluster.world.afflict(Route::around(Side::of([told])), Trouble::Cut);
        let standing = cluster.observer.call(told.name(), &GetStanding(Time::MAX)).await;
        let chosen = standing.map_err(Violation::of)?.promises.accepted.expect("it has accepted");
        _ = cluster.observer.call(told.name(), &Conclude(chosen)).await;
        cluster.world.mend(cut);
        sleep(15 * SECOND).await;
        let write = north.call_as(User::ROOT, "mkdir /after".into(), 10 * SECOND).await;
        assert!(!write.is_applied(), "a write beyond the cut was acknowledged: {write}");
        power_off(cluster, EAST);
        cluster.world.mend(apart);
        promote(cluster, without_east(WEST)).await
    });
}

#[test]
fn a_second_command_finishes_what_the_first_may_have_told_one_node() {
    check_and_catch((Bug::ForgetAcceptedEpoch, "two epochs"), 0..2, shape(), async |cluster| {
        cluster.caller(WEST).await?.must("mkdir /a").await?;
        power_off(cluster, EAST);
        promote_without_concluding(cluster).await;
        let told = &cluster.nodes(WEST, NodeKind::Meta)[0].machine;
        let cut = cluster.world.afflict(Route::around(Side::of([told])), Trouble::Cut);
        let standing = cluster.observer.call(told.name(), &GetStanding(Time::MAX)).await;
        let chosen = standing.map_err(Violation::of)?.promises.accepted.expect("it has accepted");
        _ = cluster.observer.call(told.name(), &Conclude(chosen.clone())).await;

        // It would give up the north too.
        let mut second = operator(cluster, WEST);
        _ = second.promote(&on_the_word(WEST, &[EAST, NORTH])).await;
        if second.record().await.map_err(Violation::of)? != chosen.next {
            return Err(Violation("two epochs have the same number".into()));
        }
        cluster.world.mend(cut);
        promote(cluster, without_east(WEST)).await
    });
}

#[test]
fn an_old_primary_that_ran_on_and_rebooted_changes_nothing_not_even_the_time() {
    check_and_catch((Bug::AdmitOldEpoch, "the survivors' time"), 0..2, shape(), async |cluster| {
        let (east, west) = (cluster.caller(EAST).await?, cluster.caller(WEST).await?);
        west.must("mkdir /before").await?;
        let cut = cut_off(cluster, EAST);
        power_off(cluster, EAST);
        cluster.nodes(EAST, NodeKind::Meta).iter().for_each(Node::start);
        sleep(40 * SECOND).await;
        // Its lease has run out, so it runs on only by an operator's mistake.
        for node in cluster.nodes(EAST, NodeKind::Meta) {
            cluster.observer.call(node.machine.name(), &GoAlone).await.map_err(Violation::of)?;
        }
        promote(cluster, without_east(WEST)).await?;
        east.must("mv /before /given-up").await?;

        let lead = async || {
            let time = west
                .client
                .sync()
                .await
                .map_err(|it| Violation(format!("the survivors' time stands: {it}")))?;
            Ok::<_, Violation>(
                time.since(Time::ZERO).as_secs_f64() - cluster.world.now().as_secs_f64(),
            )
        };
        let before = lead().await?;
        let require_steady_time = async || match lead().await? - before {
            jump if jump > 2.0 => {
                Err(Violation(format!("the survivors' time has jumped by {jump} s")))
            }
            _ => Ok(()),
        };
        cluster.world.mend(cut);
        sleep(20 * SECOND).await;
        require_steady_time().await?;
        assert_eq!(east.call("mkdir /deposed").await.outcome, Outcome::Refused);
        east.must("stat /given-up").await?;
        forget_what_was_given_up(cluster).await?;
        rejoin(cluster, EAST).await?;
        require_steady_time().await?;
        // Its clients go back with it.
        east.insist("mkdir /before/again").await.map(drop)
    });
}

/// The coordinator logs that a move is settled, at an earlier time than the shard's clock gave the settle. Other
/// messages may carry that clock over first, so the bug shows only on some seeds.
#[test]
fn a_move_is_not_finished_before_it_is_settled_though_the_clocks_of_two_sets_differ() {
    let scenario = async |cluster: &Cluster| {
        let (world, east) = (&cluster.world, ready_to_move(cluster).await?);
        let [first, second] = [0, 1].map(|it| cluster.voters(ShardId(it).into()));
        let side = |nodes: &[Node]| Side::of(nodes.iter().map(|it| &it.machine));
        let peers = Peers::new(
            world.add_machine("fast-clock", ABOVE_IT_ALL).boot(Role::Meta(first[0].id), drop),
        );
        let leader = peers.at(cluster.leader(ShardId(1).into()).await?.machine.name());
        let ahead = leader.call(&ReadClock).await.map_err(Violation::of)?.time + 5 * SECOND;
        world.afflict(Route::one_way(side(&first), side(&second)), Trouble::Lag(SECOND / 20));

        east.must("mv /from/f /to/f").await?;
        for region in [WEST, NORTH] {
            world.afflict(Route::one_way(Side::Region(region), side(&first)), Trouble::Cut);
        }
        leader
            .call_with(&ReadClock, ahead.0.to_le_bytes().to_vec().into())
            .await
            .map_err(Violation::of)?;
        sleep(SECOND * 35 / 100).await;
        power_off(cluster, EAST);
        promote(cluster, without_east(WEST)).await?;
        cluster.caller(WEST).await?.must("get /to/f").await.map(drop)
    };
    check(0..8, shape(), scenario);
    let run = |seed| {
        plant(Some(Bug::CallWithoutClock));
        Cluster::run(seed, shape(), scenario).result.is_err_and(|why| why.0.contains("get /to/f"))
    };
    let caught = sweep(0..200, cores(), run, |_, is_caught| {
        if is_caught { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    });
    assert!(caught.is_some());
}

/// The east accepts a move to the west. The command dies before it has told the west, or any node that the move was chosen.
async fn strand_a_move(cluster: &Cluster) {
    let [east, west] = [EAST, WEST].map(|it| cluster.nodes(it, NodeKind::Meta));
    let garble =
        |frame: &mut Frame| frame.method *= u8::from(frame.method != Method::Propose as u8);
    west.iter().for_each(|it| it.machine.tamper(garble));
    assert!(timeout(2 * SECOND, operator(cluster, WEST).move_primary(WEST)).await.is_err());
    west.iter().for_each(|it| it.machine.tamper(|_| {}));
    power_off(cluster, WEST);
    let standing = cluster.observer.call(east[0].machine.name(), &GetStanding(Time::MAX)).await;
    assert!(standing.unwrap().promises.accepted.is_some_and(|it| it.next.is_some()));
}

#[test]
fn a_primary_whose_successor_is_lost_in_an_accepted_move_can_be_promoted_and_loses_nothing() {
    for regions in [2, 3] {
        check(0..3, Shape { regions, ..shape() }, async |cluster| {
            let east = ready_to_move(cluster).await?;
            east.must("mkdir /before").await?;
            strand_a_move(cluster).await;
            let promotion = on_the_word(EAST, &[WEST]);
            operator(cluster, EAST).foresee(&promotion, 3 * SECOND).await.map_err(Violation::of)?;
            promote(cluster, promotion).await?;
            cluster.caller(EAST).await?.script(&["rmdir /before", "mkdir /after"]).await?;
            cluster.nodes(WEST, NodeKind::Meta).iter().for_each(Node::start);
            rejoin(cluster, WEST).await?;
            cluster.caller(WEST).await?.insist("rmdir /after").await.map(drop)
        });
    }
}

#[test]
fn so_can_one_whose_successor_has_begun_its_epoch_behind_a_cut() {
    for regions in [2, 3] {
        check(0..3, Shape { regions, ..shape() }, async |cluster| {
            cluster.caller(EAST).await?.must("mkdir /before").await?;
            let mut others = cluster.nodes(EAST, NodeKind::Meta);
            others.extend(cluster.nodes(NORTH, NodeKind::Meta));
            let side = |nodes: &[Node]| Side::of(nodes.iter().map(|it| &it.machine));
            let route = Route::between(side(&others), side(&cluster.nodes(WEST, NodeKind::Meta)));
            let garble = |frame: &mut Frame| {
                frame.method *= u8::from(frame.method != Method::Conclude as u8)
            };
            let east = cluster.nodes(EAST, NodeKind::Meta);
            others.iter().for_each(|it| it.machine.tamper(garble));
            let cut_once_accepted = async {
                let standing = GetStanding(Time::MAX);
                let ask = async || cluster.observer.call(east[0].machine.name(), &standing).await;
                while !ask().await.is_ok_and(|it| it.promises.accepted.is_some()) {}
                cluster.world.afflict(route, Trouble::Cut)
            };
            let mut mover = operator(cluster, WEST);
            let moving = timeout(4 * SECOND, mover.move_primary(WEST));
            let (_, apart) = futures::future::join(moving, cut_once_accepted).await;
            let cut = cut_off(cluster, WEST);
            others.iter().for_each(|it| it.machine.tamper(|_| {}));
            assert_eq!(mover.map().primary, WEST);
            let standing = cluster.observer.call(east[0].machine.name(), &GetStanding(Time::MAX));
            assert_eq!(standing.await.unwrap().map.primary, EAST);

            promote(cluster, on_the_word(EAST, &[WEST])).await?;
            cluster.caller(EAST).await?.script(&["rmdir /before", "mkdir /after"]).await?;
            [apart, cut].into_iter().for_each(|it| cluster.world.mend(it));
            rejoin(cluster, WEST).await?;
            cluster.caller(WEST).await?.insist("rmdir /after").await.map(drop)
        });
    }
}

/// A limit: the successor may have begun its epoch, so only `promote` can give it up.
#[test]
fn an_accepted_move_cannot_be_called_off_while_the_successor_is_away() {
    check(0..1, shape(), async |cluster| {
        strand_a_move(cluster).await;
        let called_off = operator(cluster, EAST).move_primary(EAST).await;
        assert_eq!(called_off, Err(Refusal::NoQuorum("west".into())));
        cluster.nodes(WEST, NodeKind::Meta).iter().for_each(Node::start);
        move_primary(cluster, WEST).await
    });
}

/// The survivors store the same whether a set was down, or only cut off from them while it took part in a move.
#[test]
fn an_uneven_cut_can_tear_a_move_so_it_takes_the_operators_word() {
    let shape = Shape { limits: Shape::default().limits, ..shape() };
    let report = World::run(0, Detail::from_environment(), async |world| {
        let cluster = &Cluster::found(world, shape).await?;
        let east = cluster.caller(EAST).await?;
        east.mkdir_on("/from", ShardId(0)).await?;
        east.mkdir_on("/to", ShardId(1)).await?;
        east.client.put("/from/moved", &b"once"[..]).await.map_err(Violation::of)?;
        cluster.until_regions_keep_up().await?;
        cut_from_abroad(cluster, &cluster.voters(ShardId(0).into()));
        let cuts = cut_from_abroad(cluster, &cluster.voters(ShardId(1).into()));
        east.client.rename("/from/moved", "/to/moved").await.map_err(Violation::of)?;
        for number in 0..40 {
            east.client.put(format!("/to/{number}"), &b"late"[..]).await.map_err(Violation::of)?;
            sleep(SECOND / 5).await;
        }
        cuts.into_iter().for_each(|cut| cluster.world.mend(cut));
        sleep(10 * SECOND).await;
        power_off(cluster, EAST);
        let refusal = operator(cluster, WEST).promote(&without_east(WEST)).await;
        assert!(
            matches!(refusal, Err(tidewater_promotion::Refusal::WouldDamage(_))),
            "{refusal:?}"
        );
        promote(cluster, Promotion { accepts_damage: true, ..without_east(WEST) }).await?;
        let west = cluster.caller(WEST).await?.client;
        for path in ["/from/moved", "/to/moved"] {
            west.lookup(path).await.map_err(Violation::of)?;
        }
        Ok::<_, Violation>(())
    });
    report.assert_passed();
}
