//! Ages are counted, so wall clocks and outages make nothing expire. Dates follow most wall clocks.

use std::fmt::Debug;
use std::time::Duration;

use futures::future::try_join_all;
use tidewater_client::{Client, Date, FsError};
use tidewater_protocol::node::Status;
use tidewater_protocol::write::HORIZON;
use tidewater_protocol::{GroupId, NodeKind, ShardId};
use tidewater_simulator::check::Violation;
use tidewater_simulator::cluster::{Cluster, Node, Shape};
use tidewater_simulator::sim::{Death, Detail, Route, Side, Trouble, World};
use tokio::time::sleep;

use crate::{EAST, WEST, check};

const YEAR_NS: i64 = 365 * 24 * 3600 * 1_000_000_000;
const SECOND: Duration = Duration::from_secs(1);

fn violation(error: impl Debug) -> Violation {
    Violation(format!("{error:?}"))
}

fn set_clocks(nodes: &[Node], error_ns: i64) {
    nodes.iter().for_each(|node| node.machine.set_clock_error(error_ns));
}

/// Saves a file and moves another, and checks that all their dates are `error_ns` off the truth.
async fn check_dates(client: &Client, dir: &str, error_ns: i64) -> Result<Date, Violation> {
    let (new, moved) = (format!("{dir}/new"), format!("{dir}/moved"));
    let before = client.env().wall_time();
    client.put("/moving", "").await.map_err(violation)?;
    client.rename("/moving", &*moved).await.map_err(violation)?;
    client.replace(&*new, before.0.to_string()).await.map_err(violation)?;
    let stats = try_join_all([dir, &moved, &new].map(|path| client.stat(path)));
    let stats = stats.await.map_err(violation)?;
    client.refresh_date().await;
    let after = client.env().wall_time();
    let dates = stats.iter().flat_map(|stat| [stat.ctime, Date(stat.times.mtime_ns)]);
    for date in dates.chain([client.date()]).map(|date| Date(date.0 - error_ns)) {
        let error = before.since(date).max(date.since(after));
        assert!(error < SECOND, "a date in {dir} is {error:?} off");
    }
    Ok(stats[2].ctime)
}

#[test]
fn new_files_have_the_right_date_once_the_clocks_are_right_and_the_past_is_read_by_date() {
    let shape = Shape { regions: 2, sets: 2, retention: 600 * SECOND, ..Shape::default() };
    check(0..2, shape, async |cluster| {
        let callers = [cluster.caller(EAST).await?, cluster.caller(WEST).await?];
        callers[0].mkdir_on("/d", ShardId(1)).await?;
        let (client, mut versions) = (&callers[0].client, Vec::new());
        for error_ns in [0, YEAR_NS, 0, -YEAR_NS, 0] {
            set_clocks(&cluster.nodes(EAST, NodeKind::Meta), error_ns);
            sleep(2 * SECOND).await;
            for caller in &callers {
                let date = check_dates(&caller.client, "/d", error_ns).await?;
                versions.push((date, client.get("/d/new").await.map_err(violation)?));
            }
        }
        for (date, contents) in versions {
            for caller in &callers {
                let at = async |date| caller.client.at_date(date).await?.get("/d/new").await;
                assert_eq!(at(date).await.map_err(violation)?, contents);
                assert_ne!(at(Date(date.0 - 1)).await.ok(), Some(contents.clone()));
            }
        }
        clear(client).await
    });
}

/// Removes what the model has not been told of.
async fn clear(client: &Client) -> Result<(), Violation> {
    client.remove("/d/new").await.and(client.remove("/d/moved").await).map(drop).map_err(violation)
}

#[test]
fn a_cluster_that_is_bootstrapped_or_restarted_with_wrong_clocks_recovers_the_date() {
    for error_ns in [YEAR_NS, -YEAR_NS] {
        let shape = Shape { retention: 60 * SECOND, ..Shape::default() };
        let report = World::run(0, Detail::from_environment(), async |world| {
            let cluster = Cluster::start(world, shape);
            set_clocks(&cluster.voters(GroupId::Registry), error_ns);
            cluster.until_caught_up().await?;
            let (caller, voters) = (cluster.caller(EAST).await?, cluster.voters(GroupId::Registry));
            caller.script(&["mkdir /d", "put /kept 1", "rm /kept"]).await?;
            check_dates(&caller.client, "/d", error_ns).await?;
            for error_ns in [0, -error_ns, 0] {
                voters.iter().for_each(|node| node.machine.stop(Death::PowerCut));
                set_clocks(&voters, error_ns);
                sleep(SECOND).await;
                voters.iter().for_each(Node::start);
                check_dates(&caller.client, "/d", error_ns).await?;
                sleep(5 * SECOND).await;
            }
            caller.must("restore /kept").await?;
            clear(&caller.client).await?;
            cluster.verify().await
        });
        report.assert_passed();
    }
}

