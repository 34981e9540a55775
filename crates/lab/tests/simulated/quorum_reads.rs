//! Clients that confirm their own reads. The seeds check that these are linearizable.

use std::time::Duration;

use tidewater_client::Client;
use tidewater_lab::cluster::Shape;
use tidewater_lab::sim::{Route, Side, Trouble};
use tidewater_protocol::{NodeKind, ShardId};
use tokio::time::{Instant, sleep};

use crate::{EAST, check};

const ONE_WAY: Duration = Duration::from_millis(20);

/// How many round trips a lookup takes, once its connections are made.
async fn round_trips(client: &Client) -> u32 {
    client.lookup("/file").await.unwrap();
    sleep(Duration::from_millis(500)).await;
    let began = Instant::now();
    client.lookup("/file").await.unwrap();
    began.elapsed().div_duration_f64(2 * ONE_WAY) as u32
}

#[test]
fn a_quorum_read_takes_one_round_trip_even_while_a_voter_is_paused() {
    check(0..6, Shape::default(), async |cluster| {
        let caller = cluster.caller(EAST).await?;
        caller.must("put /file 1").await?;
        cluster.world.afflict(Route::everywhere(), Trouble::Lag(ONE_WAY));
        sleep(Duration::from_secs(1)).await;
        let by_quorum = caller.client.reading_by_quorum();
        assert_eq!((round_trips(&caller.client).await, round_trips(&by_quorum).await), (2, 1));

        let voters = cluster.nodes(EAST, NodeKind::Meta);
        let paused = &voters[cluster.world.seed() as usize % voters.len()].machine;
        paused.set_paused(true);
        sleep(Duration::from_secs(3)).await;
        assert_eq!(round_trips(&by_quorum).await, 1);
        paused.set_paused(false);
        Ok(())
    });
}

/// A new client guesses the shard from the directory's name, and asks for the votes of that one.
#[test]
fn a_voter_that_is_behind_gives_no_old_answer_from_a_directory_that_has_moved() {
    check(0..4, Shape { shards: 4, ..Shape::default() }, async |cluster| {
        let (writer, shard) = (cluster.caller(EAST).await?, ShardId(cluster.world.seed() as _));
        writer.mkdir_on("/d", shard).await?;
        writer.must("put /d/old 1").await?;
        cluster.until_caught_up().await?;
        let (mut others, leader) =
            (cluster.voters(shard.into()), cluster.leader(shard.into()).await?);
        let behind = others.remove(others.iter().position(|it| it.id != leader.id).unwrap());
        let others = Side::of(others.iter().map(|node| &node.machine));
        let route = Route::between(Side::of([&behind.machine]), others);
        let cut = cluster.world.afflict(route, Trouble::Cut);
        writer.must("put /d/new 2").await?;
        for _ in 0..12 {
            let mut reader = cluster.caller(EAST).await?;
            reader.client = reader.client.reading_by_quorum();
            reader.must("stat /d/new").await?;
        }
        cluster.world.mend(cut);
        Ok(())
    });
}
