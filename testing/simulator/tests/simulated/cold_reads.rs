//! Reads that have to wait for a metadata node's disk.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use parking_lot::Mutex;
use tidewater_consensus::Limits;
use tidewater_kv::KvError;
use tidewater_protocol::by_path::ByPath;
use tidewater_protocol::read::Lookup;
use tidewater_protocol::{DirId, FsError, GroupId, NodeId, Role, User};
use tidewater_simulator::check::Violation;
use tidewater_simulator::cluster::{Cluster, Node, Shape};
use tidewater_simulator::sim::{Death, Machine};
use tokio::time::{Instant, sleep};

use crate::read_port::{LATEST, counts, name, scope, together, warm_caller};
use crate::{EAST, check};

const NAME: &str = "cold-file";
const PATH: &str = "/dir/cold-file";

/// One shard, so that a client's calls all go to one node, and a cache that keeps what is fetched.
fn shape() -> Shape {
    let limits = Limits { cache_bytes: 1 << 20, flush_bytes: 256, ..Shape::default().limits };
    Shape { slow_reads: true, shards: 1, limits, ..Shape::default() }
}

/// Saves a file, and restarts every node so that its row is only on their disks.
async fn cold_nodes(cluster: &Cluster) -> Result<Vec<Node>, Violation> {
    let caller = cluster.caller(EAST).await?;
    caller.script(&["mkdir /dir", &format!("put {PATH} 1")]).await?;
    for later in 0..20 {
        caller.must(format!("put /{later} 1")).await?;
    }
    let nodes = cluster.voters(GroupId::Coordinator);
    nodes.iter().for_each(|node| node.machine.stop(Death::Kill));
    nodes.iter().for_each(Node::start);
    cluster.until_at_rest().await?;
    Ok(nodes)
}

/// Has each read of the file's row end in `outcome`, and notes which node made it.
fn watch_row(cluster: &Cluster, outcome: Result<(), KvError>) -> Arc<Mutex<Vec<NodeId>>> {
    let readers = Arc::<Mutex<Vec<_>>>::default();
    for Node { id, .. } in cluster.voters(GroupId::Coordinator) {
        let (readers, outcome) = (readers.clone(), outcome.clone());
        cluster.meta_disks(id).on_read(move |key| {
            if !String::from_utf8_lossy(key).contains(NAME) {
                return Ok(());
            }
            readers.lock().push(id);
            outcome.clone()
        });
    }
    readers
}

fn set_disk_latency(nodes: &[Node], latency_ms: u64) {
    nodes.iter().for_each(|node| node.machine.set_disk_latency(latency_ms..=latency_ms));
}

fn heal_disks(nodes: &[Node]) {
    nodes.iter().for_each(|node| node.machine.set_disk_latency(Machine::DISK_LATENCY_MS));
}

/// A read takes up to four fetches in a row. At the longer latency that outlasts the client's first
/// timeout, and the client is then right to ask one more node.
#[test]
fn when_every_replica_is_cold_only_one_fetches_the_row() {
    const FIRST_TIMEOUT: Duration = Duration::from_millis(1250);
    for (latency_ms, may_time_out) in [(280, false), (400, true)] {
        check(0..4, shape(), async |cluster| {
            let (nodes, caller) = (cold_nodes(cluster).await?, cluster.caller(EAST).await?);
            let (readers, began) = (watch_row(cluster, Ok(())), Instant::now());
            set_disk_latency(&nodes, latency_ms);
            caller.must(format!("stat {PATH}")).await?;
            let most = if may_time_out && began.elapsed() > FIRST_TIMEOUT { 2 } else { 1 };
            sleep(Duration::from_secs(2)).await;
            let readers = readers.lock().clone();
            assert!((1..=most).contains(&readers.len()), "fetched by {readers:?}");
            heal_disks(&nodes);
            Ok(())
        });
    }
}

