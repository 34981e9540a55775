//! What a storage node that is dead or paused costs the calls that meet it.

use std::time::Duration;

use futures::future::try_join_all;
use tidewater_client::Client;
use tidewater_protocol::RegionId;
use tidewater_simulator::check::Violation;
use tidewater_simulator::sim::{Death, Machine};
use tokio::time::Instant;

use crate::shelf::{contents, violation};
use crate::{EAST, Outcome, Shelf, check, pass_s, shape};

const BOUND: Duration = Duration::from_millis(250);

/// One client that has used every node, and some that have used none.
async fn clients(shelf: &Shelf<'_>, region: RegionId) -> Result<Vec<Client>, Violation> {
    let mut clients = vec![shelf.client(region).clone()];
    for _ in 0..15 {
        clients.push(shelf.cluster.caller(region).await?.client);
    }
    Ok(clients)
}

/// The longest that any client takes to save a file, to read an old one, and to close one that it has stored.
async fn longest_waits(
    shelf: &Shelf<'_>,
    fault: impl FnOnce(),
) -> Result<[Duration; 3], Violation> {
    let (clients, mut writers) = (clients(shelf, EAST).await?, Vec::new());
    for (number, client) in (0..).zip(&clients[..6]) {
        let mut writer = client.create(format!("/{:?}", shelf.world.now())).await.unwrap();
        writer.write(contents(number)).await.and(writer.flush().await).map_err(violation)?;
        writers.push(writer);
    }
    pass_s(1).await;
    fault();
    let (began, paths) = (Instant::now(), shelf.files.borrow().clone());
    let saves = try_join_all(clients.iter().map(|client| shelf.try_add(client)));
    let reads = try_join_all(clients.iter().zip(paths.values()).map(|(it, path)| it.get(path)));
    let closes = try_join_all(writers.into_iter().map(|writer| writer.close()));
    let waits = tokio::try_join!(
        async { saves.await.map(|_| began.elapsed()) },
        async { reads.await.map(|_| began.elapsed()) },
        async { closes.await.map(|_| began.elapsed()) },
    );
    waits.map(Into::into).map_err(violation)
}

async fn check_cost(shelf: &Shelf<'_>, fault: impl FnOnce()) -> Outcome {
    shelf.add(EAST, 16).await?;
    let (usual, troubled) =
        (longest_waits(shelf, || {}).await?, longest_waits(shelf, fault).await?);
    let is_bounded = usual.iter().zip(troubled).all(|(&usual, it)| it <= usual + BOUND);
    is_bounded.then_some(()).ok_or_else(|| violation((usual, troubled)))
}

#[test]
fn a_paused_storage_node_costs_no_call_more_than_250_ms() {
    check(0..6, shape(1, 8), async |shelf| {
        let machine = shelf.world.pick(&shelf.nodes(EAST)).machine;
        check_cost(shelf, || machine.set_paused(true)).await?;
        machine.set_paused(false);
        Ok(())
    });
}

#[test]
fn nor_does_a_dead_one() {
    for death in [Death::Kill, Death::PowerCut] {
        check(0..3, shape(1, 8), async |shelf| {
            let node = shelf.world.pick(&shelf.nodes(EAST));
            check_cost(shelf, || node.machine.stop(death)).await?;
            node.start();
            Ok(())
        });
    }
}

/// The node answers probes at once, and each client saves too seldom to learn anything.
#[test]
fn once_a_write_has_waited_for_a_slow_disk_new_writers_are_kept_from_it() {
    check(0..1, shape(1, 8), async |shelf| {
        let slow_saves = async |round| {
            let save = async |(number, client): (usize, Client)| {
                let began = Instant::now();
                client.put(format!("/{round}-{number}"), vec![1; 8000]).await.map_err(violation)?;
                Ok::<_, Violation>(usize::from(began.elapsed() > BOUND))
            };
            let newcomers = clients(shelf, EAST).await?.into_iter().skip(1).enumerate();
            Ok::<usize, Violation>(try_join_all(newcomers.map(save)).await?.into_iter().sum())
        };
        let machine = shelf.world.pick(&shelf.nodes(EAST)).machine;
        machine.set_disk_latency(600..=600);
        assert!(slow_saves(0).await? > 0);
        pass_s(2).await;
        assert_eq!(slow_saves(1).await?, 0);
        machine.set_disk_latency(Machine::DISK_LATENCY_MS);
        Ok(())
    });
}
