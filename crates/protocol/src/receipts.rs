//! Idempotency keys, for callers that retry through another client, as an S3 SDK does through another gateway.
//!
//! A write that changes something leaves its [`Receipt`] with its directory, in the same step, for the retention period.
//! Receipts are kept by user, so nobody can forge or overwrite another's.

use serde::{Deserialize, Serialize};

use crate::read::{Answer, Scope};
use crate::write::Receipt;
use crate::{Name, Redact, Time, User, call};

/// Asks whether a write has left this receipt with the directory. One that is removed is named by its handle.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct FindReceipt {
    /// The directory.
    pub scope: Scope,
    /// The name that the write was to change, or nothing for the directory's own attributes.
    pub name: Option<Name>,
    /// Who wrote. Only root may ask about another user.
    pub uid: u32,
    /// The receipt.
    pub receipt: Receipt,
}
call!(FindReceipt => Answer<AppliedAt>);

/// The time of the first write that had the receipt, if any had.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct AppliedAt(pub Option<Time>);

impl Redact for AppliedAt {
    fn redact(&mut self, _: &User) {}
}
