//! The drafts that have a name, by that name.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use tidewater_client::{DirId, Name};

use super::Draft;
use crate::inodes::Place;

/// Several writers can be making a file of one name. They are kept oldest first.
#[derive(Default)]
pub struct Drafts(HashMap<DirId, BTreeMap<Name, Vec<Arc<Draft>>>>);

impl Drafts {
    pub fn insert(&mut self, place: Place, draft: Arc<Draft>) {
        self.0.entry(place.dir).or_default().entry(place.name).or_default().push(draft);
    }

    pub fn remove(&mut self, place: &Place, draft: &Draft) {
        let Some(names) = self.0.get_mut(&place.dir) else { return };
        let Some(drafts) = names.get_mut(&place.name) else { return };
        drafts.retain(|other| other.ino != draft.ino);
        if drafts.is_empty() {
            names.remove(&place.name);
        }
        if names.is_empty() {
            self.0.remove(&place.dir);
        }
    }

    pub fn at(&self, place: &Place) -> Vec<Arc<Draft>> {
        self.0.get(&place.dir).and_then(|names| names.get(&place.name)).cloned().unwrap_or_default()
    }

    /// The newest draft of each name in a directory.
    pub fn within(&self, dir: DirId) -> BTreeMap<Name, Arc<Draft>> {
        let names = self.0.get(&dir).into_iter().flatten();
        names.filter_map(|(name, drafts)| Some((name.clone(), drafts.last()?.clone()))).collect()
    }
}
