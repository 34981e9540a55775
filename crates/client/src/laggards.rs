//! Leaving a node that answers, but whose replicas stand still.
//!
//! Such a node fails a user's read, which then goes elsewhere. But the calls of maintenance are answered from any state, so that
//! a region that is cut off goes on mending itself. Their caller would keep to that node, and never hear of new work.

use futures::future::join_all;
use tidewater_protocol::{GroupId, NodeId};

use crate::Client;
use crate::retry::{Purpose, deadline_after};

impl Client {
    /// Has reads of `group`'s replica set go to the nodes that lag least, until this is called again.
    pub async fn shun_laggards(&self, group: GroupId) {
        let (map, hello, routing) = (self.map(), self.hello(), &self.shared.routing);
        let set = map.replicas(group, self.region());
        let is_suspect = async || {
            set.iter().any(|&node| routing.is_lagging(node))
                || self.call_replica(group, &hello).await.is_ok_and(|it| it.lagging > 0)
        };
        let ask = async |node: NodeId| {
            let peer = self.peers().metadata_at(&map.nodes[&node].address).near();
            let retry = self.retry(Purpose::Read, deadline_after(self.timeout));
            let welcome = retry.attempt(&peer, &hello).await.inspect(|_| routing.pardon(node));
            routing.set_lagging(node, welcome.map_or(0, |it| it.lagging));
        };
        if set.len() > 1 && is_suspect().await {
            join_all(set.iter().copied().map(ask)).await;
        }
    }
}
