//! The very same request, sent again when much has happened since it was applied.

use std::time::Duration;

use tidewater_protocol::write::{HORIZON, Mutate, Op, Outcome, RequestId};
use tidewater_protocol::{ClientId, GroupId, Name, Place, Resolved, RpcError, ShardId, User};
use tidewater_simulator::check::Violation;
use tidewater_simulator::cluster::{Caller, Cluster, Node, Shape, TIMEOUT};
use tidewater_simulator::sim::{Death, Detail, World};
use tokio::time::sleep;

use crate::EAST;

/// A move that was applied and then undone, so that applying it again would show.
struct Undone<'a> {
    cluster: &'a Cluster,
    caller: Caller<'a>,
    request: Mutate,
    group: GroupId,
    outcome: Outcome,
}

/// Runs `scenario` for a move that one shard decides, and for one that the coordinator does.
/// `away` is a voter of that group that does not lead it, and is down while the move is made.
fn check(scenario: impl AsyncFn(&Undone, Node) -> Result<(), Violation>) {
    for target_shard in [ShardId(1), ShardId(2)] {
        let report = World::run(0, Detail::from_environment(), async |world| {
            let cluster = &Cluster::found(world, Shape::default()).await?;
            let caller = cluster.caller(EAST).await?;
            let request = prepare_move(&caller, target_shard).await?;
            let group = request.op.group(cluster.map().shards);
            let away = follower(cluster, group).await?;
            away.machine.stop(Death::Kill);
            let outcome = send(cluster, group, &request).await?.expect("the request is new");
            caller.must("mv /t/x /s/x").await?;

            let undone = Undone { cluster, caller, request, group, outcome };
            scenario(&undone, away).await?;
            undone.caller.must("get /s/x").await.map(drop)
        });
        report.assert_passed();
    }
}

async fn prepare_move(caller: &Caller<'_>, target_shard: ShardId) -> Result<Mutate, Violation> {
    let place = |dir| Place { dir: Resolved::handle(dir), name: Name::new("x").unwrap() };
    let from = place(caller.mkdir_on("/s", ShardId(1)).await?);
    let to = place(caller.mkdir_on("/t", target_shard).await?);
    caller.must("put /s/x 1").await?;
    let id = RequestId { first_sent: caller.client.now(), client: ClientId(1), sequence: 0 };
    let op = Op::Move { from, to, replace: true, maybe_directory: false };
    Ok(Mutate::new(id, User::ROOT, op))
}

async fn follower(cluster: &Cluster, group: GroupId) -> Result<Node, Violation> {
    let leader = cluster.leader(group).await?;
    Ok(cluster.voters(group).into_iter().find(|node| node.id != leader.id).unwrap())
}

/// Sends the request until the group's leader has the last word on it.
async fn send(
    cluster: &Cluster,
    group: GroupId,
    request: &Mutate,
) -> Result<Result<Outcome, RpcError>, Violation> {
    let attempt = async || {
        let leader = cluster.leader(group).await.map_err(|violation| violation.0)?;
        match cluster.observer.call(leader.machine.name(), request).await {
            Err(failure) if failure.is_transient() => Err(failure.to_string()),
            reply => Ok(reply),
        }
    };
    cluster.world.until(TIMEOUT, attempt).await
}

impl Undone<'_> {
    async fn repeat(&self) -> Result<Result<Outcome, RpcError>, Violation> {
        send(self.cluster, self.group, &self.request).await
    }
}

#[test]
fn to_a_new_leader() {
    check(async |undone, away| {
        undone.cluster.leader(undone.group).await?.machine.stop(Death::Kill);
        away.start();
        assert_eq!(undone.repeat().await?, Ok(undone.outcome.clone()));
        Ok(())
    });
}

#[test]
fn to_a_leader_that_knows_it_only_from_a_snapshot() {
    check(async |undone, away| {
        let cluster = undone.cluster;
        for _ in 0..4 * cluster.shape.limits.max_log_entries {
            undone.caller.script(&["mkdir /s/churn", "rmdir /s/churn"]).await?;
        }
        sleep(Duration::from_secs(5)).await;
        away.start();
        cluster.until_at_rest().await?;
        loop {
            let leader = cluster.leader(undone.group).await?;
            if leader.id == away.id {
                break;
            }
            leader.machine.stop(Death::Kill);
            cluster.leader(undone.group).await?;
            if cluster.leader(undone.group).await?.id != away.id {
                leader.start();
                cluster.until_at_rest().await?;
            }
        }
        assert_eq!(undone.repeat().await?, Ok(undone.outcome.clone()));
        Ok(())
    });
}

#[test]
fn just_before_and_past_the_horizon() {
    const MARGIN: Duration = Duration::from_secs(20);
    check(async |undone, away| {
        away.start();
        sleep(HORIZON - MARGIN).await;
        assert_eq!(undone.repeat().await?, Ok(undone.outcome.clone()));
        sleep(2 * MARGIN).await;
        assert_eq!(undone.repeat().await?, Err(RpcError::Expired));
        Ok(())
    });
}
