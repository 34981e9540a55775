//! Writes by datagram, which clients send only while a crowd writes through their node.

use std::ops::{ControlFlow, Range};
use std::time::Duration;

use futures::future::{join_all, try_join, try_join_all};
use tidewater_client::{Client, Error};
use tidewater_protocol::planted::Bug;
use tidewater_protocol::vitals::{RoleStats, Vitals};
use tidewater_protocol::write::{Mutate, Op, RequestId};
use tidewater_protocol::{
    ClientId, DirId, FsError, GroupId, Method, Name, NodeKind, Place, RegionId, Resolved, Role,
    RpcError, ShardId, User, codec,
};
use tidewater_simulator::check::Violation;
use tidewater_simulator::cluster::{Caller, Cluster, Shape};
use tidewater_simulator::history::Outcome;
use tidewater_simulator::moves::move_primary;
use tidewater_simulator::sim::{Death, Detail, Route, Side, Trouble, World};
use tidewater_simulator::sweep::{cores, sweep};
use tokio::time::{Instant, sleep};

use crate::{EAST, NORTH, WEST, check, check_and_catch};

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

#[test]
fn a_write_whose_packet_is_lost_is_recalled_long_before_its_timeout() {
    check(0..2, one_voter(), async |cluster| {
        let member = member_of_a_crowd(cluster).await?;
        let route = Route::one_way(Side::of([&member.machine]), Side::Rest);
        let (loss, began) = (cluster.world.afflict(route, Trouble::NoDatagrams), Instant::now());
        let mend = async {
            sleep(10 * MS).await;
            cluster.world.mend(loss);
        };
        tokio::join!(member.must("mkdir /once"), mend).0?;
        assert!((200 * MS..400 * MS).contains(&began.elapsed()), "{:?}", began.elapsed());
        Ok(())
    });
}

