//! No write erases a file that had lived for the retention period, whoever makes it give way (4141).

use std::time::Duration;

use tidewater_client::{Client, Onto, Quotas, Time};
use tidewater_protocol::Role;
use tidewater_protocol::quota::PurgeScope;
use tidewater_protocol::write::Change;
use tidewater_simulator::cluster::Shape;

use crate::purging::{put_and_remove, rationed};
use crate::quotas::{KB, check, put, refused, save, usage, user};
use crate::shelf::violation;
use crate::snapshots::until_no_block_is_left;
use crate::{EAST, pass_s, shape};

const RETENTION_S: u64 = 120;

fn brief() -> Shape {
    Shape { retention: Duration::from_secs(RETENTION_S), ..shape(2, 3) }
}

/// Writes three times what the quota holds, and leaves none of it listed.
async fn churn(client: &Client) {
    for _ in 0..3 {
        put_and_remove(client, "/q/filler", 100 * KB).await;
    }
}

#[test]
fn a_host_cannot_have_an_old_file_erased_through_a_quota() {
    check(0..2, brief(), async |shelf| {
        let (root, alice) = (rationed(shelf).await, &user(shelf, EAST, 1).await);
        put(alice, "/0/prices", 60 * KB).await.unwrap();
        pass_s(RETENTION_S + 1).await;
        let host = &shelf.cluster.caller_as(EAST, Role::Host).await.unwrap().client;
        host.sync().await.unwrap();
        host.rename("/0/prices", "/q/prices").await.unwrap();
        host.change("/q/prices", Change { uid: Some(0), ..Change::default() }).await.unwrap();
        save(host, "/q/prices", Onto::Append(None), 1).await.unwrap();
        host.remove("/q/prices").await.unwrap();
        churn(host).await;
        pass_s(20).await;
        assert_eq!(usage(root, "/q").await.charged().bytes, 100 * KB);
        root.restore("/q/prices").await.map_err(violation)?;
        assert_eq!(root.get("/q/prices").await.unwrap(), vec![7; 60_001]);
        assert_eq!(usage(root, "/q").await.charged().bytes, 60_001);
        Ok(())
    });
}

#[test]
fn a_spared_version_needs_room_to_be_restored() {
    check(0..2, brief(), async |shelf| {
        let (root, alice) = (rationed(shelf).await, &user(shelf, EAST, 1).await);
        put(alice, "/q/old", 60 * KB).await.unwrap();
        pass_s(RETENTION_S + 1).await;
        alice.remove("/q/old").await.unwrap();
        put(alice, "/q/new", 60 * KB).await.unwrap();
        refused(alice.restore("/q/old").await);
        alice.rename("/q/new", "/0/new").await.unwrap();
        alice.restore("/q/old").await.unwrap();
        let after = usage(root, "/q").await;
        assert_eq!((after.bytes, after.history_bytes), (60 * KB, 0));
        Ok(())
    });
}

#[test]
fn a_spared_version_goes_with_its_retention_or_with_a_purge() {
    for is_purged in [false, true] {
        check(0..1, brief(), async |shelf| {
            let root = rationed(shelf).await;
            put(root, "/q/old", 40 * KB).await.unwrap();
            pass_s(RETENTION_S + 1).await;
            put(root, "/q/old", 40 * KB).await.unwrap();
            root.remove("/q/old").await.unwrap();
            churn(root).await;
            if is_purged {
                let left = Quotas::of(root).purge(PurgeScope::Everywhere, None, Time::MAX).await;
                assert_eq!(left.unwrap(), 0);
                assert!(root.restore("/q/old").await.is_err());
            } else {
                pass_s(RETENTION_S).await;
            }
            until_no_block_is_left(shelf).await?;
            assert_eq!(usage(root, "/q").await.charged().bytes, 0);
            Ok(())
        });
    }
}
