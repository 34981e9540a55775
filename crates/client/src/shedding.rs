//! Leaving a node that says that it is much slower than its peers.
//!
//! Each client has drawn one of [`LOTS`] lots, and such a node names in its replies how many lots it sheds. So a fixed part of
//! its crowd leaves, and stays away until a probe hears a lower number. See journal/outliers.md.

use tidewater_net::Peer;
use tidewater_net::datagram::LOTS;

use crate::Client;
use crate::routing::Route;

impl Client {
    /// Whether the node's last datagram asked this client to read elsewhere.
    pub(crate) fn is_shed_by(&self, peer: &Peer) -> bool {
        self.shared.id.0 % u64::from(LOTS) < u64::from(peer.shed_lots())
    }

    /// It goes only where it has a ticket, since a crowd's handshakes would slow the quick nodes down.
    pub(crate) fn leave_if_shed(&self, route: &Route) {
        if self.is_shed_by(&route.peer) {
            self.shared.routing.handle_shedding(route);
        }
    }
}
