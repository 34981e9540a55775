//! `mount --cache`: reads may be as old as a set time, and writes may not.
//!
//! There are two layers. The mount keeps the cluster's `answers`. The kernel is given `leases` on some of them, and
//! then asks nothing. A lock's grant must empty both before it returns, and no name can be taken back from the kernel
//! while a `mkdir` has its directory locked. So what the kernel may keep depends on how it can be made to ask again:
//!
//! | | The kernel keeps it | After a grant |
//! |---|---|---|
//! | attributes | for the whole time | they are invalidated, which takes no lock |
//! | a regular file's name | for the whole time | the `stat` or `open` at the end of the walk finds it out of date |
//! | a directory's name | for a few milliseconds at a time | the grant has outwaited it |
//! | an absence, a link, a special file | not at all | |
//!
//! The kernel checks no rights on a name that it keeps, so it gets none in a directory that is closed to anybody.
//! `unseen` adds the kept names to a write's path, for the primary to check. `rows` is for listings with attributes.

mod answers;
mod leases;
mod rows;
mod unseen;

use std::sync::Arc;
use std::time::{Duration, Instant};

pub use answers::{Answers, Recalled};
pub use leases::{Kept, Leases};
pub use rows::{BareRows, add_row};
pub use unseen::{Returns, Unseen};

use crate::changes::{Changes, Stamp, Subject};

/// When a question was sent. The age of its answer counts from then, so a slow answer lives shorter.
#[derive(Clone, Copy)]
pub struct Asked {
    pub at: Instant,
    pub stamp: Stamp,
}

impl Asked {
    pub fn now(changes: &Changes) -> Asked {
        Asked { at: Instant::now(), stamp: changes.stamp() }
    }
}

pub struct Cache {
    pub time: Duration,
    /// Whether callers act as themselves, and not all as the credential's one user.
    pub users_differ: bool,
    pub answers: Answers,
    pub leases: Arc<Leases>,
    pub returns: Returns,
    pub bare_rows: BareRows,
    changes: Arc<Changes>,
}

impl Cache {
    /// Nothing for a `time` of zero.
    pub fn new(time: Duration, users_differ: bool, changes: Arc<Changes>) -> Option<Cache> {
        (!time.is_zero()).then(|| {
            let leases = changes.leases.get_or_init(|| Leases::new().into()).clone();
            let (answers, returns, bare_rows) = Default::default();
            Cache { time, users_differ, answers, leases, returns, bare_rows, changes }
        })
    }

    /// Whether an answer is young enough, and no older than the last grant.
    pub fn is_recent(&self, asked: Asked) -> bool {
        asked.at.elapsed() < self.time && asked.at > self.leases.emptied_at()
    }

    /// Whether neither a grant nor a change by this mount has come since.
    pub fn is_untouched(&self, subject: &Subject, asked: Asked) -> bool {
        asked.at > self.leases.emptied_at() && !self.changes.may_concern(subject, asked.stamp)
    }

    /// Whether an answer may be used again.
    pub fn is_fresh(&self, subject: &Subject, asked: Asked) -> bool {
        asked.at.elapsed() < self.time && self.is_untouched(subject, asked)
    }

    pub fn drop_old(&self) {
        self.leases.drop_ended();
        self.returns.drop_old();
    }
}
