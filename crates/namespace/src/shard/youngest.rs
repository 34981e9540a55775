//! The youngest files that have records. Each save must know that its own has none, and for a file
//! that was created a moment ago this says so without a search of the store.

use std::collections::BTreeSet;

use tidewater_protocol::FileId;

/// Some seconds' worth for a busy shard.
const MAX_FILES: usize = 256;

/// It only saves time, so replicas need not agree on it.
#[derive(Debug)]
pub struct RecentFileIds {
    /// Every file above this that has a record is in the set.
    floor: Option<FileId>,
    files: BTreeSet<FileId>,
}

impl RecentFileIds {
    /// Begins above the highest id that has ever had a record.
    pub fn above(floor: Option<FileId>) -> RecentFileIds {
        RecentFileIds { floor, files: BTreeSet::new() }
    }

    pub fn may_have_record(&self, file: FileId) -> bool {
        Some(file) <= self.floor || self.files.contains(&file)
    }

    pub fn add(&mut self, file: FileId) {
        self.files.insert(file);
        if self.files.len() > MAX_FILES {
            self.floor = self.floor.max(self.files.pop_first());
        }
    }
}

#[test]
fn no_record_is_overlooked_in_whatever_order_files_are_saved() {
    let file = |number: u128| FileId((number * 7919 % 1000).to_be_bytes());
    let mut youngest = RecentFileIds::above(None);
    for saved in 0..1000 {
        youngest.add(file(saved));
        assert!((0..=saved).all(|number| youngest.may_have_record(file(number))));
    }
    assert!(!youngest.may_have_record(FileId([1; 16])));
}
