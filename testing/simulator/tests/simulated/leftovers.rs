//! What a deposed leader of the coordinator leaves behind.

use std::time::Duration;

use futures::future::try_join;
use tidewater_protocol::planted::Bug;
use tidewater_protocol::{GroupId, ShardId, User};
use tidewater_simulator::check::Violation;
use tidewater_simulator::cluster::Shape;
use tidewater_simulator::sim::{Route, Side, Trouble};
use tokio::time::sleep;

use crate::{EAST, check_and_catch};

/// It is on the second replica set, and so keeps its leader whatever befalls that of the coordinator.
const FAR: ShardId = ShardId(1);

#[test]
fn a_prepare_that_arrives_after_the_sweep_is_not_taken() {
    let shape = Shape { sets: 2, ..Shape::default() };
    let caught = (Bug::AcceptLatePrepare, "get /far/x -> RetryLater");
    check_and_catch(caught, 0..8, shape, async |cluster| {
        let (world, caller) = (&cluster.world, cluster.caller(EAST).await?);
        caller.mkdir_on("/far", FAR).await?;
        caller.must("put /x 1").await?;
        cluster.until_at_rest().await?;

        let old = cluster.leader(GroupId::Coordinator).await?.machine;
        let cut_from = |group| {
            let voters = cluster.voters(group);
            let others = voters.iter().map(|node| &node.machine).filter(|it| **it != old);
            world.afflict(Route::between(Side::of([&old]), Side::of(others)), Trouble::Cut)
        };
        let holding = cut_from(FAR.into());
        let depose = async {
            cluster.until_a_transaction_has_begun().await?;
            Ok(cut_from(GroupId::Coordinator))
        };
        let (_, deposing) = try_join(caller.must("mv /x /far/x"), depose).await?;
        // This waits for the new leader's intent to end, which would keep the old one's out by itself.
        caller.must("get /far/x").await?;
        world.mend(holding);
        // So would the sweep of a third leader, to which the new one may hand over within a second.
        sleep(Duration::from_millis(100)).await;
        let soon =
            caller.call_as(User::ROOT, "get /far/x".into(), Duration::from_millis(300)).await;
        if !matches!(soon.result(), Some(Ok(_))) {
            return Err(Violation(format!("the late prepare is in the way of {soon}")));
        }
        sleep(Duration::from_secs(1)).await;
        // The old leader takes over again once it is back, and its own sweep would hide the intent.
        caller.must("get /far/x").await?;
        world.mend(deposing);
        Ok(())
    });
}
