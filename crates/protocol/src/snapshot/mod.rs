//! Snapshots: named, read-only pictures of a subtree at one instant, seen at `/.snapshots/NAME/`.
//!
//! The *catalog* of names is on one shard. What a snapshot shows is in its [`manifest`]: a copy of
//! the subtree's entries, in pages that never change. Any metadata node answers for any page.
//!
//! A client makes one by two writes. After [`SnapshotOp::Begin`] the catalog's leader builds it, which
//! the client follows with [`AwaitSnapshot`]. Nobody sees it before [`SnapshotOp::Publish`].

pub mod manifest;

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::codec::{Added, Since};
use crate::read::{Answer, When};
use crate::{Access, Date, DirId, Name, Place, ShardId, SnapshotId, Time, Timed, User, call};

/// The name in the root that leads to the snapshots. No listing of the root shows it, so that a walk
/// of the whole tree does not go through all of them. No entry is given this name, but one that has it
/// from an earlier release keeps it until it is moved or removed.
pub const SNAPSHOTS_NAME: &[u8] = b".snapshots";

/// The permissions of a copy of `/.snapshots`. Its own are open to all, and it shows each user only some of its names.
pub const ACCESS_OF_COPY: Access = Access { mode: 0o700, uid: 0, gid: 0 };

/// The shard that keeps the catalog.
pub const CATALOG: ShardId = ShardId(0);

/// The longest path of a snapshot's source, as `PATH_MAX` in Linux.
pub const MAX_SOURCE_BYTES: usize = 4096;

/// The most entries in one snapshot. A guess: every full copy of the metadata takes some gigabytes
/// for it, and the build takes minutes, during which no newer history is pruned.
pub const MAX_ENTRIES: u64 = 50_000_000;

/// The ids of the directories in snapshots. No new live directory gets one. One in sixteen from an
/// earlier release has one, so a snapshot takes a stretch of these ids that has no live directory.
const RESERVED: Range<u64> = 0xe << 60..0xf << 60;

impl DirId {
    /// `/.snapshots` itself.
    pub const SNAPSHOTS: DirId = DirId(RESERVED.start);

    /// Whether it is among the ids that are kept for snapshots. It may be a live directory's all the same.
    pub fn is_reserved(self) -> bool {
        RESERVED.contains(&self.0)
    }
}

impl SnapshotId {
    /// An id with nearly 60 random bits.
    pub fn new(random: u64) -> SnapshotId {
        SnapshotId(RESERVED.start + 1 + random % (RESERVED.end - RESERVED.start - MAX_ENTRIES))
    }

    /// The directory with that number in the manifest. The top has number zero.
    pub fn dir(self, number: u64) -> DirId {
        DirId(self.0.saturating_add(number))
    }

    /// All the ids that its directories can have.
    pub fn possible_dirs(self) -> Range<DirId> {
        self.dir(0)..self.dir(MAX_ENTRIES)
    }
}

impl Place {
    /// Whether this is the name `/.snapshots`.
    pub fn is_snapshots(&self) -> bool {
        self.dir.id == DirId::ROOT && self.name.as_bytes() == SNAPSHOTS_NAME
    }
}

/// A change to the catalog.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the variants describe their fields")]
pub enum SnapshotOp {
    /// Begins to build a snapshot of the directory at `source`, a path without links. It ends in
    /// [`FsError::Claimed`](crate::FsError::Claimed) while too many others are being built.
    Begin { name: Name, source: Vec<Name> },
    /// Ends the build that `began` then. If that has succeeded, the snapshot gets its name.
    Publish { began: Time },
    /// Deletes a snapshot.
    Delete { name: Name },
}

/// What the catalog says of a snapshot.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Snapshot {
    /// Its id.
    pub id: SnapshotId,
    /// Its name.
    pub name: Name,
    /// The path of the directory that it shows, as that was at its instant.
    pub source: Vec<Name>,
    /// The user who made it, and who may delete it.
    pub owner: u32,
    /// Who could reach its source.
    pub ancestors: Ancestors,
    /// Who of those could not find it. Nobody, if it was made at the first format level.
    #[serde(default, with = "Added::<5506>")]
    pub hidden: Option<Since<1, Hidden>>,
    /// The instant that it shows.
    pub instant: Time,
    /// The date of that.
    pub date: Date,
    /// The time from which it is there. Every shard had its part by then.
    pub published: Time,
    /// What it holds.
    pub totals: Totals,
    /// Whether pages of its manifest were lost when metadata was restored from a backup.
    pub is_damaged: bool,
}

