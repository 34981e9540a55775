//! Quotas on directories, and what is counted against them. A quota is known by its directory's id.

use std::collections::BTreeSet;
use std::ops::{AddAssign, Neg};

use serde::{Deserialize, Serialize};

use crate::codec::{Added, Since};
use crate::format::Level;
use crate::write::Removed;
use crate::{DirId, FileId, FsError, Name, ShardId, Time, User, call};

/// From this level on no history is purged for a write, and it counts against quotas only while a region is short of room.
/// Before it, history always counts, and gives way to its owner's writes.
pub const HISTORY_IS_SPARED: Level = Level(3);

/// The versions that a restore reads from. None of them gives way to its writes.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Sources {
    /// The write is no part of a restore.
    #[default]
    None,
    /// Those with these redacted ids.
    These(BTreeSet<FileId>),
    /// Too many to name, so no version gives way.
    Many,
}

impl Sources {
    /// The most that each write names. A guess: they take 16 KiB.
    const MAX_NAMED: usize = 1024;

    /// The versions that have these contents.
    pub fn of(files: impl IntoIterator<Item = FileId>) -> Sources {
        let all: BTreeSet<_> = files.into_iter().map(|it| it.redacted()).collect();
        if all.len() > Sources::MAX_NAMED { Sources::Many } else { Sources::These(all) }
    }

    /// Whether a version with these contents may be among them.
    pub fn may_have(&self, file: FileId) -> bool {
        match self {
            Sources::None => false,
            Sources::These(all) => {
                let file = file.redacted();
                all.iter().any(|it| it.is_like(file))
            }
            Sources::Many => true,
        }
    }
}

/// What a quota limits. A directory counts as a file.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the names say it")]
pub struct Amount {
    pub bytes: u64,
    pub files: u64,
}

impl Amount {
    /// No limit on either.
    pub const UNLIMITED: Amount = Amount { bytes: u64::MAX, files: u64::MAX };

    /// Whether neither part is more than that of `room`.
    pub fn fits_in(self, room: Amount) -> bool {
        self.bytes <= room.bytes && self.files <= room.files
    }

    /// Whether `room` has so much to spare that it need not be up to date. The margin is a guess at a second of one job's writes.
    pub fn is_ample(self, room: Amount) -> bool {
        self.plus(Amount { bytes: 4 << 30, files: 10_000 }).fits_in(room)
    }

    /// The part of it that can take the room of `wanted`: files do not stand in the way of bytes, nor bytes of files.
    pub fn competing_with(self, wanted: Amount) -> Amount {
        self.combine(wanted, |own, wanted| if wanted > 0 { own } else { 0 })
    }

    /// The sum.
    pub fn plus(self, other: Amount) -> Amount {
        self.combine(other, u64::saturating_add)
    }

    /// What is left after `other`, if anything.
    pub fn less(self, other: Amount) -> Amount {
        self.combine(other, u64::saturating_sub)
    }

    /// The lower of each part.
    pub fn least(self, other: Amount) -> Amount {
        self.combine(other, u64::min)
    }

    fn combine(self, other: Amount, by: fn(u64, u64) -> u64) -> Amount {
        Amount { bytes: by(self.bytes, other.bytes), files: by(self.files, other.files) }
    }
}

/// What a directory, a quota or a user has. The sums wrap, so a change can be negative.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    /// The lengths of the files that are listed.
    pub bytes: u64,
    /// How many those are, with symbolic links and special files.
    pub files: u64,
    /// How many directories are listed. They are not counted by user.
    pub directories: u64,
    /// The lengths of the removed, replaced and unfinished versions.
    pub history_bytes: u64,
    /// How many of those versions were removed or are unfinished, and so are the first to give way to their owner's writes.
    pub expendable_versions: u64,
    /// The bytes that snapshots keep of files that have been removed or replaced. They are counted by user only until
    /// the retention period has passed.
    pub snapshot_bytes: u64,
}

impl Usage {
    /// What it takes of a quota if history does not count.
    pub fn lasting(self) -> Amount {
        Usage { history_bytes: 0, ..self }.charged()
    }

    /// What it takes of a quota if history counts.
    pub fn charged(self) -> Amount {
        let kept = self.history_bytes.saturating_add(self.snapshot_bytes);
        Amount { bytes: self.bytes, files: self.files }
            .plus(Amount { bytes: kept, files: self.directories })
    }

