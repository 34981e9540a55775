//! Directory policies: which regions keep the files below a directory, and when those files expire.
//!
//! Each directory below a policy has a *label*, which is the policy in force there. Labels spread in the background, so
//! they only ever cause work: copies, and looks for what has expired. What must be exact, an expiry or the wait of a
//! `sync`, goes by [`GetPolicies`]. See docs/design/policies.md.

use std::ops::{BitAnd, BitOr, Sub};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::codec::Added;
use crate::{DirId, File, FileId, FsError, Name, RegionId, ShardId, Tail, Time, User, call};

/// Some regions.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RegionSet(pub u32);

impl RegionSet {
    /// A cluster with more regions than this can have no policy.
    pub const MAX_REGIONS: usize = u32::BITS as usize;
    /// No region.
    pub const NONE: RegionSet = RegionSet(0);
    /// Whichever regions there are.
    pub const ALL: RegionSet = RegionSet(u32::MAX);

    /// That region alone.
    pub fn only(region: RegionId) -> RegionSet {
        RegionSet(1u32.checked_shl(region.0.into()).unwrap_or(0))
    }

    /// Whether it has `region`.
    pub fn contains(self, region: RegionId) -> bool {
        self == RegionSet::ALL || self & RegionSet::only(region) != RegionSet::NONE
    }

    /// Whether it has all of `other`.
    pub fn covers(self, other: RegionSet) -> bool {
        other - self == RegionSet::NONE
    }

    /// How many it has.
    pub fn count(self) -> usize {
        self.0.count_ones() as usize
    }
}

impl BitOr for RegionSet {
    type Output = RegionSet;
    fn bitor(self, other: RegionSet) -> RegionSet {
        RegionSet(self.0 | other.0)
    }
}

impl BitAnd for RegionSet {
    type Output = RegionSet;
    fn bitand(self, other: RegionSet) -> RegionSet {
        RegionSet(self.0 & other.0)
    }
}

impl Sub for RegionSet {
    type Output = RegionSet;
    fn sub(self, other: RegionSet) -> RegionSet {
        RegionSet(self.0 & !other.0)
    }
}

impl FromIterator<RegionId> for RegionSet {
    fn from_iter<I: IntoIterator<Item = RegionId>>(regions: I) -> RegionSet {
        regions.into_iter().map(RegionSet::only).fold(RegionSet::NONE, BitOr::bitor)
    }
}

/// When files are removed.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Expiry {
    /// Not at all, whatever the directories above say.
    Never,
    /// Once they have been unchanged, and under the policy, for this long.
    After(Duration),
}

impl Expiry {
    /// The shortest time that can be set.
    pub const SHORTEST: Duration = Duration::from_secs(1);
}

/// The settings of one directory. One that is `None` is left to the directories above.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Policy {
    /// The regions that keep a file, besides those that wrote it.
    pub regions: Option<RegionSet>,
    /// When a file is removed.
    pub expiry: Option<Expiry>,
}

impl Policy {
    /// These settings, and those of `other` where they say nothing.
    pub fn or(self, other: Policy) -> Policy {
        Policy { regions: self.regions.or(other.regions), expiry: self.expiry.or(other.expiry) }
    }

    /// The regions that it wants, if no directory above has a say.
    pub fn wanted(self) -> RegionSet {
        self.regions.unwrap_or(RegionSet::ALL)
    }

    /// After how long it has files removed, if it does.
    pub fn lifetime(self) -> Option<Duration> {
        if let Expiry::After(time) = self.expiry? { Some(time) } else { None }
    }
}

/// What root does to a directory's own policy.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum PolicyChange {
    /// Sets those of the settings that are given.
    Set(Policy),
    /// Leaves both to the directories above.
    Remove,
}

/// What a transaction does for the policy of one directory.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum PolicyEffect {
    /// Changes its own.
    Change(PolicyChange),
    /// It has been made in, or moved to, a directory with this label.
    Inherit(Policy),
    /// One of its files wants more regions, which the file's home must be told.
    Widen(Widening),
}

/// Has all records of one file kept in `regions` too.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Widening {
    /// The file, which may have a record of its own.
    pub file: FileId,
    /// Its tail, whose extents may have others.
    pub tail: Option<FileId>,
    /// The regions.
    pub regions: RegionSet,
}

