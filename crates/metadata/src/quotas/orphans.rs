//! Repaying the loans of a ledger that has died.
//!
//! The node that logged a write settles it with whichever ledger there is, but that may have been the ledger's own node.
//! So the ledger logs each loan before it gives it, and again when that is closed. What a successor finds is an *orphan*.
//! The first format level has no such entry, so there the ledger only tells its possible successors.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidewater_namespace::shard::usage::{self, LoanTerms, UsageStep};
use tidewater_net::Router;
use tidewater_protocol::codec::Since;
use tidewater_protocol::quota::Amount;
use tidewater_protocol::{RpcError, Time, call};
use tokio::time::Instant;

use super::labelling::log;
use super::ledger::{Ledger, ReserveRoom, Target};
use super::loans::PURGE_PATIENCE;
use super::{LEDGER, LEDGER_SHARD};

/// The loan with that id has been opened, or closed.
#[derive(Serialize, Deserialize)]
struct NoteLoan(u64, Option<LoanTerms>);
call!(NoteLoan => ());

/// The open loans of other ledgers.
#[derive(Default)]
pub struct Notes(Mutex<BTreeMap<u64, Note>>);

#[derive(Clone)]
struct Note {
    terms: LoanTerms,
    /// When it was heard of, by both clocks.
    heard: (Instant, Time),
}

pub fn routes(ledger: &Arc<Ledger>, router: &mut Router) {
    let ledger = ledger.clone();
    router.on_notice(move |_, NoteLoan(id, terms)| {
        let (mut notes, heard) = (ledger.notes.0.lock(), (Instant::now(), ledger.node.now()));
        notes.retain(|other, it| *other != id && it.heard.0.elapsed() < PURGE_PATIENCE);
        notes.extend(terms.map(|terms| (id, Note { terms, heard })));
    });
}

impl Ledger {
    /// Leaves word that the loan `id` may be given.
    pub(super) async fn note_loan(&self, id: u64, terms: LoanTerms) -> Result<(), RpcError> {
        match Since::new(self.node.map().level, terms.clone()) {
            Ok(it) => _ = log(&self.node, LEDGER_SHARD, UsageStep::OpenLoan(id, it)).await?,
            Err(_) => self.tell_successors(&NoteLoan(id, Some(terms))),
        }
        Ok(())
    }

    /// Takes that back. If this fails, the next ledger finds that nothing is owed.
    pub(super) async fn strike_loan(&self, id: u64) {
        match Since::new(self.node.map().level, id) {
            Ok(id) => _ = log(&self.node, LEDGER_SHARD, UsageStep::CloseLoan(id)).await,
            Err(_) => self.tell_successors(&NoteLoan(id, None)),
        }
    }

    fn tell_successors(&self, note: &NoteLoan) {
        let (node, map) = (&self.node, self.node.map());
        for &other in map.replicas(LEDGER, node.region).iter().filter(|it| **it != node.id) {
            _ = node.peer(other).map(|it| it.notify(note));
        }
    }

    /// Reads the loans in the log. It comes before the first sums of a term, and so before any loan of that term.
    pub(super) async fn adopt_orphans(&self) -> Result<(), RpcError> {
        self.node.host.confirm(LEDGER).await?;
        let logged = self.node.read(LEDGER_SHARD, |_, state, _| usage::loans(state))?;
        let heard = (Instant::now(), self.node.now());
        self.notes
            .0
            .lock()
            .extend(logged.into_iter().map(|(id, terms)| (id, Note { terms, heard })));
        Ok(())
    }

    /// Purges what the orphans' writes have left their quotas exceeded by. A limit that has changed is not their doing.
    pub(super) async fn repay_orphans(&self) -> Result<(), RpcError> {
        if self.book()?.is_blank() {
            self.refresh().await?;
        }
        let orphans = self.notes.0.lock().clone();
        for (id, Note { terms, heard }) in orphans {
            if heard.0.elapsed() < PURGE_PATIENCE {
                self.refresh().await?;
                // Its write may be among those.
                let is_final = !self.book()?.has_inherited();
                let limit = |quota| Some(self.book().ok()?.sum(quota)?.total.limits?.bytes);
                let unchanged = terms.limit_bytes.iter().filter(|it| limit(it.0) == Some(it.1));
                let call = ReserveRoom {
                    amounts: unchanged.map(|it| (it.0, Amount { bytes: 1, files: 0 })).collect(),
                    asked: heard.1,
                    onto: terms.onto.map_or(Target::New, Target::File),
                    sources: terms.sources,
                    ..ReserveRoom::default()
                };
                if !(self.repay_forgotten(call, terms.uid).await? && is_final) {
                    continue;
                }
            }
            self.strike_loan(id).await;
            self.notes.0.lock().remove(&id);
        }
        Ok(())
    }
}
