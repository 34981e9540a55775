//! A whole storage node: the server for its disks, and the maintenance worker beside it.

use std::io;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use tidewater_client::{Client, Settings};
use tidewater_net::{Env, Server, Task, Traffic, serve};
use tidewater_protocol::fetch::GetCopyRate;
use tidewater_protocol::format::TooOld;
use tidewater_protocol::generation::IsChecked;
use tidewater_protocol::node::FindMetadata;
use tidewater_protocol::registry::Summons;
use tidewater_protocol::vitals::{NodeVitals, RoleStats, Vitals};
use tidewater_protocol::volume::GetVolume;
use tidewater_protocol::{NodeId, NodeKind, RpcError, User};
use tidewater_storage::Storage;
use tokio::time::sleep;

use crate::worker::{Maintenance, disk_reports};
use crate::{levels, relay, slices};

/// How long one of the worker's calls to the metadata nodes goes on trying. Its loops try again.
const CALL_TIMEOUT: Duration = Duration::from_secs(3);

const RECONNECT_PAUSE: Duration = Duration::from_millis(100);

/// What becomes of a node's empty disks, if it has had others before.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum NewDisks {
    /// They wait for an operator's [`AcceptDisks`](tidewater_protocol::registry::AcceptDisks).
    Wait,
    /// The operator who starts the node has accepted them.
    Accepted,
}

/// A running storage node. Dropping it stops it.
pub struct StorageNode {
    _server: Server,
    worker: Task<TooOld>,
}

