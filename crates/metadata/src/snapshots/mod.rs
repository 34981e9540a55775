//! Snapshots. `tree::shard::snapshots` says why one cannot lose a file.
//!
//! The catalog's `leader` sees to it that each is built or dropped: `build` copies a subtree into a
//! manifest, and `steps` takes the parts to the shards. Any node answers clients: `catalog` for names,
//! and `pages` for what is under them.

mod build;
mod catalog;
mod leader;
mod pages;
mod steps;

use std::sync::Arc;

use tidewater_net::Router;
use tidewater_protocol::write::Op;
use tokio::sync::watch;

use crate::node::Node;

/// What a node keeps in memory for snapshots.
pub struct Snapshots {
    found: catalog::CatalogCache,
    pages: pages::PageCache,
    /// Wakes the catalog's leader.
    changed: watch::Sender<()>,
}

impl Snapshots {
    /// Its pages grow to about `bytes`.
    pub fn new(bytes: u64) -> Snapshots {
        let (found, pages) = (catalog::CatalogCache::default(), pages::PageCache::new(bytes));
        Snapshots { found, pages, changed: watch::Sender::default() }
    }

    /// Takes note of an operation that this node has logged.
    pub fn note(&self, op: &Op) {
        if matches!(op, Op::CreateSnapshot { .. } | Op::DeleteSnapshot { .. }) {
            self.changed.send_replace(());
        }
    }
}

pub fn routes(node: &Arc<Node>, router: &mut Router) {
    for routes in [catalog::routes, pages::routes, steps::routes] {
        routes(node, router);
    }
}
