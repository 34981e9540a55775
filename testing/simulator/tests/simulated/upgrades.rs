//! Servers of two format levels in one cluster, and `admin finalize`.
//!
//! Both releases are this build, which is told which levels it knows. `scripts/rehearse-upgrade` has two real ones.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use futures::future::{try_join, try_join_all};
use tidewater_client::upgrade::{Obstacle, Servers};
use tidewater_client::{Client, Settings};
use tidewater_protocol::format::Level;
use tidewater_protocol::node::{BadMap, SetMap, Welcome};
use tidewater_protocol::upgrade::{MarkLevel, Release};
use tidewater_protocol::{ClusterMap, GroupId, NodeKind, Role, User, codec};
use tidewater_simulator::check::Violation;
use tidewater_simulator::cluster::{Cluster, Node, Shape, TIMEOUT};
use tidewater_simulator::sim::{Death, Files, Machine};
use tidewater_simulator::workload::{Mix, Workload};
use tokio::time::{sleep, timeout};

use crate::{EAST, WEST, check};

const OLD: Level = Level::NEWEST;
const NEW: Level = Level(OLD.0 + 1);

const COMMAND_TIMEOUT: Duration = Duration::from_secs(5);

fn shape() -> Shape {
    Shape { regions: 2, storage_nodes: 4, disks: 2, ..Shape::default() }
}

fn release(newest: Level) -> Release {
    Release { newest, name: newest.to_string() }
}

fn servers(cluster: &Cluster) -> Vec<Node> {
    cluster.map().nodes.into_keys().map(|id| cluster.node(id)).collect()
}

async fn restart(cluster: &Cluster, node: &Node, newest: Level) -> Result<(), Violation> {
    node.machine.stop(Death::Kill);
    node.install(release(newest));
    node.start();
    cluster.until_caught_up().await?;
    cluster.until_storage_is_whole().await
}

/// An admin's client of the new release.
async fn admin(cluster: &Cluster) -> (Machine, Client) {
    let (map, name) = (cluster.map(), format!("admin-{}", cluster.world.machines().len()));
    let machine = cluster.world.add_machine(&name, EAST);
    let env = machine.boot(Role::Admin, drop).of_release(release(NEW));
    let addresses = map.nodes_in(EAST, NodeKind::Meta).map(|(_, it)| it.address.clone()).collect();
    let region = map.region_name(EAST).into();
    let settings = Settings { region, addresses, user: User::ROOT, timeout: COMMAND_TIMEOUT };
    (machine, Client::connect(env, settings).await.unwrap())
}

/// Says whether there was anything to do.
async fn finalize(cluster: &Cluster) -> Result<Result<bool, Obstacle>, Violation> {
    let (map, (_, client)) = (cluster.map(), admin(cluster).await);
    let marked = Servers::new(&client, &map).mark().await;
    if let Ok(Some(level)) = marked {
        cluster.set_map(ClusterMap { level, ..map }).await?;
    }
    Ok(marked.map(|level| level.is_some()))
}

async fn marked_servers(cluster: &Cluster) -> Result<usize, Violation> {
    let (map, (_, client)) = (cluster.map(), admin(cluster).await);
    let ask = async || {
        let all = Servers::new(&client, &map).releases().await;
        let marked = all.values().filter(|it| it.marked == NEW).count();
        (all.len() == map.nodes.len()).then_some(marked).ok_or(format!("only {all:?} answer"))
    };
    cluster.world.until(TIMEOUT, ask).await
}

/// Starts the old release on a node that is not running, and waits until that has given up.
async fn refuses_old(cluster: &Cluster, node: &Node) -> Result<(), Violation> {
    node.allow_giving_up(true);
    node.install(release(OLD));
    node.start();
    let has_stopped = async || (!node.machine.is_running()).then_some(()).ok_or("it runs".into());
    cluster.world.until(TIMEOUT, has_stopped).await?;
    node.allow_giving_up(false);
    Ok(())
}

#[test]
fn servers_go_forward_back_and_forward_under_load_and_every_call_is_answered() {
    check(0..3, shape(), async |cluster| {
        let workload = RefCell::new(Workload::new(Mix::default(), cluster.world.seed()));
        let is_over = Cell::new(false);
        let load = [EAST, WEST].map(async |region| {
            let caller = cluster.caller(region).await?;
            while !is_over.get() {
                let (user, op) = workload.borrow_mut().draw();
                let call = caller.call_as(user, op, TIMEOUT).await;
                assert!(call.result().is_some(), "{call}");
                if call.is_applied() {
                    workload.borrow_mut().applied(&call.user, &call.op);
                }
                sleep(cluster.world.draw_ms(0..=200)).await;
            }
            Ok(())
        });
        let upgrade = async {
            let all = servers(cluster);
            let last = cluster.world.pick(&all);
            for level in [NEW, OLD, NEW] {
                for node in all.iter().filter(|it| it.id != last.id) {
                    restart(cluster, node, level).await?;
                }
                if level == NEW {
                    assert_eq!(finalize(cluster).await?, Err(Obstacle::Older(vec![last.id])));
                }
            }
            last.machine.stop(Death::Kill);
            assert_eq!(finalize(cluster).await?, Err(Obstacle::Silent(vec![last.id])));
            restart(cluster, &last, NEW).await?;
            assert_eq!(marked_servers(cluster).await?, 0);
            assert_eq!([finalize(cluster).await?, finalize(cluster).await?], [Ok(true), Ok(false)]);
            for node in &all {
                restart(cluster, node, NEW).await?;
            }
            assert_eq!(marked_servers(cluster).await?, all.len());
            is_over.set(true);
            Ok(())
        };
        try_join(try_join_all(load), upgrade).await.map(drop)
    });
}