impl Snapshot {
    /// The directory at `/.snapshots/NAME`.
    pub fn top(&self) -> DirId {
        self.id.dir(0)
    }

    /// The ids of all its directories.
    pub fn dirs(&self) -> Range<DirId> {
        self.top()..self.id.dir(self.totals.directories)
    }

    /// Whether `user` may learn of it, and of the path of its source.
    pub fn is_listed_for(&self, user: &User) -> bool {
        let is_hidden = self.hidden.as_ref().is_some_and(|it| it.is_from(user));
        self.ancestors.admit(user) && (self.owner == user.uid || !is_hidden)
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
    /// The pages of its manifest, which are numbered from zero.
    pub pages: u32,
    /// The sum of their lengths.
    pub manifest_bytes: u64,
}

/// The permissions of the directories above one, up to the root, at a snapshot's instant. Those that
/// stop nobody are left out, so there are seldom more than two.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ancestors(Vec<Access>);

impl Ancestors {
    /// Adds one more directory.
    pub fn push(&mut self, access: Access) {
        if !access.allows_all(Access::SEARCH) && !self.0.contains(&access) {
            self.0.push(access);
        }
    }

    /// Whether `user` may search them all.
    pub fn admit(&self, user: &User) -> bool {
        self.0.iter().all(|access| access.allows(user, Access::SEARCH))
    }

    /// Permissions for a directory that stands for `top` and all above it, if they can plainly let in the very same users.
    /// They name only one owner and one group, so all that stop anybody must have those.
    pub fn folded_into(&self, top: Access) -> Option<Access> {
        let Some(&Access { uid, gid, .. }) = self.0.first() else { return Some(top) };
        let is_alike = |it: &Access| (it.uid, it.gid) == (uid, gid);
        let is_exact = self.0.iter().all(is_alike)
            && (is_alike(&top) || top.allows_all(Access::READ | Access::SEARCH));
        let may_search = self.0.iter().fold(0o111, |all, it| all & it.mode);
        is_exact.then_some(Access { uid, gid, mode: top.mode & (may_search * 0o7) })
    }

    /// Permissions for a copy of `top` that is below none of them, such as that of a snapshot of `jobs` in a private home.
    /// Its group or its others are shut out if any of those could be stopped on the way.
    pub fn guarding_copy_of(&self, top: Access) -> Access {
        let admits_group = |it: &Access| it.gid == top.gid && it.mode & 0o110 == 0o110;
        let kept = match self.0.iter().all(admits_group) {
            _ if self.0.is_empty() => 0o7777,
            true => 0o7770,
            false => 0o7700,
        };
        Access { mode: top.mode & kept, ..top }
    }

    /// How many of them may stop somebody.
    pub fn restrictions(&self) -> usize {
        self.0.len()
    }
}

/// What keeps users who could reach a snapshot's source from finding its path.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hidden {
    /// The permissions of the directories above it that not all may read.
    above: Vec<Access>,
    /// Its own.
    source: Access,
}

impl Hidden {
    /// More different ones than this count as one that nobody may read. A guess that keeps a listing short.
    const MAX_ABOVE: usize = 16;

    /// Nothing if all may read each directory that is `above` the `source`.
    pub fn of(mut above: Vec<Access>, source: Access) -> Option<Hidden> {
        above.retain(|it| !it.allows_all(Access::READ));
        above.dedup();
        if above.len() > Hidden::MAX_ABOVE {
            above = vec![Access { mode: 0, uid: 0, gid: 0 }];
        }
        (!above.is_empty()).then_some(Hidden { above, source })
    }

    /// Whoever owns the source, or may write there, knows of it anyway.
    fn is_from(&self, user: &User) -> bool {
        !(self.source.is_owned_by(user)
            || self.source.allows(user, Access::WRITE)
            || self.above.iter().all(|it| it.allows(user, Access::READ)))
    }
}