/// Neither the voter that stays up, nor the other region, nor the client may bring the outage in.
#[test]
fn an_outage_of_the_primary_does_not_count_toward_retention_or_the_horizon() {
    let shape = Shape { regions: 2, retention: 60 * SECOND, shards: 2, ..Shape::default() };
    check(0..1, shape, async |cluster| {
        let callers = [cluster.caller(EAST).await?, cluster.caller(WEST).await?];
        callers[0]
            .script(&["mkdir /d", "put /kept 1", "put /gone 2", "rm /kept", "rm /gone"])
            .await?;
        let voters = &cluster.voters(GroupId::Registry)[1..];
        voters.iter().for_each(|node| node.machine.stop(Death::Kill));
        sleep(HORIZON + 60 * SECOND).await;
        let (late, during) = (cluster.caller(WEST).await?, callers[0].client.env().wall_time());
        voters.iter().for_each(Node::start);
        cluster.until_caught_up().await?;
        for caller in callers.iter().chain([&late]) {
            check_dates(&caller.client, "/d", 0).await?;
        }
        sleep(10 * SECOND).await;
        let then = late.client.at_date(during - 30 * SECOND).await.map_err(violation)?;
        assert!(then.list("/d").await.map_err(violation)?.entries.is_empty());
        late.must("restore /kept").await?;
        sleep(60 * SECOND).await;
        assert!(late.client.restore("/gone").await.is_err_and(|error| error.is(FsError::NotFound)));
        clear(&late.client).await
    });
}

/// To the nodes, that is the same as a jump of their monotonic clocks.
#[test]
fn nor_does_a_pause_of_every_node() {
    check(0..2, Shape { retention: 20 * SECOND, ..Shape::default() }, async |cluster| {
        let (caller, voters) = (cluster.caller(EAST).await?, cluster.voters(GroupId::Registry));
        caller.script(&["mkdir /d", "put /kept 1", "rm /kept"]).await?;
        voters.iter().for_each(|node| node.machine.set_paused(true));
        sleep(60 * SECOND).await;
        voters.iter().for_each(|node| node.machine.set_paused(false));
        sleep(5 * SECOND).await;
        check_dates(&caller.client, "/d", 0).await?;
        caller.must("restore /kept").await?;
        clear(&caller.client).await
    });
}

#[test]
fn a_replica_set_that_was_down_beyond_the_horizon_takes_up_the_time_of_the_other() {
    check(0..1, Shape { sets: 2, shards: 2, ..Shape::default() }, async |cluster| {
        let caller = cluster.caller(EAST).await?;
        caller.mkdir_on("/d", ShardId(1)).await?;
        let voters = cluster.voters(ShardId(1).into());
        voters.iter().for_each(|node| node.machine.stop(Death::Kill));
        sleep(HORIZON + 60 * SECOND).await;
        voters.iter().for_each(Node::start);
        check_dates(&caller.client, "/d", 0).await?;
        clear(&caller.client).await
    });
}

/// The one way in which cluster time still jumps. The client's reading of the clock is fresh, and far behind.
#[test]
fn a_client_that_met_only_the_set_that_was_behind_gets_over_the_jump() {
    check(0..2, Shape { sets: 2, shards: 2, ..Shape::default() }, async |cluster| {
        let [behind, ahead] = [0, 1].map(|shard| cluster.voters(ShardId(shard).into()));
        behind.iter().for_each(|node| node.machine.stop(Death::Kill));
        sleep(HORIZON + 60 * SECOND).await;
        ahead.iter().for_each(|node| node.machine.stop(Death::Kill));
        behind.iter().for_each(Node::start);
        sleep(2 * SECOND).await;
        let caller = cluster.caller(EAST).await?;
        ahead.iter().for_each(Node::start);
        cluster.until_caught_up().await?;
        // The sets share no group, so they meet only when one happens to ask the other for a map.
        for node in &behind {
            let has_jumped =
                async || match cluster.observer.call(node.machine.name(), &Status).await {
                    Ok(status) if status.clock.since(caller.client.now()) > HORIZON => Ok(()),
                    _ => Err("there was no jump".into()),
                };
            cluster.world.until(5 * SECOND, has_jumped).await?;
        }
        let reckoned = caller.client.now();
        let saved = caller.client.put("/x", "1").await.map_err(violation)?.time;
        assert!(saved.since(reckoned) > HORIZON, "there was no jump");
        caller.client.remove("/x").await.map(drop).map_err(violation)
    });
}

