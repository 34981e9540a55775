//! Keeps the kernel from taking one file for two.
//!
//! For a rename the kernel looks up the source, and then the target. If another mount makes the same
//! move in between, both lead to one inode. The kernel takes them for hard links, and returns 0
//! without asking. So that second lookup fails with `ESTALE`, and the kernel starts over.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::inodes::{Ino, Place};
use crate::process::{Pid, may_be_renaming};

/// Far longer than the kernel takes from one lookup of a rename to the next.
const LIFETIME: Duration = Duration::from_secs(60);

/// A name that the kernel has cached is looked up twice before an error counts.
const MAX_REFUSALS: u8 = 2;

/// What each thread found, if its last request was a lookup.
#[derive(Default)]
pub struct Sightings(Mutex<HashMap<Pid, Sighting>>);

#[derive(Clone)]
pub struct Sighting {
    pub ino: Ino,
    pub place: Place,
    seen_at: Instant,
    refusals: u8,
}

impl Sightings {
    /// Ends what is remembered of a thread, because it has made another request.
    pub fn take(&self, thread: Pid) -> Option<Sighting> {
        self.0.lock().remove(&thread)
    }

    /// Whether a thread may be told that `ino` is at `place`, after the `last` thing that it found.
    pub fn admit(&self, thread: Pid, last: Option<Sighting>, ino: Ino, place: Place) -> bool {
        let has_moved = |last: &Sighting| last.ino == ino && last.place != place;
        let sighting = match last.filter(has_moved) {
            Some(last) if last.refusals < MAX_REFUSALS && may_be_renaming(thread) => {
                Sighting { refusals: last.refusals + 1, ..last }
            }
            _ => Sighting { ino, place, seen_at: Instant::now(), refusals: 0 },
        };
        let is_admitted = sighting.refusals == 0;
        self.0.lock().insert(thread, sighting);
        is_admitted
    }

    /// A thread does not say that it has ended.
    pub fn drop_old(&self) {
        self.0.lock().retain(|_, sighting| sighting.seen_at.elapsed() < LIFETIME);
    }
}
