//! Repaying the loans of a ledger that has died.
//!
//! The node that logged a write settles it with whichever ledger there is, but that may have been the ledger's own node.
//! So the ledger logs each loan before it gives it, and again when that is closed. What a successor finds is an *orphan*.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use tidewater_namespace::shard::usage::{self, LoanTerms, UsageStep};
use tidewater_protocol::codec::Since;
use tidewater_protocol::quota::Amount;
use tidewater_protocol::{RpcError, Time};
use tokio::time::Instant;

use super::labelling::log;
use super::ledger::{Ledger, ReserveRoom, Target};
use super::loans::PURGE_TIMEOUT;
use super::{LEDGER, LEDGER_SHARD};

/// The open loans of other ledgers.
#[derive(Default)]
pub struct Notes(Mutex<BTreeMap<u64, Note>>);

#[derive(Clone)]
struct Note {
    terms: LoanTerms,
    /// When it was heard of, by both clocks.
    heard: (Instant, Time),
}

impl Ledger {
    /// Leaves word that the loan `id` may be given.
    pub(super) async fn note_loan(&self, id: u64, terms: LoanTerms) -> Result<(), RpcError> {
        log(&self.node, LEDGER_SHARD, UsageStep::OpenLoan(id, Since::in_base(terms)))
            .await
            .map(drop)
    }

    /// Takes that back. If this fails, the next ledger finds that nothing is owed.
    pub(super) async fn strike_loan(&self, id: u64) {
        _ = log(&self.node, LEDGER_SHARD, UsageStep::CloseLoan(Since::in_base(id))).await;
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
            if heard.0.elapsed() < PURGE_TIMEOUT {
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
