//! A crowd asks for more than the metadata nodes can do. In simulated time, rates and waits are behaviour.

use std::ops::Range;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use tidewater_client::Client;
use tidewater_lab::check::Violation;
use tidewater_lab::cluster::{Cluster, Shape};
use tidewater_lab::sim::{Costs, Death};
use tidewater_protocol::{GroupId, NodeKind, RegionId, User};
use tokio::time::{Instant, sleep, sleep_until};

use crate::{EAST, WEST, check};

const MS: Duration = Duration::from_millis(1);
const SECOND: Duration = Duration::from_secs(1);

/// A refusal costs a quarter of an answer, as on a real node.
const COSTS: Costs =
    Costs { per_call: Duration::from_micros(250), per_reply: Duration::from_micros(750) };

/// The calls a second that three such nodes can serve.
const PEAK: u32 = 3000;

/// What became of one call.
struct Call {
    due: Instant,
    ended: Instant,
    is_served: bool,
}

/// What became of the calls that were due in a stretch of time.
#[derive(Debug)]
struct Figures {
    /// The calls a second that were served in that time, whenever they were due.
    served: u32,
    failed: usize,
    /// The waits of those that were served: the slowest 1%, and the longest.
    p99: Duration,
    longest: Duration,
    longest_failure: Duration,
}

impl Figures {
    fn of(calls: &[Call], began: Instant, seconds: Range<u32>) -> Figures {
        let time = began + seconds.start * SECOND..began + seconds.end * SECOND;
        let waits = |is_served| {
            let calls =
                calls.iter().filter(|it| time.contains(&it.due) && it.is_served == is_served);
            let mut waits: Vec<_> = calls.map(|it| it.ended - it.due).collect();
            waits.sort();
            waits
        };
        let (served, failed) = (waits(true), waits(false));
        let ended = calls.iter().filter(|it| it.is_served && time.contains(&it.ended));
        let figures = Figures {
            served: (ended.count() / seconds.len()) as u32,
            failed: failed.len(),
            p99: served.get(served.len() * 99 / 100).copied().unwrap_or_default(),
            longest: served.last().copied().unwrap_or_default(),
            longest_failure: failed.last().copied().unwrap_or_default(),
        };
        println!("seconds {seconds:?}: {figures:?}");
        figures
    }
}

async fn crowd(cluster: &Cluster, region: RegionId, count: u32) -> Result<Vec<Client>, Violation> {
    let callers = try_join_all((0..count).map(|_| cluster.caller(region))).await?;
    Ok(callers.into_iter().map(|caller| caller.client).collect())
}

fn limit_cores(cluster: &Cluster, region: RegionId) {
    cluster.nodes(region, NodeKind::Meta).iter().for_each(|node| node.machine.set_costs(COSTS));
}

/// Has random clients look up `/file` at a fixed rate, however long the answers take.
async fn offer(cluster: &Cluster, clients: &[Client], rate: u32, time: Duration) -> Vec<Call> {
    let (began, mut calls) = (Instant::now(), Vec::new());
    for number in 0..(rate as f64 * time.as_secs_f64()) as u32 {
        sleep_until(began + SECOND * number / rate).await;
        let (client, due) = (cluster.world.pick(clients), Instant::now());
        calls.push(client.env().clone().spawn_owned(async move {
            let is_served = client.lookup("/file").await.is_ok();
            Call { due, ended: Instant::now(), is_served }
        }));
    }
    join_all(calls).await
}

#[test]
fn a_cluster_that_is_only_busy_refuses_no_write_and_keeps_its_leaders() {
    check(0..2, Shape { regions: 2, ..Shape::default() }, async |cluster| {
        let west = cluster.caller(WEST).await?;
        west.must("put /file 1").await?;
        let clients = crowd(cluster, EAST, 300).await?;
        let clients: Vec<_> = clients.iter().map(|it| it.with_timeout(2 * SECOND)).collect();
        limit_cores(cluster, EAST);
        let (began, time) = (Instant::now(), 5 * SECOND);
        let write = async {
            while began.elapsed() < time {
                let asked = Instant::now();
                west.must(format!("put /{} 1", began.elapsed().as_millis())).await?;
                // An election would take longer.
                assert!(asked.elapsed() < 400 * MS, "a write took {:?}", asked.elapsed());
                sleep(100 * MS).await;
            }
            Ok(())
        };
        tokio::join!(offer(cluster, &clients, 3 * PEAK, time), write).1
    });
}

