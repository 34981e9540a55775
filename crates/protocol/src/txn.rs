//! What the coordinator and the shards say to each other.
//!
//! The coordinator sends each shard of a transaction a [`Prepare`]. The shard logs an *intent*,
//! which holds the prepare's [`Lock`]s, and sends back a [`Vote`] with the [`Fact`]s that it found
//! under them. The coordinator decides, and sends each shard a [`Settle`] with its share of the
//! [`Effect`]s.
//!
//! Unlike in textbook two-phase commit, a vote is never a no. Only the coordinator has all the
//! facts, and the locks keep them true until it has decided.

use serde::{Deserialize, Serialize};

use crate::codec::Since;
use crate::lease::{Grant, Leased, Ranges};
use crate::link::{LinkId, LinkedNames};
use crate::policy::{Policy, PolicyEffect, RegionSet};
use crate::quota::QuotaChange;
use crate::reconcile::LongJoin;
use crate::successors::{Descent, FileSuccessor};
use crate::write::DirCondition;
use crate::write::{Bulk, Change, Removed};
use crate::{
    Access, CoordinatorEpoch, DateOffset, DirId, Entry, Extent, File, FileId, FsError, Inode,
    Layout, LeaseId, Name, ShardId, Tail, Time, TxnId, Xattrs, call,
};

/// Everything that the coordinator has for one shard at the moment. It becomes one log entry.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Steps {
    /// The shard.
    pub shard: ShardId,
    /// The leadership that it comes from.
    pub leadership: CoordinatorEpoch,
    /// It rises within a leadership. A shard takes no prepares from a batch once it has had a later one.
    pub number: u64,
    /// Applied first, since they free what the prepares may need.
    pub settles: Vec<Settle>,
    /// Given if the intents that are left from earlier leaderships are all undecided, and are to be
    /// dropped.
    pub sweep: Option<Sweep>,
    /// Applied last.
    pub prepares: Vec<Prepare>,
}
call!(Steps => Vec<Vote>);

/// What a new leadership tells each shard once.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sweep {
    /// When the paths through the root last broke, or zero.
    pub paths_broke: Time,
    /// The coordinator's checksum of what earlier leaderships did to directories on this shard. If the shard's
    /// differs, its reply begins with a vote that has only [`Fact::Tally`].
    pub tally: u64,
}

/// Batches for shards that one node is thought to lead, in one call. The reply has the votes of
/// each batch, or `None` for one that failed or took too long. That one may yet be applied.
#[derive(Debug, Serialize, Deserialize)]
pub struct Wave(pub Vec<Steps>);
call!(Wave => Vec<Option<Vec<Vote>>>);

/// Asks a shard to log an intent.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Prepare {
    /// For which transaction.
    pub txn: TxnId,
    /// A promise that the commit time will be later than this. It is zero unless the prepare is
    /// *postdated*, and may then lie in the future.
    pub commits_after: Time,
    /// What the intent locks.
    pub locks: Vec<Lock>,
}

/// Something that an operation needs to stay as it is.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Lock {
    /// One name in a directory, and the claim on it.
    Name(DirId, Name),
    /// A whole directory, which is about to be removed or given other permissions.
    Directory(DirId),
    /// A whole directory that is about to be made, or was removed and gets a successor. It excludes what [`Lock::Directory`] does, but
    /// the shard reports no facts about it, which saves a search of the disk for a row that cannot
    /// be there.
    NewDirectory(DirId),
    /// A removed version, so that it is not purged.
    Removed(Removed),
    /// The id of a new file or extent, so that it is not fenced.
    Record(FileId),
    /// The lease on a file.
    Lease(Inode),
    /// Every path through a directory. Taken on the shards where such a path can end.
    PathsThrough(DirId),
    /// An entry that a path went through, which has been as it is since that time. Unlike the
    /// others this lock is shared: it excludes only [`Lock::Name`], and no read waits for it.
    Passed(DirId, Name, Time),
    /// Holds nothing, and asks the shard for a fact.
    Ask(Question),
    /// Records at that home, with their sizes, which a new file is about to share. None is purged meanwhile.
    /// It excludes no other lock.
    Shared(ShardId, Vec<(FileId, u64)>),
    /// The list of the names of a linked file.
    Links(LinkId),
}

