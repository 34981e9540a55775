//! Each leader that an operation involves dies at each of its steps in turn.

use std::cell::Cell;

use tidewater_protocol::{GroupId, ShardId};
use tidewater_simulator::cluster::{Cluster, Shape};
use tidewater_simulator::sim::Death;

use crate::EAST;

const SOURCE: ShardId = ShardId(1);
const TARGET: ShardId = ShardId(2);

/// No operation is over in fewer steps of a leader, so a search that ends sooner has missed some.
const FEWEST_STEPS: u32 = 8;

/// Starts from `/s`, `/s/file`, `/t` and `/t/file`, and an empty `/s/dir` on the shard of `/t`.
fn at_every_step(call: &str, tree_after: &[&str]) {
    for group in [SOURCE.into(), TARGET.into(), GroupId::Coordinator] {
        for death in [Death::Kill, Death::PowerCut] {
            let dies = |&steps: &u32| run(call, tree_after, group, death, steps);
            let steps = (0..).take_while(dies).count() as u32;
            assert!(steps >= FEWEST_STEPS, "the leader of {group} took only {steps} steps");
        }
    }
}

/// Says whether the leader died before the operation was over everywhere.
fn run(call: &str, tree_after: &[&str], group: GroupId, death: Death, steps: u32) -> bool {
    let has_died = Cell::new(false);
    let report = Cluster::run(0, Shape::default(), async |cluster| {
        let caller = cluster.caller(EAST).await?;
        for (path, shard) in [("/s", SOURCE), ("/t", TARGET), ("/s/dir", TARGET)] {
            caller.mkdir_on(path, shard).await?;
        }
        caller.script(&["put /s/file 1", "put /t/file 2"]).await?;
        cluster.until_at_rest().await?;

        let leader = cluster.leader(group).await?;
        leader.machine.stop_after(steps, death);
        caller.must(call).await?;
        cluster.until(|survey| survey.is_settled()).await?;
        leader.machine.spare();
        has_died.set(!leader.machine.is_running());

        assert_eq!(Vec::from_iter(caller.tree().await?.keys()), tree_after);
        leader.start();
        Ok(())
    });
    report.assert_passed();
    has_died.get()
}

#[test]
fn move_of_a_file() {
    at_every_step("mv /s/file /t/new", &["s", "s/dir", "t", "t/file", "t/new"]);
}

#[test]
fn move_of_a_directory() {
    at_every_step("mv /s/dir /t/dir", &["s", "s/file", "t", "t/dir", "t/file"]);
}

#[test]
fn replace() {
    at_every_step("mv /s/file /t/file", &["s", "s/dir", "t", "t/file"]);
}

#[test]
fn mkdir() {
    at_every_step("mkdir /s/new", &["s", "s/dir", "s/file", "s/new", "t", "t/file"]);
}

#[test]
fn rmdir() {
    at_every_step("rmdir /s/dir", &["s", "s/file", "t", "t/file"]);
}