    fn combine(self, other: Usage, by: fn(u64, u64) -> u64) -> Usage {
        Usage {
            bytes: by(self.bytes, other.bytes),
            files: by(self.files, other.files),
            directories: by(self.directories, other.directories),
            history_bytes: by(self.history_bytes, other.history_bytes),
            expendable_versions: by(self.expendable_versions, other.expendable_versions),
            snapshot_bytes: by(self.snapshot_bytes, other.snapshot_bytes),
        }
    }
}

impl AddAssign for Usage {
    fn add_assign(&mut self, other: Usage) {
        *self = self.combine(other, u64::wrapping_add);
    }
}

impl Neg for Usage {
    type Output = Usage;
    fn neg(self) -> Usage {
        Usage::default().combine(self, u64::wrapping_sub)
    }
}

/// What becomes of a directory's quota.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum QuotaChange {
    /// It has one. A limit that is `None` stays as it was, which at first is `u64::MAX`.
    #[allow(missing_docs, reason = "described above")]
    Set { bytes: Option<u64>, files: Option<u64> },
    /// It has none.
    Remove,
    /// It counts against these quotas in place of those above it, until those change. The S3 gateway has an upload's parts
    /// count where their object will.
    CountAgainst(Vec<DirId>),
}

/// What one write adds to quotas.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Charge {
    /// How much to each.
    pub amounts: Vec<(DirId, Amount)>,
    /// A directory that it moves into all of them. Only a walk can tell how much is below that.
    pub subtree: Option<DirId>,
    /// The contents that it removes or replaces, if a snapshot keeps them. They go on counting.
    #[serde(default, with = "Added::<944>")]
    pub keeps: Option<Since<3, FileId>>,
}

impl Charge {
    /// Raised so that it [covers](Charge::covers) `other` too, which is of the same operation.
    pub fn covering(mut self, other: Charge) -> Charge {
        for (quota, amount) in other.amounts {
            match self.amounts.iter_mut().find(|it| it.0 == quota) {
                Some((_, own)) => *own = own.combine(amount, u64::max),
                None => self.amounts.push((quota, amount)),
            }
        }
        Charge { subtree: self.subtree.or(other.subtree), ..self }
    }

    /// Whether room that was reserved for this is enough for `needed`.
    pub fn covers(&self, needed: &Charge) -> bool {
        let has = |&(quota, amount): &(DirId, Amount)| {
            self.amounts.iter().any(|&(own, room)| own == quota && amount.fits_in(room))
        };
        self.subtree == needed.subtree && needed.amounts.iter().all(has)
    }
}

/// Asks a replica of its shard how much the quotas of `dir` leave. Nothing is reserved or purged. Before
/// [`HISTORY_IS_SPARED`], the history that would give way to a write of `purges_for` counts as room.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "described above")]
pub struct GetRoom {
    pub dir: DirId,
    pub wanted: Amount,
    pub purges_for: Option<User>,
    /// When the client first asked.
    pub asked: Time,
    /// The file that would be written.
    #[serde(default, with = "crate::codec::Added::<5101>")]
    pub name: Option<Name>,
    /// What else that user is about to save. Each takes room in the quotas that its directory shares with `dir`.
    #[serde(default, with = "crate::codec::Added::<6200>")]
    pub beside: Vec<UnsavedAmount>,
    /// Whether those are saved one after another. Each may then leave all the room of its file's last earlier version to the rest.
    #[serde(default, with = "crate::codec::Added::<6802>")]
    pub is_in_turn: bool,
    /// What the write would set free.
    #[serde(default, with = "Added::<945>")]
    pub frees: Frees,
}
call!(GetRoom => Room);

/// How many of the bytes that a write wants take the place of others, if history does not count.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Frees {
    /// None do.
    #[default]
    Nothing,
    /// So many, as far as the named file has them and no snapshot keeps it.
    AtMost(u64),
    /// All, if a snapshot keeps this version, which the write restores.
    Restoring(Removed),
}

impl GetRoom {
    /// How many of [`GetRoom::beside`] count. A guess: they take under 200 KiB.
    pub const MAX_BESIDE: usize = 4096;

    /// Asks only which quotas `dir` is under, and about what they leave.
    pub fn of(dir: DirId) -> GetRoom {
        let (wanted, purges_for, name, beside) = Default::default();
        let (asked, is_in_turn, frees) = Default::default();
        GetRoom { dir, wanted, purges_for, asked, name, beside, is_in_turn, frees }
    }

