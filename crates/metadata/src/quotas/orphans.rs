//! Repaying the loans of a ledger that has died.
//!
//! The node that logged a write settles it with whichever ledger there is, but that may have been the ledger's own node.
//! So the ledger tells its possible successors of each loan, and again when that is closed. What is left is an *orphan*.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidewater_net::Router;
use tidewater_protocol::{DirId, RpcError, call};
use tokio::time::Instant;

use super::LEDGER;
use super::ledger::{Ledger, ReserveRoom};
use super::loans::PURGE_PATIENCE;

/// The loan with that id has been opened, or closed.
#[derive(Serialize, Deserialize)]
struct NoteLoan(u64, Option<Terms>);
call!(NoteLoan => ());

#[derive(Clone, Serialize, Deserialize)]
pub struct Terms {
    /// The write that it was planned for.
    pub call: ReserveRoom,
    /// The limit that each quota had, and was within.
    pub limit_bytes: BTreeMap<DirId, u64>,
}

/// The open loans of other nodes' ledgers, each with when it was heard of.
#[derive(Default)]
pub struct Notes(Mutex<BTreeMap<u64, (Instant, Terms)>>);

pub fn routes(ledger: &Arc<Ledger>, router: &mut Router) {
    let ledger = ledger.clone();
    router.on_notice(move |_, NoteLoan(id, terms)| {
        let mut notes = ledger.notes.0.lock();
        notes.retain(|other, (heard, _)| *other != id && heard.elapsed() < PURGE_PATIENCE);
        notes.extend(terms.map(|it| (id, (Instant::now(), it))));
    });
}

impl Ledger {
    pub(super) fn tell_successors(&self, id: u64, terms: Option<Terms>) {
        let (node, map, note) = (&self.node, self.node.map(), NoteLoan(id, terms));
        for &other in map.replicas(LEDGER, node.region).iter().filter(|it| **it != node.id) {
            _ = node.peer(other).map(|it| it.notify(&note));
        }
    }

    /// Purges what the orphans' writes have left their quotas exceeded by. A limit that has changed is not their doing.
    pub(super) async fn repay_orphans(&self) -> Result<(), RpcError> {
        let orphans = self.notes.0.lock().clone();
        for (id, (heard, Terms { mut call, limit_bytes })) in orphans {
            if let Some(uid) = call.purges_for.filter(|_| heard.elapsed() < PURGE_PATIENCE) {
                self.refresh().await?;
                let limit = |quota| Some(self.book().ok()?.sum(quota)?.total.limits?.bytes);
                call.amounts.retain(|it| limit_bytes.get(&it.0).copied() == limit(it.0));
                self.repay_forgotten(call, uid).await?;
            }
            self.notes.0.lock().remove(&id);
        }
        Ok(())
    }
}
