//! Writes by datagram, which clients send only while a crowd writes through their node.

use std::time::Duration;

use futures::future::{join_all, try_join, try_join_all};
use tidewater_protocol::planted::Bug;
use tidewater_protocol::vitals::{RoleStats, Vitals};
use tidewater_protocol::write::{Mutate, Op, RequestId};
use tidewater_protocol::{
    ClientId, DirId, GroupId, Method, Name, NodeKind, Place, RegionId, Resolved, Role, RpcError,
    User, codec,
};
use tidewater_simulator::check::Violation;
use tidewater_simulator::cluster::{Caller, Cluster, Shape};
use tidewater_simulator::history::Outcome;
use tidewater_simulator::sim::{Death, Route, Side, Trouble};
use tokio::time::{Instant, sleep};

use crate::{EAST, WEST, check, check_and_catch};

const MS: Duration = Duration::from_millis(1);

/// How many writes have come to the ports of the region's nodes since those started.
async fn writes_at_ports(cluster: &Cluster, region: RegionId) -> u64 {
    let nodes = cluster.nodes(region, NodeKind::Meta);
    let vitals = nodes.iter().map(|it| cluster.observer.call(it.machine.name(), &Vitals));
    let ports = try_join_all(vitals).await.unwrap().into_iter().map(|it| match it.duties {
        RoleStats::Meta { port, .. } => port.writes,
        RoleStats::Storage { .. } => unreachable!("it is a metadata node"),
    });
    ports.sum()
}

async fn callers(cluster: &Cluster, region: RegionId, count: usize) -> Vec<Caller<'_>> {
    let caller = async |_| {
        let caller = cluster.caller(region).await.unwrap();
        caller.client.connect_ahead().await.unwrap();
        caller
    };
    join_all((0..count).map(caller)).await
}

/// A client whose next write goes by datagram, to the cluster's only voter.
async fn member_of_a_crowd(cluster: &Cluster) -> Result<Caller<'_>, Violation> {
    let mut crowd = callers(cluster, EAST, 12).await;
    for round in 0..3 {
        let writes = crowd.iter().enumerate().map(|(n, it)| it.must(format!("put /{n}-{round} 1")));
        try_join_all(writes).await?;
        sleep(45 * MS).await;
    }
    let member = crowd.remove(0);
    sleep(200 * MS).await;
    member.must("stat /0-0").await?;
    Ok(member)
}

fn one_voter() -> Shape {
    Shape { voters: 1, ..Shape::default() }
}

#[test]
fn a_write_that_was_refused_is_not_run_by_a_replay_or_by_a_second_packet() {
    check_and_catch((Bug::RunWriteFromEachPacket, "refused"), 0..1, one_voter(), async |cluster| {
        let caller = cluster.caller(EAST).await?;
        caller.must("put /x 1").await?;
        let node = cluster.leader(GroupId::Coordinator).await?;
        let mut sender = cluster.port_caller(&node, Role::Host).await?;
        let at =
            |name| Place { dir: Resolved::handle(DirId::ROOT), name: Name::new(name).unwrap() };
        let op = Op::Move { from: at("x"), to: at("y"), replace: true, maybe_directory: false };
        let id = RequestId { first_sent: caller.client.now(), client: ClientId(1), sequence: 0 };
        // The node refuses it only until its clock has got there.
        let request = Mutate { seen: id.first_sent + 1000 * MS, ..Mutate::new(id, User::ROOT, op) };
        let message = codec::encode_message(&request);
        let packet = sender.seal(Method::Mutate as u8, &message);
        sender.send(&packet);
        assert_eq!(sender.answer::<Mutate>().await, Err(RpcError::Behind));

        sleep(2000 * MS).await;
        let second = sender.seal_again(Method::Mutate as u8, &message);
        [packet, second].iter().for_each(|it| sender.send(it));
        sleep(1000 * MS).await;
        caller.must("stat /x").await.map(drop).or(Err(Violation("a refused write has run".into())))
    });
}

#[test]
fn a_write_whose_reply_is_lost_is_not_called_refused_when_its_repeats_are() {
    check_and_catch((Bug::TakeSilenceForRefusal, "refused"), 0..2, one_voter(), async |cluster| {
        let (member, node) =
            (member_of_a_crowd(cluster).await?, cluster.nodes(EAST, NodeKind::Meta));
        let replies = Route::one_way(Side::Rest, Side::of([&member.machine]));
        let loss = cluster.world.afflict(replies, Trouble::NoDatagrams);
        let death = async {
            sleep(150 * MS).await;
            node[0].machine.stop(Death::Kill);
        };
        let write = member.call_as(User::ROOT, "mkdir /made".into(), 5000 * MS);
        let (record, ()) = tokio::join!(write, death);
        cluster.world.mend(loss);
        node[0].start();
        member.insist("stat /made").await?;
        match record.outcome {
            Outcome::Refused | Outcome::RetryLater => Err(Violation(format!("refused: {record}"))),
            _ => Ok(()),
        }
    });
}

