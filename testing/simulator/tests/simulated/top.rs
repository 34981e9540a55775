//! Naming who makes the most calls.

use std::time::Duration;

use futures::future::join;
use tidewater_client::top::{Rate, Top};
use tidewater_protocol::{Role, User};
use tidewater_simulator::cluster::Shape;
use tokio::time::{interval, sleep};

use crate::{EAST, WEST, check};

#[test]
fn the_busiest_are_named_with_their_rates_through_a_shared_credential_and_then_forgotten() {
    check(0..2, Shape { regions: 2, sets: 2, ..Shape::default() }, async |cluster| {
        let admin = cluster.caller_as(EAST, Role::Admin).await?;
        admin.script(&["mkdir /a", "mkdir /a/hot", "put /a/hot/f 1", "mkdir /b"]).await?;
        let as_user = async |region, uid| {
            let client = cluster.caller_as(region, Role::Host).await.unwrap().client;
            client.sync().await.unwrap();
            client.as_user(User { uid, gid: uid, ..User::ROOT })
        };
        let (reader, writer) = (as_user(EAST, 1001).await, as_user(WEST, 1002).await);
        let reads = async {
            let mut pace = interval(Duration::from_millis(20));
            for _ in 0..250 {
                pace.tick().await;
                reader.stat("/a/hot/f").await.unwrap();
            }
        };
        let writes = async {
            let mut pace = interval(Duration::from_millis(500));
            for _ in 0..10 {
                pace.tick().await;
                writer.remove("/b/missing").await.unwrap_err();
            }
        };
        join(reads, writes).await;

        let top = Top::of(&admin.client, 2).await.unwrap();
        let is_near = |rate: Rate, calls: f64, writes: f64| {
            (rate.ops_per_s / calls - 1.0).abs() < 0.2 && (rate.writes_per_s - writes).abs() < 0.4
        };
        assert_eq!(Vec::from_iter(top.users.iter().map(|it| it.uid)), [1001, 1002]);
        let paths = top.directories.iter().map(|it| it.path.as_deref().unwrap());
        assert_eq!(Vec::from_iter(paths), ["/a/hot", "/b"]);
        for (row, calls, writes) in [(0, 50.0, 0.0), (1, 2.0, 2.0)] {
            let rates = [top.users[row].rate, top.clients[row].rate, top.directories[row].rate];
            assert!(rates.into_iter().all(|it| is_near(it, calls, writes)), "{top:?}");
        }
        assert!(matches!(Top::of(&reader, 2).await, Err(tidewater_client::Error::Forbidden)));
        sleep(Duration::from_secs(5)).await;
        assert!(Top::of(&admin.client, 2).await.unwrap().users.iter().all(|it| it.uid == 0));
        Ok(())
    });
}

#[test]
fn a_user_who_reads_much_in_few_calls_comes_before_one_who_makes_more_calls() {
    check(0..1, Shape { storage_nodes: 4, disks: 4, ..Shape::default() }, async |cluster| {
        let admin = cluster.caller_as(EAST, Role::Admin).await?;
        admin.client.put("/large", vec![7; 500_000]).await.unwrap();
        let as_user = async |uid| {
            let user = User { uid, gid: uid, ..User::ROOT };
            cluster.caller_as(EAST, Role::User(user.clone())).await.unwrap().client.as_user(user)
        };
        let (reader, looker) = (as_user(1001).await, as_user(1002).await);
        let mut pace = interval(Duration::from_millis(250));
        for _ in 0..20 {
            pace.tick().await;
            reader.get("/large").await.unwrap();
            for _ in 0..3 {
                looker.stat("/large").await.unwrap();
            }
        }

        let top = Top::of(&admin.client, 2).await.unwrap();
        assert_eq!(Vec::from_iter(top.users.iter().map(|it| it.uid)), [1001, 1002]);
        for rate in [top.all, top.users[0].rate, top.clients[0].rate] {
            assert!(
                (1.8e6..2.4e6).contains(&rate.read_bytes_per_s) && rate.write_bytes_per_s == 0.0,
                "{top:?}"
            );
        }
        admin.client.remove("/large").await.unwrap();
        Ok(())
    });
}