impl Widening {
    /// What gives the records of `file` the regions in its entry, unless it has no record or they are all everywhere.
    pub fn of(file: &File) -> Option<Widening> {
        let regions = *file.regions.filter(|_| file.records().next().is_some())?;
        Some(Widening { file: file.id, tail: file.tail.map(|it| it.id), regions })
    }
}

/// Where a file must be to count as replicated.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Demand {
    /// In two regions.
    #[default]
    Two,
    /// In two regions, unless its record wants only one.
    TwoIfWanted,
    /// In two regions, and in each of these that takes part.
    TwoIncluding(RegionSet),
}

/// How far a shard has got with what policies ask of it.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PolicyWork {
    /// The time of the earliest change whose labels it has yet to pass on.
    pub unspread: Option<Time>,
    /// The same for files whose homes have yet to hear that they want more regions.
    pub unwidened: Option<Time>,
    /// How often it has passed labels on. Shards are asked one by one, and this shows work that has moved between them.
    pub spreads: u64,
    /// Which changes that was for. Work that only later changes have caused keeps no client waiting.
    #[serde(default, with = "Added::<930>")]
    pub recent: RecentSpreads,
}

/// When a shard last passed on the labels of changes up to any given time, by its count of [`PolicyWork::spreads`].
///
/// Each pair is a time and a count, and both rise. To keep the list short, a change may be taken for an earlier one.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecentSpreads(Vec<(Time, u64)>);

impl RecentSpreads {
    /// Changes this close together share a pair. With the length, that covers the time between a client's two looks. Guesses.
    const GRAIN: Duration = Duration::from_millis(500);
    const MAX_LEN: usize = 32;

    /// For a replica that has just started, and does not know what its `spreads` so far were for.
    pub fn unknown(spreads: u64) -> RecentSpreads {
        RecentSpreads(vec![(Time::ZERO, spreads)])
    }

    /// Notes that the spread with this `count` was for changes from the time `cause` on.
    pub fn note(&mut self, cause: Time, count: u64) {
        self.0.retain(|it| it.0 <= cause);
        match self.0.last_mut() {
            Some(last) if cause.since(last.0) < Self::GRAIN => last.1 = count,
            _ => self.0.push((cause, count)),
        }
        if self.0.len() > Self::MAX_LEN {
            self.0[0].1 = self.0.remove(1).1;
        }
    }
}

impl PolicyWork {
    /// The count of the last spread for any change up to `time`. For a server that does not tell, that is its last of all.
    pub fn last_spread_for(&self, time: Time) -> u64 {
        self.recent.0.iter().rfind(|it| it.0 <= time).map_or(self.spreads, |it| it.1)
    }
}

/// Reads a directory's own policy, and those of the directories above it. The reply begins with the highest.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct GetPolicies {
    /// The directory.
    pub dir: DirId,
    /// The reply has every change up to this time, and perhaps later ones.
    pub seen: Time,
    /// Whether to leave out those above.
    pub is_alone: bool,
}
call!(GetPolicies => Result<Vec<DirPolicy>, FsError>);

/// Has the files that a directory has had since a time given the regions that the policies above it want, without waiting for its label.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct WidenDirectory {
    /// The directory.
    pub dir: DirId,
    /// The time at which the client listed it.
    pub seen: Time,
}
call!(WidenDirectory => ());

/// One directory in the reply to [`GetPolicies`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct DirPolicy {
    /// The directory.
    pub dir: DirId,
    /// The one that it is in, by its own shard. After a restore of that shard, only the parent's entry is to be believed.
    pub parent: DirId,
    /// Since when it has had that parent. A rename within the parent shows only in the entry.
    pub moved: Time,
    /// Its own policy.
    pub own: Policy,
    /// When that was last set or removed.
    pub changed: Time,
}

/// The directory in the root where the S3 gateways keep their keys and uploads as files. Nothing below it ever expires.
pub const S3_HOME: &str = ".s3";