/// Asks a replica of the [`CATALOG`] for a snapshot. Its source is left empty unless it [is listed](Snapshot::is_listed_for).
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct FindSnapshot {
    /// Who asks. They must have been able to reach its source.
    pub user: User,
    /// As of when. What has been deleted since is not found all the same.
    pub when: When,
    /// Its name.
    pub name: Name,
}
call!(FindSnapshot => Answer<Snapshot>);

/// Asks a replica of the [`CATALOG`] for some of the snapshots whose source the user could find.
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

/// Asks a replica of the [`CATALOG`] for a time since which no snapshot has come or gone.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct GetCatalogChange(pub When);
call!(GetCatalogChange => Time);

/// The reply to [`ListSnapshots`].
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotPage {
    /// In the order of their names.
    pub snapshots: Vec<Snapshot>,
    /// Whether others may follow. If so, this page is not empty.
    pub more: bool,
}

/// Asks a replica of the [`CATALOG`] how many entries a build has copied. The reply is `None` if the
/// build has ended, which the node waits a little for.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct AwaitSnapshot {
    /// The time of the outcome that began it.
    pub began: Time,
}
call!(AwaitSnapshot => Option<u64>);

#[test]
fn the_ids_of_snapshots_are_all_reserved() {
    for random in [0, (1 << 60) - MAX_ENTRIES - 1, u64::MAX] {
        let id = SnapshotId::new(random);
        for dir in [id.dir(0), id.dir(MAX_ENTRIES - 1)] {
            assert!(dir > DirId::SNAPSHOTS && dir.is_reserved());
        }
    }
}

#[test]
fn folded_permissions_give_everybody_just_what_the_whole_path_did() {
    let modes = [0o700, 0o750, 0o705, 0o055, 0o711, 0o755];
    let ids = [(1, 1), (1, 2), (2, 1), (2, 2)];
    let all: Vec<_> =
        modes.iter().flat_map(|&mode| ids.map(|(uid, gid)| Access { mode, uid, gid })).collect();
    let groups = [vec![], vec![1], vec![2], vec![1, 2]];
    let users: Vec<_> =
        (1..4).flat_map(|uid| groups.clone().map(|groups| User { uid, gid: 9, groups })).collect();
    for number in 0..all.len().pow(3) {
        let [first, second, top] =
            [0, 1, 2].map(|digit| all[number / all.len().pow(digit) % all.len()]);
        let mut ancestors = Ancestors::default();
        ancestors.push(first);
        ancestors.push(second);
        for (user, wanted) in users.iter().flat_map(|it| [(it, Access::READ), (it, Access::SEARCH)])
        {
            let was_allowed = ancestors.admit(user) && top.allows(user, wanted);
            let is_allowed = ancestors.folded_into(top).map(|it| it.allows(user, wanted));
            assert_ne!(is_allowed, Some(!was_allowed), "{ancestors:?} {top:?} {user:?}");
        }
    }
    let (home, top) =
        (Access { mode: 0o750, uid: 1, gid: 1 }, Access { mode: 0o755, uid: 1, gid: 1 });
    assert_eq!(Ancestors(vec![home]).folded_into(top), Some(home));
    let (team, private) = (Access { mode: 0o750, uid: 0, gid: 5 }, Access { mode: 0o700, ..top });
    assert_eq!(Ancestors(vec![team]).folded_into(top), Some(team));
    assert_eq!(Ancestors(vec![team]).folded_into(private), None);
}

#[test]
fn a_source_is_hidden_from_those_who_neither_can_list_their_way_to_it_nor_work_there() {
    let (home, open) =
        (Access { mode: 0o751, uid: 0, gid: 5 }, Access { mode: 0o775, uid: 1, gid: 6 });
    assert_eq!(Hidden::of(vec![open], open), None);
    let hidden = Hidden::of(vec![open, home], open).unwrap();
    let is_from = |(uid, gid)| hidden.is_from(&User { uid, gid, groups: Vec::new() });
    assert_eq!([(1, 1), (2, 5), (2, 6), (2, 2)].map(is_from), [false, false, false, true]);
}
