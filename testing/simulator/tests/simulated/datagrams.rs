//! A client's reads by datagram, on a network that loses or blocks those.

use std::ops::Range;
use std::time::Duration;

use futures::future::{join, try_join_all};
use tidewater_client::Client;
use tidewater_protocol::vitals::{RoleStats, Vitals};
use tidewater_protocol::{GroupId, Method, NodeKind};
use tidewater_simulator::check::Violation;
use tidewater_simulator::cluster::{Cluster, Shape};
use tidewater_simulator::sim::{Death, Route, Side, Trouble};
use tokio::time::{Instant, sleep};

use crate::{EAST, WEST, check};

const MS: Duration = Duration::from_millis(1);

/// What a fault may cost a call (Q5 in tests/PROMISES.md).
const LONGEST_WAIT: Duration = Duration::from_millis(1500);

async fn reader(cluster: &Cluster) -> Result<Client, Violation> {
    let caller = cluster.caller(EAST).await?;
    caller.must("put /file 1").await?;
    caller.client.connect_ahead().await.unwrap();
    waits(&caller.client, 100).await;
    Ok(caller.client.clone())
}

/// How long each of so many reads took, the shortest first.
async fn waits(client: &Client, reads: usize) -> Vec<Duration> {
    let mut waits = Vec::new();
    for _ in 0..reads {
        let began = Instant::now();
        assert_eq!(client.stat("/file").await.unwrap().size, 9);
        waits.push(began.elapsed());
    }
    waits.sort();
    waits
}

/// How many calls the voters have taken at their ports, and how many greetings they have answered.
async fn counts(cluster: &Cluster) -> (u64, u64) {
    let voters = cluster.voters(GroupId::Coordinator);
    let vitals = voters.iter().map(|it| cluster.observer.call(it.machine.name(), &Vitals));
    try_join_all(vitals).await.unwrap().iter().fold((0, 0), |(datagrams, hellos), vitals| {
        let RoleStats::Meta { port, .. } = &vitals.duties else { unreachable!("it is a voter") };
        let greeted = vitals.calls.get(&(Method::Hello as u8)).map_or(0, |it| it.calls());
        (datagrams + port.answered + port.handed_over, hellos + greeted)
    })
}

#[test]
fn a_lost_datagram_costs_a_few_round_trips() {
    check(0..4, Shape::default(), async |cluster| {
        let client = reader(cluster).await?;
        let (before, _) = counts(cluster).await;
        let loss = cluster.world.afflict(Route::around(Side::Clients), Trouble::DatagramLoss(0.01));
        let waits = waits(&client, 2000).await;
        cluster.world.mend(loss);
        assert!(counts(cluster).await.0 >= before + 2000);
        assert!(waits[1990] < 4 * waits[1000] && waits[1999] < 100 * MS, "{:?}", &waits[1990..]);
        Ok(())
    });
}

#[test]
fn a_quiet_client_repeats_nothing_into_a_short_stall_yet_mends_losses_quickly() {
    check(0..4, Shape::default(), async |cluster| {
        let (client, voters) = (reader(cluster).await?, cluster.voters(GroupId::Coordinator));
        let quiet_read = async || {
            sleep(10 * MS).await;
            waits(&client, 1).await[0]
        };
        let stall = async {
            voters.iter().for_each(|it| it.machine.set_paused(true));
            sleep(40 * MS).await;
            voters.iter().for_each(|it| it.machine.set_paused(false));
        };
        let before = client.peers().repeated_datagrams();
        assert!(join(quiet_read(), stall).await.0 >= 30 * MS);
        assert_eq!(client.peers().repeated_datagrams(), before);

        let loss = cluster.world.afflict(Route::around(Side::Clients), Trouble::DatagramLoss(0.01));
        let mut slow = 0;
        for _ in 0..1000 {
            slow += usize::from(quiet_read().await >= 50 * MS);
        }
        cluster.world.mend(loss);
        assert!(slow <= 5 && client.peers().repeated_datagrams() > before, "{slow} were slow");
        Ok(())
    });
}

#[test]
fn a_firewall_delays_one_read_when_it_comes_and_none_later() {
    check(0..4, Shape::default(), async |cluster| {
        let client = reader(cluster).await?;
        let firewall = cluster.world.afflict(Route::around(Side::Clients), Trouble::NoDatagrams);
        let blocked = waits(&client, 1000).await;
        assert!(blocked[998] < 20 * MS && blocked[999] < LONGEST_WAIT, "{:?}", &blocked[998..]);
        cluster.world.mend(firewall);
        sleep(Duration::from_secs(30)).await;
        let (before, _) = counts(cluster).await;
        waits(&client, 100).await;
        assert!(counts(cluster).await.0 >= before + 90);
        Ok(())
    });
}

#[test]
fn a_node_that_stops_is_left_although_the_connection_to_it_was_idle() {
    for death in [None, Some(Death::Kill), Some(Death::PowerCut)] {
        check(0..2, Shape::default(), async |cluster| {
            let client = reader(cluster).await?;
            for node in cluster.voters(GroupId::Coordinator) {
                match death {
                    Some(death) => node.machine.stop(death),
                    None => node.machine.set_paused(true),
                }
                let longest = waits(&client, 20).await[19];
                assert!(longest < LONGEST_WAIT, "{longest:?}");
                match death {
                    Some(_) => node.start(),
                    None => node.machine.set_paused(false),
                }
                cluster.until_caught_up().await?;
                waits(&client, 1000).await;
            }
            Ok(())
        });
    }
}