/// The policy that decides for the files of one directory.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct InForce {
    /// For each setting, that of the nearest directory that has it.
    pub policy: Policy,
    /// Since when the directory has been under that expiry, with no change of a policy on the way down.
    pub since: Time,
    is_in_s3_home: bool,
}

impl InForce {
    /// What is in force at the end of `dirs`, which begin at the root.
    pub fn at_end_of(dirs: &[DirPolicy]) -> InForce {
        dirs.iter().fold(InForce::default(), InForce::in_child)
    }

    /// What is in force in a subdirectory.
    pub fn in_child(self, child: &DirPolicy) -> InForce {
        let own = Policy { expiry: child.own.expiry.filter(|_| !self.is_in_s3_home), ..child.own };
        let since = match own.expiry {
            Some(_) => child.changed,
            None => self.since.max(child.changed).max(child.moved),
        };
        InForce { policy: own.or(self.policy), since, ..self }
    }

    /// The same for one that `parent` has listed under `name` since that time.
    pub fn in_entry(
        self,
        (parent, name, since): (DirId, &[u8], Time),
        child: DirPolicy,
    ) -> InForce {
        let mut below = self.in_child(&DirPolicy { moved: since, ..child });
        if (parent, name) == (DirId::ROOT, S3_HOME.as_bytes()) {
            (below.policy.expiry, below.is_in_s3_home) = (Some(Expiry::Never), true);
        }
        below
    }
}

/// Lists the directories that have policies of their own, as far as the user could find them.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListPolicies {
    /// Who asks.
    pub user: User,
    /// The highest time in any answer that the client has had.
    pub seen: Time,
}
call!(ListPolicies => Vec<(Vec<Name>, Policy)>);

/// Asks the home of a version where its bytes are, as far as that replica has got. Bytes that it has no record of lack no region.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct FindCopies {
    /// The file.
    pub file: FileId,
    /// Its tail, and the offset in that to go on from.
    pub tail: Option<(Tail, u64)>,
    /// The time of the answer in which the client found the version.
    pub seen: Time,
}
call!(FindCopies => (Copies, Option<u64>));

/// The regions of some bytes. In the reply to [`FindCopies`] it comes with the next offset to ask about.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Copies {
    /// Those that are to keep all of them.
    pub wanted: Vec<RegionId>,
    /// Those that have all of them.
    pub held: Vec<RegionId>,
}

impl Copies {
    /// Those of no bytes, in a cluster of these `regions`.
    pub fn of_nothing(regions: impl IntoIterator<Item = RegionId>) -> Copies {
        let wanted = Vec::from_iter(regions);
        Copies { held: wanted.clone(), wanted }
    }

    /// Takes in the copies of further bytes of the same version.
    pub fn join(&mut self, more: &Copies) {
        self.wanted.retain(|it| more.wanted.contains(it));
        self.held.retain(|it| more.held.contains(it));
    }
}

/// Asks which of these files the answering node's region is not meant to store. It allows erasing nothing.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct FindForeign(pub ShardId, pub Vec<FileId>);
call!(FindForeign => Vec<FileId>);

/// Has the leader of a shard go through a page of its records, and queue a copy to the primary of each that no active
/// region is to keep. The reply says where the next page begins.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopyOut {
    /// The shard.
    pub shard: ShardId,
    /// The reply to the last call.
    pub from: Option<FileId>,
}
call!(CopyOut => Option<FileId>);

#[test]
fn a_spread_never_passes_for_that_of_a_later_change_and_later_changes_soon_stop_counting() {
    let at = |tenths: u64| Time::ZERO + Duration::from_millis(100 * tenths);
    let (mut work, mut causes) = (PolicyWork::default(), Vec::new());
    work.recent = RecentSpreads::unknown(0);
    for count in 1..1000 {
        causes.push(if count % 97 == 0 { count / 2 } else { count });
        work.spreads = count;
        work.recent.note(at(causes[causes.len() - 1]), count);
        for asked in 0..count {
            let last = causes.iter().rposition(|&it| it <= asked).map_or(0, |it| it as u64 + 1);
            assert!(work.last_spread_for(at(asked)) >= last);
        }
        if count % 97 > 20 {
            assert!(work.last_spread_for(at(count - 10)) < count);
        }
    }
}
