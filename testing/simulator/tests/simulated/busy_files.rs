//! Changing a file from afar, while the primary changes it more often than once a round trip.

use std::time::Duration;

use tidewater_client::{Client, FsError, Onto, XattrChange};
use tidewater_simulator::cluster::{Cluster, Shape};
use tidewater_simulator::sim::{Detail, World};
use tokio::time::sleep;

use crate::{EAST, WEST};

/// Runs `scenario` in the west, while the east saves `/f` again and again.
fn while_saving(onto: Onto, scenario: impl AsyncFn(&Client)) {
    let report = World::run(0, Detail::from_environment(), async |world| {
        let shape = Shape { regions: 2, storage_nodes: 3, ..Shape::default() };
        let cluster = Cluster::found(world, Shape { limits: Default::default(), ..shape }).await?;
        let (east, west) = (cluster.caller(EAST).await?.client, cluster.caller(WEST).await?.client);
        west.put("/f", "first").await.unwrap();
        let save = async {
            loop {
                let saved = async {
                    let mut writer = east.writer("/f", onto).await?;
                    writer.write(vec![7]).await?;
                    writer.close().await
                };
                assert!(saved.await.err().is_none_or(|error| error.is(FsError::Linked)));
                sleep(Duration::from_millis(5)).await;
            }
        };
        let west = west.with_timeout(Duration::from_secs(5));
        tokio::select! {
            biased;
            () = scenario(&west) => Ok(()),
            () = save => unreachable!(),
        }
    });
    report.assert_passed();
}

#[test]
fn a_growing_log_can_be_linked() {
    while_saving(Onto::Append(None), async |west| {
        west.link("/f", "/kept").await.unwrap();
        assert_eq!(west.get("/f").await.unwrap(), west.get("/kept").await.unwrap());
    });
}

#[test]
fn the_attributes_of_an_often_replaced_file_can_be_changed() {
    while_saving(Onto::Replace, async |west| {
        let time = west.chmod("/f", 0o600).await.unwrap();
        assert_eq!(west.at(time).stat("/f").await.unwrap().access.mode, 0o600);
        let change = XattrChange { name: "user.a".into(), value: Some("b".into()), expect: None };
        west.change_xattr("/f", None, change).await.unwrap();
    });
}

#[test]
fn an_often_replaced_file_can_be_linked() {
    while_saving(Onto::Replace, async |west| {
        west.link("/f", "/kept").await.unwrap();
        assert_eq!(west.get("/kept").await.unwrap(), [7][..]);
    });
}