/// What only a shard can tell.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Question {
    /// Whether this version is the last that was removed under its name, as it was at that time.
    IsLastRemoved(Removed, Time),
    /// Whether the user with this id may take another lease on that shard.
    HasRoomForLease(ShardId, u32),
    /// This shared lock, unless it has outlasted its term.
    Share(Inode, LeaseId),
    /// Any such lock on some of these bytes of a file, other than this one.
    ShareAgainst(Inode, Ranges, Option<LeaseId>),
    /// The extended attributes of a directory.
    Xattrs(DirId),
    /// Where a directory is. This and the next are asked only after some group has lost writes.
    Directory(DirId),
    /// Which name the second directory has in the first.
    NameOf(DirId, DirId),
    /// Whether this is true.
    Holds(Since<1, DirCondition>),
    /// The [`LongJoin`] of this tail, whose file is in that directory or its history.
    LongJoin(DirId, Since<1, FileId>),
}

/// What a shard found under a [`Lock`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fact {
    /// The name leads here.
    Entry(DirId, Name, Entry),
    /// The directory has entries.
    NotEmpty(DirId),
    /// It has none, but names in it are claimed. The latest of those claims was renewed at that time.
    Occupied(DirId, Time),
    /// The directory is not on its shard. If the coordinator knows it, the shard has lost writes.
    NoDirectory(DirId),
    /// The removed version still owns this file.
    Restorable(File),
    /// The id was saved before, or is fenced.
    Spent(FileId),
    /// There is this lease, which may have outlasted its term.
    Leased(Leased, Grant),
    /// The directory whose extended attributes are being changed has these.
    Xattrs(Xattrs),
    /// An entry that was [`Lock::Passed`] has changed, or the answer to a [`Question`] is no.
    FsError(FsError),
    /// The first directory is in the second, and has these permissions.
    Directory(DirId, DirId, Access),
    /// The first directory lists the second under this name, or not at all.
    NameOf(DirId, DirId, Option<Name>),
    /// The shard's checksum is so much more than [`Sweep::tally`], so one of the two has lost writes.
    Tally(u64),
    /// A linked file has these names.
    Links(LinkId, LinkedNames),
    /// The directory is under these quotas. If they are none, its subdirectories may still be labelled with some.
    Quotas(DirId, Vec<DirId>),
    /// So many bytes of the [restorable](Fact::Restorable) file are counted with the version after it.
    SharedBytes(u64),
    /// The records that are to be shared have these layouts, as far as they fit a [`LongJoin`].
    Layouts(crate::codec::Since<1, Vec<(FileId, Layout)>>),
    /// A file that is moved or restored was joined from these extents.
    LongJoin(Since<1, LongJoin>),
    /// A policy has reached the directory, which has this label now. With that is whether it has a policy of its own.
    Policy(DirId, Since<2, (Policy, bool)>),
    /// Of the records that are to be shared, some want the first regions and all want the second, which are not all that there are.
    SharedRegions(Since<2, (RegionSet, RegionSet)>),
    /// The [restorable](Fact::Restorable) file counts against its directory's quotas, since a snapshot keeps it.
    Kept(Since<3, ()>),
}

/// A shard's word that it holds an intent. A prepare gets none if its locks are taken, if the reply is full, or if a
/// later batch has overtaken its own. The coordinator then sends it again.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vote {
    /// For which transaction.
    pub txn: TxnId,
    /// The commit time must be later than this: the later of the intent's log time and
    /// [`Prepare::commits_after`].
    pub time: Time,
    /// What it found.
    pub facts: Vec<Fact>,
}

/// Tells a shard the decision.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Settle {
    /// Of which transaction.
    pub txn: TxnId,
    /// The commit time.
    pub time: Time,
    /// What dates it.
    pub offset: DateOffset,
    /// This shard's part. Empty if the answer was no.
    pub effects: Vec<Effect>,
}

