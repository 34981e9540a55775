//! Snapshots. `namespace::shard::snapshots` says why one cannot lose a file.
//!
//! The catalog's `leader` sees to it that each is built: `build` copies a subtree into a manifest, and
//! `steps` takes the parts to the shards. Each shard's leader is `tending` its own parts, and `mending`
//! follows a restore. Clients are answered by `catalog` for names, and by `pages` for what is under them.

mod build;
mod catalog;
mod leader;
pub mod mending;
mod pages;
mod steps;
mod tending;

use std::sync::Arc;

use tidewater_net::{Router, Task};

use crate::node::Node;

/// Serves snapshots for as long as the tasks are kept. The cache of pages grows to about `cache_bytes`.
pub fn start(node: &Arc<Node>, router: &mut Router, cache_bytes: u64) -> Vec<Task> {
    catalog::routes(node, router);
    pages::routes(node, router, cache_bytes);
    if !node.is_primary() {
        return Vec::new();
    }
    for routes in [build::routes, steps::routes, tending::routes, mending::routes] {
        routes(node, router);
    }
    let leader = leader::Leader::new(node, router);
    vec![node.env.spawn_owned(leader.run()), node.env.spawn_owned(tending::run(node.clone()))]
}