    /// What must fit in [`Room::left`], given [`Room::freed_bytes`].
    pub fn needs(&self, freed_bytes: Option<u64>) -> Amount {
        let replaced = |freed: u64| match self.frees {
            Frees::Nothing => 0,
            Frees::AtMost(bytes) => freed.min(bytes),
            Frees::Restoring(_) => freed,
        };
        self.wanted.less(Amount { bytes: freed_bytes.map_or(0, replaced), files: 0 })
    }
}

/// What saves that are yet to come will add to a directory.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "described above")]
pub struct UnsavedAmount {
    pub dir: DirId,
    /// The redacted id of the version that they replace or add to. Nothing for new files.
    pub onto: Option<FileId>,
    pub amount: Amount,
    /// How many of those bytes take the place of that version's.
    #[serde(default, with = "Added::<948>")]
    pub replaced_bytes: u64,
}

impl UnsavedAmount {
    /// What it adds if history does not count.
    pub fn lasting(&self) -> Amount {
        self.amount.less(Amount { bytes: self.replaced_bytes, files: 0 })
    }

    /// Takes in another save onto the same version.
    pub fn add(&mut self, other: UnsavedAmount) {
        self.amount = self.amount.plus(other.amount);
        self.replaced_bytes = self.replaced_bytes.saturating_add(other.replaced_bytes);
    }
}

/// What the quotas of a directory leave.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Room {
    /// Those quotas.
    pub quotas: Vec<DirId>,
    /// The least that any of them leaves. It is exact only if something was wanted, for which it is not [ample](Amount::is_ample).
    pub left: Amount,
    /// How many bytes would stop counting if the named file were replaced, or the named version restored. Nothing is said
    /// while history counts, or if there is ample room anyway.
    #[serde(default, with = "Added::<949>")]
    pub freed_bytes: Option<u64>,
}

/// Asks a replica of the coordinator for the quotas whose directories `user` could find, with all that was done by `seen`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "described above")]
pub struct ListQuotas {
    pub user: User,
    pub seen: Time,
}
call!(ListQuotas => Vec<Quota>);

/// A quota, as it is shown.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Quota {
    /// Its directory.
    pub dir: DirId,
    /// Where that is now.
    pub path: Vec<Name>,
    /// Its limits.
    pub limits: Amount,
    /// What is below the directory.
    pub usage: Usage,
    /// Whether some of what was there before the quota, or was moved in or out, has yet to be counted.
    pub is_counting: bool,
}

/// Asks any metadata node what the users from the uid `from` on own. Only root is told of others.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "described above")]
pub struct ListOwners {
    pub user: User,
    pub seen: Time,
    pub from: u32,
}
call!(ListOwners => OwnerPage);

/// The usage of some users.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OwnerPage {
    /// By uid.
    pub owners: Vec<(u32, Usage)>,
    /// The uid to go on from, unless these are the last.
    pub next: Option<u32>,
    /// Whether some of what an earlier release stored has yet to be counted.
    pub is_counting: bool,
}

/// Purges some of a shard's history before its retention has ended. It is routed like a write, and may be repeated.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct PurgeHistory {
    /// The shard.
    pub shard: ShardId,
    /// Who asks. Only root may purge what others own.
    pub user: User,
    /// Whose files, or everybody's.
    pub owner: Option<u32>,
    /// Where.
    pub scope: PurgeScope,
    /// Which of their versions.
    pub kind: PurgeKind,
    /// Only those that had ended by this time.
    pub ended_by: Time,
    /// Where the last call stopped.
    pub from: PurgeCursor,
}
call!(PurgeHistory => Result<PurgeProgress, FsError>);

/// Where versions are purged.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum PurgeScope {
    /// In the whole tree.
    Everywhere,
    /// Wherever they count against this quota.
    Quota(DirId),
    /// In this directory, and not below it.
    Directory(DirId),
}

/// Which versions are purged.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum PurgeKind {
    /// The unfinished ones.
    Unfinished,
    /// Those that were removed, with the earlier versions of their names.
    Removed,
    /// All that were removed or replaced.
    RemovedOrReplaced,
}

/// How far a purge has got on one shard.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PurgeCursor {
    /// The owner and the directory that it has reached.
    pub at: Option<(u32, DirId)>,
    /// The last version there that it has read.
    pub after: Option<(Name, Time)>,
    /// The last removal of that name that it knows of.
    pub removed: Time,
}

/// What one call of a purge has done.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PurgeProgress {
    /// How many versions it had to leave for now.
    pub kept: u64,
    /// Where to go on, unless it has ended.
    pub next: Option<PurgeCursor>,
}