fn check_retention_across_a_jump(restarts_afterwards: bool) {
    let shape = Shape { sets: 2, shards: 2, retention: 100 * SECOND, ..Shape::default() };
    check(0..2, shape, async |cluster| {
        let [behind, ahead] = [0, 1].map(|shard| cluster.voters(ShardId(shard).into()));
        behind.iter().for_each(|node| node.machine.stop(Death::Kill));
        sleep(200 * SECOND).await;
        ahead.iter().for_each(|node| node.machine.stop(Death::Kill));
        behind.iter().for_each(Node::start);
        sleep(2 * SECOND).await;
        let client = cluster.caller(EAST).await?.client;
        for path in ["/kept", "/gone"] {
            client.put(path, "1").await.map_err(violation)?;
            client.remove(path).await.map_err(violation)?;
        }
        ahead.iter().for_each(Node::start);
        sleep(30 * SECOND).await;
        if restarts_afterwards {
            behind.iter().for_each(|node| node.machine.stop(Death::Kill));
            behind.iter().for_each(Node::start);
        }
        sleep(60 * SECOND).await;
        client.restore("/kept").await.map_err(violation)?;
        sleep(20 * SECOND).await;
        assert!(client.restore("/gone").await.is_err_and(|error| error.is(FsError::NotFound)));
        client.remove("/kept").await.map(drop).map_err(violation)
    });
}

#[test]
fn a_file_that_the_set_removed_before_that_jump_is_kept_for_its_whole_retention() {
    check_retention_across_a_jump(false);
}

#[test]
fn and_also_if_the_set_then_gets_a_leader_that_did_not_see_the_jump() {
    check_retention_across_a_jump(true);
}

#[test]
fn the_outage_of_one_set_does_not_count_toward_the_retention_of_its_files() {
    for is_pause in [false, true] {
        let shape = Shape { sets: 2, shards: 2, retention: 60 * SECOND, ..Shape::default() };
        check(0..1, shape, async |cluster| {
            let caller = cluster.caller(EAST).await?;
            caller.mkdir_on("/d", ShardId(1)).await?;
            let (client, set) = (&caller.client, cluster.voters(ShardId(1).into()));
            for path in ["/d/kept", "/d/gone"] {
                client.put(path, "1").await.map_err(violation)?;
                client.remove(path).await.map_err(violation)?;
            }
            sleep(30 * SECOND).await;
            for node in &set {
                if is_pause {
                    node.machine.set_paused(true)
                } else {
                    node.machine.stop(Death::Kill)
                }
            }
            sleep(120 * SECOND).await;
            for node in &set {
                if is_pause { node.machine.set_paused(false) } else { node.start() }
            }
            sleep(25 * SECOND).await;
            client.restore("/d/kept").await.map_err(violation)?;
            sleep(20 * SECOND).await;
            assert!(
                client.restore("/d/gone").await.is_err_and(|error| error.is(FsError::NotFound))
            );
            client.remove("/d/kept").await.map(drop).map_err(violation)
        });
    }
}

/// Without the first set nothing can be restored, and without the second no directory of its own.
#[test]
fn nor_toward_that_of_the_files_of_another_set() {
    for (own, other) in [(0, 1), (1, 0)] {
        let shape = Shape { sets: 2, shards: 2, retention: 60 * SECOND, ..Shape::default() };
        check(0..1, shape, async |cluster| {
            let caller = cluster.caller(EAST).await?;
            caller.mkdir_on("/d", ShardId(own)).await?;
            let (client, set) = (&caller.client, cluster.voters(ShardId(other).into()));
            for path in ["/d/kept", "/d/gone"] {
                client.put(path, "1").await.map_err(violation)?;
                client.remove(path).await.map_err(violation)?;
            }
            sleep(30 * SECOND).await;
            set.iter().for_each(|node| node.machine.stop(Death::Kill));
            sleep(120 * SECOND).await;
            set.iter().for_each(Node::start);
            sleep(25 * SECOND).await;
            client.restore("/d/kept").await.map_err(violation)?;
            sleep(20 * SECOND).await;
            assert!(
                client.restore("/d/gone").await.is_err_and(|error| error.is(FsError::NotFound))
            );
            client.remove("/d/kept").await.map(drop).map_err(violation)
        });
    }
}