#[test]
fn a_lost_packet_either_way_costs_a_repeat_over_the_connection() {
    for loses_reply in [false, true] {
        check(0..2, one_voter(), async |cluster| {
            let member = member_of_a_crowd(cluster).await?;
            let before = writes_at_ports(cluster, EAST).await;
            let route = match loses_reply {
                true => Route::one_way(Side::Rest, Side::of([&member.machine])),
                false => Route::one_way(Side::of([&member.machine]), Side::Rest),
            };
            let (loss, began) =
                (cluster.world.afflict(route, Trouble::NoDatagrams), Instant::now());
            let mend = async {
                sleep(100 * MS).await;
                cluster.world.mend(loss);
            };
            tokio::join!(member.must("mkdir /once"), mend).0?;
            assert!((100 * MS..1500 * MS).contains(&began.elapsed()), "{:?}", began.elapsed());
            assert_eq!(writes_at_ports(cluster, EAST).await, before + u64::from(loses_reply));
            Ok(())
        });
    }
}

/// The packet is overtaken by its own repeat, by the cancellation, and by the client's next write.
#[test]
fn a_write_whose_packet_comes_late_does_not_undo_the_next() {
    for lag_ms in [300, 1500, 8000] {
        check(0..1, one_voter(), async |cluster| {
            let member = member_of_a_crowd(cluster).await?;
            let before = writes_at_ports(cluster, EAST).await;
            let route = Route::one_way(Side::of([&member.machine]), Side::Rest);
            let lag = cluster.world.afflict(route, Trouble::Lag(lag_ms * MS));
            let mend = async {
                sleep(MS).await;
                cluster.world.mend(lag);
            };
            tokio::join!(member.call_as(User::ROOT, "mkdir /d".into(), 100 * MS), mend);
            member.call("mkdir /d").await;
            member.must("rmdir /d").await?;
            sleep(10_000 * MS).await;
            assert!(writes_at_ports(cluster, EAST).await > before);
            assert!(member.client.stat("/d").await.is_err());
            Ok(())
        });
    }
}

/// The checker of histories judges each outcome, the refused and the unknown too.
#[test]
fn a_crowd_writes_while_packets_are_lost_repeated_and_overtaken_and_nodes_die() {
    check(0..4, Shape { regions: 2, ..Shape::default() }, async |cluster| {
        let world = &cluster.world;
        let mut crowd = callers(cluster, EAST, 60).await;
        crowd.extend(callers(cluster, WEST, 90).await);
        let member = async |(n, caller): (usize, &Caller)| {
            caller.insist(format!("mkdir /{n}")).await?;
            caller.call(format!("put /{n}/0 1")).await;
            for step in 0..8 {
                sleep(world.draw_ms(20..80)).await;
                caller.call(format!("stat /{n}/{step}")).await;
                let write = match world.draw(0..3) {
                    0 => format!("mv /{n}/{step} /{n}/{}", step + 1),
                    1 => format!("put /{n}/{} 1", step + 1),
                    _ => format!("mkdir /{n}/{}", step + 1),
                };
                let timeout = world.pick(&[300 * MS, 3000 * MS, 10_000 * MS]);
                caller.call_as(User::ROOT, write.as_str().into(), timeout).await;
            }
            Ok::<_, Violation>(())
        };
        let faults = async {
            let is_in_use = async || {
                let counts =
                    [writes_at_ports(cluster, EAST).await, writes_at_ports(cluster, WEST).await];
                counts.iter().all(|&it| it >= 20).then_some(()).ok_or(format!("only {counts:?}"))
            };
            world.until(5000 * MS, is_in_use).await?;
            let troubles =
                [Trouble::DatagramLoss(0.05), Trouble::Duplication(0.2), Trouble::Stall(0.05)];
            let troubles = troubles.map(|it| world.afflict(Route::around(Side::Clients), it));
            sleep(world.draw_ms(50..300)).await;
            let victims = [EAST, WEST].map(|it| world.pick(&cluster.nodes(it, NodeKind::Meta)));
            victims
                .iter()
                .for_each(|it| it.machine.stop(world.pick(&[Death::Kill, Death::PowerCut])));
            sleep(world.draw_ms(0..1000)).await;
            victims.iter().for_each(|it| it.start());
            sleep(1000 * MS).await;
            troubles.into_iter().for_each(|it| world.mend(it));
            Ok(())
        };
        try_join(try_join_all(crowd.iter().enumerate().map(member)), faults).await.map(drop)
    });
}