#[test]
fn most_of_a_crowd_does_not_wait_for_one_nodes_slow_disk() {
    const READS: usize = 2000;
    const DISK_LATENCY_MS: u64 = 1000;
    check(0..2, shape(), async |cluster| {
        let (nodes, caller) = (cold_nodes(cluster).await?, cluster.caller(EAST).await?);
        let stat = async || {
            let began = Instant::now();
            caller.client.stat(PATH).await.map(|_| began.elapsed())
        };
        // The client keeps to the node that it asks first.
        let readers = watch_row(cluster, Ok(()));
        stat().await.unwrap();
        let slow = cluster.node(readers.lock()[0]);
        slow.machine.stop(Death::Kill);
        slow.start();
        cluster.until_at_rest().await?;
        // It gets its leaderships back after a second. If its disk were slow before the first entry of that
        // term is applied, it would turn the readers away unasked, and this would test nothing.
        sleep(Duration::from_secs(3)).await;
        readers.lock().clear();

        slow.machine.set_disk_latency(DISK_LATENCY_MS..=DISK_LATENCY_MS);
        let waits = try_join_all((0..READS).map(|_| stat())).await.unwrap();
        let late = waits.iter().filter(|wait| wait.as_millis() >= DISK_LATENCY_MS.into()).count();
        assert!(late < READS / 2, "{late} reads waited for the slow disk");
        sleep(Duration::from_secs(3)).await;
        assert!(readers.lock().contains(&slow.id), "the slow node was never asked");
        heal_disks(&nodes);
        Ok(())
    });
}

/// A disk tries a bad sector for many seconds before it gives up.
#[test]
fn a_disk_error_stops_the_node_though_its_reader_has_long_gone() {
    check(0..4, shape(), async |cluster| {
        let (nodes, caller) = (cold_nodes(cluster).await?, cluster.caller(EAST).await?);
        let readers = watch_row(cluster, Err(KvError("a bad sector".into())));
        nodes.iter().for_each(|node| node.allow_giving_up(true));
        set_disk_latency(&nodes, 5000);
        let hasty = caller.client.with_timeout(Duration::from_millis(100));
        hasty.stat(PATH).await.unwrap_err();
        caller.machine.stop(Death::Kill);
        heal_disks(&nodes);
        assert_eq!(*readers.lock(), []);

        sleep(Duration::from_secs(6)).await;
        let stopped = nodes.iter().filter(|node| !node.machine.is_running());
        assert_eq!(*readers.lock(), stopped.map(|node| node.id).collect::<Vec<_>>());
        assert_eq!(readers.lock().len(), 1);
        watch_row(cluster, Ok(()));
        nodes.iter().for_each(Node::start);
        Ok(())
    });
}

/// Each caller has a cold path of its own, and every other one asks for a name that is missing.
#[test]
fn a_batch_of_cold_reads_needs_no_handlers_however_slow_the_disk_is() {
    const CALLERS: usize = 24;
    for latency_ms in [2, 200] {
        check(0..3, shape(), async |cluster| {
            let writer = cluster.caller(EAST).await?;
            for number in 0..CALLERS {
                writer.must(format!("mkdir /d{number}")).await?;
                writer.must(format!("put /d{number}/f{number} 1")).await?;
            }
            let nodes = cold_nodes(cluster).await?;
            sleep(Duration::from_secs(3)).await;
            let node = &nodes[0];
            warm_caller(cluster, node).await?;
            let crowd = (0..CALLERS).map(|_| cluster.port_caller(node, Role::Host));
            let mut crowd = try_join_all(crowd).await?;
            let fetched = Arc::<Mutex<usize>>::default();
            let count = fetched.clone();
            cluster.meta_disks(node.id).on_read(move |_| {
                *count.lock() += 1;
                Ok(())
            });
            let before = counts(cluster, node).await.handed_over;

            node.machine.set_disk_latency(latency_ms..=latency_ms);
            let reads = crowd.iter_mut().enumerate().map(async |(number, caller)| {
                let file = name(&format!("f{}", number - number % 2));
                let scope = scope(&User::ROOT, LATEST, DirId::ROOT);
                let read = Lookup { scope, name: file, is_of_walk: false };
                let call = ByPath { names: vec![name(&format!("d{number}"))], read };
                caller.call(&call).await.unwrap().answer.unwrap().value.map(drop)
            });
            let found = together(node, join_all(reads)).await;
            heal_disks(&nodes);

            assert_eq!(found, [Ok(()), Err(FsError::NotFound)].repeat(CALLERS / 2));
            assert!(*fetched.lock() >= CALLERS, "the rows were in memory");
            let handed_over = counts(cluster, node).await.handed_over - before;
            assert!(handed_over <= 2, "{handed_over} went to handlers");
            Ok(())
        });
    }
}
