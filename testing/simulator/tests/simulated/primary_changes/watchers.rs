//! A cursor outlives a promotion, unless it has seen what that gave up.

use tidewater_client::{Error, Watcher};

use super::*;
use crate::check;

#[test]
fn only_a_cursor_that_follows_writes_which_were_given_up_is_refused() {
    check(0..3, Shape { sets: 1, ..shape() }, async |cluster| {
        let (east, west) = (cluster.caller(EAST).await?, cluster.caller(WEST).await?);
        east.script(&["mkdir /w", "mkdir /quiet", "put /w/kept 1"]).await?;
        west.client.sync().await.unwrap();
        let cursor_of = async |client, dir| {
            Watcher::new(client, dir, None).await.unwrap().next().await.unwrap().cursor()
        };
        let early = cursor_of(&east.client, "/w").await;
        let mut running = Watcher::new(&west.client, "/w", None).await.unwrap();
        running.next().await.unwrap();

        let cut = cut_off(cluster, EAST);
        east.must("put /w/lost 1").await?;
        let (late, quiet) =
            (cursor_of(&east.client, "/w").await, cursor_of(&east.client, "/quiet").await);
        power_off(cluster, EAST);
        promote(cluster, without_east(WEST)).await?;

        let client = &cluster.caller(WEST).await?.client;
        let resume = async |dir, cursor| Watcher::new(client, dir, Some(cursor)).await.unwrap();
        let names = |batch: Result<tidewater_client::Batch, Error>| {
            batch.map(|it| Vec::from_iter(it.changes.iter().map(|it| it.name.to_string())))
        };
        assert!(matches!(resume("/w", &late).await.next().await, Err(Error::CursorLost(_))));
        west.insist("put /w/new 1").await?;
        west.insist("put /quiet/new 1").await?;
        assert!(matches!(resume("/w", &late).await.next().await, Err(Error::CursorLost(_))));
        for mut watcher in [running, resume("/w", &early).await, resume("/quiet", &quiet).await] {
            assert_eq!(names(watcher.next().await).unwrap(), ["new"]);
        }
        cluster.world.mend(cut);
        cluster.nodes(EAST, NodeKind::Meta).iter().for_each(Node::start);
        rejoin(cluster, EAST).await
    });
}
