//! More calls than a node has time for.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use futures::StreamExt;
use futures::future::{join_all, ready};
use futures::stream::FuturesUnordered;
use tidewater_client::{Client, Error};
use tidewater_protocol::planted::Bug;
use tidewater_protocol::vitals::{RoleStats, Vitals};
use tidewater_protocol::{GroupId, Method, RpcError};
use tidewater_simulator::check::Violation;
use tidewater_simulator::cluster::{Cluster, Shape};
use tidewater_simulator::sim::{Detail, Machine, World};
use tokio::time::{Instant, sleep};

use crate::{ALICE, EAST};

const MS: Duration = Duration::from_millis(1);

/// Runs `flood` with so many clients, on a cluster with one voter.
fn check(count: usize, flood: impl AsyncFn(&Cluster, &Machine, &[Client])) {
    let report = World::run(0, Detail::from_environment(), async |world| {
        let shape = Shape { limits: Default::default(), voters: 1, ..Shape::default() };
        let cluster = Cluster::found(world, shape).await?;
        cluster.caller(EAST).await?.must("put /file 1").await?;
        let mut clients = Vec::new();
        for _ in 0..count {
            let client = cluster.caller(EAST).await?.client.with_timeout(Duration::from_secs(30));
            client.connect_ahead().await.unwrap();
            clients.push(client);
        }
        flood(&cluster, &cluster.voters(GroupId::Coordinator)[0].machine, &clients).await;
        Ok::<_, Violation>(())
    });
    report.assert_passed();
}

#[test]
fn a_flood_of_reads_keeps_to_datagrams_and_spares_another_user_of_the_same_client() {
    const CALLS: usize = 20_000;
    const CALLS_PER_MS: usize = 100;
    check(400, async |cluster, node, clients| {
        let counts =
            async || match cluster.observer.call(node.name(), &Vitals).await.unwrap().duties {
                RoleStats::Meta { port, .. } => port,
                RoleStats::Storage { .. } => unreachable!("it is a voter"),
            };
        let (before, is_over, began) = (counts().await, Cell::new(false), Instant::now());
        node.set_time_per_datagram_byte(Duration::from_nanos(250));
        let calls = (0..CALLS).map(async |number| {
            sleep((number / CALLS_PER_MS) as u32 * MS).await;
            assert_eq!(clients[number % clients.len()].stat("/file").await.unwrap().size, 9);
        });
        let flood = async {
            FuturesUnordered::from_iter(calls).collect::<()>().await;
            is_over.set(true);
        };
        let (alice, mut waits) = (clients[0].as_user(ALICE), Vec::new());
        let light_user = async {
            while !is_over.get() {
                let began = Instant::now();
                alice.stat("/file").await.unwrap();
                waits.push(began.elapsed());
            }
        };
        tokio::join!(flood, light_user);
        let (took, after) = (began.elapsed(), counts().await);
        assert!(took > 2 * (CALLS / CALLS_PER_MS) as u32 * MS, "it was no flood: {took:?}");
        assert!(waits.iter().all(|&wait| wait < 20 * MS), "{waits:?}");
        let again = after.answered - before.answered - (CALLS + waits.len()) as u64;
        assert!(again < CALLS as u64 / 10, "{again} were answered twice");
        assert!((1..CALLS as u64).contains(&after.deferred), "{after:?}");
    });
}

/// Quiet clients offer a node three times its capacity for so many seconds. Returns the percentage of that capacity which it
/// served in each second, and how many calls failed.
async fn flood_of_a_crowd(node: &Machine, clients: &[Client], seconds: u32) -> (Vec<u32>, usize) {
    node.set_time_per_datagram_byte(Duration::from_micros(8));
    let began = Instant::now();
    for _ in 0..25 {
        join_all(clients[..16].iter().map(|it| it.stat("/file"))).await;
    }
    let per_call = began.elapsed() / (25 * 16);
    let capacity = Duration::from_secs(1).div_duration_f32(per_call) as u32;
    let (began, served) = (Instant::now(), RefCell::new(Vec::new()));
    let calls = (0..3 * capacity * seconds).map(async |number| {
        sleep(number * per_call / 3).await;
        clients[number as usize % clients.len()].stat("/file").await?;
        let (second, mut served) = (began.elapsed().as_secs() as usize, served.borrow_mut());
        let len = served.len().max(second + 1);
        served.resize(len, 0);
        served[second] += 1;
        Ok::<_, Error>(())
    });
    let failed = FuturesUnordered::from_iter(calls).filter(|it| ready(it.is_err())).count().await;
    let percents = Vec::from_iter(served.take().into_iter().map(|it| 100 * it / capacity));
    println!("of {capacity} a second: {percents:?}, and {failed} failed");
    (percents, failed)
}

fn mean(percents: &[u32]) -> u32 {
    percents.iter().sum::<u32>() / percents.len() as u32
}

