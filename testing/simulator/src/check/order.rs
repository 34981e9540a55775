//! Checks on log times alone.

use std::collections::BTreeMap;

use tidewater_protocol::RegionId;

use super::Violation;
use crate::history::Record;

/// A write is later than all that its client had been told. Outside the primary, where an answer's
/// time is that of the whole region, no answer is earlier than that. So a client sees its own writes.
pub fn never_back_in_time(history: &[Record]) -> Result<(), Violation> {
    let mut latest = BTreeMap::new();
    for record in answered_by(history, |record| record.began) {
        let before: &mut &Record = latest.entry(record.client).or_insert(record);
        let went_back = match () {
            () if std::ptr::eq(*before, record) => false,
            () if record.is_applied() => record.time() <= before.time(),
            () => record.in_primary() == Some(false) && record.time() < before.time(),
        };
        if went_back {
            return Err(Violation(format!("back in time:\n  {before}\n  {record}")));
        }
        *before = std::cmp::max_by_key(*before, record, |record| record.time());
    }
    Ok(())
}

/// Once a write is answered outside the primary, every client in that region sees it.
pub fn closed_is_visible(history: &[Record]) -> Result<(), Violation> {
    let ended = answered_by(history, |record| record.ended);
    let mut writes = ended.into_iter().filter(|record| record.is_applied()).peekable();
    let mut latest: BTreeMap<RegionId, &Record> = BTreeMap::new();
    for read in answered_by(history, |record| record.began) {
        while let Some(write) = writes.next_if(|write| write.ended <= read.began) {
            let before = latest.entry(write.region).or_insert(write);
            *before = std::cmp::max_by_key(*before, write, |record| record.time());
        }
        if let Some(write) = latest.get(&read.region)
            && read.in_primary() == Some(false)
            && !read.op.is_write()
            && read.time() < write.time()
        {
            return Err(Violation(format!("a write is not yet visible:\n  {write}\n  {read}")));
        }
    }
    Ok(())
}

fn answered_by<K: Ord>(history: &[Record], key: impl Fn(&Record) -> K) -> Vec<&Record> {
    let mut answered: Vec<_> = history.iter().filter(|record| record.time().is_some()).collect();
    answered.sort_by_key(|record| key(record));
    answered
}
