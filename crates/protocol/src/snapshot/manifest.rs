//! A snapshot's *manifest*: its directories and their entries, with the bytes of tiny files.
//!
//! Directories are numbered breadth first and packed into pages in that order. So a page holds many
//! small directories that are close to each other, or one stretch of a large directory. A client gets
//! a whole page for any name on it, and knows from the page which names are absent.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::Ancestors;
use crate::read::{Answer, Found, List};
use crate::{Access, DirId, Directory, Entry, FsError, Name, Redact, SnapshotId, Time, User, call};

/// A point in the order of a directory's names. It need not be a name itself.
#[derive(Debug, Clone, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position(Bytes);

impl Position {
    /// Before all names.
    pub const START: Position = Position(Bytes::new());

    /// Where `name` is, or would be.
    pub fn of(name: &Name) -> Position {
        Position(Bytes::copy_from_slice(name.as_bytes()))
    }

    /// The next position, which comes before every later name.
    pub fn next(&self) -> Position {
        Position([&self.0[..], &[0]].concat().into())
    }
}

/// All that a directory has from one position up to another.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stretch {
    /// The directory, by its id in the snapshot.
    pub dir: DirId,
    /// Its own attributes.
    pub directory: Directory,
    /// Who could reach it.
    pub ancestors: Ancestors,
    /// The first position that is covered.
    pub start: Position,
    /// The first that is not, unless this is the last stretch.
    pub end: Option<Position>,
    /// The entries, in order.
    pub entries: Vec<(Name, Found)>,
}
#[cfg(test)]
tidewater_formats::pin!(Wire, Metadata: |samples| _ = samples.of::<Stretch>());

impl Stretch {
    /// Whether it says what `dir` has at `position`.
    pub fn covers(&self, dir: DirId, position: &Position) -> bool {
        self.dir == dir
            && self.start <= *position
            && self.end.as_ref().is_none_or(|end| position < end)
    }

    /// The entries from `position` on.
    pub fn entries_from(&self, position: &Position) -> &[(Name, Found)] {
        &self.entries[self.entries.partition_point(|(name, _)| name.as_bytes() < &position.0[..])..]
    }

    /// Whether [`Stretch::shown_to`] would leave it whole for every user.
    pub fn is_public(&self) -> bool {
        let is_readable = |(_, found): &(Name, Found)| match &found.entry {
            Entry::File(file) => file.access.allows_all(Access::READ),
            Entry::Directory(_) => true,
        };
        self.ancestors.restrictions() == 0
            && self.directory.access.allows_all(Access::READ | Access::SEARCH)
            && self.entries.iter().all(is_readable)
    }

    /// As much of it as `user` may know, who has asked about `position` in `dir`. Of a directory that
    /// they may not list, that is only the one position.
    pub fn shown_to(mut self, user: &User, dir: DirId, position: &Position) -> Option<Stretch> {
        let access = self.directory.access;
        if !self.ancestors.admit(user) {
            return None;
        }
        if !access.allows(user, Access::READ | Access::SEARCH) {
            if !self.covers(dir, position) {
                return None;
            }
            let may_search = access.allows(user, Access::SEARCH);
            self.entries.retain(|(name, _)| may_search && name.as_bytes() == position.0);
            (self.start, self.end) = (position.clone(), Some(position.next()));
        }
        self.directory.redact(user);
        self.entries.iter_mut().for_each(|(_, found)| found.redact(user));
        Some(self)
    }
}

/// Asks any metadata node for the page of a manifest that covers a position. The reply encodes a list
/// of [`Stretch`]es, so that a node can pass on the bytes that it has.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadSnapshot {
    /// The snapshot.
    pub snapshot: SnapshotId,
    /// One of its directories.
    pub dir: DirId,
    /// A position in that.
    pub position: Position,
    /// The time of the answer in which the client found the snapshot, or a later one.
    pub seen: Time,
}
call!(ReadSnapshot => Result<Bytes, FsError>);

/// Reads one page of a live directory with its entries whole, for a manifest.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopyDir(pub List);
call!(CopyDir => Answer<CopiedPage>);

/// The reply to [`CopyDir`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopiedPage {
    /// The directory's own attributes.
    pub directory: Directory,
    /// Its entries, in order.
    pub entries: Vec<(Name, Found)>,
    /// The quotas that the directory is under now.
    pub quotas: Vec<DirId>,
    /// Whether others follow.
    pub more: bool,
}

impl Redact for CopiedPage {
    fn redact(&mut self, user: &User) {
        self.directory.redact(user);
        self.entries.iter_mut().for_each(|(_, found)| found.redact(user));
    }
}
