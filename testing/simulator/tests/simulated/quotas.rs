//! Quotas on a slow network, and with damaged sums.

use std::time::Duration;

use tidewater_check::{Depth, Problem, check};
use tidewater_client::Quotas;
use tidewater_protocol::quota::QuotaChange;
use tidewater_protocol::{Role, ShardId};
use tidewater_simulator::cluster::{Cluster, Shape};
use tidewater_simulator::sim::{Death, Detail, Route, Trouble, World};
use tokio::time::sleep;

use crate::EAST;

#[test]
fn history_gives_way_even_if_vetting_it_outlasts_a_try_of_the_write() {
    let report = World::run(0, Detail::from_environment(), async |world| {
        let shape = Shape { limits: Default::default(), ..Shape::default() };
        let cluster = Cluster::found(world, shape).await?;
        let client = cluster
            .caller_as(EAST, Role::Admin)
            .await?
            .client
            .with_timeout(Duration::from_secs(30));
        client.make_dir("/q", 0o777).await.unwrap();
        let limit = QuotaChange::Set { bytes: Some(3000), files: None };
        Quotas::of(&client).change("/q", limit).await.unwrap();
        for byte in 0..3 {
            let mut writer = client.writer("/q/0", tidewater_client::Onto::Replace).await.unwrap();
            writer.write(vec![byte; 900]).await.unwrap();
            writer.close().await.unwrap();
        }
        // Vetting the first version follows each of these in turn.
        for name in 0..80 {
            client.rename(format!("/q/{name}"), format!("/q/{}", name + 1)).await.unwrap();
        }
        sleep(Duration::from_secs(6)).await;
        cluster.world.afflict(Route::everywhere(), Trouble::Lag(Duration::from_millis(20)));
        client.link("/q/80", "/q/link").await.unwrap();
        Ok(())
    });
    report.assert_passed();
}

#[test]
fn a_check_finds_a_quota_that_has_lost_its_sum() {
    let report = World::run(0, Detail::from_environment(), async |world| {
        let cluster =
            Cluster::found(world, Shape { voters: 1, shards: 1, ..Shape::default() }).await?;
        let (client, shard) = (cluster.operator().await?, ShardId(0));
        client.make_dir("/q", 0o777).await.unwrap();
        let limit = QuotaChange::Set { bytes: Some(3000), files: None };
        Quotas::of(&client).change("/q", limit).await.unwrap();
        client.put("/q/f", "bytes").await.unwrap();
        sleep(Duration::from_secs(10)).await;
        assert_eq!(check(&client, Depth::Tree).await.unwrap().problems, [].into());

        let node = &cluster.voters(shard.into())[0];
        node.machine.stop(Death::Kill);
        let store = cluster.meta_disks(node.id).open().store;
        let keys = store.scan(&[], &[0xff]).map(|row| row.unwrap().0);
        let totals = keys.filter(|key| {
            key.windows(9).any(|it| it == [b'$' | tidewater_kv::IN_RUN, 0, 0, 0, 0, 0, 0, 0, 0])
        });
        store.write(totals.map(|key| (key, None)).collect(), true).unwrap();
        node.start();
        sleep(Duration::from_secs(10)).await;
        let problems = check(&client, Depth::Tree).await.unwrap().problems;
        assert_eq!(problems, [Problem::MiscountedUsage { shard }].into());
        Ok(())
    });
    report.assert_passed();
}
