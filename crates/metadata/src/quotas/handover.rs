//! Handing the reservations of the writes that are under way to a new ledger.
//!
//! The node that admits a write remembers its reservation until the outcome is known, and a new ledger asks all nodes
//! before it reads any sums. A node that has died leads nothing any more, so its writes are in those sums or never will be.
//! One that is silent and still leads holds the new ledger up, until the grants that it may have are too old to be used.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidewater_net::Router;
use tidewater_protocol::quota::Amount;
use tidewater_protocol::{DirId, NodeId, NodeKind, Time, call};

use super::ledger::{Reservation, ReserveRoom};
use crate::node::Node;

/// Reservations by their ids, each with its amounts.
pub type Reservations = BTreeMap<u64, Reserved>;
type Reserved = (Reservation, Vec<(DirId, Amount)>);

/// Asks a node of the primary for the reservations that it has, or is asking for.
#[derive(Serialize, Deserialize)]
struct ListReservations;
call!(ListReservations => Reservations);

/// Those of one node, by when they run out.
#[derive(Default)]
pub struct UnderWay(Mutex<BTreeMap<(Time, u64), Reserved>>);

impl UnderWay {
    /// Comes before the ledger is asked, since its answer may arrive after its successor's question.
    pub fn begin(&self, call: &ReserveRoom, now: Time) {
        let mut all = self.0.lock();
        while all.first_entry().filter(|it| it.key().0 < now).map(|it| it.remove()).is_some() {}
        all.extend(call.reservation.map(|(id, it)| ((it.until, id), (it, call.amounts.clone()))));
    }

    pub fn end(&self, call: &ReserveRoom) {
        if let Some((id, reservation)) = call.reservation {
            self.0.lock().remove(&(reservation.until, id));
        }
    }
}

pub fn routes(node: &Arc<Node>, router: &mut Router) {
    router.on(node, async |node: Arc<Node>, _, ListReservations| {
        Ok(node.quotas.under_way.0.lock().iter().map(|(key, it)| (key.1, it.clone())).collect())
    });
}

/// The reservations of all the nodes that answer, and the nodes that do not.
pub async fn under_way(node: &Node) -> (Reservations, BTreeSet<NodeId>) {
    let nodes: Vec<_> = node.map().nodes_in(node.region, NodeKind::Meta).map(|it| it.0).collect();
    let lists = join_all(nodes.iter().map(|&id| node.call_node(id, &ListReservations))).await;
    let silent = nodes.iter().zip(&lists).filter(|it| it.1.is_err()).map(|it| *it.0).collect();
    (lists.into_iter().flatten().flatten().collect(), silent)
}