/// One change to one shard. It cannot fail.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Effect {
    /// Sets an entry. One that was there goes into the history, which then owns it.
    Put(DirId, Name, Entry),
    /// Sets the entry of the same file with other attributes, or a longer tail.
    Amend(DirId, Name, Entry),
    /// Sets the entry of the same file with other contents. The history owns the old ones, of which the new share so many bytes.
    Rewrite(DirId, Name, Entry, #[serde(default, with = "crate::codec::Added::<4001>")] u64),
    /// Adds an extent to a tail, at its home. The tail is given with the length that it then has.
    Extend(Tail, Extent),
    /// Gives a file its tail, at their home. If the file lived in its entry, those bytes come first.
    BeginTail(FileId, Tail, Option<Extent>),
    /// Grants, renews or ends a lease.
    Lease(Leased, Option<Grant>),
    /// Ends an entry. The history owns it.
    Remove(DirId, Name, Option<Bulk>),
    /// Ends the entry of a directory that lives on under another name.
    MoveOut(DirId, Name),
    /// Ends the entry of a file, under the first name, that lives on under the second.
    MoveFile(DirId, Name, DirId, Name),
    /// Takes a file back from the history.
    Reclaim(Removed),
    /// Writes a file's record at its home.
    Record(FileId, Layout),
    /// Makes an empty directory, whose parent is the second.
    MakeDir(DirId, DirId, Access),
    /// Tells a directory that has been moved that its parent is now the second.
    SetParent(DirId, DirId),
    /// Sets a directory's permissions, and the times in the change.
    ChangeDir(DirId, Access, Change),
    /// Sets a directory's extended attributes.
    DirXattrs(DirId, Xattrs),
    /// Removes an empty directory. With it is the time after which it was emptied for that, if known.
    RemoveDir(DirId, Option<Time>),
    /// Makes every cached path through a directory stale. Applied wherever those are locked.
    BreakPaths(DirId),
    /// Adds an unfinished version to a name's history, which owns it.
    KeepUnfinished(DirId, Name, File),
    /// Gives a file a whole tail, at their home, of extents that share the records of other files.
    Join(FileId, Tail, Vec<Extent>),
    /// Sets the names of a linked file. With none, it ends the list.
    Links(LinkId, LinkedNames),
    /// Tells a directory that is made or moved which quotas are above it.
    Label(DirId, Vec<DirId>),
    /// Sets or removes a directory's own quota.
    SetQuota(DirId, QuotaChange),
    /// Gives a version that has ended a successor, unless it has been pruned. A time after this effect's own stands for that.
    HandOn(Removed, Since<1, FileSuccessor>),
    /// Makes the second directory the successor of the first, if that has been removed and not yet pruned.
    /// Without a descent it is the only successor.
    HandOnDir(
        DirId,
        Since<1, DirId>,
        #[serde(default, with = "crate::codec::Added::<5605>")] Option<Since<1, Descent>>,
    ),
    /// Gives a directory that the same step has made the extended attributes that it begins with.
    FirstXattrs(DirId, Since<1, Xattrs>),
    /// Keeps the extents of a joined file that the same step lists in this directory.
    KeepLongJoin(DirId, Since<1, LongJoin>),
    /// The same step has restored that version under this name in its directory. The bytes that the version which it has
    /// replaced is not counted for go to the oldest versions between the two.
    PassDiscount(Removed, Since<1, Name>),
    /// A run that has been emptying the directory since that time was [interrupted](crate::read::Emptied::interrupted).
    Interrupt(DirId, Since<1, Time>),
    /// Has that region erase spans of a file, none of which is in the record that another effect writes.
    EraseAbandoned(FileId, crate::RegionId, Since<2, Vec<crate::NumberedSpan>>),
    /// Keeps the [receipt](crate::receipts) of that user's write with the directory.
    KeepReceipt(DirId, Since<2, (u32, crate::write::Receipt)>),
    /// Like [`Effect::Record`], for a file that only these regions are to keep.
    PlacedRecord(FileId, Layout, Since<2, RegionSet>),
    /// Changes a directory's policy or its label, or notes that one of its files wants more regions.
    Policy(DirId, Since<2, PolicyEffect>),
    /// A snapshot keeps the version of that name which the same step has ended, so it goes on counting against quotas.
    CountAsKept(DirId, Name, Since<3, ()>),
}