/// Clients of the primary that do not wait out a lasting overload, on nodes whose cores are limited.
async fn hasty_crowd(cluster: &Cluster, count: u32) -> Result<Vec<Client>, Violation> {
    cluster.caller(EAST).await?.must("put /file 1").await?;
    let clients = crowd(cluster, EAST, count).await?;
    limit_cores(cluster, EAST);
    Ok(clients.iter().map(Client::failing_fast).collect())
}

#[test]
fn three_times_the_peak_leaves_nine_tenths_of_it_served_promptly_and_is_soon_forgotten() {
    check(0..2, Shape::default(), async |cluster| {
        let (clients, began) = (hasty_crowd(cluster, 300).await?, Instant::now());
        let after = async {
            sleep(8 * SECOND).await;
            offer(cluster, &clients, PEAK / 2, 6 * SECOND).await
        };
        let (flood, after) = tokio::join!(offer(cluster, &clients, 3 * PEAK, 8 * SECOND), after);
        assert!(Figures::of(&flood, began, 0..8).served >= PEAK * 9 / 10);
        let lasting = Figures::of(&flood, began, 5..8);
        assert!(lasting.p99.max(lasting.longest_failure) < 150 * MS, "{lasting:?}");
        let after = Figures::of(&after, began, 13..14);
        assert!(after.failed == 0 && after.p99 < 30 * MS, "{after:?}");
        Ok(())
    });
}

#[test]
fn callers_who_wait_out_an_overload_are_all_served_at_nearly_the_peak() {
    check(0..2, Shape::default(), async |cluster| {
        cluster.caller(EAST).await?.must("put /file 1").await?;
        let (clients, began) = (crowd(cluster, EAST, 300).await?, Instant::now());
        limit_cores(cluster, EAST);
        let calls = offer(cluster, &clients, 3 * PEAK, 3 * SECOND).await;
        let figures = Figures::of(&calls, began, 0..7);
        assert!(figures.failed == 0 && figures.served >= PEAK * 9 / 10, "{figures:?}");
        Ok(())
    });
}

#[test]
fn a_user_who_floods_the_cluster_through_mounts_has_nobody_else_turned_away() {
    check(0..2, Shape::default(), async |cluster| {
        let (clients, began) = (hasty_crowd(cluster, 300).await?, Instant::now());
        let user = |uid| -> Vec<_> {
            let user = User { uid, gid: uid, groups: Vec::new() };
            clients.iter().map(|it| it.as_user(user.clone())).collect()
        };
        let (greedy, modest) = (user(1), user(2));
        let (_, calls) = tokio::join!(
            offer(cluster, &greedy, 3 * PEAK, 5 * SECOND),
            offer(cluster, &modest, PEAK / 10, 5 * SECOND),
        );
        let figures = Figures::of(&calls, began, 0..5);
        assert!(figures.failed == 0 && figures.longest < 500 * MS, "{figures:?}");
        Ok(())
    });
}

#[test]
fn a_leader_that_dies_or_pauses_under_load_and_returns_costs_no_call_a_second() {
    check(0..3, Shape { voters: 5, ..Shape::default() }, async |cluster| {
        let (clients, began) = (hasty_crowd(cluster, 300).await?, Instant::now());
        let (writer, leader) =
            (cluster.caller(EAST).await?, cluster.leader(GroupId::Coordinator).await?);
        let death = [None, Some(Death::Kill), Some(Death::PowerCut)][cluster.world.seed() as usize];
        let strike = async {
            sleep(SECOND).await;
            death.map_or_else(|| leader.machine.set_paused(true), |it| leader.machine.stop(it));
            sleep(2 * SECOND).await;
            death.map_or_else(|| leader.machine.set_paused(false), |_| leader.start());
        };
        let write = async {
            while began.elapsed() < 7 * SECOND {
                let write = writer.call(format!("mkdir /{}", began.elapsed().as_millis())).await;
                assert!(write.is_applied() && write.ended - write.began < SECOND, "{write}");
                sleep(50 * MS).await;
            }
        };
        let load = offer(cluster, &clients, PEAK * 5 / 3 * 7 / 10, 7 * SECOND);
        let figures = Figures::of(&tokio::join!(load, strike, write).0, began, 0..7);
        assert!(figures.failed == 0 && figures.longest < SECOND, "{figures:?}");
        Ok(())
    });
}
