//! Gives the loser of two equal renames the right error.
//!
//! For a rename the kernel looks up the source, and then the target. If another mount makes the same
//! move in between, it finds both, and with `RENAME_NOREPLACE` says `EEXIST` without asking. So that
//! lookup of the target fails with `ESTALE`, and the kernel starts over, to find the source gone.
//!
//! This is guesswork about the caller, and only the errno rests on it. `inodes` sees to it that the
//! rename fails.
//!
//! The same goes for `rename("A/d/f", "B/d/f")` if `A/d` moves to `B/d` between the two walks. Source and
//! target are then one entry, reached through two inodes of its directory, and the kernel would return 0.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidewater_client::Name;

use crate::inodes::{Ino, Place};
use crate::procfs::Pid;

/// Far longer than the kernel takes from one lookup of a rename to the next.
const LIFETIME: Duration = Duration::from_secs(60);

/// What each thread was told, if its last request was a lookup.
#[derive(Default)]
pub struct Sightings(Mutex<HashMap<Pid, Sighting>>);

/// The outcome of a thread's lookups of one name in a row.
#[derive(Clone)]
pub struct Sighting {
    /// The directory's inode, and the place in it.
    at: (Ino, Place),
    /// The number of the entry that the last of them gave the kernel.
    ino: Option<Ino>,
    /// The name before this one, and what it led to. In a rename, that is the source.
    source: Option<(Name, Ino)>,
    /// How many more of them may belong to the same walk. One too many refused would end the call with `ESTALE`.
    lookups_left: u8,
    seen_at: Instant,
}

impl Sightings {
    /// Ends what is remembered of a thread, because it has made another request.
    pub fn take(&self, thread: Pid) -> Option<Sighting> {
        self.0.lock().remove(&thread)
    }

    /// Whether a thread may be told what was `found` `at` a place, after its `last` lookup. Every
    /// lookup must come here, even one that failed, or the source would be forgotten. `may_rename` says whether
    /// the thread may be renaming the one name to the other: the first may be left from an earlier call.
    ///
    /// The kernel looks up a name that `was_cached`, and unless that confirms what it has, it looks again. The other
    /// mount's move can come before either.
    pub async fn admit(
        &self,
        thread: Pid,
        last: Option<&Sighting>,
        at: (Ino, Place),
        (was_cached, found): (bool, Option<Ino>),
        may_rename: impl AsyncFnOnce(Name, Name) -> bool,
    ) -> bool {
        let (source, lookups) = match last {
            Some(last) if last.at == at => (last.source.clone(), last.lookups_left),
            _ => (
                last.and_then(|last| Some((last.at.1.name.clone(), last.ino?))),
                1 + u8::from(was_cached),
            ),
        };
        let is_refused = match &source {
            Some((name, source)) if found == Some(*source) && lookups > 0 => {
                may_rename(name.clone(), at.1.name.clone()).await
            }
            _ => false,
        };
        let (ino, seen_at) = (found.filter(|_| !is_refused), Instant::now());
        let lookups_left = lookups.saturating_sub(1);
        self.0.lock().insert(thread, Sighting { at, ino, source, lookups_left, seen_at });
        !is_refused
    }

    /// A thread does not say that it has ended.
    pub fn drop_old(&self) {
        self.0.lock().retain(|_, sighting| sighting.seen_at.elapsed() < LIFETIME);
    }
}
