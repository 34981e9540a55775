//! Where the other nodes listen, and the connections to them.

use std::collections::BTreeMap;
use std::num::NonZeroU8;

use parking_lot::{RwLock, RwLockReadGuard};
use tidewater_net::{Peer, Peers};
use tidewater_protocol::NodeId;

use crate::Config;

/// Envelopes have a connection to themselves, so that a beat never queues behind forwarded calls.
const ENVELOPE_LANE: NonZeroU8 = NonZeroU8::MAX;

/// So have the asks that confirm reads, so that they never queue behind entries or snapshots.
pub const ASK_LANE: u8 = u8::MAX - 1;

/// The connection to each node whose address is known.
pub struct Addresses {
    peers: Peers,
    known: RwLock<BTreeMap<NodeId, Peer>>,
}

impl Addresses {
    pub fn new(peers: Peers, config: &Config) -> Addresses {
        let addresses = Addresses { peers, known: RwLock::default() };
        config.addresses.iter().for_each(|(&node, address)| addresses.set(node, address));
        addresses
    }

    pub fn set(&self, node: NodeId, address: &str) {
        self.known
            .write()
            .insert(node, self.peers.node(node, address).consensus_lane(ENVELOPE_LANE));
    }

    pub fn of(&self, node: NodeId) -> Option<Peer> {
        self.known.read().get(&node).cloned()
    }

    /// All of them, for a caller that has many envelopes to send.
    pub fn all(&self) -> RwLockReadGuard<'_, BTreeMap<NodeId, Peer>> {
        self.known.read()
    }

    /// Takes a node's own word for its address, if none is known. A node that was away while its
    /// leader joined has no other way to learn where that one is.
    pub fn learn(&self, node: NodeId, address: &str) {
        if !self.known.read().contains_key(&node) {
            self.set(node, address);
        }
    }
}