#[test]
fn a_client_that_has_lived_a_while_leaves_a_paused_node_for_its_standby() {
    check_leaving_a_paused_node(1, 100 * MS..LONGEST_WAIT);
}

#[test]
fn a_client_that_has_earned_a_hedge_leaves_a_paused_node_sooner() {
    check_leaving_a_paused_node(5, 20 * MS..60 * MS);
}

fn check_leaving_a_paused_node(reads_per_s: usize, longest_wait: Range<Duration>) {
    check(0..6, Shape { regions: 2, learners: 3, ..Shape::default() }, async |cluster| {
        let caller = cluster.caller(WEST).await?;
        caller.must("put /file 1").await?;
        for _ in 0..20 {
            waits(&caller.client, reads_per_s).await;
            sleep(Duration::from_secs(1)).await;
        }
        let mut longest = Duration::ZERO;
        for node in cluster.nodes(WEST, NodeKind::Meta) {
            node.machine.set_paused(true);
            longest = longest.max(waits(&caller.client, 5).await[4]);
            node.machine.set_paused(false);
            sleep(Duration::from_secs(2)).await;
        }
        assert!(longest_wait.contains(&longest), "{longest:?}");
        Ok(())
    });
}

#[test]
fn a_read_that_has_left_one_node_waits_for_a_slow_answer_from_the_next() {
    check(0..3, Shape { regions: 2, learners: 3, ..Shape::default() }, async |cluster| {
        let (caller, nodes) = (cluster.caller(WEST).await?, cluster.nodes(WEST, NodeKind::Meta));
        caller.must("put /file 1").await?;
        for node in &nodes {
            caller.client.peers().metadata_at(node.machine.name()).near().prepare_datagrams().await;
        }
        for node in &nodes {
            // The client forgets its slow answers meanwhile.
            sleep(Duration::from_secs(11)).await;
            let lag = cluster.world.afflict(Route::around(Side::Clients), Trouble::Lag(90 * MS));
            node.machine.set_paused(true);
            let before = caller.client.requests();
            waits(&caller.client, 1).await;
            assert!(caller.client.requests() - before <= 2);
            node.machine.set_paused(false);
            cluster.world.mend(lag);
        }
        Ok(())
    });
}

#[test]
fn a_stall_of_all_nodes_does_not_send_reads_to_the_connection() {
    check(0..2, Shape::default(), async |cluster| {
        let (client, voters) = (reader(cluster).await?, cluster.voters(GroupId::Coordinator));
        for stall_ms in [150, 450, 1000, 2500] {
            voters.iter().for_each(|it| it.machine.set_paused(true));
            let resume = async {
                sleep(stall_ms * MS).await;
                voters.iter().for_each(|it| it.machine.set_paused(false));
            };
            tokio::join!(waits(&client, 1), resume);
            sleep(Duration::from_secs(1)).await;
            let (before, _) = counts(cluster).await;
            waits(&client, 100).await;
            assert!(counts(cluster).await.0 >= before + 90, "after {stall_ms} ms");
        }
        Ok(())
    });
}

#[test]
fn a_reply_by_datagram_spares_a_client_that_has_rested_its_greeting() {
    check(0..2, Shape::default(), async |cluster| {
        let client = reader(cluster).await?;
        let hellos_in = async |reads| {
            let (_, before) = counts(cluster).await;
            for _ in 0..8 {
                sleep(1100 * MS).await;
                waits(&client, reads).await;
            }
            counts(cluster).await.1 - before
        };
        assert!(hellos_in(1).await <= hellos_in(0).await + 2);
        Ok(())
    });
}

#[test]
fn a_read_that_is_repeated_is_counted_once() {
    check(0..2, Shape::default(), async |cluster| {
        // This client has no standby yet. A hedge is a call of its own, which another node counts.
        let (caller, voters) = (cluster.caller(EAST).await?, cluster.voters(GroupId::Coordinator));
        caller.must("put /file 1").await?;
        let client = caller.client.clone();
        waits(&client, 100).await;
        let counted = async || {
            let vitals = voters.iter().map(|it| cluster.observer.call(it.machine.name(), &Vitals));
            try_join_all(vitals).await.unwrap().iter().fold([0, 0], |[calls, of_shards], vitals| {
                let RoleStats::Meta { reads, .. } = &vitals.duties else {
                    unreachable!("it is a voter")
                };
                let lookups = vitals.calls.get(&(Method::Lookup as u8)).map_or(0, |it| it.calls());
                [calls + lookups, of_shards + reads.iter().sum::<u64>()]
            })
        };
        let before = counted().await;
        let loss = cluster.world.afflict(Route::around(Side::Clients), Trouble::DatagramLoss(0.02));
        waits(&client, 500).await;
        cluster.world.mend(loss);
        assert_eq!(counted().await, before.map(|count| count + 500));
        Ok(())
    });
}

/// With a new ticket for each probe, a few thousand clients behind a firewall would leave none for the rest.
#[test]
fn reads_soon_go_by_datagram_again_after_a_blockage_and_need_no_new_ticket() {
    check(0..2, Shape::default(), async |cluster| {
        let (client, clients) = (reader(cluster).await?, || Route::around(Side::Clients));
        let no_tickets = cluster.world.afflict(clients(), Trouble::Censorship(Method::GetTicket));
        let firewall = cluster.world.afflict(clients(), Trouble::NoDatagrams);
        waits(&client, 1).await;
        cluster.world.mend(firewall);
        sleep(Duration::from_secs(1)).await;
        let (before, _) = counts(cluster).await;
        waits(&client, 100).await;
        assert!(counts(cluster).await.0 >= before + 100);
        cluster.world.mend(no_tickets);
        Ok(())
    });
}