impl StorageNode {
    /// Serves `storage` at `address`, as node `id` of the region called `region`.
    ///
    /// Blocks are served at once. The worker starts when one of the `metadata` addresses answers,
    /// or when a metadata node that has replaced them finds this one.
    pub fn start(
        env: &Env,
        id: NodeId,
        address: &str,
        storage: Arc<Storage>,
        region: &str,
        metadata: Vec<String>,
        new_disks: NewDisks,
    ) -> io::Result<StorageNode> {
        let started = Arc::new(OnceLock::<Arc<Maintenance>>::new());
        let mut router = storage.router();
        router.on_with(&started, |started, _, call| async move {
            started.get().ok_or(RpcError::Unreachable)?.fetch_block(call).await
        });
        router.on_with(&started, |started, _, call| async move {
            started.get().ok_or(RpcError::Unreachable)?.lend_block(call).await
        });
        router.on_with(&started, |started, context, call| async move {
            slices::read(started.get().ok_or(RpcError::Unreachable)?, context, call).await
        });
        router.on(&started, |started, context, call| async move {
            Ok(relay::write(started.get().ok_or(RpcError::Unreachable)?, context, call).await)
        });
        router.on_with(&started, |started, _, call| async move {
            Ok(relay::read(started.get().ok_or(RpcError::Unreachable)?, call).await)
        });
        let told = started.clone();
        router.on_notice(move |_, report| {
            if let Some(worker) = told.get() {
                slices::note_damage(worker, report);
            }
        });
        router.on(&started, |started, _, call| async move {
            started.get().ok_or(RpcError::Unreachable)?.copy_span(call).await
        });
        router.on(&started, |started, _, call| async move {
            Ok(started.get().ok_or(RpcError::Unreachable)?.is_rolled_back(call).await)
        });
        router.on(&started, |started, _, call| async move {
            started
                .get()
                .ok_or(RpcError::Unreachable)?
                .look_for_lost(call)
                .await
                .or(Err(RpcError::Behind))
        });
        router.on(&started, async |started, _, tidewater_protocol::upkeep::LastCopied(born_by)| {
            Ok(started.get().and_then(|worker| worker.courier.arrivals.last(born_by)))
        });
        router.on(&started, async |started, _, call| {
            Ok(started.get().ok_or(RpcError::Unreachable)?.fill_block(call).await)
        });
        router.on(&started, async |started, _, call| {
            started.get().ok_or(RpcError::Unreachable)?.sift_records(call).await
        });
        router.on(&started, async |started, _, GetCopyRate| {
            Ok(started.get().map_or(0, |worker| worker.courier.arrivals.bytes_per_s()))
        });
        router.on(&started, |started, _, IsChecked(disk)| async move {
            Ok(Ok(started.get().is_some_and(|worker| worker.progress_of(disk).is_checked())))
        });
        router.on(&started, |started, _, GetVolume { region, id }| async move {
            Ok(started.get().and_then(|worker| Some(worker.mirror.volume(id)?.seen_from(region))))
        });
        router.on(&started, |started, _, FindMetadata| async move {
            let worker = started.get().ok_or(RpcError::Unreachable)?;
            let map = worker.client.map();
            let placed = map.sets(worker.region).iter().flatten();
            Ok(placed.map(|node| map.nodes[node].address.clone()).collect())
        });
        let watched = (env.clone(), router.traffic(), storage.clone(), started.clone());
        router.on(&watched, |(env, traffic, storage, started), _, Vitals| async move {
            Ok(vitals(&env, &traffic, &storage, started.get().map(Arc::as_ref)).await)
        });
        env.revocations().routes(&mut router);
        levels::routes(env, &storage, &mut router);
        let addresses = Arc::new(Mutex::new(metadata));
        let (summoned, known) = (started.clone(), addresses.clone());
        router.on_notice(move |_, Summons(map)| match (summoned.get(), map.nodes.get(&id)) {
            (Some(worker), _) => worker.client.take_map(map),
            (None, Some(own)) => {
                let nodes = map.nodes_in(own.region, NodeKind::Meta);
                *known.lock() = nodes.map(|(_, node)| node.address.clone()).collect();
            }
            (None, None) => {}
        });
        let server = serve(env, address, router)?;

        let connecting = connect(env.clone(), region.to_owned(), addresses);
        let worker = env.spawn_owned(async move {
            let client = connecting.await;
            let (env, peers, mapped) =
                (client.env().clone(), client.peers().clone(), client.clone());
            let gossip = tidewater_net::gossip_revocations(env, peers, id, move || mapped.map());
            let _gossip = client.env().spawn_owned(gossip);
            let work = async {
                let worker = Maintenance::new(id, client.clone(), storage.clone());
                started.get_or_init(|| worker).run(new_disks).await;
                std::future::pending().await
            };
            tokio::select! {
                biased;
                too_old = levels::follow(&client, &storage) => too_old,
                never = work => never,
            }
        });
        Ok(StorageNode { _server: server, worker })
    }

    /// Waits until the cluster is at a level that this release does not know. The process must then end.
    pub async fn too_old(&mut self) -> TooOld {
        (&mut self.worker).await
    }
}

async fn vitals(
    env: &Env,
    traffic: &Traffic,
    storage: &Storage,
    worker: Option<&Maintenance>,
) -> NodeVitals {
    let disks = disk_reports(storage, worker).await;
    let mending = worker.map(|worker| *worker.mending.lock()).unwrap_or_default();
    NodeVitals {
        uptime: traffic.uptime(),
        calls: traffic.tallies(),
        expiries: env.platform().expiries(),
        duties: RoleStats::Storage { disks, damaged_blocks: storage.damaged_blocks(), mending },
        wall_clock: env.wall_time(),
        clock: worker.map(|worker| worker.client.date()),
    }
}

async fn connect(env: Env, region: String, addresses: Arc<Mutex<Vec<String>>>) -> Client {
    loop {
        let (region, addresses) = (region.clone(), addresses.lock().clone());
        let settings = Settings { region, addresses, user: User::ROOT, timeout: CALL_TIMEOUT };
        match Client::connect(env.clone(), settings).await {
            Ok(client) => return client,
            Err(error) => {
                tracing::warn!(%error, "the maintenance worker is waiting for the metadata nodes")
            }
        }
        sleep(RECONNECT_PAUSE).await;
    }
}
