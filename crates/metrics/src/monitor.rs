//! The HTTP port of a node.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use tidewater_net::{Env, Peer, Peers, Task};
use tidewater_protocol::{ClusterId, NodeId};
use tokio::net::TcpListener;
use tokio::sync::Mutex;
use tokio::time::Instant;

use crate::exposition::MEDIA_TYPE;
use crate::http::{self, Request, Response, StatusCode, respond, say};
use crate::metrics;
use crate::reading::Reading;

/// Anyone may ask, so the node is not read more often than this.
const FRESH_FOR: Duration = Duration::from_millis(200);

/// The node that a [`Monitor`] watches.
#[derive(Debug, Clone)]
pub struct Watched {
    /// Its cluster.
    pub cluster: ClusterId,
    /// Its id.
    pub id: NodeId,
    /// Its name.
    pub name: String,
    /// The name of its region.
    pub region: String,
    /// Where it takes calls.
    pub address: String,
    /// How many disks it is configured with. A metadata node has none.
    pub disks: usize,
}

/// Serves the `/metrics` and `/health` of one node.
pub struct Monitor {
    node: Watched,
    peer: Peer,
    latest: Mutex<Option<(Instant, Arc<Reading>)>>,
}

impl Monitor {
    /// Listens at `address` until the task is dropped.
    pub async fn start(env: &Env, address: &str, node: Watched) -> io::Result<Task> {
        let listener = TcpListener::bind(address).await?;
        let peer = Peers::new(env.clone()).node(node.id, &node.address);
        let monitor = Arc::new(Monitor { node, peer, latest: Mutex::default() });
        Ok(env.spawn_owned(http::serve(listener, monitor, Monitor::answer)))
    }

    async fn answer(self: Arc<Self>, request: Request) -> Response {
        match request.uri.path() {
            "/metrics" => {
                let page = metrics::page(&self.node, &*self.read().await);
                respond(StatusCode::OK, MEDIA_TYPE, page)
            }
            "/health" => match self.read().await.complaint(&self.node) {
                None => say(StatusCode::OK, "ok"),
                Some(complaint) => say(StatusCode::SERVICE_UNAVAILABLE, complaint),
            },
            _ => say(StatusCode::NOT_FOUND, "there are only /metrics and /health"),
        }
    }

    async fn read(&self) -> Arc<Reading> {
        let mut latest = self.latest.lock().await;
        latest.take_if(|(taken, _)| taken.elapsed() >= FRESH_FOR);
        if let Some((_, reading)) = &*latest {
            return reading.clone();
        }
        let reading = Arc::new(Reading::take(&self.peer).await);
        *latest = Some((Instant::now(), reading.clone()));
        reading
    }
}