/// The seed says who loses power, and at which of its steps.
#[test]
fn finalizing_is_run_again_wherever_the_command_or_a_server_has_died() {
    check(0..36, Shape { regions: 1, storage_nodes: 3, ..shape() }, async |cluster| {
        let (all, seed) = (servers(cluster), cluster.world.seed());
        for node in &all {
            restart(cluster, node, NEW).await?;
        }
        let ((own, client), map) = (admin(cluster).await, cluster.map());
        let [meta, storage] =
            [NodeKind::Meta, NodeKind::Storage].map(|it| cluster.nodes(EAST, it).remove(0).machine);
        let victim = &[own, meta, storage][seed as usize % 3];
        victim.stop_after(seed as u32 / 3 * if seed % 3 == 0 { 2 } else { 1 }, Death::PowerCut);
        let env = client.env().clone();
        let marking = env.spawn_owned(async move { Servers::new(&client, &map).mark().await });
        let has_marked = timeout(4 * COMMAND_TIMEOUT, marking).await == Ok(Ok(Some(NEW)));
        all.iter().for_each(|node| node.machine.stop(Death::PowerCut));
        all.iter().for_each(Node::start);
        assert!(marked_servers(cluster).await? == all.len() || !has_marked);
        assert_eq!(finalize(cluster).await?, Ok(true));
        assert_eq!(marked_servers(cluster).await?, all.len());
        Ok(())
    });
}

#[test]
fn an_older_server_neither_starts_nor_joins_once_the_upgrade_is_finalized() {
    check(0..2, shape(), async |cluster| {
        for node in servers(cluster) {
            restart(cluster, &node, NEW).await?;
        }
        let meta = [EAST, WEST].map(|region| cluster.nodes(region, NodeKind::Meta).remove(0));
        let images = meta.clone().map(|node| cluster.meta_disks(node.id).image());
        assert_eq!(finalize(cluster).await?, Ok(true));
        sleep(COMMAND_TIMEOUT).await;
        cluster.caller(EAST).await?.script(&["mkdir /d", "put /d/f 1", "mv /d/f /f"]).await?;

        let storage = cluster.nodes(WEST, NodeKind::Storage).remove(0);
        storage.machine.stop(Death::PowerCut);
        refuses_old(cluster, &storage).await?;
        cluster.storage_disks(storage.id).iter().for_each(|disk| disk.restore(&Files::new(0)));
        refuses_old(cluster, &storage).await?;
        restart(cluster, &storage, NEW).await?;

        for (node, image) in meta.iter().zip(images) {
            for disk in [None, Some(image), Some(Default::default())] {
                node.machine.stop(Death::Kill);
                disk.into_iter().for_each(|it| cluster.meta_disks(node.id).restore(it));
                // It hears the map from nobody, so only its data, or what its groups send, can stop it.
                node.machine.tamper(|frame| {
                    let welcome = codec::decode_message::<Welcome>(&frame.message);
                    if welcome.is_ok_and(|it| it.map.is_some()) {
                        frame.message.clear();
                    }
                });
                refuses_old(cluster, node).await?;
                node.machine.tamper(|_| {});
                restart(cluster, node, NEW).await?;
            }
        }
        sleep(COMMAND_TIMEOUT).await;
        assert_eq!(marked_servers(cluster).await?, servers(cluster).len());
        Ok(())
    });
}

#[test]
fn a_level_is_never_lowered_and_is_raised_only_for_the_servers_that_were_asked() {
    check(0..1, Shape { regions: 1, ..shape() }, async |cluster| {
        let operator = cluster.operator().await?;
        let offer = async |version, level| {
            let call = SetMap(ClusterMap { version, level, ..cluster.map() });
            operator.call_leader(GroupId::Registry, &call).await.unwrap()
        };
        for node in servers(cluster) {
            let marked = cluster.observer.call(node.machine.name(), &MarkLevel(NEW)).await;
            assert!(matches!(marked, Ok(Err(_))), "{marked:?}");
            restart(cluster, &node, NEW).await?;
        }
        assert!(matches!(offer(2, NEW).await, Err(BadMap::Invalid(_))));
        let (map, (_, client)) = (cluster.map(), admin(cluster).await);
        assert!(matches!(Servers::new(&operator, &map).mark().await, Err(Obstacle::Newer(_))));
        assert_eq!(Servers::new(&client, &map).mark().await, Ok(Some(NEW)));
        cluster.set_map(map).await?;
        assert_eq!(offer(2, NEW).await, Err(BadMap::Outdated(2)));
        assert_eq!(finalize(cluster).await?, Ok(true));
        assert!(matches!(offer(4, OLD).await, Err(BadMap::Invalid(_))));
        Ok(())
    });
}
