//! The lost spans and the suspect volumes of each region. `tidewater_protocol::losses` says what they are.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use imbl::OrdMap;
use tidewater_kv::{KvError, State};
use tidewater_protocol::block::SpanId;
use tidewater_protocol::losses::{Losses, ReportLosses, Suspicion};
use tidewater_protocol::volume::Epoch;
use tidewater_protocol::{RegionId, Time, VolumeId};

use crate::table::Table;

const LOST: Table<RegionId, BTreeSet<SpanId>> = Table::new(b'l');
const LOST_EVERYWHERE: Table<RegionId, BTreeSet<SpanId>> = Table::new(b'e');
const INCOMPLETE: Table<RegionId, BTreeSet<SpanId>> = Table::new(b'i');
const SUSPECT: Table<(RegionId, VolumeId), Suspicion> = Table::new(b's');
const REFILLED: Table<(RegionId, VolumeId), Time> = Table::new(b'r');

#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub(super) struct LossTable {
    /// The losses of every region that has any.
    regions: BTreeMap<RegionId, Arc<Losses>>,
    /// When each volume was last said to have got back what it had lost. Those blocks were new, but their files
    /// of any age. So if the audit after a restart reaches back to that time, it must look at all files.
    refilled: OrdMap<(RegionId, VolumeId), Time>,
}

impl LossTable {
    pub fn load(state: &dyn State) -> Result<LossTable, KvError> {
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
        let regions = regions.into_iter().map(|(id, losses)| (id, Arc::new(losses))).collect();
        Ok(LossTable { regions, refilled: REFILLED.all(state).collect::<Result<_, _>>()? })
    }

    pub fn of(&self, region: RegionId) -> &Losses {
        static NONE: Losses = Losses {
            spans: BTreeSet::new(),
            suspect: BTreeMap::new(),
            lost_everywhere: BTreeSet::new(),
            incomplete: BTreeSet::new(),
        };
        self.regions.get(&region).map_or(&NONE, Arc::as_ref)
    }

    /// Takes in a report. `epoch_of` gives the epoch of a volume's site in the report's region.
    pub fn apply(
        &mut self,
        state: &mut dyn State,
        now: Time,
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
        let losses = Arc::make_mut(self.regions.entry(region).or_default());
        if !(incomplete.is_empty() && cleared.incomplete.is_empty()) {
            losses.incomplete.retain(|span| !cleared.incomplete.contains(span));
            add_incomplete(&mut losses.incomplete, incomplete);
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
        let audited_whole = cleared.suspect.iter().filter(|(_, it)| it.born_from.is_none());
        let refilled =
            cleared.spans.iter().map(|it| it.volume).chain(audited_whole.map(|it| *it.0));
        for volume in refilled.filter(|&it| epoch_of(it).is_some()) {
            if self.refilled.insert((region, volume), now) != Some(now) {
                REFILLED.put(state, &(region, volume), &now);
            }
        }
        for (volume, audited) in cleared.suspect {
            // A volume that was reported again meanwhile may have lost what the audit had just seen.
            if losses.suspect.get(&volume) == Some(&audited) {
                losses.suspect.remove(&volume);
                SUSPECT.delete(state, &(region, volume));
            }
        }
        let restarted = restarted.into_iter().map(|(volume, born_from)| {
            let is_refilled = self.refilled.get(&(region, volume)) >= Some(&born_from);
            (volume, Some(if is_refilled { Time::ZERO } else { born_from }))
        });
        for (volume, born_from) in suspect.into_iter().map(|id| (id, None)).chain(restarted) {
            let Some(epoch) = epoch_of(volume) else { continue };
            let earlier = losses.suspect.get(&volume);
            let suspicion = Suspicion {
                epoch,
                reported: now,
                born_from: earlier.map_or(born_from, |it| it.born_from.min(born_from)),
            };
            losses.suspect.insert(volume, suspicion);
            SUSPECT.put(state, &(region, volume), &suspicion);
        }
        if *losses == Losses::default() {
            self.regions.remove(&region);
            LOST.delete(state, &region);
            LOST_EVERYWHERE.delete(state, &region);
            INCOMPLETE.delete(state, &region);
        }
    }
}

/// A list that is full keeps the oldest span of each volume, which stands for the rest.
fn add_incomplete(list: &mut BTreeSet<SpanId>, spans: BTreeSet<SpanId>) {
    // Spans sort by their volume, and then by their file's birth.
    let mut oldest: BTreeMap<_, _> = list.iter().rev().map(|&it| (it.volume, it)).collect();
    for span in spans {
        let listed = oldest.entry(span.volume).or_insert(span);
        if list.len() < Losses::MAX_SPANS {
            list.insert(span);
        } else if span <= *listed {
            list.remove(listed);
            list.insert(span);
        }
        *listed = span.min(*listed);
    }
}

pin_tables!(LOST, SUSPECT, LOST_EVERYWHERE, INCOMPLETE, REFILLED);
