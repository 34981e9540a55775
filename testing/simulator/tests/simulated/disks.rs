//! Nodes that come back, with all that they had or with less.

use std::time::Duration;

use tidewater_protocol::planted::Bug;
use tidewater_protocol::{GroupId, User};
use tidewater_simulator::cluster::{Node, Shape, TIMEOUT};
use tidewater_simulator::history::Outcome;
use tidewater_simulator::sim::{Death, Route, Side, Trouble};

use crate::{EAST, check, check_and_catch};

/// Long enough for many elections.
const A_WHILE: Duration = Duration::from_secs(10);

fn stop(nodes: &[Node], death: Death) {
    nodes.iter().for_each(|node| node.machine.stop(death));
}

#[test]
fn one_of_two_killed_processes_restores_service() {
    check(0..8, Shape::default(), async |cluster| {
        let (caller, nodes) = (cluster.caller(EAST).await?, cluster.voters(GroupId::Coordinator));
        caller.script(&["mkdir /a", "put /a/x 1"]).await?;
        stop(&nodes[..2], Death::Kill);
        assert_eq!(
            caller.call_as(User::ROOT, "get /a/x".into(), A_WHILE).await.outcome,
            Outcome::RetryLater
        );
        nodes[0].start();
        caller.script(&["get /a/x", "mv /a/x /x"]).await?;
        nodes[1].start();
        Ok(())
    });
}

#[test]
fn a_power_cut_of_all_loses_nothing() {
    for voters in [3, 5] {
        check(0..8, Shape { voters, ..Shape::default() }, async |cluster| {
            let (caller, nodes) =
                (cluster.caller(EAST).await?, cluster.voters(GroupId::Coordinator));
            caller.script(&["mkdir /a", "put /x 1", "mv /x /a/x"]).await?;
            stop(&nodes, Death::PowerCut);
            nodes.iter().for_each(Node::start);
            caller.script(&["get /a/x", "mv /a/x /x"]).await
        });
    }
}

/// A bare majority saves a file. One of them forgets it, and the others go away. Those who are left
/// are a majority too, and none of them has the file, so they must not serve.
fn old_disk_while_the_other_holders_are_away(voters: usize, death: Death) {
    old_disk_after_a_cut(voters, death, Duration::from_secs(1), "get /x -> NotFound");
    // A leader that was left out has yet to step down, and takes the copy of the save that the cut held up. So
    // the planted bug may show only as replicas that differ.
    old_disk_after_a_cut(voters, death, Duration::ZERO, "");
}

fn old_disk_after_a_cut(voters: usize, death: Death, lasts_on: Duration, symptom: &str) {
    let caught = (Bug::VoteWhileUnproven, symptom);
    check_and_catch(caught, 0..8, Shape { voters, ..Shape::default() }, async |cluster| {
        let (caller, nodes) = (cluster.caller(EAST).await?, cluster.voters(GroupId::Coordinator));
        let (left_out, holders) = nodes.split_at(voters / 2);
        let (forgetful, away) = holders.split_first().unwrap();
        let disks = cluster.meta_disks(forgetful.id);
        let old = disks.image();

        let left_out = Side::of(left_out.iter().map(|node| &node.machine));
        let cut = cluster.world.afflict(Route::around(left_out), Trouble::Cut);
        caller.must("put /x 1").await?;
        tokio::time::sleep(lasts_on).await;
        forgetful.machine.stop(death);
        stop(away, Death::PowerCut);
        disks.restore_both(old);
        forgetful.start();
        cluster.world.mend(cut);

        let read = caller.call_as(User::ROOT, "get /x".into(), A_WHILE).await;
        assert!(read.outcome == Outcome::RetryLater, "{read}");
        away.iter().for_each(Node::start);
        caller.must("get /x").await?;
        // Had there been an election, the replicas might differ, so callers who know none ask too.
        for _ in 0..3 * voters {
            cluster.caller(EAST).await?.must("get /x").await?;
        }
        Ok(())
    });
}

#[test]
fn an_old_disk_with_its_high_water_mark() {
    old_disk_while_the_other_holders_are_away(3, Death::Kill);
    old_disk_while_the_other_holders_are_away(5, Death::Kill);
}

#[test]
fn an_old_disk_without_its_high_water_mark() {
    old_disk_while_the_other_holders_are_away(3, Death::PowerCut);
    old_disk_while_the_other_holders_are_away(5, Death::PowerCut);
}

/// An operator empties each voter in turn, and goes on as soon as `status` calls it up.
#[test]
fn emptying_each_voter_once_the_last_is_up_loses_nothing() {
    check(0..2, Shape::default(), async |cluster| {
        let caller = cluster.caller(EAST).await?;
        // So many that catching up takes much longer than a survey.
        for n in 10..1500 {
            caller.must(format!("put /{n} {n}")).await?;
        }
        for node in cluster.voters(GroupId::Coordinator) {
            node.machine.stop(Death::PowerCut);
            cluster.meta_disks(node.id).restore_both(Default::default());
            tokio::time::sleep(Duration::from_secs(1)).await;
            node.start();
            let is_up = async || {
                let status = caller.client.status().await.map_err(|error| error.to_string())?;
                let said = status.nodes.get(&node.id).ok_or("no answer")?;
                let behind = said.catching_up(node.id, &status.map);
                behind.is_empty().then_some(()).ok_or(format!("catching up: {behind:?}"))
            };
            cluster.world.until(TIMEOUT, is_up).await?;
        }
        caller.script(&["get /10", "get /1499"]).await
    });
}
