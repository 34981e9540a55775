//! Read replicas keep the primary's clients from its voters, and nothing depends on them.

use std::time::Duration;

use tidewater_consensus::memory::Image;
use tidewater_lab::cluster::{Cluster, Node, Shape};
use tidewater_lab::history::Outcome;
use tidewater_lab::sim::{Death, Route, Side, Trouble};
use tidewater_protocol::node::Vouch;
use tidewater_protocol::vitals::Vitals;
use tidewater_protocol::{GroupId, Method, Role, ShardId, User};
use tokio::time::sleep;

use crate::{ALICE, EAST, check, chmod};

/// Longer than any node waits for another, and than a client avoids a suspect.
const A_WHILE: Duration = Duration::from_secs(7);

fn shape() -> Shape {
    Shape { read_replicas: 2, ..Shape::default() }
}

fn read_replicas(cluster: &Cluster) -> Vec<Node> {
    cluster.map().all_read_replicas().map(|id| cluster.node(id)).collect()
}

fn side(nodes: &[Node]) -> Side {
    Side::of(nodes.iter().map(|node| &node.machine))
}

/// How many lookups those nodes have answered since they started.
async fn lookups(cluster: &Cluster, nodes: &[Node]) -> u64 {
    let mut count = 0;
    for node in nodes {
        let calls = cluster.observer.call(node.machine.name(), &Vitals).await.unwrap().calls;
        count += calls.get(&(Method::Lookup as u8)).map_or(0, |it| it.waits.iter().sum());
    }
    count
}

#[test]
fn a_client_needs_no_voter() {
    check(0..4, Shape { sets: 2, storage_nodes: 3, ..shape() }, async |cluster| {
        let (root, alice) =
            (cluster.caller(EAST).await?, cluster.caller_as(EAST, Role::User(ALICE)).await?);
        let voters = cluster.map().sets(EAST).concat().into_iter().map(|id| cluster.node(id));
        let clients = Side::of([&root.machine, &alice.machine]);
        let route = Route::between(clients, side(&voters.collect::<Vec<_>>()));
        let cut = cluster.world.afflict(route, Trouble::Cut);
        root.must(chmod("/", 0o777)).await?;
        root.script(&["mkdir /a", "mkdir /b", "put /a/x 1", "mv /a/x /b/x", "ls -R /"]).await?;
        // By now a read replica that heard no heartbeats would take every disk for dead.
        sleep(A_WHILE).await;
        assert!(root.client.space().await.unwrap().ready);
        root.client.put("/blocks", vec![7; 100_000]).await.unwrap();
        assert_eq!(root.client.get("/blocks").await.unwrap(), vec![7; 100_000]);
        root.client.remove("/blocks").await.unwrap();
        for op in ["mkdir /c", "mkdir /c/d", "put /c/d/y 2"] {
            let write = alice.call_as(ALICE, op.into(), A_WHILE).await;
            assert!(write.is_applied(), "{write}");
        }
        cluster.world.mend(cut);
        Ok(())
    });
}

#[test]
fn the_loss_of_a_leader_moves_no_client() {
    check(0..12, shape(), async |cluster| {
        let (caller, replicas) = (cluster.caller(EAST).await?, read_replicas(cluster));
        caller.script(&["put /x 1", "get /x"]).await?;
        let (leader, is_paused) =
            (cluster.leader(ShardId(0).into()).await?, cluster.world.chance(0.5));
        if is_paused {
            leader.machine.set_paused(true)
        } else {
            leader.machine.stop(Death::Kill)
        }
        for _ in 0..20 {
            caller.script(&["mkdir /d", "put /d/y 2", "get /x", "rm /d/y", "rmdir /d"]).await?;
        }
        if is_paused {
            leader.machine.set_paused(false)
        } else {
            leader.start()
        }
        cluster.until_caught_up().await?;
        assert_eq!(lookups(cluster, &cluster.voters(GroupId::Coordinator)).await, 0);
        let counts =
            [lookups(cluster, &replicas[..1]).await, lookups(cluster, &replicas[1..]).await];
        assert!(counts.contains(&0) && counts != [0, 0], "{counts:?}");
        Ok(())
    });
}

