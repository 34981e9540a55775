//! The storage server and its maintenance worker, on disks that are kept in memory.

use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use tidewater_maintenance::{NewDisks, StorageNode};
use tidewater_net::Env;
use tidewater_protocol::{ClusterMap, NodeId, NodeKind};
use tidewater_storage::{DiskConfig, Storage};

use super::Program;
use crate::sim::Files;

#[derive(Clone)]
pub struct StorageServer {
    pub id: NodeId,
    pub map: ClusterMap,
    pub disks: Vec<Files>,
    pub disk_bytes: u64,
    pub keep_erased: Option<Duration>,
    pub new_disks: Arc<Mutex<NewDisks>>,
}

impl StorageServer {
    async fn start(self, env: &Env) -> Result<StorageNode, String> {
        let StorageServer { id, map, disks, disk_bytes: cap_bytes, keep_erased, new_disks } = self;
        let disk = |files| DiskConfig {
            name: "disk".into(),
            files: Arc::new(files),
            cap_bytes,
            keep_erased,
        };
        let (node, disks) = (&map.nodes[&id], disks.into_iter().map(disk).collect());
        let storage = Storage::open(env, map.cluster, node.region, disks).await;
        let storage = storage.map_err(|error| error.to_string())?;
        let region = map.region_name(node.region);
        let metadata = map.nodes_in(node.region, NodeKind::Meta).map(|(_, it)| it.address.clone());
        let new_disks = *new_disks.lock();
        let started = StorageNode::start(
            env,
            id,
            &node.address,
            storage,
            region,
            metadata.collect(),
            new_disks,
        );
        started.map_err(|error| error.to_string())
    }
}

impl Program for StorageServer {
    fn run(&self, env: Env) -> BoxFuture<'static, Option<String>> {
        let server = self.clone();
        Box::pin(async move {
            match server.start(&env).await {
                Ok(mut running) => Some(running.too_old().await.to_string()),
                Err(why) => Some(why),
            }
        })
    }

    fn power_cut(&self) {
        self.disks.iter().for_each(Files::cut_power);
    }
}
