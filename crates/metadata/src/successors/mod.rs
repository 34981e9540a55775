//! Following an old version to the files, or the directories, that it belongs to now. See [`tidewater_protocol::successors`].
//!
//! `files` and `dirs` find those ends. [`hindsight`](crate::hindsight) asks them who may read the version. `restoring`
//! asks them which permissions it comes back with, and makes what comes back the successor of every end that has gone.

mod dirs;
mod files;
mod restoring;

use std::sync::Arc;

use tidewater_net::Router;
use tidewater_protocol::read::{Scope, When};
use tidewater_protocol::{Call, DirId, Resolved, RpcError, User};

pub use self::dirs::DirState;
pub use self::files::{FileEnd, FileEnds};
use crate::node::Node;

pub fn routes(node: &Arc<Node>, router: &mut Router) {
    router.on(node, dirs::get_removed_dir);
    router.on(node, restoring::get_present_access);
}

impl Node {
    pub async fn ask_shard_of<C: Call>(&self, dir: DirId, call: &C) -> Result<C::Reply, RpcError> {
        self.call_any(self.map().replicas(self.shards.of(dir).into(), self.region), call).await
    }
}

fn as_root(dir: DirId, when: When) -> Scope {
    Scope { user: User::ROOT, when, dir: Resolved::handle(dir) }
}