/// The receipts of the onset cost up to a second of the node's time.
#[test]
fn a_crowd_is_served_in_every_second_of_a_flood_and_no_call_fails() {
    check(600, async |_, node, clients| {
        let (percents, failed) = flood_of_a_crowd(node, clients, 6).await;
        let seconds = &percents[1..percents.len() - 1];
        assert!(failed == 0 && mean(seconds) >= 90 && seconds.iter().all(|&it| it >= 25));
    });
}

/// The calls that have waited longest in their clients would time out in the node's queue. To send those leaves next to nothing served.
#[test]
fn a_flood_that_outlasts_its_timeout_is_still_served() {
    check(300, async |_, node, clients| {
        let clients = Vec::from_iter(clients.iter().map(|it| it.with_timeout(3000 * MS)));
        let (percents, failed) = flood_of_a_crowd(node, &clients, 12).await;
        assert!(failed > 0 && mean(&percents[6..12]) >= 50);
    });
}

#[test]
fn writes_that_are_deferred_all_take_effect() {
    const WRITES: usize = 1000;
    check(50, async |cluster, node, clients| {
        node.set_disk_latency(400..=400);
        let calls = (0..WRITES).map(async |number| {
            sleep(2 * number as u32 * MS).await;
            clients[number % clients.len()].put(format!("/{number}").as_str(), "x").await.unwrap();
        });
        FuturesUnordered::from_iter(calls).collect::<()>().await;
        let vitals = cluster.observer.call(node.name(), &Vitals).await.unwrap();
        let writes = vitals.calls[&(Method::Mutate as u8)];
        assert!(writes.busy > 0);
        assert_eq!(writes.calls() - writes.failures, WRITES as u64 + 1);
        for number in 0..WRITES {
            assert_eq!(clients[0].stat(format!("/{number}").as_str()).await.unwrap().size, 1);
        }
    });
}

/// A crowd reads and one client writes, while calls queue for 700 ms at each voter in turn, and pings and handshakes cost
/// time too. It fails if a call does or a leader changes, and returns how many dials the voters have taken.
async fn flood_with_no_fault(cluster: &Cluster) -> Result<u64, Violation> {
    let (writer, voters) = (cluster.caller(EAST).await?, cluster.voters(GroupId::Coordinator));
    writer.must("put /file 1").await?;
    let mut crowd = Vec::new();
    for _ in 0..60 {
        let client = cluster.caller(EAST).await?.client.with_timeout(30_000 * MS);
        client.connect_ahead().await.unwrap();
        crowd.push(client);
    }
    for number in 0..30 {
        writer.must(format!("mkdir /before-{number}")).await?;
        sleep(200 * MS).await;
    }
    let terms = async || {
        let survey = cluster.survey().await;
        let term = |group| survey.replicas(group).map(|it| it.term).max();
        Vec::from_iter(cluster.map().shards.groups().map(term))
    };
    let dials = || voters.iter().map(|it| it.machine.handshakes()).sum::<u64>();
    let (terms_before, dials_before, is_over) = (terms().await, dials(), Cell::new(false));
    voters.iter().for_each(|it| it.machine.set_time_per_greeting(MS / 10, MS));
    let reads = join_all(crowd.iter().map(async |client| {
        while !is_over.get() {
            client.stat("/file").await.unwrap();
            sleep(50 * MS).await;
        }
    }));
    let writes = async {
        for number in (0..).take_while(|_| !is_over.get()) {
            writer.client.with_timeout(30_000 * MS).put(format!("/{number}"), "x").await.unwrap();
            sleep(20 * MS).await;
        }
    };
    let queues = async {
        for voter in &voters {
            voter.machine.queue_work(700 * MS);
            sleep(1500 * MS).await;
        }
        is_over.set(true);
    };
    tokio::join!(reads, writes, queues);
    let dialed = dials() - dials_before;
    match terms().await == terms_before {
        true => Ok(dialed),
        false => Err(Violation("a leader has changed".into())),
    }
}

/// The history does not have the crowd's calls, so the cluster is not verified against it.
fn run_flood(seed: u64, bug: Option<Bug>) -> Result<u64, Violation> {
    let mut dials = 0;
    tidewater_protocol::planted::plant(bug);
    let report = World::run(seed, Detail::from_environment(), async |world| {
        dials = flood_with_no_fault(&Cluster::found(world, Shape::default()).await?).await?;
        Ok(())
    });
    report.result.map(|_| dials)
}

#[test]
fn a_queue_of_calls_changes_no_leader() {
    for seed in 0..3 {
        run_flood(seed, None).unwrap();
        let caught = run_flood(seed, Some(Bug::ConsensusBehindCalls)).unwrap_err();
        assert!(caught.0.contains("a leader has changed"), "{caught:?}");
    }
}

