//! A whole storage node: the server for its disks, and the keeper beside it.

use std::io;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use tidewater_client::{Client, Settings};
use tidewater_net::{Env, Server, Task, serve};
use tidewater_protocol::{Failure, NodeId, User};
use tidewater_storage::Storage;
use tokio::time::sleep;

use crate::keeper::Keeper;

/// How long one of the keeper's calls to the metadata nodes goes on trying. Its loops try again.
const CALL_TIMEOUT: Duration = Duration::from_secs(3);

const RECONNECT_PAUSE: Duration = Duration::from_millis(100);

/// A running storage node. Dropping it stops it.
pub struct StorageNode {
    _server: Server,
    _keeper: Task,
}

impl StorageNode {
    /// Serves `storage` at `address`, as node `id` of the region called `region`.
    ///
    /// Blocks are served at once. The keeper starts when one of the `metadata` addresses answers.
    pub fn start(
        env: &Env,
        id: NodeId,
        address: &str,
        storage: Arc<Storage>,
        region: &str,
        metadata: Vec<String>,
    ) -> io::Result<StorageNode> {
        let started = Arc::new(OnceLock::<Arc<Keeper>>::new());
        let mut router = storage.router();
        router.on_with(&started, |started, _, call| async move {
            started.get().ok_or(Failure::Unreachable)?.fetch_block(call).await
        });
        router.on(&started, |started, _, call| async move {
            started.get().ok_or(Failure::Unreachable)?.copy_span(call).await
        });
        let server = serve(env, address, router)?;

        let (region, user) = (region.to_owned(), User::ROOT);
        let settings = Settings { region, addresses: metadata, user, timeout: CALL_TIMEOUT };
        let connecting = connect(env.clone(), settings);
        let keeper = env.spawn_owned(async move {
            let keeper = Keeper::new(id, connecting.await, storage);
            started.get_or_init(|| keeper).run().await;
        });
        Ok(StorageNode { _server: server, _keeper: keeper })
    }
}

async fn connect(env: Env, settings: Settings) -> Client {
    loop {
        match Client::connect(env.clone(), settings.clone()).await {
            Ok(client) => return client,
            Err(error) => tracing::warn!(%error, "the keeper is waiting for the metadata nodes"),
        }
        sleep(RECONNECT_PAUSE).await;
    }
}
