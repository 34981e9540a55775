//! Keeps a rename or removal of a name apart from the opens that choose a draft there.
//!
//! The kernel does not. An open could find a file under its name, and begin a draft just after a rename had
//! gathered the drafts that it takes along. That draft would stay behind, and could not be saved.

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tokio::sync::{OwnedRwLockReadGuard, OwnedRwLockWriteGuard, RwLock};

use crate::inodes::Place;

#[derive(Default)]
pub struct Naming(Mutex<HashMap<Place, Weak<RwLock<()>>>>);

impl Naming {
    /// This mount leaves the name as it is while the guard lives.
    pub async fn keep(&self, place: &Place) -> OwnedRwLockReadGuard<()> {
        self.lock_of(place).read_owned().await
    }

    /// The fixed order keeps two renames from waiting for each other.
    pub async fn change(&self, mut places: Vec<&Place>) -> Vec<OwnedRwLockWriteGuard<()>> {
        places.sort_by_key(|place| (place.dir, &place.name));
        places.dedup();
        let mut guards = Vec::new();
        for place in places {
            guards.push(self.lock_of(place).write_owned().await);
        }
        guards
    }

    pub fn drop_unused(&self) {
        self.0.lock().retain(|_, lock| lock.strong_count() > 0);
    }

    fn lock_of(&self, place: &Place) -> Arc<RwLock<()>> {
        let mut locks = self.0.lock();
        let known = locks.entry(place.clone()).or_default();
        let lock = known.upgrade().unwrap_or_default();
        *known = Arc::downgrade(&lock);
        lock
    }
}
