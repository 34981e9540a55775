//! A leader dies under a crowd of quiet clients, on machines that can take in only so many packets.

use std::cell::RefCell;
use std::ops::Range;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tidewater_client::{Client, Error, Result};
use tidewater_protocol::{GroupId, ShardId};
use tidewater_simulator::check::Violation;
use tidewater_simulator::cluster::{Cluster, Shape};
use tidewater_simulator::sim::{Death, Detail, Route, Side, Trouble, World};
use tokio::time::{Instant, sleep, sleep_until};

use crate::EAST;

const BATCHES_PER_S: u32 = 2000;
const CALL_TIMEOUT: Duration = Duration::from_secs(5);

/// The seconds of the load in which the leader is dead.
const DEAD: Range<usize> = 5..8;

/// The last seconds of the load, in which it must be served. A heavier one takes longer to work off.
const LAST: Range<usize> = 20..25;
const LATER: Range<usize> = 50..55;

/// One call in twenty is a save and a move, and the rest are lookups.
async fn call(client: &Client, number: usize) -> Result<()> {
    if !number.is_multiple_of(20) {
        return client.stat("/a/file").await.map(drop);
    }
    client.put(format!("/a/{number}").as_str(), "x").await?;
    client.rename(format!("/a/{number}").as_str(), format!("/b/{number}").as_str()).await.map(drop)
}

/// The percentage of the calls that were due in each second and succeeded.
async fn served(
    world: World,
    count: usize,
    rate: usize,
    dies: bool,
    seconds: usize,
) -> Result<Vec<usize>, Violation> {
    let shape = Shape { limits: Default::default(), shards: 8, ..Shape::default() };
    let cluster = Cluster::found(world, shape).await?;
    cluster.caller(EAST).await?.script(&["mkdir /a", "mkdir /b", "put /a/file 1"]).await?;
    let mut clients = Vec::new();
    for _ in 0..count {
        let client = cluster.caller(EAST).await?.client.with_timeout(CALL_TIMEOUT);
        client.connect_ahead().await.unwrap();
        clients.push(client);
    }
    let leader = cluster.leader(GroupId::Coordinator).await?;
    cluster.world.afflict(Route::everywhere(), Trouble::Crowded { batches_per_s: BATCHES_PER_S });

    let (began, counts) = (Instant::now(), RefCell::new(vec![0; seconds]));
    let calls = (0..rate * seconds).map(async |number| {
        sleep_until(began + Duration::from_secs(number as u64) / rate as u32).await;
        if call(&clients[cluster.world.draw(0..count)], number).await.is_ok() {
            counts.borrow_mut()[number / rate] += 1;
        }
    });
    let fault = async {
        sleep(Duration::from_secs(DEAD.start as u64)).await;
        if dies {
            leader.machine.stop(Death::PowerCut);
            sleep(Duration::from_secs(DEAD.len() as u64)).await;
            leader.start();
        }
    };
    tokio::join!(FuturesUnordered::from_iter(calls).collect::<()>(), fault);
    Ok(counts.take().into_iter().map(|count| 100 * count / rate).collect())
}

/// Where the environment has `CROWD_SEED`, that is the seed. `--nocapture` shows each second.
fn check(clients: usize, rate: usize, dies: bool, last: Range<usize>) {
    let seed = std::env::var("CROWD_SEED").map_or(0, |seed| seed.parse().unwrap());
    let mut percents = Vec::new();
    let report = World::run(seed, Detail::from_environment(), async |world| {
        percents = served(world, clients, rate, dies, last.end).await?;
        Ok(())
    });
    report.assert_passed();
    println!("percent served in each second: {percents:?}");
    let mean = percents[last.clone()].iter().sum::<usize>() / last.len();
    assert!(mean >= 90, "it stays overloaded, and serves {mean}% in the end");
}

#[test]
fn a_thousand_clients_get_over_a_leaders_death() {
    check(1000, 1500, true, LAST);
}

#[test]
fn four_thousand_quieter_ones_are_served_while_no_node_dies() {
    check(4000, 1000, false, LAST);
}

#[test]
fn four_thousand_quieter_ones_get_over_a_leaders_death() {
    check(4000, 1000, true, LAST);
}

/// With some seeds the load above never brings the voters down, and then no client has to back off.
#[test]
fn they_get_over_it_under_a_fifth_more_load() {
    check(4000, 1200, true, LATER);
}

#[test]
#[should_panic = "bug 2306"]
fn load_alone_gets_no_write_refused_or_left_unknown() {
    crate::check(0..1, Shape::default(), async |cluster| {
        let mut clients = Vec::new();
        for _ in 0..200 {
            clients.push(cluster.caller(EAST).await?.client.with_timeout(CALL_TIMEOUT));
        }
        cluster.world.afflict(Route::everywhere(), Trouble::Crowded { batches_per_s: 100 });
        let writes = (0..2000).map(|number| clients[number % 200].put(format!("/{number}"), "x"));
        let ends = futures::future::join_all(writes).await;
        let failed = ends
            .iter()
            .filter(|it| matches!(it, Err(Error::Refused(_) | Error::OutcomeUnknown(_))));
        assert_eq!(failed.count(), 0, "bug 2306");
        Ok(())
    });
}

/// Each way. It makes every pong late.
const LAG: Trouble = Trouble::Lag(Duration::from_millis(150));

/// A failover takes such a client under 5 s, and the shortest pause is 2 s.
#[test]
fn a_client_that_is_only_far_away_does_not_back_off_when_a_leader_dies() {
    crate::check(0..8, Shape::default(), async |cluster| {
        let lag = cluster.world.afflict(Route::around(Side::Clients), LAG);
        let (caller, leader) =
            (cluster.caller(EAST).await?, cluster.leader(GroupId::Coordinator).await?);
        for number in 0..24 {
            if number == 12 {
                leader.machine.stop(Death::PowerCut);
            }
            let write = caller.call(format!("mkdir /{number}")).await;
            assert!(
                write.is_applied() && write.ended - write.began < Duration::from_secs(6),
                "{write}"
            );
        }
        leader.start();
        cluster.world.mend(lag);
        Ok(())
    });
}

/// The client has yet to learn who leads the shards of the second set. With its dials, a write takes up to 3.3 s.
#[test]
fn nor_does_one_on_a_slow_machine_that_is_sent_to_the_leader() {
    crate::check(0..4, Shape { sets: 2, shards: 16, ..Shape::default() }, async |cluster| {
        let maker = cluster.caller(EAST).await?;
        for shard in 0..16 {
            maker.mkdir_on(&format!("/{shard}"), ShardId(shard)).await?;
        }
        let caller = cluster.caller(EAST).await?;
        for shard in 0..16 {
            caller.must(format!("ls /{shard}")).await?;
        }
        let lag = cluster.world.afflict(Route::around(Side::Clients), LAG);
        for shard in 0..16 {
            let write = caller.call(format!("put /{shard}/file 1")).await;
            assert!(
                write.is_applied() && write.ended - write.began < Duration::from_secs(4),
                "{write}"
            );
        }
        cluster.world.mend(lag);
        Ok(())
    });
}
