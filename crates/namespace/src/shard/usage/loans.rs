//! The loans of room that the quotas' ledger has open. Only the shard whose leader keeps the ledger has any.
//!
//! A loan lets a write exceed a quota until some history is purged. Without its row, a ledger that starts after all voters
//! have died could not tell that excess from one of a lowered limit, for which nothing may be purged.

use serde::{Deserialize, Serialize};
use tidewater_kv::{KvError, State};
use tidewater_protocol::codec::Since;
use tidewater_protocol::quota::Sources;
use tidewater_protocol::{DirId, FileId};

use crate::table::Table;

const LOANS: Table<u64, Since<1, LoanTerms>> = Table::new(b'!');

/// What it takes to repay a loan.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoanTerms {
    /// The user whose history gives way.
    pub uid: u32,
    /// The quotas, from the outermost, each with the limit that it had and was within.
    pub limit_bytes: Vec<(DirId, u64)>,
    /// The contents that the write replaces or adds to.
    pub onto: Option<FileId>,
    /// The versions that the write reads from.
    pub sources: Sources,
}

/// All that are open, by their ids.
pub fn loans(state: &dyn State) -> Result<Vec<(u64, LoanTerms)>, KvError> {
    LOANS.scan(state, &(), &()).map(|row| row.map(|(id, it)| (id, it.into_inner()))).collect()
}

pub(super) fn open(state: &mut dyn State, id: u64, terms: &Since<1, LoanTerms>) {
    LOANS.put(state, &id, terms);
}

pub(super) fn close(state: &mut dyn State, id: u64) {
    LOANS.delete(state, &id);
}

pin_tables!(LOANS);
