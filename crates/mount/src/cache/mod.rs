//! `mount --cache`: reads may be as old as a set time, and writes may not.
//!
//! The mount keeps the cluster's `answers`, and a lock's grant outdates them all. The kernel keeps nothing. It would
//! resolve a write's path by the names that it has, and refuse the write or send it elsewhere, with no word to the mount.

mod answers;

use std::sync::Arc;
use std::time::{Duration, Instant};

pub use answers::{Answers, Recalled};
use parking_lot::RwLock;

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
    emptied_at: RwLock<Instant>,
    changes: Arc<Changes>,
}

impl Cache {
    /// Nothing for a `time` of zero.
    pub fn new(time: Duration, users_differ: bool, changes: Arc<Changes>) -> Option<Cache> {
        (!time.is_zero()).then(|| {
            let (answers, emptied_at) = (Answers::default(), Instant::now().into());
            Cache { time, users_differ, answers, emptied_at, changes }
        })
    }

    /// No call that begins from now on goes by an earlier answer.
    pub fn empty(&self) {
        let mut emptied_at = self.emptied_at.write();
        *emptied_at = Instant::now();
    }

    /// Whether an answer is young enough, and no older than the last grant.
    pub fn is_recent(&self, asked: Asked) -> bool {
        asked.at.elapsed() < self.time && asked.at > *self.emptied_at.read()
    }

    /// Whether an answer may be used again.
    pub fn is_fresh(&self, subject: &Subject, asked: Asked) -> bool {
        self.is_recent(asked) && !self.changes.may_concern(subject, asked.stamp)
    }
}