#[test]
fn a_write_is_recalled_only_before_it_has_come_and_then_never_runs() {
    check_and_catch(
        (Bug::RunWriteFromEachPacket, "recalled"),
        0..1,
        one_voter(),
        async |cluster| {
            let caller = cluster.caller(EAST).await?;
            caller.script(&["put /a 1", "put /b 1"]).await?;
            let node = cluster.leader(GroupId::Coordinator).await?;
            let mut sender = cluster.port_caller(&node, Role::Host).await?;
            let at =
                |name| Place { dir: Resolved::handle(DirId::ROOT), name: Name::new(name).unwrap() };
            for (sequence, name, is_late) in [(0, "a", false), (1, "b", true)] {
                let op =
                    Op::Move { from: at(name), to: at("c"), replace: true, maybe_directory: false };
                let id =
                    RequestId { first_sent: caller.client.now(), client: ClientId(1), sequence };
                let message = codec::encode_message(&Mutate::new(id, User::ROOT, op));
                let write = sender.seal(Method::Mutate as u8, &message);
                let call_id = 2 * sequence + 1;
                let recall = sender.seal(0, &call_id.to_le_bytes());
                for packet in if is_late { [recall, write] } else { [write, recall] } {
                    sender.send(&packet);
                    sleep(2 * MS).await;
                }
                let is_declined =
                    sender.answer_to::<Mutate>(call_id).await == Err(RpcError::Unreachable);
                assert_eq!(is_declined, is_late);
            }
            sleep(1000 * MS).await;
            // The record has neither move, so the one that ran is undone.
            caller.client.rename("/c", "/a").await.map_err(Violation::of)?;
            caller
                .client
                .stat("/b")
                .await
                .map(drop)
                .or(Err(Violation("a recalled write has run".into())))
        },
    );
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

/// Makes names that only it uses, and removes some. Returns those that must be left.
async fn make_names(world: &World, client: &Client, dir: &str) -> Result<Vec<String>, Violation> {
    let mut left = Vec::new();
    for step in 0..8 {
        sleep(world.draw_ms(20..80)).await;
        let (path, is_dir) = (format!("{dir}/{step}"), world.chance(0.5));
        let hasty = client.with_timeout(world.pick(&[300 * MS, 3000 * MS, 10_000 * MS]));
        _ = hasty.stat(&path).await;
        let made = match is_dir {
            true => hasty.make_dir(&path, 0o777).await.map(drop),
            false => hasty.put(&path, "x").await.map(drop),
        };
        match made {
            Ok(()) if world.chance(0.7) => left.push(step.to_string()),
            // P4: no write is told no because of its own effect.
            Err(Error::FsError(no, _)) => return Err(Violation(format!("{path}: {no}"))),
            // E2: it must never appear.
            Err(error) if !error.may_have_applied() => {}
            // P4 and P11: no copy of the write may bring it back.
            made => {
                let removed = match is_dir {
                    true => client.remove_dir(&path).await.map(drop),
                    false => client.remove(&path).await.map(drop),
                };
                match removed {
                    Err(Error::FsError(FsError::NotFound, _)) if made.is_err() => {}
                    removed => removed.map_err(|error| Violation(format!("{path}: {error}")))?,
                }
            }
        }
    }
    Ok(left)
}

/// The checker of histories cannot search among so many unknown outcomes, so each client judges its own names.
fn check_crowd(seeds: Range<u64>, faults: impl AsyncFn(&Cluster) -> Result<(), Violation> + Sync) {
    let scenario = async |world: World| {
        let cluster = &Cluster::found(world, Shape { regions: 2, ..Shape::default() }).await?;
        let world = &cluster.world;
        let mut crowd = callers(cluster, EAST, 60).await;
        crowd.extend(callers(cluster, WEST, 90).await);
        let clients = crowd.iter().enumerate().map(|(n, it)| (&it.client, format!("/{n}")));
        let clients = Vec::from_iter(clients);
        let dirs = clients.iter().map(|(client, dir)| client.make_dir(dir, 0o777));
        try_join_all(dirs).await.map_err(Violation::of)?;
        let faults = async {
            let is_in_use = async || {
                let counts =
                    [writes_at_ports(cluster, EAST).await, writes_at_ports(cluster, WEST).await];
                counts.iter().all(|&it| it >= 20).then_some(()).ok_or(format!("only {counts:?}"))
            };
            world.until(5000 * MS, is_in_use).await?;
            faults(cluster).await
        };
        let names =
            try_join_all(clients.iter().map(|(client, dir)| make_names(world, client, dir)));
        let (names, ()) = try_join(names, faults).await?;
        sleep(10_000 * MS).await;
        for ((_, dir), left) in clients.iter().zip(names) {
            let listed = clients[0].0.list(dir).await.map_err(Violation::of)?.entries;
            assert_eq!(Vec::from_iter(listed.iter().map(|it| it.0.to_string())), left, "{dir}");
        }
        Ok::<_, Violation>(())
    };
    let run = |seed| World::run(seed, Detail::from_environment(), scenario);
    sweep(seeds, cores(), run, |_, report| {
        report.assert_passed();
        ControlFlow::<()>::Continue(())
    });
}

#[test]
fn a_crowd_writes_while_packets_are_lost_repeated_and_overtaken_and_nodes_die() {
    check_crowd(0..4, async |cluster| {
        let world = &cluster.world;
        let troubles =
            [Trouble::DatagramLoss(0.05), Trouble::Duplication(0.2), Trouble::Stall(0.05)];
        let troubles = troubles.map(|it| world.afflict(Route::around(Side::Clients), it));
        sleep(world.draw_ms(50..300)).await;
        let victims = [EAST, WEST].map(|it| world.pick(&cluster.nodes(it, NodeKind::Meta)));
        victims.iter().for_each(|it| it.machine.stop(world.pick(&[Death::Kill, Death::PowerCut])));
        sleep(world.draw_ms(0..1000)).await;
        victims.iter().for_each(|it| it.start());
        sleep(1000 * MS).await;
        troubles.into_iter().for_each(|it| world.mend(it));
        Ok(())
    });
}

#[test]
fn a_crowd_writes_while_the_primary_moves_and_packets_are_lost_and_repeated() {
    check_crowd(0..2, async |cluster| {
        let troubles = [Trouble::DatagramLoss(0.05), Trouble::Duplication(0.2)];
        let troubles = troubles.map(|it| cluster.world.afflict(Route::around(Side::Clients), it));
        move_primary(cluster, WEST).await?;
        troubles.into_iter().for_each(|it| cluster.world.mend(it));
        Ok(())
    });
}

/// The north is 100 ms away, and a write there usually takes up to 150.
#[test]
fn a_leader_that_stops_costs_a_crowd_afar_under_a_quarter_of_a_second() {
    let scenario = async |world: World| {
        let cluster = &Cluster::found(world, Shape { regions: 3, ..Shape::default() }).await?;
        let (crowd, began) = (callers(cluster, NORTH, 120).await, Instant::now());
        let victim = cluster.leader(GroupId::Coordinator).await?;
        let member = async |(n, Caller { client, .. }): (usize, &Caller)| {
            let mut longest = Duration::ZERO;
            client.make_dir(format!("/{n}"), 0o777).await.unwrap();
            for step in (0..).take_while(|_| began.elapsed() < 2200 * MS) {
                sleep(cluster.world.draw_ms(0..40)).await;
                let (path, began) = (format!("/{n}/{step}"), Instant::now());
                client.put(&path, "x").await.unwrap();
                longest = longest.max(began.elapsed());
                client.stat(&path).await.unwrap();
            }
            longest
        };
        let fault = async {
            sleep(1500 * MS).await;
            assert!(writes_at_ports(cluster, NORTH).await > 200);
            match cluster.world.seed() % 2 {
                0 => victim.machine.set_paused(true),
                _ => victim.machine.stop(Death::Kill),
            }
        };
        let (waits, ()) = tokio::join!(join_all(crowd.iter().enumerate().map(member)), fault);
        let longest = waits.into_iter().max().unwrap();
        assert!(longest < (150 + 250) * MS, "{longest:?}");
        Ok::<_, Violation>(())
    };
    let run = |seed| World::run(seed, Detail::from_environment(), scenario);
    sweep(0..2, cores(), run, |_, report| {
        report.assert_passed();
        ControlFlow::<()>::Continue(())
    });
}

/// A leader with real syncs on a busy host is often quiet for that long, and copies of its writes only slow it further.
#[test]
fn a_leader_that_is_quiet_for_a_moment_is_sent_few_writes_twice() {
    let mut counts = (0, 0);
    let report = World::run(0, Detail::from_environment(), async |world| {
        let cluster = &Cluster::found(world, Shape { regions: 3, ..Shape::default() }).await?;
        let (crowd, began) = (callers(cluster, NORTH, 120).await, Instant::now());
        let voters = cluster.nodes(EAST, NodeKind::Meta);
        let calls_at_voters = async || {
            let vitals = voters.iter().map(|it| cluster.observer.call(it.machine.name(), &Vitals));
            let vitals = try_join_all(vitals).await.unwrap();
            let tallies = vitals.iter().filter_map(|it| it.calls.get(&(Method::Mutate as u8)));
            tallies.map(|it| it.calls()).sum::<u64>()
        };
        let before = calls_at_voters().await;
        let member = async |(n, Caller { client, .. }): (usize, &Caller)| {
            let mut writes = 0;
            while began.elapsed() < 3000 * MS {
                sleep(cluster.world.draw_ms(0..40)).await;
                let path = format!("/{n}-{writes}");
                client.put(&path, "x").await.unwrap();
                client.stat(&path).await.unwrap();
                writes += 1;
            }
            writes
        };
        let leader = cluster.leader(ShardId(0).into()).await?;
        let stalls = async {
            for _ in 0..3 {
                sleep(800 * MS).await;
                leader.machine.set_paused(true);
                sleep(80 * MS).await;
                leader.machine.set_paused(false);
            }
        };
        let (writes, ()) = tokio::join!(join_all(crowd.iter().enumerate().map(member)), stalls);
        counts = (writes.into_iter().sum::<u64>(), calls_at_voters().await - before);
        Ok(())
    });
    report.assert_passed();
    let (writes, calls) = counts;
    assert!(calls <= writes + writes / 20, "bug 4440: {calls} calls for {writes} writes");
}
