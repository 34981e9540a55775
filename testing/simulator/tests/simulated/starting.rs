//! What a new client needs before its first answer.

use std::time::Duration;

use futures::future::{join_all, try_join_all};
use tidewater_client::Client;
use tidewater_protocol::NodeKind;
use tidewater_simulator::check::Violation;
use tidewater_simulator::cluster::{Cluster, Shape};
use tidewater_simulator::sim::{Death, Route, Side, Trouble};
use tokio::time::{Instant, sleep, timeout};

use crate::{EAST, WEST, check};

fn shape() -> Shape {
    Shape { regions: 2, learners: 3, ..Shape::default() }
}

fn connections(cluster: &Cluster, client: &Client) -> usize {
    let nodes = cluster.nodes(client.region(), NodeKind::Meta);
    nodes
        .iter()
        .filter(|node| client.peers().metadata_at(node.machine.name()).is_connected())
        .count()
}

#[test]
fn a_new_client_shakes_hands_with_one_node_and_sees_its_regions_last_write() {
    check(0..4, shape(), async |cluster| {
        for region in [EAST, WEST] {
            let path = format!("/{}", region.0);
            cluster.caller(region).await?.must(format!("mkdir {path}")).await?;
            for caller in try_join_all((0..20).map(|_| cluster.caller(region))).await? {
                caller.must(format!("ls {path}")).await?;
                assert_eq!(connections(cluster, &caller.client), 1);
            }
        }
        Ok(())
    });
}

#[test]
fn a_new_client_does_not_start_from_the_mark_of_a_node_that_hears_no_other() {
    check(0..4, shape(), async |cluster| {
        let nodes = [WEST, EAST].map(|region| cluster.nodes(region, NodeKind::Meta)).concat();
        let [alone, others] =
            [&nodes[..1], &nodes[1..]].map(|it| Side::of(it.iter().map(|node| &node.machine)));
        let cut = cluster.world.afflict(Route::between(alone, others), Trouble::Cut);
        sleep(Duration::from_secs(3)).await;
        let writer = cluster.caller(WEST).await?;
        writer.must("mkdir /a").await?;
        for caller in try_join_all((0..12).map(|_| cluster.caller(WEST))).await? {
            assert!(caller.client.seen() >= writer.client.seen());
        }
        cluster.world.mend(cut);
        Ok(())
    });
}

/// Clients that each have a ticket for two of the three nodes.
async fn readers(cluster: &Cluster, count: usize) -> Result<Vec<Client>, Violation> {
    cluster.caller(WEST).await?.must("put /file 1").await?;
    let callers = try_join_all((0..count).map(|_| cluster.caller(WEST))).await?;
    let clients = Vec::from_iter(callers.into_iter().map(|it| it.client));
    try_join_all(clients.iter().map(Client::connect_ahead)).await.unwrap();
    read_for(&clients, 1).await;
    Ok(clients)
}

async fn read_for(clients: &[Client], seconds: usize) {
    for _ in 0..seconds {
        try_join_all(clients.iter().map(|it| it.stat("/file"))).await.unwrap();
        sleep(Duration::from_secs(1)).await;
    }
}

#[test]
fn a_stall_of_a_whole_set_makes_no_client_dial() {
    check(0..2, shape(), async |cluster| {
        let (clients, nodes) = (readers(cluster, 6).await?, cluster.nodes(WEST, NodeKind::Meta));
        nodes.iter().for_each(|it| it.machine.set_paused(true));
        let resume = async {
            sleep(Duration::from_millis(900)).await;
            nodes.iter().for_each(|it| it.machine.set_paused(false));
        };
        let reads = clients.iter().map(|it| timeout(Duration::from_millis(800), it.stat("/file")));
        tokio::join!(join_all(reads), resume);
        sleep(Duration::from_secs(1)).await;
        assert!(clients.iter().all(|it| connections(cluster, it) == 2));
        Ok(())
    });
}

#[test]
fn no_read_dials_a_node_that_has_restarted_and_all_its_clients_come_back() {
    check(0..2, shape(), async |cluster| {
        let (clients, node) =
            (readers(cluster, 90).await?, &cluster.nodes(WEST, NodeKind::Meta)[0]);
        let is_back = |it: &&Client| it.peers().metadata_at(node.machine.name()).is_connected();
        read_for(&clients, 15).await;
        let before = clients.iter().filter(is_back).count();
        node.machine.stop(Death::Kill);
        node.start();
        sleep(Duration::from_secs(1)).await;
        read_for(&clients, 2).await;
        assert!(clients.iter().filter(is_back).count() < before / 10);
        read_for(&clients, 50).await;
        assert_eq!(clients.iter().filter(is_back).count(), before);
        Ok(())
    });
}

#[test]
fn a_new_firewall_delays_only_the_first_reads_of_a_quiet_client() {
    check(0..2, shape(), async |cluster| {
        let clients = readers(cluster, 3).await?;
        let firewall = cluster.world.afflict(Route::around(Side::Clients), Trouble::NoDatagrams);
        read_for(&clients, 3).await;
        let began = Instant::now();
        read_for(&clients, 40).await;
        assert!(began.elapsed() < Duration::from_millis(40_700), "{:?}", began.elapsed());
        cluster.world.mend(firewall);
        Ok(())
    });
}
