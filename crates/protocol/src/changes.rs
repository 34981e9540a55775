//! Calls that tell what has changed in a directory since some time.

use serde::{Deserialize, Serialize};

use crate::read::{Answer, Listed, Scope};
use crate::{DirId, Name, Redact, Time, User, call};

/// Compares a directory with what it was at an earlier time. The caller needs the right to list it at every time between.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListChanges {
    /// The directory, and the later time.
    pub scope: Scope,
    /// The earlier time.
    pub since: Time,
}
call!(ListChanges => Answer<Changes>);

/// The reply to [`ListChanges`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Changes {
    /// The names that differ, in order. If there is no list, the directory has been filled, emptied or churned so much
    /// that comparing its two listings costs no more.
    pub names: Option<Vec<NameChange>>,
    /// The time that the list goes up to, if it was too long to go up to the answer's.
    pub cut_at: Option<Time>,
    /// It is another number once the shard may have lost writes.
    pub branch: u64,
}

/// One name at two times.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct NameChange {
    /// The name.
    pub name: Name,
    /// What it led to at the earlier time. A file's id may be redacted.
    pub before: Option<Listed>,
    /// The same for the later time.
    pub after: Option<Listed>,
}

impl NameChange {
    /// `added`, `changed` or `removed`.
    pub fn word(&self) -> &'static str {
        match (&self.before, &self.after) {
            (None, _) => "added",
            (Some(_), Some(_)) => "changed",
            (Some(_), None) => "removed",
        }
    }
}

/// A version that has ended may have been closed to the user since. A file is opened by a lookup, so nobody needs these ids.
impl Redact for Changes {
    fn redact(&mut self, user: &User) {
        for change in self.names.iter_mut().flatten() {
            for listed in change.before.iter_mut().chain(&mut change.after) {
                if let Listed::File(file) = listed {
                    file.redact_anyway(user);
                }
            }
        }
    }
}

/// Asks a replica of a directory's shard to answer once the directory has changed after a time, or after a minute.
/// The reply is only a hint to [look](ListChanges).
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct AwaitDirChange {
    /// The directory.
    pub dir: DirId,
    /// The time.
    pub since: Time,
}
call!(AwaitDirChange => ());
