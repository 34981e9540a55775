//! Calls to the registry.

use std::sync::Arc;

use tidewater_net::{Context, Router};
use tidewater_protocol::node::SetMap;
use tidewater_protocol::{Failure, GroupId};
use tidewater_tree::registry::{Command, Output};

use crate::machine::TheRegistry;
use crate::node::Node;

pub fn routes(node: &Arc<Node>, router: &mut Router) {
    router.on(node, Node::set_map);
}

impl Node {
    async fn set_map(
        self: Arc<Self>,
        _: Context,
        call: SetMap,
    ) -> Result<Result<(), String>, Failure> {
        if !self.is_primary() {
            return self.forward(GroupId::Registry, &call).await;
        }
        let Output::Verdict(verdict) = self.propose(TheRegistry, &Command::SetMap(call.0)).await?;
        Ok(verdict)
    }
}
