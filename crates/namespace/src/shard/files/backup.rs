//! The records that a backup asks for.

use tidewater_kv::{KvError, State};
use tidewater_protocol::backup::{ScanRecords, ScannedRecord};
use tidewater_protocol::policy::RegionSet;
use tidewater_protocol::{RegionId, Span};

use super::{Files, RECORDS, Record};
use crate::shard::backup::PAGE_BYTES;

/// What a record costs beside its spans, as bytes of a page. A guess.
const RECORD_BYTES: usize = 96;

impl Files {
    /// Answers a [`ScanRecords`]. A backup wants nearly every record, so this is one scan and not a seek for each.
    pub fn scan_records(
        &self,
        state: &dyn State,
        ScanRecords { records, keepers, .. }: &ScanRecords,
    ) -> Result<Vec<Option<ScannedRecord>>, KvError> {
        let (mut answers, mut bytes) = (Vec::new(), 0);
        let Some((first, _)) = records.first() else { return Ok(answers) };
        for row in RECORDS.scan(state, &(), first) {
            let (id, record): (_, Record) = row?;
            bytes += RECORD_BYTES + record.layout.spans.len() * size_of::<Span>();
            while records.get(answers.len()).is_some_and(|&(wanted, _)| wanted < id) {
                answers.push(None);
            }
            if let Some(&(_, wants_layout)) = records.get(answers.len()).filter(|it| it.0 == id) {
                let keeps = |region: &RegionId| {
                    keepers.get(region).is_some_and(|doubts| !doubts.cover(id, &record.layout))
                };
                let holders = self.holders_of(state, &record)?;
                let kept_by = RegionSet::from_iter(holders.iter().copied().filter(keeps));
                let layout = wants_layout.then_some(record.layout);
                answers.push(Some(ScannedRecord { layout, is_kept: kept_by.count() > 0, kept_by }));
            }
            if answers.len() == records.len() || bytes >= PAGE_BYTES {
                return Ok(answers);
            }
        }
        answers.resize(records.len(), None);
        Ok(answers)
    }
}
