//! A disk's readers take turns.

use std::time::Duration;

use futures::future::{join, join_all};
use tidewater_protocol::{Role, User};
use tidewater_simulator::sim::Machine;
use tokio::time::{Instant, sleep};

use crate::shelf::{contents, violation};
use crate::{EAST, check, shape};

const DISK_MS: u64 = 20;

#[test]
fn a_flood_of_reads_keeps_another_user_waiting_for_no_more_than_a_turn() {
    check(0..1, shape(1, 3), async |shelf| {
        let as_user = async |uid| {
            let user = User { uid, gid: uid, groups: Default::default() };
            let caller = shelf.cluster.caller_as(EAST, Role::User(user.clone())).await;
            caller.map(|it| it.client.as_user(user))
        };
        let (flooder, light) = (as_user(1000).await?, as_user(1001).await?);
        let bytes = contents(0);
        for number in 0..16 {
            shelf
                .client(EAST)
                .put(format!("/f{number}"), bytes.clone())
                .await
                .map_err(violation)?;
        }
        let nodes = shelf.nodes(EAST);
        nodes.iter().for_each(|node| node.machine.set_disk_latency(DISK_MS..=DISK_MS));
        let flood = async {
            let began = Instant::now();
            let reads = (0..3000).map(|number| flooder.get(format!("/f{}", number % 15)));
            join_all(reads).await.into_iter().for_each(|it| assert_eq!(it.unwrap(), bytes));
            began.elapsed()
        };
        let other = async {
            sleep(Duration::from_millis(300)).await;
            let began = Instant::now();
            assert_eq!(light.get("/f15").await.unwrap(), bytes);
            began.elapsed()
        };
        let (flood, other) = join(flood, other).await;
        assert!(flood > Duration::from_millis(800), "it was no flood: {flood:?}");
        assert!(other < Duration::from_millis(5 * DISK_MS), "{other:?} beside {flood:?}");
        nodes.iter().for_each(|node| node.machine.set_disk_latency(Machine::DISK_LATENCY_MS));
        Ok(())
    });
}
