//! What a mount's drafts have yet to save, so that a write is judged by all that needs the same room.
//!
//! The mount knows only where each draft goes. Which quotas that is under, and what gives way to it, is for the cluster to say.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use rangemap::RangeSet;
use tidewater_protocol::quota::{Amount, UnsavedAmount};

use crate::inodes::Ino;

#[derive(Default)]
pub struct Demands {
    region_bytes: u64,
    /// By user, since each user's history gives way only to that user.
    in_quotas: HashMap<u32, Charges>,
}

#[derive(Default)]
struct Charges {
    sum: Amount,
    of_draft: HashMap<Ino, UnsavedAmount>,
}

/// One draft's part of those.
pub struct Demand {
    all: Arc<Mutex<Demands>>,
    draft: Ino,
    uid: u32,
    region_bytes: u64,
    /// What has been written since the last save began, and how many bytes that is.
    written: RangeSet<u64>,
    written_bytes: u64,
}

impl Demand {
    pub fn new(all: Arc<Mutex<Demands>>, draft: Ino, uid: u32) -> Demand {
        Demand { all, draft, uid, region_bytes: 0, written: RangeSet::new(), written_bytes: 0 }
    }

    /// What the other drafts have yet to store in the region.
    pub fn others_region_bytes(&self) -> u64 {
        self.all.lock().region_bytes.saturating_sub(self.region_bytes)
    }

    /// What its user's other drafts will add to any quotas.
    pub fn others_charge(&self) -> Amount {
        let all = self.all.lock();
        let Some(charges) = all.in_quotas.get(&self.uid) else { return Amount::default() };
        charges.sum.less(charges.of_draft.get(&self.draft).map(|it| it.amount).unwrap_or_default())
    }

    /// The parts of that.
    pub fn others(&self) -> Vec<UnsavedAmount> {
        let (all, mut sums) = (self.all.lock(), HashMap::<_, UnsavedAmount>::new());
        let charges = all.in_quotas.get(&self.uid).into_iter().flat_map(|it| &it.of_draft);
        for (_, it) in charges.filter(|(draft, _)| **draft != self.draft) {
            sums.entry((it.dir, it.onto)).and_modify(|sum| sum.add(*it)).or_insert(*it);
        }
        sums.into_values().collect()
    }

    pub fn set(&mut self, region_bytes: u64, charge: Option<UnsavedAmount>) {
        let mut all = self.all.lock();
        let others = all.region_bytes.saturating_sub(self.region_bytes);
        (all.region_bytes, self.region_bytes) = (others.saturating_add(region_bytes), region_bytes);
        let Charges { sum, of_draft } = all.in_quotas.entry(self.uid).or_default();
        let [old, new] = [of_draft.remove(&self.draft), charge]
            .map(|it| it.map(|it| it.amount).unwrap_or_default());
        *sum = sum.less(old).plus(new);
        of_draft.extend(charge.map(|it| (self.draft, it)));
        if of_draft.is_empty() {
            all.in_quotas.remove(&self.uid);
        }
    }

    /// It stands in no other draft's way until its next write.
    pub fn withdraw(&mut self) {
        self.set(0, None);
    }

    /// Its bytes have been dropped, or are being saved, so that the cluster counts them.
    pub fn clear(&mut self) {
        self.withdraw();
        (self.written, self.written_bytes) = Default::default();
    }

    /// How many bytes are new once `range` is written too.
    pub fn written_with(&self, range: &Range<u64>) -> u64 {
        self.written_bytes + self.written.gaps(range).map(|it| it.end - it.start).sum::<u64>()
    }

    pub fn note_written(&mut self, range: Range<u64>) {
        self.written_bytes = self.written_with(&range);
        self.written.extend(Some(range).filter(|it| !it.is_empty()));
    }
}
