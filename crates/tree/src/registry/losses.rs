//! The lost spans and the suspect volumes of each region. `tidewater_protocol::losses` says what they are.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_protocol::block::SpanId;
use tidewater_protocol::losses::{Losses, ReportLosses, Suspicion};
use tidewater_protocol::volume::Epoch;
use tidewater_protocol::{RegionId, VolumeId};
use tidewater_store::{Fault, State};

use crate::table::Table;

const LOST: Table<RegionId, BTreeSet<SpanId>> = Table::new(b'l');
const LOST_EVERYWHERE: Table<RegionId, BTreeSet<SpanId>> = Table::new(b'e');
const INCOMPLETE: Table<RegionId, BTreeSet<SpanId>> = Table::new(b'i');
const SUSPECT: Table<(RegionId, VolumeId), Suspicion> = Table::new(b's');

/// The losses of every region that has any.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub(super) struct LossTable(BTreeMap<RegionId, Losses>);

impl LossTable {
    pub fn load(state: &dyn State) -> Result<LossTable, Fault> {
        let mut regions = BTreeMap::<_, Losses>::new();
        for row in LOST.all(state) {
            let (region, spans) = row?;
            regions.entry(region).or_default().spans = spans;
        }
        for row in LOST_EVERYWHERE.all(state) {
            let (region, spans) = row?;
            regions.entry(region).or_default().lost_everywhere = spans;
        }
        for row in INCOMPLETE.all(state) {
            let (region, spans) = row?;
            regions.entry(region).or_default().incomplete = spans;
        }
        for row in SUSPECT.all(state) {
            let ((region, volume), suspicion) = row?;
            regions.entry(region).or_default().suspect.insert(volume, suspicion);
        }
        Ok(LossTable(regions))
    }

    pub fn of(&self, region: RegionId) -> &Losses {
        static NONE: Losses = Losses {
            spans: BTreeSet::new(),
            suspect: BTreeMap::new(),
            lost_everywhere: BTreeSet::new(),
            incomplete: BTreeSet::new(),
        };
        self.0.get(&region).unwrap_or(&NONE)
    }

    /// Takes in a report. `epoch_of` gives the epoch of a volume's site in the report's region.
    pub fn apply(
        &mut self,
        state: &mut dyn State,
        report: ReportLosses,
        epoch_of: impl Fn(VolumeId) -> Option<Epoch>,
    ) {
        let ReportLosses {
            region,
            lost,
            mut suspect,
            cleared,
            restarted,
            lost_everywhere,
            incomplete,
        } = report;
        let losses = self.0.entry(region).or_default();
        if !(incomplete.is_empty() && cleared.incomplete.is_empty()) {
            losses.incomplete.retain(|span| !cleared.incomplete.contains(span));
            let mut named: BTreeSet<_> = losses.incomplete.iter().map(|it| it.volume).collect();
            for span in incomplete {
                if named.insert(span.volume) || losses.incomplete.len() < Losses::MAX_SPANS {
                    losses.incomplete.insert(span);
                }
            }
            INCOMPLETE.put(state, &region, &losses.incomplete);
        }
        if !(lost.is_empty() && cleared.spans.is_empty()) {
            losses.spans.retain(|span| !cleared.spans.contains(span));
            for span in lost {
                if losses.spans.len() < Losses::MAX_SPANS {
                    losses.spans.insert(span);
                } else if !losses.spans.contains(&span) {
                    suspect.insert(span.volume);
                }
            }
            LOST.put(state, &region, &losses.spans);
        }
        let everywhere =
            lost_everywhere.as_ref().unwrap_or(&losses.lost_everywhere) & &losses.spans;
        if everywhere != losses.lost_everywhere {
            LOST_EVERYWHERE.put(state, &region, &everywhere);
            losses.lost_everywhere = everywhere;
        }
        for (volume, audited) in cleared.suspect {
            // A volume that was reported again meanwhile may have lost what the audit had just seen.
            if losses.suspect.get(&volume) == Some(&audited) {
                losses.suspect.remove(&volume);
                SUSPECT.delete(state, &(region, volume));
            }
        }
        let restarted = restarted.into_iter().map(|(volume, born_from)| (volume, Some(born_from)));
        for (volume, born_from) in suspect.into_iter().map(|id| (id, None)).chain(restarted) {
            let Some(epoch) = epoch_of(volume) else { continue };
            let earlier = losses.suspect.get(&volume);
            let suspicion = Suspicion {
                epoch,
                repeats: earlier.map_or(0, |it| it.repeats.wrapping_add(1)),
                born_from: earlier.map_or(born_from, |it| it.born_from.min(born_from)),
            };
            losses.suspect.insert(volume, suspicion);
            SUSPECT.put(state, &(region, volume), &suspicion);
        }
        if *losses == Losses::default() {
            self.0.remove(&region);
            LOST.delete(state, &region);
            LOST_EVERYWHERE.delete(state, &region);
            INCOMPLETE.delete(state, &region);
        }
    }
}

pin_tables!(LOST, SUSPECT, LOST_EVERYWHERE, INCOMPLETE);