#[test]
#[should_panic = "bug 2306"]
fn a_queue_of_calls_makes_nobody_dial() {
    assert_eq!(run_flood(0, None).unwrap(), 0, "bug 2306");
}

/// How often each error came.
fn errors<T>(ends: Vec<Result<T, Error>>) -> std::collections::BTreeMap<String, usize> {
    let mut counts = std::collections::BTreeMap::new();
    ends.into_iter()
        .filter_map(Result::err)
        .for_each(|it| *counts.entry(it.to_string()).or_default() += 1);
    counts
}

#[test]
fn a_flood_of_writes_is_told_to_retry_and_fails_no_write_of_another_user() {
    const WRITES: usize = 12_000;
    check(50, async |_, node, clients| {
        clients[0].make_dir("/shared", 0o777).await.unwrap();
        let clients = Vec::from_iter(clients.iter().map(|it| it.with_timeout(3000 * MS)));
        node.set_disk_latency(400..=400);
        let flood = join_all((0..WRITES).map(async |number| {
            sleep(number as u32 * MS).await;
            clients[number % clients.len()].put(format!("/shared/{number}"), "x").await
        }));
        let alice = clients[0].as_user(ALICE);
        let others = join_all((0..100).map(async |number| {
            sleep(120 * number * MS).await;
            alice.put(format!("/shared/alice-{number}"), "x").await
        }));
        let (flood, others) = tokio::join!(flood, others);
        assert_eq!(errors(others), [].into());
        let failed = WRITES + 100 - clients[0].list("/shared").await.unwrap().entries.len();
        assert_eq!(errors(flood), [(Error::RetryLater(RpcError::Busy).to_string(), failed)].into());
    });
}

#[test]
fn writes_are_served_while_a_flood_of_reads_times_out() {
    check(40, async |cluster, node, clients| {
        let maker = cluster.caller(EAST).await.unwrap().client;
        for number in 0..40 {
            maker.make_dir(format!("/{number}"), 0o777).await.unwrap();
        }
        let clients = Vec::from_iter(clients.iter().map(|it| it.with_timeout(1000 * MS)));
        node.set_time_per_datagram_byte(Duration::from_micros(10));
        let reads = join_all((0..16_000).map(async |number| {
            sleep(number as u32 / 4 * MS).await;
            clients[number % clients.len()].stat("/file").await
        }));
        let writes = join_all(clients.iter().zip(0..).map(async |(client, number)| {
            sleep(100 * number * MS).await;
            client.put(format!("/{number}/new"), "x").await
        }));
        let (reads, writes) = tokio::join!(reads, writes);
        assert!(reads.iter().filter(|it| it.is_err()).count() > 4000, "it was no flood");
        assert_eq!(errors(writes), [].into());
    });
}

#[test]
fn a_client_that_is_starved_of_time_calls_no_write_refused() {
    check(0, async |cluster, _, _| {
        let maker = cluster.caller(EAST).await.unwrap().client;
        maker.make_dir("/a", 0o777).await.unwrap();
        let mut ends = Vec::new();
        for number in 0..60 {
            let caller = cluster.caller(EAST).await.unwrap();
            let client = caller.client.with_timeout(5000 * MS);
            let mut write = std::pin::pin!(client.put(format!("/a/{number}"), "x"));
            // It gets a moment of the processor in every so many seconds.
            ends.push(loop {
                if let Ok(end) = tokio::time::timeout((1 + number % 4) * MS, &mut write).await {
                    break end;
                }
                caller.machine.set_paused(true);
                sleep((1500 + 100 * number) * MS).await;
                caller.machine.set_paused(false);
            });
        }
        assert!(ends.iter().any(Result::is_err), "none ran out of time");
        ends.retain(|it| matches!(it, Err(Error::Refused(_))));
        assert_eq!(errors(ends), [].into());
    });
}

/// Each newcomer has heard nothing of the load when it writes, and gives its write less time than the queue takes.
#[test]
fn a_newcomer_whose_write_is_too_late_in_a_flood_does_not_call_it_refused() {
    check(60, async |_, node, clients| {
        let (crowd, newcomers) = clients.split_at(20);
        node.set_disk_latency(400..=400);
        let flood = join_all((0..12_000).map(async |number| {
            sleep(number as u32 * MS).await;
            crowd[number % crowd.len()].put(format!("/{number}"), "x").await
        }));
        let writes = join_all(newcomers.iter().zip(0..).map(async |(client, number)| {
            sleep(250 * number * MS).await;
            let client = client.with_timeout((100 + 50 * number) * MS);
            client.put(format!("/new-{number}"), "x").await
        }));
        let (_, mut ends) = tokio::join!(flood, writes);
        assert!(ends.iter().any(Result::is_err), "none ran out of time");
        ends.retain(|it| matches!(it, Err(Error::Refused(_))));
        assert_eq!(errors(ends), [].into());
    });
}