#[test]
fn those_that_are_cut_off_give_no_old_answer_and_their_clients_come_back_afterwards() {
    check(0..8, shape(), async |cluster| {
        let (reader, writer) = (cluster.caller(EAST).await?, cluster.caller(EAST).await?);
        let voters = cluster.voters(GroupId::Coordinator);
        reader.script(&["put /x 1", "get /x"]).await?;
        let route = Route::between(side(&read_replicas(cluster)), side(&voters));
        let cut = cluster.world.afflict(route, Trouble::Cut);
        writer.script(&["rm /x", "put /x 2"]).await?;
        reader.script(&["get /x", "put /y 3"]).await?;
        // Once a client has left them, no call of its waits for them again.
        for _ in 0..20 {
            sleep(A_WHILE / 20).await;
            let read = reader.call("get /y").await;
            assert!(read.ended - read.began < Duration::from_millis(100), "{read}");
        }

        cluster.world.mend(cut);
        cluster.until_caught_up().await?;
        sleep(A_WHILE).await;
        reader.must("get /x").await?;
        sleep(A_WHILE).await;
        let before = lookups(cluster, &voters).await;
        reader.must("get /x").await?;
        assert!(before > 0 && lookups(cluster, &voters).await == before);
        Ok(())
    });
}

#[test]
fn they_make_no_majority_and_none_waits_for_them() {
    check(0..4, Shape { read_replicas: 4, ..shape() }, async |cluster| {
        let (caller, replicas) = (cluster.caller(EAST).await?, read_replicas(cluster));
        let voters = cluster.voters(GroupId::Coordinator);
        caller.must("put /x 1").await?;
        voters[1..].iter().for_each(|node| node.machine.stop(Death::Kill));
        sleep(A_WHILE).await;
        for (op, outcome) in [("put /y 2", Outcome::Refused), ("get /x", Outcome::RetryLater)] {
            assert_eq!(caller.call_as(User::ROOT, op.into(), A_WHILE).await.outcome, outcome);
        }

        replicas.iter().for_each(|node| node.machine.stop(Death::PowerCut));
        voters[1].start();
        caller.script(&["put /y 2", "get /x"]).await?;
        replicas.iter().for_each(|node| cluster.meta_disks(node.id).restore(Image::default()));
        replicas.iter().chain(&voters[2..]).for_each(Node::start);
        cluster.caller(EAST).await?.must("get /y").await.map(drop)
    });
}

#[test]
fn one_with_writes_that_the_voters_gave_up_answers_nothing() {
    check(0..4, shape(), async |cluster| {
        let (client, replicas) = (cluster.caller(EAST).await?.client, read_replicas(cluster));
        let voters = cluster.voters(GroupId::Coordinator);
        let images: Vec<_> = voters.iter().map(|it| cluster.meta_disks(it.id).image()).collect();
        // So many that their logs are still the longer ones when the voters have gone on.
        for number in 0..20 {
            client.put(format!("/lost-{number}").as_str(), "x").await.unwrap();
        }
        cluster.until_caught_up().await?;
        for (node, image) in voters.iter().zip(images) {
            node.machine.stop(Death::Kill);
            cluster.meta_disks(node.id).restore(image);
        }
        voters.iter().for_each(Node::start);
        sleep(A_WHILE).await;
        for node in &voters {
            cluster.observer.call(node.machine.name(), &Vouch).await.unwrap();
        }

        client.put("/new", "y").await.unwrap();
        let newcomer = cluster.caller(EAST).await?.client;
        assert_eq!(newcomer.get("/new").await.unwrap(), b"y"[..]);
        assert_eq!(client.status().await.unwrap().diverged.len(), replicas.len());

        client.remove("/new").await.unwrap();
        for node in &replicas {
            node.machine.stop(Death::PowerCut);
            cluster.meta_disks(node.id).restore(Image::default());
            node.start();
        }
        Ok(())
    });
}
