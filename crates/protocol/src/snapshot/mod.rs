//! Snapshots: named, read-only pictures of a subtree at one instant, seen at `/.snapshots/NAME/`.
//!
//! The *catalog* of names is on one shard. What a snapshot shows is in its [`manifest`]: a copy of
//! the subtree's entries, in pages that never change. Any metadata node answers for any snapshot.
//!
//! A snapshot is begun by [`Op::CreateSnapshot`](crate::write::Op::CreateSnapshot). The catalog's
//! leader builds it, whatever becomes of the client, which follows that with [`AwaitSnapshot`].

pub mod manifest;

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::read::{Answer, When};
use crate::{Access, Date, DirId, Name, No, Place, ShardId, SnapshotId, Time, Timed, User, call};

/// The name in the root that leads to the snapshots. No listing of the root shows it, so that a walk
/// of the whole tree does not go through all of them.
pub const SNAPSHOTS_NAME: &[u8] = b".snapshots";

/// The shard that keeps the catalog.
pub const CATALOG: ShardId = ShardId(0);

/// The longest path of a snapshot's source, as `PATH_MAX` in Linux.
pub const MAX_SOURCE_BYTES: usize = 4096;

/// For how long a node answers for a snapshot before it looks whether that has been deleted. A guess:
/// the catalog then gets four requests a second from a node, however many clients that node has.
pub const RECHECK_PERIOD: Duration = Duration::from_millis(250);

/// The id of a directory in a snapshot is these four bits, the snapshot's id, and the directory's
/// number in its manifest. No live directory is given such an id.
const READ_ONLY: u64 = 0xe << 60;
const NUMBER_BITS: u32 = 28;

impl DirId {
    /// `/.snapshots` itself.
    pub const SNAPSHOTS: DirId = DirId(READ_ONLY);

    /// Whether this is `/.snapshots`, or a directory below that.
    pub fn is_read_only(self) -> bool {
        self.0 >> 60 == READ_ONLY >> 60
    }

    /// The snapshot that this directory is part of.
    pub fn snapshot(self) -> Option<SnapshotId> {
        let id = SnapshotId((self.0 >> NUMBER_BITS) as u32);
        (self.is_read_only() && id.0 > 0).then_some(id)
    }

    /// This id if a live directory may have it, or else another of the same lineage.
    pub fn writable(self) -> DirId {
        DirId(self.0 ^ u64::from(self.is_read_only()) << 63)
    }
}

impl SnapshotId {
    /// The directory with that number in the manifest. The top has number zero.
    pub fn dir(self, number: u32) -> DirId {
        assert!(number < 1 << NUMBER_BITS, "a snapshot has fewer directories");
        DirId(READ_ONLY | u64::from(self.0) << NUMBER_BITS | u64::from(number))
    }
}

impl Place {
    /// Whether this is `/.snapshots`, or a place below that.
    pub fn is_read_only(&self) -> bool {
        self.dir.id.is_read_only()
            || (self.dir.id == DirId::ROOT && self.name.as_bytes() == SNAPSHOTS_NAME)
    }
}

/// What the catalog says of a snapshot. It never changes.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Snapshot {
    /// Its id.
    pub id: SnapshotId,
    /// Its name.
    pub name: Name,
    /// The path of the directory that it shows, as that was at its instant.
    pub source: Vec<Name>,
    /// The user who made it. They may delete it.
    pub creator: u32,
    /// The user who owned its source. They may delete it too.
    pub owner: u32,
    /// Who could reach its source.
    pub ancestors: Ancestors,
    /// The instant that it shows.
    pub instant: Time,
    /// The date of that.
    pub date: Date,
    /// The time from which it is there. Every shard had its part by then.
    pub published: Time,
    /// What it holds.
    pub totals: Totals,
}

impl Snapshot {
    /// The directory at `/.snapshots/NAME`.
    pub fn top(&self) -> DirId {
        self.id.dir(0)
    }

    /// The path of its source, to be shown.
    pub fn source_path(&self) -> String {
        let names: Vec<_> = self.source.iter().map(Name::to_string).collect();
        format!("/{}", names.join("/"))
    }
}

/// How much a snapshot holds.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Totals {
    /// Directories, the top included.
    pub directories: u64,
    /// All other entries.
    pub files: u64,
    /// The sum of their lengths.
    pub bytes: u64,
}

/// The permissions of the directories above one, up to the root, at a snapshot's instant. Those that
/// stop nobody are left out, so there are seldom more than two.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ancestors(Vec<Access>);

impl Ancestors {
    /// Adds one more directory.
    pub fn push(&mut self, access: Access) {
        if !access.lets_all_search() && !self.0.contains(&access) {
            self.0.push(access);
        }
    }

    /// Whether `user` may search them all.
    pub fn admit(&self, user: &User) -> bool {
        self.0.iter().all(|access| access.allows(user, Access::SEARCH))
    }

    /// How many of them may stop somebody.
    pub fn restrictions(&self) -> usize {
        self.0.len()
    }
}

/// Asks any metadata node for a snapshot. Only an absence is confirmed with other nodes.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct FindSnapshot {
    /// Who asks. They must have been able to reach its source.
    pub user: User,
    /// As of when.
    pub when: When,
    /// Its name.
    pub name: Name,
}
call!(FindSnapshot => Answer<Snapshot>);

/// Asks a replica of the [`CATALOG`] for some of the snapshots whose source the user could reach.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListSnapshots {
    /// Who asks.
    pub user: User,
    /// As of when. What has been deleted since is left out all the same.
    pub when: When,
    /// The last name of the previous page.
    pub after: Option<Name>,
}
call!(ListSnapshots => Timed<SnapshotPage>);

/// The reply to [`ListSnapshots`].
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotPage {
    /// In the order of their names.
    pub snapshots: Vec<Snapshot>,
    /// Whether others may follow. If so, this page is not empty.
    pub more: bool,
}

/// Asks a replica of the [`CATALOG`] what has become of a snapshot that was begun. The node waits a
/// little for its end.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct AwaitSnapshot {
    /// Its name.
    pub name: Name,
    /// The time of the outcome that began it.
    pub began: Time,
}
call!(AwaitSnapshot => Progress);

/// How far the making of a snapshot has got.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Progress {
    /// So many entries have been copied.
    Copied(u64),
    /// It was published at that time, or never will be.
    Ended(Timed<Result<(), No>>),
}

#[test]
fn the_ids_of_live_directories_and_of_snapshots_never_meet() {
    let last = SnapshotId(u32::MAX).dir((1 << NUMBER_BITS) - 1);
    assert_eq!(
        [DirId::SNAPSHOTS, SnapshotId(1).dir(0), last].map(DirId::snapshot),
        [None, Some(SnapshotId(1)), Some(SnapshotId(u32::MAX))]
    );
    for id in [DirId::SNAPSHOTS, last] {
        assert!(id.is_read_only() && !id.writable().is_read_only());
        assert_eq!(id.writable().lineage(), id.lineage());
        assert!(!id.nonexistent_twin().is_read_only());
    }
}
