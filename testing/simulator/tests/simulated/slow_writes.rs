//! A crowd's writes while a part of the cluster is slow. None may get dearer for that, or the slowness would feed itself.

use std::cell::Cell;
use std::time::Duration;

use futures::StreamExt;
use futures::future::{join_all, try_join_all};
use futures::stream::FuturesUnordered;
use tidewater_client::Client;
use tidewater_protocol::vitals::Vitals;
use tidewater_protocol::{GroupId, Method, NodeKind, RegionId};
use tidewater_simulator::check::Violation;
use tidewater_simulator::cluster::{Cluster, Shape};
use tidewater_simulator::sim::{Detail, Route, Side, Trouble, World};
use tokio::time::{Instant, sleep};

use crate::{EAST, WEST};

const MS: Duration = Duration::from_millis(1);

fn check(shape: Shape, scenario: impl AsyncFnOnce(&Cluster) -> Result<(), Violation>) {
    let shape = Shape { limits: Default::default(), ..shape };
    let run = async |world| scenario(&Cluster::found(world, shape).await?).await;
    World::run(0, Detail::from_environment(), run).assert_passed();
}

async fn crowd(cluster: &Cluster, region: RegionId, count: usize) -> Vec<Client> {
    let member = async |_| {
        let client = cluster.caller(region).await.unwrap().client.with_timeout(30_000 * MS);
        client.connect_ahead().await.unwrap();
        client
    };
    join_all((0..count).map(member)).await
}

/// How many writes the region's nodes have been sent, copies and repeats too.
async fn calls_in(cluster: &Cluster, region: RegionId) -> usize {
    let nodes = cluster.nodes(region, NodeKind::Meta);
    let vitals = nodes.iter().map(|it| cluster.observer.call(it.machine.name(), &Vitals));
    let vitals = try_join_all(vitals).await.unwrap();
    let tallies = vitals.iter().filter_map(|it| it.calls.get(&(Method::Mutate as u8)));
    tallies.map(|it| it.calls() as usize).sum()
}

/// As on the 84 machines of journal/where-the-time-goes.md: the leader of the busy shard runs in fits, and another set holds up the
/// tide mark for longer than the gate's period.
#[test]
fn a_leader_that_runs_in_fits_and_a_late_tide_mark_cost_no_write_a_second_call() {
    const WRITES: usize = 3000;
    let shape = Shape { regions: 2, sets: 4, learner_sets: 4, learners: 1, ..Shape::default() };
    check(shape, async |cluster| {
        let (map, clients) = (cluster.map(), crowd(cluster, WEST, 150).await);
        let busy = GroupId::from(map.shards.of(tidewater_protocol::DirId::ROOT));
        let other_set = (map.set_of(busy, WEST) + 1) % 4;
        let (leader, laggard) =
            (cluster.leader(busy).await?, cluster.node(map.sets(WEST)[other_set][0]));
        let before = [calls_in(cluster, EAST).await, calls_in(cluster, WEST).await];
        let (is_over, longest) = (Cell::new(false), Cell::new(Duration::ZERO));
        let writes = (0..WRITES).map(async |number| {
            sleep(2 * number as u32 * MS).await;
            let (client, path, began) =
                (&clients[number % clients.len()], format!("/{number}"), Instant::now());
            client.put(&path, "x").await.unwrap();
            longest.set(longest.get().max(began.elapsed()));
            client.stat(&path).await.unwrap();
        });
        let writes = async {
            FuturesUnordered::from_iter(writes).collect::<()>().await;
            is_over.set(true);
        };
        let troubles = async {
            sleep(1000 * MS).await;
            laggard.machine.set_disk_latency(350..=350);
            while !is_over.get() {
                leader.machine.set_paused(true);
                sleep(70 * MS).await;
                leader.machine.set_paused(false);
                sleep(130 * MS).await;
            }
        };
        tokio::join!(writes, troubles);
        let calls =
            [calls_in(cluster, EAST).await - before[0], calls_in(cluster, WEST).await - before[1]];
        println!(
            "{calls:?} calls for {WRITES} writes, of which the longest took {:?}",
            longest.get()
        );
        assert!(calls.iter().all(|&it| it <= WRITES + WRITES / 20), "{calls:?} calls");
        Ok(())
    });
}

#[test]
fn a_write_whose_packet_is_lost_is_repeated_though_its_node_stays_crowded() {
    check_loss_at_a_crowded_node(false, 200 * MS..10_000 * MS);
}

/// No recall helps here, so the write's timeout must run out.
#[test]
fn a_write_whose_reply_is_lost_is_repeated_though_its_node_stays_crowded() {
    check_loss_at_a_crowded_node(true, 1000 * MS..10_000 * MS);
}

/// Each reply to a read says that the node is crowded, which is a reason to wait for a read, and none to wait for a lost packet.
fn check_loss_at_a_crowded_node(loses_reply: bool, takes: std::ops::Range<Duration>) {
    check(Shape { voters: 1, ..Shape::default() }, async |cluster| {
        let (caller, others) = (cluster.caller(EAST).await?, crowd(cluster, EAST, 300).await);
        let writer = caller.client.with_timeout(30_000 * MS);
        writer.put("/file", "x").await.unwrap();
        writer.connect_ahead().await.unwrap();
        let (node, is_over) = (&cluster.nodes(EAST, NodeKind::Meta)[0].machine, Cell::new(false));
        let load = join_all(others.iter().enumerate().map(async |(number, client)| {
            // These writes have the node invite datagrams.
            sleep(number as u32 * MS / 2).await;
            client.put(format!("/{number}"), "x").await.unwrap();
            sleep(200 * MS).await;
            while !is_over.get() {
                client.stat("/file").await.unwrap();
            }
        }));
        let write = async {
            sleep(150 * MS).await;
            writer.stat("/file").await.unwrap();
            let (route, lasts) = match loses_reply {
                true => (Route::one_way(Side::Rest, Side::of([&caller.machine])), 100 * MS),
                false => (Route::one_way(Side::of([&caller.machine]), Side::Rest), 20 * MS),
            };
            let (loss, began) =
                (cluster.world.afflict(route, Trouble::NoDatagrams), Instant::now());
            let reads = async {
                sleep(lasts).await;
                cluster.world.mend(loss);
                node.set_time_per_datagram_byte(Duration::from_micros(2));
                while !is_over.get() {
                    writer.stat("/file").await.unwrap();
                }
            };
            let write = async {
                let made = writer.make_dir("/made", 0o777).await;
                is_over.set(true);
                made.map(|_| began.elapsed())
            };
            tokio::join!(write, reads).0
        };
        let took = tokio::join!(write, load).0.map_err(Violation::of)?;
        assert!(takes.contains(&took), "{took:?}");
        Ok(())
    });
}
