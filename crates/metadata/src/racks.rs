//! Putting the racks that nodes name into the map.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidewater_net::{Context, Router};
use tidewater_protocol::rack::{NameRack, check_rack};
use tidewater_protocol::{ClusterMap, GroupId, NodeId, Role, RpcError};
use tokio::time::{Instant, sleep_until};

use crate::machine::TheRegistry;
use crate::node::{Node, permit};

/// Every client is sent each new map, so racks change it no more often than this. A guess.
const MIN_CHANGE_INTERVAL: Duration = Duration::from_secs(1);

struct RackNames {
    node: Arc<Node>,
    /// What the next map is to say.
    waiting: Mutex<BTreeMap<NodeId, Option<String>>>,
    /// When that may be logged. It is held meanwhile.
    next_change: tokio::sync::Mutex<Instant>,
}

pub fn routes(node: &Arc<Node>, router: &mut Router) {
    let (node, next_change) = (node.clone(), Instant::now().into());
    let names = Arc::new(RackNames { node, waiting: Mutex::default(), next_change });
    router.on(&names, RackNames::name);
}

impl RackNames {
    async fn name(self: Arc<Self>, context: Context, call: NameRack) -> Result<(), RpcError> {
        let node = &self.node;
        permit(context.role.node() == Some(call.node) || matches!(*context.role, Role::Meta(_)))?;
        call.rack.as_deref().map_or(Ok(()), check_rack).map_err(RpcError::Malformed)?;
        if node.must_forward(&context, GroupId::Registry) {
            return node.forward(GroupId::Registry, &call).await;
        }
        node.require_leader(GroupId::Registry)?;
        node.host.confirm(GroupId::Registry).await?;
        if self.map_that_lacks(&call)?.is_none() {
            self.waiting.lock().remove(&call.node);
            return Ok(());
        }
        self.waiting.lock().insert(call.node, call.rack.clone());
        let mut next_change = self.next_change.lock().await;
        if self.map_that_lacks(&call)?.is_some() {
            sleep_until(*next_change).await;
        }
        let Some(mut map) = self.map_that_lacks(&call)? else { return Ok(()) };
        // A registry that was restored from a backup must first be given the map that the nodes go by.
        if map.version < node.map().version {
            return Err(RpcError::Behind);
        }
        let waiting = std::mem::take(&mut *self.waiting.lock());
        for (id, rack) in waiting.into_iter().chain([(call.node, call.rack)]) {
            map.nodes.entry(id).and_modify(|node| node.rack = rack);
        }
        map.version += 1;
        *next_change = Instant::now() + MIN_CHANGE_INTERVAL;
        node.change_map(map).await?.map_err(|_| RpcError::Behind)
    }

    /// The registry's map, unless it says what `call` does, or has no such node.
    fn map_that_lacks(&self, call: &NameRack) -> Result<Option<ClusterMap>, RpcError> {
        self.node.read(TheRegistry, |registry, _, _| {
            let map = registry.map();
            Ok(map.nodes.get(&call.node).filter(|it| it.rack != call.rack).map(|_| map.clone()))
        })
    }
}