/// The voters come back from images that lack a rename, so only the groups that logged it wait.
#[test]
fn nor_does_the_time_for_which_the_coordinator_waits_for_an_operator() {
    let shape = Shape { storage_nodes: 3, shards: 4, ..Shape::default() };
    check(0..1, shape, async |cluster| {
        let (caller, voters) = (cluster.caller(EAST).await?, cluster.voters(GroupId::Registry));
        let (client, free) = (&caller.client, cluster.map().shards.all().last().unwrap());
        caller.mkdir_on("/d", free).await?;
        caller.mkdir_on("/other", ShardId(0)).await?;
        client.put("/d/file", "1").await.map_err(violation)?;
        client.remove("/d/file").await.map_err(violation)?;
        sleep(10 * SECOND).await;
        let images = Vec::from_iter(voters.iter().map(|it| cluster.meta_disks(it.id).image()));
        client.rename("/other", "/moved").await.map_err(violation)?;
        sleep(4 * SECOND).await;
        for (node, image) in voters.iter().zip(images) {
            node.machine.stop(Death::PowerCut);
            cluster.meta_disks(node.id).restore_both(image);
        }
        voters.iter().for_each(Node::start);
        sleep(5 * SECOND).await;
        // A shard with so short a retention would have logged its uptime since the images, and would wait too.
        cluster
            .set_map(tidewater_protocol::ClusterMap { retention: 60 * SECOND, ..cluster.map() })
            .await?;
        assert!(client.make_dir("/refused", 0o755).await.is_err(), "the coordinator does not wait");
        sleep(120 * SECOND).await;
        for node in &voters {
            let vouch = tidewater_protocol::node::Vouch { accepts_loss: true };
            cluster.observer.call(node.machine.name(), &vouch).await.unwrap().unwrap();
        }
        sleep(10 * SECOND).await;
        let client = cluster.caller(EAST).await?.client;
        client.restore("/d/file").await.map_err(violation)?;
        client.remove("/d/file").await.map(drop).map_err(violation)
    });
}

/// Two voters of three have lost power, and wait for the third. They hear each other, and serve nothing.
#[test]
fn an_outage_without_a_leader_does_not_count_either() {
    let shape = Shape { regions: 2, retention: 60 * SECOND, shards: 2, ..Shape::default() };
    check(0..2, shape, async |cluster| {
        let (caller, voters) = (cluster.caller(EAST).await?, cluster.voters(GroupId::Registry));
        caller.script(&["put /kept 1", "rm /kept"]).await?;
        let before = caller.client.seen();
        voters.iter().for_each(|node| node.machine.stop(Death::PowerCut));
        voters[1..].iter().for_each(Node::start);
        assert!(caller.client.list("/").await.is_err(), "there is no outage");
        sleep(90 * SECOND).await;
        voters[0].start();
        cluster.until_caught_up().await?;
        sleep(10 * SECOND).await;
        caller.must("restore /kept").await?;
        assert!(caller.client.seen().since(before) < 30 * SECOND, "open files have aged");
        Ok(())
    });
}

#[test]
fn a_replica_that_has_missed_an_outage_dates_nothing_after_it() {
    let shape = Shape { regions: 2, retention: 600 * SECOND, shards: 2, ..Shape::default() };
    check(0..2, shape, async |cluster| {
        let client = cluster.caller(EAST).await?.client;
        let absent = &cluster.nodes(WEST, NodeKind::Meta)[0];
        let voters = cluster.voters(GroupId::Registry);
        sleep(2 * SECOND).await;
        voters.iter().chain([absent]).for_each(|node| node.machine.stop(Death::Kill));
        sleep(10 * SECOND).await;
        voters.iter().for_each(Node::start);
        sleep(5 * SECOND).await;
        client.put("/f", "first").await.map_err(violation)?;
        sleep(SECOND).await;
        let date = client.env().wall_time();
        sleep(SECOND).await;
        client.remove("/f").await.map_err(violation)?;
        sleep(20 * SECOND).await;
        let cut = cluster.world.afflict(Route::around(Side::Region(WEST)), Trouble::Cut);
        absent.start();
        sleep(2 * SECOND).await;
        for _ in 0..12 {
            let then = cluster.caller(WEST).await?.client.at_date(date).await.map_err(violation)?;
            assert_eq!(then.get("/f").await.map_err(violation)?, "first");
        }
        cluster.world.mend(cut);
        Ok(())
    });
}
