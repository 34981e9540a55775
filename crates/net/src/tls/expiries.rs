//! When the credentials that a server has been shown run out.

use std::collections::BTreeSet;

use parking_lot::Mutex;
use tidewater_protocol::{Date, Role};

/// Only those that expire soonest are remembered.
const MAX_REMEMBERED: usize = 32;

/// A credential stays until it has expired: a mount shows its own once, and may then run for months.
#[derive(Default)]
pub struct Expiries(Mutex<BTreeSet<(Date, String)>>);

impl Expiries {
    /// Notes a credential that has been accepted.
    pub fn note(&self, expiry: Date, role: &Role, now: Date) {
        let mut known = self.0.lock();
        known.retain(|&(expiry, _)| expiry > now);
        known.insert((expiry, role.to_string()));
        if known.len() > MAX_REMEMBERED {
            known.pop_last();
        }
    }

    pub fn after(&self, now: Date) -> Vec<(Date, String)> {
        self.0.lock().iter().filter(|&&(expiry, _)| expiry > now).cloned().collect()
    }
}

/// When a certificate expires, unless it lasts beyond all reckoning.
pub fn expiry(certificate: &[u8]) -> Option<Date> {
    let (_, certificate) = x509_parser::parse_x509_certificate(certificate).ok()?;
    certificate.validity().not_after.timestamp().checked_mul(1_000_000_000).map(Date)
}
